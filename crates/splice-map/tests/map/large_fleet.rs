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

/// Steps for `duration_ms`. Each gateway reports the silence of `holder` since its own start time.
fn run_with_silence(
    fleet: &mut Fleet,
    holder: &Instance,
    start_times_ms: [u64; 2],
    duration_ms: u64,
) {
    for _ in 0..duration_ms / TICK_MS {
        for (name, start_ms) in ["g0", "g1"].into_iter().zip(start_times_ms) {
            fleet.report_reachability(name, &[], &[]);
            fleet.gateway_loads.get_mut(name).unwrap().holder_silences_ms =
                [(holder.instance_id, fleet.now_ms.saturating_sub(start_ms))].into();
        }
        fleet.step();
    }
}

/// Silences `h0`, and after `delay_ms` skips 12 s without a quorum. Returns when the silence began.
fn lose_host_and_then_quorum(delay_ms: u64) -> (Fleet, Instance, u64) {
    let mut fleet = Fleet::with_service();
    let (holder, start_ms) = (fleet.get_holder("s0"), fleet.now_ms);
    fleet.silence_nodes(&["h0"]);
    run_with_silence(&mut fleet, &holder, [start_ms; 2], delay_ms);
    assert_eq!(fleet.count_takeovers(), 0);
    fleet.now_ms += 12_000;
    fleet.replace_leader();
    (fleet, holder, start_ms)
}

#[test]
fn new_leader_waits_for_the_holder_timeout_once_whenever_the_quorum_was_lost() {
    for delay_ms in [0, 1_500, 2_900, 3_500, 5_900] {
        let (mut fleet, holder, start_ms) = lose_host_and_then_quorum(delay_ms);
        run_with_silence(&mut fleet, &holder, [start_ms; 2], 2_900);
        assert_eq!(fleet.count_takeovers(), 0, "quorum lost after {delay_ms} ms");
        run_with_silence(&mut fleet, &holder, [start_ms; 2], 600);
        assert_ne!(fleet.get_holder("s0").host, "h0", "quorum lost after {delay_ms} ms");
    }
}

#[test]
fn one_gateway_that_heard_the_holder_restarts_its_whole_timeout() {
    let (mut fleet, holder, start_ms) = lose_host_and_then_quorum(5_000);
    run_with_silence(&mut fleet, &holder, [start_ms; 2], 2_000);
    fleet.report_reachability("g1", &["s0"], &[]);
    fleet.run_for(2_000);
    let start_times_ms = [start_ms, fleet.now_ms];
    run_with_silence(&mut fleet, &holder, start_times_ms, 2_900);
    assert_eq!(fleet.count_takeovers(), 0);
    run_with_silence(&mut fleet, &holder, start_times_ms, 600);
    assert_eq!(fleet.count_takeovers(), 1);
}

#[test]
fn gateway_that_returns_restarts_the_timeout_but_a_new_process_does_not() {
    for is_restart in [false, true] {
        let (mut fleet, holder, start_ms) = lose_host_and_then_quorum(5_000);
        fleet.silence_nodes(&["h0", "g1"]);
        run_with_silence(&mut fleet, &holder, [start_ms; 2], 5_000);
        fleet.silence_nodes(&["h0"]);
        if is_restart {
            fleet.register_gateway("g1", 1);
        }
        let start_times_ms = [start_ms, if is_restart { fleet.now_ms } else { start_ms }];
        run_with_silence(&mut fleet, &holder, start_times_ms, 900);
        assert_eq!(fleet.count_takeovers(), 0);
        run_with_silence(&mut fleet, &holder, start_times_ms, 1_100);
        assert_eq!(fleet.count_takeovers(), u64::from(is_restart));
    }
}

#[test]
fn holder_keeps_its_timeout_if_the_network_may_have_returned_with_the_quorum() {
    // The host fell silent together with the quorum, or the gateways saw other holders return.
    for (delay_ms, have_timers_restarted) in [(0, false), (5_000, true)] {
        let (mut fleet, holder, start_ms) = lose_host_and_then_quorum(delay_ms);
        let start_ms = if have_timers_restarted { fleet.now_ms } else { start_ms };
        run_with_silence(&mut fleet, &holder, [start_ms; 2], 2_900);
        fleet.silence_nodes(&[]);
        fleet.run_until_idle();
        assert_eq!(fleet.get_holder("s0"), holder);
    }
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
