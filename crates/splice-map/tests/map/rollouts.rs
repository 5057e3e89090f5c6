//! Rollouts, their batches, and rollbacks.

use splice_api::*;
use splice_map::{Command, RouteMap};

use crate::{fleet::*, revisions::is_bad_build};

pub fn build_rollout() -> Command {
    Command::StartRollout(RolloutRequest::default())
}

pub fn build_undo() -> Command {
    Command::StartRollback(RollbackRequest::default())
}

#[test]
fn batches_grow_after_each_healthy_period_under_changing_leaders() {
    let mut fleet = Fleet::with_programs(40, None);
    fleet.replica = Some(RouteMap::decode_snapshot(&fleet.map.encode_snapshot()).unwrap());
    fleet.set_command(0..39, "new");
    // The period exceeds the queue timeout.
    let request = RolloutRequest { min_healthy_ms: Some(70_000), ..RolloutRequest::default() };
    let id = fleet.start_operation(Command::StartRollout(request)).operation_id.unwrap();
    assert_contains(Some(fleet.apply(build_rollout()).unwrap_err().message), "is deploying");
    for expected_count in [1, 5, 25, 39] {
        fleet.run_for(65_000);
        assert_eq!(fleet.count_holders("new"), expected_count);
        fleet.replace_leader();
        fleet.run_for(5_000);
    }
    assert!(fleet.finish_operation(id, is_bad_build).has_succeeded());
    assert_eq!(fleet.get_service("s39").epoch.0, 1);
    assert!(fleet.replica.unwrap().encode_snapshot() == fleet.map.encode_snapshot());
}

#[test]
fn each_distinct_change_has_its_own_canary() {
    let mut fleet = Fleet::with_programs(10, None);
    fleet.set_command(0..1, "new");
    fleet.set_command(1..10, "bad");
    let moves = (0..10).map(|index| build_move(&format!("s{index}"))).collect();
    fleet.run_operation(
        Command::RequestBatch(MoveBatchRequest { moves, dry_run: false }),
        is_bad_build,
    );
    assert_eq!((fleet.count_holders("new"), fleet.count_takeovers()), (1, 1));
}

#[test]
fn late_loss_moves_the_survivors_back_unless_that_is_declined() {
    for (skip_rollback, expected_new_count) in [(false, 0), (true, 4)] {
        let mut fleet = Fleet::with_programs(30, None);
        fleet.set_command(0..30, "new");
        let request = RolloutRequest { skip_rollback, ..RolloutRequest::default() };
        fleet.start_operation(Command::StartRollout(request));
        fleet.run_for(1_000);
        let canary = fleet.list_holders(|instance| instance.command == ["new"]).remove(0);
        fleet.run_for(15_000);
        fleet.report_exit(canary.instance_id);
        fleet.run_for(5_000);
        assert_eq!((fleet.count_takeovers(), fleet.count_holders("new")), (1, expected_new_count));
        let status = fleet.map.get_rollout_status(&Selection::default()).unwrap();
        assert_contains(status.operation.unwrap().halt_reason, &canary.service_name);
        assert_eq!(fleet.list_problem_subjects(ProblemKind::OperationHalted).len(), 1);
        assert_eq!(status.rollback.is_some_and(|it| it.has_succeeded()), !skip_rollback);
        assert_eq!(status.pending_services.len(), 30 - expected_new_count);
    }
}

#[test]
fn rollback_includes_a_move_that_completes_after_the_halt() {
    let mut fleet = Fleet::with_programs(2, None);
    fleet.set_command(0..2, "new");
    let plan = fleet.start_operation(build_rollout());
    let (canary, second) = (&plan.moves[0].service, &plan.moves[1].service);
    // Stops at the admission: one step of the instances can both grant and complete a move.
    while fleet.get_service(second).target.is_none() {
        assert!(fleet.now_ms < 60_000, "the second move was not admitted");
        fleet.step_instances();
        fleet.tick();
    }
    let target = fleet.get_service(second).target.unwrap().instance_id;
    fleet.report(target, InstanceReport::Ready { pid: 1 });
    let source = fleet.get_holder(second).instance_id;
    let grant = fleet.get_instance_view(source).route.unwrap().pending.unwrap();
    fleet.report_exit(fleet.get_holder(canary).instance_id);
    fleet.report(source, build_release(&grant, 0));
    assert_eq!(fleet.count_holders("new"), 1);
    fleet.run_until_idle();
    assert_eq!((fleet.count_takeovers(), fleet.count_holders("server")), (1, 2));
}

#[test]
fn service_that_dies_during_its_rollback_restarts_with_the_previous_revision() {
    let mut fleet = Fleet::with_programs(1, None);
    fleet.set_command(0..1, "new");
    fleet.run_operation(build_rollout(), is_bad_build);
    fleet.start_operation(build_undo());
    fleet.tick();
    fleet.report_exit(fleet.get_holder("s0").instance_id);
    fleet.run_until_idle();
    assert_eq!(fleet.count_holders("server"), 1);
}

#[test]
fn canary_that_cannot_start_halts_the_rollout_without_loss() {
    let mut fleet = Fleet::with_programs(10, None);
    fleet.set_command(0..10, "bad");
    let plan = fleet.start_operation(build_rollout());
    for _ in 0..100 {
        fleet.tick();
        for (_, target) in fleet.list_instances().into_iter().filter(|(_, it)| is_bad_build(it)) {
            fleet.report_exit(target.instance_id);
        }
    }
    let operation = fleet.finish_operation(plan.operation_id.unwrap(), is_bad_build);
    assert_eq!((operation.failed_count, operation.cancelled_count), (1, 9));
    let reasons = plan.moves.iter().filter_map(|it| fleet.get_move(it.move_id.unwrap()).reason);
    assert_eq!(reasons.filter(|it| it.starts_with("its operation has halted")).count(), 9);
    assert_eq!(fleet.count_takeovers(), 0);
}

#[test]
fn undo_reverses_only_the_latest_deployment_even_in_progress() {
    let mut fleet = Fleet::with_programs(12, None);
    fleet.set_command(0..2, "second");
    fleet.run_operation(build_rollout(), is_bad_build);
    fleet.set_command(1..12, "third");
    fleet.start_operation(build_rollout());
    fleet.run_for(15_000);
    assert_eq!(fleet.count_holders("third"), 5);

    fleet.apply(Command::RecordAudit { action: "set the time".into() }).unwrap();
    let snapshot = fleet.map.encode_snapshot();
    let request = RollbackRequest { dry_run: true, ..RollbackRequest::default() };
    assert_eq!(fleet.start_operation(Command::StartRollback(request)).moves.len(), 11);
    assert!(fleet.map.encode_snapshot() == snapshot);

    assert!(fleet.run_operation(build_undo(), is_bad_build).has_succeeded());
    assert_eq!((fleet.count_holders("second"), fleet.count_holders("server")), (2, 10));
    assert!(fleet.map.list_services().iter().all(|service| service.pending_revision.is_none()));

    let selection = Selection { services: vec!["s0".to_owned()], ..Selection::default() };
    let request = RollbackRequest { selection, ..RollbackRequest::default() };
    fleet.run_operation(Command::StartRollback(request), is_bad_build);
    assert_eq!((fleet.count_takeovers(), fleet.count_holders("server")), (0, 11));
    assert_eq!(fleet.run_operation(build_undo(), is_bad_build).completed_count, 1);
    assert_eq!(fleet.apply(build_undo()).unwrap_err().code, ErrorCode::Refused);
}

#[test]
fn rollout_without_pending_revisions_moves_only_for_a_replaced_program() {
    let mut fleet = Fleet::with_programs(6, None);
    let holders = fleet.list_holders(|_| true);
    assert_eq!(fleet.run_operation(build_rollout(), is_bad_build).total_count, 0);
    assert_eq!(fleet.list_holders(|_| true), holders);
    fleet.program_digest = Some(2);
    assert_eq!(fleet.run_operation(build_rollout(), is_bad_build).completed_count, 6);
    assert_eq!(fleet.list_holders(|instance| instance.program_digest == Some(2)).len(), 6);
}

#[test]
fn selection_that_matches_nothing_is_refused() {
    let mut fleet = Fleet::with_service();
    for selection in [
        Selection { labels: [("tier".into(), "typo".into())].into(), ..Selection::default() },
        Selection { group: Some("typo".to_owned()), ..Selection::default() },
        Selection { host: Some("h1".to_owned()), ..Selection::default() },
    ] {
        let policy = ReshufflePolicy {
            interval_ms: 1_000,
            selection: selection.clone(),
            ..Default::default()
        };
        for command in [
            Command::SetPolicy(PolicyUpdate { policy: Some(policy), expected_version: None }),
            Command::Reshuffle(ReshuffleRequest {
                selection: selection.clone(),
                ..Default::default()
            }),
            Command::StartRollout(RolloutRequest { selection, ..Default::default() }),
        ] {
            assert_contains(Some(fleet.apply(command).unwrap_err().message), "matches no service");
        }
    }
}

#[test]
fn deleted_canary_on_a_dead_host_does_not_block_its_rollout() {
    let mut fleet = Fleet::with_programs(3, None);
    fleet.set_command(0..3, "new");
    let id = fleet.start_operation(build_rollout()).operation_id.unwrap();
    fleet.run_for(1_000);
    let services = fleet.map.list_services();
    let canary = services.iter().find(|service| service.epoch.0 > 1).unwrap();
    fleet.silence_nodes(&[&canary.holder.as_ref().unwrap().host]);
    fleet.apply(build_deletion(&canary.name)).unwrap();
    fleet.run_for(60_000);
    assert!(fleet.map.get_operation(id).unwrap().finished_at_ms.is_some());
    assert!(fleet.map.list_services().iter().all(|service| service.epoch.0 > 1));
}
