//! Runs a handshake with rustls, and extracts its keys. This is the only user of rustls's
//! unbuffered API, which rustls 0.24 replaces.

use std::{
    fmt, io,
    sync::{Arc, OnceLock},
};

use rustls::{
    ClientConfig, CommonState, ConnectionTrafficSecrets, KeyLog, ProtocolVersion, ServerConfig,
    SupportedCipherSuite,
    client::UnbufferedClientConnection,
    pki_types::ServerName,
    server::UnbufferedServerConnection,
    unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus},
};
use zeroize::Zeroizing;

use super::{
    cipher::{Algorithm, CipherState, MAX_SECRET_LEN, Secrets, get_record_len},
    records::{MAX_MESSAGE_LEN, ProtocolState, RecordLayer, RecordLayerState},
    session::{Session, convert_error, read_ciphertext},
};
use crate::tcp::Tcp;

const READ_LEN: usize = 4096;

/// Evaluates `$body` for either side, whose connection types share no trait.
macro_rules! with_connection {
    ($side:expr, $connection:ident => $body:expr) => {
        match $side {
            Connection::Client($connection) => $body,
            Connection::Server($connection) => $body,
        }
    };
}

pub(crate) struct Handshake {
    connection: Connection,
    secret_log: Arc<SecretLog>,
    /// What rustls has not consumed. It keeps offsets into these bytes.
    input: Vec<u8>,
    /// The end in `input` of the last record that rustls may see. It gets one record at a time, so
    /// that it processes none that follows the handshake.
    record_end: usize,
}

enum Connection {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

type TrafficSecret = OnceLock<Zeroizing<[u8; MAX_SECRET_LEN]>>;

/// Receives one connection's TLS 1.3 traffic secrets, which rustls exposes in no other way.
#[derive(Default)]
struct SecretLog {
    client_secret: TrafficSecret,
    server_secret: TrafficSecret,
}

impl Handshake {
    pub(crate) fn accept(config: Arc<ServerConfig>) -> io::Result<Self> {
        let (mut config, secret_log) = (Arc::unwrap_or_clone(config), Arc::<SecretLog>::default());
        config.enable_secret_extraction = true;
        config.key_log = secret_log.clone();
        let connection = UnbufferedServerConnection::new(config.into()).map_err(convert_error)?;
        Ok(Self::new(Connection::Server(connection), secret_log))
    }

    pub(crate) fn connect(
        config: Arc<ClientConfig>,
        name: ServerName<'static>,
    ) -> io::Result<Self> {
        let (mut config, secret_log) = (Arc::unwrap_or_clone(config), Arc::<SecretLog>::default());
        config.enable_secret_extraction = true;
        config.key_log = secret_log.clone();
        let connection = UnbufferedClientConnection::new(config.into(), name);
        Ok(Self::new(Connection::Client(connection.map_err(convert_error)?), secret_log))
    }

    fn new(connection: Connection, secret_log: Arc<SecretLog>) -> Self {
        Self { connection, secret_log, input: Vec::new(), record_end: 0 }
    }

    /// Exchanges records as far as the socket allows. Returns whether the handshake is complete.
    pub(crate) fn exchange_records(&mut self, tcp: &mut Tcp) -> io::Result<bool> {
        loop {
            let result = self.process_input(&mut tcp.unsent_output);
            if matches!(result, Ok(true)) && self.can_delay_output() {
                tcp.send_with_next_write();
            }
            // Also after a failure, for the alert.
            let flush_result = tcp.flush();
            if result? {
                // Input may precede a write error, which the next flush repeats.
                return Ok(true);
            }
            flush_result?;
            if self.input.len() > MAX_MESSAGE_LEN {
                let message = format!("TLS handshake message exceeds {MAX_MESSAGE_LEN} bytes");
                return Err(convert_error(message));
            }
            let mut buffer = [0; READ_LEN];
            match read_ciphertext(tcp, &mut buffer)? {
                0 => return Ok(false),
                read_len => self.input.extend_from_slice(&buffer[..read_len]),
            }
        }
    }

    /// Converts a complete handshake, and decrypts the input that arrived behind it.
    pub(crate) fn into_session(self, tcp: &mut Tcp) -> io::Result<Session> {
        let certificates = self.get_state().peer_certificates().map(Box::from);
        let SecretLog { client_secret, server_secret } = &*self.secret_log;
        let (keys, suite, ticket_receiver, [own_secret, peer_secret]) = match self.connection {
            Connection::Client(client) => {
                let (keys, rest) =
                    client.dangerous_into_kernel_connection().map_err(convert_error)?;
                let suite = rest.negotiated_cipher_suite();
                (keys, suite, Some(Box::new(rest)), [client_secret, server_secret])
            }
            Connection::Server(server) => {
                let (keys, rest) =
                    server.dangerous_into_kernel_connection().map_err(convert_error)?;
                (keys, rest.negotiated_cipher_suite(), None, [server_secret, client_secret])
            }
        };
        let record_limit = match suite {
            SupportedCipherSuite::Tls12(suite) => suite.common.confidentiality_limit,
            SupportedCipherSuite::Tls13(suite) => suite.common.confidentiality_limit,
        };
        let is_tls13 = suite.tls13().is_some();
        let state = RecordLayerState {
            sealer: convert_keys(keys.tx, own_secret, is_tls13)?,
            opener: convert_keys(keys.rx, peer_secret, is_tls13)?,
            protocol: ProtocolState::new(ticket_receiver.is_some(), record_limit),
        };
        let records = RecordLayer::new(state, ticket_receiver);
        Ok(Session::new(records, certificates, self.input, tcp))
    }

    /// The last output of a TLS 1.3 server is only its tickets. If a request has arrived already,
    /// they can share a segment with the response.
    fn can_delay_output(&self) -> bool {
        matches!(self.connection, Connection::Server(_))
            && self.get_state().protocol_version() == Some(ProtocolVersion::TLSv1_3)
            && !self.input.is_empty()
    }

    fn get_state(&self) -> &CommonState {
        with_connection!(&self.connection, connection => connection)
    }

    /// Returns whether the handshake is complete.
    fn process_input(&mut self, output: &mut Vec<u8>) -> io::Result<bool> {
        loop {
            match self.run_step(output) {
                Ok(true) => {}
                Ok(false) if self.get_state().is_handshaking() => {
                    match self.input.get(self.record_end..).and_then(get_record_len) {
                        Some(record_len) => self.record_end += record_len,
                        None => return Ok(false),
                    }
                }
                Ok(false) if self.record_end == 0 => return Ok(true),
                Ok(false) => return Err(convert_error("TLS handshake ends within a record")),
                Err(error) => {
                    // Collects the alert that explains the failure to the peer.
                    while self.get_state().wants_write()
                        && matches!(self.run_step(output), Ok(true))
                    {}
                    return Err(error);
                }
            }
        }
    }

    /// Returns whether another step is needed before more input.
    fn run_step(&mut self, output: &mut Vec<u8>) -> io::Result<bool> {
        let input_len = self.record_end.min(self.input.len());
        let (consumed_len, result) = with_connection!(&mut self.connection, connection => {
            let UnbufferedStatus { discard, state } =
                connection.process_tls_records(&mut self.input[..input_len]);
            (discard, state.map_err(convert_error).and_then(|state| handle_state(state, output)))
        });
        self.input.drain(..consumed_len);
        self.record_end -= consumed_len;
        result
    }
}

impl KeyLog for SecretLog {
    fn log(&self, label: &str, _client_random: &[u8], secret: &[u8]) {
        let slot = match label {
            "CLIENT_TRAFFIC_SECRET_0" => &self.client_secret,
            "SERVER_TRAFFIC_SECRET_0" => &self.server_secret,
            _ => return,
        };
        slot.get_or_init(|| pad_with_zeros(secret).into());
    }
}

impl fmt::Debug for SecretLog {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SecretLog").finish_non_exhaustive()
    }
}

fn handle_state<Side>(state: ConnectionState<Side>, output: &mut Vec<u8>) -> io::Result<bool> {
    match state {
        ConnectionState::EncodeTlsData(record) => append_record(record, output)?,
        ConnectionState::TransmitTlsData(transmission) => transmission.done(),
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => return Ok(false),
        state => return Err(convert_error(format!("unexpected TLS handshake state {state:?}"))),
    }
    Ok(true)
}

fn append_record<Side>(mut record: EncodeTlsData<Side>, output: &mut Vec<u8>) -> io::Result<()> {
    if let Err(EncodeError::InsufficientSize(size)) = record.encode(&mut []) {
        let start = output.len();
        output.resize(start + size.required_size, 0);
        record.encode(&mut output[start..]).map_err(convert_error)?;
    }
    Ok(())
}

fn convert_keys(
    (sequence_number, keys): (u64, ConnectionTrafficSecrets),
    traffic_secret: &TrafficSecret,
    is_tls13: bool,
) -> io::Result<CipherState> {
    use ConnectionTrafficSecrets::*;
    let (algorithm, key, iv) = match keys {
        Aes128Gcm { key, iv } => (Algorithm::Aes128Gcm, key, iv),
        Aes256Gcm { key, iv } => (Algorithm::Aes256Gcm, key, iv),
        Chacha20Poly1305 { key, iv } => (Algorithm::ChaCha20Poly1305, key, iv),
        _ => return Err(convert_error("the TLS cipher is neither AES-GCM nor ChaCha20-Poly1305")),
    };
    let traffic_secret = traffic_secret.get().map_or([0; _], |secret| **secret);
    let secrets = Secrets { key: pad_with_zeros(key.as_ref()), traffic_secret };
    let iv = pad_with_zeros(iv.as_ref());
    let state = CipherState { algorithm, is_tls13, sequence_number, iv, secrets };
    // After a KeyUpdate within the last handshake record, the next update would repeat a key.
    if is_tls13 && state.derive_iv() != iv {
        return Err(convert_error("the TLS key does not belong to the first traffic secret"));
    }
    Ok(state)
}

fn pad_with_zeros<const N: usize>(bytes: &[u8]) -> [u8; N] {
    let mut array = [0; N];
    array[..bytes.len()].copy_from_slice(bytes);
    array
}
