//! A holder that moves as a process image takes its program along.
//!
//! Its target continues the running build, whatever the definition or the host's files say. Another
//! build needs a takeover, or under an adapter a declared transfer, which the new program may refuse.

use splice_api::AdapterProgram;

use super::{
    Build, InstanceRecord, MoveGoal, MoveRecord, ServiceRecord, revisions::UNKNOWN_PROGRAM,
};

const DEPLOYMENT_REFUSAL: &str = "an unmodified server cannot hand its clients to another program; \
    force the rollout, which resets them, or create a second service and swap the listen URLs, \
    which lets them finish";
const MAX_HELLO_BYTES: usize = 4 << 10;

impl ServiceRecord {
    /// Returns what a move that was asked for `goal` deploys. An image deploys nothing on the side,
    /// unless its program allows rollouts and has no files, which only an image carries.
    pub fn restrict_goal(&self, goal: MoveGoal) -> MoveGoal {
        match goal {
            MoveGoal::UseLatest
                if self.moves_as_image()
                    && (!self.allows_rollouts() || self.files.get_required_host().is_some()) =>
            {
                MoveGoal::KeepRunning
            }
            goal => goal,
        }
    }

    /// Returns why only a takeover can reach `goal`.
    pub fn get_deployment_refusal(&self, goal: MoveGoal) -> Option<&'static str> {
        (self.is_unmodified_server() && self.restrict_goal(goal) != MoveGoal::KeepRunning)
            .then_some(DEPLOYMENT_REFUSAL)
    }

    /// Returns whether `instance` starts only to restore the holder's image, and so runs no program
    /// file of its host.
    pub fn is_image_target(&self, instance: &InstanceRecord) -> bool {
        let keeps_program = self
            .get_active_move()
            .is_none_or(|record| self.restrict_goal(record.goal) == MoveGoal::KeepRunning);
        keeps_program && self.can_restore_image(instance)
    }

    /// Returns the holder's adapter, if `instance` continues its image. The agent has reported the
    /// program of `instance` by then.
    pub(super) fn find_continued_adapter(
        &self,
        instance: &InstanceRecord,
    ) -> Option<&AdapterProgram> {
        let is_same_build = instance.build == self.revisions.running;
        self.get_adapter().filter(|_| is_same_build && self.can_restore_image(instance))
    }

    /// Returns whether the move of `record` must be refused, because it would deploy `build` to an
    /// adapter service that it should only relocate. Without an image, its target starts the program
    /// on its host's disk. That still loses less than a takeover, or than the holder's exit.
    pub fn is_unrequested_deployment(&self, record: &MoveRecord, build: Build) -> bool {
        self.get_adapter().is_some()
            && record.goal == MoveGoal::KeepRunning
            && ![build.program_digest, UNKNOWN_PROGRAM]
                .contains(&self.revisions.running.program_digest)
            && !record.request.force
            && record.departure.is_none()
    }

    pub fn is_unmodified_server(&self) -> bool {
        self.moves_as_image() && self.get_adapter().is_none()
    }

    pub(super) fn allows_rollouts(&self) -> bool {
        self.get_adapter().is_some_and(|adapter| adapter.allows_rollouts)
    }

    fn can_restore_image(&self, instance: &InstanceRecord) -> bool {
        self.moves_as_image()
            && instance.pid.is_none()
            && instance.takeover.is_none()
            && !self.get_active_move().is_some_and(|record| record.uses_declared_state)
    }

    fn moves_as_image(&self) -> bool {
        self.get_holder().is_some_and(|holder| holder.moves_as_image)
    }

    fn get_adapter(&self) -> Option<&AdapterProgram> {
        self.get_holder()?.adapter.as_ref()
    }
}

impl InstanceRecord {
    pub(super) fn record_adapter(&mut self, adapter: AdapterProgram) {
        if adapter.hello.len() <= MAX_HELLO_BYTES {
            self.adapter = Some(adapter);
        }
    }
}
