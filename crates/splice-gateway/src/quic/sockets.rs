//! The UDP sockets of the whole process. The control thread binds them and tells the workers.

use std::{
    collections::HashMap,
    io,
    net::{SocketAddr, UdpSocket},
    sync::{Arc, Weak},
};

use anyhow::Context as _;
use parking_lot::RwLock;
use splice_io::udp::create_udp_socket;
use splice_proto::{budget::Pool, listen::to_wildcard};
use tokio::sync::{Mutex, mpsc};

use super::listener::Listener;
use crate::config::Config;

/// Limit on the bytes of packets that are on their way between workers.
const TRANSFER_LIMIT: usize = 8 << 20;
const MAX_PEER_DATAGRAM_COUNT: usize = 256;

pub(crate) struct Sockets {
    pub(super) listeners: RwLock<HashMap<SocketAddr, Weak<Listener>>>,
    /// Exchanges packets with other gateways. Worker 0 reads it.
    pub(crate) forwarding_socket: UdpSocket,
    /// The datagrams of `forwarding_socket` that hold no packet, for the control thread.
    pub(crate) peer_datagrams: Mutex<mpsc::Receiver<(Vec<u8>, SocketAddr)>>,
    pub(super) peer_datagram_sender: mpsc::Sender<(Vec<u8>, SocketAddr)>,
    pub(super) transfer_pool: Pool,
}

impl Sockets {
    pub(crate) fn new(
        config: &Config,
        forwarding_socket: Option<UdpSocket>,
    ) -> anyhow::Result<Self> {
        let (peer_datagram_sender, receiver) = mpsc::channel(MAX_PEER_DATAGRAM_COUNT);
        Ok(Self {
            peer_datagrams: receiver.into(),
            peer_datagram_sender,
            listeners: RwLock::default(),
            forwarding_socket: forwarding_socket
                .map_or_else(|| bind_forwarding_socket(config), Ok)
                .context("cannot bind quic.forwarding_address")?,
            transfer_pool: Pool::new(TRANSFER_LIMIT),
        })
    }

    /// Returns the address to register, unless other gateways could not use it.
    pub(crate) fn get_forwarding_address(&self) -> Option<SocketAddr> {
        self.forwarding_socket.local_addr().ok().filter(|address| !address.ip().is_unspecified())
    }

    /// Returns the open listeners, with those that only connections still need.
    pub(crate) fn list_listeners(&self) -> Vec<Arc<Listener>> {
        let mut listeners: Vec<_> =
            self.listeners.read().values().filter_map(Weak::upgrade).collect();
        // Only the first few get one socket for each worker.
        listeners.sort_by_key(|listener| listener.shard_count == 1);
        listeners
    }

    pub(crate) fn has_overlapping_listener(&self, address: SocketAddr) -> bool {
        self.listeners.read().iter().any(|(&other, listener)| {
            let is_overlapping =
                [other, to_wildcard(other)].contains(&address) || other == to_wildcard(address);
            is_overlapping && listener.strong_count() > 0
        })
    }

    pub(crate) fn find_listener(&self, public_address: SocketAddr) -> Option<Arc<Listener>> {
        let listeners = self.listeners.read();
        [public_address, to_wildcard(public_address)]
            .iter()
            .find_map(|address| listeners.get(address)?.upgrade())
    }
}

fn bind_forwarding_socket(config: &Config) -> io::Result<UdpSocket> {
    let address = match config.quic.forwarding_address {
        Some(address) => address,
        None => find_source_address(config.control_addresses.resolve()?[0])?,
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
