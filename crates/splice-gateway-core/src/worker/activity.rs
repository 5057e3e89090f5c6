//! Decides whether a worker is busy enough to merge link writes. See `journal/link-write-merging.md`.

use std::{
    hash::{BuildHasher, Hash},
    time::{Duration, Instant},
};

use rustc_hash::FxBuildHasher;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const BIT_COUNT: usize = 1024;
/// About 300 distinct streams set this many bits.
const MIN_BUSY_BIT_COUNT: u32 = 256;

/// Estimates the number of distinct active streams. A message rate would also count a few clients
/// that wait for each reply, whose throughput every delay lowers.
pub(super) struct ActivityEstimator {
    bitmap: [u64; BIT_COUNT / 64],
    sample_end_time: Instant,
    is_busy: bool,
}

impl ActivityEstimator {
    pub(super) fn new(now: Instant) -> Self {
        Self { bitmap: [0; _], sample_end_time: now, is_busy: false }
    }

    /// Returns whether many streams were active in the last sample interval.
    pub(super) fn is_busy(&self) -> bool {
        self.is_busy
    }

    #[inline]
    pub(super) fn record_stream(&mut self, stream: impl Hash) {
        let index = FxBuildHasher.hash_one(stream) as usize % BIT_COUNT;
        self.bitmap[index / 64] |= 1 << (index % 64);
    }

    pub(super) fn advance_time(&mut self, now: Instant) {
        if now >= self.sample_end_time {
            let bit_count: u32 = self.bitmap.iter().map(|word| word.count_ones()).sum();
            let is_recent = now < self.sample_end_time + SAMPLE_INTERVAL;
            self.is_busy = is_recent && bit_count >= MIN_BUSY_BIT_COUNT;
            (self.bitmap, self.sample_end_time) = ([0; _], now + SAMPLE_INTERVAL);
        }
    }
}
