//! A gateway process: the production core on simulated sockets.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use splice_api::{GatewayHeartbeat, GatewayRegistration, GatewayView, WatchEvent};
use splice_gateway_core::{
    Action, Balancer, Directory, LinkFailure, LinkKey, LinkOutput, RefusalRelay, ServiceTable,
    WorkerSettings,
};
use splice_map::Command;
use splice_proto::{
    budget::Budget, frame::Message, id::Incarnation, route::Placement, settings::Settings,
};

use crate::{
    clients::{Clients, Core},
    control::Watch,
    environment::Environment,
    fault::Health,
    network::Socket,
};

pub struct Gateway {
    pub health: Health,
    name: String,
    incarnation: Incarnation,
    settings: Arc<Settings>,
    watch: Watch<GatewayView>,
    services: ServiceTable,
    core: Core,
    clients: Clients,
    dials: BTreeMap<LinkKey, Placement>,
    /// Each socket, and whether its other end is the instance that was dialled.
    links: BTreeMap<LinkKey, (Socket, bool)>,
    relays: Vec<(RefusalRelay, Socket)>,
    relayed_at_ms: u64,
}

impl Gateway {
    pub fn new(name: String, environment: &Environment) -> Self {
        let settings = environment.create_settings(Budget::for_gateway);
        let worker_settings = WorkerSettings {
            tunnel: settings.clone(),
            boot_id: environment.now_ms,
            handshake_timeout: Duration::from_secs(2),
            connect_timeout: Duration::from_secs(2),
            linger_timeout: Duration::from_secs(60),
            idle_timeout: settings.tunnel_timeout,
            latency_budget: Duration::ZERO,
            link_write_delay: None,
        };
        let directory = Arc::new(Directory::new(Vec::new()));
        Self {
            health: Health::default(),
            name,
            incarnation: Incarnation(0),
            settings,
            watch: Watch::new(),
            services: ServiceTable::new(directory.clone(), Balancer::new(1)),
            core: Core::new(0, worker_settings, environment.now()),
            clients: Clients::new(directory),
            dials: BTreeMap::new(),
            links: BTreeMap::new(),
            relays: Vec::new(),
            relayed_at_ms: 0,
        }
    }

    pub fn restart_process(&mut self, environment: &mut Environment) {
        self.clients.plan_resets(environment);
        *self = Self::new(self.name.clone(), environment);
    }

    /// Returns whether every connection has ended, and all memory is back in the budget.
    pub fn is_drained(&self, service_count: usize) -> bool {
        self.clients.is_drained(service_count) && self.settings.budget.used() == 0
    }

    pub fn run_step(&mut self, environment: &mut Environment) {
        self.core.start_turn(environment.now());
        if environment.can_reach_control(&self.health) {
            self.exchange_with_control(environment);
        }
        let is_connected = self.health.data_cut_until_ms <= environment.now_ms;
        if is_connected {
            self.complete_dials(environment);
            self.read_links(environment);
            self.relay_refusals(environment);
        }
        self.run_actions(environment);
        self.clients.run_step(&mut self.core, environment);
        let write_link = |key, mut output: LinkOutput<_>| {
            if let Some((socket, is_dialled_instance)) =
                self.links.get(&key).filter(|_| is_connected)
            {
                socket.write_if_ready(|buffer, max_len| {
                    let has_sent = output.poll_batch(buffer, max_len);
                    assert!(
                        *is_dialled_instance || !has_sent,
                        "P1: bytes were sent to another instance"
                    );
                });
            }
            Ok(false)
        };
        let clients = &mut self.clients;
        self.core.end_turn(
            |key, event, _| clients.handle_tunnel_event(key, event, environment),
            write_link,
        );
        self.run_actions(environment);
        self.health.should_break_links = false;
        let Budget { logs, backlogs, .. } = &self.settings.budget;
        assert!(logs.used() <= logs.limit() && backlogs.used() == 0, "P5: the budget is exceeded");
    }

    fn exchange_with_control(&mut self, environment: &mut Environment) {
        let is_registered = self.incarnation > Incarnation(0);
        let read_event = |since| environment.control.map.watch_gateway(&self.name, since);
        match is_registered.then(|| self.watch.poll_event(read_event)) {
            Some(Ok(Some(event))) => self.apply_event(event, environment),
            Some(Ok(None)) => {}
            Some(Err(_)) => {
                environment.count_event("expired gateway registrations");
                return self.register_process(environment);
            }
            None => return self.register_process(environment),
        }
        let (ping_interval, now) = (self.settings.ping_interval, environment.now());
        let heartbeat = GatewayHeartbeat {
            incarnation: self.incarnation,
            applied_version: self.watch.version.unwrap_or_default(),
            reachable_suspects: self.services.list_reachable_suspects(ping_interval, now),
            supports_extended_urls: true,
            relayed_refusals: self.services.fences.list_acknowledged_versions(),
            budget_limit_bytes: self.settings.budget.limit() as u64,
            supports_replicas: true,
            ..GatewayHeartbeat::default()
        };
        environment.control.scheduler.record_gateway_heartbeat(
            &self.name,
            heartbeat,
            environment.now_ms,
        );
    }

    fn register_process(&mut self, environment: &mut Environment) {
        let registration = GatewayRegistration { lock_id: Some(1), ..Default::default() };
        let command = Command::RegisterGateway { name: self.name.clone(), registration };
        environment.commit_command(command).expect("the registration is valid");
        self.incarnation = Incarnation(environment.control.map.version().0);
        self.watch = Watch::new();
    }

    fn apply_event(&mut self, event: WatchEvent<GatewayView>, environment: &mut Environment) {
        let (version, delta) = (event.version(), self.services.convert_to_delta(event));
        self.core.handle_map_update(self.services.apply_delta(delta, version, self.incarnation));
        self.run_actions(environment);
    }

    fn run_actions(&mut self, environment: &mut Environment) {
        while let Some(action) = self.core.poll_action() {
            match action {
                Action::DialLink(key, placement) => {
                    environment.print_trace(&self.name, ("dial", key, placement));
                    self.dials.insert(key, placement);
                }
                Action::CloseLink(key) => {
                    environment.print_trace(&self.name, ("close", key));
                    self.dials.remove(&key);
                    self.links.remove(&key);
                }
                Action::Client(key, event) => {
                    environment.print_trace(&self.name, (key, event));
                    self.clients.handle_client_event(key, event, &mut self.core, environment);
                }
                Action::Record(_) => {}
            }
        }
    }

    fn complete_dials(&mut self, environment: &mut Environment) {
        let dials: Vec<_> = self.dials.extract_if(.., |_, _| environment.draw_bool(0.6)).collect();
        for (key, placement) in dials {
            let Some(listener) = environment.network.get_mut(&placement.private_address) else {
                let error = io::Error::from(ErrorKind::ConnectionRefused);
                self.core.handle_link_failure(key, LinkFailure::Dial, &error);
                continue;
            };
            let is_dialled_instance = listener.instance_id == placement.instance_id;
            self.links.insert(
                key,
                (listener.connect_socket(Some(self.name.clone())), is_dialled_instance),
            );
            self.core.handle_link_established(key, listener.instance_id);
            if !is_dialled_instance {
                environment.count_event("dials to a reused address");
            }
        }
    }

    fn relay_refusals(&mut self, environment: &mut Environment) {
        let elapsed = Duration::from_millis(environment.now_ms - self.relayed_at_ms);
        self.relays.retain_mut(|(relay, socket)| {
            let is_open = socket.receive_bytes(environment) && elapsed < self.settings.link_timeout;
            let is_answered = Message::decode(&socket.input).is_ok_and(|answer| answer.is_some());
            if is_answered {
                self.services.fences.confirm_relay(relay);
                environment.count_event("relayed refusals");
            }
            is_open && !is_answered
        });
        if !self.relays.is_empty() || elapsed < Duration::from_millis(250) {
            return;
        }
        self.relayed_at_ms = environment.now_ms;
        for relay in self.services.fences.poll_relays() {
            let listener = environment.network.get_mut(&relay.placement.private_address);
            if let Some(listener) =
                listener.filter(|it| it.instance_id == relay.placement.instance_id)
            {
                let socket = listener.connect_socket(Some(self.name.clone()));
                socket.write_if_ready(|output, _| {
                    output.extend(relay.refusals.encode_relay(self.incarnation))
                });
                self.relays.push((relay, socket));
            }
        }
    }

    fn read_links(&mut self, environment: &mut Environment) {
        for (&link, (socket, _)) in &mut self.links {
            let previous_len = socket.input.len();
            let is_open = socket.receive_bytes(environment) && !self.health.should_break_links;
            if socket.input.len() > previous_len {
                socket.consume_input(|input| {
                    self.core.handle_link_input(link, input, |key, event, _| {
                        self.clients.handle_tunnel_event(key, event, environment)
                    });
                });
            }
            if !is_open {
                let error = io::Error::from(ErrorKind::ConnectionReset);
                self.core.handle_link_failure(link, LinkFailure::Closed, &error);
            }
        }
    }
}
