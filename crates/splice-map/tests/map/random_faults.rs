//! Random requests and faults, with reports that arrive late, out of order and repeatedly.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::IndexedRandom};
use splice_api::*;
use splice_map::{Command, RouteMap, SchedulerConfig};
use splice_proto::{
    id::{Epoch, Generation, InstanceId, MapVersion, MoveId, ServiceId},
    route::Route,
};

use crate::fleet::*;

const HOSTS: [&str; 3] = ["h0", "h1", "h2"];
const GATEWAYS: [&str; 2] = ["g0", "g1"];
const SERVICE_COUNT: usize = 3;
const SPARE_ADDRESS_COUNT: u64 = 4;

/// What a process has really done, which the map learns late or never.
struct Process {
    service_id: ServiceId,
    generation: Generation,
    /// The epoch at which it holds the service.
    active_epoch: Option<Epoch>,
    /// The highest epoch at which it has activated, released or aborted.
    decided_epoch: Epoch,
    has_exited: bool,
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
    /// A seeded bug: gateway `g1` confirms versions without dropping old generations.
    has_false_confirmations: bool,
}

impl Simulation {
    fn new(seed: u64, has_false_confirmations: bool) -> Self {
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
        Self { fleet, random, processes, gateways, reports_in_flight, has_false_confirmations }
    }

    fn run(mut self) -> Result<(), String> {
        for _ in 0..400 {
            self.inject_event();
            self.step()?;
        }
        self.fleet.silence_nodes(&[]);
        for _ in 0..5_000 {
            self.step()?;
            let status = self.fleet.get_status();
            let free_count =
                SERVICE_COUNT as u64 + SPARE_ADDRESS_COUNT - u64::from(status.service_count);
            let active_count = self.iter_active_processes().count();
            if status.moves.is_empty()
                && status.unavailable_service_count == 0
                && status.hosts[0].free_address_count == free_count
                && active_count == status.service_count as usize
            {
                let replica = self.fleet.replica.unwrap().encode_snapshot();
                return require(replica == self.fleet.map.encode_snapshot(), "replicas diverged");
            }
        }
        Err(format!("no recovery after the faults ended: {:#?}", self.fleet.get_status()))
    }

    fn inject_event(&mut self) {
        let index = self.random.random_range(0..SERVICE_COUNT);
        let name = format!("s{index}");
        let command = match self.random.random_range(0..100) {
            0..10 => {
                Command::CreateService(build_spec(&name, &format!("tcp://0.0.0.0:{}", index + 1)))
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

    fn crash_instance(&mut self) {
        if let Some((host, instance)) = self.fleet.list_instances().choose(&mut self.random) {
            self.step_instance(
                host,
                &AgentInstance { directive: Directive::Stop, ..instance.clone() },
            );
        }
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
        let load = GatewayHeartbeat { applied_version, ..GatewayHeartbeat::default() };
        self.fleet.gateway_loads.insert(name.to_owned(), load);

        let is_faulty = self.has_false_confirmations && name == "g1";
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
        let route = view.route.unwrap();
        let process = self.processes.entry(instance_id).or_insert(Process {
            service_id: route.service_id,
            generation: route.generation,
            active_epoch: None,
            decided_epoch: Epoch(0),
            has_exited: false,
        });
        if let Some(report) = get_agent_report(instance) {
            process.has_exited |= matches!(report, AgentReport::Exited { .. });
            let command = Command::AgentReports { host: host.to_owned(), reports: vec![report] };
            self.reports_in_flight.push(command);
        }
        if process.has_exited {
            return;
        }
        let holder = route.holder.filter(|holder| holder.instance_id == instance_id);
        if let Some(holder) = holder.filter(|holder| holder.epoch > process.decided_epoch) {
            (process.active_epoch, process.decided_epoch) = (Some(holder.epoch), holder.epoch);
        }
        let report = match (instance.pid, process.active_epoch, view.activity_query) {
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

    /// No gateway reaches an active process while another of its generation, or a later one, is
    /// active too.
    fn check_single_holder(&self) -> Result<(), String> {
        self.iter_active_processes().try_for_each(|(id, process)| {
            let mut routes =
                self.gateways.values().filter_map(|found| found.routes.get(&process.service_id));
            let is_reachable = routes.any(|route| route.generation == process.generation);
            let has_successor = self.iter_active_processes().any(|(other_id, other)| {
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

/// `SPLICE_MAP_SEEDS` sets the number of seeds.
#[test]
fn invariants_hold_and_the_fleet_recovers() {
    let seed_count = std::env::var("SPLICE_MAP_SEEDS").map_or(200, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        Simulation::new(seed, false).run().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

#[test]
fn checker_detects_a_false_fence_confirmation() {
    let violation = (0..200).find_map(|seed| Simulation::new(seed, true).run().err());
    assert_contains(violation, "two instances hold one service");
}
