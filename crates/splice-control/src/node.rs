//! The state that the tasks and the API calls of a control node share.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use splice_api::{Announcement, ApiError};
use splice_map::SchedulerConfig;
use splice_node::Readiness;
use tokio::{runtime::Handle, sync::watch};

use crate::{
    Config,
    certificates::Certificates,
    consensus::Consensus,
    error::build_unavailable_error,
    feed::Feeds,
    metrics::Metrics,
    probe::{NodeReport, Position},
    raft::transport::Connector,
    rotation::InstanceCertificates,
};

pub(crate) struct Node {
    /// As the node started with it.
    pub config: Config,
    pub scheduler_config: watch::Sender<SchedulerConfig>,
    pub announcement: watch::Sender<Announcement>,
    pub certificates: Certificates,
    pub instance_certificates: InstanceCertificates,
    pub connector: Connector,
    pub metrics: Metrics,
    pub feeds: Feeds,
    /// Runs the scheduler, and serves agents, gateways and operators.
    pub api_runtime: Handle,
    /// Serves instances and unknown clients, so that a backlog of their calls delays no heartbeat.
    pub instance_runtime: Handle,
    /// Runs Raft and its connections, so that a backlog of API calls causes no election.
    pub raft_runtime: Handle,
    pub readiness: Readiness,
    pub listed_nodes: Arc<crate::old_disk::ListedNodes>,
    /// `Err` with the reason while the node does not serve.
    pub state: Mutex<Result<(), String>>,
    /// Describes the disk as the node found it.
    pub startup_report: NodeReport,
    /// Set once the disk is accepted.
    pub consensus: OnceLock<Arc<Consensus>>,
}

impl Node {
    pub fn get_consensus(&self) -> Result<&Arc<Consensus>, ApiError> {
        self.consensus.get().ok_or_else(|| {
            let reason = self.state.lock().clone().err().unwrap_or_default();
            build_unavailable_error(format!(
                "control node {:?} does not serve: {reason}",
                self.certificates.node_name
            ))
        })
    }

    pub fn get_report(&self) -> NodeReport {
        let Some(consensus) = self.consensus.get() else { return self.startup_report.clone() };
        let (vote, last_log_id) = consensus.log.get_position();
        let membership = consensus.get_raft_metrics().membership_config.membership().clone();
        let member_id = *consensus.raft.node_id();
        NodeReport {
            peer: self.startup_report.peer.clone(),
            member_id,
            is_running: true,
            position: Position { member_id, vote, last_log_id, membership, membership_index: None },
        }
    }

    /// Publishes whether the node serves, and logs each change.
    pub fn set_state(&self, state: Result<(), String>) {
        if std::mem::replace(&mut *self.state.lock(), state.clone()) == state {
            return;
        }
        match state {
            Ok(()) => {
                tracing::info!(address = %self.config.listen_address, "serving");
                self.readiness.set_ready();
            }
            Err(reason) => {
                tracing::info!(reason, "not serving");
                self.readiness.set_not_ready(reason);
            }
        }
    }
}
