//! Decides when further rounds of copying no longer shorten the pause.

use std::time::Duration;

use crate::RoundSummary;

/// The pause copies this much in less than a millisecond.
const SMALL_ROUND_BYTES: u64 = 512 << 10;
const MAX_ROUND_COUNT: usize = 12;
/// The first round copies everything, and the second what changed during that long time.
const MIN_COMPARED_ROUND: usize = 4;

#[derive(Default)]
pub struct Convergence {
    round_count: usize,
    previous_bytes: u64,
}

impl Convergence {
    pub fn summarize_round(&mut self, byte_count: u64, duration: Duration) -> RoundSummary {
        self.round_count += 1;
        let previous_bytes = std::mem::replace(&mut self.previous_bytes, byte_count);
        // A much larger round is a burst, such as a garbage collection, and the next may be small.
        let is_steady = byte_count * 10 > previous_bytes * 9 && byte_count < previous_bytes * 2;
        let should_freeze = (self.round_count > 1 && byte_count < SMALL_ROUND_BYTES)
            || (self.round_count >= MIN_COMPARED_ROUND && is_steady)
            || self.round_count >= MAX_ROUND_COUNT;
        RoundSummary { byte_count, duration, should_freeze }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_rounds(mebibytes: &[u64]) -> Option<usize> {
        let mut convergence = Convergence::default();
        let mut summaries =
            mebibytes.iter().map(|size| convergence.summarize_round(size << 20, Duration::ZERO));
        summaries.position(|summary| summary.should_freeze).map(|index| index + 1)
    }

    #[test]
    fn copying_ends_when_rounds_are_small_or_stop_shrinking() {
        assert_eq!(count_rounds(&[0, 0, 0]), Some(2));
        assert_eq!(count_rounds(&[200, 50, 10, 2, 0]), Some(5));
        assert_eq!(count_rounds(&[200, 50, 50, 50, 50]), Some(4));
        assert_eq!(count_rounds(&[200, 50, 10, 90, 5, 5]), Some(6));
        assert_eq!(count_rounds(&[1, 9].repeat(10)), Some(MAX_ROUND_COUNT));
    }
}
