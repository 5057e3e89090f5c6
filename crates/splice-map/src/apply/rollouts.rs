//! Rollouts and rollbacks: the operations whose moves name the revision of their target.

use splice_api::{
    ApiError, ErrorCode, MoveRequest, OperationId, OperationKind, OperationPlan, RollbackRequest,
    RolloutRequest, RolloutStatus, Selection,
};

use super::{
    check_range,
    operations::{MAX_PERIOD_MS, OperationOptions},
};
use crate::{
    Reply, RouteMap,
    service::{Deployment, MoveGoal, ServiceRecord},
    state::OperationWatch,
};

impl RouteMap {
    /// Returns the pending revisions and the latest rollout of the selected services.
    pub fn get_rollout_status(&self, selection: &Selection) -> Result<RolloutStatus, ApiError> {
        self.check_selection(selection)?;
        let services = self.select_services(selection);
        let get_operation = |id: Option<OperationId>| self.get_operation(id?).ok();
        let operation =
            get_operation(services.iter().filter_map(|it| it.revisions.rollout_id).max());
        let pending = services.iter().filter(|it| it.revisions.get_pending_index().is_some());
        let mut pending_services: Vec<_> = pending.map(|it| it.spec.name.clone()).collect();
        pending_services.sort_unstable();
        Ok(RolloutStatus {
            rollback: get_operation(operation.as_ref().and_then(|found| found.rollback_id)),
            operation,
            service_count: services.len() as u32,
            pending_services,
        })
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
        let requests = self.build_requests(&request.selection, |service| {
            let can_move = service.has_agent() && (force || service.get_move_refusal().is_none());
            let goal = match service.revisions.get_pending_index() {
                Some(index) => MoveGoal::Deploy(index),
                None if !has_pending && can_move => MoveGoal::ReplaceProgram,
                None => return None,
            };
            Some((MoveRequest { force, ..MoveRequest::default() }, goal))
        });
        let plan = self.start_operation(requests, &options);
        self.update_planned_services(&plan, |service, version| {
            if let Some(revision_index) = service.revisions.get_pending_index() {
                let trial = service.get_open_trial();
                let previous = trial.map_or(service.revisions.running, |trial| trial.previous);
                service.revisions.last_deployment =
                    Some(Deployment { version, previous, revision_index });
            }
        });
        Ok(Reply::Plan(plan))
    }

    pub(super) fn start_rollback(&mut self, request: &RollbackRequest) -> Result<Reply, ApiError> {
        let options = OperationOptions::new(OperationKind::Rollback, request.dry_run)
            .with_pacing(0, request.max_concurrent_moves)?;
        self.check_selection(&request.selection)?;
        let deployments = self.list_reversible_deployments(&request.selection);
        if deployments.is_empty() {
            let message =
                format!("found no deployment of a revision to undo among {}", request.selection);
            return Err(ApiError::new(ErrorCode::Refused, message));
        }
        for (name, deployment) in deployments.iter().filter(|_| !request.dry_run) {
            self.update_definition(self.index.names[name], |service, cluster| {
                service.revert_definition(cluster);
                let mut moves = service.moves.iter();
                if let Some(record) =
                    moves.find(|it| it.status.operation_id == Some(deployment.version))
                {
                    service.cancel_move(record.id(), cluster);
                }
            });
        }
        let plan = self.restore_previous_builds(deployments, request.force, &options);
        self.update_planned_services(&plan, |_, _| {});
        Ok(Reply::Plan(plan))
    }

    /// Moves the services of a halted rollout back. Their new revision stays pending.
    pub(super) fn roll_back_halted_rollout(&mut self, id: OperationId) -> Option<()> {
        let force = self.cluster.watches.get(&id).filter(|watch| watch.should_roll_back)?.force;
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

    fn list_reversible_deployments(&self, selection: &Selection) -> Vec<(String, Deployment)> {
        let deployments = (self.select_services(selection).into_iter())
            .filter_map(|service| Some((service, service.revisions.last_deployment?)));
        let latest_version = deployments.clone().map(|(_, deployment)| deployment.version).max();
        let required_version = latest_version.filter(|_| *selection == Selection::default());
        deployments
            .filter(|(ServiceRecord { revisions, .. }, deployment)| {
                required_version.is_none_or(|version| version == deployment.version)
                    && [revisions.running.revision_index, revisions.latest_index]
                        .contains(&deployment.revision_index)
            })
            .map(|(service, deployment)| (service.spec.name.clone(), deployment))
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
        self.start_operation(requests.collect(), options)
    }

    /// Makes `plan` the last rollout of each of its services, and passes them to `update`.
    fn update_planned_services(
        &mut self,
        plan: &OperationPlan,
        update: impl Fn(&mut ServiceRecord, OperationId),
    ) {
        let Some(id) = plan.operation_id else { return };
        for planned in &plan.moves {
            self.update_service(self.index.names[&planned.service], |service, _| {
                service.revisions.rollout_id = Some(id);
                update(service, id);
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
