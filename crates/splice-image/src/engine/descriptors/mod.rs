//! The descriptors of all processes, and the open file descriptions that they share.
//!
//! The source reads them through `pidfd_getfd`, without changing them. On the target the engine
//! creates each description, and passes it to the skeleton.

pub mod detached;
mod diagnostics;
pub mod epoll;
pub mod inotify;
pub mod locks;
pub mod options;
mod pipes;
pub mod restore;
pub mod scan;

pub mod support;
pub mod table;
pub mod tcp;
pub mod tcp_queues;
mod timerfd;
mod udp;
pub mod udp_groups;
mod unix;

use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

use anyhow::{Context, Result};
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};

use self::options::OptionValue;
use super::files::FileId;
use super::identities::FileIdentity;

/// A pid in the program's namespace, and a descriptor of that process.
pub type SlotKey = (i32, RawFd);

/// Identifies an open file description during one move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum DescriptionId {
    /// The source's inode number. A socket has exactly one description.
    Socket(u64),
    /// The first descriptor that refers to it.
    Slot(SlotKey),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Slot {
    pub id: DescriptionId,
    pub is_close_on_exec: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Description {
    pub object: Object,
    pub status_flags: u32,
    pub socket_options: Vec<OptionValue>,
    pub signal_owner: Option<SignalOwner>,
}

/// The values of `F_SETOWN_EX` and `F_SETSIG`, with an id of the program's namespace.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct SignalOwner {
    kind: i32,
    id: i32,
    signal: i32,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Object {
    /// One of the streams that the root process started with, or another description of its file.
    StandardStream {
        index: u8,
        is_reopened: bool,
    },
    File {
        id: FileId,
        offset: u64,
        identity: FileIdentity,
    },
    Epoll,
    EventFd {
        count: u64,
        is_semaphore: bool,
    },
    SignalFd {
        mask: u64,
    },
    TimerFd(timerfd::TimerFd),
    Inotify(Vec<inotify::Watch>),
    PidFd {
        pid: i32,
    },
    Pipe(pipes::PipeEnd),
    /// A TCP socket without a connection. It listens if it has a backlog.
    TcpSocket {
        address: SocketAddr,
        backlog: Option<u32>,
    },
    /// The target sends the SYN again.
    TcpConnecting {
        local: SocketAddr,
        remote: SocketAddr,
    },
    /// Its queues and its shutdown are in a [`tcp_queues::ConnectionState`].
    TcpConnection {
        local: SocketAddr,
        remote: SocketAddr,
        peer: TcpPeer,
    },
    Udp(udp::UdpSocket),
    Unix(unix::UnixSocket),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum TcpPeer {
    Relay,
    Program(DescriptionId),
    /// The other end has been closed.
    Closed,
}

impl Object {
    /// Whether the target creates it before the pause. The others are few, and change often.
    fn is_prebuilt(&self) -> bool {
        matches!(
            self,
            Self::Epoll | Self::TcpSocket { .. } | Self::TcpConnection { peer: TcpPeer::Relay, .. }
        )
    }
}

/// Creates another open file description for the file of `fd`.
pub fn reopen_descriptor(fd: &impl AsRawFd, flags: OFlags) -> Result<OwnedFd> {
    let path = format!("/proc/self/fd/{}", fd.as_raw_fd());
    let flags = (flags - OFlags::NOFOLLOW) | OFlags::CLOEXEC;
    rustix::fs::open(path, flags, Mode::empty()).context("reopen a descriptor")
}
