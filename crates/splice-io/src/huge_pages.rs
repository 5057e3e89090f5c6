//! Backs the heap regions that hold connections with huge pages. With sparse traffic, each packet
//! otherwise misses the TLB on a dozen pages. See `journal/quic-fleet-cost.md`.

use std::{collections::HashSet, fs, ptr, sync::LazyLock, thread};

const HUGE_PAGE_SIZE: usize = 2 << 20;
/// Since Linux 6.1. libc defines it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

/// `MADV_COLLAPSE` itself ignores this setting of the machine.
static IS_ENABLED: LazyLock<bool> = LazyLock::new(|| {
    fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled")
        .is_ok_and(|modes| !modes.contains("[never]"))
});

/// The regions of one thread's heap. glibc grows that heap in small steps, so the kernel never
/// gives it a huge page at a page fault.
#[derive(Default)]
pub struct HeapRegions {
    addresses: HashSet<usize>,
    newest_address: Option<usize>,
}

impl HeapRegions {
    /// Notes the region of `value`, which is new and long-lived. A region gets its huge page once
    /// the heap has grown past it, so resident memory does not grow.
    pub fn record_allocation<T>(&mut self, value: &T) {
        if let Some(address) = self.find_filled_region(ptr::from_ref(value).addr())
            && *IS_ENABLED
        {
            // The call waits for other CPUs and for compaction. A failure only costs speed.
            let _ = thread::Builder::new().spawn(move || collapse_region(address));
        }
    }

    fn find_filled_region(&mut self, value_address: usize) -> Option<usize> {
        let address = value_address / HUGE_PAGE_SIZE * HUGE_PAGE_SIZE;
        self.addresses.insert(address).then(|| self.newest_address.replace(address))?
    }
}

#[allow(unsafe_code)]
fn collapse_region(address: usize) {
    // SAFETY: this advice changes no contents, and fails for a range that is no longer mapped.
    unsafe { libc::madvise(ptr::without_provenance_mut(address), HUGE_PAGE_SIZE, MADV_COLLAPSE) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn region_is_reported_once_after_the_heap_has_left_it() {
        let mut regions = HeapRegions::default();
        let reported = [1, 1, 2, 1, 2, 3].map(|index| {
            Some(regions.find_filled_region(index * HUGE_PAGE_SIZE + 100)? / HUGE_PAGE_SIZE)
        });
        assert_eq!(reported, [None, None, Some(1), None, None, Some(2)]);
    }
}
