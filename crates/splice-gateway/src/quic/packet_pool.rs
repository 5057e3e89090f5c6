//! The buffers of received packets. Those of full-size packets are reused, because they are too long
//! for the allocator's thread cache.

use bytes::BytesMut;

const POOLED_LENS: std::ops::RangeInclusive<usize> = 1024..=1472;
/// Exceeds the number of packets that wait for one relay to the tunnel.
const MAX_BUFFER_COUNT: usize = 48;
/// A buffer's reference count, its handle, and the allocator's headers.
const BUFFER_OVERHEAD: usize = 128;

/// An empty handle to a packet's buffer. Each unread frame of the packet retains the whole buffer.
pub(super) struct PacketHandle {
    buffer: BytesMut,
    pub(super) memory_bytes: usize,
}

impl PacketHandle {
    /// Returns whether only this handle refers to the buffer.
    pub(super) fn is_released(&mut self) -> bool {
        self.buffer.try_reclaim(self.memory_bytes - BUFFER_OVERHEAD)
    }
}

#[derive(Default)]
pub(super) struct PacketPool(Vec<BytesMut>);

impl PacketPool {
    /// Returns `packet` in a buffer of its own, so unread data retains no other packet's bytes.
    pub(super) fn copy_packet(&mut self, packet: &[u8]) -> (BytesMut, PacketHandle) {
        let mut buffer = match POOLED_LENS.contains(&packet.len()) {
            true => self.0.pop().unwrap_or_else(|| BytesMut::with_capacity(*POOLED_LENS.end())),
            false => BytesMut::with_capacity(packet.len()),
        };
        let memory_bytes = buffer.capacity() + BUFFER_OVERHEAD;
        buffer.extend_from_slice(packet);
        let handle = PacketHandle { buffer: buffer.split_off(buffer.capacity()), memory_bytes };
        (buffer, handle)
    }

    /// Reuses or frees the buffer of a released packet. Returns any other `packet`.
    pub(super) fn recycle_packet(&mut self, mut packet: PacketHandle) -> Option<PacketHandle> {
        if !packet.is_released() {
            return Some(packet);
        }
        if packet.buffer.capacity() == *POOLED_LENS.end() && self.0.len() < MAX_BUFFER_COUNT {
            self.0.push(packet.buffer);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffer_is_reused_only_after_its_packet_is_dropped() {
        let mut pool = PacketPool::default();
        let (packet, handle) = pool.copy_packet(&[1; 1200]);
        let (address, frame) = (packet.as_ptr(), packet.freeze().slice(..1));
        let handle = pool.recycle_packet(handle).expect("a frame refers to the packet");
        drop(frame);
        assert!(pool.recycle_packet(handle).is_none());
        assert_eq!(pool.copy_packet(&[2; 1200]).0.as_ptr(), address);
    }
}
