//! One event loop, which connects the core to its drivers.

use std::{
    io, mem,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use mio::event::Event;
use splice_gateway_core::{Action, MapUpdate};
use splice_io::{Pacer, Poller, Ring};
use splice_proto::{frame::AbortReason, tunnel};
use tokio::sync::oneshot;

use crate::{
    applied_versions::AppliedVersions,
    evacuation,
    leg::{Core, Leg, Tunnel},
    links::{INPUT_BUFFER_LEN, LinkDriver},
    mailbox::Mailboxes,
    pinning::Pinning,
    quic::QuicDriver,
    recorder::Recorder,
    tcp::{Staging, TcpDriver},
    token::Source,
    udp::{self, UdpDriver},
    upgrade::ExportRequest,
};

/// Handshakes get as much of a turn as traffic took, within these bounds.
const MIN_HANDSHAKE_SLICE: Duration = Duration::from_millis(1);
const MAX_HANDSHAKE_SLICE: Duration = Duration::from_millis(2);
const MIN_PUBLISH_INTERVAL: Duration = Duration::from_millis(250);

/// Work for a worker from the control thread.
pub(crate) enum Message {
    MapUpdate(Arc<MapUpdate>),
    /// Serve this socket of a `udp://` listener until it closes.
    UdpListener(Weak<udp::Listener>),
    /// Reply once the instances have acknowledged everything in this worker's tunnels.
    FlushTunnels(oneshot::Sender<()>),
    /// Reply once no HTTP connection waits for another request.
    CloseIdleConnections(oneshot::Sender<()>),
    /// Reset each client unless it has closed behind unrelayed input. Reply at once if the instances
    /// have all input, or else drop the sender.
    FinishInput(oneshot::Sender<()>),
    /// Reply at once, unless an exit would lose client input. Then log that, and drop the sender.
    ConfirmDelivery(oneshot::Sender<()>),
    /// Reply once no link is shared. An upgrade can export only such links.
    SeparateLinks(oneshot::Sender<()>),
    ResumeLinkSharing,
    /// Freeze after this turn, and send the tunnels to a successor.
    Export(ExportRequest),
    /// Run this after the turn.
    EvacuationTask(evacuation::Task),
    /// Reset every connection and end the thread.
    Stop,
}

/// The messages that take effect at the end of a turn.
#[derive(Default)]
struct Requests {
    flush_reply: Option<oneshot::Sender<()>>,
    separation_reply: Option<oneshot::Sender<()>>,
    export: Option<ExportRequest>,
    evacuation_tasks: Vec<evacuation::Task>,
}

/// An event loop. Each turn reads the links, serves every client that has work, and writes each
/// link once, so batches grow with the load and an idle worker adds no delay.
pub(crate) struct Worker {
    pub(crate) index: usize,
    pub(crate) core: Core,
    /// `None` if the worker uses only epoll.
    pub(crate) ring: Option<Ring>,
    pub(crate) links: LinkDriver,
    pub(crate) tcp: TcpDriver,
    pub(crate) quic: QuicDriver,
    pub(crate) udp: UdpDriver,
    pub(crate) mailboxes: Arc<Mailboxes<Message>>,
    pub(crate) applied_versions: Arc<AppliedVersions>,
    pub(crate) recorder: Arc<Recorder>,
}

impl Worker {
    /// Runs until [`Message::Stop`].
    pub(crate) fn run_loop(
        mut self,
        mut poller: Poller,
        mut pacer: Pacer,
        mut pinning: Option<Pinning>,
    ) -> io::Result<()> {
        let (mut link_input, mut staging) = (vec![0; INPUT_BUFFER_LEN], Staging::default());
        let (mut busy_time, mut publish_time) = (Duration::ZERO, self.core.now());
        let (mut requests, mut published_socket_count) = (Requests::default(), 0);
        // Inherited tunnels need the map before their first input.
        let mut is_running = self.handle_messages(&mut requests);
        while is_running {
            self.wait_for_events(&mut poller, &mut pacer)?;
            let (previous_turn_start, now) = (self.core.now(), Instant::now());
            self.core.start_turn(now);
            self.quic.start_turn(now);
            for &token in poller.readable_tokens() {
                match token.into() {
                    Source::Client(key) => self.tcp.clients.handle_ring_input(key),
                    Source::Link(key) => self.links.handle_ring_input(key),
                    source => unreachable!("{source:?} is never attached to the ring"),
                }
            }
            for event in poller.events() {
                is_running &= self.handle_event(event, &mut requests);
            }
            staging = self.relay_traffic(&mut link_input, staging);
            self.ring.iter().for_each(Ring::submit_writes);
            self.advance_handshakes();
            let replies = [
                requests.flush_reply.take_if(|_| self.core.poll_flush()),
                requests.separation_reply.take_if(|_| !self.core.is_separating_links()),
            ];
            for reply in replies.into_iter().flatten() {
                // The receiver is gone after its timeout.
                let _ = reply.send(());
            }
            let turn_duration = now.elapsed();
            busy_time += turn_duration;
            // A thread that waits for a CPU has a full core, however little of it is its own.
            let load = if pacer.is_contended() { now - previous_turn_start } else { turn_duration };
            pacer.request_interval(self.core.record_busy_time(load));
            if now >= publish_time {
                publish_time = now + MIN_PUBLISH_INTERVAL;
                pinning.iter_mut().for_each(|it| it.update_affinity(pacer.has_free_cpu(), now));
                let metrics = &self.recorder.metrics;
                metrics.worker_busy_seconds.inc_by(mem::take(&mut busy_time).as_secs_f64());
                self.links.publish_statistics(metrics);
                self.udp.publish_statistics(metrics);
                let socket_count = self.ring.as_ref().map_or(0, Ring::count_active_sockets) as i64;
                metrics.io_uring_sockets.inc_by(socket_count - published_socket_count);
                published_socket_count = socket_count;
            }
            requests.evacuation_tasks.drain(..).for_each(|task| task(&mut self));
            if let Some(request) = requests.export.take() {
                self.ring.iter().for_each(Ring::quiesce_sockets);
                self.run_export(request);
            }
        }
        Ok(())
    }

    fn wait_for_events(&mut self, poller: &mut Poller, pacer: &mut Pacer) -> io::Result<()> {
        let now = self.core.now();
        let link_deadline = self.links.has_work().then_some(now);
        let deadlines = [
            link_deadline,
            self.tcp.get_deadline(now),
            self.quic.get_deadline(now),
            self.udp.get_deadline(now),
        ];
        let deadline = deadlines.into_iter().flatten().fold(self.core.get_deadline(), Ord::min);
        pacer.record_turn(now, poller.count_events());
        if self.core.take_window_limited() {
            pacer.suspend(now);
        }
        if deadline > now {
            pacer.wait_for_next_turn(now);
        }
        poller.wait_for_events(deadline.saturating_duration_since(Instant::now()))
    }

    /// Returns false if the worker must stop after this turn.
    #[inline]
    fn handle_event(&mut self, event: &Event, requests: &mut Requests) -> bool {
        match event.token().into() {
            Source::Client(key) => self.tcp.clients.handle_event(key, event),
            Source::Link(key) => self.links.handle_event(key, event),
            Source::Listener(key) => self.tcp.acceptor.handle_event(key),
            Source::Handshake(key) => self.tcp.handshakes.handle_event(key, event, self.core.now()),
            Source::QuicListener(key) => self.quic.handle_listener_event(key),
            Source::UdpListener(key) => self.udp.handle_event(key),
            Source::QuicForwarding => self.quic.handle_forwarding_event(),
            Source::QuicXdp => self.quic.handle_xdp_event(),
            Source::Mailbox => return self.handle_messages(requests),
        }
        true
    }

    fn handle_messages(&mut self, requests: &mut Requests) -> bool {
        // These are taken first and handled last, so they follow the map updates sent before them.
        let (tcp_messages, quic_messages) = (self.tcp.take_messages(), self.quic.take_messages());
        for message in self.mailboxes.take_messages(self.index) {
            match message {
                Message::MapUpdate(update) => {
                    let version = update.version;
                    self.core.handle_map_update(update.clone());
                    self.run_actions();
                    self.udp.flows.handle_map_update(&update, &mut self.core);
                    self.applied_versions.confirm_version(self.index, version);
                }
                Message::UdpListener(listener) => self.udp.add_listener(listener),
                Message::FlushTunnels(reply) => requests.flush_reply = Some(reply),
                Message::CloseIdleConnections(reply) => {
                    self.tcp.handshakes.close_idle_connections(self.core.now());
                    let _ = reply.send(());
                }
                Message::FinishInput(reply) => {
                    if self.finish_input() {
                        let _ = reply.send(());
                    }
                }
                Message::ConfirmDelivery(reply) => {
                    let services = self.core.list_undelivered_services();
                    for service in services.iter().map(|service| &service.name) {
                        tracing::error!(
                            service,
                            "the instance has not acknowledged all client input"
                        );
                    }
                    if services.is_empty() {
                        let _ = reply.send(());
                    }
                }
                Message::SeparateLinks(reply) => {
                    self.core.separate_links();
                    requests.separation_reply = Some(reply);
                }
                Message::ResumeLinkSharing => self.core.resume_link_sharing(),
                Message::Export(request) => requests.export = Some(request),
                Message::EvacuationTask(task) => requests.evacuation_tasks.push(task),
                Message::Stop => {
                    self.quic.drop_attempts();
                    self.core.fail_all_clients(AbortReason::GatewayShutdown);
                    return false;
                }
            }
        }
        tcp_messages
            .into_iter()
            .for_each(|message| self.tcp.handle_message(message, &mut self.core));
        quic_messages
            .into_iter()
            .for_each(|message| self.quic.handle_message(message, &mut self.core));
        true
    }

    /// See [`Message::FinishInput`]. Returns whether the instances have all input.
    fn finish_input(&mut self) -> bool {
        self.quic.drop_attempts();
        // No reset can tell a client that has closed that its input is lost.
        let has_final_input = |leg| match leg {
            Leg::Tcp(key) => self.tcp.clients.has_final_input(key),
            Leg::QuicConnection(key) => self.quic.has_final_input(key),
            Leg::QuicStream(..) | Leg::Udp(_) => false,
        };
        let has_clients =
            self.core.fail_clients_except(AbortReason::GatewayShutdown, has_final_input);
        self.run_actions();
        !self.core.poll_pending_input() && !has_clients
    }

    /// Returns `staging` empty, for the next turn.
    fn relay_traffic<'a>(
        &mut self,
        link_input: &'a mut [u8],
        mut staging: Staging<'a>,
    ) -> Staging<'static> {
        let handle_event =
            create_event_handler(&mut self.tcp, &mut self.quic, &mut self.udp, &mut staging);
        self.links.read_links(link_input, &mut self.core, handle_event);
        self.run_actions();
        self.tcp.serve_clients(&mut staging, &mut self.core);
        self.quic.serve_clients(&mut self.core);
        self.udp.serve_clients(&mut self.core);
        let handle_event =
            create_event_handler(&mut self.tcp, &mut self.quic, &mut self.udp, &mut staging);
        self.core.end_turn(handle_event, |key, output| self.links.write_link(key, output));
        self.run_actions();
        staging.into_empty()
    }

    /// A new connection costs far more than a message, so those come last and in a time slice. Each
    /// kind of step runs at least once.
    fn advance_handshakes(&mut self) {
        let Self { core, links, tcp, quic, .. } = self;
        if links.has_due_handshakes()
            || tcp.has_due_handshakes(core.now())
            || quic.has_due_handshakes()
        {
            let now = Instant::now();
            let end_time = now + (now - core.now()).clamp(MIN_HANDSHAKE_SLICE, MAX_HANDSHAKE_SLICE);
            while links.advance_handshake(core) && Instant::now() < end_time {}
            while (tcp.advance_handshake(core) | quic.advance_handshake(core))
                && Instant::now() < end_time
            {}
            self.run_actions();
        }
        self.tcp.handshakes.expire_handshakes(self.core.now());
    }

    pub(crate) fn run_actions(&mut self) {
        let Self { core, links, tcp, quic, udp, recorder, .. } = self;
        while let Some(action) = core.poll_action() {
            match action {
                Action::DialLink(key, placement) => links.queue_dial(key, placement),
                Action::CloseLink(key) => links.close_link(key),
                Action::Client(Leg::Tcp(key), event) => {
                    tcp.clients.handle_client_event(key, event, core)
                }
                Action::Client(Leg::QuicConnection(key), event) => {
                    quic.handle_client_event(key, event, core)
                }
                Action::Client(Leg::Udp(key), event) => {
                    udp.flows.handle_client_event(key, event, core)
                }
                Action::Client(Leg::QuicStream(..), _) => {}
                Action::Record(observation) => recorder.record_observation(observation),
            }
        }
    }
}

/// Returns a function that passes each tunnel event to the driver of its leg.
#[inline]
fn create_event_handler<'a>(
    tcp: &mut TcpDriver,
    quic: &mut QuicDriver,
    udp: &mut UdpDriver,
    staging: &mut Staging<'a>,
) -> impl FnMut(Leg, tunnel::Event<'a>, &mut Tunnel) {
    |leg, event, tunnel| match leg {
        Leg::Tcp(key) => tcp.clients.handle_tunnel_event(key, event, staging),
        Leg::Udp(key) => udp.handle_tunnel_event(key, &event),
        Leg::QuicConnection(key) => quic.handle_tunnel_event(key, None, &event, tunnel),
        Leg::QuicStream(key, index) => {
            quic.handle_tunnel_event(key, Some(index as usize), &event, tunnel)
        }
    }
}
