//! A move waits, aborts or becomes a readdress before it costs a service its replica.

use splice_api::*;
use splice_map::{Command, SchedulerConfig};
use splice_proto::id::{InstanceId, MoveId};

use crate::fleet::*;

/// Creates the protected service `s0` on `h0`, with its replica on `h1`. All hosts share `pool`.
pub fn create_fleet(host_count: usize, pool: &str) -> Fleet {
    let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
    for index in 0..host_count {
        fleet.register_host(&format!("h{index}"), pool).unwrap();
        if index == 1 {
            let spec = build_spec("s0", "tcp://0.0.0.0:1");
            let spec = ServiceSpec { replicas: 1, host: Some("h0".into()), ..spec };
            fleet.apply(Command::CreateService(spec)).unwrap();
            (0..20).for_each(|_| run_step(&mut fleet, |_, _| true));
        }
    }
    assert_eq!(fleet.get_service("s0").unprotected_reason, None);
    fleet
}

/// Lets the instances for which `is_running` holds take one step, with the current SDK's reports.
pub fn run_step(fleet: &mut Fleet, is_running: impl Fn(&str, &AgentInstance) -> bool) {
    fleet.tick();
    for (host, instance) in fleet.list_instances() {
        if !fleet.silent_nodes.contains(&host) && is_running(&host, &instance) {
            if instance.pid.is_some() {
                let report = InstanceReport::MoveProtection { can_checkpoint: true };
                fleet.report(instance.instance_id, report);
            }
            fleet.step_instance(&host, &instance);
        }
    }
}

/// Runs `step` until the move has finished. The service must be protected after every step.
fn finish_protected_move(fleet: &mut Fleet, move_id: MoveId, step: impl Fn(&mut Fleet)) -> Move {
    let deadline_ms = fleet.now_ms + 200_000;
    while fleet.get_move(move_id).finished_at_ms.is_none() {
        assert!(fleet.now_ms < deadline_ms, "{:?}", fleet.get_move(move_id));
        step(fleet);
        assert_eq!(fleet.get_service("s0").unprotected_reason, None);
    }
    fleet.get_move(move_id)
}

fn run_protected_move(fleet: &mut Fleet, request: MoveRequest) -> Move {
    let move_id = fleet.request_move(request);
    finish_protected_move(fleet, move_id, |fleet| run_step(fleet, |_, _| true))
}

fn build_move_to(host: &str) -> MoveRequest {
    MoveRequest { to: Some(host.to_owned()), ..build_move("s0") }
}

fn get_next_replica_id(fleet: &Fleet) -> Option<InstanceId> {
    let view = fleet.get_instance_view(fleet.get_holder("s0").instance_id);
    view.next_replica.map(|replica| replica.instance_id)
}

pub const LARGE_POOL: &str = "10.0.0.0/16:7000";

#[test]
fn large_state_keeps_its_replica() {
    let mut fleet = create_fleet(3, LARGE_POOL);
    fleet.state_bytes = 200 << 20;
    for _ in 0..2 {
        let status = run_protected_move(&mut fleet, build_move("s0"));
        assert_eq!(status.outcome, Some(MoveOutcome::Completed));
    }
}

#[test]
fn move_without_room_for_the_next_replica_is_refused_unless_it_is_forced() {
    for (pool, expected_reason) in [
        ("127.0.0.1:7000-7001", "a free address"),
        ("127.0.0.1:7000-7002", "for the target's replica"),
    ] {
        let mut fleet = create_fleet(3, pool);
        let status = run_protected_move(&mut fleet, build_move("s0"));
        assert_eq!(status.outcome, Some(MoveOutcome::Refused));
        assert_contains(status.reason, expected_reason);

        let move_id = fleet.request_move(MoveRequest { force: true, ..build_move("s0") });
        (0..100).for_each(|_| run_step(&mut fleet, |_, _| true));
        assert_eq!(fleet.get_move(move_id).outcome, Some(MoveOutcome::Completed));
    }
}

#[test]
fn policy_readdresses_without_room_for_the_next_replica() {
    let mut fleet = create_fleet(3, "127.0.0.1:7000-7002");
    let (holder_id, epoch) = (fleet.get_holder("s0").instance_id, fleet.get_service("s0").epoch);
    let policy = ReshufflePolicy { interval_ms: 4_000, ..Default::default() };
    let update = PolicyUpdate { policy: Some(policy), expected_version: None };
    fleet.apply(Command::SetPolicy(update)).unwrap();
    for _ in 0..20_000 / TICK_MS {
        run_step(&mut fleet, |_, _| true);
        assert_eq!(fleet.get_service("s0").unprotected_reason, None);
    }
    assert_eq!(fleet.get_holder("s0").instance_id, holder_id);
    assert!(fleet.get_service("s0").epoch > epoch);
}

#[test]
fn evacuation_gives_up_the_replica_only_if_it_leaves_one_host() {
    for (host_count, expected_host) in [(2, "h1"), (3, "h0")] {
        let mut fleet = create_fleet(host_count, LARGE_POOL);
        fleet.silence_nodes(&["h2"]);
        fleet.tick_for(5_000);
        let request = EvacuateRequest::default();
        fleet.start_operation(Command::Evacuate { host: "h0".into(), request });
        (0..200).for_each(|_| run_step(&mut fleet, |_, _| true));
        assert_eq!(fleet.get_holder("s0").host, expected_host);
        assert_eq!(fleet.get_service("s0").unprotected_reason.is_some(), host_count == 2);
    }
}

#[test]
fn next_replica_that_hangs_or_exits_is_replaced_on_another_host() {
    for should_exit in [false, true] {
        let mut fleet = create_fleet(4, LARGE_POOL);
        let move_id = fleet.request_move(build_move_to("h2"));
        let status = finish_protected_move(&mut fleet, move_id, |fleet| {
            run_step(fleet, |host, it| host != "h3" || it.directive != Directive::Run);
            for (host, instance) in fleet.list_instances() {
                if should_exit && host == "h3" {
                    fleet.report_exit(instance.instance_id);
                }
            }
        });
        assert_eq!((status.outcome, status.attempt_count), (Some(MoveOutcome::Completed), 2));
    }
}

#[test]
fn move_aborts_if_no_instance_starts_beside_another() {
    let mut fleet = create_fleet(3, LARGE_POOL);
    for (host, expected_reason) in [("h1", "was not ready"), ("h2", "the target's replica")] {
        let move_id = fleet.request_move(build_move_to(host));
        let status = finish_protected_move(&mut fleet, move_id, |fleet| {
            let instances = fleet.list_instances();
            run_step(fleet, |host, it| {
                let is_locked = instances.iter().any(|(name, it)| name == host && it.pid.is_some());
                it.pid.is_some() || it.directive != Directive::Run || !is_locked
            });
        });
        assert_eq!(status.outcome, Some(MoveOutcome::Aborted));
        assert_contains(status.reason, expected_reason);
    }
}

#[test]
fn move_aborts_if_the_target_cannot_replicate() {
    let mut fleet = create_fleet(3, LARGE_POOL);
    fleet.replica_refusal = Some("it is an adapter".into());
    let status = run_protected_move(&mut fleet, build_move("s0"));
    assert_eq!(status.outcome, Some(MoveOutcome::Aborted));
    assert_contains(status.reason, "cannot replicate: it is an adapter");
}

#[test]
fn grant_is_cancelled_when_the_next_replicas_host_is_evacuated() {
    let mut fleet = create_fleet(4, LARGE_POOL);
    let holder_id = fleet.get_holder("s0").instance_id;
    let move_id = fleet.request_move(build_move_to("h2"));
    (0..5).for_each(|_| run_step(&mut fleet, |host, _| host != "h0"));
    let get_grant = |fleet: &Fleet| fleet.get_instance_view(holder_id).route?.pending;
    assert!(!get_grant(&fleet).unwrap().cancel_requested && get_next_replica_id(&fleet).is_some());
    fleet.start_operation(Command::Evacuate { host: "h3".into(), request: Default::default() });
    assert!(get_grant(&fleet).unwrap().cancel_requested);
    let status = finish_protected_move(&mut fleet, move_id, |it| run_step(it, |_, _| true));
    assert_eq!((status.outcome, status.attempt_count), (Some(MoveOutcome::Completed), 2));
}

#[test]
fn ready_target_is_abandoned_once_its_host_is_silent() {
    let mut fleet = create_fleet(4, LARGE_POOL);
    let move_id = fleet.request_move(MoveRequest { max_attempts: Some(1), ..build_move_to("h2") });
    run_step(&mut fleet, |_, _| true);
    assert!(fleet.get_service("s0").target.unwrap().pid.is_some());
    fleet.silence_nodes(&["h2"]);
    (0..5_000 / TICK_MS).for_each(|_| run_step(&mut fleet, |_, _| true));
    assert_contains(fleet.get_move(move_id).reason, "the agent of host h2 is silent");
}

#[test]
fn isolated_target_cannot_drop_a_replica_that_has_asked_for_its_promotion() {
    for is_request_early in [false, true] {
        let mut fleet = create_fleet(3, LARGE_POOL);
        let source_id = fleet.get_holder("s0").instance_id;
        fleet.request_move(build_move("s0"));
        while fleet.get_instance_view(source_id).route.unwrap().pending.is_none() {
            run_step(&mut fleet, |_, _| true);
        }
        let replica = fleet.get_instance_view(source_id).next_replica.unwrap();
        let request = InstanceReport::HolderLost { epoch: replica.epoch };
        if is_request_early {
            fleet.report(replica.instance_id, request.clone());
        }
        while fleet.get_holder("s0").instance_id == source_id {
            run_step(&mut fleet, |_, it| it.instance_id != replica.instance_id);
        }
        if !is_request_early {
            fleet.report(replica.instance_id, request);
        }
        let target_id = fleet.get_holder("s0").instance_id;
        let reason = "it is silent".to_owned();
        fleet.report(target_id, InstanceReport::ReplicaLost { epoch: replica.epoch, reason });
        let query = fleet.get_instance_view(target_id).replica_query.unwrap();
        fleet.report(target_id, InstanceReport::ReplicaQueryDeferred { query, is_isolated: true });
        assert_eq!(fleet.get_instance_view(target_id).replica, Some(replica), "{is_request_early}");
        fleet.report(replica.instance_id, InstanceReport::ReplicaQueryAnswered { query });
        fleet.tick_for(3_200);
        assert_eq!(fleet.get_holder("s0").instance_id, replica.instance_id);
    }
}
