//! Opens the connections to the server, from and to addresses that give a client no extra trust.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    os::fd::AsFd,
};

use anyhow::Result;
use rustix::io::Errno;
use socket2::{Domain, Socket, Type};
use splice_io::socket::set_integer_option;
use splice_namespace::{SocketFactory, network::Verdict};

use super::{
    addresses::{Client, select_addresses},
    host_address::HostAddress,
    listener::ListenerCheck,
};
use crate::network::socket_table::{SocketEntry, SocketTable};

pub(super) struct Connector {
    address: SocketAddr,
    network: ServerNetwork,
}

enum ServerNetwork {
    Namespace {
        sockets: SocketFactory,
        table: SocketTable,
        /// `None` until the turn's first connection.
        listeners: Option<Vec<SocketEntry>>,
    },
    Host {
        check: ListenerCheck,
        host_address: HostAddress,
    },
}

impl Connector {
    pub fn for_namespace(address: SocketAddr, sockets: &SocketFactory) -> Result<Self> {
        let (table, sockets) = (SocketTable::open(Some(sockets))?, sockets.clone());
        Ok(Self { address, network: ServerNetwork::Namespace { sockets, table, listeners: None } })
    }

    pub fn for_host(address: SocketAddr, child_pid: i32, control: &[SocketAddr]) -> Self {
        let check = ListenerCheck::new(address, child_pid);
        let host_address = HostAddress::new(address, control);
        Self { address, network: ServerNetwork::Host { check, host_address } }
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Fails if another process has the server's port.
    pub fn is_server_listening(&mut self) -> Result<bool> {
        match &mut self.network {
            ServerNetwork::Namespace { table, .. } => {
                Ok(!table.list_listeners(self.address.port())?.is_empty())
            }
            ServerNetwork::Host { check, .. } => check.refresh(),
        }
    }

    /// Succeeds if every connection made since the last call has reached the child.
    pub fn verify_connections(&mut self) -> Result<()> {
        match &mut self.network {
            ServerNetwork::Namespace { .. } => Ok(()),
            ServerNetwork::Host { check, .. } => check.verify_unchanged(),
        }
    }

    pub fn forget_listeners(&mut self) {
        if let ServerNetwork::Namespace { listeners, .. } = &mut self.network {
            *listeners = None;
        }
    }

    /// Returns a non-blocking socket that has started to connect.
    pub fn connect(&mut self, client: Client) -> io::Result<Socket> {
        let (socket, destination) = match &mut self.network {
            ServerNetwork::Namespace { sockets, table, listeners } => {
                let listeners = match listeners {
                    Some(listeners) => listeners,
                    None => listeners.insert(
                        table.list_listeners(self.address.port()).map_err(io::Error::other)?,
                    ),
                };
                let (source, destination) =
                    select_addresses(client, listeners, Some(self.address.ip()))
                        .ok_or(io::ErrorKind::ConnectionRefused)?;
                (open_namespace_socket(sockets, source)?, destination)
            }
            ServerNetwork::Host { check, host_address } => {
                let socket = Socket::new(Domain::for_address(self.address), Type::STREAM, None)?;
                socket.set_nonblocking(true)?;
                let source = match client {
                    Client::Local(_) => None,
                    Client::Remote(_) => Some(host_address.find_ip()?),
                };
                source.map_or(Ok(()), |source| bind_source(&socket, source))?;
                (socket, source.filter(|_| check.has_wildcard()).unwrap_or(self.address.ip()))
            }
        };
        match socket.connect(&SocketAddr::new(destination, self.address.port()).into()) {
            Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
            _ => Ok(socket),
        }
    }
}

/// Returns a non-blocking socket in the child's namespace that has the address `source`.
pub(crate) fn open_namespace_socket(sockets: &SocketFactory, source: IpAddr) -> io::Result<Socket> {
    let domain = Domain::for_address((source, 0).into());
    let socket = sockets.create_transparent_socket(domain, Type::STREAM, None, Verdict::Deliver)?;
    bind_source(&socket, source)?;
    Ok(socket)
}

/// Leaves the choice of the port to `connect`, which can reuse more ports than `bind`.
fn bind_source(socket: &Socket, source: IpAddr) -> io::Result<()> {
    set_integer_option(socket.as_fd(), libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)?;
    socket.bind(&SocketAddr::new(source, 0).into())
}
