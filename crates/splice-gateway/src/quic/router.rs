//! Tracks connection attempts from their first Initial packet until they reach their worker.

use std::{
    collections::{HashMap, VecDeque},
    time::{Duration, Instant},
};

use quinn_proto::ConnectionId;

use super::hello::{Hello, HelloAssembler, decrypt_initial};

/// Limit on the datagrams of one incomplete ClientHello, retransmissions included.
const MAX_DATAGRAM_COUNT: usize = 12;
/// Limit on a worker's incomplete ClientHellos. Past it, each new one displaces the oldest.
const MAX_INCOMPLETE_COUNT: usize = 1024;
/// Limit on a worker's remembered assignments. Past it, each new one displaces the oldest.
const MAX_ASSIGNMENT_COUNT: usize = 32 * 1024;

/// The attempts whose client-chosen connection ID names this worker.
pub(super) struct Router {
    incomplete_hellos: ExpiringMap<AttemptState>,
    /// Where retransmitted Initial packets go.
    assigned_workers: ExpiringMap<usize>,
    timeout: Duration,
}

#[derive(Default)]
struct AttemptState {
    assembler: HelloAssembler,
    datagrams: Vec<Vec<u8>>,
}

impl Router {
    pub(super) fn new(timeout: Duration) -> Self {
        Self {
            incomplete_hellos: ExpiringMap::new(MAX_INCOMPLETE_COUNT),
            assigned_workers: ExpiringMap::new(MAX_ASSIGNMENT_COUNT),
            timeout,
        }
    }

    /// Adds an Initial for the connection `id`. Once the ClientHello is complete, returns it with
    /// all its datagrams.
    pub(super) fn add_initial(
        &mut self,
        id: ConnectionId,
        datagram: &[u8],
        now: Instant,
    ) -> Option<(Hello, Vec<Vec<u8>>)> {
        let frames = decrypt_initial(datagram)?;
        let mut attempt = self.incomplete_hellos.entries.remove(&id).unwrap_or_default();
        attempt.datagrams.push(datagram.to_vec());
        if let Some(hello) = attempt.assembler.add_frames(&frames).ok()? {
            return Some((hello, attempt.datagrams));
        }
        if attempt.datagrams.len() < MAX_DATAGRAM_COUNT {
            self.incomplete_hellos.insert(id, attempt, now + self.timeout);
        }
        None
    }

    pub(super) fn count_incomplete_hellos(&self) -> usize {
        self.incomplete_hellos.entries.len()
    }

    pub(super) fn record_worker(&mut self, id: ConnectionId, worker_index: usize, now: Instant) {
        self.assigned_workers.insert(id, worker_index, now + self.timeout);
    }

    pub(super) fn find_worker(&self, id: &ConnectionId) -> Option<usize> {
        self.assigned_workers.entries.get(id).copied()
    }

    pub(super) fn remove_expired(&mut self, now: Instant) {
        self.incomplete_hellos.remove_expired(now);
        self.assigned_workers.remove_expired(now);
    }
}

/// A map whose entries leave in insertion order, by deadline or to make space.
struct ExpiringMap<T> {
    /// Clients choose the keys, so the hash function is keyed.
    entries: HashMap<ConnectionId, T>,
    deadlines: VecDeque<(Instant, ConnectionId)>,
    capacity: usize,
}

impl<T> ExpiringMap<T> {
    fn new(capacity: usize) -> Self {
        Self { entries: HashMap::new(), deadlines: VecDeque::new(), capacity }
    }

    fn insert(&mut self, id: ConnectionId, value: T, deadline: Instant) {
        let is_full = self.deadlines.len() == self.capacity;
        if let Some((_, oldest_id)) = self.deadlines.pop_front_if(|_| is_full) {
            self.entries.remove(&oldest_id);
        }
        self.entries.insert(id, value);
        self.deadlines.push_back((deadline, id));
    }

    fn remove_expired(&mut self, now: Instant) {
        while let Some((_, id)) = self.deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            self.entries.remove(&id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_leave_by_capacity_and_by_deadline() {
        let (mut map, start) = (ExpiringMap::new(2), Instant::now());
        for index in 0..3 {
            map.insert(
                ConnectionId::new(&[index]),
                index,
                start + Duration::from_secs(index.into()),
            );
        }
        assert_eq!(map.entries.len(), 2);
        map.remove_expired(start + Duration::from_secs(1));
        assert_eq!(map.entries.into_values().collect::<Vec<_>>(), [2]);
    }
}
