//! Receive windows: how much credit each stream gets, and which memory backs it.

use super::writer::Writer;
use crate::{
    budget::{Budget, MIN_BASE_WINDOW, Reservation},
    frame::StreamFrame,
    id::StreamId,
    settings::Settings,
};
use serde::{Deserialize, Serialize};

/// Up to this size a window grows in one step to fit the sender's queue. Beyond it, it doubles.
const FAST_GROWTH_LIMIT: usize = 64 << 10;

/// The memory reserved for one stream's input. `credit + buffered <= base + extra`.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Window {
    /// Bytes that the peer may still send.
    pub credit: u32,
    /// Bytes delivered to the driver and not yet consumed.
    pub buffered: u32,
    base: u32,
    extra: u32,
    /// Bytes received since the last sweep.
    pub recent_bytes: u32,
    /// The size of the sender's queue, if it has reported that it is blocked.
    pub demand: Option<u32>,
    /// Whether the stream is in [`Windows::oversized`].
    pub is_listed: bool,
}

impl Window {
    pub fn size(&self) -> usize {
        self.base as usize + self.extra as usize
    }

    pub fn is_consistent(&self) -> bool {
        self.credit as usize + self.buffered as usize <= self.size()
            && u32::try_from(self.size()).is_ok()
    }

    /// Turns all free space into credit, and returns the amount.
    pub fn take_credit(&mut self) -> u32 {
        let amount = self.free_bytes();
        self.credit += amount;
        amount
    }

    fn free_bytes(&self) -> u32 {
        self.base + self.extra - self.credit - self.buffered
    }
}

/// The reservations behind all windows of one tunnel.
#[derive(Debug)]
pub(super) struct Windows {
    budget: Budget,
    max_window: usize,
    base: Reservation,
    extra: Reservation,
    count: Reservation,
    /// Upper bound of the base windows of streams that are not in `oversized`.
    largest_base: usize,
    /// Streams whose window is larger than the fair base window.
    pub oversized: Vec<StreamId>,
}

impl Windows {
    pub fn new(settings: &Settings) -> Self {
        let budget = settings.budget.clone();
        Self {
            max_window: settings.max_window.min(u32::MAX as usize / 2),
            base: budget.base_windows.create_reservation(),
            extra: budget.extra_windows.create_reservation(),
            count: budget.window_count.create_reservation(),
            largest_base: 0,
            oversized: Vec::new(),
            budget,
        }
    }

    /// Reserves a window for a stream on which the peer already has `credit`.
    pub fn create_window(&mut self, stream: StreamId, credit: u32) -> Option<Window> {
        let fair_bytes = self.compute_base_window_bytes();
        let base = fair_bytes.max(credit as usize);
        self.base.try_grow(base).then(|| {
            self.count.grow(1);
            self.largest_base = self.largest_base.max(fair_bytes);
            let mut window = Window { credit, base: base as u32, ..Window::default() };
            if base > fair_bytes {
                self.list_window(stream, &mut window);
            }
            window
        })
    }

    /// Reserves a window from a checkpoint.
    pub fn restore_window(&mut self, stream: StreamId, window: &Window) {
        if window.size() > 0 {
            self.base.grow(window.base as usize);
            self.count.grow(1);
        }
        if window.is_listed {
            self.extra.grow(window.extra as usize);
            self.oversized.push(stream);
        } else {
            self.largest_base = self.largest_base.max(window.base as usize);
        }
    }

    pub fn release_window(&mut self, window: &mut Window) {
        self.count.shrink(usize::from(window.size() > 0));
        self.base.shrink(window.base as usize);
        self.extra.shrink(window.extra as usize);
        *window = Window::default();
    }

    /// Sends credit once half of the window is free, or the stream is blocked and has drained.
    #[inline]
    pub fn grant_credit(&mut self, stream: StreamId, window: &mut Window, writer: &mut Writer) {
        let demand = window.demand.filter(|_| window.buffered == 0);
        if demand.is_none() && (window.free_bytes() as usize) < window.size() / 2 {
            return;
        }
        self.raise_base(window);
        if let Some(demand) = demand {
            self.grow_window(stream, window, demand as usize);
        }
        let is_urgent = window.demand.take().is_some() || window.extra > 0 || window.credit == 0;
        let amount = window.take_credit();
        writer.is_window_limited |= demand.is_some_and(|demand| demand > window.credit);
        if amount > 0 {
            writer.send_delayed_frame(stream, StreamFrame::Credit(amount));
        }
        if is_urgent {
            writer.flush();
        }
    }

    /// Returns whether the fair base window has fallen so far that all streams need a sweep.
    pub fn take_rebalance(&mut self) -> bool {
        let fair_bytes = self.budget.fair_window();
        let is_needed = self.largest_base > fair_bytes + fair_bytes / 4;
        if is_needed {
            self.largest_base = fair_bytes;
        }
        is_needed
    }

    /// Shrinks a window toward the fair base plus what the stream used since the last sweep.
    pub fn sweep_window(&mut self, stream: StreamId, window: &mut Window, writer: &mut Writer) {
        window.is_listed = false;
        let unused_extra = window.extra.saturating_sub(std::mem::take(&mut window.recent_bytes));
        self.reclaim_excess(stream, window, unused_extra, writer);
    }

    /// Takes back `unused_extra` and the part of the base above the fair size.
    pub fn reclaim_excess(
        &mut self,
        stream: StreamId,
        window: &mut Window,
        unused_extra: u32,
        writer: &mut Writer,
    ) {
        let fair_bytes = self.budget.fair_window();
        let excess = unused_extra + window.base.saturating_sub(fair_bytes as u32);
        let unpromised = excess.min(window.free_bytes());
        self.shrink_window(window, unpromised);
        let promised = window.credit.min(excess - unpromised);
        if promised > 0 {
            writer.send_frame(stream, StreamFrame::Reclaim(promised), &[]);
        }
        if window.extra > 0 || window.base as usize > fair_bytes {
            self.list_window(stream, window);
        }
    }

    /// Releases up to `amount` bytes of the window's free space, but keeps the fair base.
    pub fn shrink_window(&mut self, window: &mut Window, amount: u32) {
        let from_base = amount.min(window.base.saturating_sub(self.budget.fair_window() as u32));
        let from_extra = window.extra.min(amount - from_base);
        window.base -= from_base;
        window.extra -= from_extra;
        self.base.shrink(from_base as usize);
        self.extra.shrink(from_extra as usize);
    }

    /// Returns the fair base window, or less while a burst of new streams drains the pool.
    fn compute_base_window_bytes(&self) -> usize {
        let burst_limit =
            self.budget.base_windows.available() / (self.budget.window_count.used() / 2).max(1024);
        self.budget.fair_window().min(burst_limit).max(MIN_BASE_WINDOW)
    }

    fn raise_base(&mut self, window: &mut Window) {
        let base = self.compute_base_window_bytes();
        if base > window.base as usize && self.base.try_grow(base - window.base as usize) {
            window.base = base as u32;
            self.largest_base = self.largest_base.max(base);
        }
    }

    fn grow_window(&mut self, stream: StreamId, window: &mut Window, demand: usize) {
        let size = window.size();
        let desired = (size + demand).max(4 * size).min(FAST_GROWTH_LIMIT).max(2 * size);
        // A stream takes at most an eighth, and a tunnel at most three times, what stays available.
        let available = self.budget.available_growth();
        let amount = (desired.min(self.max_window).saturating_sub(size))
            .min((available / 8).saturating_sub(window.extra as usize))
            .min((3 * available).saturating_sub(self.extra.size()) / 4);
        if amount > 0 && self.extra.try_grow(amount) {
            window.extra += amount as u32;
            self.list_window(stream, window);
        }
    }

    fn list_window(&mut self, stream: StreamId, window: &mut Window) {
        if !std::mem::replace(&mut window.is_listed, true) {
            self.oversized.push(stream);
        }
    }
}
