//! An operator's limits on the connections, and the new connections, of each client prefix.
//!
//! A UDP flow's source may be forged. So flows take at most half of the connections from TCP and
//! QUIC, and have their own rate.

use std::{
    collections::HashMap,
    net::IpAddr,
    num::NonZeroU32,
    sync::Arc,
    time::{Duration, Instant},
};

use ipnet::IpNet;
use parking_lot::Mutex;

use crate::{admission::Refusal, rate::Rate};

/// A prefix may open the connections of this much time at once.
const BURST_DURATION: Duration = Duration::from_secs(1);
const MIN_SWEEP_LEN: usize = 1024;

#[derive(Debug, Clone, Copy)]
pub struct PrefixLimits {
    pub max_connections: Option<NonZeroU32>,
    pub max_connections_per_s: Option<NonZeroU32>,
    /// At most 32.
    pub ipv4_prefix_len: u8,
    /// At most 128.
    pub ipv6_prefix_len: u8,
}

pub(crate) struct PrefixLimiter {
    limits: PrefixLimits,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// Clients choose the keys, so the hash is keyed.
    usages: HashMap<IpNet, Usage>,
    /// The length at which unused entries are next removed.
    sweep_len: usize,
}

#[derive(Default, Clone, Copy)]
struct Usage {
    connection_count: u32,
    rate: Rate,
    flow_count: u32,
    flow_rate: Rate,
}

/// One connection or flow of a prefix, until it is dropped.
pub(crate) struct PrefixPermit {
    limiter: Arc<PrefixLimiter>,
    prefix: IpNet,
    is_flow: bool,
}

impl PrefixLimiter {
    /// Returns `None` if `limits` has no limit.
    pub fn new(limits: PrefixLimits) -> Option<Arc<Self>> {
        limits.max_connections.or(limits.max_connections_per_s)?;
        Some(Arc::new(Self { limits, table: Mutex::default() }))
    }

    /// Counts a new connection from `ip`. A refused one costs its prefix nothing.
    pub fn admit_connection(
        self: &Arc<Self>,
        ip: IpAddr,
        now: Instant,
    ) -> Result<PrefixPermit, Refusal> {
        let (prefix, mut table) = (self.get_prefix(ip), self.table.lock());
        let usage = table.get_usage(prefix, now);
        *usage = self.add_connection(*usage, prefix, 1, now)?;
        Ok(PrefixPermit { limiter: self.clone(), prefix, is_flow: false })
    }

    /// Counts a connection that another process has admitted.
    pub fn inherit_connection(self: &Arc<Self>, ip: IpAddr, now: Instant) -> PrefixPermit {
        let prefix = self.get_prefix(ip);
        self.table.lock().get_usage(prefix, now).connection_count += 1;
        PrefixPermit { limiter: self.clone(), prefix, is_flow: false }
    }

    /// Counts a new UDP flow from `ip`. A refused one costs its prefix nothing.
    pub fn admit_flow(self: &Arc<Self>, ip: IpAddr, now: Instant) -> Result<PrefixPermit, Refusal> {
        let (prefix, mut table) = (self.get_prefix(ip), self.table.lock());
        let usage = table.get_usage(prefix, now);
        let connection_count = usage.connection_count + usage.flow_count;
        let total = Usage { connection_count, rate: usage.flow_rate, ..Usage::default() };
        usage.flow_rate = self.add_connection(total, prefix, 1, now)?.rate;
        usage.flow_count += 1;
        Ok(PrefixPermit { limiter: self.clone(), prefix, is_flow: true })
    }

    /// Counts a UDP flow that another process has admitted.
    pub fn inherit_flow(self: &Arc<Self>, ip: IpAddr, now: Instant) -> PrefixPermit {
        let prefix = self.get_prefix(ip);
        self.table.lock().get_usage(prefix, now).flow_count += 1;
        PrefixPermit { limiter: self.clone(), prefix, is_flow: true }
    }

    /// Returns whether another connection would take the prefix of `ip` past half of a limit.
    pub fn is_half_used(&self, ip: IpAddr, now: Instant) -> bool {
        let prefix = self.get_prefix(ip);
        let usage = self.table.lock().usages.get(&prefix).copied().unwrap_or_default();
        self.add_connection(usage, prefix, 2, now).is_err()
    }

    /// Returns `usage` with one more connection, unless that exceeds a limit over `divisor`.
    fn add_connection(
        &self,
        usage: Usage,
        prefix: IpNet,
        divisor: u32,
        now: Instant,
    ) -> Result<Usage, Refusal> {
        let PrefixLimits { max_connections, max_connections_per_s, .. } = self.limits;
        let connection_count = usage.connection_count + 1;
        if max_connections.map(NonZeroU32::get).is_some_and(|max_count| {
            connection_count + usage.flow_count.min(max_count / 2) > max_count / divisor
        }) {
            return Err(Refusal::PrefixConnections(prefix));
        }
        let rate = max_connections_per_s.map_or(Some(usage.rate), |events_per_s| {
            usage.rate.add_event(events_per_s.get(), BURST_DURATION / divisor, now)
        });
        Ok(Usage { connection_count, rate: rate.ok_or(Refusal::PrefixRate(prefix))?, ..usage })
    }

    fn get_prefix(&self, ip: IpAddr) -> IpNet {
        let ip = ip.to_canonical();
        let PrefixLimits { ipv4_prefix_len, ipv6_prefix_len, .. } = self.limits;
        IpNet::new_assert(ip, if ip.is_ipv4() { ipv4_prefix_len } else { ipv6_prefix_len }).trunc()
    }
}

impl Table {
    fn get_usage(&mut self, prefix: IpNet, now: Instant) -> &mut Usage {
        if self.usages.len() >= self.sweep_len {
            self.usages.retain(|_, usage| {
                usage.connection_count + usage.flow_count > 0
                    || usage.rate.0.max(usage.flow_rate.0) > Some(now)
            });
            self.sweep_len = MIN_SWEEP_LEN.max(2 * self.usages.len());
        }
        self.usages.entry(prefix).or_default()
    }
}

impl Drop for PrefixPermit {
    fn drop(&mut self) {
        self.limiter.table.lock().usages.entry(self.prefix).and_modify(|usage| {
            match self.is_flow {
                true => usage.flow_count -= 1,
                false => usage.connection_count -= 1,
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use crate::test_support::get_start_time;

    fn create_limiter(max_connections: u32, max_connections_per_s: u32) -> Arc<PrefixLimiter> {
        let limits = PrefixLimits {
            max_connections: NonZeroU32::new(max_connections),
            max_connections_per_s: NonZeroU32::new(max_connections_per_s),
            ipv4_prefix_len: 24,
            ipv6_prefix_len: 64,
        };
        PrefixLimiter::new(limits).unwrap()
    }

    #[test]
    fn addresses_of_a_prefix_share_its_connections() {
        let (limiter, now) = (create_limiter(2, 0), get_start_time());
        let admit_connection = |ip: &str| limiter.admit_connection(ip.parse().unwrap(), now);
        let first = admit_connection("192.0.2.1").unwrap();
        assert!(limiter.is_half_used([192, 0, 2, 9].into(), now));
        assert!(!limiter.is_half_used([192, 0, 3, 9].into(), now));
        let _second = admit_connection("::ffff:192.0.2.2").unwrap();
        assert!(admit_connection("192.0.2.3").is_err() && admit_connection("192.0.3.1").is_ok());
        drop(first);
        assert!(admit_connection("192.0.2.3").is_ok());
    }

    #[test]
    fn prefix_gets_one_burst_and_then_its_rate_however_often_it_tries() {
        let (limiter, start_time) = (create_limiter(0, 10), get_start_time());
        let times = (0..=3_000).map(|index| start_time + Duration::from_millis(index));
        let admitted = times.filter(|&now| limiter.admit_connection([1; 4].into(), now).is_ok());
        assert_eq!(admitted.count(), 10 + 30);
    }

    #[test]
    fn flows_share_the_limit_but_leave_connections_half_of_it() {
        let (limiter, ip, now) = (create_limiter(6, 0), [1; 4].into(), get_start_time());
        let admit_flows = || Vec::from_iter((0..9).flat_map(|_| limiter.admit_flow(ip, now)));
        let flows = admit_flows();
        let connections = Vec::from_iter((0..9).flat_map(|_| limiter.admit_connection(ip, now)));
        assert_eq!((flows.len(), connections.len()), (6, 3));
        drop(flows);
        assert_eq!(admit_flows().len(), 3);
    }

    #[test]
    fn flows_have_their_own_rate() {
        let (limiter, ip, now) = (create_limiter(0, 10), [1; 4].into(), get_start_time());
        assert_eq!((0..99).flat_map(|_| limiter.admit_flow(ip, now)).count(), 10);
        assert_eq!((0..99).flat_map(|_| limiter.admit_connection(ip, now)).count(), 10);
    }

    #[test]
    fn departed_prefixes_leave_the_table() {
        let (limiter, start_time) = (create_limiter(1, 10), get_start_time());
        for index in 0..100_000 {
            let now = start_time + Duration::from_millis(index.into());
            limiter.admit_connection(Ipv4Addr::from_bits(index << 8).into(), now).unwrap();
        }
        assert!(limiter.table.lock().usages.len() <= MIN_SWEEP_LEN);
    }
}
