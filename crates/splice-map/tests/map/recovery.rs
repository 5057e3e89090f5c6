//! Recovery without an operator.

use splice_api::*;
use splice_map::{Command, RecoveryStep, SchedulerConfig};

use crate::fleet::*;

const HOUR_MS: u64 = 3_600_000;

/// Runs the fleet while every instance on a host that `is_broken` exits before it is ready.
fn run_with_broken_hosts(fleet: &mut Fleet, is_broken: impl Fn(&str) -> bool, duration_ms: u64) {
    for _ in 0..duration_ms / TICK_MS {
        fleet.tick();
        for (host, instance) in fleet.list_instances() {
            if is_broken(&host) && instance.pid.is_none() {
                fleet.report_exit(instance.instance_id);
            }
        }
        fleet.step_instances();
    }
}

fn count_quarantined_hosts(fleet: &Fleet) -> usize {
    let count =
        fleet.get_status().hosts.iter().filter(|host| host.quarantine_reason.is_some()).count();
    assert_eq!(fleet.list_problem_subjects(ProblemKind::HostQuarantined).len(), count);
    count
}

fn acknowledge_roster(fleet: &mut Fleet, service: &str) {
    let holder_id = fleet.get_holder(service).instance_id;
    let version = fleet.get_instance_view(holder_id).roster.version;
    fleet.report(holder_id, InstanceReport::RosterApplied { version });
}

fn create_fleet_with_fence_command() -> Fleet {
    let config = SchedulerConfig {
        fence_command: vec!["power-off".to_owned()],
        max_fenced_hosts_per_hour: 1.try_into().unwrap(),
        ..Default::default()
    };
    let mut fleet = Fleet::with_hosts(4, config);
    fleet.create_services(2, Some("h0"));
    fleet
}

fn list_power_offs(fleet: &Fleet) -> Vec<String> {
    let entries = fleet.map.list_audit(&AuditQuery::default());
    let hosts =
        entries.iter().filter_map(|it| it.action.strip_prefix("run the fence command for host "));
    hosts.map(str::to_owned).collect()
}

fn step_clock(fleet: &mut Fleet, step_ms: i64) {
    let previous_time_ms = fleet.now_ms;
    fleet.now_ms = previous_time_ms.strict_add_signed(step_ms);
    fleet.apply(RecoveryStep::StepClock { previous_time_ms }.into()).unwrap();
}

#[test]
fn broken_hosts_fail_neither_moves_nor_restarts_and_are_quarantined() {
    let mut fleet = Fleet::with_hosts(2, SchedulerConfig::default());
    fleet.create_services(6, None);
    for index in 0..10 {
        fleet.register_host(&format!("broken{index}"), &format!("10.9.{index}.0/24:1")).unwrap();
    }
    let is_broken = |host: &str| host.starts_with("broken");
    fleet.report_exit(fleet.get_holder("s1").instance_id);
    run_with_broken_hosts(&mut fleet, is_broken, 200);
    assert!(!is_broken(&fleet.get_holder("s1").host));
    for expected_attempt_count in [2; 9].into_iter().chain([1]) {
        let move_id = fleet.request_move(build_move("s0"));
        run_with_broken_hosts(&mut fleet, is_broken, 1_000);
        let Move { outcome, attempt_count, .. } = fleet.get_move(move_id);
        assert_eq!(
            (outcome, attempt_count),
            (Some(MoveOutcome::Completed), expected_attempt_count)
        );
    }
    assert_eq!(count_quarantined_hosts(&fleet), 10);
    fleet.apply(Command::CordonHost { name: "broken0".to_owned(), is_cordoned: false }).unwrap();
    assert_eq!(count_quarantined_hosts(&fleet), 9);
    fleet.run_for(30_000);
    assert_eq!(count_quarantined_hosts(&fleet), 0);
}

#[test]
fn command_that_fails_everywhere_quarantines_no_host() {
    let mut fleet = Fleet::with_service();
    fleet.request_move(build_move("s0"));
    run_with_broken_hosts(&mut fleet, |_| true, 2_000);
    fleet.run_move(build_move("s0"));
    fleet.report_exit(fleet.get_holder("s0").instance_id);
    run_with_broken_hosts(&mut fleet, |_| true, 2_000);
    fleet.run_until_idle();
    assert_eq!(count_quarantined_hosts(&fleet), 0);
}

#[test]
fn slow_crash_loop_backs_off_until_a_generation_is_stable() {
    let mut fleet = Fleet::with_service();
    let mut measure_restart_ms = |uptime_ms| {
        fleet.run_for(uptime_ms);
        let crashed_at_ms = fleet.now_ms;
        fleet.report_exit(fleet.get_holder("s0").instance_id);
        fleet.run_until_idle();
        fleet.now_ms - crashed_at_ms
    };
    let delays_ms: Vec<_> = (0..15).map(|_| measure_restart_ms(10_000)).collect();
    assert_eq!((delays_ms[0], delays_ms[14]), (TICK_MS, 30_000));
    assert_eq!(measure_restart_ms(60_000), TICK_MS);
}

#[test]
fn dead_host_gives_up_only_the_addresses_that_restarts_need() {
    let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
    for host in ["h0", "h1"] {
        fleet.register_host(host, "10.0.0.1-10.0.0.5:7000").unwrap();
    }
    fleet.create_services(4, Some("h0"));
    fleet.silence_nodes(&["h0"]);
    fleet.run_for(7_000);
    assert_eq!(fleet.get_status().hosts[1].service_count, 4);
    let fenced = fleet.list_instances().into_iter().filter(|(host, _)| host == "h0");
    assert_eq!(fenced.flat_map(|(_, instance)| instance.addresses).count(), 1);
    fleet.silence_nodes(&[]);
    fleet.run_for(500);
    assert_eq!(fleet.get_status().hosts[0].free_address_count, 1);
}

#[test]
fn stopped_gateway_blocks_no_takeover_until_it_registers_again() {
    for has_restarted in [false, true] {
        let mut fleet = Fleet::with_service();
        let Gateway { name, incarnation, .. } = fleet.get_status().gateways.remove(1);
        let stop = Command::from(RecoveryStep::ConfirmGatewayStop { name, incarnation });
        fleet.apply(stop.clone()).unwrap();
        if has_restarted {
            fleet.register_gateway("g1", 1);
            fleet.apply(stop).unwrap();
        }
        fleet.silence_nodes(&["h0", "g1"]);
        fleet.run_for(7_000);
        assert_eq!(fleet.get_service("s0").holder.is_none(), has_restarted);
    }
}

#[test]
fn unreachable_holder_is_reported_and_moved_unless_it_hangs() {
    let mut fleet = Fleet::with_service();
    fleet.report_reachability("g0", &[], &["s0"]);
    fleet.run_for(60_000);
    let service = fleet.get_status().unavailable_services.remove(0);
    assert_contains(service.waiting_for, "unreachable holder on host h0 to answer gateway g0");
    assert_eq!(fleet.map.list_moves(&MoveQuery::default()), []);

    acknowledge_roster(&mut fleet, "s0");
    fleet.run_for(1_000);
    assert_ne!(fleet.get_holder("s0").host, "h0");
    assert_eq!((fleet.count_takeovers(), count_quarantined_hosts(&fleet)), (0, 1));

    fleet.run_for(4_000);
    assert_eq!(fleet.get_status().unavailable_service_count, 1);
    fleet.report_reachability("g0", &["s0"], &[]);
    fleet.run_for(200);
    assert_eq!(fleet.get_status().unavailable_service_count, 0);
}

#[test]
fn gateway_that_reaches_no_host_causes_no_move() {
    let mut fleet = Fleet::with_hosts(3, SchedulerConfig::default());
    fleet.create_services(3, None);
    fleet.report_reachability("g0", &[], &["s0", "s1", "s2"]);
    fleet.run_for(5_000);
    acknowledge_roster(&mut fleet, "s0");
    fleet.run_for(60_000);
    assert_eq!(fleet.map.list_moves(&MoveQuery::default()), []);
}

#[test]
fn fence_command_is_retried_until_confirmed_and_is_rate_limited() {
    let mut fleet = create_fleet_with_fence_command();
    fleet.silence_nodes(&["h0", "g1"]);
    fleet.run_for(40_000);
    assert_eq!(list_power_offs(&fleet), ["h0", "h0"]);
    assert_eq!(fleet.count_takeovers(), 0);
    let instance_ids = fleet.map.get_power_off("h0", 0).unwrap();
    fleet.apply(RecoveryStep::ConfirmPowerOff { host: "h0".into(), instance_ids }.into()).unwrap();
    fleet.run_until_idle();

    let next_host = fleet.get_holder("s0").host;
    fleet.replace_leader();
    fleet.silence_nodes(&["h0", "g1", &next_host]);
    fleet.run_for(40_000);
    assert_eq!(list_power_offs(&fleet).len(), 2);
    fleet.now_ms += HOUR_MS;
    fleet.run_for(10_000);
    assert_eq!(list_power_offs(&fleet)[2..], [next_host]);
}

#[test]
fn fence_command_waits_for_the_outage_timeout_and_skips_a_host_that_serves() {
    let mut fleet = create_fleet_with_fence_command();
    fleet.silence_nodes(&["h0", "h1", "g1"]);
    fleet.run_for(17_800);
    fleet.report_reachability("g0", &["s1"], &["s0"]);
    fleet.silence_nodes(&["h0", "g1"]);
    fleet.run_for(60_000);
    assert_eq!(list_power_offs(&fleet), [""; 0]);
    fleet.gateway_loads.clear();
    fleet.run_for(16_000);
    assert_eq!(list_power_offs(&fleet), ["h0"]);
}

#[test]
fn clock_step_keeps_the_remaining_time_of_queued_moves_and_the_policy() {
    for step_ms in [HOUR_MS.cast_signed(), -HOUR_MS.cast_signed()] {
        let mut fleet = Fleet::with_hosts(3, SchedulerConfig::default());
        step_clock(&mut fleet, 2 * HOUR_MS.cast_signed());
        fleet.create_services(20, None);
        let policy = ReshufflePolicy {
            interval_ms: 20_000,
            mode: MoveMode::Readdress,
            selection: Default::default(),
        };
        let update = PolicyUpdate { policy: Some(policy), expected_version: None };
        fleet.apply(Command::SetPolicy(update)).unwrap();
        fleet.step();
        step_clock(&mut fleet, step_ms);
        let finished = MoveQuery { is_finished: Some(true), ..Default::default() };
        for expected_counts in [5..=15, 20..=22, 25..=35] {
            fleet.run_for(10_200);
            let moves = fleet.map.list_moves(&finished);
            assert!(expected_counts.contains(&moves.len()), "{} after {step_ms}", moves.len());
            assert!(moves.iter().all(|status| status.outcome == Some(MoveOutcome::Completed)));
        }
    }
}

#[test]
fn leader_with_an_earlier_clock_delays_no_restart() {
    let mut fleet = Fleet::with_service();
    fleet.now_ms += HOUR_MS;
    fleet.report_exit(fleet.get_holder("s0").instance_id);
    fleet.now_ms -= HOUR_MS;
    fleet.replace_leader();
    fleet.apply(Command::RecordAudit { action: "any command".to_owned() }).unwrap();
    fleet.run_for(200);
    assert!(fleet.get_service("s0").holder.is_some());
}

#[test]
fn host_that_has_started_an_instance_since_a_failure_is_not_quarantined() {
    let mut fleet = Fleet::with_service();
    fleet.request_move(build_move("s0"));
    fleet.tick();
    let failed = fleet.get_service("s0").target.unwrap();
    fleet.report_exit(failed.instance_id);
    let spec = ServiceSpec { host: Some(failed.host), ..build_spec("s1", "tcp://0.0.0.0:2") };
    fleet.apply(Command::CreateService(spec)).unwrap();
    fleet.tick_for(500);
    let started = fleet.get_service("s1").target.unwrap();
    fleet.report(started.instance_id, InstanceReport::Ready { pid: 1 });
    fleet.run_until_idle();
    assert_eq!(count_quarantined_hosts(&fleet), 0);
}
