//! Estimates how long a service takes to serialize all its parts.
//!
//! The target of a replicated move does that while its output waits, and can no longer abort. So the
//! source times its own first round, and aborts before the pause if the stall would be too long.

use std::time::Duration;

#[derive(Debug, Default)]
pub(crate) struct CopyEstimate {
    /// The slices of the first round that had a part.
    slice_durations: Vec<Duration>,
    duration: Option<Duration>,
}

impl CopyEstimate {
    pub(super) fn record_slice(&mut self, duration: Duration) {
        if self.duration.is_none() {
            self.slice_durations.push(duration);
        }
    }

    /// Extrapolates from the lower quartile, because a slice also waits for handlers and for a CPU.
    pub(super) fn end_round(&mut self) {
        let mut durations = std::mem::take(&mut self.slice_durations);
        durations.sort_unstable();
        let quartile = durations.get(durations.len() / 4).copied().unwrap_or_default();
        self.duration.get_or_insert(quartile.mul_f64(durations.len() as f64));
    }

    /// Returns `None` until the first round has ended.
    pub(super) fn get_duration(&self) -> Option<Duration> {
        self.duration
    }
}

#[test]
fn estimate_ignores_delayed_slices_and_later_rounds() {
    let mut estimate = CopyEstimate::default();
    for durations_s in [[1, 900, 1, 40], [7, 7, 7, 7]] {
        durations_s.into_iter().for_each(|it| estimate.record_slice(Duration::from_secs(it)));
        estimate.end_round();
        assert_eq!(estimate.get_duration(), Some(Duration::from_secs(4)));
    }
}
