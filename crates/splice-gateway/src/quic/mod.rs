//! The QUIC and WebTransport client legs. See `docs/quic.md`.
//!
//! Each worker has one quinn endpoint. A packet goes from a [`listener`] through [`ingress`] to
//! its [`client`], whose [`substreams`] join the [`session`] to the service's tunnel. The first
//! packets of a connection go through [`attempts`], which selects the worker.

mod attempts;
mod client;
mod congestion;
mod connect_request;
mod connection;
mod connection_id;
mod datagram_queue;
mod deferred;
mod forwarding;
mod frame_scan;
mod hello;
mod hmac_key;
mod http3_filter;
mod ingress;
mod initial_keys;
mod input_limits;
mod listener;
mod message;
mod negotiation;
mod packet_key;
mod packet_pool;
mod pause_recovery;
mod predecessors;
mod relocations;
mod resources;
mod retry_pacer;
mod router;
mod send_queue;
mod session;
mod session_event;
mod session_parser;
mod settings;
mod sockets;
mod stream_header;
mod stream_limits;
mod substreams;
mod table;
#[cfg(test)]
mod test_peers;
mod timers;
mod tls;
mod traffic_keys;
mod transfer;
#[cfg(test)]
mod transfer_tests;
mod webtransport;
mod window;
mod withheld_credit;
#[cfg_attr(not(feature = "xdp"), path = "xdp/disabled.rs")]
mod xdp;

use std::{
    collections::VecDeque,
    io,
    net::UdpSocket,
    os::fd::AsRawFd,
    rc::Rc,
    sync::{Arc, Weak, atomic::Ordering},
    time::{Duration, Instant},
};

pub(crate) use connection_id::CONNECTION_ID_LEN;
use deferred::DeferredAttempts;
use forwarding::{Roster, to_gateway_id};
pub(crate) use listener::{Listener, create_public_socket};
use message::{Attempt, Message};
use mio::{Interest, Registry, unix::SourceFd};
use packet_pool::{PacketHandle, PacketPool};
use pause_recovery::PauseRecovery;
pub(crate) use predecessors::ForwardingTarget;
use quinn_proto::{ConnectionHandle, Endpoint, EndpointEvent, Transmit};
pub(crate) use relocations::{Forwarding, Relocation};
pub(crate) use resources::QuicResources;
use retry_pacer::RetryPacer;
use router::Router;
use send_queue::{SendQueue, convert_transmit};
use settings::Settings;
pub(crate) use settings::derive_group_key;
use slotmap::SlotMap;
pub(crate) use sockets::Sockets;
use splice_gateway_core::ClientEvent;
use splice_io::udp::ReceiveBatch;
use splice_proto::tunnel;
use table::{ClientTable, Entry};
pub(crate) use traffic_keys::SecretCapture;
pub(crate) use transfer::{TRANSFER_FORMAT, TunnelState};

use crate::{
    leg::{Core, QuicClientKey, Tunnel},
    token::{ListenerKey, Source},
};

const QUIC_VERSION: u32 = 1;

/// Batches that are read from one socket in one turn, so that a flood cannot starve the links. A full
/// worker receives fewer in a turn; otherwise its QUIC clients would queue while the others flow.
const MAX_BATCH_COUNT: usize = 12;
/// Timers per turn, so that a burst of them does not delay the links and sockets.
const MAX_TIMER_COUNT: usize = 128;
/// Unread packets may acknowledge what a loss timer would send again, which would add to the load.
const MAX_TIMER_COUNT_WITH_BACKLOG: usize = 8;
/// Failed retries per service and turn, so that the clients of a frozen service cost little.
const MAX_REFUSAL_COUNT: usize = 8;
const XDP_SEND_RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// Deferred attempts for each of `limits.max_handshakes`. One takes about 400 bytes.
const DEFERRED_PER_HANDSHAKE: usize = 16;
/// The first interval of Retry packets invites this fraction of `limits.max_handshakes`.
const BASE_RETRY_DIVISOR: usize = 4;
/// Other workers shorten the signature queue without waking this one.
const DEFERRED_CHECK_INTERVAL: Duration = Duration::from_millis(2);

/// One worker's QUIC endpoint and clients.
pub(crate) struct QuicDriver {
    worker_index: usize,
    registry: Rc<Registry>,
    resources: Arc<QuicResources>,
    /// The start of the current turn.
    now: Instant,
    settings: Settings,
    endpoint: Endpoint,
    roster: Arc<Roster>,
    /// Each with the index of the socket that this worker reads.
    listeners: SlotMap<ListenerKey, (Weak<Listener>, usize)>,
    readable_listeners: Vec<ListenerKey>,
    /// They are read in the handshakes' time slice.
    readable_attempt_sockets: VecDeque<ListenerKey>,
    /// The time of their last read, less its share of the signatures' time since then.
    read_debt: Duration,
    /// One of them has had a packet of an established connection, so reading them is not limited.
    has_unsteered_socket: bool,
    is_forwarding_socket_readable: bool,
    /// After an upgrade, the only socket that this worker reads. The successor forwards to it.
    successor_socket: Option<UdpSocket>,
    xdp_port: Option<Box<xdp::Port>>,
    is_xdp_port_readable: bool,
    router: Router,
    max_handshakes: usize,
    deferred_attempts: DeferredAttempts,
    retry_pacer: RetryPacer,
    attempts: VecDeque<Box<Attempt>>,
    clients: ClientTable,
    /// They are never served. Freeing them takes as long as their export, so it follows their stall.
    exported_clients: Vec<Box<Entry>>,
    pause_recovery: PauseRecovery,
    /// Allocated by the first read.
    batch: Option<Box<ReceiveBatch>>,
    packet_pool: PacketPool,
    /// Packets whose clients are not served yet, with the indexes of those.
    recent_packets: Vec<(usize, PacketHandle)>,
    send_buffer: Vec<u8>,
    send_queue: SendQueue,
}

impl QuicDriver {
    pub(crate) fn new(
        worker_index: usize,
        registry: Rc<Registry>,
        resources: Arc<QuicResources>,
    ) -> io::Result<Self> {
        if worker_index == 0 {
            let descriptor = resources.sockets.forwarding_socket.as_raw_fd();
            registry.register(
                &mut SourceFd(&descriptor),
                Source::QuicForwarding.into(),
                Interest::READABLE,
            )?;
            xdp::spawn_xdp_thread(resources.clone())?;
        }
        // The group's secret replaces this one before the first listener is bound.
        let settings =
            Settings::new(rand::random(), worker_index, &resources.config, &resources.tls_configs);
        let max_handshakes = resources.config.get_max_handshakes();
        let worker_share = max_handshakes.div_ceil(resources.mailboxes.get_worker_count());
        let handshake_timeout = Duration::from_millis(resources.config.timeouts.handshake_ms);
        Ok(Self {
            worker_index,
            now: Instant::now(),
            endpoint: settings.create_endpoint(),
            settings,
            roster: Arc::default(),
            listeners: SlotMap::with_key(),
            readable_listeners: Vec::new(),
            readable_attempt_sockets: VecDeque::new(),
            read_debt: Duration::ZERO,
            has_unsteered_socket: false,
            is_forwarding_socket_readable: false,
            successor_socket: None,
            xdp_port: None,
            is_xdp_port_readable: false,
            router: Router::new(handshake_timeout),
            max_handshakes,
            deferred_attempts: DeferredAttempts::new(
                DEFERRED_PER_HANDSHAKE * worker_share,
                handshake_timeout,
            ),
            retry_pacer: RetryPacer::new(worker_share.div_ceil(BASE_RETRY_DIVISOR), Instant::now()),
            attempts: VecDeque::new(),
            clients: ClientTable::default(),
            exported_clients: Vec::new(),
            pause_recovery: PauseRecovery::default(),
            batch: None,
            packet_pool: PacketPool::default(),
            recent_packets: Vec::new(),
            send_buffer: Vec::new(),
            send_queue: SendQueue::default(),
            registry,
            resources,
        })
    }

    pub(crate) fn start_turn(&mut self, now: Instant) {
        if !self.clients.list_indexes().is_empty() && self.pause_recovery.record_turn(self.now, now)
        {
            // The poll that the pause interrupted may have reported nothing.
            Vec::from_iter(self.listeners.keys())
                .into_iter()
                .for_each(|key| self.handle_listener_event(key));
        }
        self.now = now;
    }

    pub(crate) fn handle_listener_event(&mut self, key: ListenerKey) {
        let Some((listener, socket_index)) = self.listeners.get(key) else { return };
        if !listener.upgrade().is_some_and(|it| it.is_attempt_socket(*socket_index)) {
            self.readable_listeners.push(key);
        } else if !self.readable_attempt_sockets.contains(&key) {
            self.readable_attempt_sockets.push_back(key);
        }
    }

    pub(crate) fn handle_forwarding_event(&mut self) {
        self.is_forwarding_socket_readable = true;
    }

    pub(crate) fn handle_xdp_event(&mut self) {
        self.is_xdp_port_readable = true;
    }

    pub(crate) fn take_messages(&self) -> Vec<Message> {
        self.resources.mailboxes.take_messages(self.worker_index)
    }

    pub(crate) fn handle_message(&mut self, message: Message, core: &mut Core) {
        match message {
            Message::Group { secret, roster } => {
                if self.roster.peers.is_empty() {
                    let QuicResources { config, tls_configs, .. } = &*self.resources;
                    self.settings = Settings::new(secret, self.worker_index, config, tls_configs);
                    self.settings.id_codec.process_index = self.resources.process_index;
                    self.endpoint = self.settings.create_endpoint();
                }
                let gateway_id = to_gateway_id(roster.own_incarnation);
                self.settings.id_codec.gateway_id.store(gateway_id, Ordering::Relaxed);
                self.roster = roster;
            }
            Message::Listen(listener, socket_index) => self.add_listener(listener, socket_index),
            Message::XdpPort(port) => self.set_xdp_port(port),
            Message::Attempt(attempt) => self.attempts.push_back(attempt),
            Message::Datagram(datagram) => self.handle_owned_datagram(&datagram),
            Message::Tunnel(tunnel) => self.import_tunnel(*tunnel, core),
        }
    }

    /// Applies an event of a connection, or of its stream `stream_index`.
    pub(crate) fn handle_tunnel_event(
        &mut self,
        key: QuicClientKey,
        stream_index: Option<usize>,
        event: &tunnel::Event,
        tunnel: &mut Tunnel,
    ) {
        self.clients.update_client(key.index as usize, |client| {
            if client.key == key {
                client.handle_tunnel_event(stream_index, event, tunnel, self.now);
            }
        });
    }

    pub(crate) fn handle_client_event(
        &mut self,
        key: QuicClientKey,
        event: ClientEvent,
        core: &mut Core,
    ) {
        self.clients.update_client(key.index as usize, |client| {
            if client.key == key {
                client.handle_client_event(event, core);
            }
        });
    }

    /// See [`Client::has_final_input`].
    pub(crate) fn has_final_input(&mut self, key: QuicClientKey) -> bool {
        self.clients.get_entry(key.index as usize).is_some_and(|it| it.client.has_final_input())
    }

    pub(crate) fn drop_attempts(&mut self) {
        self.attempts.clear();
    }

    pub(crate) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        if self.is_forwarding_socket_readable
            || self.has_unread_packets()
            || self.has_due_handshakes()
            || !self.exported_clients.is_empty()
        {
            Some(now)
        } else {
            let has_unsent_packets =
                self.xdp_port.as_ref().is_some_and(|it| it.has_unsent_packets());
            self.clients
                .get_deadline(now)
                .into_iter()
                .chain(self.pause_recovery.get_deadline())
                .chain((!self.deferred_attempts.is_empty()).then(|| now + DEFERRED_CHECK_INTERVAL))
                .chain(has_unsent_packets.then(|| now + XDP_SEND_RETRY_INTERVAL))
                .min()
        }
    }

    /// Sends the services' output, reads the sockets, and then runs the timers, which the
    /// acknowledgements just read may have cancelled.
    pub(crate) fn serve_clients(&mut self, core: &mut Core) {
        self.free_exported_clients();
        self.serve_blocked_clients(core);
        self.serve_due_clients(core);
        self.read_sockets(core);
        self.is_xdp_port_readable = self.is_xdp_port_readable && self.read_xdp_port(core);
        self.serve_due_clients(core);
        self.pause_recovery.record_read(self.has_unread_packets(), self.now);
        if self.pause_recovery.is_reading_backlog() {
            return;
        }
        let timer_count =
            if self.has_unread_packets() { MAX_TIMER_COUNT_WITH_BACKLOG } else { MAX_TIMER_COUNT };
        self.clients.expire_timers(self.now, timer_count);
        if !self.has_unread_packets() {
            self.ping_clients_after_pause();
        }
        self.serve_due_clients(core);
    }

    fn has_unread_packets(&self) -> bool {
        self.is_xdp_port_readable || !self.readable_listeners.is_empty()
    }

    fn ping_clients_after_pause(&mut self) {
        for index in self.pause_recovery.take_indexes(self.clients.list_indexes().end, self.now) {
            self.clients.update_client(index, |client| {
                if client.session.quic.rtt() > pause_recovery::MAX_ROUND_TRIP {
                    client.session.quic.path_changed(self.now);
                }
                client.session.quic.ping();
            });
        }
    }

    fn serve_due_clients(&mut self, core: &mut Core) {
        while let Some(index) = self.clients.pop_due() {
            self.serve_client(index, core);
        }
        self.release_packets();
        self.send_queued_packets();
    }

    fn send_queued_packets(&mut self) {
        self.flush_xdp_port();
        self.send_queue.send_packets(
            &self.clients,
            self.worker_index,
            &self.resources.recorder.metrics,
        );
    }

    /// Serves each tunnel's blocked clients in rotation. A tunnel may refuse one connection only,
    /// so one refusal does not end the tunnel's turn.
    fn serve_blocked_clients(&mut self, core: &mut Core) {
        for (tunnel, blocked_count) in self.clients.count_blocked_clients() {
            let mut refusal_count = 0;
            for _ in 0..blocked_count {
                let Some(index) = self.clients.pop_blocked(tunnel) else { continue };
                refusal_count += usize::from(!self.serve_client(index, core));
                if refusal_count == MAX_REFUSAL_COUNT {
                    break;
                }
            }
        }
    }

    /// Relays a client's input and queues its packets. Returns `false` if its tunnel blocks it.
    fn serve_client(&mut self, index: usize, core: &mut Core) -> bool {
        let handle = ConnectionHandle(index);
        let serve_entry = |entry: &mut Entry| {
            let client = &mut entry.client;
            entry.inherited_ids.take_if(|_| {
                entry.id_replacement_time.take_if(|time| *time <= self.now);
                entry.id_replacement_time.is_none()
                    && client.session.quic.replace_inherited_ids(self.now)
            });
            while let Some(event) = client.session.quic.poll_endpoint_events() {
                // The endpoint reuses the handle of a drained connection, so it learns of that last.
                if !event.is_drained()
                    && let Some(reply) = self.endpoint.handle_event(handle, event)
                {
                    client.session.quic.handle_event(reply);
                }
            }
            let blocking_tunnel = client.relay_input(&self.resources, core);
            let segment_limit = entry.listener.get_socket(self.worker_index).get_segment_limit();
            self.send_buffer.clear();
            while !self.pause_recovery.is_reading_backlog()
                && let Some(mut transmit) =
                    client.session.poll_transmit(self.now, segment_limit, &mut self.send_buffer)
            {
                let mut contents = &self.send_buffer[..];
                if let (Some(port), Some(offload)) = (&mut self.xdp_port, &mut entry.offload) {
                    let quic = &client.session.quic;
                    let queued_len =
                        offload.queue_packets(port, quic, &transmit, contents, self.now);
                    (contents, transmit.size) =
                        (&contents[queued_len..], transmit.size - queued_len);
                }
                let transmit = convert_transmit(&transmit);
                if transmit.size > 0 && !self.send_queue.try_push(index, &transmit, contents) {
                    let metrics = &self.resources.recorder.metrics;
                    entry.listener.send(self.worker_index, &transmit, contents, metrics);
                }
                self.send_buffer.clear();
            }
            (blocking_tunnel, client.is_done())
        };
        let Some((blocking_tunnel, is_done)) = self.clients.get_entry(index).map(serve_entry)
        else {
            return true;
        };
        if is_done {
            self.remove_client(index);
        } else if self.send_queue.is_full() {
            self.send_queued_packets();
        }
        self.clients.update_timer(index);
        if let Some(tunnel) = blocking_tunnel {
            self.clients.mark_blocked(index, tunnel);
        }
        blocking_tunnel.is_none()
    }

    /// Sends the packets that are queued, and removes a client from the table and the endpoint.
    fn remove_client(&mut self, index: usize) -> Option<Box<Entry>> {
        self.send_queued_packets();
        let entry = self.clients.remove(index)?;
        if let (Some(offload), Some(port)) = (&entry.offload, &self.xdp_port) {
            offload.remove_flow(port);
        }
        self.endpoint.handle_event(ConnectionHandle(index), EndpointEvent::drained());
        Some(entry)
    }

    /// Sends the endpoint's response, which is in `send_buffer`.
    fn send_transmit(&mut self, listener: &Listener, transmit: &Transmit) {
        listener.send(
            self.worker_index,
            &convert_transmit(transmit),
            &self.send_buffer,
            &self.resources.recorder.metrics,
        );
        self.send_buffer.clear();
    }
}
