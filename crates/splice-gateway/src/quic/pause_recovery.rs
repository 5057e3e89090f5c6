//! Ends the retransmission backoff of QUIC clients after a worker was paused.
//!
//! A client whose packets were dropped during a pause may wait as long again before it retransmits.
//! So each client is pinged several times. A ping also acknowledges the answers to earlier ones, and
//! three of those tell the client that its older packets are lost.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

/// A worker with clients runs a turn at least twice a second.
const MIN_PAUSE: Duration = Duration::from_millis(1500);
/// quinn adds an acknowledgement to a ping at most once per round trip, which the pause has inflated.
const ROUND_COUNT: u8 = 5;
/// Exceeds the round trip of most clients.
const ROUND_INTERVAL: Duration = Duration::from_millis(400);
const CLIENTS_PER_TURN: usize = 64;

/// The schedule of the pings.
#[derive(Default)]
pub(super) struct PauseRecovery {
    remaining_round_count: u8,
    next_index: usize,
    /// `None` if no round remains.
    due_time: Option<Instant>,
}

impl PauseRecovery {
    pub(super) fn record_turn(&mut self, previous_turn_start: Instant, now: Instant) {
        if now - previous_turn_start >= MIN_PAUSE {
            *self = Self { remaining_round_count: ROUND_COUNT, next_index: 0, due_time: Some(now) };
        }
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.due_time
    }

    /// Returns the clients to ping now, of those with an index below `index_limit`.
    pub(super) fn take_indexes(&mut self, index_limit: usize, now: Instant) -> Range<usize> {
        if self.due_time.is_none_or(|due_time| now < due_time) {
            return 0..0;
        }
        let indexes = self.next_index..index_limit.min(self.next_index + CLIENTS_PER_TURN);
        self.next_index = indexes.end;
        if indexes.end == index_limit {
            self.next_index = 0;
            self.remaining_round_count -= 1;
            self.due_time = (self.remaining_round_count > 0).then(|| now + ROUND_INTERVAL);
        }
        indexes
    }
}
