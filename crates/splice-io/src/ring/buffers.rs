//! The buffers that the kernel receives into, shared by all sockets of a ring.
#![allow(unsafe_code)]

use std::{io, ops::Range, ptr::NonNull, slice};

use io_uring::{IoUring, types::BufRingEntry};

pub(super) const GROUP_ID: u16 = 0;
pub(super) const BUFFER_COUNT: usize = 2048;
/// An odd number of cache lines, so that the starts of the buffers use every cache set.
pub(super) const BUFFER_LEN: usize = 9 * 64;

/// The kernel requires page alignment of `entries`, and pages have up to 64 KiB.
#[repr(C, align(65536))]
struct Memory {
    entries: [BufRingEntry; BUFFER_COUNT],
    buffers: [[u8; BUFFER_LEN]; BUFFER_COUNT],
}

pub(super) struct BufferPool {
    /// Shared with the kernel, so no reference to all of it ever exists.
    memory: NonNull<Memory>,
    tail: u16,
    free_count: usize,
}

/// The ownership of one filled buffer.
pub(super) struct Chunk {
    id: u16,
    pub(super) unread_range: Range<u16>,
}

// SAFETY: the pool owns `memory`, which has no affinity to a thread.
unsafe impl Send for BufferPool {}

impl BufferPool {
    /// # Safety
    ///
    /// `uring` must have no active receive when the pool is dropped, and none afterwards.
    pub(super) unsafe fn new(uring: &IoUring) -> io::Result<Self> {
        // SAFETY: `Memory` consists of integers.
        let memory = NonNull::from(Box::leak(unsafe { Box::new_zeroed().assume_init() }));
        let mut pool = Self { memory, tail: 0, free_count: 0 };
        (0..BUFFER_COUNT as u16)
            .for_each(|id| pool.release_chunk(Chunk { id, unread_range: 0..0 }));
        let (address, count) = (memory.as_ptr() as u64, BUFFER_COUNT as u16);
        // SAFETY: `memory` starts with `count` entries, and the caller bounds their use.
        unsafe { uring.submitter().register_buf_ring_with_flags(address, count, GROUP_ID, 0) }?;
        Ok(pool)
    }

    pub(super) fn free_count(&self) -> usize {
        self.free_count
    }

    /// # Safety
    ///
    /// A completion must have reported `id` and `filled_len`, and it must be used only once.
    pub(super) unsafe fn take_chunk(&mut self, id: u16, filled_len: u16) -> Chunk {
        self.free_count -= 1;
        Chunk { id, unread_range: 0..filled_len }
    }

    pub(super) fn get_unread_bytes<'a>(&'a self, chunk: &'a Chunk) -> &'a [u8] {
        // SAFETY: the kernel does not write to a buffer while its `Chunk` exists.
        let buffer = unsafe { slice::from_raw_parts(self.get_address(chunk.id), BUFFER_LEN) };
        &buffer[chunk.unread_range.start.into()..chunk.unread_range.end.into()]
    }

    pub(super) fn release_chunk(&mut self, chunk: Chunk) {
        let (index, address) = (usize::from(self.tail) % BUFFER_COUNT, self.get_address(chunk.id));
        (self.tail, self.free_count) = (self.tail.wrapping_add(1), self.free_count + 1);
        // SAFETY: there are as many entries as buffers, so the one at `index` is unused. The kernel
        // reads it only after the new tail is published.
        unsafe {
            let entry = &mut (*self.memory.as_ptr()).entries[index];
            entry.set_addr(address as u64);
            entry.set_len(BUFFER_LEN as u32);
            entry.set_bid(chunk.id);
            BufRingEntry::publish_tail(self.memory.as_ptr().cast(), self.tail);
        }
    }

    fn get_address(&self, id: u16) -> *mut u8 {
        // SAFETY: `memory` is allocated, and the index is checked.
        unsafe { (&raw mut (*self.memory.as_ptr()).buffers[usize::from(id)]).cast() }
    }
}

impl Drop for BufferPool {
    fn drop(&mut self) {
        // SAFETY: `memory` came from a box, and by the contract of `new` the kernel is done with it.
        drop(unsafe { Box::from_raw(self.memory.as_ptr()) });
    }
}
