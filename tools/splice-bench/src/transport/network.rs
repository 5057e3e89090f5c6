//! What the connections of one event loop share: the poller, TLS settings and UDP sockets.

use std::{
    collections::VecDeque,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use mio::{Events, Poll, event::Event};
use quinn_proto::{
    ClientConfig, ConnectionEvent, NoneTokenStore, TransportConfig,
    crypto::rustls::QuicClientConfig,
};
use rustc_hash::FxHashMap;
use rustls::client::Resumption;

use super::{
    ConnectOptions,
    endpoint::{ClientConnection, ClientEndpoint},
    tls::build_client_config,
};
use crate::random::Random;

/// The token of the first UDP socket. Lower tokens are connection keys.
const UDP_TOKEN_BASE: usize = usize::MAX / 2;
/// QUIC connections share this many sockets, so descriptors and ports do not limit their number.
pub const UDP_SOCKET_COUNT: usize = 32;
const UDP_TOKENS: Range<usize> = UDP_TOKEN_BASE..UDP_TOKEN_BASE + UDP_SOCKET_COUNT;
/// Small batches keep input from delaying scheduled sends, and the reverse.
pub const BATCH_LEN: usize = 64;

pub struct Network {
    pub(super) poll: Poll,
    pub(super) tls_config: Arc<rustls::ClientConfig>,
    pub(super) udp: UdpEndpoint,
    /// Each TCP connection or UDP flow binds one of them, unless there is none.
    source_ips: Vec<IpAddr>,
    events: Events,
}

/// Input for one connection.
#[expect(clippy::large_enum_variant, reason = "a box would cost an allocation per packet")]
pub enum Arrival {
    Readiness(Event),
    Packet { socket_index: usize, event: ConnectionEvent },
}

/// The part of [`ConnectOptions`] that QUIC's transport parameters depend on.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct QuicLimits {
    pub receive_window: Option<u32>,
    pub has_own_streams: bool,
}

impl Network {
    /// Creates a network for servers that `ca_pem` verifies, in the address family of `server_ip`.
    pub fn new(
        ca_pem: &str,
        server_ip: IpAddr,
        quic_alpn: Option<&str>,
        build_transport_config: fn(QuicLimits) -> TransportConfig,
    ) -> Result<Self> {
        let (poll, tls_config) = (Poll::new()?, build_client_config(ca_pem)?);
        let local_ip = match server_ip {
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let mut quic_tls_config = tls_config.clone();
        quic_tls_config.alpn_protocols.extend(quic_alpn.map(Vec::from));
        let udp = UdpEndpoint {
            endpoint: ClientEndpoint::bind(|| local_ip, poll.registry(), UDP_TOKENS)?,
            crypto: Arc::new(quic_tls_config.try_into()?),
            build_transport_config,
            configs: FxHashMap::default(),
            connection_keys: Vec::new(),
            readable_sockets: VecDeque::new(),
        };
        let events = Events::with_capacity(BATCH_LEN);
        Ok(Self { poll, tls_config: tls_config.into(), udp, source_ips: Vec::new(), events })
    }

    /// Spreads the connections over local addresses. Call it before the first one.
    pub fn set_source_ips(&mut self, ips: Vec<IpAddr>, random: &mut Random) -> io::Result<()> {
        let select_ip = || ips[random.draw_below(ips.len() as u64) as usize];
        self.udp.endpoint = ClientEndpoint::bind(select_ip, self.poll.registry(), UDP_TOKENS)?;
        self.source_ips = ips;
        Ok(())
    }

    pub(super) fn draw_source_ip(&self, random: &mut Random) -> Option<IpAddr> {
        let ips = &self.source_ips;
        (!ips.is_empty()).then(|| ips[random.draw_below(ips.len() as u64) as usize])
    }

    /// Keeps the tickets of `name_count` server names. Call it before the first connection.
    pub fn enable_resumption(&mut self, name_count: usize, quic_alpn: &str) -> Result<()> {
        let config = Arc::make_mut(&mut self.tls_config);
        // rustls counts 8 tickets for each name, and evicts a name when the cache becomes full.
        config.resumption = Resumption::in_memory_sessions(16 * name_count);
        let mut quic_config = config.clone();
        quic_config.alpn_protocols.push(quic_alpn.into());
        self.udp.crypto = Arc::new(quic_config.try_into()?);
        Ok(())
    }

    /// Waits up to `timeout` for input, and returns the number of readiness events.
    pub fn poll_events(&mut self, timeout: Duration) -> io::Result<usize> {
        let timeout = if self.has_queued_packets() { Duration::ZERO } else { timeout };
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => Err(error),
            _ => Ok(self.events.iter().count()),
        }
    }

    /// Returns a handle with which another thread ends [`Self::poll_events`].
    pub fn create_waker(&self) -> io::Result<mio::Waker> {
        // No connection has this key.
        mio::Waker::new(self.poll.registry(), mio::Token(UDP_TOKEN_BASE - 1))
    }

    pub fn has_queued_packets(&self) -> bool {
        !self.udp.readable_sockets.is_empty()
    }

    /// Returns the polled events and about [`BATCH_LEN`] packets, each with its connection's key.
    pub fn take_arrivals(&mut self) -> Vec<(usize, Arrival)> {
        let mut arrivals = Vec::with_capacity(self.events.iter().count());
        for event in &self.events {
            match event.token().0.checked_sub(UDP_TOKEN_BASE) {
                Some(socket_index) => self.udp.mark_readable(socket_index),
                None => arrivals.push((event.token().0, Arrival::Readiness(event.clone()))),
            }
        }
        self.events.clear();
        self.udp.receive_packets(&mut arrivals);
        arrivals
    }
}

/// One QUIC endpoint on several UDP sockets.
pub struct UdpEndpoint {
    pub endpoint: ClientEndpoint,
    crypto: Arc<QuicClientConfig>,
    build_transport_config: fn(QuicLimits) -> TransportConfig,
    configs: FxHashMap<QuicLimits, ClientConfig>,
    /// Indexed by connection handle.
    connection_keys: Vec<usize>,
    readable_sockets: VecDeque<usize>,
}

impl UdpEndpoint {
    /// Starts a connection whose arrivals have `key`.
    pub fn connect(&mut self, options: &ConnectOptions, key: usize) -> Result<ClientConnection> {
        let ConnectOptions { address, server_name, receive_window, has_own_streams, .. } = *options;
        let limits = QuicLimits { receive_window, has_own_streams };
        let config = self.configs.entry(limits).or_insert_with(|| {
            let mut config = ClientConfig::new(self.crypto.clone());
            config.transport_config(Arc::new((self.build_transport_config)(limits)));
            config.token_store(Arc::new(NoneTokenStore));
            config
        });
        let connection = self.endpoint.connect(config.clone(), address, server_name)?;
        let index = connection.handle.0;
        self.connection_keys.resize(self.connection_keys.len().max(index + 1), 0);
        self.connection_keys[index] = key;
        Ok(connection)
    }

    fn mark_readable(&mut self, socket_index: usize) {
        if !self.readable_sockets.contains(&socket_index) {
            self.readable_sockets.push_back(socket_index);
        }
    }

    fn receive_packets(&mut self, arrivals: &mut Vec<(usize, Arrival)>) {
        let limit = arrivals.len() + BATCH_LEN;
        while arrivals.len() < limit
            && let Some(socket_index) = self.readable_sockets.pop_front()
        {
            let has_more = self.endpoint.receive_batch(socket_index, |handle, event| {
                let packet = Arrival::Packet { socket_index, event };
                arrivals.push((self.connection_keys[handle.0], packet));
            });
            if has_more {
                self.readable_sockets.push_back(socket_index);
            }
        }
    }
}
