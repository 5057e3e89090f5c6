//! quinn clients that check every echoed byte. Their CPU time is not measured.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use quinn_proto::{
    ClientConfig, Connection, DatagramEvent, Dir, Endpoint, EndpointConfig, Event, Side,
    StreamEvent, StreamId, crypto::rustls::QuicClientConfig,
};

use crate::{ALPN, Identity, Packet, SERVER_ADDRESS, quinn_server::build_transport_config};

const MESSAGE_LEN: usize = 128;
const MAX_ACK_DELAY: Duration = Duration::from_millis(25);

pub struct Clients {
    pub output: Vec<Packet>,
    endpoint: Endpoint,
    config: ClientConfig,
    clients: Vec<Client>,
    handshake_count: usize,
    unanswered_len: usize,
}

struct Client {
    connection: Connection,
    /// A simulated clock, which skips each acknowledgement delay.
    now: Instant,
    expected: VecDeque<u8>,
}

impl Clients {
    pub fn new(identity: &Identity) -> Self {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(identity.cert.der().clone()).unwrap();
        let mut tls = rustls::ClientConfig::builder_with_provider(
            rustls::crypto::aws_lc_rs::default_provider().into(),
        )
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
        tls.alpn_protocols = vec![ALPN.to_vec()];
        tls.resumption = rustls::client::Resumption::disabled();
        let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
        config.transport_config(build_transport_config());
        let mut endpoint_config = EndpointConfig::default();
        // Leaves no server a reason to probe the MTU.
        endpoint_config.max_udp_payload_size(1200).unwrap();
        Self {
            output: Vec::new(),
            endpoint: Endpoint::new(endpoint_config.into(), None, false, None),
            config,
            clients: Vec::new(),
            handshake_count: 0,
            unanswered_len: 0,
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.handshake_count > 0 || self.unanswered_len > 0
    }

    pub fn connect_client(&mut self) {
        let now = Instant::now();
        let (_, connection) =
            self.endpoint.connect(now, self.config.clone(), SERVER_ADDRESS, "localhost").unwrap();
        self.clients.push(Client { connection, now, expected: VecDeque::new() });
        self.handshake_count += 1;
        self.send_packets(self.clients.len() - 1);
    }

    pub fn send_message(&mut self, index: usize) {
        let (client, mut message) = (&mut self.clients[index], [0; MESSAGE_LEN]);
        fastrand::fill(&mut message);
        let id = StreamId::new(Side::Client, Dir::Bi, 0);
        assert_eq!(client.connection.send_stream(id).write(&message), Ok(MESSAGE_LEN));
        client.expected.extend(message);
        self.unanswered_len += MESSAGE_LEN;
        self.send_packets(index);
    }

    pub fn handle_packet(&mut self, (index, packet): Packet) {
        let Client { connection, now, expected } = &mut self.clients[index];
        let (packet, response) = (packet[..].into(), &mut Vec::new());
        if let Some(DatagramEvent::ConnectionEvent(_, event)) =
            self.endpoint.handle(*now, SERVER_ADDRESS, None, None, packet, response)
        {
            connection.handle_event(event);
        }
        while let Some(event) = connection.poll() {
            match event {
                Event::Connected => {
                    connection.streams().open(Dir::Bi).unwrap();
                    self.handshake_count -= 1;
                }
                Event::Stream(StreamEvent::Readable { id }) => {
                    let mut stream = connection.recv_stream(id);
                    let mut chunks = stream.read(true).unwrap();
                    while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
                        self.unanswered_len -= chunk.bytes.len();
                        assert!(expected.drain(..chunk.bytes.len()).eq(chunk.bytes));
                    }
                }
                Event::ConnectionLost { reason } => panic!("connection {index} failed: {reason}"),
                _ => {}
            }
        }
        if !connection.is_handshaking() && expected.is_empty() {
            *now += MAX_ACK_DELAY;
            connection.handle_timeout(*now);
        }
        self.send_packets(index);
    }

    fn send_packets(&mut self, index: usize) {
        let (client, mut packet) = (&mut self.clients[index], Vec::new());
        while client.connection.poll_transmit(client.now, 1, &mut packet).is_some() {
            self.output.push((index, std::mem::take(&mut packet)));
        }
    }
}
