//! Gets QUIC clients flowing again after a worker was paused. See `journal/pause-recovery.md`.
//!
//! First the worker reads what waited in its sockets, and sends nothing. Each acknowledgement of an
//! old packet would give the client a round trip as long as the pause, which slows its pacing.
//!
//! A client whose packets were dropped may wait as long again before it retransmits. So each client
//! is then pinged several times. A ping also acknowledges the answers to earlier ones, and three of
//! those tell the client that its older packets are lost.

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
/// Limit on the time for reading the sockets, which a flood may never leave empty.
const MAX_BACKLOG_TIME: Duration = Duration::from_secs(1);
/// The time from the end of a pause to the answer to its last ping.
pub(super) const MAX_RECOVERY_TIME: Duration =
    MAX_BACKLOG_TIME.saturating_add(ROUND_INTERVAL.saturating_mul(ROUND_COUNT as u32));
/// A longer estimate of the round trip comes from the pause, and is discarded.
pub(super) const MAX_ROUND_TRIP: Duration = Duration::from_millis(300);
const CLIENTS_PER_TURN: usize = 64;

/// The schedule of the pings.
#[derive(Default)]
pub(super) struct PauseRecovery {
    remaining_round_count: u8,
    next_index: usize,
    /// `None` if no round remains.
    due_time: Option<Instant>,
    /// Set while the worker reads its backlog.
    backlog_deadline: Option<Instant>,
}

impl PauseRecovery {
    /// Returns whether the worker was paused.
    pub(super) fn record_turn(&mut self, previous_turn_start: Instant, now: Instant) -> bool {
        let was_paused = now - previous_turn_start >= MIN_PAUSE;
        if was_paused {
            *self = Self {
                remaining_round_count: ROUND_COUNT,
                next_index: 0,
                due_time: Some(now),
                backlog_deadline: Some(now + MAX_BACKLOG_TIME),
            };
        }
        was_paused
    }

    pub(super) fn is_reading_backlog(&self) -> bool {
        self.backlog_deadline.is_some()
    }

    pub(super) fn record_read(&mut self, has_unread_packets: bool, now: Instant) {
        self.backlog_deadline.take_if(|deadline| !has_unread_packets || *deadline <= now);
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

#[test]
fn backlog_is_read_until_the_sockets_are_empty_or_for_a_limited_time() {
    let (mut recovery, start_time) = (PauseRecovery::default(), Instant::now());
    assert!(!recovery.record_turn(start_time, start_time + MIN_PAUSE / 2));
    let now = start_time + MIN_PAUSE;
    for (has_unread_packets, delay) in [(false, Duration::ZERO), (true, MAX_BACKLOG_TIME)] {
        assert!(recovery.record_turn(start_time, now));
        recovery.record_read(true, now);
        assert!(recovery.is_reading_backlog());
        recovery.record_read(has_unread_packets, now + delay);
        assert!(!recovery.is_reading_backlog());
    }
}
