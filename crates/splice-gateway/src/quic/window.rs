//! Connection-level flow control windows that grow only as far as a shared pool backs them.

mod transfer;

use std::{
    mem::take,
    time::{Duration, Instant},
};

use quinn_proto::{Connection, StreamWindowLimits, VarInt};
use splice_proto::budget::{Pool, Reservation};
pub(super) use transfer::FlowControlState;

use super::withheld_credit::WithheldCredit;

/// The window that every connection has in each direction without drawing on the pool. It is also
/// the initial receive window of each stream.
pub(super) const BASE_WINDOW: usize = 32 * 1024;
/// The largest receive window of one stream, and of a connection without blocked streams.
pub(super) const STREAM_WINDOW: usize = 512 * 1024;
/// With blocked streams, a window grows to this, or to a quarter of the pool if that is more.
const MAX_WINDOW: usize = 4 * STREAM_WINDOW;

/// A window that takes longer than this to pass through returns to [`BASE_WINDOW`].
const SHRINK_AFTER: Duration = Duration::from_secs(2);
/// A window that passes through within this many round trips limits throughput.
const GROWTH_ROUND_TRIPS: u32 = 4;
/// Allowance for scheduling delay on paths with a shorter round trip.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(2);

/// The windows of one connection, and its traffic since the last [`Self::adjust_windows`].
pub(super) struct FlowControl {
    receive_window: Window,
    withheld_credit: WithheldCredit,
    send_window: Window,
    pub(super) read_len: usize,
    pub(super) written_len: usize,
    /// Upper bound on the unread input: packet bytes since it was last zero, less those read.
    pub(super) unread_len: usize,
}

impl FlowControl {
    pub(super) fn new(quic: &mut Connection, pool: &Pool, now: Instant) -> Self {
        let [receive_window, send_window] = [(); 2].map(|()| Window::new(pool, now));
        // The other half of the connection's window remains for streams at their initial size.
        quic.set_stream_window_limits(StreamWindowLimits {
            max_window: STREAM_WINDOW as u32,
            max_unread_bytes: receive_window.max_size / 2,
        });
        let withheld_credit = WithheldCredit::new(now);
        Self {
            receive_window,
            withheld_credit,
            send_window,
            read_len: 0,
            written_len: 0,
            unread_len: 0,
        }
    }

    pub(super) fn get_receive_window(&self) -> usize {
        BASE_WINDOW + self.receive_window.reservation.size()
    }

    /// Returns when [`Self::adjust_windows`] is due without any traffic.
    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.withheld_credit.get_deadline()
    }

    /// Resizes the windows, given that `blocked_count` streams wait for the tunnel. Returns
    /// whether any byte was read or written since the last call.
    pub(super) fn adjust_windows(
        &mut self,
        quic: &mut Connection,
        blocked_count: usize,
        now: Instant,
    ) -> bool {
        let (read_len, written_len) = (take(&mut self.read_len), take(&mut self.written_len));
        if written_len > 0 && self.send_window.record_transfer(written_len, now, quic.rtt()) {
            quic.set_send_window(self.send_window.size as u64);
        }
        let window = &mut self.receive_window;
        window.has_blocked_streams = blocked_count > 0;
        let mut is_resized = read_len > 0 && window.record_transfer(read_len, now, quic.rtt());
        self.unread_len =
            if blocked_count == 0 { 0 } else { self.unread_len.saturating_sub(read_len) };
        // Blocked streams must not take the credit of the connection's other streams. quinn grants
        // credit only once an eighth of the window is read.
        let limit = blocked_count * STREAM_WINDOW / 7 * 8 + STREAM_WINDOW / 2;
        while self.unread_len > window.size / 2 && window.grow(limit) {
            is_resized = true;
        }
        let is_client_idle = self.withheld_credit.get_deadline().is_some_and(|it| it <= now);
        let is_client_blocked =
            self.withheld_credit.record_blocked_frames(quic.stats().frame_rx.data_blocked);
        if is_client_blocked || is_client_idle || blocked_count > 0 || window.reservation.size() > 0
        {
            is_resized |= self.withheld_credit.release();
        } else if read_len > 0 {
            is_resized |= self.withheld_credit.record_read(read_len, now, quic.rtt());
        }
        if is_resized {
            self.apply_receive_window(quic);
        }
        read_len + written_len > 0
    }

    /// Grants the whole window, so that input which is not read does not stop the other streams.
    pub(super) fn release_credit(&mut self, quic: &mut Connection) {
        if self.withheld_credit.release() {
            self.apply_receive_window(quic);
        }
    }

    /// Grants the whole window for the rest of the connection.
    pub(super) fn stop_withholding(&mut self, quic: &mut Connection) {
        self.withheld_credit.is_enabled = false;
        self.release_credit(quic);
    }

    fn apply_receive_window(&self, quic: &mut Connection) {
        let size = self.receive_window.size - self.withheld_credit.len;
        quic.set_receive_window(VarInt::from_u32(size as u32));
    }
}

/// One direction's window.
struct Window {
    size: usize,
    /// Bytes drawn from the pool. Credit cannot be withdrawn, so after a shrink they stay reserved
    /// until as many have passed through. quinn grants a growth meanwhile on top of that credit.
    reservation: Reservation,
    max_size: u32,
    /// The window does not shrink while it is set.
    has_blocked_streams: bool,
    period_start: Instant,
    /// Bytes that passed through since `period_start`.
    period_len: usize,
}

impl Window {
    fn new(pool: &Pool, now: Instant) -> Self {
        Self {
            size: BASE_WINDOW,
            reservation: pool.create_reservation(),
            max_size: MAX_WINDOW.max(pool.limit() / 4).try_into().unwrap_or(u32::MAX),
            has_blocked_streams: false,
            period_start: now,
            period_len: 0,
        }
    }

    /// Records `len` bytes that passed through. Returns whether the size changed.
    fn record_transfer(&mut self, len: usize, now: Instant, rtt: Duration) -> bool {
        self.period_len += len;
        if let excess_len @ 1.. = self.reservation.size() - (self.size - BASE_WINDOW) {
            self.reservation.shrink(len.min(excess_len));
            return false;
        }
        let elapsed = now - self.period_start;
        let is_slow = elapsed > SHRINK_AFTER;
        if !is_slow && self.period_len < self.size {
            return false;
        }
        (self.period_start, self.period_len) = (now, 0);
        if is_slow {
            return !self.has_blocked_streams
                && std::mem::replace(&mut self.size, BASE_WINDOW) != BASE_WINDOW;
        }
        elapsed < rtt.max(MIN_ROUND_TRIP) * GROWTH_ROUND_TRIPS && self.grow(STREAM_WINDOW)
    }

    /// Doubles the size, up to `limit`, if the pool allows. Returns whether the size changed.
    fn grow(&mut self, limit: usize) -> bool {
        let increase = self.size.min(limit.min(self.max_size as usize).saturating_sub(self.size));
        let can_grow = increase > 0 && self.reservation.try_grow(increase);
        if can_grow {
            self.size += increase;
        }
        can_grow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTT: Duration = Duration::from_millis(10);

    fn saturate_window(window: &mut Window, now: Instant) {
        while window.record_transfer(window.size, now, RTT) {}
    }

    #[test]
    fn windows_share_the_pool_and_return_it_on_drop() {
        let (pool, now) = (Pool::new(3 * BASE_WINDOW), Instant::now());
        let (mut first, mut second) = (Window::new(&pool, now), Window::new(&pool, now));
        saturate_window(&mut first, now);
        saturate_window(&mut second, now);
        assert_eq!((first.size, second.size), (4 * BASE_WINDOW, BASE_WINDOW));
        drop(first);
        saturate_window(&mut second, now);
        assert_eq!(second.size, 4 * BASE_WINDOW);
    }

    #[test]
    fn shrunk_window_keeps_its_reservation_until_the_credit_is_used() {
        let (pool, now) = (Pool::new(BASE_WINDOW), Instant::now());
        let mut window = Window::new(&pool, now);
        saturate_window(&mut window, now);
        let later = now + 2 * SHRINK_AFTER;
        assert!(window.record_transfer(1, later, RTT));
        assert_eq!(window.size, BASE_WINDOW);
        assert_eq!(pool.used(), BASE_WINDOW);
        window.record_transfer(BASE_WINDOW, later, RTT);
        assert_eq!(pool.used(), 0);
    }
}
