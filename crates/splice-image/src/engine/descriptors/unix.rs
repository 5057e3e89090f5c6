//! Unix sockets. The skeleton creates and binds them, because the engine is in other network and
//! mount namespaces.

use std::collections::{BTreeMap, HashMap};
use std::ffi::{OsStr, OsString};
use std::os::fd::{OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;

use anyhow::{Context, Result, anyhow, bail, ensure};
use libc::SOL_SOCKET;
use netlink_packet_core::{NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::unix::{ShowFlags, StateFlags, UnixRequest, UnixResponse};
use netlink_packet_sock_diag::{SockDiagMessage, TCP_LISTEN};
use rustix::event::PollFlags;
use rustix::fs::OFlags;
use rustix::net::{self, RecvFlags, SendFlags, Shutdown, SocketAddrUnix};
use serde::{Deserialize, Serialize};
use syscalls::Sysno;

use super::options::apply_options;
use super::scan::ScannedDescriptor;
use super::tcp_queues::peek_received_bytes;
use super::udp::peek_datagrams;
use super::{Description, DescriptionId};
use crate::engine::batch::{Batch, Tracee, words};
use crate::engine::sys::descriptor::{get_option, poll_descriptor};
use crate::engine::tracer::Tracer;
use crate::{Cause, ProgramOptions};

const RECEIVE_SHUTDOWN: u8 = 1;
const SEND_SHUTDOWN: u8 = 2;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct UnixSocket {
    kind: i32,
    /// `sun_path`: empty if unnamed, and with a leading zero if abstract.
    name: Vec<u8>,
    /// The directory that a relative name starts from, and the socket file's permissions.
    file: Option<(OsString, u32)>,
    pub state: UnixState,
    peer_name: Vec<u8>,
    shutdown_mask: u8,
    /// A stream's unread bytes are one message.
    messages: Vec<serde_bytes::ByteBuf>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum UnixState {
    Unconnected,
    Listening {
        backlog: u32,
    },
    Connected(DescriptionId),
    PeerClosed,
    /// A datagram socket that sends to a socket of the host, such as `/dev/log`.
    SendingToHost,
}

/// The kernel's list of the program's Unix sockets, read at the first use.
#[derive(Default)]
pub struct UnixDiagnostics(OnceLock<Result<HashMap<u64, UnixResponse>>>);

impl UnixDiagnostics {
    fn find(&self, inode: u64, options: &ProgramOptions) -> Result<Option<&UnixResponse>> {
        let responses = self.0.get_or_init(|| dump_sockets(options)).as_ref();
        Ok(responses.map_err(|error| anyhow!("list Unix sockets: {error:#}"))?.get(&inode))
    }
}

fn dump_sockets(options: &ProgramOptions) -> Result<HashMap<u64, UnixResponse>> {
    let socket =
        (options.create_socket)(libc::AF_NETLINK, libc::SOCK_RAW, libc::NETLINK_SOCK_DIAG)?;
    let show_flags = ShowFlags::PEER | ShowFlags::RQLEN;
    let state_flags = StateFlags::from_bits_retain(u32::MAX);
    let request = UnixRequest { state_flags, inode: 0, show_flags, cookie: [0xff; 8] };
    let mut message = NetlinkMessage::from(SockDiagMessage::UnixRequest(request));
    message.header.flags = NLM_F_REQUEST | NLM_F_DUMP;
    message.finalize();
    let (mut buffer, mut responses) = (vec![0; 32 << 10], HashMap::new());
    message.serialize(&mut buffer);
    net::send(&socket, &buffer[..message.buffer_len()], SendFlags::empty())?;
    loop {
        let (length, _) = net::recv(&socket, &mut buffer, RecvFlags::empty())?;
        let mut datagram = &buffer[..length];
        while !datagram.is_empty() {
            let message = NetlinkMessage::deserialize(datagram)?;
            datagram = &datagram[message.header.length as usize..];
            match message.payload {
                NetlinkPayload::InnerMessage(SockDiagMessage::UnixResponse(response)) => {
                    responses.insert(response.header.inode.into(), *response);
                }
                NetlinkPayload::Done(_) => return Ok(responses),
                payload => bail!("unexpected sock_diag response {payload:?}"),
            }
        }
    }
}

fn encode_name(address: net::SocketAddrAny) -> Result<Vec<u8>> {
    // rustix would read an unnamed socket's address as an empty abstract name.
    if address.addr_len() as usize <= size_of::<libc::sa_family_t>() {
        return Ok(Vec::new());
    }
    let address = SocketAddrUnix::try_from(address)?;
    Ok(match address.abstract_name() {
        Some(name) => [&[0], name].concat(),
        None => address.path_bytes().unwrap_or_default().to_vec(),
    })
}

pub fn describe_name(name: &[u8]) -> String {
    String::from_utf8_lossy(name).replace('\0', "@")
}

pub fn scan_socket(
    scanned: &ScannedDescriptor,
    socket: &OwnedFd,
    diagnostics: &UnixDiagnostics,
    options: &ProgramOptions,
) -> Result<UnixSocket> {
    let refuse = |text: &str| Cause::Descriptor(format!("a Unix socket {text}"));
    let response = diagnostics
        .find(scanned.inode, options)?
        .ok_or_else(|| refuse("that another program has created"))?;
    let kind: i32 = get_option(socket, SOL_SOCKET, libc::SO_TYPE)?;
    let name = encode_name(net::getsockname(socket)?)?;
    let peer_name = net::getpeername(socket).ok().flatten().map(encode_name).transpose()?;
    let shutdown_mask = response.shutdown_state().unwrap_or(0);
    let information = scanned.process.read_fields(&format!("fdinfo/{}", scanned.fd))?;
    ensure!(
        information.find("scm_fds").is_none_or(|count| count == "0"),
        refuse("with descriptors in its queue")
    );
    let events = poll_descriptor(socket, PollFlags::IN);
    ensure!(!events.contains(PollFlags::ERR), refuse("with an error that it has not read"));
    let is_datagram = kind == libc::SOCK_DGRAM;
    let state = match (response.peer(), &peer_name) {
        _ if response.header.state == TCP_LISTEN => {
            ensure!(
                !events.contains(PollFlags::IN),
                refuse("with a connection that it has not accepted")
            );
            UnixState::Listening {
                backlog: response.max_number_of_pending_connection().unwrap_or(0),
            }
        }
        (_, None) => UnixState::Unconnected,
        (Some(inode @ 1..), Some(peer_name)) => match diagnostics.find(inode.into(), options)? {
            None if is_datagram && peer_name.starts_with(b"/") => UnixState::SendingToHost,
            _ => UnixState::Connected(DescriptionId::Socket(inode.into())),
        },
        _ if is_datagram || shutdown_mask == RECEIVE_SHUTDOWN | SEND_SHUTDOWN => {
            UnixState::PeerClosed
        }
        _ => bail!(refuse("whose peer has not accepted it")),
    };
    let messages: Vec<_> = match kind {
        _ if !events.contains(PollFlags::IN) => Vec::new(),
        libc::SOCK_STREAM => Some(peek_received_bytes(socket)?.into()).into_iter().collect(),
        _ => peek_datagrams(socket)?.into_iter().map(|datagram| datagram.payload.into()).collect(),
    };
    let is_paired = matches!(state, UnixState::Connected(_) | UnixState::PeerClosed);
    ensure!(is_paired || messages.is_empty(), refuse("with unread datagrams"));
    // An accepted socket has its listener's name, but does not own the file.
    let owns_file = name.first().is_some_and(|byte| *byte != 0) && (is_datagram || !is_paired);
    let file = owns_file.then(|| scan_socket_file(scanned, &name, options)).transpose()?;
    Ok(UnixSocket {
        kind,
        name,
        file,
        state,
        peer_name: peer_name.unwrap_or_default(),
        shutdown_mask,
        messages,
    })
}

/// Elsewhere than in the instance's own directory, the target's `bind` could replace the source's
/// file before the release.
fn scan_socket_file(
    scanned: &ScannedDescriptor,
    name: &[u8],
    options: &ProgramOptions,
) -> Result<(OsString, u32)> {
    let directory = scanned.process.read_link("cwd")?;
    let path = directory.join(OsStr::from_bytes(name));
    let is_private =
        options.working_directory.as_ref().is_some_and(|private| path.starts_with(private))
            && !path.components().any(|component| component == std::path::Component::ParentDir);
    let refuse =
        |text: &str| Cause::Descriptor(format!("the Unix socket {}, {text}", path.display()));
    ensure!(is_private, refuse("outside the service's own directory"));
    let file =
        scanned.process.open_path(&path, OFlags::PATH).map_err(|_| refuse("whose file is gone"))?;
    Ok((directory.into(), file.metadata()?.mode() & 0o7777))
}

pub type UnixSockets<'a> = BTreeMap<DescriptionId, (&'a UnixSocket, &'a Description)>;

/// Creates `sockets` in the process `tracee`, and leaves no descriptor there.
pub fn create_sockets(
    tracer: &mut Tracer,
    tracee: &Tracee,
    sockets: &UnixSockets,
) -> Result<BTreeMap<DescriptionId, OwnedFd>> {
    // Each socket is created with a peer if it has one. A closed peer has no id.
    let mut batch = Batch::new(tracee.process.host_pid);
    let mut pairs = Vec::new();
    for (id, (socket, _)) in sockets {
        let peer_id = match socket.state {
            UnixState::Connected(peer_id) if peer_id < *id => continue,
            UnixState::Connected(peer_id) => Some(peer_id),
            _ => None,
        };
        let output = batch.reserve::<[RawFd; 2]>();
        let single_call = match socket.state {
            UnixState::Connected(_) | UnixState::PeerClosed => {
                batch
                    .push(Sysno::socketpair, words![libc::AF_UNIX, socket.kind, 0, output.address]);
                None
            }
            _ => Some(batch.push(Sysno::socket, words![libc::AF_UNIX, socket.kind, 0])),
        };
        pairs.push((*id, peer_id, output, single_call));
    }
    let results = batch.run(tracer, tracee)?;

    let (mut created, mut closed_peers) = (BTreeMap::new(), BTreeMap::new());
    let mut batch = Batch::new(tracee.process.host_pid);
    for (id, peer_id, output, single_call) in pairs {
        let [fd, peer_fd] =
            single_call.map_or(results.load(output), |call| [results.get(call) as RawFd, -1]);
        for (id, fd) in [(Some(id), fd), (peer_id, peer_fd)] {
            let Some(id) = id else { continue };
            let (socket, _) = sockets.get(&id).context("a Unix socket's peer is missing")?;
            created.insert(id, tracee.process.duplicate_descriptor(fd)?);
            socket.push_setup(&mut batch, fd);
        }
        if peer_id.is_none() && peer_fd >= 0 {
            closed_peers.insert(id, tracee.process.duplicate_descriptor(peer_fd)?);
        }
        for fd in [fd, peer_fd].into_iter().filter(|fd| *fd >= 0) {
            batch.push(Sysno::close, words![fd]);
        }
    }
    batch.run(tracer, tracee).context("restore Unix sockets")?;

    for (id, (_, description)) in sockets {
        apply_options(&created[id], &description.socket_options)?;
    }
    for (id, (socket, _)) in sockets {
        let peer = if let UnixState::Connected(peer_id) = socket.state {
            created.get(&peer_id)
        } else {
            closed_peers.get(id)
        };
        for message in &socket.messages {
            let length = net::send(
                peer.context("a Unix socket has no peer")?,
                message,
                SendFlags::DONTWAIT | SendFlags::NOSIGNAL,
            )?;
            ensure!(length == message.len(), "a Unix socket's queue does not fit its buffer");
        }
    }
    for (id, (socket, _)) in sockets {
        for (bit, direction) in
            [(RECEIVE_SHUTDOWN, Shutdown::Read), (SEND_SHUTDOWN, Shutdown::Write)]
        {
            if socket.shutdown_mask & bit != 0 {
                net::shutdown(&created[id], direction)?;
            }
        }
    }
    Ok(created)
}

impl UnixSocket {
    /// Whether a `socketpair` can replace this end of a connection.
    pub fn is_anonymous(&self) -> bool {
        self.name.is_empty() && self.peer_name.is_empty()
    }

    pub fn get_either_name(&self) -> &[u8] {
        if self.name.is_empty() { &self.peer_name } else { &self.name }
    }

    fn push_setup(&self, batch: &mut Batch, fd: RawFd) {
        let push_with_address = |batch: &mut Batch, call, name: &[u8]| {
            let address = [&(libc::AF_UNIX as u16).to_ne_bytes(), name].concat();
            let pointer = batch.store(&address[..]);
            batch.push(call, words![fd, pointer, address.len()]);
        };
        let path = batch.store_path(Path::new(OsStr::from_bytes(&self.name)));
        if let Some((directory, _)) = &self.file {
            let directory = batch.store_path(Path::new(directory));
            batch.push(Sysno::chdir, [directory]);
            batch.push_fallible(Sysno::unlink, [path]);
        }
        if !self.name.is_empty() {
            push_with_address(batch, Sysno::bind, &self.name);
        }
        if let Some((_, mode)) = self.file {
            batch.push(Sysno::chmod, words![path, mode]);
        }
        match self.state {
            UnixState::Listening { backlog } => _ = batch.push(Sysno::listen, words![fd, backlog]),
            UnixState::SendingToHost => push_with_address(batch, Sysno::connect, &self.peer_name),
            _ => {}
        }
    }
}
