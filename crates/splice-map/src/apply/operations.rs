//! Requests for moves: single, batch, reshuffle and evacuation.

use splice_api::{
    ApiError, ErrorCode, EvacuateRequest, MoveBatchRequest, MoveMode, MoveRequest, Operation,
    OperationId, OperationKind, OperationPlan, PlannedMove, ReshuffleRequest, Selection,
};
use splice_proto::id::MoveId;

use super::{check_range, check_version, policy::compute_phase_time_ms};
use crate::{
    Relocation, Reply, RouteMap,
    service::{MoveGoal, MoveRecord, MoveSchedule, PendingEvacuation, Position, ServiceRecord},
    state::{OperationWatch, count_failure},
};

const MAX_MOVES_PER_SERVICE: usize = 32;
const MAX_BATCH_MOVE_COUNT: usize = 100_000;
const MAX_ATTEMPTS: u32 = 100;
const MAX_FINISHED_OPERATIONS: usize = 1_000;
const MAX_CONCURRENT_REBALANCING_MOVES: u32 = 2;
pub(super) const MAX_PERIOD_MS: u64 = 366 * 24 * 3_600_000;

/// The parameters that the moves of one operation share.
pub(super) struct OperationOptions {
    kind: OperationKind,
    evacuated_host: Option<String>,
    /// The released replicas for which an evacuation waits.
    replica_count: u32,
    pub watch: OperationWatch,
    pub spread_ms: u64,
    /// Set for a round of the policy, whose moves have fixed phases instead of random delays.
    pub round_start_ms: Option<u64>,
    max_concurrent_moves: Option<u32>,
    dry_run: bool,
}

impl OperationOptions {
    pub fn new(kind: OperationKind, dry_run: bool) -> Self {
        Self {
            kind,
            watch: OperationWatch::default(),
            evacuated_host: None,
            replica_count: 0,
            spread_ms: 0,
            round_start_ms: None,
            max_concurrent_moves: None,
            dry_run,
        }
    }

    pub fn with_pacing(self, spread_ms: u64, limit: Option<u32>) -> Result<Self, ApiError> {
        check_range("spread_ms", spread_ms, 0..=MAX_PERIOD_MS)?;
        check_range("max_concurrent_moves", limit.unwrap_or(1), 1..=u32::MAX)?;
        Ok(Self { spread_ms, max_concurrent_moves: limit, ..self })
    }
}

impl RouteMap {
    pub(super) fn request_move(&mut self, request: MoveRequest) -> Result<Reply, ApiError> {
        let schedule = MoveSchedule { goal: MoveGoal::UseLatest, ..MoveSchedule::default() };
        let move_id = self.enqueue_move(request, schedule)?;
        Ok(Reply::Move(Box::new(self.get_move(move_id)?)))
    }

    pub(super) fn request_batch(&mut self, batch: MoveBatchRequest) -> Result<Reply, ApiError> {
        check_range("the number of moves", batch.moves.len(), 0..=MAX_BATCH_MOVE_COUNT)?;
        let options = OperationOptions::new(OperationKind::Batch, batch.dry_run);
        let requests = batch.moves.into_iter().map(|request| (request, MoveGoal::UseLatest));
        Ok(Reply::Plan(self.start_operation(requests.collect(), &options)))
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
        let requests = self
            .build_requests(&request.selection, |_| Some((template.clone(), MoveGoal::UseLatest)));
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
        if !dry_run {
            self.release_host_replicas(&host, force);
        }
        let replicated_ids: Vec<_> = (self.iter_host_instances(&host))
            .filter(|(it, instance)| it.is_replica(instance.id()) && self.cluster.is_version_4())
            .map(|(service, _)| service.id())
            .collect();
        options.replica_count = replicated_ids.len() as u32;
        options.evacuated_host = Some(host.clone());
        let selection = Selection { host: Some(host), ..Selection::default() };
        let template = MoveRequest { address, force, ..MoveRequest::default() };
        let requests =
            self.build_requests(&selection, |_| Some((template.clone(), MoveGoal::KeepRunning)));
        let plan = self.start_operation(requests, &options);
        if let Some(operation_id) = plan.operation_id {
            for service_id in replicated_ids {
                self.update_service(service_id, |service, cluster| {
                    let awaits_room = !force && service.must_await_replica_room(cluster);
                    service.evacuations.push(PendingEvacuation { operation_id, force, awaits_room })
                });
            }
        }
        Ok(Reply::Plan(plan))
    }

    pub(super) fn start_rebalance(&mut self, relocations: Vec<Relocation>) {
        let options = OperationOptions {
            max_concurrent_moves: Some(MAX_CONCURRENT_REBALANCING_MOVES),
            ..OperationOptions::new(OperationKind::Rebalance, false)
        };
        let requests = relocations.into_iter().map(|Relocation { service, version, host }| {
            let (to, expected_version, max_attempts) = (Some(host), Some(version), Some(1));
            let request = MoveRequest {
                service,
                to,
                expected_version,
                max_attempts,
                ..MoveRequest::default()
            };
            (request, MoveGoal::KeepRunning)
        });
        self.start_operation(requests.collect(), &options);
    }

    pub(super) fn cancel_move(&mut self, move_id: MoveId) -> Result<Reply, ApiError> {
        self.update_by_move(move_id, |service, cluster| service.cancel_move(move_id, cluster));
        Ok(Reply::Move(Box::new(self.get_move(move_id)?)))
    }

    pub(super) fn cancel_operation(&mut self, id: OperationId) -> Result<Reply, ApiError> {
        self.cancel_moves(|record| record.status.operation_id == Some(id));
        let host = self.cluster.operations.get(&id).and_then(|operation| operation.host.as_ref());
        let instances = host.into_iter().flat_map(|host| self.iter_host_instances(host));
        let services =
            instances.map(|(service, _)| service).filter(|it| !it.evacuations.is_empty());
        for service_id in services.map(ServiceRecord::id).collect::<Vec<_>>() {
            self.update_service(service_id, |it, cluster| it.cancel_evacuation(id, cluster));
        }
        self.get_operation(id).map(Reply::Operation)
    }

    pub(super) fn cancel_moves(&mut self, predicate: impl Fn(&MoveRecord) -> bool) {
        let matches = self.iter_unfinished_moves().filter(|record| predicate(record));
        for move_id in matches.map(MoveRecord::id).collect::<Vec<_>>() {
            self.update_by_move(move_id, |service, cluster| service.cancel_move(move_id, cluster));
        }
    }

    pub(super) fn start_operation(
        &mut self,
        requests: Vec<(MoveRequest, MoveGoal)>,
        options: &OperationOptions,
    ) -> OperationPlan {
        let move_count = requests.len() as u64;
        // The operation precedes its moves, because one that is not needed finishes at once.
        let total_count = move_count as u32 + options.replica_count;
        let operation_id = (!options.dry_run).then(|| self.insert_operation(total_count, options));
        let moves: Vec<_> = (self.interleave_departures(&requests).into_iter())
            .zip(requests)
            .map(|(index, (request, goal))| {
                self.plan_move(request, goal, Position { index, move_count }, options)
            })
            .collect();
        if let Some(id) = operation_id
            && let Some(operation) = self.cluster.operations.get_mut(&id)
        {
            for refused in moves.iter().filter(|planned| planned.move_id.is_none()) {
                count_failure(operation, &refused.service, refused.refusal.as_deref(), false);
            }
            self.cluster.finish_unwatched_operation(id);
        }
        OperationPlan { operation_id, moves }
    }

    fn insert_operation(&mut self, total_count: u32, options: &OperationOptions) -> OperationId {
        let operation_id = self.version();
        let operation = Operation {
            operation_id,
            kind: options.kind,
            host: options.evacuated_host.clone(),
            max_concurrent_moves: options.max_concurrent_moves,
            total_count,
            completed_count: 0,
            failed_count: 0,
            cancelled_count: 0,
            failures: Vec::new(),
            started_at_ms: self.cluster.time_ms,
            finished_at_ms: None,
            lost_count: 0,
            halt_reason: None,
            rollback_id: None,
            state_loss_count: 0,
            reset_connection_count: 0,
            losses: Vec::new(),
        };
        self.prune_operations();
        self.cluster.operations.insert(operation_id, operation);
        if !self.cluster.is_version_1() {
            self.cluster.watches.insert(operation_id, options.watch.clone());
        }
        operation_id
    }

    /// Queues one move of an operation, or in a dry run only checks it.
    fn plan_move(
        &mut self,
        request: MoveRequest,
        goal: MoveGoal,
        position: Position,
        options: &OperationOptions,
    ) -> PlannedMove {
        let service = request.service.clone();
        let holder = self.find_service(&service).ok().and_then(ServiceRecord::get_holder);
        let source_host = holder.map(|holder| holder.host.clone());
        let mut loss = None;
        let result = if options.dry_run {
            let evacuated_host = options.evacuated_host.as_ref();
            self.check_goal(&request, goal, evacuated_host).and_then(|(record, can_refuse)| {
                if request.mode == MoveMode::Readdress
                    || !self.cluster.is_version_5()
                    || !can_refuse
                {
                    return Ok(None);
                }
                loss = record.predict_forced_loss(goal).filter(|_| request.force);
                let refusal = record.find_known_refusal(goal).filter(|_| !request.force);
                refusal.map_or(Ok(None), |reason| Err(build_move_refusal(&service, reason)))
            })
        } else {
            let delay_ms = match options.round_start_ms.zip(self.index.names.get(&service)) {
                Some((start_ms, &id)) => compute_phase_time_ms(id, start_ms, options.spread_ms)
                    .saturating_sub(self.cluster.time_ms),
                None => self.cluster.random.draw_below(options.spread_ms),
            };
            let schedule = MoveSchedule {
                operation_id: Some(self.version()),
                delay_ms,
                position: if options.spread_ms == 0 { position } else { Position::default() },
                evacuated_host: options.evacuated_host.clone(),
                goal,
            };
            self.enqueue_move(request, schedule).map(Some)
        };
        let (move_id, refusal) = match result {
            Ok(move_id) => (move_id, None),
            Err(error) => (None, Some(error.message)),
        };
        PlannedMove { service, source_host, move_id, refusal, loss }
    }

    fn enqueue_move(
        &mut self,
        request: MoveRequest,
        mut schedule: MoveSchedule,
    ) -> Result<MoveId, ApiError> {
        let (service, can_refuse) =
            self.check_goal(&request, schedule.goal, schedule.evacuated_host.as_ref())?;
        if let Some(reason) =
            service.get_deployment_refusal(schedule.goal).filter(|_| can_refuse && !request.force)
        {
            return Err(build_move_refusal(&request.service, reason));
        }
        schedule.goal = service.restrict_goal(schedule.goal);
        let service_id = service.id();
        let move_id = self.update_service(service_id, |service, cluster| {
            service.enqueue_move(request, schedule, cluster)
        });
        Ok(move_id.expect("check_move found the service"))
    }

    /// Calls [`Self::check_move`] as far as `goal` needs a move. Also returns whether the holder's
    /// refusals apply yet: they do not while it may already run the build of `goal`.
    fn check_goal(
        &self,
        request: &MoveRequest,
        goal: MoveGoal,
        evacuated_host: Option<&String>,
    ) -> Result<(&ServiceRecord, bool), ApiError> {
        let service = self.find_service(&request.service)?;
        if self.cluster.is_version_6() && service.has_reached_goal(goal) {
            return Ok((service, false));
        }
        let is_comparison = goal == MoveGoal::ReplaceProgram
            && !request.force
            && service.get_permanent_refusal(goal).is_some()
            && self.cluster.is_version_6();
        let request = MoveRequest { force: request.force || is_comparison, ..request.clone() };
        Ok((self.check_move(&request, evacuated_host)?, !is_comparison))
    }

    /// Refuses a move that waiting cannot make possible.
    pub(super) fn check_move(
        &self,
        request: &MoveRequest,
        evacuated_host: Option<&String>,
    ) -> Result<&ServiceRecord, ApiError> {
        let name = &request.service;
        let service = self.find_service(name)?;
        check_version(request.expected_version, service.version)?;
        check_range("max_attempts", request.max_attempts.unwrap_or(1), 1..=MAX_ATTEMPTS)?;
        if request.mode == MoveMode::Move
            && !request.force
            && let Some(reason) = service.get_move_refusal()
        {
            return Err(build_move_refusal(name, reason));
        }
        let refusal = match (request.mode, &request.to) {
            _ if service.moves.len() >= MAX_MOVES_PER_SERVICE => {
                format!("service {name} already has {MAX_MOVES_PER_SERVICE} unfinished moves")
            }
            _ if service.recovery.is_holder_hung() => {
                format!("the holder of service {name} is hung; only a restart can replace it")
            }
            (MoveMode::Readdress, Some(host)) => format!("a readdress cannot go to host {host}"),
            (MoveMode::Readdress, _) | (_, Some(_)) if !service.has_agent() => {
                format!("an orchestrator chooses the hosts and addresses of service {name}")
            }
            (_, Some(host)) => return self.cluster.check_schedulable(host).map(|()| service),
            (MoveMode::Move, None)
                if service.has_agent() && !self.has_other_host(service, evacuated_host) =>
            {
                format!("no other uncordoned host is registered for service {name}")
            }
            (_, None) => return Ok(service),
        };
        Err(ApiError::new(ErrorCode::Refused, refusal))
    }

    /// An evacuation needs only to leave `evacuated_host`, so the host of an active move's target counts.
    pub(super) fn has_other_host(
        &self,
        service: &ServiceRecord,
        evacuated_host: Option<&String>,
    ) -> bool {
        let instance = service.get_successor().or(service.get_holder());
        let current_host = (evacuated_host.filter(|_| self.cluster.is_version_4()))
            .or(instance.map(|instance| &instance.host));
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

fn build_move_refusal(name: &str, reason: &str) -> ApiError {
    ApiError::new(ErrorCode::Refused, format!("the move of service {name} is refused: {reason}"))
}
