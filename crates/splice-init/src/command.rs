//! `splice init`.

use std::{net::IpAddr, path::PathBuf};

use anyhow::{Context, Result};

use crate::{
    cluster::{Purpose, initialize_cluster},
    join::{JoinArguments, join_cluster},
    layout,
    node_config::generate_config,
    setting::SettingArguments,
    topology::{NodeSpec, Role, Topology},
};

/// Fails for a file that a node of that role would refuse.
pub type ConfigValidator = fn(Role, toml::Table) -> Result<()>;

/// Arguments of `splice init`.
#[derive(Debug, clap::Args)]
#[command(
    after_help = "Without --topology or addresses, the cluster has one node of each role on \
                        127.0.0.1. To add nodes later, repeat the command with them appended, \
                        or use --join on each new machine."
)]
pub struct InitArguments {
    /// Where to write the certificate authority and one directory per node. With --join, the node's files.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// A TOML file with one [[node]] table per node.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["control", "gateway", "host"])]
    topology: Option<PathBuf>,
    /// The private IPs of the control nodes.
    #[arg(long, value_name = "IPS", value_delimiter = ',')]
    control: Vec<IpAddr>,
    /// The private IPs of the gateways.
    #[arg(long, value_name = "IPS", value_delimiter = ',', requires = "control")]
    gateway: Vec<IpAddr>,
    /// The private IPs of the hosts.
    #[arg(long, value_name = "IPS", value_delimiter = ',', requires = "control")]
    host: Vec<IpAddr>,
    #[command(flatten)]
    join: JoinArguments,
    #[command(flatten)]
    overrides: SettingArguments,
}

/// Creates a cluster's files, and prints the command that runs each new node.
pub fn run_init(arguments: InitArguments, validate_config: ConfigValidator) -> Result<()> {
    let InitArguments { directory, join, overrides, .. } = &arguments;
    if let Some(token) = join.read_token()? {
        return join_cluster(token, join, directory, &overrides.settings, validate_config);
    }
    let mut topology = arguments.load_topology()?;
    topology.apply_settings(&overrides.settings)?;
    topology.validate()?;
    let control_addresses = topology.list_control_addresses();
    for node in &topology.nodes {
        let config = generate_config(node, &control_addresses, Purpose::Deployment)?;
        validate_config(node.role, config)
            .with_context(|| format!("the configuration of {} is invalid", node.name))?;
    }
    let nodes = initialize_cluster(directory, &topology, Purpose::Deployment)?;

    let kept_count = topology.nodes.len() - nodes.len();
    println!("Wrote {} node directories and kept {kept_count}.", nodes.len());
    for node in nodes {
        let config_file = layout::get_config_file(directory, node);
        println!("  on {}: splice {} --config {}", node.ip, node.role, config_file.display());
    }
    let operator_config = directory.join(layout::OPERATOR_CONFIG_FILE);
    println!("Operator commands need SPLICE_CONFIG={}", operator_config.display());
    let authority_directory = directory.join(layout::AUTHORITY_DIRECTORY);
    println!("Keep {} offline. No running node reads it.", authority_directory.display());
    Ok(())
}

impl InitArguments {
    fn load_topology(&self) -> Result<Topology> {
        if let Some(path) = &self.topology {
            return splice_node::load_toml(path);
        }
        let default_ips = vec![IpAddr::from([127, 0, 0, 1])];
        let mut topology = Topology::default();
        for (role, ips) in [
            (Role::Control, &self.control),
            (Role::Gateway, &self.gateway),
            (Role::Agent, &self.host),
        ] {
            let ips = if self.control.is_empty() { &default_ips } else { ips };
            let nodes = ips.iter().enumerate().map(|(index, ip)| NodeSpec::new(role, index, *ip));
            topology.nodes.extend(nodes);
        }
        Ok(topology)
    }
}
