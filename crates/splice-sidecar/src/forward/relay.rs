//! One stream's TCP connection to the server.

use std::{
    io::{self, ErrorKind},
    net::{Ipv4Addr, Shutdown},
    os::fd::AsFd,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use socket2::Socket;
use splice_http::RequestRewriter;
use splice_image::{ConnectionKey, ConnectionQueues, DetachedConnection};
use splice_io::socket::get_send_queue_len;
use splice_sdk::{Context, StreamId};

use super::{
    addresses::Client,
    connection::{Connection, ConnectionState},
    websocket::{OutputPosition, RESTART_CLOSE_FRAME},
};

const MAX_DISCARDED_BYTES: usize = 1 << 20;
/// A reset stops waiting for a server that takes no input for this long.
const RESET_TIMEOUT: Duration = Duration::from_secs(60);
/// No readiness event reports an empty send queue, so a waiting reset polls, with a backoff.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Dropping a relay that is not complete resets its connection.
///
/// Its encoding is part of an image, so a change needs a new `image::FORMAT_VERSION`.
#[derive(Serialize, Deserialize)]
pub(super) struct Relay {
    stream: StreamId,
    client: Client,
    connection: Connection,
    /// Client bytes that the server has not taken. The stream is paused while there are any.
    #[serde(with = "serde_bytes")]
    pending_input: Vec<u8>,
    /// The client's bytes pass through it. It has no output while `pending_input` is empty.
    rewriter: Option<Box<RequestRewriter>>,
    input_state: InputState,
    has_output_ended: bool,
    /// It has read the end of the output, which a crash may have caused. A further read repeats it.
    #[serde(skip)]
    is_end_unconfirmed: bool,
    /// A write has reported the server's reset, which follows the output that is still unread.
    has_server_reset: bool,
    /// A QUIC client has finished its input, which stays valid if the other direction fails.
    has_complete_upload: bool,
    /// The stream is gone, so the socket closes as soon as it has taken all input.
    is_output_abandoned: bool,
    /// Output without a recipient since the server last took input.
    discarded_bytes: usize,
    /// The server's progress with its input, once it has exceeded [`MAX_DISCARDED_BYTES`].
    #[serde(skip)]
    discarding_progress: Option<PendingReset>,
    pending_reset: Option<PendingReset>,
    output_position: OutputPosition,
    /// A Close frame follows the current frame, and ends the output.
    is_draining: bool,
}

/// The stream has failed. The server gets a reset once it has all input.
#[derive(Serialize, Deserialize)]
struct PendingReset {
    undelivered_bytes: usize,
    #[serde(skip, default = "Instant::now")]
    progress_time: Instant,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum InputState {
    Open,
    /// The client has half-closed. The server learns that after `pending_input`.
    Finishing,
    Ended,
}

impl Relay {
    /// The server gets `header` before the client's bytes.
    pub fn new(stream: StreamId, client: Client, header: Vec<u8>) -> Self {
        Self {
            stream,
            client,
            connection: Connection::default(),
            pending_input: header,
            rewriter: None,
            input_state: InputState::Open,
            has_output_ended: false,
            is_end_unconfirmed: false,
            has_server_reset: false,
            has_complete_upload: false,
            is_output_abandoned: false,
            discarded_bytes: 0,
            discarding_progress: None,
            pending_reset: None,
            output_position: OutputPosition::Other,
            is_draining: false,
        }
    }

    pub fn client(&self) -> Client {
        self.client
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    pub fn attach_socket(&mut self, socket: Socket) {
        self.connection.attach_socket(socket);
    }

    pub fn stream(&self) -> StreamId {
        self.stream
    }

    /// Records that the server answers an HTTP request, perhaps with a WebSocket.
    pub fn expect_http_response(&mut self) {
        self.output_position = OutputPosition::Head(Vec::new());
    }

    pub fn set_rewriter(&mut self, rewriter: Option<RequestRewriter>) {
        self.rewriter = rewriter.map(Box::new);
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
        self.connection.state() == ConnectionState::Connecting
            && self.connection.socket().is_some_and(|socket| socket.peer_addr().is_ok())
    }

    fn is_checked(&self) -> bool {
        use ConnectionState::{Closed, Open};
        matches!(self.connection.state(), Open(_) | Closed { .. })
    }

    pub fn is_complete(&self) -> bool {
        self.pending_reset.is_none()
            && self.input_state == InputState::Ended
            && (self.has_output_ended || self.is_output_abandoned)
    }

    /// Returns the number of bytes that the server's kernel has yet to receive, with 1 for a FIN.
    /// Closing the socket would put them out of a move's reach, and a reply would discard them.
    /// The socket has an event when the server acknowledges the FIN.
    pub fn count_undelivered_bytes(&self) -> usize {
        let Some(socket) = self.connection.socket() else { return 0 };
        match self.pending_input.len() + get_send_queue_len(socket.as_fd()).unwrap_or(0) {
            byte_count @ 1.. if socket.peer_addr().is_ok() => byte_count,
            _ => 0,
        }
    }

    /// Sets the timer `timer_key` if the relay has left discarded output unread, to let others run.
    pub fn schedule_discarding(&self, context: &mut Context, timer_key: u64) {
        if self.discarded_bytes > MAX_DISCARDED_BYTES {
            context.set_timer(timer_key, MIN_POLL_INTERVAL);
        }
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
        let is_checked = self.is_checked();
        let Some(reset) = &mut self.pending_reset else { return false };
        let socket = self.connection.socket();
        // A reset discards the send queue, but the server can still read what its kernel has.
        let queued_bytes = socket.and_then(|it| get_send_queue_len(it.as_fd()).ok()).unwrap_or(0);
        let undelivered_bytes = self.pending_input.len() + queued_bytes;
        if undelivered_bytes < reset.undelivered_bytes {
            *reset = PendingReset { undelivered_bytes, progress_time: context.now() };
        }
        let idle_duration = context.now() - reset.progress_time;
        let is_disconnected = is_checked && socket.is_none_or(|it| it.peer_addr().is_err());
        let is_due = undelivered_bytes == 0 || is_disconnected || idle_duration >= RESET_TIMEOUT;
        if !is_due {
            context.set_timer(timer_key, idle_duration.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL));
        }
        is_due
    }

    /// Records that the connection reached the child's listener.
    pub fn start_transfer(&mut self, context: &mut Context, buffer: &mut [u8]) -> io::Result<()> {
        self.connection.confirm_handshake()?;
        self.transfer_bytes(context, buffer)
    }

    /// Moves bytes in both directions until each is blocked.
    pub fn transfer_bytes(&mut self, context: &mut Context, buffer: &mut [u8]) -> io::Result<()> {
        if !self.is_checked() {
            let error = self.connection.socket().map_or(Ok(None), Socket::take_error)?;
            return error.map_or(Ok(()), Err);
        }
        self.read_output(context, buffer)?;
        self.flush_input(context)
    }

    pub fn write_input(&mut self, context: &mut Context, data: &[u8]) -> io::Result<()> {
        let Some(rewriter) = &mut self.rewriter else { return self.queue_input(context, data) };
        rewriter.push_input(data);
        self.queue_rewritten_input(context)
    }

    /// Takes the rewriter's output only as fast as the server does, because it may expand the input.
    fn queue_rewritten_input(&mut self, context: &mut Context) -> io::Result<()> {
        while let Some(rewriter) = &mut self.rewriter {
            if !self.pending_input.is_empty() {
                context.pause_reading(self.stream);
                break;
            }
            let data = rewriter.poll_output()?;
            self.rewriter.take_if(|rewriter| rewriter.is_complete());
            if data.is_empty() {
                break;
            }
            self.queue_input(context, &data)?;
        }
        Ok(())
    }

    fn queue_input(&mut self, context: &mut Context, mut data: &[u8]) -> io::Result<()> {
        if self.is_checked() && self.pending_input.is_empty() {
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
        if self.is_checked() { self.flush_input(context) } else { Ok(()) }
    }

    fn flush_input(&mut self, context: &mut Context) -> io::Result<()> {
        if !self.pending_input.is_empty() {
            let input = std::mem::take(&mut self.pending_input);
            self.pending_input = self.write_to_server(context, &input)?.to_vec();
            self.queue_rewritten_input(context)?;
            if !self.pending_input.is_empty() {
                return Ok(());
            }
            context.resume_reading(self.stream);
        }
        if self.input_state == InputState::Finishing {
            self.end_input();
        }
        self.close_if_complete(context)
    }

    fn end_input(&mut self) {
        // This fails only after a reset, which the next read reports.
        let _ = self.connection.socket().map(|socket| socket.shutdown(Shutdown::Write));
        self.input_state = InputState::Ended;
    }

    /// Returns the bytes that the socket did not take.
    fn write_to_server<'a>(
        &mut self,
        context: &mut Context,
        mut data: &'a [u8],
    ) -> io::Result<&'a [u8]> {
        while !data.is_empty() && self.input_state != InputState::Ended {
            match self.connection.write(data) {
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
        if self.discarded_bytes > MAX_DISCARDED_BYTES {
            self.extend_discarding(context.now())?;
        }
        while !self.has_output_ended
            && self.discarded_bytes <= MAX_DISCARDED_BYTES
            && context.backlog_bytes(self.stream) == 0
        {
            match self.connection.read(buffer) {
                Ok(0) if self.has_server_reset => return Err(ErrorKind::ConnectionReset.into()),
                Ok(0) => {
                    self.is_end_unconfirmed = true;
                    break;
                }
                Ok(byte_count) => self.send_output(context, &buffer[..byte_count]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    pub fn has_output_ended(&self) -> bool {
        self.has_output_ended
    }

    pub fn is_end_unconfirmed(&self) -> bool {
        self.is_end_unconfirmed
    }

    /// `has_crashed` must be from after the read that has found the end.
    pub fn confirm_output_end(
        &mut self,
        context: &mut Context,
        has_crashed: bool,
    ) -> io::Result<()> {
        if !std::mem::take(&mut self.is_end_unconfirmed) {
            return Ok(());
        }
        if has_crashed {
            return Err(io::Error::other("the server has crashed"));
        }
        self.has_output_ended = true;
        context.finish(self.stream);
        self.close_if_complete(context)
    }

    /// Output that the stream discards builds no backlog, so it needs a limit of its own.
    fn send_output(&mut self, context: &mut Context, data: &[u8]) {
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
    }

    /// A server that answers each record may write much more before it has received all input.
    fn extend_discarding(&mut self, now: Instant) -> io::Result<()> {
        let undelivered_bytes = self.count_undelivered_bytes();
        let progress = self.discarding_progress.take();
        let progress = (progress.filter(|it| it.undelivered_bytes == undelivered_bytes))
            .unwrap_or(PendingReset { undelivered_bytes, progress_time: now });
        if undelivered_bytes == 0 || now - progress.progress_time >= RESET_TIMEOUT {
            return Err(io::Error::other(
                "the server keeps writing to a stream that takes no output",
            ));
        }
        (self.discarded_bytes, self.discarding_progress) = (0, Some(progress));
        Ok(())
    }

    fn close_if_complete(&self, context: &mut Context) -> io::Result<()> {
        if self.is_complete() {
            self.connection.socket().map_or(Ok(()), |socket| socket.set_linger(None))?;
            context.close(self.stream);
        }
        Ok(())
    }
}

/// The steps of a move.
impl Relay {
    /// Returns whether only an event of its socket or its stream could give it work.
    pub fn is_idle(&self) -> bool {
        matches!(self.connection.state(), ConnectionState::Open(_))
            && !self.connection.has_pending_output()
            && self.pending_input.is_empty()
            && self.pending_reset.is_none()
            && self.input_state == InputState::Open
    }

    /// Returns the key of an open connection. One that is still connecting starts anew later.
    pub fn settle_handshake(&mut self) -> Option<ConnectionKey> {
        if self.connection.confirm_handshake().is_err() {
            self.connection.detach_socket(ConnectionState::Unconnected, &[]);
        }
        let ConnectionState::Open(key) = self.connection.state() else { return None };
        Some(key)
    }

    pub fn detach_connection(&mut self, connection: DetachedConnection) {
        match connection {
            DetachedConnection::Unaccepted { input, .. } => {
                self.connection.detach_socket(ConnectionState::Unconnected, &[]);
                self.repeat_input(input, self.input_state == InputState::Ended);
            }
            DetachedConnection::Closed { output, is_reset, .. } => {
                self.connection.detach_socket(ConnectionState::Closed { is_reset }, &output);
            }
        }
    }

    pub fn create_placeholder(socket: Socket) -> Self {
        let client = Client::Local(Ipv4Addr::LOCALHOST.into());
        let mut relay = Self::new(StreamId(0), client, Vec::new());
        relay.attach_socket(socket);
        relay
    }

    /// Continues `relay` on this one's socket. The input that the server had in its queue is written
    /// now, so that the server finds it there when it resumes.
    pub fn replace_placeholder(
        &mut self,
        mut relay: Self,
        queues: Option<ConnectionQueues>,
    ) -> io::Result<()> {
        relay.attach_socket(self.connection.take_socket().ok_or(ErrorKind::NotConnected)?);
        *self = relay;
        let Some(ConnectionQueues { mut input, is_input_finished, output, .. }) = queues else {
            return Ok(());
        };
        self.connection.append_output(&output);
        // The rest, or an error, is left to the first transfer.
        while let Ok(byte_count @ 1..) = self.connection.write(&input) {
            input.drain(..byte_count);
        }
        self.repeat_input(input, is_input_finished);
        if is_input_finished && self.pending_input.is_empty() {
            self.end_input();
        }
        Ok(())
    }

    fn repeat_input(&mut self, input: Vec<u8>, is_finished: bool) {
        self.pending_input.splice(..0, input);
        if is_finished {
            self.input_state = InputState::Finishing;
        }
    }
}
