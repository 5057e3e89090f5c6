//! Simulates outbound sessions through moves and faults, and checks every byte at both ends.
//!
//! `SEEDS=1000..50000 cargo test --release -p splice-sim --test outbound` runs other seeds.

mod evacuations;
mod moves;
mod network;
mod peer;
mod processes;
mod world;

use std::{ops::Range, panic::catch_unwind};

use network::Machine;
use processes::Process;
use rand::RngExt;
use splice_proto::outbound::SessionServer;
use world::{SERVICE_ID, World, create_sidecar};

const FAULT_STEP_COUNT: u32 = 1500;
/// Each outage ends by then, so none reaches the tunnel timeout.
const OUTAGE_STEP_COUNT: u32 = 750;
const MAX_STEP_COUNT: u32 = 100_000;

#[derive(Clone, Copy, PartialEq)]
enum Faults {
    /// Moves, aborts, upgrades, broken links and stale maps.
    Brief,
    /// Also pauses and partitions. No connection may be reset by any of these.
    Outages,
    /// Also crashes of gateways, and takeovers.
    Losses,
}

/// Whether a gateway is also evacuated, again and again.
#[derive(Clone, Copy, PartialEq)]
enum Evacuations {
    Never,
    Repeated,
}

impl World {
    fn inject_fault(&mut self, faults: Faults) {
        let (index, choice) =
            (self.internet.random.random_range(0..2), self.internet.random.random_range(0..1000));
        match choice {
            0..30 if !self.is_frozen() => self.start_connect(),
            30..90 => self.advance_move(),
            90..150 => self.publish_access(),
            150..160 => {
                let links = self.holder.process.table.values().copied();
                let is_link = |&it: &usize| {
                    matches!(self.internet.sockets[it ^ 1].machine, Machine::Gateway(_))
                };
                Vec::from_iter(links.filter(is_link))
                    .into_iter()
                    .for_each(|it| self.internet.break_connection(it));
            }
            160..166
                if !self.paused_gateways.contains(&index)
                    && !self.stale_gateways.contains(&index)
                    && (self.evacuation.is_none() || self.gateways[index].is_none()) =>
            {
                self.publish_access();
                let mut successor = Process::new(Machine::Gateway(index), SessionServer::new);
                let (server, mut network) = successor.split(&mut self.internet);
                server.update_service(&mut network, SERVICE_ID, self.access.clone(), self.now);
                match &mut self.gateways[index] {
                    Some(gateway) => gateway.upgrade(successor, &mut self.internet, self.now),
                    crashed => *crashed = Some(successor),
                }
            }
            166..168 => _ = self.stale_gateways.insert(index),
            168 if faults != Faults::Brief => _ = self.paused_gateways.insert(index),
            169 if faults != Faults::Brief => {
                _ = self.internet.isolated_machines.insert(Machine::Gateway(index))
            }
            170 if faults != Faults::Brief => {
                _ = self.internet.isolated_machines.insert(self.holder.process.machine)
            }
            171..173 => self.end_outages(),
            173 if faults == Faults::Losses => {
                self.gateways[index].take().iter_mut().for_each(|it| it.kill(&mut self.internet));
                self.handle_gateway_crash(index);
                self.last_excused_port = self.get_last_port();
            }
            174 if faults == Faults::Losses && self.current_move.is_none() => self.take_over(),
            _ => {}
        }
    }

    fn end_outages(&mut self) {
        (self.paused_gateways, self.stale_gateways, self.internet.isolated_machines) =
            Default::default();
        self.publish_access();
    }

    /// The old holder and its program keep running.
    fn take_over(&mut self) {
        self.access.instances.clear();
        match self.internet.random.random_bool(0.5) {
            true => self.access.generation.0 += 1,
            false => self.access.failover_count += 1,
        }
        let holder = create_sidecar(&mut self.access);
        self.access.holder_epoch = holder.owner.epoch;
        self.deposed_sidecars.push(std::mem::replace(&mut self.holder, holder));
        self.attempts.clear();
        (self.last_excused_port, self.last_fenced_port) =
            (self.get_last_port(), self.get_last_port());
    }
}

/// Returns the number of completed moves, of the bytes that the program has checked, and of evacuated legs.
fn run_seed(seed: u64, faults: Faults, evacuations: Evacuations) -> (u32, usize, usize) {
    let mut world = World::new(seed);
    world.publish_access();
    for index in 1..=FAULT_STEP_COUNT {
        world.inject_fault(faults);
        if evacuations == Evacuations::Repeated && world.internet.random.random_bool(0.15) {
            world.advance_evacuation();
        }
        if index % OUTAGE_STEP_COUNT == 0 {
            world.end_outages();
        }
        world.run_step();
    }
    if let Some(current) = world.current_move.take() {
        world.abort_move(current.target);
    }
    world.cancel_evacuation();
    for (index, gateway) in world.gateways.iter_mut().enumerate() {
        gateway.get_or_insert_with(|| Process::new(Machine::Gateway(index), SessionServer::new));
    }
    world.publish_access();
    let mut run_until = |description: &str, is_done: fn(&mut World) -> bool| {
        let is_reached = (0..MAX_STEP_COUNT).any(|_| {
            world.run_step();
            is_done(&mut world)
        });
        assert!(is_reached, "no progress toward {description}");
    };
    run_until("the end of every connection", |world| world.is_idle());
    run_until("the release of every socket and buffer", |world| {
        world.holder.process.split(&mut world.internet).0.start_closing();
        let gateways = world.gateways.iter().flatten().map(|it| (&it.table, &it.budget));
        let holder = (&world.holder.process.table, &world.holder.process.budget);
        gateways.chain([holder]).all(|(table, budget)| table.is_empty() && budget.used() == 0)
    });
    let byte_count = world.programs.values().map(|it| it.received_bytes).sum();
    (world.completed_move_count, byte_count, world.evacuated_leg_count)
}

fn run_seeds(faults: Faults, evacuations: Evacuations) {
    let parse_range = |text: String| {
        let (start, end) = text.split_once("..").expect("SEEDS is START..END");
        start.parse().unwrap()..end.parse().unwrap()
    };
    let seeds: Range<u64> = std::env::var("SEEDS").map_or(0..40, parse_range);
    let (mut move_count, mut byte_count, mut leg_count) = (0, 0, 0);
    for seed in seeds.clone() {
        let counts = catch_unwind(|| run_seed(seed, faults, evacuations))
            .unwrap_or_else(|_| panic!("seed {seed} fails"));
        (move_count, byte_count) = (move_count + counts.0 as usize, byte_count + counts.1);
        leg_count += counts.2;
    }
    println!("{move_count} moves, {byte_count} bytes, {leg_count} evacuated legs");
    assert!(evacuations == Evacuations::Never || leg_count > 5 * seeds.clone().count());
    assert!(move_count > 5 * seeds.clone().count() && byte_count > 50_000 * seeds.count());
}

#[test]
fn moves_and_upgrades_keep_every_byte() {
    run_seeds(Faults::Brief, Evacuations::Never);
}

#[test]
fn pauses_and_partitions_reset_nothing() {
    run_seeds(Faults::Outages, Evacuations::Never);
}

#[test]
fn crashes_and_takeovers_alter_nothing() {
    run_seeds(Faults::Losses, Evacuations::Never);
}

#[test]
fn evacuations_reset_nothing_during_moves_and_outages() {
    run_seeds(Faults::Outages, Evacuations::Repeated);
}

#[test]
fn evacuations_alter_nothing_during_crashes_and_takeovers() {
    run_seeds(Faults::Losses, Evacuations::Repeated);
}

#[test]
fn session_counts_against_a_recall_only_once_the_target_has_attached_it() {
    let run_steps = |world: &mut World| {
        for _ in 0..100 {
            world.publish_access();
            world.run_step();
        }
        let mut epochs = [(SERVICE_ID, Default::default())].into();
        world.gateways.iter().flatten().for_each(|it| it.core.raise_accepted_epochs(&mut epochs));
        epochs[&SERVICE_ID]
    };
    let mut world = World::new(0);
    world.publish_access();
    while world.completed_move_count < 3 {
        (0..10).for_each(|_| world.start_connect());
        assert_eq!(run_steps(&mut world), world.holder.owner.epoch);
        world.advance_move();
    }
    assert_eq!(run_steps(&mut world), world.holder.owner.epoch);
}

/// The gateway of three connects is lost in the last turn before a pause.
#[test]
fn connect_that_fails_just_before_a_pause_is_repeated() {
    run_seed(633, Faults::Losses, Evacuations::Never);
}
