//! The newest process of a gateway reads the public sockets, and forwards the packets of the QUIC
//! connections that its predecessors have not passed on. One of release 0.4.0 passes on none.

use std::{
    net::{SocketAddr, UdpSocket},
    os::fd::AsRawFd,
};

use mio::{Interest, unix::SourceFd};
use serde::{Deserialize, Serialize};

use super::{
    QuicDriver,
    connection_id::{GatewayId, decode_worker_index},
    forwarding::Envelope,
    ingress::Datagram,
    message::Hop,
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

    /// Forwards `datagram` if a running predecessor issued its ID. Returns whether one did.
    pub(super) fn forward_to_predecessor(&self, id: GatewayId, datagram: &Datagram) -> bool {
        self.roster.is_possible_own_id(id)
            && (self.settings.id_codec.decode_process_index(datagram.packet))
                .is_some_and(|index| self.forward_to_process(index, datagram))
    }

    /// Returns whether the predecessor `process_index` runs. A packet that was returned is dropped.
    pub(super) fn forward_to_process(&self, process_index: u8, datagram: &Datagram) -> bool {
        let address = self.find_predecessor(process_index, datagram.packet);
        if let Some(address) = address.filter(|_| datagram.hop != Hop::Returned) {
            self.forward_to_gateway(address, datagram);
        }
        address.is_some()
    }

    /// Sends `datagram` to the forwarding socket, which the newest process reads.
    pub(super) fn return_to_successor(&self, &Datagram { path, packet, .. }: &Datagram) {
        if let Ok(address) = self.resources.sockets.forwarding_socket.local_addr() {
            self.send_envelope(&Envelope { path, is_returned: true, packet }, address);
        }
    }

    fn find_predecessor(&self, process_index: u8, packet: &[u8]) -> Option<SocketAddr> {
        let targets = self.resources.predecessors.read();
        let addresses =
            &targets.iter().find(|it| it.process_index == process_index)?.worker_addresses;
        Some(addresses[decode_worker_index(packet, addresses.len())?])
    }
}
