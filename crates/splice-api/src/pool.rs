//! Pools of private addresses.

use std::{
    fmt,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    str::FromStr,
};

use ipnet::{IpNet, Ipv4Subnets, Ipv6Subnets};
use serde::{Deserialize, Serialize};

/// Every combination of an IP range and a port range, written `IPS:PORTS`.
///
/// Examples: `10.1.0.0/24:7000`, `10.0.0.5:7000-7099`, `127.1.0.1-127.1.0.250:7000` and
/// `[fd00::/64]:7000`. A prefix excludes its network and broadcast addresses. Hosts that register
/// an equal pool share it, so its addresses can change hosts. Other overlaps are refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct AddressPool {
    /// Of the same family as `last_ip`, and not above it.
    first_ip: IpAddr,
    last_ip: IpAddr,
    /// Not 0, and not above `last_port`.
    first_port: u16,
    last_port: u16,
}

/// The text is not an [`AddressPool`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "invalid address pool {0:?}: expected IP, IP-IP or IP/LENGTH (in brackets for IPv6), \
     then :PORT or :PORT-PORT"
)]
pub struct ParsePoolError(String);

impl AddressPool {
    /// Returns the number of addresses, saturated at `u64::MAX`.
    pub fn address_count(&self) -> u64 {
        let ip_count = (to_bits(self.last_ip) - to_bits(self.first_ip)).saturating_add(1);
        u64::try_from(ip_count).unwrap_or(u64::MAX).saturating_mul(self.port_count())
    }

    /// Returns the address at `index`, modulo [`Self::address_count`].
    pub fn get_address(&self, index: u64) -> SocketAddr {
        let index = index % self.address_count();
        let bits = to_bits(self.first_ip) + u128::from(index / self.port_count());
        let ip = match self.first_ip {
            IpAddr::V4(_) => Ipv4Addr::from_bits(bits as u32).into(),
            IpAddr::V6(_) => Ipv6Addr::from_bits(bits).into(),
        };
        SocketAddr::new(ip, self.first_port + (index % self.port_count()) as u16)
    }

    /// Returns whether `address` is in the pool.
    pub fn contains(&self, address: SocketAddr) -> bool {
        (self.first_ip..=self.last_ip).contains(&address.ip())
            && (self.first_port..=self.last_port).contains(&address.port())
    }

    /// Returns whether any address is in both pools.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.first_ip.max(other.first_ip) <= self.last_ip.min(other.last_ip)
            && self.first_port.max(other.first_port) <= self.last_port.min(other.last_port)
    }

    /// Returns the fewest prefixes that cover exactly the pool's IPs.
    pub fn to_networks(&self) -> Vec<IpNet> {
        match (self.first_ip, self.last_ip) {
            (IpAddr::V4(first), IpAddr::V4(last)) => {
                Ipv4Subnets::new(first, last, 0).map(IpNet::V4).collect()
            }
            (IpAddr::V6(first), IpAddr::V6(last)) => {
                Ipv6Subnets::new(first, last, 0).map(IpNet::V6).collect()
            }
            _ => unreachable!("first_ip and last_ip are of one family"),
        }
    }

    fn port_count(&self) -> u64 {
        u64::from(self.last_port - self.first_port) + 1
    }
}

impl FromStr for AddressPool {
    type Err = ParsePoolError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_pool(text).ok_or_else(|| ParsePoolError(text.to_owned()))
    }
}

impl fmt::Display for AddressPool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ips = format_range(self.first_ip, self.last_ip);
        let ports = format_range(self.first_port, self.last_port);
        match self.first_ip {
            IpAddr::V4(_) => write!(formatter, "{ips}:{ports}"),
            IpAddr::V6(_) => write!(formatter, "[{ips}]:{ports}"),
        }
    }
}

impl TryFrom<String> for AddressPool {
    type Error = ParsePoolError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<AddressPool> for String {
    fn from(pool: AddressPool) -> Self {
        pool.to_string()
    }
}

fn parse_pool(text: &str) -> Option<AddressPool> {
    let (ips, ports) = match text.strip_prefix('[') {
        Some(rest) => rest.split_once("]:")?,
        None => text.split_once(':')?,
    };
    let (first_ip, last_ip) = ips.parse().ok().map(get_host_range).or_else(|| parse_range(ips))?;
    let (first_port, last_port) = parse_range(ports)?;
    (first_ip.is_ipv4() == last_ip.is_ipv4() && !first_ip.is_unspecified() && first_port != 0)
        .then_some(AddressPool { first_ip, last_ip, first_port, last_port })
}

fn get_host_range(prefix: IpNet) -> (IpAddr, IpAddr) {
    let reserved_count = u32::from(prefix.max_prefix_len() - prefix.prefix_len() > 1);
    match prefix {
        IpNet::V4(prefix) => (
            Ipv4Addr::from_bits(prefix.network().to_bits() + reserved_count).into(),
            Ipv4Addr::from_bits(prefix.broadcast().to_bits() - reserved_count).into(),
        ),
        IpNet::V6(prefix) => (
            Ipv6Addr::from_bits(prefix.network().to_bits() + u128::from(reserved_count)).into(),
            prefix.broadcast().into(),
        ),
    }
}

fn parse_range<T: FromStr + Ord>(text: &str) -> Option<(T, T)> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Some((first.parse().ok()?, last.parse().ok()?)).filter(|(first, last)| first <= last)
}

fn format_range<T: fmt::Display + Eq>(first: T, last: T) -> String {
    if first == last { first.to_string() } else { format!("{first}-{last}") }
}

fn to_bits(ip: IpAddr) -> u128 {
    match ip {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => ip.to_bits(),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn counts_addresses_of_each_form() {
        for (text, expected_count) in [
            ("10.1.0.0/24:7000", 254),
            ("10.0.0.5:7000-7099", 100),
            ("127.1.0.255-127.1.1.1:1-2", 6),
            ("[fd00::/120]:7000", 255),
            ("[fd00::/48]:7000-7001", u64::MAX),
        ] {
            assert_eq!(text.parse::<AddressPool>().unwrap().address_count(), expected_count);
        }
    }

    #[test]
    fn rejects_malformed_pools() {
        for text in ["10.0.0.0/24", "10.0.0.2-10.0.0.1:1", "10.0.0.1:0", "[10.0.0.1-::1]:1"] {
            assert!(text.parse::<AddressPool>().is_err(), "{text}");
        }
    }

    proptest! {
        #[test]
        fn accepted_pool_round_trips_and_contains_its_addresses(
            text in r".*|((0|255)\.255\.0\.[0-9](/[0-9]{1,2}|-255\.255\.255\.255)?|\[f{1,4}::/[0-9]{1,3}\]):[0-9]{1,2}(-[0-9]{1,5})?",
            index: u64,
        ) {
            if let Ok(pool) = text.parse::<AddressPool>() {
                let address = pool.get_address(index);
                prop_assert!(pool.contains(address));
                prop_assert!(pool.to_networks().iter().any(|network| network.contains(&address.ip())));
                prop_assert_eq!(pool.to_string().parse(), Ok(pool));
            }
        }
    }
}
