//! The wire format of a link: a 16-bit little-endian length, a postcard-encoded [`Message`], and
//! the payload. Variant order is part of the format. See `docs/contributing/protocol.md`.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

pub use crate::protocol::Protocol;
use crate::{
    id::{Epoch, Generation, Incarnation, MapVersion, StreamId, TunnelId},
    listen::Refusals,
    route::Placement,
    version::INITIAL_WIRE_VERSION,
};

/// The largest encoded message, and so the most input that a driver keeps between reads.
pub const MAX_MESSAGE_BYTES: usize = LENGTH_BYTES + u16::MAX as usize;
/// The largest payload of a data frame or datagram. With its header it fits in one TLS record.
pub const MAX_PAYLOAD_BYTES: usize = (16 << 10) - 32;
/// The most bytes of server name, ALPN identifier, path and origin in a [`ConnectionInfo`].
pub const MAX_CONNECTION_TEXT_BYTES: usize = 8 << 10;
/// Credit that a stream opened by the gateway has without a `Credit` frame.
pub const INITIAL_CREDIT: u32 = 512;

/// As the payload of a gateway's `Acknowledge`, it asks the holder to announce its replicas again.
pub(crate) const REPLICAS_REQUEST: &[u8] = &[0];
/// As the payload of a holder's `Ping`, it says that the service has finished.
pub(crate) const FINISH_NOTICE: &[u8] = &[0];
/// As the payload of a `Ping`, it asks whether the holder can reassign a tunnel, or says that it can.
pub(crate) const REASSIGNMENT_PROBE: &[u8] = &[0, 0];

const LENGTH_BYTES: usize = 2;

/// Anything that crosses a link.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Occupies positions in the tunnel's log, and is delivered exactly once.
    Logged(Frame),
    /// Concerns this link only, and is lost with it.
    Link(LinkMessage),
}

/// An entry of a tunnel's log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Frame {
    /// Concerns one stream.
    Stream(StreamId, StreamFrame),
    /// The payload is `data_bytes` bytes of data, then one `(stream, offset)` pair per recipient.
    Broadcast { data_bytes: u16 },
    /// Creates a stream. The peer may send `credit` bytes on it.
    Open { stream: StreamId, credit: u32, kind: StreamKind },
}

/// A frame of an open stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamFrame {
    /// The payload continues the stream at `offset`.
    Data { offset: u64 },
    /// The payload is a datagram of this QUIC connection.
    Datagram,
    /// The peer may send this many more bytes. With 0 and a payload, it is a drain request.
    Credit(u32),
    /// The sender has no credit, and this many bytes queued.
    Blocked(u32),
    /// Asks for up to this much unused credit back.
    Reclaim(u32),
    /// Gives back this much credit.
    Return(u32),
    /// The sender's direction ends cleanly at `offset`.
    Finish { offset: u64 },
    /// The sender's direction ends with a QUIC error code.
    Reset { code: u64 },
    /// The sender of this frame discards further data.
    StopSending { code: u64 },
    /// Both directions fail.
    Abort(AbortReason),
}

/// A message outside the log. It needs no credit.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkMessage {
    /// The gateway's first message, with the version in which the link starts. An instance sends it
    /// only to raise that version. Its encoding is the same in every version.
    Version(u32),
    /// The gateway's second message. The payload, if any, is the [`GatewayProcess`] from which the
    /// sender has received the tunnel.
    Hello(Hello),
    /// The instance has accepted a `Hello` for an epoch in which it does not hold the service yet.
    /// From the holder, its payload lists the placements of the replicas.
    Standby,
    /// The sender has the peer's log up to `received`, and sends its own from `start`. From a
    /// gateway, this is also evidence that the instance holds the service in the link's epoch.
    Attach { tunnel: Option<TunnelId>, received: u64, start: u64 },
    /// The sender has the peer's log up to this position.
    Acknowledge(u64),
    /// The sender omits this many bytes of its log, which the peer has acknowledged.
    Skip(u64),
    /// Asks for an immediate `Acknowledge`.
    Ping,
    /// The instance discarded frames while it was frozen, and asks for a new `Attach`.
    Resend,
    /// The instance does not have the tunnel that `Hello` named.
    UnknownTunnel,
    /// Asks the gateway to dial a standby link.
    Prepare(Box<Placement>),
    /// Answers `Prepare`.
    Prepared { epoch: Epoch, is_reachable: bool },
    /// The move to this epoch will never happen.
    Aborted(Epoch),
    /// `target` holds the service now. The source was frozen for `freeze_micros`.
    Released { target: Box<Placement>, freeze_micros: u64 },
    /// Whether the gateway must keep datagrams out of its log. An instance's `Attach` clears it.
    PauseDatagrams(bool),
    /// Control's refusals, which a gateway relays on a link of their own, in place of `Hello`.
    /// The payload, if any, is a [`ReplicaDrop`](crate::replica_drop::ReplicaDrop).
    Refusals { gateway: Incarnation, refusals: Box<Refusals> },
    /// Answers `Refusals` with their version.
    RefusalsApplied(MapVersion),
}

/// Says who dials a link, and for what.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub gateway: GatewayProcess,
    pub generation: Generation,
    /// The epoch of the dialled placement.
    pub epoch: Epoch,
    /// The tunnel to resume, or `None` to create one.
    pub tunnel: Option<TunnelId>,
    /// The highest wire version of the gateway.
    pub max_wire_version: u32,
    /// The gateway's link timeout, which the instance applies to this link too.
    pub link_timeout_ms: Option<u32>,
    /// The gateway's tunnel timeout, which the instance applies to this tunnel too.
    pub tunnel_timeout_ms: Option<u32>,
}

/// One process start of a gateway.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayProcess {
    /// Random, and the same on all workers.
    pub boot_id: u64,
    /// Changes if the process has to register again.
    pub incarnation: Incarnation,
}

/// What a stream id stands for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamKind {
    /// A client connection. Unless its protocol is multiplexed, it is also a byte stream.
    Connection(Box<ConnectionInfo>),
    /// A stream of a multiplexed connection. If not bidirectional, only its opener sends.
    Substream { connection: StreamId, is_bidirectional: bool },
}

/// What the gateway knows about a client connection.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectionInfo {
    pub protocol: Protocol,
    pub client_address: SocketAddr,
    /// The address that the client dialled.
    pub public_address: SocketAddr,
    pub server_name: Option<String>,
    pub alpn: Option<String>,
    /// The path of a WebTransport request.
    pub path: Option<String>,
    /// The `Origin` header of a WebTransport request.
    pub origin: Option<String>,
}

/// Why a stream or connection failed.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    strum::EnumIter,
    strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum AbortReason {
    /// The client reset the connection, or closed it with this QUIC error code.
    #[strum(serialize = "client_reset")]
    Client(u64),
    /// The service aborted the connection with this code.
    #[strum(serialize = "service_abort")]
    Service(u64),
    ClientTimeout,
    /// The client broke TLS, QUIC or WebSocket rules, or a size limit.
    ClientProtocol,
    BacklogOverflow,
    BudgetExhausted,
    OffsetMismatch,
    /// The other end of the tunnel broke the link protocol.
    LinkProtocol,
    /// The instance does not have the tunnel.
    UnknownTunnel,
    /// The gateway restarted, or had no link for the tunnel timeout.
    GatewayLost,
    GatewayShutdown,
    /// The instance was lost, and a new generation replaces it.
    Takeover,
    ServiceDeleted,
    /// A stale map routed the client to a service that does not own what it dialled.
    WrongService,
}

impl AbortReason {
    /// Returns the name used in logs and metric labels.
    pub fn as_str(self) -> &'static str {
        self.into()
    }
}

/// One message at the start of a link's input.
#[derive(Debug, PartialEq, Eq)]
pub struct Decoded<'a> {
    pub message: Message,
    pub payload: &'a [u8],
    /// Bytes of input that the message occupies.
    pub size: usize,
}

/// The peer broke the link protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("message of {size} bytes is malformed")]
    Malformed { size: usize },
    #[error("wire version {0} is not supported; expected {INITIAL_WIRE_VERSION}")]
    Version(u32),
    #[error("message is not valid in the link's state")]
    UnexpectedMessage,
    #[error("position {position} is beyond the log's end at {end}")]
    Position { position: u64, end: u64 },
    #[error("stream id {0} is reused or belongs to the other side")]
    StreamId(StreamId),
}

impl Message {
    /// Appends this message with `payload` to `output`.
    ///
    /// # Panics
    /// If the result is larger than [`MAX_MESSAGE_BYTES`].
    #[inline]
    pub fn encode(&self, payload: &[u8], output: &mut Vec<u8>) {
        let start = output.len();
        output.extend_from_slice(&[0; LENGTH_BYTES]);
        append_encoded(self, output);
        output.extend_from_slice(payload);
        let length = u16::try_from(output.len() - start - LENGTH_BYTES)
            .expect("senders keep messages within MAX_MESSAGE_BYTES");
        output[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    }

    /// Decodes the first message of `input`, or returns `None` if it is incomplete.
    #[inline]
    pub fn decode(input: &[u8]) -> Result<Option<Decoded<'_>>, ProtocolError> {
        let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
        let Some(body) = rest.get(..usize::from(u16::from_le_bytes(*length))) else {
            return Ok(None);
        };
        let size = LENGTH_BYTES + body.len();
        let (message, payload) =
            postcard::take_from_bytes(body).map_err(|_| ProtocolError::Malformed { size })?;
        Ok(Some(Decoded { message, payload, size }))
    }
}

/// Appends the postcard encoding of `value` to `output`.
#[inline]
pub(crate) fn append_encoded(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_extend(value, output).expect("protocol types have a postcard encoding");
}
