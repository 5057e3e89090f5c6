//! The echo server on quinn-proto, with its own rustls adapter.

use std::{hint::black_box, sync::Arc, time::Instant};

use quinn_proto::{
    Connection, DatagramEvent, Dir, Endpoint, Event, ServerConfig, StreamEvent, StreamId,
    TransportConfig, crypto::rustls::QuicServerConfig,
};
use rustls::pki_types::PrivateKeyDer;

use crate::{ALPN, EchoServer, Identity, Packet, STREAM_LIMIT, WINDOW_SIZE, to_address};

struct Server {
    endpoint: Endpoint,
    /// Boxed, so that the vector's spare capacity does not count as memory of the connections.
    connections: Vec<Box<Connection>>,
    buffer: Vec<u8>,
}

pub fn create_server(identity: &Identity) -> Box<dyn EchoServer> {
    let key = PrivateKeyDer::try_from(identity.signing_key.serialize_der()).unwrap();
    let builder = rustls::ServerConfig::builder_with_provider(
        rustls::crypto::aws_lc_rs::default_provider().into(),
    )
    .with_safe_default_protocol_versions()
    .unwrap()
    .with_no_client_auth();
    let mut tls = builder.with_single_cert(vec![identity.cert.der().clone()], key).unwrap();
    tls.alpn_protocols = vec![ALPN.to_vec()];
    let mut config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls).unwrap()));
    config.transport_config(build_transport_config());
    let endpoint = Endpoint::new(Arc::default(), Some(config.into()), false, None);
    Box::new(Server { endpoint, connections: Vec::new(), buffer: Vec::new() })
}

pub fn build_transport_config() -> Arc<TransportConfig> {
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(STREAM_LIMIT.into())
        .max_concurrent_uni_streams(STREAM_LIMIT.into())
        .stream_receive_window(WINDOW_SIZE.into())
        .receive_window(WINDOW_SIZE.into())
        .max_idle_timeout(None);
    config.into()
}

impl EchoServer for Server {
    fn handle_packets(&mut self, input: &mut [Packet], output: &mut Vec<Packet>) {
        let (now, buffer) = (Instant::now(), &mut self.buffer);
        for (index, packet) in &*input {
            let address = to_address(*index);
            match self.endpoint.handle(now, address, None, None, packet[..].into(), buffer) {
                Some(DatagramEvent::ConnectionEvent(_, event)) => {
                    self.connections[*index].handle_event(event);
                }
                Some(DatagramEvent::NewConnection(incoming)) => {
                    let accepted = self.endpoint.accept(incoming, now, buffer, None).unwrap();
                    self.connections.push(accepted.1.into());
                }
                _ => panic!("client {index} sent a packet of no connection"),
            }
        }
        for &(index, _) in &*input {
            let connection = &mut self.connections[index];
            while connection.poll_endpoint_events().is_some() {}
            while let Some(event) = connection.poll() {
                let id = match event {
                    Event::Stream(StreamEvent::Opened { .. }) => {
                        connection.streams().accept(Dir::Bi).unwrap()
                    }
                    Event::Stream(StreamEvent::Readable { id }) => id,
                    _ => continue,
                };
                echo_stream(connection, id, buffer);
            }
            while connection.poll_transmit(now, 1, buffer).is_some() {
                output.push((index, buffer.clone()));
                buffer.clear();
            }
            black_box(connection.poll_timeout());
        }
    }
}

fn echo_stream(connection: &mut Connection, id: StreamId, buffer: &mut Vec<u8>) {
    let mut stream = connection.recv_stream(id);
    let mut chunks = stream.read(true).unwrap();
    while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
        buffer.extend_from_slice(&chunk.bytes);
    }
    drop(chunks);
    connection.send_stream(id).write(buffer).unwrap();
    buffer.clear();
}
