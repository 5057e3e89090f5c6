//! Run time: microseconds since the start of the ramp, on the coordinator's clock.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::workload::Size;

/// A point in run time, or a duration, in microseconds.
pub type Micros = u64;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;
/// Later than any event, and small enough to add durations to.
pub const NEVER: Micros = 1 << 60;

/// The time left for the last session to close, which on a lossy path takes retransmissions.
const CLOSE_ALLOWANCE: Micros = 5 * SECOND;
/// The most by which the delays and losses of a modelled path extend the drain of its session.
const DRAIN_EXTENSION: Micros = 30 * SECOND;

/// Returns the time of this machine, for a benchmark that has no coordinator.
pub fn read_clock() -> Micros {
    crate::telemetry::read_monotonic_clock() as Micros
}

pub fn from_seconds(seconds: f64) -> Micros {
    ((seconds * 1e6) as Micros).min(NEVER)
}

pub fn from_milliseconds(milliseconds: f64) -> Micros {
    from_seconds(milliseconds / 1e3)
}

/// Returns the end of a profile's timeout that starts at `start`. A `timeout_s` of 0 disables it.
pub fn add_timeout(start: Micros, timeout_s: f64) -> Micros {
    if timeout_s == 0.0 { NEVER } else { start + from_seconds(timeout_s) }
}

/// A closed interval of run time. `end` is [`NEVER`] while it is not known.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interval {
    pub start: Micros,
    pub end: Micros,
}

impl Interval {
    pub fn contains(&self, time: Micros) -> bool {
        self.start <= time && time <= self.end
    }

    pub fn overlaps(&self, other: Interval) -> bool {
        self.start <= other.end && other.start <= self.end
    }
}

/// The phases of a run.
#[derive(Debug, Clone, Copy)]
pub struct Phases {
    pub ramp_end: Micros,
    /// No flow has a message due at or after this time.
    pub drain_start: Micros,
    pub drain_end: Micros,
}

impl Phases {
    pub fn new(size: &Size) -> Self {
        let ramp_end = from_seconds(size.ramp_s);
        let drain_start = ramp_end + from_seconds(size.duration_s);
        Self { ramp_end, drain_start, drain_end: drain_start + from_seconds(size.drain_s) }
    }

    /// Returns the interval of an event with the given `at_s` and `for_s`.
    pub fn get_event_interval(&self, at_s: f64, for_s: f64) -> Interval {
        let start = self.ramp_end + from_seconds(at_s);
        Interval { start, end: start + from_seconds(for_s) }
    }

    /// Returns when even sessions on an impaired path must have finished.
    pub fn get_extended_drain_end(&self) -> Micros {
        self.drain_end + DRAIN_EXTENSION
    }

    /// Returns the interval over which the remaining sessions close. It starts after the last
    /// messages have arrived, so that closing does not delay them.
    pub fn get_closing_interval(&self) -> Interval {
        let duration = self.drain_end - self.drain_start;
        let allowance = CLOSE_ALLOWANCE.clamp(duration / 4, duration / 2);
        Interval { start: self.drain_start + duration / 20, end: self.drain_end - allowance }
    }
}

/// At most one deadline per key. The owner of a key stores its current deadline.
#[derive(Debug)]
pub struct TimerQueue<K>(BTreeSet<(Micros, K)>);

impl<K: Ord + Copy> TimerQueue<K> {
    /// Changes the deadline of `key` from `*current` to `deadline`. [`NEVER`] cancels it.
    pub fn set_deadline(&mut self, key: K, current: &mut Micros, deadline: Micros) {
        if *current == deadline {
            return;
        }
        if *current < NEVER {
            self.0.remove(&(*current, key));
        }
        if deadline < NEVER {
            self.0.insert((deadline, key));
        }
        *current = deadline;
    }

    /// Returns the earliest deadline and its key.
    pub fn peek_timer(&self) -> Option<(Micros, K)> {
        self.0.first().copied()
    }

    pub fn get_next_deadline(&self) -> Micros {
        self.peek_timer().map_or(NEVER, |(deadline, _)| deadline)
    }

    /// Removes the earliest timer that has expired at `now`. The caller resets the deadline that
    /// it stores to [`NEVER`].
    pub fn pop_expired(&mut self, now: Micros) -> Option<(Micros, K)> {
        if self.get_next_deadline() > now { None } else { self.0.pop_first() }
    }
}

impl<K> Default for TimerQueue<K> {
    fn default() -> Self {
        Self(BTreeSet::new())
    }
}

impl<K: Ord> FromIterator<(Micros, K)> for TimerQueue<K> {
    fn from_iter<I: IntoIterator<Item = (Micros, K)>>(timers: I) -> Self {
        Self(timers.into_iter().filter(|(deadline, _)| *deadline < NEVER).collect())
    }
}
