//! When silence leads to a takeover or to a gateway's expiry, and when it must not.

use splice_api::*;
use splice_map::{Command, SchedulerConfig};

use crate::fleet::*;

fn create_fleet(host_count: usize) -> Fleet {
    let mut fleet = Fleet::with_hosts(host_count, SchedulerConfig::default());
    fleet.create_services(host_count, None);
    fleet
}

#[test]
fn no_holder_is_fenced_while_a_partition_heals_host_by_host() {
    let hosts = ["h0", "h1", "h2", "h3", "h4", "h5"];
    for (cut_count, duration_ms) in [(2, 9_000), (3, 17_500), (6, 9_000), (6, 120_000)] {
        let mut fleet = create_fleet(hosts.len());
        fleet.silence_nodes(&hosts[..cut_count]);
        fleet.run_for(duration_ms);
        for silent_count in (0..cut_count).rev() {
            fleet.silence_nodes(&hosts[..silent_count]);
            fleet.run_for(8_000);
        }
        assert_eq!(fleet.count_takeovers(), 0, "{cut_count} hosts for {duration_ms} ms");
        assert_eq!(fleet.get_status().unavailable_services, []);
    }
}

#[test]
fn hosts_that_die_together_are_replaced_after_the_outage_timeout() {
    let mut fleet = create_fleet(3);
    fleet.silence_nodes(&["h0", "h1"]);
    fleet.run_for(19_000);
    assert_eq!(fleet.count_takeovers(), 2);
    assert_eq!(fleet.get_status().unavailable_services, []);
}

#[test]
fn flapping_or_long_dead_hosts_do_not_defer_a_takeover_indefinitely() {
    let mut fleet = create_fleet(4);
    fleet.silence_nodes(&["h0"]);
    fleet.run_for(10_000);
    fleet.replace_leader();
    fleet.silence_nodes(&["h0", "h1"]);
    fleet.run_for(7_000);
    assert_eq!(fleet.get_status().hosts[1].service_count, 0);

    for _ in 0..8 {
        fleet.silence_nodes(&["h0", "h1", "h2", "h3"]);
        fleet.run_for(3_500);
        fleet.silence_nodes(&["h0", "h1", "h2"]);
        fleet.run_for(3_500);
    }
    assert_eq!(fleet.get_status().hosts[2].service_count, 0);
}

#[test]
fn only_as_many_holders_are_fenced_as_can_be_replaced() {
    let mut fleet = Fleet::with_hosts(1, SchedulerConfig::default());
    fleet.register_host("small", "10.9.0.1:1-2").unwrap();
    fleet.create_services(5, Some("h0"));
    fleet.silence_nodes(&["h0"]);
    fleet.run_for(60_000);
    let mut unavailable = fleet.get_status().unavailable_services;
    assert_eq!((fleet.count_takeovers(), unavailable.len()), (2, 3));
    assert_contains(unavailable.remove(0).waiting_for, "on host h0 to return, or a live");
    fleet.silence_nodes(&[]);
    fleet.run_until_idle();
    assert_eq!(fleet.count_takeovers(), 2);
}

#[test]
fn holder_that_is_isolated_with_a_gateway_keeps_its_service() {
    let mut fleet = Fleet::with_service();
    let holder = fleet.get_holder("s0");
    fleet.silence_nodes(&["h0", "g1"]);
    fleet.run_for(60_000);
    assert_contains(fleet.get_service("s0").waiting_for, "to stop, or gateway g1");
    fleet.silence_nodes(&["h0"]);
    fleet.run_for(2_500);
    fleet.silence_nodes(&[]);
    fleet.run_until_idle();
    assert_eq!(fleet.get_holder("s0"), holder);
}

#[test]
fn removal_of_the_blocking_gateway_starts_the_takeover_at_once() {
    let mut fleet = Fleet::with_service();
    fleet.silence_nodes(&["h0", "g1"]);
    fleet.run_for(10_000);
    fleet.apply(Command::RemoveGateway { name: "g1".to_owned() }).unwrap();
    fleet.run_for(400);
    assert_ne!(fleet.get_holder("s0").host, "h0");
}

#[test]
fn silent_target_that_a_gateway_hears_survives_the_exit_of_its_source() {
    let mut fleet = Fleet::with_service();
    let (source, grant) = fleet.grant_move();
    fleet.report_exit(source);
    fleet.report_reachability("g0", &["s0"], &[]);
    fleet.tick_for(30_000);
    fleet.report(grant.target.instance_id, InstanceReport::Active { epoch: grant.target.epoch });
    assert_eq!(fleet.get_holder("s0").instance_id, grant.target.instance_id);
}

#[test]
fn holder_that_returns_while_its_target_is_queried_keeps_its_service() {
    let mut fleet = Fleet::with_service();
    let (source, grant) = fleet.grant_move();
    fleet.silence_nodes(&["h0"]);
    fleet.tick_for(6_500);
    let query = fleet.get_instance_view(grant.target.instance_id).activity_query.unwrap();
    fleet.silence_nodes(&[]);
    fleet.tick_for(200);
    fleet.report(grant.target.instance_id, InstanceReport::Inactive { query });
    assert_eq!(fleet.get_holder("s0").instance_id, source);
}

#[test]
fn gateway_expires_only_if_no_instance_hears_it_and_another_reports() {
    let config = SchedulerConfig { gateway_removal_timeout_ms: 9_000, ..Default::default() };
    let mut fleet = Fleet::with_hosts(2, config);
    fleet.create_services(1, None);
    fleet.silence_nodes(&["g0", "g1"]);
    fleet.run_for(30_000);
    assert_eq!(fleet.get_status().gateways.len(), 2);

    fleet.silence_nodes(&["g1"]);
    let holder_id = fleet.get_holder("s0").instance_id;
    let mut roster = fleet.get_instance_view(holder_id).roster;
    for _ in 0..30 {
        fleet.run_for(1_000);
        let previous = std::mem::replace(&mut roster, fleet.get_instance_view(holder_id).roster);
        if previous.version < roster.version {
            let heartbeat =
                InstanceHeartbeat { linked_gateways: previous.incarnations, ..Default::default() };
            fleet.scheduler.record_instance_heartbeat(holder_id, heartbeat, fleet.now_ms);
        }
    }
    assert_eq!(fleet.get_status().gateways.len(), 2);
    fleet.run_for(9_500);
    assert_eq!(fleet.get_status().gateways.len(), 1);
}

#[test]
fn target_on_a_host_that_is_falling_silent_is_no_replacement() {
    let mut fleet = Fleet::with_service();
    let (_, grant) = fleet.grant_move();
    fleet.silence_nodes(&["h0"]);
    fleet.tick_for(4_000);
    fleet.silence_nodes(&["h0", "h1", "h2"]);
    fleet.tick_for(2_800);
    assert_eq!(fleet.get_instance_view(grant.target.instance_id).activity_query, None);
}

#[test]
fn start_that_fails_on_a_silent_host_causes_no_quarantine() {
    let mut fleet = Fleet::with_service();
    fleet.request_move(build_move("s0"));
    fleet.tick();
    fleet.silence_nodes(&[&fleet.get_service("s0").target.unwrap().host]);
    fleet.run_until_idle();
    fleet.silence_nodes(&[]);
    fleet.run_for(200);
    assert!(fleet.get_status().hosts.iter().all(|host| host.quarantine_reason.is_none()));
}

#[test]
fn agents_of_one_dead_machine_are_not_an_outage() {
    let mut fleet = create_fleet(4);
    for (index, machine_id) in [7, 7, 7, 8].into_iter().enumerate() {
        let origin = Some(AgentOrigin { machine_id, lock_id: index as u64 });
        let registration =
            HostRegistration { origin, ..build_registration(&format!("10.{index}.0.0/16:7000")) };
        fleet.apply(Command::RegisterHost { name: format!("h{index}"), registration }).unwrap();
    }
    fleet.silence_nodes(&["h0", "h1"]);
    // The agents' last heartbeats are spread over one interval.
    fleet.run_for(400);
    fleet.silence_nodes(&["h0", "h1", "h2"]);
    fleet.run_for(6_600);
    assert_eq!(fleet.count_takeovers(), 3);
}

#[test]
fn flapping_gateway_does_not_defer_a_takeover_indefinitely() {
    let mut fleet = Fleet::with_service();
    for _ in 0..4 {
        fleet.silence_nodes(&["h0", "g1"]);
        fleet.run_for(4_000);
        fleet.silence_nodes(&["h0"]);
        fleet.run_for(2_000);
    }
    assert_eq!(fleet.count_takeovers(), 1);
}

/// Runs for about `duration_ms`, with a pause of the leader after each `period_ms`.
fn run_with_pauses(fleet: &mut Fleet, period_ms: u64, has_elections: bool, duration_ms: u64) {
    for _ in 0..duration_ms / (period_ms + 1_100) {
        fleet.now_ms += 1_100;
        if has_elections {
            fleet.replace_leader();
        }
        fleet.run_for(period_ms);
    }
}

#[test]
fn pausing_leader_replaces_a_dead_holder_but_not_one_that_is_heard_at_times() {
    for (period_ms, has_elections) in [(1_500, false), (1_500, true), (2_700, true)] {
        let mut fleet = Fleet::with_service();
        fleet.silence_nodes(&["h0"]);
        for _ in 0..10 {
            for heard in [&[][..], &["s0"]] {
                fleet.report_reachability("g0", heard, &[]);
                run_with_pauses(&mut fleet, period_ms, has_elections, 4_000);
            }
        }
        assert_eq!(fleet.count_takeovers(), 0);
        fleet.gateway_loads.clear();
        run_with_pauses(&mut fleet, period_ms, has_elections, 30_000);
        assert_eq!(fleet.count_takeovers(), 1, "{period_ms} ms, elections: {has_elections}");
    }
}

#[test]
fn quarantined_host_replaces_a_holder_only_if_the_service_starts_there() {
    for can_start in [true, false] {
        let mut fleet = Fleet::with_service();
        fleet.request_move(build_move("s0"));
        fleet.tick();
        let failed = fleet.get_service("s0").target.unwrap();
        fleet.report_exit(failed.instance_id);
        fleet.run_until_idle();
        fleet.apply(Command::CordonHost { name: "h0".into(), is_cordoned: true }).unwrap();
        let holder = fleet.get_holder("s0");
        fleet.silence_nodes(&[&holder.host]);
        for _ in 0..if can_start { 7_000 } else { 25_000 } / TICK_MS {
            fleet.tick();
            for (host, instance) in fleet.list_instances() {
                if host == failed.host && !can_start {
                    fleet.report_exit(instance.instance_id);
                }
            }
            fleet.step_instances();
        }
        fleet.silence_nodes(&[]);
        fleet.run_for(1_000);
        assert_eq!(fleet.get_holder("s0").host, if can_start { failed.host } else { holder.host });
        assert_eq!(fleet.list_instances().len(), 1);
    }
}

#[test]
fn gateway_does_not_expire_while_control_cannot_query_a_live_holder() {
    let config = SchedulerConfig { gateway_removal_timeout_ms: 9_000, ..Default::default() };
    let mut fleet = Fleet::with_hosts(3, config);
    fleet.create_services(1, Some("h0"));
    fleet.silence_nodes(&["h0", "g1"]);
    fleet.report_reachability("g0", &["s0"], &[]);
    fleet.run_for(30_000);
    fleet.silence_nodes(&["g1"]);
    fleet.run_for(3_000);
    assert_eq!(fleet.get_status().gateways.len(), 2);
    fleet.run_for(6_500);
    assert_eq!(fleet.get_status().gateways.len(), 1);
}
