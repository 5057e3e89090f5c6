//! Reads the steered frames, and builds the segment that completes an import.

use std::{
    net::{IpAddr, SocketAddr},
    os::fd::AsFd,
};

use etherparse::{
    IpHeaders, IpNumber, LaxNetSlice, LaxSlicedPacket, PacketBuilder, PacketBuilderStep, TcpHeader,
    TcpOptionElement, TransportSlice,
};
use serde::{Deserialize, Serialize};
use socket2::SockRef;

/// The addresses of one TCP connection or UDP flow.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Flow {
    pub client_address: SocketAddr,
    pub public_address: SocketAddr,
}

/// What a steered frame carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PacketKind<'a> {
    /// A SYN.
    ConnectionRequest(Flow),
    Segment(Flow),
    /// UDP, with its payload.
    Datagram(Flow, &'a [u8]),
    /// An ICMP error, or a fragment.
    Other,
}

/// A segment without payload, in the client's name.
pub(crate) struct Segment {
    pub flow: Flow,
    pub sequence: u32,
    pub acknowledgement: u32,
    pub is_fin: bool,
    pub window: u16,
    pub echoed_timestamp: Option<u32>,
}

impl Flow {
    /// Returns `None` once the connection of `socket` has ended.
    pub fn from_socket(socket: &impl AsFd) -> Option<Self> {
        let socket = SockRef::from(socket);
        // A frame has no flow label or scope to compare.
        let [client_address, public_address] = [socket.peer_addr(), socket.local_addr()]
            .map(|address| address.ok()?.as_socket().map(|it| (it.ip(), it.port()).into()));
        Some(Self { client_address: client_address?, public_address: public_address? })
    }
}

/// Returns the destination and the kind of an Ethernet frame, or `None` unless it carries IP.
pub fn classify_frame(frame: &[u8]) -> Option<(IpAddr, PacketKind<'_>)> {
    let packet = LaxSlicedPacket::from_ethernet(frame).ok()?;
    let (source_ip, destination_ip) = get_ips(&packet)?;
    let create_flow = |source_port, destination_port| Flow {
        client_address: (source_ip, source_port).into(),
        public_address: (destination_ip, destination_port).into(),
    };
    let kind = match packet.transport {
        Some(TransportSlice::Tcp(it)) => {
            let is_request = it.syn() && !it.ack();
            let kind = if is_request { PacketKind::ConnectionRequest } else { PacketKind::Segment };
            kind(create_flow(it.source_port(), it.destination_port()))
        }
        Some(TransportSlice::Udp(it)) => {
            PacketKind::Datagram(create_flow(it.source_port(), it.destination_port()), it.payload())
        }
        _ => PacketKind::Other,
    };
    Some((destination_ip, kind))
}

/// Returns the TCP connection whose segment the ICMP error in `frame` quotes.
pub fn find_quoted_flow(frame: &[u8]) -> Option<Flow> {
    let quote = match LaxSlicedPacket::from_ethernet(frame).ok()?.transport? {
        TransportSlice::Icmpv4(message) => message.payload(),
        TransportSlice::Icmpv6(message) => message.payload(),
        _ => return None,
    };
    let packet = LaxSlicedPacket::from_ip(quote).ok()?;
    let (public_ip, client_ip) = get_ips(&packet)?;
    // The quote may end inside the TCP header.
    let segment = packet.ip_payload().filter(|it| it.ip_number == IpNumber::TCP)?.payload;
    let (&[public_port, client_port, ..], _) = segment.as_chunks() else { return None };
    Some(Flow {
        client_address: (client_ip, u16::from_be_bytes(client_port)).into(),
        public_address: (public_ip, u16::from_be_bytes(public_port)).into(),
    })
}

/// Returns the frame in which the client of `flow` has sent `payload`.
pub fn encode_datagram(flow: Flow, payload: &[u8]) -> Option<Vec<u8>> {
    let Flow { client_address: source, public_address: destination } = flow;
    let (builder, mut frame) = (create_packet_builder(source.ip(), destination.ip())?, Vec::new());
    builder.udp(source.port(), destination.port()).write(&mut frame, payload).ok()?;
    Some(frame)
}

/// Returns the source and the destination.
pub(crate) fn read_ips(frame: &[u8]) -> Option<(IpAddr, IpAddr)> {
    get_ips(&LaxSlicedPacket::from_ethernet(frame).ok()?)
}

fn get_ips(packet: &LaxSlicedPacket) -> Option<(IpAddr, IpAddr)> {
    Some(match packet.net.as_ref()? {
        LaxNetSlice::Ipv4(it) => (it.header().source().into(), it.header().destination().into()),
        LaxNetSlice::Ipv6(it) => (it.header().source().into(), it.header().destination().into()),
        LaxNetSlice::Arp(_) => return None,
    })
}

/// Returns `None` if the IPs have different versions.
pub(crate) fn create_packet_builder(
    source: IpAddr,
    destination: IpAddr,
) -> Option<PacketBuilderStep<IpHeaders>> {
    const HOP_LIMIT: u8 = 64;
    let builder = PacketBuilder::ethernet2([2; 6], [2; 6]);
    Some(match (source, destination) {
        (IpAddr::V4(from), IpAddr::V4(to)) => builder.ipv4(from.octets(), to.octets(), HOP_LIMIT),
        (IpAddr::V6(from), IpAddr::V6(to)) => builder.ipv6(from.octets(), to.octets(), HOP_LIMIT),
        _ => return None,
    })
}

impl Segment {
    pub(crate) fn encode_frame(&self) -> anyhow::Result<Vec<u8>> {
        let Flow { client_address: source, public_address: destination } = self.flow;
        let Some(builder) = create_packet_builder(source.ip(), destination.ip()) else {
            anyhow::bail!("{:?} mixes IP versions", self.flow);
        };
        let mut header =
            TcpHeader::new(source.port(), destination.port(), self.sequence, self.window);
        (header.ack, header.acknowledgment_number) = (true, self.acknowledgement);
        header.fin = self.is_fin;
        if let Some(echo) = self.echoed_timestamp {
            // PAWS ignores a timestamp of 0.
            let timestamps = TcpOptionElement::Timestamp(0, echo);
            header.set_options(&[TcpOptionElement::Noop, TcpOptionElement::Noop, timestamps])?;
        }
        let mut frame = Vec::new();
        builder.tcp_header(header).write(&mut frame, &[])?;
        Ok(frame)
    }
}
