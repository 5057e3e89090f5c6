//! Counts the errors that a service shows its clients inside their protocol, where no gateway sees
//! them. Control judges a new build by them. A process runs one instance, so the counts are global.

use std::sync::atomic::{AtomicU64, Ordering};

/// WebSockets that were closed with the status of an internal error.
pub(crate) static FAILED_CONNECTIONS: ErrorCount = ErrorCount(AtomicU64::new(0));
/// HTTP requests that were answered with a server error.
pub(crate) static FAILED_REQUESTS: ErrorCount = ErrorCount(AtomicU64::new(0));

pub(crate) struct ErrorCount(AtomicU64);

impl ErrorCount {
    pub fn add_errors(&self, count: u64) {
        self.0.fetch_add(count, Ordering::Relaxed);
    }

    pub fn take_count(&self) -> u64 {
        self.0.swap(0, Ordering::Relaxed)
    }
}
