//! Limits the rate of a client's attempts while control does not answer.
//!
//! An attempt can cost a control node a TLS handshake. Without a limit that spans calls and nodes,
//! the retries of a few thousand instances overload control, and the overload causes more retries.

use std::{pin::pin, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

/// The first interval is the longest one divided by 2 to this power.
const DOUBLING_COUNT: u32 = 3;

/// How long an urgent report keeps the gate open. It outlasts an election.
const URGENT_PERIOD: Duration = Duration::from_secs(3);

/// Open until a call fails or is slow. It then passes one attempt per interval, until a reply.
pub(crate) struct RetryGate {
    max_interval: Duration,
    closure: Mutex<Option<Closure>>,
    opened: Notify,
    /// When the first urgent report since the last reply was queued.
    urgent_since: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy)]
struct Closure {
    attempt_count: u32,
    next_attempt: Instant,
}

impl RetryGate {
    pub fn new(max_interval: Duration) -> Self {
        Self {
            max_interval,
            closure: Mutex::new(None),
            opened: Notify::new(),
            urgent_since: Mutex::new(None),
        }
    }

    pub fn max_interval(&self) -> Duration {
        self.max_interval
    }

    pub fn record_failure(&self) {
        self.closure.lock().get_or_insert_with(|| self.draw_closure(0));
    }

    /// Passes every attempt for a while, but only once in an outage.
    pub fn expedite_attempts(&self) {
        self.urgent_since.lock().get_or_insert_with(Instant::now);
        self.opened.notify_waiters();
    }

    pub fn record_reply(&self) {
        self.urgent_since.lock().take();
        if self.closure.lock().take().is_some() {
            self.opened.notify_waiters();
        }
    }

    /// Returns when the caller may start an attempt.
    pub async fn wait_for_turn(&self) {
        loop {
            let opened = pin!(self.opened.notified());
            let is_urgent = self.urgent_since.lock().is_some_and(|it| it.elapsed() < URGENT_PERIOD);
            let next_attempt = match &mut *self.closure.lock() {
                None => return,
                Some(_) if is_urgent => return,
                Some(closure) if closure.next_attempt <= Instant::now() => {
                    return *closure = self.draw_closure(closure.attempt_count + 1);
                }
                Some(closure) => closure.next_attempt,
            };
            // The jitter keeps one waiter from winning every turn.
            let jitter = self.max_interval.mul_f64(rand::random_range(0.0..0.02));
            let _ = timeout_at(next_attempt + jitter, opened).await;
        }
    }

    fn draw_closure(&self, attempt_count: u32) -> Closure {
        let attempt_count = attempt_count.min(DOUBLING_COUNT);
        let mean = self.max_interval / (1 << (DOUBLING_COUNT - attempt_count));
        let next_attempt = Instant::now() + mean.mul_f64(rand::random_range(0.5..1.5));
        Closure { attempt_count, next_attempt }
    }
}
