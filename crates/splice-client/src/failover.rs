//! Choosing a control node, and trying the others.
//!
//! A paused or unreachable node gives no error, so a call that is slow is also sent to the next
//! node. The first attempt keeps running: under overload, cancelling it would discard its work.

use std::{
    net::SocketAddr,
    pin::pin,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use splice_api::ApiError;
use tokio::time::sleep;

use crate::Error;

/// How long a node may take before the call is also sent to the next one.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(400);
const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(500);

/// The control nodes, and the one that gets each call first.
pub(crate) struct Nodes {
    pub addresses: Vec<SocketAddr>,
    preferred_index: AtomicUsize,
}

impl Nodes {
    pub fn new(addresses: Vec<SocketAddr>) -> Self {
        let preferred_index = rand::random_range(0..addresses.len().max(1)).into();
        Self { addresses, preferred_index }
    }

    /// Sends later calls to a random node other than `index` first.
    pub fn avoid_node(&self, index: usize) {
        let node_count = self.addresses.len();
        let other_index = (index + rand::random_range(1..node_count.max(2))) % node_count;
        let _ = self.preferred_index.compare_exchange(index, other_index, Relaxed, Relaxed);
    }

    /// Runs `attempt`, at most once at a time on each node, until it succeeds, fails for good, or
    /// `timeout` elapses. Returns the index of the node that succeeded, and its result.
    pub async fn run_with_failover<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        hedge_delay: Duration,
        timeout: Duration,
        attempt: impl Fn(SocketAddr) -> F,
    ) -> Result<(usize, T), Error> {
        let start_attempt = |index: usize, failure_count: u32| {
            let attempt = attempt(self.addresses[index]);
            async move {
                if failure_count > 0 {
                    sleep(draw_backoff(failure_count)).await;
                }
                (index, failure_count, attempt.await)
            }
        };
        let first_index = self.preferred_index.load(Relaxed);
        let mut untried = (first_index..self.addresses.len()).chain(0..first_index);
        let mut last_errors = vec![None; self.addresses.len()];
        let mut attempts = FuturesUnordered::new();
        let mut deadline = pin!(sleep(timeout));
        loop {
            attempts.extend(untried.next().map(|index| start_attempt(index, 0)));
            let (index, failure_count, result) = tokio::select! {
                biased;
                outcome = attempts.next() => outcome.ok_or(Error::NoAddresses)?,
                () = &mut deadline => return Err(self.build_timeout_error(timeout, &last_errors)),
                () = sleep(hedge_delay) => continue,
            };
            match result {
                Err(error) if error.code.is_retryable() => {
                    last_errors[index] = Some(error.message);
                    attempts.push(start_attempt(index, failure_count + 1));
                }
                result => {
                    self.preferred_index.store(index, Relaxed);
                    return Ok((index, result?));
                }
            }
        }
    }

    fn build_timeout_error(&self, timeout: Duration, last_errors: &[Option<String>]) -> Error {
        // A timeout below the hedge delay would otherwise retry a silent node for ever.
        self.avoid_node(self.preferred_index.load(Relaxed));
        let failures: Vec<_> = std::iter::zip(&self.addresses, last_errors)
            .map(|(address, error)| {
                format!("{address}: {}", error.as_deref().unwrap_or("no response"))
            })
            .collect();
        Error::Timeout { timeout, node_failures: failures.join("; ") }
    }
}

/// Returns an exponential backoff with jitter, so that thousands of clients do not retry together.
pub(crate) fn draw_backoff(failure_count: u32) -> Duration {
    let mean = (MIN_BACKOFF * (1 << failure_count.min(8))).min(MAX_BACKOFF);
    mean.mul_f64(rand::random_range(0.5..1.5))
}
