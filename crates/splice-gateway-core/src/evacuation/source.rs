//! The evacuated gateway's side of the commit.

use std::time::{Duration, Instant};

use super::{BatchId, Decision, Reply};

/// A commit is sent again after this long without an answer.
const RESEND_INTERVAL: Duration = Duration::from_millis(100);

/// Decides the batches of one evacuation, one at a time.
#[derive(Debug, Default, Clone, PartialEq, Eq, Hash)]
pub struct Source {
    decision: Decision,
    step: Step,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
enum Step {
    #[default]
    Idle,
    Offered {
        id: BatchId,
        deadline: Instant,
    },
    /// No step leads back from here to a running connection on this machine.
    Committed {
        id: BatchId,
        resend_time: Instant,
    },
}

/// Work for the driver, on the batch in progress.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SourceAction {
    /// Discard the sockets, and send the decision.
    Commit(Decision),
    /// Resume the connections, and send the decision.
    Abort(Decision),
    Resend(Decision),
    /// Forward the buffered packets.
    Release,
    /// The target has lost the connections, and so has ended the evacuation.
    Fail,
}

impl Source {
    /// Returns whether the next batch may be offered.
    pub fn is_idle(&self) -> bool {
        self.step == Step::Idle
    }

    /// Returns whether any batch is committed. Until then the evacuation can end without a trace.
    pub fn has_committed(&self) -> bool {
        self.decision.last_committed > BatchId(0)
    }

    /// Numbers a batch whose flows are fenced. It is aborted unless it is staged by `deadline`.
    pub fn offer_batch(&mut self, deadline: Instant) -> BatchId {
        assert!(self.is_idle(), "one batch is in progress at a time");
        let id = BatchId(self.decision.last_decided.0 + 1);
        self.step = Step::Offered { id, deadline };
        id
    }

    pub fn handle_reply(&mut self, reply: Reply, now: Instant) -> Option<SourceAction> {
        match (self.step, reply) {
            (Step::Offered { id, .. }, Reply::Staged(staged)) if staged == id => {
                self.decision = Decision { last_decided: id, last_committed: id };
                self.step = Step::Committed { id, resend_time: now + RESEND_INTERVAL };
                Some(SourceAction::Commit(self.decision))
            }
            (Step::Offered { id, .. }, Reply::Refused(refused)) if refused == id => {
                Some(self.abort_batch(id))
            }
            (Step::Committed { id, .. }, Reply::Active(active)) if active == id => {
                self.step = Step::Idle;
                Some(SourceAction::Release)
            }
            (Step::Committed { id, .. }, Reply::Lost(lost)) if lost == id => {
                Some(SourceAction::Fail)
            }
            _ => None,
        }
    }

    /// Returns when to call [`Self::handle_timeout`].
    pub fn get_deadline(&self) -> Option<Instant> {
        match self.step {
            Step::Idle => None,
            Step::Offered { deadline, .. } => Some(deadline),
            Step::Committed { resend_time, .. } => Some(resend_time),
        }
    }

    pub fn handle_timeout(&mut self, now: Instant) -> Option<SourceAction> {
        match self.step {
            Step::Offered { id, deadline } if deadline <= now => Some(self.abort_batch(id)),
            Step::Committed { id, resend_time } if resend_time <= now => {
                self.step = Step::Committed { id, resend_time: now + RESEND_INTERVAL };
                Some(SourceAction::Resend(self.decision))
            }
            _ => None,
        }
    }

    fn abort_batch(&mut self, id: BatchId) -> SourceAction {
        (self.decision.last_decided, self.step) = (id, Step::Idle);
        SourceAction::Abort(self.decision)
    }
}
