//! Selects the source address of the connections to the server.
//!
//! A server tells local clients from remote ones by their address, and may trust loopback.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs, UdpSocket},
    os::fd::AsFd,
};

use socket2::Socket;
use splice_api::{LAUNCH_FILE_VARIABLE, LaunchFile};
use splice_io::socket::set_integer_option;

const IPPROTO_IP: i32 = 0;
/// Leaves the choice of the port to `connect`, which can reuse more ports than `bind`.
const IP_BIND_ADDRESS_NO_PORT: i32 = 24;

/// Destinations whose routes name an address of the host. A service's own address would vanish
/// in a readdress.
pub(super) struct SourceSelector(Vec<SocketAddr>);

impl SourceSelector {
    /// Uses the routes to the control nodes in the family of `server`.
    pub fn new(server: SocketAddr) -> Self {
        let names = std::env::var("SPLICE_CONTROL_ADDRESSES").unwrap_or_default();
        let control_addresses =
            names.split(',').flat_map(|name| name.trim().to_socket_addrs()).flatten();
        let control_addresses =
            control_addresses.chain(read_launch_addresses().unwrap_or_default());
        Self(control_addresses.filter(|it| it.is_ipv4() == server.is_ipv4()).collect())
    }

    /// Binds `socket` to an address of the host other than loopback, if there is one.
    pub fn bind_socket(&self, socket: &Socket) -> io::Result<()> {
        let mut sources = self.0.iter().filter_map(|&destination| find_source(destination).ok());
        let Some(mut source) = sources.find(|source| !source.ip().is_loopback()) else {
            return Ok(());
        };
        source.set_port(0);
        set_integer_option(socket.as_fd(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)?;
        socket.bind(&source.into())
    }
}

fn read_launch_addresses() -> Option<Vec<SocketAddr>> {
    let bytes = std::fs::read(std::env::var_os(LAUNCH_FILE_VARIABLE)?).ok()?;
    serde_json::from_slice(&bytes).ok().map(|file: LaunchFile| file.control_addresses)
}

/// Connecting a UDP socket only looks its route up, and sends nothing.
fn find_source(destination: SocketAddr) -> io::Result<SocketAddr> {
    let socket = UdpSocket::bind(if destination.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    socket.connect(destination)?;
    socket.local_addr()
}
