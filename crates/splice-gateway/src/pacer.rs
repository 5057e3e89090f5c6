//! Spaces the turns of a loaded worker, so that it is not woken for every message.

use std::{
    thread,
    time::{Duration, Instant},
};

const RATE_WINDOW: Duration = Duration::from_millis(20);

/// Sleeps between turns while events arrive at more than one per `interval`.
pub(crate) struct Pacer {
    interval: Duration,
    window_start: Instant,
    event_count: u32,
    is_loaded: bool,
}

impl Pacer {
    pub(crate) fn new(interval_us: u16) -> Self {
        let interval = Duration::from_micros(interval_us.into());
        Self { interval, window_start: Instant::now(), event_count: 0, is_loaded: false }
    }

    /// Ends the turn that began at `turn_start`. Work that is due at `deadline` is not delayed.
    pub(crate) fn end_turn(
        &mut self,
        turn_start: Instant,
        event_count: usize,
        deadline: Option<Instant>,
    ) {
        self.event_count += event_count as u32;
        let elapsed = turn_start - self.window_start;
        if elapsed >= RATE_WINDOW {
            self.is_loaded = self.interval * self.event_count > elapsed;
            (self.window_start, self.event_count) = (turn_start, 0);
        }
        let next_turn = turn_start + self.interval;
        if self.is_loaded && deadline.is_none_or(|deadline| deadline >= next_turn) {
            thread::sleep(next_turn.saturating_duration_since(Instant::now()));
        }
    }
}
