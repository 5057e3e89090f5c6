//! Random requests and faults, with reports that arrive late, out of order and repeatedly.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::IndexedRandom};
use splice_api::*;
use splice_map::{Command, RecoveryStep, RouteMap, SchedulerConfig};
use splice_proto::{
    id::{Epoch, Generation, InstanceId, MapVersion, MoveId, ServiceId},
    route::{Placement, Route},
};

use crate::fleet::*;

const HOSTS: [&str; 3] = ["h0", "h1", "h2"];
const GATEWAYS: [&str; 2] = ["g0", "g1"];
const SERVICE_COUNT: usize = 3;
const SPARE_ADDRESS_COUNT: u64 = 4;

/// A fault of a node that the checker must detect.
#[derive(Clone, Copy, PartialEq)]
enum SeededBug {
    /// Gateway `g1` confirms versions without dropping old generations.
    FalseConfirmation,
    /// A holder opens its gate once its view lacks the replica, also after a promotion.
    GateOpensWithoutDrop,
    /// A holder opens its gate when it requests the drop.
    GateOpensOnRequest,
}

/// What a process has really done, which the map learns late or never.
struct Process {
    service_id: ServiceId,
    generation: Generation,
    /// The epoch at which it holds the service.
    active_epoch: Option<Epoch>,
    /// The highest epoch at which it has activated, released or aborted.
    decided_epoch: Epoch,
    has_exited: bool,
    /// The replica without whose acknowledgement it releases no output.
    gating_replica: Option<Placement>,
    /// It was launched as a replica, and has not reported its activation.
    is_replica: bool,
}

#[derive(Default)]
struct GatewayState {
    version: Option<MapVersion>,
    routes: BTreeMap<ServiceId, Route>,
}

struct Simulation {
    fleet: Fleet,
    random: ChaCha8Rng,
    processes: BTreeMap<InstanceId, Process>,
    gateways: BTreeMap<&'static str, GatewayState>,
    reports_in_flight: Vec<Command>,
    has_replicas: bool,
    has_terminations: bool,
    has_shutdowns: bool,
    seeded_bug: Option<SeededBug>,
}

impl Simulation {
    fn new(seed: u64, has_replicas: bool, seeded_bug: Option<SeededBug>) -> Self {
        let config = SchedulerConfig {
            node_timeout_ms: 200,
            holder_timeout_ms: 200,
            activity_query_timeout_ms: 200,
            start_timeout_ms: 1_000,
            ..SchedulerConfig::default()
        };
        let mut fleet = Fleet::with_hosts(0, config);
        for host in HOSTS {
            let pool = format!("10.0.0.1:1-{}", SERVICE_COUNT as u64 + SPARE_ADDRESS_COUNT);
            fleet.register_host(host, &pool).unwrap();
        }
        fleet.replica = RouteMap::decode_snapshot(&fleet.map.encode_snapshot()).ok();
        let (processes, gateways, reports_in_flight) = Default::default();
        let random = ChaCha8Rng::seed_from_u64(seed);
        Self {
            fleet,
            random,
            processes,
            gateways,
            reports_in_flight,
            has_replicas,
            has_terminations: false,
            has_shutdowns: false,
            seeded_bug,
        }
    }

    /// Returns the number of failovers.
    fn run(mut self) -> Result<u64, String> {
        for _ in 0..400 {
            self.inject_event();
            if self.has_terminations {
                self.inject_termination();
            }
            self.step()?;
        }
        self.fleet.silence_nodes(&[]);
        for _ in 0..5_000 {
            self.step()?;
            let status = self.fleet.get_status();
            let free_count = SERVICE_COUNT as u64 + SPARE_ADDRESS_COUNT
                - u64::from(status.service_count + status.replicated_service_count);
            let active_count = self.iter_active_processes().count();
            if status.moves.is_empty()
                && status.unavailable_service_count == 0
                && status.unprotected_service_count == 0
                && status.hosts[0].free_address_count == free_count
                && active_count == status.service_count as usize
            {
                let replica = self.fleet.replica.unwrap().encode_snapshot();
                require(replica == self.fleet.map.encode_snapshot(), "replicas diverged")?;
                return Ok(status.failover_count);
            }
        }
        Err(format!("no recovery after the faults ended: {:#?}", self.fleet.get_status()))
    }

    fn inject_event(&mut self) {
        let index = self.random.random_range(0..SERVICE_COUNT);
        let name = format!("s{index}");
        let command = match self.random.random_range(0..100) {
            0..10 => {
                let spec = build_spec(&name, &format!("tcp://0.0.0.0:{}", index + 1));
                Command::CreateService(ServiceSpec { replicas: self.has_replicas.into(), ..spec })
            }
            // Each move drops the replica, so frequent ones would leave none in sync.
            10..25 if self.has_replicas => return self.suspect_peer(),
            43 if self.has_replicas => {
                let replicas = Some(self.random.random_bool(0.8).into());
                Command::UpdateService {
                    name,
                    update: ServiceUpdate { replicas, ..Default::default() },
                }
            }
            10..20 => Command::RequestMove(build_move(&name)),
            20..27 => Command::RequestMove(build_readdress(&name)),
            27..30 => {
                let moves = self.fleet.get_status().moves;
                Command::CancelMove(moves.first().map_or(MoveId(0), |status| status.move_id))
            }
            30 => Command::Reshuffle(ReshuffleRequest::default()),
            31 => Command::RestartService { name },
            32 => build_deletion(&name),
            33..36 => return self.crash_instance(),
            36..38 => return self.fleet.replace_leader(),
            38..43 => {
                let nodes = HOSTS.into_iter().chain(GATEWAYS);
                let silent: Vec<_> = nodes.filter(|_| self.random.random_bool(0.2)).collect();
                return self.fleet.silence_nodes(&silent);
            }
            _ => return,
        };
        let _ = self.fleet.apply(command);
    }

    /// Gives a holder a deadline, and starts a spare target as a leader of release 0.4.0 may.
    fn inject_termination(&mut self) {
        for Service { service_id, holder, move_id, .. } in self.fleet.map.list_services() {
            if let Some(holder) =
                holder.as_ref().filter(|_| self.has_shutdowns && self.random.random_bool(0.03))
            {
                let (instance_id, remaining_ms) = (holder.instance_id, 20_000);
                let report = AgentReport::ShutdownStarted { instance_id, remaining_ms };
                self.fleet.report_as_agent(&holder.host, report);
            }
            if let Some(holder) = holder.filter(|_| self.random.random_bool(0.03)) {
                self.send_report(holder.instance_id, InstanceReport::MoveRequested);
            }
            if let Some(epoch) = move_id.and_then(|id| self.fleet.get_move(id).epoch) {
                let host = HOSTS.choose(&mut self.random).unwrap().to_string();
                let step = RecoveryStep::LaunchSpareTarget { service_id, epoch, host };
                self.fleet.apply(step.into()).unwrap();
            }
        }
    }

    fn crash_instance(&mut self) {
        if let Some((host, instance)) = self.fleet.list_instances().choose(&mut self.random) {
            self.step_instance(
                host,
                &AgentInstance { directive: Directive::Stop, ..instance.clone() },
            );
        }
    }

    /// Lets a holder or its replica suspect the other, which may well be alive.
    fn suspect_peer(&mut self) {
        let holders = self.iter_active_processes();
        let pairs: Vec<_> =
            holders.filter_map(|(&id, it)| Some((id, it.gating_replica?))).collect();
        let Some(&(holder_id, Placement { instance_id, epoch, .. })) =
            pairs.choose(&mut self.random)
        else {
            return;
        };
        if self.random.random_bool(0.5) {
            return self.send_report(instance_id, InstanceReport::HolderLost { epoch });
        }
        self.send_report(
            holder_id,
            InstanceReport::ReplicaLost { epoch, reason: "timeout".into() },
        );
        if self.seeded_bug == Some(SeededBug::GateOpensOnRequest) {
            self.processes.get_mut(&holder_id).unwrap().gating_replica = None;
        }
    }

    /// Opens or closes the gate of a holder, and answers what control asks about replicas.
    fn step_replication(&mut self, instance_id: InstanceId, view: &InstanceView) {
        let holder = view.route.as_ref().and_then(|route| route.holder);
        let is_holder = holder.is_some_and(|holder| holder.instance_id == instance_id);
        let process = self.processes.get_mut(&instance_id).unwrap();
        if process.has_exited {
            return;
        }
        process.gating_replica.take_if(|replica| match self.seeded_bug {
            Some(SeededBug::GateOpensWithoutDrop) => view.replica != Some(*replica),
            _ => is_holder && view.dropped_replica_epoch >= replica.epoch,
        });
        let mut reports = Vec::new();
        if let Some(epoch) = process.active_epoch.filter(|_| is_holder) {
            if let Some(replica) = view.replica.filter(|_| process.gating_replica.is_none()) {
                process.gating_replica = Some(replica);
                reports.push(InstanceReport::ReplicaInSync { epoch: replica.epoch });
            }
            reports.extend(
                std::mem::take(&mut process.is_replica).then_some(InstanceReport::Active { epoch }),
            );
        }
        reports.extend(
            view.should_report_replica_support
                .then_some(InstanceReport::ReplicaSupport { refusal: None }),
        );
        reports
            .extend(view.replica_query.map(|query| InstanceReport::ReplicaQueryAnswered { query }));
        reports.into_iter().for_each(|report| self.send_report(instance_id, report));
    }

    fn step(&mut self) -> Result<(), String> {
        for name in GATEWAYS {
            if !self.fleet.silent_nodes.contains(name) {
                self.step_gateway(name)?;
            }
        }
        self.fleet.tick();
        let mut addresses = BTreeSet::new();
        for (host, instance) in self.fleet.list_instances() {
            let is_unique = instance.addresses.iter().all(|found| addresses.insert(found.address));
            require(is_unique, "two instances have one address")?;
            if !self.fleet.silent_nodes.contains(&host) && self.random.random_bool(0.7) {
                self.step_instance(&host, &instance);
            }
        }
        for command in std::mem::take(&mut self.reports_in_flight) {
            let is_delivered = self.random.random_bool(0.6);
            if is_delivered {
                self.fleet.apply(command.clone()).unwrap();
            }
            if !is_delivered || self.random.random_bool(0.3) {
                self.reports_in_flight.push(command);
            }
        }
        self.check_single_holder()
    }

    fn step_gateway(&mut self, name: &'static str) -> Result<(), String> {
        let gateway = self.gateways.entry(name).or_default();
        let event = self.fleet.map.watch_gateway(name, gateway.version).unwrap();
        let applied_version = event.version();
        let (mut routes, view) = match event {
            WatchEvent::Snapshot { view, .. } => (BTreeMap::new(), view),
            WatchEvent::Delta { view, .. } => (gateway.routes.clone(), view),
            WatchEvent::Keepalive { .. } => (gateway.routes.clone(), GatewayView::default()),
        };
        gateway.version = Some(applied_version);
        let load = GatewayHeartbeat {
            applied_version,
            supports_replicas: true,
            ..GatewayHeartbeat::default()
        };
        self.fleet.gateway_loads.insert(name.to_owned(), load);

        let is_faulty = self.seeded_bug == Some(SeededBug::FalseConfirmation) && name == "g1";
        routes.retain(|service_id, _| !view.removed_services.contains(service_id));
        for GatewayService { route, .. } in view.services {
            let get_order =
                |route: &Route| (route.generation, route.holder.map(|found| found.epoch));
            let previous = gateway.routes.get(&route.service_id).unwrap_or(&route);
            require(get_order(previous) <= get_order(&route), "a route went backward")?;
            require(*previous == route || previous.version < route.version, "a version repeated")?;
            if !is_faulty || previous.generation == route.generation {
                routes.insert(route.service_id, route);
            }
        }
        gateway.routes = routes;
        let expected = unwrap_snapshot(self.fleet.map.watch_gateway(name, None)).services;
        let is_equal = gateway.routes.values().eq(expected.iter().map(|service| &service.route));
        require(is_equal || is_faulty, "the deltas do not add up to the snapshot")
    }

    fn step_instance(&mut self, host: &str, instance: &AgentInstance) {
        let instance_id = instance.instance_id;
        let view = self.fleet.get_instance_view(instance_id);
        let route = view.route.clone().unwrap();
        let process = self.processes.entry(instance_id).or_insert(Process {
            service_id: route.service_id,
            generation: route.generation,
            active_epoch: None,
            decided_epoch: Epoch(0),
            has_exited: false,
            gating_replica: None,
            is_replica: self.fleet.map.get_launch(host, instance_id).is_ok_and(|it| it.is_replica),
        });
        let holder = route.holder.filter(|holder| holder.instance_id == instance_id);
        // An instance may see its view some steps before its agent stops it.
        let is_deposed = instance.directive == Directive::Stop && process.gating_replica.is_some();
        if let Some(report) =
            get_agent_report(instance).filter(|_| !is_deposed || self.random.random_bool(0.3))
        {
            process.has_exited |= matches!(report, AgentReport::Exited { .. });
            let command = Command::AgentReports { host: host.to_owned(), reports: vec![report] };
            self.reports_in_flight.push(command);
        }
        if process.has_exited {
            return;
        }
        if let Some(holder) = holder.filter(|holder| holder.epoch > process.decided_epoch) {
            (process.active_epoch, process.decided_epoch) = (Some(holder.epoch), holder.epoch);
        }
        let active_epoch = process.active_epoch;
        self.step_replication(instance_id, &view);
        let report = match (instance.pid, active_epoch, view.activity_query) {
            (None, ..) => InstanceReport::Ready { pid: 1 },
            (_, Some(epoch), _) if holder.is_none() => InstanceReport::Active { epoch },
            (_, None, Some(query)) => InstanceReport::Inactive { query },
            (_, Some(epoch), _) => return self.decide_grant(instance_id, epoch, &route),
            _ => return,
        };
        self.send_report(instance_id, report);
    }

    /// Lets the holder of `epoch` release to, or abort, a new grant.
    fn decide_grant(&mut self, source_id: InstanceId, epoch: Epoch, route: &Route) {
        let source = self.processes.get_mut(&source_id).unwrap();
        let Some(grant) = route.pending.filter(|grant| grant.target.epoch > source.decided_epoch)
        else {
            return;
        };
        source.decided_epoch = grant.target.epoch;
        let (report, unbound_epoch) = if grant.cancel_requested || self.random.random_bool(0.2) {
            (build_abort(&grant, true), grant.target.epoch)
        } else {
            source.active_epoch = None;
            let target = self.processes.get_mut(&grant.target.instance_id).unwrap();
            (target.active_epoch, target.decided_epoch) =
                (Some(grant.target.epoch), grant.target.epoch);
            (build_release(&grant, 0), epoch)
        };
        self.send_report(source_id, report);
        if grant.target.instance_id == source_id {
            self.send_report(source_id, InstanceReport::Unbound { epoch: unbound_epoch });
        }
    }

    fn send_report(&mut self, instance_id: InstanceId, report: InstanceReport) {
        self.reports_in_flight
            .push(Command::InstanceReports { instance_id, reports: vec![report] });
    }

    fn iter_active_processes(&self) -> impl Iterator<Item = (&InstanceId, &Process)> {
        self.processes.iter().filter(|(_, found)| found.active_epoch.is_some() && !found.has_exited)
    }

    /// Returns whether a replica that has activated holds back the output of `process` forever.
    fn is_deposed(&self, process: &Process) -> bool {
        let replica = process.gating_replica.and_then(|it| self.processes.get(&it.instance_id));
        replica.is_some_and(|replica| replica.decided_epoch > Epoch(0))
    }

    /// No gateway gets output from an active process while another of its generation, or a later
    /// one, can send output too.
    fn check_single_holder(&self) -> Result<(), String> {
        let iter_holders = || self.iter_active_processes().filter(|(_, it)| !self.is_deposed(it));
        iter_holders().try_for_each(|(id, process)| {
            let mut routes =
                self.gateways.values().filter_map(|found| found.routes.get(&process.service_id));
            let is_reachable = routes.any(|route| route.generation == process.generation);
            let has_successor = iter_holders().any(|(other_id, other)| {
                other_id != id
                    && other.service_id == process.service_id
                    && other.generation >= process.generation
            });
            require(!(is_reachable && has_successor), "two instances hold one service")
        })
    }
}

fn require(condition: bool, violation: &str) -> Result<(), String> {
    if condition { Ok(()) } else { Err(violation.to_owned()) }
}

/// Returns the number of failovers. `SPLICE_MAP_SEEDS` sets the number of seeds.
fn run_seeds(has_replicas: bool) -> u64 {
    let seed_count = std::env::var("SPLICE_MAP_SEEDS").map_or(200, |count| count.parse().unwrap());
    let run_seed = |seed| {
        let result = Simulation::new(seed, has_replicas, None).run();
        result.unwrap_or_else(|error| panic!("seed {seed}: {error}"))
    };
    (0..seed_count).map(run_seed).sum()
}

#[test]
fn invariants_hold_and_the_fleet_recovers() {
    assert_eq!(run_seeds(false), 0);
}

#[test]
fn invariants_hold_and_every_replica_is_rebuilt() {
    let failover_count = run_seeds(true);
    assert!(failover_count > 500, "only {failover_count} failovers");
}

#[test]
fn invariants_hold_with_spare_targets() {
    for seed in 0..100 {
        let simulation = Simulation::new(seed, seed % 2 == 0, None);
        let result = Simulation { has_terminations: true, ..simulation }.run();
        result.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

#[test]
fn invariants_hold_with_shutdowns() {
    for seed in 0..50 {
        let simulation = Simulation::new(seed, seed % 2 == 0, None);
        let result = Simulation { has_terminations: true, has_shutdowns: true, ..simulation }.run();
        result.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

#[test]
fn checker_detects_each_seeded_bug() {
    use SeededBug::*;
    for bug in [FalseConfirmation, GateOpensWithoutDrop, GateOpensOnRequest] {
        let run_seed = |seed| Simulation::new(seed, bug != FalseConfirmation, Some(bug)).run();
        let violation = (0..200).find_map(|seed| run_seed(seed).err());
        assert_contains(violation, "two instances hold one service");
    }
}
