//! Detects the queues that a paced copy builds, in the network or at the target.
//!
//! A `Sync` record in the middle of a round is a probe. The copy pauses for as long as its answer is
//! overdue. See `journal/large-state.md`.

use std::time::{Duration, Instant};

use super::record::{Kind, RecordWriter};

/// The key of a `Sync` record that ends no round.
pub(super) const PROBE_KEY: u64 = 1;
/// The time from an answer to the next probe.
const PROBE_INTERVAL: Duration = Duration::from_millis(25);
/// An answer is overdue this long after the shortest round trip. It is well below a link's RTO.
const MAX_QUEUING_DELAY: Duration = Duration::from_millis(10);

pub(super) struct QueueProbe {
    /// `None` before the first probe.
    next_probe_time: Option<Instant>,
    /// Set while a probe is unanswered. The target merges its answers, so no other `Sync` may follow.
    send_time: Option<Instant>,
    min_round_trip: Option<Duration>,
    /// What remains of the limit on all pauses together.
    pause_budget: Duration,
}

impl QueueProbe {
    pub(super) fn new(pause_budget: Duration) -> Self {
        Self { next_probe_time: None, send_time: None, min_round_trip: None, pause_budget }
    }

    pub(super) fn is_unanswered(&self) -> bool {
        self.send_time.is_some()
    }

    pub(super) fn send_if_due(&mut self, writer: &mut RecordWriter, now: Instant) {
        if !self.is_unanswered()
            && self.next_probe_time <= Some(now)
            && !self.pause_budget.is_zero()
        {
            writer.push(Kind::Sync, PROBE_KEY, &[]);
            self.send_time = Some(now);
        }
    }

    /// Returns when the copy continues even without an answer, if it is paused at `now`.
    pub(super) fn get_pause_end_time(&self, now: Instant) -> Option<Instant> {
        let start_time = self.get_overdue_time().filter(|&time| time <= now)?;
        start_time.checked_add(self.pause_budget).filter(|&time| time > now)
    }

    /// Returns how long the copy was paused.
    pub(super) fn handle_answer(&mut self, now: Instant) -> Duration {
        let pause_duration = now
            .saturating_duration_since(self.get_overdue_time().unwrap_or(now))
            .min(self.pause_budget);
        let round_trip = self.send_time.take().map(|time| now - time);
        self.min_round_trip = self.min_round_trip.into_iter().chain(round_trip).min();
        self.next_probe_time = Some(now + PROBE_INTERVAL);
        self.pause_budget -= pause_duration;
        pause_duration
    }

    fn get_overdue_time(&self) -> Option<Instant> {
        Some(self.send_time? + self.min_round_trip? + MAX_QUEUING_DELAY)
    }
}
