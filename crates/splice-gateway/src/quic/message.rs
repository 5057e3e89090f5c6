//! What other threads send to a worker's QUIC driver.

use std::sync::{Arc, Weak};

use splice_gateway_core::{Destination, Lease, Permit, SourcePermit};
use splice_proto::budget::Reservation;

use super::{
    forwarding::Roster,
    initial_keys::InitialKeys,
    listener::{Listener, Path},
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
    pub(super) _reservation: Reservation,
}

/// How far a datagram has been routed. It only advances, which prevents loops.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Hop {
    FromClient,
    FromGateway,
    /// A router sent it to the worker that has its connection.
    Final,
}
