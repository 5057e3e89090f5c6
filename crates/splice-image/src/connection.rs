//! TCP connections between the program and the caller's relay, inbound and outbound alike.

use std::net::SocketAddr;
use std::os::fd::RawFd;

use serde::{Deserialize, Serialize};

/// The `SO_MARK` of the packets that the engine sends for the relay. No filter may divert them.
pub const RELAY_MARK: u32 = 1;

/// Identifies a connection by its two addresses in the program's network namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ConnectionKey {
    /// The local address of the program's socket.
    pub program: SocketAddr,
    /// The local address of the relay's socket.
    pub relay: SocketAddr,
}

impl ConnectionKey {
    /// Converts IPv4-mapped addresses to IPv4, so that both ends compute the same key.
    pub fn new(program: SocketAddr, relay: SocketAddr) -> Self {
        let [program, relay] = [program, relay]
            .map(|address| SocketAddr::new(address.ip().to_canonical(), address.port()));
        Self { program, relay }
    }
}

/// The relay's end of a connection.
#[derive(Clone, Copy, Debug)]
pub struct RelayedSocket {
    pub key: ConnectionKey,
    pub fd: RawFd,
}

/// The bytes of a restored connection that are in neither of its new sockets.
#[derive(Debug, PartialEq, Eq)]
pub struct ConnectionQueues {
    pub key: ConnectionKey,
    /// The relay had written these bytes on the source, and must write them before any others.
    pub input: Vec<u8>,
    /// Whether the relay must call `shutdown` for writing after `input`, as it had on the source.
    pub is_input_finished: bool,
    /// The program has written these bytes. They precede all that the relay reads from its socket.
    pub output: Vec<u8>,
}

/// A relayed connection that the program has no descriptor for, and that is not in the image.
///
/// The freeze has emptied it. The relay closes its socket and carries the rest in its own state,
/// also if the source resumes.
#[derive(Debug, PartialEq, Eq)]
pub enum DetachedConnection {
    /// The program had not accepted it. The relay connects again, writes `input` first, and
    /// repeats its `shutdown` if it had called it.
    Unaccepted { key: ConnectionKey, input: Vec<u8> },
    /// The program has closed it. `output` is all that the relay had not read yet.
    Closed { key: ConnectionKey, output: Vec<u8>, is_reset: bool },
}
