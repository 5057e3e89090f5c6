//! The drivers' names for the client legs that tunnel streams belong to.

use splice_gateway_core::{ClientKey, WorkerCore};

pub(crate) type Core = WorkerCore<Leg>;
pub(crate) type Tunnel = splice_proto::tunnel::Tunnel<Leg>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Leg {
    Tcp(ClientKey),
    Udp(ClientKey),
    QuicConnection(QuicClientKey),
    /// With the stream's index in its connection.
    QuicStream(QuicClientKey, u32),
}

/// Names a QUIC client. quinn reuses the `index` of a connection, so `client` must match too.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(crate) struct QuicClientKey {
    pub(crate) index: u32,
    pub(crate) client: ClientKey,
}
