//! One simulated cluster: moves under faults, then a drain in which everything must finish.

use std::collections::{BTreeMap, BTreeSet};

use splice_api::{
    AddressPolicy, HostRegistration, Move, MoveMode, MovePhase, MoveQuery, MoveRequest, ServiceSpec,
};
use splice_map::Command;
use splice_proto::id::{Generation, InstanceId, ServiceId};

use crate::{
    agent::Agent,
    clients::HTTP_ADDRESS,
    environment::{Coverage, Environment, Options},
    failover,
    fault::Health,
    gateway::{Evacuation, Gateway},
    instance::Instance,
    loss_oracle::LossOracle,
    zone_faults::{ZONE_COUNT, get_zone},
};

pub const SERVICE_COUNT: usize = 2;
const FAULT_STEP_COUNT: usize = 400;
/// P7: every service serves through every gateway within this time after the last fault.
const DRAIN_TIMEOUT_MS: u64 = 25_000;
/// Only the tunnel timeout frees the streams that a crash in an evacuation has left at an instance.
const EVACUATION_DRAIN_TIMEOUT_MS: u64 = DRAIN_TIMEOUT_MS + 65_000;
const LIVE_FENCE_SEED_INTERVAL: u64 = 10;

pub struct World {
    pub environment: Environment,
    pub gateways: Vec<Gateway>,
    pub evacuation: Option<Evacuation>,
    pub agents: Vec<Agent>,
    pub instances: BTreeMap<InstanceId, Instance>,
    /// Services with a fault on one of their instances. No other may be taken over.
    pub disturbed_services: BTreeSet<ServiceId>,
    pub loss_oracle: LossOracle,
}

/// Runs the simulation of `seed`.
///
/// # Panics
/// If a promise is broken.
pub fn run_simulation(seed: u64, options: Options) -> Coverage {
    let mut world = World::new(Environment::new(seed, options));
    let max_step_ms = [3, 20, 60, 150][world.environment.draw_index(4)];
    let fault_probability = [0.005, 0.02, 0.06][world.environment.draw_index(3)];
    for _ in 0..FAULT_STEP_COUNT {
        if world.environment.draw_bool(0.1) {
            world.request_move();
        }
        if options.has_route_changes && world.environment.draw_bool(0.04) {
            world.change_routes();
        }
        if world.environment.draw_bool(0.015) {
            let index = world.environment.draw_index(world.gateways.len());
            world.gateways[index].start_upgrade(&mut world.environment);
        }
        if options.has_evacuations && world.environment.draw_bool(0.015) {
            world.inject_evacuation_fault();
        }
        if options.has_udp && world.environment.draw_bool(0.02) {
            world.pass_shared_port();
        }
        if options.has_operations && world.environment.draw_bool(0.05) {
            world.request_operation();
        }
        if world.environment.draw_bool(fault_probability) {
            world.inject_fault();
        }
        if world.environment.draw_bool(max_step_ms as f64 / 30_000.0) {
            world.inject_outage();
        }
        world.run_step(max_step_ms);
    }
    if options.has_zones {
        world.run_zone_fault_rounds();
    } else if options.has_move_faults {
        world.run_move_fault_rounds();
    } else if options.has_replicas {
        world.run_failover_rounds();
    } else if options.has_recalls {
        world.run_recall_rounds();
    }
    world.end_faults();
    let has_lost_host = world.environment.draw_bool(0.15);
    if has_lost_host {
        world.destroy_host();
    }
    world.drain(has_lost_host);
    // Random faults fence a live holder in only about 1% of the seeds. This round comes last, so
    // that it changes no earlier schedule.
    if seed.is_multiple_of(LIVE_FENCE_SEED_INTERVAL) && !has_lost_host && !options.has_replicas {
        world.isolate_holder(fault_probability);
        world.end_faults();
        world.drain(false);
    }
    world.environment.coverage
}

pub fn build_service_spec(index: usize, options: Options) -> ServiceSpec {
    ServiceSpec {
        name: format!("service{index}"),
        listen: [
            format!("tcp://127.0.0.1:{}", 80 + index),
            format!("ws://{HTTP_ADDRESS}/service{index}"),
        ]
        .map(|url| url.parse().expect("valid URL"))
        .into_iter()
        .chain(options.has_udp.then(|| crate::flows::create_own_url(index)))
        .collect(),
        command: vec!["simulated".into()],
        replicas: options.has_replicas.into(),
        ..ServiceSpec::default()
    }
}

impl World {
    pub fn new(mut environment: Environment) -> Self {
        let options = environment.options;
        let host_count =
            if options.has_zones { 2 * ZONE_COUNT } else { 3 + usize::from(options.has_replicas) };
        let agents: Vec<_> =
            (0..host_count).map(|index| Agent::new(format!("host{index}"))).collect();
        // One or two spare addresses, shared by all hosts, force immediate reuse.
        // A lost host may keep an address of each service, which its next replica then needs.
        let lost_count = count_instances(options) - SERVICE_COUNT;
        let spare_count = lost_count + 2 * SERVICE_COUNT * usize::from(options.has_move_faults);
        // A lost zone may keep the addresses of a move's source, target and both replicas.
        let spare_count = spare_count + 6 * SERVICE_COUNT * usize::from(options.has_zones);
        let last_port = 7000 + count_instances(options) + spare_count + environment.draw_index(2);
        let pool = format!("127.0.0.1:7000-{last_port}").parse().expect("valid pool");
        let hosts = agents.iter().map(|agent| Command::RegisterHost {
            name: agent.host.clone(),
            registration: HostRegistration {
                pool,
                max_instances: None,
                failure_domain: get_zone(&agent.host, options),
                origin: None,
            },
        });
        let services = (0..SERVICE_COUNT)
            .map(|index| build_service_spec(index, options))
            .map(Command::CreateService);
        for command in hosts.chain(services) {
            environment.commit_command(command).expect("the set-up is valid");
        }
        let gateway_count =
            if options.has_zones { ZONE_COUNT } else { 1 + environment.draw_index(3) };
        let gateways = (0..gateway_count)
            .map(|index| Gateway::new(format!("gateway{index}"), &mut environment))
            .collect();
        let (instances, disturbed_services, loss_oracle) = Default::default();
        Self {
            environment,
            gateways,
            evacuation: None,
            agents,
            instances,
            disturbed_services,
            loss_oracle,
        }
    }

    pub fn run_step(&mut self, max_step_ms: usize) {
        let Self { environment, instances, .. } = self;
        environment.now_ms += 1 + environment.draw_index(max_step_ms) as u64;
        instances.retain(|_, instance| !instance.has_exited);
        environment.network.retain(|_, listener| instances.contains_key(&listener.instance_id));
        let Environment { control, now_ms, .. } = environment;
        let has_quorum = control.no_quorum_until_ms <= *now_ms;
        let decisions = has_quorum.then(|| control.scheduler.plan(&control.map, *now_ms));
        self.observe_paths();
        decisions.iter().flatten().for_each(|command| self.check_decision(command));
        if self.environment.options.has_evacuations {
            self.advance_evacuation();
        }
        if self.environment.options.has_peer_routes {
            self.exchange_peer_routes();
        }
        let Self { environment, gateways, agents, instances, .. } = self;
        for instance in instances.values_mut() {
            if is_scheduled(&instance.health, environment) {
                instance.run_step(environment);
            }
        }
        for gateway in gateways {
            if is_scheduled(&gateway.health, environment) {
                gateway.run_step(environment);
            }
        }
        for agent in agents {
            if is_scheduled(&agent.health, environment) {
                agent.run_step(instances, environment);
            }
        }
        // Decisions commit after the reports of this step, so some are stale by then.
        for command in decisions.into_iter().flatten() {
            let _ = environment.commit_command(command);
        }
    }

    pub fn request_move(&mut self) {
        let unfinished = self.list_unfinished_moves();
        let environment = &mut self.environment;
        let command = match unfinished.first() {
            Some(oldest) if environment.draw_bool(0.08) => Command::CancelMove(oldest.move_id),
            _ if unfinished.len() > SERVICE_COUNT => return,
            _ => Command::RequestMove(MoveRequest {
                service: format!("service{}", environment.draw_index(SERVICE_COUNT)),
                mode: if environment.draw_bool(0.3) { MoveMode::Readdress } else { MoveMode::Move },
                address: AddressPolicy::Reuse,
                force: environment.draw_bool(0.1),
                ..MoveRequest::default()
            }),
        };
        // A service without a holder refuses moves.
        let _ = environment.commit_command(command);
    }

    /// A lost host may keep every spare address, and then a move only waits for its queue timeout.
    fn cancel_queued_moves(&mut self) {
        for status in self.list_unfinished_moves().iter().filter(|it| it.phase == MovePhase::Queued)
        {
            self.environment
                .commit_command(Command::CancelMove(status.move_id))
                .expect("it exists");
        }
    }

    fn end_faults(&mut self) {
        self.environment.is_draining = true;
        self.heal_faults();
    }

    /// Runs until everything has finished, and checks that no takeover was needless.
    fn drain(&mut self, has_lost_host: bool) {
        let options = self.environment.options;
        let timeout_ms =
            if options.has_evacuations { EVACUATION_DRAIN_TIMEOUT_MS } else { DRAIN_TIMEOUT_MS };
        let deadline_ms = self.environment.now_ms + timeout_ms;
        while !self.is_drained() {
            let is_on_time = self.environment.now_ms < deadline_ms;
            assert!(
                is_on_time,
                "P7: no recovery; clients: {:?}; instances: {:?}; unfinished moves: {:?}",
                self.gateways.iter().map(Gateway::describe_clients).collect::<Vec<_>>(),
                self.instances.values().map(Instance::describe_state).collect::<Vec<_>>(),
                self.list_unfinished_moves()
            );
            if has_lost_host {
                self.cancel_queued_moves();
            }
            self.run_step(if options.has_replicas { failover::MAX_STEP_MS } else { 40 });
        }
        for service in self.environment.control.map.list_services() {
            let is_disturbed = self.disturbed_services.contains(&service.service_id);
            assert!(is_disturbed || service.generation == Generation(1), "P7: needless takeover");
        }
    }

    pub fn heal_faults(&mut self) {
        self.environment.control.replace_leader(self.environment.now_ms);
        self.heal_nodes();
    }

    pub fn heal_nodes(&mut self) {
        self.environment.partition = Default::default();
        self.gateways.iter_mut().for_each(|gateway| gateway.health = Health::default());
        self.agents.iter_mut().for_each(|agent| agent.health = Health::default());
        self.instances.values_mut().for_each(|instance| instance.health = Health::default());
    }

    fn is_drained(&self) -> bool {
        self.gateways.iter().all(|gateway| gateway.is_drained(SERVICE_COUNT))
            && self.evacuation.is_none()
            && self.instances.values().all(Instance::is_drained)
            && self.environment.network.len() == count_instances(self.environment.options)
            && (!self.environment.options.has_replicas || self.list_protected_instances().is_some())
            && self.list_unfinished_moves().is_empty()
            && self.are_operations_finished()
            && self
                .environment
                .control
                .map
                .list_services()
                .iter()
                .all(|it| it.pending_listen.is_empty())
    }

    pub fn list_unfinished_moves(&self) -> Vec<Move> {
        let query = MoveQuery { is_finished: Some(false), ..MoveQuery::default() };
        self.environment.control.map.list_moves(&query)
    }
}

fn count_instances(options: Options) -> usize {
    SERVICE_COUNT * (1 + usize::from(options.has_replicas))
}

/// Returns whether a process runs in this step.
fn is_scheduled(health: &Health, environment: &mut Environment) -> bool {
    health.paused_until_ms <= environment.now_ms && environment.draw_bool(0.8)
}
