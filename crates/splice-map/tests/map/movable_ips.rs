//! Simulates one movable address through reboots, partitions, elections and interrupted evacuations.
//! It must return to one machine, and no hook may take it from a gateway that serves clients on it.

use std::net::IpAddr;

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use splice_api::*;
use splice_map::{Command, FormatVersion, RouteMap, SchedulerConfig};

use crate::fleet::*;

const IP: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(203, 0, 113, 1));
const NAMES: [&str; 3] = ["g0", "g1", "g2"];
const RECOVERY_STEP_COUNT: usize = 30;

#[derive(Default)]
struct Machine {
    has_ip: bool,
    has_clients: bool,
    has_added: bool,
    has_offered: bool,
    is_contested: bool,
    is_cut_off: bool,
}

struct World {
    fleet: Fleet,
    machines: [Machine; 3],
    /// The machine to which the network sends the address.
    routed_index: usize,
}

fn build_claim() -> MovableIpClaim {
    MovableIpClaim { ips: vec![IP], is_routed: false }
}

impl World {
    fn new() -> Self {
        let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
        fleet.register_gateway("g2", 2);
        let mut world = Self { fleet, machines: Default::default(), routed_index: 0 };
        world.add_ip(0);
        world.run_steps(2);
        world
    }

    fn add_ip(&mut self, index: usize) {
        (self.machines[index].has_ip, self.routed_index) = (true, index);
    }

    fn reboot_machine(&mut self, index: usize) {
        let is_cut_off = self.machines[index].is_cut_off;
        self.machines[index] = Machine { is_cut_off, ..Machine::default() };
    }

    fn commit_claim(&mut self, index: usize) {
        if let Ok(command) = self.fleet.map.build_ip_claim(NAMES[index], &build_claim()) {
            self.fleet.apply(command).unwrap();
        }
    }

    fn is_serving(&self, index: usize) -> bool {
        self.routed_index == index && self.machines[index].has_ip
    }

    fn list_ips(&self, index: usize) -> Vec<IpAddr> {
        Vec::from_iter(self.machines[index].has_ip.then_some(IP))
    }

    /// Each step takes a second. Its reports precede its heartbeats, which are therefore stale.
    fn run_steps(&mut self, count: usize) {
        for _ in 0..count {
            (0..NAMES.len()).for_each(|index| self.send_report(index));
            self.fleet.silent_nodes.clear();
            for (index, name) in NAMES.into_iter().enumerate() {
                if self.machines[index].is_cut_off {
                    self.fleet.silent_nodes.insert(name.into());
                } else if self.fleet.map.get_gateway_group(name).is_err() {
                    self.fleet.register_gateway(name, index as u64);
                }
                let addressing =
                    GatewayAddressing { movable_ips: self.list_ips(index), ..Default::default() };
                let heartbeat = GatewayHeartbeat {
                    applied_version: self.fleet.map.version(),
                    addressing: Some(addressing),
                    ..Default::default()
                };
                self.fleet.gateway_loads.insert(name.into(), heartbeat);
            }
            for _ in 0..4 {
                self.fleet.now_ms += 250 - TICK_MS;
                self.fleet.tick();
            }
        }
    }

    fn send_report(&mut self, index: usize) {
        if self.machines[index].is_cut_off
            || self.fleet.map.get_gateway_group(NAMES[index]).is_err()
        {
            return;
        }
        if std::mem::take(&mut self.machines[index].has_offered) {
            self.machines[index].has_added = false;
            self.commit_claim(index);
        }
        let (machine, name, ips) = (&self.machines[index], NAMES[index], self.list_ips(index));
        let select_ips = |condition| if condition { ips.clone() } else { Vec::new() };
        let report = MovableIpReport {
            networks: vec![IP.into()],
            idle_ips: select_ips(machine.is_contested && !machine.has_clients),
            added_ips: select_ips(machine.has_added),
            ips: ips.clone(),
            is_accepting: true,
        };
        let (command, orders) = match self.fleet.map.are_movable_ips_settled(name, &report) {
            Err(_) => return,
            Ok(true) => Default::default(),
            Ok(false) => {
                let gateways = self.fleet.get_status().gateways;
                self.fleet.map.plan_movable_ips(name, &report, &gateways).unwrap()
            }
        };
        if command.is_some_and(|command| self.fleet.apply(command).is_err()) {
            return;
        }
        let machine = &mut self.machines[index];
        machine.is_contested = !orders.contested_ips.is_empty();
        machine.has_added = !orders.ips_to_add.is_empty();
        if machine.has_added {
            let routed = &self.machines[self.routed_index];
            assert!(self.routed_index == index || !routed.has_clients, "{name} has taken clients");
            self.add_ip(index);
        }
        if !orders.ips_to_remove.is_empty() {
            assert!(!self.is_serving(index), "{name} has removed the address that it serves");
            self.machines[index].has_ip = false;
        }
    }

    fn list_holders(&self) -> Vec<usize> {
        (0..NAMES.len()).filter(|&index| self.machines[index].has_ip).collect()
    }

    fn describe_unserved_ip(&self) -> Option<String> {
        let mut problems = self.fleet.get_status().problems.into_iter();
        problems.find(|it| it.kind == ProblemKind::AddressUnserved).map(|it| it.message)
    }
}

#[test]
fn address_returns_to_one_machine_after_random_faults() {
    for seed in 0..200 {
        let (mut random, mut world) = (ChaCha12Rng::seed_from_u64(seed), World::new());
        for _ in 0..8 {
            let index = random.random_range(0..NAMES.len());
            match random.random_range(0..5) {
                0 => world.reboot_machine(index),
                1 => world.machines[index].is_cut_off ^= true,
                2 => world.fleet.replace_leader(),
                // An evacuation of the only holder, which may end after any step.
                _ if world.list_holders() == [world.routed_index]
                    && index != world.routed_index =>
                {
                    let source_index = world.routed_index;
                    // A heartbeat shows that the target does not have the address yet.
                    world.run_steps(1);
                    if !world.machines[index].is_cut_off {
                        world.commit_claim(index);
                    }
                    let step_count = random.random_range(0..4);
                    world.machines[source_index].has_clients = false;
                    world.machines[index].has_ip = step_count >= 1;
                    if step_count >= 2 {
                        world.add_ip(index);
                    }
                    world.machines[source_index].has_ip = step_count < 3;
                    world.machines[source_index].has_offered = step_count < 3;
                    let is_serving = world.is_serving(world.routed_index);
                    world.machines[world.routed_index].has_clients = is_serving && random.random();
                }
                _ => {}
            }
            world.run_steps(random.random_range(0..8));
        }
        world.machines.iter_mut().for_each(|machine| machine.is_cut_off = false);
        world.run_steps(RECOVERY_STEP_COUNT);
        assert_eq!(world.list_holders(), [world.routed_index], "seed {seed}");
        assert_eq!(world.describe_unserved_ip(), None, "seed {seed}");
    }
}

#[test]
fn rebooted_owner_waits_for_a_silent_gateway_that_may_have_its_address() {
    let mut world = World::new();
    world.reboot_machine(0);
    world.machines[0].is_cut_off = true;
    world.run_steps(RECOVERY_STEP_COUNT);
    assert_contains(world.describe_unserved_ip(), "its owner g0 is silent");

    world.machines[1] = Machine { is_cut_off: true, has_clients: true, ..Machine::default() };
    world.add_ip(1);
    world.machines[0].is_cut_off = false;
    world.run_steps(20 * RECOVERY_STEP_COUNT);
    assert_contains(world.describe_unserved_ip(), "waits for the silent gateways g1");

    world.machines[1].is_cut_off = false;
    world.run_steps(RECOVERY_STEP_COUNT);
    assert_eq!((world.list_holders(), world.describe_unserved_ip()), (vec![1], None));
}

#[test]
fn two_holders_with_clients_both_keep_the_address() {
    let mut world = World::new();
    world.add_ip(1);
    world.machines[..2].iter_mut().for_each(|machine| machine.has_clients = true);
    world.run_steps(RECOVERY_STEP_COUNT);
    assert_eq!(world.list_holders(), [0, 1]);
    world.machines[0].has_clients = false;
    world.run_steps(RECOVERY_STEP_COUNT);
    assert_eq!(world.list_holders(), [1]);
}

#[test]
fn removal_of_a_gateway_forgets_its_address() {
    let mut world = World::new();
    world.machines[0].is_cut_off = true;
    world.run_steps(RECOVERY_STEP_COUNT);
    assert!(world.describe_unserved_ip().is_some());
    world.fleet.apply(Command::RemoveGateway { name: "g0".into() }).unwrap();
    assert_eq!(world.describe_unserved_ip(), None);
}

#[test]
fn map_of_version_5_records_no_owner() {
    let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
    fleet.map = RouteMap::new(FormatVersion::V5);
    fleet.register_gateway("g0", 0);
    let report = MovableIpReport { ips: vec![IP], ..Default::default() };
    assert_eq!(fleet.map.are_movable_ips_settled("g0", &report), Ok(true));
    let claim = fleet.map.build_ip_claim("g0", &build_claim()).unwrap();
    assert!(claim.restrict_to_version(FormatVersion::V5).is_err());
}
