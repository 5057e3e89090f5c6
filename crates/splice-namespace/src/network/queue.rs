//! The netfilter queue in which the program's SYN segments and outbound datagrams wait.

use std::{
    io::{self, Read},
    os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd},
};

use socket2::{Domain, Socket, Type};

use super::netlink::{self, Attributes, find_attribute, split_message, start_netfilter_body};
use super::rules;
use crate::SocketFactory;

pub(super) const QUEUE_NUMBER: u16 = 0;
pub(super) const REPLY_QUEUE_NUMBER: u16 = 1;
const MAX_PACKET_BYTES: u32 = 0xffff;
/// The rest is for the message's other attributes.
const BUFFER_BYTES: usize = MAX_PACKET_BYTES as usize + 4096;
/// The kernel drops packets beyond either limit, and caps the second at `net.core.rmem_max`.
const MAX_PACKET_COUNT: i32 = 65_536;
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
const NETFILTER_HEADER_BYTES: usize = 4;

/// What happens to a packet. The value is its mark.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// It reaches the socket that has its destination address.
    Deliver = 1,
    /// It reaches the transparent listener on [`DIVERT_PORT`](super::DIVERT_PORT).
    Divert,
    /// Its sender gets `ECONNREFUSED`.
    Refuse,
    /// Its sender gets `EHOSTUNREACH`.
    HostUnreachable,
    /// Its sender gets `ENETUNREACH`.
    NetworkUnreachable,
    Discard,
}

/// Each one needs one [`PacketQueue::send_verdict`].
#[derive(Debug)]
pub struct PacketId([u8; 4]);

/// Without one, the kernel drops the packets.
pub struct PacketQueue(Socket);

impl PacketQueue {
    pub fn open(sockets: &SocketFactory) -> io::Result<Self> {
        Self::bind(sockets, QUEUE_NUMBER)
    }

    fn bind(sockets: &SocketFactory, number: u16) -> io::Result<Self> {
        let socket = open_netfilter_socket(sockets)?;
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        let copy_mode = [&MAX_PACKET_BYTES.to_be_bytes()[..], &[libc::NFQNL_COPY_PACKET as u8]];
        let body = start_netfilter_body(libc::AF_UNSPEC, number)
            .add_bytes(libc::NFQA_CFG_CMD as u16, &[libc::NFQNL_CFG_CMD_BIND as u8, 0, 0, 0])
            .add_bytes(libc::NFQA_CFG_PARAMS as u16, &copy_mode.concat())
            .add_integer(libc::NFQA_CFG_QUEUE_MAXLEN as u16, MAX_PACKET_COUNT);
        let request = encode_message(libc::NFQNL_MSG_CONFIG, libc::NLM_F_ACK, body);
        netlink::send_requests(&socket, &request, 1)?;
        socket.set_nonblocking(true)?;
        Ok(Self(socket))
    }

    /// Returns the next packet from its IP header on, or `WouldBlock`.
    pub fn receive_packet<'a>(&self, buffer: &'a mut Vec<u8>) -> io::Result<(PacketId, &'a [u8])> {
        buffer.resize(BUFFER_BYTES, 0);
        let byte_count = loop {
            match (&self.0).read(buffer) {
                Ok(byte_count) if parse_packet(&buffer[..byte_count]).is_some() => {
                    break byte_count;
                }
                Err(error) if error.raw_os_error() != Some(libc::ENOBUFS) => return Err(error),
                // An overflow, which is packet loss, or the error of a verdict.
                _ => {}
            }
        };
        parse_packet(&buffer[..byte_count]).ok_or(io::ErrorKind::InvalidData.into())
    }

    pub fn send_verdict(&self, PacketId(id): PacketId, verdict: Verdict) -> io::Result<()> {
        let code = if verdict == Verdict::Discard { libc::NF_DROP } else { libc::NF_ACCEPT };
        let body = start_netfilter_body(libc::AF_UNSPEC, QUEUE_NUMBER)
            .add_bytes(libc::NFQA_VERDICT_HDR as u16, &[code.to_be_bytes(), id].concat())
            .add_integer(libc::NFQA_MARK as u16, verdict as i32);
        self.0.send(&encode_message(libc::NFQNL_MSG_VERDICT, 0, body)).map(drop)
    }
}

/// The datagrams that the program sends from one port, before they reach the [`PacketQueue`].
pub struct ReplyQueue {
    queue: PacketQueue,
    /// The last packet that was received and has no verdict.
    last_id: Option<PacketId>,
    /// The last such packet before it.
    previous_id: Option<PacketId>,
    _rule_socket: Socket,
}

impl ReplyQueue {
    /// A namespace can have only one, and drops those datagrams after its close.
    pub fn open(sockets: &SocketFactory, port: u16) -> io::Result<Self> {
        let queue = PacketQueue::bind(sockets, REPLY_QUEUE_NUMBER)?;
        let _rule_socket = rules::install_reply_rule(|| open_netfilter_socket(sockets), port)?;
        Ok(Self { queue, last_id: None, previous_id: None, _rule_socket })
    }

    /// Like [`PacketQueue::receive_packet`]. The kernel keeps the packet until one of the next calls.
    pub fn receive_packet<'a>(&mut self, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        let (id, packet) = self.queue.receive_packet(buffer)?;
        self.previous_id = self.last_id.replace(id);
        Ok(packet)
    }

    /// Lets the packet that was just received continue, as if this queue did not exist.
    pub fn release_last_packet(&mut self) -> io::Result<()> {
        let id = std::mem::replace(&mut self.last_id, self.previous_id.take());
        self.send_verdict(libc::NFQNL_MSG_VERDICT, libc::NF_ACCEPT, id)
    }

    /// Drops all other packets that were received, with one system call.
    pub fn discard_packets(&mut self) -> io::Result<()> {
        let id = self.last_id.take();
        self.send_verdict(libc::NFQNL_MSG_VERDICT_BATCH, libc::NF_DROP, id)
    }

    fn send_verdict(&self, kind: i32, code: i32, id: Option<PacketId>) -> io::Result<()> {
        let Some(PacketId(id)) = id else { return Ok(()) };
        let body = start_netfilter_body(libc::AF_UNSPEC, REPLY_QUEUE_NUMBER)
            .add_bytes(libc::NFQA_VERDICT_HDR as u16, &[code.to_be_bytes(), id].concat());
        self.queue.0.send(&encode_message(kind, 0, body)).map(drop)
    }
}

impl AsFd for ReplyQueue {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.queue.as_fd()
    }
}

impl AsFd for PacketQueue {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl AsRawFd for PacketQueue {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

fn open_netfilter_socket(sockets: &SocketFactory) -> io::Result<Socket> {
    let (domain, protocol) = (Domain::from(libc::AF_NETLINK), libc::NETLINK_NETFILTER.into());
    sockets.create_socket(domain, Type::RAW, Some(protocol))
}

fn encode_message(kind: i32, flags: i32, body: Attributes) -> Vec<u8> {
    body.into_message(libc::NFNL_SUBSYS_QUEUE << 8 | kind, flags)
}

fn parse_packet(datagram: &[u8]) -> Option<(PacketId, &[u8])> {
    let (_, body) = split_message(datagram)
        .filter(|&(kind, _)| kind == libc::NFNL_SUBSYS_QUEUE << 8 | libc::NFQNL_MSG_PACKET)?;
    let attributes = body.get(NETFILTER_HEADER_BYTES..)?;
    let id = find_attribute(attributes, libc::NFQA_PACKET_HDR as u16)?.first_chunk()?;
    Some((PacketId(*id), find_attribute(attributes, libc::NFQA_PAYLOAD as u16).unwrap_or(&[])))
}
