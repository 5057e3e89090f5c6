//! Decides whether the replies of one connection may bypass the kernel's routing.

use std::time::{Duration, Instant};

use quinn_proto::Transmit;
use splice_xdp::{Datagram, Flow, MacAddresses, NextHopResolver, Port};

use crate::quic::connection::Connection;

/// If the client acknowledges no packet for this long, the next hop may have failed. The kernel then
/// routes the replies until it acknowledges one.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(250);

/// The flow of a connection that the XDP program redirects.
pub(in crate::quic) struct Offload {
    pub(super) flow: Flow,
    /// Of the last redirected packet.
    mac_addresses: Option<MacAddresses>,
    /// The route to the client leads to the sender of that packet, and has lost no replies.
    can_reply: bool,
    pub(super) is_last_packet_redirected: bool,
    /// As of the last reply.
    largest_acknowledged: u64,
    answer: Answer,
}

/// The wait for an acknowledgement of the replies since the last one.
#[derive(Clone, Copy)]
enum Answer {
    Received,
    DueBy(Instant),
    /// With the number of packets that the connection had lost at the timeout.
    Overdue(u64),
}

impl Offload {
    pub(super) fn new(flow: Flow) -> Self {
        Self {
            flow,
            mac_addresses: None,
            can_reply: false,
            is_last_packet_redirected: false,
            largest_acknowledged: 0,
            answer: Answer::Received,
        }
    }

    pub(in crate::quic) fn remove_flow(&self, port: &Port) {
        port.remove_flow(&self.flow);
    }

    /// Queues the packets of `transmit` on `port`, up to the first that must use the UDP socket.
    /// Returns the length of the queued prefix of `contents`.
    pub(in crate::quic) fn queue_packets(
        &mut self,
        port: &mut Port,
        quic: &Connection,
        transmit: &Transmit,
        contents: &[u8],
        now: Instant,
    ) -> usize {
        let is_usable = self.can_reply
            && self.is_last_packet_redirected
            && transmit.destination == self.flow.client_address
            && self.check_answer(quic, now);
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
            self.can_reply = resolver.is_route_symmetric(datagram, now);
            self.answer = Answer::Received;
        }
        self.is_last_packet_redirected = true;
    }

    /// Returns whether the replies so far appear to have arrived.
    fn check_answer(&mut self, quic: &Connection, now: Instant) -> bool {
        let count_lost_packets = || quic.stats().path.lost_packets;
        if self.largest_acknowledged < quic.largest_acknowledged {
            self.largest_acknowledged = quic.largest_acknowledged;
            // The kernel's packets arrive and earlier ones did not, so those need its egress
            // processing, such as a tunnel or a tag that traffic control adds.
            if matches!(self.answer, Answer::Overdue(count) if count < count_lost_packets()) {
                self.can_reply = false;
            }
            self.answer = Answer::Received;
        }
        self.answer = match self.answer {
            Answer::Received => Answer::DueBy(now + ANSWER_TIMEOUT),
            Answer::DueBy(deadline) if deadline <= now => Answer::Overdue(count_lost_packets()),
            answer => answer,
        };
        self.can_reply && matches!(self.answer, Answer::DueBy(_))
    }
}
