//! Decides whether the gateway takes another client. Clients never get the descriptors that links
//! need, and one source never gets the last of the rest. See `journal/gateway-admission.md`.

use std::{
    collections::{HashMap, hash_map::Entry},
    net::{IpAddr, Ipv6Addr},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Instant,
};

use ipnet::IpNet;
use parking_lot::Mutex;

use crate::{
    close::CloseReason,
    prefix_limits::{PrefixLimiter, PrefixLimits, PrefixPermit},
};

/// Standard streams, control connections, metrics scrapes and certificate files.
const UNCOUNTED_PER_PROCESS: usize = 32;
/// An event loop's epoll instance and waker.
const UNCOUNTED_PER_WORKER: usize = 4;
const DEFAULT_RESERVE_DIVISOR: usize = 16;
/// Sources are limited only once less than this fraction of the capacity is free.
const PRESSURE_DIVISOR: usize = 8;
/// A source is then refused if it holds more than this fraction of the free capacity.
const SOURCE_SHARE_DIVISOR: usize = 8;
/// One IPv6 subscriber commonly has a whole prefix of this length.
const IPV6_SOURCE_PREFIX_LEN: u32 = 48;

type Clock = fn() -> Instant;

/// The capacity of one gateway process, shared by its threads.
#[derive(Default)]
pub struct Admission {
    pub tcp_handshakes: Counter,
    /// The HTTP connections whose last response may not have reached the client.
    pub deliveries: Counter,
    pub quic_handshakes: SourceCounter,
    /// The QUIC handshakes that wait for their signature.
    pub quic_attempts: Counter,
    /// Links and dials in progress. Their descriptors may come from the reserve.
    pub links: Counter,
    /// Listening sockets. Their descriptors may come from the reserve.
    pub listeners: Counter,
    tcp_clients: SourceCounter,
    quic_clients: SourceCounter,
    prefix_limiter: Option<(Arc<PrefixLimiter>, Clock)>,
    descriptor_limit: usize,
    client_descriptor_limit: usize,
    is_accepting: AtomicBool,
}

/// Why a client is not admitted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("only limits.reserved_descriptors are free")]
    GatewayFull,
    #[error("the gateway has limits.max_quic_connections connections")]
    QuicLimit,
    #[error("the gateway is nearly full, and this address has {0} connections")]
    SourceShare(usize),
    #[error("{0} has limits.max_connections_per_prefix connections")]
    PrefixConnections(IpNet),
    #[error("{0} exceeds limits.max_new_connections_per_prefix_per_s")]
    PrefixRate(IpNet),
}

impl Refusal {
    /// Returns `None` if the gateway's own capacity is the cause.
    pub fn to_close_reason(self) -> Option<CloseReason> {
        matches!(self, Self::PrefixConnections(_) | Self::PrefixRate(_))
            .then_some(CloseReason::PrefixLimit)
    }
}

/// Counts the [`Permit`]s that exist. Clones share the count.
#[derive(Default, Clone)]
pub struct Counter(Arc<AtomicUsize>);

/// One unit of a [`Counter`], until it is dropped.
pub struct Permit(Arc<AtomicUsize>);

/// A [`Counter`] that also counts the permits of each source.
#[derive(Default, Clone)]
pub struct SourceCounter(Arc<(AtomicUsize, Mutex<SourceCounts>)>);

/// One unit of a [`SourceCounter`], until it is dropped.
pub struct SourcePermit {
    counter: SourceCounter,
    source: Source,
    _prefix_permit: Option<Box<PrefixPermit>>,
}

/// The addresses that share one fair share: an IPv4 address, or an IPv6 prefix.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Source(u64);

/// How much of something each source holds. Clients choose the keys, so the hash is keyed.
#[derive(Default)]
pub(crate) struct SourceCounts(HashMap<Source, usize>);

impl Admission {
    /// Divides `process_limit` descriptors, of which clients cannot use `reserved_count`.
    pub fn new(process_limit: usize, reserved_count: Option<usize>, worker_count: usize) -> Self {
        let uncounted = UNCOUNTED_PER_PROCESS + UNCOUNTED_PER_WORKER * worker_count;
        let descriptor_limit = process_limit.saturating_sub(uncounted);
        let reserved_count = reserved_count.unwrap_or(process_limit / DEFAULT_RESERVE_DIVISOR);
        let client_descriptor_limit = descriptor_limit.saturating_sub(reserved_count);
        Self { descriptor_limit, client_descriptor_limit, ..Self::default() }
    }

    pub fn with_prefix_limits(self, limits: PrefixLimits, read_clock: Clock) -> Self {
        Self { prefix_limiter: PrefixLimiter::new(limits).zip(Some(read_clock)), ..self }
    }

    /// Returns whether a QUIC client at `ip` must first prove that address. Forged packets then
    /// leave its prefix half of each limit.
    pub fn needs_address_validation(&self, ip: IpAddr) -> bool {
        self.prefix_limiter
            .as_ref()
            .is_some_and(|(it, read_clock)| it.is_half_used(ip, read_clock()))
    }

    fn admit_prefix(&self, ip: IpAddr, mut permit: SourcePermit) -> Result<SourcePermit, Refusal> {
        if let Some((limiter, read_clock)) = &self.prefix_limiter {
            permit._prefix_permit = Some(Box::new(limiter.admit_connection(ip, read_clock())?));
        }
        Ok(permit)
    }

    /// Counts a UDP flow from `ip` against the limits of its prefix, if there are any.
    pub(crate) fn admit_flow(
        &self,
        ip: IpAddr,
        now: Instant,
    ) -> Result<Option<Box<PrefixPermit>>, Refusal> {
        self.prefix_limiter.as_ref().map(|(it, _)| it.admit_flow(ip, now).map(Box::new)).transpose()
    }

    /// Counts a UDP flow that an earlier process has admitted.
    pub(crate) fn inherit_flow(&self, ip: IpAddr, now: Instant) -> Option<Box<PrefixPermit>> {
        self.prefix_limiter.as_ref().map(|(it, _)| it.inherit_flow(ip, now).into())
    }

    /// Returns false before the first map, and during a drain.
    pub fn is_accepting(&self) -> bool {
        self.is_accepting.load(Ordering::Acquire)
    }

    pub fn set_accepting(&self, is_accepting: bool) {
        self.is_accepting.store(is_accepting, Ordering::Release);
    }

    /// Counts the descriptor of a TCP client that connects from `ip`.
    pub fn admit_client(&self, ip: IpAddr) -> Result<SourcePermit, Refusal> {
        self.admit_prefix(ip, self.admit_descriptor(ip, self.tcp_clients.get_source_count(ip))?)
    }

    /// Counts the descriptor of a load balancer's connection, whose client is not known yet.
    pub fn admit_balancer(&self, ip: IpAddr) -> Result<SourcePermit, Refusal> {
        self.admit_descriptor(ip, 0)
    }

    fn admit_descriptor(&self, ip: IpAddr, held_count: usize) -> Result<SourcePermit, Refusal> {
        // Counting first keeps two workers from taking the same last descriptor.
        let permit = self.tcp_clients.acquire_permit(ip);
        let free_count = (self.client_descriptor_limit.checked_sub(self.count_used_descriptors()))
            .ok_or(Refusal::GatewayFull)?;
        check_source_share(held_count, free_count, self.client_descriptor_limit).map(|()| permit)
    }

    /// Counts the descriptor of a TCP client that an earlier process has admitted.
    pub fn inherit_client(&self, ip: IpAddr) -> SourcePermit {
        self.inherit_prefix(ip, self.tcp_clients.acquire_permit(ip))
    }

    /// Counts a QUIC connection that another process has admitted.
    pub fn inherit_quic_client(&self, ip: IpAddr) -> SourcePermit {
        self.inherit_prefix(ip, self.quic_clients.acquire_permit(ip))
    }

    fn inherit_prefix(&self, ip: IpAddr, mut permit: SourcePermit) -> SourcePermit {
        permit._prefix_permit = (self.prefix_limiter.as_ref())
            .map(|(it, read_clock)| it.inherit_connection(ip, read_clock()).into());
        permit
    }

    /// Returns the number of TCP and QUIC connections, whether routed or not.
    pub fn count_clients(&self) -> usize {
        self.tcp_clients.get_count() + self.quic_clients.get_count()
    }

    pub fn count_quic_clients(&self) -> usize {
        self.quic_clients.get_count()
    }

    /// Counts a QUIC connection from `ip`, of which there may be `max_count`.
    pub fn admit_quic_client(&self, ip: IpAddr, max_count: usize) -> Result<SourcePermit, Refusal> {
        let held_count = self.quic_clients.get_source_count(ip);
        let permit = self.quic_clients.acquire_permit(ip);
        let free_count =
            max_count.checked_sub(self.quic_clients.get_count()).ok_or(Refusal::QuicLimit)?;
        check_source_share(held_count, free_count, max_count)?;
        self.admit_prefix(ip, permit)
    }

    /// Returns whether even a TCP client from a new source would be refused.
    pub fn is_full(&self) -> bool {
        self.count_used_descriptors() >= self.client_descriptor_limit
    }

    /// Returns whether so few descriptors are free that TCP clients may be refused.
    pub fn is_under_pressure(&self) -> bool {
        let free_count = self.client_descriptor_limit.saturating_sub(self.count_used_descriptors());
        // The next client's own descriptor counts when it is admitted.
        free_count <= self.client_descriptor_limit / PRESSURE_DIVISOR
    }

    /// Returns how many descriptors clients, links and listeners may use.
    pub fn get_descriptor_limit(&self) -> usize {
        self.descriptor_limit
    }

    /// Returns the free descriptors, the reserve included.
    pub fn count_available_descriptors(&self) -> usize {
        self.descriptor_limit.saturating_sub(self.count_used_descriptors())
    }

    /// Returns the descriptors of clients, links and listeners.
    pub fn count_used_descriptors(&self) -> usize {
        self.tcp_clients.get_count() + self.links.get_count() + self.listeners.get_count()
    }
}

pub(crate) fn check_source_share(
    held_count: usize,
    free_count: usize,
    max_count: usize,
) -> Result<(), Refusal> {
    let is_under_pressure = free_count < max_count / PRESSURE_DIVISOR;
    if is_under_pressure && held_count > free_count / SOURCE_SHARE_DIVISOR {
        return Err(Refusal::SourceShare(held_count));
    }
    Ok(())
}

impl Counter {
    pub fn acquire_permit(&self) -> Permit {
        self.0.fetch_add(1, Ordering::Relaxed);
        Permit(self.0.clone())
    }

    pub fn get_count(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl SourceCounter {
    pub fn acquire_permit(&self, ip: IpAddr) -> SourcePermit {
        let (total_count, source_counts) = &*self.0;
        total_count.fetch_add(1, Ordering::Relaxed);
        source_counts.lock().increment_count(ip.into());
        SourcePermit { counter: self.clone(), source: ip.into(), _prefix_permit: None }
    }

    pub fn get_count(&self) -> usize {
        let (total_count, _) = &*self.0;
        total_count.load(Ordering::Relaxed)
    }

    pub fn get_source_count(&self, ip: IpAddr) -> usize {
        let (_, source_counts) = &*self.0;
        source_counts.lock().get_count(ip.into())
    }
}

impl Drop for SourcePermit {
    fn drop(&mut self) {
        let (total_count, source_counts) = &*self.counter.0;
        total_count.fetch_sub(1, Ordering::Relaxed);
        source_counts.lock().decrement_count(self.source);
    }
}

impl From<IpAddr> for Source {
    fn from(ip: IpAddr) -> Self {
        Self(match ip.to_canonical() {
            IpAddr::V4(ip) => 1 << IPV6_SOURCE_PREFIX_LEN | u64::from(ip.to_bits()),
            IpAddr::V6(ip) => (ip.to_bits() >> (Ipv6Addr::BITS - IPV6_SOURCE_PREFIX_LEN)) as u64,
        })
    }
}

impl SourceCounts {
    pub(crate) fn get_count(&self, source: Source) -> usize {
        self.0.get(&source).copied().unwrap_or_default()
    }

    pub(crate) fn increment_count(&mut self, source: Source) {
        *self.0.entry(source).or_default() += 1;
    }

    pub(crate) fn decrement_count(&mut self, source: Source) {
        if let Entry::Occupied(mut count) = self.0.entry(source) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    /// Admits clients from `create_ip(0)`, `create_ip(1)` and so on, until one is refused.
    fn admit_clients(admission: &Admission, create_ip: fn(u32) -> IpAddr) -> Vec<SourcePermit> {
        (0..).map_while(|index| admission.admit_client(create_ip(index)).ok()).collect()
    }

    #[test]
    fn distinct_addresses_fill_everything_but_the_reserve() {
        let admission = Admission::new(256, Some(20), 1);
        let mut permits = admit_clients(&admission, |index| Ipv4Addr::from_bits(index).into());
        assert_eq!(admission.count_available_descriptors(), 20);
        assert!(admission.is_full());
        permits.pop();
        assert!(!admission.is_full());
        permits.clear();
        assert!(admission.tcp_clients.0.1.lock().0.is_empty());
    }

    #[test]
    fn one_source_gets_most_of_an_idle_gateway_but_never_fills_it() {
        let sources: [fn(u32) -> IpAddr; 2] = [
            |_| [192, 0, 2, 1].into(),
            |index| [0x2001, 0xdb8, 1, index as u16, 0, 0, 0, 1].into(),
        ];
        for create_ip in sources {
            let admission = Admission::new(8036, Some(0), 1);
            let permits = admit_clients(&admission, create_ip);
            assert_eq!(permits.len(), 7000);
            assert!(admission.is_under_pressure());
            let other_permits = admit_clients(&admission, |_| [192, 0, 2, 2].into());
            assert_eq!(other_permits.len(), 112);
            assert!(admission.admit_balancer(create_ip(0)).is_ok());
            assert!(admission.admit_client([192, 0, 2, 3].into()).is_ok());
        }
    }
}
