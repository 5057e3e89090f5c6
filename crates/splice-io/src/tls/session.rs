//! The only user of rustls's unbuffered API, which rustls 0.24 replaces.

use std::io::{self, ErrorKind};

use rustls::{
    CommonState,
    client::UnbufferedClientConnection,
    server::UnbufferedServerConnection,
    unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus},
};

/// Evaluates `$body` for either side, whose connection types share no trait.
macro_rules! with_connection {
    ($session:expr, $connection:ident => $body:expr) => {
        match $session {
            Session::Client($connection) => $body,
            Session::Server($connection) => $body,
        }
    };
}

pub(super) enum Session {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

/// What to encrypt once all input is processed.
pub(super) enum Payload<'a> {
    None,
    Data(&'a [u8]),
    CloseNotify,
}

/// The inputs and outputs of one [`Session::process_records`] call.
pub(super) struct Exchange<'a> {
    pub(super) payload: Payload<'a>,
    /// Receives the ciphertext of `payload`.
    pub(super) ciphertext: &'a mut [u8],
    /// Receives handshake records and alerts. They precede `ciphertext` on the wire.
    pub(super) control_records: &'a mut Vec<u8>,
    pub(super) handle_plaintext: &'a mut dyn FnMut(&[u8]),
    pub(super) is_peer_closed: &'a mut bool,
}

/// The lengths that one [`Session::process_records`] call consumed and produced.
#[derive(Default)]
pub(super) struct Progress {
    pub(super) consumed_len: usize,
    pub(super) ciphertext_len: usize,
}

impl Session {
    pub(super) fn state(&self) -> &CommonState {
        with_connection!(self, connection => connection)
    }

    /// Processes every complete record of `input`, then encrypts the payload. The next call's
    /// `input` starts with the bytes that this one did not consume, as this one left them.
    pub(super) fn process_records(
        &mut self,
        input: &mut [u8],
        mut exchange: Exchange,
    ) -> io::Result<Progress> {
        let mut progress = Progress::default();
        loop {
            match self.run_step(input, &mut exchange, &mut progress) {
                Ok(true) => {}
                Ok(false) => return Ok(progress),
                Err(error) => {
                    // Collects the alert that explains the failure to the peer.
                    while self.state().wants_write()
                        && matches!(self.run_step(input, &mut exchange, &mut progress), Ok(true))
                    {
                    }
                    return Err(error);
                }
            }
        }
    }

    /// Returns whether another step is needed.
    fn run_step(
        &mut self,
        input: &mut [u8],
        exchange: &mut Exchange,
        progress: &mut Progress,
    ) -> io::Result<bool> {
        let input = &mut input[progress.consumed_len..];
        with_connection!(self, connection => {
            handle_status(connection.process_tls_records(input), exchange, progress)
        })
    }
}

fn handle_status<Side>(
    status: UnbufferedStatus<Side>,
    exchange: &mut Exchange,
    progress: &mut Progress,
) -> io::Result<bool> {
    progress.consumed_len += status.discard;
    match status.state.map_err(convert_error)? {
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record() {
                let record = record.map_err(convert_error)?;
                progress.consumed_len += record.discard;
                (exchange.handle_plaintext)(record.payload);
            }
        }
        ConnectionState::EncodeTlsData(record) => append_record(record, exchange.control_records)?,
        ConnectionState::TransmitTlsData(transmission) => transmission.done(),
        ConnectionState::PeerClosed => *exchange.is_peer_closed = true,
        ConnectionState::WriteTraffic(mut traffic) => {
            progress.ciphertext_len = match exchange.payload {
                Payload::None => Ok(0),
                Payload::Data(data) => traffic.encrypt(data, exchange.ciphertext),
                Payload::CloseNotify => traffic.queue_close_notify(exchange.ciphertext),
            }
            .map_err(convert_error)?;
            return Ok(false);
        }
        _ if matches!(exchange.payload, Payload::None) => return Ok(false),
        state => return Err(convert_error(format!("cannot write in TLS state {state:?}"))),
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

pub(super) fn convert_error(
    error: impl Into<Box<dyn std::error::Error + Send + Sync>>,
) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}
