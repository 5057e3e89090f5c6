//! One event loop.

use std::{
    io::{self, ErrorKind},
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use mio::{Events, Poll, Registry, event::Event};
use splice_io::Pacer;
use splice_proto::{
    frame::{AbortReason, StreamKind},
    tunnel::{self, Tunnel},
};
use tokio::sync::oneshot;

use crate::{
    backend::{Backend, Frontend, LinkInput, Notice, ServiceKey},
    mailbox::Message,
    quic,
    shared::Shared,
    tcp::{Acceptor, Clients, Handshakes},
    token::Source,
};

const EVENT_CAPACITY: usize = 1024;
/// Handshakes get as much of a turn as traffic took, within these bounds.
const MIN_HANDSHAKE_SLICE: Duration = Duration::from_micros(200);
const MAX_HANDSHAKE_SLICE: Duration = Duration::from_millis(2);

/// The client leg that a tunnel stream belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Leg {
    Tcp(u32),
    Quic(quic::Leg),
}

/// What client legs need from their worker.
pub(crate) struct Context {
    /// The start of the current turn.
    pub(crate) now: Instant,
    pub(crate) worker_index: usize,
    pub(crate) registry: Registry,
    pub(crate) shared: Arc<Shared>,
    pub(crate) backend: Backend,
}

/// An event loop. Each turn reads the links, serves every client that has work, and writes each
/// link once, so batches grow with the load and an idle worker adds no delay.
pub(crate) struct Worker {
    poll: Poll,
    context: Context,
    link_input: LinkInput,
    acceptor: Acceptor,
    handshakes: Handshakes,
    legs: Legs,
    has_messages: bool,
    /// The pending reply to [`Message::FlushTunnels`].
    flush_reply: Option<oneshot::Sender<()>>,
}

/// The established client legs.
struct Legs {
    tcp: Clients,
    quic: quic::Frontend,
}

impl Worker {
    pub(crate) fn new(worker_index: usize, poll: Poll, shared: Arc<Shared>) -> io::Result<Self> {
        let backend = Backend::new(shared.clone(), poll.registry().try_clone()?);
        let registry = poll.registry().try_clone()?;
        let link_input = LinkInput::new();
        Ok(Self {
            poll,
            acceptor: Acceptor::default(),
            handshakes: Handshakes::default(),
            legs: Legs {
                tcp: Clients::new(link_input.as_bytes()),
                quic: quic::Frontend::new(worker_index, &registry, &shared)?,
            },
            link_input,
            has_messages: false,
            flush_reply: None,
            context: Context { now: Instant::now(), worker_index, registry, shared, backend },
        })
    }

    /// Runs until [`Message::Stop`].
    pub(crate) fn run_loop(mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(EVENT_CAPACITY);
        let batching_delay_us = self.context.shared.config.max_batching_delay_us;
        let mut pacer = Pacer::new(Duration::from_micros(batching_delay_us.into()));
        let mut is_running = true;
        while is_running {
            self.context.backend.statistics.busy_time += self.context.now.elapsed();
            let deadline = self.get_deadline();
            pacer.record_turn(self.context.now, events.iter().count());
            if mem::take(&mut self.context.backend.is_window_limited) {
                pacer.suspend(self.context.now);
            }
            if deadline.is_none_or(|deadline| deadline > self.context.now) {
                pacer.wait_for_next_turn(self.context.now);
            }
            let timeout = deadline.map(|time| time.saturating_duration_since(Instant::now()));
            match self.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => result?,
            }
            self.context.now = Instant::now();
            self.context.backend.start_turn(self.context.now, events.is_empty());
            self.legs.quic.start_turn(self.context.now);
            // Events only mark their owners, so no index is reused while events still name it.
            events.iter().for_each(|event| self.handle_event(event));
            if mem::take(&mut self.has_messages) {
                is_running = self.handle_messages();
            }
            self.relay_traffic();
            self.advance_handshakes();
            if let Some(reply) = self.flush_reply.take_if(|_| self.context.backend.is_flushed()) {
                // The receiver is gone after `timeouts.shutdown_ms`.
                let _ = reply.send(());
            }
        }
        Ok(())
    }

    fn get_deadline(&self) -> Option<Instant> {
        let now = self.context.now;
        let deadlines = [
            self.legs.tcp.get_deadline(now),
            self.legs.quic.get_deadline(now),
            self.context.backend.get_deadline(),
            self.acceptor.get_deadline(now),
            self.handshakes.get_deadline(now),
        ];
        deadlines.into_iter().flatten().min()
    }

    fn handle_event(&mut self, event: &Event) {
        match event.token().into() {
            Source::Client(index) => self.legs.tcp.handle_event(index, event),
            Source::Link(index) => self.context.backend.handle_event(index, event),
            Source::Listener(index) => self.acceptor.handle_event(index),
            Source::Handshake(index) => self.handshakes.handle_event(index, event),
            Source::QuicListener(index) => self.legs.quic.handle_listener_event(index),
            Source::QuicForwarding => self.legs.quic.handle_forwarding_event(),
            Source::Mailbox => self.has_messages = true,
        }
    }

    /// Returns false if the worker must stop after this turn.
    fn handle_messages(&mut self) -> bool {
        let context = &mut self.context;
        for message in context.shared.mailboxes[context.worker_index].take_messages() {
            match message {
                Message::MapUpdate(update) => {
                    let version = update.version;
                    context.backend.apply_update(update);
                    context.backend.dial_suspects(context.worker_index);
                    self.legs.handle_notices(context);
                    context.shared.confirm_version(context.worker_index, version);
                }
                Message::AddListener(listener) => self.acceptor.add_listener(listener, context),
                Message::RemoveListener(listener) => {
                    self.acceptor.remove_listener(&listener, context)
                }
                Message::Handshake(socket) => self.handshakes.add_socket(socket, context),
                Message::Client(client) => self.legs.tcp.add_client(client, context),
                Message::Quic(message) => self.legs.quic.handle_message(message, context),
                Message::FlushTunnels(reply) => self.flush_reply = Some(reply),
                Message::Stop => {
                    self.legs.quic.close_all(AbortReason::GatewayShutdown, context);
                    self.legs.tcp.close_all(AbortReason::GatewayShutdown, context);
                    return false;
                }
            }
        }
        true
    }

    fn relay_traffic(&mut self) {
        let Self { context, link_input, legs, .. } = self;
        context.backend.read_links(link_input, legs);
        legs.handle_notices(context);
        self.acceptor.accept_clients(&mut self.handshakes, &mut legs.tcp, context);
        legs.tcp.serve_clients(link_input.as_bytes(), context);
        legs.quic.serve_clients(context);
        context.backend.write_links(legs);
        legs.handle_notices(context);
    }

    /// Handshakes cost far more than a message, so they run last and in a time slice.
    fn advance_handshakes(&mut self) {
        if self.context.backend.has_due_handshakes()
            || self.handshakes.has_due_handshakes()
            || self.legs.quic.has_due_handshakes()
        {
            let now = Instant::now();
            let end =
                now + (now - self.context.now).clamp(MIN_HANDSHAKE_SLICE, MAX_HANDSHAKE_SLICE);
            self.context.backend.advance_handshakes(end);
            self.handshakes.advance_handshakes(end, &mut self.legs.tcp, &mut self.context);
            self.legs.quic.advance_handshakes(end, &mut self.context);
        }
        self.handshakes.expire_handshakes(&self.context);
    }
}

impl Legs {
    fn handle_notices(&mut self, context: &mut Context) {
        while let Some(notice) = context.backend.poll_notice() {
            match notice {
                Notice::Ready(service) => self.tcp.open_waiting_clients(service, context),
                Notice::Reset { reason, legs } => {
                    for leg in legs {
                        match leg {
                            Leg::Tcp(index) => self.tcp.abort_client(index, reason),
                            Leg::Quic(leg) => self.quic.abort_client(leg, reason),
                        }
                    }
                }
            }
        }
    }
}

impl Frontend for Legs {
    #[inline]
    fn handle_tunnel_event(
        &mut self,
        _: ServiceKey,
        event: tunnel::Event,
        tunnel: &mut Tunnel<Leg>,
    ) {
        use tunnel::Event::*;
        match event {
            Opened { kind: StreamKind::Substream { connection, .. }, .. }
                if let Some(&Leg::Quic(leg)) = tunnel.context(connection)
                    && leg.is_connection() =>
            {
                self.quic.handle_tunnel_event(leg, &event, tunnel)
            }
            Opened { stream, .. } => drop(tunnel.remove_stream(stream, AbortReason::LinkProtocol)),
            Data { stream, .. }
            | Datagram { connection: stream, .. }
            | Finished { stream }
            | Reset { stream, .. }
            | Stopped { stream, .. }
            | Aborted { stream, .. }
            | Writable { stream } => match tunnel.context(stream) {
                Some(&Leg::Tcp(index)) => self.tcp.handle_tunnel_event(index, event),
                Some(&Leg::Quic(leg)) => self.quic.handle_tunnel_event(leg, &event, tunnel),
                None => {}
            },
        }
    }
}
