//! What the connections of one client process share: the poller, TLS settings and UDP sockets.

use std::collections::VecDeque;
use std::io::IoSliceMut;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use mio::net::UdpSocket;
use mio::{Interest, Poll, Token};
use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{
    ClientConfig, Connection, ConnectionEvent, ConnectionHandle, DatagramEvent, Endpoint,
    EndpointConfig, NoneTokenStore, TransportConfig, VarInt,
};
use quinn_udp::{RecvMeta, UdpSocketState};
use rustc_hash::FxHashMap;

use super::population::Dial;
use crate::plan::{QUIC_ALPN, RunSpec};

/// The token of the first UDP socket. Lower tokens are connection keys.
pub const UDP_TOKEN_BASE: usize = usize::MAX / 2;
/// QUIC connections share this many sockets, so descriptors and ports do not limit their number.
pub const UDP_SOCKET_COUNT: usize = 32;
const UDP_BUFFER_LEN: usize = 4 << 20;
const RECEIVE_BATCH_LEN: usize = 16;
/// The most that the kernel coalesces into one received datagram.
const MAX_RECEIVE_LEN: usize = 64 * 1024;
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
        let tls_config = super::tls::build_client_config(&spec.ca_pem)?;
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
    pub endpoint: Endpoint,
    pub transmit_buffer: Vec<u8>,
    crypto: Arc<QuicClientConfig>,
    /// By receive window, and by whether the profile has one-way streams.
    configs: FxHashMap<(Option<u32>, bool), ClientConfig>,
    connection_keys: FxHashMap<ConnectionHandle, usize>,
    sockets: Vec<(UdpSocket, UdpSocketState)>,
    readable_sockets: VecDeque<usize>,
    receive_buffer: Vec<u8>,
}

impl UdpEndpoint {
    fn new(local_ip: IpAddr, mut tls_config: rustls::ClientConfig, poll: &Poll) -> Result<Self> {
        let bind_socket = |index| -> Result<_> {
            let mut socket = UdpSocket::bind(SocketAddr::new(local_ip, 0))?;
            poll.registry().register(
                &mut socket,
                Token(UDP_TOKEN_BASE + index),
                Interest::READABLE,
            )?;
            let state = UdpSocketState::new((&socket).into())?;
            state.set_recv_buffer_size((&socket).into(), UDP_BUFFER_LEN)?;
            state.set_send_buffer_size((&socket).into(), UDP_BUFFER_LEN)?;
            Ok((socket, state))
        };
        tls_config.alpn_protocols = vec![QUIC_ALPN.into()];
        Ok(Self {
            endpoint: Endpoint::new(Arc::new(EndpointConfig::default()), None, false, None),
            transmit_buffer: Vec::new(),
            crypto: Arc::new(tls_config.try_into()?),
            configs: FxHashMap::default(),
            connection_keys: FxHashMap::default(),
            sockets: (0..UDP_SOCKET_COUNT).map(bind_socket).collect::<Result<_>>()?,
            readable_sockets: VecDeque::new(),
            receive_buffer: vec![0; RECEIVE_BATCH_LEN * MAX_RECEIVE_LEN],
        })
    }

    /// Starts a connection whose packets [`Self::receive_packets`] returns with `key`.
    pub fn connect(&mut self, dial: &Dial, key: usize) -> Result<(ConnectionHandle, Connection)> {
        let profile = &dial.script.profile;
        let window = profile.client_rcvbuf_bytes;
        let has_own_streams = profile.flows.iter().any(|flow| flow.own_stream);
        let config = self.configs.entry((window, has_own_streams)).or_insert_with(|| {
            let mut config = ClientConfig::new(self.crypto.clone());
            config.transport_config(Arc::new(build_transport_config(window, has_own_streams)));
            config.token_store(Arc::new(NoneTokenStore));
            config
        });
        let (handle, connection) = self.endpoint.connect(
            Instant::now(),
            config.clone(),
            dial.address,
            dial.server_name,
        )?;
        self.connection_keys.insert(handle, key);
        Ok((handle, connection))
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
            if self.receive_batch(socket_index, &mut packets) == RECEIVE_BATCH_LEN {
                self.readable_sockets.push_back(socket_index);
            }
        }
        packets
    }

    /// Makes one system call, and returns the number of datagrams that it yielded.
    fn receive_batch(&mut self, socket_index: usize, packets: &mut Vec<(usize, Packet)>) -> usize {
        let (socket, state) = &self.sockets[socket_index];
        let mut chunks = self.receive_buffer.chunks_mut(MAX_RECEIVE_LEN);
        let mut buffers: [_; RECEIVE_BATCH_LEN] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut metadata = [RecvMeta::default(); RECEIVE_BATCH_LEN];
        let count = state.recv(socket.into(), &mut buffers, &mut metadata).unwrap_or(0);
        let now = Instant::now();
        for (buffer, meta) in buffers.iter().zip(&metadata[..count]) {
            for data in buffer[..meta.len].chunks(meta.stride.max(1)) {
                // Responses are stateless resets, which a vanished client must not send.
                self.transmit_buffer.clear();
                if let Some(DatagramEvent::ConnectionEvent(handle, event)) = self.endpoint.handle(
                    now,
                    meta.addr,
                    None,
                    None,
                    data.into(),
                    &mut self.transmit_buffer,
                ) {
                    packets.push((self.connection_keys[&handle], Packet { socket_index, event }));
                }
            }
        }
        count
    }

    pub fn get_max_segment_count(&self, socket_index: usize) -> usize {
        self.sockets[socket_index].1.max_gso_segments().min(RECEIVE_BATCH_LEN)
    }

    /// Sends one packet, or several of `segment_size`. QUIC recovers from a failure as from loss.
    pub fn send_packets(
        &self,
        socket_index: usize,
        destination: SocketAddr,
        contents: &[u8],
        segment_size: Option<usize>,
    ) {
        let (socket, state) = &self.sockets[socket_index];
        let transmit =
            quinn_udp::Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
        let _ = state.try_send(socket.into(), &transmit);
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
