//! Delays the snapshot of a move until work outside the event loop has reached the service.

use std::{sync::Arc, time::Duration};

/// Dropping a hold wakes no event loop, so a pause that waits for one polls.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Keeps a move from taking its snapshot. See [`Context::hold_move`](crate::Context::hold_move).
#[derive(Debug, Clone)]
#[must_use = "the hold ends when this value is dropped"]
pub struct MoveHold {
    _counter: Arc<()>,
}

/// Decides whether a pause may go on to its snapshot.
#[derive(Default)]
pub(crate) struct MoveHolds {
    /// Each hold owns one more reference.
    counter: Arc<()>,
    /// The counters of the holds that have outlasted a checkpoint's timeout.
    overdue_counters: Vec<Arc<()>>,
    /// The mailbox has not been drained without a hold since the pause began.
    pub(crate) is_pause_waiting: bool,
}

impl MoveHolds {
    pub(crate) fn create_hold(&self) -> MoveHold {
        MoveHold { _counter: Arc::clone(&self.counter) }
    }

    pub(crate) fn is_held(&mut self) -> bool {
        self.overdue_counters.retain_mut(|counter| Arc::get_mut(counter).is_none());
        Arc::get_mut(&mut self.counter).is_none() || !self.overdue_counters.is_empty()
    }

    /// Marks the current holds as overdue.
    pub(crate) fn mark_overdue(&mut self) {
        self.overdue_counters.push(std::mem::take(&mut self.counter));
    }

    pub(crate) fn has_overdue_hold(&self) -> bool {
        self.overdue_counters.iter().any(|counter| Arc::strong_count(counter) > 1)
    }

    /// Returns how soon the mailbox must be drained again, if the pause waits for that.
    pub(crate) fn get_poll_delay(&self) -> Option<Duration> {
        let is_held = Arc::strong_count(&self.counter) > 1 || self.has_overdue_hold();
        self.is_pause_waiting.then_some(if is_held { POLL_INTERVAL } else { Duration::ZERO })
    }
}
