//! Choosing a control node, and trying the others.
//!
//! A paused or unreachable node gives no error, so a call that is slow is also sent to the next
//! node. The first attempt keeps running: under overload, cancelling it would discard its work.

use std::{collections::BTreeMap, net::SocketAddr, pin::pin, time::Duration};

use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use splice_api::ApiError;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{Error, addresses::AddressBook, retry_gate::RetryGate};

/// How long a node may take before the call is also sent to the next one.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(400);
const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// A backlog counts for this long after its reply, and delays another node's attempt by at most this.
const MAX_BACKLOG: Duration = Duration::from_millis(1_500);

/// The control nodes, and the order in which calls try them.
pub(crate) struct Nodes {
    pub address_book: watch::Sender<AddressBook>,
    /// The last that replied is first, and the last that failed or was slow is last.
    /// The gate may pass only one attempt per call, so the order has to outlast a call.
    order: Mutex<Vec<SocketAddr>>,
    pub gate: RetryGate,
    /// Signals each report whose effect a watch is expected to deliver at once.
    pub urgent_reports: watch::Sender<()>,
    backlog: Mutex<Option<Backlog>>,
}

/// How long the last urgent report took. A node that has just served a slow one is busy and not
/// silent, so copies of the next calls would only add to the load.
#[derive(Clone, Copy)]
struct Backlog {
    address: SocketAddr,
    duration: Duration,
    measured_at: Instant,
}

type NodeStates = BTreeMap<SocketAddr, NodeState>;

/// One call's attempts on one node.
#[derive(Clone, Default)]
struct NodeState {
    is_running: bool,
    failure_count: u32,
    last_error: Option<String>,
}

impl Nodes {
    pub fn new(address_book: watch::Sender<AddressBook>, max_retry_interval: Duration) -> Self {
        Self {
            address_book,
            order: Mutex::default(),
            gate: RetryGate::new(max_retry_interval),
            urgent_reports: watch::Sender::default(),
            backlog: Mutex::default(),
        }
    }

    /// Records that the node at `address` has served an urgent report after `duration`.
    pub fn record_backlog(&self, address: SocketAddr, duration: Duration) {
        *self.backlog.lock() = Some(Backlog { address, duration, measured_at: Instant::now() });
    }

    /// Returns the extra time that the node at `address` gets, or by default the first in the order.
    pub fn get_backlog(&self, address: Option<SocketAddr>) -> Duration {
        let address = address.or_else(|| self.order.lock().first().copied());
        (*self.backlog.lock())
            .filter(|it| Some(it.address) == address && it.measured_at.elapsed() < MAX_BACKLOG)
            .map_or(Duration::ZERO, |it| it.duration.min(MAX_BACKLOG))
    }

    /// Makes later calls try the node at `address` last.
    pub fn avoid_node(&self, address: SocketAddr) {
        self.order.lock().sort_by_key(|&other| other == address);
    }

    /// Returns the current nodes, and puts those that are new first in the order.
    fn begin_call(&self) -> NodeStates {
        let mut addresses = self.address_book.borrow().list_addresses();
        let states = addresses.iter().map(|&address| (address, NodeState::default())).collect();
        let mut order = self.order.lock();
        order.retain(|address| addresses.contains(address));
        addresses.retain(|address| !order.contains(address));
        addresses.shuffle(&mut rand::rng());
        order.splice(..0, addresses);
        states
    }

    /// Runs `attempt`, at most once at a time on each node, until it succeeds, fails for good, or
    /// `timeout` elapses. Returns the address of the node that succeeded, and its result.
    pub async fn run_with_failover<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        hedge_delay: Duration,
        timeout: Duration,
        attempt: impl Fn(SocketAddr) -> F,
    ) -> Result<(SocketAddr, T), Error> {
        let mut states = self.begin_call();
        let node_count = states.len();
        if node_count == 0 {
            return Err(Error::NoAddresses);
        }
        let mut attempts = FuturesUnordered::new();
        let mut deadline = pin!(sleep(timeout));
        let mut start_delay = Duration::ZERO;
        loop {
            let (address, result): (SocketAddr, Result<T, ApiError>) = tokio::select! {
                biased;
                Some(outcome) = attempts.next() => outcome,
                () = &mut deadline => {
                    // Such calls would otherwise retry a silent node for ever.
                    if timeout <= hedge_delay {
                        self.avoid_slow_nodes(&states);
                    }
                    return Err(self.build_timeout_error(timeout, &states));
                }
                () = self.wait_for_start(start_delay, &states), if attempts.len() < node_count => {
                    if let Some(address) = self.select_node(&states) {
                        states.entry(address).or_default().is_running = true;
                        attempts.push(attempt(address).map(move |result| (address, result)));
                    }
                    start_delay = hedge_delay;
                    continue;
                }
            };
            match result {
                Err(error) if error.code.is_retryable() => {
                    self.gate.record_failure();
                    self.avoid_node(address);
                    let state = states.entry(address).or_default();
                    (state.is_running, state.last_error) = (false, Some(error.message));
                    state.failure_count += 1;
                    // Each node is tried once without a backoff, and then once per backoff.
                    let next_address = self.select_node(&states).unwrap_or(address);
                    start_delay = match states[&next_address].failure_count {
                        0 => Duration::ZERO,
                        count => draw_backoff(count) / (node_count - attempts.len()) as u32,
                    };
                }
                result => {
                    self.gate.record_reply();
                    self.order.lock().sort_by_key(|&other| other != address);
                    return Ok((address, result?));
                }
            }
        }
    }

    /// Returns the first node, among those without a running attempt, that failed the call least.
    fn select_node(&self, states: &NodeStates) -> Option<SocketAddr> {
        let order = self.order.lock();
        let idle_nodes = states.iter().filter(|(_, state)| !state.is_running);
        let find_rank =
            |address| order.iter().position(|other| other == address).unwrap_or(usize::MAX);
        idle_nodes
            .min_by_key(|&(address, state)| (state.failure_count, find_rank(address)))
            .map(|(address, _)| *address)
    }

    /// A `delay` precedes only an attempt that follows a slow or failed one.
    async fn wait_for_start(&self, delay: Duration, states: &NodeStates) {
        if !delay.is_zero() {
            sleep(delay).await;
            self.gate.record_failure();
            self.avoid_slow_nodes(states);
        }
        self.gate.wait_for_turn().await;
    }

    fn avoid_slow_nodes(&self, states: &NodeStates) {
        self.order
            .lock()
            .sort_by_key(|address| states.get(address).is_some_and(|state| state.is_running));
    }

    fn build_timeout_error(&self, timeout: Duration, states: &NodeStates) -> Error {
        let failures: Vec<_> = states
            .iter()
            .map(|(address, state)| {
                format!("{address}: {}", state.last_error.as_deref().unwrap_or("no response"))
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

    use super::*;

    const ADDRESS_COUNT: u16 = 5;

    fn create_nodes() -> Nodes {
        let addresses = (1..=ADDRESS_COUNT).map(|port| ([127, 0, 0, 1], port).into()).collect();
        Nodes::new(watch::Sender::new(AddressBook::new(addresses)), Duration::from_secs(2))
    }

    #[tokio::test(start_paused = true)]
    async fn outage_costs_one_attempt_per_interval_over_all_calls_and_nodes() {
        let nodes = create_nodes();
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

    #[tokio::test(start_paused = true)]
    async fn backlog_is_bounded_and_applies_briefly_to_the_node_that_replied() {
        let nodes = create_nodes();
        let call = nodes.run_with_failover(HEDGE_DELAY, HEDGE_DELAY, async |_| Ok(()));
        let (address, ()) = call.await.unwrap();
        assert_eq!(nodes.get_backlog(None), Duration::ZERO);
        nodes.record_backlog(address, 10 * MAX_BACKLOG);
        assert_eq!(nodes.get_backlog(None), MAX_BACKLOG);
        nodes.avoid_node(address);
        assert_eq!(nodes.get_backlog(None), Duration::ZERO);
        assert_eq!(nodes.get_backlog(Some(address)), MAX_BACKLOG);
        sleep(MAX_BACKLOG).await;
        assert_eq!(nodes.get_backlog(Some(address)), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_time_out_try_every_node_before_any_node_again() {
        for (is_silent, call_count) in [(false, 3), (true, 1)].repeat(100) {
            let nodes = create_nodes();
            let failure_count = Cell::new(0);
            let attempt = async |address: SocketAddr| {
                if address.port() == 1 {
                    return Ok(());
                }
                if is_silent {
                    // An attempt that the call's timeout cancels sooner is no failure of the node.
                    sleep(HEDGE_DELAY * 2).await;
                }
                failure_count.set(failure_count.get() + 1);
                if is_silent {
                    std::future::pending::<()>().await;
                }
                Err(ApiError::new(ErrorCode::Unavailable, "connection refused"))
            };
            let call = async || {
                let timeout = Duration::from_secs(3);
                while nodes.run_with_failover(HEDGE_DELAY, timeout, attempt).await.is_err() {}
            };
            join_all((0..call_count).map(|_| call())).await;
            assert!(failure_count.get() < ADDRESS_COUNT, "{failure_count:?}");
        }
    }
}
