//! The Unix socket between two processes of one gateway.
//!
//! A message is the format version and a value, both in postcard, with any number of descriptors.
//! It is split into packets, whose first byte is 1 in the last one and 0 in the others. The
//! descriptors are in the last packets.

use std::{
    fs::{self, File, Permissions},
    io::{self, ErrorKind, IoSlice, IoSliceMut},
    mem::{self, MaybeUninit},
    net::Shutdown,
    os::{
        fd::{AsFd, AsRawFd},
        unix::fs::PermissionsExt,
    },
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use parking_lot::Mutex;
use rustix::{
    net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendFlags, recvmsg},
    process::Pid,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use socket2::{Domain, SockAddr, Socket, Type};
use splice_io::descriptors::{
    MAX_MESSAGE_DESCRIPTOR_COUNT as MAX_PACKET_DESCRIPTOR_COUNT, send_descriptors,
};
use splice_node::register_descriptor;
use tokio::io::Interest;

use super::messages::FORMAT_VERSION;
use crate::descriptors::{DescriptorIndex, ExportedDescriptors, ImportedDescriptors};

const SOCKET_NAME: &str = "upgrade.sock";
const MAX_PACKET_BYTES: usize = 32 << 10;
const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(MAX_PACKET_DESCRIPTOR_COUNT));
const SEND_BUFFER_BYTES: usize = 4 << 20;
const LISTEN_BACKLOG: i32 = 8;

/// The socket in the data directory at which a successor finds the running process.
pub(crate) struct UpgradeListener(pub(crate) Socket);

/// One end of a connection to an [`UpgradeListener`]. Threads may share it.
pub(crate) struct Channel {
    socket: Socket,
    /// Keeps the packets of one message together.
    send_lock: Mutex<()>,
    /// The packets of an incomplete message.
    input: Mutex<(Vec<u8>, ImportedDescriptors)>,
}

/// A [`Channel`] on its way to another process.
#[derive(Serialize, Deserialize)]
pub(crate) struct ChannelState {
    socket: DescriptorIndex,
    input: Vec<u8>,
}

impl UpgradeListener {
    /// Replaces the socket of an earlier process. The caller must hold the directory's lock.
    pub(crate) fn bind(data_directory: &Path) -> Result<Self> {
        Self::bind_to(data_directory, SOCKET_NAME)
    }

    /// Like [`Self::bind`], for the socket `name`.
    pub(crate) fn bind_to(data_directory: &Path, name: &str) -> Result<Self> {
        let path = data_directory.join(name);
        // If this fails for a file that exists, so does the bind.
        let _ = fs::remove_file(&path);
        let listen = |socket: &Socket, address: &SockAddr| {
            socket.bind(address)?;
            fs::set_permissions(&path, Permissions::from_mode(0o600))?;
            socket.set_nonblocking(true)?;
            socket.listen(LISTEN_BACKLOG)
        };
        let socket = open_socket(data_directory, name, listen);
        socket.map(Self).with_context(|| format!("cannot bind {}", path.display()))
    }

    pub(crate) async fn accept_successor(&self) -> io::Result<Channel> {
        let listener = register_descriptor(self.0.as_fd())?;
        Ok(Channel::new(listener.async_io(Interest::READABLE, |_| self.0.accept()).await?.0))
    }
}

impl Channel {
    /// Connects to the process that runs with `data_directory`.
    pub(crate) fn connect(data_directory: &Path) -> io::Result<Self> {
        Self::connect_to(data_directory, SOCKET_NAME)
    }

    /// Like [`Self::connect`], for the socket `name`.
    pub(crate) fn connect_to(data_directory: &Path, name: &str) -> io::Result<Self> {
        open_socket(data_directory, name, Socket::connect).map(Self::new)
    }

    pub(crate) fn create_pair() -> io::Result<(Self, Self)> {
        let (first, second) = Socket::pair(Domain::UNIX, Type::SEQPACKET, None)?;
        Ok((Self::new(first), Self::new(second)))
    }

    pub(crate) fn set_send_timeout(&self, timeout: Duration) -> io::Result<()> {
        self.socket.set_write_timeout(Some(timeout))
    }

    /// Returns the process that connected, if that is in this PID namespace.
    pub(crate) fn get_peer_pid(&self) -> Option<Pid> {
        Pid::from_raw(getsockopt(&self.socket, PeerCredentials).ok()?.pid())
    }

    /// Sends one message, and blocks while the socket is full or too many descriptors are in flight.
    pub(crate) fn send(
        &self,
        value: &impl Serialize,
        descriptors: &ExportedDescriptors,
    ) -> Result<()> {
        self.send_packets(value, descriptors, SendFlags::empty())
    }

    /// Sends a message that fits in one packet, or fails if the socket is full.
    pub(crate) fn try_send(&self, value: &impl Serialize) -> Result<()> {
        self.send_packets(value, &ExportedDescriptors::default(), SendFlags::DONTWAIT)
    }

    /// Blocks until the next message, and for at most `timeout` between two packets.
    pub(crate) fn receive<T: DeserializeOwned>(
        &self,
        timeout: Duration,
    ) -> Result<(T, ImportedDescriptors)> {
        // The kernel takes zero for no timeout.
        self.socket.set_read_timeout(Some(timeout.max(Duration::from_millis(1))))?;
        decode_message(self.receive_packets(RecvFlags::empty())?)
    }

    /// Waits for the next message. It is cancel safe.
    pub(crate) async fn wait_for_message<T: DeserializeOwned>(
        &self,
    ) -> Result<(T, ImportedDescriptors)> {
        let socket = register_descriptor(self.socket.as_fd())?;
        let receive = |_: &_| self.receive_packets(RecvFlags::DONTWAIT);
        decode_message(socket.async_io(Interest::READABLE, receive).await?)
    }

    /// Returns whether `error`, from a receive, proves that the peer has closed the channel.
    pub(crate) fn is_closed_error(error: &anyhow::Error) -> bool {
        error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == ErrorKind::UnexpectedEof)
    }

    /// Fails each send of both ends from now on, also one that blocks. Queued messages remain.
    pub(crate) fn shut_down(&self) {
        // It fails only on a socket that is not connected.
        let _ = self.socket.shutdown(Shutdown::Both);
    }

    /// Returns the channel's state. No message on it may have more descriptors than one packet.
    pub(crate) fn export_state<'a>(
        &'a self,
        descriptors: &mut ExportedDescriptors<'a>,
    ) -> ChannelState {
        ChannelState { socket: descriptors.push(&self.socket), input: self.input.lock().0.clone() }
    }

    pub(crate) fn import_state(
        state: ChannelState,
        descriptors: &mut ImportedDescriptors,
    ) -> Result<Self> {
        let input = Mutex::new((state.input, ImportedDescriptors::default()));
        Ok(Self { input, ..Self::new(descriptors.take(state.socket)?) })
    }

    fn new(socket: Socket) -> Self {
        // A smaller buffer only makes the two processes alternate more often.
        let _ = socket.set_send_buffer_size(SEND_BUFFER_BYTES);
        Self { socket, send_lock: Mutex::default(), input: Mutex::default() }
    }

    fn send_packets(
        &self,
        value: &impl Serialize,
        descriptors: &ExportedDescriptors,
        flags: SendFlags,
    ) -> Result<()> {
        let bytes = postcard::to_vec(&(FORMAT_VERSION, value))?;
        let mut chunks = bytes.chunks(MAX_PACKET_BYTES);
        let mut descriptor_chunks = descriptors.0.chunks(MAX_PACKET_DESCRIPTOR_COUNT);
        let retry_timeout = self.socket.write_timeout()?.unwrap_or(Duration::MAX);
        let _guard = self.send_lock.lock();
        for remaining_count in (0..chunks.len().max(descriptor_chunks.len())).rev() {
            let header = [u8::from(remaining_count == 0)];
            let slices = [&header, chunks.next().unwrap_or_default()].map(IoSlice::new);
            let has_descriptors = remaining_count < descriptor_chunks.len();
            let chunk = has_descriptors.then(|| descriptor_chunks.next()).flatten();
            send_descriptors(
                &self.socket,
                &slices,
                chunk.unwrap_or_default(),
                flags,
                retry_timeout,
            )?;
        }
        Ok(())
    }

    fn receive_packets(&self, flags: RecvFlags) -> io::Result<(Vec<u8>, ImportedDescriptors)> {
        let (mut input, mut packet) = (self.input.lock(), [0; 1 + MAX_PACKET_BYTES]);
        loop {
            let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let (slices, flags) =
                (&mut [IoSliceMut::new(&mut packet)], flags | RecvFlags::CMSG_CLOEXEC);
            let received = match recvmsg(&self.socket, slices, &mut control, flags) {
                // A peer that closed with unread input causes one reset, ahead of its messages.
                Err(rustix::io::Errno::INTR | rustix::io::Errno::CONNRESET) => continue,
                result => result?,
            };
            let Some((&is_last, chunk)) = packet[..received.bytes].split_first() else {
                return Err(io::Error::new(
                    ErrorKind::UnexpectedEof,
                    "the other process closed the upgrade socket",
                ));
            };
            let (bytes, descriptors) = &mut *input;
            bytes.extend_from_slice(chunk);
            let first_index = descriptors.0.len();
            for message in control.drain() {
                if let RecvAncillaryMessage::ScmRights(rights) = message {
                    descriptors.0.extend(rights.map(Some));
                }
            }
            // At the descriptor limit, the later descriptors must keep their indexes.
            if received.flags.contains(ReturnFlags::CTRUNC) {
                descriptors.0.resize_with(first_index + MAX_PACKET_DESCRIPTOR_COUNT, || None);
            }
            if is_last != 0 {
                return Ok(mem::take(&mut *input));
            }
        }
    }
}

/// Calls `open` with the socket's address. That goes through a descriptor of the directory, whose
/// path may exceed the 107 bytes of a Unix address.
fn open_socket(
    data_directory: &Path,
    name: &str,
    open: impl FnOnce(&Socket, &SockAddr) -> io::Result<()>,
) -> io::Result<Socket> {
    let directory = File::open(data_directory)?;
    let address = SockAddr::unix(format!("/proc/self/fd/{}/{name}", directory.as_raw_fd()))?;
    let socket = Socket::new(Domain::UNIX, Type::SEQPACKET, None)?;
    open(&socket, &address).map(|()| socket)
}

fn decode_message<T: DeserializeOwned>(
    (bytes, descriptors): (Vec<u8>, ImportedDescriptors),
) -> Result<(T, ImportedDescriptors)> {
    let (version, body) = postcard::take_from_bytes::<u32>(&bytes)?;
    ensure!(
        version == FORMAT_VERSION,
        "the other process uses transfer format {version}, and this one {FORMAT_VERSION}"
    );
    Ok((postcard::from_bytes_exact(body).context("malformed transfer message")?, descriptors))
}

#[cfg(test)]
mod tests {
    use std::{io::Read, io::Write, os::unix::net::UnixStream, thread};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    #[test]
    fn message_of_several_packets_keeps_its_bytes_and_descriptor_indexes() {
        let ((sender, receiver), (mut near, far)) =
            (Channel::create_pair().unwrap(), UnixStream::pair().unwrap());
        let mut descriptors = ExportedDescriptors::default();
        (0..300).for_each(|_| _ = descriptors.push(&near));
        let value = (descriptors.push(&far), Vec::from_iter(0..100_000_u32));
        let ((index, numbers), mut received) = thread::scope(|scope| {
            scope.spawn(|| sender.send(&value, &descriptors).unwrap());
            receiver.receive::<(DescriptorIndex, Vec<u32>)>(TIMEOUT).unwrap()
        });
        assert_eq!(numbers, value.1);
        received.take::<UnixStream>(index).unwrap().write_all(b"a").unwrap();
        assert_eq!(near.read(&mut [0; 2]).unwrap(), 1);
    }

    #[test]
    fn message_that_races_a_shutdown_arrives_if_and_only_if_its_send_succeeded() {
        for _ in 0..1000 {
            let (sender, receiver) = Channel::create_pair().unwrap();
            // The sender closes with unread input, as a killed process may.
            receiver.try_send(&()).unwrap();
            let send = thread::spawn(move || sender.try_send(&()).is_ok());
            thread::yield_now();
            receiver.shut_down();
            assert_eq!(receiver.receive::<()>(TIMEOUT).is_ok(), send.join().unwrap());
        }
    }

    #[test]
    fn other_format_version_is_refused() {
        let bytes = postcard::to_vec(&(FORMAT_VERSION + 1)).unwrap();
        let error = decode_message::<()>((bytes, ImportedDescriptors::default())).err().unwrap();
        assert!(error.to_string().contains("transfer format"), "{error}");
    }
}
