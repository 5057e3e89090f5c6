//! The QUIC and WebTransport client legs. See `docs/quic.md`.
//!
//! Each worker has one quinn endpoint. A packet goes from a [`listener`] through [`ingress`] to
//! its [`client`], whose [`substreams`] join the [`session`] to the service's tunnel. The first
//! packets of a connection go through [`admission`], which selects the worker.

mod admission;
mod client;
mod connect_request;
mod connection;
mod connection_id;
mod forwarding;
mod frame_scan;
mod handshake_limit;
mod hello;
mod ingress;
mod input_limits;
mod listener;
mod packet_key;
mod packet_pool;
mod pause_recovery;
mod router;
mod send_queue;
mod session;
mod session_parser;
mod settings;
mod sockets;
mod substreams;
mod table;
mod timers;
mod tls;
mod webtransport;
mod window;

use std::{
    collections::VecDeque,
    io,
    os::fd::AsRawFd,
    sync::{Arc, Weak, atomic::Ordering},
    time::{Duration, Instant},
};

use admission::Admission;
use forwarding::{Roster, to_gateway_id};
use ingress::Transfer;
pub(crate) use listener::Listener;
use mio::{Interest, Registry, unix::SourceFd};
use packet_pool::{PacketHandle, PacketPool};
use pause_recovery::PauseRecovery;
use quinn_proto::{ConnectionHandle, Endpoint, EndpointEvent, Transmit};
use router::Router;
use send_queue::SendQueue;
use settings::Settings;
use slab::Slab;
pub(crate) use sockets::{Sockets, bind_listener, publish_group};
use splice_io::udp::ReceiveBatch;
use splice_proto::{frame::AbortReason, tunnel};
use table::{ClientTable, Entry};

use crate::{
    mailbox,
    shared::Shared,
    token::Source,
    worker::{self, Context},
};

const QUIC_VERSION: u32 = 1;

/// Timers per turn, so that a burst of them does not delay the links and sockets.
const MAX_TIMER_COUNT: usize = 128;
/// Unread packets may acknowledge what a loss timer would send again, which would add to the load.
const MAX_TIMER_COUNT_WITH_BACKLOG: usize = 8;
/// Failed retries per service and turn, so that the clients of a frozen service cost little.
const MAX_REFUSAL_COUNT: usize = 8;

type Tunnel = tunnel::Tunnel<worker::Leg>;

/// Names a QUIC connection, or one of its streams, in a tunnel.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Leg {
    client_index: u32,
    stream_key: Option<u32>,
}

impl Leg {
    pub(crate) fn is_connection(self) -> bool {
        self.stream_key.is_none()
    }

    fn for_connection(client_index: u32) -> worker::Leg {
        worker::Leg::Quic(Self { client_index, stream_key: None })
    }

    fn for_substream(client_index: u32, stream_key: usize) -> worker::Leg {
        worker::Leg::Quic(Self { client_index, stream_key: Some(stream_key as u32) })
    }
}

/// Work for a [`Frontend`] from another thread.
pub(crate) enum Message {
    Group {
        secret: u128,
        roster: Arc<Roster>,
    },
    /// Read this worker's socket of a listener.
    Listen(Weak<Listener>),
    Admit(Box<Admission>),
    Transfer(Box<Transfer>),
}

impl Message {
    fn send(self, worker_index: usize, shared: &Shared) {
        shared.mailboxes[worker_index].send(mailbox::Message::Quic(self));
    }
}

/// One worker's QUIC endpoint and clients.
pub(crate) struct Frontend {
    worker_index: usize,
    /// The start of the current turn.
    now: Instant,
    settings: Settings,
    endpoint: Endpoint,
    roster: Arc<Roster>,
    listeners: Slab<Weak<Listener>>,
    readable_listeners: Vec<usize>,
    is_forwarding_socket_readable: bool,
    router: Router,
    admissions: VecDeque<Box<Admission>>,
    clients: ClientTable,
    pause_recovery: PauseRecovery,
    /// Allocated by the first read.
    batch: Option<Box<ReceiveBatch>>,
    packet_pool: PacketPool,
    /// Packets whose clients are not served yet, with the indexes of those.
    recent_packets: Vec<(usize, PacketHandle)>,
    send_buffer: Vec<u8>,
    send_queue: SendQueue,
}

impl Frontend {
    pub(crate) fn new(
        worker_index: usize,
        registry: &Registry,
        shared: &Shared,
    ) -> io::Result<Self> {
        if worker_index == 0 {
            let descriptor = shared.quic_sockets.forwarding_socket.as_raw_fd();
            registry.register(
                &mut SourceFd(&descriptor),
                Source::QuicForwarding.into(),
                Interest::READABLE,
            )?;
        }
        // The group's secret replaces this one before the first listener is bound.
        let settings = Settings::new(rand::random(), worker_index, shared);
        Ok(Self {
            worker_index,
            now: Instant::now(),
            endpoint: settings.create_endpoint(),
            settings,
            roster: Arc::default(),
            listeners: Slab::new(),
            readable_listeners: Vec::new(),
            is_forwarding_socket_readable: false,
            router: Router::new(Duration::from_millis(shared.config.timeouts.handshake_ms)),
            admissions: VecDeque::new(),
            clients: ClientTable::default(),
            pause_recovery: PauseRecovery::default(),
            batch: None,
            packet_pool: PacketPool::default(),
            recent_packets: Vec::new(),
            send_buffer: Vec::new(),
            send_queue: SendQueue::default(),
        })
    }

    pub(crate) fn start_turn(&mut self, now: Instant) {
        if !self.clients.list_indexes().is_empty() {
            self.pause_recovery.record_turn(self.now, now);
        }
        self.now = now;
    }

    pub(crate) fn handle_listener_event(&mut self, index: usize) {
        self.readable_listeners.push(index);
    }

    pub(crate) fn handle_forwarding_event(&mut self) {
        self.is_forwarding_socket_readable = true;
    }

    pub(crate) fn handle_message(&mut self, message: Message, context: &Context) {
        match message {
            Message::Group { secret, roster } => {
                if self.roster.peers.is_empty() {
                    self.settings = Settings::new(secret, self.worker_index, &context.shared);
                    self.endpoint = self.settings.create_endpoint();
                }
                let gateway_id = to_gateway_id(roster.own_incarnation);
                self.settings.id_codec.gateway_id.store(gateway_id, Ordering::Relaxed);
                self.roster = roster;
            }
            Message::Listen(listener) => self.add_listener(listener, context),
            Message::Admit(admission) => self.admissions.push_back(admission),
            Message::Transfer(transfer) => self.handle_transfer(&transfer, context),
        }
    }

    /// Applies an event of `leg`. The event that opens a substream belongs to its connection.
    pub(crate) fn handle_tunnel_event(
        &mut self,
        leg: Leg,
        event: &tunnel::Event,
        tunnel: &mut Tunnel,
    ) {
        self.clients.update_client(leg.client_index as usize, |client| {
            client.handle_tunnel_event(
                leg.stream_key.map(|key| key as usize),
                event,
                tunnel,
                self.now,
            );
        });
    }

    /// Fails the client of `leg`, whose tunnel is lost.
    pub(crate) fn abort_client(&mut self, leg: Leg, reason: AbortReason) {
        self.clients.update_client(leg.client_index as usize, |client| {
            client.abort(reason.into(), None, None, self.now);
        });
    }

    pub(crate) fn close_all(&mut self, reason: AbortReason, context: &mut Context) {
        self.admissions.clear();
        for index in self.clients.list_indexes() {
            self.clients.update_client(index, |client| {
                client.fail(reason.into(), None, context);
            });
        }
    }

    pub(crate) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let has_input = self.is_forwarding_socket_readable || !self.readable_listeners.is_empty();
        if has_input || self.has_due_handshakes() {
            Some(now)
        } else {
            self.clients
                .get_deadline(now)
                .into_iter()
                .chain(self.pause_recovery.get_deadline())
                .min()
        }
    }

    /// Sends the services' output, reads the sockets, and then runs the timers, which the
    /// acknowledgements just read may have cancelled.
    pub(crate) fn serve_clients(&mut self, context: &mut Context) {
        self.serve_waiting_clients(context);
        self.serve_due_clients(context);
        self.read_sockets(context);
        self.serve_due_clients(context);
        let timer_count = if self.readable_listeners.is_empty() {
            MAX_TIMER_COUNT
        } else {
            MAX_TIMER_COUNT_WITH_BACKLOG
        };
        self.clients.expire_timers(context.now, timer_count);
        if self.readable_listeners.is_empty() {
            self.ping_clients_after_pause();
        }
        self.serve_due_clients(context);
    }

    fn ping_clients_after_pause(&mut self) {
        for index in self.pause_recovery.take_indexes(self.clients.list_indexes().end, self.now) {
            self.clients.update_client(index, |client| client.session.quic.ping());
        }
    }

    fn serve_due_clients(&mut self, context: &mut Context) {
        while let Some(index) = self.clients.pop_due() {
            self.serve_client(index, context);
        }
        self.release_packets(&context.shared);
        self.send_queued_packets(&context.shared);
    }

    fn send_queued_packets(&mut self, shared: &Shared) {
        self.send_queue.send_packets(&mut self.clients, self.worker_index, &shared.metrics);
    }

    /// Serves each service's waiting clients in rotation. A tunnel may refuse one connection only,
    /// so one refusal does not end the service's turn.
    fn serve_waiting_clients(&mut self, context: &mut Context) {
        for (service, waiting_count) in self.clients.count_waiting_clients() {
            let mut refusal_count = 0;
            for _ in 0..waiting_count {
                let Some(index) = self.clients.pop_waiting(service) else { break };
                refusal_count += usize::from(!self.serve_client(index, context));
                if refusal_count == MAX_REFUSAL_COUNT {
                    break;
                }
            }
        }
    }

    /// Relays a client's input and queues its packets. Returns `false` if it waits for its tunnel.
    fn serve_client(&mut self, index: usize, context: &mut Context) -> bool {
        let handle = ConnectionHandle(index);
        let serve_entry = |entry: &mut Entry| {
            let client = &mut entry.client;
            while let Some(event) = client.session.quic.poll_endpoint_events() {
                // The endpoint reuses the handle of a drained connection, so it learns of that last.
                if !event.is_drained()
                    && let Some(reply) = self.endpoint.handle_event(handle, event)
                {
                    client.session.quic.handle_event(reply);
                }
            }
            let is_complete = client.relay_input(context);
            let segment_limit = entry.listener.get_socket(self.worker_index).get_segment_limit();
            self.send_buffer.clear();
            while let Some(transmit) =
                client.session.poll_transmit(context.now, segment_limit, &mut self.send_buffer)
            {
                if !self.send_queue.try_push(index, &transmit, &self.send_buffer) {
                    let metrics = &context.shared.metrics;
                    entry.listener.send(self.worker_index, &transmit, &self.send_buffer, metrics);
                }
                self.send_buffer.clear();
            }
            (is_complete, client.is_done())
        };
        let Some((is_complete, is_done)) = self.clients.update_entry(index, serve_entry) else {
            return true;
        };
        if is_done || self.send_queue.is_full() {
            self.send_queued_packets(&context.shared);
        }
        if is_done {
            self.clients.remove(index);
            self.endpoint.handle_event(handle, EndpointEvent::drained());
        }
        self.clients.update_timer(index);
        if !is_complete {
            self.clients.mark_waiting(index);
        }
        is_complete
    }

    /// Sends the endpoint's response, which is in `send_buffer`.
    fn send_transmit(&mut self, listener: &Listener, transmit: &Transmit, shared: &Shared) {
        listener.send(self.worker_index, transmit, &self.send_buffer, &shared.metrics);
        self.send_buffer.clear();
    }
}
