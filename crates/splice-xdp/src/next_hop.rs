//! Asks the kernel's route and neighbour tables where it would send a packet.

use std::{
    collections::HashMap,
    io::{self, Read},
    net::IpAddr,
    time::{Duration, Instant},
};

use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::{
    AddressFamily, RouteNetlinkMessage as Message,
    neighbour::{NeighbourAttribute, NeighbourMessage},
    route::{RouteAddress, RouteAttribute, RouteMessage, RouteVia},
};
use s2n_quic_core::inet::ethernet::MacAddress;
use socket2::{Domain, Socket, Type};

use crate::frame::Datagram;

/// Most clients share one router, and a neighbour query may wait for the kernel's RTNL lock.
const NEIGHBOUR_CACHE_LIFETIME: Duration = Duration::from_secs(1);
const MAX_RESPONSE_LEN: usize = 1024;

pub struct NextHopResolver {
    /// The kernel answers a request before the send returns, so no read waits.
    socket: Socket,
    interface_index: u32,
    neighbours: HashMap<IpAddr, MacAddress>,
    expiry_time: Instant,
}

impl NextHopResolver {
    pub(crate) fn new(interface_index: u32) -> io::Result<Self> {
        let (domain, protocol) = (Domain::from(libc::AF_NETLINK), libc::NETLINK_ROUTE.into());
        let socket = Socket::new(domain, Type::DGRAM.nonblocking(), Some(protocol))?;
        Ok(Self {
            socket,
            interface_index,
            neighbours: HashMap::new(),
            expiry_time: Instant::now(),
        })
    }

    /// Returns whether the kernel would send a reply to `datagram` to the neighbour that it came
    /// from. That is false behind a load balancer with direct server return.
    pub fn is_route_symmetric(&mut self, datagram: &Datagram, now: Instant) -> bool {
        let (source, destination) = (datagram.public_address.ip(), datagram.client_address.ip());
        self.find_mac_address(source, destination, now) == Some(datagram.mac_addresses.remote)
    }

    /// Returns the MAC address of the next hop, if that is known and on this interface.
    fn find_mac_address(
        &mut self,
        source: IpAddr,
        destination: IpAddr,
        now: Instant,
    ) -> Option<MacAddress> {
        if now >= self.expiry_time {
            (self.neighbours, self.expiry_time) = (HashMap::new(), now + NEIGHBOUR_CACHE_LIFETIME);
        }
        let next_hop = self.query_route(source, destination)?;
        let cached_address = self.neighbours.get(&next_hop).copied();
        let mac_address = cached_address.or_else(|| self.query_neighbour(next_hop))?;
        self.neighbours.insert(next_hop, mac_address);
        Some(mac_address)
    }

    fn query_route(&self, source: IpAddr, destination: IpAddr) -> Option<IpAddr> {
        let mut request = RouteMessage::default();
        let prefix_len = if destination.is_ipv4() { 32 } else { 128 };
        request.header.address_family = get_family(destination);
        request.header.source_prefix_length = prefix_len;
        request.header.destination_prefix_length = prefix_len;
        request.attributes = vec![
            RouteAttribute::Source(source.into()),
            RouteAttribute::Destination(destination.into()),
        ];
        let Message::NewRoute(route) = self.send_request(Message::GetRoute(request))? else {
            return None;
        };
        let next_hop = route.attributes.iter().find_map(|attribute| match *attribute {
            RouteAttribute::Gateway(RouteAddress::Inet(ip)) => Some(ip.into()),
            RouteAttribute::Gateway(RouteAddress::Inet6(ip))
            | RouteAttribute::Via(RouteVia::Inet6(ip)) => Some(ip.into()),
            _ => None,
        });
        let is_encapsulated =
            route.attributes.iter().any(|it| matches!(it, RouteAttribute::EncapType(_)));
        (route.attributes.contains(&RouteAttribute::Oif(self.interface_index)) && !is_encapsulated)
            .then(|| next_hop.unwrap_or(destination))
    }

    fn query_neighbour(&self, ip: IpAddr) -> Option<MacAddress> {
        let mut request = NeighbourMessage::default();
        (request.header.family, request.header.ifindex) = (get_family(ip), self.interface_index);
        request.attributes = vec![NeighbourAttribute::Destination(ip.into())];
        let Message::NewNeighbour(neighbour) = self.send_request(Message::GetNeighbour(request))?
        else {
            return None;
        };
        neighbour.attributes.into_iter().find_map(|attribute| match attribute {
            NeighbourAttribute::LinkLayerAddress(address) => {
                <[u8; 6]>::try_from(address).ok().map(MacAddress::new)
            }
            _ => None,
        })
    }

    fn send_request(&self, request: Message) -> Option<Message> {
        let (mut request, mut buffer) = (NetlinkMessage::from(request), Vec::new());
        request.header.flags = NLM_F_REQUEST;
        request.emit(&mut buffer).ok()?;
        self.socket.send(&buffer).ok()?;
        buffer.resize(MAX_RESPONSE_LEN, 0);
        let response_len = (&self.socket).read(&mut buffer).ok()?;
        match NetlinkMessage::deserialize(&buffer[..response_len]).ok()?.payload {
            NetlinkPayload::InnerMessage(response) => Some(response),
            _ => None,
        }
    }
}

fn get_family(ip: IpAddr) -> AddressFamily {
    if ip.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 }
}
