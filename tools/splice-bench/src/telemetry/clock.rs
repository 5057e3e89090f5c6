//! An estimate of the coordinator's clock, with a bound on its error.

use std::sync::{
    Mutex,
    atomic::{AtomicI64, Ordering::Relaxed},
};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::time::{Micros, NEVER};

/// Two clocks are assumed to drift apart by at most one part in this many.
const DRIFT_DIVISOR: u64 = 10_000;

/// Returns this machine's monotonic clock in microseconds.
pub fn read_monotonic_clock() -> i64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1_000
}

/// Returns a string that identifies the running kernel, and so its monotonic clock.
pub fn read_boot_id() -> Option<String> {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}

/// Converts the local monotonic clock to run time.
#[derive(Debug)]
pub struct Clock {
    has_same_boot_id: bool,
    /// The coordinator's monotonic clock minus the local one.
    offset: AtomicI64,
    /// The start of the run on the coordinator's monotonic clock.
    origin: AtomicI64,
    estimate: Mutex<Estimate>,
}

/// A measurement of the coordinator's monotonic clock minus that of one machine.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Estimate {
    offset: i64,
    error_bound: i64,
    /// On that machine's clock. `None` if it is the coordinator's machine.
    measured_at: Option<i64>,
}

impl Estimate {
    fn get_error_bound(&self, local_time: i64) -> i64 {
        let age = self.measured_at.map_or(0, |time| local_time.abs_diff(time));
        self.error_bound.saturating_add((age / DRIFT_DIVISOR) as i64)
    }

    /// Returns the estimate with the smaller error bound at `local_time`.
    pub fn select_better(self, other: Self, local_time: i64) -> Self {
        std::cmp::min_by_key(self, other, |estimate| estimate.get_error_bound(local_time))
    }

    fn is_consistent_with(&self, other: Self, local_time: i64) -> bool {
        let tolerance = self.get_error_bound(local_time) + other.get_error_bound(local_time);
        self.offset.abs_diff(other.offset) <= tolerance as u64
    }
}

impl Clock {
    pub fn new(has_same_boot_id: bool) -> Self {
        Self {
            has_same_boot_id,
            offset: AtomicI64::new(0),
            origin: AtomicI64::new(NEVER as i64),
            estimate: Mutex::new(Estimate {
                offset: 0,
                error_bound: NEVER as i64,
                measured_at: None,
            }),
        }
    }

    /// Returns the run time, which is 0 until the run starts.
    pub fn get_time(&self) -> Micros {
        let coordinator_time = read_monotonic_clock() + self.offset.load(Relaxed);
        (coordinator_time - self.origin.load(Relaxed)).max(0) as Micros
    }

    pub fn set_origin(&self, origin: i64) {
        self.origin.store(origin, Relaxed);
    }

    pub fn get_error_bound(&self, local_time: i64) -> Micros {
        self.get_estimate().get_error_bound(local_time) as Micros
    }

    pub fn get_estimate(&self) -> Estimate {
        *self.lock_estimate()
    }

    /// Takes one ping into account: the coordinator read `remote_time` at some moment between
    /// the local times `sent_at` and `received_at`. `shared` is the best estimate of any process
    /// on this machine. An estimate that contradicts the ping is discarded.
    pub fn handle_sample(
        &self,
        sent_at: i64,
        remote_time: i64,
        received_at: i64,
        shared: Estimate,
    ) {
        // Machines restored from one snapshot share a boot id, so the readings must agree too.
        let is_same_clock = self.has_same_boot_id && (sent_at..=received_at).contains(&remote_time);
        let half_round_trip = (received_at - sent_at) / 2;
        let sample = match is_same_clock {
            true => Estimate { offset: 0, error_bound: 0, measured_at: None },
            false => Estimate {
                offset: remote_time - sent_at - half_round_trip,
                error_bound: half_round_trip + 1,
                measured_at: Some(received_at),
            },
        };
        let mut current = self.lock_estimate();
        *current = [*current, shared]
            .into_iter()
            .filter(|estimate| estimate.is_consistent_with(sample, received_at))
            .fold(sample, |best, estimate| best.select_better(estimate, received_at));
        self.offset.store(current.offset, Relaxed);
    }

    fn lock_estimate(&self) -> std::sync::MutexGuard<'_, Estimate> {
        self.estimate.lock().expect("no thread panics while it holds the estimate")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shortest_round_trip_sets_the_offset_until_drift_exceeds_it() {
        let clock = Clock::new(true);
        clock.handle_sample(0, 49_000, 10_000, clock.get_estimate());
        clock.handle_sample(20_000, 61_000, 22_000, clock.get_estimate());
        clock.handle_sample(30_000, 70_500, 38_000, clock.get_estimate());
        assert_eq!((clock.offset.load(Relaxed), clock.get_error_bound(22_000)), (40_000, 1_001));
        assert_eq!(clock.get_error_bound(60_022_000), 7_001);
        clock.handle_sample(60_022_000, 60_065_000, 60_026_000, clock.get_estimate());
        assert_eq!(clock.offset.load(Relaxed), 41_000);
    }

    #[test]
    fn estimate_of_another_process_is_adopted_unless_a_ping_contradicts_it() {
        let shared = Estimate { offset: 40_000, error_bound: 500, measured_at: Some(30_000) };
        for (remote_time, expected_offset) in [(45_000, 40_000), (95_000, 80_000)] {
            let clock = Clock::new(false);
            clock.handle_sample(0, remote_time, 30_000, shared);
            assert_eq!(clock.offset.load(Relaxed), expected_offset);
        }
    }

    #[test]
    fn processes_on_one_machine_have_no_error() {
        let clock = Clock::new(true);
        clock.handle_sample(1_000, 1_900, 2_000, clock.get_estimate());
        assert_eq!((clock.offset.load(Relaxed), clock.get_error_bound(1 << 40)), (0, 0));
    }
}
