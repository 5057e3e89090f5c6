//! Unix sockets, with their names, queues and peers.

mod files;
mod restore;

use std::collections::{BTreeSet, HashMap};
use std::os::fd::OwnedFd;
use std::sync::OnceLock;

use anyhow::{Result, anyhow, bail, ensure};
use libc::SOL_SOCKET;
use netlink_packet_sock_diag::unix::{ShowFlags, StateFlags, UnixRequest, UnixResponse};
use netlink_packet_sock_diag::{SockDiagMessage, TCP_LISTEN};
use parking_lot::Mutex;
use rustix::event::PollFlags;

use rustix::net::{self, SocketAddrUnix};
use serde::{Deserialize, Serialize};

use self::files::SocketFile;
pub use self::files::SocketFiles;
pub use self::restore::create_sockets;
use super::DescriptionId;
use super::diagnostics::{ANY_COOKIE, DiagnosticsSocket};
use super::scan::ScannedDescriptor;
use super::tcp_queues::peek_received_bytes;
use super::udp::{peek_datagrams, peek_first_datagram};
use crate::engine::files::WriteLog;
use crate::engine::sys::descriptor::{get_option, poll_descriptor};

use crate::{Cause, ProgramOptions};

const RECEIVE_SHUTDOWN: u8 = 1;
const SEND_SHUTDOWN: u8 = 2;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct UnixSocket {
    kind: i32,
    /// `sun_path`: empty if unnamed, and with a leading zero if abstract.
    name: Vec<u8>,
    file: Option<SocketFile>,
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
    let show_flags = ShowFlags::PEER | ShowFlags::RQLEN | ShowFlags::VFS;
    let state_flags = StateFlags::from_bits_retain(u32::MAX);
    let request = UnixRequest { state_flags, inode: 0, show_flags, cookie: ANY_COOKIE };
    let socket = DiagnosticsSocket::open(&options.create_socket)?;
    let responses = socket.query(SockDiagMessage::UnixRequest(request), true)?.into_iter();
    Ok(HashMap::from_iter(responses.filter_map(|response| match response {
        SockDiagMessage::UnixResponse(response) => Some((response.header.inode.into(), *response)),
        _ => None,
    })))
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
    hidden_message_sockets: &Mutex<BTreeSet<u64>>,
    log: &WriteLog,
) -> Result<UnixSocket> {
    let options = log.get_options();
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
        _ => peek_messages(socket)?,
    };
    if messages.is_empty() {
        hidden_message_sockets.lock().remove(&scanned.inode);
    }
    ensure!(
        !hidden_message_sockets.lock().contains(&scanned.inode),
        refuse("whose queue has had an empty message since an aborted move")
    );
    if messages.iter().skip(1).any(|message| message.is_empty()) {
        hidden_message_sockets.lock().insert(scanned.inode);
    }
    let is_paired = matches!(state, UnixState::Connected(_) | UnixState::PeerClosed);
    ensure!(is_paired || messages.is_empty(), refuse("with unread datagrams"));
    // An accepted socket has its listener's name, but does not own the file.
    let owns_file = name.first().is_some_and(|byte| *byte != 0) && (is_datagram || !is_paired);
    let file =
        owns_file.then(|| SocketFile::scan(scanned.process, &name, response, log)).transpose()?;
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

/// Returns the queue of a readable socket. A peek with an offset skips each empty message that an
/// earlier peek has returned, so a later call finds only the one at the head of the queue.
fn peek_messages(socket: &OwnedFd) -> Result<Vec<serde_bytes::ByteBuf>> {
    let had_credentials = net::sockopt::socket_passcred(socket)?;
    net::sockopt::set_socket_passcred(socket, true)?;
    let result = peek_first_datagram(socket).and_then(|head| {
        let empty_head = head.filter(|datagram| datagram.payload.is_empty());
        Ok(empty_head
            .into_iter()
            .chain(peek_datagrams(socket)?)
            .map(|it| it.payload.into())
            .collect())
    });
    net::sockopt::set_socket_passcred(socket, had_credentials)?;
    result
}

impl UnixSocket {
    /// Whether the target can create this end of a connection again.
    pub fn can_reconnect(&self) -> bool {
        self.is_anonymous() || self.kind != libc::SOCK_DGRAM
    }

    /// Whether a `socketpair` can replace this end of a connection.
    fn is_anonymous(&self) -> bool {
        self.name.is_empty() && self.peer_name.is_empty()
    }

    pub fn get_either_name(&self) -> &[u8] {
        if self.name.is_empty() { &self.peer_name } else { &self.name }
    }
}
