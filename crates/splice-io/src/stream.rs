//! The public stream type.

use std::{
    fmt,
    io::{self, ErrorKind, IoSlice},
    mem,
    net::Shutdown,
    os::fd::{AsFd, AsRawFd},
    sync::Arc,
    time::Duration,
};

use mio::{
    Interest, Registry, Token,
    event::{Event, Source},
    net::TcpStream,
};
use rustls::{
    ClientConfig, ServerConfig,
    pki_types::{CertificateDer, ServerName},
};
use serde::{Deserialize, Serialize};
use socket2::SockRef;

use crate::{
    failure::Failure,
    prefetch::prefetch_value,
    ring::{Ring, RingSocket},
    syscalls,
    tcp::Tcp,
    tls::{Handshake, Session, SessionState},
};

const READ_BUFFER_LEN: usize = 256 * 1024;

/// The outcome of a read.
#[derive(Debug, PartialEq, Eq)]
pub enum Read<'a> {
    /// At least one byte of plaintext.
    Data(&'a [u8]),
    /// Nothing is available until the next readiness event, or the limit was zero.
    Blocked,
    /// The peer ended its output cleanly: FIN, or `close_notify` on TLS. Later reads repeat it.
    End,
}

/// Space for the result of [`Stream::read`], shared by all streams of an event loop.
pub struct ReadBuffer(Box<[u8]>);

impl ReadBuffer {
    pub fn new() -> Self {
        Self(vec![0; READ_BUFFER_LEN].into())
    }
}

impl AsMut<[u8]> for ReadBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

impl Default for ReadBuffer {
    fn default() -> Self {
        Self::new()
    }
}

/// Everything but the socket that a [`Stream`] needs to continue in another process.
///
/// It holds the TLS keys. Its serialized form is positional, and other versions read it.
#[derive(Clone, Serialize, Deserialize)]
pub struct StreamState {
    session: Option<SessionState>,
    #[serde(with = "serde_bytes")]
    unread_input: Vec<u8>,
    #[serde(with = "serde_bytes")]
    unsent_output: Vec<u8>,
    output_state: OutputState,
    failure: Option<Failure>,
}

enum Encryption {
    None,
    Handshaking(Box<Handshake>),
    Established(Box<Session>),
    /// The keys of a complete handshake were unusable.
    Failed,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum OutputState {
    Open,
    /// The FIN waits for buffered ciphertext.
    Finishing,
    Finished,
}

/// A non-blocking TCP or TLS connection.
///
/// Register it once, for `READABLE | WRITABLE`, and for `PRIORITY` if the peer may send TCP urgent
/// data. On each event:
///
/// 1. Call [`handle_event`](Self::handle_event).
/// 2. Call [`handshake`](Self::handshake) until it has returned `true`, and then continue at once:
///    data may have arrived with the handshake.
/// 3. Call [`flush`](Self::flush) or [`write`](Self::write).
/// 4. Call [`read`](Self::read) until it returns [`Read::Blocked`]. A caller that stops earlier,
///    for lack of credit, gets no new event and resumes by itself.
///
/// Every error is final: later calls fail with the same kind. Reads first return the input that
/// arrived before the failure.
pub struct Stream {
    tcp: Tcp,
    encryption: Encryption,
    output_state: OutputState,
    /// The kernel reports a reset once, and a clean end to later reads.
    failure: Option<ErrorKind>,
}

impl Stream {
    /// Wraps an unencrypted connection.
    pub fn plain(socket: TcpStream) -> Self {
        Self::new(socket, Encryption::None)
    }

    /// Wraps the server side of a TLS connection.
    pub fn accept_tls(socket: TcpStream, config: Arc<ServerConfig>) -> io::Result<Self> {
        Ok(Self::new(socket, Encryption::Handshaking(Handshake::accept(config)?.into())))
    }

    /// Wraps the client side of a TLS connection. `socket` may still be connecting.
    pub fn connect_tls(
        socket: TcpStream,
        config: Arc<ClientConfig>,
        server_name: ServerName<'static>,
    ) -> io::Result<Self> {
        let handshake = Handshake::connect(config, server_name)?;
        Ok(Self::new(socket, Encryption::Handshaking(handshake.into())))
    }

    /// Continues an exported stream on a duplicate of its socket. It makes no system call and
    /// encrypts nothing, and the stream counts as readable and writable.
    pub fn import_state(socket: TcpStream, state: StreamState) -> io::Result<Self> {
        let session = state.session.map(Session::import_state).transpose()?.map(Box::new);
        let mut stream =
            Self::new(socket, session.map_or(Encryption::None, Encryption::Established));
        stream.tcp.unread_input = state.unread_input;
        stream.tcp.unsent_output = state.unsent_output;
        (stream.output_state, stream.failure) = (state.output_state, state.failure.map(Into::into));
        Ok(stream)
    }

    /// Copies the state, or returns `None` during the TLS handshake.
    ///
    /// Afterwards only one of this stream and its imported copies may be used, even for reading.
    /// Otherwise two records could be encrypted with the same nonce.
    pub fn export_state(&self) -> Option<StreamState> {
        let session = match &self.encryption {
            Encryption::None => None,
            Encryption::Established(session) => Some(session.export_state()),
            Encryption::Handshaking(_) | Encryption::Failed => return None,
        };
        let [unread_input, unsent_output] = self.tcp.copy_buffers();
        let (output_state, failure) = (self.output_state, self.get_failure().map(Into::into));
        Some(StreamState { session, unread_input, unsent_output, output_state, failure })
    }

    /// Lets the stream use `ring` for small messages. Later calls do nothing.
    ///
    /// The stream must be registered as `token` with the ring's poller. A write may then be queued
    /// until [`Ring::submit_writes`] or the poller's next wait, and [`Self::flush`] counts it as
    /// sent. If the socket does not accept it, a writable event follows.
    #[inline]
    pub fn attach_ring(&mut self, ring: &Ring, token: Token) {
        let Tcp { ring: membership, socket, .. } = &mut self.tcp;
        membership.get_or_insert_with(|| RingSocket::new(ring, socket.as_raw_fd(), token));
    }

    /// Starts loading the memory that a read or write needs, besides the stream itself.
    #[inline]
    pub fn prefetch_state(&self) {
        self.get_session().into_iter().for_each(prefetch_value);
        self.tcp.ring.iter().for_each(RingSocket::prefetch_slot);
    }

    /// Records that the ring has received input.
    #[inline]
    pub fn mark_readable(&mut self) {
        self.tcp.is_readable = true;
    }

    /// Records the readiness that `event` reports.
    pub fn handle_event(&mut self, event: &Event) {
        self.tcp.handle_event(event);
    }

    /// Advances the TCP and TLS handshakes, and returns whether both are complete.
    /// An accepted plain stream needs no call.
    pub fn handshake(&mut self) -> io::Result<bool> {
        self.run_operation(|tcp, encryption| match encryption {
            Encryption::None => match (tcp.socket.peer_addr(), tcp.socket.take_error()?) {
                (_, Some(error)) => Err(error),
                (peer_address, None) => Ok(peer_address.is_ok()),
            },
            Encryption::Handshaking(handshake) => {
                let is_complete = handshake.exchange_records(tcp)?;
                if is_complete
                    && let Encryption::Handshaking(handshake) =
                        mem::replace(encryption, Encryption::Failed)
                {
                    *encryption = Encryption::Established(handshake.into_session(tcp)?.into());
                }
                Ok(is_complete)
            }
            Encryption::Established(_) | Encryption::Failed => tcp.flush().map(|_| true),
        })
    }

    /// Reads at most `limit` bytes. A TLS stream retains about one record beyond them.
    ///
    /// A FIN without `close_notify` on a TLS stream fails with [`ErrorKind::UnexpectedEof`].
    pub fn read<'a>(&mut self, buffer: &'a mut ReadBuffer, limit: usize) -> io::Result<Read<'a>> {
        self.read_into(&mut buffer.0[..limit.min(READ_BUFFER_LEN)])
    }

    /// Reads like [`read`](Self::read), into the start of `buffer`.
    pub fn read_into<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<Read<'a>> {
        let has_space = !buffer.is_empty();
        self.tcp.is_readable |= self.failure.is_some();
        let result = match &mut self.encryption {
            Encryption::None => self.tcp.read(buffer),
            Encryption::Established(session) => session.read(&mut self.tcp, buffer),
            Encryption::Handshaking(_) | Encryption::Failed => {
                return if self.handshake()? { self.read_into(buffer) } else { Ok(Read::Blocked) };
            }
        };
        match (result, self.failure) {
            (result, None) => result.inspect_err(|error| self.failure = Some(error.kind())),
            (Ok(Read::Data(data)), _) => Ok(Read::Data(data)),
            (Ok(Read::Blocked), _) if !has_space && self.has_unread_input() => Ok(Read::Blocked),
            (_, Some(kind)) => Err(kind.into()),
        }
    }

    /// Writes a prefix of `data` and returns its length. A short count means that the socket is
    /// full, and a writable event will follow.
    ///
    /// A TLS stream may retain the ciphertext of up to [`crate::MAX_TLS_WRITE_LEN`] accepted bytes.
    pub fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(data)])
    }

    /// Writes like [`write`](Self::write), from up to 1,024 slices. They share TLS records.
    pub fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        if self.output_state != OutputState::Open {
            return Err(io::Error::new(ErrorKind::BrokenPipe, "write after finish"));
        }
        self.run_operation(|tcp, encryption| match encryption {
            Encryption::None => tcp.write(slices),
            Encryption::Established(session) => session.write(tcp, slices),
            Encryption::Handshaking(_) | Encryption::Failed => Ok(0),
        })
    }

    /// Writes all of the short `data`. What the socket does not accept waits for [`Self::flush`].
    pub fn write_or_retain(&mut self, data: &[u8]) -> io::Result<()> {
        let rest = &data[self.write(data)?..];
        match &mut self.encryption {
            Encryption::None => self.tcp.unsent_output.extend(rest),
            Encryption::Established(session) => session.queue_data(&mut self.tcp, rest),
            _ => {
                return Err(io::Error::new(
                    ErrorKind::InvalidData,
                    "write during the TLS handshake",
                ));
            }
        }
        Ok(())
    }

    /// Sends retained ciphertext and a pending FIN. Returns whether the kernel has all output.
    pub fn flush(&mut self) -> io::Result<bool> {
        let is_flushed = self.run_operation(|tcp, _| tcp.flush())?;
        if is_flushed && self.output_state == OutputState::Finishing {
            self.output_state = OutputState::Finished;
            self.run_operation(|tcp, _| {
                SockRef::from(&tcp.socket).set_linger(None)?;
                tcp.socket.shutdown(Shutdown::Write)
            })?;
        }
        Ok(is_flushed)
    }

    /// Ends the output cleanly, with `close_notify` and FIN. Reading continues. Idempotent;
    /// returns what [`flush`](Self::flush) does.
    ///
    /// Input that reaches a closed socket makes the kernel discard undelivered output. So drop the
    /// stream only after [`Read::End`], or once [`Self::get_unacknowledged_len`] returns zero.
    pub fn finish(&mut self) -> io::Result<bool> {
        if self.output_state == OutputState::Open {
            self.output_state = OutputState::Finishing;
            self.tcp.start_closing();
            self.run_operation(|tcp, encryption| match encryption {
                Encryption::None => Ok(()),
                Encryption::Established(session) => session.queue_close_notify(tcp),
                _ => Err(io::Error::new(ErrorKind::InvalidData, "finish during the TLS handshake")),
            })?;
        }
        self.flush()
    }

    /// Closes the connection with a TCP reset and no `close_notify`.
    pub fn reset(self) {
        // Setting this option fails only on an invalid descriptor.
        let _ = SockRef::from(&self.tcp.socket).set_linger(Some(Duration::ZERO));
    }

    /// Fails if the connection was reset or timed out. It detects that without reading, for a
    /// caller that gets an error event while it has no credit.
    pub fn check_error(&mut self) -> io::Result<()> {
        self.run_operation(|tcp, _| tcp.socket.take_error()?.map_or(tcp.check_ring_error(), Err))
    }

    /// Returns whether a read may yield something other than [`Read::Blocked`].
    pub fn is_readable(&self) -> bool {
        self.tcp.is_readable
            || self.failure.is_some()
            || self.get_session().is_some_and(Session::has_input)
    }

    /// Returns whether a write may accept bytes.
    pub fn is_writable(&self) -> bool {
        self.tcp.is_writable
    }

    /// Returns the length of the ciphertext that waits for [`flush`](Self::flush).
    pub fn buffered_output_len(&self) -> usize {
        self.tcp.unsent_output.len() + self.tcp.ring.as_ref().map_or(0, RingSocket::get_unsent_len)
    }

    /// Returns the length of the output, here or in the kernel, that the peer has not acknowledged.
    pub fn get_unacknowledged_len(&self) -> io::Result<usize> {
        Ok(self.buffered_output_len() + syscalls::get_send_queue_len(self.tcp.socket.as_fd())?)
    }

    /// Returns the underlying socket, for its addresses and options.
    pub fn socket(&self) -> &TcpStream {
        &self.tcp.socket
    }

    pub fn is_encrypted(&self) -> bool {
        !matches!(self.encryption, Encryption::None)
    }

    /// Returns the peer's certificate chain, leaf first, once the handshake has authenticated it.
    /// An imported stream has none.
    pub fn peer_certificates(&self) -> Option<&[CertificateDer<'static>]> {
        self.get_session()?.peer_certificates.as_deref()
    }

    fn new(socket: TcpStream, encryption: Encryption) -> Self {
        Self { tcp: Tcp::new(socket), encryption, output_state: OutputState::Open, failure: None }
    }

    fn get_failure(&self) -> Option<ErrorKind> {
        self.failure.or_else(|| Some(self.tcp.check_ring_error().err()?.kind()))
    }

    fn get_session(&self) -> Option<&Session> {
        match &self.encryption {
            Encryption::Established(session) => Some(session),
            _ => None,
        }
    }

    fn has_unread_input(&self) -> bool {
        self.get_session().is_some_and(Session::has_input) || self.tcp.has_unread_input()
    }

    fn run_operation<T>(
        &mut self,
        operation: impl FnOnce(&mut Tcp, &mut Encryption) -> io::Result<T>,
    ) -> io::Result<T> {
        if let Some(kind) = self.failure {
            return Err(kind.into());
        }
        operation(&mut self.tcp, &mut self.encryption)
            .inspect_err(|error| self.failure = Some(error.kind()))
    }
}

impl fmt::Debug for Stream {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Stream").field("socket", &self.tcp.socket).finish_non_exhaustive()
    }
}

impl Source for Stream {
    fn register(&mut self, registry: &Registry, token: Token, kinds: Interest) -> io::Result<()> {
        self.tcp.socket.register(registry, token, kinds)
    }

    fn reregister(&mut self, registry: &Registry, token: Token, kinds: Interest) -> io::Result<()> {
        self.tcp.socket.reregister(registry, token, kinds)
    }

    /// Also detaches the stream from its ring, so that it can move to another thread.
    fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        if self.tcp.ring.is_some() {
            [self.tcp.unread_input, self.tcp.unsent_output] = self.tcp.copy_buffers();
            self.failure = self.get_failure();
            (self.tcp.ring, self.tcp.is_readable) = (None, true);
        }
        self.tcp.socket.deregister(registry)
    }
}
