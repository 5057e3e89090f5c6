//! Divides the descriptor limit, so that clients can never take the descriptors that links need.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// Standard streams, control connections, metrics scrapes and certificate files.
const UNCOUNTED_PER_PROCESS: usize = 32;
/// An event loop's epoll instance and waker.
const UNCOUNTED_PER_WORKER: usize = 4;
const DEFAULT_RESERVE_DIVISOR: usize = 16;

/// Counts the descriptors of clients, listeners and links.
pub(crate) struct Descriptors {
    used_count: Arc<AtomicUsize>,
    limit: usize,
    client_limit: usize,
}

/// One counted descriptor. Dropping it returns the descriptor.
pub(crate) struct DescriptorPermit(Arc<AtomicUsize>);

impl Descriptors {
    pub(crate) fn new(process_limit: usize, reserve: Option<usize>, worker_count: usize) -> Self {
        let uncounted = UNCOUNTED_PER_PROCESS + UNCOUNTED_PER_WORKER * worker_count;
        let limit = process_limit.saturating_sub(uncounted);
        let reserve = reserve.unwrap_or(process_limit / DEFAULT_RESERVE_DIVISOR);
        Self { used_count: Arc::default(), limit, client_limit: limit.saturating_sub(reserve) }
    }

    /// Counts the descriptor of a link or listener, which may come from the reserve.
    pub(crate) fn acquire_reserved(&self) -> DescriptorPermit {
        self.used_count.fetch_add(1, Relaxed);
        DescriptorPermit(self.used_count.clone())
    }

    /// Counts a client's descriptor, unless only the reserve remains.
    pub(crate) fn acquire_for_client(&self) -> Option<DescriptorPermit> {
        let permit = self.acquire_reserved();
        (self.used_count.load(Relaxed) <= self.client_limit).then_some(permit)
    }

    pub(crate) fn count_available(&self) -> usize {
        self.limit.saturating_sub(self.used_count.load(Relaxed))
    }
}

impl Drop for DescriptorPermit {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_leave_the_reserve_to_links() {
        let descriptors = Descriptors::new(256, Some(20), 1);
        let mut permits: Vec<_> = std::iter::from_fn(|| descriptors.acquire_for_client()).collect();
        assert_eq!(descriptors.count_available(), 20);
        permits.pop();
        assert!(descriptors.acquire_for_client().is_some());
    }
}
