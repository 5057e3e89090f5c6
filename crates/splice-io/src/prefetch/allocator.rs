//! The allocator hook that a [`PrefetchBox`](super::PrefetchBox) records through.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};

use super::{record_allocation, record_deallocation};

/// Forwards to the allocator `A`. Unless it is the global allocator, no heap block is recorded.
pub struct RecordingAllocator<A>(pub A);

// SAFETY: each method forwards its arguments and its result unchanged. The recording functions
// take addresses as integers, and neither allocate nor unwind.
unsafe impl<A: GlobalAlloc> GlobalAlloc for RecordingAllocator<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let pointer = unsafe { self.0.alloc(layout) };
        record_allocation(pointer.addr(), layout.size());
        pointer
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let pointer = unsafe { self.0.alloc_zeroed(layout) };
        record_allocation(pointer.addr(), layout.size());
        pointer
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        record_deallocation(pointer.addr());
        let pointer = unsafe { self.0.realloc(pointer, layout, new_size) };
        record_allocation(pointer.addr(), new_size);
        pointer
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        record_deallocation(pointer.addr());
        unsafe { self.0.dealloc(pointer, layout) }
    }
}
