//! The UDP sockets of the whole process. The control thread binds them and tells the workers.

use std::{
    collections::HashMap,
    io,
    net::{SocketAddr, UdpSocket},
    sync::{Arc, Weak},
};

use anyhow::Context as _;
use parking_lot::RwLock;
use splice_api::GatewayGroup;
use splice_io::udp::create_udp_socket;
use splice_proto::{budget::Pool, id::Incarnation};

use super::{Message, forwarding::Roster, handshake_limit::HandshakeCounts, listener::Listener};
use crate::{Config, directory::to_wildcard, shared::Shared};

/// Further addresses get one socket instead of one for each worker, to save descriptors.
const MAX_SHARDED_LISTENER_COUNT: usize = 16;
/// Limit on the bytes of packets that are on their way between workers.
const TRANSFER_LIMIT: usize = 8 << 20;

pub(crate) struct Sockets {
    listeners: RwLock<HashMap<SocketAddr, Weak<Listener>>>,
    /// Exchanges packets with other gateways. Worker 0 reads it.
    pub(super) forwarding_socket: UdpSocket,
    pub(super) transfer_pool: Pool,
    pub(super) handshake_counts: HandshakeCounts,
}

impl Sockets {
    pub(crate) fn new(config: &Config) -> anyhow::Result<Self> {
        Ok(Self {
            listeners: RwLock::default(),
            forwarding_socket: bind_forwarding_socket(config)
                .context("cannot bind quic.forwarding_address")?,
            transfer_pool: Pool::new(TRANSFER_LIMIT),
            handshake_counts: HandshakeCounts::default(),
        })
    }

    /// Returns the address to register, unless other gateways could not use it.
    pub(crate) fn get_forwarding_address(&self) -> Option<SocketAddr> {
        self.forwarding_socket.local_addr().ok().filter(|address| !address.ip().is_unspecified())
    }

    pub(super) fn find_listener(&self, public_address: SocketAddr) -> Option<Arc<Listener>> {
        let listeners = self.listeners.read();
        [public_address, to_wildcard(public_address)]
            .iter()
            .find_map(|address| listeners.get(address)?.upgrade())
    }
}

/// Serves `address` for as long as the result or any of its connections exists.
pub(crate) fn bind_listener(address: SocketAddr, shared: &Shared) -> io::Result<Arc<Listener>> {
    let mut listeners = shared.quic_sockets.listeners.write();
    listeners.retain(|_, listener| listener.strong_count() > 0);
    if let Some(listener) = listeners.get(&address).and_then(Weak::upgrade) {
        return Ok(listener);
    }
    let worker_count = shared.mailboxes.len();
    let socket_count = if listeners.len() < MAX_SHARDED_LISTENER_COUNT { worker_count } else { 1 };
    let listener = Arc::new(Listener::bind(
        address,
        socket_count,
        shared.config.reuse_port,
        &shared.descriptors,
    )?);
    for worker_index in (0..socket_count).map(|offset| (listeners.len() + offset) % worker_count) {
        Message::Listen(Arc::downgrade(&listener)).send(worker_index, shared);
    }
    listeners.insert(address, Arc::downgrade(&listener));
    Ok(listener)
}

/// Gives the workers the group's secret and gateways. It precedes the first [`bind_listener`].
pub(crate) fn publish_group(group: &GatewayGroup, own_incarnation: Incarnation, shared: &Shared) {
    let roster = Arc::new(Roster { own_incarnation, peers: group.peers.clone() });
    for worker_index in 0..shared.mailboxes.len() {
        Message::Group { secret: group.quic_secret.0, roster: roster.clone() }
            .send(worker_index, shared);
    }
}

fn bind_forwarding_socket(config: &Config) -> io::Result<UdpSocket> {
    let address = match config.quic.forwarding_address {
        Some(address) => address,
        None => find_source_address(config.control_addresses[0])?,
    };
    let socket = create_udp_socket(address)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// Returns port 0 of the address from which the kernel would reach `destination`, or of the
/// wildcard address if there is no route. It sends no packet.
fn find_source_address(destination: SocketAddr) -> io::Result<SocketAddr> {
    let socket = UdpSocket::bind((to_wildcard(destination).ip(), 0))?;
    if let Err(error) = socket.connect(destination) {
        tracing::warn!(%error, "other gateways cannot forward QUIC packets; set quic.forwarding_address");
    }
    Ok(SocketAddr::new(socket.local_addr()?.ip(), 0))
}
