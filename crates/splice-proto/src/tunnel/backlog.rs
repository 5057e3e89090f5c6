//! Output of one stream that waits for credit or log space.

use std::{collections::VecDeque, sync::Arc, time::Instant};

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
}

#[derive(Debug)]
pub(super) struct Backlog {
    /// Each buffer with the index of its first unsent byte.
    pub segments: VecDeque<Segment>,
    /// Pays for `segments`, which a broadcast lengthens for each of its recipients.
    reservation: Reservation,
    size: usize,
    /// When the backlog began, or last passed bytes to the log.
    last_progress: Instant,
}

impl Backlog {
    pub fn new(pool: &Pool, now: Instant) -> Box<Self> {
        let reservation = pool.create_reservation();
        Box::new(Self { segments: VecDeque::new(), reservation, size: 0, last_progress: now })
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
                // Plain doubling would leave up to half of every full buffer unused.
                let capacity = (buffer.bytes.len() + bytes.len()).next_power_of_two();
                buffer.bytes.reserve_exact(capacity.min(MAX_PAYLOAD_BYTES) - buffer.bytes.len());
                buffer.bytes.extend_from_slice(bytes);
                buffer.reservation.grow(bytes.len());
                self.size += bytes.len();
            }
            None => self.push_buffer(Buffer::new(bytes, pool), 0),
        }
    }

    pub fn push_buffer(&mut self, buffer: Arc<Buffer>, start_index: usize) {
        self.size += buffer.bytes.len() - start_index;
        self.reservation.grow(SEGMENT_COST);
        self.segments.push_back((buffer, start_index));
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
