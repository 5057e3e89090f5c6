//! The frames that a tunnel keeps until the peer acknowledges them.

use std::collections::VecDeque;

use crate::{
    budget::{Pool, Reservation},
    frame::ProtocolError,
};

const MIN_CHUNK_BYTES: usize = 256;
const MAX_CHUNK_BYTES: usize = 16 << 10;

/// Encoded frames from position `start` to position `end`. A position counts bytes.
#[derive(Debug)]
pub(super) struct Log {
    /// No frame spans two chunks, so link messages can be sent between any two chunks.
    chunks: VecDeque<Chunk>,
    start: u64,
    end: u64,
    /// The capacity of all chunks.
    reservation: Reservation,
}

#[derive(Debug)]
struct Chunk {
    position: u64,
    bytes: Vec<u8>,
}

impl Chunk {
    fn end(&self) -> u64 {
        self.position + self.bytes.len() as u64
    }
}

impl Log {
    pub fn new(position: u64, pool: &Pool) -> Self {
        let reservation = pool.create_reservation();
        Self { chunks: VecDeque::new(), start: position, end: position, reservation }
    }

    pub fn start(&self) -> u64 {
        self.start
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    /// Returns a position before which no frame changes. [`Self::extend_last_frame`] changes the last.
    pub fn get_immutable_end(&self) -> u64 {
        self.chunks.back().map_or(self.end, |chunk| chunk.position)
    }

    /// Returns the allocated bytes, which is 0 once everything is acknowledged.
    pub fn memory_bytes(&self) -> usize {
        self.reservation.size()
    }

    /// Lets `write` append whole frames of at most `max_bytes` bytes in total.
    #[inline]
    pub fn append_frames(&mut self, max_bytes: usize, write: impl FnOnce(&mut Vec<u8>)) {
        let is_full = |chunk: &Chunk| chunk.bytes.capacity() - chunk.bytes.len() < max_bytes;
        if self.chunks.back().is_none_or(is_full) {
            let capacity =
                self.memory_bytes().clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES).max(max_bytes);
            let bytes = Vec::with_capacity(capacity);
            self.reservation.grow(bytes.capacity());
            self.chunks.push_back(Chunk { position: self.end, bytes });
        }
        let chunk = self.chunks.back_mut().expect("a chunk with space was just ensured");
        write(&mut chunk.bytes);
        debug_assert!(chunk.end() - self.end <= max_bytes as u64);
        self.end = chunk.end();
    }

    /// Appends `payload` to the last frame, which starts at `position`. Returns `false` if the frame
    /// would exceed its chunk or `max_bytes`.
    pub fn extend_last_frame(&mut self, position: u64, payload: &[u8], max_bytes: usize) -> bool {
        let Some(chunk) = self.chunks.back_mut() else { return false };
        let has_space = (self.end - position) as usize + payload.len() <= max_bytes
            && payload.len() <= chunk.bytes.capacity() - chunk.bytes.len();
        if has_space {
            let frame = &mut chunk.bytes[(position - chunk.position) as usize..];
            let length = frame.first_chunk_mut().expect("a frame starts with its length");
            *length = (u16::from_le_bytes(*length) + payload.len() as u16).to_le_bytes();
            chunk.bytes.extend_from_slice(payload);
            self.end = chunk.end();
        }
        has_space
    }

    /// Drops the frames before `position`. Returns whether there were any.
    pub fn truncate_before(&mut self, position: u64) -> Result<bool, ProtocolError> {
        if position > self.end {
            return Err(ProtocolError::Position { position, end: self.end });
        }
        if position <= self.start {
            return Ok(false);
        }
        self.start = position;
        let mut freed_bytes = 0;
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.end() <= position) {
            freed_bytes += chunk.bytes.capacity();
        }
        self.reservation.shrink(freed_bytes);
        Ok(true)
    }

    /// Returns the frames from `position` on, as slices of whole frames.
    pub fn read_from(&self, position: u64) -> impl Iterator<Item = &[u8]> {
        let first_index = self.chunks.partition_point(|chunk| chunk.end() <= position);
        self.chunks
            .range(first_index..)
            .map(move |chunk| &chunk.bytes[position.saturating_sub(chunk.position) as usize..])
    }
}
