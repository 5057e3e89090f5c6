//! Choosing a control node, and trying the others.
//!
//! A paused or unreachable node gives no error, so a call that is slow is also sent to the next
//! node. The first attempt keeps running: under overload, cancelling it would discard its work.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    pin::pin,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use splice_api::ApiError;
use tokio::time::sleep;

use crate::{Error, retry_gate::RetryGate};

/// How long a node may take before the call is also sent to the next one.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(400);
const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(500);

/// The control nodes, and the one that gets each call first.
pub(crate) struct Nodes {
    pub addresses: Vec<SocketAddr>,
    preferred_index: AtomicUsize,
    pub gate: RetryGate,
}

impl Nodes {
    pub fn new(addresses: Vec<SocketAddr>, max_retry_interval: Duration) -> Self {
        let preferred_index = rand::random_range(0..addresses.len().max(1)).into();
        Self { addresses, preferred_index, gate: RetryGate::new(max_retry_interval) }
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
        let first_index = self.preferred_index.load(Relaxed);
        // Nodes without a running attempt, in the order in which to try them.
        let mut idle: VecDeque<_> =
            (first_index..self.addresses.len()).chain(0..first_index).collect();
        if idle.is_empty() {
            return Err(Error::NoAddresses);
        }
        let mut last_errors = vec![None; idle.len()];
        let mut failure_count = 0;
        let mut attempts = FuturesUnordered::new();
        let mut deadline = pin!(sleep(timeout));
        let mut start_delay = Duration::ZERO;
        loop {
            let (index, result): (usize, Result<T, ApiError>) = tokio::select! {
                biased;
                Some(outcome) = attempts.next() => outcome,
                () = &mut deadline => return Err(self.build_timeout_error(timeout, &last_errors)),
                () = self.wait_for_start(start_delay), if !idle.is_empty() => {
                    attempts.extend(idle.pop_front().map(|index| attempt(self.addresses[index]).map(move |result| (index, result))));
                    start_delay = hedge_delay;
                    continue;
                }
            };
            match result {
                Err(error) if error.code.is_retryable() => {
                    self.gate.record_failure();
                    last_errors[index] = Some(error.message);
                    idle.push_back(index);
                    failure_count += 1;
                    // Each node is tried once without a backoff, and then once per backoff.
                    let node_count = last_errors.len() as u32;
                    start_delay = match last_errors[idle[0]] {
                        None => Duration::ZERO,
                        Some(_) => draw_backoff(failure_count / node_count) / idle.len() as u32,
                    };
                }
                result => {
                    self.gate.record_reply();
                    self.preferred_index.store(index, Relaxed);
                    return Ok((index, result?));
                }
            }
        }
    }

    /// A `delay` precedes only an attempt that follows a slow or failed one.
    async fn wait_for_start(&self, delay: Duration) {
        if !delay.is_zero() {
            sleep(delay).await;
            self.gate.record_failure();
        }
        self.gate.wait_for_turn().await;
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;
    use splice_api::ErrorCode;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn outage_costs_one_attempt_per_interval_over_all_calls_and_nodes() {
        let nodes = Nodes::new(vec![([127, 0, 0, 1], 1).into(); 5], Duration::from_secs(2));
        let outage_end = Instant::now() + Duration::from_secs(100);
        let attempt_count = Cell::new(0);
        let attempt = async |_| {
            attempt_count.set(attempt_count.get() + 1);
            let error = ApiError::new(ErrorCode::Unavailable, "no quorum");
            (Instant::now() >= outage_end).then_some(()).ok_or(error)
        };
        let call = async || {
            let timeout = Duration::from_secs(3);
            while nodes.run_with_failover(HEDGE_DELAY, timeout, attempt).await.is_err() {}
        };
        join_all([call(), call(), call()]).await;
        assert!((33..110).contains(&attempt_count.get()), "{attempt_count:?}");
        assert!(outage_end.elapsed() < Duration::from_secs(4));
    }
}
