//! `splice bench prepare`: assigns nodes and clients to machines, and writes their files.

use std::{
    net::{IpAddr, Ipv4Addr},
    num::NonZeroUsize,
    ops::Range,
    path::PathBuf,
    str::FromStr,
};

use anyhow::{Result, ensure};
use splice_init::{
    layout,
    topology::{DEFAULT_CONTROL_PORT, NodeSpec, Role, Topology, create_port_pool},
};
use splice_lab::files;

use super::{FLEET_PLAN_FILE, FLEET_PLAN_FORMAT_VERSION, FleetPlan};
use crate::{
    cluster::ClusterArguments,
    driver::Steering,
    fault::draw_gateways,
    scenario::{Scenario, configure_nodes, get_address_count},
    workload::{Size, SizeName, Workload},
};

/// The agents of one machine divide these ports among their instances.
const POOL_PORTS: Range<u16> = 3000..7000;
const FIRST_CONTROL_METRICS_PORT: u16 = 7600;
const GATEWAY_METRICS_PORT: u16 = 7799;
const FIRST_AGENT_METRICS_PORT: u16 = 7800;
const MAX_NODES_PER_ROLE_AND_MACHINE: usize = 199;
const MAX_RANGE_LENGTH: usize = 65_536;

/// Arguments of `splice bench prepare`.
#[derive(Debug, clap::Args)]
#[command(
    after_help = "IPS is a list such as 10.0.0.1,10.0.0.5-10.0.0.9. A machine may be in several."
)]
pub struct PrepareArguments {
    /// The workload file.
    file: PathBuf,
    /// The workload's size table.
    #[arg(long, value_enum, default_value = "fleet")]
    size: SizeName,
    /// The directory to create. Every machine needs a copy.
    #[arg(long, value_name = "DIR")]
    prepared: PathBuf,
    /// The machine that runs the driver.
    #[arg(long, value_name = "IP")]
    driver: IpAddr,
    /// The machines of the control nodes.
    #[arg(long, value_name = "IPS")]
    control: IpList,
    /// The machines of the gateways, one for each.
    #[arg(long, value_name = "IPS")]
    gateways: IpList,
    /// The machines over which the host agents are spread.
    #[arg(long, value_name = "IPS")]
    hosts: IpList,
    /// The machines over which the client processes are spread.
    #[arg(long, value_name = "IPS")]
    clients: IpList,
    /// The total number of client processes. The default follows from the workload.
    #[arg(long, value_name = "N")]
    client_processes: Option<NonZeroUsize>,
    /// How clients choose their gateway.
    #[arg(long, value_enum, default_value_t)]
    steering: Steering,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// At least one IP, without duplicates, in ascending order.
#[derive(Debug, Clone)]
struct IpList(Vec<IpAddr>);

pub fn prepare_directory(arguments: &PrepareArguments) -> Result<()> {
    let directory = &arguments.prepared;
    let has_cluster = directory.join(layout::NODES_DIRECTORY).exists();
    ensure!(!has_cluster, "{} already holds a cluster's files", directory.display());
    let workload = Workload::load(&arguments.file)?;
    let size = workload.get_size(arguments.size)?;
    let mut topology = assign_nodes(arguments, size)?;
    configure_nodes(&mut topology, size, &arguments.cluster.overrides.settings)?;
    arguments.cluster.binaries.initialize_cluster(directory, &topology)?;

    let scenario = Scenario::new(&workload, arguments.size, workload.seed, &topology, directory)?;
    let process_count =
        arguments.client_processes.map_or(scenario.spec.client_process_count, usize::from);
    let plan = FleetPlan {
        format_version: FLEET_PLAN_FORMAT_VERSION,
        workload,
        size_name: arguments.size,
        topology,
        driver_ip: arguments.driver,
        binaries: arguments.cluster.binaries.clone(),
        steering: arguments.steering,
        client_process_ips: arguments
            .clients
            .0
            .iter()
            .copied()
            .cycle()
            .take(process_count)
            .collect(),
    };
    files::write_json(&directory.join(FLEET_PLAN_FILE), &plan)?;
    let (node_count, machine_count) = (plan.topology.nodes.len(), plan.list_machine_ips().len());
    println!(
        "Prepared {node_count} nodes and {process_count} client processes on {machine_count} machines."
    );
    print_gateway_faults(&scenario);
    Ok(())
}

fn print_gateway_faults(scenario: &Scenario) {
    let spec = &scenario.spec;
    for index in 0..spec.size.faults.len() {
        let targets = draw_gateways(scenario, index).unwrap_or_default();
        for (gateway, name) in targets.gateways.iter().zip(&targets.nodes) {
            let (seed, ip) = (spec.seed, spec.gateway_ips[*gateway]);
            println!("With seed {seed}, faults[{index}] hits {name} on {ip}.");
        }
    }
}

/// Spreads the nodes of each role over its machines, round-robin.
fn assign_nodes(arguments: &PrepareArguments, size: &Size) -> Result<Topology> {
    let max_pool_size = POOL_PORTS.len() / size.hosts.div_ceil(arguments.hosts.0.len());
    let pool_size =
        get_address_count(size).map_or(max_pool_size, |count| count.div_ceil(size.hosts));
    ensure!(pool_size <= max_pool_size, "a host needs {pool_size} ports but has {max_pool_size}");
    let mut topology = Topology::default();
    for (role, count, IpList(ips), max_per_machine) in [
        (Role::Control, size.control_nodes, &arguments.control, MAX_NODES_PER_ROLE_AND_MACHINE),
        (Role::Gateway, size.gateways, &arguments.gateways, 1),
        (Role::Agent, size.hosts, &arguments.hosts, MAX_NODES_PER_ROLE_AND_MACHINE),
    ] {
        let (required_count, machine_count) = (count.div_ceil(max_per_machine), ips.len());
        ensure!(
            required_count <= machine_count,
            "{count} {role} nodes need {required_count} machines, but {machine_count} are listed"
        );
        for index in 0..count {
            let mut node = NodeSpec::new(role, index, ips[index % machine_count]);
            assign_addresses(&mut node, (index / machine_count) as u16, pool_size as u16)?;
            topology.nodes.push(node);
        }
    }
    Ok(topology)
}

fn assign_addresses(node: &mut NodeSpec, index_on_machine: u16, pool_size: u16) -> Result<()> {
    let first_metrics_port = match node.role {
        Role::Control => {
            node.port = Some(DEFAULT_CONTROL_PORT + index_on_machine);
            FIRST_CONTROL_METRICS_PORT
        }
        Role::Gateway => {
            node.public_ip = Some(node.ip);
            GATEWAY_METRICS_PORT
        }
        Role::Agent => {
            let first_port = POOL_PORTS.start + index_on_machine * pool_size;
            node.pool = Some(create_port_pool(node.ip, first_port, first_port + pool_size - 1)?);
            FIRST_AGENT_METRICS_PORT
        }
    };
    node.metrics_port = Some(first_metrics_port + index_on_machine);
    Ok(())
}

impl FromStr for IpList {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut ips = Vec::new();
        for item in text.split(',') {
            let Some((first, last)) = item.split_once('-') else {
                ips.push(item.parse()?);
                continue;
            };
            let range = first.parse::<Ipv4Addr>()?..=last.parse()?;
            ensure!(
                (1..=MAX_RANGE_LENGTH).contains(&range.size_hint().0),
                "range {item} must have 1 to {MAX_RANGE_LENGTH} addresses"
            );
            ips.extend(range.map(IpAddr::V4));
        }
        ips.sort();
        ips.dedup();
        Ok(Self(ips))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ip_list_expands_ranges_across_octets() {
        let IpList(ips) = "127.0.0.255-127.0.1.1,127.0.1.0,::1".parse().unwrap();
        let expected = ["127.0.0.255", "127.0.1.0", "127.0.1.1", "::1"];
        assert_eq!(ips, expected.map(|ip| ip.parse::<IpAddr>().unwrap()));
    }

    proptest::proptest! {
        #[test]
        fn parsed_ip_list_is_never_empty(text in r"(127\.[0-2]\.0\.[0-9]|[,-]){0,5}") {
            assert!(!text.parse::<IpList>().is_ok_and(|list| list.0.is_empty()));
        }
    }
}
