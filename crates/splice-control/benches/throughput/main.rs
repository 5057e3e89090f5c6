//! Measures how many moves three control processes complete in a second, how far gateways trail
//! meanwhile, and how long writes stop when the leader is killed.

use std::{fs, path::PathBuf, time::Duration};

use clap::Parser;
use futures_util::{StreamExt, future::join_all, stream};
use splice_api::{
    MoveBatchRequest, MoveRequest, Operation, OperationPlan, Service, ServiceSpec, path,
};
use splice_client::{ControlClient, OperatorConfig};
use splice_control::Config;
use splice_identity::{CredentialFiles, DEFAULT_LIFETIME, Identity};
use splice_proto::id::MapVersion;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::fixture::{Cluster, build_spec};

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/cluster/fixture/mod.rs"]
mod fixture;
mod fleet;

const MOVES_PER_BATCH: usize = 50;
const STORM_MOVE_COUNT: usize = 500;
const CONCURRENT_CREATIONS: usize = 500;
const POLL_PERIOD: Duration = Duration::from_secs(5);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 40_000)]
    routes: usize,
    /// The services that move over and over. Each of their instances holds a watch stream.
    #[arg(long, default_value_t = 2_000)]
    moving_routes: usize,
    #[arg(long, default_value_t = 400)]
    gateways: usize,
    /// With 1, every gateway watches every route.
    #[arg(long, default_value_t = 10)]
    groups: usize,
    #[arg(long, default_value_t = 600)]
    hosts: usize,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    #[arg(long, default_value_t = Config::default().snapshot_interval_entries)]
    snapshot_interval_entries: u64,
    #[arg(long, default_value_t = 3)]
    control_nodes: usize,
    /// Instead of the throughput, time 500 moves while all control nodes share these CPUs, such as
    /// "0,1", and the leader stops without closing its connections.
    #[arg(long, value_name = "LIST")]
    failover_cpus: Option<String>,
    /// Finally write an operator's configuration to this directory, and run until SIGINT.
    #[arg(long, value_name = "DIRECTORY")]
    keep_running: Option<PathBuf>,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> anyhow::Result<()> {
    fixture::run_node_if_requested();
    splice_node::raise_descriptor_limit();
    tokio::runtime::Runtime::new()?.block_on(run_benchmark(Arguments::parse()))
}

async fn run_benchmark(arguments: Arguments) -> anyhow::Result<()> {
    let mut cluster = Cluster::start_with(arguments.control_nodes, |config| {
        config.advertised_address = None;
        // Pacing and one group's budget would set the rate, instead of control's capacity.
        config.scheduler.max_moves_per_gateway = config.scheduler.max_active_moves;
        config.scheduler.pacing_period_ms = 0;
        config.snapshot_interval_entries = arguments.snapshot_interval_entries;
    })
    .await;
    let started_at = Instant::now();
    let gateways = start_fleet(&cluster, &arguments);
    let names = create_services(&cluster.operator, &arguments).await;
    println!("{} routes created in {:.1?}", names.len(), started_at.elapsed());

    if let Some(cpus) = &arguments.failover_cpus {
        return measure_failover(&cluster, &names[..STORM_MOVE_COUNT], cpus).await;
    }

    let cpu_before = read_cpu_seconds(&cluster)?;
    let started_at = Instant::now();
    let deadline = started_at + Duration::from_secs(arguments.seconds);
    let batches = names[..arguments.moving_routes.min(names.len())].chunks(MOVES_PER_BATCH);
    let (counts, mut lags) = tokio::join!(
        join_all(batches.map(|names| repeat_moves(&cluster.operator, names, deadline))),
        sample_lag(
            &cluster.operator,
            gateways.into_iter().step_by(arguments.groups).collect(),
            deadline
        ),
    );
    let (count, elapsed) = (counts.iter().sum::<u32>() as f64, started_at.elapsed().as_secs_f64());
    let cpu_ms = (read_cpu_seconds(&cluster)? - cpu_before) * 1000.0 / count;
    lags.sort();
    println!(
        "write to last gateway: p50 {:.0?}, max {:.0?}",
        lags[lags.len() / 2],
        lags[lags.len() - 1]
    );
    println!("{:.0} moves/s, {cpu_ms:.2} ms of control CPU each", count / elapsed);
    println!("{} elections so far", cluster.nodes[0].read_metric("term").await);

    let leader = cluster.find_leader().await;
    cluster.nodes[leader].kill();
    let started_at = Instant::now();
    fixture::create_service(&cluster.operator, "after-failover").await?;
    println!("first write {:.2?} after the leader was killed", started_at.elapsed());

    if let Some(directory) = arguments.keep_running {
        cluster.nodes[leader].start();
        write_operator_config(&cluster, directory)?;
        splice_node::ShutdownSignal::install()?.wait().await;
    }
    Ok(())
}

async fn measure_failover(cluster: &Cluster, names: &[String], cpus: &str) -> anyhow::Result<()> {
    // Lets the idle connections from the set-up close.
    sleep(2 * POLL_PERIOD).await;
    let leader = cluster.find_leader().await;
    for node in &cluster.nodes {
        let pid = node.get_pid().as_raw_nonzero().to_string();
        let output = std::process::Command::new("taskset").args(["-apc", cpus, &pid]).output()?;
        anyhow::ensure!(output.status.success(), "taskset failed: {output:?}");
    }
    cluster.nodes[leader].send_signal(rustix::process::Signal::STOP);
    let started_at = Instant::now();
    let operation = run_batch(&cluster.operator, names).await;
    println!(
        "{} of {} moves completed {:.1?} after the leader stopped",
        operation.completed_count,
        names.len(),
        started_at.elapsed()
    );
    let count_losses =
        |node: &fixture::NodeProcess| node.read_log().matches("timed out after").count();
    println!("{} losses of quorum", cluster.nodes.iter().map(count_losses).sum::<usize>());
    Ok(())
}

/// Returns the applied version of each gateway.
fn start_fleet(cluster: &Cluster, arguments: &Arguments) -> Vec<watch::Receiver<MapVersion>> {
    for index in 0..arguments.hosts {
        let client = cluster.create_client(&format!("agent/host-{index}"));
        tokio::spawn(fleet::run_agent(client, index, cluster.root.certificate_pem().into()));
    }
    let start_gateway = |index| {
        let (sender, receiver) = watch::channel(MapVersion(0));
        let client = cluster.create_client(&format!("gateway/gateway-{index}"));
        tokio::spawn(fleet::run_gateway(
            client,
            format!("group-{}", index % arguments.groups),
            sender,
        ));
        receiver
    };
    (0..arguments.gateways).map(start_gateway).collect()
}

/// Returns the names, moving services first, once each service has a holder.
async fn create_services(operator: &ControlClient, arguments: &Arguments) -> Vec<String> {
    let start_service = async |index| {
        let prefix = if index < arguments.moving_routes { fleet::MOVING_PREFIX } else { "static" };
        let mut service =
            create_in_group(operator, &format!("{prefix}-{index}"), index % arguments.groups).await;
        while service.holder.is_none() {
            let request = operator.get(path::fill_parameter(path::SERVICE, &service.name));
            service = request.wait(POLL_PERIOD).send().await.unwrap();
        }
        service.name
    };
    stream::iter(0..arguments.routes)
        .map(start_service)
        .buffered(CONCURRENT_CREATIONS)
        .collect()
        .await
}

async fn create_in_group(operator: &ControlClient, name: &str, group_index: usize) -> Service {
    let spec = ServiceSpec { group: Some(format!("group-{group_index}")), ..build_spec(name) };
    operator.post(path::SERVICES).json(&spec).send().await.unwrap()
}

/// Moves `names` together until `deadline`, and returns the number of completed moves.
async fn repeat_moves(operator: &ControlClient, names: &[String], deadline: Instant) -> u32 {
    let mut completed_count = 0;
    while Instant::now() < deadline {
        let operation = run_batch(operator, names).await;
        assert_eq!(operation.completed_count as usize, names.len(), "{:?}", operation.failures);
        completed_count += operation.completed_count;
    }
    completed_count
}

async fn run_batch(operator: &ControlClient, names: &[String]) -> Operation {
    let moves =
        names.iter().map(|name| MoveRequest { service: name.clone(), ..Default::default() });
    let batch = MoveBatchRequest { moves: moves.collect(), dry_run: false };
    let plan: OperationPlan = operator.post(path::MOVE_BATCHES).json(&batch).send().await.unwrap();
    let poll = operator
        .get(path::fill_parameter(path::OPERATION, plan.operation_id.unwrap()))
        .wait(POLL_PERIOD);
    loop {
        let operation: Operation = poll.send().await.unwrap();
        if operation.finished_at_ms.is_some() {
            return operation;
        }
    }
}

/// Times writes to group 0, from the request until the last of its `gateways` has the change.
async fn sample_lag(
    operator: &ControlClient,
    mut gateways: Vec<watch::Receiver<MapVersion>>,
    deadline: Instant,
) -> Vec<Duration> {
    let mut lags = Vec::new();
    while Instant::now() < deadline {
        let started_at = Instant::now();
        let service = create_in_group(operator, &format!("probe-{}", lags.len()), 0).await;
        for applied in &mut gateways {
            applied.wait_for(|version| *version >= service.version).await.unwrap();
        }
        lags.push(started_at.elapsed());
        sleep(Duration::from_millis(20)).await;
    }
    lags
}

fn read_cpu_seconds(cluster: &Cluster) -> anyhow::Result<f64> {
    let mut tick_count = 0.0;
    for node in &cluster.nodes {
        let stat = fs::read_to_string(format!("/proc/{}/stat", node.get_pid().as_raw_nonzero()))?;
        // Fields 14 and 15 are the user and system times, in ticks of 10 ms.
        for field in stat.split(' ').skip(13).take(2) {
            tick_count += field.parse::<f64>()?;
        }
    }
    Ok(tick_count / 100.0)
}

fn write_operator_config(cluster: &Cluster, directory: PathBuf) -> anyhow::Result<()> {
    fs::create_dir_all(&directory)?;
    let identity = Identity::Operator { name: "benchmark".into() };
    let certificate = cluster.root.issue_certificate(&identity, &[], DEFAULT_LIFETIME)?;
    let credentials = CredentialFiles::default();
    credentials.resolve_paths(&directory).write(cluster.root.certificate_pem(), &certificate)?;
    let config =
        OperatorConfig { control_addresses: cluster.operator.addresses().into(), credentials };
    let path = directory.join("operator.toml");
    fs::write(&path, toml::to_string(&config)?)?;
    println!("SPLICE_CONFIG={}", path.display());
    Ok(())
}
