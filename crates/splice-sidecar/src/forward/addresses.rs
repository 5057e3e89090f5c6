//! Selects both addresses of a connection to a server in its own network namespace.
//!
//! A server tells local clients from remote ones by either address, and may trust loopback.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use serde::{Deserialize, Serialize};
use splice_namespace::network::{PROGRAM_IPV4, PROGRAM_IPV6};

use crate::network::socket_table::SocketEntry;

/// 240.0.0.0/4 is reserved, so no real client has such an address.
const SUBSTITUTE_IPV4_PREFIX: u32 = 0xf000_0000;
/// Leaves out the broadcast address.
const SUBSTITUTE_IPV4_MASK: u32 = 0x07ff_ffff;
/// The local-use translation prefix of RFC 8215. The last 32 bits are the IPv4 address.
const SUBSTITUTE_IPV6_PREFIX: Ipv6Addr = Ipv6Addr::new(0x64, 0xff9b, 1, 0xffff, 0, 0, 0, 0);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Client {
    /// It runs on the server's machine, and has this loopback address.
    Local(IpAddr),
    Remote(IpAddr),
}

impl Client {
    /// The loopback of another machine, such as a gateway's, is not local to the server.
    pub fn new(ip: IpAddr, is_same_machine: bool) -> Self {
        match ip.to_canonical() {
            ip if ip.is_loopback() && is_same_machine => Self::Local(ip),
            ip => Self::Remote(ip),
        }
    }
}

/// Returns whether `ip` has a meaning only inside the namespace.
pub(crate) fn is_reserved_address(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => {
            ip == PROGRAM_IPV4 || ip.to_bits() & !SUBSTITUTE_IPV4_MASK == SUBSTITUTE_IPV4_PREFIX
        }
        IpAddr::V6(ip) => {
            ip == PROGRAM_IPV6 || ip.to_bits() >> 32 == SUBSTITUTE_IPV6_PREFIX.to_bits() >> 32
        }
    }
}

/// Returns the source and the destination, or `None` if no listener is reachable.
pub(crate) fn select_addresses(
    client: Client,
    listeners: &[SocketEntry],
    configured_ip: Option<IpAddr>,
) -> Option<(IpAddr, IpAddr)> {
    let (Client::Local(client_ip) | Client::Remote(client_ip)) = client;
    let is_local = matches!(client, Client::Local(_));
    let standard_ips: [IpAddr; 4] = [
        Ipv4Addr::LOCALHOST.into(),
        Ipv6Addr::LOCALHOST.into(),
        PROGRAM_IPV4.into(),
        PROGRAM_IPV6.into(),
    ];
    let bound_ips = listeners.iter().map(|it| it.address.ip().to_canonical());
    let destination = (configured_ip.into_iter().chain(standard_ips).chain(bound_ips))
        .filter(|&ip| !ip.is_unspecified() && listeners.iter().any(|it| it.accepts_ip(ip)))
        .min_by_key(|ip| (ip.is_loopback() != is_local, ip.is_ipv4() != client_ip.is_ipv4()))?;
    let source = match (is_local, client_ip.is_ipv4() == destination.is_ipv4()) {
        (true, true) => client_ip,
        (true, false) => standard_ips[usize::from(destination.is_ipv6())],
        (false, true) if is_usable_source(client_ip) => client_ip,
        (false, _) => create_substitute(client_ip, destination.is_ipv4()),
    };
    Some((source, destination))
}

fn is_usable_source(ip: IpAddr) -> bool {
    let is_special = match ip {
        IpAddr::V4(ip) => ip.octets()[0] == 0 || ip.is_broadcast(),
        IpAddr::V6(ip) => ip.is_unspecified() || ip.is_unicast_link_local(),
    };
    !(is_special || ip.is_loopback() || ip.is_multicast() || is_reserved_address(ip))
}

/// A client always gets the same substitute, so a server's limits for each address still work.
fn create_substitute(client_ip: IpAddr, is_ipv4: bool) -> IpAddr {
    let bits = match client_ip {
        IpAddr::V4(ip) => ip.to_bits(),
        IpAddr::V6(ip) => crc32fast::hash(&ip.octets()),
    };
    match is_ipv4 {
        true => Ipv4Addr::from_bits(SUBSTITUTE_IPV4_PREFIX | bits & SUBSTITUTE_IPV4_MASK).into(),
        false => Ipv6Addr::from_bits(SUBSTITUTE_IPV6_PREFIX.to_bits() | u128::from(bits)).into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select(client: &str, is_same_machine: bool, listener: &str) -> String {
        let (ip, is_v6_only) =
            listener.strip_suffix(" only").map_or((listener, false), |it| (it, true));
        let address = (ip.parse::<IpAddr>().unwrap(), 80).into();
        let listeners = [SocketEntry {
            address,
            peer_address: address,
            is_v6_only,
            inode: 0,
            queued_bytes: 0,
            buffer_bytes: 0,
        }];
        let client = Client::new(client.parse().unwrap(), is_same_machine);
        let (source, destination) = select_addresses(client, &listeners, None).unwrap();
        format!("{source} {destination}")
    }

    #[test]
    fn remote_client_keeps_its_address_and_avoids_loopback() {
        assert_eq!(select("198.51.100.7", true, "0.0.0.0"), "198.51.100.7 192.0.0.2");
        assert_eq!(select("::ffff:198.51.100.7", true, "::"), "198.51.100.7 192.0.0.2");
        assert_eq!(select("2001:db8::7", true, "::"), "2001:db8::7 fd73:706c:6963::2");
        assert_eq!(select("198.51.100.7", true, "127.0.0.1"), "198.51.100.7 127.0.0.1");
    }

    #[test]
    fn unusable_address_gets_a_substitute_outside_loopback() {
        assert_eq!(select("198.51.100.7", true, "::1"), "64:ff9b:1:ffff::c633:6407 ::1");
        assert!(select("198.51.100.7", true, ":: only").ends_with(" fd73:706c:6963::2"));
        assert!(select("2001:db8::7", true, "0.0.0.0").starts_with("24"));
        assert_eq!(select("127.0.0.1", false, "0.0.0.0"), "247.0.0.1 192.0.0.2");
        assert_eq!(select("192.0.0.2", true, "0.0.0.0"), "240.0.0.2 192.0.0.2");
    }

    #[test]
    fn client_on_the_same_machine_stays_on_loopback() {
        assert_eq!(select("127.0.0.9", true, "0.0.0.0"), "127.0.0.9 127.0.0.1");
        assert_eq!(select("127.0.0.9", true, "::1"), "::1 ::1");
    }
}
