//! The running process's side of an upgrade, from its offer to the commit.

use std::time::{Duration, Instant};

use super::{UpgradeError, format::Reply};

/// The driver applies no map change and no report of an earlier process while this exists.
pub struct Predecessor {
    step: Step,
    worker_count: usize,
    timeout: Duration,
    /// When [`PredecessorInput::Timeout`] is due.
    pub deadline: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Offered,
    /// With the number of workers that have not sent their tunnels.
    Exporting(usize),
    Exported,
    /// The channel is shut down, so `Commit` is either queued or can never be sent.
    Cancelled,
}

#[derive(Debug)]
pub enum PredecessorInput {
    Reply(Reply),
    WorkerExported,
    Timeout,
    /// The channel has ended, and nothing is queued.
    Closed,
}

#[derive(Debug, PartialEq, Eq)]
pub enum PredecessorAction {
    /// Have each worker stop after its turn, and send its tunnels.
    FreezeWorkers,
    WaitForWorker,
    SendEnd,
    /// Shut the channel down, and read it once more.
    ShutDownChannel,
    /// The upgrade is committed: forget the exported tunnels and the listeners.
    Release,
}

impl Predecessor {
    /// Starts once the offer is sent. `timeout` limits the wait for `Prepared`, and then the freeze.
    pub fn new(worker_count: usize, timeout: Duration, now: Instant) -> Self {
        Self { step: Step::Offered, worker_count, timeout, deadline: now + timeout }
    }

    /// After an error the driver shuts the channel down, and its workers continue as before.
    pub fn handle_input(
        &mut self,
        input: PredecessorInput,
        now: Instant,
    ) -> Result<PredecessorAction, UpgradeError> {
        use {PredecessorAction::*, PredecessorInput as Input};
        let action;
        (self.step, action) = match (self.step, input) {
            (Step::Offered, Input::Reply(Reply::Prepared)) => {
                self.deadline = now + self.timeout;
                (Step::Exporting(self.worker_count), FreezeWorkers)
            }
            (Step::Exporting(1), Input::WorkerExported) => (Step::Exported, SendEnd),
            (Step::Exporting(count), Input::WorkerExported) => {
                (Step::Exporting(count - 1), WaitForWorker)
            }
            (Step::Exported, Input::Timeout) => (Step::Cancelled, ShutDownChannel),
            (Step::Exported | Step::Cancelled, Input::Reply(Reply::Commit)) => return Ok(Release),
            (Step::Offered, Input::Timeout) => return Err(UpgradeError::Timeout(Reply::Prepared)),
            (Step::Cancelled, _) | (_, Input::Timeout) => {
                return Err(UpgradeError::Timeout(Reply::Commit));
            }
            (_, Input::Closed) => return Err(UpgradeError::Closed),
            _ => return Err(UpgradeError::Protocol),
        };
        Ok(action)
    }
}
