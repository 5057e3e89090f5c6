//! Delays without a failure, which must replace neither a holder nor a replica.

use splice_proto::id::InstanceId;

use crate::{
    environment::{Environment, Options},
    fault::Health,
    world::World,
};

const SEED_COUNT: u64 = 12;
/// By then the leader knows the delays of the heartbeats.
const OBSERVATION_MS: u64 = 6_000;
/// By then every query is decided.
const DECISION_TIMEOUT_MS: u64 = 4_000;

impl World {
    fn get_instance_health(&mut self, id: InstanceId) -> &mut Health {
        &mut self.instances.get_mut(&id).expect("the instance runs").health
    }

    fn pause_host(&mut self, host: &str, duration_ms: u64) {
        let paused_until_ms = self.environment.now_ms + duration_ms;
        let agents = self.agents.iter_mut().filter(|it| it.host == host);
        let instances = self.instances.values_mut().filter(|it| it.launch.host == host);
        for health in agents.map(|it| &mut it.health).chain(instances.map(|it| &mut it.health)) {
            health.paused_until_ms = paused_until_ms;
        }
    }
}

/// Returns a protected cluster, and the first service's two instances in an order that `seed` picks.
fn start_cluster(seed: u64) -> (World, [InstanceId; 2]) {
    let options = Options { has_replicas: true, ..Options::default() };
    let mut world = World::new(Environment::new(seed, options));
    world.run_until(world.environment.now_ms + OBSERVATION_MS);
    world.wait_for_protection();
    let mut ids = world.list_protected_instances().expect("every service is protected")[0];
    ids.rotate_left(seed as usize % 2);
    (world, ids)
}

/// `inject_delay` gets two instances of one service, and a duration of 350 to 900 ms.
fn check_no_replacement(inject_delay: impl Fn(&mut World, [InstanceId; 2], u64)) {
    let is_replaced = |&seed: &u64| {
        let (mut world, ids) = start_cluster(seed);
        let expected_ids = world.list_protected_instances();
        inject_delay(&mut world, ids, 350 + 50 * seed);
        world.run_until(world.environment.now_ms + DECISION_TIMEOUT_MS);
        world.list_protected_instances() != expected_ids
    };
    let failed_seeds: Vec<_> = (0..SEED_COUNT).filter(is_replaced).collect();
    assert!(failed_seeds.is_empty(), "P9: a delay replaced an instance in {failed_seeds:?}");
}

#[test]
fn starved_process_on_a_live_host_stays() {
    check_no_replacement(|world, [id, _], duration_ms| {
        world.get_instance_health(id).paused_until_ms = world.environment.now_ms + duration_ms;
    });
}

#[test]
fn peer_that_is_heard_again_stays_although_its_acknowledgement_is_late() {
    check_no_replacement(|world, [id, peer_id], duration_ms| {
        let now_ms = world.environment.now_ms;
        world.get_instance_health(peer_id).data_cut_until_ms = now_ms + duration_ms;
        world.get_instance_health(id).control_cut_until_ms = now_ms + 2_000;
    });
}

#[test]
fn stalled_host_stays_once_another_has_been_late() {
    check_no_replacement(|world, [id, _], duration_ms| {
        let host = world.instances[&id].launch.host.clone();
        let other_agent = world.agents.iter_mut().find(|it| it.host != host).expect("four hosts");
        other_agent.health.control_cut_until_ms = world.environment.now_ms + 900;
        world.run_until(world.environment.now_ms + 3_000);
        world.pause_host(&host, duration_ms);
    });
}

#[test]
fn pair_that_reaches_control_stays_through_a_longer_delay() {
    check_no_replacement(|world, [id, _], duration_ms| {
        let until_ms = world.environment.now_ms + 650 + duration_ms;
        world.get_instance_health(id).data_cut_until_ms = until_ms;
    });
}

#[test]
fn holder_on_a_silent_host_of_a_timely_cluster_is_replaced_early() {
    for seed in (0..SEED_COUNT).step_by(2) {
        let (mut world, [holder_id, replica_id]) = start_cluster(seed);
        let host = world.instances[&holder_id].launch.host.clone();
        world.pause_host(&host, DECISION_TIMEOUT_MS);
        world.run_until(world.environment.now_ms + 800);
        assert!(world.instances[&replica_id].is_active(), "no failover in seed {seed}");
    }
}
