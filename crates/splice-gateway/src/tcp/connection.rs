//! A connection between two stages. No event loop has its socket, so it can go to any worker.

use std::net::SocketAddr;

use splice_gateway_core::{Destination, Lease, Match, SourcePermit};
use splice_proto::{budget::Reservation, frame::ConnectionInfo, listen::RouteStamp};

use super::{client_stream::ClientStream, handshake_steps::Phase};

pub(crate) enum Connection {
    Unrouted(UnroutedConnection),
    Routed(RoutedConnection),
}

/// A connection that has no service yet.
pub(crate) struct UnroutedConnection {
    pub(super) phase: Box<Phase>,
    pub(super) origin: Box<Origin>,
}

/// A connection that has its service and its worker.
pub(crate) struct RoutedConnection {
    pub(super) stream: ClientStream,
    pub(super) origin: Box<Origin>,
    pub(super) lease: Lease,
    pub(super) info: Box<ConnectionInfo>,
    pub(super) stamp: Box<RouteStamp>,
}

/// What is known about a connection from its start.
pub(super) struct Origin {
    pub(super) client_address: SocketAddr,
    pub(super) public_address: SocketAddr,
    pub(super) _permit: SourcePermit,
    /// It has served an HTTP request, and closes without a reset until the next is routed.
    pub(super) is_reused: bool,
    /// Backs the enlarged send queue that the last response has left.
    pub(super) buffer_reservation: Option<Reservation>,
}

impl RoutedConnection {
    pub(super) fn new(
        stream: ClientStream,
        origin: Box<Origin>,
        destination: Destination,
        found: Match,
    ) -> Self {
        let info = Box::new(destination.describe_connection(origin.client_address));
        let stamp = destination.create_stamp(found.service.id);
        Self { stream, origin, lease: found.service.assign_worker(), info, stamp }
    }
}
