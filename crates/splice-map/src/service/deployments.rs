//! Keeps a service's moves and first instance consistent with the revision that the operator chose.

use splice_api::{Directive, MoveMode, MovePhase, OperationId};

use super::{
    Build, Deployment, MoveGoal, MoveRecord, ServiceRecord, TrialSubject,
    revisions::UNKNOWN_PROGRAM,
};
use crate::state::Cluster;

/// The reason of the takeover that `service restart` causes.
pub(crate) const RESTART_REASON: &str = "restarted by an operator";

impl ServiceRecord {
    /// Returns the deployment that an undo reverses. One in progress counts whatever the definition is.
    pub fn find_reversible_deployment(
        &self,
        to_revision: Option<u32>,
        cluster: &Cluster,
    ) -> Option<Deployment> {
        (self
            .get_unfinished_deployment()
            .filter(|_| to_revision.is_none() && cluster.is_version_4()))
        .or_else(|| self.revisions.find_reversible_deployment(to_revision))
    }

    /// Returns the build to which an undo of the next deployment returns: the running one, unless
    /// its revision has failed its trial.
    pub fn get_undo_build(&self, cluster: &Cluster) -> Build {
        let running = self.revisions.running;
        let is_skipped =
            !cluster.is_version_6() || self.revisions.has_failed(running.revision_index);
        self.get_open_trial().filter(|_| is_skipped).map_or(running, |trial| trial.previous)
    }

    /// Returns whether the holder and any target run the revision that `goal` names.
    pub fn has_reached_goal(&self, goal: MoveGoal) -> bool {
        let index = self.revisions.running.revision_index;
        goal.get_revision_index() == Some(index)
            && self.route.holder.is_some()
            && self.get_successor().is_none_or(|it| it.build.revision_index == index)
    }

    /// Records `deployment`, unless it only anticipates an unfinished one of the same revision.
    pub(super) fn record_or_join_deployment(&mut self, deployment: Deployment, cluster: &Cluster) {
        let joined = (self.get_unfinished_deployment())
            .filter(|it| it.revision_index == deployment.revision_index && cluster.is_version_4());
        let version = joined.unwrap_or(deployment).version;
        self.revisions.record_deployment(Deployment { version, ..deployment }, cluster);
    }

    /// Records that a restart has replaced the build `previous` by the running revision.
    pub fn record_restart_deployment(&mut self, previous: Build, cluster: &Cluster) {
        let (version, revision_index) = (cluster.version, self.revisions.running.revision_index);
        self.record_or_join_deployment(Deployment { version, previous, revision_index }, cluster);
        if cluster.is_version_4() {
            self.revisions.running.program_digest = UNKNOWN_PROGRAM;
        }
    }

    /// Returns the version of the deployment, if the successor's start with `build` replaces only
    /// the program, and an operator has asked for that start.
    pub fn find_program_deployment(&self, build: Build, cluster: &Cluster) -> Option<OperationId> {
        let Some(record) = self.get_active_move() else {
            let is_replaced = ![build.program_digest, UNKNOWN_PROGRAM]
                .contains(&self.revisions.running.program_digest);
            let is_restart = self.route.holder.is_none()
                && self.recovery.last_failure.as_deref() == Some(RESTART_REASON);
            return (is_replaced && is_restart).then_some(cluster.version);
        };
        let is_requested = match record.goal {
            MoveGoal::ReplaceProgram | MoveGoal::UseLatest => true,
            MoveGoal::KeepRunning => {
                record.status.operation_id.is_some() || record.departure.is_none()
            }
            MoveGoal::Deploy(_) | MoveGoal::Restore(_) => false,
        };
        let subjects = self.list_trial_subjects(record, build);
        (is_requested && matches!(subjects[..], [TrialSubject::Program { .. }, ..]))
            .then(|| record.status.operation_id.unwrap_or(cluster.version))
    }

    /// Skips the queued moves that would replace the latest revision, which has just been deployed.
    pub fn skip_superseded_moves(&mut self, cluster: &mut Cluster) {
        let latest_index = self.revisions.latest_index;
        if cluster.is_version_4() && self.revisions.get_pending_index().is_none() {
            let is_superseded = |it: &MoveRecord| {
                it.goal.get_revision_index().is_some_and(|index| index != latest_index)
            };
            for move_id in self.list_queued_moves(is_superseded) {
                self.skip_move(move_id, "a later revision has been deployed", cluster);
            }
        }
    }

    /// Records the deployment that a queued move of a reshuffle or batch is going to make.
    pub(super) fn record_planned_deployment(&mut self, cluster: &Cluster) -> Option<()> {
        let revision_index = self.revisions.get_pending_index().filter(|&index| {
            cluster.is_version_4()
                && !self.revisions.is_latest_failed
                && self.get_active_move().is_none_or(|it| it.goal == MoveGoal::KeepRunning)
                && self.get_unfinished_deployment().is_none_or(|it| it.revision_index != index)
                && self.moves.iter().all(|it| it.goal.get_revision_index().is_none())
        })?;
        let version = (self.iter_moves(MovePhase::Queued))
            .filter(|it| it.goal == MoveGoal::UseLatest && it.request.mode == MoveMode::Move)
            .find_map(|it| it.status.operation_id)?;
        let previous = self.get_undo_build(cluster);
        self.revisions.record_deployment(Deployment { version, previous, revision_index }, cluster);
        Some(())
    }

    /// Applies a queued rollback to a service without a holder, which has nothing to move.
    pub fn roll_back_unless_started(&mut self) {
        let build = self.moves.iter().rev().find_map(|record| match record.goal {
            MoveGoal::Restore(build) => Some(build),
            _ => None,
        });
        if let Some(build) = build.filter(|_| self.route.holder.is_none())
            && build.revision_index != self.revisions.running.revision_index
        {
            (self.revisions.running, self.trial) = (build, None);
            self.recovery.launch_due_at_ms = 0;
        }
    }

    /// Stops a first instance whose revision was replaced while it started.
    pub(super) fn stop_outdated_launch(&mut self, cluster: &Cluster) {
        if let Some(first) = self.get_successor().filter(|_| self.route.holder.is_none())
            && first.pid.is_none()
            && first.build.revision_index != self.revisions.running.revision_index
            && cluster.is_version_4()
        {
            self.deactivate_instance(first.id(), Directive::Stop);
        }
    }

    pub(super) fn get_unfinished_deployment(&self) -> Option<Deployment> {
        self.revisions.last_deployment.filter(|deployment| {
            self.moves.iter().any(|MoveRecord { status, is_cancelled, .. }| {
                status.operation_id == Some(deployment.version)
                    && status.outcome.is_none()
                    && !is_cancelled
            })
        })
    }
}
