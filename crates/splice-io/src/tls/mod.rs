//! TLS over a [`Tcp`] socket. Records pass through per-thread scratch space, and a connection
//! allocates only for what remains: a partial record, unread plaintext or unsent ciphertext.

mod session;

use std::{
    cell::RefCell,
    io::{self, ErrorKind, IoSlice},
    sync::Arc,
};

use rustls::{
    ClientConfig, CommonState, ServerConfig,
    client::UnbufferedClientConnection,
    pki_types::ServerName,
    server::{Acceptor, UnbufferedServerConnection},
};
use session::{Exchange, Payload, Session, convert_error};

use crate::{Read, tcp::Tcp};

/// The most plaintext that is encrypted for one write system call.
pub const MAX_TLS_WRITE_LEN: usize = 15 * MAX_FRAGMENT_LEN;

const MAX_FRAGMENT_LEN: usize = 16 * 1024;
const RECORD_HEADER_LEN: usize = 5;
/// Upper bound on a record's header, explicit nonce and tag.
const RECORD_OVERHEAD: usize = 32;
const MIN_READ_LEN: usize = 512;
const HANDSHAKE_READ_LEN: usize = 4096;
/// Limit on unprocessed input, which only a fragmented handshake message can approach.
const MAX_RETAINED_INPUT_LEN: usize = 32 * 1024;
const SCRATCH_LEN: usize = 256 * 1024;

struct Scratch {
    ciphertext: Box<[u8]>,
    /// Joins small slices into one record.
    fragment: Vec<u8>,
}

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::new(Scratch {
        ciphertext: vec![0; SCRATCH_LEN].into(),
        fragment: Vec::with_capacity(MAX_FRAGMENT_LEN),
    });
}

pub(crate) struct Tls {
    session: Session,
    /// Input that the session has not consumed. It holds no complete unprocessed record.
    partial_input: Vec<u8>,
    /// Decrypted bytes beyond the limit of the last read.
    unread_plaintext: Vec<u8>,
    unsent_ciphertext: Vec<u8>,
    is_peer_closed: bool,
    /// Why the input failed. It is reported after the plaintext that preceded it.
    input_error: Option<io::Error>,
    /// Parses the ClientHello, because an unbuffered server does not expose the server name.
    hello_parser: Option<Box<Acceptor>>,
    server_name: Option<Box<str>>,
}

impl Tls {
    pub(crate) fn accept(config: Arc<ServerConfig>) -> io::Result<Self> {
        let connection = UnbufferedServerConnection::new(config).map_err(convert_error)?;
        Ok(Self { hello_parser: Some(Box::default()), ..Self::new(Session::Server(connection)) })
    }

    pub(crate) fn connect(
        config: Arc<ClientConfig>,
        name: ServerName<'static>,
    ) -> io::Result<Self> {
        let connection = UnbufferedClientConnection::new(config, name).map_err(convert_error)?;
        Ok(Self::new(Session::Client(connection)))
    }

    fn new(session: Session) -> Self {
        Self {
            session,
            partial_input: Vec::new(),
            unread_plaintext: Vec::new(),
            unsent_ciphertext: Vec::new(),
            is_peer_closed: false,
            input_error: None,
            hello_parser: None,
            server_name: None,
        }
    }

    pub(crate) fn state(&self) -> &CommonState {
        self.session.state()
    }

    pub(crate) fn server_name(&self) -> Option<&str> {
        self.server_name.as_deref()
    }

    pub(crate) fn has_input(&self) -> bool {
        !self.unread_plaintext.is_empty() || self.is_peer_closed || self.input_error.is_some()
    }

    pub(crate) fn buffered_output_len(&self) -> usize {
        self.unsent_ciphertext.len()
    }

    pub(crate) fn handshake(&mut self, tcp: &mut Tcp) -> io::Result<bool> {
        self.encrypt(Payload::None, &mut [])?;
        self.flush(tcp)?;
        while self.state().is_handshaking() && tcp.is_readable {
            self.receive_records(tcp, HANDSHAKE_READ_LEN, &mut [])?;
            if self.state().is_handshaking() {
                self.check_input()?;
            }
        }
        Ok(!self.state().is_handshaking())
    }

    pub(crate) fn read<'a>(&mut self, tcp: &mut Tcp, buffer: &'a mut [u8]) -> io::Result<Read<'a>> {
        let mut read_len = self.unread_plaintext.len().min(buffer.len());
        if read_len > 0 {
            buffer[..read_len].copy_from_slice(&self.unread_plaintext[..read_len]);
            remove_prefix(&mut self.unread_plaintext, read_len);
        }
        while read_len == 0 && !buffer.is_empty() && tcp.is_readable && !self.has_input() {
            let overhead = buffer.len().div_ceil(MAX_FRAGMENT_LEN) * RECORD_OVERHEAD;
            read_len = self.receive_records(tcp, buffer.len() + overhead, buffer)?;
        }
        if read_len == 0 && self.unread_plaintext.is_empty() {
            self.check_input()?;
        }
        Ok(match read_len {
            0 if self.is_peer_closed && self.unread_plaintext.is_empty() => Read::End,
            0 => Read::Blocked,
            _ => Read::Data(&buffer[..read_len]),
        })
    }

    pub(crate) fn write(&mut self, tcp: &mut Tcp, slices: &[IoSlice]) -> io::Result<usize> {
        let total_len = slices.iter().map(|slice| slice.len()).sum();
        let mut fragments = Fragments { current: &[], remaining: slices };
        let mut accepted_len = 0;
        while self.flush(tcp)?
            && accepted_len < total_len
            && tcp.is_writable
            && !self.state().is_handshaking()
        {
            accepted_len += SCRATCH
                .with_borrow_mut(|scratch| self.send_records(tcp, &mut fragments, scratch))?;
        }
        Ok(accepted_len)
    }

    pub(crate) fn flush(&mut self, tcp: &mut Tcp) -> io::Result<bool> {
        if !self.unsent_ciphertext.is_empty() {
            let written_len = tcp.write(&[IoSlice::new(&self.unsent_ciphertext)])?;
            remove_prefix(&mut self.unsent_ciphertext, written_len);
        }
        Ok(self.unsent_ciphertext.is_empty())
    }

    pub(crate) fn queue_close_notify(&mut self) -> io::Result<()> {
        let mut record = [0; 4 * RECORD_OVERHEAD];
        let record_len = self.encrypt(Payload::CloseNotify, &mut record)?;
        self.unsent_ciphertext.extend_from_slice(&record[..record_len]);
        Ok(())
    }

    fn check_input(&mut self) -> io::Result<()> {
        let Some(error) = &mut self.input_error else { return Ok(()) };
        Err(std::mem::replace(error, error.kind().into()))
    }

    /// Reads once, up to `target_len` bytes of input or the end of the partial record. Returns
    /// the length of the plaintext placed in `output`, and retains the excess.
    fn receive_records(
        &mut self,
        tcp: &mut Tcp,
        target_len: usize,
        output: &mut [u8],
    ) -> io::Result<usize> {
        let start = self.partial_input.len();
        let end = target_len.max(get_record_len(&self.partial_input)).max(start + MIN_READ_LEN);
        let result = SCRATCH.with_borrow_mut(|scratch| {
            let input = &mut scratch.ciphertext[..end.min(SCRATCH_LEN)];
            let received = match tcp.read(&mut input[start..])? {
                Read::Data(received) => received,
                Read::Blocked => return Ok(0),
                Read::End => {
                    let message = "peer closed the connection without TLS close_notify";
                    return Err(io::Error::new(ErrorKind::UnexpectedEof, message));
                }
            };
            self.parse_server_name(received);
            let input_len = start + received.len();
            input[..start].copy_from_slice(&self.partial_input);
            Ok(self.decrypt(&mut input[..input_len], output))
        });
        // Also after a failure, for the alert. The next flush repeats a write error.
        let _ = self.flush(tcp);
        result
    }

    fn decrypt(&mut self, input: &mut [u8], output: &mut [u8]) -> usize {
        let mut output_len = 0;
        let exchange = Exchange {
            payload: Payload::None,
            ciphertext: &mut [],
            control_records: &mut self.unsent_ciphertext,
            handle_plaintext: &mut |plaintext| {
                let (head, excess) =
                    plaintext.split_at(plaintext.len().min(output.len() - output_len));
                output[output_len..][..head.len()].copy_from_slice(head);
                output_len += head.len();
                self.unread_plaintext.extend_from_slice(excess);
            },
            is_peer_closed: &mut self.is_peer_closed,
        };
        let consumed_len = match self.session.process_records(input, exchange) {
            Ok(progress) => progress.consumed_len,
            Err(error) => {
                self.input_error = Some(error);
                return output_len;
            }
        };
        let remainder = if self.is_peer_closed { &[] } else { &input[consumed_len..] };
        if remainder.len() > MAX_RETAINED_INPUT_LEN {
            let message = format!("TLS handshake message exceeds {MAX_RETAINED_INPUT_LEN} bytes");
            self.input_error = Some(convert_error(message));
        }
        self.partial_input = remainder.to_vec();
        output_len
    }

    /// Returns the length of the records that it wrote to `ciphertext`.
    fn encrypt(&mut self, payload: Payload, ciphertext: &mut [u8]) -> io::Result<usize> {
        if let Some(error) = &self.input_error {
            return Err(error.kind().into());
        }
        let exchange = Exchange {
            payload,
            ciphertext,
            control_records: &mut self.unsent_ciphertext,
            handle_plaintext: &mut |plaintext| self.unread_plaintext.extend_from_slice(plaintext),
            is_peer_closed: &mut self.is_peer_closed,
        };
        let progress = self.session.process_records(&mut self.partial_input, exchange)?;
        remove_prefix(&mut self.partial_input, progress.consumed_len);
        Ok(progress.ciphertext_len)
    }

    /// Encrypts up to [`MAX_TLS_WRITE_LEN`] bytes and writes once. Returns the plaintext length.
    /// `unsent_ciphertext` is empty on entry.
    fn send_records(
        &mut self,
        tcp: &mut Tcp,
        fragments: &mut Fragments,
        scratch: &mut Scratch,
    ) -> io::Result<usize> {
        let (mut plaintext_len, mut ciphertext_len) = (0, 0);
        while plaintext_len < MAX_TLS_WRITE_LEN
            && let Some(fragment) = fragments.take_fragment(&mut scratch.fragment)
        {
            let output = &mut scratch.ciphertext[ciphertext_len..];
            let record_len = self.encrypt(Payload::Data(fragment), output)?;
            // A key update that the session emitted first must also be sent first.
            let control_records = std::mem::take(&mut self.unsent_ciphertext);
            if !control_records.is_empty() {
                output.copy_within(..record_len, control_records.len());
                output[..control_records.len()].copy_from_slice(&control_records);
            }
            plaintext_len += fragment.len();
            ciphertext_len += control_records.len() + record_len;
        }
        let ciphertext = &scratch.ciphertext[..ciphertext_len];
        let written_len = tcp.write(&[IoSlice::new(ciphertext)])?;
        self.unsent_ciphertext.extend_from_slice(&ciphertext[written_len..]);
        Ok(plaintext_len)
    }

    /// Feeds `received` to the ClientHello parser. The session reports malformed input.
    fn parse_server_name(&mut self, mut received: &[u8]) {
        while !received.is_empty()
            && let Some(mut parser) = self.hello_parser.take()
            && parser.read_tls(&mut received).is_ok_and(|read_len| read_len > 0)
        {
            match parser.accept() {
                Ok(Some(hello)) => {
                    self.server_name = hello.client_hello().server_name().map(Box::from);
                }
                Ok(None) => self.hello_parser = Some(parser),
                Err(_) => {}
            }
        }
    }
}

/// Cuts a list of slices into the plaintext fragments of full records.
struct Fragments<'a> {
    current: &'a [u8],
    remaining: &'a [IoSlice<'a>],
}

impl<'a> Fragments<'a> {
    /// Returns the next fragment, copied into `joined` only if it spans slices.
    fn take_fragment<'b>(&mut self, joined: &'b mut Vec<u8>) -> Option<&'b [u8]>
    where
        'a: 'b,
    {
        let first_part = self.take_part(MAX_FRAGMENT_LEN)?;
        if first_part.len() == MAX_FRAGMENT_LEN || self.remaining.is_empty() {
            return Some(first_part);
        }
        first_part.clone_into(joined);
        while let Some(part) = self.take_part(MAX_FRAGMENT_LEN - joined.len()) {
            joined.extend_from_slice(part);
        }
        Some(joined)
    }

    fn take_part(&mut self, max_len: usize) -> Option<&'a [u8]> {
        while self.current.is_empty() {
            self.current = self.remaining.split_off_first()?;
        }
        self.current.split_off(..max_len.min(self.current.len())).filter(|part| !part.is_empty())
    }
}

/// Returns the length of the record that starts `input`, or 0 if its header is incomplete.
fn get_record_len(input: &[u8]) -> usize {
    match input.first_chunk::<RECORD_HEADER_LEN>() {
        Some(&[.., high, low]) => RECORD_HEADER_LEN + usize::from(u16::from_be_bytes([high, low])),
        None => 0,
    }
}

/// Removes `prefix_len` bytes from `buffer`, and frees its allocation if none remain.
fn remove_prefix(buffer: &mut Vec<u8>, prefix_len: usize) {
    if prefix_len == buffer.len() {
        *buffer = Vec::new();
    } else {
        buffer.drain(..prefix_len);
    }
}
