//! `splice lab`.

use std::{
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use splice_init::{
    Purpose, initialize_cluster, layout, setting::SettingArguments, topology::NodeCounts,
};

use crate::{
    cleanup::{self, ClusterGuard},
    local_cluster::LocalCluster,
    loopback::DEFAULT_POOL_SIZE,
    manifest::Manifest,
    namespace::{self, PacketFilter},
    process::get_binary_path,
};

/// Subcommands of `splice lab`.
#[derive(Debug, clap::Subcommand)]
pub enum LabCommand {
    /// Create the namespaces, start a cluster in them, and write cluster.json.
    Up(UpArguments),
    /// Stop the cluster and delete the namespaces.
    Down(LabDirectory),
    /// Run a command in a member's namespace, with SPLICE_CONFIG set.
    Exec {
        #[command(flatten)]
        lab: LabDirectory,
        /// A node name, clients-N, router or operator.
        member: String,
        /// The program and its arguments.
        #[arg(last = true, required = true)]
        command: Vec<String>,
    },
    /// Drop all packets between members, or with --loss a share of them.
    Partition {
        #[command(flatten)]
        lab: LabDirectory,
        #[command(flatten)]
        filter: PacketFilter,
    },
    /// Remove every partition.
    Heal(LabDirectory),
    #[command(hide = true)]
    Watchdog(LabDirectory),
}

/// Names a lab.
#[derive(Debug, clap::Args)]
pub struct LabDirectory {
    /// Holds the lab's files.
    #[arg(long, value_name = "DIR", env = "SPLICE_LAB")]
    directory: PathBuf,
}

/// Arguments of `splice lab up`.
#[derive(Debug, clap::Args)]
pub struct UpArguments {
    #[command(flatten)]
    lab: LabDirectory,
    #[command(flatten)]
    counts: NodeCounts,
    /// Number of client namespaces.
    #[arg(long, default_value_t = 1, value_name = "N")]
    client_groups: usize,
    /// Number of private addresses that the hosts share. A small pool forces address reuse.
    #[arg(long, default_value_t = DEFAULT_POOL_SIZE, value_name = "N")]
    pool_size: usize,
    /// Give each gateway a public address that `gateway evacuate` can move, and a network helper.
    #[arg(long)]
    evacuation: bool,
    /// Gives each gateway an address for its outbound connections that moves too.
    #[arg(long, requires = "evacuation")]
    outbound_addresses: bool,
    /// Lets connections on the anycast prefix move too.
    #[arg(long, requires = "evacuation")]
    shared_addresses: bool,
    #[command(flatten)]
    overrides: SettingArguments,
}

/// Runs a `lab` subcommand.
pub fn run_lab(command: LabCommand) -> Result<()> {
    match command {
        LabCommand::Up(arguments) => start_lab(&arguments),
        LabCommand::Down(lab) => cleanup::remove_cluster(&lab.directory),
        LabCommand::Exec { lab, member, command } => {
            execute_command(&lab.directory, &member, &command)
        }
        LabCommand::Partition { lab, filter } => filter.install(&lab.directory).map(drop),
        LabCommand::Heal(lab) => namespace::remove_all_filters(&lab.directory),
        LabCommand::Watchdog(lab) => cleanup::run_watchdog(&lab.directory),
    }
}

fn start_lab(arguments: &UpArguments) -> Result<()> {
    let guard = ClusterGuard::acquire(&arguments.lab.directory)?;
    let directory = guard.directory().to_owned();
    ensure!(
        !directory.join(layout::NODES_DIRECTORY).exists(),
        "{} holds the files of another cluster: delete it or choose another directory",
        directory.display()
    );
    let mut topology =
        namespace::create_topology(&directory, arguments.counts, arguments.pool_size)?;
    if arguments.evacuation {
        namespace::enable_evacuation(&directory, &mut topology, arguments.shared_addresses)?;
    }
    if arguments.outbound_addresses {
        namespace::enable_outbound_ips(&mut topology);
    }
    topology.apply_settings(&arguments.overrides.settings)?;
    let network = namespace::create_network(&directory, &topology, arguments.client_groups)?;
    initialize_cluster(&directory, &topology, Purpose::Test)?;

    let mut cluster = LocalCluster::start(guard, &topology.nodes, &get_binary_path()?)?;
    namespace::enter_namespace(&network.operator_namespace)?;
    super::block_on(cluster.wait_until_ready())?;
    super::block_on(cluster.list_own_networks(&[&format!("{}/16", namespace::PRIVATE_NETWORK)]))?;
    Manifest::new(&directory, cluster.list_running_nodes(), Some(network)).write(&directory)?;
    cluster.detach();

    let (node_count, directory) = (topology.nodes.len(), directory.display());
    println!("The lab is running with {node_count} nodes.");
    println!("  splice lab exec --directory {directory} operator -- splice status");
    println!("  splice lab down --directory {directory}");
    Ok(())
}

fn execute_command(directory: &Path, member: &str, command: &[String]) -> Result<()> {
    namespace::enter_namespace(&namespace::get_namespace_name(directory, member)?)?;
    let operator_config = std::path::absolute(directory.join(layout::OPERATOR_CONFIG_FILE))?;
    let (program, arguments) = command.split_first().context("command is empty")?;
    let error = Command::new(program).args(arguments).env("SPLICE_CONFIG", operator_config).exec();
    Err(error).with_context(|| format!("cannot run {program}"))
}
