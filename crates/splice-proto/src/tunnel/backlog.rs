//! Output of one stream that waits for credit or log space.

use std::{cell::Cell, collections::VecDeque, sync::Arc, time::Instant};

use crate::{
    budget::{Pool, Reservation},
    frame::MAX_PAYLOAD_BYTES,
};

/// A growing queue has up to twice the capacity that it uses.
const SEGMENT_COST: usize = 2 * size_of::<Segment>();

type Segment = (Arc<Buffer>, usize);

/// Queued bytes. A broadcast shares one buffer, charged once, among all its recipients.
#[derive(Debug)]
pub(super) struct Buffer {
    pub bytes: Vec<u8>,
    reservation: Reservation,
}

impl Buffer {
    pub fn new(bytes: &[u8], pool: &Pool) -> Arc<Self> {
        let mut reservation = pool.create_reservation();
        reservation.grow(bytes.len() + size_of::<Self>());
        Arc::new(Self { bytes: bytes.to_vec(), reservation })
    }

    /// The buffer must stay within [`MAX_PAYLOAD_BYTES`].
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        // Plain doubling would leave up to half of every full buffer unused.
        let capacity = (self.bytes.len() + bytes.len()).next_power_of_two();
        self.bytes.reserve_exact(capacity.min(MAX_PAYLOAD_BYTES) - self.bytes.len());
        self.bytes.extend_from_slice(bytes);
        self.reservation.grow(bytes.len());
    }
}

#[derive(Debug)]
pub(super) struct Backlog {
    /// Each buffer with the index of its first unsent byte.
    pub segments: VecDeque<Segment>,
    /// Pays for `segments`, which a broadcast lengthens for each of its recipients.
    reservation: Reservation,
    size: usize,
    /// Bytes pushed since the last checkpoint for a replica. Some may have left again.
    pushed_bytes: Cell<usize>,
    /// When the backlog began, or last passed bytes to the log.
    last_progress: Instant,
}

impl Backlog {
    pub fn new(pool: &Pool, now: Instant) -> Box<Self> {
        let reservation = pool.create_reservation();
        let (segments, pushed_bytes) = Default::default();
        Box::new(Self { segments, reservation, size: 0, pushed_bytes, last_progress: now })
    }

    pub fn size(&self) -> usize {
        self.size
    }

    /// Returns the size times the duration of the stall. At an exhausted budget the highest score
    /// is aborted first, which spares a large backlog whose client is reading.
    pub fn stall_score(&self, now: Instant) -> u128 {
        self.size as u128 * (now.saturating_duration_since(self.last_progress).as_millis() + 1)
    }

    pub fn push_bytes(&mut self, bytes: &[u8], pool: &Pool) {
        let last = self.segments.back_mut().and_then(|(buffer, _)| Arc::get_mut(buffer));
        match last.filter(|buffer| buffer.bytes.len() + bytes.len() <= MAX_PAYLOAD_BYTES) {
            Some(buffer) => {
                buffer.append_bytes(bytes);
                self.record_pushed_bytes(bytes.len());
            }
            None => self.push_buffer(Buffer::new(bytes, pool), 0),
        }
    }

    pub fn push_buffer(&mut self, buffer: Arc<Buffer>, start_index: usize) {
        self.record_pushed_bytes(buffer.bytes.len() - start_index);
        self.reservation.grow(SEGMENT_COST);
        self.segments.push_back((buffer, start_index));
    }

    pub fn record_pushed_bytes(&mut self, byte_count: usize) {
        self.size += byte_count;
        *self.pushed_bytes.get_mut() += byte_count;
    }

    /// Returns how many bytes at the end were pushed since [`Self::mark_copied`].
    pub fn count_new_bytes(&self) -> usize {
        self.pushed_bytes.get().min(self.size)
    }

    pub fn mark_copied(&self) {
        self.pushed_bytes.set(0);
    }

    /// Iterates over the last `byte_count` bytes, as buffers with the index of the first such byte.
    pub fn iter_tail(&self, byte_count: usize) -> impl Iterator<Item = (&Arc<Buffer>, usize)> {
        let (mut first_index, mut covered_bytes) = (self.segments.len(), 0);
        while covered_bytes < byte_count {
            first_index -= 1;
            let (buffer, start_index) = &self.segments[first_index];
            covered_bytes += buffer.bytes.len() - start_index;
        }
        let mut skipped_bytes = covered_bytes - byte_count;
        let segments = self.segments.range(first_index..);
        segments.map(move |(buffer, index)| (buffer, index + std::mem::take(&mut skipped_bytes)))
    }

    /// Returns the first contiguous bytes.
    pub fn front(&self) -> &[u8] {
        self.segments.front().map_or(&[], |(buffer, index)| &buffer.bytes[*index..])
    }

    /// Drops `byte_count` bytes of [`Self::front`].
    pub fn advance(&mut self, byte_count: usize, now: Instant) {
        self.size -= byte_count;
        if byte_count > 0 {
            self.last_progress = now;
        }
        let drained = self.segments.pop_front_if(|(buffer, index)| {
            *index += byte_count;
            *index == buffer.bytes.len()
        });
        if drained.is_some() {
            self.reservation.shrink(SEGMENT_COST);
            if self.segments.capacity() > 3 * self.segments.len().max(8) {
                self.segments.shrink_to(self.segments.len() * 3 / 2);
            }
        }
    }
}
