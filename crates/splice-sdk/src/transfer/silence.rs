//! Measures how long the other instance of a replicated service has been silent.

use std::time::{Duration, Instant};

/// A request to control is repeated this often while the silence lasts.
pub(crate) const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

/// One turn counts for at most half the timeout, so a pause of this process is never enough.
pub(super) struct SilenceTimer {
    silence: Duration,
    update_time: Instant,
}

impl SilenceTimer {
    pub(super) fn new(now: Instant) -> Self {
        Self { silence: Duration::ZERO, update_time: now }
    }

    /// Returns whether the silence has lasted for `timeout`.
    pub(super) fn update(&mut self, now: Instant, timeout: Duration) -> bool {
        self.silence += now.saturating_duration_since(self.update_time).min(timeout / 2);
        self.update_time = now;
        self.silence >= timeout
    }

    /// Returns the silence as of the last update.
    pub(super) fn silence(&self) -> Duration {
        self.silence
    }

    pub(super) fn next_deadline(&self, timeout: Duration) -> Instant {
        let remaining = timeout.checked_sub(self.silence).filter(|it| !it.is_zero());
        self.update_time + remaining.unwrap_or(timeout).min(timeout / 2)
    }
}

#[test]
fn own_pause_is_not_silence() {
    let (start_time, timeout) = (Instant::now(), Duration::from_millis(300));
    let mut timer = SilenceTimer::new(start_time);
    assert!(!timer.update(start_time + 100 * timeout, timeout));
    assert!(timer.update(timer.next_deadline(timeout), timeout));
}
