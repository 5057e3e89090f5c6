//! What the connections of one client process share: the poller, TLS settings and UDP sockets.

use std::{
    collections::VecDeque,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use mio::Poll;
use quinn_proto::{
    ClientConfig, ConnectionEvent, NoneTokenStore, TransportConfig, VarInt,
    crypto::rustls::QuicClientConfig,
};
use rustc_hash::FxHashMap;

use super::population::Dial;
use crate::{
    plan::{QUIC_ALPN, RunSpec},
    transport::quic::{ClientConnection, ClientEndpoint},
};

/// The token of the first UDP socket. Lower tokens are connection keys.
pub const UDP_TOKEN_BASE: usize = usize::MAX / 2;
/// QUIC connections share this many sockets, so descriptors and ports do not limit their number.
pub const UDP_SOCKET_COUNT: usize = 32;
const IDLE_TIMEOUT_MS: u32 = 60_000;
/// Below the 30 s after which NATs and QUIC servers commonly forget a flow.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// Each costs memory from the start.
const ONE_WAY_STREAM_LIMIT: u32 = 32;

pub struct Network {
    pub poll: Poll,
    pub tls_config: Arc<rustls::ClientConfig>,
    pub udp: UdpEndpoint,
}

impl Network {
    pub fn new(spec: &RunSpec) -> Result<Self> {
        let poll = Poll::new()?;
        let tls_config = crate::transport::tls::build_client_config(&spec.ca_pem)?;
        let local_ip = match spec.gateway_ips.first() {
            Some(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        let udp = UdpEndpoint::new(local_ip, tls_config.clone(), &poll)?;
        Ok(Self { poll, tls_config: Arc::new(tls_config), udp })
    }
}

/// A received packet of one connection.
pub struct Packet {
    pub socket_index: usize,
    pub event: ConnectionEvent,
}

/// One QUIC endpoint on several UDP sockets.
pub struct UdpEndpoint {
    pub endpoint: ClientEndpoint,
    crypto: Arc<QuicClientConfig>,
    /// By receive window, and by whether the profile has one-way streams.
    configs: FxHashMap<(Option<u32>, bool), ClientConfig>,
    /// Indexed by connection handle.
    connection_keys: Vec<usize>,
    readable_sockets: VecDeque<usize>,
}

impl UdpEndpoint {
    fn new(local_ip: IpAddr, mut tls_config: rustls::ClientConfig, poll: &Poll) -> Result<Self> {
        let tokens = UDP_TOKEN_BASE..UDP_TOKEN_BASE + UDP_SOCKET_COUNT;
        tls_config.alpn_protocols = vec![QUIC_ALPN.into()];
        Ok(Self {
            endpoint: ClientEndpoint::bind(local_ip, poll.registry(), tokens)?,
            crypto: Arc::new(tls_config.try_into()?),
            configs: FxHashMap::default(),
            connection_keys: Vec::new(),
            readable_sockets: VecDeque::new(),
        })
    }

    /// Starts a connection whose packets [`Self::receive_packets`] returns with `key`.
    pub fn connect(&mut self, dial: &Dial, key: usize) -> Result<ClientConnection> {
        let profile = &dial.script.profile;
        let window = profile.client_rcvbuf_bytes;
        let has_own_streams = profile.flows.iter().any(|flow| flow.own_stream);
        let config = self.configs.entry((window, has_own_streams)).or_insert_with(|| {
            let mut config = ClientConfig::new(self.crypto.clone());
            config.transport_config(Arc::new(build_transport_config(window, has_own_streams)));
            config.token_store(Arc::new(NoneTokenStore));
            config
        });
        let connection = self.endpoint.connect(config.clone(), dial.address, dial.server_name)?;
        let index = connection.handle.0;
        self.connection_keys.resize(self.connection_keys.len().max(index + 1), 0);
        self.connection_keys[index] = key;
        Ok(connection)
    }

    pub fn mark_readable(&mut self, socket_index: usize) {
        if !self.readable_sockets.contains(&socket_index) {
            self.readable_sockets.push_back(socket_index);
        }
    }

    pub fn has_input(&self) -> bool {
        !self.readable_sockets.is_empty()
    }

    /// Reads about `limit` packets, and returns each with its connection's key.
    pub fn receive_packets(&mut self, limit: usize) -> Vec<(usize, Packet)> {
        let mut packets = Vec::new();
        while packets.len() < limit
            && let Some(socket_index) = self.readable_sockets.pop_front()
        {
            let has_more = self.endpoint.receive_batch(socket_index, |handle, event| {
                packets.push((self.connection_keys[handle.0], Packet { socket_index, event }));
            });
            if has_more {
                self.readable_sockets.push_back(socket_index);
            }
        }
        packets
    }
}

fn build_transport_config(window: Option<u32>, has_own_streams: bool) -> TransportConfig {
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams(if has_own_streams { ONE_WAY_STREAM_LIMIT } else { 0 }.into())
        .max_idle_timeout(Some(VarInt::from_u32(IDLE_TIMEOUT_MS).into()))
        .keep_alive_interval(Some(KEEPALIVE_INTERVAL))
        .mtu_discovery_config(None);
    if let Some(window) = window {
        config.stream_receive_window(window.max(1).into());
    }
    config
}
