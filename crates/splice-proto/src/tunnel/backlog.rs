//! Output of one stream that waits for credit or log space.

use std::{
    cell::Cell,
    collections::VecDeque,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::Instant,
};

use super::CheckpointError;
use crate::{
    budget::{Pool, Reservation},
    frame::MAX_PAYLOAD_BYTES,
};

/// A growing queue has up to twice the capacity that it uses.
pub(super) const SEGMENT_COST: usize = 2 * size_of::<Segment>();

/// A buffer keeps its successors alive, so a chain takes at most this much memory.
const MAX_CHAIN_BYTES: usize = 16 << 10;

#[derive(Debug)]
pub(super) struct Segment {
    pub buffer: Arc<Buffer>,
    /// The index of the first unsent byte.
    pub start_index: u32,
    /// The segment includes the chain from the previous segment's buffer to `buffer`.
    is_linked: bool,
}

/// The buffers of one chain from `first` to `last`, inclusive.
#[derive(Clone, Copy)]
pub(super) struct ChainSpan<'a> {
    pub first: &'a Arc<Buffer>,
    pub last: &'a Arc<Buffer>,
    /// The index of the first unsent byte of `first`.
    pub start_index: usize,
}

/// Queued bytes. A broadcast shares one buffer, charged once, among all its recipients.
///
/// Consecutive broadcasts form a chain, of which a backlog stores only the ends of each part that
/// it receives. A recipient then pays for each message that it skips, not for each that it gets.
#[derive(Debug)]
pub(super) struct Buffer {
    pub bytes: Vec<u8>,
    next: OnceLock<Arc<Self>>,
    /// The memory of the predecessors in the chain.
    chain_offset: AtomicUsize,
    reservation: Reservation,
}

impl Buffer {
    pub fn new(bytes: &[u8], pool: &Pool) -> Arc<Self> {
        let mut reservation = pool.create_reservation();
        reservation.grow(bytes.len() + size_of::<Self>());
        let (next, chain_offset) = Default::default();
        Arc::new(Self { bytes: bytes.to_vec(), next, chain_offset, reservation })
    }

    pub fn has_successor(&self) -> bool {
        self.next.get().is_some()
    }

    pub fn get_successor(&self) -> Option<&Arc<Self>> {
        self.next.get()
    }

    /// Returns the memory of the chain up to and including this buffer.
    pub fn get_end_offset(&self) -> usize {
        self.chain_offset.load(Ordering::Relaxed) + self.reservation.size()
    }

    /// Appends `next` to the chain that this buffer ends, if it fits and is in no other chain.
    pub fn link_successor(&self, next: &Arc<Self>) {
        let offset = self.get_end_offset();
        if offset + next.reservation.size() <= MAX_CHAIN_BYTES
            && !std::ptr::eq(self, &**next)
            && !next.has_successor()
            && next.chain_offset.load(Ordering::Relaxed) == 0
            && self.next.set(Arc::clone(next)).is_ok()
        {
            next.chain_offset.store(offset, Ordering::Relaxed);
        }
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
    /// The first is never linked.
    pub segments: VecDeque<Segment>,
    /// Pays for `segments`, which a broadcast lengthens for each of its recipients.
    reservation: Reservation,
    size: usize,
    /// Bytes pushed since the last checkpoint for a replica. Some may have left again.
    pushed_bytes: Cell<usize>,
    /// The bytes and the segments pushed since [`Self::seal_segments`]. Some may have left again.
    unsealed_bytes: Cell<usize>,
    unsealed_segment_count: Cell<usize>,
    /// When the backlog began, or last passed bytes to the log.
    last_progress: Instant,
}

impl Backlog {
    pub fn new(pool: &Pool, now: Instant) -> Box<Self> {
        let reservation = pool.create_reservation();
        let (segments, pushed_bytes, unsealed_bytes, unsealed_segment_count) = Default::default();
        Box::new(Self {
            segments,
            reservation,
            size: 0,
            pushed_bytes,
            unsealed_bytes,
            unsealed_segment_count,
            last_progress: now,
        })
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
        let is_extensible = self.has_unsealed_end();
        let last = self.segments.back_mut().filter(|_| is_extensible);
        let last = last.and_then(|last| Arc::get_mut(&mut last.buffer));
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
        let next = self.get_last_buffer().and_then(|last| last.next.get());
        let is_linked = start_index == 0 && next.is_some_and(|next| Arc::ptr_eq(next, &buffer));
        let is_extensible = is_linked && self.has_unsealed_end();
        match self.segments.back_mut().filter(|last| is_extensible && last.is_linked) {
            Some(last) => last.buffer = buffer,
            None => {
                self.reservation.grow(SEGMENT_COST);
                *self.unsealed_segment_count.get_mut() += 1;
                let start_index = start_index.try_into().expect("a message is below 4 GiB");
                self.segments.push_back(Segment { buffer, start_index, is_linked });
            }
        }
    }

    /// Appends the next `buffer_count` buffers of the last buffer's chain, which end with `last`.
    /// None may have grown since it was linked. Returns false, and does nothing, unless the last
    /// segment is linked.
    pub fn extend_chain(&mut self, last: &Arc<Buffer>, buffer_count: usize) -> bool {
        let Some(segment) = self.segments.back_mut().filter(|it| it.is_linked) else {
            return false;
        };
        let memory_bytes = last.get_end_offset() - segment.buffer.get_end_offset();
        segment.buffer = Arc::clone(last);
        self.record_pushed_bytes(memory_bytes - buffer_count * size_of::<Buffer>());
        true
    }

    pub fn get_last_buffer(&self) -> Option<&Arc<Buffer>> {
        self.segments.back().map(|last| &last.buffer)
    }

    /// Gives up the last buffer, which must have no predecessor and be unsealed, and returns its start index.
    pub fn pop_buffer(&mut self) -> Option<usize> {
        let Segment { buffer, start_index, .. } = self.segments.pop_back()?;
        let byte_count = buffer.bytes.len() - start_index as usize;
        self.size -= byte_count;
        *self.pushed_bytes.get_mut() -= byte_count;
        *self.unsealed_bytes.get_mut() -= byte_count;
        *self.unsealed_segment_count.get_mut() -= 1;
        self.reservation.shrink(SEGMENT_COST);
        Some(start_index as usize)
    }

    pub fn record_pushed_bytes(&mut self, byte_count: usize) {
        self.size += byte_count;
        *self.pushed_bytes.get_mut() += byte_count;
        *self.unsealed_bytes.get_mut() += byte_count;
    }

    /// Returns how many bytes at the end were pushed since [`Self::mark_copied`].
    pub fn count_new_bytes(&self) -> usize {
        self.pushed_bytes.get().min(self.size)
    }

    pub fn mark_copied(&self) {
        self.pushed_bytes.set(0);
    }

    /// Records that a move's target has a copy of every segment. Later bytes go to new segments.
    pub fn seal_segments(&self) {
        self.unsealed_bytes.set(0);
        self.unsealed_segment_count.set(0);
    }

    /// Returns how many bytes at the start were pushed before [`Self::seal_segments`].
    pub fn count_sealed_bytes(&self) -> usize {
        self.size.saturating_sub(self.unsealed_bytes.get())
    }

    /// Returns whether the last segment may still change.
    pub fn has_unsealed_end(&self) -> bool {
        self.unsealed_segment_count.get() > 0
    }

    /// Iterates over all segments or, if the target `has_copy` of some sealed bytes, over the others.
    pub fn iter_uncopied_spans(
        &self,
        has_copy: bool,
    ) -> impl ExactSizeIterator<Item = ChainSpan<'_>> {
        let len = self.segments.len();
        let start_index = if has_copy { len - self.unsealed_segment_count.get() } else { 0 };
        (start_index..len).map(|index| self.get_span(index))
    }

    /// Returns the last `size` bytes of a copy, whose original has passed the others on.
    pub fn keep_tail(
        backlog: Option<Box<Self>>,
        size: usize,
        now: Instant,
    ) -> Result<Option<Box<Self>>, CheckpointError> {
        if size == 0 {
            return Ok(None);
        }
        let mut backlog = backlog.filter(|it| it.size >= size).ok_or(CheckpointError::Malformed)?;
        while backlog.size > size {
            backlog.advance(backlog.front().len().min(backlog.size - size), now);
        }
        Ok(Some(backlog))
    }

    /// Iterates over the last `byte_count` bytes, as buffers with the index of the first such byte.
    pub fn iter_tail(&self, byte_count: usize) -> impl Iterator<Item = (&Arc<Buffer>, usize)> {
        let (mut first_index, mut covered_bytes) = (self.segments.len(), 0);
        while covered_bytes < byte_count {
            first_index -= 1;
            let buffers = self.iter_segment(first_index);
            covered_bytes += buffers.map(|(it, index)| it.bytes.len() - index).sum::<usize>();
        }
        let mut skipped_bytes = covered_bytes - byte_count;
        let buffers = (first_index..self.segments.len()).flat_map(|index| self.iter_segment(index));
        buffers.filter_map(move |(buffer, index)| {
            let start_index = buffer.bytes.len().min(index + skipped_bytes);
            skipped_bytes -= start_index - index;
            (start_index < buffer.bytes.len()).then_some((buffer, start_index))
        })
    }

    /// Iterates over the bytes of [`Self::iter_tail`]. A whole backlog has one span for each segment.
    pub fn iter_tail_spans(&self, byte_count: usize) -> impl Iterator<Item = ChainSpan<'_>> {
        let (segment_count, tail_bytes) =
            if byte_count == self.size { (self.segments.len(), 0) } else { (0, byte_count) };
        let tail = self.iter_tail(tail_bytes);
        (0..segment_count)
            .map(|index| self.get_span(index))
            .chain(tail.map(|(first, start_index)| ChainSpan { first, last: first, start_index }))
    }

    fn get_span(&self, index: usize) -> ChainSpan<'_> {
        let Segment { buffer: last, start_index, is_linked } = &self.segments[index];
        let first = match is_linked {
            true => self.segments[index - 1].buffer.next.get().expect("the chain continues"),
            false => last,
        };
        ChainSpan { first, last, start_index: *start_index as usize }
    }

    fn iter_segment(&self, index: usize) -> impl Iterator<Item = (&Arc<Buffer>, usize)> {
        let ChainSpan { first, last, start_index } = self.get_span(index);
        std::iter::successors(Some(first), |it| it.next.get().filter(|_| !Arc::ptr_eq(it, last)))
            .map(move |buffer| (buffer, start_index))
    }

    /// Returns the first contiguous bytes.
    pub fn front(&self) -> &[u8] {
        self.segments.front().map_or(&[], |it| &it.buffer.bytes[it.start_index as usize..])
    }

    /// Drops `byte_count` bytes of [`Self::front`].
    pub fn advance(&mut self, byte_count: usize, now: Instant) {
        self.size -= byte_count;
        if byte_count > 0 {
            self.last_progress = now;
        }
        let drained = self.segments.pop_front_if(|first| {
            first.start_index += byte_count as u32;
            first.start_index as usize == first.buffer.bytes.len()
        });
        if let Some(drained) = drained {
            if let Some(first) = self.segments.front_mut().filter(|first| first.is_linked) {
                let buffer = drained.buffer.next.get().expect("the chain continues").clone();
                first.is_linked = !Arc::ptr_eq(&buffer, &first.buffer);
                if first.is_linked {
                    self.segments.push_front(Segment { buffer, start_index: 0, is_linked: false });
                    return;
                }
            }
            self.reservation.shrink(SEGMENT_COST);
            if self.segments.capacity() > 3 * self.segments.len().max(8) {
                self.segments.shrink_to(self.segments.len() * 3 / 2);
            }
        }
    }
}
