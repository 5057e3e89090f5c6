//! Adapts the timeouts between a holder and its replica to the delays that they have seen.
//!
//! With fixed ones, a congested network replaces healthy instances, and each rebuild adds traffic.

use std::time::{Duration, Instant};

const MIN_TIMEOUT: Duration = Duration::from_millis(200);
/// It bounds the stall of a real failure. Longer delays are left to the query of control.
const MAX_TIMEOUT: Duration = Duration::from_secs(1);
/// The timeout is this many times the peak delay.
const DELAY_MULTIPLE: f64 = 1.6;
/// Each expiry multiplies the peak delay by this.
const EXPIRY_MULTIPLE: u32 = 3;
/// The peak delay that gives `MIN_TIMEOUT`.
const MIN_DELAY: Duration = Duration::from_millis(125);
const HALF_LIFE: Duration = Duration::from_secs(20);

/// The longest recent delay, which decays with [`HALF_LIFE`].
#[derive(Default, Clone, Copy)]
pub(crate) struct PeakDelay(Option<(Duration, Instant)>);

impl PeakDelay {
    pub(super) fn record_delay(&mut self, delay: Duration, now: Instant) {
        if !delay.is_zero() && delay > self.get_delay(now) {
            self.0 = Some((delay.min(MAX_TIMEOUT), now));
        }
    }

    /// Records that the timeout has expired, by an unknown margin. Once is usually a real failure,
    /// so only a repeated expiry raises the timeout.
    pub(crate) fn record_expiry(&mut self, now: Instant) {
        self.record_delay((self.get_delay(now) * EXPIRY_MULTIPLE).max(MIN_DELAY), now);
    }

    pub(super) fn merge_delay(&mut self, other: &Self, now: Instant) {
        self.record_delay(other.get_delay(now), now);
    }

    pub(super) fn get_timeout(&self, now: Instant) -> Duration {
        self.get_delay(now).mul_f64(DELAY_MULTIPLE).clamp(MIN_TIMEOUT, MAX_TIMEOUT)
    }

    pub(crate) fn get_extension(&self, now: Instant) -> Duration {
        self.get_timeout(now) - MIN_TIMEOUT
    }

    /// Returns the payload of a `Commit` or `Committed` record: the delay in milliseconds.
    pub(super) fn encode_delay(&self, now: Instant) -> [u8; 4] {
        (self.get_delay(now).as_millis() as u32).to_le_bytes()
    }

    pub(super) fn record_encoded_delay(&mut self, payload: &[u8], now: Instant) {
        let delay_ms = payload.first_chunk().copied().map_or(0, u32::from_le_bytes);
        self.record_delay(Duration::from_millis(delay_ms.into()), now);
    }

    fn get_delay(&self, now: Instant) -> Duration {
        self.0.map_or(Duration::ZERO, |(delay, time)| {
            delay.mul_f64((-now.saturating_duration_since(time).div_duration_f64(HALF_LIFE)).exp2())
        })
    }
}

#[test]
fn timeout_follows_delays_and_expiries_and_then_returns_to_the_minimum() {
    let (mut peak, now) = (PeakDelay::default(), Instant::now());
    peak.record_delay(Duration::from_millis(40), now);
    for expected_ms in [200, 200, 600, 1000, 1000] {
        assert_eq!(peak.get_timeout(now), Duration::from_millis(expected_ms));
        peak.record_expiry(now);
    }
    let now = now + 6 * HALF_LIFE;
    assert_eq!(peak.get_timeout(now), MIN_TIMEOUT);
    peak.record_delay(Duration::from_millis(500), now);
    assert_eq!(peak.get_timeout(now), Duration::from_millis(800));
}
