//! `splice bench machine`.

use std::{
    net::{IpAddr, UdpSocket},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use futures_util::{TryFutureExt, TryStreamExt, stream};
use splice_init::{layout, topology::NodeSpec};
use splice_lab::{cleanup::ClusterGuard, files};

use super::{
    CHANNEL_PORT, COORDINATOR_PORT, FleetPlan, MACHINE_RESULT_PREFIX, channel::DriverConnection,
};
use crate::{machine::Machine, schedule::RunClock};

/// The result file is rewritten this often, so that a machine that is lost leaves a recent one.
const RESULT_INTERVAL: Duration = Duration::from_secs(5);
/// How long after the drain a machine waits for a driver that has become unreachable.
const END_TIMEOUT_S: f64 = 120.0;

/// Arguments of `splice bench machine`.
#[derive(Debug, clap::Args)]
pub struct MachineArguments {
    /// The directory that `bench prepare` wrote. It is only read.
    #[arg(long, value_name = "DIR")]
    prepared: PathBuf,
    /// A new directory for the nodes' data and logs.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// Where to write the result file.
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Which of the prepared machines this is. Default: the one whose IP is local.
    #[arg(long)]
    ip: Option<IpAddr>,
    /// Rejoin a run after a crash, with the data that is in --directory.
    #[arg(long)]
    resume: bool,
}

/// Runs this machine's nodes and clients for one run, and writes its result file.
pub async fn run_machine(arguments: &MachineArguments) -> Result<()> {
    let plan = FleetPlan::load(&arguments.prepared)?;
    let ip = find_own_ip(&plan, arguments.ip)?;
    let output_directory = files::create_directory(&arguments.output)?;
    let result_file = output_directory.join(format!("{MACHINE_RESULT_PREFIX}{ip}.json"));
    let machine = start_processes(arguments, &plan, ip)?;

    let wait_for_start = async {
        let mut driver = DriverConnection::connect((plan.driver_ip, CHANNEL_PORT).into()).await;
        anyhow::Ok((driver.wait_for_start().await?, driver))
    };
    let (start, mut driver) = tokio::select! {
        result = wait_for_start => result?,
        error = machine.wait_for_failure() => return Err(error),
    };
    let scenario = plan.create_scenario(&arguments.prepared, start.seed)?;
    let clock = RunClock::new(start.ramp_start, scenario.size());
    machine.measure_cost(clock, scenario.size());
    // The end of the run is an error, so that it also cancels the faults that are still in force.
    let orders =
        stream::unfold(&mut driver, async |it| Some((it.read_order().await.ok_or(None), it)));
    let execute_orders = orders.try_for_each_concurrent(None, |order| {
        order.execute(&machine, clock, &scenario.size().faults).map_err(Some)
    });
    tokio::select! {
        Err(error) = execute_orders => error.map_or(Ok(()), Err)?,
        result = write_results_periodically(&machine, clock, &result_file) => result?,
        () = clock.sleep_until(scenario.get_end_s() + END_TIMEOUT_S) => {}
    }
    files::write_json(&result_file, &machine.collect_result(clock))
}

fn find_own_ip(plan: &FleetPlan, requested_ip: Option<IpAddr>) -> Result<IpAddr> {
    let mut ips = plan.list_machine_ips();
    ips.retain(|ip| requested_ip.map_or_else(|| UdpSocket::bind((*ip, 0)).is_ok(), |it| it == *ip));
    match ips[..] {
        [ip] => Ok(ip),
        [] => bail!("the prepared directory assigns no node and no client to this machine"),
        _ => bail!("several machines are local ({ips:?}): choose one with --ip"),
    }
}

fn start_processes(arguments: &MachineArguments, plan: &FleetPlan, ip: IpAddr) -> Result<Machine> {
    let guard = ClusterGuard::acquire(&arguments.directory)?;
    let mut nodes: Vec<NodeSpec> = plan.topology.nodes.clone();
    nodes.retain(|node| node.ip == ip);
    for node in &nodes {
        let [source, destination] = [&arguments.prepared, guard.directory()]
            .map(|directory| layout::get_node_directory(directory, &node.name));
        if destination.exists() {
            let name = destination.display();
            ensure!(arguments.resume, "{name} exists: use a new --directory for each run");
        } else {
            files::copy_directory(&source, &destination)?;
        }
    }
    let scenario = plan.create_scenario(&arguments.prepared, plan.workload.seed)?;
    let mut machine = Machine::start(&scenario, guard, &nodes)?;
    let client_count = plan.client_process_ips.iter().filter(|other| **other == ip).count();
    for _ in 0..client_count {
        machine.start_client((plan.driver_ip, COORDINATOR_PORT).into(), None)?;
    }
    eprintln!("Machine {ip} runs {} nodes and {client_count} client processes", nodes.len());
    Ok(machine)
}

async fn write_results_periodically(machine: &Machine, clock: RunClock, path: &Path) -> Result<()> {
    loop {
        tokio::time::sleep(RESULT_INTERVAL).await;
        files::write_json(path, &machine.collect_result(clock))?;
    }
}
