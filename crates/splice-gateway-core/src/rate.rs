//! Limits a rate of events by the generic cell rate algorithm.

use std::time::{Duration, Instant};

/// The time at which the events so far are paid off.
#[derive(Default, Clone, Copy)]
pub(crate) struct Rate(pub Option<Instant>);

impl Rate {
    /// Returns the rate after one more event, unless that would exceed the events of `burst_duration`.
    pub fn add_event(
        self,
        events_per_s: u32,
        burst_duration: Duration,
        now: Instant,
    ) -> Option<Self> {
        let time = self.0.map_or(now, |time| time.max(now)) + Duration::from_secs(1) / events_per_s;
        (time <= now + burst_duration).then_some(Self(Some(time)))
    }
}
