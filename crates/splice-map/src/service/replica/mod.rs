//! A service's replica: the stored records, and the scheduler's decisions about it.
//!
//! Dropping and promoting both take `Replication::replica`, so the log chooses one of them once.

mod address;
mod failover;
mod lifecycle;
mod query;

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{OperationId, ReplicaState};
use splice_proto::{
    id::{Epoch, InstanceId, MapVersion},
    route::Placement,
};

pub(super) use self::address::ReplicaAddress;
pub(crate) use self::query::MAX_SILENCE_TIMEOUT_MS;
use self::query::ReplicaQuery;
use super::{InstanceRecord, ServiceRecord};
use crate::{Since4, Stored, state::Cluster};

/// The number of hosts with recent failures that the next replica avoids.
const MAX_FAILED_HOSTS: usize = 8;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Replication {
    pub replica: Option<ReplicaRecord>,
    /// No replica up to this epoch, other than the holder, will be promoted.
    pub dropped_epoch: Epoch,
    /// The instance that the holder replaced, until the holder reports its activation.
    pub deposed_id: Option<InstanceId>,
    pub failover_count: u32,
    /// When a failover last followed an exit of the service's own process.
    exited_at_ms: Option<u64>,
    /// The digest of a replaced program that could not restore this service's state.
    #[serde(with = "As::<Since4>")]
    pub incompatible_digest: Option<u64>,
    /// When the holder was last killed, and the length of the series that this kill ended.
    #[serde(with = "As::<Since4>")]
    kill_series: (u64, u32),
    /// Since when the service has had no replica in sync, although it asks for one.
    pub unprotected_since_ms: Option<u64>,
    /// Consecutive replicas that failed before they were stable.
    pub failure_count: u32,
    pub last_failure: Option<String>,
    /// The hosts that have lost an instance since a replica was last in sync.
    pub failed_hosts: Vec<String>,
    /// No replica starts before this time.
    pub launch_due_at_ms: u64,
    /// What the scheduler lacks for the next replica.
    pub waiting_for: Option<String>,
    /// The replica of the active move's target. It is `Syncing` once it is ready.
    #[serde(with = "As::<Since4>")]
    pub next_replica: Option<ReplicaRecord>,
    /// The least epoch of a promotion. It exceeds that of every readdress, and no later move's.
    #[serde(with = "As::<Since4>")]
    pub promotion_epoch: Epoch,
    /// The version of the last promotion, while a gateway could still reach a deposed holder.
    #[serde(with = "As::<Since4>")]
    pub promotion_version: Option<MapVersion>,
    /// The instances whose output may wait for a replica that is dropped.
    #[serde(with = "As::<Since4>")]
    pub gated_ids: Vec<InstanceId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReplicaRecord {
    #[serde(with = "As::<Stored>")]
    pub placement: Placement,
    #[serde(with = "As::<Stored>")]
    pub state: ReplicaState,
    /// When it entered `state`.
    pub changed_at_ms: u64,
    pub query: Option<ReplicaQuery>,
    /// It has the checkpoint of a move, and the holder has not yet reported one of its own.
    #[serde(with = "As::<Since4>")]
    pub is_unconfirmed: bool,
    #[serde(with = "As::<Since4>")]
    pub promotion_requested_at_ms: Option<u64>,
}

impl ReplicaRecord {
    pub(super) fn new(placement: Placement, state: ReplicaState, cluster: &Cluster) -> Self {
        Self {
            placement,
            state,
            changed_at_ms: cluster.time_ms,
            query: None,
            is_unconfirmed: false,
            promotion_requested_at_ms: None,
        }
    }
}

/// A decision about a service's replica. The log stores the variants by position.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaStep {
    Launch {
        host: String,
    },
    /// Records what the next replica waits for.
    Defer {
        waiting_for: String,
    },
    /// Gives up on the replica of `epoch`, unless it is in sync and has no deferred query.
    Abandon {
        epoch: Epoch,
        reason: String,
    },
    /// Promotes the replica, which alone has answered `query`.
    ExpireQuery {
        query: MapVersion,
    },
    /// Releases the replica of `epoch`, because a move of its service needs its capacity.
    Evict {
        epoch: Epoch,
    },
    /// Promotes the replica of `epoch` because the holder is silent. It never begins a takeover.
    Promote {
        epoch: Epoch,
        reason: String,
    },
    /// Starts the replica of the target of the move that is starting.
    LaunchNext {
        host: String,
    },
    /// Releases the replica of `epoch`, because a target on its host may wait for a lock that it has.
    Release {
        epoch: Epoch,
    },
    /// Ends the evacuations that wait for the holder's answer to `query`.
    ExpireRelease {
        query: MapVersion,
    },
    /// Releases the evacuated replica of `epoch`, because another host has room for its successor.
    Vacate {
        epoch: Epoch,
    },
    /// Keeps the evacuated replica, and fails the evacuation, because a new replica would wait for `waiting_for`.
    Retain {
        operation_id: OperationId,
        waiting_for: String,
    },
    /// Drops the replica of `epoch` and begins a takeover, because it is lost like its holder.
    DeclareBothLost {
        epoch: Epoch,
        reason: String,
    },
    /// Lets an instance answer `query` after `timeout_ms` of silence, because control does not hear
    /// its peer's host either.
    ConfirmSilence {
        query: MapVersion,
        timeout_ms: u64,
    },
}

impl Replication {
    pub fn is_in_sync(&self) -> bool {
        self.replica.as_ref().is_some_and(|replica| replica.state == ReplicaState::InSync)
    }

    pub fn get_query(&self) -> Option<&ReplicaQuery> {
        self.replica.as_ref()?.query.as_ref()
    }

    pub fn is_query_deferred(&self) -> bool {
        self.get_query().is_some_and(|it| it.is_deferred || it.replica_isolated_at_ms.is_some())
    }

    /// Returns the placement to which the holder sends checkpoints.
    pub fn get_ready_placement(&self) -> Option<Placement> {
        let replica = self.replica.as_ref()?;
        (replica.state != ReplicaState::Starting).then_some(replica.placement)
    }

    /// Returns whether the scheduler has a timeout to watch.
    pub fn is_changing(&self) -> bool {
        self.replica.is_some() && (!self.is_in_sync() || self.get_query().is_some())
    }

    /// Visits each time from which a timeout runs, or at which something is due.
    pub fn visit_timers(&mut self, visit: &impl Fn(&mut u64)) {
        visit(&mut self.launch_due_at_ms);
        self.exited_at_ms.iter_mut().chain(&mut self.unprotected_since_ms).for_each(visit);
        for replica in self.replica.iter_mut().chain(&mut self.next_replica) {
            visit(&mut replica.changed_at_ms);
            if let Some(query) = &mut replica.query {
                visit(&mut query.asked_at_ms);
                query.replica_isolated_at_ms.iter_mut().for_each(visit);
            }
        }
    }

    pub(super) fn find_replica(&mut self, epoch: Epoch) -> Option<&mut ReplicaRecord> {
        self.replica.as_mut().filter(|replica| replica.placement.epoch == epoch)
    }

    pub(super) fn add_failed_host(&mut self, host: String) {
        self.failed_hosts.retain(|failed_host| *failed_host != host);
        self.failed_hosts.truncate(MAX_FAILED_HOSTS - 1);
        self.failed_hosts.insert(0, host);
    }
}

impl ServiceRecord {
    pub fn is_replica(&self, instance_id: InstanceId) -> bool {
        self.replication.replica.as_ref().is_some_and(|it| it.placement.instance_id == instance_id)
    }

    pub fn get_replica(&self) -> Option<&InstanceRecord> {
        self.get_instance(self.replication.replica.as_ref()?.placement.instance_id)
    }

    pub fn is_replicated(&self) -> bool {
        self.spec.replicas > 0 && !self.is_deleted && !self.recovery.is_finished
    }

    pub fn is_unprotected(&self) -> bool {
        self.is_replicated() && !self.replication.is_in_sync()
    }

    /// Returns whether only the backoff and the hosts' capacity can delay the next replica.
    pub fn needs_replica(&self) -> bool {
        self.is_replicated()
            && self.replication.replica.is_none()
            && self.is_idle()
            && self.get_holder().is_some_and(|holder| holder.replica_support == Some(Ok(())))
            && self.is_revision_known()
    }

    pub fn apply_replica_step(&mut self, step: ReplicaStep, cluster: &mut Cluster) {
        match step {
            ReplicaStep::Launch { host } => {
                self.launch_replica(&host, cluster);
            }
            ReplicaStep::Release { epoch } => {
                if self.get_successor().is_some_and(|target| target.pid.is_none())
                    && self.replication.find_replica(epoch).is_some()
                {
                    self.displace_replica(cluster);
                }
            }
            ReplicaStep::LaunchNext { host } => {
                self.launch_next_replica(&host, cluster);
            }
            ReplicaStep::Defer { waiting_for } => {
                self.replication.waiting_for = Some(waiting_for).filter(|_| self.needs_replica());
            }
            ReplicaStep::Abandon { epoch, reason } => {
                if (!self.replication.is_in_sync() || self.replication.is_query_deferred())
                    && self.replication.find_replica(epoch).is_some()
                {
                    self.fail_replica(reason, cluster);
                } else if self
                    .get_next_replica()
                    .is_some_and(|it| it.first_placement.epoch == epoch)
                    && self.route.pending.is_none()
                {
                    self.fail_next_replica(&reason, cluster);
                }
            }
            ReplicaStep::Evict { epoch } => {
                if self.get_admissible_move().is_some()
                    && self.replication.find_replica(epoch).is_some()
                {
                    self.displace_replica(cluster);
                }
            }
            ReplicaStep::Promote { epoch, reason } => {
                if self.replication.find_replica(epoch).is_some() {
                    self.promote_replica(&reason, cluster);
                }
            }
            ReplicaStep::Vacate { epoch } => {
                if self.find_evacuation_awaiting_room().is_some()
                    && self.replication.find_replica(epoch).is_some()
                {
                    self.release_replica(cluster);
                }
            }
            ReplicaStep::Retain { operation_id, waiting_for } => {
                if self.find_evacuation_awaiting_room() == Some(operation_id) {
                    self.retain_evacuated_replica(operation_id, &waiting_for, cluster);
                }
            }
            ReplicaStep::DeclareBothLost { epoch, reason } => {
                if self.replication.find_replica(epoch).is_some() {
                    self.fail_replica(reason.clone(), cluster);
                    self.recovery.holder_loss.get_or_insert(reason);
                }
            }
            ReplicaStep::ConfirmSilence { query, timeout_ms } => {
                self.confirm_silence(query, timeout_ms, cluster);
            }
            ReplicaStep::ExpireRelease { query } => {
                if self.replication.get_query().is_some_and(|it| it.version == query) {
                    self.expire_evacuations(cluster);
                }
            }
            ReplicaStep::ExpireQuery { query } => {
                let open = self.replication.get_query();
                if open.is_some_and(|it| it.version == query && it.has_replica_answered) {
                    let reason = match self.replication.is_query_deferred() {
                        true => "neither the replica nor a gateway hears the holder",
                        false => "the holder lost its replica, and does not answer control",
                    };
                    self.promote_replica(reason, cluster);
                }
            }
        }
    }
}
