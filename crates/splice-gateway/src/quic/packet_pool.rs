//! Reuses the buffers of full-size packets, which are too long for the allocator's thread cache.

use std::collections::VecDeque;

use bytes::BytesMut;

const POOLED_LENS: std::ops::RangeInclusive<usize> = 1024..=1472;
/// Exceeds the number of packets that wait for one relay to the tunnel.
const BUFFER_COUNT: usize = 48;

/// Empty handles to the buffers of the latest packets, oldest first.
#[derive(Default)]
pub(super) struct PacketPool(VecDeque<BytesMut>);

impl PacketPool {
    /// Returns `packet` in a buffer of its own, so unread data retains no other packet's bytes.
    pub(super) fn copy_packet(&mut self, packet: &[u8]) -> BytesMut {
        if !POOLED_LENS.contains(&packet.len()) {
            return packet.into();
        }
        let is_full = self.0.len() == BUFFER_COUNT;
        let mut buffer = self.0.pop_front_if(|_| is_full).unwrap_or_default();
        if !buffer.try_reclaim(*POOLED_LENS.end()) {
            buffer = BytesMut::with_capacity(*POOLED_LENS.end());
        }
        buffer.extend_from_slice(packet);
        let copy = buffer.split();
        self.0.push_back(buffer);
        copy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffer_is_reused_only_after_its_packet_is_dropped() {
        let mut pool = PacketPool::default();
        let retained = pool.copy_packet(&[1; 1200]);
        let addresses: Vec<_> =
            (0..=BUFFER_COUNT).map(|_| pool.copy_packet(&[2; 1200]).as_ptr()).collect();
        assert_eq!(addresses[0], addresses[BUFFER_COUNT]);
        assert_eq!(retained[..], [1; 1200]);
    }
}
