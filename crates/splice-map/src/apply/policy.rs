//! The recurring reshuffle. It never changes what a service runs.

use std::collections::{BTreeMap, BTreeSet};

use splice_api::{
    ApiError, ErrorCode, MoveMode, MoveRequest, OperationId, OperationKind, PolicyStatus,
    PolicyUpdate, ReshufflePolicy,
};
use splice_proto::id::ServiceId;

use super::{
    check_range, check_version,
    operations::{MAX_PERIOD_MS, OperationOptions},
    selection::matches_filters,
};
use crate::{
    Reply, RouteMap, Topic,
    service::{MoveGoal, MoveRecord, MoveSchedule, ServiceRecord},
};

const MIN_POLICY_INTERVAL_MS: u64 = 100;

impl RouteMap {
    pub(super) fn set_policy(&mut self, update: PolicyUpdate) -> Result<Reply, ApiError> {
        check_version(update.expected_version, self.cluster.policy.version)?;
        if let Some(policy) = update.policy.as_ref().filter(|_| !self.cluster.is_version_1()) {
            self.check_policy_effect(policy)?;
        }
        self.replace_policy(update.policy)?;
        Ok(Reply::Policy(self.get_policy()))
    }

    pub(super) fn replace_policy(
        &mut self,
        policy: Option<ReshufflePolicy>,
    ) -> Result<(), ApiError> {
        if let Some(policy) = &policy {
            check_range("interval_ms", policy.interval_ms, MIN_POLICY_INTERVAL_MS..=MAX_PERIOD_MS)?;
            // A restored policy may name a service that was deleted while it was in force.
            if !self.cluster.is_version_4() {
                self.check_selected_names(&policy.selection)?;
            }
        }
        let rounds = self.get_unfinished_rounds();
        self.cancel_moves(|record| is_queued_in(record, &rounds));
        self.services.values_mut().for_each(|service| service.policy_due_at_ms = None);
        self.cluster.policy = PolicyStatus {
            next_round_at_ms: policy.as_ref().map(|_| self.cluster.time_ms),
            policy,
            version: self.version(),
            operation_id: None,
            halt_reason: None,
        };
        Ok(())
    }

    /// Queues one move for each selected service that has none left from an earlier round. A
    /// service that must not get a new process is readdressed.
    pub(super) fn start_policy_round(&mut self, due_at_ms: u64) {
        let PolicyStatus { policy, next_round_at_ms, .. } = self.get_policy();
        let Some(policy) = policy.filter(|_| next_round_at_ms == Some(due_at_ms)) else { return };
        let rounds = self.get_unfinished_rounds();
        let (now_ms, is_version_4) = (self.cluster.time_ms, self.cluster.is_version_4());
        // A round that starts late must not skip the services whose phase has just passed.
        let is_on_schedule = is_version_4 && now_ms < due_at_ms + policy.interval_ms;
        let start_ms = if is_on_schedule { due_at_ms } else { now_ms };
        // A move from the very end of the last round does not replace that of this one.
        let is_backlog = |record: &MoveRecord| {
            is_queued_in(record, &rounds)
                && (!is_version_4 || record.due_at_ms + policy.interval_ms / 2 < now_ms)
        };
        let modes: BTreeMap<_, _> = (self.select_services(&policy.selection).iter())
            .map(|it| (it.id(), self.choose_policy_mode(it, &policy)))
            .collect();
        let requests = self.build_requests(&policy.selection, |service| {
            let mode = modes[&service.id()].filter(|_| !service.moves.iter().any(is_backlog))?;
            Some((MoveRequest { mode, ..MoveRequest::default() }, MoveGoal::KeepRunning))
        });
        let mut options = OperationOptions::new(OperationKind::PolicyRound, false);
        options.spread_ms = policy.interval_ms;
        options.round_start_ms = is_version_4.then_some(start_ms);
        for (id, service) in self.services.iter_mut().filter(|_| is_version_4) {
            let due_at_ms = compute_phase_time_ms(*id, start_ms, policy.interval_ms);
            service.policy_due_at_ms =
                modes.contains_key(id).then(|| service.policy_due_at_ms.unwrap_or(due_at_ms));
        }
        self.cluster.policy.operation_id = self.start_operation(requests, &options).operation_id;
        self.cluster.policy.next_round_at_ms = Some(start_ms + policy.interval_ms);
    }

    /// Adds the changed services to the current round, if they were not selected at its start.
    pub(super) fn extend_policy_round(&mut self) {
        let cluster = &self.cluster;
        if cluster.policy.policy.is_none() || !cluster.is_version_4() || cluster.adoption.is_some()
        {
            return;
        }
        for index in 0..self.cluster.topics.len() {
            if let Topic::Service(service_id) = self.cluster.topics[index] {
                self.add_to_policy_round(service_id);
            }
        }
    }

    /// Does nothing if the service's phase has passed, because its next one is within one interval.
    fn add_to_policy_round(&mut self, service_id: ServiceId) -> Option<()> {
        let service = (self.services.get(&service_id))
            .filter(|it| it.policy_due_at_ms.is_none() && it.route.holder.is_some())?;
        let status = &self.cluster.policy;
        let (policy, operation_id) = (status.policy.as_ref()?, status.operation_id?);
        let start_ms = status.next_round_at_ms?.checked_sub(policy.interval_ms)?;
        let due_at_ms = compute_phase_time_ms(service_id, start_ms, policy.interval_ms);
        let delay_ms = due_at_ms.checked_sub(self.cluster.time_ms).filter(|&it| it > 0)?;
        let names = &policy.selection.services;
        let is_cancelled = (self.cluster.operations.get(&operation_id))
            .is_some_and(|round| round.finished_at_ms.is_some() && round.cancelled_count > 0);
        if is_cancelled
            || !matches_filters(service, &policy.selection)
            || !(names.is_empty() || names.contains(&service.spec.name))
            || service.moves.iter().any(|it| it.status.operation_id == Some(operation_id))
        {
            return None;
        }
        let mode = self.choose_policy_mode(service, policy)?;
        let request =
            MoveRequest { service: service.spec.name.clone(), mode, ..MoveRequest::default() };
        let can_move = self.check_move(&request, None).is_ok();
        self.update_service(service_id, |service, cluster| {
            service.policy_due_at_ms = Some(due_at_ms);
            let round = cluster.operations.get_mut(&operation_id).filter(|_| can_move)?;
            (round.total_count, round.finished_at_ms) = (round.total_count + 1, None);
            cluster.watches.entry(operation_id).or_default();
            let operation_id = Some(operation_id);
            let schedule = MoveSchedule { operation_id, delay_ms, ..MoveSchedule::default() };
            service.enqueue_move(request, schedule, cluster);
            Some(())
        })?
    }

    /// Returns `None` if a halted policy has no way to change the address of `service`.
    fn choose_policy_mode(
        &self,
        service: &ServiceRecord,
        policy: &ReshufflePolicy,
    ) -> Option<MoveMode> {
        let cluster = &self.cluster;
        let is_halted = cluster.policy.halt_reason.is_some();
        let should_stay = is_halted
            || cluster.hosts.len() == 1
            || (cluster.is_version_4() && !self.has_other_host(service, None))
            || service.get_move_refusal().is_some()
            || service.get_open_trial().is_some();
        let is_readdress = should_stay && service.has_agent() && !cluster.is_version_1();
        let mode = if is_readdress { MoveMode::Readdress } else { policy.mode };
        (service.has_agent() || !is_halted).then_some(mode)
    }

    /// Refuses a policy that could change the address of none of the services that it selects.
    fn check_policy_effect(&self, policy: &ReshufflePolicy) -> Result<(), ApiError> {
        let ReshufflePolicy { mode, selection, .. } = policy;
        self.check_selection(selection)?;
        let services = self.select_services(selection);
        let is_external = !services.is_empty() && !services.iter().any(|it| it.has_agent());
        if *mode == MoveMode::Readdress && is_external {
            let message =
                format!("an orchestrator chooses the addresses of {selection}: use mode move");
            return Err(ApiError::new(ErrorCode::Refused, message));
        }
        Ok(())
    }

    fn get_unfinished_rounds(&self) -> BTreeSet<OperationId> {
        let operations = self.cluster.operations.values();
        operations
            .filter(|round| round.kind == OperationKind::PolicyRound)
            .filter_map(|round| round.finished_at_ms.is_none().then_some(round.operation_id))
            .collect()
    }
}

/// Returns when the service moves in the round that begins at `start_ms`. Its random id gives it
/// the same phase in every round, so that its moves are `interval_ms` apart.
pub(super) fn compute_phase_time_ms(service_id: ServiceId, start_ms: u64, interval_ms: u64) -> u64 {
    let phase_ms = (service_id.0 % u128::from(interval_ms)) as u64;
    start_ms + (phase_ms + interval_ms - start_ms % interval_ms) % interval_ms
}

fn is_queued_in(record: &MoveRecord, operations: &BTreeSet<OperationId>) -> bool {
    record.attempt.is_none()
        && record.status.operation_id.is_some_and(|id| operations.contains(&id))
}
