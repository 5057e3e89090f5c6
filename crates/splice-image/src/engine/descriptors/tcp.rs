//! TCP sockets: their states on the source, and their creation on the target.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};

use anyhow::{Context, Result, bail};
use libc::{SOL_IP, SOL_TCP};
use rustix::event::PollFlags;
use rustix::net;

use super::options::{OptionValue, apply_options};
use super::scan::{Details, RelayedSockets};
use super::tcp_queues::capture_relayed_state;
use super::{DescriptionId, Object, TcpPeer};
use crate::engine::sys::descriptor::poll_descriptor;
use crate::engine::sys::descriptor::{get_option, get_peer_address, set_option};
use crate::{Cause, ConnectionKey, SocketFactory};

pub const ESTABLISHED: u8 = 1;
pub const SYN_SENT: u8 = 2;
pub const FIN_WAIT1: u8 = 4;
pub const FIN_WAIT2: u8 = 5;
pub const CLOSE: u8 = 7;
pub const CLOSE_WAIT: u8 = 8;
const LISTEN: u8 = 10;

pub const RECEIVE_QUEUE: i32 = 1;
pub const SEND_QUEUE: i32 = 2;
/// The value of `TCP_REPAIR` that ends the mode without a window probe.
pub const REPAIR_OFF: i32 = -1;
/// Both ends of a restored connection start here. The kernel treats 0 as unset.
const INITIAL_SEQUENCE: u32 = 1 << 20;
/// It is below the first real window, whose growth makes the kernel compute the segment size.
const INITIAL_WINDOW: u32 = 32 << 10;
/// Pairs of an option's code and value: the loopback's segment size, window scales and SACK.
const NEGOTIATED_OPTIONS: [u32; 6] = [2, 65464, 3, 7 | 7 << 16, 4, 0];

/// Fields of the kernel's `struct tcp_info`.
#[derive(Clone, Copy)]
pub struct TcpInfo {
    pub state: u8,
    pub accept_queue_length: u32,
    pub backlog: u32,
    /// This includes 1 for the SYN of a socket that has connected.
    pub acknowledged_bytes: u64,
    pub received_bytes: u64,
}

impl TcpInfo {
    pub fn read(socket: &impl AsRawFd) -> io::Result<Self> {
        let words: [u64; 17] = get_option(socket, SOL_TCP, libc::TCP_INFO)?;
        Ok(Self {
            state: words[0] as u8,
            accept_queue_length: words[3] as u32,
            backlog: (words[3] >> 32) as u32,
            acknowledged_bytes: words[15],
            received_bytes: words[16],
        })
    }
}

/// Whether a connection in `state` has received neither a FIN nor a reset.
pub fn is_receiving(state: u8) -> bool {
    matches!(state, ESTABLISHED | FIN_WAIT1 | FIN_WAIT2)
}

/// Returns the local address, and the remote one of a socket that is or was connected.
pub fn read_addresses(socket: &OwnedFd) -> Result<(SocketAddr, Option<SocketAddr>)> {
    let local = SocketAddr::try_from(net::getsockname(socket)?)?;
    Ok((
        local,
        get_peer_address(socket, local.is_ipv6()).ok().and_then(|address| address.as_socket()),
    ))
}

pub fn scan_tcp_socket(
    socket: &OwnedFd,
    inode: u64,
    info: TcpInfo,
    relayed: Option<&RelayedSockets>,
) -> Result<(Object, Details)> {
    let (local, remote) = read_addresses(socket)?;
    let Some(remote) = remote else {
        if poll_descriptor(socket, PollFlags::empty()).contains(PollFlags::ERR) {
            bail!(Cause::Descriptor("a TCP socket with an error that it has not read".into()));
        }
        let backlog = (info.state == LISTEN).then_some(info.backlog);
        let details = Details::Listener {
            accept_queue_length: backlog.map_or(0, |_| info.accept_queue_length),
        };
        return Ok((Object::TcpSocket { address: local, backlog }, details));
    };
    if info.state == SYN_SENT {
        return Ok((Object::TcpConnecting { local, remote }, Details::None));
    }
    let relay_fd = relayed.and_then(|sockets| sockets.get(&ConnectionKey::new(local, remote)));
    // A socket that has been reset no longer reserves its addresses, so the relay may reuse them.
    let is_reused = |fd: &&i32| {
        info.state == CLOSE
            && TcpInfo::read(*fd)
                .is_ok_and(|relay| is_receiving(relay.state) || relay.state == SYN_SENT)
    };
    let details = match relay_fd.filter(|fd| !is_reused(fd)) {
        Some(fd) => {
            let (id, key) = (DescriptionId::Socket(inode), ConnectionKey::new(local, remote));
            Details::Relayed(capture_relayed_state(id, socket, key, *fd)?.map(Box::new))
        }
        None => Details::Unmatched(info.state),
    };
    Ok((Object::TcpConnection { local, remote, peer: TcpPeer::Relay }, details))
}

pub fn create_ip_socket(
    create_socket: &SocketFactory,
    address: SocketAddr,
    kind: i32,
    protocol: i32,
) -> Result<OwnedFd> {
    let domain = if address.is_ipv6() { libc::AF_INET6 } else { libc::AF_INET };
    create_socket(domain, kind, protocol).context("create a socket")
}

pub fn bind_unless_unbound(socket: &OwnedFd, address: SocketAddr) -> Result<()> {
    if address.port() == 0 && address.ip().is_unspecified() {
        return Ok(());
    }
    net::bind(socket, &address).with_context(|| format!("bind to {address}"))
}

pub fn create_unconnected(
    create_socket: &SocketFactory,
    address: SocketAddr,
    backlog: Option<u32>,
    options: &[OptionValue],
) -> Result<OwnedFd> {
    let socket = create_ip_socket(create_socket, address, libc::SOCK_STREAM, 0)?;
    apply_options(&socket, options)?;
    bind_unless_unbound(&socket, address)?;
    if let Some(backlog) = backlog {
        net::listen(&socket, backlog as i32).with_context(|| format!("listen on {address}"))?;
    }
    Ok(socket)
}

pub fn start_connecting(
    create_socket: &SocketFactory,
    local: SocketAddr,
    remote: SocketAddr,
) -> Result<OwnedFd> {
    let socket = create_ip_socket(create_socket, local, libc::SOCK_STREAM, 0)?;
    // Connections to other destinations may have the same port, which only the repair mode allows.
    set_option(&socket, SOL_TCP, libc::TCP_REPAIR, &1)?;
    bind_unless_unbound(&socket, local)?;
    set_option(&socket, SOL_TCP, libc::TCP_REPAIR, &REPAIR_OFF)?;
    rustix::io::ioctl_fionbio(&socket, true)?;
    match net::connect(&socket, &remote) {
        Ok(()) | Err(rustix::io::Errno::INPROGRESS) => Ok(socket),
        Err(error) => Err(error).with_context(|| format!("connect to {remote}")),
    }
}

/// Creates one end of an established connection. It sends no packet, so it needs no listener, and
/// the ends can be created in any order. `is_foreign` allows any local address. The other end
/// already has `sent_length` bytes.
pub fn create_connected(
    create_socket: &SocketFactory,
    local: SocketAddr,
    remote: SocketAddr,
    is_foreign: bool,
    sent_length: u32,
) -> Result<OwnedFd> {
    let socket = create_ip_socket(create_socket, local, libc::SOCK_STREAM, 0)?;
    let repair = || -> io::Result<()> {
        set_option(&socket, SOL_TCP, libc::TCP_REPAIR, &1)?;
        for (queue, offset) in [(RECEIVE_QUEUE, 0), (SEND_QUEUE, sent_length)] {
            set_option(&socket, SOL_TCP, libc::TCP_REPAIR_QUEUE, &queue)?;
            set_option(&socket, SOL_TCP, libc::TCP_QUEUE_SEQ, &(INITIAL_SEQUENCE + offset))?;
        }
        set_option(&socket, SOL_TCP, libc::TCP_REPAIR_QUEUE, &0)?;
        set_option(&socket, SOL_IP, libc::IP_TRANSPARENT, &1)?;
        net::bind(&socket, &local)?;
        net::connect(&socket, &remote)?;
        set_option(&socket, SOL_IP, libc::IP_TRANSPARENT, &i32::from(is_foreign))?;
        set_option(&socket, SOL_TCP, libc::TCP_REPAIR_OPTIONS, &NEGOTIATED_OPTIONS)?;
        set_initial_window(&socket, 0)?;
        set_option(&socket, SOL_TCP, libc::TCP_REPAIR, &REPAIR_OFF)
    };
    repair().with_context(|| format!("restore the connection from {local} to {remote}"))?;
    Ok(socket)
}

/// `socket` must be in the repair mode, and have received `received_length` bytes.
pub fn set_initial_window(socket: &OwnedFd, received_length: u32) -> io::Result<()> {
    // `snd_wl1`, `snd_wnd`, `max_window`, `rcv_wnd` and `rcv_wup`.
    let sequence = INITIAL_SEQUENCE + received_length;
    let window = [sequence, INITIAL_WINDOW, INITIAL_WINDOW, INITIAL_WINDOW, sequence];
    set_option(socket, SOL_TCP, libc::TCP_REPAIR_WINDOW, &window)
}

/// Resets the connection at once, although other descriptors refer to `socket`.
pub fn reset_connection(socket: &OwnedFd) -> Result<()> {
    net::connect_unspec(socket).context("reset a connection")
}
