//! Orders a worker's unfinished handshakes. One source can neither delay nor displace those of
//! others, and an overload wastes no signature. See `journal/gateway-admission.md` and
//! `journal/reconnect-waves.md`.

use std::{
    collections::BTreeSet,
    net::IpAddr,
    time::{Duration, Instant},
};

use slotmap::SlotMap;

use crate::{
    admission::{Source, SourceCounts},
    key::HandshakeKey,
};

/// A handshake has low priority if its source had this many unfinished ones when it started.
const MAX_NORMAL_COUNT_PER_SOURCE: usize = 4;
/// Once the oldest handshake has waited this long, the newest runs first: its client is the least
/// likely to time out between the signature and its answer.
const MAX_FIFO_DELAY: Duration = Duration::from_millis(250);
/// While signed handshakes are near their limit, a client has this long to answer.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// About the cost of one signature. A connection's later steps run last.
const MAX_PRIORITY_STEP_COUNT: u8 = 32;
/// How long [`HandshakeQueue::is_contended`] remembers an arrival.
const CONTENTION_WINDOW: Duration = Duration::from_secs(5);
/// Each abandoned handshake extends [`HandshakeQueue::has_abandonments`] by this, up to the maximum.
const ABANDONMENT_INTERVAL: Duration = Duration::from_millis(1);
const MAX_ABANDONMENT_WINDOW: Duration = Duration::from_secs(1);

/// The connections that have no service yet, each with its driver's state `T`.
pub struct HandshakeQueue<T> {
    entries: SlotMap<HandshakeKey, Entry<T>>,
    /// The entries that are not idle.
    source_counts: SourceCounts,
    /// The entries of each [`Class`] by deadline, so oldest first.
    timers: [BTreeSet<(Instant, HandshakeKey)>; 4],
    /// The entries of each [`Rank`] that can advance, by sequence number.
    due: [BTreeSet<(u64, HandshakeKey)>; 4],
    last_sequence: u64,
    max_count: usize,
    max_signed_count: usize,
    timeout: Duration,
    /// The last arrivals at a full queue: from any other source, and from one that holds half of it.
    overflow_times: [Option<Instant>; 2],
    abandonment_window_end: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    /// It has no handshake in progress, so it is not counted or limited.
    Idle,
    Normal,
    LowPriority,
    Signed,
}

/// The order of steps.
#[derive(Clone, Copy)]
enum Rank {
    /// The step needs no signature.
    Cheap,
    Normal,
    LowPriority,
    Last,
}

struct Entry<T> {
    state: T,
    /// `None` until a load balancer has named the client.
    source: Option<Source>,
    class: Class,
    is_abandoned: bool,
    needs_signature: bool,
    step_count: u8,
    sequence: u64,
    deadline: Instant,
    /// When the entry got its class.
    class_time: Instant,
}

impl<T> Entry<T> {
    fn get_rank(&self) -> Rank {
        match self.class {
            _ if self.step_count > MAX_PRIORITY_STEP_COUNT => Rank::Last,
            _ if self.is_abandoned => Rank::Cheap,
            Class::Normal if !self.needs_signature => Rank::Cheap,
            Class::LowPriority if !self.needs_signature => Rank::Last,
            Class::Normal => Rank::Normal,
            Class::LowPriority if self.source.is_some() => Rank::LowPriority,
            _ => Rank::Cheap,
        }
    }
}

impl<T> HandshakeQueue<T> {
    /// Creates a queue for `max_count` handshakes, each of which may take `timeout`.
    pub fn new(max_count: usize, timeout: Duration) -> Self {
        let (entries, source_counts, timers, due, last_sequence, overflow_times) =
            Default::default();
        Self {
            entries,
            source_counts,
            timers,
            due,
            last_sequence,
            max_count,
            max_signed_count: max_count,
            timeout,
            overflow_times,
            abandonment_window_end: None,
        }
    }

    /// Lets only `max_signed_count` of the handshakes have a signature, and the memory for it.
    pub fn limit_signed_count(self, max_signed_count: usize) -> Self {
        Self { max_signed_count, ..self }
    }

    pub fn insert_idle(
        &mut self,
        state: T,
        client_ip: Option<IpAddr>,
        deadline: Instant,
    ) -> HandshakeKey {
        self.last_sequence += 1;
        let key = self.entries.insert(Entry {
            state,
            source: client_ip.map(Source::from),
            class: Class::Idle,
            is_abandoned: false,
            needs_signature: true,
            step_count: 0,
            sequence: self.last_sequence,
            deadline,
            class_time: deadline,
        });
        self.timers[Class::Idle as usize].insert((deadline, key));
        key
    }

    /// Starts the handshake of an entry, if it is idle. If the queue was full, returns the entry
    /// that the caller must remove, which may be `key`.
    #[must_use]
    pub fn start_handshake(&mut self, key: HandshakeKey, now: Instant) -> Option<HandshakeKey> {
        let source = self.entries.get(key).filter(|entry| entry.class == Class::Idle)?.source;
        let held_count = source.map_or(0, |source| self.source_counts.get_count(source));
        let class = self.add_to_source(source);
        let displaced = self.is_full().then(|| self.select_displaced(class).unwrap_or(key));
        if displaced.is_some() && source.is_some() {
            self.overflow_times[usize::from(held_count > self.max_count / 2)] = Some(now);
        }
        let deadline = now + self.timeout;
        self.update_entry(key, |entry| {
            (entry.class, entry.class_time, entry.deadline) = (class, now, deadline);
        });
        displaced
    }

    pub fn set_deadline(&mut self, key: HandshakeKey, deadline: Instant) {
        self.update_entry(key, |entry| entry.deadline = deadline);
    }

    /// Records that no step of an entry needs a signature, so it never waits for a signed slot.
    pub fn mark_signature_unneeded(&mut self, key: HandshakeKey) {
        self.update_entry(key, |entry| entry.needs_signature = false);
    }

    /// Names the client of a started handshake that had none.
    pub fn set_source(&mut self, key: HandshakeKey, client_ip: IpAddr) {
        if self.entries.get(key).is_some_and(|it| it.source.is_none() && it.class != Class::Idle) {
            let source = Some(client_ip.into());
            let class = self.add_to_source(source);
            self.update_entry(key, |entry| (entry.source, entry.class) = (source, class));
        }
    }

    /// Records that a started handshake has had its signature. It now runs first, and keeps its slot.
    pub fn mark_signed(&mut self, key: HandshakeKey, now: Instant) {
        if self.entries.get(key).is_some_and(|it| !matches!(it.class, Class::Idle | Class::Signed))
        {
            self.update_entry(key, |entry| (entry.class, entry.class_time) = (Class::Signed, now));
        }
    }

    /// Records that a client has left before its signature. Its last step then runs first, which
    /// frees its slot.
    pub fn mark_abandoned(&mut self, key: HandshakeKey, now: Instant) {
        let Some(entry) = self.entries.get(key).filter(|entry| !entry.is_abandoned) else { return };
        let held_count = entry.source.map_or(0, |source| self.source_counts.get_count(source));
        // The source of a flood must not slow the accepts that find other clients.
        if now > entry.class_time + MAX_FIFO_DELAY && held_count <= self.count_handshakes() / 2 {
            let window_end = self.abandonment_window_end.map_or(now, |end| end.max(now));
            self.abandonment_window_end =
                Some((window_end + ABANDONMENT_INTERVAL).min(now + MAX_ABANDONMENT_WINDOW));
        }
        self.update_entry(key, |entry| entry.is_abandoned = true);
    }

    /// Returns whether many clients give up while they wait, so that a longer queue gains nothing.
    pub fn has_abandonments(&self, now: Instant) -> bool {
        self.abandonment_window_end.is_some_and(|end| now < end)
    }

    /// Returns the number of started handshakes.
    pub fn count_handshakes(&self) -> usize {
        self.entries.len() - self.timers[Class::Idle as usize].len()
    }

    pub fn is_full(&self) -> bool {
        self.count_handshakes() >= self.max_count
    }

    /// Returns whether one source has been overflowing the queue while others arrived too.
    pub fn is_contended(&self, now: Instant) -> bool {
        self.overflow_times.iter().all(|time| time.is_some_and(|it| now < it + CONTENTION_WINDOW))
    }

    pub fn list_keys(&self) -> Vec<HandshakeKey> {
        self.entries.keys().collect()
    }

    pub fn get_mut(&mut self, key: HandshakeKey) -> Option<&mut T> {
        Some(&mut self.entries.get_mut(key)?.state)
    }

    pub fn remove(&mut self, key: HandshakeKey) -> Option<T> {
        let entry = self.entries.remove(key)?;
        if let Some(source) = entry.source.filter(|_| entry.class != Class::Idle) {
            self.source_counts.decrement_count(source);
        }
        self.timers[entry.class as usize].remove(&(entry.deadline, key));
        self.due[entry.get_rank() as usize].remove(&(entry.sequence, key));
        Some(entry.state)
    }

    /// Queues an entry for [`Self::pop_due`].
    pub fn mark_due(&mut self, key: HandshakeKey) -> Option<&mut T> {
        let entry = self.entries.get_mut(key)?;
        self.due[entry.get_rank() as usize].insert((entry.sequence, key));
        Some(&mut entry.state)
    }

    /// Queues an entry that has left input unread, behind the others of its priority.
    pub fn requeue_last(&mut self, key: HandshakeKey) {
        self.last_sequence += 1;
        let sequence = self.last_sequence;
        self.update_entry(key, |entry| entry.sequence = sequence);
        self.mark_due(key);
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<HandshakeKey> {
        let rank = self.find_due_rank()?;
        let due = &mut self.due[rank as usize];
        let is_overloaded = matches!(rank, Rank::Normal | Rank::LowPriority)
            && now > self.entries[due.first()?.1].class_time + MAX_FIFO_DELAY;
        let (_, key) = if is_overloaded { due.pop_last() } else { due.pop_first() }?;
        self.entries[key].step_count = self.entries[key].step_count.saturating_add(1);
        Some(key)
    }

    pub fn has_due_handshakes(&self) -> bool {
        self.find_due_rank().is_some()
    }

    /// Returns the earliest deadline, and the entry that has it.
    pub fn find_next_timer(&self) -> Option<(Instant, HandshakeKey)> {
        let stall_timer = (self.timers[Class::Signed as usize].first())
            .filter(|_| self.is_mostly_signed())
            .map(|&(_, key)| (self.entries[key].class_time + STALL_TIMEOUT, key));
        self.timers.iter().filter_map(BTreeSet::first).copied().chain(stall_timer).min()
    }

    fn find_due_rank(&self) -> Option<Rank> {
        [Rank::Cheap, Rank::Normal, Rank::LowPriority, Rank::Last].into_iter().find(|&rank| {
            let is_deferred = match rank {
                Rank::Normal => self.timers[Class::Signed as usize].len() >= self.max_signed_count,
                Rank::LowPriority => self.is_mostly_signed(),
                Rank::Cheap | Rank::Last => false,
            };
            !is_deferred && !self.due[rank as usize].is_empty()
        })
    }

    /// Low-priority handshakes get no signature then, which leaves slots for the others.
    fn is_mostly_signed(&self) -> bool {
        self.timers[Class::Signed as usize].len()
            >= self.max_signed_count - self.max_signed_count / 4
    }

    /// Returns the entry that makes space for a new handshake of `class`, if any.
    fn select_displaced(&self, class: Class) -> Option<HandshakeKey> {
        let get_oldest = |class: Class| self.timers[class as usize].first().map(|&(_, key)| key);
        get_oldest(Class::LowPriority)
            .or(get_oldest(Class::Normal).filter(|_| class == Class::Normal))
    }

    /// Counts a handshake of `source`, and returns its class.
    fn add_to_source(&mut self, source: Option<Source>) -> Class {
        let Some(source) = source else { return Class::LowPriority };
        let is_normal = self.source_counts.get_count(source) < MAX_NORMAL_COUNT_PER_SOURCE;
        self.source_counts.increment_count(source);
        if is_normal { Class::Normal } else { Class::LowPriority }
    }

    /// Applies `update` to an entry, and keeps its timer and its step in the right sets.
    fn update_entry(&mut self, key: HandshakeKey, update: impl FnOnce(&mut Entry<T>)) {
        let Some(entry) = self.entries.get_mut(key) else { return };
        self.timers[entry.class as usize].remove(&(entry.deadline, key));
        let is_due = self.due[entry.get_rank() as usize].remove(&(entry.sequence, key));
        update(entry);
        self.timers[entry.class as usize].insert((entry.deadline, key));
        if is_due {
            self.mark_due(key);
        }
    }
}

#[cfg(test)]
mod tests;
