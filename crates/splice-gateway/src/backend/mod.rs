//! The backend legs of one worker: a [`Follower`] for each service that has clients, and its links.

mod input;
mod link;
mod links;
mod output;

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    mem,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

pub(crate) use input::LinkInput;
use links::Links;
use mio::{Registry, event::Event};
use rustc_hash::FxHashMap;
use slotmap::SlotMap;
use splice_proto::{
    follower::{Action, Follower},
    frame::{AbortReason, GatewayProcess},
    id::{LinkId, MoveId, ServiceId},
    link::CloseReason,
    tunnel::{self, Tunnel},
};

use crate::{
    close_log::BackendStatus,
    mailbox::MapUpdate,
    service::{Lease, Service},
    shared::Shared,
    worker::Leg,
};

/// A service without clients keeps its tunnel and link for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Timers that are not yet due wake the worker at most this often.
const TIMER_GRANULARITY: Duration = Duration::from_millis(5);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

slotmap::new_key_type! {
    /// Identifies a service in one worker. Once its entry is removed, it names no other.
    pub(crate) struct ServiceKey;
}

/// Receives the events of all tunnels.
pub(crate) trait Frontend {
    fn handle_tunnel_event(
        &mut self,
        service: ServiceKey,
        event: tunnel::Event,
        tunnel: &mut Tunnel<Leg>,
    );
}

/// A change to a service's tunnel.
pub(crate) enum Notice {
    /// Waiting clients can open streams.
    Ready(ServiceKey),
    /// The tunnel and the streams of `legs` are lost.
    Reset { reason: AbortReason, legs: Vec<Leg> },
}

/// Counts that are added to the shared metrics at each sweep, to keep atomics out of each turn.
#[derive(Default)]
pub(crate) struct Statistics {
    pub(crate) busy_time: Duration,
    received_bytes: u64,
    sent_bytes: u64,
    write_count: u64,
}

/// The I/O driver of one worker's followers.
pub(crate) struct Backend {
    shared: Arc<Shared>,
    now: Instant,
    map: Arc<MapUpdate>,
    entries: SlotMap<ServiceKey, Entry>,
    keys: FxHashMap<ServiceId, ServiceKey>,
    links: Links,
    /// Services that may have events, actions or output.
    dirty_keys: VecDeque<ServiceKey>,
    /// Services whose output waits for `delay_end`. See `Config::link_write_delay_us`.
    delayed_keys: Vec<ServiceKey>,
    delay_end: Option<Instant>,
    /// Whether the current turn began without any event.
    is_idle: bool,
    /// Set when a tunnel waits for a round trip for credit. The worker resets it.
    pub(crate) is_window_limited: bool,
    /// An item counts only while it equals its entry's `timer_deadline`.
    timers: BinaryHeap<Reverse<(Instant, ServiceKey)>>,
    notices: VecDeque<Notice>,
    output_buffer: Vec<u8>,
    next_sweep: Instant,
    pub(crate) statistics: Statistics,
}

struct Entry {
    service: Arc<Service>,
    /// `None` once the service is deleted.
    follower: Option<Follower<Leg>>,
    /// The follower's links, with their indexes in [`Links`].
    links: Vec<(LinkId, usize)>,
    is_dirty: bool,
    is_delayed: bool,
    timer_deadline: Option<Instant>,
    last_use: Instant,
    move_id: Option<MoveId>,
    move_time: Option<Instant>,
    /// When the source froze, until the target's first input.
    stall_start: Option<Instant>,
    /// Failures since the last input. Only the first few are logged.
    failure_count: u32,
}

impl Backend {
    pub(crate) fn new(shared: Arc<Shared>, registry: Registry) -> Self {
        let now = Instant::now();
        Self {
            links: Links::new(shared.clone(), registry),
            shared,
            now,
            map: Arc::default(),
            entries: SlotMap::with_key(),
            keys: FxHashMap::default(),
            dirty_keys: VecDeque::new(),
            delayed_keys: Vec::new(),
            delay_end: None,
            is_idle: true,
            is_window_limited: false,
            timers: BinaryHeap::new(),
            notices: VecDeque::new(),
            output_buffer: Vec::new(),
            next_sweep: now,
            statistics: Statistics::default(),
        }
    }

    /// Returns the key of the leased service, and dials it if this is its first client.
    pub(crate) fn attach(&mut self, lease: &Lease) -> ServiceKey {
        self.follow_service(&lease.service)
    }

    fn follow_service(&mut self, service: &Arc<Service>) -> ServiceKey {
        // A restore creates another `Service` with the id of a deleted one.
        if let Some(&key) = self.keys.get(&service.id) {
            if Arc::ptr_eq(&self.entries[key].service, service) {
                self.entries[key].last_use = self.now;
                return key;
            }
            self.refresh_route(key);
        }
        let gateway =
            GatewayProcess { boot_id: self.shared.boot_id, incarnation: self.map.incarnation };
        let (settings, networks) =
            (self.shared.settings.clone(), self.map.private_networks.clone());
        let key = self.entries.insert(Entry {
            service: service.clone(),
            follower: (service.get_initial_route())
                .map(|route| Follower::new(settings, gateway, networks, &route, self.now)),
            links: Vec::new(),
            is_dirty: false,
            is_delayed: false,
            timer_deadline: None,
            last_use: self.now,
            move_id: None,
            move_time: None,
            stall_start: None,
            failure_count: 0,
        });
        if !self.is_deleted(key) {
            self.keys.insert(service.id, key);
        }
        self.mark_dirty(key);
        key
    }

    /// Returns the service's tunnel if it has one, and writes its link at the end of the turn.
    #[inline]
    pub(crate) fn get_tunnel(&mut self, key: ServiceKey) -> Option<&mut Tunnel<Leg>> {
        self.mark_dirty(key).follower.as_mut()?.tunnel_mut()
    }

    /// Like [`Self::get_tunnel`], for a client without a stream. While the tunnel has no link, the
    /// holder may be lost, and a takeover resets every stream. So the client waits outside the
    /// tunnel until it `is_overdue`.
    pub(crate) fn get_tunnel_for_new_client(
        &mut self,
        key: ServiceKey,
        is_overdue: bool,
    ) -> Option<&mut Tunnel<Leg>> {
        let follower = self.mark_dirty(key).follower.as_mut();
        follower.filter(|follower| is_overdue || follower.has_holder_link())?.tunnel_mut()
    }

    /// Returns whether no tunnel has a stream or an unacknowledged frame.
    pub(crate) fn is_flushed(&self) -> bool {
        let followers = self.entries.iter().filter_map(|(_, entry)| entry.follower.as_ref());
        followers.filter_map(Follower::tunnel).all(Tunnel::is_idle)
    }

    pub(crate) fn is_deleted(&self, key: ServiceKey) -> bool {
        self.entries.get(key).is_none_or(|entry| entry.follower.is_none())
    }

    pub(crate) fn get_status(&self, key: ServiceKey) -> BackendStatus {
        let entry = &self.entries[key];
        BackendStatus {
            epoch: entry.follower.as_ref().and_then(Follower::holder).map(|holder| holder.epoch),
            move_id: entry.move_id,
            time_since_move: entry.move_time.map(|time| self.now - time),
        }
    }

    pub(crate) fn start_turn(&mut self, now: Instant, is_idle: bool) {
        self.is_idle = is_idle;
        self.now = now;
    }

    pub(crate) fn handle_event(&mut self, link_index: usize, event: &Event) {
        self.links.handle_event(link_index, event);
    }

    pub(crate) fn poll_notice(&mut self) -> Option<Notice> {
        self.notices.pop_front()
    }

    pub(crate) fn get_deadline(&self) -> Option<Instant> {
        let timer =
            self.timers.peek().map_or(self.next_sweep, |timer| timer.0.0.min(self.next_sweep));
        let has_work = timer <= self.now
            || !self.dirty_keys.is_empty()
            || !self.delayed_keys.is_empty()
            || self.links.has_work();
        Some(if has_work { self.now } else { timer.max(self.now + TIMER_GRANULARITY) })
    }

    /// Applies the changed routes. On return, no link to a fenced generation is open.
    pub(crate) fn apply_update(&mut self, update: Arc<MapUpdate>) {
        for id in &update.changed_services {
            if let Some(&key) = self.keys.get(id) {
                self.refresh_route(key);
            }
        }
        // The routes come first: a new incarnation must never dial a generation that was fenced
        // while the gateway was not registered.
        if update.incarnation != self.map.incarnation
            || !Arc::ptr_eq(&update.private_networks, &self.map.private_networks)
        {
            for follower in self.entries.iter_mut().filter_map(|(_, entry)| entry.follower.as_mut())
            {
                follower.set_incarnation(update.incarnation);
                follower.set_private_pools(update.private_networks.clone());
            }
        }
        self.map = update;
    }

    /// Dials the suspects of the latest update that are assigned to `worker_index`. Without a link,
    /// this gateway would report a healthy holder that has no clients as unreachable.
    pub(crate) fn dial_suspects(&mut self, worker_index: usize) {
        let map = self.map.clone();
        for (service, _) in map.suspects.iter().filter(|(_, index)| *index == worker_index) {
            self.follow_service(service);
        }
    }

    fn refresh_route(&mut self, key: ServiceKey) {
        let entry = &mut self.entries[key];
        let Some(follower) = &mut entry.follower else { return };
        if let Some(route) = entry.service.get_route() {
            entry.move_id = route.pending.map(|grant| grant.move_id).or(entry.move_id);
            follower.handle_route(&route, self.now);
            self.run_actions(key);
            self.mark_dirty(key);
        } else {
            let streams = follower.tunnel().into_iter().flat_map(Tunnel::contexts);
            let legs = streams.map(|(_, leg)| *leg).collect();
            let reason = AbortReason::ServiceDeleted;
            self.notices.push_back(Notice::Reset { reason, legs });
            entry.follower = None;
            entry.links.drain(..).for_each(|(_, index)| self.links.remove_link(index));
            self.keys.remove(&entry.service.id);
        }
    }

    #[inline]
    fn mark_dirty(&mut self, key: ServiceKey) -> &mut Entry {
        let entry = &mut self.entries[key];
        if !mem::replace(&mut entry.is_dirty, true) {
            self.dirty_keys.push_back(key);
        }
        entry
    }

    fn run_actions(&mut self, key: ServiceKey) {
        loop {
            let entry = &mut self.entries[key];
            let Some(action) = entry.follower.as_mut().and_then(Follower::poll_action) else {
                return;
            };
            match action {
                Action::Dial { link, placement } => {
                    entry.links.push((link, self.links.add_link(key, link, placement)));
                }
                Action::Close { link, reason } => match reason {
                    CloseReason::Obsolete => self.remove_link(key, link),
                    CloseReason::Timeout => self.fail_link(key, link, "timeout", &reason),
                    CloseReason::Identity => self.fail_link(key, link, "identity", &reason),
                    CloseReason::Protocol(_) => self.fail_link(key, link, "protocol", &reason),
                },
                Action::Ready => self.notices.push_back(Notice::Ready(key)),
                Action::Reset { reason, streams } => {
                    let legs = streams.into_iter().map(|(_, leg)| leg).collect();
                    self.notices.push_back(Notice::Reset { reason, legs });
                }
                Action::Moved { freeze_duration, .. } => {
                    if let Some(follower) = &entry.follower
                        && let Some(&holder) = follower.holder()
                    {
                        entry.service.record_followed_holder(follower.generation(), holder);
                    }
                    entry.move_time = Some(self.now);
                    entry.stall_start = freeze_duration.and_then(|time| self.now.checked_sub(time));
                    self.shared.metrics.moves.inc();
                }
            }
        }
    }

    fn remove_link(&mut self, key: ServiceKey, link: LinkId) {
        for (_, index) in self.entries[key].links.extract_if(.., |(id, _)| *id == link) {
            self.links.remove_link(index);
        }
    }

    fn fail_link(
        &mut self,
        key: ServiceKey,
        link: LinkId,
        reason: &'static str,
        error: &dyn std::error::Error,
    ) {
        self.remove_link(key, link);
        self.shared.metrics.link_failures.get_or_create(&[("reason", reason)]).inc();
        let now = self.now;
        let entry = self.mark_dirty(key);
        *entry.service.last_holder_input.lock() = None;
        entry.failure_count += 1;
        if entry.failure_count.is_power_of_two() {
            let (service, failure_count) = (&entry.service.name, entry.failure_count);
            tracing::warn!(service, reason, %error, failure_count, "link failed");
        }
        if let Some(follower) = &mut entry.follower {
            follower.handle_link_closed(link, now);
        }
    }

    fn run_timers(&mut self) {
        while let Some(&Reverse((deadline, key))) = self.timers.peek()
            && deadline <= self.now
        {
            self.timers.pop();
            if let Some(entry) = self.entries.get_mut(key)
                && entry.timer_deadline.take_if(|armed| *armed == deadline).is_some()
                && let Some(follower) = &mut entry.follower
            {
                follower.handle_timeout(self.now);
                self.mark_dirty(key);
            }
        }
    }

    /// Publishes the statistics, and drops the services that no client uses.
    fn sweep_entries(&mut self) {
        self.next_sweep = self.now + SWEEP_INTERVAL;
        let (statistics, metrics) = (mem::take(&mut self.statistics), &self.shared.metrics);
        metrics.worker_busy_seconds.inc_by(statistics.busy_time.as_secs_f64());
        metrics.link_received_bytes.inc_by(statistics.received_bytes);
        metrics.link_sent_bytes.inc_by(statistics.sent_bytes);
        metrics.link_writes.inc_by(statistics.write_count);
        self.entries.retain(|_, entry| {
            if self.now < entry.last_use + IDLE_TIMEOUT {
                return true;
            }
            if entry.is_needed() {
                entry.last_use = self.now;
                return true;
            }
            if entry.follower.is_some() {
                self.keys.remove(&entry.service.id);
            }
            entry.links.drain(..).for_each(|(_, index)| self.links.remove_link(index));
            false
        });
    }
}

impl Entry {
    fn is_needed(&self) -> bool {
        let has_unique_state = |follower: &Follower<Leg>| {
            // A follower that is ahead of the map is the only record of where the service is.
            let mapped_holder = self.service.get_route().and_then(|route| route.holder);
            follower.holder() != mapped_holder.as_ref()
                || !follower.tunnel().is_none_or(Tunnel::is_idle)
        };
        self.is_dirty
            || self.is_delayed
            || self.service.has_connections()
            || (self.follower.is_some() && self.service.is_holder_suspected.load(Relaxed))
            || self.follower.as_ref().is_some_and(has_unique_state)
    }
}
