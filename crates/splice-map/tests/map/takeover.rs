//! Failure detection, fencing and the start of a new generation.

mod recall;

use splice_api::*;
use splice_map::{Command, SchedulerConfig};
use splice_proto::id::{Generation, MapVersion};

use crate::fleet::*;

/// Returns a fleet whose takeover of `s0` waits for the silent host `h0` and gateway `g1`.
fn create_blocked_takeover() -> Fleet {
    let mut fleet = Fleet::with_service();
    commit_fence(&mut fleet);
    fleet.silence_nodes(&["h0", "g1"]);
    assert_fence_waits(&mut fleet);
    fleet
}

/// Silences `h0` until the fence of `s0` has committed, but no gateway has confirmed it.
fn commit_fence(fleet: &mut Fleet) {
    fleet.silence_nodes(&["h0"]);
    while fleet.get_service("s0").generation == Generation(1) {
        fleet.step();
    }
}

#[track_caller]
fn assert_fence_waits(fleet: &mut Fleet) {
    fleet.run_for(20_000);
    let service = fleet.get_status().unavailable_services.remove(0);
    assert_eq!((service.generation, service.target), (Generation(2), None));
    assert_contains(service.waiting_for, "to stop, or gateway g1");
}

#[track_caller]
fn assert_recovers(fleet: &mut Fleet, timeout_ms: u64) {
    fleet.run_for(timeout_ms);
    let service = fleet.get_service("s0");
    assert_eq!((service.generation, service.waiting_for), (Generation(2), None));
}

#[test]
fn exit_report_starts_a_new_generation_without_any_gateway() {
    let mut fleet = Fleet::with_service();
    fleet.silence_nodes(&["g0", "g1"]);
    fleet.report_exit(fleet.get_holder("s0").instance_id);
    assert_recovers(&mut fleet, TICK_MS);
}

#[test]
fn dead_host_is_fenced_by_the_gateways_and_keeps_its_address() {
    let mut fleet = Fleet::with_service();
    let holder = fleet.get_holder("s0");
    fleet.silence_nodes(&["h0"]);
    assert_recovers(&mut fleet, 7_000);
    assert_eq!(fleet.get_instance_view(holder.instance_id).directive, Directive::Stop);
    assert_eq!(fleet.list_instances()[0].1.addresses[0].address, holder.private_address);
}

#[test]
fn holder_with_a_dead_agent_survives_on_its_own_heartbeats() {
    let mut fleet = Fleet::with_service();
    let instance_id = fleet.get_holder("s0").instance_id;
    fleet.silence_nodes(&["h0"]);
    for _ in 0..100 {
        fleet.run_for(500);
        if fleet.get_instance_view(instance_id).should_send_heartbeats {
            fleet.scheduler.record_instance_heartbeat(
                instance_id,
                Default::default(),
                fleet.now_ms,
            );
        }
    }
    assert_eq!(fleet.get_holder("s0").instance_id, instance_id);
}

#[test]
fn holder_that_a_gateway_still_hears_is_not_taken_over() {
    let mut fleet = Fleet::with_service();
    let reachable_suspects = vec![fleet.get_service("s0").service_id];
    let load = GatewayHeartbeat { reachable_suspects, ..GatewayHeartbeat::default() };
    fleet.gateway_loads.insert("g0".to_owned(), load);
    fleet.silence_nodes(&["h0"]);
    fleet.run_for(60_000);
    assert_eq!(fleet.get_service("s0").generation, Generation(1));
}

#[test]
fn control_outage_causes_no_takeover_even_if_gateways_return_first() {
    let mut fleet = Fleet::with_service();
    fleet.silence_nodes(&["h0", "h1", "h2", "g0", "g1"]);
    fleet.run_for(400_000);
    fleet.silence_nodes(&["h0", "h1", "h2"]);
    fleet.register_gateway("g0", 0);
    fleet.run_for(10_000);
    assert_eq!(fleet.get_service("s0").generation, Generation(1));
}

#[test]
fn pause_of_the_leader_does_not_count_as_silence_of_others() {
    let mut fleet = Fleet::with_service();
    assert_eq!(fleet.scheduler.plan(&fleet.map, fleet.now_ms + 3_600_000), []);
}

#[test]
fn active_target_completes_the_move_of_a_lost_source() {
    let mut fleet = Fleet::with_service();
    let (source, grant) = fleet.grant_move();
    fleet.report_exit(source);
    assert!(fleet.get_instance_view(grant.target.instance_id).activity_query.is_some());
    fleet.report(grant.target.instance_id, InstanceReport::Active { epoch: grant.target.epoch });
    fleet.run_for(10_000);
    assert_eq!(fleet.get_service("s0").generation, Generation(1));
    assert_eq!(fleet.get_move(grant.move_id).outcome, Some(MoveOutcome::Completed));
}

#[test]
fn fence_covers_a_target_that_answered_inactive() {
    let mut fleet = Fleet::with_service();
    let (source, grant) = fleet.grant_move();
    let target = fleet.get_service("s0").target.unwrap();
    fleet.silence_nodes(&[&target.host, "g1"]);
    fleet.report_exit(source);
    let query = fleet.get_instance_view(target.instance_id).activity_query.unwrap();
    fleet.report(target.instance_id, InstanceReport::Inactive { query });

    // The release that was still in flight activates the target after the fence.
    fleet.report(target.instance_id, InstanceReport::Active { epoch: grant.target.epoch });
    assert_eq!(fleet.get_move(grant.move_id).outcome, Some(MoveOutcome::Failed));
    assert_fence_waits(&mut fleet);
    fleet.report(
        target.instance_id,
        InstanceReport::Stopped { reason: "fenced".to_owned(), cause: None },
    );
    assert_recovers(&mut fleet, TICK_MS);
}

#[test]
fn release_to_a_dead_target_starts_a_new_generation() {
    let mut fleet = Fleet::with_service();
    let (source, grant) = fleet.grant_move();
    fleet.report_exit(grant.target.instance_id);
    fleet.report(source, build_release(&grant, 0));
    assert_eq!(fleet.get_move(grant.move_id).outcome, Some(MoveOutcome::Failed));
    assert_recovers(&mut fleet, TICK_MS);
}

#[test]
fn fence_ignores_a_gateway_that_registers_after_it() {
    let mut fleet = create_blocked_takeover();
    fleet.register_gateway("g2", 2);
    fleet.silence_nodes(&["h0", "g2"]);
    assert_recovers(&mut fleet, 200);
}

#[test]
fn delayed_heartbeats_confirm_a_fence_and_keep_a_gateway_that_is_not_live() {
    let mut fleet = create_blocked_takeover();
    let applied_version = fleet.map.version();
    let load = GatewayHeartbeat { applied_version, is_delayed: true, ..Default::default() };
    fleet.gateway_loads.insert("g1".to_owned(), load);
    fleet.silence_nodes(&["h0"]);
    assert_recovers(&mut fleet, 200);

    fleet.tick_for(SchedulerConfig::default().gateway_removal_timeout_ms + 1_000);
    let gateways = fleet.get_status().gateways;
    assert_eq!(gateways.iter().map(|gateway| gateway.is_live).collect::<Vec<_>>(), [true, false]);
}

#[test]
fn fence_ignores_a_confirmation_from_before_it() {
    let mut fleet = Fleet::with_service();
    commit_fence(&mut fleet);
    let applied_version = MapVersion(fleet.get_service("s0").version.0 - 1);
    let load = GatewayHeartbeat { applied_version, ..Default::default() };
    fleet.gateway_loads.insert("g1".to_owned(), load);
    assert_fence_waits(&mut fleet);
}

#[test]
fn operator_unblocks_a_fence_by_removing_the_host_or_the_gateway() {
    let remove_host = |force| Command::RemoveHost { name: "h0".to_owned(), force };
    for command in [remove_host(true), Command::RemoveGateway { name: "g1".to_owned() }] {
        let mut fleet = create_blocked_takeover();
        assert_eq!(fleet.apply(remove_host(false)).unwrap_err().code, ErrorCode::Refused);
        fleet.apply(command).unwrap();
        assert_recovers(&mut fleet, 200);
    }
}

#[test]
fn restarted_gateway_confirms_for_its_last_incarnation_only_with_the_same_lock() {
    let mut fleet = create_blocked_takeover();
    fleet.register_gateway("g1", 99);
    fleet.silence_nodes(&["h0"]);
    assert_fence_waits(&mut fleet);
    fleet.register_gateway("g1", 1);
    assert_recovers(&mut fleet, 200);
}

#[test]
fn expired_gateway_counts_until_holder_and_target_have_acknowledged_its_removal() {
    for acknowledgement_count in 0..=2 {
        let mut fleet = Fleet::with_service();
        let (source, grant) = fleet.grant_move();
        let target_host = fleet.get_service("s0").target.unwrap().host;
        fleet.silence_nodes(&["g1"]);
        fleet.tick_for(301_000);
        let roster = fleet.get_instance_view(source).roster;
        assert_eq!(roster.incarnations.len(), 1);
        for &instance_id in &[source, grant.target.instance_id][..acknowledgement_count] {
            fleet.report(instance_id, InstanceReport::RosterApplied { version: roster.version });
        }
        fleet.silence_nodes(&["g1", "h0", &target_host]);
        fleet.apply(Command::RestartService { name: "s0".to_owned() }).unwrap();
        match acknowledgement_count {
            2 => assert_recovers(&mut fleet, 20_000),
            _ => assert_fence_waits(&mut fleet),
        }
    }
}

#[test]
fn crash_loop_backs_off() {
    let mut fleet = Fleet::with_service();
    let mut crash_count = 0;
    for _ in 0..60_000 / TICK_MS {
        for (_, instance) in fleet.list_instances() {
            crash_count += 1;
            fleet.report_exit(instance.instance_id);
        }
        fleet.tick();
    }
    assert!((10..20).contains(&crash_count), "{crash_count}");
    assert_contains(fleet.get_service("s0").waiting_for, "backoff");
    assert_contains(fleet.get_service("s0").last_failure, "SIGKILL");
}

#[test]
fn successor_gets_no_outbound_gateway_while_one_may_relay_the_exited_holder() {
    for should_resume in [true, false] {
        let mut fleet = Fleet::with_service();
        let destinations = Some(vec!["10.0.0.0/8".parse().unwrap()]);
        let update = OutboundUpdate { destinations, ..Default::default() };
        fleet.apply(Command::UpdateOutbound(update)).unwrap();
        let address = "10.0.0.1:7410".parse().unwrap();
        let outbound = Some(OutboundListener { address, is_dedicated: false, is_spare: false });
        let profile = GatewayProfile { outbound, ..Default::default() };
        let applied_version = MapVersion(u64::MAX);
        let heartbeat = GatewayHeartbeat { profile, applied_version, ..Default::default() };
        fleet.gateway_loads.insert("g0".to_owned(), heartbeat);
        fleet.run_for(1_000);
        let count_gateways = |fleet: &Fleet| {
            fleet.get_instance_view(fleet.get_holder("s0").instance_id).outbound.gateways.len()
        };
        assert_eq!(count_gateways(&fleet), 1);

        fleet.silence_nodes(&["g1"]);
        fleet.report_exit(fleet.get_holder("s0").instance_id);
        assert_recovers(&mut fleet, 6_000);
        assert_eq!(count_gateways(&fleet), 0);
        if should_resume {
            fleet.silence_nodes(&[]);
        }
        fleet.run_for(if should_resume { 2 * TICK_MS } else { 5_000 });
        assert_eq!(count_gateways(&fleet), 1);
    }
}
