//! The life cycle of a replica: starting, syncing, in sync, and then dropped.

use splice_api::{
    AddressPolicy, AddressState, Directive, MoveOutcome, RESTORE_FAILURE_REASON, ReplicaState,
};
use splice_proto::{id::Epoch, route::Placement};

use super::{ReplicaRecord, Replication};
use crate::{
    service::{InstanceRecord, Location, MoveRecord, ServiceRecord, takeover::compute_backoff_ms},
    state::Cluster,
};

/// A replica that was in sync for this long resets the failure count.
const STABLE_SYNC_MS: u64 = 1_000;
const FINISH_REASON: &str = "the service has finished";

impl ServiceRecord {
    /// Returns the `dropped_epoch` that gateways relay to the holder, if it may not know of it.
    pub fn get_relayed_drop(&self) -> Option<Epoch> {
        let Replication { gated_ids, dropped_epoch, .. } = &*self.replication;
        gated_ids.iter().any(|&id| self.is_holder(id)).then_some(*dropped_epoch)
    }

    /// Returns whether the replica stays until the output of a finished service has drained. A
    /// holder of release 0.3.0 does not checkpoint its finish.
    fn is_finish_replicated(&self) -> bool {
        self.spec.replicas > 0
            && !self.is_deleted
            && self.replication.is_in_sync()
            && self.get_holder().is_some_and(|holder| holder.can_checkpoint_in_move.is_some())
    }

    pub(super) fn launch_replica(&mut self, host: &str, cluster: &mut Cluster) -> Option<()> {
        self.get_holder().filter(|holder| holder.host != host && self.needs_replica())?;
        let placement = self.add_instance(Location::Host(host), AddressPolicy::Random, cluster)?;
        self.replication.replica =
            Some(ReplicaRecord::new(placement, ReplicaState::Starting, cluster));
        self.replication.waiting_for = None;
        Some(())
    }

    /// Records that the replica of `epoch` has left the state `previous`.
    pub(in crate::service) fn advance_replica(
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

    /// Returns the target of the move that is ready, and not yet granted.
    pub fn get_ungranted_target(&self) -> Option<Placement> {
        let target = self.get_active_move()?.target().filter(|_| self.route.pending.is_none())?;
        let instance = self.get_instance(target.instance_id)?;
        let is_assigned = instance.get_address(target.epoch)?.state == AddressState::Assigned;
        (instance.pid.is_some() && is_assigned).then_some(target)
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
    pub(in crate::service) fn fail_replica(
        &mut self,
        reason: String,
        cluster: &Cluster,
    ) -> Option<()> {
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

    /// Remembers the program of the target of `epoch`, if `reason` says that its restore has failed.
    pub(in crate::service) fn record_restore_failure(
        &mut self,
        epoch: Epoch,
        reason: &str,
        cluster: &Cluster,
    ) {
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
        let is_incompatible = self.replication.incompatible_digest == Some(digest)
            && digest != self.revisions.running.program_digest;
        let reason = match is_incompatible {
            true => "its program has failed to restore the state",
            false => {
                self.has_failed_replica(cluster).then_some("its program has failed a trial")?
            }
        };
        match self.replication.is_in_sync() {
            true => self.release_replica(cluster),
            false => self.fail_replica(reason.to_owned(), cluster)?,
        }
        Some(())
    }

    pub(in crate::service) fn end_replication(&mut self) {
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

    pub(in crate::service) fn advance_replication(&mut self, cluster: &mut Cluster) {
        if self.recovery.is_finished && self.is_finish_replicated() && cluster.is_version_4() {
            self.abort_moves_after_finish(cluster);
        }
        self.drop_incompatible_replica(cluster);
        if !self.is_replicated() && !self.is_finish_replicated() {
            self.drop_replica();
        }
        self.abandon_unprotected_attempt(cluster);
        if !self.is_replicated() || self.get_active_move().is_none() {
            self.drop_next_replica();
        }
        let query = self.replication.get_query();
        if query.is_some_and(|it| it.is_promotion_requested && it.has_replica_answered)
            && !self.replication.is_query_deferred()
        {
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
