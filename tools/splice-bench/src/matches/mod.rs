//! `splice bench matches`: creates matches through the API on an open-loop Poisson schedule.
//!
//! All matches share one `wss` name by path. A match is ready when its greeting reaches a player,
//! counted from its scheduled creation. Each then finishes, and must disappear from the map.

mod player;

use std::{net::SocketAddr, num::NonZeroU32, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use serde::Serialize;
use splice_api::{Service, path};
use splice_client::ControlClient;
use splice_init::{create_operator_client, layout::DEVELOPMENT_CA_FILE, topology::NodeCounts};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, sleep_until, timeout_at},
};

use self::player::{Order, Players};
use crate::{
    client::build_transport_config,
    cluster::{ClusterArguments, build_spec, create_service, wait_for_start},
    command::WorkDirectory,
    generator::{Generator, run_traffic},
    random::{Domain, Random},
    telemetry::{Histogram, Percentiles},
    transport::{Network, tls::SERVER_NAME},
};

const PUBLIC_PORT: u16 = 8443;
const LOBBY_NAME: &str = "lobby";
const TARGET_RATE: u32 = 200;
const TARGET_P99_MS: f64 = 100.0;
/// Bounds a match's start and finish together, and the removal of the last matches.
const MATCH_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Arguments of `splice bench matches`.
#[derive(Debug, clap::Args)]
pub struct MatchesArguments {
    /// The mean number of new matches each second.
    #[arg(long, value_name = "N", default_value = "200")]
    rate: NonZeroU32,
    /// The number of matches.
    #[arg(long, value_name = "N", default_value = "4000")]
    count: NonZeroU32,
    /// The mean time that a match runs, with an exponential distribution.
    #[arg(long, value_name = "MS", default_value_t = 2000)]
    lifetime_ms: u32,
    /// Also run a lobby at the name's root, which each new match must fence from its path.
    #[arg(long)]
    lobby: bool,
    /// Selects the arrival times and lifetimes.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Print the report as one JSON document.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    counts: NodeCounts,
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    pub(crate) work: WorkDirectory,
}

struct Matchmaker {
    client: ControlClient,
    orders: std::sync::mpsc::Sender<Order>,
    waker: mio::Waker,
    gateway_addresses: Vec<SocketAddr>,
    command: Vec<String>,
}

/// The times from a match's scheduled creation to each step.
struct Sample {
    committed: Duration,
    started: Duration,
    ready: Duration,
    refusal_count: u32,
}

#[derive(Serialize)]
struct Report {
    matches_per_s: f64,
    /// The API has answered the creation.
    committed: Percentiles,
    /// The API shows a holder, and no pending URL.
    started: Percentiles,
    ready: Percentiles,
    /// Connections that a gateway refused after the match had started.
    refusal_count: u32,
    goal_met: bool,
}

/// Runs the benchmark in `directory`. Fails if a match gives a wrong byte or is not removed.
pub async fn run_matches(arguments: &MatchesArguments, directory: &Path) -> Result<()> {
    let (_block, cluster) =
        arguments.cluster.start_cluster(directory, arguments.counts, &[]).await?;
    let gateway_addresses: Vec<SocketAddr> = (cluster.list_running_nodes().iter())
        .filter_map(|node| Some((node.public_ip?, PUBLIC_PORT).into()))
        .collect();
    let ip = gateway_addresses.first().context("--gateways must be at least 1")?.ip();
    let ca_pem = std::fs::read_to_string(directory.join(DEVELOPMENT_CA_FILE))?;
    let network = Network::new(&ca_pem, ip, None, build_transport_config)?;
    let (sender, orders) = std::sync::mpsc::channel();
    let matchmaker = Matchmaker {
        client: create_operator_client(directory)?.with_timeout(MATCH_TIMEOUT),
        orders: sender,
        waker: network.create_waker()?,
        gateway_addresses,
        command: arguments.cluster.binaries.build_service_command(&["match-service"])?,
    };
    let random = Random::new(arguments.seed, Domain::Client, &[]);
    let mut players = Players { generator: Generator::new(network, []), orders, random };
    std::thread::spawn(move || run_traffic(&mut players, None).expect("the poller works"));
    if arguments.lobby {
        wait_for_start(&matchmaker.client, matchmaker.create_service(LOBBY_NAME, "").await?, 0)
            .await?;
    }
    let mut random = Random::new(arguments.seed, Domain::Plan, &[]);
    let mut draw_exponential = |mean: Duration| mean.mul_f64(random.draw_standard_exponential());
    let start_time = Instant::now();
    let mut due_time = start_time;
    let matches = (0..arguments.count.get() as usize).map(|index| {
        due_time += draw_exponential(Duration::from_secs(1) / arguments.rate.get());
        let lifetime = draw_exponential(Duration::from_millis(arguments.lifetime_ms.into()));
        matchmaker.run_match(index, due_time, lifetime)
    });
    let samples = try_join_all(matches).await?;
    matchmaker.wait_for_removals().await?;
    Report::new(&samples, due_time - start_time, arguments.rate.get()).print(arguments.json)
}

impl Matchmaker {
    async fn run_match(
        &self,
        index: usize,
        due_time: Instant,
        lifetime: Duration,
    ) -> Result<Sample> {
        sleep_until(due_time).await;
        let name = format!("match-{index}");
        let address = self.gateway_addresses[index % self.gateway_addresses.len()];
        let steps = Box::pin(async {
            let service = self.create_service(&name, &name).await?;
            let committed = due_time.elapsed();
            wait_for_start(&self.client, service, 0).await?;
            let (started, (result, receiver)) = (due_time.elapsed(), oneshot::channel());
            let lifetime = lifetime.as_micros() as u64;
            self.orders.send(Order { name: name.clone(), address, lifetime, result })?;
            self.waker.wake()?;
            let (greeted_at, refusal_count) = receiver.await??;
            anyhow::Ok(Sample { committed, started, ready: greeted_at - due_time, refusal_count })
        });
        let result = timeout_at(due_time + lifetime + MATCH_TIMEOUT, steps).await;
        result.map_err(Into::into).flatten().with_context(|| format!("{name} failed"))
    }

    async fn create_service(&self, name: &str, url_path: &str) -> Result<Service> {
        let url = format!("wss://0.0.0.0:{PUBLIC_PORT}/{url_path}?server_name={SERVER_NAME}");
        create_service(&self.client, &build_spec(name, &[url], self.command.clone())?).await
    }

    async fn wait_for_removals(&self) -> Result<()> {
        let deadline = Instant::now() + MATCH_TIMEOUT;
        loop {
            let services: Vec<Service> = self.client.get(path::SERVICES).send().await?;
            let Some(Service { name, generation, .. }) =
                services.iter().find(|it| it.name != LOBBY_NAME)
            else {
                return Ok(());
            };
            ensure!(Instant::now() < deadline, "{name} remains, in generation {generation}");
            sleep(POLL_INTERVAL).await;
        }
    }
}

impl Report {
    fn new(samples: &[Sample], schedule_duration: Duration, rate: u32) -> Self {
        let compute_percentiles = |get_duration: fn(&Sample) -> Duration| {
            let mut histogram = Histogram::default();
            samples.iter().for_each(|it| histogram.record(get_duration(it).as_micros() as u64));
            histogram.get_percentiles()
        };
        let ready = compute_percentiles(|sample| sample.ready);
        Self {
            matches_per_s: samples.len() as f64 / schedule_duration.as_secs_f64(),
            committed: compute_percentiles(|sample| sample.committed),
            started: compute_percentiles(|sample| sample.started),
            ready,
            refusal_count: samples.iter().map(|sample| sample.refusal_count).sum(),
            goal_met: rate >= TARGET_RATE && ready.p99_ms <= TARGET_P99_MS,
        }
    }

    fn print(&self, is_json: bool) -> Result<()> {
        if is_json {
            println!("{}", serde_json::to_string(self)?);
            return Ok(());
        }
        let Self { matches_per_s, committed, started, ready, refusal_count, goal_met } = self;
        println!("{} matches requested at {matches_per_s:.0} a second", ready.sample_count);
        for (step, times) in [("committed", committed), ("started", started), ("ready", ready)] {
            let Percentiles { p50_ms, p99_ms, max_ms, .. } = times;
            println!("  {step:<10} p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, max {max_ms:.1} ms");
        }
        println!("  {refusal_count} connections were refused after their match had started");
        let verdict = if *goal_met { "met" } else { "not met" };
        println!("Goal of {TARGET_RATE} a second, ready in {TARGET_P99_MS} ms at p99: {verdict}");
        Ok(())
    }
}
