//! Refreshes neighbour caches after an IP has changed hosts.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV6},
    os::fd::AsRawFd,
};

use nix::sys::socket::{LinkAddr, MsgFlags, sendto};
use socket2::{Domain, Protocol, Socket, Type};

type MacAddress = [u8; 6];

const ALL_NODES: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);
/// Receivers drop neighbour discovery messages with any other hop limit (RFC 4861, section 7.1.2).
const NEIGHBOR_DISCOVERY_HOP_LIMIT: u32 = 255;

/// Sends gratuitous ARP and unsolicited neighbour advertisements on one interface.
pub(crate) struct Announcer {
    link: LinkAddr,
    /// Kept open, because closing a packet socket blocks for an RCU grace period.
    packet_socket: Socket,
}

impl Announcer {
    pub fn open(interface_name: &str) -> io::Result<Self> {
        let link = nix::ifaddrs::getifaddrs()?
            .filter(|entry| entry.interface_name == interface_name)
            .find_map(|entry| entry.address?.as_link_addr().copied())
            .ok_or_else(|| io::Error::other("the interface has no link-layer address"))?;
        Ok(Self {
            link,
            packet_socket: Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None)?,
        })
    }

    /// A failure only delays neighbours until their cache entries expire, so it is just logged.
    pub fn announce_ip(&self, ip: IpAddr) {
        let mac_address = self.link.addr().unwrap_or_default();
        let result = match ip {
            IpAddr::V4(ip) => self.send_frame(&encode_gratuitous_arp(mac_address, ip)),
            IpAddr::V6(ip) => self.send_icmpv6(&encode_neighbor_advertisement(mac_address, ip)),
        };
        if let Err(error) = result {
            tracing::warn!(%ip, %error, "cannot announce the address");
        }
    }

    fn send_frame(&self, frame: &[u8]) -> io::Result<usize> {
        Ok(sendto(self.packet_socket.as_raw_fd(), frame, &self.link, MsgFlags::empty())?)
    }

    fn send_icmpv6(&self, message: &[u8]) -> io::Result<usize> {
        let socket = Socket::new(Domain::IPV6, Type::RAW.nonblocking(), Some(Protocol::ICMPV6))?;
        socket.set_multicast_hops_v6(NEIGHBOR_DISCOVERY_HOP_LIMIT)?;
        socket.send_to(
            message,
            &SocketAddrV6::new(ALL_NODES, 0, 0, self.link.ifindex() as u32).into(),
        )
    }
}

/// Encodes an Ethernet frame with an ARP announcement (RFC 5227, section 2.3).
fn encode_gratuitous_arp(mac_address: MacAddress, ip: Ipv4Addr) -> Vec<u8> {
    const BROADCAST: &[u8] = &[0xff; 6];
    const ETHERTYPE_ARP: &[u8] = &[0x08, 0x06];
    /// Ethernet, IPv4, their address lengths, and the operation "request".
    const ARP_HEADER: &[u8] = &[0, 1, 0x08, 0, 6, 4, 0, 1];
    let ip = &ip.octets();
    [BROADCAST, &mac_address, ETHERTYPE_ARP, ARP_HEADER, &mac_address, ip, &[0; 6], ip].concat()
}

/// Encodes an unsolicited advertisement (RFC 4861, section 4.4). The kernel adds the checksum.
fn encode_neighbor_advertisement(mac_address: MacAddress, ip: Ipv6Addr) -> Vec<u8> {
    const HEADER_WITH_OVERRIDE_FLAG: &[u8] = &[136, 0, 0, 0, 0x20, 0, 0, 0];
    const LINK_LAYER_ADDRESS_OPTION: &[u8] = &[2, 1];
    [HEADER_WITH_OVERRIDE_FLAG, &ip.octets(), LINK_LAYER_ADDRESS_OPTION, &mac_address].concat()
}
