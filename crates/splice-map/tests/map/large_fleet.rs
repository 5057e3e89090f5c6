//! Failures that a large fleet has by chance, and those that it must take for an outage.

use splice_api::*;
use splice_map::{Command, SchedulerConfig};

use crate::fleet::*;

/// Creates 600 hosts in racks of `rack_size`, with one service on each of the first 20.
fn create_fleet(rack_size: usize) -> Fleet {
    let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
    for index in 0..600 {
        let registration = HostRegistration {
            failure_domain: Some(format!("rack-{}", index / rack_size)),
            ..build_registration(&format!("10.{}.{}.0/24:7000", index / 256, index % 256))
        };
        fleet.apply(Command::RegisterHost { name: format!("h{index}"), registration }).unwrap();
    }
    for index in 0..20 {
        let spec = build_spec(&format!("s{index}"), &format!("tcp://0.0.0.0:{}", index + 1));
        let host = Some(format!("h{index}"));
        fleet.apply(Command::CreateService(ServiceSpec { host, ..spec })).unwrap();
    }
    fleet.run_until_idle();
    fleet
}

#[test]
fn hosts_that_died_while_control_had_no_quorum_are_no_outage() {
    let mut fleet = create_fleet(20);
    fleet.silence_nodes(&["h0", "h1", "h2"]);
    fleet.now_ms += 12_000;
    fleet.replace_leader();
    fleet.register_gateway("g1", 1);
    fleet.run_for(7_000);
    let status = fleet.get_status();
    assert_eq!((fleet.count_takeovers(), status.unavailable_service_count), (3, 0));
    assert!(status.hosts.iter().all(|host| host.quarantine_reason.is_none()));
}

#[test]
fn partition_of_many_hosts_or_of_a_small_failure_domain_costs_no_state() {
    for (rack_size, cut_count) in [(20, 12), (3, 3)] {
        let mut fleet = create_fleet(rack_size);
        fleet.silent_nodes = (0..cut_count).map(|index| format!("h{index}")).collect();
        fleet.run_for(9_000);
        assert_eq!(fleet.count_takeovers(), 0, "{cut_count} hosts");
    }
}

#[test]
fn host_whose_agent_returns_before_its_start_is_retried_is_not_quarantined() {
    let mut fleet = Fleet::with_service();
    fleet.request_move(build_move("s0"));
    fleet.tick();
    let target = fleet.get_service("s0").target.unwrap();
    fleet.silence_nodes(&[&target.host]);
    while fleet.get_service("s0").target.as_ref() == Some(&target) {
        fleet.tick();
    }
    fleet.report_exit(target.instance_id);
    fleet.tick_for(200);
    fleet.silence_nodes(&[]);
    fleet.tick_for(200);
    fleet.run_until_idle();
    assert!(fleet.get_status().hosts.iter().all(|host| host.quarantine_reason.is_none()));
}

#[test]
fn evacuation_uses_no_host_that_has_missed_heartbeats_or_is_full() {
    let mut fleet = Fleet::with_hosts(1, SchedulerConfig::default());
    fleet.create_services(8, Some("h0"));
    for (name, pool) in
        [("dead", "10.7.0.0/24:1"), ("small", "10.8.0.1:1"), ("free", "10.9.0.0/24:1")]
    {
        fleet.register_host(name, pool).unwrap();
    }
    fleet.tick();
    fleet.silence_nodes(&["dead"]);
    fleet.run_for(1_600);
    fleet.start_operation(Command::Evacuate { host: "h0".into(), request: Default::default() });
    fleet.run_for(1_300);
    assert_eq!(fleet.map.list_operations()[0].completed_count, 8);
}
