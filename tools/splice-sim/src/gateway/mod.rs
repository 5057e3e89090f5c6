//! A gateway: the production core on simulated sockets, in one or more processes.

mod acceptor;
mod evacuation;
mod flow_batches;
mod flows;
mod leg;
mod peer_routes;
mod process;
mod upgrade;
mod worker;

use std::{collections::BTreeMap, mem, time::Duration};

pub use acceptor::AcceptedConnection;
use acceptor::Acceptor;
pub use evacuation::Evacuation;
use evacuation::Role;
use process::Process;
use splice_api::{GatewayRegistration, OutboundListener};
use splice_gateway_core::{
    REPLICA_PROBE_INTERVAL, RefusalRelay,
    upgrade::{ProcessSummary, ProcessTable},
};
use splice_map::Command;
use splice_proto::{
    frame::{LinkMessage, Message},
    id::{Incarnation, InstanceId},
};
use upgrade::Upgrade;

use crate::{
    clients::Clients, control::Watch, environment::Environment, fault::Health, network::Socket,
    world::SERVICE_COUNT, zone_faults::get_zone,
};

pub struct Gateway {
    pub health: Health,
    name: String,
    boot_id: u64,
    incarnation: Incarnation,
    /// The newest is last. The others serve their remaining QUIC clients.
    processes: Vec<Process>,
    predecessors: ProcessTable,
    upgrade: Option<Upgrade>,
    evacuation_role: Option<Role>,
    start_count: usize,
    /// `None` without `--floods`: each client is then routed when it connects.
    acceptor: Option<Acceptor>,
    clients: Clients,
    /// Indexes of `Environment::players`.
    players: Vec<usize>,
    relays: Vec<(RefusalRelay, Socket)>,
    relayed_at_ms: u64,
    /// When each queried replica gets its next probe.
    probe_times_ms: BTreeMap<InstanceId, u64>,
}

impl Gateway {
    pub fn new(name: String, environment: &mut Environment) -> Self {
        // Only a reassignment compares the ids of two gateways.
        let is_random = environment.options.has_evacuations;
        let boot_id =
            if is_random { environment.draw_index(usize::MAX) as u64 } else { environment.now_ms };
        Self::with_boot_id(name, boot_id, environment)
    }

    pub fn has_one_process(&self) -> bool {
        self.processes.len() == 1 && self.upgrade.is_none()
    }

    fn with_boot_id(name: String, boot_id: u64, environment: &mut Environment) -> Self {
        Self {
            health: Health::default(),
            boot_id,
            incarnation: Incarnation(0),
            processes: vec![Process::new(&name, 0, boot_id, environment)],
            name,
            predecessors: ProcessTable::default(),
            upgrade: None,
            evacuation_role: None,
            start_count: 1,
            acceptor: environment.options.has_floods.then(|| Acceptor::new(environment)),
            clients: Clients::default(),
            players: Vec::new(),
            relays: Vec::new(),
            relayed_at_ms: 0,
            probe_times_ms: BTreeMap::new(),
        }
    }

    pub fn restart_process(&mut self, environment: &mut Environment) {
        self.clients.plan_resets(environment);
        let Self { evacuation_role, start_count, .. } = *self;
        let restarted = match evacuation_role {
            // It has stored the id with its evacuation.
            Some(Role::Source) => Self::with_boot_id(self.name.clone(), self.boot_id, environment),
            _ => Self::new(self.name.clone(), environment),
        };
        *self = Self { evacuation_role, start_count: start_count + 1, ..restarted };
    }

    /// Returns whether every connection has ended, and all memory is back in the budget.
    pub fn is_drained(&self, service_count: usize) -> bool {
        let [process] = &self.processes[..] else { return false };
        self.clients.is_drained(service_count)
            && self.acceptor.as_ref().is_none_or(Acceptor::is_drained)
            && process.settings.budget.used() == 0
    }

    pub fn describe_clients(&self) -> String {
        let used_bytes = Vec::from_iter(self.processes.iter().map(|it| it.settings.budget.used()));
        format!("budgets {used_bytes:?}, {:?}", self.clients)
    }

    pub fn run_step(&mut self, environment: &mut Environment) {
        self.advance_upgrade(environment);
        self.pass_quic_batch(environment);
        if environment.can_reach_control(&self.health) {
            self.exchange_with_control(environment);
        }
        if self.health.data_cut_until_ms <= environment.now_ms {
            self.relay_refusals(environment);
            self.probe_replicas(environment);
        }
        self.run_clients(environment);
        if environment.options.has_udp {
            self.run_players(environment);
        }
        for process in &mut self.processes {
            process.run_step(&self.health, environment);
        }
        self.health.should_break_links = false;
        self.apply_reports(environment);
    }

    fn run_clients(&mut self, environment: &mut Environment) {
        let process = self.processes.last_mut().expect("a gateway has a process");
        let Process { directory, http_budget, workers, .. } = &*process;
        let is_accepting = workers.iter().all(|worker| !worker.is_frozen);
        let mut routed = self.clients.run_step(is_accepting, directory, http_budget, environment);
        let is_sparse = environment.has_sparse_clients && !environment.is_draining;
        let has_new_client =
            is_accepting && environment.draw_bool(if is_sparse { 0.03 } else { 0.2 });
        if let Some(acceptor) = self.acceptor.as_mut().filter(|_| is_accepting) {
            // A flood continues into the drain until every service has served a client.
            if self.clients.is_drained(SERVICE_COUNT) {
                acceptor.end_flood();
            }
            let link_count = workers.iter().map(|worker| worker.links.len()).sum();
            for connection in acceptor.run_step(has_new_client, link_count, environment) {
                routed.extend(self.clients.connect_client(
                    Some(connection),
                    directory,
                    environment,
                ));
            }
        } else if has_new_client {
            routed.extend(self.clients.connect_client(None, directory, environment));
        }
        routed.into_iter().for_each(|client| process.add_client(client, environment));
    }

    fn exchange_with_control(&mut self, environment: &mut Environment) {
        let (newest, earlier) = self.processes.split_last_mut().expect("a gateway has a process");
        for process in earlier
            .iter_mut()
            .filter(|it| environment.is_draining || it.control_cut_until_ms <= environment.now_ms)
        {
            process.follow_map(self.incarnation, environment);
        }
        // A process applies no change between its offer and the end of the upgrade.
        if self.upgrade.is_none()
            && (self.incarnation == Incarnation(0)
                || !newest.follow_map(self.incarnation, environment))
        {
            return self.register_process(environment);
        }
        let mut heartbeat = newest.take_heartbeat(self.incarnation, environment);
        self.predecessors.merge_heartbeat(&mut heartbeat, environment.now());
        if environment.options.has_forgetful_gateways {
            heartbeat.accepted_epochs.values_mut().for_each(|epoch| epoch.0 = 0);
        }
        heartbeat.profile.failure_domain = get_zone(&self.name, environment.options);
        // Control expects probes of replicas from the gateways that have this listener.
        let address = ([0, 0, 0, 0], 0).into();
        heartbeat.profile.outbound =
            Some(OutboundListener { address, is_dedicated: false, is_spare: false });
        let mut workers = self.processes.iter().flat_map(|process| &process.workers);
        let is_applied = workers.all(|worker| worker.applied_version >= heartbeat.applied_version);
        assert!(
            is_applied,
            "P1: a gateway confirms a fence that one of its workers has not applied"
        );
        environment.control.scheduler.record_gateway_heartbeat(
            &self.name,
            heartbeat,
            environment.now_ms,
        );
    }

    fn register_process(&mut self, environment: &mut Environment) {
        if self.incarnation > Incarnation(0) {
            environment.count_event("expired gateway registrations");
        }
        let registration = GatewayRegistration { lock_id: Some(1), ..Default::default() };
        let command = Command::RegisterGateway { name: self.name.clone(), registration };
        environment.commit_command(command).expect("the registration is valid");
        self.incarnation = Incarnation(environment.control.map.version().0);
        self.processes.iter_mut().for_each(|process| process.watch = Watch::new());
    }

    /// Passes on the reports of the earlier processes, and ends those that have no work left.
    fn apply_reports(&mut self, environment: &mut Environment) {
        if self.upgrade.is_some() {
            return;
        }
        let newest_index = self.processes.last().map(|process| process.index);
        self.processes.retain_mut(|process| {
            if Some(process.index) == newest_index || environment.draw_bool(0.3) {
                return true;
            }
            self.predecessors.record_status(process.index, process.get_status());
            let heartbeat = process.take_heartbeat(self.incarnation, environment);
            let summary = ProcessSummary { heartbeat, ..ProcessSummary::default() };
            self.predecessors.record_summary(process.index, summary, environment.now());
            let should_exit = process.poll_exit(environment);
            if should_exit {
                environment.print_trace(&self.name, ("exit", process.index));
                self.predecessors.remove_process(process.index);
            }
            !should_exit
        });
    }

    fn probe_replicas(&mut self, environment: &mut Environment) {
        let process = self.processes.last().expect("a gateway has a process");
        let Environment { network, partition, now_ms, .. } = environment;
        let previous_times_ms = mem::take(&mut self.probe_times_ms);
        for RefusalRelay { placement, refusals, .. } in
            process.services.fences.iter_replica_probes()
        {
            let mut time_ms = previous_times_ms.get(&placement.instance_id).copied().unwrap_or(0);
            if let Some(listener) = network.get_mut(&placement.private_address)
                && time_ms <= *now_ms
                && listener.instance_id == placement.instance_id
                && !partition.is_path_cut(&self.name, &listener.host)
                && !partition.is_path_cut(&listener.host, &self.name)
            {
                time_ms = *now_ms + REPLICA_PROBE_INTERVAL.as_millis() as u64;
                listener.connect_socket(Some(self.name.clone())).write_if_ready(|output, _| {
                    output.extend(refusals.encode_relay(self.incarnation, None))
                });
            }
            self.probe_times_ms.insert(placement.instance_id, time_ms);
        }
    }

    fn relay_refusals(&mut self, environment: &mut Environment) {
        let process = self.processes.last_mut().expect("a gateway has a process");
        let elapsed = Duration::from_millis(environment.now_ms - self.relayed_at_ms);
        self.relays.retain_mut(|(relay, socket)| {
            let is_open =
                socket.receive_bytes(environment) && elapsed < process.settings.link_timeout;
            let answer = Message::decode(&socket.input).ok().flatten().map(|it| it.message);
            if answer == Some(Message::Link(LinkMessage::RefusalsApplied(relay.refusals.version))) {
                process.services.fences.confirm_relay(relay);
                environment.count_event("relayed refusals");
            }
            is_open && answer.is_none()
        });
        if !self.relays.is_empty() || elapsed < Duration::from_millis(250) {
            return;
        }
        self.relayed_at_ms = environment.now_ms;
        for relay in process.services.fences.poll_relays() {
            let listener = environment.network.get_mut(&relay.placement.private_address);
            if let Some(listener) =
                listener.filter(|it| it.instance_id == relay.placement.instance_id)
            {
                let socket = listener.connect_socket(Some(self.name.clone()));
                socket.write_if_ready(|output, _| {
                    output.extend(relay.refusals.encode_relay(self.incarnation, relay.replica_drop))
                });
                self.relays.push((relay, socket));
            }
        }
    }
}
