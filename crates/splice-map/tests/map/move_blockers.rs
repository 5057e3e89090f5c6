//! Holders that refuse a move while they run.

use splice_api::*;
use splice_map::{Command, StallSample};

use crate::fleet::*;

#[test]
fn policy_readdresses_a_service_that_refuses_its_move() {
    let mut fleet = Fleet::with_service();
    let holder = fleet.get_holder("s0");
    fleet.set_policy(1_000);
    while fleet.get_service("s0").target.is_none() {
        fleet.tick();
    }
    let target_id = fleet.get_service("s0").target.unwrap().instance_id;
    fleet.report(target_id, InstanceReport::Ready { pid: 1 });
    let grant = fleet.get_instance_view(target_id).route.unwrap().pending.unwrap();
    fleet.report(holder.instance_id, build_abort(&grant, false));
    fleet.run_for(500);
    let record = fleet.get_move(grant.move_id);
    assert_eq!((record.mode, record.outcome), (MoveMode::Readdress, Some(MoveOutcome::Completed)));
}

#[test]
fn operator_gets_the_refusal_of_a_move() {
    let mut fleet = Fleet::with_service();
    let (holder_id, grant) = fleet.grant_move();
    fleet.report(holder_id, build_abort(&grant, false));
    let record = fleet.get_move(grant.move_id);
    assert_eq!((record.mode, record.outcome), (MoveMode::Move, Some(MoveOutcome::Aborted)));
}

fn report_blocker(fleet: &mut Fleet, cause: &str) {
    let heartbeat = InstanceHeartbeat { move_blocker: Some(cause.into()), ..Default::default() };
    let holder_id = fleet.get_holder("s0").instance_id;
    fleet.scheduler.record_instance_heartbeat(holder_id, heartbeat, fleet.now_ms);
    fleet.tick_for(200);
}

fn plan_evacuation(fleet: &mut Fleet, force: bool) -> PlannedMove {
    let request = EvacuateRequest { force, dry_run: true, ..Default::default() };
    let host = fleet.get_holder("s0").host;
    fleet.start_operation(Command::Evacuate { host, request }).moves.remove(0)
}

/// Returns whether the service, the status and the dry run each show a refusal.
fn list_refusal_flags(fleet: &mut Fleet) -> [bool; 3] {
    [
        fleet.get_service("s0").move_refusal.is_some(),
        !fleet.list_problem_subjects(ProblemKind::MovesBlocked).is_empty(),
        plan_evacuation(fleet, false).refusal.is_some(),
    ]
}

#[test]
fn blocker_is_shown_everywhere_while_it_is_reported() {
    let mut fleet = Fleet::with_service();
    assert_eq!(list_refusal_flags(&mut fleet), [false; 3]);
    for _ in 0..20 {
        report_blocker(&mut fleet, "an open file");
        fleet.tick_for(2_000);
        assert_eq!(list_refusal_flags(&mut fleet), [true; 3]);
    }
    assert_contains(plan_evacuation(&mut fleet, true).loss, "an open file");
    fleet.replace_leader();
    assert_eq!(list_refusal_flags(&mut fleet), [true; 3]);
    report_blocker(&mut fleet, "");
    assert_eq!(list_refusal_flags(&mut fleet), [false; 3]);

    // The report of its end may reach a leader that commits nothing more.
    report_blocker(&mut fleet, "an open file");
    fleet.replace_leader();
    fleet.tick_for(11_000);
    assert_eq!(list_refusal_flags(&mut fleet), [false; 3]);
}

#[test]
fn blocker_neither_refuses_a_move_nor_makes_it_a_takeover() {
    for force in [false, true] {
        let mut fleet = Fleet::with_service();
        report_blocker(&mut fleet, "an open file");
        let record = fleet.run_move(MoveRequest { force, ..build_move("s0") });
        assert_eq!((record.outcome, record.is_state_lost), (Some(MoveOutcome::Completed), false));
        assert_eq!(list_refusal_flags(&mut fleet), [false; 3]);
    }
}

/// Takes a forced evacuation of a holder that refuses moves as far as the launch of its target.
fn start_forced_takeover(fleet: &mut Fleet) -> (Instance, Instance, OperationId) {
    let holder = fleet.get_holder("s0");
    fleet.report(holder.instance_id, InstanceReport::RefusesMoves { reason: "no image".into() });
    assert_contains(plan_evacuation(fleet, true).loss, "loses its state");
    let request = EvacuateRequest { force: true, ..Default::default() };
    let plan = fleet.start_operation(Command::Evacuate { host: holder.host.clone(), request });
    fleet.tick();
    (holder, fleet.get_service("s0").target.unwrap(), plan.operation_id.unwrap())
}

#[test]
fn forced_move_past_a_refusal_is_a_takeover_that_waits_for_its_fence() {
    let mut fleet = Fleet::with_service();
    let (holder, target, operation_id) = start_forced_takeover(&mut fleet);
    let launch = fleet.map.get_launch(&target.host, target.instance_id).unwrap();
    assert_eq!((launch.generation.0, launch.is_move_target), (2, false));
    assert_eq!((fleet.get_holder("s0"), fleet.map.count_takeovers()), (holder.clone(), 0));

    fleet.report(target.instance_id, InstanceReport::Ready { pid: 1 });
    let route = fleet.get_instance_view(target.instance_id).route.unwrap();
    assert_eq!((route.generation.0, route.holder, route.pending), (2, None, None));
    fleet.report_exit(holder.instance_id);
    assert_eq!(fleet.get_holder("s0").instance_id, target.instance_id);

    fleet.run_until_idle();
    let operation = fleet.map.get_operation(operation_id).unwrap();
    assert_eq!((operation.completed_count, operation.state_loss_count), (1, 1));
    assert_contains(Some(operation.losses[0].reason.clone()), "no image");
    assert_eq!((fleet.count_takeovers(), fleet.map.count_takeovers()), (1, 1));
    assert_eq!(fleet.map.list_losses()[0].kind, splice_map::LossKind::ForcedTakeover);
    assert_eq!(fleet.get_service("s0").failure_count, 0);
}

#[test]
fn forced_takeover_whose_target_fails_to_start_loses_nothing() {
    let mut fleet = Fleet::with_service();
    let (holder, target, _) = start_forced_takeover(&mut fleet);
    fleet.report_exit(target.instance_id);
    assert_eq!((fleet.get_holder("s0"), fleet.map.count_takeovers()), (holder, 0));
}

#[test]
fn target_of_a_forced_takeover_stops_with_a_lost_holder() {
    let mut fleet = Fleet::with_service();
    let (holder, target, _) = start_forced_takeover(&mut fleet);
    fleet.report_exit(holder.instance_id);
    fleet.run_until_idle();
    assert_ne!(fleet.get_holder("s0").instance_id, target.instance_id);
    assert_eq!((fleet.get_service("s0").generation.0, fleet.map.count_takeovers()), (2, 1));
}

/// Grants a move of `s0`, and has its source abort it with `details`.
fn abort_move(fleet: &mut Fleet, force: bool, details: AbortDetails) -> splice_proto::id::MoveId {
    let move_id = fleet.request_move(MoveRequest { force, ..build_move("s0") });
    fleet.tick();
    let target_id = fleet.get_service("s0").target.unwrap().instance_id;
    fleet.report(target_id, InstanceReport::Ready { pid: 1 });
    let mut report =
        build_abort(&fleet.get_instance_view(target_id).route.unwrap().pending.unwrap(), false);
    if let InstanceReport::Aborted { details: own, .. } = &mut report {
        *own = details;
    }
    let holder_id = fleet.get_holder("s0").instance_id;
    // A source repeats its reports.
    (0..2).for_each(|_| fleet.report(holder_id, report.clone()));
    fleet.run_until_idle();
    move_id
}

#[test]
fn refusal_at_the_source_becomes_a_takeover_only_if_forced_and_permitted() {
    for (force, permits_takeover) in [(true, true), (true, false), (false, true)] {
        let mut fleet = Fleet::with_service();
        let details =
            AbortDetails { permits_takeover, reset_connection_count: 2, ..Default::default() };
        let move_id = abort_move(&mut fleet, force, details);
        let (record, is_expected) = (fleet.get_move(move_id), force && permits_takeover);
        assert_eq!((record.is_state_lost, record.reset_connection_count), (is_expected, 2));
        assert_eq!(fleet.map.count_takeovers(), u64::from(is_expected));
        assert_eq!(fleet.map.list_losses().len(), 1 + usize::from(is_expected));
    }
}

#[test]
fn refusal_of_a_target_is_shown_until_a_move_succeeds() {
    let details =
        AbortDetails { is_target_refusal: true, permits_takeover: true, ..Default::default() };
    let mut fleet = Fleet::with_service();
    abort_move(&mut fleet, false, details);
    fleet.run_for(60_000);
    assert_eq!(list_refusal_flags(&mut fleet), [true; 3]);
    // The forced move's second target accepts the state.
    let move_id = abort_move(&mut fleet, true, details);
    let record = fleet.get_move(move_id);
    assert_eq!((record.outcome, record.is_state_lost), (Some(MoveOutcome::Completed), false));
    assert_eq!(list_refusal_flags(&mut fleet), [false; 3]);
}

#[test]
fn freeze_is_added_only_to_stalls_that_lack_it() {
    // The move's record is with its service until the source has exited, and then in the history.
    for is_finished in [false, true] {
        let mut fleet = Fleet::with_service();
        let (holder_id, grant) = fleet.grant_move();
        let statistics = HandoverStatistics { stall_us: 700, ..Default::default() };
        let (instance_id, epoch) = (grant.target.instance_id, grant.target.epoch);
        fleet.report(holder_id, InstanceReport::Released { epoch, statistics });
        if is_finished {
            fleet.run_until_idle();
        }
        for (stall_us, includes_freeze, expected_us) in
            [(5, false, 705), (703, true, 705), (710, true, 710), (20, false, 720)]
        {
            let sample =
                StallSample { instance_id, epoch, stall_us, includes_freeze, silence_us: None };
            fleet.scheduler.record_stall(sample);
            fleet.tick_for(1_000);
            assert_eq!(fleet.get_move(grant.move_id).gateway_stall_us, Some(expected_us));
        }
    }
}

#[test]
fn stall_that_arrives_before_the_report_of_the_release_includes_the_freeze() {
    let mut fleet = Fleet::with_service();
    let (holder_id, grant) = fleet.grant_move();
    let (instance_id, epoch) = (grant.target.instance_id, grant.target.epoch);
    let sample =
        StallSample { instance_id, epoch, stall_us: 5, includes_freeze: false, silence_us: None };
    fleet.scheduler.record_stall(sample);
    fleet.tick_for(1_000);
    let statistics = HandoverStatistics { stall_us: 700, ..Default::default() };
    fleet.report(holder_id, InstanceReport::Released { epoch, statistics });
    fleet.run_for(1_000);
    assert_eq!(fleet.get_move(grant.move_id).gateway_stall_us, Some(705));
}
