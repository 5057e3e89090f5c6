//! Reads the kernel's memory use per socket through netlink, as described in sock_diag(7).

use std::{
    collections::HashMap,
    fs::File,
    io::{Read, Write},
};

use anyhow::{Context, Result, bail};
use rustix::net::{AddressFamily, SocketFlags, SocketType, netlink, socket_with};
use splice_lab::namespace::run_in_namespace;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST_DUMP: u16 = 0x301;
const NLMSG_DONE: u16 = 3;
const INET_DIAG_SKMEMINFO: u16 = 7;
const IPPROTO_TCP: u8 = 6;
const IPPROTO_UDP: u8 = 17;
const TCP_TIME_WAIT: u32 = 6;

const HEADER_LENGTH: usize = 16;
/// `nlmsghdr` and `inet_diag_req_v2`.
const REQUEST_LENGTH: usize = HEADER_LENGTH + 56;
/// `idiag_inode` is the last field of `inet_diag_msg`. Attributes follow it.
const INODE_OFFSET: usize = HEADER_LENGTH + 68;
/// The `SK_MEMINFO_*` indices of `RMEM_ALLOC`, `FWD_ALLOC`, `WMEM_QUEUED`, `OPTMEM` and `BACKLOG`.
const ALLOCATION_INDICES: [usize; 5] = [0, 4, 5, 6, 7];

/// A netlink socket in one network namespace.
pub struct SocketInspector {
    socket: File,
}

impl SocketInspector {
    /// Opens an inspector for `namespace`, or for the caller's own namespace.
    pub fn open(namespace: Option<&str>) -> Result<Self> {
        run_in_namespace(namespace, || {
            let (family, protocol) = (AddressFamily::NETLINK, Some(netlink::SOCK_DIAG));
            let socket = socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol)?;
            Ok(Self { socket: socket.into() })
        })
    }

    /// Returns the buffer bytes of every IPv4 and IPv6 socket of TCP or UDP, by inode.
    pub fn read_buffer_bytes(&mut self) -> Result<HashMap<u64, u64>> {
        let mut bytes_by_inode = HashMap::new();
        let mut buffer = vec![0; 64 << 10];
        for family in [AddressFamily::INET, AddressFamily::INET6] {
            for protocol in [IPPROTO_TCP, IPPROTO_UDP] {
                self.socket.write_all(&encode_request(family, protocol))?;
                let mut is_done = false;
                while !is_done {
                    let length = self.socket.read(&mut buffer)?;
                    is_done = parse_datagram(&buffer[..length], &mut bytes_by_inode)?;
                }
            }
        }
        Ok(bytes_by_inode)
    }
}

fn encode_request(family: AddressFamily, protocol: u8) -> Vec<u8> {
    let mut request = (REQUEST_LENGTH as u32).to_ne_bytes().to_vec();
    request.extend(SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    request.extend(NLM_F_REQUEST_DUMP.to_ne_bytes());
    request.resize(HEADER_LENGTH, 0);
    request.extend([family.as_raw() as u8, protocol, 1 << (INET_DIAG_SKMEMINFO - 1), 0]);
    request.extend((!(1_u32 << TCP_TIME_WAIT)).to_ne_bytes());
    request.resize(REQUEST_LENGTH, 0);
    request
}

/// Adds the sockets in `datagram` to `bytes_by_inode`, and returns whether the dump has ended.
fn parse_datagram(mut datagram: &[u8], bytes_by_inode: &mut HashMap<u64, u64>) -> Result<bool> {
    while let Some(length) = read_u32(datagram, 0) {
        let message = datagram.get(..length as usize).context("truncated netlink message")?;
        match read_u16(message, 4) {
            Some(NLMSG_DONE) => return Ok(true),
            Some(SOCK_DIAG_BY_FAMILY) => bytes_by_inode.extend(parse_socket(message)),
            message_type => bail!("sock_diag answered with message type {message_type:?}"),
        }
        datagram = datagram.get(message.len().next_multiple_of(4)..).unwrap_or_default();
    }
    Ok(false)
}

fn parse_socket(message: &[u8]) -> Option<(u64, u64)> {
    let inode = read_u32(message, INODE_OFFSET)?;
    let mut offset = INODE_OFFSET + 4;
    while read_u16(message, offset + 2)? != INET_DIAG_SKMEMINFO {
        offset += usize::from(read_u16(message, offset)?).max(4).next_multiple_of(4);
    }
    // The kernel's counters are signed, and a racing read can see a negative one.
    let read_field = |index| Some(i64::from(read_u32(message, offset + 4 + 4 * index)? as i32));
    let bytes: i64 = ALLOCATION_INDICES.into_iter().map(read_field).sum::<Option<_>>()?;
    Some((inode.into(), bytes.max(0) as u64))
}

fn read_u16(bytes: &[u8], offset: usize) -> Option<u16> {
    Some(u16::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?))
}

fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?))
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

        let bytes_by_inode = SocketInspector::open(None).unwrap().read_buffer_bytes().unwrap();

        let inode = File::from(OwnedFd::from(receiver)).metadata().unwrap().ino();
        assert!((20_000..200_000).contains(&bytes_by_inode[&inode]));
    }

    proptest! {
        #[test]
        fn parser_never_panics(bytes in prop::collection::vec(0..24_u8, 0..300)) {
            let _ = parse_datagram(&bytes, &mut HashMap::new());
            parse_socket(&bytes);
        }
    }
}
