//! Limits the rate of the Retry packets of deferred attempts.
//!
//! Their answers arrive a round trip later, so the length of the signature queue alone would let
//! a whole wave in. Spoofed attempts never answer, so the rate grows until that queue is long.

use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(100);
/// While the queue is long, this fraction of the base count remains, so that attempts which bypass
/// the deferral cannot starve the others.
const MIN_COUNT_DIVISOR: usize = 32;

pub(super) struct RetryPacer {
    base_count: usize,
    /// For the current interval.
    allowed_count: usize,
    sent_count: usize,
    interval_end: Instant,
}

impl RetryPacer {
    /// Allows `base_count` packets in the first interval.
    pub(super) fn new(base_count: usize, now: Instant) -> Self {
        Self { base_count, allowed_count: base_count, sent_count: 0, interval_end: now }
    }

    /// Returns whether a Retry may be sent now. If so, call [`Self::record_retry`].
    pub(super) fn is_due(&self, is_queue_long: bool, now: Instant) -> bool {
        let min_count = self.base_count.div_ceil(MIN_COUNT_DIVISOR);
        now >= self.interval_end
            || self.sent_count < if is_queue_long { min_count } else { self.allowed_count }
    }

    pub(super) fn record_retry(&mut self, is_queue_long: bool, now: Instant) {
        if now >= self.interval_end {
            let was_limiting = self.sent_count >= self.allowed_count
                && now < self.interval_end + INTERVAL
                && !is_queue_long;
            self.allowed_count = if was_limiting { 2 * self.sent_count } else { self.base_count };
            (self.sent_count, self.interval_end) = (0, now + INTERVAL);
        }
        self.sent_count += 1;
    }
}

#[test]
fn rate_doubles_until_the_queue_is_long() {
    let mut now = Instant::now();
    let mut pacer = RetryPacer::new(64, now);
    let counts = [false, false, false, true, true, false].map(|is_queue_long| {
        now += INTERVAL;
        let try_send =
            || pacer.is_due(is_queue_long, now).then(|| pacer.record_retry(is_queue_long, now));
        std::iter::from_fn(try_send).count()
    });
    assert_eq!(counts, [64, 128, 256, 2, 2, 64]);
}
