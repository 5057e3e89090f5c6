//! The header of the PROXY protocol, version 2.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

const SIGNATURE: &[u8] = b"\r\n\r\n\0\r\nQUIT\n";
const VERSION_2_PROXY: u8 = 0x21;
const TCP_OVER_IPV4: u8 = 0x11;
const TCP_OVER_IPV6: u8 = 0x21;

/// Encodes the header for a client at `source` that dialled `destination`.
pub(super) fn encode_header(source: SocketAddr, destination: SocketAddr) -> Vec<u8> {
    let (family, ips) = match [source.ip().to_canonical(), destination.ip().to_canonical()] {
        [IpAddr::V4(source), IpAddr::V4(destination)] => {
            (TCP_OVER_IPV4, [source.octets(), destination.octets()].concat())
        }
        ips => (TCP_OVER_IPV6, ips.map(|ip| convert_to_ipv6(ip).octets()).concat()),
    };
    let ports = [source.port().to_be_bytes(), destination.port().to_be_bytes()].concat();
    let length = (ips.len() + ports.len()) as u16;
    [SIGNATURE, &[VERSION_2_PROXY, family], &length.to_be_bytes(), &ips, &ports].concat()
}

fn convert_to_ipv6(ip: IpAddr) -> Ipv6Addr {
    match ip {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn header_has_the_family_and_length_of_its_addresses() {
        let ipv4 = "192.0.2.1:258".parse().unwrap();
        let header = encode_header(ipv4, "[::ffff:192.0.2.2]:443".parse().unwrap());
        assert_eq!(header[12..], [0x21, 0x11, 0, 12, 192, 0, 2, 1, 192, 0, 2, 2, 1, 2, 1, 187]);
        let header = encode_header(ipv4, "[2001:db8::1]:443".parse().unwrap());
        assert_eq!((&header[12..16], header.len()), (&[0x21, 0x21, 0, 36][..], 52));
    }
}
