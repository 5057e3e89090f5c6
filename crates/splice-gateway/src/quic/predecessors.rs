//! QUIC connections in an upgrade. quinn cannot export one, so each stays in the process that
//! accepted it. The newest process reads the public sockets, and forwards the others' packets.

use std::{
    net::{SocketAddr, UdpSocket},
    os::fd::AsRawFd,
};

use mio::{Interest, unix::SourceFd};
use serde::{Deserialize, Serialize};

use super::{
    QuicDriver,
    connection_id::{GatewayId, decode_worker_index},
    ingress::Datagram,
};
use crate::token::Source;

/// Where a predecessor receives its packets.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ForwardingTarget {
    pub(crate) process_index: u8,
    pub(crate) worker_addresses: Vec<SocketAddr>,
}

impl QuicDriver {
    /// Leaves the shared sockets' input to the successor, and reads `socket` instead.
    pub(crate) fn release_listeners(&mut self, socket: UdpSocket) {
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
        self.successor_socket = Some(socket);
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
