//! The allowlist of socket options. The seccomp filter reports every other `setsockopt`.

use std::fs::Metadata;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;

use anyhow::{Context, Result};
use libc::*;
use serde::{Deserialize, Serialize};

use crate::engine::seccomp::observations::UsedFeatures;
use crate::engine::sys::descriptor::{get_option, read_option, set_option};

/// A level and a name.
pub type OptionName = (c_int, c_int);

pub const SO_BUF_LOCK: c_int = 72;
pub const RECEIVE_BUFFER_LOCK: c_int = 2;
const IP_LOCAL_PORT_RANGE: c_int = 51;
const IPV6_ONLY: OptionName = (SOL_IPV6, IPV6_V6ONLY);
/// The user and the group of a socket, a pipe or a deleted file. Linux has no such option.
const OWNER: OptionName = (-1, 0);
/// It is fixed when a Unix socket is created, and holds a user and a group like [`OWNER`].
const PEER_OWNER: OptionName = (SOL_SOCKET, SO_PEERCRED);

/// A user and a group.
pub type Owner = [u32; 2];

/// Programs set these for each connection or request. The filter lets them pass, and a scan always
/// reads them.
#[rustfmt::skip]
pub const FREQUENT_OPTIONS: &[OptionName] = &[
    (SOL_TCP, TCP_NODELAY), (SOL_TCP, TCP_CORK), (SOL_SOCKET, SO_KEEPALIVE),
    (SOL_TCP, TCP_KEEPIDLE), (SOL_TCP, TCP_KEEPINTVL), (SOL_TCP, TCP_KEEPCNT),
    (SOL_SOCKET, SO_LINGER),
];

/// The filter reports these, and a scan reads only those that the program has used.
#[rustfmt::skip]
pub const OCCASIONAL_OPTIONS: &[OptionName] = &[
    (SOL_SOCKET, SO_REUSEADDR), (SOL_SOCKET, SO_REUSEPORT), (SOL_SOCKET, SO_SNDBUF),
    (SOL_SOCKET, SO_RCVBUF), (SOL_SOCKET, SO_RCVLOWAT), (SOL_SOCKET, SO_RCVTIMEO),
    (SOL_SOCKET, SO_SNDTIMEO), (SOL_SOCKET, SO_BROADCAST), (SOL_SOCKET, SO_OOBINLINE),
    (SOL_SOCKET, SO_PRIORITY), (SOL_SOCKET, SO_DONTROUTE), (SOL_SOCKET, SO_PASSCRED),
    (SOL_SOCKET, SO_TIMESTAMP), (SOL_SOCKET, SO_TIMESTAMPNS), (SOL_SOCKET, SO_NO_CHECK),
    (SOL_SOCKET, SO_MAX_PACING_RATE),
    (SOL_TCP, TCP_USER_TIMEOUT), (SOL_TCP, TCP_DEFER_ACCEPT), (SOL_TCP, TCP_FASTOPEN),
    (SOL_TCP, TCP_NOTSENT_LOWAT), (SOL_TCP, TCP_CONGESTION), (SOL_TCP, TCP_SYNCNT),
    (SOL_TCP, TCP_LINGER2), (SOL_TCP, TCP_THIN_LINEAR_TIMEOUTS), (SOL_TCP, TCP_INQ),
    (SOL_UDP, UDP_SEGMENT), (SOL_UDP, UDP_GRO),
    (SOL_IP, IP_TOS), (SOL_IP, IP_TTL), (SOL_IP, IP_PKTINFO), (SOL_IP, IP_RECVERR),
    (SOL_IP, IP_RECVTOS), (SOL_IP, IP_RECVTTL), (SOL_IP, IP_RECVORIGDSTADDR),
    (SOL_IP, IP_MTU_DISCOVER), (SOL_IP, IP_FREEBIND), (SOL_IP, IP_BIND_ADDRESS_NO_PORT),
    (SOL_IP, self::IP_LOCAL_PORT_RANGE), (SOL_IP, IP_MULTICAST_TTL), (SOL_IP, IP_MULTICAST_LOOP),
    (SOL_IP, IP_MULTICAST_ALL),
    IPV6_ONLY, (SOL_IPV6, IPV6_TCLASS), (SOL_IPV6, IPV6_UNICAST_HOPS), (SOL_IPV6, IPV6_RECVPKTINFO),
    (SOL_IPV6, IPV6_RECVERR), (SOL_IPV6, IPV6_RECVTCLASS), (SOL_IPV6, IPV6_RECVHOPLIMIT),
    (SOL_IPV6, IPV6_RECVORIGDSTADDR), (SOL_IPV6, IPV6_MTU_DISCOVER), (SOL_IPV6, IPV6_DONTFRAG),
    (SOL_IPV6, IPV6_FREEBIND), (SOL_IPV6, IPV6_MULTICAST_HOPS), (SOL_IPV6, IPV6_MULTICAST_LOOP),
    (SOL_IPV6, IPV6_MULTICAST_ALL),
];

/// The kernel overrides the first at any time. The others need capabilities that no program holds.
#[rustfmt::skip]
pub const STATELESS_OPTIONS: &[OptionName] = &[
    (SOL_TCP, TCP_QUICKACK), (SOL_SOCKET, SO_SNDBUFFORCE), (SOL_SOCKET, SO_RCVBUFFORCE),
    (SOL_SOCKET, SO_MARK), (SOL_IP, IP_TRANSPARENT), (SOL_IPV6, IPV6_TRANSPARENT),
];

/// These mean nothing to a TCP connection. `accept` and `bind` change them, and they cannot be set.
pub const CONNECTIONLESS_OPTIONS: &[OptionName] =
    &[IPV6_ONLY, (SOL_IP, IP_MULTICAST_TTL), (SOL_IPV6, IPV6_MULTICAST_HOPS)];

/// Programs probe these optimizations, and work without them.
#[rustfmt::skip]
pub const DENIED_OPTIONS: &[OptionName] = &[
    (SOL_TCP, TCP_ULP), (SOL_SOCKET, SO_ZEROCOPY), (SOL_TCP, TCP_FASTOPEN_CONNECT),
];

pub static ENGINE_OWNER: LazyLock<Owner> =
    LazyLock::new(|| [rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw()]);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct OptionValue {
    pub name: OptionName,
    length: u8,
    bytes: [u8; 16],
}

impl OptionValue {
    /// Returns `None` if the socket's protocol lacks the option.
    fn read(socket: &OwnedFd, name: OptionName) -> Option<Self> {
        let mut bytes = [0; 16];
        let length = read_option(socket, name.0, name.1, &mut bytes).ok()? as u8;
        Some(Self { name, length, bytes })
    }

    /// Returns `None` for the engine's own ids, which stand for those of the target's engine.
    fn encode_owner(name: OptionName, owner: Owner) -> Option<Self> {
        let bytes = zerocopy::transmute!([owner, [0; 2]]);
        (owner != *ENGINE_OWNER).then_some(Self { name, length: 8, bytes })
    }

    fn decode_owner(&self) -> Owner {
        let [owner, _]: [Owner; 2] = zerocopy::transmute!(self.bytes);
        owner
    }

    pub fn is_port_reuse(&self) -> bool {
        self.name == (SOL_SOCKET, SO_REUSEPORT) && self.bytes != [0; 16]
    }

    pub fn apply(&self, socket: &OwnedFd) -> Result<()> {
        let (level, name) = self.name;
        let result = match get_buffer_lock(self.name) {
            None if self.name == PEER_OWNER => Ok(()),
            None if self.name == OWNER => {
                let [user, group] = self.decode_owner();
                std::os::unix::fs::fchown(socket, Some(user), Some(group))
            }
            // The kernel doubles a buffer's size.
            Some(_) => {
                set_option(socket, level, name, &(u128::from_ne_bytes(self.bytes) as i32 / 2))
            }
            None if Self::read(socket, self.name) == Some(*self) => Ok(()),
            None => set_option(
                socket,
                level,
                name,
                self.bytes.get(..self.length.into()).unwrap_or_default(),
            ),
        };
        result.with_context(|| format!("restore the socket option {name} of level {level}"))
    }
}

/// Returns the bit of `SO_BUF_LOCK` which says that the program has set a buffer's size.
fn get_buffer_lock(name: OptionName) -> Option<i32> {
    match name {
        (SOL_SOCKET, SO_SNDBUF) => Some(1),
        (SOL_SOCKET, SO_RCVBUF) => Some(RECEIVE_BUFFER_LOCK),
        _ => None,
    }
}

pub fn read_options(socket: &OwnedFd, features: &UsedFeatures) -> Vec<OptionValue> {
    // Setting a size ends the kernel's tuning, so an automatic size is not carried.
    let is_automatic = |name| {
        get_buffer_lock(name).is_some_and(|bit| {
            get_option(socket, SOL_SOCKET, SO_BUF_LOCK).is_ok_and(|locks: i32| locks & bit == 0)
        })
    };
    let mut values = Vec::with_capacity(FREQUENT_OPTIONS.len() + features.socket_options.len());
    let names = FREQUENT_OPTIONS
        .iter()
        .chain(&features.socket_options)
        .filter(|name| !is_automatic(**name));
    values.extend(names.filter_map(|name| OptionValue::read(socket, *name)));
    values
}

/// Returns the owner of `file`, and that of a Unix socket's peer or `listen` call.
pub fn read_owners(
    file: &OwnedFd,
    metadata: &Metadata,
    is_unix_socket: bool,
) -> impl Iterator<Item = OptionValue> + use<> {
    let credentials =
        is_unix_socket.then(|| get_option(file, SOL_SOCKET, SO_PEERCRED).ok()).flatten();
    // The ids are -1 if the socket has none.
    let peer =
        credentials.map(|[_, user, group]: [u32; 3]| [user, group]).filter(|it| it[0] != u32::MAX);
    let owner = OptionValue::encode_owner(OWNER, [metadata.uid(), metadata.gid()]);
    owner.into_iter().chain(peer.and_then(|peer| OptionValue::encode_owner(PEER_OWNER, peer)))
}

/// Returns `None` if that is the engine's user and group.
pub fn find_peer_owner(values: &[OptionValue]) -> Option<Owner> {
    values.iter().find(|value| value.name == PEER_OWNER).map(OptionValue::decode_owner)
}

pub fn apply_options<'a>(
    socket: &OwnedFd,
    values: impl IntoIterator<Item = &'a OptionValue>,
) -> Result<()> {
    values.into_iter().try_for_each(|value| value.apply(socket))
}
