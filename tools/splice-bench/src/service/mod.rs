//! The test service, written on the public SDK alone. This module handles its life cycle; the
//! [`Server`] handles its clients.

mod host;
mod members;
mod plain;
mod rooms;
mod server;
mod sockets;
mod state;
mod websocket;

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    task::Poll,
    time::{Duration, Instant},
};

pub use host::Host;
pub use plain::run_plain_server;
pub use server::Server;
pub use sockets::{SocketServer, StreamHandler};
use splice_sdk::{
    Activation, CloseReason, ConnectionId, Context, Message, Options, Result, Runtime, Service,
    StreamId,
};

use crate::{
    session::{Script, Violation},
    telemetry::{
        CoordinatorLink, Counter, FaultRecord, ResetCause,
        wire::{Directive, PeerMessage, Role},
    },
    time::{Interval, MILLISECOND, Micros, NEVER},
    workload::{FaultKind, HandoverPhase},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Below the freeze timeout, so that waiting for the driver aborts no move.
const RESUME_TIMEOUT: Duration = Duration::from_millis(500);
/// How often state is rewritten and directives are read.
const MAINTENANCE_INTERVAL: Micros = 20 * MILLISECOND;
pub const SUBMIT_INTERVAL: Micros = 250 * MILLISECOND;
/// The only SDK timer. The server multiplexes its own onto it.
const TIMER_KEY: u64 = 0;

/// Runs service `index` of the coordinator's plan until it moves away or is stopped.
pub fn run_service(coordinator: SocketAddr, index: u16) -> anyhow::Result<()> {
    splice_node::init_logging(splice_node::LogFormat::Text);
    let (link, mut server) = register_server(coordinator, index)?;
    let options = Options {
        backlog_limit_bytes: server.script.profile.send_queue_bytes,
        ..Options::default()
    };
    let result = Runtime::new(options)?.run(TestService::new(&link, &mut server));
    link.close(&mut server.environment.recorder)?;
    Ok(result?)
}

/// Registers this process with the coordinator, and creates an empty server for service `index`.
pub fn register_server(
    coordinator: SocketAddr,
    index: u16,
) -> anyhow::Result<(CoordinatorLink, Server)> {
    let role = Role::Service { service: index, pid: std::process::id() };
    let link = CoordinatorLink::connect(coordinator, role, CONNECT_TIMEOUT)?;
    let group = &link.spec.size.groups[link.plan.services[usize::from(index)].group];
    let script = Script::new(&link.spec, group);
    Ok((link, Server::new(index, script)))
}

/// Keeps the ids of the `service_read_stop` faults that are in force for `service`.
fn update_read_stops(fault_ids: &mut BTreeSet<usize>, fault: &FaultRecord, service: u16) {
    if fault.interval.end < NEVER {
        fault_ids.remove(&fault.id);
    } else if fault.scope.kind == FaultKind::ServiceReadStop && fault.affects_service(service) {
        fault_ids.insert(fault.id);
    }
}

struct TestService<'a> {
    link: &'a CoordinatorLink,
    server: &'a mut Server,
    /// From activation to the final export. Input at any other time is misdelivered.
    is_holder: bool,
    /// From activation to the latest input.
    tenure: Interval,
    /// The latest final export and import.
    pause: Interval,
    watched_phases: Vec<HandoverPhase>,
    read_stop_fault_ids: BTreeSet<usize>,
    timer_deadline: Micros,
    next_maintenance: Micros,
    next_submission: Micros,
}

impl<'a> TestService<'a> {
    fn new(link: &'a CoordinatorLink, server: &'a mut Server) -> Self {
        Self {
            link,
            server,
            is_holder: false,
            tenure: Interval { start: 0, end: 0 },
            pause: Interval { start: NEVER, end: NEVER },
            watched_phases: Vec::new(),
            read_stop_fault_ids: BTreeSet::new(),
            timer_deadline: NEVER,
            next_maintenance: 0,
            next_submission: 0,
        }
    }

    /// Returns the server, with its time brought up to date.
    fn enter_server(&mut self) -> &mut Server {
        self.server.environment.now = self.link.get_time();
        self.server
    }

    /// Like [`Self::enter_server`], for client `data`.
    fn enter_server_with_input(&mut self, data: &[u8]) -> &mut Server {
        self.tenure.end = self.enter_server().environment.now;
        if self.is_holder {
            self.server.environment.recorder.events.tenure = Some(self.tenure);
        } else {
            let (byte_count, service) = (data.len(), self.server.index);
            self.server.record_violation(Violation::Misdelivered { byte_count, service }, None);
        }
        self.server
    }

    fn handle_directive(&mut self, directive: Directive) {
        match directive {
            Directive::Watch(phases) => self.watched_phases = phases,
            Directive::Fault(fault) => {
                update_read_stops(&mut self.read_stop_fault_ids, &fault, self.server.index);
            }
            _ => {}
        }
    }

    fn read_directives(&mut self) {
        // The coordinator closes the connection at the end of the run, before the service stops.
        while let Ok(Some(directive)) = self.link.poll_directive() {
            self.handle_directive(directive);
        }
    }

    /// If the driver watches `phase`, blocks until it has injected its fault.
    fn announce_phase(&mut self, phase: HandoverPhase) {
        self.read_directives();
        if !self.watched_phases.contains(&phase)
            || self.link.send_message(&PeerMessage::Handover(phase)).is_err()
        {
            return;
        }
        let deadline = Instant::now() + RESUME_TIMEOUT;
        loop {
            match self.link.wait_for_directive(deadline) {
                None | Some(Directive::Resume) => return,
                Some(directive) => self.handle_directive(directive),
            }
        }
    }

    fn record_pause(&mut self) {
        let pause = std::mem::replace(&mut self.pause, Interval { start: NEVER, end: NEVER });
        if pause.start < NEVER {
            self.server.environment.recorder.events.pauses.push(pause);
        }
    }

    fn run_maintenance(&mut self, context: &mut Context, now: Micros) {
        self.next_maintenance = now + MAINTENANCE_INTERVAL;
        self.read_directives();
        self.server.set_read_stop(context, !self.read_stop_fault_ids.is_empty());
        self.server.rewrite_state(context);
        // A crash would lose the only record that the client's reset was planned.
        let resets = &self.server.environment.recorder.events.resets;
        let has_planned_reset = resets.iter().any(|reset| reset.cause == ResetCause::Planned);
        if now >= self.next_submission || has_planned_reset {
            self.link.submit_observations(&mut self.server.environment.recorder);
            if self.next_submission == 0 || has_planned_reset {
                // The coordinator needs to know the holder and the pause at once.
                self.link.request_report();
            }
            self.next_submission = now + SUBMIT_INTERVAL;
        }
    }
}

impl Service for TestService<'_> {
    fn handle_start(&mut self, context: &mut Context) -> Result {
        Ok(self.link.send_message(&PeerMessage::Host(context.instance().host.clone()))?)
    }

    fn handle_activate(&mut self, _context: &mut Context, activation: Activation) {
        let now = self.enter_server().environment.now;
        self.is_holder = true;
        self.tenure = Interval { start: now, end: now };
        self.next_maintenance = now + MAINTENANCE_INTERVAL;
        self.record_pause();
        let member_count = self.server.get_member_count() as u64;
        let recorder = &mut self.server.environment.recorder;
        recorder.events.tenure = Some(self.tenure);
        match activation {
            Activation::Fresh => self.server.allocate_base_state(),
            Activation::Moved => {
                recorder.counters[Counter::StateTransfers] += 1;
                recorder.counters[Counter::ConnectionHandovers] += member_count;
            }
        }
    }

    fn handle_data(&mut self, context: &mut Context, stream: StreamId, data: &[u8]) {
        self.enter_server_with_input(data).handle_data(context, stream, data);
    }

    fn handle_message(&mut self, context: &mut Context, stream: StreamId, message: Message<'_>) {
        self.handle_data(context, stream, message.as_bytes());
    }

    fn handle_datagram(&mut self, context: &mut Context, connection: ConnectionId, data: &[u8]) {
        self.enter_server_with_input(data).handle_datagram(context, connection, data);
    }

    fn handle_open(&mut self, context: &mut Context, stream: StreamId) {
        self.server.handle_open(context, stream);
    }

    fn handle_finish(&mut self, context: &mut Context, stream: StreamId) {
        self.enter_server().handle_finish(context, stream);
    }

    fn handle_close(&mut self, context: &mut Context, stream: StreamId, reason: CloseReason) {
        self.enter_server().handle_close(context, stream, reason);
    }

    fn handle_connection_close(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        reason: CloseReason,
    ) {
        self.enter_server().handle_connection_close(context, connection, reason);
    }

    fn handle_timer(&mut self, context: &mut Context, _key: u64) {
        self.timer_deadline = NEVER;
        self.enter_server().handle_timers(context);
    }

    fn handle_turn_end(&mut self, context: &mut Context) {
        if !context.is_active() {
            return;
        }
        if self.server.environment.now >= self.next_maintenance {
            self.run_maintenance(context, self.server.environment.now);
        }
        self.server.report_changes(context);
        // Maintenance shares the turn of other work, and wakes only a service that has none.
        let deadline = self.server.get_deadline().min(self.next_maintenance + MAINTENANCE_INTERVAL);
        if deadline < self.timer_deadline {
            self.timer_deadline = deadline;
            let delay = Duration::from_micros(deadline.saturating_sub(self.link.get_time()));
            context.set_timer(TIMER_KEY, delay);
        }
    }

    /// The final export starts here, before the last dirty pages.
    fn poll_freeze(&mut self, context: &mut Context) -> Poll<Result> {
        self.server.report_changes(context);
        self.pause.start = self.link.get_time();
        self.announce_phase(HandoverPhase::Export);
        self.is_holder = false;
        Poll::Ready(Ok(()))
    }

    fn poll_checkpoint(&mut self, context: &mut Context) -> Poll<Result> {
        self.server.report_changes(context);
        Poll::Ready(Ok(()))
    }

    fn snapshot(&mut self) -> Result<Vec<u8>> {
        self.server.encode_snapshot(self.pause.start)
    }

    fn handle_abort(&mut self, _context: &mut Context) {
        self.is_holder = true;
        self.pause.end = self.link.get_time();
        self.record_pause();
        self.next_submission = 0;
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result {
        self.announce_phase(HandoverPhase::Import);
        let start = self.server.restore_snapshot(snapshot)?;
        self.pause = Interval { start, end: self.link.get_time() };
        Ok(())
    }

    fn list_parts(&self) -> Vec<u64> {
        self.server.list_parts()
    }

    fn snapshot_part(&mut self, key: u64, output: &mut Vec<u8>) -> Result<bool> {
        self.server.encode_part(key, output)
    }

    fn restore_part(&mut self, key: u64, part: Option<&[u8]>) -> Result {
        self.server.restore_part(key, part)
    }
}
