//! Queries of the sockets in the program's network namespace, through `sock_diag`.

use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;

use anyhow::{Result, bail};
use netlink_packet_core::{NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::inet::{
    ExtensionFlags, InetRequest, InetResponseHeader, SocketId, StateFlags,
};
use rustix::net::{self, RecvFlags, SendFlags};

use crate::{ConnectionKey, SocketFactory};

/// The cookie that matches every socket.
pub const ANY_COOKIE: [u8; 8] = [0xff; 8];

pub struct DiagnosticsSocket(OwnedFd);

impl DiagnosticsSocket {
    pub fn open(create_socket: &SocketFactory) -> Result<Self> {
        Ok(Self(create_socket(libc::AF_NETLINK, libc::SOCK_RAW, libc::NETLINK_SOCK_DIAG)?))
    }

    /// Returns all sockets that match `request`. Without `is_dump`, it names at most one.
    pub fn query(&self, request: SockDiagMessage, is_dump: bool) -> Result<Vec<SockDiagMessage>> {
        let mut message = NetlinkMessage::from(request);
        message.header.flags = NLM_F_REQUEST | if is_dump { NLM_F_DUMP } else { 0 };
        message.finalize();
        let (mut buffer, mut responses) = (vec![0; 32 << 10], Vec::new());
        message.serialize(&mut buffer);
        net::send(&self.0, &buffer[..message.buffer_len()], SendFlags::empty())?;
        while is_dump || responses.is_empty() {
            let (length, _) = net::recv(&self.0, &mut buffer, RecvFlags::empty())?;
            let mut datagram = &buffer[..length];
            while !datagram.is_empty() {
                let message = NetlinkMessage::deserialize(datagram)?;
                datagram = &datagram[message.header.length as usize..];
                match message.payload {
                    NetlinkPayload::InnerMessage(response) => responses.push(response),
                    NetlinkPayload::Done(_) => return Ok(responses),
                    NetlinkPayload::Error(error)
                        if !is_dump && error.raw_code() == -libc::ENOENT =>
                    {
                        return Ok(responses);
                    }
                    payload => bail!("unexpected sock_diag response {payload:?}"),
                }
            }
        }
        Ok(responses)
    }

    /// Returns the TCP state of the socket that would receive the relay's segments of `key`.
    pub fn find_tcp_state(&self, key: ConnectionKey) -> Result<Option<u8>> {
        let request = build_request(libc::IPPROTO_TCP, key.program, key.relay);
        Ok(self.query_ip_sockets(request, false)?.first().map(|socket| socket.state))
    }

    /// Of the sockets that have one address, the one that was bound last comes first.
    pub fn list_udp_sockets(&self) -> Result<Vec<InetResponseHeader>> {
        let mut sockets = Vec::new();
        for ip in [IpAddr::from([0u8; 4]), IpAddr::from([0u8; 16])] {
            let address = SocketAddr::new(ip, 0);
            let request = build_request(libc::IPPROTO_UDP, address, address);
            sockets.extend(self.query_ip_sockets(request, true)?);
        }
        Ok(sockets)
    }

    fn query_ip_sockets(
        &self,
        request: InetRequest,
        is_dump: bool,
    ) -> Result<Vec<InetResponseHeader>> {
        let responses = self.query(SockDiagMessage::InetRequest(request), is_dump)?;
        Ok(Vec::from_iter(responses.into_iter().filter_map(|response| match response {
            SockDiagMessage::InetResponse(response) => Some(response.header),
            _ => None,
        })))
    }
}

fn build_request(protocol: i32, local: SocketAddr, remote: SocketAddr) -> InetRequest {
    InetRequest {
        family: if local.is_ipv6() { libc::AF_INET6 } else { libc::AF_INET } as u8,
        protocol: protocol as u8,
        extensions: ExtensionFlags::empty(),
        states: StateFlags::from_bits_retain(u32::MAX),
        socket_id: SocketId {
            source_port: local.port(),
            destination_port: remote.port(),
            source_address: local.ip(),
            destination_address: remote.ip(),
            interface_id: 0,
            cookie: ANY_COOKIE,
        },
    }
}
