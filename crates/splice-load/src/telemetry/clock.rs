//! An estimate of the coordinator's clock, with a bound on its error.

use std::sync::Mutex;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use rustix::time::{ClockId, clock_gettime};

use crate::time::{Micros, NEVER};

/// Two clocks are assumed to drift apart by at most one part in this many.
const DRIFT_DIVISOR: i64 = 10_000;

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
    error_bound: Mutex<ErrorBound>,
}

#[derive(Debug, Clone, Copy)]
struct ErrorBound {
    value: i64,
    /// `None` if both processes read the same clock.
    measured_at: Option<i64>,
}

impl ErrorBound {
    fn get_value_at(&self, local_time: i64) -> i64 {
        self.value + self.measured_at.map_or(0, |time| (local_time - time) / DRIFT_DIVISOR)
    }
}

impl Clock {
    pub fn new(has_same_boot_id: bool) -> Self {
        Self {
            has_same_boot_id,
            offset: AtomicI64::new(0),
            origin: AtomicI64::new(NEVER as i64),
            error_bound: Mutex::new(ErrorBound { value: NEVER as i64, measured_at: None }),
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
        self.lock_error_bound().get_value_at(local_time) as Micros
    }

    /// Takes one ping into account: the coordinator read `remote_time` at some moment between
    /// the local times `sent_at` and `received_at`.
    pub fn handle_sample(&self, sent_at: i64, remote_time: i64, received_at: i64) {
        // Machines restored from one snapshot share a boot id, so the readings must agree too.
        let is_same_clock = self.has_same_boot_id && (sent_at..=received_at).contains(&remote_time);
        let half_round_trip = (received_at - sent_at) / 2;
        let (offset, bound) = match is_same_clock {
            true => (0, ErrorBound { value: 0, measured_at: None }),
            false => (
                remote_time - sent_at - half_round_trip,
                ErrorBound { value: half_round_trip + 1, measured_at: Some(received_at) },
            ),
        };
        let mut current = self.lock_error_bound();
        let current_value = current.get_value_at(received_at);
        let is_refuted = (offset - self.offset.load(Relaxed)).abs() > current_value + bound.value;
        if bound.value < current_value || is_refuted {
            *current = bound;
            self.offset.store(offset, Relaxed);
        }
    }

    fn lock_error_bound(&self) -> std::sync::MutexGuard<'_, ErrorBound> {
        self.error_bound.lock().expect("no thread panics while it holds the error bound")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shortest_round_trip_sets_the_offset_until_drift_exceeds_it() {
        let clock = Clock::new(true);
        clock.handle_sample(0, 49_000, 10_000);
        clock.handle_sample(20_000, 61_000, 22_000);
        clock.handle_sample(30_000, 70_500, 38_000);
        assert_eq!((clock.offset.load(Relaxed), clock.get_error_bound(22_000)), (40_000, 1_001));
        assert_eq!(clock.get_error_bound(60_022_000), 7_001);
        clock.handle_sample(60_022_000, 60_065_000, 60_026_000);
        assert_eq!(clock.offset.load(Relaxed), 41_000);
    }

    #[test]
    fn processes_on_one_machine_have_no_error() {
        let clock = Clock::new(true);
        clock.handle_sample(1_000, 1_900, 2_000);
        assert_eq!((clock.offset.load(Relaxed), clock.get_error_bound(1 << 40)), (0, 0));
    }
}
