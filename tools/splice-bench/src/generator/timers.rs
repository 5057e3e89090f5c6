//! The connections' timers.

use crate::time::{MILLISECOND, Micros, NEVER, TimerQueue};

/// Covers QUIC's acknowledgement and loss timers.
const NEAR_HORIZON: Micros = 100 * MILLISECOND;

/// Most QUIC packets set a short timer. Keeping those in a small queue of their own leaves the
/// large queue, which does not fit the CPU cache, untouched. A timer may expire early.
#[derive(Default)]
pub struct ConnectionTimers {
    near: TimerQueue<usize>,
    far: TimerQueue<usize>,
}

/// The deadlines of one connection in each queue.
pub struct Deadlines {
    near: Micros,
    far: Micros,
}

impl Default for Deadlines {
    fn default() -> Self {
        Self { near: NEVER, far: NEVER }
    }
}

impl ConnectionTimers {
    /// Makes the timer of `key` expire no later than `deadline`, and disarms its expired ones.
    pub fn schedule_timer(
        &mut self,
        key: usize,
        current: &mut Deadlines,
        deadline: Micros,
        now: Micros,
    ) {
        let far = if current.far <= now { NEVER } else { current.far };
        let (near, far) = match deadline {
            _ if deadline >= far => (NEVER, far),
            _ if deadline < now + NEAR_HORIZON => (deadline, far),
            _ => (NEVER, deadline),
        };
        self.near.set_deadline(key, &mut current.near, near);
        self.far.set_deadline(key, &mut current.far, far);
    }

    pub fn cancel_timer(&mut self, key: usize, current: &mut Deadlines) {
        self.schedule_timer(key, current, NEVER, NEVER);
    }

    pub fn get_next_deadline(&self) -> Micros {
        self.near.get_next_deadline().min(self.far.get_next_deadline())
    }

    /// Returns the key of the earliest timer that has expired at `now`. The caller must schedule
    /// or cancel it.
    pub fn find_expired(&self, now: Micros) -> Option<usize> {
        let timer = [self.near.peek_timer(), self.far.peek_timer()].into_iter().flatten().min()?;
        (timer.0 <= now).then_some(timer.1)
    }
}
