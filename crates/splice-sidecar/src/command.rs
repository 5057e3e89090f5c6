//! The `splice sidecar` command.

use std::time::Duration;

use anyhow::Result;
use splice_node::LogFormat;
use splice_sdk::{Options, Runtime};

use crate::{
    bridge::Bridge,
    child::ChildArguments,
    forward::{ForwardArguments, Forwarder},
    network::publish_view,
};

/// The arguments of `splice sidecar`.
#[derive(Debug, clap::Args)]
pub struct SidecarArguments {
    #[command(flatten)]
    forward: ForwardArguments,
    /// A WebSocket subprotocol to accept. Repeat it in order of preference.
    #[arg(long = "subprotocol", value_name = "NAME", conflicts_with = "forward")]
    subprotocols: Vec<String>,
    /// How long a holder waits for its move after SIGTERM.
    #[arg(long, value_name = "MS", default_value_t = Options::default().termination_timeout.as_millis() as u32)]
    termination_timeout_ms: u32,
    /// How long a finished service waits for slow clients to take their output.
    #[arg(long, value_name = "MS", default_value_t = Options::default().finish_timeout.as_millis() as u32)]
    finish_timeout_ms: u32,
    /// Abort a move whose pause lasts this long.
    #[arg(long, value_name = "MS", default_value_t = Options::default().freeze_timeout.as_millis() as u32)]
    freeze_timeout_ms: u32,
    /// The limit for one incoming WebSocket message. Default: the application's own, or 1 MiB.
    #[arg(long, value_name = "BYTES")]
    message_limit_bytes: Option<usize>,
    /// The limit for the body of one HTTP request. Default: the application's own, or 1 MiB.
    #[arg(long, value_name = "BYTES")]
    request_body_limit_bytes: Option<usize>,
    /// Reset a stream with more unsent output than this. Default: the application's own, or 4 MiB.
    #[arg(long, value_name = "BYTES")]
    backlog_limit_bytes: Option<usize>,
    /// The limit for the buffers of all streams together.
    #[arg(long, value_name = "BYTES", default_value_t = Options::default().memory_budget_bytes)]
    memory_budget_bytes: usize,
    /// The format of log lines on stderr.
    #[arg(long, value_enum, default_value_t, env = "SPLICE_LOG_FORMAT")]
    log_format: LogFormat,
    #[command(flatten)]
    child: ChildArguments,
}

/// Starts the child and serves through it until the instance has moved away or is stopped.
pub fn run_sidecar(arguments: SidecarArguments) -> Result<()> {
    splice_node::run_with_queued_logging(arguments.log_format, |_| serve_instance(arguments))
}

fn serve_instance(arguments: SidecarArguments) -> Result<()> {
    splice_sdk::claim_launch()?;
    splice_node::raise_descriptor_limit();
    let mut options = Options {
        freeze_timeout: Duration::from_millis(arguments.freeze_timeout_ms.into()),
        termination_timeout: Duration::from_millis(arguments.termination_timeout_ms.into()),
        finish_timeout: Duration::from_millis(arguments.finish_timeout_ms.into()),
        memory_budget_bytes: arguments.memory_budget_bytes,
        ..Options::default()
    };
    let override_limits = |options: Options| Options {
        message_limit_bytes: arguments.message_limit_bytes.unwrap_or(options.message_limit_bytes),
        request_body_limit_bytes: (arguments.request_body_limit_bytes)
            .unwrap_or(options.request_body_limit_bytes),
        backlog_limit_bytes: arguments.backlog_limit_bytes.unwrap_or(options.backlog_limit_bytes),
        ..options
    };
    if arguments.forward.is_enabled() {
        let forwarder = Forwarder::start(arguments.child, arguments.forward, &mut options)?;
        return Ok(Runtime::new(override_limits(options))?
            .with_view_observer(publish_view)
            .run(forwarder)?);
    }
    let (bridge, options) = Bridge::start(
        arguments.child,
        arguments.subprotocols,
        arguments.forward.exposed_addresses,
        |hello| {
            hello.apply_settings(&mut options);
            override_limits(options)
        },
    )?;
    Ok(Runtime::new(options)?.with_view_observer(publish_view).run(bridge)?)
}
