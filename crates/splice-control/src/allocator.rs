//! Keeps resident memory close to the live heap. See `journal/control-memory.md`.
#![allow(unsafe_code)]

/// Makes glibc return large blocks to the kernel when they are freed.
///
/// By default it raises both thresholds to the size of the largest block freed so far. Each
/// thread's arena then keeps the buffers of the last snapshot or large response that it encoded.
pub(crate) fn limit_heap_retention() {
    #[cfg(target_env = "gnu")]
    for parameter in [libc::M_MMAP_THRESHOLD, libc::M_TRIM_THRESHOLD] {
        const THRESHOLD_BYTES: libc::c_int = 512 << 10;
        // SAFETY: `mallopt` takes no pointers, and any value of these thresholds is valid for an
        // allocation that another thread has in progress.
        unsafe { libc::mallopt(parameter, THRESHOLD_BYTES) };
    }
}
