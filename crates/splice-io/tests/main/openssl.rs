//! The record layer against `openssl s_client`. The server's state is exported and imported again
//! before every read and write.

use std::{
    io::{self, BufRead, BufReader, ErrorKind, Read as _, Write as _},
    net::{TcpListener, TcpStream},
    process::{Child, ChildStderr, Command, Stdio},
    sync::Arc,
    thread,
};

use rustls::{
    CipherSuite::{self, *},
    ServerConfig, SupportedCipherSuite, Tls12CipherSuite, Tls13CipherSuite,
    crypto::{CipherSuiteCommon, CryptoProvider, aws_lc_rs},
    version::TLS13,
};
use splice_io::{Read, Stream};

use crate::fixture::{Endpoint, connect_sockets, create_configs};

const TLS13_SUITES: [CipherSuite; 3] =
    [TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256];
const TLS12_SUITES: [CipherSuite; 3] = [
    TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
    TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
    TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
];
const RECEIVED_KEY_UPDATE: &str = "<<< TLS 1.3, Handshake [length 0005], KeyUpdate";
const SENT_KEY_UPDATE: &str = ">>> TLS 1.3, Handshake [length 0005], KeyUpdate";

struct Connection {
    server: Endpoint,
    client: Child,
    /// The client's confirmations of commands, and its trace of TLS messages.
    log: BufReader<ChildStderr>,
    log_text: String,
}

impl Connection {
    fn new(suite: CipherSuite, record_limit: u64) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = Command::new("openssl")
            .args(["s_client", "-quiet", "-no_ign_eof", "-record_padding", "64"])
            .args(["-msg", "-msgfile", "/dev/stderr", "-connect"])
            .arg(listener.local_addr().unwrap().to_string())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .expect("openssl is installed");
        let (outer_socket, (inner_socket, socket)) =
            (listener.accept().unwrap().0, connect_sockets());
        spawn_relay(&outer_socket, &inner_socket);
        spawn_relay(&inner_socket, &outer_socket);
        let config = create_server_config(suite, record_limit);
        let mut server = Endpoint::new(Stream::accept_tls(socket, config).unwrap());
        server.wait_until(Stream::handshake).unwrap();
        let log = BufReader::new(client.stderr.take().unwrap());
        Self { server, client, log, log_text: String::new() }
    }

    fn write_to_client(&mut self, data: &[u8]) {
        self.client.stdin.as_mut().unwrap().write_all(data).unwrap();
    }

    fn run_command(&mut self, command: &str, confirmation: &str) {
        self.write_to_client(command.as_bytes());
        let start = self.log_text.len();
        while !self.log_text[start..].contains(confirmation) {
            assert_ne!(self.log.read_line(&mut self.log_text).unwrap(), 0, "{}", self.log_text);
        }
    }

    fn check_upload(&mut self, expected: &[u8]) {
        self.write_to_client(expected);
        let mut received = Vec::new();
        while received.len() < expected.len() {
            self.server.transfer_stream();
            match self.server.stream.read_into(&mut [0; 1000]).unwrap() {
                Read::Data(data) => received.extend_from_slice(data),
                Read::Blocked => self.server.wait_until(|stream| Ok(stream.is_readable())).unwrap(),
                Read::End => panic!("the client closed after {} bytes", received.len()),
            }
        }
        assert!(received == expected);
    }

    fn check_download(&mut self, expected: &[u8]) -> io::Result<()> {
        self.server.transfer_stream();
        assert_eq!(self.server.stream.write(expected)?, expected.len());
        self.server.wait_until(Stream::flush)?;
        let mut received = vec![0; expected.len()];
        self.client.stdout.as_mut().unwrap().read_exact(&mut received).unwrap();
        assert!(received == expected);
        Ok(())
    }

    /// Exchanges `close_notify`, and returns the client's log.
    fn close_cleanly(mut self) -> String {
        self.server.wait_until(Stream::finish).unwrap();
        assert_eq!(self.server.read_to_end(100).unwrap(), b"");
        self.wait_for_exit()
    }

    fn wait_for_exit(mut self) -> String {
        self.log.read_to_string(&mut self.log_text).unwrap();
        self.client.wait().unwrap();
        self.log_text
    }
}

/// Forwards in short segments, so that records and their headers arrive in parts.
fn spawn_relay(source: &TcpStream, target: &TcpStream) {
    let [mut source, mut target] = [source, target].map(|socket| socket.try_clone().unwrap());
    target.set_nodelay(true).unwrap();
    thread::spawn(move || {
        let mut buffer = [0; 700];
        for segment_len in [3, 1, 40, 700].into_iter().cycle() {
            match source.read(&mut buffer[..segment_len]) {
                Ok(read_len @ 1..) if target.write_all(&buffer[..read_len]).is_ok() => {}
                _ => break,
            }
        }
    });
}

fn create_server_config(id: CipherSuite, confidentiality_limit: u64) -> Arc<ServerConfig> {
    let provider = aws_lc_rs::default_provider();
    let set_limit =
        |common: &CipherSuiteCommon| CipherSuiteCommon { confidentiality_limit, ..*common };
    let suite = match *provider.cipher_suites.iter().find(|suite| suite.suite() == id).unwrap() {
        SupportedCipherSuite::Tls12(suite) => {
            let suite = Tls12CipherSuite { common: set_limit(&suite.common), ..*suite };
            SupportedCipherSuite::Tls12(Box::leak(suite.into()))
        }
        SupportedCipherSuite::Tls13(suite) => {
            let suite = Tls13CipherSuite { common: set_limit(&suite.common), ..*suite };
            SupportedCipherSuite::Tls13(Box::leak(suite.into()))
        }
    };
    let provider = CryptoProvider { cipher_suites: vec![suite], ..provider };
    ServerConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[suite.version()])
        .unwrap()
        .with_no_client_auth()
        .with_cert_resolver(create_configs(&TLS13).1.cert_resolver.clone())
        .into()
}

#[test]
fn every_cipher_suite_carries_records_of_every_size() {
    // Digits, because `s_client` takes some letters as commands.
    let data = Vec::from_iter((b'0'..=b'6').cycle().take(40_000));
    for suite in TLS13_SUITES.into_iter().chain(TLS12_SUITES) {
        let mut connection = Connection::new(suite, u64::MAX);
        for data_len in [1, 100, 16_384, 16_385, 40_000] {
            connection.check_upload(&data[..data_len]);
            connection.check_download(&data[..data_len]).unwrap();
        }
        connection.close_cleanly();
    }
}

#[test]
fn key_update_is_answered_only_if_requested() {
    for suite in TLS13_SUITES {
        let mut connection = Connection::new(suite, u64::MAX);
        // `K` requests an update in return.
        for command in ["K\n", "k\n", "K\n"] {
            connection.run_command(command, "KEYUPDATE");
            connection.check_upload(b"123");
            connection.check_download(b"456").unwrap();
        }
        let log = connection.close_cleanly();
        let counts = [SENT_KEY_UPDATE, RECEIVED_KEY_UPDATE].map(|line| log.matches(line).count());
        assert_eq!(counts, [3, 2], "{log}");
    }
}

#[test]
fn tls13_key_is_updated_at_its_record_limit() {
    for suite in TLS13_SUITES {
        let mut connection = Connection::new(suite, 5);
        // A key encrypts 4 records and its KeyUpdate. One record of the first has the tickets.
        (0..20).for_each(|_| connection.check_download(b"123").unwrap());
        let log = connection.close_cleanly();
        assert_eq!(log.matches(RECEIVED_KEY_UPDATE).count(), 5, "{log}");
    }
}

#[test]
fn tls12_connection_has_no_record_limit() {
    let mut connection = Connection::new(TLS12_SUITES[0], 5);
    (0..20).for_each(|_| connection.check_download(b"123").unwrap());
    connection.close_cleanly();
}

#[test]
fn tls12_renegotiation_is_refused() {
    let mut connection = Connection::new(TLS12_SUITES[0], u64::MAX);
    connection.check_upload(b"123");
    connection.run_command("R\n", "RENEGOTIATING");
    // OpenSSL answers the refusal with a fatal alert.
    assert_eq!(connection.server.read_to_end(100).unwrap_err().kind(), ErrorKind::InvalidData);
    assert!(connection.wait_for_exit().contains("warning no_renegotiation"));
}
