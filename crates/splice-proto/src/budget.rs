//! Accounting of payload memory.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// The smallest receive window of a stream.
pub const MIN_BASE_WINDOW: usize = 64;
/// The largest receive window that a stream keeps while it is idle.
pub const MAX_BASE_WINDOW: usize = 16 << 10;
/// A log may always grow to this size, so that a datagram fits however full the pool is.
pub const MIN_LOG_LIMIT: usize = 4 << 10;
/// The guaranteed share of a log is computed for at least this many logs.
const MIN_LOG_SHARE_COUNT: usize = 64;

/// The payload memory of one process, split into pools so that no use can starve another.
///
/// Clones share the pools, also between threads.
#[derive(Debug, Clone)]
pub struct Budget {
    /// Backs the receive window that every stream has.
    pub base_windows: Pool,
    /// Backs the additional window of streams that drain quickly.
    pub extra_windows: Pool,
    /// Logged frames that the peer has not acknowledged.
    pub logs: Pool,
    /// Output that waits for credit. Only instances have it.
    pub backlogs: Pool,
    /// For the I/O driver's own buffers, such as WebSocket reassembly or queued datagrams.
    pub driver: Pool,
    /// Counts the streams that share `base_windows`.
    pub(crate) window_count: Pool,
    /// Counts the tunnels that share `logs`.
    pub(crate) log_count: Pool,
}

impl Budget {
    /// Returns the budget of a gateway, which never queues output beyond credit.
    pub fn for_gateway(total_bytes: usize) -> Self {
        Self::from_eighths(total_bytes, [4, 2, 1, 0, 1])
    }

    /// Returns the budget of an instance.
    pub fn for_instance(total_bytes: usize) -> Self {
        Self::from_eighths(total_bytes, [1, 1, 1, 3, 2])
    }

    /// Returns the bytes that are buffered or promised as credit.
    pub fn used(&self) -> usize {
        self.pools().into_iter().map(Pool::used).sum()
    }

    /// Returns the total size in bytes.
    pub fn limit(&self) -> usize {
        self.pools().into_iter().map(Pool::limit).sum()
    }

    /// Returns the fair base window. A third of the pool stays free for new streams.
    pub(crate) fn fair_window(&self) -> usize {
        let share = self.base_windows.limit() / 3 * 2 / self.window_count.used().max(1);
        share.clamp(MIN_BASE_WINDOW, MAX_BASE_WINDOW)
    }

    /// Returns the size up to which a log accepts payload.
    ///
    /// In the first five eighths of the pool, a log may grow to the size that it leaves available
    /// there. Stalled tunnels can exhaust that part, so each log also has a guaranteed share of the
    /// next quarter. The last eighth is for frames without payload, which are always accepted.
    #[inline]
    pub(crate) fn compute_log_limit(&self) -> usize {
        let (limit, available) = (self.logs.limit(), self.logs.available());
        let shared_bytes = available.saturating_sub(limit / 8 * 3);
        if shared_bytes >= limit / 16 {
            return shared_bytes;
        }
        let share_bytes = limit / 4 / self.log_count.used().max(MIN_LOG_SHARE_COUNT);
        shared_bytes
            .max(share_bytes.min(available / MIN_LOG_SHARE_COUNT))
            .max(MIN_LOG_LIMIT.min(limit / 64))
    }

    /// Returns the bytes by which windows may still grow.
    ///
    /// An instance promises no more credit than its backlogs have space for. A service that echoes,
    /// and pauses a stream while it has a backlog, therefore never exhausts them.
    pub(crate) fn available_growth(&self) -> usize {
        let available = self.extra_windows.available();
        if self.backlogs.limit() == 0 {
            return available;
        }
        let promised = self.base_windows.used() + self.extra_windows.used();
        available.min(self.backlogs.available().saturating_sub(promised))
    }

    fn pools(&self) -> [&Pool; 5] {
        [&self.base_windows, &self.extra_windows, &self.logs, &self.backlogs, &self.driver]
    }

    fn from_eighths(total_bytes: usize, eighths: [usize; 5]) -> Self {
        let [base_windows, extra_windows, logs, backlogs, driver] =
            eighths.map(|share| Pool::new(total_bytes / 8 * share));
        let [window_count, log_count] = [usize::MAX; 2].map(Pool::new);
        Self { base_windows, extra_windows, logs, backlogs, driver, window_count, log_count }
    }
}

/// A shared counter with a limit.
#[derive(Debug, Clone)]
pub struct Pool(Arc<Counter>);

#[derive(Debug)]
#[repr(align(64))] // One cache line per pool, because all workers update them.
struct Counter {
    limit: usize,
    used: AtomicUsize,
}

impl Pool {
    /// Returns an unused pool of `limit` bytes.
    pub fn new(limit: usize) -> Self {
        Self(Arc::new(Counter { limit, used: AtomicUsize::new(0) }))
    }

    /// Returns the size in bytes.
    pub fn limit(&self) -> usize {
        self.0.limit
    }

    /// Returns the reserved bytes.
    pub fn used(&self) -> usize {
        self.0.used.load(Relaxed)
    }

    /// Returns the bytes that are not reserved.
    pub fn available(&self) -> usize {
        self.limit().saturating_sub(self.used())
    }

    /// Returns an empty reservation in this pool.
    pub fn create_reservation(&self) -> Reservation {
        Reservation { pool: self.clone(), size: 0 }
    }
}

/// A part of a [`Pool`], returned to it on drop.
#[derive(Debug)]
pub struct Reservation {
    pool: Pool,
    size: usize,
}

impl Reservation {
    /// Returns the reserved bytes.
    pub fn size(&self) -> usize {
        self.size
    }

    /// Adds `byte_count` if the pool has that many bytes available.
    #[must_use]
    pub fn try_grow(&mut self, byte_count: usize) -> bool {
        let Counter { limit, used } = &*self.pool.0;
        let add = |used: usize| used.checked_add(byte_count).filter(|sum| sum <= limit);
        let has_grown = used.fetch_update(Relaxed, Relaxed, add).is_ok();
        if has_grown {
            self.size += byte_count;
        }
        has_grown
    }

    /// Adds `byte_count` without checking the limit. The caller bounds it.
    pub fn grow(&mut self, byte_count: usize) {
        self.pool.0.used.fetch_add(byte_count, Relaxed);
        self.size += byte_count;
    }

    /// Returns `byte_count`, or the whole reservation if that is smaller, to the pool.
    pub fn shrink(&mut self, byte_count: usize) {
        let byte_count = byte_count.min(self.size);
        if byte_count > 0 {
            self.pool.0.used.fetch_sub(byte_count, Relaxed);
            self.size -= byte_count;
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink(self.size);
    }
}
