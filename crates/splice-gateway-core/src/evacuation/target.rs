//! The receiving gateway's side of the commit.

use super::{BatchId, Decision, Reply};

/// Holds at most one staged batch `B`, whose flows the driver keeps fenced.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Target<B> {
    /// No batch up to this one is staged any more.
    last_closed: BatchId,
    last_active: BatchId,
    staged: Option<(BatchId, B)>,
}

/// Work for the driver.
#[derive(Debug, PartialEq, Eq)]
pub enum TargetAction<B> {
    /// Unfence the batch and serve its connections. Then send the reply.
    Activate(B, Reply),
    /// Close the batch's sockets without sending a packet.
    Discard(B),
    Send(Reply),
}

impl<B> Default for Target<B> {
    fn default() -> Self {
        Self { last_closed: BatchId(0), last_active: BatchId(0), staged: None }
    }
}

impl<B> Target<B> {
    /// Returns `None` for a batch that has arrived too late. Otherwise the driver discards the
    /// returned batch, if any, imports the new one, and calls [`Self::finish_staging`].
    pub fn start_staging(&mut self, id: BatchId) -> Option<Option<B>> {
        let is_repeated = self.staged.as_ref().is_some_and(|(staged, _)| *staged >= id);
        // The source offers a batch only once the previous one is aborted or active.
        (id > self.last_closed && !is_repeated).then(|| {
            self.last_closed = BatchId(id.0 - 1);
            self.take_staged()
        })
    }

    /// Takes the result of the import, and returns the reply.
    pub fn finish_staging(&mut self, id: BatchId, batch: Option<B>) -> Reply {
        self.staged = batch.map(|batch| (id, batch));
        if self.staged.is_some() {
            return Reply::Staged(id);
        }
        self.last_closed = id;
        Reply::Refused(id)
    }

    pub fn handle_decision(&mut self, decision: Decision) -> Option<TargetAction<B>> {
        let Decision { last_decided, last_committed } = decision;
        self.last_closed = self.last_closed.max(last_decided);
        match self.staged.take_if(|(id, _)| *id <= last_decided) {
            Some((id, batch)) if id == last_committed => {
                self.last_active = id;
                Some(TargetAction::Activate(batch, Reply::Active(id)))
            }
            Some((_, batch)) => Some(TargetAction::Discard(batch)),
            None if last_committed > self.last_active => {
                Some(TargetAction::Send(Reply::Lost(last_committed)))
            }
            None => (last_committed == last_decided)
                .then_some(TargetAction::Send(Reply::Active(last_committed))),
        }
    }

    /// Returns the staged batch, to discard it when the evacuation ends.
    pub fn take_staged(&mut self) -> Option<B> {
        let (id, batch) = self.staged.take()?;
        self.last_closed = self.last_closed.max(id);
        Some(batch)
    }
}
