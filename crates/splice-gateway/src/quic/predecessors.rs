//! The QUIC connections that stay in a replaced process: unfinished handshakes, closing connections,
//! and all others if the two processes have no transfer format in common, as with release 0.4.0.
//! The newest process reads the public sockets, and forwards the others' packets.

use std::{
    net::{SocketAddr, UdpSocket},
    os::fd::AsRawFd,
};

use mio::{Interest, unix::SourceFd};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::UnboundedSender;

use super::{
    QuicDriver,
    connection_id::{GatewayId, decode_worker_index, has_long_header},
    ingress::Datagram,
    message::Hop,
    transfer::ExportedClient,
};
use crate::token::Source;

/// Where a predecessor receives its packets.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ForwardingTarget {
    pub(crate) process_index: u8,
    pub(crate) worker_addresses: Vec<SocketAddr>,
}

impl QuicDriver {
    /// Leaves the shared sockets' input to the successor, and reads `socket` instead. With `outbox`,
    /// the successor has taken the tunnels, and gets each other client after its handshake.
    pub(crate) fn release_listeners(
        &mut self,
        socket: UdpSocket,
        outbox: Option<UnboundedSender<ExportedClient>>,
    ) {
        // Deregistering fails only for a socket that is not registered.
        for (_, (listener, socket_index)) in self.listeners.drain() {
            let _ =
                listener.upgrade().map(|it| it.get_socket(socket_index).deregister(&self.registry));
        }
        let shared_descriptor = self.resources.sockets.forwarding_socket.as_raw_fd();
        let _ = self.registry.deregister(&mut SourceFd(&shared_descriptor));
        self.readable_listeners.clear();
        self.readable_attempt_sockets.clear();
        let (source, token) = (&mut SourceFd(&socket.as_raw_fd()), Source::QuicForwarding.into());
        if let Err(error) = self.registry.register(source, token, Interest::READABLE) {
            tracing::error!(%error, "cannot poll the successor's QUIC packets");
        }
        (self.successor_socket, self.successor_outbox) = (Some(socket), outbox);
        self.clients.list_indexes().for_each(|index| self.clients.update_client(index, |_| {}));
    }

    /// Returns whether the successor may have the unknown connection of `datagram`. It then gets the
    /// packet, unless it has sent it here.
    pub(super) fn forward_to_successor(&self, datagram: &Datagram) -> bool {
        if self.successor_outbox.is_none() || has_long_header(datagram.packet) {
            return false;
        }
        if datagram.hop != Hop::FromGateway
            && let Ok(address) = self.resources.sockets.forwarding_socket.local_addr()
        {
            self.forward_to_gateway(address, datagram);
        }
        true
    }

    /// Forwards `datagram` if a running predecessor issued its ID. Returns whether it did.
    pub(super) fn forward_to_predecessor(&self, id: GatewayId, datagram: &Datagram) -> bool {
        let address = self.find_predecessor(id, datagram.packet);
        address.inspect(|&address| self.forward_to_gateway(address, datagram)).is_some()
    }

    fn find_predecessor(&self, id: GatewayId, packet: &[u8]) -> Option<SocketAddr> {
        if !self.roster.is_possible_own_id(id) {
            return None;
        }
        let process_index = self.settings.id_codec.decode_process_index(packet)?;
        let targets = self.resources.predecessors.read();
        let addresses =
            &targets.iter().find(|it| it.process_index == process_index)?.worker_addresses;
        Some(addresses[decode_worker_index(packet, addresses.len())?])
    }
}
