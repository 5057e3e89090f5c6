//! Prefetches a connection's heap blocks.
//!
//! quinn keeps a connection in dozens of blocks behind private pointers. With sparse traffic none is
//! cached, and a packet misses on them one after another. Knowing their addresses lets those misses
//! overlap. An address is only ever a hint to the CPU, so a stale one is harmless.

mod allocator;

use std::{
    cell::{Cell, RefCell},
    ptr,
};

pub use allocator::RecordingAllocator;

const CACHE_LINE_LEN: usize = 64;
const MAX_BLOCK_COUNT: usize = 63;
/// Longer blocks are payload buffers.
const MAX_BLOCK_LEN: usize = 2048;
/// Collections fill from the front, so the rest of a block is rarely read.
const MAX_PREFETCH_LEN: usize = 128;
/// A connection allocates its long-lived blocks during its handshake and its first messages.
const MAX_RECORDING_COUNT: u8 = 64;

thread_local! {
    static PREFETCHED_ADDRESS: Cell<usize> = const { Cell::new(0) };
    static IS_RECORDING: Cell<bool> = const { Cell::new(false) };
    static RECORDED_SET: RefCell<WorkingSet> = const { RefCell::new(WorkingSet::EMPTY) };
}

/// A box that prefetches its value, and the heap blocks that the value owns.
pub struct PrefetchBox<T>(Box<(WorkingSet, T)>);

/// The addresses of the heap blocks of one value.
#[derive(Clone)]
struct WorkingSet {
    block_count: u8,
    recording_count: u8,
    blocks: [Block; MAX_BLOCK_COUNT],
}

/// An address in the high 56 bits, and a number of cache lines in the low 8.
#[derive(Clone, Copy)]
struct Block(u64);

impl<T> PrefetchBox<T> {
    /// Boxes the result of `create_value`, and records the blocks that it allocates.
    pub fn try_new<E>(create_value: impl FnOnce() -> Result<T, E>) -> Result<Self, E> {
        let mut working_set = WorkingSet::EMPTY;
        let value = working_set.record_blocks(create_value)?;
        Ok(Self(Box::new((working_set, value))))
    }

    /// Starts loading the value and its blocks, unless this thread's previous call did.
    pub fn prefetch(&mut self) -> &mut Self {
        let (working_set, value) = &*self.0;
        let address = ptr::from_ref(value).addr();
        if PREFETCHED_ADDRESS.replace(address) != address {
            prefetch_value(working_set);
            prefetch_value(value);
            working_set.get_blocks().iter().for_each(|block| block.prefetch_lines());
        }
        self
    }

    /// Applies `operation` to the value, and records the blocks that it allocates and frees.
    pub fn update<R>(&mut self, operation: impl FnOnce(&mut T) -> R) -> R {
        let (working_set, value) = &mut *self.0;
        working_set.record_blocks(|| operation(value))
    }

    /// Returns the value, for an operation that allocates no long-lived block.
    pub fn get_mut(&mut self) -> &mut T {
        &mut self.0.1
    }
}

impl WorkingSet {
    const EMPTY: Self =
        Self { block_count: 0, recording_count: 0, blocks: [Block(0); MAX_BLOCK_COUNT] };

    /// Runs `operation`, adds the blocks that it allocates and removes those that it frees. A nested
    /// call, and any after the first `MAX_RECORDING_COUNT`, only runs `operation`.
    #[inline]
    fn record_blocks<T>(&mut self, operation: impl FnOnce() -> T) -> T {
        let is_recorded = self.recording_count < MAX_RECORDING_COUNT && !IS_RECORDING.replace(true);
        if is_recorded {
            self.recording_count += 1;
            RECORDED_SET.with_borrow_mut(|set| set.clone_from(self));
        }
        let result = operation();
        if is_recorded {
            IS_RECORDING.set(false);
            RECORDED_SET.with_borrow(|set| self.clone_from(set));
        }
        result
    }

    fn get_blocks(&self) -> &[Block] {
        &self.blocks[..self.block_count.into()]
    }
}

impl Block {
    fn new(address: usize, len: usize) -> Self {
        let line_count = (address % CACHE_LINE_LEN + len).div_ceil(CACHE_LINE_LEN);
        Self((address as u64) << 8 | line_count.min(u8::MAX.into()) as u64)
    }

    fn get_address(self) -> usize {
        (self.0 >> 8) as usize
    }

    fn prefetch_lines(self) {
        for index in 0..usize::from(self.0 as u8) {
            prefetch_line(self.get_address() + index * CACHE_LINE_LEN);
        }
    }
}

/// Starts loading `value`, without the heap blocks that it owns.
pub fn prefetch_value<T>(value: &T) {
    Block::new(ptr::from_ref(value).addr(), size_of::<T>()).prefetch_lines();
}

#[inline]
pub(crate) fn record_allocation(address: usize, len: usize) {
    if IS_RECORDING.get() && len <= MAX_BLOCK_LEN {
        add_block(Block::new(address, len.min(MAX_PREFETCH_LEN)));
    }
}

#[inline]
pub(crate) fn record_deallocation(address: usize) {
    if IS_RECORDING.get() {
        remove_block(address);
    }
}

#[cold]
fn add_block(block: Block) {
    RECORDED_SET.with_borrow_mut(|set| {
        if let Some(slot) = set.blocks.get_mut(usize::from(set.block_count)) {
            *slot = block;
            set.block_count += 1;
        }
    });
}

#[cold]
fn remove_block(address: usize) {
    RECORDED_SET.with_borrow_mut(|set| {
        if let Some(index) = set.get_blocks().iter().rposition(|it| it.get_address() == address) {
            set.block_count -= 1;
            set.blocks.swap(index, set.block_count.into());
        }
    });
}

/// Does nothing on architectures other than x86-64 and AArch64.
#[allow(unsafe_code, unused_variables)]
fn prefetch_line(address: usize) {
    // SAFETY: a prefetch instruction never faults and changes no program state, for any address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!("prefetcht0 [{}]", in(reg) address, options(nomem, nostack, preserves_flags));
    }
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nomem, nostack, preserves_flags));
    }
}

#[cfg(test)]
mod tests {
    use std::{alloc::System, hint::black_box};

    use super::*;

    #[global_allocator]
    static ALLOCATOR: RecordingAllocator<System> = RecordingAllocator(System);

    fn create_box<T>(create_value: impl FnOnce() -> T) -> PrefetchBox<T> {
        PrefetchBox::try_new(|| Ok::<_, ()>(create_value())).unwrap()
    }

    fn list_addresses<T>(value: &PrefetchBox<T>) -> Vec<usize> {
        value.0.0.get_blocks().iter().map(|block| block.get_address()).collect()
    }

    #[test]
    fn working_set_follows_allocation_growth_and_deallocation() {
        let mut buffer = create_box(|| vec![0_u8; 10]);
        assert_eq!(list_addresses(&buffer), [buffer.get_mut().as_ptr().addr()]);
        buffer.prefetch().update(|buffer| buffer.extend(black_box(vec![1; 1000])));
        assert_eq!(list_addresses(&buffer), [buffer.get_mut().as_ptr().addr()]);
        buffer.update(|buffer| *buffer = Vec::new());
        assert!(list_addresses(&buffer).is_empty());
    }

    #[test]
    fn excess_nested_and_stale_blocks_are_harmless() {
        let mut boxes =
            create_box(|| (0..1000).map(|index| create_box(|| index)).collect::<Vec<_>>());
        assert!(list_addresses(&boxes).len() <= MAX_BLOCK_COUNT);
        boxes.get_mut().truncate(2);
        assert_eq!(*boxes.prefetch().get_mut()[1].prefetch().get_mut(), 1);
    }
}
