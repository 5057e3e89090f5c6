//! The `splice agent` command.

use anyhow::{Result, ensure};
use splice_identity::{Credentials, Role};
pub use splice_node::NodeArguments as AgentArguments;
use splice_node::{ReloadSignal, ShutdownSignal};

use crate::{Config, agent, launcher::create_sandbox};

/// The threads that write launch files and start processes.
const BLOCKING_THREAD_COUNT: usize = 8;

/// Runs an agent until SIGTERM or SIGINT. Its instances keep running afterwards.
pub fn run_agent(arguments: AgentArguments) -> Result<()> {
    let config: Config = splice_node::load_config(&arguments.config)?;
    ensure!(!config.control_addresses.is_empty(), "control_addresses is empty");
    if let Some(domain) = &config.failure_domain {
        splice_api::validate_name("failure domain", domain)?;
    }
    let credentials = Credentials::load(&config.credentials)?;
    let identity = credentials.identity();
    ensure!(identity.role() == Role::Agent, "certificate_file names {identity}, expected an agent");
    if arguments.check {
        return create_sandbox(&arguments.config, &config).map(drop);
    }
    splice_node::init_logging(arguments.log_format);
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(BLOCKING_THREAD_COUNT)
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let mut shutdown = ShutdownSignal::install()?;
        let reload_signal = ReloadSignal::install(&arguments.config, &config)?;
        tokio::select! {
            result = agent::run(reload_signal, &arguments.config, config, credentials) => result,
            () = shutdown.wait() => Ok(()),
        }
    })
}
