//! The new process's side of an upgrade, from the offer to the commit.

use super::UpgradeError;

/// The driver reads, writes and encrypts nothing on an inherited socket while this exists.
pub struct Successor {
    step: Step,
    /// The tunnels and clients of each worker.
    loads: Vec<usize>,
    previous_worker_count: usize,
}

#[derive(Clone, Copy)]
enum Step {
    Preparing,
    Importing,
    Verifying,
}

#[derive(Debug)]
pub enum SuccessorInput {
    /// Every worker has finished its imports so far, without an error.
    WorkersIdle,
    Tunnel {
        worker_index: usize,
        client_count: usize,
    },
    End,
}

#[derive(Debug, PartialEq, Eq)]
pub enum SuccessorAction {
    SendPrepared,
    /// Give the tunnel to this worker.
    Import(usize),
    WaitForWorkers,
    /// Start the workers if the send succeeds, and exit if not.
    SendCommit,
}

impl Successor {
    /// Starts once the offer's map is applied. The first action is to wait for the workers.
    pub fn new(worker_count: usize, previous_worker_count: usize) -> Self {
        Self { step: Step::Preparing, loads: vec![0; worker_count], previous_worker_count }
    }

    /// After an error the driver exits, which leaves the predecessor as it was.
    pub fn handle_input(&mut self, input: SuccessorInput) -> Result<SuccessorAction, UpgradeError> {
        use {SuccessorAction::*, SuccessorInput as Input};
        let action;
        let loads = &mut self.loads;
        (self.step, action) = match (self.step, input) {
            (Step::Preparing, Input::WorkersIdle) => (Step::Importing, SendPrepared),
            (Step::Importing, Input::Tunnel { mut worker_index, client_count }) => {
                if loads.len() != self.previous_worker_count {
                    worker_index = (0..loads.len()).min_by_key(|&it| loads[it]).unwrap_or(0);
                }
                let load = loads.get_mut(worker_index).ok_or(UpgradeError::Protocol)?;
                *load = load.saturating_add(client_count).saturating_add(1);
                (Step::Importing, Import(worker_index))
            }
            (Step::Importing, Input::End) => (Step::Verifying, WaitForWorkers),
            (Step::Verifying, Input::WorkersIdle) => return Ok(SendCommit),
            _ => return Err(UpgradeError::Protocol),
        };
        Ok(action)
    }
}
