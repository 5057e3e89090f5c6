//! The Unix socket to the service, with its buffers.

use std::{
    fs::Permissions,
    io::{ErrorKind, Write},
    os::{
        fd::{AsFd, BorrowedFd},
        unix::{
            fs::PermissionsExt,
            net::{UnixListener, UnixStream},
        },
    },
};

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BytesMut};
use rustix::{buffer::spare_capacity, io::Errno, net::sockopt::socket_peercred, process::geteuid};

use super::frame::{Event, Frame, PROTOCOL_VERSION, Reply};
use crate::child::{Child, ChildArguments, is_descendant};

const SOCKET_VARIABLE: &str = "SPLICE_SIDECAR_SOCKET";
/// With this much unwritten output, the service is behind and its input should pause.
const CONGESTION_BYTES: usize = 64 << 10;
/// An empty buffer keeps at most this capacity, so that a snapshot's memory is freed.
const RETAINED_CAPACITY_BYTES: usize = 1 << 20;
const ANSWERS_UPGRADES_FLAG: u64 = 1;
const ANSWERS_REQUESTS_FLAG: u64 = 2;

pub(super) struct Channel {
    socket: UnixStream,
    /// Holds at most one incomplete frame between reads.
    input: Vec<u8>,
    output: BytesMut,
    /// The negotiated protocol version.
    pub version: u64,
    /// The flags of the service's hello.
    flags: u64,
}

impl Channel {
    /// Starts the child, and waits until it has connected and sent its hello.
    pub fn open(arguments: ChildArguments) -> Result<(Self, Child)> {
        let directory = tempfile::Builder::new()
            .prefix("splice-sidecar-")
            .permissions(Permissions::from_mode(0o700))
            .tempdir()?;
        let path = directory.path().join("socket");
        let listener =
            UnixListener::bind(&path).with_context(|| format!("cannot bind {}", path.display()))?;
        listener.set_nonblocking(true)?;
        let mut child = Child::spawn(arguments, SOCKET_VARIABLE, &path.to_string_lossy())?;
        let (socket, _) = child.wait_for_start("connect to the sidecar", || {
            Ok(listener.accept().ok().filter(|(socket, _)| is_own_service(socket)))
        })?;
        socket.set_nonblocking(true)?;
        let mut channel = Self::new(socket);
        child.wait_for_start("send its hello", || channel.read_hello())?;
        Ok((channel, child))
    }

    fn new(socket: UnixStream) -> Self {
        Self { socket, input: Vec::new(), output: BytesMut::new(), version: 1, flags: 0 }
    }

    /// Returns whether the service itself answers WebSocket upgrades, or other HTTP requests.
    pub fn answers_requests(&self, is_upgrade: bool) -> bool {
        let flag = if is_upgrade { ANSWERS_UPGRADES_FLAG } else { ANSWERS_REQUESTS_FLAG };
        self.version >= 2 && self.flags & flag != 0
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

    /// Passes each complete frame to `handle_frame`. It reads only the bytes that are queued now,
    /// so a fast writer cannot starve the event loop. Later bytes cause another readiness event.
    pub fn read_frames(
        &mut self,
        mut handle_frame: impl FnMut(Frame<'_>) -> Result<()>,
    ) -> Result<()> {
        self.input.reserve(rustix::io::ioctl_fionread(&self.socket)? as usize + 1);
        match rustix::io::read(&self.socket, spare_capacity(&mut self.input)) {
            Ok(0) | Err(Errno::CONNRESET) => bail!("the service closed its socket"),
            Ok(_) | Err(Errno::AGAIN) => {}
            Err(error) => return Err(error).context("cannot read from the service"),
        }
        let mut rest = &self.input[..];
        while let Some(frame) = Frame::decode(&mut rest)? {
            handle_frame(frame)?;
        }
        self.input.drain(..self.input.len() - rest.len());
        if self.input.is_empty() {
            self.input.shrink_to(RETAINED_CAPACITY_BYTES);
        }
        Ok(())
    }

    /// The id is the lowest version that the service speaks, and the payload may offer a higher
    /// one. Version 1 is chosen by sending no answer.
    fn read_hello(&mut self) -> Result<Option<()>> {
        let (mut version, mut flags) = (None, 0);
        self.read_frames(|Frame { frame_type, id, mut payload }| {
            ensure!(
                frame_type == Reply::Hello as u8,
                "expected a hello, got frame type {frame_type}"
            );
            ensure!(
                (1..=PROTOCOL_VERSION).contains(&id),
                "protocol version {id} is not supported; expected 1 to {PROTOCOL_VERSION}"
            );
            version = Some(payload.try_get_u64_le().unwrap_or(id).clamp(id, PROTOCOL_VERSION));
            flags = payload.try_get_u64_le().unwrap_or(0);
            Ok(())
        })?;
        let Some(version) = version else { return Ok(None) };
        (self.version, self.flags) = (version, flags);
        if version > 1 {
            self.push_event(Event::Version, version, &[]);
        }
        Ok(Some(()))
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the sidecar's answer.
    fn send_hello(lowest_version: u64, payload: &[u8]) -> Result<Vec<u8>> {
        let (socket, mut service) = UnixStream::pair()?;
        let length = (payload.len() as u32).to_le_bytes();
        let version = lowest_version.to_le_bytes();
        service.write_all(&[&length[..], &[Reply::Hello as u8], &version, payload].concat())?;
        let mut channel = Channel::new(socket);
        channel.read_hello()?.context("the hello was not read")?;
        Ok(channel.output.to_vec())
    }

    #[test]
    fn highest_common_version_is_chosen() {
        assert!(send_hello(1, &[]).unwrap().is_empty());
        let version_2_event = [0, 0, 0, 0, 17, 2, 0, 0, 0, 0, 0, 0, 0];
        assert_eq!(send_hello(1, &99u64.to_le_bytes()).unwrap(), version_2_event);
        assert_eq!(send_hello(2, &[]).unwrap(), version_2_event);
        for version in [0, 99] {
            let error = send_hello(version, &[]).unwrap_err().to_string();
            assert!(error.contains(&format!("version {version} is not supported")), "{error}");
        }
    }
}
