//! A gateway process: production followers on simulated sockets.

use std::{collections::BTreeMap, sync::Arc};

use ipnet::IpNet;
use splice_api::{GatewayHeartbeat, GatewayRegistration, GatewayView};
use splice_map::Command;
use splice_proto::{
    budget::Budget,
    follower::{Action, Follower},
    frame::GatewayProcess,
    id::{Generation, Incarnation, LinkId, ServiceId},
    route::Placement,
    settings::Settings,
};

use crate::{
    control::Watch,
    environment::Environment,
    fault::Health,
    network::Socket,
    traffic::{Endpoint, Traffic, check_resets},
};

pub struct Gateway {
    pub health: Health,
    name: String,
    process: GatewayProcess,
    settings: Arc<Settings>,
    private_pools: Arc<[IpNet]>,
    watch: Watch<GatewayView>,
    backends: BTreeMap<ServiceId, Backend>,
}

struct Backend {
    lineage: (ServiceId, Generation),
    follower: Follower<Endpoint>,
    dials: BTreeMap<LinkId, Placement>,
    /// Each socket with the service of the instance at its other end.
    sockets: BTreeMap<LinkId, (Socket, ServiceId)>,
    connection_indexes: Vec<usize>,
    last_input_ms: u64,
    /// A connection was opened after the last fault, which checks P4.
    has_final_connection: bool,
}

impl Gateway {
    pub fn new(name: String, environment: &Environment) -> Self {
        Self {
            health: Health::default(),
            name,
            process: GatewayProcess { boot_id: environment.now_ms, incarnation: Incarnation(0) },
            settings: environment.create_settings(Budget::for_gateway),
            private_pools: Arc::new([]),
            watch: Watch::new(),
            backends: BTreeMap::new(),
        }
    }

    pub fn restart_process(&mut self, environment: &mut Environment) {
        for index in self.backends.values().flat_map(|backend| &backend.connection_indexes) {
            environment.checker.connections[*index].is_reset_planned = true;
        }
        *self = Self::new(self.name.clone(), environment);
    }

    /// Returns whether every connection has ended, and all memory is back in the budget.
    pub fn is_drained(&self, service_count: usize) -> bool {
        let is_done = |backend: &&Backend| backend.has_final_connection;
        self.backends.values().filter(is_done).count() == service_count
            && self.settings.budget.used() == 0
    }

    pub fn run_step(&mut self, environment: &mut Environment) {
        if environment.can_reach_control(&self.health) {
            self.exchange_with_control(environment);
        }
        let is_connected = self.health.data_cut_until_ms <= environment.now_ms;
        for backend in self.backends.values_mut() {
            let now = environment.now();
            if backend.follower.next_timeout().is_some_and(|timeout| timeout <= now) {
                backend.follower.handle_timeout(now);
            }
            backend.run_actions(&self.name, environment);
            if is_connected {
                backend.complete_dials(&self.name, environment);
                backend.read_links(self.health.should_break_links, environment);
            }
            backend.run_clients(environment);
            backend.run_actions(&self.name, environment);
            if is_connected {
                backend.write_links();
            }
        }
        self.health.should_break_links = false;
        let Budget { logs, backlogs, .. } = &self.settings.budget;
        assert!(logs.used() <= logs.limit() && backlogs.used() == 0, "P5: the budget is exceeded");
    }

    fn exchange_with_control(&mut self, environment: &mut Environment) {
        let is_registered = self.process.incarnation > Incarnation(0);
        let read_event = |since| environment.control.map.watch_gateway(&self.name, since);
        match is_registered.then(|| self.watch.poll_view(read_event)) {
            Some(Ok(Some((view, _)))) => self.apply_view(view, environment),
            Some(Ok(None)) => {}
            Some(Err(_)) => {
                environment.count_event("expired gateway registrations");
                return self.register_process(environment);
            }
            None => return self.register_process(environment),
        }
        let heard =
            self.backends.iter().filter(|(_, it)| it.last_input_ms + 2500 > environment.now_ms);
        let heartbeat = GatewayHeartbeat {
            incarnation: self.process.incarnation,
            applied_version: self.watch.version.unwrap_or_default(),
            reachable_suspects: heard.map(|(service_id, _)| *service_id).collect(),
            budget_limit_bytes: self.settings.budget.limit() as u64,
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
        self.process.incarnation = Incarnation(environment.control.map.version().0);
        for backend in self.backends.values_mut() {
            backend.follower.set_incarnation(self.process.incarnation);
        }
    }

    fn apply_view(&mut self, view: GatewayView, environment: &Environment) {
        let now = environment.now();
        if let Some(group) = view.group {
            self.private_pools = group.private_networks.into();
        }
        for route in view.services.iter().map(|service| &service.route) {
            let (settings, pools) = (self.settings.clone(), self.private_pools.clone());
            let lineage = (route.service_id, route.generation);
            let backend = self.backends.entry(route.service_id).or_insert_with(|| Backend {
                lineage,
                follower: Follower::new(settings, self.process, pools, route, now),
                dials: BTreeMap::new(),
                sockets: BTreeMap::new(),
                connection_indexes: Vec::new(),
                last_input_ms: 0,
                has_final_connection: false,
            });
            backend.lineage = lineage;
            backend.follower.handle_route(route, now);
        }
    }
}

impl Backend {
    fn run_actions(&mut self, name: &str, environment: &mut Environment) {
        while let Some(action) = self.follower.poll_action() {
            environment.print_trace(name, (self.lineage.0, &action));
            match action {
                Action::Dial { link, placement } => _ = self.dials.insert(link, placement),
                Action::Close { link, .. } => {
                    self.dials.remove(&link);
                    self.sockets.remove(&link);
                }
                Action::Reset { reason, streams } => {
                    self.has_final_connection = false;
                    check_resets(environment, reason, streams);
                }
                Action::Ready | Action::Moved { .. } => {}
            }
        }
    }

    fn complete_dials(&mut self, name: &str, environment: &mut Environment) {
        let now = environment.now();
        let dials: Vec<_> = self.dials.extract_if(.., |_, _| environment.draw_bool(0.6)).collect();
        for (link, placement) in dials {
            let Some(listener) = environment.network.get_mut(&placement.private_address) else {
                self.follower.handle_link_closed(link, now);
                continue;
            };
            let socket = listener.connect_socket(Some(name.to_owned()));
            self.sockets.insert(link, (socket, listener.service_id));
            self.follower.handle_link_established(link, listener.instance_id, now);
            if listener.service_id != self.lineage.0 {
                environment.count_event("dials to a reused address");
            }
        }
    }

    fn read_links(&mut self, should_break_links: bool, environment: &mut Environment) {
        let now = environment.now();
        let mut sockets = std::mem::take(&mut self.sockets);
        sockets.retain(|&link, (socket, _)| {
            let is_open = socket.receive_bytes(environment) && !should_break_links;
            socket.consume_input(|input| {
                let size = input.len();
                while let Some(event) = self.follower.poll_input(link, input, now) {
                    self.create_traffic(environment)
                        .expect("events need a tunnel")
                        .handle_event(event);
                }
                if input.len() < size && self.follower.has_holder_link() {
                    self.last_input_ms = environment.now_ms;
                }
            });
            if !is_open {
                self.follower.handle_link_closed(link, now);
            }
            is_open
        });
        self.sockets = sockets;
    }

    fn run_clients(&mut self, environment: &mut Environment) {
        let is_draining = environment.is_draining;
        let should_open =
            if is_draining { !self.has_final_connection } else { environment.draw_bool(0.1) };
        let Some(mut traffic) = self.create_traffic(environment) else { return };
        let should_open = should_open && traffic.tunnel.stream_count() < 3;
        let opened = should_open.then(|| traffic.open_connection()).flatten();
        traffic.run_connections();
        self.connection_indexes.extend(opened);
        self.has_final_connection |= opened.is_some() && is_draining;
        while let Some(event) = self.follower.poll_event() {
            self.create_traffic(environment).expect("events need a tunnel").handle_event(event);
        }
    }

    fn write_links(&mut self) {
        for (&link, (socket, service_id)) in &self.sockets {
            if self.follower.has_output(link) {
                assert_eq!(*service_id, self.lineage.0, "P1: bytes were sent to another service");
                socket.write_if_ready(|output, limit| {
                    self.follower.write_output(link, output, limit)
                });
            }
        }
    }

    fn create_traffic<'a>(&'a mut self, environment: &'a mut Environment) -> Option<Traffic<'a>> {
        let tunnel = self.follower.tunnel_mut()?;
        Some(Traffic { lineage: self.lineage, tunnel, environment })
    }
}
