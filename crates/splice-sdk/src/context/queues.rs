//! Shares the service's time between clients.
//!
//! A client's events go straight to the service while they are few and cheap. The rest wait in the
//! client's queue, and the queues are served round-robin. See `journal/client-isolation.md`.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use splice_proto::{change_map::ChangeMap, tunnel::PausedEvents};

use crate::{ClientId, StreamId};

/// The events of one client that bypass its queue in one turn of the event loop.
const BURST_EVENT_COUNT: u32 = 8;
const BURST_SLOT_COUNT: usize = 256;
/// The charge for a queued open: its entries in the stream table and in the tunnel.
const OPEN_BYTES: usize = 1024;
/// The charge for a queued datagram beyond its payload: spare queue capacity and its allocation.
const DATAGRAM_OVERHEAD_BYTES: usize = 2 * size_of::<ClientEvent>() + 32;
/// The gateway pauses a connection's datagrams, or its opens, from this size until half has drained.
const PAUSE_BYTES: usize = 128 << 10;
/// The charge for a paused stream that the client has ended, so that QUIC's limit no longer counts it.
const RETAINED_STREAM_BYTES: usize = PAUSE_BYTES / 1024;
/// Only a connection on a gateway that ignores the pause gets this far.
const MAX_QUEUE_BYTES: usize = 32 << 20;

/// An event that waits for its client's turn. Variant order is part of the checkpoint format.
#[derive(Serialize, Deserialize)]
pub(super) enum ClientEvent {
    ConnectionOpened {
        path: Option<String>,
        origin: Option<String>,
    },
    Opened(StreamId),
    /// The stream has unread input.
    Readable(StreamId),
    Datagram(#[serde(with = "serde_bytes")] Vec<u8>),
}

pub(super) type QueueSnapshot = FxHashMap<ClientId, Queue>;

pub(super) struct ClientQueues {
    /// No client's events are delivered.
    pub(super) is_paused: bool,
    /// Has only clients that are paused, or have events or retained streams.
    queues: ChangeMap<ClientId, Queue>,
    /// The order of service. It may name clients that are gone.
    ready_clients: VecDeque<ClientId>,
    /// A direct-mapped cache. Eviction forgets a count, but a busy client soon counts up again.
    bursts: Box<[Burst; BURST_SLOT_COUNT]>,
    turn_index: u32,
    total_bytes: usize,
    limit_bytes: usize,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Queue {
    events: VecDeque<ClientEvent>,
    gateway_pause: PausedEvents,
    /// The part of `byte_count` that datagrams take.
    #[serde(skip)]
    datagram_bytes: usize,
    #[serde(skip)]
    byte_count: usize,
    #[serde(skip)]
    is_paused: bool,
    /// The client is in `ready_clients`, or is being served.
    #[serde(skip)]
    is_ready: bool,
    /// The events that remain of the current visit. Zero between visits.
    #[serde(skip)]
    allowance: u32,
}

#[derive(Clone, Copy, Default)]
struct Burst {
    client: u64,
    turn_index: u32,
    event_count: u32,
}

impl ClientEvent {
    fn count_datagram_bytes(&self) -> usize {
        if matches!(self, Self::Datagram(_)) { self.count_retained_bytes() } else { 0 }
    }

    fn count_retained_bytes(&self) -> usize {
        match self {
            Self::ConnectionOpened { path, origin } => {
                OPEN_BYTES + path.iter().chain(origin).map(String::len).sum::<usize>()
            }
            Self::Opened(_) => OPEN_BYTES,
            Self::Readable(_) => 0,
            Self::Datagram(data) => DATAGRAM_OVERHEAD_BYTES + data.len(),
        }
    }
}

impl ClientQueues {
    pub(super) fn new(limit_bytes: usize) -> Self {
        Self {
            is_paused: false,
            queues: ChangeMap::default(),
            ready_clients: VecDeque::new(),
            bursts: Box::new([Burst::default(); BURST_SLOT_COUNT]),
            turn_index: 0,
            total_bytes: 0,
            limit_bytes,
        }
    }

    /// Returns whether an event of `client` may be delivered now, and counts it.
    #[inline]
    pub(super) fn admit_event(&mut self, client: ClientId) -> bool {
        if self.is_paused {
            return false;
        }
        if let Some(queue) = self.queues.get_mut(&client) {
            let is_admitted = queue.allowance > 0;
            queue.allowance -= u32::from(is_admitted);
            return is_admitted;
        }
        let burst = self.find_burst(client);
        burst.event_count += 1;
        burst.event_count <= BURST_EVENT_COUNT
    }

    /// Sends the further events of `client` in this turn to its queue.
    pub(super) fn end_burst(&mut self, client: ClientId) {
        self.find_burst(client).event_count = BURST_EVENT_COUNT;
    }

    pub(super) fn start_turn(&mut self) {
        self.turn_index = self.turn_index.wrapping_add(1);
    }

    /// Returns `false` if the queue has passed its hard limit.
    pub(super) fn push_event(&mut self, client: ClientId, event: ClientEvent) -> bool {
        let queue = self.queues.get_or_insert_default(client);
        let byte_count = event.count_retained_bytes();
        queue.byte_count += byte_count;
        queue.datagram_bytes += event.count_datagram_bytes();
        self.total_bytes += byte_count;
        queue.events.push_back(event);
        if !queue.is_paused && !std::mem::replace(&mut queue.is_ready, true) {
            self.ready_clients.push_back(client);
        }
        queue.byte_count <= MAX_QUEUE_BYTES
    }

    pub(super) fn add_retained_stream(&mut self, client: ClientId) {
        self.queues.get_or_insert_default(client).byte_count += RETAINED_STREAM_BYTES;
    }

    pub(super) fn remove_retained_stream(&mut self, client: ClientId) {
        if let Some(queue) = self.queues.get_mut(&client) {
            queue.byte_count -= RETAINED_STREAM_BYTES;
            self.schedule_client(client);
        }
    }

    /// Returns the number of clients that wait for a visit.
    pub(super) fn count_ready_clients(&self) -> usize {
        if self.is_paused { 0 } else { self.ready_clients.len() }
    }

    /// Allows the next client `event_count` events, until [`Self::end_visit`].
    pub(super) fn start_visit(&mut self, event_count: u32) -> Option<ClientId> {
        let client = self.ready_clients.pop_front_if(|_| !self.is_paused)?;
        if let Some(queue) = self.queues.get_mut(&client).filter(|queue| !queue.is_paused) {
            queue.allowance = event_count;
        }
        Some(client)
    }

    /// Returns the next event of the visit. `Readable` is counted as its input is delivered.
    pub(super) fn pop_event(&mut self, client: ClientId) -> Option<ClientEvent> {
        let queue = self.queues.get_mut(&client)?;
        let event = queue.events.pop_front_if(|_| queue.allowance > 0 && !self.is_paused)?;
        queue.allowance -= u32::from(!matches!(event, ClientEvent::Readable(_)));
        let byte_count = event.count_retained_bytes();
        queue.byte_count -= byte_count;
        queue.datagram_bytes -= event.count_datagram_bytes();
        self.total_bytes -= byte_count;
        Some(event)
    }

    pub(super) fn end_visit(&mut self, client: ClientId) {
        if let Some(queue) = self.queues.get_mut(&client) {
            (queue.allowance, queue.is_ready) = (0, false);
            self.schedule_client(client);
        }
    }

    pub(super) fn set_client_paused(&mut self, client: ClientId, is_paused: bool) {
        let queue = self.queues.get_or_insert_default(client);
        (queue.is_paused, queue.allowance) = (is_paused, 0);
        self.schedule_client(client);
    }

    /// Returns the events of `client` that the gateway must pause, if they have changed.
    pub(super) fn poll_gateway_pause(&mut self, client: ClientId) -> Option<PausedEvents> {
        let queue = self.queues.get_mut(&client)?;
        let should_pause = |byte_count, is_paused| {
            byte_count >= if is_paused { PAUSE_BYTES / 2 } else { PAUSE_BYTES }
        };
        let events = PausedEvents {
            datagrams: should_pause(queue.datagram_bytes, queue.gateway_pause.datagrams),
            opens: should_pause(queue.byte_count - queue.datagram_bytes, queue.gateway_pause.opens),
        };
        (std::mem::replace(&mut queue.gateway_pause, events) != events).then_some(events)
    }

    pub(super) fn has_events(&self, client: ClientId) -> bool {
        self.queues.get(&client).is_some_and(|queue| !queue.events.is_empty())
    }

    /// Returns whether gateways must pause the datagrams of all connections.
    pub(super) fn is_full(&self) -> bool {
        self.total_bytes > self.limit_bytes
    }

    /// Returns whether new multiplexed connections must be refused. No window bounds their number.
    pub(super) fn is_overflowing(&self) -> bool {
        self.total_bytes > self.limit_bytes + 2 * MAX_QUEUE_BYTES
    }

    /// Drops the queue of `client`, and returns its first event.
    pub(super) fn remove_client(&mut self, client: ClientId) -> Option<ClientEvent> {
        let mut queue = self.queues.remove(&client)?;
        self.total_bytes -= queue.byte_count;
        queue.events.pop_front()
    }

    pub(super) fn get_snapshot(&self) -> &QueueSnapshot {
        &self.queues
    }

    pub(super) fn get_snapshot_mut(&mut self) -> &mut ChangeMap<ClientId, Queue> {
        &mut self.queues
    }

    pub(super) fn restore_snapshot(&mut self, snapshot: QueueSnapshot) {
        for (client, mut queue) in snapshot {
            queue.byte_count = queue.events.iter().map(ClientEvent::count_retained_bytes).sum();
            queue.datagram_bytes = queue.events.iter().map(ClientEvent::count_datagram_bytes).sum();
            self.total_bytes += queue.byte_count;
            self.queues.insert(client, queue);
            self.schedule_client(client);
        }
    }

    fn schedule_client(&mut self, client: ClientId) {
        let Some(queue) = self.queues.get_mut(&client) else { return };
        if queue.is_paused || queue.is_ready {
            return;
        }
        if !queue.events.is_empty() {
            queue.is_ready = true;
            self.ready_clients.push_back(client);
        } else if queue.byte_count == 0 && queue.gateway_pause == PausedEvents::default() {
            self.queues.remove(&client);
        }
    }

    #[inline]
    fn find_burst(&mut self, ClientId(client): ClientId) -> &mut Burst {
        let burst = &mut self.bursts[client as usize % BURST_SLOT_COUNT];
        if (burst.client, burst.turn_index) != (client, self.turn_index) {
            *burst = Burst { client, turn_index: self.turn_index, event_count: 0 };
        }
        burst
    }
}
