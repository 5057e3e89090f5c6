//! Looks up single TCP connections of the machine by `sock_diag`, which needs no capability.

use std::io::{self, Read};

use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::{
    SockDiagMessage,
    constants::{AF_INET, AF_INET6, IPPROTO_TCP, TCP_LISTEN, TCP_TIME_WAIT},
    inet::{ExtensionFlags, InetRequest, SocketId, StateFlags},
};
use socket2::Socket;
use splice_namespace::network::netlink::open_socket;

use crate::Flow;

/// A reply without extensions has about 130 bytes.
const MAX_MESSAGE_LEN: usize = 512;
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
    fn get_state(&self, Flow { client_address, public_address }: Flow) -> io::Result<Option<u8>> {
        let mut message = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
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
                cookie: ANY_COOKIE,
            },
        }));
        message.header.flags = NLM_F_REQUEST;
        message.finalize();
        let mut buffer = [0; MAX_MESSAGE_LEN];
        message.serialize(&mut buffer);
        self.0.send(&buffer[..message.buffer_len()])?;
        let len = (&self.0).read(&mut buffer)?;
        match NetlinkMessage::deserialize(&buffer[..len]).map_err(io::Error::other)?.payload {
            NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response)) => {
                Ok(Some(response.header.state))
            }
            NetlinkPayload::Error(error) if error.raw_code() == -libc::ENOENT => Ok(None),
            payload => Err(io::Error::other(format!("sock_diag has answered {payload:?}"))),
        }
    }
}
