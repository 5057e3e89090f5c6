//! Output of one stream that waits for credit or log space.

use std::{collections::VecDeque, sync::Arc};

use crate::{
    budget::{Pool, Reservation},
    frame::MAX_PAYLOAD_SIZE,
};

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

#[derive(Debug, Default)]
pub(super) struct Backlog {
    /// Each buffer with the index of its first unsent byte.
    pub segments: VecDeque<(Arc<Buffer>, usize)>,
    size: usize,
}

impl Backlog {
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn push_bytes(&mut self, bytes: &[u8], pool: &Pool) {
        let last = self.segments.back_mut().and_then(|(buffer, _)| Arc::get_mut(buffer));
        match last.filter(|buffer| buffer.bytes.len() + bytes.len() <= MAX_PAYLOAD_SIZE) {
            Some(buffer) => {
                buffer.bytes.extend_from_slice(bytes);
                buffer.reservation.grow(bytes.len());
                self.size += bytes.len();
            }
            None => self.push_buffer(Buffer::new(bytes, pool), 0),
        }
    }

    pub fn push_buffer(&mut self, buffer: Arc<Buffer>, start_index: usize) {
        self.size += buffer.bytes.len() - start_index;
        self.segments.push_back((buffer, start_index));
    }

    /// Returns the first contiguous bytes.
    pub fn front(&self) -> &[u8] {
        self.segments.front().map_or(&[], |(buffer, index)| &buffer.bytes[*index..])
    }

    /// Drops `byte_count` bytes of [`Self::front`].
    pub fn advance(&mut self, byte_count: usize) {
        self.size -= byte_count;
        self.segments.pop_front_if(|(buffer, index)| {
            *index += byte_count;
            *index == buffer.bytes.len()
        });
    }
}
