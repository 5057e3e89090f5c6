//! The life cycle of a replica: starting, syncing, in sync, and then dropped or promoted.
//!
//! Dropping and promoting both take `Replication::replica`, so the log chooses one of them once.

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{
    AddressPolicy, AddressState, Directive, Failover, MoveOutcome, RESTORE_FAILURE_REASON,
    ReplicaState, is_external_kill,
};
use splice_proto::{
    id::{Epoch, InstanceId, MapVersion},
    route::Placement,
};

use super::{
    InstanceRecord, Location, MoveRecord, ServiceRecord, moves::AttemptFailure,
    takeover::compute_backoff_ms,
};
use crate::{Since4, Stored, state::Cluster};

/// A second exit of the holder within this time is a takeover, which discards poison input.
const REPEATED_EXIT_PERIOD_MS: u64 = 60_000;
/// A kill of the holder counts as its own exit only if it ends a series of this length, in which
/// each follows the previous one within [`KILL_SERIES_GAP_MS`], as when input exhausts the memory.
const MAX_KILL_SERIES_LENGTH: u32 = 10;
const KILL_SERIES_GAP_MS: u64 = 2_000;
/// A replica that does not hear its holder repeats its request within this time.
const PROMOTION_REQUEST_VALIDITY_MS: u64 = 2_500;
/// A replica that was in sync for this long resets the failure count.
const STABLE_SYNC_MS: u64 = 1_000;
/// The number of hosts with recent failures that the next replica avoids.
const MAX_FAILED_HOSTS: usize = 8;
const FAILOVER_REASON: &str = "the service failed over";
/// Ends the reason of an instance that has reported `StopReason::Terminated`.
const TERMINATION_REASON_SUFFIX: &str = " stopped: terminated";
const FINISH_REASON: &str = "the service has finished";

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
    incompatible_digest: Option<u64>,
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

/// An open question to the holder and its replica, because one does not hear the other, or the replica
/// is being released. An answer proves that control reaches the instance in both directions.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReplicaQuery {
    pub version: MapVersion,
    pub asked_at_ms: u64,
    /// The reason of the holder's request to drop the replica.
    drop_reason: Option<String>,
    is_promotion_requested: bool,
    pub has_replica_answered: bool,
    /// The instance that has acknowledged it.
    acknowledging_id: Option<InstanceId>,
    /// The replica is dropped even if both instances are healthy.
    pub is_release_requested: bool,
    /// The holder's process runs, so the replica wins only if no gateway hears the holder.
    #[serde(with = "As::<Since4>")]
    pub is_deferred: bool,
}

impl ReplicaQuery {
    fn new(cluster: &Cluster) -> Self {
        Self {
            version: cluster.version,
            asked_at_ms: cluster.time_ms,
            drop_reason: None,
            is_promotion_requested: false,
            has_replica_answered: false,
            acknowledging_id: None,
            is_release_requested: false,
            is_deferred: false,
        }
    }

    /// Returns whether neither instance has reported the other as lost.
    pub(super) fn is_for_release(&self) -> bool {
        self.drop_reason.is_none() && !self.is_promotion_requested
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
}

impl Replication {
    pub fn is_in_sync(&self) -> bool {
        self.replica.as_ref().is_some_and(|replica| replica.state == ReplicaState::InSync)
    }

    pub fn get_query(&self) -> Option<&ReplicaQuery> {
        self.replica.as_ref()?.query.as_ref()
    }

    pub fn is_query_deferred(&self) -> bool {
        self.get_query().is_some_and(|query| query.is_deferred)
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
            replica.query.iter_mut().for_each(|query| visit(&mut query.asked_at_ms));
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

    /// Returns the query that `instance_id` must answer. A replica stops storing checkpoints to
    /// answer, so it is not asked about its release.
    pub fn get_replica_query(&self, instance_id: InstanceId) -> Option<MapVersion> {
        let query = self.replication.get_query()?;
        (self.is_holder(instance_id) || self.is_replica(instance_id) && !query.is_for_release())
            .then_some(query.version)
    }

    /// Returns the `dropped_epoch` that gateways relay to the holder, if it may not know of it.
    pub fn get_relayed_drop(&self) -> Option<Epoch> {
        let Replication { gated_ids, dropped_epoch, .. } = &*self.replication;
        gated_ids.iter().any(|&id| self.is_holder(id)).then_some(*dropped_epoch)
    }

    pub fn is_replicated(&self) -> bool {
        self.spec.replicas > 0 && !self.is_deleted && !self.recovery.is_finished
    }

    /// Returns whether the replica stays until the output of a finished service has drained. A
    /// holder of release 0.3.0 does not checkpoint its finish.
    fn is_finish_replicated(&self) -> bool {
        self.spec.replicas > 0
            && !self.is_deleted
            && self.replication.is_in_sync()
            && self.get_holder().is_some_and(|holder| holder.can_checkpoint_in_move.is_some())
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
                    self.fail_next_replica();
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

    fn launch_replica(&mut self, host: &str, cluster: &mut Cluster) -> Option<()> {
        self.get_holder().filter(|holder| holder.host != host && self.needs_replica())?;
        let placement = self.add_instance(Location::Host(host), AddressPolicy::Random, cluster)?;
        self.replication.replica =
            Some(ReplicaRecord::new(placement, ReplicaState::Starting, cluster));
        self.replication.waiting_for = None;
        Some(())
    }

    /// Records that the replica of `epoch` has left the state `previous`.
    pub(super) fn advance_replica(
        &mut self,
        epoch: Epoch,
        previous: ReplicaState,
        cluster: &Cluster,
    ) -> Option<()> {
        let replica = self.replication.find_replica(epoch).filter(|it| it.state == previous)?;
        replica.changed_at_ms = cluster.time_ms;
        if previous == ReplicaState::Starting {
            replica.state = ReplicaState::Syncing;
        } else {
            replica.state = ReplicaState::InSync;
            self.replication.failed_hosts.clear();
            self.replication.last_failure = None;
        }
        Some(())
    }

    /// Handles the holder's request to drop the replica of `epoch`.
    pub(super) fn request_drop(&mut self, epoch: Epoch, reason: String, cluster: &Cluster) {
        if let Some(query) = self.open_replica_query(epoch, cluster) {
            query.drop_reason.get_or_insert(reason);
        } else if self.replication.find_replica(epoch).is_some() {
            self.fail_replica(reason, cluster);
        }
    }

    pub(super) fn request_promotion(&mut self, epoch: Epoch, cluster: &Cluster) {
        if let Some(query) = self.open_replica_query(epoch, cluster) {
            query.is_promotion_requested = true;
        }
        if let Some(replica) = self.replication.find_replica(epoch) {
            replica.promotion_requested_at_ms = cluster.is_version_4().then_some(cluster.time_ms);
        }
    }

    /// Returns `None` unless the replica of `epoch` is in sync.
    fn open_replica_query(&mut self, epoch: Epoch, cluster: &Cluster) -> Option<&mut ReplicaQuery> {
        let replica = self.replication.find_replica(epoch)?;
        (replica.state == ReplicaState::InSync).then(|| {
            // An answer from before the report of a loss proves nothing.
            let is_release_requested = replica.query.take_if(|it| it.is_for_release()).is_some();
            let create_query =
                || ReplicaQuery { is_release_requested, ..ReplicaQuery::new(cluster) };
            replica.query.get_or_insert_with(create_query)
        })
    }

    /// Drops the replica for a move or an evacuation. One that is in sync stays until the holder has
    /// answered a query, because the holder may have died unnoticed.
    pub fn release_replica(&mut self, cluster: &Cluster) {
        match self.replication.replica.as_mut().filter(|it| it.state == ReplicaState::InSync) {
            Some(replica) => {
                let query = replica.query.get_or_insert_with(|| ReplicaQuery::new(cluster));
                query.is_release_requested = true;
            }
            None => self.drop_replica(),
        }
    }

    /// Returns the target of the move that is ready, and not yet granted.
    pub fn get_ungranted_target(&self) -> Option<Placement> {
        let target = self.get_active_move()?.target().filter(|_| self.route.pending.is_none())?;
        let instance = self.get_instance(target.instance_id)?;
        let is_assigned = instance.get_address(target.epoch)?.state == AddressState::Assigned;
        (instance.pid.is_some() && is_assigned).then_some(target)
    }

    /// Closes the query of `version` once both instances have acknowledged it, and keeps both. A
    /// release needs only the holder.
    pub(super) fn handle_query_acknowledgement(
        &mut self,
        instance_id: InstanceId,
        version: MapVersion,
    ) -> Option<()> {
        let (is_holder, is_replica) = (self.is_holder(instance_id), self.is_replica(instance_id));
        let replica = self.replication.replica.as_mut().filter(|_| is_holder || is_replica)?;
        let query = replica.query.as_mut().filter(|query| query.version == version)?;
        if query.is_release_requested {
            is_holder.then(|| self.drop_replica())?;
        } else if *query.acknowledging_id.get_or_insert(instance_id) != instance_id {
            replica.query = None;
        }
        Some(())
    }

    /// Leaves the query of `version` to the scheduler. An isolated holder still wins against a
    /// replica that does not ask for its promotion, because that one is probably dead.
    pub(super) fn defer_replica_query(
        &mut self,
        instance_id: InstanceId,
        version: MapVersion,
        is_isolated: bool,
        cluster: &Cluster,
    ) -> Option<()> {
        let is_holder = self.is_holder(instance_id);
        let replica = self.replication.replica.as_mut().filter(|_| is_holder)?;
        let query = replica.query.as_mut().filter(|query| query.version == version)?;
        let is_contested = !query.is_for_release()
            && (replica.promotion_requested_at_ms)
                .is_some_and(|at_ms| cluster.time_ms < at_ms + PROMOTION_REQUEST_VALIDITY_MS);
        if is_isolated && !is_contested {
            return self.handle_replica_answer(instance_id, version, cluster);
        }
        query.is_deferred = !query.is_for_release();
        Some(())
    }

    pub(super) fn handle_replica_answer(
        &mut self,
        instance_id: InstanceId,
        version: MapVersion,
        cluster: &Cluster,
    ) -> Option<()> {
        let (is_holder, is_replica) = (self.is_holder(instance_id), self.is_replica(instance_id));
        let query = self.replication.replica.as_mut()?.query.as_mut();
        let query = query.filter(|query| query.version == version)?;
        // Otherwise the query would expire, and depose a holder that is only slow.
        query.has_replica_answered |= is_replica && !query.is_for_release();
        if is_holder && query.is_for_release() {
            self.drop_replica();
        } else if is_holder {
            let reason = query.drop_reason.take();
            let reason = reason.unwrap_or_else(|| "it did not hear the running holder".to_owned());
            self.fail_replica(reason, cluster);
        }
        Some(())
    }

    /// Stops the replica, which can never be promoted from now on.
    pub fn drop_replica(&mut self) {
        if let Some(ReplicaRecord { placement, state, .. }) = self.replication.replica.take() {
            let holder = self.route.holder.filter(|_| state != ReplicaState::Starting);
            self.replication.gated_ids.extend(holder.map(|holder| holder.instance_id));
            self.replication.dropped_epoch = placement.epoch;
            self.deactivate_instance(placement.instance_id, Directive::Stop);
        }
    }

    /// Drops the replica, and delays the next if several have failed in a row.
    pub(super) fn fail_replica(&mut self, reason: String, cluster: &Cluster) -> Option<()> {
        let host = self.get_replica()?.host.clone();
        let replication = &mut self.replication;
        let age_ms = cluster.time_ms.saturating_sub(replication.replica.as_ref()?.changed_at_ms);
        if replication.is_in_sync() && age_ms >= STABLE_SYNC_MS {
            replication.failure_count = 0;
        }
        replication.failure_count = replication.failure_count.saturating_add(1);
        replication.launch_due_at_ms =
            cluster.time_ms + compute_backoff_ms(replication.failure_count);
        replication.last_failure =
            Some(format!("the replica on host {host} was dropped: {reason}"));
        replication.add_failed_host(host);
        self.drop_replica();
        Some(())
    }

    /// Replaces a holder whose own process has exited, unless the last one did so too. An exit after
    /// SIGTERM does not count.
    pub(super) fn fail_over_after_exit(
        &mut self,
        reason: &str,
        cluster: &mut Cluster,
    ) -> Option<()> {
        let now_ms = cluster.time_ms;
        // The move after a SIGTERM is missing between its abort and the holder's next request.
        let is_terminated =
            self.get_terminating_move().is_some() || reason.ends_with(TERMINATION_REASON_SUFFIX);
        if cluster.is_version_4() && is_terminated {
            self.promote_replica(reason, cluster)?;
            self.fail_open_trial(reason, cluster);
            return Some(());
        }
        if cluster.is_version_4() && is_external_kill(reason) {
            let (killed_at_ms, length) = &mut self.replication.kill_series;
            let is_in_series = now_ms.abs_diff(*killed_at_ms) < KILL_SERIES_GAP_MS;
            (*killed_at_ms, *length) = (now_ms, if is_in_series { *length + 1 } else { 1 });
            if *length < MAX_KILL_SERIES_LENGTH {
                self.promote_replica(reason, cluster)?;
                self.fail_open_trial(reason, cluster);
                return Some(());
            }
        }
        let exited_at_ms = self.replication.exited_at_ms;
        if exited_at_ms.is_some_and(|at_ms| now_ms.saturating_sub(at_ms) < REPEATED_EXIT_PERIOD_MS)
        {
            self.drop_replica();
        }
        self.promote_replica(reason, cluster)?;
        self.replication.exited_at_ms = Some(now_ms);
        self.fail_open_trial(reason, cluster);
        Some(())
    }

    /// Makes the replica the holder. Returns `None` unless it is in sync.
    pub fn promote_replica(&mut self, reason: &str, cluster: &mut Cluster) -> Option<()> {
        let source = self.route.holder.filter(|_| self.replication.is_in_sync())?;
        let source_id = source.instance_id;
        let source_host = match self.get_holder() {
            Some(holder) => holder.host.clone(),
            // The target of a move has exited before the report of the release.
            None => self.find_move_by_epoch(source.epoch)?.status.target.as_ref()?.host.clone(),
        };
        let target = self.get_replica()?;
        let epoch = target.first_placement.epoch.max(self.replication.promotion_epoch);
        let (placement, build) = (Placement { epoch, ..target.first_placement }, target.build);
        cluster.record_failover(Failover {
            service: self.spec.name.clone(),
            epoch: placement.epoch,
            source_host: source_host.clone(),
            target_host: target.host.clone(),
            reason: reason.to_owned(),
            promoted_at_ms: cluster.time_ms,
            activated_at_ms: None,
        });
        if let Some(target) = self.get_active_move().and_then(MoveRecord::target) {
            self.abandon_attempt(target.epoch, FAILOVER_REASON.to_owned(), cluster);
            // Only the replica knows whether the source has released a granted move.
            if target.instance_id == source_id {
                self.abort_grant_after_failover(cluster);
            }
        }
        // It may be active until the replica, which still acknowledges its checkpoints, knows this.
        if let Some(instance) = self.get_instance_mut(source_id) {
            instance.directive = Directive::Stop;
        }
        self.get_instance_mut(placement.instance_id)?.promotion_epoch =
            cluster.is_version_4().then_some(epoch);
        (self.route.holder, self.holder_epoch) = (Some(placement), placement.epoch);
        self.revisions.running = build;
        self.recovery.reset_after_move();
        self.recovery.holder_fault = None;
        let replication = &mut self.replication;
        (replication.replica, replication.deposed_id) = (None, Some(source_id));
        replication.promotion_version = cluster.is_version_4().then_some(cluster.version);
        (replication.failure_count, replication.last_failure) = (0, None);
        replication.failover_count = replication.failover_count.saturating_add(1);
        replication.add_failed_host(source_host);
        Some(())
    }

    /// Records that the promoted holder has restored the service.
    pub(super) fn finish_failover(&mut self, cluster: &mut Cluster) {
        if let Some(deposed_id) = self.replication.deposed_id.take() {
            self.retire_deposed_holder(deposed_id);
            cluster.record_failover_activation(&self.spec.name, self.holder_epoch);
            self.abort_grant_after_failover(cluster);
        }
    }

    fn retire_deposed_holder(&mut self, deposed_id: InstanceId) {
        // Its output is gated, but it handles the input of a gateway that has the old route.
        if self.replication.promotion_version.is_none() {
            self.deactivate_instance(deposed_id, Directive::Stop);
        }
    }

    fn abort_grant_after_failover(&mut self, cluster: &mut Cluster) {
        if let Some(grant) = self.route.pending {
            let failure = AttemptFailure::from_reason(FAILOVER_REASON.to_owned());
            self.abort_grant(grant.target.epoch, failure, cluster);
        }
    }

    /// Records that no gateway can reach the holders that were deposed up to `version`.
    pub(super) fn confirm_promotion(&mut self, version: MapVersion) {
        if self.replication.promotion_version.take_if(|it| *it == version).is_none() {
            return;
        }
        for instance in &mut self.instances {
            instance.may_be_active &= instance.directive != Directive::Stop
                || self.replication.deposed_id == Some(instance.id());
        }
    }

    /// Remembers the program of the target of `epoch`, if `reason` says that its restore has failed.
    pub(super) fn record_restore_failure(&mut self, epoch: Epoch, reason: &str, cluster: &Cluster) {
        if let Some(target) = self.get_successor().filter(|it| it.first_placement.epoch == epoch)
            && target.build.program_digest != self.revisions.running.program_digest
            && reason.contains(RESTORE_FAILURE_REASON)
            && cluster.is_version_4()
        {
            self.replication.incompatible_digest = Some(target.build.program_digest);
        }
    }

    /// Gives up a replica whose program differs from the holder's, and is known to fail.
    fn drop_incompatible_replica(&mut self, cluster: &Cluster) -> Option<()> {
        let digest = self.get_replica()?.build.program_digest;
        if self.replication.incompatible_digest? != digest
            || digest == self.revisions.running.program_digest
        {
            return None;
        }
        match self.replication.is_in_sync() {
            true => self.release_replica(cluster),
            false => self
                .fail_replica("its program has failed to restore the state".to_owned(), cluster)?,
        }
        Some(())
    }

    pub(super) fn end_replication(&mut self) {
        self.replication.incompatible_digest = None;
        self.replication.promotion_version = None;
        self.drop_replica();
        self.drop_next_replica();
        (self.replication.deposed_id, self.replication.exited_at_ms) = (None, None);
    }

    /// Removes the replica of a record from a backup. The lost cluster may have dropped it, so its
    /// checkpoints may be old. The holder learns of the drop once it is verified.
    pub fn forget_replica(&mut self) {
        // The adopted route may be later than the backup, and name its replica as the holder.
        let replica_ids = [self.get_replica(), self.get_next_replica()]
            .map(|replica| replica.map(InstanceRecord::id).filter(|&id| !self.is_holder(id)));
        self.instances.retain(|instance| !replica_ids.contains(&Some(instance.id())));
        if let Some(Placement { instance_id, epoch, .. }) = self.get_ungranted_target() {
            self.set_address_state(instance_id, epoch, AddressState::Removing);
        }
        let failover_count = self.replication.failover_count;
        *self.replication = Replication { failover_count, ..Replication::default() };
    }

    /// Aborts the ungranted moves of a finished service, which its holder would refuse only after
    /// they have released the replica.
    fn abort_moves_after_finish(&mut self, cluster: &mut Cluster) {
        let active = self.get_active_move().filter(|_| self.route.pending.is_none());
        if let Some(target) = active.and_then(MoveRecord::target) {
            if self.evacuations.is_empty()
                && let Some(replica) = &mut self.replication.replica
            {
                replica.query.take_if(|query| query.is_for_release());
            }
            self.abandon_attempt(target.epoch, FINISH_REASON.to_owned(), cluster);
        }
        for move_id in self.list_queued_moves(|_| true) {
            self.finish_move(
                move_id,
                MoveOutcome::Aborted,
                Some(FINISH_REASON.to_owned()),
                cluster,
            );
        }
    }

    pub(super) fn advance_replication(&mut self, cluster: &mut Cluster) {
        if self.recovery.is_finished && self.is_finish_replicated() && cluster.is_version_4() {
            self.abort_moves_after_finish(cluster);
        }
        self.drop_incompatible_replica(cluster);
        if !self.is_replicated() && !self.is_finish_replicated() {
            self.drop_replica();
        }
        if !self.is_replicated() || self.get_active_move().is_none() {
            self.drop_next_replica();
        }
        let query = self.replication.get_query();
        if query.is_some_and(|it| {
            it.is_promotion_requested && it.has_replica_answered && !it.is_deferred
        }) {
            self.promote_replica("the replica does not hear the holder", cluster);
        }
        if let Some(target) = self.get_ungranted_target().filter(|_| cluster.is_version_3()) {
            self.grant_move(target.epoch, cluster);
        }
        let mut gated_ids = std::mem::take(&mut self.replication.gated_ids);
        gated_ids.dedup();
        gated_ids.retain(|&id| {
            let is_target = self.route.pending.is_some_and(|it| it.target.instance_id == id);
            cluster.is_version_4()
                && (is_target || self.is_holder(id) && !self.replication.is_in_sync())
        });
        self.replication.gated_ids = gated_ids;
        let since_ms = self.replication.unprotected_since_ms.unwrap_or(cluster.time_ms);
        self.replication.unprotected_since_ms = self.is_unprotected().then_some(since_ms);
    }
}
