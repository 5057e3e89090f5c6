//! A forced move that cannot carry the state is a takeover, whose first instance starts early.
//!
//! The target is launched for the next generation, and is never granted a move. The holder serves
//! until the target is ready, so a program that does not start costs nothing. Then the generation is
//! fenced as in any takeover, and the target becomes the holder once that fence is confirmed.

use serde::{Deserialize, Serialize};
use splice_api::{AbortDetails, Directive, MISSING_IMAGE_SUPPORT, MoveOutcome, MovePhase};
use splice_proto::{
    id::{Epoch, Generation, InstanceId},
    route::Placement,
};

use super::{
    DEFAULT_MAX_ATTEMPTS, DepartureCause, MoveRecord, ServiceRecord, moves::AttemptFailure,
    refusals::TargetRefusal,
};
use crate::state::{Cluster, LossKind};

/// Marks the target of a forced move that starts empty.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ForcedTakeover {
    pub generation: Generation,
    /// Why the state cannot move.
    cause: String,
}

/// A source's answer to a forced attempt: only a takeover can replace it.
#[derive(Serialize, Deserialize)]
pub(crate) struct TakeoverRequest {
    pub source_id: InstanceId,
    pub cause: String,
}

impl ServiceRecord {
    /// Returns the takeover that the next attempt of `record` must be, if any.
    pub fn plan_forced_takeover(
        &self,
        record: &MoveRecord,
        cluster: &Cluster,
    ) -> Option<ForcedTakeover> {
        // A refusal that only a restore has caused says nothing about the state.
        let permanent = self.get_move_refusal().filter(|_| self.is_revision_known());
        let permanent = permanent.or(self.get_deployment_refusal(record.goal));
        let requested = record.takeover_request.as_ref().filter(|it| self.is_holder(it.source_id));
        let cause = permanent.or(requested.map(|it| it.cause.as_str()))?;
        (record.request.force && cluster.is_version_5()).then(|| ForcedTakeover {
            generation: Generation(self.last_generation.0 + 1),
            cause: cause.to_owned(),
        })
    }

    /// Records the `details` of the granted attempt of `epoch`, before `failure` ends it. If they
    /// call for a takeover, that becomes the move's next attempt.
    pub(super) fn apply_abort_details(
        &mut self,
        epoch: Epoch,
        details: AbortDetails,
        failure: &mut AttemptFailure,
    ) -> Option<()> {
        let target = self.route.pending.filter(|grant| grant.target.epoch == epoch)?.target;
        let (source_id, cause) = (self.route.holder?.instance_id, failure.reason.clone());
        let build = self.plan_target_build(self.get_active_move()?);
        let is_same_build = build == self.revisions.running;
        if details.is_target_refusal && target.instance_id != source_id {
            let refusal =
                TargetRefusal { cause: cause.clone(), revision_index: build.revision_index };
            self.get_instance_mut(source_id)?.target_refusal = Some(refusal);
        }
        // The next target starts a program, so its agent checks that this is the running one.
        let lacks_image_support =
            details.is_target_refusal && cause.contains(MISSING_IMAGE_SUPPORT);
        // Declared state carries no files. Only a holder whose host stays can be replaced beside them.
        let record = self.get_active_move()?;
        let must_leave = self.is_leaving_host(record)
            && record.departure.is_none_or(|it| it.cause == DepartureCause::Shutdown);
        let has_fallback = is_same_build
            && self.allows_rollouts()
            && !(must_leave && self.would_abandon_files(record));
        let record = self.find_move_by_epoch(epoch)?;
        record.status.reset_connection_count += details.reset_connection_count;
        // Declared state loses less than a takeover, or than the holder's exit.
        if details.permits_takeover
            && has_fallback
            && (lacks_image_support || record.request.force || record.departure.is_some())
            && !std::mem::replace(&mut record.uses_declared_state, true)
        {
            failure.is_retryable = true;
            let max_attempts = record.status.attempt_count + DEFAULT_MAX_ATTEMPTS;
            record.request.max_attempts = record.request.max_attempts.max(Some(max_attempts));
            return Some(());
        }
        // A holder that is about to stop may still become movable before its deadline.
        if details.permits_takeover && record.request.force && record.departure.is_none() {
            failure.is_retryable = true;
            // Another host may accept what this target has refused.
            if !(details.is_target_refusal && is_same_build && record.has_attempts_left()) {
                record.takeover_request = Some(TakeoverRequest { source_id, cause });
                record.request.max_attempts =
                    Some(record.status.attempt_count + DEFAULT_MAX_ATTEMPTS);
            }
        }
        Some(())
    }

    /// Fences the holder in favor of the ready `target`. Returns `None` if that is an ordinary target.
    pub(super) fn commit_forced_takeover(
        &mut self,
        target: Placement,
        cluster: &mut Cluster,
    ) -> Option<()> {
        let instance = self.get_instance(target.instance_id)?;
        let ForcedTakeover { generation, mut cause } =
            instance.takeover.clone().filter(|_| !self.is_holder(target.instance_id))?;
        let (build, source) = (instance.build, self.route.holder?);
        let is_source_unchanged = self.get_active_move()?.attempt.as_ref()?.source == source;
        if generation.0 != self.last_generation.0 + 1
            || !is_source_unchanged
            || self.recovery.is_finished
        {
            let reason = "the holder has changed or finished".to_owned();
            return self.abandon_attempt(target.epoch, reason, cluster).or(Some(()));
        }
        if self.is_leaving_host(self.get_active_move()?) {
            if let Some(host) = self.files.get_required_host() {
                cause += &format!("; its files stay behind on host {host}");
            }
            self.files.discard_files();
        }
        self.record_activation(build, cluster);
        let described_target = self.describe_placement(target);
        let status = &mut self.find_move_by_epoch(target.epoch)?.status;
        (status.phase, status.outcome) = (MovePhase::Retiring, Some(MoveOutcome::Completed));
        (status.committed_version, status.committed_at_ms) =
            (Some(cluster.version), Some(cluster.time_ms));
        (status.target, status.is_state_lost) = (described_target, true);
        let reason = format!("the forced move {} discards the state: {cause}", status.move_id);
        (status.reason, status.is_service_fault) = (Some(cause), false);
        self.previous_holder = status.source.clone();
        self.record_state_loss(LossKind::ForcedTakeover, &reason, cluster);
        self.fence_generation(&reason, cluster);
        // Its agent then sets its files aside, as after any move, unless the next holder needs them.
        let needs_files = self.files.get_current().is_some_and(|copy| copy.is_state);
        if let Some(source) = self.get_instance_mut(source.instance_id).filter(|_| !needs_files) {
            source.directive = Directive::Retire;
        }
        let instance = self.get_instance_mut(target.instance_id)?;
        (instance.directive, instance.may_be_active) = (Directive::Run, false);
        Some(())
    }

    /// Commits a forced takeover before its target has a process, if that would open the holder's
    /// files. Even a start may write to them, and it would miss the holder's final save.
    pub fn commit_untested_takeover(&mut self, cluster: &mut Cluster) -> Option<()> {
        let target = self.get_successor().filter(|it| {
            it.takeover.is_some() && self.has_external_files(it.build.revision_index)
        })?;
        let placement = target.first_placement;
        let host = self.is_leaving_host(self.get_active_move()?).then(|| target.host.clone());
        self.commit_forced_takeover(placement, cluster)?;
        if self.route.holder.is_none() {
            self.spec.host = host;
            self.relaunch_takeover();
        }
        Some(())
    }

    /// Makes the target of a committed forced takeover the holder. The fence must be confirmed.
    pub(super) fn activate_forced_takeover(&mut self, cluster: &Cluster) {
        if let Some(target) = self.get_successor().filter(|_| self.route.holder.is_none())
            && target.takeover.is_some()
        {
            let placement = target.first_placement;
            if self.can_take_over_without_files(cluster) {
                self.start_generation(placement, cluster);
            }
        }
    }
}
