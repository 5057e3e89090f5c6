//! A map and its scheduler, with fake agents, instances and gateways.

use std::collections::{BTreeMap, BTreeSet};

use splice_api::*;
use splice_map::{Command, Proposal, RecoveryStep, Reply, RouteMap, Scheduler, SchedulerConfig};
use splice_proto::{
    id::{InstanceId, MapVersion, MoveId},
    route::Grant,
};

pub const TICK_MS: u64 = 50;

pub struct Fleet {
    pub map: RouteMap,
    /// Applies every proposal too.
    pub replica: Option<RouteMap>,
    pub scheduler: Scheduler,
    pub now_ms: u64,
    /// Hosts and gateways that send nothing.
    pub silent_nodes: BTreeSet<String>,
    /// Replaces a gateway's heartbeat, which otherwise reports the current version and no load.
    pub gateway_loads: BTreeMap<String, GatewayHeartbeat>,
    /// Replaces a host's heartbeat, which otherwise reports no load.
    pub host_loads: BTreeMap<String, AgentHeartbeat>,
    pub state_bytes: u64,
    /// The digest of the program files on every host. With `None`, agents check none.
    pub program_digest: Option<u64>,
    /// Instances that send nothing, although their agent is live.
    pub paused_instances: BTreeSet<InstanceId>,
    /// Why instances cannot replicate.
    pub replica_refusal: Option<String>,
    /// The instances that have had a checkpoint as a replica, and have not activated.
    synced_replicas: BTreeSet<InstanceId>,
    config: SchedulerConfig,
    proposal_count: u64,
}

impl Fleet {
    /// Creates the hosts `h0` to `h2`, the gateways `g0` and `g1`, and service `s0` on `h0`.
    pub fn with_service() -> Self {
        let mut fleet = Self::with_hosts(3, SchedulerConfig::default());
        fleet.create_services(1, Some("h0"));
        fleet
    }

    pub fn with_hosts(host_count: usize, config: SchedulerConfig) -> Self {
        let mut fleet = Self {
            map: RouteMap::default(),
            replica: None,
            scheduler: Scheduler::new(config.clone(), 0, 0),
            now_ms: 0,
            silent_nodes: BTreeSet::new(),
            gateway_loads: BTreeMap::new(),
            host_loads: BTreeMap::new(),
            state_bytes: 0,
            program_digest: None,
            paused_instances: BTreeSet::new(),
            replica_refusal: None,
            synced_replicas: BTreeSet::new(),
            config,
            proposal_count: 0,
        };
        for index in 0..host_count {
            fleet.register_host(&format!("h{index}"), &format!("10.{index}.0.0/16:7000")).unwrap();
        }
        fleet.register_gateway("g0", 0);
        fleet.register_gateway("g1", 1);
        fleet
    }

    pub fn apply(&mut self, command: Command) -> Result<Reply, ApiError> {
        self.apply_with_key(command, None)
    }

    pub fn apply_with_key(
        &mut self,
        command: Command,
        key: Option<&str>,
    ) -> Result<Reply, ApiError> {
        self.proposal_count += 1;
        let mut seed = [0; 32];
        seed[..8].copy_from_slice(&self.proposal_count.to_le_bytes());
        let (actor, idempotency_key) = ("test".to_owned(), key.map(str::to_owned));
        let proposal = Proposal { time_ms: self.now_ms, seed, actor, idempotency_key, command };
        if let Some(replica) = &mut self.replica {
            replica.apply(postcard::from_bytes(&postcard::to_vec(&proposal).unwrap()).unwrap());
        }
        self.map.apply(proposal).reply
    }

    pub fn register_host(&mut self, name: &str, pool: &str) -> Result<Reply, ApiError> {
        let registration = build_registration(pool);
        self.apply(Command::RegisterHost { name: name.to_owned(), registration })
    }

    pub fn register_gateway(&mut self, name: &str, lock_id: u64) {
        let registration = GatewayRegistration { lock_id: Some(lock_id), ..Default::default() };
        self.apply(Command::RegisterGateway { name: name.to_owned(), registration }).unwrap();
    }

    /// Creates and starts the services `s0`, `s1` and so on.
    pub fn create_services(&mut self, count: usize, host: Option<&str>) {
        for index in 0..count {
            let spec = build_spec(&format!("s{index}"), &format!("tcp://0.0.0.0:{}", index + 1));
            let host = host.map(str::to_owned);
            self.apply(Command::CreateService(ServiceSpec { host, ..spec })).unwrap();
        }
        self.run_until_idle();
    }

    pub fn request_move(&mut self, request: MoveRequest) -> MoveId {
        match self.apply(Command::RequestMove(request)) {
            Ok(Reply::Move(status)) => status.move_id,
            reply => panic!("unexpected reply {reply:?}"),
        }
    }

    pub fn run_move(&mut self, request: MoveRequest) -> Move {
        let move_id = self.request_move(request);
        self.run_until_idle();
        self.get_move(move_id)
    }

    pub fn start_operation(&mut self, command: Command) -> OperationPlan {
        match self.apply(command) {
            Ok(Reply::Plan(plan)) => plan,
            reply => panic!("unexpected reply {reply:?}"),
        }
    }

    /// Takes a move of `s0` as far as its grant. Returns the source and the grant.
    pub fn grant_move(&mut self) -> (InstanceId, Grant) {
        self.request_move(build_move("s0"));
        self.tick();
        let target = self.get_service("s0").target.unwrap().instance_id;
        self.report(target, InstanceReport::Ready { pid: 1 });
        let route = self.get_instance_view(target).route.unwrap();
        (route.holder.unwrap().instance_id, route.pending.unwrap())
    }

    pub fn report(&mut self, instance_id: InstanceId, report: InstanceReport) {
        let reports = vec![report];
        if !self.map.are_reports_redundant(instance_id, &reports) {
            self.apply(Command::InstanceReports { instance_id, reports }).unwrap();
        }
    }

    pub fn report_as_agent(&mut self, host: &str, report: AgentReport) {
        self.apply(Command::AgentReports { host: host.to_owned(), reports: vec![report] }).unwrap();
    }

    pub fn report_exit(&mut self, instance_id: InstanceId) {
        let mut instances = self.list_instances().into_iter();
        let (host, _) = instances.find(|(_, found)| found.instance_id == instance_id).unwrap();
        self.report_as_agent(
            &host,
            AgentReport::Exited { instance_id, reason: "SIGKILL".into(), cause: None },
        );
    }

    pub fn silence_nodes(&mut self, names: &[&str]) {
        self.silent_nodes = names.iter().map(|&name| name.to_owned()).collect();
    }

    /// Makes `gateway` report that it hears the holders of `heard`, and not those of `silent`.
    pub fn report_reachability(&mut self, gateway: &str, heard: &[&str], silent: &[&str]) {
        let get_ids =
            |names: &[&str]| names.iter().map(|name| self.get_service(name).service_id).collect();
        let load = GatewayHeartbeat {
            applied_version: MapVersion(u64::MAX),
            reachable_suspects: get_ids(heard),
            silent_services: get_ids(silent),
            ..Default::default()
        };
        self.gateway_loads.insert(gateway.to_owned(), load);
    }

    /// Ends a restore into an empty map, with gateways that remember no routes.
    pub fn finish_restore(&mut self) {
        for Gateway { name, .. } in self.get_status().gateways {
            let inventory = GatewayInventory::default();
            self.apply(RecoveryStep::RecordGatewayInventory { name, inventory }.into()).unwrap();
        }
        self.apply(RecoveryStep::FinishAdoption.into()).unwrap();
        for Host { name: host, .. } in self.get_status().hosts {
            let inventory = AgentInventory::default();
            self.apply(RecoveryStep::RecordAgentInventory { host, inventory }.into()).unwrap();
        }
    }

    pub fn count_takeovers(&self) -> u64 {
        self.map.list_services().iter().map(|service| service.generation.0 - 1).sum()
    }

    /// Replaces the leader by one that starts from a snapshot.
    pub fn replace_leader(&mut self) {
        self.map = RouteMap::decode_snapshot(&self.map.encode_snapshot()).unwrap();
        self.scheduler = Scheduler::new(self.config.clone(), self.now_ms, self.proposal_count);
    }

    /// Advances the clock, sends heartbeats and applies one plan. Instances do nothing.
    pub fn tick(&mut self) {
        self.send_heartbeats();
        for command in self.scheduler.plan(&self.map, self.now_ms) {
            self.apply(command).unwrap();
        }
    }

    /// Advances the clock by one tick, and sends the heartbeats of hosts and gateways.
    pub fn send_heartbeats(&mut self) {
        self.now_ms += TICK_MS;
        let Status { hosts, gateways, map_version, .. } = self.get_status();
        for host in hosts.iter().filter(|host| !self.silent_nodes.contains(&host.name)) {
            let current =
                AgentHeartbeat { release: Some(Release::get_current()), ..Default::default() };
            let load = self.host_loads.get(&host.name).copied().unwrap_or(current);
            self.scheduler.record_agent_heartbeat(&host.name, load, self.now_ms);
        }
        for Gateway { name, incarnation, .. } in gateways {
            let current = GatewayHeartbeat {
                applied_version: map_version,
                supports_replicas: true,
                ..Default::default()
            };
            let load = self.gateway_loads.get(&name).cloned().unwrap_or(current);
            if !self.silent_nodes.contains(&name) {
                let heartbeat = GatewayHeartbeat { incarnation, ..load };
                self.scheduler.record_gateway_heartbeat(&name, heartbeat, self.now_ms);
            }
        }
    }

    pub fn tick_for(&mut self, duration_ms: u64) {
        (0..duration_ms / TICK_MS).for_each(|_| self.tick());
    }

    pub fn step(&mut self) {
        self.tick();
        self.step_instances();
    }

    /// Lets every instance on a live host, or its agent, take one step.
    pub fn step_instances(&mut self) {
        for (host, instance) in self.list_instances() {
            if !self.silent_nodes.contains(&host) {
                self.step_instance(&host, &instance);
            }
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms / TICK_MS).for_each(|_| self.step());
    }

    /// Steps until every service has a holder and no move is left. Returns the peak of `measure`.
    pub fn measure_peak(&mut self, measure: impl Fn(&Status) -> u32) -> u32 {
        let mut peak = 0;
        for _ in 0..10_000 {
            self.tick();
            peak = peak.max(measure(&self.get_status()));
            self.step_instances();
            let status = self.get_status();
            if status.moves.is_empty() && status.unavailable_services.is_empty() {
                return peak;
            }
        }
        panic!("the fleet is not idle: {:#?}", self.get_status());
    }

    pub fn run_until_idle(&mut self) {
        self.measure_peak(|_| 0);
    }

    pub fn get_status(&self) -> Status {
        self.scheduler.get_status(&self.map, self.now_ms, String::new(), Vec::new())
    }

    pub fn get_service(&self, name: &str) -> Service {
        self.map.get_service(name).unwrap()
    }

    pub fn get_holder(&self, name: &str) -> Instance {
        self.get_service(name).holder.unwrap()
    }

    pub fn get_move(&self, move_id: MoveId) -> Move {
        self.map.get_move(move_id).unwrap()
    }

    pub fn get_instance_view(&self, instance_id: InstanceId) -> InstanceView {
        unwrap_snapshot(self.map.watch_instance(instance_id, None))
    }

    /// Returns every instance in an agent's view, with its host.
    pub fn list_instances(&self) -> Vec<(String, AgentInstance)> {
        let mut instances = Vec::new();
        for Host { name, .. } in self.scheduler.list_hosts(&self.map, self.now_ms) {
            // After a restore, an agent gets no view until it has answered.
            let Ok(WatchEvent::Snapshot { view, .. }) = self.map.watch_agent(&name, None) else {
                let error = self.map.watch_agent(&name, None).err();
                assert_contains(error.map(|it| it.message), "restore");
                continue;
            };
            instances.extend(view.instances.into_iter().map(|instance| (name.clone(), instance)));
        }
        instances
    }

    pub fn step_instance(&mut self, host: &str, instance: &AgentInstance) {
        let instance_id = instance.instance_id;
        if let Some(report) = get_agent_report(instance) {
            return self.report_as_agent(host, report);
        }
        if instance.pid.is_none() {
            return match self
                .program_digest
                .filter(|&it| instance.program_digest.is_some_and(|expected| expected != it))
            {
                Some(program_digest) => self.report_as_agent(
                    host,
                    AgentReport::ProgramDiffers { instance_id, program_digest },
                ),
                None => self.report(instance_id, InstanceReport::Ready { pid: 1 }),
            };
        }
        if self.paused_instances.contains(&instance_id) {
            return;
        }
        let view = self.get_instance_view(instance_id);
        if view.should_send_heartbeats {
            self.scheduler.record_instance_heartbeat(instance_id, Default::default(), self.now_ms);
        }
        let route = view.route.unwrap();
        let holder = route.holder.filter(|holder| holder.instance_id == instance_id);
        if view.should_report_replica_support {
            let refusal = self.replica_refusal.clone();
            self.report(instance_id, InstanceReport::ReplicaSupport { refusal });
        }
        if let Some(query) = view.replica_query {
            self.report(instance_id, InstanceReport::ReplicaQueryAnswered { query });
        }
        if let Some(holder) = holder.filter(|_| self.synced_replicas.remove(&instance_id)) {
            self.report(instance_id, InstanceReport::Active { epoch: holder.epoch });
        }
        if let Some(replica) = view.replica.filter(|_| holder.is_some())
            && self.synced_replicas.insert(replica.instance_id)
        {
            self.report(instance_id, InstanceReport::ReplicaInSync { epoch: replica.epoch });
        }
        let Some((holder, grant)) = holder.zip(route.pending) else { return };
        let (report, unbound_epoch) = if grant.cancel_requested {
            (build_abort(&grant, false), grant.target.epoch)
        } else {
            (build_release(&grant, self.state_bytes), holder.epoch)
        };
        self.report(instance_id, report);
        if grant.target.instance_id == instance_id {
            self.report(instance_id, InstanceReport::Unbound { epoch: unbound_epoch });
        }
    }
}

/// Returns the report that an agent owes for `instance`.
pub fn get_agent_report(instance: &AgentInstance) -> Option<AgentReport> {
    let instance_id = instance.instance_id;
    if instance.directive != Directive::Run {
        return Some(AgentReport::Exited {
            instance_id,
            reason: "exit status 0".to_owned(),
            cause: None,
        });
    }
    instance.addresses.iter().find_map(|&AssignedAddress { epoch, state, .. }| match state {
        AddressState::Adding => Some(AgentReport::AddressAdded { instance_id, epoch }),
        AddressState::Removing => Some(AgentReport::AddressRemoved { instance_id, epoch }),
        AddressState::Assigned => None,
    })
}

pub fn build_spec(name: &str, url: &str) -> ServiceSpec {
    let (listen, command) = (vec![url.parse().unwrap()], vec!["server".to_owned()]);
    ServiceSpec { name: name.to_owned(), listen, command, ..ServiceSpec::default() }
}

pub fn build_registration(pool: &str) -> HostRegistration {
    HostRegistration {
        pool: pool.parse().unwrap(),
        max_instances: None,
        failure_domain: None,
        origin: None,
    }
}

pub fn build_move(service: &str) -> MoveRequest {
    MoveRequest { service: service.to_owned(), ..MoveRequest::default() }
}

pub fn build_readdress(service: &str) -> MoveRequest {
    MoveRequest { mode: MoveMode::Readdress, ..build_move(service) }
}

pub fn build_deletion(service: &str) -> Command {
    Command::DeleteService { name: service.to_owned(), expected_version: None }
}

pub fn build_release(grant: &Grant, state_bytes: u64) -> InstanceReport {
    let statistics = HandoverStatistics { state_bytes, ..HandoverStatistics::default() };
    InstanceReport::Released { epoch: grant.target.epoch, statistics }
}

pub fn build_abort(grant: &Grant, is_retryable: bool) -> InstanceReport {
    InstanceReport::Aborted {
        epoch: grant.target.epoch,
        reason: "deadline".into(),
        is_retryable,
        is_service_fault: false,
        stall_us: None,
        details: AbortDetails::default(),
    }
}

pub fn unwrap_snapshot<View>(event: Result<WatchEvent<View>, ApiError>) -> View {
    let WatchEvent::Snapshot { view, .. } = event.unwrap() else { panic!("expected a snapshot") };
    view
}

#[track_caller]
pub fn assert_contains(text: Option<String>, expected: &str) {
    assert!(
        text.as_ref().is_some_and(|text| text.contains(expected)),
        "{text:?} lacks {expected:?}"
    );
}
