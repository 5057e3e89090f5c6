//! Orders a worker's unfinished handshakes, so that one source can neither delay nor displace the
//! handshakes of others. See `journal/gateway-admission.md`.

use std::{collections::BTreeSet, net::IpAddr, time::Instant};

use slotmap::SlotMap;

use crate::{
    admission::{Source, SourceCounts},
    key::HandshakeKey,
};

/// A handshake has low priority if its source had this many unfinished ones when it started.
const MAX_NORMAL_COUNT_PER_SOURCE: usize = 4;

/// The connections that have no service yet, each with its driver's state `T`.
pub struct HandshakeQueue<T> {
    entries: SlotMap<HandshakeKey, Entry<T>>,
    /// The entries that are not idle.
    source_counts: SourceCounts,
    /// The entries of each [`Class`] by deadline, so oldest first.
    timers: [BTreeSet<(Instant, HandshakeKey)>; 3],
    /// Those that can advance. Oldest first finishes started handshakes before it starts new ones.
    due: BTreeSet<(Class, u64, HandshakeKey)>,
    last_sequence: u64,
    max_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    /// It has no handshake in progress, so it is not counted or limited.
    Idle,
    Normal,
    LowPriority,
}

struct Entry<T> {
    state: T,
    source: Source,
    class: Class,
    sequence: u64,
    deadline: Instant,
}

impl<T> HandshakeQueue<T> {
    pub fn new(max_count: usize) -> Self {
        let (entries, source_counts, timers, due) = Default::default();
        Self { entries, source_counts, timers, due, last_sequence: 0, max_count }
    }

    pub fn insert_idle(&mut self, state: T, client_ip: IpAddr, deadline: Instant) -> HandshakeKey {
        self.last_sequence += 1;
        let (source, class, sequence) = (client_ip.into(), Class::Idle, self.last_sequence);
        let key = self.entries.insert(Entry { state, source, class, sequence, deadline });
        self.timers[class as usize].insert((deadline, key));
        key
    }

    /// Starts the handshake of an entry that is not due, if it is idle. If the queue was full,
    /// returns the entry that the caller must remove: the oldest of the lowest priority.
    #[must_use]
    pub fn start_handshake(
        &mut self,
        key: HandshakeKey,
        deadline: Instant,
    ) -> Option<HandshakeKey> {
        let entry = self.entries.get_mut(key).filter(|entry| entry.class == Class::Idle)?;
        let [idle, normal, low_priority] = &mut self.timers;
        let is_full = normal.len() + low_priority.len() >= self.max_count;
        let displaced = low_priority.first().or(normal.first()).copied().filter(|_| is_full);
        idle.remove(&(entry.deadline, key));
        let is_normal = self.source_counts.get_count(entry.source) < MAX_NORMAL_COUNT_PER_SOURCE;
        entry.class = if is_normal { Class::Normal } else { Class::LowPriority };
        entry.deadline = deadline;
        self.source_counts.increment_count(entry.source);
        self.timers[entry.class as usize].insert((deadline, key));
        displaced.map(|(_, key)| key)
    }

    pub fn list_keys(&self) -> Vec<HandshakeKey> {
        self.entries.keys().collect()
    }

    pub fn get_mut(&mut self, key: HandshakeKey) -> Option<&mut T> {
        Some(&mut self.entries.get_mut(key)?.state)
    }

    pub fn remove(&mut self, key: HandshakeKey) -> Option<T> {
        let Entry { state, source, class, sequence, deadline } = self.entries.remove(key)?;
        if class != Class::Idle {
            self.source_counts.decrement_count(source);
        }
        self.timers[class as usize].remove(&(deadline, key));
        self.due.remove(&(class, sequence, key));
        Some(state)
    }

    /// Queues an entry for [`Self::pop_due`].
    pub fn mark_due(&mut self, key: HandshakeKey) -> Option<&mut T> {
        let entry = self.entries.get_mut(key)?;
        self.due.insert((entry.class, entry.sequence, key));
        Some(&mut entry.state)
    }

    /// Queues an entry that has left input unread, behind the others of its priority.
    pub fn requeue_last(&mut self, key: HandshakeKey) {
        let Some(entry) = self.entries.get_mut(key) else { return };
        self.due.remove(&(entry.class, entry.sequence, key));
        self.last_sequence += 1;
        entry.sequence = self.last_sequence;
        self.mark_due(key);
    }

    pub fn pop_due(&mut self) -> Option<HandshakeKey> {
        self.due.pop_first().map(|(.., key)| key)
    }

    pub fn has_due_handshakes(&self) -> bool {
        !self.due.is_empty()
    }

    /// Returns the earliest deadline, and the entry that has it.
    pub fn find_next_timer(&self) -> Option<(Instant, HandshakeKey)> {
        self.timers.iter().filter_map(BTreeSet::first).min().copied()
    }
}

#[cfg(test)]
mod tests {
    use std::{iter, time::Duration};

    use super::*;
    use crate::test_support::get_start_time;

    /// Returns the indexes of the handshakes from `hosts` that remain, in the order of their steps.
    fn list_served_indexes(hosts: impl Iterator<Item = u8>) -> Vec<u64> {
        let (mut queue, start_time) = (HandshakeQueue::new(8), get_start_time());
        for (index, host) in (0..).zip(hosts) {
            let key = queue.insert_idle(index, [192, 0, 2, host].into(), start_time);
            let displaced = queue.start_handshake(key, start_time + Duration::from_millis(index));
            displaced.and_then(|key| queue.remove(key));
            queue.mark_due(key);
        }
        iter::from_fn(|| queue.pop_due().and_then(|key| queue.remove(key))).collect()
    }

    #[test]
    fn flood_of_one_source_neither_displaces_nor_precedes_another_source() {
        let hosts = (0..100).map(|index| u8::from(index == 50 || index == 99));
        assert_eq!(list_served_indexes(hosts), [0, 1, 2, 3, 50, 99, 97, 98]);
    }

    #[test]
    fn distinct_sources_displace_the_oldest_handshake() {
        assert_eq!(list_served_indexes(0..10), Vec::from_iter(2..10));
    }
}
