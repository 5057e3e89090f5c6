//! A client process: the traffic of its share of the population.

mod connection;
mod impairment;
mod population;
mod quic_config;

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use anyhow::Result;
use connection::Client;
use population::{Dial, Population};
pub use quic_config::build_transport_config;
use splice_io::Pacer;

use crate::{
    generator::{Connection, Generator, Traffic, run_traffic},
    plan::QUIC_ALPN,
    random::{Domain, Random},
    session::{Environment, Script},
    telemetry::{
        CoordinatorLink, Counter, FaultRecord, ResetCause,
        wire::{Directive, PeerMessage, Role},
    },
    time::{MILLISECOND, Micros, NEVER, Phases, SECOND, from_seconds},
    transport::{BATCH_LEN, Closure, Network},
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
    let server_ip = link.spec.gateway_ips[0];
    let network =
        Network::new(&link.spec.ca_pem, server_ip, Some(QUIC_ALPN), build_transport_config)?;
    let mut traffic = WorkloadTraffic::new(&link, &scripts, network);
    traffic.generator.connections.reserve(traffic.population.get_slot_count() * 5 / 4);
    let mut pacer = Pacer::new(MAX_BATCHING_DELAY);
    pacer.request_interval(min_turn_interval);
    run_traffic(&mut traffic, Some(pacer))?;
    link.send_message(&PeerMessage::MeasuredMessageCount(traffic.measured_message_count))?;
    let mut recorder = std::mem::take(&mut traffic.environment.recorder);
    drop(traffic);
    link.close(&mut recorder)
}

struct WorkloadTraffic<'a> {
    link: &'a CoordinatorLink,
    generator: Generator<Client<'a>>,
    phases: Phases,
    environment: Environment,
    population: Population<'a>,
    /// The sockets of vanished clients, with the times at which to close them.
    silent_sockets: VecDeque<(Micros, splice_io::Stream)>,
    last_submission: Micros,
    /// Messages sent and received between the ramp and the drain.
    measured_message_count: u64,
}

impl<'a> Traffic for WorkloadTraffic<'a> {
    type Client = Client<'a>;

    fn get_generator(&mut self) -> &mut Generator<Client<'a>> {
        &mut self.generator
    }

    fn read_clock(&self) -> Micros {
        self.link.get_time()
    }

    fn start_turn(&mut self) -> Result<Option<Micros>> {
        let now = self.update_time();
        for _ in 0..BATCH_LEN / 8 {
            let Some(dial) = self.population.pop_dial(now) else { break };
            self.open_connection(dial);
        }
        self.silent_sockets.pop_front_if(|(deadline, _)| *deadline <= now);
        self.fail_overdue_sessions();
        self.exchange_telemetry()?;
        let deadline = match now {
            // The run time is 0 until the run starts.
            0 => MILLISECOND,
            _ => self.population.get_deadline().min(now + MAX_POLL_TIMEOUT),
        };
        let is_finished = now >= self.phases.drain_start && self.generator.connections.is_empty();
        Ok((!is_finished).then_some(deadline))
    }

    fn advance_client(&mut self, key: usize) -> Result<()> {
        self.advance_connection(key);
        Ok(())
    }
}

impl<'a> WorkloadTraffic<'a> {
    fn new(link: &'a CoordinatorLink, scripts: &'a [Script], network: Network) -> Self {
        Self {
            link,
            generator: Generator::new(network, []),
            phases: Phases::new(&link.spec.size),
            environment: Environment::default(),
            population: Population::new(&link.spec, &link.plan, scripts, link.process_index),
            silent_sockets: VecDeque::new(),
            last_submission: 0,
            measured_message_count: 0,
        }
    }

    /// Resets the sessions that outlast the drain. The time that their own path cost is deducted.
    fn fail_overdue_sessions(&mut self) {
        let now = self.environment.now;
        if now < self.phases.drain_end {
            return;
        }
        let Phases { drain_end, .. } = self.phases;
        let latest_end = self.phases.get_extended_drain_end();
        let overdue_keys: Vec<_> = (self.generator.connections.iter_mut())
            .filter_map(|(key, connection)| {
                let close_delay = connection.transport.as_mut()?.get_mut().get_close_delay(now);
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
        self.environment.now = self.read_clock();
        self.environment.now
    }

    fn open_connection(&mut self, dial: Dial<'a>) {
        let (key, label, now) =
            (self.generator.connections.vacant_key(), dial.client.label, self.update_time());
        let (slot, dial_due) = (dial.slot, dial.due);
        match Client::open_connection(dial, key, &mut self.generator.network) {
            Ok(connection) => {
                self.generator.connections.insert(connection);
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
        let result = self.generator.update_transport(key, |client, transport, network| {
            client.advance(transport, &mut self.environment, network)
        });
        match result {
            Ok(deadline) => self.generator.schedule_timer(key, deadline, now),
            Err(closure) => self.close_connection(key, closure),
        }
    }

    fn close_connection(&mut self, key: usize, closure: Closure) {
        let now = self.environment.now;
        let silent_socket = self.generator.close_transport(key, &closure);
        let client = self.generator.remove_client(key);
        if matches!(closure, Closure::Reset(_) | Closure::Violation(_)) {
            self.population.schedule_redial(client.slot, client.get_label().id, now);
        }
        let silence = from_seconds(client.script.profile.idle_timeout_s) + VANISH_MARGIN;
        client.record_closure(closure, &mut self.environment);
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
                let mut keys = Vec::new();
                for (key, Connection { client, .. }) in &mut self.generator.connections {
                    let labels = [client.get_label().id, fault.id as u64];
                    let mut random = Random::new(self.link.spec.seed, Domain::Client, &labels);
                    if random.draw_bool(fault.scope.share) && client.request_rebind() {
                        keys.push(key);
                    }
                }
                keys.into_iter().for_each(|key| self.generator.schedule_timer(key, 0, 0));
            }
            _ => {}
        }
    }
}
