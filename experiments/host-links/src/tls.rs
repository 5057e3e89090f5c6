//! TLS configuration, and a client session without a socket for the passthrough design.

// `Stream` needs a socket. Sharing its record layer gives all designs the same TLS cost.
#[allow(dead_code)]
#[path = "../../../crates/splice-io/src/tls/session.rs"]
mod session;

use std::{
    io::{Read, Write},
    sync::Arc,
};

use mio::net::TcpStream;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig, client::UnbufferedClientConnection,
    crypto::aws_lc_rs, pki_types::ServerName,
};
use session::{Exchange, Payload, Session};
use splice_io::Stream;

use crate::sockets::complete_handshake;

const SERVER_NAME: &str = "localhost";

/// One certificate serves every role: authentication has no cost after the handshake.
pub struct TlsConfig {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    name: ServerName<'static>,
}

impl TlsConfig {
    pub fn new() -> Self {
        let identity = rcgen::generate_simple_self_signed([SERVER_NAME.to_owned()]).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(identity.cert.der().clone()).unwrap();
        let mut provider = aws_lc_rs::default_provider();
        provider.cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
        provider.kx_groups = vec![aws_lc_rs::kx_group::X25519];
        let client = ClientConfig::builder_with_provider(provider.clone().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let mut server = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![identity.cert.der().clone()], identity.signing_key.into())
            .unwrap();
        server.send_tls13_tickets = 0;
        Self { client: client.into(), server: server.into(), name: SERVER_NAME.try_into().unwrap() }
    }

    /// Runs a handshake between two connected sockets. Returns the client and the server.
    pub fn connect_streams(&self, sockets: [TcpStream; 2]) -> [Stream; 2] {
        let [client, server] = sockets;
        let mut streams = [
            Stream::connect_tls(client, self.client.clone(), self.name.clone()).unwrap(),
            Stream::accept_tls(server, self.server.clone()).unwrap(),
        ];
        complete_handshake(&mut streams, || {});
        streams
    }

    /// Runs a handshake between two connected Unix sockets, and detaches the client's session.
    /// Returns it, the plain stream that carries its records, and the server.
    pub fn connect_detached(&self, sockets: [TcpStream; 2]) -> (DetachedSession, [Stream; 2]) {
        let [mut client, server] = sockets;
        let connection = UnbufferedClientConnection::new(self.client.clone(), self.name.clone());
        let mut session = DetachedSession {
            session: Session::Client(connection.unwrap()),
            partial_input: Vec::new(),
            control_records: Vec::new(),
        };
        let mut server = Stream::accept_tls(server, self.server.clone()).unwrap();
        complete_handshake(std::slice::from_mut(&mut server), || {
            let mut input = Vec::new();
            let error = client.read_to_end(&mut input).expect_err("server closed in the handshake");
            assert_eq!(error.kind(), std::io::ErrorKind::WouldBlock);
            session.decrypt_records(&input, |_| {});
            client.write_all(&std::mem::take(&mut session.control_records)).unwrap();
        });
        (session, [Stream::plain(client), server])
    }
}

pub struct DetachedSession {
    session: Session,
    partial_input: Vec<u8>,
    control_records: Vec<u8>,
}

impl DetachedSession {
    pub fn decrypt_records(&mut self, records: &[u8], mut handle_plaintext: impl FnMut(&[u8])) {
        self.partial_input.extend_from_slice(records);
        self.process_records(Payload::None, &mut [], &mut handle_plaintext);
    }

    /// Encrypts `plaintext` in `scratch`, and passes the records to `send_records`.
    pub fn encrypt_records(
        &mut self,
        plaintext: &[u8],
        scratch: &mut [u8],
        mut send_records: impl FnMut(&[u8]),
    ) {
        for chunk in plaintext.chunks(scratch.len() / 2) {
            let ciphertext_len = self.process_records(Payload::Data(chunk), scratch, &mut |_| {});
            if !self.control_records.is_empty() {
                send_records(&std::mem::take(&mut self.control_records));
            }
            send_records(&scratch[..ciphertext_len]);
        }
    }

    fn process_records(
        &mut self,
        payload: Payload,
        ciphertext: &mut [u8],
        handle_plaintext: &mut dyn FnMut(&[u8]),
    ) -> usize {
        let exchange = Exchange {
            payload,
            ciphertext,
            control_records: &mut self.control_records,
            handle_plaintext,
            is_peer_closed: &mut false,
        };
        let progress = self.session.process_records(&mut self.partial_input, exchange).unwrap();
        self.partial_input = self.partial_input[progress.consumed_len..].to_vec();
        progress.ciphertext_len
    }
}
