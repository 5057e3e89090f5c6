//! Flows, and the Ethernet frames that carry their datagrams.

use std::net::{IpAddr, SocketAddr};

use s2n_codec::{DecoderBuffer, Encoder, EncoderBuffer};
use s2n_quic_core::{
    inet::{ExplicitCongestionNotification, SocketAddress, ethernet::MacAddress},
    xdp::{
        decoder::decode_packet,
        encoder::{State, encode_packet},
        path::{LocalAddress, RemoteAddress, Tuple},
    },
};

/// The length of the destination connection ID in a client's short header.
pub const CONNECTION_ID_LEN: usize = 12;
/// A key is the connection ID, then the IPs and ports as on the wire, then zeros.
pub(crate) const KEY_LEN: usize = CONNECTION_ID_LEN + 36;
/// Of Ethernet, IPv6 and UDP.
const MAX_HEADER_LEN: usize = 14 + 40 + 8;

/// The short-header packets with one connection ID between two addresses.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Flow {
    pub client_address: SocketAddr,
    pub public_address: SocketAddr,
    pub connection_id: [u8; CONNECTION_ID_LEN],
}

/// The MAC addresses of the interface and of its neighbour.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct MacAddresses {
    pub(crate) local: MacAddress,
    pub(crate) remote: MacAddress,
}

/// One UDP datagram with the fields of its headers.
#[derive(Debug, PartialEq, Eq)]
pub struct Datagram<'a> {
    pub client_address: SocketAddr,
    pub public_address: SocketAddr,
    pub mac_addresses: MacAddresses,
    pub ecn_bits: u8,
    pub packet: &'a [u8],
}

impl Flow {
    pub(crate) fn to_key(self) -> [u8; KEY_LEN] {
        let mut key = [0; KEY_LEN];
        let mut encoder = EncoderBuffer::new(&mut key);
        encoder.write_slice(&self.connection_id);
        for address in [self.client_address, self.public_address] {
            match address.ip() {
                IpAddr::V4(ip) => encoder.write_slice(&ip.octets()),
                IpAddr::V6(ip) => encoder.write_slice(&ip.octets()),
            }
        }
        encoder.encode(&self.client_address.port());
        encoder.encode(&self.public_address.port());
        key
    }
}

/// Decodes a client's frame. It verifies no checksum, because the addresses have matched a flow and
/// QUIC authenticates the payload.
#[inline]
pub(crate) fn decode_frame(frame: &[u8]) -> Option<Datagram<'_>> {
    let (header, payload) = decode_packet(DecoderBuffer::new(frame)).ok()??;
    let Tuple { remote_address: remote, local_address: local } = header.path;
    Some(Datagram {
        client_address: remote.ip.with_port(remote.port).into(),
        public_address: local.ip.with_port(local.port).into(),
        mac_addresses: MacAddresses { local: local.mac, remote: remote.mac },
        ecn_bits: header.ecn as u8,
        packet: payload.into_less_safe_slice(),
    })
}

/// Writes a frame to the client into `buffer`. Returns its length, or `None` if it does not fit.
pub(crate) fn encode_reply(datagram: &Datagram, buffer: &mut [u8]) -> Option<usize> {
    if MAX_HEADER_LEN + datagram.packet.len() >= buffer.len() {
        return None;
    }
    let [remote, local] =
        [datagram.client_address, datagram.public_address].map(SocketAddress::from);
    let MacAddresses { local: local_mac, remote: remote_mac } = datagram.mac_addresses;
    let path = Tuple {
        remote_address: RemoteAddress { mac: remote_mac, ip: remote.ip(), port: remote.port() },
        local_address: LocalAddress { mac: local_mac, ip: local.ip(), port: local.port() },
    };
    let ecn = ExplicitCongestionNotification::new(datagram.ecn_bits);
    let mut encoder = EncoderBuffer::new(buffer);
    // The IPv4 identification may be constant, since fragmentation is forbidden (RFC 6864).
    encode_packet(&mut encoder, &mut (path, ecn, datagram.packet), &mut State::default()).ok()?;
    Some(encoder.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reply_decodes_with_swapped_addresses_unless_it_is_truncated() {
        for addresses in [["192.0.2.1:1", "192.0.2.2:2"], ["[2001:db8::1]:1", "[2001:db8::2]:2"]] {
            let create_datagram = |index: usize| Datagram {
                client_address: addresses[index].parse().unwrap(),
                public_address: addresses[1 - index].parse().unwrap(),
                mac_addresses: MacAddresses {
                    local: MacAddress::new([index as u8; 6]),
                    remote: MacAddress::new([1 - index as u8; 6]),
                },
                ecn_bits: 0b10,
                packet: b"payload",
            };
            let mut buffer = [0; 128];
            let frame_len = encode_reply(&create_datagram(0), &mut buffer).unwrap();
            // The bytes after `frame_len` stand for Ethernet's padding.
            assert_eq!(decode_frame(&buffer), Some(create_datagram(1)));
            assert!((0..frame_len).all(|len| decode_frame(&buffer[..len]).is_none()));
            assert_eq!(encode_reply(&create_datagram(0), &mut buffer[..frame_len - 1]), None);
        }
    }
}
