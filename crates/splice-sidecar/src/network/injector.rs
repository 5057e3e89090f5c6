//! Sends datagrams into the child's namespace through raw sockets, so their source needs no port.

use std::{
    io,
    net::{IpAddr, SocketAddr},
};

use etherparse::PacketBuilder;
use socket2::{Domain, Socket, Type};
use splice_namespace::{SocketFactory, network::Verdict};

use super::Flow;

const HOP_LIMIT: u8 = 64;

pub(crate) struct Injector {
    sockets: SocketFactory,
    /// For IPv4 and IPv6, each with its current mark.
    raw_sockets: [Option<(Socket, Verdict)>; 2],
    packet: Vec<u8>,
}

impl Injector {
    pub fn new(sockets: &SocketFactory) -> Self {
        Self { sockets: sockets.clone(), raw_sockets: [None, None], packet: Vec::new() }
    }

    /// A failure is the loss of one datagram.
    pub fn inject_datagram(&mut self, flow: Flow, payload: &[u8], verdict: Verdict) {
        let Flow { source, destination } = flow;
        let builder = match (source.ip(), destination.ip()) {
            _ if verdict == Verdict::Discard => return,
            (IpAddr::V4(from), IpAddr::V4(to)) => {
                PacketBuilder::ipv4(from.octets(), to.octets(), HOP_LIMIT)
            }
            (IpAddr::V6(from), IpAddr::V6(to)) => {
                PacketBuilder::ipv6(from.octets(), to.octets(), HOP_LIMIT)
            }
            _ => return,
        };
        self.packet.clear();
        let result =
            (builder.udp(source.port(), destination.port()).write(&mut self.packet, payload))
                .map_err(io::Error::other)
                .and_then(|()| self.send_packet(destination.ip(), verdict));
        if let Err(error) = result {
            tracing::debug!(%error, %source, %destination, "cannot pass a datagram to the child");
        }
    }

    fn send_packet(&mut self, ip: IpAddr, verdict: Verdict) -> io::Result<()> {
        let address = SocketAddr::new(ip, 0);
        let (socket, mark) = match &mut self.raw_sockets[usize::from(ip.is_ipv6())] {
            Some(entry) => entry,
            empty => {
                let (domain, protocol) = (Domain::for_address(address), libc::IPPROTO_RAW.into());
                let socket = self.sockets.create_transparent_socket(
                    domain,
                    Type::RAW,
                    Some(protocol),
                    verdict,
                );
                empty.insert((socket?, verdict))
            }
        };
        if *mark != verdict {
            socket.set_mark(verdict as u32)?;
            *mark = verdict;
        }
        socket.send_to(&self.packet, &address.into()).map(drop)
    }
}
