//! Joins IP fragments, because only the first one has the ports that select a frame's route.

use std::borrow::Cow;

use etherparse::{SlicedPacket, defrag::IpDefragPool};

use crate::packet::{create_packet_builder, read_ips};

/// An incomplete packet is dropped after this many other fragments. Each takes at most 64 KiB.
const MAX_FRAGMENT_DISTANCE: u64 = 384;
const EXPIRY_INTERVAL: u64 = 128;

/// Holds the fragments of incomplete packets, in bounded memory.
#[derive(Default)]
pub struct Reassembler {
    pool: IpDefragPool<u64>,
    fragment_count: u64,
}

impl Reassembler {
    /// Returns `frame` unless it is a fragment. A fragment yields the whole packet, if it completes one.
    pub fn reassemble_frame<'a>(&mut self, frame: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        let packet = SlicedPacket::from_ethernet(frame).ok();
        let Some(packet) = packet.filter(SlicedPacket::is_ip_payload_fragmented) else {
            return Some(frame.into());
        };
        self.fragment_count += 1;
        let index = self.fragment_count;
        if index.is_multiple_of(EXPIRY_INTERVAL) {
            self.pool.retain(|last_index| index - last_index <= MAX_FRAGMENT_DISTANCE);
        }
        let whole = self.pool.process_sliced_packet(&packet, index, ()).ok()??;
        let (source_ip, destination_ip) = read_ips(frame)?;
        let (builder, mut frame) = (create_packet_builder(source_ip, destination_ip)?, Vec::new());
        // The transport header keeps its checksum, which the receiving kernel verifies.
        let result = builder.write(&mut frame, whole.ip_number, &whole.payload);
        self.pool.return_buf(whole);
        result.ok().map(|()| frame.into())
    }
}

#[cfg(test)]
mod tests {
    use etherparse::{Ethernet2Header, IpFragOffset, Ipv4Header};

    use super::*;
    use crate::{Flow, PacketKind, classify_frame, encode_datagram};

    /// Returns the frames of one IPv4 datagram, with 1,000 bytes of its IP payload in each.
    fn create_fragments(flow: Flow, payload: &[u8], identification: u16) -> Vec<Vec<u8>> {
        let frame = encode_datagram(flow, payload).unwrap();
        let (ethernet_header, packet) = frame.split_at(Ethernet2Header::LEN);
        let (header, ip_payload) = Ipv4Header::from_slice(packet).unwrap();
        let create_fragment = |(index, chunk): (usize, &[u8])| {
            let mut header = Ipv4Header { identification, ..header.clone() };
            header.more_fragments = (index + 1) * 1000 < ip_payload.len();
            header.fragment_offset = IpFragOffset::try_new(index as u16 * 125).unwrap();
            header.set_payload_len(chunk.len()).unwrap();
            [ethernet_header, &header.to_bytes(), chunk].concat()
        };
        ip_payload.chunks(1000).enumerate().map(create_fragment).collect()
    }

    #[test]
    fn fragments_join_in_any_order_unless_they_have_expired() {
        let [client_address, public_address] =
            ["192.0.2.1:5", "192.0.2.2:6"].map(|it| it.parse().unwrap());
        let (flow, mut reassembler) =
            (Flow { client_address, public_address }, Reassembler::default());
        let payload = Vec::from_iter((0..2500).map(|index| index as u8));
        let fragments = create_fragments(flow, &payload, 0);
        assert_eq!(reassembler.reassemble_frame(&fragments[2]), None);
        assert_eq!(reassembler.reassemble_frame(&fragments[0]), None);
        let frame = reassembler.reassemble_frame(&fragments[1]).unwrap();
        assert_eq!(classify_frame(&frame).unwrap().1, PacketKind::Datagram(flow, &payload));

        assert_eq!(reassembler.reassemble_frame(&fragments[0]), None);
        for identification in 1..=(MAX_FRAGMENT_DISTANCE + EXPIRY_INTERVAL) as u16 {
            let other = create_fragments(flow, &payload, identification);
            assert_eq!(reassembler.reassemble_frame(&other[0]), None);
        }
        assert!(fragments[1..].iter().all(|it| reassembler.reassemble_frame(it).is_none()));
    }
}
