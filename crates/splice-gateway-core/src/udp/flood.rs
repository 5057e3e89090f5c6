//! Decides whom the kernel lets into a socket's receive queue while input outruns the worker.
//! See `journal/udp-floods.md`.
//!
//! A full queue drops everyone's datagrams alike. So before it is full, a filter lets through the
//! *protected* clients, and only a random share of all others. That share follows the spare capacity.

use std::{
    collections::HashMap,
    net::SocketAddr,
    time::{Duration, Instant},
};

/// How often [`FloodGuard::end_interval`] is due.
pub const GUARD_INTERVAL: Duration = Duration::from_millis(100);
/// A queue that is this full has a backlog.
pub const BACKLOG_FILL: f64 = 0.125;
/// From here on, the clients that cause the backlog lose their protection.
const CRITICAL_FILL: f64 = 0.625;
const INITIAL_PASS_RATIO: f64 = 1.0 / 64.0;
const MIN_PASS_RATIO: f64 = 1.0 / 65_536.0;
/// Fewer unprotected datagrams in an interval are no load.
const NEGLIGIBLE_COUNT: usize = 100;
/// The protected datagrams from which their sources are judged.
const MIN_SAMPLE_COUNT: usize = 512;
/// A sample of this many datagrams starts anew, so a lasting backlog takes bounded memory.
const MAX_SAMPLE_COUNT: usize = 16_384;
/// A client is demoted for this part of the sample.
const HEAVY_SHARE_DIVISOR: usize = 4;
const MAX_DEMOTED_COUNT: usize = 64;
/// A flow that began less than this before the backlog may be part of the flood.
const MIN_FLOW_AGE: Duration = Duration::from_secs(2);
/// The flows with one datagram that are protected. Nearly all of them are forged in a flood.
const MAX_NEWCOMER_COUNT: usize = 256;

/// What the guard knows of a flow.
#[derive(Clone, Copy)]
pub struct FlowSummary {
    pub client_address: SocketAddr,
    pub start_time: Instant,
    /// It has sent more than its first datagram.
    pub is_established: bool,
}

/// The state of one socket, from its first backlog until it needs no filter.
pub struct FloodGuard {
    /// The probability with which an unprotected client's datagram passes.
    pub pass_ratio: f64,
    /// The clients that have a flow, but send too much to be protected.
    pub demoted_clients: Vec<SocketAddr>,
    start_time: Instant,
    /// Flows that began with the flood are unprotected.
    is_strict: bool,
    /// The protected datagrams that were read from a backlog.
    sample: HashMap<SocketAddr, usize>,
    sample_count: usize,
    /// Both are of the current interval.
    unprotected_count: usize,
    has_backlog: bool,
    has_lowered_ratio: bool,
}

impl FloodGuard {
    pub fn new(now: Instant) -> Self {
        Self {
            pass_ratio: 1.0,
            demoted_clients: Vec::new(),
            start_time: now,
            is_strict: false,
            sample: HashMap::new(),
            sample_count: 0,
            unprotected_count: 0,
            has_backlog: false,
            has_lowered_ratio: false,
        }
    }

    /// Records the sources of one receive call, each with its flow's start time. `fill` is the used
    /// part of the queue. Returns whether the filter must be replaced at once.
    pub fn record_batch(
        &mut self,
        sources: impl Iterator<Item = (SocketAddr, Option<Instant>)>,
        fill: f64,
    ) -> bool {
        if self.sample_count >= MAX_SAMPLE_COUNT {
            (self.sample, self.sample_count) = Default::default();
        }
        let (mut total_count, mut unprotected_count) = (0, 0);
        for (address, start_time) in sources {
            total_count += 1;
            if !start_time.is_some_and(|time| self.is_protected(address, time)) {
                unprotected_count += 1;
            } else if fill >= BACKLOG_FILL {
                *self.sample.entry(address).or_default() += 1;
                self.sample_count += 1;
            }
        }
        self.unprotected_count += unprotected_count;
        self.has_backlog |= fill >= BACKLOG_FILL;
        let is_flooded = fill >= BACKLOG_FILL && 4 * unprotected_count > total_count;
        let has_demoted =
            fill >= CRITICAL_FILL && self.sample_count >= MIN_SAMPLE_COUNT && self.demote_clients();
        let should_lower = has_demoted || is_flooded && !self.has_lowered_ratio;
        if should_lower {
            let is_new_flood = has_demoted || self.pass_ratio >= 1.0;
            let max_ratio = if is_new_flood { INITIAL_PASS_RATIO } else { 1.0 };
            self.pass_ratio = (self.pass_ratio / 4.0).clamp(MIN_PASS_RATIO, max_ratio);
            self.has_lowered_ratio = true;
        }
        should_lower
    }

    /// Probes for spare capacity. Returns whether the guard is still needed.
    pub fn end_interval(&mut self) -> bool {
        let has_backlog = std::mem::take(&mut self.has_backlog);
        let is_negligible = std::mem::take(&mut self.unprotected_count) < NEGLIGIBLE_COUNT;
        self.has_lowered_ratio = false;
        if !has_backlog {
            self.pass_ratio = (self.pass_ratio * if is_negligible { 4.0 } else { 1.1 }).min(1.0);
            (self.sample, self.sample_count) = Default::default();
        }
        has_backlog || self.pass_ratio < 1.0
    }

    /// Returns the protected clients among the socket's `flows`.
    pub fn select_clients(&self, mut flows: Vec<FlowSummary>) -> Vec<SocketAddr> {
        flows.retain(|flow| self.is_protected(flow.client_address, flow.start_time));
        let count = flows.iter().filter(|flow| flow.is_established).count() + MAX_NEWCOMER_COUNT;
        if count < flows.len() {
            let get_rank = |it: &FlowSummary| std::cmp::Reverse((it.is_established, it.start_time));
            flows.select_nth_unstable_by_key(count, get_rank);
        }
        flows.iter().take(count).map(|flow| flow.client_address).collect()
    }

    fn is_protected(&self, address: SocketAddr, start_time: Instant) -> bool {
        !(self.demoted_clients.contains(&address)
            || self.is_strict && start_time + MIN_FLOW_AGE > self.start_time)
    }

    /// Demotes the heavy clients of the sample, or else the young flows. Returns whether it did.
    fn demote_clients(&mut self) -> bool {
        let min_count = std::mem::take(&mut self.sample_count) / HEAVY_SHARE_DIVISOR;
        let heavy = self.sample.drain().filter(|(_, count)| *count >= min_count).map(|it| it.0);
        let previous_len = self.demoted_clients.len();
        self.demoted_clients.extend(heavy.take(MAX_DEMOTED_COUNT - previous_len));
        self.demoted_clients.len() > previous_len || !std::mem::replace(&mut self.is_strict, true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::get_start_time;

    type PortSource = fn(usize) -> u16;

    const QUEUE_LEN: usize = 10_000;
    const BATCH_LEN: usize = 32;
    const PLAYER_PORT: u16 = 1;

    /// Simulates 10 s of a worker that reads 32 datagrams in each ms, while 320 arrive from the
    /// ports of `get_flood_port` and one from a player. Ports below 5,000 have a flow. Returns how
    /// many of the player's datagrams were lost, and the guard.
    fn run_flood(flow_age: Duration, get_flood_port: PortSource) -> (usize, FloodGuard) {
        let join_time = get_start_time();
        let now = join_time + Duration::from_secs(60);
        let (mut guard, mut queue) = (FloodGuard::new(now), std::collections::VecDeque::new());
        let describe_source = |port| {
            let start_time = if port == PLAYER_PORT { join_time } else { now - flow_age };
            (SocketAddr::from(([10, 0, 0, 1], port)), (port < 5_000).then_some(start_time))
        };
        let (mut lost_count, mut credit) = (0, 0.0);
        for time_ms in 1..=10_000 {
            let flood = (0..320).map(|index| get_flood_port(320 * time_ms + index));
            for (address, start_time) in flood.chain([PLAYER_PORT]).map(describe_source) {
                let is_protected = start_time.is_some_and(|it| guard.is_protected(address, it));
                credit += if is_protected { 1.0 } else { guard.pass_ratio };
                if credit >= 1.0 && queue.len() < QUEUE_LEN {
                    queue.push_back((address, start_time));
                } else {
                    lost_count += usize::from(address.port() == PLAYER_PORT);
                }
                credit %= 1.0;
            }
            let fill = queue.len() as f64 / QUEUE_LEN as f64;
            guard.record_batch(queue.drain(..BATCH_LEN.min(queue.len())), fill);
            if time_ms % 100 == 0 {
                assert!(guard.end_interval());
            }
        }
        (lost_count, guard)
    }

    #[test]
    fn player_loses_nothing_to_unknown_sources_one_heavy_flow_or_many_young_ones() {
        let floods: [(_, PortSource); 3] = [
            (Duration::ZERO, |index| 5_000 + (index % 60_000) as u16),
            (Duration::from_secs(30), |_| 2),
            (Duration::ZERO, |index| 2 + (index % 4_000) as u16),
        ];
        for (flow_age, get_flood_port) in floods {
            let (lost_count, mut guard) = run_flood(flow_age, get_flood_port);
            assert_eq!(lost_count, 0);
            assert!(!(0..10).all(|_| guard.end_interval()), "the guard outlasts the flood");
        }
    }

    #[test]
    fn overload_by_many_old_flows_is_shared_by_all() {
        let start_time = get_start_time();
        let mut guard = FloodGuard::new(start_time + MIN_FLOW_AGE);
        let sources = (0..1000).map(|port| (([10; 4], port).into(), Some(start_time)));
        guard.record_batch(sources.clone(), 1.0);
        assert!(
            sources.into_iter().all(|(address, time)| guard.is_protected(address, time.unwrap()))
        );
    }

    #[test]
    fn sample_is_bounded_in_a_backlog_that_never_ends() {
        let now = get_start_time();
        let mut guard = FloodGuard::new(now);
        for ip in 0..100_000_u32 {
            let source = ((ip.to_be_bytes(), 1).into(), Some(now));
            guard.record_batch([source].into_iter(), BACKLOG_FILL);
            assert!(guard.end_interval());
        }
        assert!(guard.sample.len() <= MAX_SAMPLE_COUNT, "{} sources", guard.sample.len());
    }

    #[test]
    fn established_flows_and_the_newest_others_are_protected() {
        let now = get_start_time();
        let flows = (0..1000).map(|port| FlowSummary {
            client_address: ([10; 4], port).into(),
            start_time: now + Duration::from_millis(port.into()),
            is_established: port < 10,
        });
        let mut clients = FloodGuard::new(now).select_clients(flows.collect());
        clients.sort();
        assert!(clients.iter().map(SocketAddr::port).eq((0..10).chain(1000 - 256..1000)));
    }
}
