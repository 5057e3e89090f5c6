//! The `splice control` command.

use std::path::PathBuf;

use splice_node::{
    NodeArguments, ReloadSignal, ShutdownSignal, init_logging, load_config, raise_descriptor_limit,
};

use crate::{Config, Recovery, certificates::Certificates, recover_node, run_node};

/// The arguments of `splice control`.
#[derive(Debug, clap::Args)]
pub struct ControlArguments {
    #[command(flatten)]
    node: NodeArguments,
    /// Assert that the stopped node's disk is not an old copy, then exit. If it is one,
    /// acknowledged changes may be lost.
    #[arg(long, conflicts_with_all = ["check", "force_new_cluster"])]
    trust_disk: bool,
    /// Make the stopped node the only member of a new cluster with the map on its disk, then exit.
    /// Changes that the disk lacks are lost. The other members must never start again.
    #[arg(long, conflicts_with = "check")]
    force_new_cluster: bool,
    /// Take the new cluster's map from this backup instead of the disk.
    #[arg(long, value_name = "FILE", requires = "force_new_cluster")]
    backup: Option<PathBuf>,
}

/// Runs a control node until SIGTERM or SIGINT.
pub fn run_control(arguments: ControlArguments) -> anyhow::Result<()> {
    init_logging(arguments.node.log_format);
    let config: Config = load_config(&arguments.node.config)?;
    config.validate()?;
    if arguments.node.check {
        return Certificates::load(&config).map(drop);
    }
    if arguments.trust_disk {
        return recover_node(&config, Recovery::TrustDisk);
    }
    if arguments.force_new_cluster {
        return recover_node(&config, Recovery::ForceNewCluster { backup_file: arguments.backup });
    }
    raise_descriptor_limit();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = splice_node::build_runtime(builder.worker_threads(config.get_worker_count()))?;
    let result = runtime.block_on(async {
        let mut signal = ShutdownSignal::install()?;
        let reload_signal = ReloadSignal::install(&arguments.node.config, &config)?;
        run_node(config, Some(reload_signal), signal.wait()).await
    });
    runtime.shutdown_background();
    result
}
