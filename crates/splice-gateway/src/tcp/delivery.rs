//! Follows the end of an HTTP response through the kernel's send queue, after its exchange has ended.
//!
//! The kernel soon abandons a closed socket whose peer does not read. So until the queue is empty,
//! no idle timeout runs, a shutdown waits, and the enlarged buffers stay reserved.

use std::time::{Duration, Instant};

use splice_gateway_core::{Admission, Permit};

/// No event reports an empty send queue, so it is polled.
pub(super) const DELIVERY_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Delivery {
    undelivered_len: usize,
    progress_time: Instant,
    _permit: Permit,
}

impl Delivery {
    pub(super) fn new(admission: &Admission, now: Instant) -> Self {
        let _permit = admission.deliveries.acquire_permit();
        Self { undelivered_len: usize::MAX, progress_time: now, _permit }
    }

    /// Records the length of the send queue. Returns for how long it has not fallen.
    pub(super) fn measure_stall(&mut self, undelivered_len: usize, now: Instant) -> Duration {
        if std::mem::replace(&mut self.undelivered_len, undelivered_len) > undelivered_len {
            self.progress_time = now;
        }
        now - self.progress_time
    }
}
