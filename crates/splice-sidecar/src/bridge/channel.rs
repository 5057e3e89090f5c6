//! The Unix socket to the service, with its buffers.

use std::{
    fs::{File, Permissions},
    io::{ErrorKind, Write},
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd},
        unix::{
            fs::PermissionsExt,
            net::{SocketAddr, UnixListener, UnixStream},
        },
    },
    process,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use bytes::{Buf, BytesMut};
use rustix::{
    buffer::spare_capacity,
    event::{PollFd, PollFlags, poll},
    io::Errno,
    net::sockopt::socket_peercred,
    process::geteuid,
};

use super::{
    frame::{Event, Frame},
    hello::Hello,
};
use crate::child::{Child, ChildArguments, is_descendant};

const SOCKET_VARIABLE: &str = "SPLICE_SIDECAR_SOCKET";
/// With this much unwritten output, the service is behind and its input should pause.
const CONGESTION_BYTES: usize = 64 << 10;
const READ_BYTES: usize = 64 << 10;
/// An empty buffer keeps at most this capacity, so that a snapshot's memory is freed.
const RETAINED_CAPACITY_BYTES: usize = 1 << 20;

pub(super) struct Channel {
    socket: UnixStream,
    /// Between reads, it holds one incomplete frame, or the frames behind a checkpoint.
    input: Vec<u8>,
    output: BytesMut,
}

impl Channel {
    /// Starts the child, and waits until it has connected and sent its hello.
    pub fn open(arguments: ChildArguments) -> Result<(Self, Child, Hello)> {
        let directory = tempfile::Builder::new()
            .prefix("splice-sidecar-")
            .permissions(Permissions::from_mode(0o700))
            .tempdir()
            .context("cannot create the socket's directory under TMPDIR")?;
        let directory_file = File::open(&directory)?;
        let mut path = directory.path().join("socket");
        // A socket's address has only 107 bytes for its path.
        if SocketAddr::from_pathname(&path).is_err() {
            path =
                format!("/proc/{}/fd/{}/socket", process::id(), directory_file.as_raw_fd()).into();
        }
        let listener =
            UnixListener::bind(&path).with_context(|| format!("cannot bind {}", path.display()))?;
        listener.set_nonblocking(true)?;
        let mut child = Child::spawn(arguments, SOCKET_VARIABLE, &path.to_string_lossy())?;
        let (socket, _) = child.wait_for_start("connect to the sidecar", || {
            Ok(listener.accept().ok().filter(|(socket, _)| is_own_service(socket)))
        })?;
        socket.set_nonblocking(true)?;
        let mut channel = Self { socket, input: Vec::new(), output: BytesMut::new() };
        let hello = child.wait_for_start("send its hello", || channel.read_hello())?;
        Ok((channel, child, hello))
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

    pub fn is_congested(&self) -> bool {
        self.output.len() >= CONGESTION_BYTES
    }

    /// Writes as much output as the socket takes.
    pub fn write_output(&mut self) -> Result<()> {
        while !self.output.is_empty() {
            match self.socket.write(&self.output) {
                Ok(byte_count) => self.output.advance(byte_count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error).context("cannot write to the service"),
            }
        }
        if self.output.try_reclaim(RETAINED_CAPACITY_BYTES + 1) {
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
            poll(&mut [PollFd::new(&self.socket, PollFlags::OUT)], Some(&remaining.try_into()?))?;
        }
    }

    /// Reads only the bytes that are queued now, so a fast writer cannot starve the event loop.
    /// Later bytes cause another readiness event.
    pub fn read_input(&mut self) -> Result<()> {
        self.input.reserve(READ_BYTES);
        if self.read_socket()? {
            self.input.reserve(rustix::io::ioctl_fionread(&self.socket)? as usize + 1);
            self.read_socket()?;
        }
        Ok(())
    }

    /// Returns whether the input has no spare capacity left, so that the socket may have more.
    fn read_socket(&mut self) -> Result<bool> {
        match rustix::io::read(&self.socket, spare_capacity(&mut self.input)) {
            Ok(0) | Err(Errno::CONNRESET) => bail!("the service closed its socket"),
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
        !matches!(Frame::decode(&mut &self.input[..]), Ok(None))
    }

    fn read_hello(&mut self) -> Result<Option<Hello>> {
        let mut hello = None;
        self.read_input()?;
        self.consume_frames(|frame| {
            hello = Some(Hello::decode(frame)?);
            Ok(true)
        })?;
        Ok(hello)
    }
}

impl AsFd for Channel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// Other instances share the sidecar's user, and Landlock does not stop them from connecting. The
/// only other user that can reach the socket is root, such as a service in a container.
fn is_own_service(socket: &UnixStream) -> bool {
    let is_own =
        socket_peercred(socket).is_ok_and(|peer| peer.uid != geteuid() || is_descendant(peer.pid));
    if !is_own {
        tracing::warn!(
            "refused a connection from a process that the sidecar's child did not start"
        );
    }
    is_own
}
