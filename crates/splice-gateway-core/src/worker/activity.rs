//! Decides whether a worker has enough active streams to batch. See `journal/link-write-merging.md`.

use std::hash::{BuildHasher, Hash};

use rustc_hash::FxBuildHasher;

const BIT_COUNT: usize = 1024;
/// About 300 distinct streams set this many bits.
const MIN_BUSY_BIT_COUNT: u32 = 256;

/// Estimates the number of distinct active streams. A message rate would also count a few clients
/// that wait for each reply, whose throughput every delay lowers.
#[derive(Default)]
pub(super) struct ActivityEstimator {
    bitmap: [u64; BIT_COUNT / 64],
}

impl ActivityEstimator {
    pub(super) fn has_many_streams(&self) -> bool {
        self.bitmap.iter().map(|word| word.count_ones()).sum::<u32>() >= MIN_BUSY_BIT_COUNT
    }

    #[inline]
    pub(super) fn record_stream(&mut self, stream: impl Hash) {
        let index = FxBuildHasher.hash_one(stream) as usize % BIT_COUNT;
        self.bitmap[index / 64] |= 1 << (index % 64);
    }
}
