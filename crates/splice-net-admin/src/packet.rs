//! Reads the steered frames, and builds the segment that completes an import.

use std::{
    net::{IpAddr, SocketAddr},
    os::fd::AsFd,
};

use etherparse::{
    LaxNetSlice, LaxSlicedPacket, PacketBuilder, TcpHeader, TcpOptionElement, TransportSlice,
};
use serde::{Deserialize, Serialize};
use socket2::SockRef;

/// The addresses of one TCP connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Flow {
    pub client_address: SocketAddr,
    pub public_address: SocketAddr,
}

/// What a steered frame carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PacketKind {
    /// A SYN.
    ConnectionRequest(Flow),
    Segment(Flow),
    /// UDP, an ICMP error, or a fragment.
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
pub fn classify_frame(frame: &[u8]) -> Option<(IpAddr, PacketKind)> {
    let packet = LaxSlicedPacket::from_ethernet(frame).ok()?;
    let (source_ip, destination_ip): (IpAddr, IpAddr) = match packet.net? {
        LaxNetSlice::Ipv4(it) => (it.header().source().into(), it.header().destination().into()),
        LaxNetSlice::Ipv6(it) => (it.header().source().into(), it.header().destination().into()),
        LaxNetSlice::Arp(_) => return None,
    };
    let Some(TransportSlice::Tcp(segment)) = packet.transport else {
        return Some((destination_ip, PacketKind::Other));
    };
    let flow = Flow {
        client_address: (source_ip, segment.source_port()).into(),
        public_address: (destination_ip, segment.destination_port()).into(),
    };
    let is_request = segment.syn() && !segment.ack();
    let kind = if is_request { PacketKind::ConnectionRequest } else { PacketKind::Segment };
    Some((destination_ip, kind(flow)))
}

impl Segment {
    pub(crate) fn encode_frame(&self) -> anyhow::Result<Vec<u8>> {
        const HOP_LIMIT: u8 = 64;
        let Flow { client_address: source, public_address: destination } = self.flow;
        let builder = PacketBuilder::ethernet2([2; 6], [2; 6]);
        let builder = match (source.ip(), destination.ip()) {
            (IpAddr::V4(from), IpAddr::V4(to)) => {
                builder.ipv4(from.octets(), to.octets(), HOP_LIMIT)
            }
            (IpAddr::V6(from), IpAddr::V6(to)) => {
                builder.ipv6(from.octets(), to.octets(), HOP_LIMIT)
            }
            _ => anyhow::bail!("{:?} mixes IP versions", self.flow),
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
