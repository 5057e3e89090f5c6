//! Client TLS handshakes and routing by `Host` header, bounded in number, in duration and in their
//! share of each turn.

use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    time::{Duration, Instant},
};

use mio::{event::Event, net::TcpStream};
use slab::Slab;
use splice_io::Stream;

use super::{
    AcceptedSocket, Clients, NewClient,
    acceptor::Origin,
    hello::{MAX_HELLO_LEN, parse_hello},
    host_header::parse_host,
};
use crate::{
    close_log::{CloseReason, CloseRecord},
    directory::{Match, Preamble, Transport},
    shared::Shared,
    token::Source,
    worker::Context,
};

/// The longest DNS name.
const MAX_LOGGED_NAME_LEN: usize = 253;

/// The unfinished handshakes of one worker.
#[derive(Default)]
pub(crate) struct Handshakes {
    table: Slab<Handshake>,
    /// The deadline and index of every handshake, so oldest first.
    deadlines: BTreeSet<(Instant, usize)>,
    /// Those that can advance. Oldest first finishes started handshakes before it starts new ones.
    due: BTreeSet<(Instant, usize)>,
}

struct Handshake {
    /// `None` only during a step.
    phase: Option<Phase>,
    origin: Origin,
    deadline: Instant,
}

enum Phase {
    /// The preamble stays in the kernel until it is complete.
    Hello {
        socket: TcpStream,
        preamble: Preamble,
        is_closed: bool,
    },
    Tls {
        stream: Stream,
        found: Match,
    },
}

enum Step {
    Pending(Phase),
    Complete(Stream, Match),
    NoService(String),
}

impl Handshakes {
    pub(crate) fn add_socket(&mut self, accepted: AcceptedSocket, context: &Context) {
        let AcceptedSocket { mut socket, origin, preamble } = accepted;
        let shared = &context.shared;
        let limit = shared.config.limits.max_handshakes.div_ceil(shared.mailboxes.len());
        if let Some(&(_, oldest)) = self.deadlines.first().filter(|_| self.table.len() >= limit) {
            self.fail_handshake(oldest, CloseReason::HandshakeLimit, None, shared);
        }
        let index = self.table.vacant_key();
        let registration = Source::Handshake(index).register_socket(&context.registry, &mut socket);
        let deadline = Instant::now() + Duration::from_millis(shared.config.timeouts.handshake_ms);
        let phase = Some(Phase::Hello { socket, preamble, is_closed: false });
        self.table.insert(Handshake { phase, origin, deadline });
        self.deadlines.insert((deadline, index));
        shared.metrics.handshakes.inc();
        if let Err(error) = registration {
            self.fail_handshake(
                index,
                CloseReason::DescriptorLimit,
                Some(error.to_string()),
                shared,
            );
        }
    }

    pub(crate) fn handle_event(&mut self, index: usize, event: &Event) {
        let Some(handshake) = self.table.get_mut(index) else { return };
        match &mut handshake.phase {
            Some(Phase::Hello { is_closed, .. }) => *is_closed = event.is_read_closed(),
            Some(Phase::Tls { stream, .. }) => stream.handle_event(event),
            None => {}
        }
        self.due.insert((handshake.deadline, index));
    }

    pub(crate) fn has_due_handshakes(&self) -> bool {
        !self.due.is_empty()
    }

    pub(crate) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        self.deadlines
            .first()
            .map(|&(deadline, _)| if self.due.is_empty() { deadline } else { now })
    }

    /// Runs one handshake step, and more until `end`.
    pub(crate) fn advance_handshakes(
        &mut self,
        end: Instant,
        clients: &mut Clients,
        context: &mut Context,
    ) {
        while let Some((_, index)) = self.due.pop_first() {
            if let Some(client) = self.advance_handshake(index, context) {
                clients.add_client(client, context);
            }
            if Instant::now() >= end {
                break;
            }
        }
    }

    pub(crate) fn expire_handshakes(&mut self, context: &Context) {
        while let Some(&(deadline, index)) = self.deadlines.first()
            && deadline <= context.now
        {
            self.fail_handshake(index, CloseReason::HandshakeTimeout, None, &context.shared);
        }
    }

    fn advance_handshake(&mut self, index: usize, context: &Context) -> Option<NewClient> {
        let (handshake, shared) = (&mut self.table[index], &context.shared);
        let (reason, detail) = match run_step(handshake.phase.take()?, &handshake.origin, context) {
            Ok(Step::Pending(phase)) => {
                handshake.phase = Some(phase);
                return None;
            }
            Ok(Step::Complete(stream, found)) => {
                return Some(NewClient::new(
                    stream,
                    self.remove_handshake(index, shared),
                    found,
                    shared,
                ));
            }
            Ok(Step::NoService(detail)) => (CloseReason::NoService, detail),
            Err(error) => (CloseReason::HandshakeFailed, error.to_string()),
        };
        self.fail_handshake(index, reason, Some(detail), shared);
        None
    }

    fn fail_handshake(
        &mut self,
        index: usize,
        reason: CloseReason,
        detail: Option<String>,
        shared: &Shared,
    ) {
        let origin = self.remove_handshake(index, shared);
        shared
            .close_log
            .record(CloseRecord { detail, ..CloseRecord::new(reason, origin.client_address) });
    }

    fn remove_handshake(&mut self, index: usize, shared: &Shared) -> Origin {
        let handshake = self.table.remove(index);
        self.deadlines.remove(&(handshake.deadline, index));
        self.due.remove(&(handshake.deadline, index));
        shared.metrics.handshakes.dec();
        handshake.origin
    }
}

fn run_step(phase: Phase, origin: &Origin, context: &Context) -> io::Result<Step> {
    match phase {
        Phase::Hello { socket, preamble, is_closed } => {
            route_client(socket, preamble, is_closed, origin, context)
        }
        Phase::Tls { mut stream, found } => {
            if !stream.handshake()? {
                return Ok(Step::Pending(Phase::Tls { stream, found }));
            }
            context.registry.deregister(&mut stream)?;
            Ok(Step::Complete(stream, found))
        }
    }
}

fn route_client(
    mut socket: TcpStream,
    preamble: Preamble,
    is_closed: bool,
    origin: &Origin,
    context: &Context,
) -> io::Result<Step> {
    let mut buffer = [0; MAX_HELLO_LEN];
    let peeked_len = match socket.peek(&mut buffer) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
        result => result?,
    };
    let (input, shared) = (&buffer[..peeked_len], &context.shared);
    let address = origin.public_address;
    let refuse_client = |name: &str| Ok(Step::NoService(format!("{address} server_name={name}")));
    let missing_part = match preamble {
        Preamble::ClientHello => {
            if let Some(accepted) = parse_hello(input)? {
                let hello = accepted.client_hello();
                let (name, alpn) = (hello.server_name(), hello.alpn().into_iter().flatten());
                let alpn: Vec<_> = alpn.collect();
                let Some(found) =
                    shared.directory.find_service(Transport::Tls, address, name, &alpn)
                else {
                    return refuse_client(name.unwrap_or_default());
                };
                let config = shared.tls_configs.get_config(found.alpn.as_deref());
                let stream = Stream::accept_tls(socket, config)?;
                return run_step(Phase::Tls { stream, found }, origin, context);
            }
            "ClientHello"
        }
        Preamble::HttpHead => {
            if let Some(name) = parse_host(input)? {
                let Some(found) =
                    shared.directory.find_service(Transport::Tcp, address, Some(&name), &[])
                else {
                    return refuse_client(&name[..name.floor_char_boundary(MAX_LOGGED_NAME_LEN)]);
                };
                context.registry.deregister(&mut socket)?;
                return Ok(Step::Complete(Stream::plain(socket), found));
            }
            "HTTP request"
        }
    };
    if is_closed {
        return Err(io::Error::other(format!("the client closed before its {missing_part}")));
    }
    Ok(Step::Pending(Phase::Hello { socket, preamble, is_closed }))
}
