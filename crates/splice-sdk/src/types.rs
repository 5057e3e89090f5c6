//! The plain data types of the public API.

use std::{fmt, net::SocketAddr};

use serde::{Deserialize, Serialize};
use splice_proto::id::InstanceId;

/// An error of service code.
pub type Error = Box<dyn std::error::Error + Send + Sync>;

/// The result of a fallible [`Service`](crate::Service) method.
pub type Result<T = (), E = Error> = std::result::Result<T, E>;

/// Identifies a TCP, TLS or WebSocket connection, or one QUIC stream.
///
/// It stays the same across moves and is not reused within a generation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u64);

/// Identifies a QUIC or WebTransport connection, or a UDP flow. It never equals the number of a
/// [`StreamId`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConnectionId(pub u64);

/// Identifies one client connection, by the number of its [`ConnectionId`] on QUIC and
/// WebTransport, and otherwise by that of its [`StreamId`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClientId(pub u64);

pub use splice_proto::frame::Protocol;

/// The directions in which a stream carries bytes, from the service's side.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    Bidirectional,
    ReceiveOnly,
    SendOnly,
}

/// How a client reached the gateway.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientInfo {
    pub protocol: Protocol,
    /// The client's address when it connected.
    pub client_address: SocketAddr,
    /// The address that the client dialled.
    pub public_address: SocketAddr,
}

/// The immutable properties of a stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamInfo {
    pub client: ClientInfo,
    /// The QUIC connection that carries the stream, if any.
    pub connection: Option<ConnectionId>,
    pub direction: Direction,
}

/// Byte counts of a stream since it opened, WebSocket handshake and framing included.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offsets {
    /// Bytes that were delivered to the service or consumed by WebSocket framing.
    pub received: u64,
    /// Bytes that were sent, the backlog included.
    pub sent: u64,
}

/// A WebSocket message. On other streams both variants are plain bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Message<'a> {
    Text(&'a str),
    Binary(&'a [u8]),
}

/// Why a stream or connection ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[derive(strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum CloseReason {
    /// Both directions ended cleanly.
    Finished,
    /// The client aborted or vanished, or ended a WebSocket without a Close frame. The value is the
    /// QUIC error code, or 0.
    ClientReset(u64),
    /// The service reset the stream or closed its connection.
    ServiceReset,
    /// The output that waited for the client exceeded the backlog limit or the memory budget.
    BacklogOverflow,
    /// The client violated the WebSocket protocol.
    ProtocolError,
    /// A WebSocket message exceeded [`Options::message_limit_bytes`](crate::Options).
    MessageTooLarge,
    /// The gateway and the instance disagreed on a stream offset.
    OffsetMismatch,
    /// The client's gateway was removed, or stayed unreachable for the tunnel timeout.
    GatewayLost,
}

/// The code and reason that a client gave when it closed a WebSocket, a QUIC connection or a
/// WebTransport session.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloseStatus {
    pub code: u64,
    /// Bytes of a QUIC reason phrase that are not UTF-8 become U+FFFD.
    pub reason: String,
}

/// How an instance came to hold its service.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Activation {
    /// It starts without state or streams.
    Fresh,
    /// It continues from the restored state of the previous holder, after a move or a failover.
    Moved,
}

/// Why an instance stops.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StopReason {
    /// Another instance continues the service.
    Moved,
    /// The service finished, was deleted or was taken over, or this is the target of an aborted move.
    Retired,
    /// The process was told to terminate and the service could not be moved.
    Terminated,
}

/// Describes the running instance.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstanceInfo {
    pub service_name: String,
    pub host: String,
    pub instance_id: InstanceId,
    pub generation: u64,
    /// The epoch of the instance's first placement. Each later holder has a higher one, so it is the
    /// fencing token for external effects. It rises before `handle_abort` if the instance gets its
    /// service back from a move's lost target.
    pub epoch: u64,
}

impl From<ConnectionId> for ClientId {
    fn from(connection: ConnectionId) -> Self {
        Self(connection.0)
    }
}

impl StreamInfo {
    /// Returns the client of `stream`, which these properties describe.
    #[inline]
    pub(crate) fn get_client_id(&self, stream: StreamId) -> ClientId {
        self.connection.map_or(ClientId(stream.0), ClientId::from)
    }
}

impl<'a> Message<'a> {
    /// Returns the payload.
    pub fn as_bytes(&self) -> &'a [u8] {
        match *self {
            Self::Text(text) => text.as_bytes(),
            Self::Binary(bytes) => bytes,
        }
    }
}

impl<'a> From<&'a str> for Message<'a> {
    fn from(text: &'a str) -> Self {
        Self::Text(text)
    }
}

impl<'a> From<&'a String> for Message<'a> {
    fn from(text: &'a String) -> Self {
        Self::Text(text)
    }
}

impl<'a> From<&'a [u8]> for Message<'a> {
    fn from(bytes: &'a [u8]) -> Self {
        Self::Binary(bytes)
    }
}

impl<'a, const LENGTH: usize> From<&'a [u8; LENGTH]> for Message<'a> {
    fn from(bytes: &'a [u8; LENGTH]) -> Self {
        Self::Binary(bytes)
    }
}

impl<'a> From<&'a Vec<u8>> for Message<'a> {
    fn from(bytes: &'a Vec<u8>) -> Self {
        Self::Binary(bytes)
    }
}

impl CloseReason {
    /// Returns whether the stream ended without an error.
    pub fn is_clean(self) -> bool {
        self == Self::Finished
    }

    /// Returns the variant's name in snake case, for logs and metric labels.
    pub fn name(self) -> &'static str {
        self.into()
    }
}

impl fmt::Display for CloseReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Display for ConnectionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
