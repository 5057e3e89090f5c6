//! Decides how much latency a worker trades for CPU time, and where on a message's path.
//!
//! A packet and a wake-up cost far more than a message, so each delay lowers the cost of all. The
//! budget is zero on a core with idle time, and grows while the core is more than half full.
//! See `journal/latency-budget.md`.

use std::time::{Duration, Instant};

use super::activity::ActivityEstimator;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Each sample changes the used share of the budget by the distance from this utilization.
const TARGET_UTILIZATION: f64 = 0.5;

/// The parts of the budget. A request and its reply wait for the turn twice, and once for the others.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(super) struct BatchingDelays {
    /// The minimum interval between the worker's turns.
    pub turn: Duration,
    /// The minimum interval between small writes to one link.
    pub link_write: Duration,
    /// The interval between turns that the worker requests of its instances.
    pub instance_turn: Duration,
}

pub(super) struct LatencyBudget {
    pub(super) activity: ActivityEstimator,
    pub(super) delays: BatchingDelays,
    limit: Duration,
    used_share: f64,
    sample_start: Instant,
    busy_time: Duration,
}

impl LatencyBudget {
    pub(super) fn new(limit: Duration, now: Instant) -> Self {
        Self {
            activity: ActivityEstimator::default(),
            delays: BatchingDelays::default(),
            limit,
            used_share: 0.0,
            sample_start: now,
            busy_time: Duration::ZERO,
        }
    }

    pub(super) fn record_busy_time(&mut self, busy_time: Duration) {
        self.busy_time += busy_time;
    }

    pub(super) fn advance_time(&mut self, now: Instant) {
        let elapsed = now - self.sample_start;
        if elapsed < SAMPLE_INTERVAL {
            return;
        }
        let utilization = std::mem::take(&mut self.busy_time).div_duration_f64(elapsed).min(1.0);
        let has_many_streams = std::mem::take(&mut self.activity).has_many_streams();
        let is_recent = elapsed < 2 * SAMPLE_INTERVAL || utilization > TARGET_UTILIZATION;
        self.used_share = match has_many_streams && is_recent {
            true => (self.used_share + utilization - TARGET_UTILIZATION).clamp(0.0, 1.0),
            false => 0.0,
        };
        let budget = self.limit.mul_f64(self.used_share);
        self.delays =
            BatchingDelays { turn: budget / 8, link_write: budget / 4, instance_turn: budget / 2 };
        self.sample_start = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::get_start_time;

    const LIMIT: Duration = Duration::from_millis(8);

    /// Returns the delay of an echo after samples with these utilizations and stream counts.
    fn compute_echo_delay(samples: &[(f64, usize)]) -> Duration {
        let mut budget = LatencyBudget::new(LIMIT, get_start_time());
        for &(utilization, stream_count) in samples {
            (0..stream_count).for_each(|index| budget.activity.record_stream(index));
            budget.record_busy_time(SAMPLE_INTERVAL.mul_f64(utilization));
            budget.advance_time(budget.sample_start + SAMPLE_INTERVAL);
        }
        let BatchingDelays { turn, link_write, instance_turn } = budget.delays;
        2 * turn + link_write + instance_turn
    }

    #[test]
    fn budget_grows_only_on_a_full_core_with_many_streams() {
        assert_eq!(compute_echo_delay(&[(0.4, 5000); 50]), Duration::ZERO);
        assert_eq!(compute_echo_delay(&[(1.0, 100); 50]), Duration::ZERO);
        assert_eq!(compute_echo_delay(&[(0.75, 5000)]), LIMIT / 4);
        assert_eq!(compute_echo_delay(&[(1.0, 5000); 50]), LIMIT);
    }

    #[test]
    fn budget_shrinks_with_the_load() {
        let samples = [&[(1.0, 5000); 50][..], &[(0.25, 5000); 4]].concat();
        assert_eq!(compute_echo_delay(&samples), Duration::ZERO);
    }
}
