//! An established TLS connection over a [`Tcp`] socket. Records pass through per-thread scratch
//! space, and a connection allocates only for what remains: a partial record or unread plaintext.

use std::{
    cell::RefCell,
    io::{self, ErrorKind, IoSlice},
    mem,
};

use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use super::{
    cipher::{MAX_FRAGMENT_LEN, RECORD_OVERHEAD, get_record_len},
    records::{MAX_RECORD_LEN, RecordLayer, RecordLayerState},
};
use crate::{
    Read,
    failure::Failure,
    tcp::{Tcp, remove_prefix},
};

/// The most plaintext that is encrypted for one write system call.
pub const MAX_TLS_WRITE_LEN: usize = 15 * MAX_FRAGMENT_LEN;

const MIN_READ_LEN: usize = 512;
const SCRATCH_LEN: usize = 256 * 1024;

thread_local! {
    static SCRATCH: RefCell<Box<[u8]>> = RefCell::new(vec![0; SCRATCH_LEN].into());
}

pub(crate) struct Session {
    records: RecordLayer,
    partial_record: Vec<u8>,
    /// Decrypted bytes beyond the limit of the last read.
    unread_plaintext: Vec<u8>,
    /// Why the input failed. It is reported after the plaintext that preceded it.
    input_error: Option<io::Error>,
    pub(crate) peer_certificates: Option<Box<[CertificateDer<'static>]>>,
}

/// Everything that a [`Session`] needs to continue.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SessionState {
    records: RecordLayerState,
    #[serde(with = "serde_bytes")]
    partial_record: Vec<u8>,
    #[serde(with = "serde_bytes")]
    unread_plaintext: Vec<u8>,
    input_failure: Option<Failure>,
}

impl Session {
    /// Starts with the `input` that followed the handshake.
    pub(super) fn new(
        records: RecordLayer,
        peer_certificates: Option<Box<[CertificateDer<'static>]>>,
        mut input: Vec<u8>,
        tcp: &mut Tcp,
    ) -> Self {
        let (partial_record, unread_plaintext, input_error) = Default::default();
        let mut session =
            Self { records, partial_record, unread_plaintext, input_error, peer_certificates };
        session.decrypt_input(tcp, &mut input, &mut []);
        session
    }

    pub(crate) fn import_state(state: SessionState) -> io::Result<Self> {
        if state.partial_record.len() > MAX_RECORD_LEN {
            return Err(convert_error(format!("partial_record exceeds {MAX_RECORD_LEN} bytes")));
        }
        Ok(Self {
            records: RecordLayer::new(state.records, None),
            partial_record: state.partial_record,
            unread_plaintext: state.unread_plaintext,
            input_error: state.input_failure.map(|failure| ErrorKind::from(failure).into()),
            peer_certificates: None,
        })
    }

    pub(crate) fn export_state(&self) -> SessionState {
        SessionState {
            records: self.records.export_state(),
            partial_record: self.partial_record.clone(),
            unread_plaintext: self.unread_plaintext.clone(),
            input_failure: self.input_error.as_ref().map(|error| error.kind().into()),
        }
    }

    pub(crate) fn has_input(&self) -> bool {
        !self.unread_plaintext.is_empty()
            || self.records.is_peer_closed()
            || self.input_error.is_some()
    }

    pub(crate) fn read<'a>(&mut self, tcp: &mut Tcp, buffer: &'a mut [u8]) -> io::Result<Read<'a>> {
        let mut read_len = self.unread_plaintext.len().min(buffer.len());
        if read_len > 0 {
            buffer[..read_len].copy_from_slice(&self.unread_plaintext[..read_len]);
            remove_prefix(&mut self.unread_plaintext, read_len);
        }
        while read_len == 0 && !buffer.is_empty() && tcp.is_readable && !self.has_input() {
            read_len =
                SCRATCH.with_borrow_mut(|scratch| self.receive_records(tcp, scratch, buffer))?;
        }
        if !tcp.is_readable {
            self.records.reset_control_count();
        }
        if read_len > 0 {
            return Ok(Read::Data(&buffer[..read_len]));
        }
        match &mut self.input_error {
            _ if !self.unread_plaintext.is_empty() => Ok(Read::Blocked),
            Some(error) => Err(mem::replace(error, error.kind().into())),
            None if self.records.is_peer_closed() => Ok(Read::End),
            None => Ok(Read::Blocked),
        }
    }

    pub(crate) fn write(&mut self, tcp: &mut Tcp, slices: &[IoSlice]) -> io::Result<usize> {
        self.check_input_error()?;
        let total_len = slices.iter().map(|slice| slice.len()).sum();
        let mut plaintext = Plaintext { current: &[], following: slices, remaining_len: total_len };
        while plaintext.remaining_len > 0 && tcp.flush()? && tcp.is_writable {
            SCRATCH.with_borrow_mut(|scratch| self.send_records(tcp, scratch, &mut plaintext))?;
        }
        Ok(total_len - plaintext.remaining_len)
    }

    /// Appends the records of `data` to the unsent output.
    pub(crate) fn queue_data(&mut self, tcp: &mut Tcp, data: &[u8]) {
        for chunk in data.chunks(MAX_FRAGMENT_LEN) {
            let mut plaintext =
                Plaintext { current: chunk, following: &[], remaining_len: chunk.len() };
            SCRATCH.with_borrow_mut(|scratch| {
                let len = self.records.seal_data(scratch, |buffer| plaintext.copy_prefix(buffer));
                tcp.unsent_output.extend(&scratch[..len]);
            });
        }
    }

    pub(crate) fn queue_close_notify(&mut self, tcp: &mut Tcp) -> io::Result<()> {
        self.check_input_error()?;
        self.records.queue_close_notify(&mut tcp.unsent_output);
        Ok(())
    }

    fn check_input_error(&self) -> io::Result<()> {
        self.input_error.as_ref().map_or(Ok(()), |error| Err(error.kind().into()))
    }

    /// Reads once, about as much as fills `output` or completes the partial record. Returns the
    /// length of the plaintext in `output`.
    fn receive_records(
        &mut self,
        tcp: &mut Tcp,
        scratch: &mut [u8],
        output: &mut [u8],
    ) -> io::Result<usize> {
        let start = self.partial_record.len();
        let end = (output.len() + output.len().div_ceil(MAX_FRAGMENT_LEN) * RECORD_OVERHEAD)
            .max(get_record_len(&self.partial_record).unwrap_or(0))
            .clamp(start + MIN_READ_LEN, SCRATCH_LEN);
        let read_len = read_ciphertext(tcp, &mut scratch[start..end])?;
        if read_len == 0 {
            return Ok(0);
        }
        if start > 0 {
            scratch[..start].copy_from_slice(&mem::take(&mut self.partial_record));
        }
        Ok(self.decrypt_input(tcp, &mut scratch[..start + read_len], output))
    }

    /// Returns the length of the plaintext in `output`, and retains the excess.
    fn decrypt_input(&mut self, tcp: &mut Tcp, input: &mut [u8], output: &mut [u8]) -> usize {
        let (mut output_len, unsent_len) = (0, tcp.unsent_output.len());
        let result = self.records.open_records(input, &mut tcp.unsent_output, |data| {
            let (head, excess) = data.split_at(data.len().min(output.len() - output_len));
            output[output_len..][..head.len()].copy_from_slice(head);
            output_len += head.len();
            self.unread_plaintext.extend_from_slice(excess);
        });
        match result {
            Ok(remainder) => self.partial_record = remainder.to_vec(),
            Err(error) => self.input_error = Some(convert_error(error)),
        }
        if tcp.unsent_output.len() > unsent_len {
            // Sends the alert. The next flush repeats a write error.
            let _ = tcp.flush();
        }
        output_len
    }

    /// Encrypts up to [`MAX_TLS_WRITE_LEN`] bytes and writes once.
    fn send_records(
        &mut self,
        tcp: &mut Tcp,
        scratch: &mut [u8],
        plaintext: &mut Plaintext,
    ) -> io::Result<()> {
        let mut ciphertext_len = 0;
        for _ in 0..plaintext.remaining_len.min(MAX_TLS_WRITE_LEN).div_ceil(MAX_FRAGMENT_LEN) {
            ciphertext_len += self
                .records
                .seal_data(&mut scratch[ciphertext_len..], |buffer| plaintext.copy_prefix(buffer));
        }
        tcp.write_or_retain(&scratch[..ciphertext_len])
    }
}

/// The part of a list of slices that is not encrypted yet.
struct Plaintext<'a> {
    current: &'a [u8],
    following: &'a [IoSlice<'a>],
    remaining_len: usize,
}

impl Plaintext<'_> {
    /// Moves as many bytes as fit to `buffer`, and returns their count.
    fn copy_prefix(&mut self, buffer: &mut [u8]) -> usize {
        let (prefix_len, mut offset) = (self.remaining_len.min(buffer.len()), 0);
        while offset < prefix_len {
            if self.current.is_empty() {
                (self.current, self.following) = (&self.following[0], &self.following[1..]);
            }
            let part;
            (part, self.current) =
                self.current.split_at(self.current.len().min(prefix_len - offset));
            buffer[offset..][..part.len()].copy_from_slice(part);
            offset += part.len();
        }
        self.remaining_len -= prefix_len;
        prefix_len
    }
}

/// Reads once. Returns 0 if no input is available.
pub(super) fn read_ciphertext(tcp: &mut Tcp, buffer: &mut [u8]) -> io::Result<usize> {
    match tcp.read(buffer)? {
        Read::Data(data) => Ok(data.len()),
        Read::Blocked => Ok(0),
        Read::End => {
            let message = "peer closed the connection without TLS close_notify";
            Err(io::Error::new(ErrorKind::UnexpectedEof, message))
        }
    }
}

pub(super) fn convert_error(
    error: impl Into<Box<dyn std::error::Error + Send + Sync>>,
) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}
