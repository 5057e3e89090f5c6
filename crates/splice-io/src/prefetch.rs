//! Prefetches a connection's state. With sparse traffic none of it is cached, and a packet would
//! otherwise miss on its cache lines one after another.

use std::{cell::Cell, ptr};

const CACHE_LINE_LEN: usize = 64;

thread_local! {
    static PREFETCHED_ADDRESS: Cell<usize> = const { Cell::new(0) };
}

/// Starts loading `value`, without the heap blocks that it owns.
pub fn prefetch_value<T>(value: &T) {
    let address = ptr::from_ref(value).addr();
    let addresses = address - address % CACHE_LINE_LEN..address + size_of::<T>();
    addresses.step_by(CACHE_LINE_LEN).for_each(prefetch_line);
}

/// Like [`prefetch_value`], but skips the `value` of this thread's previous call.
pub fn prefetch_unless_repeated<T>(value: &T) {
    let address = ptr::from_ref(value).addr();
    if PREFETCHED_ADDRESS.replace(address) != address {
        prefetch_value(value);
    }
}

/// Does nothing on architectures other than x86-64 and AArch64.
#[allow(unsafe_code, unused_variables)]
#[inline]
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
