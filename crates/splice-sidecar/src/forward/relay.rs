//! One stream's TCP connection to the server.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr},
    os::fd::{AsFd, BorrowedFd},
    time::{Duration, Instant},
};

use mio::net::TcpStream;
use rustix::io::Errno;
use socket2::{Domain, SockRef, Socket, Type};
use splice_io::socket::get_send_queue_len;
use splice_sdk::{Context, StreamId};

use super::{
    source::SourceSelector,
    websocket::{OutputPosition, RESTART_CLOSE_FRAME},
};

const MAX_DISCARDED_BYTES: usize = 1 << 20;
/// A reset stops waiting for a server that takes no input for this long.
const RESET_TIMEOUT: Duration = Duration::from_secs(60);
/// No readiness event reports an empty send queue, so a waiting reset polls, with a backoff.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Dropping a relay that is not complete resets its connection.
pub(super) struct Relay {
    stream: StreamId,
    socket: TcpStream,
    /// No byte crosses in either direction until the listener has been checked.
    is_checked: bool,
    /// Client bytes that the server has not taken. The stream is paused while there are any.
    pending_input: Vec<u8>,
    input_state: InputState,
    has_output_ended: bool,
    /// A write has reported the server's reset, which follows the output that is still unread.
    has_server_reset: bool,
    /// A QUIC client has finished its input, which stays valid if the other direction fails.
    has_complete_upload: bool,
    /// The stream is gone, so the socket closes as soon as it has taken all input.
    is_output_abandoned: bool,
    /// Output without a recipient since the server last took input.
    discarded_bytes: usize,
    pending_reset: Option<PendingReset>,
    output_position: OutputPosition,
    /// A Close frame follows the current frame, and ends the output.
    is_draining: bool,
}

/// The stream has failed. The server gets a reset once it has all input.
struct PendingReset {
    undelivered_bytes: usize,
    progress_time: Instant,
}

#[derive(PartialEq)]
enum InputState {
    Open,
    /// The client has half-closed. The server learns that after `pending_input`.
    Finishing,
    Ended,
}

impl Relay {
    /// Starts to connect. The server gets `header` before the client's bytes.
    pub fn connect(
        stream: StreamId,
        address: SocketAddr,
        source: Option<&SourceSelector>,
        header: &[u8],
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        source.map_or(Ok(()), |source| source.bind_socket(&socket))?;
        if let Err(error) = socket.connect(&address.into())
            && Errno::from_io_error(&error) != Some(Errno::INPROGRESS)
        {
            return Err(error);
        }
        let socket = TcpStream::from_std(socket.into());
        socket.set_nodelay(true)?;
        SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
        Ok(Self {
            stream,
            socket,
            is_checked: false,
            pending_input: header.to_vec(),
            input_state: InputState::Open,
            has_output_ended: false,
            has_server_reset: false,
            has_complete_upload: false,
            is_output_abandoned: false,
            discarded_bytes: 0,
            pending_reset: None,
            output_position: OutputPosition::Other,
            is_draining: false,
        })
    }

    pub fn stream(&self) -> StreamId {
        self.stream
    }

    /// Records that the server answers an HTTP request, perhaps with a WebSocket.
    pub fn expect_http_response(&mut self) {
        self.output_position = OutputPosition::Head(Vec::new());
    }

    /// Closes a WebSocket with status 1012. Returns false for other streams, and on a second call.
    pub fn start_drain(&mut self, context: &mut Context) -> bool {
        let is_started =
            self.output_position.is_websocket() && !std::mem::replace(&mut self.is_draining, true);
        if is_started {
            self.close_if_drained(context);
        }
        is_started
    }

    fn close_if_drained(&self, context: &mut Context) {
        if self.is_draining && self.output_position.is_between_frames() {
            context.send(self.stream, RESTART_CLOSE_FRAME);
            context.finish(self.stream);
        }
    }

    pub fn is_awaiting_check(&self) -> bool {
        !self.is_checked && self.socket.peer_addr().is_ok()
    }

    pub fn is_complete(&self) -> bool {
        self.pending_reset.is_none()
            && self.input_state == InputState::Ended
            && (self.has_output_ended || self.is_output_abandoned)
    }

    pub fn has_complete_upload(&self) -> bool {
        self.has_complete_upload
    }

    /// Acts like a TCP client that writes the remaining input and then closes its socket.
    pub fn abandon_output(&mut self, context: &mut Context, buffer: &mut [u8]) -> io::Result<()> {
        self.is_output_abandoned = true;
        self.transfer_bytes(context, buffer)
    }

    /// Writes the remaining input, after which [`Self::poll_reset`] allows the reset.
    pub fn start_reset(&mut self, context: &mut Context, buffer: &mut [u8]) -> io::Result<()> {
        self.pending_reset =
            Some(PendingReset { undelivered_bytes: usize::MAX, progress_time: context.now() });
        self.transfer_bytes(context, buffer)
    }

    /// Returns whether a pending reset is due. While it has to wait, this sets the timer `timer_key`.
    pub fn poll_reset(&mut self, context: &mut Context, timer_key: u64) -> bool {
        let Some(reset) = &mut self.pending_reset else { return false };
        // A reset discards the send queue, but the server can still read what its kernel has.
        let queued_bytes = get_send_queue_len(self.socket.as_fd()).unwrap_or(0);
        let undelivered_bytes = self.pending_input.len() + queued_bytes;
        if undelivered_bytes < reset.undelivered_bytes {
            *reset = PendingReset { undelivered_bytes, progress_time: context.now() };
        }
        let idle_duration = context.now() - reset.progress_time;
        let is_disconnected = self.is_checked && self.socket.peer_addr().is_err();
        let is_due = undelivered_bytes == 0 || is_disconnected || idle_duration >= RESET_TIMEOUT;
        if !is_due {
            context.set_timer(timer_key, idle_duration.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL));
        }
        is_due
    }

    /// Records that the connection reached the child's listener.
    pub fn start_transfer(&mut self, context: &mut Context, buffer: &mut [u8]) -> io::Result<()> {
        self.is_checked = true;
        self.transfer_bytes(context, buffer)
    }

    /// Moves bytes in both directions until each is blocked.
    pub fn transfer_bytes(&mut self, context: &mut Context, buffer: &mut [u8]) -> io::Result<()> {
        if !self.is_checked {
            return self.socket.take_error()?.map_or(Ok(()), Err);
        }
        self.read_output(context, buffer)?;
        self.flush_input(context)
    }

    pub fn write_input(&mut self, context: &mut Context, mut data: &[u8]) -> io::Result<()> {
        if self.is_checked && self.pending_input.is_empty() {
            data = self.write_to_server(context, data)?;
        }
        if !data.is_empty() {
            self.pending_input.extend_from_slice(data);
            context.pause_reading(self.stream);
        }
        Ok(())
    }

    pub fn finish_input(&mut self, context: &mut Context) -> io::Result<()> {
        self.input_state = InputState::Finishing;
        self.has_complete_upload =
            context.stream_info(self.stream).is_some_and(|info| info.connection.is_some());
        if self.is_checked { self.flush_input(context) } else { Ok(()) }
    }

    fn flush_input(&mut self, context: &mut Context) -> io::Result<()> {
        if !self.pending_input.is_empty() {
            let input = std::mem::take(&mut self.pending_input);
            self.pending_input = self.write_to_server(context, &input)?.to_vec();
            if !self.pending_input.is_empty() {
                return Ok(());
            }
            context.resume_reading(self.stream);
        }
        if self.input_state == InputState::Finishing {
            // This fails only after a reset, which the next read reports.
            let _ = self.socket.shutdown(Shutdown::Write);
            self.input_state = InputState::Ended;
        }
        self.close_if_complete(context)
    }

    /// Returns the bytes that the socket did not take.
    fn write_to_server<'a>(
        &mut self,
        context: &mut Context,
        mut data: &'a [u8],
    ) -> io::Result<&'a [u8]> {
        while !data.is_empty() && self.input_state != InputState::Ended {
            match self.socket.write(data) {
                Ok(byte_count) => (data, self.discarded_bytes) = (&data[byte_count..], 0),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(data),
                // The server had closed cleanly. A reset would discard the rest of its output.
                Err(error) if error.kind() == ErrorKind::BrokenPipe => {
                    self.input_state = InputState::Ended;
                    self.close_if_complete(context)?;
                }
                Err(error)
                    if error.kind() == ErrorKind::ConnectionReset && !self.has_output_ended =>
                {
                    (self.input_state, self.has_server_reset) = (InputState::Ended, true);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(&[])
    }

    /// Reads only while the stream has no backlog, so a slow client blocks the server's writes.
    fn read_output(&mut self, context: &mut Context, buffer: &mut [u8]) -> io::Result<()> {
        while !self.has_output_ended && context.backlog_bytes(self.stream) == 0 {
            match self.socket.read(buffer) {
                Ok(0) if self.has_server_reset => return Err(ErrorKind::ConnectionReset.into()),
                Ok(0) => {
                    self.has_output_ended = true;
                    context.finish(self.stream);
                }
                Ok(byte_count) => self.send_output(context, &buffer[..byte_count])?,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Output that the stream discards builds no backlog, so it needs a limit of its own.
    fn send_output(&mut self, context: &mut Context, data: &[u8]) -> io::Result<()> {
        let previous_offsets = context.offsets(self.stream);
        if let sent_bytes @ 1.. = self.output_position.consume_bytes(data, self.is_draining) {
            context.send(self.stream, &data[..sent_bytes]);
            self.close_if_drained(context);
        }
        if context.offsets(self.stream) == previous_offsets
            && context.backlog_bytes(self.stream) == 0
        {
            self.discarded_bytes += data.len();
        }
        if self.discarded_bytes > MAX_DISCARDED_BYTES {
            return Err(io::Error::other(
                "the server keeps writing to a stream that takes no output",
            ));
        }
        Ok(())
    }

    fn close_if_complete(&self, context: &mut Context) -> io::Result<()> {
        if self.is_complete() {
            SockRef::from(&self.socket).set_linger(None)?;
            context.close(self.stream);
        }
        Ok(())
    }
}

impl AsFd for Relay {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
