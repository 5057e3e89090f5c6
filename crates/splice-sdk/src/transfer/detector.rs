//! Decides whether the other instance of a replicated service has failed.
//!
//! Checkpoints and their acknowledgements are the usual evidence, and cost nothing more. When they
//! are late, datagrams ask the peer directly, because TCP hides a live peer behind one lost segment.
//! See `journal/replica-liveness.md`.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

/// A request to control is repeated this often while the silence lasts.
pub(crate) const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// The number of probes in the second half of a timeout.
const PROBE_COUNT: u32 = 6;
/// After the timeout, an answer still withdraws the request before it is repeated.
const EXPIRED_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A probe that is at most this late does not postpone the following ones.
const TIMER_SLACK: Duration = Duration::from_millis(8);

/// One instance's end of the path that probes take.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ProbePath {
    pub local_address: SocketAddr,
    pub peer_address: SocketAddr,
    /// Authenticates the datagrams. The holder draws it for each replica.
    pub key: [u8; 32],
}

/// Expires only after [`PROBE_COUNT`] probes, so a pause of this process is never enough.
pub(super) struct FailureDetector {
    probe_count: u32,
    /// The time of the last probe, or the start of the timeout.
    step_time: Instant,
    delay: Duration,
}

impl FailureDetector {
    /// The timeout runs from `start_time`, which may be in the future.
    pub(super) fn new(start_time: Instant) -> Self {
        Self { probe_count: 0, step_time: start_time, delay: Duration::ZERO }
    }

    /// Returns whether to send a probe now.
    pub(super) fn poll_probe(&mut self, now: Instant, timeout: Duration) -> bool {
        let deadline = self.next_deadline(timeout);
        let Some(lateness) = now.checked_duration_since(deadline) else { return false };
        self.delay += deadline - self.step_time;
        self.step_time = deadline + lateness.saturating_sub(TIMER_SLACK);
        self.probe_count = self.probe_count.saturating_add(1);
        true
    }

    pub(super) fn is_expired(&self) -> bool {
        self.probe_count > PROBE_COUNT
    }

    /// Returns the time from the start until the last probe, without the pauses of this process.
    pub(super) fn delay(&self) -> Duration {
        self.delay
    }

    /// Returns when the silence will have lasted `duration`, without the pauses of this process.
    /// Once it has, the result is the time of the last probe.
    pub(super) fn get_silence_end_time(&self, duration: Duration) -> Instant {
        self.step_time + duration.saturating_sub(self.delay)
    }

    pub(super) fn next_deadline(&self, timeout: Duration) -> Instant {
        self.step_time
            + match self.probe_count {
                0 => timeout / 2,
                1..=PROBE_COUNT => timeout / (2 * PROBE_COUNT),
                _ => EXPIRED_PROBE_INTERVAL,
            }
    }
}

#[test]
fn detector_expires_after_all_probes_even_if_this_process_pauses() {
    let (start_time, timeout) = (Instant::now(), Duration::from_millis(240));
    for pause in [Duration::ZERO, 100 * timeout] {
        let mut detector = FailureDetector::new(start_time);
        assert!(!detector.poll_probe(start_time + timeout / 3, timeout));
        let mut now = start_time + timeout / 2 + pause;
        for _ in 0..PROBE_COUNT {
            assert!(detector.poll_probe(now, timeout) && !detector.is_expired());
            now = detector.next_deadline(timeout);
        }
        assert!(detector.poll_probe(now, timeout) && detector.is_expired());
        assert_eq!(now, start_time + timeout + pause.saturating_sub(TIMER_SLACK));
        assert_eq!(detector.delay(), timeout);
    }
}
