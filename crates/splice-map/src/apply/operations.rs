//! Requests for moves: single, batch, reshuffle, evacuation and the recurring policy.

use std::collections::BTreeSet;

use splice_api::{
    ApiError, ErrorCode, EvacuateRequest, MoveBatchRequest, MoveMode, MoveRequest, Operation,
    OperationId, OperationKind, OperationPlan, PlannedMove, PolicyStatus, PolicyUpdate,
    ReshuffleRequest, Selection,
};
use splice_proto::id::MoveId;

use super::{check_range, check_version};
use crate::{
    Reply, RouteMap,
    service::{MoveRecord, MoveSchedule, Position, ServiceRecord},
    state::count_failure,
};

const MAX_MOVES_PER_SERVICE: usize = 32;
const MAX_BATCH_SIZE: usize = 100_000;
const MAX_ATTEMPTS: u32 = 100;
const MAX_FINISHED_OPERATIONS: usize = 1_000;
const MIN_POLICY_INTERVAL_MS: u64 = 100;
const MAX_PERIOD_MS: u64 = 366 * 24 * 3_600_000;

/// The parameters that the moves of one operation share.
struct OperationOptions {
    kind: OperationKind,
    evacuated_host: Option<String>,
    spread_ms: u64,
    max_concurrent_moves: Option<u32>,
    dry_run: bool,
}

impl OperationOptions {
    fn new(kind: OperationKind, dry_run: bool) -> Self {
        Self { kind, evacuated_host: None, spread_ms: 0, max_concurrent_moves: None, dry_run }
    }

    fn with_pacing(self, spread_ms: u64, limit: Option<u32>) -> Result<Self, ApiError> {
        check_range("spread_ms", spread_ms, 0..=MAX_PERIOD_MS)?;
        check_range("max_concurrent_moves", limit.unwrap_or(1), 1..=u32::MAX)?;
        Ok(Self { spread_ms, max_concurrent_moves: limit, ..self })
    }
}

impl RouteMap {
    pub(super) fn request_move(&mut self, request: MoveRequest) -> Result<Reply, ApiError> {
        let move_id = self.enqueue_move(request, MoveSchedule::default())?;
        Ok(Reply::Move(Box::new(self.get_move(move_id)?)))
    }

    pub(super) fn request_batch(&mut self, batch: MoveBatchRequest) -> Result<Reply, ApiError> {
        check_range("the number of moves", batch.moves.len(), 0..=MAX_BATCH_SIZE)?;
        let options = OperationOptions::new(OperationKind::Batch, batch.dry_run);
        Ok(Reply::Plan(self.start_operation(batch.moves, &options)))
    }

    pub(super) fn request_reshuffle(
        &mut self,
        request: &ReshuffleRequest,
    ) -> Result<Reply, ApiError> {
        let options = OperationOptions::new(OperationKind::Reshuffle, request.dry_run)
            .with_pacing(request.spread_ms, request.max_concurrent_moves)?;
        self.check_selection(&request.selection)?;
        let ReshuffleRequest { mode, address, force, .. } = *request;
        let template = MoveRequest { mode, address, force, ..MoveRequest::default() };
        let requests = self.build_requests(&request.selection, &template, |_| true);
        Ok(Reply::Plan(self.start_operation(requests, &options)))
    }

    pub(super) fn evacuate_host(
        &mut self,
        host: String,
        request: &EvacuateRequest,
    ) -> Result<Reply, ApiError> {
        let EvacuateRequest { address, force, max_concurrent_moves, dry_run } = *request;
        let mut options = OperationOptions::new(OperationKind::Evacuation, dry_run)
            .with_pacing(0, max_concurrent_moves)?;
        let is_cordoned = self.cluster.get_host(&host)?.is_cordoned;
        self.cordon_host(&host, is_cordoned || !dry_run)?;
        options.evacuated_host = Some(host.clone());
        let selection = Selection { host: Some(host), ..Selection::default() };
        let template = MoveRequest { address, force, ..MoveRequest::default() };
        let requests = self.build_requests(&selection, &template, |_| true);
        Ok(Reply::Plan(self.start_operation(requests, &options)))
    }

    pub(super) fn cancel_move(&mut self, move_id: MoveId) -> Result<Reply, ApiError> {
        self.update_by_move(move_id, |service, cluster| service.cancel_move(move_id, cluster));
        Ok(Reply::Move(Box::new(self.get_move(move_id)?)))
    }

    pub(super) fn cancel_operation(&mut self, id: OperationId) -> Result<Reply, ApiError> {
        self.cancel_moves(|record| record.status.operation_id == Some(id));
        self.get_operation(id).map(Reply::Operation)
    }

    pub(super) fn set_policy(&mut self, update: PolicyUpdate) -> Result<Reply, ApiError> {
        check_version(update.expected_version, self.cluster.policy.version)?;
        if let Some(policy) = &update.policy {
            check_range("interval_ms", policy.interval_ms, MIN_POLICY_INTERVAL_MS..=MAX_PERIOD_MS)?;
            self.check_selection(&policy.selection)?;
        }
        let rounds = self.get_unfinished_rounds();
        self.cancel_moves(|record| is_queued_in(record, &rounds));
        self.cluster.policy = PolicyStatus {
            next_round_at_ms: update.policy.as_ref().map(|_| self.cluster.time_ms),
            policy: update.policy,
            version: self.version(),
            operation_id: None,
        };
        Ok(Reply::Policy(self.get_policy()))
    }

    /// Queues one move for each selected service that has none left from an earlier round.
    pub(super) fn start_policy_round(&mut self, due_at_ms: u64) {
        let PolicyStatus { policy, next_round_at_ms, .. } = self.get_policy();
        let Some(policy) = policy.filter(|_| next_round_at_ms == Some(due_at_ms)) else { return };
        let rounds = self.get_unfinished_rounds();
        let template = MoveRequest { mode: policy.mode, ..MoveRequest::default() };
        let requests = self.build_requests(&policy.selection, &template, |service| {
            !service.moves.iter().any(|record| is_queued_in(record, &rounds))
        });
        let mut options = OperationOptions::new(OperationKind::PolicyRound, false);
        options.spread_ms = policy.interval_ms;
        self.cluster.policy.operation_id = self.start_operation(requests, &options).operation_id;
        self.cluster.policy.next_round_at_ms = Some(self.cluster.time_ms + policy.interval_ms);
    }

    fn get_unfinished_rounds(&self) -> BTreeSet<OperationId> {
        let operations = self.cluster.operations.values();
        operations
            .filter(|round| round.kind == OperationKind::PolicyRound)
            .filter_map(|round| round.finished_at_ms.is_none().then_some(round.operation_id))
            .collect()
    }

    fn cancel_moves(&mut self, predicate: impl Fn(&MoveRecord) -> bool) {
        let matches = self.iter_unfinished_moves().filter(|record| predicate(record));
        for move_id in matches.map(MoveRecord::id).collect::<Vec<_>>() {
            self.update_by_move(move_id, |service, cluster| service.cancel_move(move_id, cluster));
        }
    }

    fn check_selection(&self, selection: &Selection) -> Result<(), ApiError> {
        selection.host.iter().try_for_each(|host| self.cluster.get_host(host).map(drop))?;
        selection.services.iter().try_for_each(|name| self.find_service(name).map(drop))
    }

    /// Returns a copy of `template` for each selected service, in random order.
    fn build_requests(
        &mut self,
        selection: &Selection,
        template: &MoveRequest,
        predicate: impl Fn(&ServiceRecord) -> bool,
    ) -> Vec<MoveRequest> {
        let names: BTreeSet<_> = selection.services.iter().collect();
        let is_selected = |service: &ServiceRecord| {
            let spec = &service.spec;
            !service.is_deleted
                && (names.is_empty() || names.contains(&spec.name))
                && selection.host.as_ref().is_none_or(|host| service.is_running_on(host))
                && selection.group.as_ref().is_none_or(|group| group == spec.group_name())
                && selection.labels.iter().all(|(key, value)| spec.labels.get(key) == Some(value))
        };
        let mut selected: Vec<_> = (self.services.values())
            .filter(|service| is_selected(service) && predicate(service))
            .map(|service| (self.cluster.random.draw_below(u64::MAX), service.spec.name.clone()))
            .collect();
        selected.sort_unstable();
        selected
            .into_iter()
            .map(|(_, service)| MoveRequest { service, ..template.clone() })
            .collect()
    }

    fn start_operation(
        &mut self,
        requests: Vec<MoveRequest>,
        options: &OperationOptions,
    ) -> OperationPlan {
        let move_count = requests.len() as u64;
        let moves: Vec<_> = (0..)
            .zip(requests)
            .map(|(index, request)| {
                self.plan_move(request, Position { index, move_count }, options)
            })
            .collect();
        if options.dry_run {
            return OperationPlan { operation_id: None, moves };
        }
        let (operation_id, now_ms) = (self.version(), self.cluster.time_ms);
        let mut operation = Operation {
            operation_id,
            kind: options.kind,
            host: options.evacuated_host.clone(),
            max_concurrent_moves: options.max_concurrent_moves,
            total_count: moves.len() as u32,
            completed_count: 0,
            failed_count: 0,
            cancelled_count: 0,
            failures: Vec::new(),
            started_at_ms: now_ms,
            finished_at_ms: moves.iter().all(|planned| planned.move_id.is_none()).then_some(now_ms),
        };
        for refused in moves.iter().filter(|planned| planned.move_id.is_none()) {
            count_failure(&mut operation, &refused.service, refused.refusal.as_deref());
        }
        self.prune_operations();
        self.cluster.operations.insert(operation_id, operation);
        OperationPlan { operation_id: Some(operation_id), moves }
    }

    /// Queues one move of an operation, or in a dry run only checks it.
    fn plan_move(
        &mut self,
        request: MoveRequest,
        position: Position,
        options: &OperationOptions,
    ) -> PlannedMove {
        let service = request.service.clone();
        let holder = self.find_service(&service).ok().and_then(ServiceRecord::get_holder);
        let source_host = holder.map(|holder| holder.host.clone());
        let result = if options.dry_run {
            self.check_move(&request).map(|_| None)
        } else {
            let schedule = MoveSchedule {
                operation_id: Some(self.version()),
                delay_ms: self.cluster.random.draw_below(options.spread_ms),
                position: if options.spread_ms == 0 { position } else { Position::default() },
                evacuated_host: options.evacuated_host.clone(),
            };
            self.enqueue_move(request, schedule).map(Some)
        };
        let (move_id, refusal) = match result {
            Ok(move_id) => (move_id, None),
            Err(error) => (None, Some(error.message)),
        };
        PlannedMove { service, source_host, move_id, refusal }
    }

    fn enqueue_move(
        &mut self,
        request: MoveRequest,
        schedule: MoveSchedule,
    ) -> Result<MoveId, ApiError> {
        let service_id = self.check_move(&request)?.id();
        let move_id = self.update_service(service_id, |service, cluster| {
            service.enqueue_move(request, schedule, cluster)
        });
        Ok(move_id.expect("check_move found the service"))
    }

    /// Refuses a move that waiting cannot make possible.
    fn check_move(&self, request: &MoveRequest) -> Result<&ServiceRecord, ApiError> {
        let name = &request.service;
        let service = self.find_service(name)?;
        check_version(request.expected_version, service.version)?;
        check_range("max_attempts", request.max_attempts.unwrap_or(1), 1..=MAX_ATTEMPTS)?;
        if request.mode == MoveMode::Move
            && !request.force
            && let Some(reason) =
                service.get_holder().and_then(|holder| holder.move_refusal.as_ref())
        {
            let message = format!("the move of service {name} is refused: {reason}");
            return Err(ApiError::new(ErrorCode::Refused, message));
        }
        let refusal = match (request.mode, &request.to) {
            _ if service.moves.len() >= MAX_MOVES_PER_SERVICE => {
                format!("service {name} already has {MAX_MOVES_PER_SERVICE} unfinished moves")
            }
            (MoveMode::Readdress, Some(host)) => format!("a readdress cannot go to host {host}"),
            (MoveMode::Readdress, _) | (_, Some(_)) if !service.has_agent() => {
                format!("an orchestrator chooses the hosts and addresses of service {name}")
            }
            (_, Some(host)) => return self.cluster.check_schedulable(host).map(|()| service),
            (MoveMode::Move, None) if service.has_agent() && !self.has_other_host(service) => {
                format!("no other uncordoned host is registered for service {name}")
            }
            (_, None) => return Ok(service),
        };
        Err(ApiError::new(ErrorCode::Refused, refusal))
    }

    fn has_other_host(&self, service: &ServiceRecord) -> bool {
        let instance = service.get_successor().or(service.get_holder());
        let current_host = instance.map(|instance| &instance.host);
        self.cluster
            .hosts
            .iter()
            .any(|(name, host)| !host.is_cordoned && Some(name) != current_host)
    }

    fn prune_operations(&mut self) {
        let operations = &mut self.cluster.operations;
        let mut finished: Vec<_> = (operations.values())
            .filter_map(|operation| Some((operation.finished_at_ms?, operation.operation_id)))
            .collect();
        finished.sort_unstable();
        for (_, operation_id) in finished.iter().rev().skip(MAX_FINISHED_OPERATIONS) {
            operations.remove(operation_id);
        }
    }
}

fn is_queued_in(record: &MoveRecord, operations: &BTreeSet<OperationId>) -> bool {
    record.attempt.is_none()
        && record.status.operation_id.is_some_and(|id| operations.contains(&id))
}
