//! Reads each socket's memory use and packet count through netlink, as described in sock_diag(7).

use std::{
    collections::HashMap,
    fs,
    fs::File,
    io::{Read, Write},
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, netlink, socket_with, sockopt};
use splice_lab::namespace::run_in_namespace;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST_DUMP: u16 = 0x301;
const NLMSG_DONE: u16 = 3;
const INET_DIAG_INFO: u16 = 2;
const INET_DIAG_SKMEMINFO: u16 = 7;
const IPPROTO_TCP: u8 = 6;
const IPPROTO_UDP: u8 = 17;
const TCP_TIME_WAIT: u32 = 6;
/// The multicast groups `SKNLGRP_INET_TCP_DESTROY` and `SKNLGRP_INET6_TCP_DESTROY`.
const TCP_DESTROY_GROUPS: u32 = 0b101;
const CLOSE_QUEUE_BYTES: usize = 16 << 20;

const HEADER_LENGTH: usize = 16;
/// `nlmsghdr` and `inet_diag_req_v2`.
const REQUEST_LENGTH: usize = HEADER_LENGTH + 56;
/// Fields of `inet_diag_sockid`.
const REMOTE_PORT_OFFSET: usize = HEADER_LENGTH + 6;
const REMOTE_IP_OFFSET: usize = HEADER_LENGTH + 24;
const COOKIE_OFFSET: usize = HEADER_LENGTH + 44;
/// `tcpi_segs_out` and `tcpi_segs_in`, in 32-bit words of `tcp_info`.
const SEGMENT_COUNT_INDICES: [usize; 2] = [34, 35];
/// `idiag_inode` is the last field of `inet_diag_msg`. Attributes follow it.
const INODE_OFFSET: usize = HEADER_LENGTH + 68;
/// The `SK_MEMINFO_*` indices of `RMEM_ALLOC`, `FWD_ALLOC`, `WMEM_QUEUED`, `OPTMEM` and `BACKLOG`.
const ALLOCATION_INDICES: [usize; 5] = [0, 4, 5, 6, 7];

/// One TCP or UDP socket.
#[derive(Debug, Clone, Copy)]
pub struct Socket {
    /// Identifies the socket even after its close, when it has no inode.
    pub cookie: u64,
    inode: u64,
    pub remote_address: SocketAddr,
    pub buffer_bytes: u64,
    /// TCP segments in both directions, acknowledgements included.
    pub packet_count: u64,
}

/// A netlink socket in one network namespace.
pub struct SocketInspector {
    socket: File,
    buffer: Vec<u8>,
}

impl SocketInspector {
    /// Opens an inspector for `namespace`, or for the caller's own namespace.
    pub fn open(namespace: Option<&str>) -> Result<Self> {
        run_in_namespace(namespace, || {
            let (family, protocol) = (AddressFamily::NETLINK, Some(netlink::SOCK_DIAG));
            let socket = socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol)?;
            Ok(Self { socket: socket.into(), buffer: vec![0; 64 << 10] })
        })
    }

    /// Returns every IPv4 and IPv6 socket of TCP or UDP, by inode.
    pub fn list_sockets(&mut self) -> Result<HashMap<u64, Socket>> {
        let mut sockets = Vec::new();
        for family in [AddressFamily::INET, AddressFamily::INET6] {
            for protocol in [IPPROTO_TCP, IPPROTO_UDP] {
                self.socket.write_all(&encode_request(family, protocol))?;
                while !self.receive_sockets(&mut sockets)? {}
            }
        }
        Ok(sockets.into_iter().map(|socket| (socket.inode, socket)).collect())
    }

    /// Has [`Self::receive_sockets`] wait up to `timeout` for the next TCP socket that closes.
    pub fn subscribe_to_closes(&self, timeout: Duration) -> Result<()> {
        sockopt::set_socket_recv_buffer_size(&self.socket, CLOSE_QUEUE_BYTES)?;
        sockopt::set_socket_timeout(&self.socket, sockopt::Timeout::Recv, Some(timeout))?;
        Ok(bind(&self.socket, &netlink::SocketAddrNetlink::new(0, TCP_DESTROY_GROUPS))?)
    }

    /// Adds the sockets of one datagram to `sockets`, and returns whether a dump has ended.
    pub fn receive_sockets(&mut self, sockets: &mut Vec<Socket>) -> Result<bool> {
        let length = self.socket.read(&mut self.buffer)?;
        parse_datagram(&self.buffer[..length], sockets)
    }
}

/// Returns the inodes of the sockets of `pid`.
pub fn list_socket_inodes(pid: u32) -> Result<Vec<u64>> {
    let parse_inode = |descriptor: fs::DirEntry| {
        let target = fs::read_link(descriptor.path()).ok()?;
        target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    };
    Ok(fs::read_dir(format!("/proc/{pid}/fd"))?.flatten().filter_map(parse_inode).collect())
}

fn encode_request(family: AddressFamily, protocol: u8) -> Vec<u8> {
    let extensions = 1 << (INET_DIAG_SKMEMINFO - 1) | 1 << (INET_DIAG_INFO - 1);
    let mut request = (REQUEST_LENGTH as u32).to_ne_bytes().to_vec();
    request.extend(SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    request.extend(NLM_F_REQUEST_DUMP.to_ne_bytes());
    request.resize(HEADER_LENGTH, 0);
    request.extend([family.as_raw() as u8, protocol, extensions, 0]);
    request.extend((!(1_u32 << TCP_TIME_WAIT)).to_ne_bytes());
    request.resize(REQUEST_LENGTH, 0);
    request
}

/// Adds the sockets in `datagram` to `sockets`, and returns whether the dump has ended.
fn parse_datagram(mut datagram: &[u8], sockets: &mut Vec<Socket>) -> Result<bool> {
    while let Some(length) = read_u32(datagram, 0) {
        let message = datagram.get(..length as usize).context("truncated netlink message")?;
        match read_u16(message, 4) {
            Some(NLMSG_DONE) => return Ok(true),
            Some(SOCK_DIAG_BY_FAMILY) => sockets.extend(parse_socket(message)),
            message_type => bail!("sock_diag answered with message type {message_type:?}"),
        }
        datagram = datagram.get(message.len().next_multiple_of(4)..).unwrap_or_default();
    }
    Ok(false)
}

fn parse_socket(message: &[u8]) -> Option<Socket> {
    let remote_ip = if *message.get(HEADER_LENGTH)? == AddressFamily::INET.as_raw() as u8 {
        IpAddr::from(read_array::<4>(message, REMOTE_IP_OFFSET)?)
    } else {
        IpAddr::from(read_array::<16>(message, REMOTE_IP_OFFSET)?).to_canonical()
    };
    let remote_port = u16::from_be_bytes(read_array(message, REMOTE_PORT_OFFSET)?);
    let list_fields = |attribute_type, indices: &'static [usize]| {
        let payload = find_attribute(message, attribute_type).unwrap_or_default();
        indices.iter().filter_map(move |index| read_u32(payload, 4 * index))
    };
    // The kernel's counters are signed, and a racing read can see a negative one.
    let allocations = list_fields(INET_DIAG_SKMEMINFO, &ALLOCATION_INDICES);
    let buffer_bytes: i64 = allocations.map(|bytes| i64::from(bytes as i32)).sum();
    Some(Socket {
        cookie: u64::from_ne_bytes(read_array(message, COOKIE_OFFSET)?),
        inode: read_u32(message, INODE_OFFSET)?.into(),
        remote_address: SocketAddr::new(remote_ip, remote_port),
        buffer_bytes: buffer_bytes.max(0) as u64,
        packet_count: list_fields(INET_DIAG_INFO, &SEGMENT_COUNT_INDICES).map(u64::from).sum(),
    })
}

fn find_attribute(message: &[u8], attribute_type: u16) -> Option<&[u8]> {
    let mut offset = INODE_OFFSET + 4;
    loop {
        let length = usize::from(read_u16(message, offset)?);
        if read_u16(message, offset + 2)? == attribute_type {
            return message.get(offset + 4..offset + length);
        }
        offset += length.max(4).next_multiple_of(4);
    }
}

fn read_array<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}

fn read_u16(bytes: &[u8], offset: usize) -> Option<u16> {
    read_array(bytes, offset).map(u16::from_ne_bytes)
}

fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    read_array(bytes, offset).map(u32::from_ne_bytes)
}

#[cfg(test)]
mod tests {
    use std::{
        net::{TcpListener, TcpStream},
        os::{fd::OwnedFd, unix::fs::MetadataExt},
    };

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn unread_bytes_are_charged_to_the_receiving_socket() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (receiver, _) = listener.accept().unwrap();
        sender.write_all(&[0; 20_000]).unwrap();
        while receiver.peek(&mut [0; 20_000]).unwrap() < 20_000 {}

        let sockets = SocketInspector::open(None).unwrap().list_sockets().unwrap();

        let inode = File::from(OwnedFd::from(receiver)).metadata().unwrap().ino();
        assert!((20_000..200_000).contains(&sockets[&inode].buffer_bytes));
    }

    proptest! {
        #[test]
        fn parser_never_panics(bytes in prop::collection::vec(0..24_u8, 0..300)) {
            let _ = parse_datagram(&bytes, &mut Vec::new());
            parse_socket(&bytes);
        }
    }
}
