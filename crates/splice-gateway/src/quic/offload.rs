//! Decides whether the replies of one connection may bypass the kernel's routing.

use std::time::{Duration, Instant};

use quinn_proto::Transmit;
use splice_xdp::{Datagram, Flow, MacAddresses, NextHopResolver, Port};

/// If the client answers no packet for this long, the next hop may have failed. The kernel then
/// routes the replies until the client sends again.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(250);

/// The flow of a connection that the XDP program redirects.
pub(super) struct Offload {
    pub(super) flow: Flow,
    /// Of the last redirected packet.
    mac_addresses: Option<MacAddresses>,
    is_route_symmetric: bool,
    pub(super) is_last_packet_redirected: bool,
    answer_deadline: Option<Instant>,
}

impl Offload {
    pub(super) fn new(flow: Flow) -> Self {
        Self {
            flow,
            mac_addresses: None,
            is_route_symmetric: false,
            is_last_packet_redirected: false,
            answer_deadline: None,
        }
    }

    /// Queues the packets of `transmit` on `port`, up to the first that must use the UDP socket.
    /// Returns the length of the queued prefix of `contents`.
    pub(super) fn queue_packets(
        &mut self,
        port: &mut Port,
        transmit: &Transmit,
        contents: &[u8],
        now: Instant,
    ) -> usize {
        let is_usable = self.is_route_symmetric
            && self.is_last_packet_redirected
            && transmit.destination == self.flow.client_address
            && now < *self.answer_deadline.get_or_insert_with(|| now + ANSWER_TIMEOUT);
        let Some(mac_addresses) = self.mac_addresses.filter(|_| is_usable) else { return 0 };
        let ecn_bits = transmit.ecn.map_or(0, |ecn| ecn as u8);
        (contents[..transmit.size].chunks(transmit.segment_size.unwrap_or(transmit.size)))
            .take_while(|packet| port.queue_packet(&self.flow, mac_addresses, ecn_bits, packet))
            .map(<[u8]>::len)
            .sum()
    }

    pub(super) fn record_redirect(
        &mut self,
        datagram: &Datagram,
        resolver: &mut NextHopResolver,
        now: Instant,
    ) {
        if datagram.client_address != self.flow.client_address {
            return;
        }
        if self.mac_addresses.replace(datagram.mac_addresses) != Some(datagram.mac_addresses) {
            self.is_route_symmetric = resolver.is_route_symmetric(datagram, now);
        }
        (self.is_last_packet_redirected, self.answer_deadline) = (true, None);
    }
}
