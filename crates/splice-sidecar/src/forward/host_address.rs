//! Finds an address of the host outside loopback, for a server that shares the host's network.

use std::{
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket},
};

use crate::network::list_interface_ips;

/// Destinations whose routes name an address of the host. A service's own address would vanish
/// in a readdress.
pub(super) struct HostAddress {
    destinations: Vec<SocketAddr>,
    is_ipv4: bool,
    last_ip: Option<IpAddr>,
}

impl HostAddress {
    /// Uses the routes to the control nodes in the family of `server`.
    pub fn new(server: SocketAddr, launch_addresses: &[SocketAddr]) -> Self {
        let names = std::env::var("SPLICE_CONTROL_ADDRESSES").unwrap_or_default();
        let addresses = names.split(',').flat_map(|name| name.trim().to_socket_addrs()).flatten();
        let addresses = addresses.chain(launch_addresses.iter().copied());
        let destinations = addresses.filter(|it| it.is_ipv4() == server.is_ipv4()).collect();
        Self { destinations, is_ipv4: server.is_ipv4(), last_ip: None }
    }

    /// Without a route, it returns the last result if the host still has it, or else any address.
    pub fn find_ip(&mut self) -> io::Result<IpAddr> {
        let is_usable = |ip: &IpAddr| {
            let is_link_local = matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local());
            !ip.is_loopback() && !is_link_local && ip.is_ipv4() == self.is_ipv4
        };
        let mut sources = self.destinations.iter().filter_map(|&it| find_source(it).ok());
        self.last_ip = sources.find(is_usable).or_else(|| {
            let ips = list_interface_ips().into_iter().filter(is_usable);
            ips.min_by_key(|&ip| Some(ip) != self.last_ip)
        });
        self.last_ip.ok_or_else(|| {
            let family = if self.is_ipv4 { "IPv4" } else { "IPv6" };
            io::Error::other(format!(
                "the host has no {family} address outside loopback, so the server would take a \
                 remote client for a local one; give --forward an address of the other family"
            ))
        })
    }
}

/// Connecting a UDP socket only looks its route up, and sends nothing.
fn find_source(destination: SocketAddr) -> io::Result<IpAddr> {
    let socket = UdpSocket::bind(if destination.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    socket.connect(destination)?;
    Ok(socket.local_addr()?.ip())
}
