//! Tells whether the child names itself by an address of its host.

use std::net::{IpAddr, SocketAddr};

use super::{access::get_access, socket_table::SocketTable};

/// Returns whether `destination`, on whose port the child listens, is no other program's address.
pub(super) async fn is_own_address(destination: SocketAddr) -> bool {
    let ip = destination.ip();
    if !list_interface_ips().contains(&ip) {
        return false;
    }
    let listeners = SocketTable::open(None).and_then(|it| it.list_listeners(destination.port()));
    if !listeners.is_ok_and(|listeners| listeners.iter().all(|it| !it.accepts_ip(ip))) {
        return false;
    }
    // A listed destination may only be restarting. But a wide entry also has the host's own name.
    get_access().is_none_or(|access| !access.is_carried(destination)) || is_hostname_ip(ip).await
}

async fn is_hostname_ip(ip: IpAddr) -> bool {
    let hostname = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let addresses = tokio::net::lookup_host((hostname, 0)).await;
    addresses.is_ok_and(|mut addresses| addresses.any(|it| it.ip() == ip))
}

pub(crate) fn list_interface_ips() -> Vec<IpAddr> {
    let addresses = nix::ifaddrs::getifaddrs().into_iter().flatten().filter_map(|it| it.address);
    let convert = |address: nix::sys::socket::SockaddrStorage| match address.as_sockaddr_in() {
        Some(address) => Some(address.ip().into()),
        None => address.as_sockaddr_in6().map(|address| address.ip().into()),
    };
    addresses.filter_map(convert).collect()
}
