//! The entries of an operator's lists of destinations.

use std::{
    fmt,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    str::FromStr,
};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

const ALL_PORTS: (u16, u16) = (1, u16::MAX);
/// These reach the gateway's own machine or its cloud's metadata service, so a network that merely
/// contains one does not list it.
const LOCAL_NETWORKS: [IpNet; 4] = [
    IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(127, 0, 0, 0)), 8),
    IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(169, 254, 0, 0)), 16),
    IpNet::new_assert(IpAddr::V6(Ipv6Addr::LOCALHOST), 128),
    IpNet::new_assert(IpAddr::V6(Ipv6Addr::new(0xfd00, 0xec2, 0, 0, 0, 0, 0, 0)), 32),
];

/// An address or a network, and optionally its ports: `10.0.0.0/8`, `10.0.0.5:5432`,
/// `10.0.0.0/8:5000-5100` or `[fd00::/8]:5432`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Destination {
    network: IpNet,
    /// The first and the last.
    ports: (u16, u16),
}

#[cfg(feature = "openapi")]
impl utoipa::PartialSchema for Destination {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        String::schema()
    }
}

#[cfg(feature = "openapi")]
impl utoipa::ToSchema for Destination {}

/// The text is not a [`Destination`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("destination {text:?} {problem}")]
pub struct ParseDestinationError {
    text: String,
    problem: String,
}

/// Returns whether an entry of `destinations` covers the canonical form of `address`.
pub fn is_listed(destinations: &[Destination], address: SocketAddr) -> bool {
    let ip = address.ip().to_canonical();
    // The kernel turns an unspecified address into loopback, and a link-local one needs a device.
    let is_unicast = match ip {
        IpAddr::V4(ip) => ip.octets()[0] != 0 && !ip.is_broadcast() && !ip.is_multicast(),
        IpAddr::V6(ip) => !(ip.is_unspecified() || ip.is_multicast() || ip.is_unicast_link_local()),
    };
    let local_network = LOCAL_NETWORKS.iter().find(|network| network.contains(&ip));
    is_unicast
        && destinations.iter().any(|Destination { network, ports }| {
            network.contains(&ip)
                && (ports.0..=ports.1).contains(&address.port())
                && local_network.is_none_or(|local| local.contains(network))
        })
}

impl FromStr for Destination {
    type Err = ParseDestinationError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_destination(text.trim())
            .map_err(|problem| ParseDestinationError { text: text.to_owned(), problem })
    }
}

fn parse_destination(text: &str) -> Result<Destination, String> {
    let (network, ports) = match text.rsplit_once(':') {
        Some((network, ports)) if network.ends_with(']') || !network.contains(':') => {
            (network, parse_ports(ports).ok_or("needs a port or a range of ports in 1-65535")?)
        }
        _ => (text, ALL_PORTS),
    };
    let network = network.strip_prefix('[').and_then(|it| it.strip_suffix(']')).unwrap_or(network);
    // `IpNet` alone would read the leading zeros that other programs take for octal.
    let (ip, prefix_len) = network.split_once('/').map_or((network, None), |it| (it.0, Some(it.1)));
    let network = (ip.parse::<IpAddr>().ok())
        .and_then(|ip| match prefix_len {
            Some(prefix_len) => IpNet::new(ip, prefix_len.parse().ok()?).ok(),
            None => Some(ip.into()),
        })
        .ok_or(
            "is not an IP address or network, such as 10.0.0.0/8, 10.0.0.5:5432 or [fd00::/8]:5432",
        )?;
    if network != network.trunc() {
        return Err(format!("has bits outside its prefix; the network is {}", network.trunc()));
    }
    let network = match network.addr().to_canonical() {
        ip if ip != network.addr() => IpNet::new_assert(ip, network.prefix_len() - 96),
        _ => network,
    };
    Ok(Destination { network, ports })
}

fn parse_ports(text: &str) -> Option<(u16, u16)> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Some((first.parse().ok()?, last.parse().ok()?))
        .filter(|&(first, last)| 0 < first && first <= last)
}

impl fmt::Display for Destination {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let network = match self.network.prefix_len() == self.network.max_prefix_len() {
            true => self.network.addr().to_string(),
            false => self.network.to_string(),
        };
        let ports = match self.ports {
            ALL_PORTS => return formatter.write_str(&network),
            (first, last) if first == last => first.to_string(),
            (first, last) => format!("{first}-{last}"),
        };
        match self.network {
            IpNet::V4(_) => write!(formatter, "{network}:{ports}"),
            IpNet::V6(_) => write!(formatter, "[{network}]:{ports}"),
        }
    }
}

impl From<IpNet> for Destination {
    fn from(network: IpNet) -> Self {
        Self { network: network.trunc(), ports: ALL_PORTS }
    }
}

impl TryFrom<String> for Destination {
    type Error = ParseDestinationError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Destination> for String {
    fn from(destination: Destination) -> Self {
        destination.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_listing(destination: &str, address: &str) -> bool {
        is_listed(&[destination.parse().unwrap()], address.parse().unwrap())
    }

    #[test]
    fn text_has_one_canonical_form() {
        for (text, expected) in [
            (" 10.0.0.0/8\r\n", "10.0.0.0/8"),
            ("10.0.0.5/32:5432-5432", "10.0.0.5:5432"),
            ("10.0.0.0/8:1-65535", "10.0.0.0/8"),
            ("[FD00::/8]:5000-5100", "[fd00::/8]:5000-5100"),
            ("[fd00::1]", "fd00::1"),
            ("::ffff:10.0.0.0/104", "10.0.0.0/8"),
            ("[::ffff:10.0.0.5]:1", "10.0.0.5:1"),
        ] {
            let destination: Destination = text.parse().unwrap();
            assert_eq!(destination.to_string(), expected);
            assert_eq!(expected.parse(), Ok(destination));
        }
    }

    #[test]
    fn ambiguous_text_is_refused() {
        for text in [
            "",
            "db.example:5432",
            "10.0.0.5/8",
            "010.0.0.0/8",
            "10.0.0.0/33",
            "10.0.0.5:0",
            "10.0.0.5:65536",
            "10.0.0.5:9-8",
            "10.0.0.5:",
            "fd00::/8:5432",
        ] {
            assert!(text.parse::<Destination>().is_err(), "{text}");
        }
    }

    #[test]
    fn address_is_checked_in_its_canonical_form() {
        assert!(check_listing("10.0.0.0/8:5432", "[::ffff:10.1.2.3]:5432"));
        assert!(!check_listing("10.0.0.0/8:5432", "10.1.2.3:5433"));
        assert!(!check_listing("10.0.0.0/8", "11.0.0.1:5432"));
        assert!(!check_listing("10.0.0.0/8", "10.0.0.1:0"));
        assert!(!check_listing("::/0", "[::ffff:10.1.2.3]:5432"));
    }

    #[test]
    fn only_an_explicit_entry_lists_the_gateway_s_own_machine() {
        for address in ["127.0.0.1", "[::ffff:127.0.0.1]", "0.0.0.0", "169.254.1.1", "224.0.0.1"] {
            assert!(!check_listing("0.0.0.0/0", &format!("{address}:80")), "{address}");
        }
        for address in ["[::1]", "[::]", "[fe80::1]", "[ff02::1]", "[fd00:ec2::1]"] {
            assert!(!check_listing("::/0", &format!("{address}:80")), "{address}");
        }
        assert!(check_listing("127.0.0.0/8", "127.0.0.1:80"));
        assert!(check_listing("::1", "[::1]:80"));
        assert!(!check_listing("0.0.0.0", "0.0.0.0:80"));
    }
}
