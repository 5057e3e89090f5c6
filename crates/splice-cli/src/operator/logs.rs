//! `splice service logs`.

use std::{
    collections::VecDeque,
    io::{self, BufWriter, IsTerminal, Write},
    time::Duration,
};

use anyhow::Result;
use clap::Args;
use serde::Serialize;
use splice_api::{
    LogChunk, LogPage, LogRequest, Service,
    path::{self, fill_parameter},
};
use splice_proto::id::InstanceId;
use tokio::time::{sleep, timeout};

use super::{service::ServiceName, session::Session};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Each poll asks every host, so the interval grows with their number.
const POLL_INTERVAL_PER_HOST: Duration = Duration::from_millis(2);

#[derive(Args)]
pub struct LogArguments {
    #[command(flatten)]
    service: ServiceName,
    /// Keep printing new output, through moves and takeovers, until Ctrl-C or --timeout.
    #[arg(short, long)]
    follow: bool,
    /// Start with only this many of the last lines.
    #[arg(long, value_name = "COUNT")]
    tail: Option<usize>,
    /// Begin each line with its host and instance.
    #[arg(long)]
    prefix: bool,
}

#[derive(Serialize)]
struct LogLine {
    host: String,
    instance_id: InstanceId,
    text: String,
}

#[derive(Default)]
struct LogReader {
    request: LogRequest,
    /// Read, but not yet printed.
    lines: VecDeque<LogLine>,
    unanswered_hosts: Vec<String>,
    host_count: u32,
}

pub async fn print_logs(session: &Session, arguments: LogArguments) -> Result<()> {
    let duration = session.timeout.filter(|_| arguments.follow).unwrap_or(Duration::MAX);
    match timeout(duration, copy_logs(session, &arguments)).await.unwrap_or(Ok(())) {
        Err(error)
            if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) =>
        {
            Ok(())
        }
        result => result,
    }
}

async fn copy_logs(session: &Session, arguments: &LogArguments) -> Result<()> {
    let (name, is_json) = (&arguments.service.name, session.output.is_json);
    let mut reader = LogReader::default();
    loop {
        let has_more = reader.read_page(session, name).await?;
        if let Some(count) = arguments.tail {
            reader.lines.drain(..reader.lines.len().saturating_sub(count));
        } else if !is_json {
            reader.print_lines(is_json, arguments.prefix)?;
        }
        if !has_more {
            break;
        }
    }
    if reader.request.offsets.is_empty() {
        let service: Service =
            session.client.get(fill_parameter(path::SERVICE, name)).send().await?;
        anyhow::ensure!(
            !service.command.is_empty(),
            "service {name} is external, so its orchestrator has its logs"
        );
    }
    if is_json && !arguments.follow {
        return session.output.print_if_json(&reader.lines);
    }
    reader.print_lines(is_json, arguments.prefix)?;
    if !arguments.follow {
        return Ok(());
    }
    loop {
        let has_more = match reader.read_page(session, name).await {
            Err(error @ splice_client::Error::Timeout { .. }) => {
                eprintln!("warning: {error}");
                false
            }
            result => result?,
        };
        reader.print_lines(is_json, arguments.prefix)?;
        if !has_more {
            sleep(MIN_POLL_INTERVAL + POLL_INTERVAL_PER_HOST * reader.host_count).await;
        }
    }
}

impl LogReader {
    /// Returns whether more output is ready.
    async fn read_page(
        &mut self,
        session: &Session,
        name: &str,
    ) -> Result<bool, splice_client::Error> {
        let request = session.client.post(fill_parameter(path::SERVICE_LOGS, name));
        let page: LogPage = request.json(&self.request).send().await?;
        for host in page.unanswered_hosts.iter().filter(|it| !self.unanswered_hosts.contains(it)) {
            eprintln!("warning: host {host} does not answer, so any logs on it are missing");
        }
        (self.unanswered_hosts, self.host_count) = (page.unanswered_hosts, page.host_count);
        for LogChunk { instance_id, host, start_offset, end_offset, text, .. } in &page.chunks {
            let offset = self.request.offsets.insert(*instance_id, *end_offset).unwrap_or(0);
            if let byte_count @ 1.. = start_offset.saturating_sub(offset) {
                eprintln!("warning: rotation on host {host} has discarded {byte_count} bytes");
            }
            self.lines.extend(text.lines().map(|text| LogLine {
                host: host.clone(),
                instance_id: *instance_id,
                text: text.to_owned(),
            }));
        }
        Ok(page.chunks.iter().any(|chunk| chunk.is_truncated))
    }

    fn print_lines(&mut self, is_json: bool, has_prefix: bool) -> io::Result<()> {
        let is_terminal = io::stdout().is_terminal();
        let mut stdout = BufWriter::new(io::stdout().lock());
        for mut line in self.lines.drain(..) {
            if is_json {
                writeln!(stdout, "{}", serde_json::json!(line))?;
                continue;
            }
            if has_prefix {
                write!(stdout, "[{}/{:.8}] ", line.host, line.instance_id.to_string())?;
            }
            if is_terminal {
                // A service may log its clients' text, which must not control the terminal.
                line.text = line.text.replace(|it: char| it.is_control() && it != '\t', "\u{fffd}");
            }
            writeln!(stdout, "{}", line.text)?;
        }
        stdout.flush()
    }
}
