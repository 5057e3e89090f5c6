//! The socket to the service, with its buffers. In namespaces it is a TCP connection.

use std::{
    io::{self, ErrorKind, Write},
    net::Shutdown,
    os::fd::{AsFd, AsRawFd, OwnedFd},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BytesMut};
use rustc_hash::FxHashMap;
use rustix::{
    buffer::spare_capacity,
    event::{PollFd, PollFlags, poll},
    io::Errno,
};
use socket2::Socket;
use splice_image::{ConnectionKey, ConnectionQueues, DetachedConnection, RelayedSocket};
use splice_io::socket::get_send_queue_len;

use super::{
    frame::{Event, Frame},
    hello::Hello,
};
use crate::image::Relays;

const CLOSED_MESSAGE: &str = "the service closed its socket";
/// With this much unwritten output, the service is behind and its input should pause.
const CONGESTION_BYTES: usize = 64 << 10;
const READ_BYTES: usize = 64 << 10;
/// An empty buffer keeps at most this capacity, so that a snapshot's memory is freed.
const RETAINED_CAPACITY_BYTES: usize = 1 << 20;

/// The connection's key, the unapplied input and the unwritten output.
type Buffers<'a> = (ConnectionKey, &'a [u8], &'a [u8]);

pub(super) struct Channel {
    /// `None` on the target of an image, until that is staged.
    socket: Option<Socket>,
    connection_key: Option<ConnectionKey>,
    /// Between reads, it holds one incomplete frame, or the frames behind a checkpoint.
    input: Vec<u8>,
    output: BytesMut,
    /// The image engine owns the socket, or the restored child does not run yet.
    pub is_suspended: bool,
    /// A pause has found that the child had closed its end.
    is_closed: bool,
    placeholders: FxHashMap<ConnectionKey, OwnedFd>,
}

/// A channel that waits for the socket of an image.
impl Default for Channel {
    fn default() -> Self {
        let (socket, connection_key, input, output, placeholders) = Default::default();
        Self {
            socket,
            connection_key,
            input,
            output,
            is_suspended: true,
            is_closed: false,
            placeholders,
        }
    }
}

impl Channel {
    pub fn new(socket: Socket) -> Result<Self> {
        socket.set_nonblocking(true)?;
        let addresses = socket.peer_addr()?.as_socket().zip(socket.local_addr()?.as_socket());
        let connection_key = addresses.map(|(program, relay)| ConnectionKey::new(program, relay));
        if connection_key.is_some() {
            socket.set_tcp_nodelay(true)?;
        }
        Ok(Self { socket: Some(socket), connection_key, is_suspended: false, ..Self::default() })
    }

    pub fn get_socket(&self) -> io::Result<&Socket> {
        Ok(self.socket.as_ref().ok_or(ErrorKind::NotConnected)?)
    }

    pub fn get_connection_key(&self) -> Option<ConnectionKey> {
        self.connection_key
    }

    /// Returns the snapshot of [`Relays::restore_relays`].
    pub fn copy_buffers(&self) -> Result<Buffers<'_>> {
        let key = self.connection_key.filter(|_| !self.is_closed).context(CLOSED_MESSAGE)?;
        Ok((key, &self.input, &self.output))
    }

    /// Tells an exiting child that all its frames have been read.
    pub fn finish_output(&self) {
        let _ = self.get_socket().and_then(|socket| socket.shutdown(Shutdown::Write));
    }

    pub fn push_event(&mut self, event: Event, id: u64, payload: &[u8]) {
        event.encode(id, payload, &mut self.output);
    }

    pub fn push_encoded_events(&mut self, frames: &[u8]) {
        self.output.extend_from_slice(frames);
    }

    pub fn backlog_bytes(&self) -> usize {
        self.output.len()
    }

    /// Returns whether a child without namespaces has read every event.
    pub fn is_output_read(&self) -> bool {
        let queue_len = self.get_socket().and_then(|it| get_send_queue_len(it.as_fd()));
        self.output.is_empty() && queue_len.is_ok_and(|it| it == 0)
    }

    pub fn is_congested(&self) -> bool {
        self.output.len() >= CONGESTION_BYTES
    }

    /// Writes as much output as the socket takes.
    pub fn write_output(&mut self) -> Result<()> {
        while !self.output.is_empty() && !self.is_suspended {
            match self.get_socket()?.write(&self.output) {
                Ok(byte_count) => self.output.advance(byte_count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error).context("cannot write to the service"),
            }
        }
        if self.output.is_empty() && self.output.try_reclaim(RETAINED_CAPACITY_BYTES + 1) {
            self.output = BytesMut::new();
        }
        Ok(())
    }

    /// Writes all output, and blocks for at most `timeout`.
    pub fn flush_output(&mut self, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        loop {
            self.write_output()?;
            let remaining = deadline.saturating_duration_since(Instant::now());
            if self.output.is_empty() || remaining.is_zero() {
                return Ok(());
            }
            poll(
                &mut [PollFd::new(self.get_socket()?, PollFlags::OUT)],
                Some(&remaining.try_into()?),
            )?;
        }
    }

    /// Reads only the bytes that are queued now, so a fast writer cannot starve the event loop.
    /// Later bytes cause another readiness event.
    pub fn read_input(&mut self) -> Result<()> {
        if self.is_suspended {
            return Ok(());
        }
        ensure!(!self.is_closed, CLOSED_MESSAGE);
        self.input.reserve(READ_BYTES);
        if self.read_socket()? {
            self.input.reserve(rustix::io::ioctl_fionread(self.get_socket()?)? as usize + 1);
            self.read_socket()?;
        }
        Ok(())
    }

    /// Returns whether the input has no spare capacity left, so that the socket may have more.
    fn read_socket(&mut self) -> Result<bool> {
        let socket = self.socket.as_ref().context(CLOSED_MESSAGE)?;
        match rustix::io::read(socket, spare_capacity(&mut self.input)) {
            Ok(0) | Err(Errno::CONNRESET) => bail!(CLOSED_MESSAGE),
            Ok(_) | Err(Errno::AGAIN) => Ok(self.input.len() == self.input.capacity()),
            Err(error) => Err(error).context("cannot read from the service"),
        }
    }

    /// Passes each complete frame to `handle_frame`, until that returns `false`.
    pub fn consume_frames(
        &mut self,
        mut handle_frame: impl FnMut(Frame<'_>) -> Result<bool>,
    ) -> Result<()> {
        let mut rest = &self.input[..];
        while let Some(frame) = Frame::decode(&mut rest)?
            && handle_frame(frame)?
        {}
        self.input.drain(..self.input.len() - rest.len());
        if self.input.is_empty() {
            self.input.shrink_to(RETAINED_CAPACITY_BYTES);
        }
        Ok(())
    }

    /// Returns whether `consume_frames` has left a frame, or an error, for its next call.
    pub fn has_frame(&self) -> bool {
        !self.is_suspended && !matches!(Frame::decode(&mut &self.input[..]), Ok(None))
    }

    pub fn read_hello(&mut self) -> Result<Option<Hello>> {
        let mut hello = None;
        self.read_input()?;
        self.consume_frames(|frame| {
            hello = Some(Hello::decode(frame)?);
            Ok(true)
        })?;
        Ok(hello)
    }
}

impl Relays for Channel {
    fn suspend_relays(&mut self) -> Vec<RelayedSocket> {
        self.is_suspended = true;
        let connection = self.connection_key.zip(self.socket.as_ref());
        Vec::from_iter(
            connection.map(|(key, socket)| RelayedSocket { key, fd: socket.as_raw_fd() }),
        )
    }

    fn detach_connections(&mut self, connections: Vec<DetachedConnection>) {
        for connection in connections {
            if let DetachedConnection::Closed { key, output, .. } = connection
                && Some(key) == self.connection_key
            {
                self.input.extend(output);
                self.is_closed = true;
            }
        }
    }

    fn add_placeholder(
        &mut self,
        _: &mut splice_sdk::Context,
        key: ConnectionKey,
        socket: OwnedFd,
    ) -> io::Result<()> {
        self.placeholders.insert(key, socket);
        Ok(())
    }

    fn remove_placeholder(&mut self, key: ConnectionKey) {
        self.placeholders.remove(&key);
    }

    fn restore_relays(&mut self, snapshot: &[u8], queues: Vec<ConnectionQueues>) -> Result<()> {
        let (key, input, output): Buffers<'_> = postcard::from_bytes(snapshot)?;
        let socket =
            self.placeholders.remove(&key).context("the image lacks the service's socket")?;
        *self = Self { is_suspended: true, ..Self::new(socket.into())? };
        self.input.extend(input);
        if let Some(queues) = queues.into_iter().find(|queues| queues.key == key) {
            self.input.extend(queues.output);
            self.output.extend(queues.input);
        }
        self.output.extend(output);
        Ok(())
    }
}
