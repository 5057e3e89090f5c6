//! The flows of `udp://` listeners. See `journal/udp-flows.md`.
//!
//! A flow is one client address at one public address. It belongs to the service that it first
//! reached until the client has been silent for the idle timeout, even after its stream has ended.
//! So the players of a finished match never reach the next owner of the port.

mod admission;
mod evacuation;
mod flood;
mod flow;
mod former;
mod shared;
mod table;
#[cfg(test)]
mod tests;
mod transfer;

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

pub use flood::{BACKLOG_FILL, FloodGuard, FlowSummary, GUARD_INTERVAL};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splice_api::Scheme;
use splice_proto::{budget::Pool, listen::to_wildcard};
pub use table::FlowTable;
pub(crate) use table::decrement_count;
pub use transfer::FlowState;

use self::former::FlowKind;
use crate::{Admission, Counter, Destination, Directory, Permit};

/// Identifies a flow.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FlowPath {
    pub client_address: SocketAddr,
    /// The address that the client dialled. Replies come from it.
    pub public_address: SocketAddr,
}

/// The `[udp]` section of a gateway's configuration.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UdpOptions {
    /// A flow ends once its client has sent nothing for this long.
    pub idle_timeout_ms: u64,
    /// The flows of the whole gateway, ended ones included. Those whose service has lost their
    /// address have a second limit of this size, which refuses nobody.
    pub max_flows: usize,
    /// The unconfirmed flows of one service and port. A further one evicts the oldest.
    pub max_unconfirmed_flows: usize,
    /// New flows of one service and port. A burst may take ten seconds' worth.
    pub new_flows_per_s: u32,
    /// The same for one IPv4 address or IPv6 /48. A flow stops counting once it is confirmed.
    pub new_flows_per_source_per_s: u32,
    /// What an unconfirmed flow may receive beyond three times the bytes that it has sent.
    pub unconfirmed_reply_bytes: u32,
}

/// Why a datagram was not passed on.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, strum::EnumCount, strum::EnumIter, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum DropReason {
    Oversized,
    /// No reply could reach the source address.
    InvalidSource,
    NoService,
    /// The flow belongs to an earlier owner of the address.
    FormerOwner,
    Banned,
    Draining,
    SourceRate,
    ServiceRate,
    FlowLimit,
    /// The source exceeds a limit of its prefix.
    PrefixLimit,
    /// The kernel dropped it, because the socket was flooded.
    Overload,
    /// A newer datagram displaced it while the service was behind, or its flow ended meanwhile.
    QueueOverflow,
    /// A reply exceeded what an unconfirmed flow may receive.
    ReplyLimit,
    SendFailed,
}

/// What the [`FlowTable`]s of all workers share.
pub struct FlowResources {
    options: UdpOptions,
    directory: Arc<Directory>,
    admission: Arc<Admission>,
    flows: Counter,
    /// Former flows and their summaries.
    former_flows: Counter,
    /// Backs the datagrams that wait for their tunnel.
    queue_pool: Pool,
    /// The number of services that have flows, by public port and IP.
    owner_counts: Mutex<BTreeMap<(u16, IpAddr), usize>>,
    shared_flows: shared::SharedFlows,
}

impl FlowResources {
    pub fn new(
        options: UdpOptions,
        directory: Arc<Directory>,
        admission: Arc<Admission>,
        max_queued_bytes: usize,
    ) -> Arc<Self> {
        let (flows, owner_counts, queue_pool) =
            (Counter::default(), Mutex::default(), Pool::new(max_queued_bytes));
        let shared_flows = Default::default();
        Arc::new(Self {
            options,
            directory,
            admission,
            flows,
            former_flows: Counter::default(),
            queue_pool,
            owner_counts,
            shared_flows,
        })
    }

    /// Returns the number of flows that count against `max_flows`, ended ones included.
    pub fn count_flows(&self) -> usize {
        self.flows.get_count()
    }

    /// Returns the number of flows whose service has lost their address. A summary counts as one.
    pub fn count_former_flows(&self) -> usize {
        self.former_flows.get_count()
    }

    /// Returns the public addresses that have flows.
    pub fn list_addresses(&self) -> Vec<SocketAddr> {
        self.owner_counts.lock().keys().map(|&(port, ip)| SocketAddr::new(ip, port)).collect()
    }

    /// Returns whether the socket at `address` receives for any flow. It must then stay open even
    /// without a listen URL, because a closed socket would make those clients seem silent.
    pub fn has_flows(&self, address: SocketAddr) -> bool {
        let (counts, key) = (self.owner_counts.lock(), (address.port(), address.ip()));
        counts.range(key..).next().is_some_and(|(&(port, ip), _)| {
            let public_address = SocketAddr::new(ip, port);
            (port, ip) == key || to_wildcard(public_address) == address
        })
    }

    /// Returns whether the datagrams for this public address belong to flows, and not to QUIC.
    pub fn is_udp_address(&self, address: SocketAddr) -> bool {
        let mut destination = Destination::from_address(Scheme::Udp, address);
        self.has_flows(address) || self.directory.route_destination(&mut destination).is_ok()
    }

    fn acquire_permit(&self, kind: &FlowKind) -> Permit {
        match kind {
            FlowKind::Current => self.flows.acquire_permit(),
            FlowKind::Former | FlowKind::Summary(_) => self.former_flows.acquire_permit(),
        }
    }

    fn get_idle_timeout(&self) -> Duration {
        Duration::from_millis(self.options.idle_timeout_ms)
    }
}

impl Default for UdpOptions {
    fn default() -> Self {
        Self {
            idle_timeout_ms: 60_000,
            max_flows: 200_000,
            max_unconfirmed_flows: 16_384,
            new_flows_per_s: 2000,
            new_flows_per_source_per_s: 200,
            unconfirmed_reply_bytes: 16 << 10,
        }
    }
}

/// Returns the worker that has every socket and flow of `port`. So a flow stays with its worker when
/// a wildcard socket replaces a specific one, or another service takes the port.
pub fn select_worker(port: u16, worker_count: usize) -> usize {
    // Fibonacci hashing also spreads ports whose distance is a multiple of `worker_count`.
    (usize::from(port.wrapping_mul(40_503)) * worker_count) >> u16::BITS
}
