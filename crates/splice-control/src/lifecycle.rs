//! The life cycle of a control node.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, bail};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use splice_node::{Readiness, ReloadSignal, retry_while_in_use, spawn_monitoring_server};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    Config, Peer,
    allocator::limit_heap_retention,
    certificates::Certificates,
    consensus::Consensus,
    feed::Feeds,
    metrics::Metrics,
    node::Node,
    observer::{observe_map, observe_raft},
    old_disk::ListedNodes,
    probe::{NodeReport, Position},
    raft::{generate_member_id, transport::Connector},
    rotation::observe_rotation,
    server,
    startup::{accept_disk, request_promotion},
    storage::{Database, SnapshotFile, limit_log_size},
};

const RAFT_WORKER_COUNT: usize = 3;
const FLOOR_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Within this many election timeouts, a leader or a candidate calls each member that it reaches.
const GROWTH_CHECK_TIMEOUT_COUNT: u32 = 6;
/// Lets the error responses of calls in flight leave before a failed node exits.
const EXIT_DELAY: Duration = Duration::from_millis(100);

/// A runtime that may be dropped in an async context.
struct BackgroundRuntime(Option<Runtime>);

impl BackgroundRuntime {
    fn start(name: &str, worker_count: usize) -> std::io::Result<(Self, Handle)> {
        let mut builder = Builder::new_multi_thread();
        let runtime =
            splice_node::build_runtime(builder.worker_threads(worker_count).thread_name(name))?;
        let handle = runtime.handle().clone();
        Ok((Self(Some(runtime)), handle))
    }
}

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// Runs a node until `shutdown` completes or its storage fails. It needs a multi-thread runtime of
/// its own, whose end stops the node's tasks. It changes the process's `malloc` thresholds.
pub async fn run_node(
    config: Config,
    reload_signal: Option<ReloadSignal>,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    config.validate()?;
    limit_heap_retention();
    let certificates = Certificates::load(&config)?;
    certificates.adopt_issuer()?;

    let (database, position) = open_disk(&config).with_context(|| {
        format!(
            "cannot read data_directory {:?}: check that this user owns its files and the mark. \
             If it is corrupt and the other members have a quorum, move it aside to rejoin",
            config.data_directory
        )
    })?;
    let listener = retry_while_in_use(|| server::bind_listener(config.listen_address))
        .with_context(|| format!("cannot bind listen_address {}", config.listen_address))?;
    let peer =
        Peer { name: certificates.node_name.clone(), address: config.get_advertised_address() };
    let (_raft_guard, raft_runtime) = BackgroundRuntime::start("raft", RAFT_WORKER_COUNT)?;
    let (_instance_guard, instance_runtime) =
        BackgroundRuntime::start("instances", config.get_worker_count())?;

    let node = Arc::new(Node {
        connector: Connector::new(
            &certificates.credentials,
            config.listen_address.ip(),
            raft_runtime.clone(),
        )
        .with_failure_domain(config.failure_domain.clone()),
        instance_certificates: Default::default(),
        metrics: Metrics::default(),
        feeds: Feeds::default(),
        api_runtime: Handle::current(),
        instance_runtime,
        raft_runtime,
        readiness: Readiness::default(),
        listed_nodes: Arc::new(ListedNodes::new(&config)),
        state: Mutex::new(Err("it is starting".into())),
        startup_report: NodeReport {
            peer,
            member_id: generate_member_id(),
            is_running: false,
            position,
        },
        consensus: OnceLock::new(),
        scheduler_config: watch::Sender::new(config.scheduler.clone()),
        announcement: watch::Sender::default(),
        config,
        certificates,
    });
    if let Some(address) = node.config.metrics_address {
        spawn_monitoring_server(
            address,
            node.metrics.build_registry(),
            node.readiness.clone(),
            &node.certificates.credentials,
        )
        .await?;
    }
    let listener = {
        let _context = node.raft_runtime.enter();
        tokio::net::TcpListener::from_std(listener.into_std()?)?
    };
    node.raft_runtime.spawn(server::serve_connections(listener, node.clone()));
    let renewing_node = node.clone();
    tokio::spawn(async move { renewing_node.certificates.run_renewal().await });
    tokio::select! {
        result = node.run_member(database) => return result,
        () = node.run_reloads(reload_signal) => {}
        () = shutdown => node.transfer_leadership().await,
    }
    // No checksum covers the bit that selects one of redb's two commit slots, so fill both.
    if let Some(consensus) = node.consensus.get() {
        let _ = timeout(consensus.election_timeout, consensus.log.flush()).await;
    }
    Ok(())
}

fn open_disk(config: &Config) -> anyhow::Result<(Option<Database>, Position)> {
    let database = Database::open(&config.data_directory)?;
    let snapshot_file = SnapshotFile::new(&config.data_directory);
    let position =
        database.as_ref().map(|database| Position::read(database, &snapshot_file)).transpose()?;
    Ok((database, position.unwrap_or_default()))
}

impl Node {
    async fn run_member(self: &Arc<Self>, database: Option<Database>) -> anyhow::Result<()> {
        let (node, disk) = (self.clone(), accept_disk(self, database).await?);
        let may_have_grown = disk.may_have_grown;
        let start_consensus = async move {
            let Self { config, certificates, connector, metrics, listed_nodes, .. } = &*node;
            Consensus::start(config, certificates, connector, metrics, listed_nodes, disk).await
        };
        let consensus = self.raft_runtime.spawn(start_consensus).await??;
        let mut metrics = consensus.raft.metrics();
        let (node, consensus) = (self.clone(), self.consensus.get_or_init(|| consensus).clone());
        tokio::spawn(async move {
            tokio::join!(
                consensus.record_own_keys(&node.certificates),
                limit_log_size(&consensus.raft, &consensus.log),
                enable_elections(&consensus, may_have_grown),
                request_promotion(&node, &consensus),
                consensus.run_scheduler(node.scheduler_config.subscribe()),
                observe_raft(&node, &consensus),
                observe_map(&node, &consensus),
                observe_rotation(&node, &consensus),
            )
        });
        let stopped = tokio::select! {
            stopped = metrics.wait_until(|metrics| metrics.running_state.is_err()) => stopped,
            () = self.get_consensus()?.fork_detection.notified() => {
                Database::rename_as_forked(&self.config.data_directory)?;
                bail!(
                    "the disk was a copy from before the cluster grew, and any writes since this \
                     start are lost: list the other members in control_addresses, and start the \
                     node again to rejoin"
                )
            }
        };
        sleep(EXIT_DELAY).await;
        stopped?.running_state.context("the node stopped because it cannot store changes")?;
        bail!("Raft stopped without an error")
    }

    async fn run_reloads(&self, signal: Option<ReloadSignal>) {
        let Some(signal) = signal else { return std::future::pending().await };
        let apply_config = async |config: Config| {
            config.validate()?;
            self.certificates.reload(&config)?;
            self.listed_nodes.set_addresses(config.control_addresses.clone());
            self.scheduler_config.send_if_modified(|current| {
                std::mem::replace(current, config.scheduler.clone()) != config.scheduler
            });
            Ok(())
        };
        signal.run_reloads(apply_config).await;
    }

    /// Spares the cluster an election timeout when its leader is stopped on purpose.
    async fn transfer_leadership(&self) {
        let Some(consensus) = self.consensus.get().filter(|consensus| consensus.raft.is_leader())
        else {
            return;
        };
        let raft = &consensus.raft;
        let successor = consensus
            .list_members()
            .into_iter()
            .filter(|member| member.is_voter && member.member_id != *raft.node_id())
            .filter(|member| consensus.is_member_live(member.member_id))
            .min_by_key(|member| member.log_lag.unwrap_or(u64::MAX));
        if let Some(successor) = successor
            && raft.trigger().transfer_leader(successor.member_id).await.is_ok()
        {
            let _ = raft
                .wait(Some(consensus.election_timeout))
                .current_leader(successor.member_id, "")
                .await;
        }
    }
}

async fn enable_elections(consensus: &Consensus, may_have_grown: bool) {
    if may_have_grown {
        let delay = consensus.election_timeout * GROWTH_CHECK_TIMEOUT_COUNT;
        tracing::info!(?delay, "waiting for calls from any members that the disk does not name");
        sleep(delay).await;
    }
    while consensus.log.get_position().1 < consensus.election_floor {
        sleep(FLOOR_CHECK_INTERVAL).await;
    }
    consensus.raft.runtime_config().elect(true);
}
