//! Failover: the promotion of a replica, and the retirement of the holder that it replaces.

use splice_api::{Directive, ExitCause, Failover};
use splice_proto::{
    id::{InstanceId, MapVersion},
    route::Placement,
};

use crate::{
    service::{MoveRecord, ServiceRecord, moves::AttemptFailure},
    state::Cluster,
};

/// A second exit of the holder within this time is a takeover, which discards poison input.
const REPEATED_EXIT_PERIOD_MS: u64 = 60_000;
/// A kill of the holder counts as its own exit only if it ends a series of this length, in which
/// each follows the previous one within [`KILL_SERIES_GAP_MS`], as when input exhausts the memory.
const MAX_KILL_SERIES_LENGTH: u32 = 10;
const KILL_SERIES_GAP_MS: u64 = 2_000;
const FAILOVER_REASON: &str = "the service failed over";

impl ServiceRecord {
    /// Replaces a holder whose own process has exited, unless the last one did so too. An exit after
    /// SIGTERM does not count.
    pub(in crate::service) fn fail_over_after_exit(
        &mut self,
        cause: ExitCause,
        reason: &str,
        cluster: &mut Cluster,
    ) -> Option<()> {
        let now_ms = cluster.time_ms;
        // The move after a SIGTERM is missing between its abort and the holder's next request.
        let is_terminated = self.get_terminating_move().is_some() || cause == ExitCause::Terminated;
        if cluster.is_version_4() && is_terminated {
            self.promote_replica(reason, cluster)?;
            self.fail_open_trial(reason, cluster);
            return Some(());
        }
        if cluster.is_version_4() && cause == ExitCause::Killed {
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
            silence_us: None,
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
    pub(in crate::service) fn finish_failover(&mut self, cluster: &mut Cluster) {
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
    pub(in crate::service) fn confirm_promotion(&mut self, version: MapVersion) {
        if self.replication.promotion_version.take_if(|it| *it == version).is_none() {
            return;
        }
        for instance in &mut self.instances {
            instance.may_be_active &= instance.directive != Directive::Stop
                || self.replication.deposed_id == Some(instance.id());
        }
    }
}
