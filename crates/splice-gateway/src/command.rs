//! The `splice gateway` command.

use anyhow::{Result, ensure};
use splice_identity::{Credentials, Identity};
use splice_node::{LogQueue, ReloadSignal, load_config, run_with_queued_logging};

use crate::{Config, certificates::Certificates, control};

/// The arguments of `splice gateway`.
pub type GatewayArguments = splice_node::NodeArguments;

/// Runs a gateway until it has shut down after SIGTERM or SIGINT, or a successor has replaced it.
/// With `is_upgrade`, it replaces the process that runs with the same data directory.
pub fn run_gateway(arguments: GatewayArguments, is_upgrade: bool) -> Result<()> {
    run_with_queued_logging(arguments.log_format, |queue| {
        load_and_run(&arguments, is_upgrade, queue)
    })
}

/// Runs the process that has the network capabilities for the evacuations of a gateway.
pub fn run_network_helper(arguments: GatewayArguments) -> Result<()> {
    run_with_queued_logging(arguments.log_format, |_| {
        let config: Config = load_config(&arguments.config)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(crate::evacuation::run_helper(&config))
    })
}

fn load_and_run(arguments: &GatewayArguments, is_upgrade: bool, log_queue: LogQueue) -> Result<()> {
    let config: Config = load_config(&arguments.config)?;
    config.validate()?;
    let credentials = Credentials::load(&config.credentials)?;
    let identity = credentials.identity();
    ensure!(
        matches!(identity, Identity::Gateway { .. }),
        "credentials.certificate_file names {identity}, which is not a gateway"
    );
    let certificates = Certificates::load(&config.certificates)?;
    // A successor cannot keep its predecessor's certificates. A first process has none to lose.
    if arguments.check || is_upgrade {
        certificates.check_validity()?;
    }
    if arguments.check {
        println!("{} is valid", arguments.config.display());
        return Ok(());
    }
    let runtime = splice_node::build_runtime(&mut tokio::runtime::Builder::new_current_thread())?;
    let reload_signal =
        runtime.block_on(async { ReloadSignal::install(&arguments.config, &config) })?;
    runtime.block_on(control::run_control_thread(
        is_upgrade,
        reload_signal,
        config,
        credentials,
        certificates,
        log_queue,
    ))
}
