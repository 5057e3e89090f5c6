//! Keeps a client of small messages from filling its congestion window while the gateway is paused.
//!
//! With a full window it sends only probes, at doubling intervals, and cannot announce a new address.
//! A client that runs out of flow-control credit first still can. See `journal/pause-recovery.md`.

use std::time::{Duration, Instant};

use super::window::BASE_WINDOW;

/// With their packet headers, this many bytes of 32-byte messages fit an initial congestion window.
pub(super) const MIN_CREDIT: usize = 3 * PERIOD_LEN;
const MAX_WITHHELD_LEN: usize = BASE_WINDOW - MIN_CREDIT;
/// The rate is measured over this many bytes. Each slow period withholds as many, because quinn
/// leaks credit if a window grows before the bytes of its last reduction have passed.
pub(super) const PERIOD_LEN: usize = 1024;
/// After a period of fewer round trips, [`MIN_CREDIT`] could limit the client's rate.
const MIN_PERIOD_ROUND_TRIPS: u32 = 2;
const MIN_ROUND_TRIP: Duration = Duration::from_millis(10);

/// The part of a connection's receive window that the client is not granted.
pub(super) struct WithheldCredit {
    pub(super) len: usize,
    period_start: Instant,
    period_len: usize,
}

impl WithheldCredit {
    pub(super) fn new(now: Instant) -> Self {
        Self { len: MAX_WITHHELD_LEN, period_start: now, period_len: 0 }
    }

    /// Records `read_len` bytes that arrived together. Returns whether [`Self::len`] changed.
    pub(super) fn record_read(&mut self, read_len: usize, now: Instant, rtt: Duration) -> bool {
        self.period_len += read_len;
        if self.period_len < PERIOD_LEN {
            return false;
        }
        let min_duration = rtt.max(MIN_ROUND_TRIP) * MIN_PERIOD_ROUND_TRIPS;
        let is_fast = read_len >= PERIOD_LEN || now - self.period_start < min_duration;
        (self.period_start, self.period_len) = (now, 0);
        self.set_len(if is_fast { 0 } else { MAX_WITHHELD_LEN.min(self.len + PERIOD_LEN) })
    }

    /// Returns whether [`Self::len`] changed.
    pub(super) fn set_len(&mut self, len: usize) -> bool {
        std::mem::replace(&mut self.len, len) != len
    }
}

#[cfg(test)]
mod tests {
    use quinn_proto::Dir;

    use super::{super::test_peers::complete_handshake, *};

    #[test]
    fn burst_or_high_rate_gets_the_whole_window_and_small_messages_lose_it_again() {
        let (mut now, rtt) = (Instant::now(), Duration::from_millis(50));
        let mut credit = WithheldCredit::new(now);
        let mut read_messages = |count, message_len, interval_ms| {
            for _ in 0..count {
                now += Duration::from_millis(interval_ms);
                credit.record_read(message_len, now, rtt);
            }
            BASE_WINDOW - credit.len
        };
        assert_eq!(read_messages(100, 64, 10), MIN_CREDIT);
        assert_eq!(read_messages(1, 1200, 5_000), BASE_WINDOW);
        assert_eq!(read_messages(16, 64, 10), BASE_WINDOW - PERIOD_LEN);
        assert_eq!(read_messages(512, 64, 10), MIN_CREDIT);
        assert_eq!(read_messages(16, 64, 5), BASE_WINDOW);
    }

    #[test]
    fn busy_client_can_announce_a_new_address_throughout_a_pause() {
        for (message_len, pause_ms) in [(32, 4_000), (32, 12_000), (256, 4_000), (256, 12_000)] {
            let ([mut client, _], mut now) = complete_handshake();
            let id = client.get_connection().streams().open(Dir::Bi).unwrap();
            for _ in 0..pause_ms / 10 {
                now += Duration::from_millis(10);
                // It fails once the credit is used.
                let _ = client.get_connection().send_stream(id).write(&vec![0; message_len]);
                client.poll_packets(now);
            }
            client.get_connection().local_address_changed();
            assert!(!client.poll_packets(now).is_empty(), "{message_len} bytes for {pause_ms} ms");
        }
    }
}
