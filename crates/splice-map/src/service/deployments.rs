//! Keeps a service's moves and first instance consistent with the revision that the operator chose.

use splice_api::{Directive, MoveMode, MovePhase};

use super::{Deployment, MoveGoal, MoveRecord, ServiceRecord};
use crate::state::Cluster;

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
        let previous = self.get_open_trial().map_or(self.revisions.running, |trial| trial.previous);
        self.revisions.record_deployment(Deployment { version, previous, revision_index }, cluster);
        Some(())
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

    fn get_unfinished_deployment(&self) -> Option<Deployment> {
        self.revisions.last_deployment.filter(|deployment| {
            self.moves.iter().any(|MoveRecord { status, is_cancelled, .. }| {
                status.operation_id == Some(deployment.version)
                    && status.outcome.is_none()
                    && !is_cancelled
            })
        })
    }
}
