//! Simulates the map, its scheduler and the gateways' real flow tables while UDP ports change their
//! owners under crashes, reboots, partitions and restores. No player may reach a second service.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    sync::{Arc, LazyLock, Mutex},
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use splice_api::*;
use splice_gateway_core::{
    Admission, Balancer, ClientKey, Destination, Directory, PortMarks, ServiceTable, WorkerCore,
    WorkerSettings,
    udp::{FlowPath, FlowResources, FlowTable, UdpOptions},
};
use splice_map::{Command, FlowCommand};
use splice_proto::{
    budget::Budget,
    id::{Incarnation, MapVersion, ServiceId},
    settings::Settings,
};

use crate::{fleet::*, lost_cluster::LostCluster};

const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const STEP_MS: u64 = 250;
const PORTS: [u16; 2] = [7000, 7001];
const NAMES: [&str; 2] = ["g0", "g1"];
/// Longer than a quarantine.
const RECOVERY_STEP_COUNT: u64 = 48;

#[allow(clippy::disallowed_methods)]
static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    None,
    Crash,
    /// A crash that also loses the marks.
    Reboot,
    /// The gateway is cut off from control, and serves clients.
    Partition,
    /// A partition that ends with a crash.
    PartitionAndCrash,
    /// Control is restored from an older backup, and the gateway crashes meanwhile.
    Restore,
}

/// The owner and the marked ports.
type MarkState = (Option<(Incarnation, MapVersion)>, BTreeSet<u16>);

struct MemoryMarks {
    inherited: MarkState,
    shared: Arc<Mutex<MarkState>>,
}

impl PortMarks for MemoryMarks {
    fn set_mark(&mut self, port: u16, is_marked: bool) {
        let ports = &mut self.shared.lock().unwrap().1;
        ports.remove(&port);
        ports.extend(is_marked.then_some(port));
    }

    fn read_marks(&self, incarnation: Incarnation, epoch: MapVersion) -> Option<Vec<u16>> {
        let (owner, ports) = &self.inherited;
        (*owner == Some((incarnation, epoch))).then(|| ports.iter().copied().collect())
    }

    fn set_owner(&mut self, incarnation: Incarnation, epoch: MapVersion, ports: &BTreeSet<u16>) {
        *self.shared.lock().unwrap() = (Some((incarnation, epoch)), ports.clone());
    }
}

struct Process {
    name: &'static str,
    incarnation: Option<Incarnation>,
    version: Option<MapVersion>,
    directory: Arc<Directory>,
    services: ServiceTable,
    core: WorkerCore<ClientKey>,
    table: FlowTable<ClientKey>,
}

impl Process {
    fn start(name: &'static str, shared: Arc<Mutex<MarkState>>) -> Self {
        let (directory, admission) = (Arc::new(Directory::new(Vec::new())), Admission::default());
        let inherited = shared.lock().unwrap().clone();
        let marks = Box::new(MemoryMarks { inherited, shared });
        directory.flow_records.set_gateway(name.into(), Some(marks));
        admission.set_accepting(true);
        let timeout = Duration::from_secs(3600);
        let settings = WorkerSettings {
            tunnel: Settings::new(Budget::for_gateway(1 << 24)).into(),
            boot_id: 1,
            handshake_timeout: timeout,
            connect_timeout: timeout,
            linger_timeout: timeout,
            idle_timeout: timeout,
            latency_budget: Duration::ZERO,
            link_write_delay: None,
        };
        let idle_timeout_ms = IDLE_TIMEOUT.as_millis() as u64;
        let options = UdpOptions { idle_timeout_ms, ..UdpOptions::default() };
        let resources = FlowResources::new(options, directory.clone(), admission.into(), 1 << 24);
        Self {
            name,
            incarnation: None,
            version: None,
            services: ServiceTable::new(directory.clone(), Balancer::new(1)),
            directory,
            core: WorkerCore::new(0, settings, *START_TIME),
            table: FlowTable::new(resources, |key| key),
        }
    }

    /// Registers if necessary, applies the next event, and sends the next report.
    fn exchange_with_control(&mut self, fleet: &mut Fleet, now: Instant) {
        let get_incarnation = |fleet: &Fleet| {
            let mut gateways = fleet.get_status().gateways.into_iter();
            gateways.find(|it| it.name == self.name).map(|it| it.incarnation)
        };
        if self.incarnation.is_none() || self.incarnation != get_incarnation(fleet) {
            fleet.register_gateway(self.name, (self.name == NAMES[1]).into());
            (self.incarnation, self.version) = (get_incarnation(fleet), None);
        }
        let incarnation = self.incarnation.unwrap();
        let event = fleet.map.watch_gateway(self.name, self.version).unwrap();
        let version = *self.version.insert(event.version());
        let delta = self.services.convert_to_delta(event);
        let update = self.services.apply_delta(delta, version, incarnation);
        self.services.take_url_changes();
        self.core.handle_map_update(update.clone());
        self.table.handle_map_update(&update, &mut self.core);
        let records = &self.directory.flow_records;
        if let Some(pending) = records.build_report(incarnation, version, IDLE_TIMEOUT, false, now)
        {
            let idle_timeout_ms = IDLE_TIMEOUT.as_millis() as u64;
            let report = FlowReport { incarnation, idle_timeout_ms, flows: pending.flows };
            let (gateway, account) = (self.name.into(), pending.account.unwrap());
            fleet.apply(Command::Flow(FlowCommand::Account { gateway, report, account })).unwrap();
            records.confirm_report(fleet.map.version(), now);
        }
    }

    /// Returns the service to which the gateway relays the datagram.
    fn receive_datagram(&mut self, path: FlowPath) -> Option<ServiceId> {
        self.version?;
        self.table.take_drop_counts().count();
        self.table.handle_datagram(path, b"input", &mut self.core);
        while self.core.poll_action().is_some() {}
        let is_relayed = self.table.take_drop_counts().all(|(_, count)| count == 0);
        let mut destination = Destination::from_address(Scheme::Udp, path.public_address);
        let found = self.directory.route_destination(&mut destination).ok();
        found.filter(|_| is_relayed).map(|it| it.service.id)
    }
}

/// It is never silent. From `roaming_step` on it sends to every address in turn.
struct Player {
    address: SocketAddr,
    port: u16,
    gateway_index: usize,
    roaming_step: u64,
    service_id: Option<ServiceId>,
}

struct Simulation {
    fleet: Fleet,
    random: ChaCha12Rng,
    processes: [Option<Process>; 2],
    marks: [Arc<Mutex<MarkState>>; 2],
    players: Vec<Player>,
    /// The name and id of each port's owner.
    owners: [(String, ServiceId); 2],
    step_count: u64,
    description: String,
}

impl Simulation {
    fn replace_owner(&mut self, index: usize) {
        let name = format!("match-{index}-{}", self.step_count);
        let _ = self.fleet.apply(build_deletion(&self.owners[index].0));
        let spec = build_spec(&name, &format!("udp://0.0.0.0:{}", PORTS[index]));
        self.fleet.apply(Command::CreateService(spec)).unwrap();
        self.owners[index] = (name.clone(), self.fleet.get_service(&name).service_id);
    }

    fn add_player(&mut self, port: u16, gateway_index: usize, roaming_step: u64) {
        let address = ([198, 51, 100, 1], 1 + self.players.len() as u16).into();
        self.players.push(Player { address, port, gateway_index, roaming_step, service_id: None });
    }

    fn run_steps(&mut self, count: u64, has_changes: bool) {
        for _ in 0..count {
            self.step_count += 1;
            if has_changes && self.random.random_ratio(1, 12) {
                let index = self.random.random_range(0..PORTS.len());
                self.replace_owner(index);
            }
            if has_changes && self.random.random_ratio(1, 2) {
                let [port_index, gateway_index] = [(); 2].map(|()| self.random.random_range(0..2));
                let delay = [1, 8, u64::MAX / 2][self.random.random_range(0..3)];
                self.add_player(PORTS[port_index], gateway_index, self.step_count + delay);
            }
            self.fleet.run_for(STEP_MS);
            let now = *START_TIME + Duration::from_millis(self.fleet.now_ms);
            for process in self.processes.iter_mut().flatten() {
                process.core.start_turn(now);
                if !self.fleet.silent_nodes.contains(process.name) {
                    process.exchange_with_control(&mut self.fleet, now);
                }
                process.directory.flow_records.advance_time(IDLE_TIMEOUT, now);
            }
            self.send_datagrams();
            for process in self.processes.iter_mut().flatten() {
                process.table.advance_flows(&mut process.core);
            }
        }
    }

    fn send_datagrams(&mut self) {
        for player in &mut self.players {
            // Each gateway has two IPs.
            let turn_count = self.step_count.saturating_sub(player.roaming_step) as usize;
            let ip_index = (player.gateway_index + turn_count) % 4;
            let public_address = ([192, 0, 2, 1 + ip_index as u8], player.port).into();
            let path = FlowPath { client_address: player.address, public_address };
            let process = self.processes[ip_index % 2].as_mut();
            // A service that has lost the port refuses the flows of a stale gateway.
            let service_id = (process.and_then(|it| it.receive_datagram(path)))
                .filter(|id| self.owners.iter().any(|(_, owner_id)| owner_id == id));
            if let Some(service_id) = service_id {
                let first_id = *player.service_id.get_or_insert(service_id);
                let (description, step_count) = (&self.description, self.step_count);
                assert_eq!(service_id, first_id, "{description}, step {step_count}: {path:?}");
            }
        }
    }

    fn run_fault(&mut self, fault: Fault) {
        let index = self.random.random_range(0..NAMES.len());
        // The longest outlasts the lease of a former flow.
        let step_count = [1, 10, 40, 80][self.random.random_range(0..4)];
        let backup = self.fleet.map.encode_snapshot();
        self.run_steps(12, true);
        if fault == Fault::None {
            return;
        }
        self.fleet.silence_nodes(&[NAMES[index]]);
        if matches!(fault, Fault::Partition | Fault::PartitionAndCrash) {
            self.run_steps(step_count, true);
        }
        if fault != Fault::Partition {
            self.processes[index] = None;
            if fault == Fault::Reboot {
                self.marks[index] = Arc::default();
            }
            if fault == Fault::Restore {
                self.fleet.silence_nodes(&[]);
                self.restore_control(&backup);
            } else {
                self.run_steps(step_count, true);
            }
            self.processes[index] = Some(Process::start(NAMES[index], self.marks[index].clone()));
        }
        self.fleet.silence_nodes(&[]);
        self.run_steps(8, true);
    }

    fn restore_control(&mut self, backup: &[u8]) {
        self.fleet.run_for(1_000);
        let lost = LostCluster::start_restore(&mut self.fleet, backup);
        lost.run_for(&mut self.fleet, 500, &[]);
        for (name, service_id) in &self.owners {
            assert_eq!(self.fleet.get_service(name).service_id, *service_id);
        }
        // The players have kept sending to the gateways that run.
        let now = *START_TIME + Duration::from_millis(self.fleet.now_ms);
        for _ in 0..4 {
            self.processes.iter_mut().flatten().for_each(|it| it.core.start_turn(now));
            self.step_count += 1;
            self.send_datagrams();
        }
    }

    /// Returns whether the first datagram of a new player is relayed.
    fn join_match(&mut self, port: u16, gateway_index: usize) -> bool {
        self.add_player(port, gateway_index, u64::MAX);
        self.send_datagrams();
        self.players.last().unwrap().service_id.is_some()
    }

    /// Replaces an owner, and returns whether the map still waits when the quarantine is about to start.
    fn is_owner_change_delayed(&mut self) -> bool {
        self.replace_owner(0);
        self.run_steps(QUARANTINE_DELAY.as_millis() as u64 / STEP_MS - 2, false);
        let view = unwrap_snapshot(self.fleet.map.watch_gateway(NAMES[0], None));
        view.former_flows.owner_changes.iter().any(|change| change.is_blocking)
    }

    /// Checks that every port has passed on, at every gateway.
    fn check_recovery(&mut self) {
        self.run_steps(RECOVERY_STEP_COUNT, false);
        for (port, gateway_index) in PORTS.into_iter().flat_map(|port| [(port, 0), (port, 1)]) {
            let is_served = self.join_match(port, gateway_index);
            assert!(is_served, "{}: port {port} at gateway {gateway_index}", self.description);
        }
    }
}

fn start_simulation(fault: Fault, seed: u64) -> Simulation {
    let marks: [Arc<Mutex<MarkState>>; 2] = Default::default();
    let mut simulation = Simulation {
        fleet: Fleet::with_hosts(2, Default::default()),
        random: ChaCha12Rng::seed_from_u64(seed),
        processes: [0, 1].map(|it| Some(Process::start(NAMES[it], marks[it].clone()))),
        marks,
        players: Vec::new(),
        owners: [(); 2].map(|()| (String::new(), ServiceId(0))),
        step_count: 0,
        description: format!("{fault:?} with seed {seed}"),
    };
    (0..PORTS.len()).for_each(|index| simulation.replace_owner(index));
    simulation.check_recovery();
    simulation
}

fn run_simulation(fault: Fault) {
    let seed_count = std::env::var("SPLICE_SEED_COUNT").map_or(8, |it| it.parse().unwrap());
    for seed in 0..seed_count {
        let mut simulation = start_simulation(fault, seed);
        for _ in 0..2 {
            simulation.run_fault(fault);
            simulation.check_recovery();
        }
    }
}

#[test]
fn no_player_reaches_a_second_service_without_faults() {
    run_simulation(Fault::None);
}

#[test]
fn no_player_reaches_a_second_service_after_a_crash() {
    run_simulation(Fault::Crash);
}

#[test]
fn no_player_reaches_a_second_service_after_a_reboot() {
    run_simulation(Fault::Reboot);
}

#[test]
fn no_player_reaches_a_second_service_after_a_partition() {
    run_simulation(Fault::Partition);
}

#[test]
fn no_player_reaches_a_second_service_after_a_crash_in_a_partition() {
    run_simulation(Fault::PartitionAndCrash);
}

#[test]
fn no_player_reaches_a_second_service_after_a_restore() {
    run_simulation(Fault::Restore);
}

#[test]
fn evacuated_gateway_delays_no_port_and_admits_no_flow_until_it_is_awaited_again() {
    let mut simulation = start_simulation(Fault::None, 0);
    simulation.players.clear();
    let records = &simulation.processes[1].as_ref().unwrap().directory.flow_records;
    records.prepare_exemption();
    records.request_exemption();
    simulation.run_steps(1, false);
    simulation.fleet.silence_nodes(&[NAMES[1]]);
    assert!(!simulation.join_match(PORTS[1], 1));
    assert!(!simulation.is_owner_change_delayed());
    assert!(!simulation.join_match(PORTS[1], 1));
    simulation.fleet.silence_nodes(&[]);
    simulation.check_recovery();
    simulation.fleet.silence_nodes(&[NAMES[1]]);
    assert!(simulation.is_owner_change_delayed());
}

#[test]
fn expired_gateway_delays_no_port() {
    let mut simulation = start_simulation(Fault::Crash, 0);
    simulation.processes[1] = None;
    simulation.fleet.silence_nodes(&[NAMES[1]]);
    while simulation.fleet.get_status().gateways.iter().any(|it| it.name == NAMES[1]) {
        assert!(simulation.step_count < 4000, "the gateway does not expire");
        simulation.run_steps(RECOVERY_STEP_COUNT, false);
    }
    simulation.run_steps(RECOVERY_STEP_COUNT, false);
    assert!(!simulation.is_owner_change_delayed());
    for _ in 0..RECOVERY_STEP_COUNT {
        assert!(simulation.join_match(PORTS[0], 0), "step {}", simulation.step_count);
        simulation.run_steps(1, false);
    }
}
