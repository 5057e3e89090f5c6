//! When the relay delivers a TCP segment, given the network conditions that it stands in for.
//!
//! The relay carries a byte stream, so it cannot drop or reorder packets. It delays the stream as
//! TCP's recovery from that event would.

use std::time::Duration;

use rand::{RngExt, rngs::StdRng};

use crate::workload::Fault;

const SEGMENT_BYTES: usize = 1448;
/// Linux's minimum retransmission timeout.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MIN_ROUND_TRIP: Duration = Duration::from_millis(1);

/// Network conditions, in each direction.
#[derive(Debug, Default, Clone, Copy, PartialEq)]
pub struct Conditions {
    pub is_partitioned: bool,
    pub delay_ms: f64,
    pub jitter_ms: f64,
    pub loss: f64,
    pub reorder: f64,
    pub duplicate: f64,
}

/// How long one read from a socket is held.
#[derive(Debug, Default, Clone, Copy, PartialEq)]
pub struct Delay {
    pub transit: Duration,
    /// The extra wait for a lost segment's timeout. Later data ends it early, as a selective
    /// acknowledgement would.
    pub timeout: Duration,
}

impl Conditions {
    pub fn from_fault(fault: &Fault) -> Self {
        let Fault { delay_ms, jitter_ms, loss, reorder, duplicate, .. } = *fault;
        Self { is_partitioned: false, delay_ms, jitter_ms, loss, reorder, duplicate }
    }

    /// Draws the delay of `length` bytes that were sent together.
    pub fn draw_delay(&self, length: usize, generator: &mut StdRng) -> Delay {
        let to_duration = |milliseconds: f64| Duration::from_secs_f64(milliseconds / 1000.0);
        let transit = to_duration(self.delay_ms + self.jitter_ms * generator.random::<f64>());
        let round_trip = to_duration(2.0 * self.delay_ms).max(MIN_ROUND_TRIP);
        // A duplicated segment is lost only if both copies are.
        let loss = self.loss * (1.0 - self.duplicate + self.duplicate * self.loss);
        let (mut recovery, mut is_last_segment_lost) = (Duration::ZERO, false);
        for _ in 0..length.div_ceil(SEGMENT_BYTES) {
            is_last_segment_lost = generator.random::<f64>() < loss;
            if is_last_segment_lost {
                recovery = round_trip;
            } else if generator.random::<f64>() < self.reorder {
                recovery = recovery.max(round_trip / 2);
            }
        }
        let timeout = if is_last_segment_lost { RETRANSMISSION_TIMEOUT } else { Duration::ZERO };
        Delay { transit: transit + recovery, timeout }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schedule::{DrawPurpose, create_generator};

    #[test]
    fn loss_adds_a_round_trip_and_a_timeout() {
        let generator = &mut create_generator(1, DrawPurpose::Relay(0));
        assert_eq!(Conditions::default().draw_delay(9000, generator), Delay::default());
        let conditions = Conditions { delay_ms: 5.0, loss: 1.0, ..Conditions::default() };
        let expected =
            Delay { transit: Duration::from_millis(15), timeout: RETRANSMISSION_TIMEOUT };
        assert_eq!(conditions.draw_delay(100, generator), expected);
    }
}
