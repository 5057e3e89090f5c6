//! Follows the target of a move after its activation, and charges its loss to the move's operation.

pub(super) mod failed_programs;

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{MoveMode, MoveOutcome, OperationId};

use self::failed_programs::blame_program;
use super::{Build, Deployment, MoveGoal, MoveRecord, ServiceRecord, revisions::UNKNOWN_PROGRAM};
use crate::{Since4, state::Cluster};

/// The exit of a tried build counts against an operation for this time after its activation.
pub(crate) const ATTRIBUTION_PERIOD_MS: u64 = 30_000;

/// The first run of an untried build.
#[derive(Serialize, Deserialize)]
pub(crate) struct Trial {
    /// `None` for a single move, and once the operation has counted the target as lost.
    pub operation_id: Option<OperationId>,
    pub subjects: Vec<TrialSubject>,
    /// The build with which the service restarts if the trial ends in a takeover.
    pub previous: Build,
    pub started_at_ms: u64,
    /// The holder has been healthy for the minimum time.
    has_passed: bool,
    /// The trial is that of a backup, and may have passed since. The first loss of the holder
    /// therefore repeats it.
    #[serde(with = "As::<Since4>")]
    is_unverified: bool,
}

/// What a trial tests. An operation has a canary and a batch size for each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum TrialSubject {
    AnyChange,
    RevisionChange { digest: u32 },
    Program { digest: u64 },
}

/// The activation of a tried build by an operation.
#[derive(Serialize, Deserialize)]
pub(crate) struct Activation {
    pub operation_id: OperationId,
    pub at_ms: u64,
}

impl ServiceRecord {
    pub fn get_open_trial(&self) -> Option<&Trial> {
        self.trial.as_deref().filter(|trial| !trial.has_passed)
    }

    /// Replaces the trial by one without an operation that can return to `previous`, or ends it.
    pub fn restart_trial(&mut self, previous: Option<Build>, cluster: &Cluster) {
        let (subjects, started_at_ms) = (vec![TrialSubject::AnyChange], cluster.time_ms);
        let is_unverified = self.trial.as_ref().is_some_and(|trial| trial.is_unverified);
        self.trial = previous.map(|previous| {
            Box::new(Trial {
                operation_id: None,
                subjects,
                previous,
                started_at_ms,
                has_passed: false,
                is_unverified,
            })
        });
    }

    pub fn mark_trial_unverified(&mut self) {
        self.trial.iter_mut().for_each(|trial| trial.is_unverified = true);
    }

    /// Starts an unverified trial again as an ordinary one. Returns whether there was one.
    fn repeat_unverified_trial(&mut self, cluster: &Cluster) -> bool {
        let trial = self.trial.as_mut().filter(|trial| trial.is_unverified && !trial.has_passed);
        trial.map(|it| (it.is_unverified, it.started_at_ms) = (false, cluster.time_ms)).is_some()
    }

    /// Returns what is untried if the target of `record` runs `build`.
    pub fn list_trial_subjects(&self, record: &MoveRecord, build: Build) -> Vec<TrialSubject> {
        let tried = self.get_tried_build(record);
        let mut subjects = Vec::new();
        if record.request.mode == MoveMode::Readdress {
            return subjects;
        }
        if build.revision_index != tried.revision_index {
            let previous = self.get_revision(tried.revision_index);
            let digest = self.get_revision(build.revision_index).compute_change_digest(&previous);
            subjects.push(TrialSubject::RevisionChange { digest });
        }
        if ![tried.program_digest, UNKNOWN_PROGRAM].contains(&build.program_digest) {
            subjects.push(TrialSubject::Program { digest: build.program_digest });
        }
        if !subjects.is_empty() {
            subjects.push(TrialSubject::AnyChange);
        }
        subjects
    }

    /// Returns the batches in which the service's open trial and its active move take part.
    pub fn list_trial_batches(&self) -> Vec<(OperationId, TrialSubject)> {
        let trial = self.get_open_trial().map(|it| (it.operation_id, it.subjects.clone()));
        let attempt = self.get_active_move().zip(self.get_successor()).map(|(record, target)| {
            (record.status.operation_id, self.list_trial_subjects(record, target.build))
        });
        (trial.into_iter().chain(attempt))
            .flat_map(|(id, subjects)| subjects.into_iter().filter_map(move |it| Some((id?, it))))
            .collect()
    }

    /// Records that the source of the active move has released the service to `build`.
    pub(super) fn record_activation(&mut self, build: Build, cluster: &mut Cluster) -> Option<()> {
        let record = self.get_active_move()?;
        let (operation_id, goal, is_cancelled) =
            (record.status.operation_id, record.goal, record.is_cancelled);
        let subjects = self.list_trial_subjects(record, build);
        let undo_build = self.get_undo_build(cluster);
        let replaced = std::mem::replace(&mut self.revisions.running, build);
        let previous = self.get_open_trial().map_or(replaced, |trial| trial.previous);
        if goal == MoveGoal::UseLatest && build.revision_index != replaced.revision_index {
            let (version, revision_index) =
                (operation_id.unwrap_or(cluster.version), build.revision_index);
            self.record_or_join_deployment(
                Deployment { version, previous: undo_build, revision_index },
                cluster,
            );
            if !is_cancelled {
                self.skip_superseded_moves(cluster);
            }
        }
        if let MoveGoal::Deploy(index) = goal
            && operation_id.is_some_and(|id| !cluster.is_halted(id))
        {
            self.revisions.clear_failure(index);
        }
        let at_ms = cluster.time_ms;
        cluster.record_progress(operation_id, &[]);
        self.trial.take_if(|_| build != replaced);
        (self.activation, self.revisions.charged_operation_id) = (None, None);
        if subjects.is_empty() {
            self.activation = operation_id.map(|operation_id| Activation { operation_id, at_ms });
            // A build may fail a fixed time after each start, so one process must last the trial.
            if let Some(trial) = &mut self.trial
                && !(trial.has_passed && cluster.is_version_3())
            {
                trial.started_at_ms = at_ms;
            }
        } else {
            let trial = Trial {
                operation_id,
                subjects,
                previous,
                started_at_ms: at_ms,
                has_passed: false,
                is_unverified: false,
            };
            self.trial = Some(Box::new(trial));
        }
        Some(())
    }

    pub fn pass_trial(&mut self, cluster: &mut Cluster) {
        if let Some(trial) = self.trial.as_mut().filter(|trial| !trial.has_passed) {
            trial.has_passed = true;
            cluster.record_progress(trial.operation_id, &trial.subjects);
            if trial.operation_id.is_some_and(|id| !cluster.is_halted(id)) {
                cluster.clear_program_failure(self.revisions.running.program_digest);
            }
        }
    }

    /// Halts the trial's operation for a fault of the build itself. The holder keeps the service,
    /// and may still pass the trial.
    pub fn fail_trial(&mut self, reason: &str, cluster: &mut Cluster) {
        if let Some(trial) = &self.trial {
            blame_program(&trial.subjects, trial.previous, cluster);
        }
        self.halt_trial_operation(reason, cluster);
    }

    /// Handles an exit that a replica of the same build has survived. The trial starts again.
    /// [`Self::attribute_exit`] has counted the exit, which earlier versions did here once more.
    pub(super) fn fail_open_trial(&mut self, reason: &str, cluster: &mut Cluster) {
        if !self.repeat_unverified_trial(cluster)
            && let Some(trial) = &mut self.trial
            && (!trial.has_passed
                || (trial.operation_id.filter(|_| !cluster.is_version_6()))
                    .is_some_and(|id| cluster.count_exit(id, &self.spec.name, reason)))
        {
            trial.started_at_ms = cluster.time_ms;
            self.fail_trial(reason, cluster);
        }
        self.revisions.charged_operation_id = None;
    }

    /// Returns to the previous build if the takeover interrupts a trial, its operation or a rollback,
    /// or the watch of the deployment in which the running build has failed.
    pub(super) fn end_trial_by_takeover(&mut self, reason: &str, cluster: &mut Cluster) {
        let is_repeated = self.repeat_unverified_trial(cluster);
        let is_watched = !cluster.is_version_4()
            || self
                .revisions
                .last_deployment
                .is_some_and(|it| cluster.has_halted_watch(it.version));
        if let Some(Trial { operation_id, previous, has_passed, .. }) = self.trial.as_deref()
            && !is_repeated
            && (!has_passed
                || operation_id
                    .is_some_and(|id| cluster.is_watching(id) || cluster.has_halted_watch(id))
                || (is_watched
                    && self.revisions.is_latest_failed
                    && self.revisions.get_pending_index().is_none()))
        {
            let previous = *previous;
            self.halt_trial_operation(reason, cluster);
            (self.revisions.running, self.trial) = (previous, None);
        }
        let rollbacks: Vec<_> = (self.moves.iter())
            .filter_map(|record| match (record.goal, record.status.outcome) {
                (MoveGoal::Restore(build), None) => Some((record.id(), record.is_active(), build)),
                _ => None,
            })
            .collect();
        for (move_id, is_active, build) in rollbacks {
            self.revisions.running = build;
            if cluster.is_version_3() && !is_active {
                self.finish_move(move_id, MoveOutcome::Failed, Some(reason.to_owned()), cluster);
            }
        }
        // A build that keeps exiting must reach the limit of its operation's late exits.
        let running = self.revisions.running;
        self.trial.take_if(|trial| {
            let is_watched =
                trial.operation_id.is_some_and(|id| cluster.late_watches.contains_key(&id));
            trial.previous == running || !(is_watched || is_repeated)
        });
        self.activation = None;
        if let Some(operation_id) = self.revisions.charged_operation_id.take() {
            cluster.count_state_loss(operation_id);
        }
    }

    /// Counts the exit of the holder against the operation that has deployed or just activated it.
    pub(super) fn attribute_exit(&mut self, reason: &str, cluster: &mut Cluster) {
        if let Some(trial) = self.trial.as_deref().filter(|_| cluster.is_version_3())
            && trial.operation_id.is_some_and(|id| cluster.count_exit(id, &self.spec.name, reason))
        {
            self.fail_trial(reason, cluster);
            self.trial.iter_mut().for_each(|trial| trial.has_passed = false);
        }
        self.fail_activation(reason, cluster);
    }

    /// Counts a fault of a tried build against the operation that has just activated it.
    pub fn fail_activation(&mut self, reason: &str, cluster: &mut Cluster) {
        if let Some(Activation { operation_id, at_ms }) = self.activation.take()
            && cluster.time_ms.saturating_sub(at_ms) < ATTRIBUTION_PERIOD_MS
        {
            cluster.record_tried_loss(operation_id, &self.spec.name, reason);
            if cluster.is_version_6() && cluster.is_watching(operation_id) {
                self.revisions.charged_operation_id = Some(operation_id);
            }
        }
    }

    fn halt_trial_operation(&mut self, reason: &str, cluster: &mut Cluster) {
        let Some(trial) = &mut self.trial else { return };
        let running_index = self.revisions.running.revision_index;
        if running_index != trial.previous.revision_index {
            self.revisions.mark_failed(running_index, cluster);
        }
        if let Some(operation_id) = trial.operation_id.take() {
            cluster.record_untried_loss(operation_id, &self.spec.name, reason);
            self.revisions.charged_operation_id = cluster.is_version_6().then_some(operation_id);
        }
    }
}
