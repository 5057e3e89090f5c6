//! The life cycle of a move: queued, starting, granted, retiring, finished.

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{
    AddressState, Directive, Move, MoveMode, MoveOutcome, MovePhase, MoveRequest, OperationId,
    OperationKind,
};
use splice_proto::{
    id::{Epoch, MoveId},
    route::{Grant, Placement},
};

use super::{
    DepartureCause, Location, MoveGoal, ServiceRecord, departure::Departure,
    forced_takeover::TakeoverRequest,
};
use crate::{Since2, Since4, Stored, state::Cluster};

pub(crate) const DEFAULT_MAX_ATTEMPTS: u32 = 3;
/// The delay before a retry is this, times the number of failed attempts.
const RETRY_DELAY_MS: u64 = 100;
/// A shutdown has no limit on attempts, so its delay grows with their square, up to this.
const MAX_SHUTDOWN_RETRY_DELAY_MS: u64 = 5_000;
/// A move that was queued for this long and took its pool's last address probably delays others.
const URGENT_QUEUE_TIME_MS: u64 = 500;

#[derive(Serialize, Deserialize)]
pub(crate) struct MoveRecord {
    #[serde(with = "As::<Stored>")]
    pub status: Move,
    #[serde(with = "As::<Stored>")]
    pub request: MoveRequest,
    /// The move is not admitted before this time.
    pub due_at_ms: u64,
    pub position: Position,
    /// The move is needed only while the holder is on this host.
    pub evacuated_host: Option<String>,
    /// The current attempt. `None` exactly while the move is queued.
    pub attempt: Option<Attempt>,
    /// The target hosts of failed attempts.
    pub failed_hosts: Vec<String>,
    pub is_cancelled: bool,
    #[serde(with = "As::<Since2>")]
    pub goal: MoveGoal,
    /// The digest of the program files that the agent of a target last reported.
    #[serde(with = "As::<Since2>")]
    pub reported_digest: Option<u64>,
    #[serde(with = "As::<Since4>")]
    pub departure: Option<Departure>,
    #[serde(with = "As::<crate::Since5>")]
    pub takeover_request: Option<TakeoverRequest>,
    /// The holder's image was refused, so its further attempts carry declared state.
    #[serde(with = "As::<crate::Since5>")]
    pub uses_declared_state: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Attempt {
    #[serde(with = "As::<Stored>")]
    pub source: Placement,
    #[serde(with = "As::<Stored>")]
    pub target: Placement,
    /// Why control asked the source to abort a granted attempt.
    pub target_failure: Option<String>,
    /// The version that launched the target.
    #[serde(with = "As::<crate::Since6>")]
    pub admitted_version: splice_proto::id::MapVersion,
}

/// The part of a new move that its operation determines.
#[derive(Default)]
pub(crate) struct MoveSchedule {
    pub operation_id: Option<OperationId>,
    pub delay_ms: u64,
    pub position: Position,
    pub evacuated_host: Option<String>,
    pub goal: MoveGoal,
}

/// A move's index among the moves of its operation that are due at the same time.
#[derive(Default, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Position {
    pub index: u64,
    pub move_count: u64,
}

/// Why an attempt has ended without a release.
pub(crate) struct AttemptFailure {
    pub reason: String,
    pub is_retryable: bool,
    pub is_service_fault: bool,
}

impl AttemptFailure {
    /// A failure that control has seen, and that another attempt may avoid.
    pub fn from_reason(reason: String) -> Self {
        Self { reason, is_retryable: true, is_service_fault: false }
    }
}

impl MoveRecord {
    pub fn id(&self) -> MoveId {
        self.status.move_id
    }

    pub fn is_active(&self) -> bool {
        matches!(self.status.phase, MovePhase::Starting | MovePhase::Granted)
    }

    pub fn has_attempts_left(&self) -> bool {
        self.status.attempt_count < self.request.max_attempts.unwrap_or(DEFAULT_MAX_ATTEMPTS)
    }

    fn compute_retry_delay_ms(&self) -> u64 {
        let attempt_count = u64::from(self.status.attempt_count);
        let delay_ms = RETRY_DELAY_MS * attempt_count;
        match self.has_cause(DepartureCause::Shutdown) {
            true => delay_ms.saturating_mul(attempt_count).min(MAX_SHUTDOWN_RETRY_DELAY_MS),
            false => delay_ms,
        }
    }

    /// Returns whether an attempt has failed, and only one more is allowed.
    pub fn is_last_retry(&self) -> bool {
        let max_attempts = self.request.max_attempts.unwrap_or(DEFAULT_MAX_ATTEMPTS);
        self.status.attempt_count > 0 && self.status.attempt_count + 1 >= max_attempts
    }

    pub fn queue_key(&self) -> (u64, MoveId) {
        (self.due_at_ms, self.id())
    }

    pub fn convert_to_readdress(&mut self, reason: String) {
        (self.request.mode, self.status.mode) = (MoveMode::Readdress, MoveMode::Readdress);
        self.status.reason = Some(reason);
    }

    pub fn target(&self) -> Option<Placement> {
        self.attempt.as_ref().map(|attempt| attempt.target)
    }

    fn new(request: MoveRequest, schedule: MoveSchedule, cluster: &mut Cluster) -> Self {
        cluster.last_move_id += 1;
        let status = Move {
            move_id: MoveId(cluster.last_move_id),
            operation_id: schedule.operation_id,
            service: request.service.clone(),
            mode: request.mode,
            phase: MovePhase::Queued,
            outcome: None,
            reason: None,
            is_service_fault: false,
            waiting_for: None,
            attempt_count: 0,
            source: None,
            target: None,
            epoch: None,
            committed_version: None,
            statistics: None,
            aborted_stall_us: None,
            is_source_freed: false,
            requested_at_ms: cluster.time_ms,
            admitted_at_ms: None,
            granted_at_ms: None,
            committed_at_ms: None,
            finished_at_ms: None,
            is_state_lost: false,
            reset_connection_count: 0,
            gateway_stall_us: None,
        };
        Self {
            status,
            request,
            due_at_ms: cluster.time_ms.saturating_add(schedule.delay_ms),
            position: schedule.position,
            evacuated_host: schedule.evacuated_host,
            attempt: None,
            failed_hosts: Vec::new(),
            is_cancelled: false,
            goal: schedule.goal,
            reported_digest: None,
            departure: None,
            takeover_request: None,
            uses_declared_state: false,
        }
    }
}

impl ServiceRecord {
    pub fn get_move(&self, move_id: MoveId) -> Option<&MoveRecord> {
        self.moves.iter().find(|record| record.id() == move_id)
    }

    pub fn get_move_mut(&mut self, move_id: MoveId) -> Option<&mut MoveRecord> {
        self.moves.iter_mut().find(|record| record.id() == move_id)
    }

    /// Returns whether the active move had to wait, and no address is free for a further one.
    pub fn is_move_urgent(&self, cluster: &Cluster) -> bool {
        self.get_active_move().is_some_and(|MoveRecord { status, due_at_ms, .. }| {
            let host = status.target.as_ref().and_then(|target| cluster.hosts.get(&target.host));
            status.admitted_at_ms >= Some(due_at_ms.saturating_add(URGENT_QUEUE_TIME_MS))
                && host.is_some_and(|it| cluster.count_free_addresses(&it.registration.pool) == 0)
        })
    }

    /// Returns the move whose current attempt has the target epoch `epoch`.
    pub fn find_move_by_epoch(&mut self, epoch: Epoch) -> Option<&mut MoveRecord> {
        self.moves.iter_mut().find(|record| record.target().is_some_and(|to| to.epoch == epoch))
    }

    pub fn enqueue_move(
        &mut self,
        request: MoveRequest,
        schedule: MoveSchedule,
        cluster: &mut Cluster,
    ) -> MoveId {
        let record = MoveRecord::new(request, schedule, cluster);
        let move_id = record.id();
        self.moves.reserve_exact(1);
        self.moves.push(record);
        move_id
    }

    /// Starts an attempt, unless `move_id` is not next in the queue or no address is free.
    pub fn admit_move(
        &mut self,
        move_id: MoveId,
        location: Location,
        cluster: &mut Cluster,
    ) -> Option<Placement> {
        let record = self.find_admissible_move(move_id, cluster)?;
        let (request, mut build) = (&record.request, self.plan_target_build(record));
        // It may have failed since an earlier attempt found it, so the agent must report it again.
        if record.reported_digest.is_some_and(|it| self.is_failed_replacement(it, cluster)) {
            build.program_digest = self.revisions.running.program_digest;
        }
        let takeover = self.plan_forced_takeover(record, cluster);
        // The agent then reports the program before it starts it: see `commit_untested_takeover`.
        if takeover.is_some() && self.has_external_files(build.revision_index) {
            build.program_digest = super::revisions::UNKNOWN_PROGRAM;
        }
        let can_keep_replica =
            self.can_start_target_beside_replica(record, cluster) || self.is_replica_last_resort();
        let source = self.route.holder?;
        if let Location::Host(host) = location
            && self.is_replica_last_resort()
            && self.get_replica().is_some_and(|replica| replica.host == host)
            && self.recovery.start_failure_hosts.iter().any(|failed_host| failed_host == host)
        {
            self.displace_replica(cluster);
            return None;
        }
        let target = match request.mode {
            MoveMode::Move => {
                let target = self.add_instance(location, request.address, cluster)?;
                let instance = self.get_instance_mut(target.instance_id)?;
                (instance.build, instance.takeover) = (build, takeover);
                target
            }
            MoveMode::Readdress => self.add_holder_address(request.address, cluster)?,
        };
        if !can_keep_replica {
            self.release_replica(cluster);
        }
        self.start_attempt(move_id, source, target, cluster)
    }

    pub(super) fn start_attempt(
        &mut self,
        move_id: MoveId,
        source: Placement,
        target: Placement,
        cluster: &Cluster,
    ) -> Option<Placement> {
        let instances = (self.describe_placement(source), self.describe_placement(target));
        let MoveRecord { status, attempt, .. } = self.get_move_mut(move_id)?;
        *attempt = Some(Attempt {
            source,
            target,
            target_failure: None,
            admitted_version: cluster.version,
        });
        (status.source, status.target) = instances;
        status.phase = MovePhase::Starting;
        status.epoch = Some(target.epoch);
        status.attempt_count += 1;
        status.waiting_for = None;
        status.admitted_at_ms = Some(cluster.time_ms);
        status.granted_at_ms = None;
        Some(target)
    }

    /// Grants the attempt with the target epoch `epoch`, if it is starting. While it waits for a
    /// replica, the grant is left to `advance_replication`.
    pub fn grant_move(&mut self, epoch: Epoch, cluster: &mut Cluster) -> Option<()> {
        let target = self.get_active_move()?.target().filter(|target| target.epoch == epoch)?;
        if self.route.pending.is_some() {
            return None;
        }
        if self.commit_forced_takeover(target, cluster).is_some() {
            return Some(());
        }
        let are_replicas_ready = self.prepare_replicas(target, cluster);
        if !self.is_holder(target.instance_id) {
            self.get_instance_mut(target.instance_id)?.may_be_active = are_replicas_ready;
        }
        if !are_replicas_ready {
            return Some(());
        }
        let described_target = self.describe_placement(target);
        let record = self.find_move_by_epoch(epoch)?;
        record.status.phase = MovePhase::Granted;
        record.status.target = described_target;
        record.status.granted_at_ms = Some(cluster.time_ms);
        let (move_id, force) = (record.id(), record.request.force);
        self.route.pending = Some(Grant { move_id, target, force, cancel_requested: false });
        Some(())
    }

    /// Commits the new holder, if the pending grant has the target epoch `epoch`.
    pub fn complete_move(&mut self, epoch: Epoch, cluster: &mut Cluster) -> Option<()> {
        let grant = self.route.pending.take_if(|grant| grant.target.epoch == epoch)?;
        let source = self.route.holder?;
        self.recovery.retention = None;
        let mut target_failure = None;
        if source.instance_id != grant.target.instance_id {
            self.replace_replica(cluster);
            self.deactivate_instance(source.instance_id, Directive::Retire);
            let target = self.get_instance(grant.target.instance_id);
            let planned = self.get_active_move().map(|record| self.plan_target_build(record));
            if let Some(build) = target.map(|instance| instance.build).or(planned) {
                self.record_activation(build, cluster);
            }
            if self.get_successor().is_none() {
                let reason = "the source released to a target that had stopped";
                self.attribute_exit(reason, cluster);
                if !self.replication.is_in_sync() {
                    self.take_over(reason.to_owned(), cluster);
                    return None;
                }
                target_failure = Some(reason);
            }
            self.recovery.reset_after_move();
        }
        self.route.holder = Some(grant.target);
        self.holder_epoch = epoch;
        self.recovery.holder_fault = None;
        let record = self.find_move_by_epoch(epoch)?;
        record.status.phase = MovePhase::Retiring;
        record.status.outcome = Some(MoveOutcome::Completed);
        record.status.committed_version = Some(cluster.version);
        record.status.committed_at_ms = Some(cluster.time_ms);
        self.previous_holder = record.status.source.clone();
        self.record_abandoned_files(epoch);
        if let Some(reason) = target_failure {
            self.promote_replica(reason, cluster);
            self.fail_open_trial(reason, cluster);
        }
        Some(())
    }

    /// Clears the pending grant, which its source will never release to.
    pub fn abort_grant(&mut self, epoch: Epoch, failure: AttemptFailure, cluster: &mut Cluster) {
        if self.route.pending.take_if(|grant| grant.target.epoch == epoch).is_some() {
            // The holder's exit costs more than a long pause or an overridden veto.
            if let Some(record) = self.find_move_by_epoch(epoch) {
                record.request.force |= failure.is_retryable && record.is_terminating();
            }
            self.end_attempt(epoch, failure, cluster);
        }
    }

    /// Gives up the attempt with the target epoch `epoch`.
    ///
    /// Only its source can end a granted attempt, because it may already have released.
    pub fn abandon_attempt(
        &mut self,
        epoch: Epoch,
        reason: String,
        cluster: &mut Cluster,
    ) -> Option<()> {
        let record = self.find_move_by_epoch(epoch).filter(|record| record.is_active())?;
        let attempt = record.attempt.as_mut()?;
        if record.status.phase == MovePhase::Granted {
            attempt.target_failure = Some(reason);
            self.route.pending.as_mut()?.cancel_requested = true;
            return Some(());
        }
        if record.request.mode == MoveMode::Readdress {
            let instance_id = attempt.target.instance_id;
            self.set_address_state(instance_id, epoch, AddressState::Removing);
        }
        self.end_attempt(epoch, AttemptFailure::from_reason(reason), cluster)
    }

    /// Returns a move whose target has no process yet to the queue. The attempt does not count.
    pub fn requeue_move(&mut self, move_id: MoveId) -> Option<&mut MoveRecord> {
        let attempt = self.get_move_mut(move_id)?.attempt.take()?;
        self.deactivate_instance(attempt.target.instance_id, Directive::Stop);
        let record = self.get_move_mut(move_id)?;
        let status = &mut record.status;
        (status.source, status.target) = (None, None);
        (status.epoch, status.admitted_at_ms) = (None, None);
        status.phase = MovePhase::Queued;
        status.attempt_count -= 1;
        Some(record)
    }

    pub fn cancel_move(&mut self, move_id: MoveId, cluster: &mut Cluster) -> Option<()> {
        let record = self.get_move_mut(move_id)?;
        let operation = record.status.operation_id.and_then(|id| cluster.operations.get(&id));
        let reason = match operation.and_then(|operation| operation.halt_reason.as_ref()) {
            Some(halt_reason) => format!("its operation has halted: {halt_reason}"),
            None => "cancelled by an operator".to_owned(),
        };
        record.is_cancelled = true;
        match record.target() {
            Some(target) => self.abandon_attempt(target.epoch, reason, cluster),
            None => self.finish_move(move_id, MoveOutcome::Cancelled, Some(reason), cluster),
        }
    }

    pub fn finish_move(
        &mut self,
        move_id: MoveId,
        outcome: MoveOutcome,
        reason: Option<String>,
        cluster: &mut Cluster,
    ) -> Option<()> {
        let index = self.moves.iter().position(|record| record.id() == move_id)?;
        let mut record = self.moves.remove(index);
        self.moves.shrink_to_fit();
        if self.recovery.is_finished && outcome != MoveOutcome::Completed && cluster.is_version_3()
        {
            cluster.exclude_move(&mut record.status);
        }
        if outcome == MoveOutcome::Aborted {
            let build = self.plan_target_build(&record);
            let subjects = self.list_trial_subjects(&record, build);
            let has_failed_to_start = !self.recovery.start_failure_hosts.is_empty();
            if cluster.record_abort(&record.status, &subjects, has_failed_to_start) {
                self.fail_aborted_canary(&subjects, build, cluster);
                if build.revision_index != self.revisions.running.revision_index {
                    self.revisions.mark_failed(build.revision_index, cluster);
                }
            }
        }
        let status = record.status;
        if status.attempt_count > 0 && outcome != MoveOutcome::Completed {
            self.recovery.start_failure_hosts.clear();
        }
        if outcome == MoveOutcome::Completed {
            self.start_replica_readdress(&status, cluster);
        }
        let is_service_fault = status.is_service_fault && reason.is_none();
        let reason = reason.or(status.reason);
        cluster.archive_move(Move { outcome: Some(outcome), reason, is_service_fault, ..status });
        Some(())
    }

    /// Returns the queued moves that match `predicate`.
    pub fn list_queued_moves(&self, predicate: impl Fn(&MoveRecord) -> bool) -> Vec<MoveId> {
        self.iter_moves(MovePhase::Queued).filter(|it| predicate(it)).map(MoveRecord::id).collect()
    }

    /// Cancels a queued move, which then counts neither for nor against its operation.
    pub fn skip_move(
        &mut self,
        move_id: MoveId,
        reason: &str,
        cluster: &mut Cluster,
    ) -> Option<()> {
        cluster.exclude_move(&mut self.get_move_mut(move_id)?.status);
        self.finish_move(move_id, MoveOutcome::Cancelled, Some(reason.to_owned()), cluster)
    }

    /// Finishes the moves whose source is gone, and those whose aim another change has achieved.
    pub(super) fn finish_settled_moves(&mut self, cluster: &mut Cluster) {
        while let Some(index) = self.moves.iter().position(|record| self.is_settled(record)) {
            let MoveRecord { status, attempt, evacuated_host, .. } = &mut self.moves[index];
            let move_id = status.move_id;
            status.is_source_freed = attempt.is_some();
            if attempt.is_none() && evacuated_host.is_none() && cluster.is_version_3() {
                self.skip_move(move_id, "the move is no longer needed", cluster);
            } else {
                self.finish_move(move_id, MoveOutcome::Completed, None, cluster);
            }
        }
    }

    fn is_settled(&self, record: &MoveRecord) -> bool {
        match (&record.attempt, &record.evacuated_host) {
            (Some(Attempt { source, .. }), _) if !record.is_active() => self
                .get_instance(source.instance_id)
                .is_none_or(|instance| instance.get_address(source.epoch).is_none()),
            (None, Some(host)) => self.get_holder().is_some() && !self.is_running_on(host),
            (None, None) if record.departure.is_some_and(|it| !self.is_holder(it.instance_id)) => {
                true
            }
            (None, None) => {
                record.goal.get_revision_index() == Some(self.revisions.running.revision_index)
                    && self.is_idle()
            }
            _ => false,
        }
    }

    /// Returns whether the holder or its successor is on `host`, or the next holder must start there.
    pub fn is_running_on(&self, host: &str) -> bool {
        let awaits_host =
            self.route.holder.is_none() && self.files.get_required_host() == Some(host);
        awaits_host
            || self.instances.iter().any(|instance| {
                instance.directive == Directive::Run
                    && instance.host == host
                    && !self.is_any_replica(instance.id())
            })
    }

    /// Stops a target that can never activate, then requeues or finishes its move.
    fn end_attempt(
        &mut self,
        epoch: Epoch,
        failure: AttemptFailure,
        cluster: &mut Cluster,
    ) -> Option<()> {
        let AttemptFailure { reason, is_retryable, is_service_fault } = failure;
        let record = self.find_move_by_epoch(epoch)?;
        let (move_id, attempt) = (record.id(), record.attempt.take()?);
        if record.request.mode == MoveMode::Move {
            record.failed_hosts.extend(record.status.target.as_ref().map(|to| to.host.clone()));
            self.deactivate_instance(attempt.target.instance_id, Directive::Stop);
        }
        let can_readdress = self.has_agent() && cluster.is_version_3();
        let record = self.get_move_mut(move_id)?;
        let operation = record.status.operation_id.and_then(|id| cluster.operations.get(&id));
        // A service that refuses now may accept before its host's deadline.
        let is_retried_until_deadline = record.has_cause(DepartureCause::Shutdown)
            && record.get_deadline_ms() > Some(cluster.time_ms);
        let is_refused = !is_retryable && attempt.target_failure.is_none();
        let has_attempts = record.has_attempts_left();
        // The policy exists to change addresses, which a service that cannot move can still do.
        let should_readdress = can_readdress
            && (is_refused || !has_attempts && cluster.is_version_4())
            && !record.is_cancelled
            && record.request.mode == MoveMode::Move
            && operation.is_some_and(|it| it.kind == OperationKind::PolicyRound);
        if should_readdress {
            record.convert_to_readdress(reason.clone());
        }
        let should_retry =
            should_readdress || is_retried_until_deadline || !is_refused && has_attempts;
        record.status.is_service_fault = is_service_fault && attempt.target_failure.is_none();
        record.status.reason = attempt.target_failure.or(Some(reason));
        record.status.phase = MovePhase::Queued;
        record.due_at_ms = cluster.time_ms + record.compute_retry_delay_ms();
        match (record.is_cancelled, should_retry) {
            (true, _) => self.finish_move(move_id, MoveOutcome::Cancelled, None, cluster),
            (false, false) => self.finish_move(move_id, MoveOutcome::Aborted, None, cluster),
            (false, true) => Some(()),
        }
    }
}
