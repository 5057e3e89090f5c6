//! Keeps untried builds within their operation's batch, and acts on the results of their trials.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use splice_api::{Directive, MoveOutcome, OperationId, OperationKind};
use splice_proto::id::{Epoch, InstanceId, MoveId, ServiceId};

use crate::{
    Decision, RouteMap,
    service::{Build, DepartureCause, MoveGoal, MoveRecord, ServiceRecord, TrialSubject},
    state::Cluster,
};

/// A decision about the targets of completed moves. The log stores the variants by position.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum WatchStep {
    /// The holder of `epoch` has been healthy for its minimum time.
    PassTrial { service_id: ServiceId, epoch: Epoch },
    /// The holder of `epoch` hangs or fails its clients, although it has not exited.
    FailTrial { service_id: ServiceId, epoch: Epoch, reason: String },
    /// The operation has watched its last target for long enough.
    FinishOperation(OperationId),
    /// The builds of the finished operation have been watched for long enough.
    EndLateWatch(OperationId),
    /// The holder of `epoch` runs a tried build, but has failed its clients since its activation.
    FailActivation { service_id: ServiceId, epoch: Epoch, reason: String },
}

impl From<WatchStep> for Decision {
    fn from(step: WatchStep) -> Self {
        Self::Watch(step)
    }
}

/// What becomes of a move whose target must not start with the program files of its host.
enum Withdrawal {
    AwaitBatch,
    Readdress,
    Skip { reason: &'static str },
    RefuseFailedProgram,
    RefuseOtherProgram,
    RefuseTakeover { cause: String },
}

impl RouteMap {
    /// Returns how many further services the operation may test `subject` with, counting
    /// `service_id` as one of those.
    pub(crate) fn count_free_batch_slots(
        &self,
        (operation_id, subject): (OperationId, TrialSubject),
        service_id: ServiceId,
    ) -> usize {
        let Some(watch) = self.cluster.watches.get(&operation_id) else { return usize::MAX };
        let count_others =
            |batch: &BTreeSet<_>| batch.len() - usize::from(batch.contains(&service_id));
        let batch = self.index.trial_batches.get(&(operation_id, subject));
        watch.get_batch_size(subject).saturating_sub(batch.map_or(0, count_others))
    }

    pub(super) fn is_within_batch(
        &self,
        service: &ServiceRecord,
        record: &MoveRecord,
        build: Build,
    ) -> bool {
        record.status.operation_id.is_none_or(|id| {
            (service.list_trial_subjects(record, build).into_iter())
                .all(|subject| self.count_free_batch_slots((id, subject), service.id()) > 0)
        })
    }

    /// Lets an instance start with the program files that its agent found, or withdraws it.
    pub(super) fn record_program(
        &mut self,
        host: &str,
        instance_id: InstanceId,
        program_digest: u64,
    ) -> Option<()> {
        let (service, instance) = self.find_instance(instance_id).filter(|(service, it)| {
            service.has_agent()
                && it.host == host
                && it.directive == Directive::Run
                && it.pid.is_none()
        })?;
        let build = Build { program_digest, ..instance.build };
        let service_id = service.id();
        let is_forbidden = service.is_program_forbidden(instance, program_digest, &self.cluster);
        if is_forbidden {
            let withhold = |it: &mut ServiceRecord, cluster: &mut Cluster| {
                it.withhold_start(instance_id, cluster)
            };
            if self.update_service(service_id, withhold)?.is_some() {
                return Some(());
            }
        }
        let service = &self.services[&service_id];
        let is_target =
            !service.is_any_replica(instance_id) && !service.is_spare_target(instance_id);
        let attempt = (service.get_active_move().filter(|_| is_target)).map(|record| {
            (record.id(), self.choose_withdrawal(service, record, build, is_forbidden))
        });
        let will_start = !service.is_any_replica(instance_id)
            && matches!(attempt, None | Some((_, None | Some(Withdrawal::AwaitBatch))));
        let deployment =
            service.find_program_deployment(build, &self.cluster).filter(|_| will_start);
        self.update_service(service.id(), |service, cluster| {
            cluster.record_irreversible_deployment(deployment);
            service.get_instance_mut(instance_id)?.build = build;
            let (move_id, withdrawal) = attempt?;
            service.get_move_mut(move_id)?.reported_digest = Some(program_digest);
            match withdrawal {
                Some(withdrawal) => withdraw_target(service, move_id, withdrawal, host, cluster),
                None => service.commit_untested_takeover(cluster),
            }
        })?
    }

    pub(super) fn apply_watch_step(&mut self, step: WatchStep) {
        match step {
            WatchStep::PassTrial { service_id, epoch } => {
                self.update_holder(service_id, epoch, ServiceRecord::pass_trial);
            }
            WatchStep::FailTrial { service_id, epoch, reason } => {
                self.update_holder(service_id, epoch, |it, cluster| {
                    it.fail_trial(&reason, cluster)
                });
            }
            WatchStep::FailActivation { service_id, epoch, reason } => {
                self.update_holder(service_id, epoch, |service, cluster| {
                    service.fail_activation(&reason, cluster)
                });
            }
            WatchStep::FinishOperation(id) => {
                self.cluster.finish_operation(id);
                self.clear_failed_survivors(id);
            }
            WatchStep::EndLateWatch(id) => drop(self.cluster.late_watches.remove(&id)),
        }
    }

    /// Cancels the moves of the operations that this proposal has halted, and starts rollbacks.
    pub(super) fn stop_halted_operations(&mut self) {
        while let Some(id) = self.cluster.halted_operations.pop() {
            self.mark_failed_revisions(id);
            self.cancel_moves(|record| record.status.operation_id == Some(id));
            self.roll_back_halted_rollout(id);
            self.cluster.finish_unwatched_operation(id);
        }
        if std::mem::take(&mut self.cluster.program_failures.has_new_entry) {
            self.release_failed_replicas();
        }
    }

    /// Reconciles each service whose replica runs a program that has just failed for any service.
    fn release_failed_replicas(&mut self) {
        let services = self.services.values().filter(|it| it.has_failed_replica(&self.cluster));
        for service_id in services.map(|it| it.id()).collect::<Vec<_>>() {
            self.update_service(service_id, |_, _| {});
        }
    }

    fn update_holder(
        &mut self,
        service_id: ServiceId,
        epoch: Epoch,
        update: impl FnOnce(&mut ServiceRecord, &mut Cluster),
    ) {
        self.update_service(service_id, |service, cluster| {
            service.has_holder_epoch(epoch).then(|| update(service, cluster))
        });
    }

    /// Marks every revision that the halted operation has deployed, or was going to.
    fn mark_failed_revisions(&mut self, id: OperationId) {
        for service in self.services.values_mut() {
            let deployed = service.revisions.last_deployment.filter(|it| it.version == id);
            let planned = (service.moves.iter().find(|it| it.status.operation_id == Some(id)))
                .map(|record| service.plan_target_build(record).revision_index)
                .filter(|&index| index != service.revisions.running.revision_index);
            let is_rollback = self.cluster.operations[&id].kind == OperationKind::Rollback;
            if let Some(index) = deployed.map(|it| it.revision_index).or(planned)
                && !is_rollback
            {
                service.revisions.mark_failed(index, &self.cluster);
            }
        }
    }

    /// Accepts the revisions that a halted operation has left running, if the rollout `id` has
    /// succeeded with the same change.
    fn clear_failed_survivors(&mut self, id: OperationId) -> Option<()> {
        let operation = self.cluster.operations.get(&id)?;
        let watch = (self.cluster.late_watches.get(&id)).filter(|_| {
            operation.kind == OperationKind::Rollout
                && operation.has_succeeded()
                && self.cluster.is_version_4()
        })?;
        for service in self.services.values_mut() {
            if service.revisions.is_latest_failed
                && service.revisions.get_pending_index().is_none()
                && service.get_open_trial().is_none()
                && let Some(trial) = &mut service.trial
                && trial.subjects.iter().all(|it| watch.passed_trial_counts.contains_key(it))
            {
                (service.revisions.is_latest_failed, trial.operation_id) = (false, Some(id));
            }
        }
        Some(())
    }

    fn choose_withdrawal(
        &self,
        service: &ServiceRecord,
        record: &MoveRecord,
        build: Build,
        is_forbidden: bool,
    ) -> Option<Withdrawal> {
        let is_failed = is_forbidden
            || self.cluster.failed_programs.contains(&build.program_digest)
                && build.program_digest != service.revisions.running.program_digest
                && (matches!(record.goal, MoveGoal::KeepRunning | MoveGoal::UseLatest)
                    || record.goal == MoveGoal::ReplaceProgram
                        && record.status.operation_id.is_none())
                && (!record.request.force || self.cluster.is_version_4());
        if build == service.revisions.running && record.goal == MoveGoal::ReplaceProgram {
            return Some(Withdrawal::Skip { reason: "the service already runs this program" });
        }
        let Some(id) = record.status.operation_id else {
            // Before version 5, a holder that was about to end moved to any program.
            let can_refuse = is_forbidden
                || record.goal != MoveGoal::KeepRunning
                || record.has_cause(DepartureCause::Replacement);
            return (is_failed && can_refuse).then_some(Withdrawal::RefuseFailedProgram);
        };
        let operation = self.cluster.operations.get(&id)?;
        if build == service.revisions.running {
            None
        } else if operation.kind == OperationKind::Rebalance {
            Some(Withdrawal::Skip { reason: "the program on the target is not the running one" })
        } else if operation.kind == OperationKind::PolicyRound {
            Some(Withdrawal::Readdress)
        } else if is_failed {
            Some(Withdrawal::RefuseFailedProgram)
        } else if let Some(cause) = service.get_permanent_refusal(record.goal)
            && record.goal == MoveGoal::ReplaceProgram
            && !record.request.force
            && self.cluster.is_version_6()
        {
            Some(Withdrawal::RefuseTakeover { cause: cause.to_owned() })
        } else if service.is_unrequested_deployment(record, build) {
            Some(Withdrawal::RefuseOtherProgram)
        } else {
            // The scheduler chooses the canary, and it admitted this move as one of a tried build.
            let is_unexpected = self.cluster.is_version_3()
                && service
                    .list_trial_subjects(record, service.plan_target_build(record))
                    .is_empty()
                && !service.list_trial_subjects(record, build).is_empty();
            (is_unexpected || !self.is_within_batch(service, record, build))
                .then_some(Withdrawal::AwaitBatch)
        }
    }
}

fn withdraw_target(
    service: &mut ServiceRecord,
    move_id: MoveId,
    withdrawal: Withdrawal,
    host: &str,
    cluster: &mut Cluster,
) -> Option<()> {
    let record = service.requeue_move(move_id)?;
    match withdrawal {
        Withdrawal::AwaitBatch => {}
        Withdrawal::Readdress => {
            record
                .convert_to_readdress(format!("the program on host {host} is not the running one"));
        }
        Withdrawal::Skip { reason } => service.skip_move(move_id, reason, cluster)?,
        Withdrawal::RefuseOtherProgram => {
            let reason = format!(
                "the service cannot move as a process image, and the program on host {host} is not \
                 the running one: restore its files, deploy it with `rollout start`, or use force"
            );
            service.finish_move(move_id, MoveOutcome::Refused, Some(reason), cluster)?;
        }
        Withdrawal::RefuseTakeover { cause } => {
            let reason = format!("the program on host {host} is not the running one: {cause}");
            service.finish_move(move_id, MoveOutcome::Refused, Some(reason), cluster)?;
        }
        Withdrawal::RefuseFailedProgram => {
            let alternative = if cluster.is_version_4() { "" } else { " or force" };
            let reason = format!(
                "the program on host {host} has failed a trial: replace it, or deploy it with \
                 `rollout start`{alternative}"
            );
            service.finish_move(move_id, MoveOutcome::Refused, Some(reason), cluster)?;
        }
    }
    Some(())
}
