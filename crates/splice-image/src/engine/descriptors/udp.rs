//! UDP sockets, with their queued datagrams.

use std::io::IoSliceMut;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, OwnedFd};

use anyhow::{Context, Result, bail, ensure};
use libc::{SOL_IP, SOL_IPV6, SOL_SOCKET};
use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, SockaddrIn, SockaddrIn6, SockaddrStorage, recvmsg,
};
use rustix::event::PollFlags;
use rustix::net::{self, SendFlags};
use serde::{Deserialize, Serialize};

use super::options::{OptionValue, apply_options};
use super::tcp::{bind_unless_unbound, create_ip_socket, read_addresses};
use crate::engine::sys::descriptor::{
    get_option, get_unacknowledged_length, poll_descriptor, set_option,
};
use crate::{Cause, ConnectionKey, RELAY_MARK, SocketFactory};

/// No datagram of a UDP socket, or of a Unix socket with the default limits, is longer.
const MAX_DATAGRAM_BYTES: usize = 1 << 20;
const HEADER_LENGTH: usize = 8;
const CHECKSUM_OFFSET: i32 = 6;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct UdpSocket {
    local: SocketAddr,
    remote: Option<SocketAddr>,
    datagrams: Vec<Datagram>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Datagram {
    source: Option<SocketAddr>,
    destination: Option<SocketAddr>,
    #[serde(with = "serde_bytes")]
    pub payload: Vec<u8>,
}

pub fn scan_socket(socket: &OwnedFd, create_socket: &SocketFactory) -> Result<UdpSocket> {
    let (local, remote) = read_addresses(socket)?;
    let events = poll_descriptor(socket, PollFlags::IN | PollFlags::RDHUP);
    ensure!(
        !events.contains(PollFlags::RDHUP),
        Cause::Descriptor("a UDP socket that is shut down".into())
    );
    ensure!(
        get_unacknowledged_length(socket)? == 0,
        Cause::Descriptor("a UDP socket with an unfinished datagram (MSG_MORE)".into())
    );
    // An unread error does not move, as if its ICMP message had been lost. A peek would fail with it.
    if events.contains(PollFlags::ERR | PollFlags::IN) {
        let _ = net::sockopt::socket_error(socket)?;
    }
    let mut scanned = UdpSocket { local, remote, datagrams: Vec::new() };
    if events.contains(PollFlags::IN) {
        let names = [(SOL_IP, libc::IP_RECVORIGDSTADDR), (SOL_IPV6, libc::IPV6_RECVORIGDSTADDR)];
        let saved = names.map(|(level, name)| get_option::<i32>(socket, level, name).ok());
        let set_all = |values: [Option<i32>; 2]| {
            names.iter().zip(values).try_for_each(|((level, name), value)| {
                value.map_or(Ok(()), |value| set_option(socket, *level, *name, &value))
            })
        };
        set_all(saved.map(|value| value.and(Some(1))))?;
        let result = scanned.read_queue(socket, create_socket);
        set_all(saved)?;
        result?;
    }
    Ok(scanned)
}

/// Also works for a Unix socket that keeps message boundaries, and has `SO_PASSCRED`.
pub fn peek_datagrams(socket: &OwnedFd) -> Result<Vec<Datagram>> {
    set_option(socket, SOL_SOCKET, libc::SO_PEEK_OFF, &0)?;
    let result = receive_datagrams(socket, MsgFlags::MSG_PEEK).collect();
    set_option(socket, SOL_SOCKET, libc::SO_PEEK_OFF, &-1)?;
    result
}

/// Returns the head of the queue, also if an earlier peek has returned it.
pub fn peek_first_datagram(socket: &OwnedFd) -> Result<Option<Datagram>> {
    receive_datagrams(socket, MsgFlags::MSG_PEEK).next().transpose()
}

fn receive_datagrams(socket: &OwnedFd, flags: MsgFlags) -> impl Iterator<Item = Result<Datagram>> {
    let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
    std::iter::from_fn(move || receive_datagram(socket, &mut buffer, flags).transpose())
}

fn receive_datagram(
    socket: &OwnedFd,
    buffer: &mut [u8],
    flags: MsgFlags,
) -> Result<Option<Datagram>> {
    let (mut control, mut buffers) = (vec![0; 512], [IoSliceMut::new(buffer)]);
    let flags = flags | MsgFlags::MSG_DONTWAIT;
    let message = match recvmsg::<SockaddrStorage>(
        socket.as_raw_fd(),
        &mut buffers,
        Some(&mut control),
        flags,
    ) {
        Err(Errno::EAGAIN) => return Ok(None),
        result => result.context("read a datagram")?,
    };
    // A sequenced-packet socket returns empty results without end after its shutdown. With
    // `SO_PASSCRED`, only a real message has control data.
    if message.bytes == 0 && message.cmsgs()?.next().is_none() && is_unix_socket(socket) {
        return Ok(None);
    }
    ensure!(
        !message.flags.contains(MsgFlags::MSG_TRUNC),
        "a datagram exceeds {MAX_DATAGRAM_BYTES} bytes"
    );
    let source = message.address.and_then(|address| {
        address
            .as_sockaddr_in()
            .map(|address| (*address).into())
            .or(address.as_sockaddr_in6().map(|address| (*address).into()))
    });
    let mut destination = None;
    for control in message.cmsgs()? {
        match control {
            ControlMessageOwned::Ipv4OrigDstAddr(address) => {
                destination = Some(SockaddrIn::from(address).into())
            }
            ControlMessageOwned::Ipv6OrigDstAddr(address) => {
                destination = Some(SockaddrIn6::from(address).into())
            }
            ControlMessageOwned::UdpGroSegments(_) => bail!(Cause::Descriptor(
                "a UDP socket with coalesced datagrams in its queue".into()
            )),
            _ => {}
        }
    }
    let length = message.bytes;
    Ok(Some(Datagram { source, destination, payload: buffer[..length].to_vec() }))
}

fn is_unix_socket(socket: &OwnedFd) -> bool {
    net::sockopt::socket_domain(socket) == Ok(net::AddressFamily::UNIX)
}

impl UdpSocket {
    pub fn get_local_address(&self) -> SocketAddr {
        self.local
    }

    /// A peek with an offset skips an empty datagram that an earlier peek has returned, so the next
    /// scan would miss it. A queue that has one is therefore read, and filled with fresh copies.
    fn read_queue(&mut self, socket: &OwnedFd, create_socket: &SocketFactory) -> Result<()> {
        // The program's own peeks can have hidden only the first.
        let first = peek_first_datagram(socket)?;
        self.datagrams = peek_datagrams(socket)?;
        if first.iter().chain(&self.datagrams).all(|datagram| !datagram.payload.is_empty()) {
            return Ok(());
        }
        self.datagrams = receive_datagrams(socket, MsgFlags::empty()).collect::<Result<_>>()?;
        self.refill_queue(create_socket)
    }

    pub fn create(
        &self,
        create_socket: &SocketFactory,
        options: &[OptionValue],
    ) -> Result<OwnedFd> {
        let socket = create_ip_socket(create_socket, self.local, libc::SOCK_DGRAM, 0)?;
        apply_options(&socket, options)?;
        bind_unless_unbound(&socket, self.local)?;
        if let Some(remote) = self.remote {
            net::connect(&socket, &remote)
                .with_context(|| format!("connect a UDP socket to {remote}"))?;
        }
        Ok(socket)
    }

    /// Sends the queued datagrams again. All sockets must exist, since several may share a port.
    pub fn refill_queue(&self, create_socket: &SocketFactory) -> Result<()> {
        let mut sender = DatagramSender::new(create_socket);
        for datagram in &self.datagrams {
            let (source, destination) = datagram
                .source
                .zip(datagram.destination)
                .context("a datagram lacks its addresses")?;
            sender
                .send(source, destination, &datagram.payload)
                .context("refill a UDP socket's queue")?;
        }
        Ok(())
    }
}

/// Sends datagrams from any address to the program's sockets.
pub struct DatagramSender<'a> {
    create_socket: &'a SocketFactory,
    /// For IPv4 and IPv6.
    sockets: [Option<OwnedFd>; 2],
}

impl<'a> DatagramSender<'a> {
    pub fn new(create_socket: &'a SocketFactory) -> Self {
        Self { create_socket, sockets: [None, None] }
    }

    pub fn send(
        &mut self,
        source: SocketAddr,
        destination: SocketAddr,
        payload: &[u8],
    ) -> Result<()> {
        let ConnectionKey { program: destination, relay: source } =
            ConnectionKey::new(destination, source);
        let socket = match &mut self.sockets[usize::from(source.is_ipv6())] {
            Some(socket) => socket,
            empty => empty.insert(create_raw_socket(self.create_socket, source)?),
        };
        let length = (HEADER_LENGTH + payload.len()) as u16;
        let header = [source.port(), destination.port(), length, 0].map(u16::to_be_bytes);
        let strip_port = |ip: IpAddr| SocketAddr::new(ip, 0);
        net::bind(&*socket, &strip_port(source.ip()))?;
        let packet = [header.as_flattened(), payload].concat();
        net::sendto(&*socket, &packet, SendFlags::DONTWAIT, &strip_port(destination.ip()))?;
        Ok(())
    }
}

/// A raw socket can send from any port, also from one that the program has bound.
fn create_raw_socket(create_socket: &SocketFactory, address: SocketAddr) -> Result<OwnedFd> {
    let socket = create_ip_socket(create_socket, address, libc::SOCK_RAW, libc::IPPROTO_UDP)?;
    set_option(&socket, SOL_SOCKET, libc::SO_MARK, &RELAY_MARK)?;
    if address.is_ipv6() {
        set_option(&socket, SOL_IPV6, libc::IPV6_TRANSPARENT, &1)?;
        set_option(&socket, SOL_IPV6, libc::IPV6_CHECKSUM, &CHECKSUM_OFFSET)?;
    } else {
        set_option(&socket, SOL_IP, libc::IP_TRANSPARENT, &1)?;
    }
    Ok(socket)
}
