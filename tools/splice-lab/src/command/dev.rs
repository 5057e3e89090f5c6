//! `splice dev`.

use std::{
    io::{self, Write},
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use splice_init::{
    Purpose, initialize_cluster, layout,
    setting::{Setting, SettingArguments},
    topology::{NodeCounts, Role},
};
use splice_node::ShutdownSignal;

use crate::{
    cleanup::ClusterGuard,
    local_cluster::LocalCluster,
    loopback::{DEFAULT_POOL_SIZE, LoopbackBlock},
    manifest::Manifest,
    process::get_binary_path,
};

const REAP_INTERVAL: Duration = Duration::from_millis(50);
/// Tells a development cluster's directory from one of `splice init`, which must not be rewritten.
const MARKER_FILE: &str = ".splice-dev";

/// Arguments of `splice dev`.
#[derive(Debug, clap::Args)]
pub struct DevArguments {
    /// Holds the cluster's files. A cluster that ran there before is resumed.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    counts: NodeCounts,
    #[command(flatten)]
    overrides: SettingArguments,
}

/// Runs a cluster on loopback addresses until SIGINT or SIGTERM.
pub fn run_dev(arguments: DevArguments) -> Result<()> {
    super::block_on(async {
        let mut shutdown = ShutdownSignal::install()?;
        tokio::select! {
            result = run_cluster(&arguments) => result,
            () = shutdown.wait() => Ok(()),
        }
    })
}

async fn run_cluster(arguments: &DevArguments) -> Result<()> {
    let guard = ClusterGuard::acquire(&arguments.directory)?;
    let directory = guard.directory().to_owned();
    let block = reserve_block(&directory, arguments.counts.control_nodes)?;
    let mut topology = block.create_topology(arguments.counts, DEFAULT_POOL_SIZE)?;
    // The gateways share one network stack, so each must be able to bind an explicit listen IP.
    topology.apply_settings(&[Setting::new(Role::Gateway, toml::toml! { reuse_port = true })])?;
    topology.apply_settings(&arguments.overrides.settings)?;
    layout::write_atomically(&directory.join(MARKER_FILE), "")?;
    initialize_cluster(&directory, &topology, Purpose::Test)?;

    let mut cluster = LocalCluster::start(guard, &topology.nodes, &get_binary_path()?)?;
    cluster.wait_until_ready().await?;
    // Hosts and gateways share one loopback.
    cluster.list_own_networks(&["127.0.0.0/8", "::1"]).await?;
    let manifest = Manifest::new(&directory, cluster.list_running_nodes(), None);
    manifest.write(&directory)?;
    // The cluster keeps running if nothing reads the output.
    let _ = print_summary(&manifest);
    loop {
        tokio::time::sleep(REAP_INTERVAL).await;
        for (node, status) in cluster.reap_exited_nodes() {
            let log_file = node.log_file.display();
            let _ = writeln!(io::stderr(), "{} exited ({status}); see {log_file}", node.name);
        }
    }
}

/// Reserves the addresses of the cluster that ran in `directory`, or new ones.
fn reserve_block(directory: &Path, control_node_count: usize) -> Result<LoopbackBlock> {
    let config_file = directory.join(layout::OPERATOR_CONFIG_FILE);
    if !config_file.exists() {
        return LoopbackBlock::reserve_any();
    }
    let config: splice_client::OperatorConfig = splice_node::load_toml(&config_file)?;
    let addresses = config.control_addresses.resolve()?;
    let (name, existing_count) = (directory.display(), addresses.len());
    let is_development_cluster = directory.join(MARKER_FILE).exists();
    let (Some(SocketAddr::V4(address)), true) = (addresses.first(), is_development_cluster) else {
        bail!("{name} holds a cluster that `splice dev` did not create");
    };
    ensure!(
        existing_count == control_node_count,
        "--control-nodes is {control_node_count}, but the cluster in {name} has {existing_count}"
    );
    LoopbackBlock::reserve(*address.ip())
}

fn print_summary(manifest: &Manifest) -> io::Result<()> {
    let mut stdout = io::stdout().lock();
    for node in &manifest.nodes {
        writeln!(stdout, "{:<12} {:<16} pid {}", node.name, node.ip, node.pid)?;
    }
    writeln!(stdout, "\nThe cluster is ready. Ctrl-C stops it. For operator commands:")?;
    writeln!(stdout, "  export SPLICE_CONFIG={}", manifest.operator_config.display())
}
