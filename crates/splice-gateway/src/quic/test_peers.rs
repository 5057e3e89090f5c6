//! A client and a server that exchange packets in memory.

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use quinn_proto::{ClientConfig, ConnectionEvent, DatagramEvent, Endpoint, ServerConfig};
use rustls::RootCertStore;

use super::{
    connection::Connection, packet_pool::PacketPool, settings::build_transport_config,
    tls::TlsConfig,
};
use crate::config::Config;

/// One end of a connection that runs on a simulated clock.
pub(super) struct Peer {
    pub(super) remote_address: SocketAddr,
    pub(super) endpoint: Endpoint,
    pub(super) connection: Option<Connection>,
    server_config: Option<Arc<ServerConfig>>,
}

impl Peer {
    /// Forgets the connection.
    pub(super) fn replace_endpoint(&mut self) {
        self.endpoint = Endpoint::new(Arc::default(), self.server_config.clone(), true, None);
        self.connection = None;
    }

    pub(super) fn poll_packets(&mut self, now: Instant) -> Vec<Vec<u8>> {
        let Some(connection) = &mut self.connection else { return Vec::new() };
        connection.handle_timeout(now);
        let poll_packet = || {
            let mut packet = Vec::new();
            connection.poll_transmit(now, 1, &mut packet).ok().map(|_| packet)
        };
        std::iter::from_fn(poll_packet).collect()
    }

    pub(super) fn handle_packet(&mut self, packet: &[u8], now: Instant) {
        if let Some(event) = self.decode_packet(packet, now) {
            self.get_connection().handle_packet(event, now);
        }
    }

    pub(super) fn get_connection(&mut self) -> &mut Connection {
        self.connection.as_mut().unwrap()
    }

    pub(super) fn decode_packet(&mut self, packet: &[u8], now: Instant) -> Option<ConnectionEvent> {
        let (address, buffer) = (self.remote_address, &mut Vec::new());
        match self.endpoint.handle(
            now,
            address,
            None,
            None,
            PacketPool::default().copy_packet(packet).0,
            buffer,
        ) {
            Some(DatagramEvent::ConnectionEvent(_, event)) => Some(event),
            Some(DatagramEvent::NewConnection(incoming)) => {
                let (_, connection) = self.endpoint.accept(incoming, now, buffer, None).unwrap();
                self.connection = Some(Connection::new(connection, now));
                None
            }
            _ => None,
        }
    }
}

pub(super) fn connect_peers(config: &Config, now: Instant) -> [Peer; 2] {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let certificate = identity.cert.der().clone();
    let mut roots = RootCertStore::empty();
    roots.add(certificate.clone()).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let mut tls_config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certificate], identity.signing_key.into())
        .unwrap();
    tls_config.key_log = Arc::new(super::SecretCapture);
    let mut server_config = ServerConfig::with_crypto(Arc::new(TlsConfig(tls_config.into())));
    server_config.transport_config(Arc::new(build_transport_config(config)));
    let address = "127.0.0.1:1".parse().unwrap();
    let mut peers = [None, Some(Arc::new(server_config))].map(|server_config| Peer {
        endpoint: Endpoint::new(Arc::default(), server_config.clone(), true, None),
        server_config,
        connection: None,
        remote_address: address,
    });
    let client_config = ClientConfig::with_root_certificates(roots.into()).unwrap();
    let result = peers[0].endpoint.connect(now, client_config, address, "localhost");
    peers[0].connection = Some(Connection::new(result.unwrap().1, now));
    peers
}

/// Returns an established client and server, and their time.
pub(super) fn complete_handshake() -> ([Peer; 2], Instant) {
    let mut now = Instant::now();
    let [mut client, mut server] = connect_peers(&Config::new(Vec::new()), now);
    for _ in 0..20 {
        now += Duration::from_millis(10);
        client.poll_packets(now).iter().for_each(|packet| server.handle_packet(packet, now));
        server.poll_packets(now).iter().for_each(|packet| client.handle_packet(packet, now));
    }
    ([client, server], now)
}
