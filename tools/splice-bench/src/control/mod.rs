//! `splice bench control`: three real control nodes serve a simulated fleet in three zones.
//!
//! The simulated agents, instances and gateways have certificates and connections of their own, and
//! use the real client and relay. They start no process and carry no traffic. While the reshuffle
//! policy runs, the leader is killed and restarted, and then the next leader's zone stops.

mod agent;
mod gateway;
mod instance;
mod observations;
mod plan;
mod report;
mod testbed;
mod worker;

use std::{
    collections::HashSet,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use splice_api::{
    ApplyRequest, Committed, MoveMode, PolicyUpdate, ReshufflePolicy, Selection, Service, Status,
    path,
};
use splice_client::ControlClient;
use splice_init::create_operator_client;
use tokio::time::sleep;

pub use self::worker::run_worker;
use self::{plan::get_zone_name, report::Report, testbed::Testbed};
use crate::{cluster::ClusterArguments, command::WorkDirectory, progress::create_progress_bar};

const SERVICES_PER_BATCH: usize = 200;
const BATCH_INTERVAL: Duration = Duration::from_millis(250);
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// The default rate moves each service once in this time, 1.5 times as often as the goal requires.
const RESHUFFLE_PERIOD_S: f64 = 400.0;
const MIN_DEFAULT_MOVE_RATE: f64 = 5.0;

/// Arguments of `splice bench control`.
#[derive(Debug, clap::Args)]
pub struct ControlArguments {
    /// The number of replicated services. Each 4,000 have 600 hosts and 40 gateways.
    #[arg(long, value_name = "N", default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    services: u32,
    /// The moves that the reshuffle policy requests each second. The default is N / 400, at least 5.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    move_rate: Option<u32>,
    /// The time for which moves are counted. The leader's restart gets a third of it.
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    duration: u64,
    /// The longest wait for the fleet's start, and for its repair.
    #[arg(long, value_name = "SECONDS", default_value_t = 180, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout: u64,
    /// The descriptors that each process may open.
    #[arg(long, value_name = "N", default_value_t = 20_000)]
    descriptor_limit: u64,
    /// Connect as release 0.4.0 does: each instance by itself, and each call of an agent.
    #[arg(long)]
    without_relay: bool,
    /// Print the report as one JSON document.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    pub(crate) work: WorkDirectory,
}

struct Driver {
    testbed: Testbed,
    operator: ControlClient,
    timeout: Duration,
}

/// Runs the benchmark in `directory`. Fails if a gate does not hold.
pub async fn run_control(arguments: &ControlArguments, directory: &Path) -> Result<()> {
    let testbed = Testbed::start(arguments, directory).await?;
    let timeout = Duration::from_secs(arguments.timeout);
    let operator = create_operator_client(directory)?.with_timeout(timeout);
    let mut driver = Driver { testbed, operator, timeout };
    let report = driver.run_phases(arguments).await?.evaluate_criteria();
    match arguments.json {
        true => println!("{}", serde_json::to_string(&report)?),
        false => print!("{report}"),
    }
    ensure!(report.failed_gates.is_empty(), "a gate did not hold");
    Ok(())
}

impl Driver {
    async fn run_phases(&mut self, arguments: &ControlArguments) -> Result<Report> {
        let plan = self.testbed.plan.clone();
        let default_rate =
            (plan.service_count as f64 / RESHUFFLE_PERIOD_S).max(MIN_DEFAULT_MOVE_RATE);
        let mut report = Report {
            service_count: plan.service_count,
            host_count: plan.count_hosts(),
            gateway_count: plan.count_gateways(),
            offered_moves_per_s: arguments.move_rate.map_or(default_rate, f64::from),
            ..Report::default()
        };
        self.start_fleet().await?;
        let duration = Duration::from_secs(arguments.duration);
        self.measure_moves(&mut report, duration).await?;
        report.write_pause_ms = self.measure_election(duration / 3).await?.as_secs_f64() * 1e3;
        report.unprotected_s = self.measure_zone_loss().await?.map(|it| it.as_secs_f64());

        let services: Vec<Service> = self.operator.get(path::SERVICES).send().await?;
        report.takeover_count = services.iter().map(|it| it.generation.0.saturating_sub(1)).sum();
        let observations = self.testbed.observations.lock();
        Ok(Report {
            failover: observations.summarize_failovers(),
            promotion: observations.promotion_durations.get_percentiles(),
            status: observations.status_durations.get_percentiles(),
            max_descriptor_count: observations.max_descriptor_count,
            max_resident_mib: observations.max_resident_bytes >> 20,
            silent_live_host_count: observations.silent_live_hosts.len(),
            needless_failover_count: observations.needless_failover_count,
            ..report
        })
    }

    async fn start_fleet(&mut self) -> Result<()> {
        let plan = self.testbed.plan.clone();
        let is_registered = |status: &Status| {
            status.hosts.iter().filter(|it| it.load.is_some()).count() == plan.count_hosts()
                && status.gateways.iter().filter(|it| it.load.is_some()).count()
                    == plan.count_gateways()
        };
        self.poll_status(self.timeout, is_registered).await?.context("a node did not register")?;
        let progress = create_progress_bar("Creating services", plan.service_count);
        for first_index in (0..plan.service_count).step_by(SERVICES_PER_BATCH) {
            let indexes = first_index..plan.service_count.min(first_index + SERVICES_PER_BATCH);
            progress.inc(indexes.len() as u64);
            let services = indexes.map(|index| plan.build_service(index)).collect::<Result<_>>()?;
            let batch = ApplyRequest { services, dry_run: false };
            let request = self.operator.post(path::SERVICE_BATCHES).json(&batch);
            let (result, ()) = tokio::join!(request.send_for_bytes(), sleep(BATCH_INTERVAL));
            result.context("cannot create the services")?;
            self.testbed.sample_processes()?;
        }
        let status = self.poll_status(self.timeout, is_protected).await?;
        status
            .map(drop)
            .with_context(|| format!("a service had no replica after {:?}", self.timeout))
    }

    async fn measure_moves(&mut self, report: &mut Report, duration: Duration) -> Result<()> {
        eprintln!("Moving services");
        let interval_ms = (report.service_count as f64 * 1e3 / report.offered_moves_per_s) as u64;
        let policy =
            ReshufflePolicy { mode: MoveMode::Move, interval_ms, selection: Selection::default() };
        let update = PolicyUpdate { policy: Some(policy), expected_version: None };
        self.operator.put(path::RESHUFFLE_POLICY).json(&update).send_for_bytes().await?;
        let observations = self.testbed.observations.clone();
        let has_moved = |_: &Status| observations.lock().move_count > 0;
        self.poll_status(self.timeout, has_moved).await?.context("no move completed")?;
        let (start_time, start_cpu_time) = (Instant::now(), self.testbed.read_cpu_time());
        observations.lock().move_count = 0;
        self.poll_status(duration, |_| false).await?;
        let elapsed = start_time.elapsed();
        report.moves_per_s = observations.lock().move_count as f64 / elapsed.as_secs_f64();
        report.control_cores =
            (self.testbed.read_cpu_time() - start_cpu_time).div_duration_f64(elapsed);
        Ok(())
    }

    /// Returns the pause of writes. The node stays down for `duration`, and then runs as long.
    async fn measure_election(&mut self, duration: Duration) -> Result<Duration> {
        eprintln!("Killing the leader");
        let leader = self.get_status().await?.leader;
        let kill_time = Instant::now();
        let mut child = self.testbed.kill_node(&leader)?;
        self.operator
            .delete(path::fill_parameter(path::HOST_CORDON, "host-0"))
            .send::<Committed>()
            .await?;
        let pause = kill_time.elapsed();
        child.wait()?;
        self.poll_status(duration, |_| false).await?;
        self.testbed.restart_node(&leader).await?;
        self.poll_status(duration, |_| false).await?;
        Ok(pause)
    }

    /// Returns the time until all are protected, or `None` after the timeout.
    async fn measure_zone_loss(&mut self) -> Result<Option<Duration>> {
        eprintln!("Stopping the leader's zone");
        let leader = self.get_status().await?.leader;
        let loss_time = self.testbed.pause_zone(&leader).await?;
        let zone = self.testbed.observations.lock().loss.map(|(zone, _)| get_zone_name(zone));
        while loss_time.elapsed() < self.timeout {
            let is_repaired = |status: &Status| {
                let lost_zone = status.zones.iter().find(|it| Some(&it.name) == zone.as_ref());
                is_protected(status) && lost_zone.is_some_and(|it| it.service_count == 0)
            };
            let remaining = self.timeout.saturating_sub(loss_time.elapsed());
            let Some(status) = self.poll_status(remaining, is_repaired).await? else { break };
            let duration = loss_time.elapsed();
            // The status counts a dead replica as protection until its holder has reported it.
            let lost_hosts = status.hosts.iter().filter(|it| it.failure_domain == zone);
            let lost_hosts: HashSet<_> = lost_hosts.map(|it| &*it.name).collect();
            let services: Vec<Service> = self.operator.get(path::SERVICES).send().await?;
            if !services.iter().flat_map(|it| &it.replicas).any(|it| lost_hosts.contains(&*it.host))
            {
                return Ok(Some(duration));
            }
        }
        Ok(None)
    }

    /// Returns the first status that satisfies `predicate`, or `None` after `timeout`.
    async fn poll_status(
        &mut self,
        timeout: Duration,
        predicate: impl Fn(&Status) -> bool,
    ) -> Result<Option<Status>> {
        let start_time = Instant::now();
        while start_time.elapsed() < timeout {
            sleep(STATUS_INTERVAL).await;
            let status = self.get_status().await?;
            if predicate(&status) {
                return Ok(Some(status));
            }
        }
        Ok(None)
    }

    async fn get_status(&mut self) -> Result<Status> {
        self.testbed.sample_processes()?;
        let start_time = Instant::now();
        let status: Status = self.operator.get(path::STATUS).send().await?;
        self.testbed.observations.lock().record_status(&status, start_time.elapsed());
        Ok(status)
    }
}

fn is_protected(status: &Status) -> bool {
    status.unprotected_service_count == 0 && status.unavailable_service_count == 0
}
