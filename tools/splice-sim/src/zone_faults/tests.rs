use super::*;
use crate::{environment::Environment, run_seeds};

const COMMON_EVENTS: [&str; 9] = [
    "zone crashes",
    "zone pauses",
    "zone partitions",
    "one-way zone partitions",
    "zones that lose only control",
    "zones that keep only control",
    "partial zone faults",
    "zone faults with the leader",
    "zone faults during a move",
];

fn build_options(has_replicas: bool) -> Options {
    Options { has_zones: true, has_replicas, ..Options::default() }
}

#[test]
fn loss_of_a_zone_costs_a_replicated_service_nothing() {
    let coverage = run_seeds(0..60, build_options(true)).expect("seed failed");
    for name in COMMON_EVENTS {
        assert!(coverage.get(name) > Some(&5), "too few {name}: {coverage:?}");
    }
}

#[test]
fn fence_commands_restart_the_services_of_a_lost_zone_and_no_other() {
    let coverage = run_seeds(0..100, build_options(false)).expect("seed failed");
    for name in COMMON_EVENTS.into_iter().chain(["fenced zones", "fenced hosts"]) {
        assert!(coverage.get(name) > Some(&5), "too few {name}: {coverage:?}");
    }
}

/// Crashes the zone that `select_zone` derives from that of `service0`'s holder, with a further
/// fault of which the oracle knows nothing.
fn run_with_hidden_fault(
    has_replicas: bool,
    select_zone: fn(usize) -> usize,
    duration_ms: u64,
    add_fault: fn(&mut World),
) {
    let mut world = World::new(Environment::new(1, build_options(has_replicas)));
    world.wait_for_stable_cluster();
    let holder = world.environment.control.map.list_services().remove(0).holder.unwrap();
    let host_index = world.agents.iter().position(|agent| agent.host == holder.host).unwrap();
    let fault = world.build_zone_fault(FaultKind::Crash, select_zone(host_index) % ZONE_COUNT);
    world.run_zone_fault(&fault, duration_ms, add_fault);
}

fn select_first_service(world: &mut World) -> impl Iterator<Item = &mut crate::instance::Instance> {
    let service_id = world.environment.control.map.list_services()[0].service_id;
    world.instances.values_mut().filter(move |it| it.launch.service_id == service_id)
}

#[test]
fn zone_crash_without_a_hidden_fault_passes_the_oracle() {
    run_with_hidden_fault(true, |index| index, 16_000, |_| {});
}

#[test]
#[should_panic = "cost service0 its state"]
fn lost_state_is_caught() {
    run_with_hidden_fault(
        true,
        |index| index,
        500,
        |world| {
            select_first_service(world).for_each(|instance| instance.has_exited = true);
        },
    );
}

#[test]
#[should_panic = "a needless failover of service0"]
fn needless_failover_is_caught() {
    run_with_hidden_fault(
        true,
        |index| index + 1,
        500,
        |world| {
            world.heal_nodes();
            let name = "service0".to_owned();
            world.environment.commit_command(Command::RestartService { name }).unwrap();
        },
    );
}

#[test]
#[should_panic = "P2: unplanned reset"]
fn reset_on_a_surviving_gateway_is_caught() {
    // The gateways' tunnels expire.
    run_with_hidden_fault(
        true,
        |index| index,
        70_000,
        |world| {
            // The failover needs a gateway that reaches the replica.
            world.run_until(world.environment.now_ms + 1_500);
            world.gateways.iter_mut().for_each(|it| it.health.data_cut_until_ms = u64::MAX);
        },
    );
}

#[test]
#[should_panic = "does not run outside the zone"]
fn late_failover_is_caught() {
    run_with_hidden_fault(
        true,
        |index| index,
        5_000,
        |world| {
            world.environment.control.no_quorum_until_ms = world.environment.now_ms + 2_000;
        },
    );
}

#[test]
#[should_panic = "stays unprotected"]
fn missing_repair_is_caught() {
    run_with_hidden_fault(
        true,
        |index| index,
        16_000,
        |world| {
            for name in Vec::from_iter(world.agents.iter().map(|agent| agent.host.clone())) {
                let command = Command::CordonHost { name, is_cordoned: true };
                world.environment.commit_command(command).unwrap();
            }
        },
    );
}

#[test]
#[should_panic = "service0 does not restart"]
fn zone_without_a_fence_command_is_caught() {
    run_with_hidden_fault(false, |index| index, 31_000, |_| {});
}
