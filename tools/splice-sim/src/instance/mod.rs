//! An instance process: the production holder on simulated sockets.

use std::collections::BTreeMap;

use splice_api::{Directive, InstanceHeartbeat, InstanceReport, InstanceView, Launch};
use splice_map::Command;
use splice_proto::{
    budget::Budget,
    holder::{Action, HandoverStep, Holder, MoveFailure},
    id::{InstanceId, LinkId, TunnelId},
    route::Placement,
    tunnel::Tunnel,
};

use crate::{
    checker::Side,
    control::Watch,
    environment::Environment,
    fault::Health,
    network::{Listener, Socket},
    traffic::{Endpoint, Traffic, check_resets},
};

pub struct Instance {
    pub health: Health,
    pub launch: Launch,
    pub has_exited: bool,
    holder: Holder<Endpoint>,
    budget: Budget,
    /// True from activation until release, as the actions reported them.
    is_holding: bool,
    sockets: BTreeMap<LinkId, Socket>,
    /// The source writes a length and the checkpoint. `Staged` and `Release` are one byte each.
    to_target: Option<(Placement, Socket)>,
    from_source: Option<Socket>,
    is_staged: bool,
    watch: Watch<InstanceView>,
    reports: Vec<InstanceReport>,
}

impl Instance {
    pub fn new(launch: Launch, environment: &mut Environment) -> Self {
        let settings = environment.create_settings(|size| Budget::for_instance(4 * size));
        let Launch { generation, placement, is_move_target, .. } = launch;
        let instance = Self {
            health: Health::default(),
            launch,
            has_exited: false,
            budget: settings.budget.clone(),
            holder: Holder::new(settings, generation, placement, is_move_target, environment.now()),
            is_holding: false,
            sockets: BTreeMap::new(),
            to_target: None,
            from_source: None,
            is_staged: false,
            watch: Watch::new(),
            reports: vec![InstanceReport::Ready { pid: 1 }],
        };
        instance.bind_address(placement, environment);
        instance
    }

    pub fn is_frozen(&self) -> bool {
        self.is_holding && !self.holder.is_running()
    }

    /// Returns whether it runs, has no connections, and has all memory back in its budget.
    pub fn is_drained(&self) -> bool {
        self.holder.is_running() && self.budget.used() == 0
    }

    pub fn run_step(&mut self, environment: &mut Environment) {
        self.holder.handle_time(environment.now());
        if environment.can_reach_control(&self.health) {
            self.exchange_with_control(environment);
        }
        self.run_actions(environment);
        if self.has_exited {
            return;
        }
        let is_connected = self.health.data_cut_until_ms <= environment.now_ms;
        if is_connected {
            self.accept_sockets(environment);
            self.run_source(environment);
            self.run_target(environment);
            self.read_links(environment);
            self.health.should_break_links = false;
        }
        self.run_service(environment);
        for link in self.holder.links_with_output().filter(|_| is_connected).collect::<Vec<_>>() {
            let write = |output: &mut _, limit| self.holder.write_output(link, output, limit);
            self.sockets[&link].write_if_ready(write);
        }
    }

    fn id(&self) -> InstanceId {
        self.launch.placement.instance_id
    }

    fn bind_address(&self, placement: Placement, environment: &mut Environment) {
        let (instance_id, service_id) = (self.id(), self.launch.service_id);
        let listener = Listener { instance_id, service_id, accept_queue: Vec::new() };
        let previous = environment.network.insert(placement.private_address, listener);
        assert!(previous.is_none(), "control assigned an address that is still bound");
    }

    fn exchange_with_control(&mut self, environment: &mut Environment) {
        let instance_id = self.id();
        if !self.reports.is_empty() {
            // A report whose reply is lost is sent again.
            let is_reply_lost = environment.draw_bool(0.1);
            let reports =
                if is_reply_lost { self.reports.clone() } else { self.reports.split_off(0) };
            let _ = environment.commit_command(Command::InstanceReports { instance_id, reports });
        }
        let Environment { control, now_ms, .. } = environment;
        control.scheduler.record_instance_heartbeat(
            instance_id,
            InstanceHeartbeat::default(),
            *now_ms,
        );
        let view = self.watch.poll_view(|since| control.map.watch_instance(instance_id, since));
        let Some((view, _)) = view.expect("an instance's watch does not fail") else { return };
        self.has_exited |= view.directive == Directive::Stop;
        if view.roster.version > self.launch.roster.version {
            self.holder.handle_roster(&view.roster);
            self.reports.push(InstanceReport::RosterApplied { version: view.roster.version });
            self.launch.roster = view.roster;
        }
        if let Some(route) = &view.route {
            self.holder.handle_route(route);
        }
        self.holder.handle_route_propagated(view.propagated_epoch);
        self.run_actions(environment);
        self.reports.extend(view.activity_query.map(|query| match self.is_holding {
            true => InstanceReport::Active { epoch: self.holder.placement().epoch },
            false => InstanceReport::Inactive { query },
        }));
    }

    fn accept_sockets(&mut self, environment: &mut Environment) {
        let id = self.id();
        for listener in environment.network.values_mut().filter(|it| it.instance_id == id) {
            for (gateway_name, socket) in listener.accept_queue.drain(..) {
                match gateway_name {
                    Some(name) => _ = self.sockets.insert(self.holder.accept_link(name), socket),
                    None => self.from_source = Some(socket),
                }
            }
        }
    }

    fn start_transfer(&mut self, target: Placement, environment: &mut Environment) {
        let listener = environment.network.get_mut(&target.private_address);
        match listener.filter(|listener| listener.instance_id == target.instance_id) {
            Some(listener) => self.to_target = Some((target, listener.connect_socket(None))),
            None => self.holder.abort_move(target.epoch, MoveFailure::Failed("no target".into())),
        }
    }

    fn run_source(&mut self, environment: &mut Environment) {
        let Some((Placement { epoch, .. }, socket)) = &mut self.to_target else { return };
        if environment.draw_bool(0.5) {
            self.holder.select_backlogs();
        }
        // The last byte of a record says whether it is the checkpoint or a slice of backlogs.
        let mut record = Vec::new();
        let is_checkpoint = self.holder.handover_step(*epoch) == Some(HandoverStep::Prepared)
            && environment.draw_bool(0.5)
            && self.holder.freeze(*epoch, &mut record);
        if self.holder.is_running() {
            self.holder.write_backlogs(&mut record, 4096);
        }
        if !record.is_empty() {
            record.push(is_checkpoint.into());
            socket.send_bytes(&record.len().to_le_bytes());
            socket.send_bytes(&record);
        }
        let is_open = socket.receive_bytes(environment) && !self.health.should_break_links;
        if !socket.input.is_empty() {
            self.holder.handle_staged(*epoch);
        } else if !is_open {
            self.holder.abort_move(*epoch, MoveFailure::Failed("the transfer broke".into()));
        }
    }

    fn run_target(&mut self, environment: &mut Environment) {
        let Some(socket) = &mut self.from_source else { return };
        let is_open = socket.receive_bytes(environment) && !self.health.should_break_links;
        if self.is_staged && !socket.input.is_empty() {
            self.holder.handle_release(self.launch.placement.epoch);
        }
        while let Some((length, rest)) = socket.input.split_first_chunk()
            && let Some(([record @ .., is_checkpoint], rest)) =
                rest.split_at_checked(usize::from_le_bytes(*length))
        {
            self.is_staged = *is_checkpoint == 1;
            let restore =
                if self.is_staged { Holder::restore_checkpoint } else { Holder::restore_backlogs };
            restore(&mut self.holder, record).expect("the record is intact");
            socket.input = rest.to_vec();
            if self.is_staged {
                socket.send_bytes(&[1]);
            }
        }
        self.from_source.take_if(|_| !is_open);
    }

    fn read_links(&mut self, environment: &mut Environment) {
        for link in self.sockets.keys().copied().collect::<Vec<_>>() {
            let Some(socket) = self.sockets.get_mut(&link) else { continue };
            let is_open = socket.receive_bytes(environment) && !self.health.should_break_links;
            let input = std::mem::take(&mut socket.input);
            let mut rest = &input[..];
            while let Some((tunnel, event)) = self.holder.poll_input(link, &mut rest) {
                self.run_actions(environment);
                self.create_traffic(tunnel, environment).handle_event(event);
            }
            self.sockets.entry(link).and_modify(|socket| socket.input = rest.to_vec());
            if !is_open {
                self.sockets.remove(&link);
                self.holder.handle_link_closed(link);
            }
        }
    }

    fn run_service(&mut self, environment: &mut Environment) {
        self.run_actions(environment);
        if self.holder.is_running() {
            for tunnel in self.holder.tunnels().map(Tunnel::id).collect::<Vec<_>>() {
                self.create_traffic(tunnel, environment).run_connections();
            }
        }
        while let Some((tunnel, event)) = self.holder.poll_event() {
            self.create_traffic(tunnel, environment).handle_event(event);
        }
    }

    fn create_traffic<'a>(
        &'a mut self,
        id: TunnelId,
        environment: &'a mut Environment,
    ) -> Traffic<'a> {
        assert!(self.is_holding, "P1: service code runs outside activation and release");
        let tunnel = self.holder.tunnel_mut(id).expect("P1: a frozen instance got an event");
        let lineage = (self.launch.service_id, self.launch.generation);
        Traffic { side: Side::Service, lineage, tunnel, environment }
    }

    fn run_actions(&mut self, environment: &mut Environment) {
        while let Some(action) = self.holder.poll_action() {
            environment.print_trace(self.id(), &action);
            self.run_action(action, environment);
        }
    }

    fn run_action(&mut self, action: Action<Endpoint>, environment: &mut Environment) {
        let lineage = (self.launch.service_id, self.launch.generation);
        match action {
            Action::Close { link, .. } => _ = self.sockets.remove(&link),
            Action::Activated { epoch } => {
                if environment.checker.check_activation(lineage, epoch) && lineage.1.0 > 1 {
                    environment.count_event("takeovers");
                }
                self.is_holding = true;
                self.reports.push(InstanceReport::Active { epoch });
            }
            Action::TunnelLost { reason, streams, .. } => {
                check_resets(environment, reason, streams)
            }
            Action::StartTransfer(grant) => self.start_transfer(grant.target, environment),
            Action::Bind(placement) => {
                self.bind_address(placement, environment);
                self.holder.handle_bound(placement.epoch);
            }
            Action::Aborted { epoch, failure } => {
                environment.count_event("aborts");
                self.to_target = None;
                let reason = failure.to_string();
                self.reports.push(InstanceReport::Aborted { epoch, reason, is_retryable: true });
            }
            Action::Released { target: Placement { epoch, .. }, .. } => {
                if let Some((_, socket)) = &self.to_target {
                    environment.checker.record_release(lineage, epoch);
                    socket.send_bytes(&[1]);
                    self.is_holding = false;
                }
                environment.count_event(if self.is_holding { "readdresses" } else { "releases" });
                self.reports
                    .push(InstanceReport::Released { epoch, statistics: Default::default() });
            }
            Action::Unbind(Placement { epoch, private_address, .. }) => {
                environment.network.remove(&private_address);
                self.reports.push(InstanceReport::Unbound { epoch });
            }
            Action::Exit(_) => self.has_exited = true,
        }
    }
}
