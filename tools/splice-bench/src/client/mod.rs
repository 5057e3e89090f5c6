//! A client process: one event loop that runs its share of the population.

mod connection;
mod impairment;
mod population;
mod quic_config;

use std::{
    collections::VecDeque,
    net::SocketAddr,
    time::{Duration, Instant},
};

use anyhow::Result;
use connection::Connection;
use population::{Dial, Population};
pub use quic_config::build_transport_config;
use slab::Slab;
use splice_io::Pacer;

use crate::{
    plan::QUIC_ALPN,
    random::{Domain, Random},
    session::{Environment, Script},
    telemetry::{
        CoordinatorLink, Counter, FaultRecord, ResetCause,
        wire::{Directive, PeerMessage, Role},
    },
    time::{MILLISECOND, Micros, NEVER, Phases, SECOND, from_seconds},
    transport::{BATCH_LEN, Closure, ConnectionTimers, Network},
    workload::FaultKind,
};

/// Client machines may be started long before the driver.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(600);
/// The longest sleep, and so the longest delay in acting on a directive.
const MAX_POLL_TIMEOUT: Micros = 5 * MILLISECOND;
/// The longest wait to batch events while the process competes for a CPU. It counts as lateness.
const MAX_BATCHING_DELAY: Duration = Duration::from_micros(1500);
const SUBMIT_INTERVAL: Micros = 100 * MILLISECOND;
/// A vanished client's socket stays open this long past the service's idle timeout.
const VANISH_MARGIN: Micros = 5 * SECOND;

/// Runs the clients that the coordinator assigns to this process, until the end of the drain.
///
/// With `min_turn_interval`, the process wakes on a timer and not for each packet.
pub fn run_client(coordinator: SocketAddr, min_turn_interval: Duration) -> Result<()> {
    splice_node::raise_descriptor_limit();
    let link = CoordinatorLink::connect(coordinator, Role::Client, CONNECT_TIMEOUT)?;
    let scripts: Vec<_> =
        link.spec.size.groups.iter().map(|it| Script::new(&link.spec, it)).collect();
    let mut generator = Generator::new(&link, &scripts)?;
    generator.run(min_turn_interval)?;
    link.send_message(&PeerMessage::MeasuredMessageCount(generator.measured_message_count))?;
    let mut recorder = std::mem::take(&mut generator.environment.recorder);
    drop(generator);
    link.close(&mut recorder)
}

struct Generator<'a> {
    link: &'a CoordinatorLink,
    phases: Phases,
    environment: Environment,
    network: Network,
    population: Population<'a>,
    /// The key of a TCP connection is also its token.
    connections: Slab<Connection<'a>>,
    timers: ConnectionTimers,
    /// The sockets of vanished clients, with the times at which to close them.
    silent_sockets: VecDeque<(Micros, splice_io::Stream)>,
    last_submission: Micros,
    /// Messages sent and received between the ramp and the drain.
    measured_message_count: u64,
}

impl<'a> Generator<'a> {
    fn new(link: &'a CoordinatorLink, scripts: &'a [Script]) -> Result<Self> {
        let population = Population::new(&link.spec, &link.plan, scripts, link.process_index);
        Ok(Self {
            link,
            phases: Phases::new(&link.spec.size),
            environment: Environment::default(),
            network: Network::new(
                &link.spec.ca_pem,
                link.spec.gateway_ips[0],
                Some(QUIC_ALPN),
                build_transport_config,
            )?,
            connections: Slab::with_capacity(population.get_slot_count() * 5 / 4),
            population,
            timers: ConnectionTimers::default(),
            silent_sockets: VecDeque::new(),
            last_submission: 0,
            measured_message_count: 0,
        })
    }

    fn run(&mut self, min_turn_interval: Duration) -> Result<()> {
        let mut pacer = Pacer::new(MAX_BATCHING_DELAY);
        pacer.request_interval(min_turn_interval);
        while !self.is_finished() {
            let timeout = self.get_poll_timeout();
            let event_count = self.network.poll_events(timeout)?;
            let (turn_start, now) = (Instant::now(), self.update_time());
            self.handle_arrivals();
            self.handle_timers();
            self.fail_overdue_sessions();
            self.exchange_telemetry()?;
            pacer.record_turn(turn_start, event_count);
            if event_count < BATCH_LEN
                && !self.network.has_queued_packets()
                && self.get_deadline() > now
            {
                pacer.wait_for_next_turn(turn_start);
            }
        }
        Ok(())
    }

    fn is_finished(&self) -> bool {
        self.environment.now >= self.phases.drain_start && self.connections.is_empty()
    }

    /// Resets the sessions that outlast the drain. The time that their own path cost is deducted.
    fn fail_overdue_sessions(&mut self) {
        let now = self.environment.now;
        if now < self.phases.drain_end {
            return;
        }
        let Phases { drain_end, .. } = self.phases;
        let latest_end = self.phases.get_extended_drain_end();
        let overdue_keys: Vec<_> = (self.connections.iter_mut())
            .filter_map(|(key, connection)| {
                let close_delay = connection.transport.get_mut().get_close_delay(now);
                (now >= latest_end.min(drain_end + close_delay)).then_some(key)
            })
            .collect();
        for key in overdue_keys {
            let cause =
                ResetCause::Failure("the session did not finish within the drain".to_owned());
            self.close_connection(key, Closure::Reset(cause));
        }
    }

    fn update_time(&mut self) -> Micros {
        self.environment.now = self.link.get_time();
        self.environment.now
    }

    fn get_deadline(&self) -> Micros {
        self.timers.get_next_deadline().min(self.population.get_deadline())
    }

    fn get_poll_timeout(&mut self) -> Duration {
        let deadline = self.get_deadline();
        Duration::from_micros(match self.update_time() {
            0 => MILLISECOND,
            now => deadline.saturating_sub(now).min(MAX_POLL_TIMEOUT),
        })
    }

    fn handle_arrivals(&mut self) {
        let mut arrivals = self.network.take_arrivals().into_iter().peekable();
        while let Some((key, arrival)) = arrivals.next() {
            let Some(connection) = self.connections.get_mut(key) else { continue };
            connection.transport.update(|it| it.handle_arrival(arrival, self.environment.now));
            if arrivals.peek().is_none_or(|(next_key, _)| *next_key != key) {
                self.advance_connection(key);
            }
        }
    }

    fn handle_timers(&mut self) {
        let now = self.update_time();
        for _ in 0..BATCH_LEN {
            let Some(key) = self.timers.find_expired(now) else { break };
            self.advance_connection(key);
        }
        for _ in 0..BATCH_LEN / 8 {
            let Some(dial) = self.population.pop_dial(now) else { break };
            self.open_connection(dial);
        }
        self.silent_sockets.pop_front_if(|(deadline, _)| *deadline <= now);
    }

    fn open_connection(&mut self, dial: Dial<'a>) {
        let (key, label, now) =
            (self.connections.vacant_key(), dial.client.label, self.update_time());
        let (slot, dial_due) = (dial.slot, dial.due);
        match Connection::open(dial, key, &mut self.network) {
            Ok(connection) => {
                self.connections.insert(connection);
                self.advance_connection(key);
            }
            Err(error) => {
                let next_dial = self.population.schedule_redial(slot, label.id, now);
                let missed_time = (next_dial.min(self.phases.drain_start))
                    .saturating_sub(now.max(self.phases.ramp_end));
                let recorder = &mut self.environment.recorder;
                recorder.counters[Counter::MissedConnectionTime] += missed_time;
                recorder.record_diagnostic(format_args!("the generator cannot dial: {error:#}"));
            }
        }
        if dial_due >= self.phases.ramp_end {
            self.environment.recorder.record_scheduling_lag(dial_due, now);
        }
    }

    fn advance_connection(&mut self, key: usize) {
        let now = self.update_time();
        let connection = &mut self.connections[key];
        match connection.advance(&mut self.environment, &mut self.network) {
            Ok(deadline) => {
                self.timers.schedule_timer(key, &mut connection.deadlines, deadline, now)
            }
            Err(closure) => self.close_connection(key, closure),
        }
    }

    fn close_connection(&mut self, key: usize, closure: Closure) {
        let now = self.environment.now;
        let mut connection = self.connections.remove(key);
        self.timers.cancel_timer(key, &mut connection.deadlines);
        if matches!(closure, Closure::Reset(_) | Closure::Violation(_)) {
            self.population.schedule_redial(connection.slot, connection.get_label().id, now);
        }
        let silence = from_seconds(connection.get_script().profile.idle_timeout_s) + VANISH_MARGIN;
        let silent_socket = connection.close(closure, &mut self.environment, &mut self.network);
        self.silent_sockets.extend(silent_socket.map(|socket| (now + silence, socket)));
    }

    fn exchange_telemetry(&mut self) -> Result<()> {
        let Environment { now, recorder, .. } = &mut self.environment;
        let measured_interval = self.phases.ramp_end..self.phases.drain_start;
        let was_measured = measured_interval.contains(&self.last_submission);
        if *now >= self.last_submission + SUBMIT_INTERVAL
            || was_measured != measured_interval.contains(now)
        {
            if was_measured {
                self.measured_message_count += recorder.counters[Counter::MessagesOffered]
                    + recorder.counters[Counter::MessagesReceived];
            }
            self.last_submission = *now;
            self.link.submit_observations(recorder);
        }
        while let Some(directive) = self.link.poll_directive()? {
            match directive {
                Directive::Fault(fault) => self.handle_fault(&fault),
                Directive::Endpoints { service, gateways } => {
                    self.population.set_endpoints(service, gateways)
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn handle_fault(&mut self, fault: &FaultRecord) {
        match fault.scope.kind {
            FaultKind::GatewayCrash | FaultKind::GatewayPause => {
                self.population.handle_outage(fault)
            }
            FaultKind::Rebind if fault.interval.end == NEVER => {
                for (key, connection) in &mut self.connections {
                    let labels = [connection.get_label().id, fault.id as u64];
                    let mut random = Random::new(self.link.spec.seed, Domain::Client, &labels);
                    if random.draw_bool(fault.scope.share) && connection.request_rebind() {
                        self.timers.schedule_timer(key, &mut connection.deadlines, 0, 0);
                    }
                }
            }
            _ => {}
        }
    }
}
