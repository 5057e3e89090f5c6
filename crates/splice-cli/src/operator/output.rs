//! Results on stdout, as text or JSON, and progress on stderr.

use std::{
    cell::Cell,
    fmt::Display,
    io::{self, Write},
    time::{Duration, Instant},
};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::{Serialize, de::DeserializeOwned};
use splice_client::Request;
use tabwriter::TabWriter;

/// The period of progress lines when stderr is not a terminal.
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(2);

/// Prints a command's result.
pub struct Output {
    pub is_json: bool,
    has_printed: Cell<bool>,
}

impl Output {
    pub fn new(is_json: bool) -> Self {
        Self { is_json, has_printed: Cell::new(false) }
    }

    /// Prints `document` as JSON, or as the text that `format_text` makes of it.
    pub fn print<T: Serialize>(
        &self,
        document: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> Result<()> {
        let text =
            if self.is_json { serde_json::to_string(document)? } else { format_text(document) };
        self.write_line(text.as_bytes())
    }

    /// Prints the document of a failed command, whose text goes to stderr as the error.
    pub fn print_if_json(&self, document: &impl Serialize) -> Result<()> {
        if self.is_json { self.write_line(&serde_json::to_vec(document)?) } else { Ok(()) }
    }

    /// Sends `request` and prints its response. JSON passes through without being decoded.
    pub async fn print_response<T: DeserializeOwned>(
        &self,
        request: Request<'_>,
        format_text: impl FnOnce(T) -> String,
    ) -> Result<()> {
        if self.is_json {
            self.write_line(&request.send_for_bytes().await?)
        } else {
            self.write_line(format_text(request.send().await?).as_bytes())
        }
    }

    /// With `--json`, prints `error` as the command's document unless it already has one.
    pub fn print_error(&self, error: &anyhow::Error) {
        if !self.has_printed.get() {
            let code = error.downcast_ref().and_then(splice_client::Error::code);
            let document = serde_json::json!({ "code": code, "message": format!("{error:#}") });
            // The caller reports `error` on stderr, which matters more than a failed write.
            let _ = self.print_if_json(&document);
        }
    }

    fn write_line(&self, line: &[u8]) -> Result<()> {
        self.has_printed.set(true);
        write_stdout(line.trim_ascii_end())?;
        write_stdout(b"\n")
    }
}

/// Writes to stdout. A reader that has closed its pipe, as `head` does, is not an error.
pub fn write_stdout(bytes: &[u8]) -> Result<()> {
    match io::stdout().write_all(bytes) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// A progress bar on a terminal, and an occasional line otherwise.
pub struct ProgressReporter {
    bar: ProgressBar,
    logged_at: Instant,
}

impl ProgressReporter {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{bar:30} {pos}/{len} {elapsed} {wide_msg}")
            .expect("the template is valid");
        let bar = ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear);
        Self { bar, logged_at: Instant::now() }
    }

    pub fn update(&mut self, done_count: u64, total_count: u64, message: &str) {
        self.bar.set_length(total_count);
        self.bar.set_position(done_count);
        self.bar.set_message(message.to_owned());
        if self.bar.is_hidden() && self.logged_at.elapsed() >= PROGRESS_LOG_INTERVAL {
            self.logged_at = Instant::now();
            eprintln!("{done_count}/{total_count} {message}");
        }
    }
}

/// Aligns `rows` in columns below `header`.
pub fn format_table<const COLUMN_COUNT: usize>(
    header: [&str; COLUMN_COUNT],
    rows: impl IntoIterator<Item = [String; COLUMN_COUNT]>,
) -> String {
    let mut writer = TabWriter::new(Vec::new());
    for row in std::iter::once(header.map(str::to_owned)).chain(rows) {
        let cells = row.map(|cell| cell.replace(char::is_control, " "));
        writeln!(writer, "{}", cells.join("\t")).expect("a write to memory cannot fail");
    }
    let bytes = writer.into_inner().expect("a write to memory cannot fail");
    String::from_utf8(bytes).expect("every cell is UTF-8")
}

pub fn format_time(unix_time_ms: u64) -> String {
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_millis(unix_time_ms);
    humantime::format_rfc3339_millis(time).to_string()
}

/// Formats a table cell that may be empty.
pub fn format_optional(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

/// Returns the name that a unit enum variant has in the API.
pub fn format_variant(variant: impl Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().to_owned()
}

/// Describes a node's liveness, followed by `flag` if it is set.
pub fn format_node_state(is_live: bool, flag: Option<&str>) -> String {
    let liveness = if is_live { "live" } else { "silent" };
    flag.map_or_else(|| liveness.to_owned(), |flag| format!("{liveness},{flag}"))
}

/// Formats a figure of a node's last heartbeat, which is stale unless the node is live.
pub fn format_reported(is_live: bool, value: Option<impl Display>) -> String {
    format_optional(value.map(|value| format!("{value}{}", if is_live { "" } else { " (stale)" })))
}
