//! Log output.

use std::io::{self, IsTerminal};

use tracing::Level;
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

use crate::LogQueue;

const FILTER_VARIABLE: &str = "SPLICE_LOG";

/// The format of log lines.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// Sends logs to stderr, filtered by `SPLICE_LOG`, such as `info,splice_gateway=debug`.
/// A second call has no effect.
pub fn init_logging(format: LogFormat) {
    install_subscriber(format, io::stderr);
}

/// Like [`init_logging`], but drops lines instead of waiting for stderr.
fn init_queued_logging(format: LogFormat) -> io::Result<LogQueue> {
    let queue = LogQueue::spawn()?;
    let writer = queue.clone();
    install_subscriber(format, move || writer.clone());
    Ok(queue)
}

/// Runs `function` with logs that never wait for stderr, and then writes the queued lines.
pub fn run_with_queued_logging(
    format: LogFormat,
    function: impl FnOnce(LogQueue) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let queue = init_queued_logging(format)?;
    let result = function(queue.clone());
    queue.wait_until_written();
    result
}

fn install_subscriber(
    format: LogFormat,
    writer: impl for<'a> fmt::MakeWriter<'a> + Send + Sync + 'static,
) {
    let default_filter =
        Targets::new().with_default(Level::ERROR).with_target("splice", Level::INFO);
    let filter = match std::env::var(FILTER_VARIABLE).map(|text| text.parse()) {
        Ok(Ok(filter)) => filter,
        Ok(Err(error)) => {
            eprintln!("ignoring {FILTER_VARIABLE}: {error}");
            default_filter
        }
        Err(_) => default_filter,
    };
    // Reporting a failed write would use stderr again, and panic when the disk is full.
    let layer = fmt::layer().with_writer(writer).log_internal_errors(false);
    let layer = match format {
        LogFormat::Text => layer.with_ansi(io::stderr().is_terminal()).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    let _ = tracing_subscriber::registry().with(layer).with(filter).try_init();
}
