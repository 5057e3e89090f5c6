//! Budgets, placement, operations and the reshuffle policy.

use std::{collections::BTreeSet, num::NonZeroU32};

use splice_api::*;
use splice_map::{Command, SchedulerConfig};

use crate::fleet::*;

fn create_fleet(service_count: usize, config: SchedulerConfig) -> Fleet {
    let mut fleet = Fleet::with_hosts(4, SchedulerConfig { pacing_period_ms: 0, ..config });
    fleet.create_services(service_count, None);
    fleet
}

fn start_reshuffle(fleet: &mut Fleet, max_concurrent_moves: Option<u32>) -> OperationId {
    let request = ReshuffleRequest { max_concurrent_moves, ..ReshuffleRequest::default() };
    fleet.start_operation(Command::Reshuffle(request)).operation_id.unwrap()
}

fn evacuate_host(fleet: &mut Fleet, host: &str, dry_run: bool) -> OperationPlan {
    let request = EvacuateRequest { dry_run, ..EvacuateRequest::default() };
    fleet.start_operation(Command::Evacuate { host: host.to_owned(), request })
}

fn get_max_host_moves(status: &Status) -> u32 {
    status.hosts.iter().map(|host| host.move_count).max().unwrap()
}

#[test]
fn holder_that_refuses_moves_gets_a_target_only_by_force() {
    let mut fleet = Fleet::with_service();
    let holder = fleet.get_holder("s0");
    let reason = "no snapshot".to_owned();
    fleet.report(holder.instance_id, InstanceReport::RefusesMoves { reason });
    for dry_run in [true, false] {
        let mut plan = evacuate_host(&mut fleet, &holder.host, dry_run);
        assert_contains(plan.moves.remove(0).refusal, "no snapshot");
    }
    for request in [build_readdress("s0"), MoveRequest { force: true, ..build_move("s0") }] {
        assert_eq!(fleet.run_move(request).outcome, Some(MoveOutcome::Completed));
    }
}

#[test]
fn each_budget_limits_the_moves_in_flight() {
    let (limit, default) = (NonZeroU32::new(2).unwrap(), SchedulerConfig::default);
    for (config, max_concurrent_moves, expected_peak) in [
        (SchedulerConfig { max_active_moves: limit, ..default() }, None, 2),
        (SchedulerConfig { max_moves_per_gateway: limit, ..default() }, None, 2),
        (SchedulerConfig { max_moves_per_host: limit, ..default() }, None, 8),
        (SchedulerConfig { queue_timeout_ms: 500, ..default() }, Some(1), 1),
    ] {
        let mut fleet = create_fleet(40, config);
        let operation_id = start_reshuffle(&mut fleet, max_concurrent_moves);
        assert_eq!(fleet.measure_peak(|status| status.active_move_count), expected_peak);
        assert_eq!(fleet.map.get_operation(operation_id).unwrap().completed_count, 40);
        assert!(fleet.get_status().hosts.iter().all(|host| (8..=12).contains(&host.service_count)));
    }
}

#[test]
fn service_larger_than_the_transfer_budget_moves_alone() {
    let mut fleet = create_fleet(12, SchedulerConfig::default());
    fleet.state_bytes = 2 << 30;
    start_reshuffle(&mut fleet, None);
    assert!(fleet.measure_peak(get_max_host_moves) > 1);
    start_reshuffle(&mut fleet, None);
    assert_eq!(fleet.measure_peak(get_max_host_moves), 1);
}

#[test]
fn pressed_gateway_delays_a_move_but_does_not_block_it() {
    let default = GatewayHeartbeat::default;
    for load in [
        GatewayHeartbeat { pressure_percent: 95, ..default() },
        GatewayHeartbeat { available_link_count: Some(0), ..default() },
    ] {
        let mut fleet = Fleet::with_service();
        fleet.gateway_loads.insert("g1".to_owned(), load);
        let move_id = fleet.request_move(build_move("s0"));
        fleet.run_for(1_000);
        assert_contains(fleet.get_move(move_id).waiting_for, "gateway g1");
        fleet.run_for(2_000);
        assert_eq!(fleet.get_move(move_id).outcome, Some(MoveOutcome::Completed));
    }
}

/// Returns a fleet whose host `h{index}` is in the failure domain `domains[index]`.
fn create_fleet_with_domains(domains: &[&str], config: SchedulerConfig) -> Fleet {
    let mut fleet = Fleet::with_hosts(0, config);
    for (index, &domain) in domains.iter().enumerate() {
        let registration = HostRegistration {
            origin: None,
            pool: format!("10.{index}.0.0/16:7000").parse().unwrap(),
            max_instances: None,
            failure_domain: Some(domain.to_owned()),
        };
        fleet.apply(Command::RegisterHost { name: format!("h{index}"), registration }).unwrap();
    }
    fleet
}

#[test]
fn arrival_penalty_spreads_concurrent_moves_over_failure_domains() {
    for (arrival_penalty_percent, expected_count) in [(0, 8), (20, 6)] {
        let config = SchedulerConfig { arrival_penalty_percent, ..SchedulerConfig::default() };
        let domains = [["source"].as_slice(), &["idle"; 8], &["busy"; 8]].concat();
        let mut fleet = create_fleet_with_domains(&domains, config);
        let load = AgentHeartbeat { cpu_percent: 50, ..AgentHeartbeat::default() };
        fleet.host_loads.extend((9..17).map(|index| (format!("h{index}"), load)));
        fleet.create_services(8, Some("h0"));
        let move_ids: Vec<_> =
            (0..8).map(|index| fleet.request_move(build_move(&format!("s{index}")))).collect();
        fleet.run_until_idle();
        let targets = move_ids.iter().map(|&move_id| fleet.get_move(move_id).target.unwrap().host);
        let idle_count = targets.filter(|host| !fleet.host_loads.contains_key(host)).count();
        assert_eq!(idle_count, expected_count, "with a penalty of {arrival_penalty_percent}%");
    }
}

#[test]
fn move_prefers_another_failure_domain_unless_it_is_overloaded_or_unavailable() {
    let mut fleet = create_fleet_with_domains(&["a", "a", "a", "b"], SchedulerConfig::default());
    fleet.create_services(4, Some("h0"));
    let mut move_service = |name| fleet.run_move(build_move(name)).target.unwrap().host;
    assert_eq!([move_service("s0"), move_service("s1")], ["h3", "h3"]);
    assert_ne!(move_service("s2"), "h3");
    fleet.apply(Command::CordonHost { name: "h3".to_owned(), is_cordoned: true }).unwrap();
    assert_eq!(fleet.run_move(build_move("s3")).outcome, Some(MoveOutcome::Completed));
}

#[test]
fn map_stops_growing_once_its_history_is_full() {
    let mut fleet = create_fleet(100, SchedulerConfig::default());
    let mut measure_after_reshuffles = |reshuffle_count| {
        for _ in 0..reshuffle_count {
            start_reshuffle(&mut fleet, None);
            fleet.run_until_idle();
        }
        fleet.map.encode_snapshot().len()
    };
    let warm_bytes = measure_after_reshuffles(130);
    let final_bytes = measure_after_reshuffles(20);
    assert!(final_bytes < warm_bytes + warm_bytes / 100, "{warm_bytes} grew to {final_bytes}");
}

#[test]
fn batch_is_paced_within_the_period_its_size_and_its_queue_timeout() {
    for (move_count, queue_timeout_ms, expected_last_ms) in [
        (60, None, 2_950),
        (3, None, 200),
        (60, Some(900), 300),
        (612, None, 4_000),
        (612, Some(2_000), 1_500),
    ] {
        let mut fleet = Fleet::with_hosts(4, SchedulerConfig::default());
        fleet.create_services(move_count, None);
        let moves = (0..move_count)
            .map(|index| MoveRequest { queue_timeout_ms, ..build_move(&format!("s{index}")) })
            .collect();
        fleet.start_operation(Command::RequestBatch(MoveBatchRequest { moves, dry_run: false }));
        fleet.run_until_idle();
        let last = fleet.map.list_moves(&MoveQuery::default()).pop().unwrap();
        assert_eq!(last.admitted_at_ms, Some(last.requested_at_ms + expected_last_ms));
    }
}

#[test]
fn overdue_moves_do_not_start_at_once() {
    let mut fleet = Fleet::with_hosts(30, SchedulerConfig::default());
    fleet.create_services(120, None);
    start_reshuffle(&mut fleet, None);
    fleet.now_ms += 2_000;
    fleet.replace_leader();
    fleet.tick_for(1_000);
    // The paced rate is 40 a second, and 120 are due.
    let started_count = (fleet.map.list_moves(&MoveQuery::default()).iter())
        .filter(|it| it.admitted_at_ms.is_some())
        .count();
    assert!((41..=60).contains(&started_count), "{started_count} moves started in 1 s");
    fleet.run_until_idle();
    let moves = fleet.map.list_moves(&MoveQuery::default());
    assert!(moves.iter().all(|it| it.outcome == Some(MoveOutcome::Completed)));
}

#[test]
fn single_move_overtakes_a_reshuffle() {
    let config = SchedulerConfig { max_active_moves: NonZeroU32::MIN, ..Default::default() };
    let mut fleet = create_fleet(40, config);
    start_reshuffle(&mut fleet, None);
    let move_id = fleet.request_move(build_move("s7"));
    fleet.tick();
    assert_eq!(fleet.get_move(move_id).phase, MovePhase::Starting);
}

#[test]
fn each_new_leader_continues_a_reshuffle() {
    let mut fleet = create_fleet(20, SchedulerConfig::default());
    let operation_id = start_reshuffle(&mut fleet, Some(3));
    for _ in 0..40 {
        fleet.step();
        fleet.replace_leader();
    }
    assert_eq!(fleet.map.get_operation(operation_id).unwrap().completed_count, 20);
    assert!(fleet.map.list_services().iter().all(|service| service.epoch.0 == 2));
}

#[test]
fn cancelled_operation_leaves_every_service_in_place() {
    let mut fleet = create_fleet(20, SchedulerConfig::default());
    let operation_id = start_reshuffle(&mut fleet, Some(3));
    fleet.tick();
    fleet.apply(Command::CancelOperation(operation_id)).unwrap();
    fleet.run_until_idle();
    assert_eq!(fleet.map.get_operation(operation_id).unwrap().cancelled_count, 20);
    assert_eq!(fleet.list_instances().len(), 20);
}

#[test]
fn dry_run_changes_nothing() {
    let mut fleet = create_fleet(20, SchedulerConfig::default());
    let snapshot = fleet.map.encode_snapshot();
    assert_eq!(evacuate_host(&mut fleet, "h0", true).moves.len(), 5);
    assert_eq!(fleet.map.encode_snapshot(), snapshot);
}

#[test]
fn evacuation_includes_a_service_that_is_arriving() {
    let mut fleet = Fleet::with_service();
    fleet.grant_move();
    let host = fleet.get_service("s0").target.unwrap().host;
    evacuate_host(&mut fleet, &host, false);
    fleet.run_until_idle();
    assert_ne!(fleet.get_holder("s0").host, host);
    let request = MoveRequest { to: Some(host), ..build_move("s0") };
    assert_eq!(fleet.apply(Command::RequestMove(request)).unwrap_err().code, ErrorCode::Refused);
}

#[test]
fn evacuation_waits_for_a_service_that_is_leaving_without_moving_it_again() {
    let mut fleet = Fleet::with_service();
    let (source, grant) = fleet.grant_move();
    let operation_id = evacuate_host(&mut fleet, "h0", false).operation_id.unwrap();
    fleet.report(source, build_release(&grant, 0));
    fleet.run_until_idle();
    assert_eq!(fleet.get_service("s0").epoch, grant.target.epoch);
    assert_eq!(fleet.map.get_operation(operation_id).unwrap().completed_count, 1);
}

#[test]
fn policy_moves_each_service_once_a_round_at_its_own_offset() {
    let mut fleet = create_fleet(10, SchedulerConfig::default());
    let policy = ReshufflePolicy { interval_ms: 10_000, ..ReshufflePolicy::default() };
    let update = PolicyUpdate { policy: Some(policy), expected_version: None };
    fleet.apply(Command::SetPolicy(update)).unwrap();
    fleet.run_for(15_000);
    fleet.replace_leader();
    fleet.run_for(16_000);

    let mut orders = BTreeSet::new();
    for round in &fleet.map.list_operations()[..3] {
        assert_eq!(round.completed_count, 10);
        let query = MoveQuery { operation_id: Some(round.operation_id), ..MoveQuery::default() };
        let mut moves = fleet.map.list_moves(&query);
        moves.sort_by_key(|status| status.admitted_at_ms);
        assert!(moves[9].admitted_at_ms.unwrap() - moves[0].admitted_at_ms.unwrap() > 3_000);
        let times_ms: Vec<_> = moves.iter().filter_map(|status| status.admitted_at_ms).collect();
        let gaps_ms: BTreeSet<_> = times_ms.windows(2).map(|pair| pair[1] - pair[0]).collect();
        // The offsets differ, and are not evenly spaced. Two may fall into one tick.
        assert!(BTreeSet::from_iter(&times_ms).len() >= 9 && gaps_ms.len() >= 5, "{times_ms:?}");
        orders.insert(moves.into_iter().map(|status| status.service).collect::<Vec<_>>());
    }
    assert_eq!(orders.len(), 1);
    fleet.apply(Command::SetPolicy(PolicyUpdate::default())).unwrap();
    assert_eq!(fleet.get_status().queued_move_count, 0);
}
