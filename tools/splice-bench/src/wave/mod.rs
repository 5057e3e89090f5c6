//! `splice bench wave`: new connections on one gateway, at a steady rate and in a reconnect wave.
//!
//! The first phase measures the gateway's handshake rate with clients that reconnect at once. In
//! the second, a wave of clients arrives and retries until each has had one echo. Established TLS
//! and QUIC clients exchange messages throughout, unless there is no wave.

mod report;
mod traffic;

use std::{
    net::SocketAddr,
    num::NonZeroUsize,
    path::Path,
    process::{Command, Stdio},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use splice_init::{
    create_operator_client,
    layout::DEVELOPMENT_CA_FILE,
    topology::{NodeCounts, Role},
};
use splice_lab::process::get_binary_path;

use self::{
    report::{HandshakeRate, Report, Wave},
    traffic::{Behavior, Load, Outcome, run_load},
};
use crate::{
    cluster::{ClusterArguments, build_spec, create_service, wait_for_start},
    command::WorkDirectory,
    peers::sum_cpu_time,
    time::{Interval, MILLISECOND, Micros, NEVER, SECOND, read_clock},
    workload::Protocol,
};

const PUBLIC_PORT: u16 = 8443;
/// For processes to start, and for clients to connect before their echoes count.
const START_DELAY: Micros = SECOND;
const RATE_DURATION: Micros = 3 * SECOND;
const RATE_CLIENTS_PER_PROCESS: usize = 32;
const ESTABLISHED_COUNT: usize = 100;
const QUIET_DURATION: Micros = 2 * SECOND;
const ARRIVAL_DURATION: Micros = SECOND;
const WAVE_TIMEOUT: Micros = 60 * SECOND;

/// Arguments of `splice bench wave`.
#[derive(Debug, clap::Args)]
pub struct WaveArguments {
    /// Use QUIC instead of TLS.
    #[arg(long)]
    quic: bool,
    /// Resume sessions while the handshake rate is measured.
    #[arg(long, conflicts_with = "clients")]
    resume: bool,
    /// The size of the wave, which arrives within one second. Without it, only the rate is measured.
    #[arg(long, value_name = "N")]
    clients: Option<NonZeroUsize>,
    /// The mean delay before a client retries.
    #[arg(long, value_name = "MS", default_value_t = 200)]
    backoff_ms: u32,
    /// When a client abandons an attempt.
    #[arg(long, value_name = "MS", default_value_t = 10_000)]
    timeout_ms: u32,
    /// The round trip of the wave's QUIC clients.
    #[arg(long, value_name = "MS", default_value_t = 0, requires = "quic")]
    round_trip_ms: u32,
    /// The number of client addresses. QUIC uses at most 32 in each process.
    #[arg(long, value_name = "N", default_value_t = 2000, value_parser = 1..=60_000)]
    sources: i64,
    /// The number of client processes. Each needs a descriptor for each of its TLS clients.
    #[arg(long, value_name = "N", default_value = "6")]
    client_processes: NonZeroUsize,
    /// Print the report as one JSON document.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    pub(crate) work: WorkDirectory,
}

/// Runs the benchmark in `directory`. Fails on a wrong byte.
pub async fn run_wave(arguments: &WaveArguments, directory: &Path) -> Result<()> {
    let counts = NodeCounts { gateways: 1, hosts: 1, control_nodes: 1 };
    let (_block, cluster) = arguments
        .cluster
        .start_cluster(directory, counts, &["gateway.worker_count=1".parse()?])
        .await?;
    let urls = ["tls", "quic"].map(|scheme| format!("{scheme}://0.0.0.0:{PUBLIC_PORT}"));
    let command = arguments.cluster.binaries.build_service_command(&["wave-service"])?;
    let (client, spec) = (create_operator_client(directory)?, build_spec("echo", &urls, command)?);
    wait_for_start(&client, create_service(&client, &spec).await?, 0).await?;
    let gateway = cluster.list_running_nodes().into_iter().find(|it| it.role == Role::Gateway);
    let gateway = gateway.context("the gateway exited")?;
    let load = Load {
        address: SocketAddr::new(gateway.public_ip.context("no public_ip")?, PUBLIC_PORT),
        ca_pem: std::fs::read_to_string(directory.join(DEVELOPMENT_CA_FILE))?,
        protocol: if arguments.quic { Protocol::Quic } else { Protocol::Tls },
        behavior: Behavior::Reconnect,
        client_count: RATE_CLIENTS_PER_PROCESS * arguments.client_processes.get(),
        source_count: arguments.sources as u32,
        is_resuming: arguments.resume,
        round_trip: 0,
        backoff: MILLISECOND * Micros::from(arguments.backoff_ms),
        attempt_timeout: MILLISECOND * Micros::from(arguments.timeout_ms),
        arrivals: Interval { start: 0, end: 0 },
        window: Interval { start: 0, end: 0 },
        seed: 0,
    };
    let measure_rate = || measure_rate(&load, arguments, gateway.pid);
    let (rate, wave) = match arguments.clients {
        None => (measure_rate()?, None),
        Some(count) => {
            let (rate, _) = run_beside_established(&load, read_clock(), measure_rate)?;
            let wave = measure_wave(&load, arguments, count.get(), &rate)?;
            (rate, Some(wave))
        }
    };
    Report { rate, wave }.print(arguments.json)
}

/// Runs one client process, whose `load` is JSON, and prints its outcome.
pub fn run_clients(load: &str) -> Result<()> {
    splice_node::raise_descriptor_limit();
    let outcome = run_load(&serde_json::from_str(load)?, || false)?;
    Ok(serde_json::to_writer(std::io::stdout(), &outcome)?)
}

fn measure_rate(load: &Load, arguments: &WaveArguments, pid: u32) -> Result<HandshakeRate> {
    let start = read_clock() + START_DELAY;
    let window = Interval { start, end: start + RATE_DURATION };
    thread::scope(|scope| {
        let clients = scope.spawn(|| run_processes(&Load { window, ..load.clone() }, arguments));
        let [first_time, last_time] = [window.start, window.end].map(|time| {
            thread::sleep(Duration::from_micros(time.saturating_sub(read_clock())));
            sum_cpu_time([pid].into_iter())
        });
        let outcome = clients.join().expect("a panic ends the process")?;
        HandshakeRate::new(&outcome, RATE_DURATION, last_time? - first_time?, load.is_resuming)
    })
}

fn measure_wave(
    load: &Load,
    arguments: &WaveArguments,
    client_count: usize,
    rate: &HandshakeRate,
) -> Result<Wave> {
    let start = read_clock() + START_DELAY + QUIET_DURATION;
    let window = Interval { start, end: start + WAVE_TIMEOUT };
    let wave = Load {
        behavior: Behavior::Leave,
        client_count,
        round_trip: MILLISECOND * Micros::from(arguments.round_trip_ms),
        arrivals: Interval { start, end: start + ARRIVAL_DURATION },
        window,
        ..load.clone()
    };
    let (outcome, established) =
        run_beside_established(load, start, || run_processes(&wave, arguments))?;
    Ok(Wave::new(&wave, outcome, rate, &established))
}

/// Runs `task` beside established clients. Returns their outcomes before and after `start` too.
fn run_beside_established<T>(
    load: &Load,
    start: Micros,
    task: impl FnOnce() -> Result<T>,
) -> Result<(T, [[Outcome; 2]; 2])> {
    let is_over = AtomicBool::new(false);
    let run_established = |protocol, window| {
        let (behavior, client_count, attempt_timeout) =
            (Behavior::Stay, ESTABLISHED_COUNT, WAVE_TIMEOUT);
        let load =
            Load { protocol, behavior, client_count, attempt_timeout, window, ..load.clone() };
        run_load(&load, || is_over.load(Ordering::Relaxed))
    };
    // Each window has clients of its own.
    let windows = [(start - QUIET_DURATION, start), (start, NEVER)]
        .map(|(start, end)| Interval { start, end });
    thread::scope(|scope| {
        let threads = [Protocol::Tls, Protocol::Quic].map(|protocol| {
            windows.map(|window| scope.spawn(move || run_established(protocol, window)))
        });
        let result = task();
        is_over.store(true, Ordering::Relaxed);
        let [[quiet_tls, busy_tls], [quiet_quic, busy_quic]] =
            threads.map(|pair| pair.map(|it| it.join().expect("a panic ends the process")));
        Ok((result?, [[quiet_tls?, busy_tls?], [quiet_quic?, busy_quic?]]))
    })
}

/// Divides `load` among the client processes, and merges their outcomes.
fn run_processes(load: &Load, arguments: &WaveArguments) -> Result<Outcome> {
    let (process_count, mut children) = (arguments.client_processes.get(), Vec::new());
    for index in 0..process_count {
        let client_count = (load.client_count + index) / process_count;
        let share = Load { client_count, seed: 1 + index as u64, ..load.clone() };
        let mut command = Command::new(get_binary_path()?);
        command.args(["bench", "wave-clients", &serde_json::to_string(&share)?]);
        children.push(command.stdout(Stdio::piped()).spawn()?);
    }
    let mut total = Outcome::default();
    for output in Vec::from_iter(children.into_iter().map(|child| child.wait_with_output())) {
        let output = output?;
        ensure!(output.status.success(), "a client process failed ({})", output.status);
        let outcome: Outcome = serde_json::from_slice(&output.stdout)?;
        total.completion_times.extend(outcome.completion_times);
        total.latencies.merge(&outcome.latencies);
        total.failure_count += outcome.failure_count;
    }
    Ok(total)
}
