//! Recall: a move's source gets its service back from a target that is lost before it has had an effect.
//!
//! 1. The source reports that it retains its state. The grant stays pending, and control queries the target.
//! 2. Any answer completes the move. The target's exit or silence begins the recall instead: the route
//!    names the source in a new epoch, which makes each gateway close its links to the target.
//! 3. If every gateway then reports that it has accepted nothing from the target, the recall is
//!    confirmed, and only that lets the source resume. Otherwise the service is taken over.

use serde::{Deserialize, Serialize};
use splice_api::Directive;
use splice_proto::{
    id::{Epoch, InstanceId, MapVersion},
    route::Placement,
};

use super::{DepartureCause, InstanceRecord, ServiceRecord, moves::AttemptFailure};
use crate::state::Cluster;

/// Exists while the source of the pending grant has released, and keeps its frozen state.
#[derive(Serialize, Deserialize)]
pub(crate) enum Retention {
    TargetQueried,
    /// The route of `version` has fenced the target.
    Recalled {
        version: MapVersion,
        started_at_ms: u64,
        reason: String,
    },
}

impl ServiceRecord {
    /// Returns whether the source of the pending grant could resume after its release.
    pub fn may_retain_state(&self, cluster: &Cluster) -> bool {
        let Some((source, grant)) = self.get_holder().zip(self.route.pending) else { return false };
        // An image cannot resume beside files that its target has changed.
        let is_image = source.moves_as_image || source.adapter.is_some();
        let has_own_directory = self.has_agent()
            && self.get_revision(source.build.revision_index).working_directory.is_none()
            && (self.get_active_move().and_then(|record| record.status.target.as_ref()))
                .is_some_and(|target| target.host != source.host);
        cluster.is_version_6()
            && grant.target.instance_id != source.id()
            && self.replication.replica.is_none()
            && self.replication.next_replica.is_none()
            && (!is_image || has_own_directory)
    }

    pub fn is_recall_pending(&self) -> bool {
        matches!(self.recovery.retention, Some(Retention::Recalled { .. }))
    }

    /// Returns whether the holder has released, so that only its target can serve.
    pub fn is_retaining_source_queried(&self) -> bool {
        matches!(self.recovery.retention, Some(Retention::TargetQueried))
    }

    /// Returns the instance that clients need: the holder, or the target to which it has released.
    pub fn get_serving_instance(&self) -> Option<&InstanceRecord> {
        if self.is_retaining_source_queried() { self.get_successor() } else { self.get_holder() }
    }

    /// Returns the version before which no gateway can have accepted anything from the target, unless
    /// a gateway has registered or left since. Its earlier process cannot be asked.
    pub fn get_recall_base_version(&self, cluster: &Cluster) -> Option<MapVersion> {
        let admitted_version = self.get_active_move()?.attempt.as_ref()?.admitted_version;
        let is_certain = cluster.get_group(self.spec.group_name()).roster_version
            < admitted_version
            && !self.recovery.is_unverified
            && !self.recovery.has_unknown_instances
            && !self.recovery.is_finished;
        is_certain.then_some(admitted_version)
    }

    pub(super) fn handle_retained_state(
        &mut self,
        instance_id: InstanceId,
        epoch: Epoch,
        cluster: &mut Cluster,
    ) {
        let is_source = self.is_holder(instance_id)
            && self.route.pending.is_some_and(|grant| grant.target.epoch == epoch);
        if !is_source || self.recovery.retention.is_some() {
            return;
        }
        if self.may_retain_state(cluster) && self.get_recall_base_version(cluster).is_some() {
            self.recovery.retention = Some(Retention::TargetQueried);
            self.recovery.holder_loss = Some("the target of a move was silent".to_owned());
        } else {
            self.complete_move(epoch, cluster);
        }
    }

    /// Completes the move of a retaining source. If its target is lost or fenced, that is a takeover.
    pub(super) fn end_retention(&mut self, cluster: &mut Cluster) {
        if let Some(grant) = self.route.pending.filter(|_| self.recovery.retention.is_some()) {
            self.complete_move(grant.target.epoch, cluster);
        }
    }

    /// Drops the move of a recall that came from a backup. The source runs if the lost cluster has
    /// confirmed that recall, and is otherwise taken over like any inactive holder.
    pub fn forget_recall(&mut self) {
        if self.is_recall_pending() {
            self.route.pending = None;
            self.moves.retain(|record| !record.is_active());
        }
    }

    /// Handles the loss of every instance that could serve.
    pub(super) fn recall_or_take_over(&mut self, reason: String, cluster: &mut Cluster) {
        if self.recovery.retention.is_none() {
            return self.take_over(reason, cluster);
        }
        // It may be active until the gateways have fenced it.
        if let Some(id) = self.get_successor().map(InstanceRecord::id)
            && let Some(target) = self.get_instance_mut(id)
        {
            target.directive = Directive::Stop;
        }
        if self.start_recall(reason, cluster).is_none() {
            self.end_retention(cluster);
        }
    }

    /// Ends the recall of `version`. `is_confirmed` says that every gateway has applied that version
    /// without having accepted anything from the target.
    pub fn finish_recall(
        &mut self,
        version: MapVersion,
        is_confirmed: bool,
        cluster: &mut Cluster,
    ) {
        let (Some(Retention::Recalled { version: open_version, reason, .. }), Some(grant)) =
            (&self.recovery.retention, self.route.pending)
        else {
            return;
        };
        if *open_version != version {
            return;
        }
        if !is_confirmed || self.get_recall_base_version(cluster).is_none() {
            return self.end_retention(cluster);
        }
        let description =
            format!("return service {} to the source of its move: {reason}", self.spec.name);
        let failure = AttemptFailure::from_reason(reason.clone());
        cluster.record_audit("scheduler", description);
        (self.recovery.retention, self.recovery.recalled_epoch) = (None, self.holder_epoch);
        // The target may have stored its epoch as a fencing token, and only an activation replaces that.
        let is_last_move = self.get_active_move().is_some_and(|record| record.departure.is_some());
        let has_hooks = self.get_holder().is_some_and(|source| !source.moves_as_image);
        self.abort_grant(grant.target.epoch, failure, cluster);
        if has_hooks && !is_last_move {
            self.ensure_move_requested(DepartureCause::Replacement, None, cluster);
        }
    }

    fn start_recall(&mut self, reason: String, cluster: &Cluster) -> Option<()> {
        self.get_recall_base_version(cluster).filter(|_| self.is_retaining_source_queried())?;
        let (source, epoch) = (self.route.holder?, Epoch(self.last_epoch.0 + 1));
        let attempt = self.get_active_move()?.attempt.as_ref()?;
        let reason = attempt.target_failure.clone().unwrap_or(reason);
        self.get_instance_mut(source.instance_id)?.add_address_alias(epoch, source.epoch)?;
        self.route.holder = Some(Placement { epoch, ..source });
        (self.holder_epoch, self.last_epoch) = (epoch, epoch);
        let recovery = &mut self.recovery;
        (recovery.holder_loss, recovery.query, recovery.holder_fault) = (None, None, None);
        let (version, started_at_ms) = (cluster.version, cluster.time_ms);
        recovery.retention = Some(Retention::Recalled { version, started_at_ms, reason });
        Some(())
    }
}
