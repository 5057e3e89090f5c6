//! What other threads send to a worker's QUIC driver.

use std::sync::{Arc, Weak};

use splice_gateway_core::{Destination, Lease, Permit, SourcePermit};
use splice_proto::budget::Reservation;

use super::{
    QuicResources,
    connection_id::decode_worker_index,
    forwarding::Roster,
    ingress::Datagram,
    initial_keys::InitialKeys,
    listener::{Listener, Path},
    transfer::InheritedTunnel,
};

pub(crate) enum Message {
    Group {
        secret: u128,
        roster: Arc<Roster>,
    },
    /// Read the listener's socket with this index.
    Listen(Weak<Listener>, usize),
    #[cfg_attr(not(feature = "xdp"), expect(dead_code))]
    XdpPort(Box<super::xdp::Port>),
    Attempt(Box<Attempt>),
    Datagram(Box<OwnedDatagram>),
    Tunnel(Box<InheritedTunnel>),
}

/// A routed connection attempt, on its way to the worker that owns the service.
pub(crate) struct Attempt {
    pub(super) group: crate::hello::PreferredGroup,
    pub(super) listener: Arc<Listener>,
    pub(super) path: Path,
    /// The datagrams of the ClientHello.
    pub(super) packets: Vec<Vec<u8>>,
    pub(super) keys: InitialKeys,
    pub(super) destination: Box<Destination>,
    /// `None` if only the path of a WebTransport request can select a service.
    pub(super) lease: Option<Lease>,
    pub(super) _queue_permit: Permit,
    pub(super) handshake_permit: SourcePermit,
    pub(super) connection_permit: SourcePermit,
}

/// A datagram on its way to another worker.
pub(crate) struct OwnedDatagram {
    pub(super) listener: Arc<Listener>,
    pub(super) path: Path,
    pub(super) packet: Vec<u8>,
    pub(super) hop: Hop,
    _reservation: Reservation,
}

impl OwnedDatagram {
    /// Drops the packet if too many are on their way.
    pub(super) fn copy_from(datagram: &Datagram, resources: &QuicResources) -> Option<Self> {
        let &Datagram { listener, path, packet, hop } = datagram;
        let mut reservation = resources.sockets.transfer_pool.create_reservation();
        if !reservation.try_grow(size_of::<Self>() + packet.len()) {
            resources.recorder.metrics.quic_dropped_packets.inc();
            return None;
        }
        let (listener, packet) = (listener.clone(), packet.to_vec());
        Some(Self { listener, path, packet, hop, _reservation: reservation })
    }

    /// Returns the worker that the packet's destination ID names.
    pub(super) fn find_worker(&self, worker_count: usize) -> usize {
        decode_worker_index(&self.packet, worker_count).unwrap_or(0)
    }
}

/// How far a datagram has been routed. It only advances, which prevents loops.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Hop {
    FromClient,
    FromGateway,
    /// A gateway or a predecessor has sent it back.
    Returned,
    /// A router sent it to the worker that has its connection.
    Final,
}
