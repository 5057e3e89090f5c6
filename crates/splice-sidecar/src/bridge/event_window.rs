//! Keeps few events in the socket to the service, measured by the time that the service needs.
//!
//! Every other client's event, and `Freeze`, waits behind those in the socket. The rest stay in the
//! SDK, which serves clients in turn and carries their events in a checkpoint. A `Ping` with id 0
//! ends a batch of events, and its `Pong` gives their duration. See `journal/client-isolation.md`.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use rustc_hash::FxHashMap;
use splice_sdk::ClientId;

/// An event costs one unit, and one more for each of this many bytes.
const BYTES_PER_UNIT: usize = 1024;
/// An open is charged like this many bytes, for the finish and close that will follow it.
pub(super) const OPEN_BYTES: usize = 3 * BYTES_PER_UNIT;

const WINDOW: Limits = Limits { min_units: 16, initial_units: 256, max_units: 8192 };
const QUOTA: Limits = Limits { min_units: 1, initial_units: 32, max_units: 1024 };
/// The intended time for the service to handle the events of all clients.
const WINDOW_DURATION: Duration = Duration::from_millis(25);
/// The same for the events of one client, while other clients are active.
const QUOTA_DURATION: Duration = Duration::from_micros(200);
/// Clients compete for this long after two of them have had events.
const CONTENTION_DURATION: Duration = Duration::from_secs(10);

struct Limits {
    min_units: usize,
    initial_units: usize,
    max_units: usize,
}

pub(super) struct EventWindow {
    /// Nothing pauses until this is known. A service of protocol version 1 that has little input
    /// needs no `Pong` otherwise, and may not implement it.
    pub is_ping_answered: bool,
    size_units: usize,
    /// The units of `current_batch` and `unanswered_batches`.
    used_units: usize,
    current_batch: Batch,
    /// With the time of each one's `Ping`.
    unanswered_batches: VecDeque<(Instant, Batch)>,
    quotas: FxHashMap<ClientId, Quota>,
    last_client: Option<ClientId>,
    last_contention_time: Option<Instant>,
}

#[derive(Default)]
struct Batch {
    units: usize,
    has_filled_window: bool,
    /// The clients that used up their quota in this batch.
    paused_clients: Vec<ClientId>,
}

struct Quota {
    size_units: usize,
    used_units: usize,
    renewal_time: Instant,
}

impl Limits {
    /// Returns the next size after `size_units` took `duration` instead of `target_duration`.
    fn adapt_size(
        &self,
        size_units: usize,
        duration: Duration,
        target_duration: Duration,
    ) -> usize {
        let factor = target_duration.div_duration_f64(duration).clamp(0.25, 2.0);
        ((size_units as f64 * factor).round() as usize).clamp(self.min_units, self.max_units)
    }
}

impl EventWindow {
    pub fn new(protocol_version: u64) -> Self {
        Self {
            is_ping_answered: protocol_version > 1,
            size_units: WINDOW.initial_units,
            used_units: 0,
            current_batch: Batch::default(),
            unanswered_batches: VecDeque::new(),
            quotas: FxHashMap::default(),
            last_client: None,
            last_contention_time: None,
        }
    }

    /// Counts an event, and returns whether `client` must pause until [`Self::handle_pong`].
    #[must_use]
    pub fn record_event(&mut self, client: ClientId, byte_count: usize, now: Instant) -> bool {
        if !self.is_ping_answered {
            self.last_client = Some(client);
            return false;
        }
        if self.last_client.replace(client).is_some_and(|last_client| last_client != client) {
            self.last_contention_time = Some(now);
        }
        let units = 1 + byte_count / BYTES_PER_UNIT;
        self.used_units += units;
        self.current_batch.units += units;
        self.current_batch.has_filled_window |= self.is_full();
        let new_quota = Quota { size_units: QUOTA.initial_units, used_units: 0, renewal_time: now };
        let quota = self.quotas.entry(client).or_insert(new_quota);
        quota.used_units += units;
        let is_exhausted = quota.used_units >= quota.size_units;
        self.current_batch.paused_clients.extend(is_exhausted.then_some(client));
        is_exhausted
    }

    /// Returns whether all clients must pause.
    pub fn is_full(&self) -> bool {
        self.used_units >= self.size_units
    }

    /// Returns whether a `Ping` must follow the events so far. Paused clients share one for each turn.
    #[must_use]
    pub fn poll_ping(&mut self, is_turn_end: bool, now: Instant) -> bool {
        let batch = &self.current_batch;
        let is_due =
            batch.units >= self.size_units / 2 || is_turn_end && !batch.paused_clients.is_empty();
        let is_probe_due = !self.is_ping_answered
            && self.last_client.is_some()
            && self.unanswered_batches.is_empty();
        let is_due = is_due || is_probe_due;
        if is_due {
            self.unanswered_batches.push_back((now, std::mem::take(&mut self.current_batch)));
        }
        is_due
    }

    /// Returns whether a health check needs a `Ping`, because no `Pong` is outstanding.
    #[must_use]
    pub fn poll_health_ping(&mut self, now: Instant) -> bool {
        let is_due = self.unanswered_batches.is_empty();
        if is_due {
            self.unanswered_batches.push_back((now, Batch::default()));
        }
        is_due
    }

    /// Ends the oldest batch, and returns the clients to resume.
    pub fn handle_pong(&mut self, now: Instant) -> Vec<ClientId> {
        let Some((ping_time, batch)) = self.unanswered_batches.pop_front() else {
            return Vec::new();
        };
        self.is_ping_answered = true;
        let duration = now - ping_time;
        self.used_units -= batch.units;
        if batch.has_filled_window {
            self.size_units = WINDOW.adapt_size(self.size_units, duration, WINDOW_DURATION);
        }
        let is_contended =
            self.last_contention_time.is_some_and(|time| now - time < CONTENTION_DURATION);
        let target_duration = if is_contended { QUOTA_DURATION } else { WINDOW_DURATION / 4 };
        for client in &batch.paused_clients {
            let Some(quota) = self.quotas.get_mut(client) else { continue };
            // A client that sends more slowly than the service works has not caused the delay.
            let size_units = if ping_time - quota.renewal_time > duration {
                QUOTA.initial_units.min(2 * quota.size_units)
            } else {
                QUOTA.adapt_size(quota.size_units, duration, target_duration)
            };
            *quota = Quota { size_units, used_units: 0, renewal_time: now };
        }
        batch.paused_clients
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.quotas.remove(&client);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lets `client_count` clients send without limit to a service that needs `event_duration` for
    /// each event. Returns the number of events in the socket in each round.
    fn simulate_flood(client_count: u64, event_duration: Duration) -> Vec<u32> {
        let (mut window, mut now) = (EventWindow::new(2), Instant::now());
        let mut ready_clients: VecDeque<_> = (1..=client_count).map(ClientId).collect();
        assert!(!window.record_event(ClientId(0), 0, now));
        let run_round = |_| {
            let mut event_count = 0;
            while let Some(client) = ready_clients.pop_front_if(|_| !window.is_full()) {
                event_count += 1;
                if !window.record_event(client, 0, now) {
                    ready_clients.push_back(client);
                }
            }
            assert!(window.poll_ping(true, now), "paused clients wait for no Pong");
            now += event_duration * event_count;
            ready_clients.extend(window.handle_pong(now));
            event_count
        };
        (0..10).map(run_round).collect()
    }

    #[test]
    fn version_1_service_is_limited_only_after_its_first_pong() {
        let (mut window, now) = (EventWindow::new(1), Instant::now());
        assert!(!(0..1000).any(|_| window.record_event(ClientId(1), 0, now) || window.is_full()));
        assert!(window.poll_ping(true, now) && !window.poll_ping(true, now));
        window.handle_pong(now);
        assert!((0..1000).any(|_| window.record_event(ClientId(1), 0, now)));
    }

    #[test]
    fn one_client_gets_as_many_events_as_fit_its_time() {
        assert_eq!(simulate_flood(1, Duration::from_millis(1))[3..], [1; 7]);
        assert_eq!(simulate_flood(1, Duration::from_micros(1))[3..], [200; 7]);
    }

    #[test]
    fn many_clients_together_stay_within_the_time_of_the_window() {
        assert_eq!(simulate_flood(1000, Duration::from_millis(1))[3..], [25; 7]);
    }
}
