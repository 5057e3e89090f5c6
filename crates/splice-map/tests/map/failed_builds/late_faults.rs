//! Faults around a rollout that must neither reverse it nor cost a healthy service its state.

use splice_api::*;
use splice_map::Command;

use crate::{fleet::*, revisions::*, rollouts::*};

fn build_forced_rollout() -> Command {
    Command::StartRollout(RolloutRequest { force: true, ..RolloutRequest::default() })
}

fn mark_unmodified_servers(fleet: &mut Fleet) {
    for holder in fleet.list_holders(|_| true) {
        fleet.report(holder.instance_id, InstanceReport::MovesAsImage);
    }
}

/// Returns `count` unmodified servers, to which a forced rollout has given the command `new`.
fn create_deployed_servers(count: usize) -> Fleet {
    let mut fleet = Fleet::with_programs(count, None);
    mark_unmodified_servers(&mut fleet);
    fleet.set_command(0..count, "new");
    assert!(fleet.run_operation(build_forced_rollout(), |_| false).has_succeeded());
    mark_unmodified_servers(&mut fleet);
    fleet.run_for(5_000);
    fleet
}

fn crash_service(fleet: &mut Fleet, name: &str) {
    fleet.report_exit(fleet.get_holder(name).instance_id);
    fleet.run_for(5_000);
}

fn is_rollout_halted(fleet: &Fleet) -> bool {
    fleet.get_last_operation(OperationKind::Rollout).halt_reason.is_some()
}

#[test]
fn automatic_rollback_is_not_forced() {
    let mut fleet = create_deployed_servers(4);
    let holders = ["s2", "s3"].map(|name| fleet.get_holder(name));
    crash_service(&mut fleet, "s0");
    crash_service(&mut fleet, "s1");
    fleet.run_for(30_000);
    assert!(is_rollout_halted(&fleet));
    assert_eq!(["s2", "s3"].map(|name| fleet.get_holder(name)), holders);
    let mut problems = fleet.get_status().problems.into_iter();
    let problem = problems.find(|it| it.kind == ProblemKind::OperationHalted);
    assert_contains(problem.map(|it| it.message), "`splice rollout undo --force`");

    let request = RollbackRequest { force: true, ..RollbackRequest::default() };
    assert!(fleet.run_operation(Command::StartRollback(request), |_| false).has_succeeded());
    assert_eq!(fleet.count_holders("server"), 4);
}

#[test]
fn reboots_and_shutdowns_of_hosts_reverse_no_rollout() {
    for (cause, reason, is_halt_expected) in [
        (ExitCause::Killed, UNOBSERVED_EXIT_REASON, false),
        (ExitCause::Terminated, "terminated", false),
        (ExitCause::Killed, UNKNOWN_EXIT_REASON, true),
    ] {
        let mut fleet = create_deployed_servers(4);
        for name in ["s0", "s1", "s2"] {
            let instance_id = fleet.get_holder(name).instance_id;
            let mut instances = fleet.list_instances().into_iter();
            let (host, _) = instances.find(|(_, it)| it.instance_id == instance_id).unwrap();
            let (reason, cause) = (reason.to_owned(), Some(cause));
            fleet.report_as_agent(&host, AgentReport::Exited { instance_id, reason, cause });
            fleet.run_for(5_000);
        }
        assert_eq!(is_rollout_halted(&fleet), is_halt_expected, "{reason}");
        assert_eq!(fleet.count_holders("new") == 4, !is_halt_expected, "{reason}");
    }
}

#[test]
fn crash_loop_of_one_service_reverses_no_rollout() {
    let mut fleet = create_deployed_servers(3);
    (0..4).for_each(|_| crash_service(&mut fleet, "s0"));
    assert!(!is_rollout_halted(&fleet));
    assert_eq!(fleet.count_holders("new"), 3);
}

#[test]
fn one_failover_reverses_no_rollout() {
    for service_count in [1, 3] {
        let mut fleet = Fleet::with_programs(service_count, None);
        let update = ServiceUpdate { replicas: Some(1), ..Default::default() };
        fleet.apply(Command::UpdateService { name: "s0".to_owned(), update }).unwrap();
        fleet.set_command(0..service_count, "new");
        assert!(fleet.run_operation(build_rollout(), |_| false).has_succeeded());
        fleet.run_for(5_000);
        crash_service(&mut fleet, "s0");
        assert_eq!((fleet.count_takeovers(), is_rollout_halted(&fleet)), (0, false));
    }
}

#[test]
fn resets_of_one_exit_reverse_no_rollout() {
    let mut fleet = Fleet::with_programs(3, None);
    fleet.set_command(0..3, "new");
    fleet.run_with_clients(2, |_| (10, 0));
    fleet.start_operation(build_rollout());
    fleet.run_with_clients(60, |_| (10, 0));
    fleet.scheduler.record_resets(&fleet.map, "s0", 10, fleet.now_ms);
    fleet.report_exit(fleet.get_holder("s0").instance_id);
    fleet.run_with_clients(70, |it| (10 * u64::from(it.service_name != "s0"), 0));
    assert!(!is_rollout_halted(&fleet));
}

#[test]
fn resets_of_one_service_reverse_no_rollout_whose_trials_had_no_clients() {
    for duration_s in [1, 50] {
        let mut fleet = create_deployed_servers(3);
        fleet.run_with_clients(duration_s, |it| (1, 10 * u64::from(it.service_name == "s0")));
        fleet.run_for(5_000);
        assert!(!is_rollout_halted(&fleet));
    }
}

#[test]
fn operation_counts_a_dead_canary_as_a_lost_state_unless_it_failed_over() {
    for replicas in [0, 1] {
        let mut fleet = Fleet::with_programs(1, None);
        let update = ServiceUpdate { replicas: Some(replicas), ..Default::default() };
        fleet.apply(Command::UpdateService { name: "s0".to_owned(), update }).unwrap();
        fleet.run_for(2_000);
        fleet.set_command(0..1, "bad");
        fleet.start_operation(build_rollout());
        fleet.run_for(5_000);
        crash_service(&mut fleet, "s0");
        let rollout = fleet.get_last_operation(OperationKind::Rollout);
        assert_eq!((rollout.lost_count, rollout.state_loss_count), (1, 1 - replicas));
    }
}

#[test]
fn undo_of_a_refused_rollout_needs_no_force_and_predicts_no_loss() {
    let mut fleet = create_deployed_servers(1);
    let holder = fleet.get_holder("s0");
    fleet.set_command(0..1, "refused");
    assert!(!fleet.run_operation(build_rollout(), |_| false).has_succeeded());
    let request = RollbackRequest { force: true, dry_run: true, ..RollbackRequest::default() };
    assert_eq!(fleet.start_operation(Command::StartRollback(request)).moves[0].loss, None);
    assert!(fleet.run_operation(build_undo(), |_| false).has_succeeded());
    assert_eq!((fleet.get_holder("s0"), fleet.get_service("s0").pending_revision), (holder, None));
}

#[test]
fn unforced_rollout_fails_only_if_the_program_of_an_unmodified_server_was_replaced() {
    let mut fleet = create_deployed_servers(1);
    let holder = fleet.get_holder("s0");
    assert!(fleet.run_operation(build_rollout(), |_| false).has_succeeded());
    fleet.program_digest = Some(2);
    let operation = fleet.run_operation(build_rollout(), |_| false);
    assert_contains(operation.failures.first().map(|it| it.reason.clone()), "force the rollout");
    assert_eq!(fleet.get_holder("s0"), holder);
}

#[test]
fn undo_returns_to_a_revision_that_was_replaced_on_trial() {
    for deployment in [build_rollout(), build_reshuffle(), Command::RequestMove(build_move("s0"))] {
        let mut fleet = Fleet::with_programs(1, None);
        fleet.set_command(0..1, "second");
        fleet.run_move(build_move("s0"));
        fleet.set_command(0..1, "third");
        fleet.apply(deployment).unwrap();
        fleet.run_for(30_000);
        for expected in ["second", "server"] {
            assert!(fleet.run_operation(build_undo(), |_| false).has_succeeded());
            assert_eq!(fleet.count_holders(expected), 1);
        }
    }
}
