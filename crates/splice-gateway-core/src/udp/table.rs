//! One worker's flows, and the path of their datagrams.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    hash::{BuildHasher, RandomState},
    mem,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use hashbrown::HashTable;
use slotmap::{SecondaryMap, SlotMap};
use splice_api::{FLOW_RENEWAL_INTERVAL, FlowStatus, Scheme};
use splice_proto::{
    frame::{AbortReason, MAX_PAYLOAD_BYTES},
    id::{MapVersion, ServiceId},
    tunnel::{Event, Offsets},
};
use strum::{EnumCount, IntoEnumIterator};

use super::{
    DropReason, FlowPath, FlowResources, FlowSummary,
    admission::{Denial, FlowAdmission, Grant},
    flow::{Flow, FlowKey, ReturnPath, Session},
    former::FlowKind,
};
use crate::{ClientEvent, ClientKey, CloseReason, Destination, MapUpdate, WorkerCore};

/// Other workers free log space without waking this one.
const RETRY_INTERVAL: Duration = Duration::from_millis(5);
const TIMER_GRANULARITY: Duration = Duration::from_millis(50);
/// What one blocked flow may log before the next has its turn.
const RETRY_DATAGRAM_COUNT: usize = 16;

/// The flows of one worker. `L` is the drivers' name for a client leg.
///
/// In each turn the driver passes on the core's events and the sockets' datagrams, and then calls
/// [`Self::advance_flows`] before [`WorkerCore::end_turn`].
pub struct FlowTable<L> {
    pub(super) resources: Arc<FlowResources>,
    pub(super) flows: SlotMap<FlowKey, Flow>,
    /// A map would store each path a second time.
    pub(super) keys_by_path: HashTable<FlowKey>,
    /// Clients choose the paths, so their hash is keyed.
    hasher: RandomState,
    pub(super) keys_by_client: SecondaryMap<ClientKey, FlowKey>,
    /// The number of flows of each public address and service.
    pub(super) flow_counts: BTreeMap<(SocketAddr, ServiceId), usize>,
    admission: FlowAdmission,
    idle_timers: BTreeSet<(Instant, FlowKey)>,
    /// The clients that have a stream and a queue, served round-robin.
    blocked_clients: VecDeque<ClientKey>,
    retry_time: Option<Instant>,
    /// The clients whose stream the instance has ended.
    closing_clients: Vec<(ClientKey, CloseReason)>,
    drop_counts: [u64; DropReason::COUNT],
    /// See [`MapUpdate::record_epoch`].
    record_epoch: MapVersion,
    create_leg: fn(ClientKey) -> L,
}

impl<L: Copy> FlowTable<L> {
    pub fn new(resources: Arc<FlowResources>, create_leg: fn(ClientKey) -> L) -> Self {
        Self {
            admission: FlowAdmission::new(resources.clone()),
            resources,
            flows: SlotMap::with_key(),
            keys_by_path: HashTable::new(),
            hasher: RandomState::new(),
            keys_by_client: SecondaryMap::new(),
            flow_counts: BTreeMap::new(),
            idle_timers: BTreeSet::new(),
            blocked_clients: VecDeque::new(),
            retry_time: None,
            closing_clients: Vec::new(),
            drop_counts: [0; DropReason::COUNT],
            record_epoch: MapVersion(0),
            create_leg,
        }
    }

    /// Logs, queues or drops a datagram from a client.
    #[inline]
    pub fn handle_datagram(&mut self, path: FlowPath, data: &[u8], core: &mut WorkerCore<L>) {
        let known_key = self.find_flow(path);
        let is_open = known_key.is_some_and(|key| {
            let flow = &mut self.flows[key];
            flow.input_time = core.now();
            flow.session.is_some()
        });
        let result = match known_key {
            None if self.renew_summarized_client(path, core.now()) => Err(DropReason::FormerOwner),
            _ if data.len() > MAX_PAYLOAD_BYTES => Err(DropReason::Oversized),
            Some(key) if is_open => Ok(key),
            _ => self.open_flow(path, known_key, core),
        };
        match result {
            Ok(key) => self.relay_datagram(key, data, core),
            Err(reason) => self.record_drops(reason, 1),
        }
    }

    /// Returns the reply that the driver must send, if `event` is one.
    #[inline]
    pub fn handle_tunnel_event<'a>(
        &mut self,
        client: ClientKey,
        event: &Event<'a>,
    ) -> Option<(FlowPath, &'a [u8])> {
        match *event {
            Event::Datagram { data, .. } => {
                let flow = &mut self.flows[*self.keys_by_client.get(client)?];
                if flow.return_path.admit_reply(data.len()) {
                    flow.session.as_mut()?.byte_counts[1] += data.len() as u64;
                    return Some((flow.path, data));
                }
                self.record_drops(DropReason::ReplyLimit, 1);
            }
            Event::Finished { .. } => self.closing_clients.push((client, CloseReason::Finished)),
            Event::Aborted { reason, .. } => self.closing_clients.push((client, reason.into())),
            _ => {}
        }
        None
    }

    pub fn handle_client_event(
        &mut self,
        client: ClientKey,
        event: ClientEvent,
        core: &mut WorkerCore<L>,
    ) {
        let Some(&key) = self.keys_by_client.get(client) else { return };
        match event {
            ClientEvent::Opened(stream) => {
                self.flows[key].session.iter_mut().for_each(|it| it.stream = Some(stream));
                self.flush_queue(key, usize::MAX, core);
            }
            ClientEvent::Failed(reason) => self.end_session(key, reason, core),
            ClientEvent::TunnelLost(reason) => self.end_session(key, reason.into(), core),
            ClientEvent::LingerCheckDue | ClientEvent::Draining => {}
        }
    }

    /// Ends the flows whose service has lost their public address. Call it after the core has
    /// applied `update`, and before confirming that.
    pub fn handle_map_update(&mut self, update: &MapUpdate, core: &mut WorkerCore<L>) {
        if update.has_url_changes {
            self.end_unlisted_flows(|_| true, core);
        }
        if mem::replace(&mut self.record_epoch, update.record_epoch) != update.record_epoch {
            let records = &self.resources.directory.flow_records;
            self.flows.values().for_each(|flow| flow.repeat_status(records));
        }
    }

    /// Ends the flows whose service has lost their public address, if that `is_affected`.
    pub fn end_unlisted_flows(
        &mut self,
        is_affected: impl Fn(SocketAddr) -> bool,
        core: &mut WorkerCore<L>,
    ) {
        let is_lost = |&(address, service_id): &(SocketAddr, ServiceId)| {
            let mut destination = Destination::from_address(Scheme::Udp, address);
            let found = self.resources.directory.route_destination(&mut destination);
            !found.is_ok_and(|found| found.service.id == service_id)
        };
        let owners = self.flow_counts.keys().filter(|(address, _)| is_affected(*address));
        let lost_owners: BTreeSet<_> = owners.copied().filter(is_lost).collect();
        if lost_owners.is_empty() {
            return;
        }
        let flows = self.flows.iter().filter(|(_, it)| {
            it.is_current() && lost_owners.contains(&(it.path.public_address, it.service_id))
        });
        let mut keys = Vec::from_iter(flows.map(|(key, _)| key));
        // Confirmed flows are the first to get the remaining entries for former flows.
        keys.sort_by_key(|&key| self.flows[key].return_path != ReturnPath::Confirmed);
        for key in keys {
            let reason = match self.resources.directory.get_service(self.flows[key].service_id) {
                Some(_) => AbortReason::WrongService,
                None => AbortReason::ServiceDeleted,
            };
            self.end_session(key, reason.into(), core);
            let (flow, records) = (&self.flows[key], &self.resources.directory.flow_records);
            if records.has_dropped_change(flow.path.public_address.port()) {
                flow.repeat_status(records);
            }
            self.retire_flow(key, core.now());
        }
    }

    /// Closes the flows that have ended or are idle, and retries those that wait for log space.
    pub fn advance_flows(&mut self, core: &mut WorkerCore<L>) {
        self.close_ended_streams(core);
        let now = core.now();
        while let Some(&(deadline, key)) = self.idle_timers.first()
            && deadline <= now
        {
            self.idle_timers.pop_first();
            let flow = &mut self.flows[key];
            flow.timer_deadline = flow.input_time + self.resources.get_idle_timeout();
            if flow.timer_deadline <= now {
                self.remove_flow(key, CloseReason::IdleTimeout, core);
            } else {
                self.idle_timers.insert((flow.timer_deadline, key));
                let status = flow.get_status();
                if status != FlowStatus::Open || flow.report_time + FLOW_RENEWAL_INTERVAL <= now {
                    self.report_flow(key, now);
                }
            }
        }
        if self.retry_time.is_none_or(|time| time <= now) {
            while self.retry_blocked_flows(core) {}
            self.retry_time = (!self.blocked_clients.is_empty()).then(|| now + RETRY_INTERVAL);
        }
    }

    pub fn get_start_time(&self, path: FlowPath) -> Option<Instant> {
        Some(self.flows[self.find_flow(path)?].start_time)
    }

    /// Returns every flow, with its public address.
    pub fn iter_summaries(&self) -> impl Iterator<Item = (SocketAddr, FlowSummary)> {
        let flows = self.flows.values().filter(|flow| !flow.is_summary());
        flows.map(|flow @ &Flow { path, start_time, .. }| {
            let is_established =
                flow.input_time > start_time || flow.get_status() != FlowStatus::Unconfirmed;
            let client_address = path.client_address;
            (path.public_address, FlowSummary { client_address, start_time, is_established })
        })
    }

    /// Returns when [`Self::advance_flows`] is due.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let timer = self.idle_timers.first().map(|(time, _)| (now + TIMER_GRANULARITY).max(*time));
        let retry = (!self.blocked_clients.is_empty()).then(|| self.retry_time.unwrap_or(now));
        let close = (!self.closing_clients.is_empty()).then_some(now);
        [timer, retry, close].into_iter().flatten().min()
    }

    #[inline]
    pub fn record_drops(&mut self, reason: DropReason, count: u64) {
        self.drop_counts[reason as usize] += count;
    }

    /// Returns the datagrams that were dropped since the last call, for every reason.
    pub fn take_drop_counts(&mut self) -> impl Iterator<Item = (DropReason, u64)> + use<L> {
        DropReason::iter().zip(mem::take(&mut self.drop_counts))
    }

    /// Closes the clients whose stream the instance has ended. An export cannot carry those.
    pub fn close_ended_streams(&mut self, core: &mut WorkerCore<L>) {
        for (client, reason) in mem::take(&mut self.closing_clients) {
            if let Some(&key) = self.keys_by_client.get(client) {
                self.end_session(key, reason, core);
            }
        }
    }

    fn open_flow(
        &mut self,
        path: FlowPath,
        ended_key: Option<FlowKey>,
        core: &mut WorkerCore<L>,
    ) -> Result<FlowKey, DropReason> {
        let (now, ended_flow) = (core.now(), ended_key.map(|key| &self.flows[key]));
        let reply_allowance = self.resources.options.unconfirmed_reply_bytes;
        let return_path = ReturnPath::Unconfirmed { reply_allowance, has_reply: false };
        let Grant { service, destination, evicted_key, prefix_permit } =
            match self.admission.admit_flow(path, ended_flow, now) {
                Ok(grant) => grant,
                Err(Denial::Drop(reason)) => return Err(reason),
                Err(Denial::FormerOwner(service_id)) => {
                    self.adopt_former_flow(path, service_id, return_path, now);
                    return Err(DropReason::FormerOwner);
                }
            };
        let key = ended_key.unwrap_or_else(|| {
            self.insert_flow(path, service.id, FlowKind::Current, return_path, [now; 2])
        });
        if !self.flows[key].is_current() {
            // Its service has the address again.
            self.set_flow_kind(key, FlowKind::Current);
        }
        if let Some(key) = evicted_key {
            self.remove_flow(key, CloseReason::FlowEvicted, core);
        }
        let client = core.add_client(Scheme::Udp, path.client_address, None, self.create_leg);
        let lease = service.create_lease(core.worker_index());
        self.flows[key].session = Some(Session::new(client, None, lease, prefix_permit));
        self.report_flow(key, now);
        self.keys_by_client.insert(client, key);
        let info = destination.describe_connection(path.client_address).into();
        core.open_client(client, &service, info, destination.create_stamp(service.id));
        Ok(key)
    }

    /// Queues the flow's status for the map.
    pub(super) fn report_flow(&mut self, key: FlowKey, now: Instant) {
        let flow = &mut self.flows[key];
        flow.report_status(flow.get_status(), &self.resources.directory.flow_records, now);
    }

    /// Adds a flow that has no session yet.
    pub(super) fn insert_flow(
        &mut self,
        path: FlowPath,
        service_id: ServiceId,
        kind: FlowKind,
        return_path: ReturnPath,
        [start_time, input_time]: [Instant; 2],
    ) -> FlowKey {
        let timer_deadline = input_time + self.resources.get_idle_timeout();
        let key = self.flows.insert(Flow {
            path,
            service_id,
            start_time,
            input_time,
            timer_deadline,
            report_time: start_time,
            return_path,
            session: None,
            _permit: self.resources.acquire_permit(&kind),
            kind,
        });
        let hash_path = |&key: &FlowKey| self.hasher.hash_one(self.flows[key].path);
        self.keys_by_path.insert_unique(hash_path(&key), key, hash_path);
        self.idle_timers.insert((timer_deadline, key));
        self.admission.add_flow(key, &self.flows[key]);
        self.resources.shared_flows.set_membership(path, true);
        let address = path.public_address;
        *self.flow_counts.entry((address, service_id)).or_insert_with(|| {
            let mut owner_counts = self.resources.owner_counts.lock();
            *owner_counts.entry((address.port(), address.ip())).or_default() += 1;
            0
        }) += 1;
        key
    }

    pub(super) fn set_flow_kind(&mut self, key: FlowKey, kind: FlowKind) {
        let flow = &mut self.flows[key];
        self.admission.remove_flow(key, flow);
        (flow._permit, flow.kind) = (self.resources.acquire_permit(&kind), kind);
        self.admission.add_flow(key, flow);
    }

    #[inline]
    pub(super) fn hash_path(&self, path: FlowPath) -> u64 {
        self.hasher.hash_one(path)
    }

    #[inline]
    pub(super) fn find_flow(&self, path: FlowPath) -> Option<FlowKey> {
        self.keys_by_path.find(self.hash_path(path), |&key| self.flows[key].path == path).copied()
    }

    pub(super) fn remove_flow(
        &mut self,
        key: FlowKey,
        reason: CloseReason,
        core: &mut WorkerCore<L>,
    ) {
        self.end_session(key, reason, core);
        let records = &self.resources.directory.flow_records;
        self.flows[key].report_status(FlowStatus::Removed, records, core.now());
        self.forget_flow(key);
    }

    /// Removes a flow that has no client in the core.
    pub(super) fn forget_flow(&mut self, key: FlowKey) {
        let Some(flow) = self.flows.remove(key) else { return };
        let entry = self.keys_by_path.find_entry(self.hasher.hash_one(flow.path), |&it| it == key);
        entry.expect("each flow has an entry").remove();
        self.idle_timers.remove(&(flow.timer_deadline, key));
        self.admission.remove_flow(key, &flow);
        self.resources.shared_flows.set_membership(flow.path, false);
        let address = flow.path.public_address;
        if decrement_count(&mut self.flow_counts, (address, flow.service_id)) {
            let mut owner_counts = self.resources.owner_counts.lock();
            decrement_count(&mut owner_counts, (address.port(), address.ip()));
        }
    }

    fn end_session(&mut self, key: FlowKey, reason: CloseReason, core: &mut WorkerCore<L>) {
        let Some(session) = self.flows[key].session.take() else { return };
        self.keys_by_client.remove(session.client);
        let queued_count = session.queue.as_ref().map_or(0, |queue| queue.datagrams.len());
        self.record_drops(DropReason::QueueOverflow, queued_count as u64);
        if let Some(stream) = session.stream.filter(|_| reason == CloseReason::Finished)
            && let Some(tunnel) = core.get_tunnel(stream.tunnel)
        {
            tunnel.close_connection(stream.id, 0, &[]);
        }
        let [sent, received] = session.byte_counts;
        core.close_flow(session.client, reason, Offsets { sent, received });
    }

    #[inline]
    fn relay_datagram(&mut self, key: FlowKey, data: &[u8], core: &mut WorkerCore<L>) {
        let flow = &mut self.flows[key];
        if flow.return_path.record_input(data.len()) {
            self.admission.confirm_flow(key, flow);
            flow.report_status(
                FlowStatus::Open,
                &self.resources.directory.flow_records,
                core.now(),
            );
        }
        let Some(session) = &mut flow.session else { return };
        session.byte_counts[0] += data.len() as u64;
        if let Some(stream) = session.stream
            && let Some(tunnel) = core.get_tunnel(stream.tunnel)
        {
            session.flush_queue(stream.id, tunnel, usize::MAX);
            if session.queue.is_none() && tunnel.send_datagram(stream.id, data) {
                return;
            }
        }
        let pool = &self.resources.queue_pool;
        let is_confirmed = flow.return_path == ReturnPath::Confirmed;
        let reserved_bytes = if is_confirmed { 0 } else { pool.limit() / 2 };
        let dropped_count = session.queue_datagram(data, pool, reserved_bytes);
        self.record_drops(DropReason::QueueOverflow, dropped_count);
        self.schedule_retry(key);
    }

    /// Runs one round, and returns whether any datagram was logged.
    fn retry_blocked_flows(&mut self, core: &mut WorkerCore<L>) -> bool {
        let mut served_clients = Vec::new();
        for client in mem::take(&mut self.blocked_clients) {
            let Some(&key) = self.keys_by_client.get(client) else { continue };
            self.flows[key].session.iter_mut().for_each(|session| session.is_blocked = false);
            if self.flush_queue(key, RETRY_DATAGRAM_COUNT, core) > 0 {
                served_clients.push(self.blocked_clients.pop_back_if(|last| *last == client));
            }
        }
        // The flows that got nothing come first in the next round.
        self.blocked_clients.extend(served_clients.iter().flatten());
        !served_clients.is_empty()
    }

    fn flush_queue(&mut self, key: FlowKey, max_count: usize, core: &mut WorkerCore<L>) -> usize {
        let logged_count = self.flows[key].session.as_mut().and_then(|session| {
            let stream = session.stream?;
            Some(session.flush_queue(stream.id, core.get_tunnel(stream.tunnel)?, max_count))
        });
        self.schedule_retry(key);
        logged_count.unwrap_or(0)
    }

    pub(super) fn schedule_retry(&mut self, key: FlowKey) {
        if let Some(session @ Session { stream: Some(_), queue: Some(_), .. }) =
            &mut self.flows[key].session
            && !mem::replace(&mut session.is_blocked, true)
        {
            self.blocked_clients.push_back(session.client);
        }
    }

    /// Forgets every flow without telling its service, because a successor has them all.
    pub fn release_flows(&mut self) {
        *self = Self::new(self.resources.clone(), self.create_leg);
    }
}

/// Returns whether the count has reached 0, which removes it.
pub(crate) fn decrement_count<K: Ord>(counts: &mut BTreeMap<K, usize>, key: K) -> bool {
    let Some(count) = counts.get_mut(&key) else { return false };
    *count -= 1;
    *count == 0 && counts.remove(&key).is_some()
}
