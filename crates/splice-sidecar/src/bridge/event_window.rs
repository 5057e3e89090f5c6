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
/// A quota lasts this many empty round trips longer, so that wake-ups stay a small part of its cost.
/// Any other client's message waits for about as many wake-ups on its own path.
const QUOTA_ROUND_TRIP_COUNT: u32 = 3;
/// Limits each sample of the empty round trip, which the service's timers can inflate.
const MAX_EMPTY_ROUND_TRIP: Duration = Duration::from_micros(500);
const CALIBRATION_INTERVAL: Duration = Duration::from_millis(50);
/// Replaces `QUOTA_DURATION` while every active client pipelines.
const PIPELINED_QUOTA_DURATION: Duration = Duration::from_millis(4);
/// A client counts as pipelining for this long after it had a whole quota of events waiting.
const PIPELINING_DURATION: Duration = Duration::from_millis(250);
/// A new flood looks interactive at first, and must not displace the record of another client.
const MAX_INTERACTIVE_EVENT_COUNT: usize = 4;
/// Clients compete for this long after two of them have had events.
const CONTENTION_DURATION: Duration = Duration::from_secs(10);

struct Limits {
    min_units: usize,
    initial_units: usize,
    max_units: usize,
}

pub(super) struct EventWindow {
    size_units: usize,
    /// The units of `current_batch` and `unanswered_batches`.
    used_units: usize,
    current_batch: Batch,
    /// With the time of each one's `Ping`.
    unanswered_batches: VecDeque<(Instant, Batch)>,
    quotas: FxHashMap<ClientId, Quota>,
    last_client: Option<ClientId>,
    last_contention_time: Option<Instant>,
    /// The latest events of clients that do not pipeline, one for each client, oldest first.
    interactive_events: VecDeque<(ClientId, Instant)>,
    /// The moving average of the duration of a batch without events.
    empty_round_trip: Duration,
    next_calibration_time: Option<Instant>,
}

#[derive(Default)]
struct Batch {
    units: usize,
    has_filled_window: bool,
    /// The clients that used up their quota in this batch.
    paused_clients: Vec<ClientId>,
    /// Clients that stay paused for this batch too, so that it is likely to be empty.
    held_clients: Vec<ClientId>,
}

struct Quota {
    size_units: usize,
    used_units: usize,
    renewal_time: Instant,
    /// An event was delivered in the turn of the renewal, so it had been waiting.
    had_waiting_event: bool,
    pipelining_end_time: Instant,
}

impl Quota {
    fn new(size_units: usize, pipelining_end_time: Instant, now: Instant) -> Self {
        Self {
            size_units,
            used_units: 0,
            renewal_time: now,
            had_waiting_event: false,
            pipelining_end_time,
        }
    }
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
    pub fn new() -> Self {
        Self {
            size_units: WINDOW.initial_units,
            used_units: 0,
            current_batch: Batch::default(),
            unanswered_batches: VecDeque::new(),
            quotas: FxHashMap::default(),
            last_client: None,
            last_contention_time: None,
            interactive_events: VecDeque::new(),
            empty_round_trip: Duration::ZERO,
            next_calibration_time: None,
        }
    }

    /// Continues a window that had `ping_count` unanswered pings. The rest is measured again.
    pub fn with_pings(ping_count: usize, now: Instant) -> Self {
        let unanswered_batches = (0..ping_count).map(|_| (now, Batch::default())).collect();
        Self { unanswered_batches, ..Self::new() }
    }

    pub fn count_pings(&self) -> usize {
        self.unanswered_batches.len()
    }

    /// Counts an event, and returns whether `client` must pause until [`Self::handle_pong`].
    #[must_use]
    pub fn record_event(&mut self, client: ClientId, byte_count: usize, now: Instant) -> bool {
        if self.last_client.replace(client).is_some_and(|last_client| last_client != client) {
            self.last_contention_time = Some(now);
        }
        let units = 1 + byte_count / BYTES_PER_UNIT;
        self.used_units += units;
        self.current_batch.units += units;
        self.current_batch.has_filled_window |= self.is_full();
        let quota = self.quotas.entry(client).or_insert(Quota::new(QUOTA.initial_units, now, now));
        quota.had_waiting_event |= quota.renewal_time == now;
        if quota.pipelining_end_time <= now {
            self.interactive_events.retain(|&(sender, _)| sender != client);
            if self.interactive_events.len() == MAX_INTERACTIVE_EVENT_COUNT {
                self.interactive_events.pop_front();
            }
            self.interactive_events.push_back((client, now));
        }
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
        let has_clients = !(batch.paused_clients.is_empty() && batch.held_clients.is_empty());
        let is_due = batch.units >= self.size_units / 2 || is_turn_end && has_clients;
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
            self.record_probe(now);
        }
        is_due
    }

    /// Records a `Ping` that ends no batch.
    pub fn record_probe(&mut self, now: Instant) {
        self.unanswered_batches.push_back((now, Batch::default()));
    }

    /// Ends the oldest batch, and returns the clients to resume.
    pub fn handle_pong(&mut self, now: Instant) -> Vec<ClientId> {
        let Some((ping_time, mut batch)) = self.unanswered_batches.pop_front() else {
            return Vec::new();
        };
        let duration = now - ping_time;
        self.used_units -= batch.units;
        if batch.has_filled_window {
            self.size_units = WINDOW.adapt_size(self.size_units, duration, WINDOW_DURATION);
        }
        let target_duration = self.select_quota_duration(now);
        for client in &batch.paused_clients {
            let Some(quota) = self.quotas.get_mut(client) else { continue };
            // A client that sends more slowly than the service works has not caused the delay.
            let size_units = if ping_time - quota.renewal_time > duration {
                QUOTA.initial_units.min(2 * quota.size_units)
            } else {
                if quota.had_waiting_event {
                    quota.pipelining_end_time = now + PIPELINING_DURATION;
                    self.interactive_events.retain(|(sender, _)| sender != client);
                }
                QUOTA.adapt_size(quota.size_units, duration, target_duration)
            };
            *quota = Quota::new(size_units, quota.pipelining_end_time, now);
        }
        if batch.units == 0 {
            self.empty_round_trip =
                (3 * self.empty_round_trip + duration.min(MAX_EMPTY_ROUND_TRIP)) / 4;
        } else if self.used_units == 0 && self.next_calibration_time <= Some(now) {
            self.next_calibration_time = Some(now + CALIBRATION_INTERVAL);
            self.current_batch.held_clients.append(&mut batch.paused_clients);
        }
        for client in &batch.held_clients {
            self.quotas.entry(*client).and_modify(|quota| quota.renewal_time = now);
        }
        batch.paused_clients.append(&mut batch.held_clients);
        batch.paused_clients
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.quotas.remove(&client);
    }

    fn select_quota_duration(&self, now: Instant) -> Duration {
        let is_recent = |time| now - time < CONTENTION_DURATION;
        if !self.last_contention_time.is_some_and(is_recent) {
            WINDOW_DURATION / 4
        } else if self.interactive_events.back().is_some_and(|&(_, time)| is_recent(time)) {
            QUOTA_DURATION + QUOTA_ROUND_TRIP_COUNT * self.empty_round_trip
        } else {
            PIPELINED_QUOTA_DURATION
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lets `client_count` clients send without limit to a service that needs `event_duration` for
    /// each event. Returns the number of their events in the socket in each round.
    fn simulate_flood(client_count: u64, event_duration: Duration) -> Vec<u32> {
        simulate_clients(client_count, event_duration, Duration::ZERO, true)[..10].to_vec()
    }

    fn simulate_clients(
        client_count: u64,
        event_duration: Duration,
        round_trip: Duration,
        has_interactive_client: bool,
    ) -> Vec<u32> {
        let (mut window, mut now) = (EventWindow::new(), Instant::now());
        let mut ready_clients: VecDeque<_> = (1..=client_count).map(ClientId).collect();
        assert!(!(has_interactive_client && window.record_event(ClientId(0), 0, now)));
        let run_round = |_| {
            let mut event_count = 0;
            while let Some(client) = ready_clients.pop_front_if(|_| !window.is_full()) {
                event_count += 1;
                if !window.record_event(client, 0, now) {
                    ready_clients.push_back(client);
                }
            }
            assert!(window.poll_ping(true, now), "paused clients wait for no Pong");
            now += round_trip + event_duration * event_count;
            ready_clients.extend(window.handle_pong(now));
            event_count
        };
        (0..2000).map(run_round).filter(|&event_count| event_count > 0).collect()
    }

    #[test]
    fn one_client_gets_as_many_events_as_fit_its_time() {
        assert_eq!(simulate_flood(1, Duration::from_millis(1))[3..], [1; 7]);
        assert_eq!(simulate_flood(1, Duration::from_micros(1))[3..], [200; 7]);
    }

    #[test]
    fn clients_that_all_pipeline_get_large_quotas() {
        assert_eq!(simulate_clients(4, Duration::from_micros(2), Duration::ZERO, false)[20], 2000);
    }

    #[test]
    fn slow_wake_ups_do_not_shrink_the_quota() {
        let round_trip = Duration::from_micros(300);
        let mut event_counts = simulate_clients(1, Duration::from_micros(2), round_trip, true);
        assert!((380..=400).contains(&event_counts.pop().unwrap()));
    }

    #[test]
    fn many_clients_together_stay_within_the_time_of_the_window() {
        assert_eq!(simulate_flood(1000, Duration::from_millis(1))[3..], [25; 7]);
    }
}
