//! Keeps a client of frequent small messages from filling its congestion window while the gateway
//! is paused.
//!
//! With a full window it sends only probes, at doubling intervals, and cannot announce a new address.
//! A client that runs out of flow-control credit first still can. The price is one round trip for a
//! burst that exceeds the credit. See `journal/pause-recovery.md`.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::window::BASE_WINDOW;

/// Credit cannot be withdrawn, so a larger value would leave a client unprotected for longer.
pub(super) const INITIAL_CREDIT: usize = 2 * MIN_CREDIT;
/// With their packet headers, this many bytes of 32-byte messages fit an initial congestion window.
const MIN_CREDIT: usize = 3 * PERIOD_LEN;
/// The rate is measured over this many bytes, and each steady period withholds as many.
const PERIOD_LEN: usize = 1024;
/// After a period of fewer round trips, [`MIN_CREDIT`] could limit the client's rate.
const MIN_PERIOD_ROUND_TRIPS: u32 = 2;
/// Allowance for scheduling delay on paths with a shorter round trip.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(25);
/// A slower client does not use [`MIN_CREDIT`] in a pause of 12 s.
const MAX_PERIOD: Duration = Duration::from_secs(4);

/// The part of a connection's receive window that the client is not granted.
pub(super) struct WithheldCredit {
    pub(super) len: usize,
    period_start: Instant,
    period_len: usize,
    blocked_frame_count: u64,
    /// Without it, no credit is withheld again after the first release.
    pub(super) is_enabled: bool,
}

/// A [`WithheldCredit`] in a transfer, which starts a new period.
#[derive(Serialize, Deserialize)]
pub(super) struct WithheldCreditState {
    len: usize,
    blocked_frame_count: u64,
    is_enabled: bool,
}

impl WithheldCredit {
    pub(super) fn new(now: Instant) -> Self {
        let len = BASE_WINDOW - INITIAL_CREDIT;
        Self { len, period_start: now, period_len: 0, blocked_frame_count: 0, is_enabled: true }
    }

    pub(super) fn export_state(&self) -> WithheldCreditState {
        let Self { len, period_start: _, period_len: _, blocked_frame_count, is_enabled } = *self;
        WithheldCreditState { len, blocked_frame_count, is_enabled }
    }

    pub(super) fn import_state(state: WithheldCreditState, now: Instant) -> Self {
        let WithheldCreditState { len, blocked_frame_count, is_enabled } = state;
        Self { len, blocked_frame_count, is_enabled, ..Self::new(now) }
    }

    /// Records `read_len` bytes that arrived together. Returns whether [`Self::len`] changed.
    pub(super) fn record_read(&mut self, read_len: usize, now: Instant, rtt: Duration) -> bool {
        self.period_len += read_len;
        if self.period_len < PERIOD_LEN || !self.is_enabled {
            return false;
        }
        let period = (now - self.period_start).mul_f64(PERIOD_LEN as f64 / self.period_len as f64);
        let min_period = rtt.max(MIN_ROUND_TRIP) * MIN_PERIOD_ROUND_TRIPS;
        (self.period_start, self.period_len) = (now, 0);
        if read_len >= PERIOD_LEN || !(min_period..MAX_PERIOD).contains(&period) {
            return self.release();
        }
        let len = (self.len + PERIOD_LEN).min(BASE_WINDOW - MIN_CREDIT);
        std::mem::replace(&mut self.len, len) != len
    }

    /// Records the total `count` of the client's `DATA_BLOCKED` frames. Returns whether it grew.
    ///
    /// A client that waits for credit for a whole message sends no data that could release it.
    pub(super) fn record_blocked_frames(&mut self, count: u64) -> bool {
        std::mem::replace(&mut self.blocked_frame_count, count) != count
    }

    /// Returns when the credit is due for release, because the client may be waiting for it.
    pub(super) fn get_deadline(&self) -> Option<Instant> {
        (self.len > 0).then(|| self.period_start + MAX_PERIOD)
    }

    /// Returns whether any credit was withheld.
    pub(super) fn release(&mut self) -> bool {
        std::mem::take(&mut self.len) > 0
    }
}

#[cfg(test)]
mod tests {
    use quinn_proto::Dir;
    use splice_proto::budget::Pool;

    use super::{
        super::{test_peers::complete_handshake, window::FlowControl},
        *,
    };

    #[test]
    fn credit_is_withheld_only_from_steady_small_messages() {
        let (mut now, rtt) = (Instant::now(), Duration::from_millis(50));
        let mut credit = WithheldCredit::new(now);
        let mut read_messages = |count, message_len, interval_ms| {
            for _ in 0..count {
                now += Duration::from_millis(interval_ms);
                credit.record_read(message_len, now, rtt);
            }
            BASE_WINDOW - credit.len
        };
        // A burst, a high rate and a low rate.
        for (count, message_len, interval_ms) in [(1, 1200, 500), (16, 64, 5), (16, 64, 1000)] {
            assert_eq!(read_messages(512, 64, 10), MIN_CREDIT);
            assert_eq!(read_messages(count, message_len, interval_ms), BASE_WINDOW);
            assert_eq!(read_messages(16, 64, 10), BASE_WINDOW - PERIOD_LEN);
        }
    }

    #[test]
    fn busy_client_can_announce_a_new_address_throughout_a_pause() {
        for (message_len, interval_ms) in [(32, 10), (64, 50), (256, 20)] {
            let ([mut client, mut server], mut now) = complete_handshake();
            let mut flow_control = FlowControl::new(server.get_connection(), &Pool::new(0), now);
            let id = client.get_connection().streams().open(Dir::Bi).unwrap();
            let pause_start = now + Duration::from_secs(3);
            while now < pause_start + Duration::from_secs(12) {
                now += Duration::from_millis(interval_ms);
                // It fails once the credit is used.
                let _ = client.get_connection().send_stream(id).write(&vec![0; message_len]);
                let packets = client.poll_packets(now);
                if now < pause_start {
                    packets.iter().for_each(|packet| server.handle_packet(packet, now));
                    let quic = server.get_connection();
                    quic.read_stream(id, usize::MAX, |data| flow_control.read_len += data.len());
                    flow_control.adjust_windows(quic, 0, now);
                    server.poll_packets(now).iter().for_each(|it| client.handle_packet(it, now));
                }
            }
            client.get_connection().local_address_changed();
            assert!(!client.poll_packets(now).is_empty(), "messages of {message_len} bytes");
        }
    }
}
