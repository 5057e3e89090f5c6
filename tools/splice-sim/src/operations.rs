//! Reshuffles, rollouts and rollbacks, under which every other promise must hold too.

use splice_api::{ReshuffleRequest, RollbackRequest, RolloutRequest, ServiceUpdate};
use splice_map::Command;

use crate::world::{SERVICE_COUNT, World};

/// Short enough for several stages in one run, and long enough for a fault to hit a trial.
const MIN_HEALTHY_MS: u64 = 500;

impl World {
    /// Starts an operation, unless one is unfinished.
    pub fn request_operation(&mut self) {
        if !self.are_operations_finished() {
            return;
        }
        let environment = &mut self.environment;
        let (name, command) = match environment.draw_index(4) {
            0 => ("reshuffles", Command::Reshuffle(ReshuffleRequest::default())),
            1 => ("rollbacks", Command::StartRollback(RollbackRequest::default())),
            _ => {
                let set_environment =
                    [("RELEASE".to_owned(), environment.now_ms.to_string())].into();
                let update = ServiceUpdate { set_environment, ..ServiceUpdate::default() };
                for name in (0..SERVICE_COUNT).map(|index| format!("service{index}")) {
                    let _ = environment
                        .commit_command(Command::UpdateService { name, update: update.clone() });
                }
                let min_healthy_ms = Some(MIN_HEALTHY_MS);
                (
                    "rollouts",
                    Command::StartRollout(RolloutRequest { min_healthy_ms, ..Default::default() }),
                )
            }
        };
        // There may be no quorum, or nothing to undo.
        if environment.commit_command(command).is_ok() {
            environment.count_event(name);
        }
    }

    pub fn are_operations_finished(&self) -> bool {
        self.environment.control.map.list_operations().iter().all(|it| it.finished_at_ms.is_some())
    }
}
