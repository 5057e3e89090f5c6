//! `splice bench driver`.

use std::{
    net::SocketAddr,
    path::PathBuf,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use splice_lab::{files, local_cluster::wait_for_registrations};
use tokio::sync::mpsc;

use super::{
    CHANNEL_PORT, COORDINATOR_PORT, DRIVER_RESULT_FILE, FleetPlan,
    channel::{RunStart, serve_machines},
};
use crate::{
    coordinator::Coordinator,
    coordinator::bind_listener,
    driver::{Driver, RunKind},
    fault::{FaultRunner, Injector, MachineLoss},
};

const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(300);

/// Arguments of `splice bench driver`.
#[derive(Debug, clap::Args)]
pub struct DriverArguments {
    /// The directory that `bench prepare` wrote.
    #[arg(long, value_name = "DIR")]
    prepared: PathBuf,
    /// Where to write the result file.
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Replaces the workload's seed.
    #[arg(long)]
    seed: Option<u64>,
    /// Measure the same windows without moves or faults.
    #[arg(long)]
    no_moves: bool,
    /// With --no-moves, how long each move is taken to last. A stall is a maximum over a window, so
    /// pass the median duration of the moves to compare with. Default: 1000.
    #[arg(long, value_name = "MS", requires = "no_moves")]
    move_duration_ms: Option<u64>,
    /// Start the ramp at this Unix time, or later if the cluster is not ready by then.
    #[arg(long, value_name = "SECONDS", default_value_t = 0, hide_default_value = true)]
    start: u64,
    /// A machine that you will stop during the run. Its gateway and instances count as crashed.
    #[arg(long, value_name = "IP@FROM_S[-UNTIL_S]", conflicts_with = "no_moves")]
    expect_loss: Vec<MachineLoss>,
}

/// Waits for all machines, runs the workload once, and writes the driver's result file.
pub async fn run_driver(arguments: &DriverArguments) -> Result<()> {
    let plan = FleetPlan::load(&arguments.prepared)?;
    for MachineLoss { ip, .. } in &arguments.expect_loss {
        ensure!(plan.list_machine_ips().contains(ip), "--expect-loss: {ip} is not a machine");
    }
    let result_file = files::create_directory(&arguments.output)?.join(DRIVER_RESULT_FILE);
    let seed = arguments.seed.unwrap_or(plan.workload.seed);
    let scenario = plan.create_scenario(&arguments.prepared, seed)?;
    let size = scenario.size();
    let address = SocketAddr::new(plan.driver_ip, COORDINATOR_PORT);
    let coordinator = Coordinator::bind(address, scenario.spec.clone())?;
    // Machines wait in the backlog until the driver knows the start time.
    let listener = bind_listener((plan.driver_ip, CHANNEL_PORT).into())
        .with_context(|| format!("cannot bind port {CHANNEL_PORT}"))?;

    eprintln!("Waiting for {} gateways and {} hosts", size.gateways, size.hosts);
    let node_count = size.gateways + size.hosts;
    wait_for_registrations(&arguments.prepared, node_count, REGISTRATION_TIMEOUT).await?;
    let driver = Driver::prepare(&scenario, coordinator, address).await?;
    let start_delay = Duration::from_secs(arguments.start).saturating_sub(UNIX_EPOCH.elapsed()?);
    tokio::time::sleep(start_delay).await;

    let clock = driver.start_traffic();
    let ramp_end_s = UNIX_EPOCH.elapsed()?.as_secs_f64() - clock.read_seconds();
    eprintln!("The ramp ends, and at_s is 0, at Unix time {ramp_end_s:.1}");
    let (order_sender, orders) = mpsc::unbounded_channel();
    let (kind, injector) = if arguments.no_moves {
        let kind = arguments.move_duration_ms.map_or(RunKind::STANDALONE_NO_MOVES, |duration_ms| {
            RunKind::NoMoves { move_duration: Duration::from_millis(duration_ms) }
        });
        (kind, Injector::Inactive)
    } else {
        (RunKind::Full, Injector::Remote(order_sender, &arguments.expect_loss))
    };
    let faults = FaultRunner::new(&scenario, clock, &driver.coordinator, injector);
    let ramp_start = clock.to_instant(-size.ramp_s);
    let start = RunStart { seed, ramp_start };
    tokio::select! {
        result = driver.run_to_end(clock, kind, &faults) => files::write_json(&result_file, &result?),
        never = serve_machines(&listener, start, orders) => match never {},
    }
}
