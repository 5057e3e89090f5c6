//! The `splice agent` command.

use std::time::Duration;

use anyhow::{Result, ensure};
use splice_identity::{CredentialFiles, Credentials, Role};
use splice_node::{NodeArguments, ReloadSignal, ShutdownSignal};

use crate::{Config, agent, launcher::create_sandbox, shutdown};

/// The threads that write launch files and start processes.
const BLOCKING_THREAD_COUNT: usize = 8;

/// Arguments of `splice agent`.
#[derive(Debug, clap::Args)]
pub struct AgentArguments {
    #[command(flatten)]
    node: NodeArguments,
    /// Run no agent. Move this host's services away, and wait until its instances have exited.
    #[arg(long, conflicts_with = "check")]
    stop_instances: bool,
    /// The time that --stop-instances has in all. Near its end, moves are forced and holders stop.
    #[arg(long, value_name = "S", default_value_t = 600, requires = "stop_instances", value_parser = clap::value_parser!(u32).range(4..))]
    timeout_s: u32,
}

/// Runs an agent until SIGTERM or SIGINT. Its instances keep running afterwards.
pub fn run_agent(arguments: AgentArguments) -> Result<()> {
    splice_node::run_with_queued_logging(arguments.node.log_format, |_| load_and_run(arguments))
}

fn load_credentials(files: &CredentialFiles) -> Result<Credentials> {
    let credentials = Credentials::load(files)?;
    let identity = credentials.identity();
    ensure!(identity.role() == Role::Agent, "certificate_file names {identity}, expected an agent");
    Ok(credentials)
}

fn load_and_run(
    AgentArguments { node: arguments, stop_instances, timeout_s }: AgentArguments,
) -> Result<()> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.max_blocking_threads(BLOCKING_THREAD_COUNT);
    if stop_instances {
        let settings: shutdown::ShutdownSettings = splice_node::load_config(&arguments.config)?;
        let credentials = load_credentials(&settings.credentials)?;
        let timeout = Duration::from_secs(timeout_s.into());
        let runtime = splice_node::build_runtime(&mut builder)?;
        return runtime.block_on(shutdown::stop_instances(&settings, &credentials, timeout));
    }
    let config: Config = splice_node::load_config(&arguments.config)?;
    config.validate()?;
    let credentials = load_credentials(&config.credentials)?;
    if arguments.check {
        return create_sandbox(&arguments.config, &config).map(drop);
    }
    splice_node::build_runtime(&mut builder)?.block_on(async {
        let shutdown = ShutdownSignal::install()?;
        let reload_signal = ReloadSignal::install(&arguments.config, &config)?;
        agent::run(shutdown, reload_signal, &arguments.config, config, credentials).await
    })
}
