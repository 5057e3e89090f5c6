//! Where replicas start, and in which order, before and after the loss of a zone.

use std::collections::BTreeMap;

use splice_api::*;
use splice_map::{Command, SchedulerConfig};

use crate::{
    fleet::*,
    protected_moves::run_step,
    zones::{FIRST_ZONE, create_fleet, create_service, register_host},
};

fn run_for(fleet: &mut Fleet, duration_ms: u64) {
    (0..duration_ms / TICK_MS).for_each(|_| run_step(fleet, |_, _| true));
}

fn create_protected_fleet(service_count: usize, config: SchedulerConfig) -> Fleet {
    let mut fleet = create_fleet(6, config);
    (0..service_count).for_each(|it| create_service(&mut fleet, it, &format!("h{}", it % 6), 1));
    run_for(&mut fleet, 8_000);
    assert_eq!(fleet.get_status().unprotected_service_count, 0);
    fleet
}

fn get_zone_index(host: &str) -> usize {
    host[1..].parse::<usize>().unwrap() % 3
}

/// Reports what the survivors of the loss of zone `z0` report, and answers each query.
fn report_lost_partners(fleet: &mut Fleet) {
    for service in fleet.map.list_services() {
        let (holder, replica) = (service.holder.unwrap(), &service.replicas[0]);
        let epoch = fleet.get_instance_view(holder.instance_id).replica.unwrap().epoch;
        if get_zone_index(&holder.host) == 0 {
            fleet.report(replica.instance_id, InstanceReport::HolderLost { epoch });
        } else if get_zone_index(&replica.host) == 0 {
            let report = InstanceReport::ReplicaLost { epoch, reason: "silence".into() };
            fleet.report(holder.instance_id, report);
        }
    }
}

#[test]
fn no_replica_shares_a_zone_with_its_holder_or_target_during_a_reshuffle() {
    let mut fleet = create_protected_fleet(30, SchedulerConfig::default());
    fleet.start_operation(Command::Reshuffle(ReshuffleRequest::default()));
    let mut next_replica_count = 0;
    while !fleet.get_status().moves.is_empty() {
        run_step(&mut fleet, |_, _| true);
        let instances = fleet.list_instances().into_iter();
        let hosts: BTreeMap<_, _> = instances.map(|(host, it)| (it.instance_id, host)).collect();
        for Service { holder, target, replicas, .. } in fleet.map.list_services() {
            let holder = holder.unwrap();
            assert_ne!(get_zone_index(&holder.host), get_zone_index(&replicas[0].host));
            if let Some(next) = fleet.get_instance_view(holder.instance_id).next_replica {
                let target_zone = get_zone_index(&target.unwrap().host);
                assert_ne!(target_zone, get_zone_index(&hosts[&next.instance_id]));
                next_replica_count += 1;
            }
        }
    }
    assert!(next_replica_count >= 30);
}

#[test]
fn no_replica_starts_in_a_lost_zone_that_still_counts_as_live() {
    for has_new_leader in [false, true] {
        let mut fleet = create_protected_fleet(60, SchedulerConfig::default());
        let instance_count = fleet.get_status().zones[0].instance_count;
        fleet.silence_nodes(&FIRST_ZONE);
        if has_new_leader {
            fleet.replace_leader();
        }
        run_for(&mut fleet, 250);
        report_lost_partners(&mut fleet);
        run_for(&mut fleet, 1_200);
        let status = fleet.get_status();
        assert_eq!(status.zones[0].instance_count, instance_count);
        assert_eq!((status.unprotected_service_count, status.failover_count), (0, 20));
    }
}

#[test]
fn repair_starts_with_the_most_clients_and_precedes_a_reshuffle() {
    let config = SchedulerConfig {
        max_moves_per_host: 1.try_into().unwrap(),
        pacing_period_ms: 0,
        ..Default::default()
    };
    let mut fleet = create_fleet(6, config);
    (0..8).for_each(|index| create_service(&mut fleet, index, "h0", 0));
    create_service(&mut fleet, 8, "h1", 0);
    run_for(&mut fleet, 3_000);
    let services = (0..8).map(|index| ServiceTraffic {
        service_id: fleet.get_service(&format!("s{index}")).service_id,
        connection_count: 10 * (index + 1),
        arrival_count: 0,
        message_count: 0,
        packet_count: 0,
    });
    let report = GatewayLoadReport { interval_ms: 60_000, services: services.collect() };
    fleet.scheduler.record_gateway_load("g0", &report, fleet.now_ms);
    run_for(&mut fleet, 1_000);
    for index in 0..8 {
        let update = ServiceUpdate { replicas: Some(1), ..Default::default() };
        fleet.apply(Command::UpdateService { name: format!("s{index}"), update }).unwrap();
    }
    run_step(&mut fleet, |_, _| true);
    let selection = Selection { host: Some("h1".into()), ..Default::default() };
    fleet.start_operation(Command::Reshuffle(ReshuffleRequest { selection, ..Default::default() }));
    let mut started_names = Vec::new();
    for _ in 0..100 {
        fleet.tick();
        for Service { name, replicas, target, .. } in fleet.map.list_services() {
            if (!replicas.is_empty() || target.is_some()) && !started_names.contains(&name) {
                started_names.push(name);
            }
        }
        fleet.step_instances();
    }
    assert_eq!(started_names, ["s7", "s6", "s5", "s4", "s3", "s2", "s1", "s0", "s8"]);
}

#[test]
fn service_leaves_the_zone_of_its_replica_once_another_zone_has_room() {
    let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
    [0, 3].into_iter().for_each(|index| register_host(&mut fleet, index, 0));
    (0..4).for_each(|index| create_service(&mut fleet, index, "h0", 1));
    run_for(&mut fleet, 2_000);
    assert_eq!(fleet.get_status().problems, []);

    register_host(&mut fleet, 1, 1);
    run_for(&mut fleet, 100);
    let problems = fleet.get_status().problems;
    assert_eq!(problems.iter().filter(|it| it.kind == ProblemKind::SingleZone).count(), 4);
    for _ in 0..80_000 / TICK_MS {
        run_step(&mut fleet, |_, _| true);
        assert_eq!(fleet.get_status().unprotected_service_count, 0);
    }
    assert_eq!(fleet.get_status().problems, []);
}
