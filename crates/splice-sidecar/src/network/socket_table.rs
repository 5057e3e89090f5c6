//! Lists sockets by `sock_diag`. Unlike `/proc/net/tcp`, that skips unrelated connections.

use std::{
    io::Read,
    net::{IpAddr, SocketAddr},
};

use anyhow::{Result, bail};
use netlink_packet_core::{NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::{
    SockDiagMessage,
    constants::{AF_INET, AF_INET6, AF_NETLINK, IPPROTO_TCP, IPPROTO_UDP},
    inet::{ExtensionFlags, InetRequest, SocketId, StateFlags, nlas::Nla},
};
use socket2::{Socket, Type};
use splice_namespace::SocketFactory;

use super::Flow;

const NETLINK_SOCK_DIAG: i32 = 4;
/// The kernel fills no netlink datagram past this size.
const DATAGRAM_BYTES: usize = 32 << 10;

/// The sockets of one network namespace.
pub(crate) struct SocketTable {
    socket: Socket,
    families: Vec<(u8, SocketId)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct SocketEntry {
    pub address: SocketAddr,
    pub peer_address: SocketAddr,
    pub is_v6_only: bool,
    pub inode: u64,
    /// What the receive queue of a UDP socket takes, and its limit, with the kernel's overhead.
    pub queued_bytes: u32,
    pub buffer_bytes: u32,
}

impl SocketEntry {
    /// Returns whether this listener gets the connections to its port at `ip`.
    pub fn accepts_ip(&self, ip: IpAddr) -> bool {
        match self.address.ip().to_canonical() {
            own_ip if !own_ip.is_unspecified() => own_ip == ip,
            IpAddr::V4(_) => ip.is_ipv4(),
            IpAddr::V6(_) => ip.is_ipv6() || !self.is_v6_only,
        }
    }
}

impl SocketTable {
    /// Without `sockets`, the namespace is the host's.
    pub fn open(sockets: Option<&SocketFactory>) -> Result<Self> {
        let (domain, protocol) = (i32::from(AF_NETLINK).into(), Some(NETLINK_SOCK_DIAG.into()));
        let socket = match sockets {
            Some(sockets) => sockets.create_socket(domain, Type::DGRAM, protocol),
            None => Socket::new(domain, Type::DGRAM, protocol),
        };
        let mut families = vec![(AF_INET, SocketId::new_v4()), (AF_INET6, SocketId::new_v6())];
        families.truncate(1 + usize::from(sockets.is_none_or(SocketFactory::has_ipv6)));
        Ok(Self { socket: socket?, families })
    }

    pub fn list_listeners(&self, port: u16) -> Result<Vec<SocketEntry>> {
        self.list_sockets(IPPROTO_TCP, StateFlags::LISTEN, port)
    }

    /// Returns whether a socket at `source` waits for the answer to its SYN.
    pub fn is_connecting(&self, source: SocketAddr) -> Result<bool> {
        Ok(!self.list_sockets(IPPROTO_TCP, StateFlags::SYN_SENT, source.port())?.is_empty())
    }

    /// Returns each TCP connection with its canonical addresses, and the inode of its socket.
    pub fn list_connections(&self) -> Result<Vec<(Flow, u64)>> {
        let states = StateFlags::ESTABLISHED | StateFlags::CLOSE_WAIT | StateFlags::FIN_WAIT2;
        let describe_entry = |entry: SocketEntry| {
            let [source, destination] = [entry.address, entry.peer_address]
                .map(|it| (it.ip().to_canonical(), it.port()).into());
            (Flow { source, destination }, entry.inode)
        };
        Ok(self.list_sockets(IPPROTO_TCP, states, 0)?.into_iter().map(describe_entry).collect())
    }

    pub fn has_udp_socket(&self, port: u16) -> Result<bool> {
        Ok(!self.list_udp_sockets(port)?.is_empty())
    }

    pub fn list_udp_sockets(&self, port: u16) -> Result<Vec<SocketEntry>> {
        self.list_sockets(IPPROTO_UDP, StateFlags::all(), port)
    }

    /// A `port` of 0 matches all.
    fn list_sockets(
        &self,
        protocol: u8,
        states: StateFlags,
        port: u16,
    ) -> Result<Vec<SocketEntry>> {
        let mut entries = Vec::new();
        for (family, socket_id) in self.families.clone() {
            let socket_id = SocketId { source_port: port, ..socket_id };
            let extensions = match protocol {
                IPPROTO_UDP => ExtensionFlags::SKMEMINFO,
                _ => ExtensionFlags::empty(),
            };
            let request =
                InetRequest { family, protocol, extensions, states: states.clone(), socket_id };
            self.dump_sockets(request, &mut entries)?;
        }
        entries.retain(|entry| port == 0 || entry.address.port() == port);
        Ok(entries)
    }

    fn dump_sockets(&self, request: InetRequest, entries: &mut Vec<SocketEntry>) -> Result<()> {
        let mut message = NetlinkMessage::from(SockDiagMessage::InetRequest(request));
        message.header.flags = NLM_F_REQUEST | NLM_F_DUMP;
        message.finalize();
        let mut buffer = [0; DATAGRAM_BYTES];
        message.serialize(&mut buffer);
        self.socket.send(&buffer[..message.buffer_len()])?;
        loop {
            let byte_count = (&self.socket).read(&mut buffer)?;
            let mut datagram = &buffer[..byte_count];
            while !datagram.is_empty() {
                let message = NetlinkMessage::deserialize(datagram)?;
                datagram = &datagram[message.header.length as usize..];
                match message.payload {
                    NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response)) => {
                        let id = &response.header.socket_id;
                        let memory = response.nlas.iter().find_map(|nla| match nla {
                            Nla::MemInfo(it) => Some((it.receive_queue, it.receive_queue_max)),
                            _ => None,
                        });
                        let (queued_bytes, buffer_bytes) = memory.unwrap_or_default();
                        entries.push(SocketEntry {
                            address: (id.source_address, id.source_port).into(),
                            peer_address: (id.destination_address, id.destination_port).into(),
                            is_v6_only: response.nlas.contains(&Nla::SkV6Only(true)),
                            inode: response.header.inode.into(),
                            queued_bytes,
                            buffer_bytes,
                        });
                    }
                    NetlinkPayload::Done(_) => return Ok(()),
                    payload => bail!("unexpected sock_diag response {payload:?}"),
                }
            }
        }
    }
}
