//! What an operation learns from its targets: how many may follow, and when it must halt.

use std::{collections::BTreeMap, mem};

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{Move, MoveFailure, Operation, OperationId, OperationKind, strip_process_output};

use super::Cluster;
use crate::{Since3, Topic, service::TrialSubject};

pub(super) const MAX_LISTED_FAILURES: usize = 100;
/// Each target that has passed its trial allows this many further ones at a time.
const BATCH_GROWTH_FACTOR: u32 = 4;
/// Tried builds halt an operation at this many losses, if that is also one in
/// [`COMPLETED_MOVES_PER_LOSS`]. A large fleet has unrelated crashes all the time. No operator has
/// requested rebalancing, so its first loss halts it.
const MIN_TRIED_LOSS_COUNT: u32 = 3;
const COMPLETED_MOVES_PER_LOSS: u32 = 50;
/// The policy adds up this many rounds, because each may move only one service.
const COUNTED_POLICY_ROUNDS: usize = 10;
const MAX_FAILED_PROGRAMS: usize = 64;
const MAX_IRREVERSIBLE_DEPLOYMENTS: usize = 64;

/// The replicated state of a watched operation that its API document omits.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(crate) struct OperationWatch {
    pub canary_count: Option<u32>,
    /// `None` means the scheduler's `min_healthy_ms`.
    pub min_healthy_ms: Option<u64>,
    pub should_roll_back: bool,
    pub force: bool,
    pub passed_trial_counts: BTreeMap<TrialSubject, u32>,
    /// When a target last became active or, in a late watch, when the operation finished.
    pub activated_at_ms: Option<u64>,
    /// When a target last passed its trial.
    pub passed_at_ms: Option<u64>,
    /// The exits in a late watch that were too few to blame the build.
    #[serde(with = "As::<Since3>")]
    pub late_exits: Vec<(String, String)>,
}

impl OperationWatch {
    /// Returns how many targets may be testing `subject` at once.
    pub fn get_batch_size(&self, subject: TrialSubject) -> usize {
        let passed_count = self.passed_trial_counts.get(&subject).copied().unwrap_or(0);
        passed_count.saturating_mul(BATCH_GROWTH_FACTOR).max(self.canary_count.unwrap_or(1))
            as usize
    }
}

impl Cluster {
    pub fn is_watching(&self, id: OperationId) -> bool {
        self.watches.contains_key(&id)
    }

    /// Returns the watch of an operation that is unfinished, or whose builds are still watched.
    pub fn get_watch(&self, id: OperationId) -> Option<&OperationWatch> {
        self.watches.get(&id).or_else(|| self.late_watches.get(&id))
    }

    pub fn is_halted(&self, id: OperationId) -> bool {
        self.operations.get(&id).is_some_and(|operation| operation.halt_reason.is_some())
    }

    pub fn has_halted_watch(&self, id: OperationId) -> bool {
        self.get_watch(id).is_some() && self.is_halted(id)
    }

    /// Returns whether this exit of a new build counts as a loss. After the operation has finished,
    /// those of one service do not, nor those of a few in a large fleet, because tried builds crash
    /// too. An operation that has moved only one service counts its second exit.
    pub fn count_exit(&mut self, id: OperationId, service: &str, reason: &str) -> bool {
        let is_version_6 = self.is_version_6();
        let Some((watch, operation)) = self.late_watches.get_mut(&id).zip(self.operations.get(&id))
        else {
            return self.is_watching(id);
        };
        let max_count = (operation.completed_count / COMPLETED_MOVES_PER_LOSS).max(1) as usize;
        if is_version_6 && operation.completed_count > 1 && operation.halt_reason.is_none() {
            watch.late_exits.retain(|(name, _)| name != service);
        }
        let finished_at_ms = operation.finished_at_ms.unwrap_or(0);
        if operation.halt_reason.is_none() && watch.late_exits.len() < max_count {
            watch.late_exits.push((service.to_owned(), strip_process_output(reason).to_owned()));
            return false;
        }
        for (service, reason) in mem::take(&mut watch.late_exits) {
            self.count_loss(id, &service, &reason);
            if self.losses.has_lost_state(&service, finished_at_ms) {
                self.count_state_loss(id);
            }
        }
        true
    }

    /// Records that a lost target of the operation has restarted empty.
    pub fn count_state_loss(&mut self, id: OperationId) {
        if self.is_version_6()
            && self.get_watch(id).is_some()
            && let Some(operation) = self.operations.get_mut(&id)
        {
            operation.state_loss_count += 1;
            self.topics.push(Topic::Operation(id));
        }
    }

    pub fn record_failed_program(&mut self, digest: u64) {
        if self.is_version_3() {
            if self.failed_programs.len() >= MAX_FAILED_PROGRAMS {
                self.failed_programs.pop_first();
            }
            self.failed_programs.insert(digest);
        }
    }

    /// Keeps an undo without selectors from taking an older deployment for the latest one.
    pub fn record_irreversible_deployment(&mut self, version: Option<OperationId>) {
        self.history.irreversible_deployments.extend(version.filter(|_| self.is_version_4()));
        if self.history.irreversible_deployments.len() > MAX_IRREVERSIBLE_DEPLOYMENTS {
            self.history.irreversible_deployments.pop_first();
        }
    }

    /// Removes a move that is not needed from the counts of its operation.
    pub fn exclude_move(&mut self, status: &mut Move) {
        if let Some(id) = status.operation_id.take() {
            self.reduce_move_count(id);
        }
    }

    pub fn reduce_move_count(&mut self, id: OperationId) {
        self.operations.entry(id).and_modify(|operation| operation.total_count -= 1);
        self.finish_unwatched_operation(id);
    }

    /// Records that a target has passed a trial of `subjects`, or without any, become active.
    pub fn record_progress(&mut self, id: Option<OperationId>, subjects: &[TrialSubject]) {
        let Some(watch) = id.and_then(|id| self.watches.get_mut(&id)) else { return };
        match subjects {
            [] => watch.activated_at_ms = Some(self.time_ms),
            _ => watch.passed_at_ms = Some(self.time_ms),
        }
        for &subject in subjects {
            *watch.passed_trial_counts.entry(subject).or_default() += 1;
        }
    }

    /// Halts an operation whose canary for one of `subjects` could not start or, in a rollout, could
    /// not take over. Returns whether the move was that canary's.
    pub fn record_abort(
        &mut self,
        status: &Move,
        subjects: &[TrialSubject],
        has_failed_to_start: bool,
    ) -> bool {
        let Some(id) = status.operation_id else { return false };
        let is_canary = self.watches.get(&id).is_some_and(|watch| {
            subjects.iter().any(|subject| !watch.passed_trial_counts.contains_key(subject))
        });
        let should_halt = is_canary
            && match self.operations.get(&id).map(|operation| operation.kind) {
                Some(OperationKind::Rollout) => true,
                Some(OperationKind::Rollback) | None => false,
                Some(_) => has_failed_to_start && self.is_version_3(),
            };
        if should_halt {
            self.halt_operation(id, format!("the move of canary {} was aborted", status.service));
        }
        should_halt
    }

    pub fn record_untried_loss(&mut self, id: OperationId, service: &str, reason: &str) {
        if self.count_loss(id, service, reason).is_some() {
            let reason = format!("service {service} failed with an untried revision or program");
            self.halt_operation(id, reason);
        }
    }

    pub fn record_tried_loss(
        &mut self,
        id: OperationId,
        service: &str,
        reason: &str,
    ) -> Option<()> {
        if self.late_watches.contains_key(&id) {
            return None;
        }
        let kind = self.count_loss(id, service, reason)?;
        let is_policy = kind == OperationKind::PolicyRound && id > self.policy.version;
        let counted: Vec<_> = match is_policy {
            true => (self.operations.range(self.policy.version..).rev().map(|(_, round)| round))
                .filter(|round| round.kind == OperationKind::PolicyRound)
                .take(COUNTED_POLICY_ROUNDS)
                .collect(),
            false => vec![self.operations.get(&id)?],
        };
        let lost_count: u32 = counted.iter().map(|operation| operation.lost_count).sum();
        let completed_count = counted.iter().map(|operation| operation.completed_count).max()?;
        let min_loss_count = MIN_TRIED_LOSS_COUNT.max(completed_count / COMPLETED_MOVES_PER_LOSS);
        let event = if self.is_version_3() { "failed" } else { "exited" };
        let reason = if kind == OperationKind::Rebalance {
            format!("the target of service {service} {event} soon after its activation")
        } else if lost_count >= min_loss_count {
            format!("{lost_count} targets {event} soon after their activation")
        } else {
            return None;
        };
        for id in counted.iter().map(|operation| operation.operation_id).collect::<Vec<_>>() {
            self.halt_operation(id, reason.clone());
        }
        if !mem::replace(&mut self.is_rebalancing_halted, true) {
            self.record_audit("scheduler", format!("halt rebalancing: {reason}"));
        }
        if is_policy {
            self.policy.halt_reason.get_or_insert(reason);
        }
        Some(())
    }

    /// Finishes an operation that has no move left, unless it has targets to watch.
    pub fn finish_unwatched_operation(&mut self, id: OperationId) {
        if self.watches.get(&id).is_none_or(|watch| watch.activated_at_ms.is_none())
            && !self.halted_operations.contains(&id)
        {
            self.finish_operation(id);
        }
    }

    /// Finishes an operation that has no move left.
    pub fn finish_operation(&mut self, id: OperationId) {
        if let Some(operation) = self.operations.get_mut(&id)
            && operation.finished_count() == operation.total_count
        {
            if matches!(operation.kind, OperationKind::Reshuffle | OperationKind::Rollout)
                && operation.finished_at_ms.is_none()
                && operation.completed_count > 0
                && operation.has_succeeded()
            {
                self.is_rebalancing_halted = false;
            }
            operation.finished_at_ms.get_or_insert(self.time_ms);
            let has_halted = operation.halt_reason.is_some();
            if let Some(watch) = self.watches.remove(&id)
                && (has_halted || !watch.passed_trial_counts.is_empty())
                && !is_automatic(operation.kind)
                && self.is_version_3()
            {
                let activated_at_ms = Some(self.time_ms);
                self.late_watches.insert(id, OperationWatch { activated_at_ms, ..watch });
            }
            self.topics.push(Topic::Operation(id));
        }
    }

    /// Returns the operation's kind, or `None` if its result is final. No command waits for the
    /// result of a policy round or of rebalancing, so that may still change.
    fn count_loss(
        &mut self,
        id: OperationId,
        service: &str,
        reason: &str,
    ) -> Option<OperationKind> {
        let is_watching = self.get_watch(id).is_some();
        let is_version_1 = self.is_version_1();
        let operation = (self.operations.get_mut(&id))
            .filter(|it| is_watching || (is_automatic(it.kind) && !is_version_1))?;
        operation.lost_count += 1;
        list_failure(operation, service, strip_process_output(reason), false);
        self.topics.push(Topic::Operation(id));
        Some(operation.kind)
    }

    fn halt_operation(&mut self, id: OperationId, reason: String) {
        if self.get_watch(id).is_some()
            && let Some(operation) = self.operations.get_mut(&id)
            && operation.halt_reason.is_none()
        {
            let action = format!("halt operation {id}: {reason}");
            operation.halt_reason = Some(reason);
            self.record_audit("scheduler", action);
            self.halted_operations.push(id);
        }
    }
}

fn is_automatic(kind: OperationKind) -> bool {
    matches!(kind, OperationKind::PolicyRound | OperationKind::Rebalance)
}

pub(crate) fn count_failure(
    operation: &mut Operation,
    service: &str,
    reason: Option<&str>,
    is_service_fault: bool,
) {
    operation.failed_count += 1;
    list_failure(operation, service, reason.unwrap_or_default(), is_service_fault);
}

fn list_failure(operation: &mut Operation, service: &str, reason: &str, is_service_fault: bool) {
    if operation.failures.len() < MAX_LISTED_FAILURES {
        operation.failures.push(MoveFailure {
            service: service.to_owned(),
            reason: reason.to_owned(),
            is_service_fault,
        });
    }
}
