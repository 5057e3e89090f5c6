//! Looks up TCP connections of the machine by `sock_diag`, which needs no capability.

use std::{
    io::{self, Read},
    net::SocketAddr,
};

use netlink_packet_core::{NLM_F_ACK, NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::{
    SockDiagMessage,
    constants::{
        AF_INET, AF_INET6, IPPROTO_TCP, SOCK_DESTROY, SOCK_DIAG_BY_FAMILY, TCP_LISTEN,
        TCP_SYN_RECV, TCP_TIME_WAIT,
    },
    inet::{ExtensionFlags, InetRequest, InetResponseHeader, SocketId, StateFlags},
};
use socket2::Socket;
use splice_namespace::network::netlink::{open_socket, send_requests};

use crate::Flow;

/// A reply without extensions has about 130 bytes.
const MAX_MESSAGE_LEN: usize = 512;
const MAX_DUMP_DATAGRAM_LEN: usize = 32 << 10;
const ANY_COOKIE: [u8; 8] = [0xff; 8];

pub struct ConnectionTable(Socket);

impl ConnectionTable {
    /// Fails on a kernel without `CONFIG_INET_DIAG`, which would report each connection as missing.
    pub fn open() -> io::Result<Self> {
        let table = Self(open_socket(libc::NETLINK_SOCK_DIAG)?);
        let listener = std::net::TcpListener::bind((std::net::Ipv4Addr::LOCALHOST, 0))?;
        let address = listener.local_addr()?;
        match table.get_state(Flow { client_address: address, public_address: address })? {
            Some(_) => Ok(table),
            None => Err(io::Error::other("the kernel has no sock_diag for TCP")),
        }
    }

    /// Returns whether the kernel has an open, half-open or closing connection for `flow`.
    pub fn has_connection(&self, flow: Flow) -> io::Result<bool> {
        Ok(self.get_state(flow)?.is_some_and(|it| !matches!(it, TCP_LISTEN | TCP_TIME_WAIT)))
    }

    /// Returns the state of the socket that would get the flow's segments.
    fn get_state(&self, flow: Flow) -> io::Result<Option<u8>> {
        Ok(self.find_socket(flow)?.map(|header| header.state))
    }

    fn find_socket(&self, flow: Flow) -> io::Result<Option<InetResponseHeader>> {
        let mut buffer = [0; MAX_MESSAGE_LEN];
        self.0.send(&encode_request(build_request(flow, ANY_COOKIE), SOCK_DIAG_BY_FAMILY, 0))?;
        let len = (&self.0).read(&mut buffer)?;
        match NetlinkMessage::deserialize(&buffer[..len]).map_err(io::Error::other)?.payload {
            NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response)) => {
                Ok(Some(response.header))
            }
            NetlinkPayload::Error(error) if error.raw_code() == -libc::ENOENT => Ok(None),
            payload => Err(io::Error::other(format!("sock_diag has answered {payload:?}"))),
        }
    }
}

/// Returns the local address of each half-open connection of one IP version.
pub fn list_half_open_addresses(is_ipv4: bool) -> io::Result<Vec<SocketAddr>> {
    let request = InetRequest {
        family: if is_ipv4 { AF_INET } else { AF_INET6 },
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::empty(),
        states: StateFlags::SYN_RECV,
        socket_id: if is_ipv4 { SocketId::new_v4() } else { SocketId::new_v6() },
    };
    let socket = open_socket(libc::NETLINK_SOCK_DIAG)?;
    socket.send(&encode_request(request, SOCK_DIAG_BY_FAMILY, NLM_F_DUMP))?;
    let (mut buffer, mut addresses) = (vec![0; MAX_DUMP_DATAGRAM_LEN], Vec::new());
    loop {
        let len = (&socket).read(&mut buffer)?;
        let mut bytes = &buffer[..len];
        while !bytes.is_empty() {
            let message = NetlinkMessage::deserialize(bytes).map_err(io::Error::other)?;
            bytes =
                bytes.get((message.header.length as usize).next_multiple_of(4)..).unwrap_or(&[]);
            match message.payload {
                NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response)) => {
                    let SocketId { source_address, source_port, .. } = response.header.socket_id;
                    addresses.push((source_address, source_port).into());
                }
                NetlinkPayload::Done(_) => return Ok(addresses),
                payload => {
                    return Err(io::Error::other(format!("sock_diag has answered {payload:?}")));
                }
            }
        }
    }
}

/// Deletes the half-open or `TIME_WAIT` socket of `flow`, and sends nothing. It needs `CAP_NET_ADMIN`
/// and `CONFIG_INET_DIAG_DESTROY`.
pub(crate) fn delete_stale_socket(flow: Flow) -> io::Result<()> {
    let table = ConnectionTable(open_socket(libc::NETLINK_SOCK_DIAG)?);
    match table.find_socket(flow)? {
        Some(InetResponseHeader { state: TCP_SYN_RECV | TCP_TIME_WAIT, socket_id, .. }) => {
            // Without the cookie, the request would hit the listener if that socket has just expired.
            let request = build_request(flow, socket_id.cookie);
            send_requests(&table.0, &encode_request(request, SOCK_DESTROY, NLM_F_ACK), 1)
        }
        _ => Ok(()),
    }
}

fn build_request(Flow { client_address, public_address }: Flow, cookie: [u8; 8]) -> InetRequest {
    InetRequest {
        family: if public_address.is_ipv4() { AF_INET } else { AF_INET6 },
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::empty(),
        states: StateFlags::all(),
        socket_id: SocketId {
            source_port: public_address.port(),
            destination_port: client_address.port(),
            source_address: public_address.ip(),
            destination_address: client_address.ip(),
            interface_id: 0,
            cookie,
        },
    }
}

fn encode_request(request: InetRequest, message_type: u16, flags: u16) -> Vec<u8> {
    let mut message = NetlinkMessage::from(SockDiagMessage::InetRequest(request));
    message.finalize();
    (message.header.message_type, message.header.flags) = (message_type, NLM_F_REQUEST | flags);
    let mut buffer = vec![0; message.buffer_len()];
    message.serialize(&mut buffer);
    buffer
}
