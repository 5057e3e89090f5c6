//! One stream's TCP connection to the server.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr},
    os::fd::{AsFd, BorrowedFd},
    time::Duration,
};

use mio::net::TcpStream;
use socket2::SockRef;
use splice_sdk::{Context, StreamId};

const MAX_DISCARDED_BYTES: usize = 1 << 20;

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
    /// A QUIC client has finished its input, which stays valid if the other direction fails.
    has_complete_upload: bool,
    /// The stream is gone, so the socket closes as soon as it has taken all input.
    is_output_abandoned: bool,
    discarded_bytes: usize,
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
    pub fn connect(stream: StreamId, address: SocketAddr, header: &[u8]) -> io::Result<Self> {
        let socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
        Ok(Self {
            stream,
            socket,
            is_checked: false,
            pending_input: header.to_vec(),
            input_state: InputState::Open,
            has_output_ended: false,
            has_complete_upload: false,
            is_output_abandoned: false,
            discarded_bytes: 0,
        })
    }

    pub fn stream(&self) -> StreamId {
        self.stream
    }

    pub fn is_awaiting_check(&self) -> bool {
        !self.is_checked && self.socket.peer_addr().is_ok()
    }

    pub fn is_complete(&self) -> bool {
        self.input_state == InputState::Ended && (self.has_output_ended || self.is_output_abandoned)
    }

    pub fn has_complete_upload(&self) -> bool {
        self.has_complete_upload
    }

    /// Acts like a TCP client that writes the remaining input and then closes its socket.
    pub fn abandon_output(&mut self, context: &mut Context, buffer: &mut [u8]) -> io::Result<()> {
        self.is_output_abandoned = true;
        self.transfer_bytes(context, buffer)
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
                Ok(byte_count) => data = &data[byte_count..],
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(data),
                // The server had closed cleanly. A reset would discard the rest of its output.
                Err(error) if error.kind() == ErrorKind::BrokenPipe => {
                    self.input_state = InputState::Ended;
                    self.close_if_complete(context)?;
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
        context.send(self.stream, data);
        if context.offsets(self.stream) == previous_offsets
            && context.backlog_bytes(self.stream) == 0
        {
            self.discarded_bytes += data.len();
        }
        if self.discarded_bytes > MAX_DISCARDED_BYTES {
            return Err(io::Error::other(
                "the server keeps writing to a QUIC stream that takes no output",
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
