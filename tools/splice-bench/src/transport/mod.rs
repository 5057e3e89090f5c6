//! The client side of TCP, TLS, WebSocket, QUIC and UDP.
//!
//! The generator takes each [`Arrival`] from its [`Network`] and passes it to the connection's
//! [`AnyTransport`]. The client calls [`Transport::receive`], writes its output, calls
//! [`Transport::transmit`], and repeats those three at the deadline that `transmit` returns.

mod endpoint;
mod network;
mod path;
mod quic;
mod tcp;
pub mod tls;
mod udp;
pub mod websocket;

use std::net::SocketAddr;

pub use network::{Arrival, BATCH_LEN, Network, QuicLimits};
pub use path::NetworkPath;
use quic::QuicTransport;
use splice_io::prefetch::prefetch_unless_repeated;
use tcp::TcpTransport;
use udp::UdpTransport;
pub use udp::{MAX_UDP_BYTES, Tag};

use crate::{
    random::Random,
    session::{Output, OwnStreamInput, Violation},
    telemetry::ResetCause,
    time::{Micros, NEVER},
    workload::Protocol,
};

/// What to connect to, and how.
pub struct ConnectOptions<'a> {
    pub address: SocketAddr,
    pub server_name: &'a str,
    pub protocol: Protocol,
    /// The TCP receive buffer or the QUIC stream window. `None` keeps the default.
    pub receive_window: Option<u32>,
    pub quic_stream_count: usize,
    pub has_own_streams: bool,
    pub path: Option<NetworkPath>,
    /// When the session starts to close. See [`Transport::get_close_delay`].
    pub close_start: Micros,
}

impl<'a> ConnectOptions<'a> {
    /// Returns the options of a connection with one stream, default windows and no modelled path.
    pub fn new(address: SocketAddr, server_name: &'a str, protocol: Protocol) -> Self {
        Self {
            address,
            server_name,
            protocol,
            receive_window: None,
            quic_stream_count: 1,
            has_own_streams: false,
            path: None,
            close_start: NEVER,
        }
    }
}

/// A connection of any protocol.
#[expect(clippy::large_enum_variant, reason = "a box would add a cache miss to each message")]
pub enum AnyTransport {
    Tcp(TcpTransport),
    Quic(Box<QuicTransport>),
    Udp(UdpTransport),
}

/// A client's socket or QUIC connection.
pub trait Transport: Output {
    fn handle_arrival(&mut self, arrival: Arrival, now: Micros);
    /// Advances the handshake, and passes `input` as many bytes as it allows.
    fn receive(&mut self, input: &mut dyn Input, now: Micros) -> Result<(), Closure>;
    /// Sends queued output, and returns the time at which the transport next has work.
    fn transmit(&mut self, network: &mut Network, now: Micros) -> Result<Micros, Closure>;
    /// Returns for how long the modelled path has delayed the session's close.
    fn get_close_delay(&self, now: Micros) -> Micros;
    /// Returns the length of the output that waits for flow control.
    fn get_queued_len(&self) -> usize;
    /// Returns whether closing a complete session loses nothing. The initiator is the side that
    /// ended its output first.
    fn may_close(&self, is_initiator: bool) -> bool;
    /// Moves a QUIC connection to another source port.
    fn rebind_port(&mut self, _random: &mut Random) {}
}

/// The application that a transport delivers to. `None` as data is the end of a stream. The
/// defaults read without a limit, and refuse datagrams and one-way streams.
pub trait Input {
    fn handle_stream_data(&mut self, index: usize, data: Option<&[u8]>) -> Result<(), Closure>;

    /// Returns how many bytes the transport may read.
    fn get_allowance(&self, _is_first_stream: bool) -> usize {
        usize::MAX
    }

    fn consume_allowance(&mut self, _len: usize) {}

    fn handle_datagram(&mut self, _data: &[u8]) -> Result<(), Closure> {
        Err(Closure::from_error("an unexpected datagram"))
    }

    fn accept_own_stream(&mut self) -> Result<OwnStreamInput, Closure> {
        Err(Closure::from_error("an unexpected one-way stream"))
    }

    fn handle_own_stream_data(
        &mut self,
        _stream: &mut OwnStreamInput,
        _data: Option<&[u8]>,
    ) -> Result<(), Closure> {
        unreachable!("no one-way stream was accepted")
    }
}

/// Why a connection closes.
#[derive(Debug, thiserror::Error)]
#[error("a connection closed: {self:?}")]
pub enum Closure {
    Complete,
    Abort,
    Vanish,
    Reset(ResetCause),
    Violation(Violation),
}

impl Closure {
    pub fn from_error(error: impl std::fmt::Display) -> Self {
        Self::Reset(ResetCause::Failure(format!("the client saw: {error}")))
    }
}

impl From<Violation> for Closure {
    fn from(violation: Violation) -> Self {
        Self::Violation(violation)
    }
}

impl From<std::io::Error> for Closure {
    fn from(error: std::io::Error) -> Self {
        Self::from_error(error)
    }
}

impl AnyTransport {
    /// Starts a connection whose arrivals have `key`. Fails only if this machine lacks a resource.
    pub fn connect(
        options: ConnectOptions,
        key: usize,
        network: &mut Network,
        random: &mut Random,
    ) -> anyhow::Result<Self> {
        if options.protocol == Protocol::Quic {
            QuicTransport::connect(options, key, network, random).map(Box::new).map(Self::Quic)
        } else if options.protocol == Protocol::Udp {
            UdpTransport::connect(options, key, network, random).map(Self::Udp)
        } else {
            TcpTransport::connect(options, key, network, random).map(Self::Tcp)
        }
    }

    /// Calls `function` with the transport.
    pub fn update<T>(&mut self, function: impl FnOnce(&mut dyn Transport) -> T) -> T {
        match self {
            Self::Tcp(transport) => function(transport),
            Self::Udp(transport) => function(transport),
            Self::Quic(transport) => {
                prefetch_unless_repeated(&**transport);
                function(&mut **transport)
            }
        }
    }

    /// Returns the transport without prefetching it, for a call that reads little of its state.
    pub fn get_mut(&mut self) -> &mut dyn Transport {
        match self {
            Self::Tcp(transport) => transport,
            Self::Udp(transport) => transport,
            Self::Quic(transport) => &mut **transport,
        }
    }

    /// Returns the socket of a TCP client that vanishes, which must stay open to stay silent.
    pub fn close(self, closure: &Closure, network: &mut Network) -> Option<splice_io::Stream> {
        match self {
            Self::Tcp(transport) => transport.close(closure, network),
            // Otherwise the next client with this port would get the flow's replies.
            Self::Udp(transport) => {
                transport.send_tagged(Tag::Close, &[]);
                None
            }
            Self::Quic(mut transport) => {
                transport.close(closure, network);
                None
            }
        }
    }
}
