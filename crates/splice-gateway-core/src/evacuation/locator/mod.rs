//! Finds the gateway that has a flow on a shared address. See `journal/shared-addresses.md`.
//!
//! A gateway that gets a frame of an unknown flow buffers it, and asks all peers. The flow counts as
//! ended or new only once each peer is certain not to have it.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, HashMap, HashSet, hash_map::Entry},
    hash::Hash,
    mem,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

/// A search that a peer has not answered in this time drops its frames.
pub const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
/// A flow can move between the answers of its two gateways. The one that it has left is therefore
/// uncertain for longer than a search lasts.
const UNCERTAINTY_DURATION: Duration = SEARCH_TIMEOUT.saturating_mul(2);
/// A query or its answer is lost with its connection, such as when a peer restarts.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Bounds the work that a flood at one gateway causes at the others.
pub const MAX_SEARCHES_PER_S: usize = 1 << 15;
/// Each of searches and the batch in progress may buffer this much. Further frames are lost.
const MAX_BUFFERED_BYTES: usize = 32 << 20;
const MAX_OWNER_COUNT: usize = 1 << 20;
/// The owner of a flow without frames is forgotten after once or twice this time.
const OWNER_TIMEOUT: Duration = Duration::from_secs(60);

pub type Frame = Vec<u8>;

/// Names another gateway within this process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct PeerId(pub u64);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query<K> {
    pub id: u64,
    /// The highest incarnation of the sender's roster. 0 before its first map.
    pub roster_version: u64,
    pub keys: Vec<K>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer<K> {
    pub query_id: u64,
    pub owned_keys: Vec<K>,
    /// These may be moving, or may be at a gateway that was not asked.
    pub uncertain_keys: Vec<K>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action<K> {
    /// This gateway has the frame's flow.
    Deliver(Frame),
    /// No gateway has the flow.
    HandleOwnerless(K, Frame),
    Forward(PeerId, K, Frame),
    Ask(PeerId, Query<K>),
    /// Tells the peer that has forwarded a frame to call [`Locator::forget_owner`].
    Disown(PeerId, K),
}

/// What the locator needs to know of its gateway.
pub trait Environment<K> {
    fn has_flow(&self, key: &K) -> bool;
    /// Returns whether the flow has moved away without [`Locator::hold_flows`].
    fn has_departed(&self, key: &K) -> bool;
    fn is_responsive(&self, peer: PeerId) -> bool;
    /// Returns the peers that may have flows, including those that have been silent for a short time.
    fn list_peers(&self) -> Vec<PeerId>;
    fn get_roster_version(&self) -> u64;
}

/// The side of an evacuation that holds a batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Holder {
    /// It owns the flows until the target has activated them.
    Source,
    /// It has sockets for the flows, but the source may still resume them.
    Target,
}

pub struct Locator<K> {
    /// Each with whether it was used since the last expiry.
    owners: HashMap<K, (PeerId, bool)>,
    expiry_time: Instant,
    /// The flows of the batch in progress.
    held: Buffers<K>,
    holder: Holder,
    /// The flows of recent batches, and when each stops being uncertain.
    released: HashMap<K, Instant>,
    searched: Buffers<K>,
    /// Searched flows that no query has named yet.
    new_keys: Vec<K>,
    searches: BTreeMap<u64, Search<K>>,
    next_query_id: u64,
    retry_time: Instant,
    /// The start of the current second, and the searches in it.
    search_rate: (Instant, usize),
    actions: Vec<Action<K>>,
    /// Frames that were over a limit, or whose search had no result.
    pub dropped_frame_count: u64,
}

struct Search<K> {
    keys: HashSet<K>,
    unanswered_peers: Vec<PeerId>,
    uncertain_keys: HashSet<K>,
    deadline: Instant,
}

struct Buffers<K> {
    frames: HashMap<K, Vec<Frame>>,
    byte_count: usize,
}

impl<K: Copy + Eq + Hash> Buffers<K> {
    fn new() -> Self {
        Self { frames: HashMap::new(), byte_count: 0 }
    }

    /// Returns whether the frame fits.
    fn add_frame(&mut self, key: K, frame: Frame) -> bool {
        let has_space = self.byte_count + frame.len() <= MAX_BUFFERED_BYTES;
        if has_space {
            self.byte_count += frame.len();
            self.frames.entry(key).or_default().push(frame);
        }
        has_space
    }

    fn take_frames(&mut self, key: &K) -> Vec<Frame> {
        let frames = self.frames.remove(key).unwrap_or_default();
        self.byte_count -= frames.iter().map(Vec::len).sum::<usize>();
        frames
    }
}

impl<K: Copy + Eq + Hash> Locator<K> {
    pub fn new(now: Instant) -> Self {
        Self {
            owners: HashMap::new(),
            expiry_time: now + OWNER_TIMEOUT,
            held: Buffers::new(),
            holder: Holder::Source,
            released: HashMap::new(),
            searched: Buffers::new(),
            new_keys: Vec::new(),
            searches: BTreeMap::new(),
            next_query_id: 0,
            retry_time: now,
            search_rate: (now, 0),
            actions: Vec::new(),
            dropped_frame_count: 0,
        }
    }

    /// Routes a frame that the router or `sender` has sent here.
    pub fn route_frame(
        &mut self,
        key: K,
        frame: Frame,
        sender: Option<PeerId>,
        environment: &impl Environment<K>,
    ) {
        if self.held.frames.contains_key(&key) {
            self.dropped_frame_count += u64::from(!self.held.add_frame(key, frame));
            return;
        }
        let owner = self.get_owner(&key).filter(|&peer| environment.is_responsive(peer));
        // The steering or a worker has already looked for the flow of a frame from the router.
        if (sender.is_some() || owner.is_none()) && environment.has_flow(&key) {
            self.owners.remove(&key);
            return self.actions.push(Action::Deliver(frame));
        }
        // Each further hop removes one stale entry, so no frame circulates.
        self.actions.extend(sender.map(|sender| Action::Disown(sender, key)));
        if let Some(owner) = owner {
            return self.actions.push(Action::Forward(owner, key, frame));
        }
        let is_new = !self.searched.frames.contains_key(&key);
        if (is_new && self.search_rate.1 >= MAX_SEARCHES_PER_S)
            || !self.searched.add_frame(key, frame)
        {
            self.dropped_frame_count += 1;
        } else if is_new {
            self.search_rate.1 += 1;
            self.new_keys.push(key);
        }
    }

    /// Returns the peer that last had the flow.
    pub fn get_owner(&mut self, key: &K) -> Option<PeerId> {
        let (owner, is_used) = self.owners.get_mut(key)?;
        *is_used = true;
        Some(*owner)
    }

    pub fn set_owner(&mut self, key: K, owner: PeerId) {
        if self.owners.len() < MAX_OWNER_COUNT || self.owners.contains_key(&key) {
            self.owners.insert(key, (owner, true));
        }
    }

    pub fn forget_owner(&mut self, key: K, peer: PeerId) {
        if let Entry::Occupied(entry) = self.owners.entry(key)
            && entry.get().0 == peer
        {
            entry.remove();
        }
    }

    pub fn count_owners(&self) -> usize {
        self.owners.len()
    }

    pub fn is_held(&self, key: &K) -> bool {
        self.held.frames.contains_key(key)
    }

    /// Buffers the frames of `keys` from now on. Call it before they are fenced.
    pub fn hold_flows(&mut self, keys: &[K], holder: Holder) {
        self.holder = holder;
        keys.iter().for_each(|&key| _ = self.held.frames.entry(key).or_default());
    }

    /// Routes the buffered frames of `keys`. `new_owner` is the target of a committed batch.
    pub fn release_flows(
        &mut self,
        keys: &[K],
        new_owner: Option<PeerId>,
        environment: &impl Environment<K>,
        now: Instant,
    ) {
        for &key in keys {
            self.released.insert(key, now + UNCERTAINTY_DURATION);
            self.owners.remove(&key);
            new_owner.into_iter().for_each(|owner| self.set_owner(key, owner));
            for frame in self.held.take_frames(&key) {
                self.route_frame(key, frame, None, environment);
            }
        }
    }

    pub fn answer_query(
        &self,
        query: Query<K>,
        environment: &impl Environment<K>,
        now: Instant,
    ) -> Answer<K> {
        let is_owned = |key: &K| match self.is_held(key) {
            true => self.holder == Holder::Source,
            false => environment.has_flow(key),
        };
        let (owned_keys, mut uncertain_keys): (Vec<_>, Vec<_>) =
            query.keys.into_iter().partition(is_owned);
        if query.roster_version >= environment.get_roster_version() {
            uncertain_keys.retain(|key| self.is_uncertain(key, environment, now));
        }
        Answer { query_id: query.id, owned_keys, uncertain_keys }
    }

    pub fn handle_answer(
        &mut self,
        peer: PeerId,
        answer: Answer<K>,
        environment: &impl Environment<K>,
        now: Instant,
    ) {
        let Some(mut search) = self.searches.remove(&answer.query_id) else { return };
        for key in answer.owned_keys.into_iter().filter(|key| search.keys.remove(key)) {
            self.set_owner(key, peer);
            let frames = self.searched.take_frames(&key);
            self.actions.extend(frames.into_iter().map(|frame| Action::Forward(peer, key, frame)));
        }
        search.uncertain_keys.extend(answer.uncertain_keys);
        search.unanswered_peers.retain(|&it| it != peer);
        self.continue_search(answer.query_id, search, environment, now);
    }

    /// Ends overdue searches, begins new ones, and returns what to do. Call it after any other method,
    /// and several times in each [`SEARCH_TIMEOUT`].
    pub fn poll_actions(
        &mut self,
        environment: &impl Environment<K>,
        now: Instant,
    ) -> Vec<Action<K>> {
        while let Some(entry) = self.searches.first_entry().filter(|it| it.get().deadline <= now) {
            let (id, search) = entry.remove_entry();
            self.continue_search(id, search, environment, now);
        }
        if now >= self.retry_time {
            self.retry_time = now + RETRY_INTERVAL;
            self.repeat_queries(environment);
        }
        if !self.new_keys.is_empty() {
            self.start_search(environment, now);
        }
        if now >= self.search_rate.0 + Duration::from_secs(1) {
            self.search_rate = (now, 0);
            self.released.retain(|_, end| *end > now);
        }
        if now >= self.expiry_time {
            self.owners.retain(|_, (_, is_used)| mem::take(is_used));
            self.expiry_time = now + OWNER_TIMEOUT;
        }
        mem::take(&mut self.actions)
    }

    /// Returns whether the flow may have moved while a current search could miss it.
    fn is_uncertain(&self, key: &K, environment: &impl Environment<K>, now: Instant) -> bool {
        self.is_held(key)
            || self.released.get(key).is_some_and(|&end| now < end)
            || environment.has_departed(key)
    }

    /// A search that waits for a lost peer begins again, because that may have passed a flow on first.
    fn repeat_queries(&mut self, environment: &impl Environment<K>) {
        let (peers, roster_version) = (environment.list_peers(), environment.get_roster_version());
        self.searches.retain(|&id, Search { keys, unanswered_peers, .. }| {
            if !unanswered_peers.iter().all(|peer| peers.contains(peer)) {
                self.new_keys.extend(keys.drain());
                return false;
            }
            let query = Query { id, roster_version, keys: keys.iter().copied().collect() };
            self.actions.extend(unanswered_peers.iter().map(|&it| Action::Ask(it, query.clone())));
            true
        });
    }

    fn start_search(&mut self, environment: &impl Environment<K>, now: Instant) {
        let (id, keys) = (self.next_query_id, mem::take(&mut self.new_keys));
        self.next_query_id += 1;
        let (peers, roster_version) = (environment.list_peers(), environment.get_roster_version());
        let query = Query { id, roster_version, keys };
        self.actions.extend(peers.iter().map(|&peer| Action::Ask(peer, query.clone())));
        let search = Search {
            keys: query.keys.into_iter().collect(),
            unanswered_peers: peers,
            uncertain_keys: HashSet::new(),
            deadline: now + SEARCH_TIMEOUT,
        };
        self.continue_search(id, search, environment, now);
    }

    fn continue_search(
        &mut self,
        id: u64,
        search: Search<K>,
        environment: &impl Environment<K>,
        now: Instant,
    ) {
        let is_overdue = now >= search.deadline;
        if !search.unanswered_peers.is_empty() && !search.keys.is_empty() && !is_overdue {
            self.searches.insert(id, search);
            return;
        }
        for key in search.keys {
            let is_ownerless = !is_overdue
                && environment.get_roster_version() > 0
                && !search.uncertain_keys.contains(&key)
                && !self.is_uncertain(&key, environment, now);
            let frames = self.searched.take_frames(&key);
            let has_owner = self.is_held(&key)
                || self.get_owner(&key).is_some_and(|peer| environment.is_responsive(peer))
                || environment.has_flow(&key);
            for frame in frames {
                match (has_owner, is_ownerless) {
                    // The flow has arrived or left during the search.
                    (true, _) => self.route_frame(key, frame, None, environment),
                    (false, true) => self.actions.push(Action::HandleOwnerless(key, frame)),
                    (false, false) => self.dropped_frame_count += 1,
                }
            }
        }
    }
}
