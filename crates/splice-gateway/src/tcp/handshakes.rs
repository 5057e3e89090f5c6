//! The connections that have no service yet: TLS handshakes and HTTP request heads, bounded in
//! number, in duration and in their share of each turn, and HTTP connections between two requests.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use mio::event::Event;
use slab::Slab;
use socket2::SockRef;

use super::{
    AcceptedSocket, Clients, NewClient,
    acceptor::Origin,
    handshake_steps::{Phase, Step},
};
use crate::{
    close_log::{CloseReason, CloseRecord},
    shared::Shared,
    token::Source,
    worker::Context,
};

/// How long an HTTP connection may wait for its next request. It exceeds the 60 s of nginx's
/// upstream pool, so that the proxy closes first and no request meets a closing connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);

/// The unfinished handshakes of one worker.
#[derive(Default)]
pub(crate) struct Handshakes {
    table: Slab<Handshake>,
    /// The deadline and index of every handshake, so oldest first.
    deadlines: BTreeSet<(Instant, usize)>,
    /// The same for the idle connections, which are not counted or limited as handshakes.
    idle_deadlines: BTreeSet<(Instant, usize)>,
    /// Those that can advance. Oldest first finishes started handshakes before it starts new ones.
    /// Keyed by `Handshake::queue_time`.
    due: BTreeSet<(Instant, usize)>,
}

struct Handshake {
    /// `None` only during a step.
    phase: Option<Phase>,
    origin: Origin,
    deadline: Instant,
    /// Its start, or its last step that left input unread: a flood goes behind the other clients.
    queue_time: Instant,
    is_idle: bool,
    /// Its close is already logged.
    is_rejected: bool,
}

impl Handshakes {
    pub(crate) fn add_socket(&mut self, accepted: AcceptedSocket, context: &Context) {
        let AcceptedSocket { mut phase, origin } = accepted;
        let (index, is_idle) = (self.table.vacant_key(), phase.is_idle());
        let registration =
            Source::Handshake(index).register_socket(&context.registry, phase.get_source());
        let (deadline, queue_time) = (context.now, context.now);
        self.table.insert(Handshake {
            phase: None,
            origin,
            deadline,
            queue_time,
            is_idle,
            is_rejected: false,
        });
        self.start_timer(index, &context.shared);
        self.store_phase(index, *phase, &context.shared);
        if let Err(error) = registration {
            let detail = Some(error.to_string());
            self.fail_handshake(index, CloseReason::DescriptorLimit, detail, &context.shared);
        }
    }

    pub(crate) fn handle_event(&mut self, index: usize, event: &Event) {
        if let Some(Handshake { phase: Some(phase), queue_time, .. }) = self.table.get_mut(index) {
            phase.handle_event(event);
            self.due.insert((*queue_time, index));
        }
    }

    pub(crate) fn has_due_handshakes(&self) -> bool {
        !self.due.is_empty()
    }

    pub(crate) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let (deadline, _) = self.get_next_timer()?;
        Some(if self.due.is_empty() { deadline } else { now })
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
        while let Some((deadline, index)) = self.get_next_timer()
            && deadline <= context.now
        {
            self.fail_handshake(index, CloseReason::HandshakeTimeout, None, &context.shared);
        }
    }

    fn get_next_timer(&self) -> Option<(Instant, usize)> {
        self.deadlines.first().into_iter().chain(self.idle_deadlines.first()).min().copied()
    }

    fn advance_handshake(&mut self, index: usize, context: &Context) -> Option<NewClient> {
        let (handshake, shared) = (&mut self.table[index], &context.shared);
        let step = handshake.phase.take()?.run_step(handshake.origin.public_address, shared);
        let step = step.and_then(|mut step| {
            if let Step::Complete(stream, ..) = &mut step {
                context.registry.deregister(stream)?;
                if handshake.origin.is_reused {
                    SockRef::from(stream.socket()).set_linger(Some(Duration::ZERO))?;
                }
            }
            Ok(step)
        });
        match step {
            Ok(Step::Pending(phase)) => self.store_phase(index, phase, shared),
            Ok(Step::Complete(stream, destination, found)) => {
                let origin = self.remove_handshake(index, shared).origin;
                return Some(NewClient::new(stream, origin, destination, found, shared));
            }
            Ok(Step::Rejected(stream, reason, detail)) => {
                handshake.is_rejected = true;
                let record = CloseRecord::new(reason, handshake.origin.client_address);
                shared.close_log.record(record.with_detail(detail));
                self.store_phase(index, Phase::Rejected(stream), shared);
            }
            Ok(Step::NoService(detail)) => {
                self.fail_handshake(index, CloseReason::NoService, Some(detail), shared);
            }
            Err(error) => {
                let detail = Some(error.to_string());
                self.fail_handshake(index, CloseReason::HandshakeFailed, detail, shared);
            }
        }
        None
    }

    fn store_phase(&mut self, index: usize, phase: Phase, shared: &Shared) {
        if self.table[index].is_idle && !phase.is_idle() {
            self.stop_timer(index, shared);
            self.table[index].is_idle = false;
            self.start_timer(index, shared);
        }
        let handshake = &mut self.table[index];
        if phase.has_input() {
            handshake.queue_time = Instant::now();
            self.due.insert((handshake.queue_time, index));
        }
        handshake.phase = Some(phase);
    }

    fn start_timer(&mut self, index: usize, shared: &Shared) {
        let (deadlines, timeout) = if self.table[index].is_idle {
            (&mut self.idle_deadlines, IDLE_TIMEOUT)
        } else {
            let limit = shared.config.limits.max_handshakes.div_ceil(shared.mailboxes.len());
            if let Some(&(_, oldest)) = self.deadlines.first()
                && self.deadlines.len() >= limit
            {
                self.fail_handshake(oldest, CloseReason::HandshakeLimit, None, shared);
            }
            shared.metrics.handshakes.inc();
            (&mut self.deadlines, Duration::from_millis(shared.config.timeouts.handshake_ms))
        };
        self.table[index].deadline = Instant::now() + timeout;
        deadlines.insert((self.table[index].deadline, index));
    }

    fn stop_timer(&mut self, index: usize, shared: &Shared) {
        let key = (self.table[index].deadline, index);
        self.idle_deadlines.remove(&key);
        if self.deadlines.remove(&key) {
            shared.metrics.handshakes.dec();
        }
    }

    fn fail_handshake(
        &mut self,
        index: usize,
        reason: CloseReason,
        detail: Option<String>,
        shared: &Shared,
    ) {
        let handshake = self.remove_handshake(index, shared);
        if !handshake.is_idle && !handshake.is_rejected {
            let record = CloseRecord::new(reason, handshake.origin.client_address);
            shared.close_log.record(CloseRecord { detail, ..record });
        } else if let Some(Phase::Request(mut connection)) = handshake.phase {
            // It fails only if the client has already gone.
            let _ = connection.stream.finish();
        }
    }

    fn remove_handshake(&mut self, index: usize, shared: &Shared) -> Handshake {
        self.stop_timer(index, shared);
        self.due.remove(&(self.table[index].queue_time, index));
        self.table.remove(index)
    }
}
