//! A holder that moves as a process image takes its program along.
//!
//! Its target continues the running build, whatever the definition or the host's files say. Only a
//! takeover can deploy another one.

use super::{InstanceRecord, MoveGoal, ServiceRecord};

const DEPLOYMENT_REFUSAL: &str = "an unmodified server cannot hand its clients to another program; \
    force the rollout, which resets them, or create a second service and swap the listen URLs, \
    which lets them finish";

impl ServiceRecord {
    /// Returns what a move that was asked for `goal` deploys: nothing on the side for an image.
    pub fn restrict_goal(&self, goal: MoveGoal) -> MoveGoal {
        match goal {
            MoveGoal::UseLatest if self.moves_as_image() => MoveGoal::KeepRunning,
            goal => goal,
        }
    }

    /// Returns why only a takeover can reach `goal`.
    pub fn get_deployment_refusal(&self, goal: MoveGoal) -> Option<&'static str> {
        (self.moves_as_image() && self.restrict_goal(goal) != MoveGoal::KeepRunning)
            .then_some(DEPLOYMENT_REFUSAL)
    }

    /// Returns whether `instance` starts only to restore the holder's image, and so runs no program
    /// file of its host.
    pub fn is_image_target(&self, instance: &InstanceRecord) -> bool {
        self.moves_as_image() && instance.pid.is_none() && instance.takeover.is_none()
    }

    pub fn moves_as_image(&self) -> bool {
        self.get_holder().is_some_and(|holder| holder.moves_as_image)
    }
}
