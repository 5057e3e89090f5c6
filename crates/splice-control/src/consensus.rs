//! A running Raft member: it routes requests to the leader and makes reads linearizable.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use openraft::{async_runtime::WatchReceiver, metrics::RaftMetrics};
use splice_api::{ApiError, ErrorCode};
use splice_map::{RouteMap, Scheduler};
use tokio::{
    sync::{Mutex, Notify, RwLockReadGuard, watch},
    time::{sleep, timeout},
};

use crate::{
    Config,
    batch::{BatchReceiver, BatchSender, create_batch_channel},
    certificates::Certificates,
    clock::ClusterClock,
    diagnostics::state::Diagnostics,
    error::{build_internal_error, build_unavailable_error},
    leader_request::{Heartbeat, LeaderRequest},
    metrics::Metrics,
    old_disk::ListedNodes,
    raft::{
        LogId, MemberId, Types, build_raft_config,
        transport::{Connector, LEADER_PATH, PeerClient},
    },
    replica::Replica,
    reports::{RecentCalls, ReportSender, create_report_channels},
    storage::{Database, LogStore, MarkFile, Raft, StateMachine},
    ticket_keys::TicketSecrets,
};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const QUORUM_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The longest wait for this node to apply what the leader has committed.
const APPLY_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Consensus {
    pub name: String,
    pub raft: Raft,
    pub log: LogStore,
    pub replica: Arc<Replica>,
    pub connector: Connector,
    pub leader_state: LeaderState,
    /// The node votes for no candidate, itself included, whose log ends below this.
    pub election_floor: Option<LogId>,
    pub election_timeout: Duration,
    /// Signalled when a peer shows that this node has started from an old disk.
    pub fork_detection: Notify,
    pub listed_nodes: Arc<ListedNodes>,
    /// By `LeaderRequest::is_batch`, so that no batch waits for a stream behind single calls.
    leader_clients: [parking_lot::Mutex<Option<Arc<PeerClient>>>; 2],
    pub reports: ReportSender,
    pub heartbeats: BatchSender<Heartbeat>,
    barriers: BatchSender<()>,
    /// The result of the latest read barrier.
    quorum: watch::Sender<Result<(), ApiError>>,
}

/// State that is not replicated.
#[derive(Default)]
pub(crate) struct LeaderState {
    /// Present while this node leads. Lock it before the map.
    pub scheduler: Mutex<Option<Scheduler>>,
    pub gateway_heartbeat: Notify,
    pub clock: ClusterClock,
    pub ticket_secrets: TicketSecrets,
    pub diagnostics: Diagnostics,
    pub recent_calls: RecentCalls,
    pub reported_issuers: crate::rotation::ReportedIssuers,
    /// Serializes membership changes.
    pub membership_lock: Mutex<()>,
}

pub(crate) struct AcceptedDisk {
    pub database: Database,
    /// Nothing has shown that the disk's cluster of one node has not grown since.
    pub may_have_grown: bool,
    pub election_floor: Option<LogId>,
}

impl Consensus {
    pub async fn start(
        config: &Config,
        certificates: &Certificates,
        connector: &Connector,
        metrics: &Metrics,
        listed_nodes: &Arc<ListedNodes>,
        disk: AcceptedDisk,
    ) -> anyhow::Result<Arc<Self>> {
        let AcceptedDisk { database, election_floor, .. } = disk;
        let member_id = database.header.member_id;
        let mark = MarkFile::create(&certificates.mark_file, &database.header, election_floor)?;
        let log = LogStore::start(database, mark, metrics.disk_commit_seconds.clone())?;
        let replica = Arc::new(Replica::default());
        let machine =
            StateMachine::open(&config.data_directory, replica.clone(), metrics.clone()).await?;
        let raft_config = Arc::new(build_raft_config(config));
        let raft =
            Raft::new(member_id, raft_config, connector.clone(), log.clone(), machine).await?;
        let (barriers, barrier_queue) = create_batch_channel();
        let (heartbeats, heartbeat_queue) = create_batch_channel();
        let (reports, report_queues) = create_report_channels();
        let consensus = Arc::new(Self {
            name: certificates.node_name.clone(),
            raft,
            log,
            replica,
            connector: connector.clone(),
            leader_state: LeaderState::default(),
            election_floor,
            election_timeout: Duration::from_millis(config.election_timeout_ms),
            leader_clients: Default::default(),
            reports,
            fork_detection: Notify::new(),
            listed_nodes: listed_nodes.clone(),
            heartbeats,
            barriers,
            quorum: watch::Sender::new(Err(build_unavailable_error(
                "the node has not yet reached a leader",
            ))),
        });
        tokio::spawn(consensus.clone().serve_barriers(barrier_queue));
        tokio::spawn(consensus.clone().forward_heartbeats(heartbeat_queue));
        for queue in report_queues {
            tokio::spawn(consensus.clone().forward_reports(queue));
        }
        tokio::spawn(consensus.replica.clone().serve_deferred_reads());
        Ok(consensus)
    }

    pub fn get_raft_metrics(&self) -> RaftMetrics<Types> {
        self.raft.metrics().borrow_watched().clone()
    }

    /// Returns the map with every write that was acknowledged before this call.
    pub async fn read_map(&self) -> Result<RwLockReadGuard<'_, RouteMap>, ApiError> {
        self.wait_for_barrier().await?;
        Ok(self.replica.map.read().await)
    }

    /// Like [`Self::read_map`], but by [`Replica::read_records`].
    pub async fn read_records<T: Send + 'static>(
        &self,
        read: impl FnOnce(&RouteMap) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        self.wait_for_barrier().await?;
        Ok(self.replica.read_records(read).await)
    }

    /// Waits until this node has applied every write that was acknowledged before this call.
    pub async fn wait_for_barrier(&self) -> Result<(), ApiError> {
        self.barriers.submit_item(()).await
    }

    /// Fails if the latest read barrier failed.
    pub fn check_quorum(&self) -> Result<(), ApiError> {
        self.quorum.borrow().clone()
    }

    pub async fn wait_for_quorum_loss(&self) -> ApiError {
        let _ = self.quorum.subscribe().wait_for(Result::is_err).await;
        build_unavailable_error(format!("control node {:?} lost its quorum", self.name))
    }

    /// Has the leader handle `request`, and returns JSON. It repeats the request through one election.
    pub async fn call_leader(&self, request: LeaderRequest) -> Result<Bytes, ApiError> {
        let call_timeout = self.election_timeout * 4 + request.get_extra_timeout();
        let mut last_failure = "the leader did not answer".to_owned();
        let attempts = async {
            loop {
                let leader = self.find_leader();
                let attempt = async {
                    match self.send_request(leader, &request).await {
                        Err(error) if error.code == ErrorCode::Unavailable => {
                            last_failure = error.message
                        }
                        result => return Some(result),
                    }
                    sleep(RETRY_INTERVAL).await;
                    None
                };
                tokio::select! {
                    biased;
                    result = attempt => if let Some(result) = result { return result },
                    () = self.wait_for_leader_change(leader) => {}
                }
            }
        };
        timeout(call_timeout, attempts).await.unwrap_or_else(|_| {
            let name = &self.name;
            Err(build_unavailable_error(format!(
                "control node {name:?} timed out after {call_timeout:?}: {last_failure}"
            )))
        })
    }

    fn find_leader(&self) -> Option<(MemberId, SocketAddr)> {
        let metrics = self.raft.server_metrics();
        let metrics = metrics.borrow_watched();
        let leader_id = metrics.current_leader?;
        Some((leader_id, metrics.membership_config.get_node(&leader_id)?.address))
    }

    /// Polls, because Raft's metrics change with each heartbeat and would wake every request.
    async fn wait_for_leader_change(&self, leader: Option<(MemberId, SocketAddr)>) {
        while self.find_leader() == leader {
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn send_request(
        &self,
        leader: Option<(MemberId, SocketAddr)>,
        request: &LeaderRequest,
    ) -> Result<Bytes, ApiError> {
        match leader {
            None => Err(build_unavailable_error("no quorum has elected a leader")),
            Some((id, _)) if id == *self.raft.node_id() => {
                Box::pin(self.handle_leader_request(request.clone())).await
            }
            Some((_, address)) => {
                let convert_error = |error| {
                    build_unavailable_error(format!("no quorum: leader {address} failed: {error}"))
                };
                let client = self.get_leader_client(address, request);
                let connection = client.get_connection().await.map_err(convert_error)?;
                let request = request.clone().restrict_to_version(connection.format_version)?;
                connection.call(LEADER_PATH, &request).await.map_err(convert_error)?
            }
        }
    }

    fn get_leader_client(&self, address: SocketAddr, request: &LeaderRequest) -> Arc<PeerClient> {
        let mut client = self.leader_clients[usize::from(request.is_batch())].lock();
        client.take_if(|client| client.address != address);
        client.get_or_insert_with(|| Arc::new(self.connector.create_client(address))).clone()
    }

    /// Answers all waiting reads with one ReadIndex round, which starts after each of them did.
    /// Rounds go on without reads too, to notice the loss of the quorum.
    async fn serve_barriers(self: Arc<Self>, mut queue: BatchReceiver<()>) {
        loop {
            let result = self.run_barrier().await;
            self.quorum
                .send_if_modified(|quorum| std::mem::replace(quorum, result.clone()) != result);
            queue.finish_batch(&result);
            let _ = timeout(QUORUM_CHECK_INTERVAL, queue.start_batch()).await;
        }
    }

    /// Sends heartbeats in batches, so that thousands of calls do not queue for the scheduler's lock.
    async fn forward_heartbeats(self: Arc<Self>, mut queue: BatchReceiver<Heartbeat>) {
        loop {
            let request = LeaderRequest::RecordHeartbeats(queue.start_batch().await);
            queue.finish_batch(&self.call_leader(request).await.map(drop));
        }
    }

    async fn run_barrier(&self) -> Result<(), ApiError> {
        let reply = self.call_leader(LeaderRequest::GetReadIndex).await?;
        let index = serde_json::from_slice(&reply).map_err(build_internal_error)?;
        let wait = self.raft.wait(Some(APPLY_TIMEOUT));
        wait.applied_index_at_least(Some(index), "").await.map(drop).map_err(|_| {
            build_unavailable_error(format!(
                "control node {:?} has not yet applied log index {index}",
                self.name
            ))
        })
    }
}
