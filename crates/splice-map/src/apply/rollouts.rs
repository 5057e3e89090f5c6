//! Rollouts and rollbacks: the operations whose moves name the revision of their target.

use std::collections::BTreeSet;

use splice_api::{
    ApiError, ErrorCode, MoveRequest, OperationId, OperationKind, OperationPlan, RollbackRequest,
    RolloutRequest, RolloutStatus, Selection, ServiceRevision,
};

use super::{
    check_range,
    operations::{MAX_PERIOD_MS, OperationOptions},
};
use crate::{
    Reply, RouteMap,
    service::{Deployment, MoveGoal, Revisions, ServiceRecord},
    state::{Cluster, OperationWatch},
};

impl RouteMap {
    /// Returns the pending revisions and the latest rollout of the selected services.
    pub fn get_rollout_status(&self, selection: &Selection) -> Result<RolloutStatus, ApiError> {
        self.check_selection(selection)?;
        let services = self.select_services(selection);
        let get_operation = |id: Option<OperationId>| self.get_operation(id?).ok();
        let operation =
            get_operation(services.iter().filter_map(|it| it.revisions.rollout_id).max());
        let list_names = |predicate: fn(&Revisions) -> bool| {
            let matches = services.iter().filter(|service| predicate(&service.revisions));
            Vec::from_iter(matches.map(|it| it.spec.name.clone()).collect::<BTreeSet<_>>())
        };
        Ok(RolloutStatus {
            rollback: get_operation(operation.as_ref().and_then(|found| found.rollback_id)),
            operation,
            service_count: services.len() as u32,
            pending_services: list_names(|revisions| revisions.get_pending_index().is_some()),
            failed_services: list_names(Revisions::has_failed_pending),
        })
    }

    /// Returns the revisions of the service `name` that are in use, or that a rollback can restore.
    pub fn list_revisions(&self, name: &str) -> Result<Vec<ServiceRevision>, ApiError> {
        self.cluster.check_adoption_finished(ErrorCode::Unavailable)?;
        self.find_service(name).map(ServiceRecord::list_revisions)
    }

    pub(super) fn start_rollout(&mut self, request: &RolloutRequest) -> Result<Reply, ApiError> {
        let RolloutRequest { canary_count, min_healthy_ms, force, .. } = *request;
        check_range("canary_count", canary_count.unwrap_or(1), 1..=u32::MAX)?;
        check_range("min_healthy_ms", min_healthy_ms.unwrap_or(0), 0..=MAX_PERIOD_MS)?;
        let mut options = OperationOptions::new(OperationKind::Rollout, request.dry_run)
            .with_pacing(0, request.max_concurrent_moves)?;
        let should_roll_back = !request.skip_rollback;
        options.watch = OperationWatch {
            canary_count,
            min_healthy_ms,
            should_roll_back,
            force,
            ..options.watch
        };
        self.check_selection(&request.selection)?;
        let services = self.select_services(&request.selection);
        services.iter().try_for_each(|service| check_no_rollout(service))?;
        let has_pending = services.iter().any(|it| it.revisions.get_pending_index().is_some());
        // A rollout of other changes must not bring a failed revision along.
        let should_skip_failed = request.selection.services.is_empty()
            && (services.iter().map(|it| &it.revisions))
                .any(|it| it.get_pending_index().is_some() && !it.is_latest_failed);
        // Its target's agent finds out whether a service that needs `force` has to move at all.
        let can_compare = self.cluster.is_version_6();
        let requests = self.build_requests(&request.selection, |service| {
            let needs_force =
                service.get_move_refusal().is_some() || service.is_unmodified_server();
            let can_move = service.has_agent()
                && (force || !needs_force || can_compare && service.is_revision_known());
            let goal = match service.revisions.get_pending_index() {
                Some(_) if should_skip_failed && service.revisions.is_latest_failed => return None,
                Some(index) => MoveGoal::Deploy(index),
                None if !has_pending && can_move => MoveGoal::ReplaceProgram,
                None => return None,
            };
            Some((MoveRequest { force, ..MoveRequest::default() }, goal))
        });
        let plan = self.start_operation(requests, &options);
        self.update_planned_services(&plan, |service, version, cluster| {
            if let Some(revision_index) = service.revisions.get_pending_index() {
                let previous = service.get_undo_build(cluster);
                let deployment = Deployment { version, previous, revision_index };
                service.revisions.record_deployment(deployment, cluster);
                // Any other revision waits for the holder, and so for the canary.
                if cluster.is_version_4() && service.revisions.is_latest_failed {
                    service.deploy_unless_started(cluster);
                }
            }
        });
        Ok(Reply::Plan(plan))
    }

    pub(super) fn start_rollback(&mut self, request: &RollbackRequest) -> Result<Reply, ApiError> {
        let options = OperationOptions::new(OperationKind::Rollback, request.dry_run)
            .with_pacing(0, request.max_concurrent_moves)?;
        self.check_selection(&request.selection)?;
        let (selection, to_revision) = (&request.selection, request.to_revision);
        if to_revision.is_some() {
            self.select_services(selection).into_iter().try_for_each(check_no_rollout)?;
        }
        let deployments = self.list_reversible_deployments(selection, to_revision);
        if deployments.is_empty() {
            let message = match to_revision {
                Some(number) => format!("revision {number} is in no history among {selection}"),
                None => format!("found no deployment of a revision to undo among {selection}"),
            };
            return Err(ApiError::new(ErrorCode::Refused, message));
        }
        if *selection == Selection::default() && to_revision.is_none() {
            let version = deployments[0].1.version;
            self.check_latest_deployment(version)?;
            if !request.dry_run {
                self.cluster.history.irreversible_deployments.remove(&version);
            }
        }
        for (name, deployment) in deployments.iter().filter(|_| !request.dry_run) {
            self.update_definition(self.index.names[name], |service, cluster| {
                // An update after the deployment stays, unless the operator names a revision.
                if to_revision.is_some()
                    || deployment.revision_index == service.revisions.latest_index
                {
                    service.revert_definition(deployment.previous.revision_index, cluster);
                }
                service.revisions.rewind_history(*deployment);
                let mut moves = service.moves.iter();
                if let Some(record) =
                    moves.find(|it| it.status.operation_id == Some(deployment.version))
                {
                    service.cancel_move(record.id(), cluster);
                }
            });
        }
        let plan = self.restore_previous_builds(deployments, request.force, &options);
        self.update_planned_services(&plan, |_, _, _| {});
        Ok(Reply::Plan(plan))
    }

    /// Moves the services of a halted rollout back. Their new revision stays pending.
    ///
    /// No operator has accepted a loss for these moves, so they are not forced. A service that only a
    /// takeover could replace keeps serving, and counts as a failure of the rollback.
    pub(super) fn roll_back_halted_rollout(&mut self, id: OperationId) -> Option<()> {
        let watch = self.cluster.get_watch(id).filter(|watch| watch.should_roll_back)?;
        let force = watch.force && !self.cluster.is_version_6();
        let deployments: Vec<_> = (self.select_services(&Selection::default()).into_iter())
            .filter_map(|service| Some((service, service.revisions.last_deployment?)))
            .filter(|(service, deployment)| {
                let has_revision = |index| index == deployment.revision_index;
                deployment.version == id
                    && (has_revision(service.revisions.running.revision_index)
                        || service
                            .get_successor()
                            .is_some_and(|it| has_revision(it.build.revision_index)))
            })
            .map(|(service, deployment)| (service.spec.name.clone(), deployment))
            .collect();
        if deployments.is_empty() {
            return None;
        }
        // A version is the id of one operation, and one proposal may halt several.
        if self.cluster.operations.contains_key(&self.version()) {
            self.cluster.version.0 += 1;
        }
        let options = OperationOptions::new(OperationKind::Rollback, false);
        let plan = self.restore_previous_builds(deployments, force, &options);
        self.cluster.operations.get_mut(&id)?.rollback_id = plan.operation_id;
        Some(())
    }

    /// Fails if a deployment that cannot be undone is later than the one of `version`.
    fn check_latest_deployment(&self, version: OperationId) -> Result<(), ApiError> {
        let unfinished = (self.iter_unfinished_moves())
            .filter(|it| it.goal == MoveGoal::ReplaceProgram && self.cluster.is_version_4())
            .filter_map(|it| it.status.operation_id.filter(|_| it.status.outcome.is_none()));
        let message = match (unfinished.max(), self.cluster.history.irreversible_deployments.last())
        {
            (Some(id), _) if id > version => format!(
                "operation {id} deploys a replaced program, which no undo can bring back: cancel it"
            ),
            (_, Some(&latest)) if latest > version => {
                "the latest deployment replaced a program, its services were deleted, or a restored \
                 backup lacks its revisions: select the services to undo an earlier one"
                    .to_owned()
            }
            _ => return Ok(()),
        };
        Err(ApiError::new(ErrorCode::Refused, message))
    }

    fn list_reversible_deployments(
        &self,
        selection: &Selection,
        to_revision: Option<u32>,
    ) -> Vec<(String, Deployment)> {
        let services = self.select_services(selection);
        let find_deployment =
            |it: &ServiceRecord| it.find_reversible_deployment(to_revision, &self.cluster);
        let candidates = services.iter().filter_map(|service| match self.cluster.is_version_3() {
            true => find_deployment(service),
            false => service.revisions.last_deployment,
        });
        let latest_version = candidates.map(|deployment| deployment.version).max();
        let required_version = latest_version.filter(|_| *selection == Selection::default());
        (services.iter())
            .filter_map(|service| Some((service.spec.name.clone(), find_deployment(service)?)))
            .filter(|(_, it)| required_version.is_none_or(|version| version == it.version))
            .collect()
    }

    fn restore_previous_builds(
        &mut self,
        deployments: Vec<(String, Deployment)>,
        force: bool,
        options: &OperationOptions,
    ) -> OperationPlan {
        let requests = deployments.into_iter().map(|(service, deployment)| {
            let request = MoveRequest { service, force, ..MoveRequest::default() };
            (request, MoveGoal::Restore(deployment.previous))
        });
        let plan = self.start_operation(requests.collect(), options);
        let is_applied = plan.operation_id.is_some() && self.cluster.is_version_4();
        for planned in plan.moves.iter().filter(|_| is_applied) {
            self.update_service(self.index.names[&planned.service], |service, _| {
                service.roll_back_unless_started();
            });
        }
        plan
    }

    /// Makes `plan` the last rollout of each of its services, and passes them to `update`.
    fn update_planned_services(
        &mut self,
        plan: &OperationPlan,
        update: impl Fn(&mut ServiceRecord, OperationId, &Cluster),
    ) {
        let Some(id) = plan.operation_id else { return };
        for planned in &plan.moves {
            self.update_service(self.index.names[&planned.service], |service, cluster| {
                service.revisions.rollout_id = Some(id);
                update(service, id, cluster);
            });
        }
    }
}

fn check_no_rollout(service: &ServiceRecord) -> Result<(), ApiError> {
    let unfinished = service.moves.iter().find(|record| {
        record.status.outcome.is_none()
            && !matches!(record.goal, MoveGoal::KeepRunning | MoveGoal::UseLatest)
    });
    let Some(id) = unfinished.and_then(|record| record.status.operation_id) else { return Ok(()) };
    let name = &service.spec.name;
    let message = format!("operation {id} is deploying service {name}: wait for it, or cancel it");
    Err(ApiError::new(ErrorCode::Refused, message))
}
