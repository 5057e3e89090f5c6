//! Tests of `Stream` on loopback, against itself and against rustls's buffered client.

use std::{
    io::{self, ErrorKind, IoSlice, Read as _, Write as _},
    net::{Shutdown, TcpListener, TcpStream},
    sync::Arc,
    thread,
    time::Duration,
};

use mio::{Events, Interest, Poll, Token};
use proptest::prelude::*;
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, ServerConfig, StreamOwned,
    SupportedProtocolVersion,
    version::{TLS12, TLS13},
};
use splice_io::{MAX_TLS_WRITE_LEN, Read, ReadBuffer, Stream, socket};

/// A stream with its own event loop.
struct Endpoint {
    stream: Stream,
    poll: Poll,
}

impl Endpoint {
    fn new(mut stream: Stream) -> Self {
        let poll = Poll::new().unwrap();
        let interest = Interest::READABLE | Interest::WRITABLE;
        poll.registry().register(&mut stream, Token(0), interest).unwrap();
        Self { stream, poll }
    }

    fn wait_until(
        &mut self,
        mut condition: impl FnMut(&mut Stream) -> io::Result<bool>,
    ) -> io::Result<()> {
        let mut events = Events::with_capacity(4);
        while !condition(&mut self.stream)? {
            self.poll.poll(&mut events, Some(Duration::from_secs(30)))?;
            assert!(!events.is_empty(), "no readiness event within the timeout");
            events.iter().for_each(|event| self.stream.handle_event(event));
        }
        Ok(())
    }

    fn write_and_finish(&mut self, mut data: &[u8], slice_len: usize) -> io::Result<()> {
        self.wait_until(Stream::handshake)?;
        self.wait_until(|stream| {
            while !data.is_empty() && stream.is_writable() {
                let slices: Vec<_> = data.chunks(slice_len).take(500).map(IoSlice::new).collect();
                data = &data[stream.write_vectored(&slices)?..];
                assert!(stream.buffered_output_len() < MAX_TLS_WRITE_LEN + 1024);
            }
            Ok(data.is_empty())
        })?;
        self.wait_until(Stream::finish)
    }

    fn read_to_end(&mut self, limit: usize) -> io::Result<Vec<u8>> {
        let (mut buffer, mut received) = (ReadBuffer::new(), Vec::new());
        self.wait_until(|stream| {
            loop {
                match stream.read(&mut buffer, limit)? {
                    Read::Data(data) => {
                        assert!((1..=limit).contains(&data.len()));
                        received.extend_from_slice(data);
                    }
                    outcome => return Ok(outcome == Read::End),
                }
            }
        })?;
        Ok(received)
    }
}

fn create_configs(
    version: &'static SupportedProtocolVersion,
) -> (Arc<ClientConfig>, Arc<ServerConfig>) {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[version])
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[version])
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![identity.cert.der().clone()], identity.signing_key.into())
        .unwrap();
    client.alpn_protocols = vec![b"test".to_vec()];
    server.alpn_protocols = client.alpn_protocols.clone();
    (client.into(), server.into())
}

fn connect_sockets() -> (TcpStream, mio::net::TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    socket::configure_client(&listener, std::time::Duration::from_secs(60)).unwrap();
    socket::set_buffer_size(&listener, 64 << 10).unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    socket::configure_link(&client).unwrap();
    (client, make_nonblocking(listener.accept().unwrap().0))
}

fn make_nonblocking(socket: TcpStream) -> mio::net::TcpStream {
    socket.set_nonblocking(true).unwrap();
    mio::net::TcpStream::from_std(socket)
}

/// Returns a client and a server that have completed their handshakes.
fn connect_endpoints(version: Option<&'static SupportedProtocolVersion>) -> [Endpoint; 2] {
    let (client, server) = connect_sockets();
    let client = make_nonblocking(client);
    let mut endpoints = match version.map(create_configs) {
        None => [Stream::plain(client), Stream::plain(server)],
        Some((client_config, server_config)) => [
            Stream::connect_tls(client, client_config, "localhost".try_into().unwrap()).unwrap(),
            Stream::accept_tls(server, server_config).unwrap(),
        ],
    }
    .map(Endpoint::new);
    thread::scope(|scope| {
        for endpoint in &mut endpoints {
            scope.spawn(|| endpoint.wait_until(Stream::handshake).unwrap());
        }
    });
    endpoints
}

#[test]
fn handshake_exposes_server_name_protocol_and_certificate() {
    let [client, server] = connect_endpoints(Some(&TLS13));
    assert_eq!(server.stream.server_name(), Some("localhost"));
    assert_eq!(server.stream.alpn_protocol(), Some(&b"test"[..]));
    assert_eq!(client.stream.peer_certificates().map(<[_]>::len), Some(1));
}

#[test]
fn reset_and_unfinished_drop_are_errors_on_every_later_read() {
    for version in [None, Some(&TLS13)] {
        for close_stream in [Stream::reset, drop] {
            let [mut client, server] = connect_endpoints(version);
            close_stream(server.stream);
            for _ in 0..2 {
                assert_eq!(client.read_to_end(100).unwrap_err().kind(), ErrorKind::ConnectionReset);
            }
        }
    }
}

#[test]
fn fin_without_close_notify_is_truncation() {
    let [client, mut server] = connect_endpoints(Some(&TLS13));
    client.stream.socket().shutdown(Shutdown::Write).unwrap();
    assert_eq!(server.read_to_end(100).unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

#[test]
fn input_that_precedes_a_reset_is_read_after_a_write_has_failed() {
    for version in [None, Some(&TLS13)] {
        let [mut client, mut server] = connect_endpoints(version);
        assert_eq!(client.stream.write(b"last").unwrap(), 4);
        client.stream.reset();
        server.wait_until(|stream| stream.write(b"reply").map(|_| false)).unwrap_err();
        for expected in [b"la", b"st"] {
            assert_eq!(server.stream.read_into(&mut []).unwrap(), Read::Blocked);
            assert_eq!(server.stream.read_into(&mut [0; 2]).unwrap(), Read::Data(expected));
        }
        server.stream.read_into(&mut []).unwrap_err();
        server.stream.read_into(&mut [0; 2]).unwrap_err();
    }
}

#[test]
fn valid_record_is_read_before_the_corrupt_one_that_arrived_with_it() {
    let [mut client, mut server] = connect_endpoints(Some(&TLS13));
    assert_eq!(client.stream.write(b"last").unwrap(), 4);
    client.stream.socket().write_all(&[&[23, 3, 3, 0, 32][..], &[0; 32]].concat()).unwrap();
    server.wait_until(|stream| Ok(stream.read_into(&mut [0; 64])? == Read::Data(b"last"))).unwrap();
    assert_eq!(server.read_to_end(100).unwrap_err().kind(), ErrorKind::InvalidData);
}

/// Sends each byte in its own TCP segment.
struct BytewiseSocket(TcpStream);

impl io::Read for BytewiseSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl io::Write for BytewiseSocket {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.0.write(&data[..data.len().min(1)])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn fragmented_hello_and_key_updates_preserve_the_stream() {
    let (mut client_config, server_config) = create_configs(&TLS13);
    Arc::make_mut(&mut client_config).max_fragment_size = Some(64);
    let (client_socket, server_socket) = connect_sockets();
    let server = thread::spawn(|| {
        let mut server = Endpoint::new(Stream::accept_tls(server_socket, server_config).unwrap());
        server.wait_until(Stream::handshake).unwrap();
        let request = server.read_to_end(3).unwrap();
        server.write_and_finish(&request, 2).unwrap();
        assert_eq!(server.stream.server_name(), Some("localhost"));
    });
    let session = ClientConnection::new(client_config, "LocalHost".try_into().unwrap()).unwrap();
    let mut client = StreamOwned::new(session, BytewiseSocket(client_socket));
    for _ in 0..3 {
        client.write_all(b"data").unwrap();
        client.conn.refresh_traffic_keys().unwrap();
    }
    client.conn.send_close_notify();
    client.flush().unwrap();
    let mut reply = Vec::new();
    client.read_to_end(&mut reply).unwrap();
    assert_eq!(reply, b"datadatadata");
    server.join().unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn echo_after_half_close_is_exact(
        version in prop::sample::select(vec![None, Some(&TLS12), Some(&TLS13)]),
        data_len in prop_oneof![0..100_usize, 0..1_000_000_usize],
        slice_len in prop_oneof![1..100_usize, 1..200_000_usize],
        limit in prop_oneof![50..600_usize, 1..400_000_usize],
    ) {
        let expected: Vec<u8> = (0..data_len).map(|offset| (offset % 251) as u8).collect();
        let [mut client, mut server] = connect_endpoints(version);
        let server = thread::spawn(move || {
            let request = server.read_to_end(limit).unwrap();
            server.write_and_finish(&request, slice_len).unwrap();
        });
        client.write_and_finish(&expected, slice_len).unwrap();
        prop_assert!(client.read_to_end(limit).unwrap() == expected);
        server.join().unwrap();
    }

    #[test]
    fn malformed_handshake_is_an_error(body in prop::collection::vec(any::<u8>(), 0..255)) {
        let (mut client, server_socket) = connect_sockets();
        client.write_all(&[&[22, 3, 1, 0, body.len() as u8], &body[..]].concat()).unwrap();
        client.shutdown(Shutdown::Write).unwrap();
        let server = Stream::accept_tls(server_socket, create_configs(&TLS13).1).unwrap();
        prop_assert!(Endpoint::new(server).wait_until(Stream::handshake).is_err());
    }
}
