//! What an operation learns from its targets: how many may follow, and when it must halt.

use std::{collections::BTreeMap, mem};

use serde::{Deserialize, Serialize};
use splice_api::{Move, MoveFailure, Operation, OperationId, OperationKind, strip_process_output};

use super::Cluster;
use crate::{Topic, service::TrialSubject};

const MAX_LISTED_FAILURES: usize = 100;
/// Each target that has passed its trial allows this many further ones at a time.
const BATCH_GROWTH_FACTOR: u32 = 4;
/// Tried builds halt an operation at this many losses, if that is also one in
/// [`COMPLETED_MOVES_PER_LOSS`]. A large fleet has unrelated crashes all the time. No operator has
/// requested rebalancing, so its first loss halts it.
const MIN_TRIED_LOSS_COUNT: u32 = 3;
const COMPLETED_MOVES_PER_LOSS: u32 = 50;
/// The policy adds up this many rounds, because each may move only one service.
const COUNTED_POLICY_ROUNDS: usize = 10;

/// The replicated state of an unfinished operation that its API document omits.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(crate) struct OperationWatch {
    pub canary_count: Option<u32>,
    /// `None` means the scheduler's `min_healthy_ms`.
    pub min_healthy_ms: Option<u64>,
    pub should_roll_back: bool,
    pub force: bool,
    pub passed_trial_counts: BTreeMap<TrialSubject, u32>,
    /// When a target last became active.
    pub activated_at_ms: Option<u64>,
    /// When a target last passed its trial.
    pub passed_at_ms: Option<u64>,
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

    /// Halts a rollout whose canary for one of `subjects` could not take over.
    pub fn record_abort(&mut self, status: &Move, subjects: &[TrialSubject]) -> Option<()> {
        let id = status.operation_id?;
        let passed_counts = &self.watches.get(&id)?.passed_trial_counts;
        if self.operations.get(&id)?.kind == OperationKind::Rollout
            && subjects.iter().any(|subject| !passed_counts.contains_key(subject))
        {
            self.halt_operation(id, format!("the move of canary {} was aborted", status.service));
        }
        Some(())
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
        let reason = if kind == OperationKind::Rebalance {
            format!("the target of service {service} exited soon after its activation")
        } else if lost_count >= min_loss_count {
            format!("{lost_count} targets exited soon after their activation")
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
            self.watches.remove(&id);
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
        let is_watching = self.is_watching(id);
        let is_version_1 = self.is_version_1();
        let is_automatic =
            |kind| matches!(kind, OperationKind::PolicyRound | OperationKind::Rebalance);
        let operation = (self.operations.get_mut(&id))
            .filter(|it| is_watching || (is_automatic(it.kind) && !is_version_1))?;
        operation.lost_count += 1;
        list_failure(operation, service, strip_process_output(reason));
        self.topics.push(Topic::Operation(id));
        Some(operation.kind)
    }

    fn halt_operation(&mut self, id: OperationId, reason: String) {
        if self.is_watching(id)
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

pub(crate) fn count_failure(operation: &mut Operation, service: &str, reason: Option<&str>) {
    operation.failed_count += 1;
    list_failure(operation, service, reason.unwrap_or_default());
}

fn list_failure(operation: &mut Operation, service: &str, reason: &str) {
    if operation.failures.len() < MAX_LISTED_FAILURES {
        operation
            .failures
            .push(MoveFailure { service: service.to_owned(), reason: reason.to_owned() });
    }
}
