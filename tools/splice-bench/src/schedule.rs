//! The times and seeded draws of one run.

use std::time::Duration;

use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::time::Instant;

use crate::workload::Size;

/// Converts between instants and a workload's `at_s`, which counts from the end of the ramp.
#[derive(Debug, Clone, Copy)]
pub struct RunClock {
    ramp_end: Instant,
}

/// What a sequence of draws is for. Each has its own generator, so one does not shift another.
#[derive(Debug, Clone, Copy)]
pub enum DrawPurpose {
    Placement,
    MoveEntry(usize),
    Fault(usize),
    Relay(usize),
}

impl RunClock {
    pub fn new(ramp_start: Instant, size: &Size) -> Self {
        Self { ramp_end: add_seconds(ramp_start, size.ramp_s) }
    }

    pub fn to_instant(self, at_s: f64) -> Instant {
        add_seconds(self.ramp_end, at_s)
    }

    pub fn to_seconds(self, instant: Instant) -> f64 {
        subtract_instants(instant, self.ramp_end)
    }

    pub fn read_seconds(self) -> f64 {
        self.to_seconds(Instant::now())
    }

    pub async fn sleep_until(self, at_s: f64) {
        // Tokio rounds a deadline up to its next tick, even if it has just passed.
        if self.read_seconds() < at_s {
            tokio::time::sleep_until(self.to_instant(at_s)).await;
        }
    }
}

/// Returns `instant` plus `seconds`, which may be negative.
pub fn add_seconds(instant: Instant, seconds: f64) -> Instant {
    let offset = Duration::from_secs_f64(seconds.abs());
    if seconds < 0.0 { instant - offset } else { instant + offset }
}

/// Returns `instant` minus `origin` in seconds, which may be negative.
pub fn subtract_instants(instant: Instant, origin: Instant) -> f64 {
    instant.saturating_duration_since(origin).as_secs_f64()
        - origin.saturating_duration_since(instant).as_secs_f64()
}

/// Returns the generator for `purpose` in the run with `seed`.
pub fn create_generator(seed: u64, purpose: DrawPurpose) -> StdRng {
    let (tag, index) = match purpose {
        DrawPurpose::Placement => (0, 0),
        DrawPurpose::MoveEntry(index) => (1, index),
        DrawPurpose::Fault(index) => (2, index),
        DrawPurpose::Relay(index) => (3, index),
    };
    let words = [seed, tag, index as u64, 0].map(u64::to_le_bytes);
    StdRng::from_seed(words.as_flattened().try_into().expect("four words are 32 bytes"))
}

/// Returns `0..count` in the seeded order for `purpose`.
pub fn shuffle_indices(count: usize, seed: u64, purpose: DrawPurpose) -> Vec<usize> {
    let mut indices: Vec<usize> = (0..count).collect();
    indices.shuffle(&mut create_generator(seed, purpose));
    indices
}
