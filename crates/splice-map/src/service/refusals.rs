//! What control knows about a holder's refusal to move.
//!
//! | kind | source | a move without `force` | a forced move |
//! |---|---|---|---|
//! | Permanent refusal | The `RefusesMoves` report | Is refused at the request | Is a takeover |
//! | Blocker | Heartbeats, while it lasts | Is tried | Is tried |
//! | Target's refusal | The last abort | Is tried | Is tried |
//!
//! Only a permanent refusal decides anything. The others may have ended, so they are only shown.

use serde::{Deserialize, Serialize};

use super::{MoveGoal, ServiceRecord};

/// The last cause that an instance has reported in its heartbeats.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MoveBlocker {
    pub cause: String,
    pub recorded_at_ms: u64,
}

/// Why a target has refused the instance's state.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TargetRefusal {
    pub cause: String,
    /// A target with another revision may accept that state.
    pub revision_index: u32,
}

impl ServiceRecord {
    /// Returns why only a forced move can give the service a new process.
    pub fn get_move_refusal(&self) -> Option<&str> {
        self.get_holder()?.move_refusal.as_deref()
    }

    /// Returns why only a takeover can give the service a new process for `goal`.
    pub fn get_permanent_refusal(&self, goal: MoveGoal) -> Option<&str> {
        self.get_move_refusal().or(self.get_deployment_refusal(goal))
    }

    /// Returns why a move with `goal` would be refused now, as far as control knows.
    pub fn find_known_refusal(&self, goal: MoveGoal) -> Option<&str> {
        let goal = self.restrict_goal(goal);
        let (holder, revisions) = (self.get_holder()?, &self.revisions);
        let revision_index = goal.get_revision_index().unwrap_or(match goal {
            MoveGoal::UseLatest if !revisions.is_latest_failed => revisions.latest_index,
            _ => revisions.running.revision_index,
        });
        let target_refusal =
            holder.target_refusal.as_ref().filter(|it| it.revision_index == revision_index);
        (holder.move_refusal.as_deref().or(self.get_deployment_refusal(goal)))
            .or(holder.move_blocker.as_ref().map(|it| it.cause.as_str()))
            .or(target_refusal.map(|it| it.cause.as_str()))
    }

    /// Returns a known refusal of an evacuation, or of a requested move.
    pub fn find_any_refusal(&self) -> Option<&str> {
        self.find_known_refusal(MoveGoal::KeepRunning)
            .or_else(|| self.find_known_refusal(MoveGoal::UseLatest))
    }

    /// Returns what a forced move with `goal` would lose, as far as control knows.
    pub fn predict_forced_loss(&self, goal: MoveGoal) -> Option<String> {
        let cause = self.find_known_refusal(goal).filter(|_| self.is_revision_known())?;
        Some(match self.get_permanent_refusal(goal) {
            Some(_) if goal == MoveGoal::ReplaceProgram => {
                format!("if its program was replaced, loses its state and clients: {cause}")
            }
            Some(_) => format!("loses its state and clients: {cause}"),
            None => format!("may lose clients or its state: {cause}"),
        })
    }
}
