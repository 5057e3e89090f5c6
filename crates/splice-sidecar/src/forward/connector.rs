//! Opens the connections to the server, from and to addresses that give a client no extra trust.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    os::fd::AsFd,
    time::{Duration, Instant},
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
use crate::network::{
    avoid_loopback,
    socket_table::{SocketEntry, SocketTable},
};

/// How long TCP clients wait for the listener of a server that has bound only its UDP port so far.
const TCP_START_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Connector {
    address: SocketAddr,
    /// When a server that has never listened on TCP became ready.
    udp_start_time: Option<Instant>,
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
        udp_check: ListenerCheck,
        host_address: HostAddress,
    },
}

impl Connector {
    pub fn for_namespace(address: SocketAddr, sockets: &SocketFactory) -> Result<Self> {
        let (table, sockets) = (SocketTable::open(Some(sockets))?, sockets.clone());
        Ok(Self {
            address,
            udp_start_time: None,
            network: ServerNetwork::Namespace { sockets, table, listeners: None },
        })
    }

    pub fn for_host(address: SocketAddr, child_pid: i32, control: &[SocketAddr]) -> Self {
        let check = ListenerCheck::new(address, child_pid, SocketTable::list_listeners);
        let udp_check = ListenerCheck::new(address, child_pid, SocketTable::list_udp_sockets);
        let host_address = HostAddress::new(address, control);
        Self {
            address,
            udp_start_time: None,
            network: ServerNetwork::Host { check, udp_check, host_address },
        }
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Returns whether the server has its port for TCP or UDP. Fails if another process has it for TCP.
    pub fn is_server_listening(&mut self) -> Result<bool> {
        if self.has_tcp_listener()? {
            return Ok(true);
        }
        self.udp_start_time = self.has_udp_socket().unwrap_or(false).then(Instant::now);
        Ok(self.udp_start_time.is_some())
    }

    /// Returns whether a TCP client should wait, because the server may still start to listen.
    pub fn is_tcp_starting(&mut self) -> bool {
        if let Some(time) = self.udp_start_time
            && (time.elapsed() > TCP_START_TIMEOUT || self.has_tcp_listener().unwrap_or(true))
        {
            self.udp_start_time = None;
        }
        self.udp_start_time.is_some()
    }

    /// Fails if another process has the server's UDP port.
    pub fn has_udp_socket(&mut self) -> Result<bool> {
        match &mut self.network {
            ServerNetwork::Namespace { table, .. } => table.has_udp_socket(self.address.port()),
            ServerNetwork::Host { udp_check, .. } => udp_check.refresh(),
        }
    }

    /// Returns a non-blocking socket for one flow to a server on the host's network.
    pub fn connect_udp_socket(&mut self, client: Client) -> io::Result<Socket> {
        let ServerNetwork::Host { udp_check, host_address, .. } = &mut self.network else {
            return Err(io::ErrorKind::Unsupported.into());
        };
        let (socket, destination) =
            open_host_socket(self.address, Type::DGRAM, client, udp_check, host_address)?;
        socket.connect(&SocketAddr::new(destination, self.address.port()).into()).map(|()| socket)
    }

    fn has_tcp_listener(&mut self) -> Result<bool> {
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

    /// Returns the main process of a server on the host's network.
    pub fn get_listener_pid(&self) -> Option<i32> {
        let ServerNetwork::Host { check, .. } = &self.network else { return None };
        check.get_owner_pid()
    }

    /// See [`ListenerCheck::find_next_owner`].
    pub fn find_next_listener_owner(&mut self) -> bool {
        let ServerNetwork::Host { check, .. } = &mut self.network else { return false };
        check.find_next_owner()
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
                open_namespace_socket(sockets, client, listeners, Some(self.address.ip()))?
            }
            ServerNetwork::Host { check, host_address, .. } => {
                open_host_socket(self.address, Type::STREAM, client, check, host_address)?
            }
        };
        match socket.connect(&SocketAddr::new(destination, self.address.port()).into()) {
            Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
            _ => Ok(socket),
        }
    }
}

/// Returns a non-blocking socket for `client`, and the IP at which it reaches the server at `address`.
fn open_host_socket(
    address: SocketAddr,
    kind: Type,
    client: Client,
    check: &ListenerCheck,
    host_address: &mut HostAddress,
) -> io::Result<(Socket, IpAddr)> {
    let socket = Socket::new(Domain::for_address(address), kind.nonblocking(), None)?;
    let (source, destination) = match client {
        Client::Local(ip) => (Some(ip).filter(|ip| ip.is_ipv4() == address.is_ipv4()), None),
        Client::Remote(_) => {
            let ip = host_address.find_ip()?;
            (Some(ip), Some(ip).filter(|_| check.has_wildcard()))
        }
    };
    source.map_or(Ok(()), |source| bind_source(&socket, source))?;
    Ok((socket, destination.unwrap_or(address.ip())))
}

/// Returns a non-blocking socket for `client` in the child's namespace, and the IP at which it reaches
/// one of `listeners`.
pub(crate) fn open_namespace_socket(
    sockets: &SocketFactory,
    client: Client,
    listeners: &[SocketEntry],
    configured_ip: Option<IpAddr>,
) -> io::Result<(Socket, IpAddr)> {
    let (source, destination) = select_addresses(client, listeners, configured_ip)
        .ok_or(io::ErrorKind::ConnectionRefused)?;
    let domain = Domain::for_address((source, 0).into());
    let socket = sockets.create_transparent_socket(domain, Type::STREAM, None, Verdict::Deliver)?;
    bind_source(&socket, source)?;
    let destination = match client {
        Client::Local(_) => destination,
        Client::Remote(_) => avoid_loopback(sockets, &socket, destination, listeners)?,
    };
    Ok((socket, destination))
}

/// Leaves the choice of the port to `connect`, which can reuse more ports than `bind`.
fn bind_source(socket: &Socket, source: IpAddr) -> io::Result<()> {
    set_integer_option(socket.as_fd(), libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)?;
    socket.bind(&SocketAddr::new(source, 0).into())
}
