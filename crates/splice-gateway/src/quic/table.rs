//! One worker's QUIC clients, and when each needs to be served.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use rustc_hash::FxHashMap;

use super::{client::Client, listener::Listener};
use crate::backend::ServiceKey;

/// Other workers free budget without waking this one, so waiting clients are also polled.
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct Entry {
    pub(super) client: Client,
    pub(super) listener: Arc<Listener>,
    is_due: bool,
    is_waiting: bool,
    /// A copy, so that a timer that fires too early loads none of the connection's state.
    client_deadline: Option<Instant>,
    /// The entry's key in `timers`. It may be earlier than `client_deadline`.
    timer_deadline: Option<Instant>,
}

#[derive(Default)]
pub(super) struct ClientTable {
    /// Indexed by quinn's connection handle.
    entries: Vec<Option<Box<Entry>>>,
    due_indexes: VecDeque<usize>,
    /// Clients that wait for their service's tunnel, or for space in its log.
    waiting_indexes: FxHashMap<ServiceKey, VecDeque<usize>>,
    timers: BTreeSet<(Instant, usize)>,
}

impl ClientTable {
    pub(super) fn insert(&mut self, index: usize, client: Client, listener: Arc<Listener>) {
        self.entries.resize_with(self.entries.len().max(index + 1), || None);
        let entry = Entry {
            client,
            listener,
            is_due: false,
            is_waiting: false,
            client_deadline: None,
            timer_deadline: None,
        };
        self.entries[index] = Some(Box::new(entry));
    }

    pub(super) fn remove(&mut self, index: usize) {
        if let Some(deadline) = self.entries[index].take().and_then(|entry| entry.timer_deadline) {
            self.timers.remove(&(deadline, index));
        }
    }

    pub(super) fn get_entry(&mut self, index: usize) -> Option<&mut Entry> {
        self.entries.get_mut(index)?.as_deref_mut()
    }

    pub(super) fn list_indexes(&self) -> std::ops::Range<usize> {
        0..self.entries.len()
    }

    /// Returns a client, and has it served in this turn.
    pub(super) fn mark_due(&mut self, index: usize) -> Option<&mut Client> {
        let entry = self.entries.get_mut(index)?.as_mut()?;
        if !mem::replace(&mut entry.is_due, true) {
            self.due_indexes.push_back(index);
        }
        Some(&mut entry.client)
    }

    pub(super) fn pop_due(&mut self) -> Option<usize> {
        let index = self.due_indexes.pop_front()?;
        if let Some(entry) = self.get_entry(index) {
            entry.is_due = false;
        }
        Some(index)
    }

    pub(super) fn mark_waiting(&mut self, index: usize) {
        if let Some(entry) = &mut self.entries[index]
            && !mem::replace(&mut entry.is_waiting, true)
        {
            self.waiting_indexes.entry(entry.client.service).or_default().push_back(index);
        }
    }

    pub(super) fn list_awaited_services(&self) -> Vec<ServiceKey> {
        self.waiting_indexes.keys().copied().collect()
    }

    pub(super) fn pop_waiting(&mut self, service: ServiceKey) -> Option<usize> {
        let indexes = self.waiting_indexes.get_mut(&service)?;
        let index = indexes.pop_front()?;
        if indexes.is_empty() {
            self.waiting_indexes.remove(&service);
        }
        if let Some(entry) = self.get_entry(index).filter(|entry| entry.client.service == service) {
            entry.is_waiting = false;
        }
        Some(index)
    }

    /// Moves a client's timer only if its deadline became earlier. Most packets postpone the
    /// deadline, and a timer that fires too early is just set again.
    pub(super) fn update_timer(&mut self, index: usize) {
        let Some(entry) = &mut self.entries[index] else { return };
        entry.client_deadline = entry.client.get_deadline();
        let Some(deadline) = entry.client_deadline else { return };
        if entry.timer_deadline.is_none_or(|current| deadline < current) {
            if let Some(previous) = entry.timer_deadline.replace(deadline) {
                self.timers.remove(&(previous, index));
            }
            self.timers.insert((deadline, index));
        }
    }

    /// Runs the expired timers of up to `max_count` clients, and has those served.
    pub(super) fn expire_timers(&mut self, now: Instant, max_count: usize) {
        while self.due_indexes.len() < max_count
            && self.timers.first().is_some_and(|(deadline, _)| *deadline <= now)
            && let Some((_, index)) = self.timers.pop_first()
            && let Some(entry) = self.get_entry(index)
        {
            entry.timer_deadline = None;
            if entry.client_deadline.is_some_and(|deadline| deadline <= now) {
                entry.client.session.quic.handle_timeout(now);
                self.mark_due(index);
            } else {
                entry.timer_deadline = entry.client_deadline;
                let timer = entry.client_deadline.map(|deadline| (deadline, index));
                self.timers.extend(timer);
            }
        }
    }

    pub(super) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        if !self.due_indexes.is_empty() {
            return Some(now);
        }
        let retry = (!self.waiting_indexes.is_empty()).then(|| now + RETRY_INTERVAL);
        self.timers.first().map(|timer| timer.0).into_iter().chain(retry).min()
    }
}
