//! Connected streams on loopback.

use std::{
    io::{self, IoSlice},
    net::{TcpListener, TcpStream},
    os::fd::AsFd,
    sync::Arc,
    thread,
    time::Duration,
};

use mio::{Events, Interest, Poll, Token};
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedProtocolVersion};
use splice_io::{MAX_TLS_WRITE_LEN, Read, ReadBuffer, Stream, socket};

/// A stream with its own event loop.
pub struct Endpoint {
    pub stream: Stream,
    poll: Poll,
}

impl Endpoint {
    pub fn new(mut stream: Stream) -> Self {
        let poll = Poll::new().unwrap();
        let interest = Interest::READABLE | Interest::WRITABLE;
        poll.registry().register(&mut stream, Token(0), interest).unwrap();
        Self { stream, poll }
    }

    pub fn transfer_stream(&mut self) {
        *self = Self::new(copy_stream(&self.stream));
    }

    pub fn wait_until(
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

    pub fn write_and_finish(&mut self, mut data: &[u8], slice_len: usize) -> io::Result<()> {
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

    pub fn read_to_end(&mut self, limit: usize) -> io::Result<Vec<u8>> {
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

/// Returns an import of `stream`'s serialized state, on a duplicate of its socket.
pub fn copy_stream(stream: &Stream) -> Stream {
    let state = postcard::to_vec(&stream.export_state().unwrap()).unwrap();
    let socket = stream.socket().as_fd().try_clone_to_owned().unwrap();
    Stream::import_state(socket.into(), postcard::from_bytes(&state).unwrap()).unwrap()
}

pub fn create_configs(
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

pub fn connect_sockets() -> (TcpStream, mio::net::TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    socket::configure_client(&listener, std::time::Duration::from_secs(60)).unwrap();
    socket::set_buffer_size(&listener, 64 << 10).unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    socket::configure_link(&client).unwrap();
    (client, make_nonblocking(listener.accept().unwrap().0))
}

pub fn make_nonblocking(socket: TcpStream) -> mio::net::TcpStream {
    socket.set_nonblocking(true).unwrap();
    mio::net::TcpStream::from_std(socket)
}

/// Returns a client and a server that have completed their handshakes.
pub fn connect_endpoints(version: Option<&'static SupportedProtocolVersion>) -> [Endpoint; 2] {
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
