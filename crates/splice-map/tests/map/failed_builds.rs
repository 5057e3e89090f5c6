//! What follows the failure of a build, and how operations count services that end meanwhile.

use std::collections::BTreeSet;

use splice_api::*;
use splice_map::Command;

use crate::{fleet::*, revisions::*, rollouts::*};

mod late_faults;
mod withheld_starts;

#[test]
fn only_a_rollout_deploys_a_failed_revision() {
    for deployment in [build_rollout(), build_reshuffle()] {
        let mut fleet = Fleet::with_programs(5, None);
        fleet.set_command(0..4, "bad");
        assert!(!fleet.run_operation(deployment, is_bad_build).has_succeeded());
        assert_eq!(
            fleet.map.get_rollout_status(&Selection::default()).unwrap().failed_services.len(),
            4
        );

        fleet.run_move(build_move("s0"));
        fleet.apply(Command::RestartService { name: "s1".to_owned() }).unwrap();
        fleet.run_operation(build_reshuffle(), |_| false);
        fleet.set_command(4..5, "new");
        assert_eq!(fleet.run_operation(build_rollout(), |_| false).total_count, 1);
        assert_eq!(fleet.count_holders("bad"), 0);

        fleet.set_command(1..2, "other");
        fleet.set_command(0..2, "bad");
        fleet.run_move(build_move("s0"));
        fleet.run_move(build_move("s1"));
        assert_eq!(fleet.count_holders("bad"), 0);
        assert!(fleet.run_operation(build_rollout(), |_| false).has_succeeded());
        assert_eq!(fleet.count_holders("bad"), 4);
    }
}

#[test]
fn only_a_rollout_deploys_a_failed_program() {
    let mut fleet = Fleet::with_programs(5, Some("h0"));
    fleet.fail_replaced_program();
    assert!(!fleet.run_operation(build_evacuation(), is_replaced).has_succeeded());
    let survivor = fleet.list_holders(|it| !is_replaced(it)).remove(0).service_name;
    for force in [false, true] {
        let request = MoveRequest { force, ..build_move(&survivor) };
        assert_contains(fleet.run_move(request).reason, "has failed a trial");
    }
    assert_eq!((fleet.count_takeovers(), fleet.list_holders(is_replaced).len()), (1, 0));
    assert!(fleet.run_operation(build_rollout(), |_| false).has_succeeded());
    assert_eq!(fleet.list_holders(is_replaced).len(), 5);
}

#[test]
fn build_that_cannot_start_is_tried_on_one_service() {
    for deployment in [build_rollout(), build_reshuffle()] {
        let mut fleet = Fleet::with_programs(100, None);
        fleet.set_command(0..100, "bad");
        let id = fleet.start_operation(deployment).operation_id.unwrap();
        let mut tried_names = BTreeSet::new();
        for _ in 0..200 {
            fleet.tick();
            for (_, target) in fleet.list_instances().into_iter().filter(|(_, it)| is_bad_build(it))
            {
                fleet.report_exit(target.instance_id);
                tried_names.insert(target.service_name);
            }
        }
        assert_eq!(tried_names.len(), 1);
        assert_eq!(fleet.map.get_operation(id).unwrap().cancelled_count, 99);
    }
}

#[test]
fn exits_after_a_rollout_reverse_it_unless_they_are_rare() {
    for (service_count, exit_count, expected) in [
        (1, 1, "bad"),
        (1, 2, "server"),
        (16, 1, "bad"),
        (16, 2, "server"),
        (100, 2, "bad"),
        (100, 3, "server"),
    ] {
        let mut fleet = Fleet::with_programs(service_count, None);
        fleet.set_command(0..service_count, "bad");
        assert!(fleet.run_operation(build_rollout(), |_| false).has_succeeded());
        for index in 0..exit_count as usize {
            fleet.run_for(40_000);
            fleet.report_exit(fleet.get_holder(&format!("s{}", index % service_count)).instance_id);
            fleet.run_until_idle();
        }
        assert_eq!(fleet.count_holders(expected), service_count);
        let rollout = fleet.get_last_operation(OperationKind::Rollout);
        assert_eq!(rollout.lost_count, if expected == "bad" { 0 } else { exit_count });
        assert_eq!(rollout.state_loss_count, rollout.lost_count);
    }
}

#[test]
fn exit_of_a_later_revision_reverses_no_rollout() {
    let mut fleet = Fleet::with_programs(3, None);
    fleet.set_command(0..3, "new");
    fleet.run_operation(build_rollout(), |_| false);
    fleet.set_command(0..1, "bad");
    fleet.apply(Command::RestartService { name: "s0".to_owned() }).unwrap();
    fleet.run_until_idle();
    fleet.report_exit(fleet.get_holder("s0").instance_id);
    fleet.run_for(5_000);
    assert_eq!(fleet.count_holders("new"), 2);
}

#[test]
fn crash_loop_is_a_problem_until_a_generation_is_stable() {
    let mut fleet = Fleet::with_service();
    for _ in 0..3 {
        assert!(fleet.list_problem_subjects(ProblemKind::CrashLoop).is_empty());
        fleet.report_exit(fleet.get_holder("s0").instance_id);
        fleet.run_for(40_000);
    }
    assert_eq!(fleet.list_problem_subjects(ProblemKind::CrashLoop), ["s0"]);
    fleet.run_for(30_000);
    assert!(fleet.list_problem_subjects(ProblemKind::CrashLoop).is_empty());
}

#[test]
fn failed_rollouts_leave_the_history_of_revisions() {
    let mut fleet = Fleet::with_programs(3, None);
    let programs = ["second", "third", "fourth"].map(str::to_owned);
    for program in programs.into_iter().chain((0..12).map(|index| format!("bad{index}"))) {
        fleet.set_command(0..3, &program);
        let id = fleet.start_operation(build_rollout()).operation_id.unwrap();
        if program.starts_with("bad") {
            fleet.apply(Command::CancelOperation(id)).unwrap();
        }
        fleet.finish_operation(id, |_| false);
    }
    let revisions = fleet.map.list_revisions("s0").unwrap();
    assert_eq!(revisions.iter().map(|it| it.revision).collect::<Vec<_>>(), [1, 2, 3, 4, 16]);
    for (expected, move_count) in [("fourth", 0), ("third", 3)] {
        assert_eq!(fleet.run_operation(build_undo(), |_| false).completed_count, move_count);
        assert_eq!(fleet.count_holders(expected), 3);
    }
    let request = RollbackRequest { to_revision: Some(1), ..RollbackRequest::default() };
    fleet.run_operation(Command::StartRollback(request), |_| false);
    assert_eq!(fleet.count_holders("server"), 3);
    assert_eq!(fleet.get_service("s0").pending_revision, None);
}

#[test]
fn rollback_counts_the_services_that_crash_before_their_move() {
    let mut fleet = Fleet::with_programs(5, None);
    fleet.set_command(0..5, "bad");
    fleet.start_operation(build_rollout());
    fleet.run_for(15_000);
    for holder in fleet.list_holders(is_bad_build) {
        fleet.report_exit(holder.instance_id);
        fleet.now_ms += 1;
    }
    fleet.run_for(5_000);
    assert_eq!(fleet.get_last_operation(OperationKind::Rollout).lost_count, 5);
    let rollback = fleet.get_last_operation(OperationKind::Rollback);
    assert_eq!((rollback.completed_count, rollback.failed_count), (0, 4));
    assert_eq!(fleet.count_holders("server"), 5);
}

#[test]
fn service_that_finishes_or_is_deleted_fails_no_operation() {
    for operation in [build_rollout(), build_evacuation()] {
        let mut fleet = Fleet::with_programs(4, Some("h0"));
        fleet.set_command(0..4, "new");
        let id = fleet.start_operation(operation).operation_id.unwrap();
        fleet.tick();
        let mut services = fleet.map.list_services();
        services.sort_by_key(|service| service.target.is_none());
        let [holder_id, second_id] =
            [0, 1].map(|it| services[it].holder.as_ref().unwrap().instance_id);
        fleet.report(
            services[0].target.as_ref().unwrap().instance_id,
            InstanceReport::Ready { pid: 1 },
        );
        let grant = fleet.get_instance_view(holder_id).route.unwrap().pending.unwrap();
        fleet.report(holder_id, InstanceReport::Finished);
        fleet.report(holder_id, build_abort(&grant, false));
        fleet.report(second_id, InstanceReport::Finished);
        [holder_id, second_id].into_iter().for_each(|id| fleet.report_exit(id));
        fleet.apply(build_deletion(&services[2].name)).unwrap();
        fleet.run_for(30_000);
        let operation = fleet.map.get_operation(id).unwrap();
        assert!(operation.has_succeeded() && operation.finished_at_ms.is_some(), "{operation:?}");
        assert_eq!(operation.total_count, 1);
    }
}

#[test]
fn only_a_rollout_deploys_a_failed_revision_to_a_service_that_cannot_start() {
    let mut fleet = Fleet::with_programs(1, None);
    fleet.set_command(0..1, "bad");
    assert!(!fleet.run_operation(build_rollout(), is_bad_build).has_succeeded());
    fleet.set_command(0..1, "server");
    let fail_starts = |fleet: &mut Fleet| {
        let mut programs = BTreeSet::new();
        for _ in 0..100 {
            fleet.tick();
            for (_, instance) in fleet.list_instances() {
                fleet.report_exit(instance.instance_id);
                programs.extend(instance.command);
            }
        }
        Vec::from_iter(programs)
    };
    fail_starts(&mut fleet);
    fleet.set_command(0..1, "bad");
    assert_eq!(fail_starts(&mut fleet), ["server"]);
    assert!(fleet.run_operation(build_rollout(), |_| false).has_succeeded());
    assert_eq!(fleet.count_holders("bad"), 1);
}

#[test]
fn revision_that_fails_after_a_further_update_is_failed_too() {
    for deployment in [build_rollout(), build_reshuffle()] {
        let mut fleet = Fleet::with_programs(3, None);
        fleet.set_command(0..3, "bad");
        let id = fleet.start_operation(deployment).operation_id.unwrap();
        fleet.run_for(1_000);
        fleet.set_command(0..3, "server");
        assert!(!fleet.finish_operation(id, is_bad_build).has_succeeded());
        fleet.set_command(0..3, "bad");
        let count_failed = |fleet: &Fleet| {
            fleet.map.get_rollout_status(&Selection::default()).unwrap().failed_services.len()
        };
        assert_eq!(count_failed(&fleet), 3);
        fleet.run_operation(build_reshuffle(), |_| false);
        assert_eq!(fleet.count_holders("bad"), 0);

        let id = fleet.start_operation(build_rollout()).operation_id.unwrap();
        fleet.set_command(0..3, "server");
        assert!(fleet.finish_operation(id, |_| false).has_succeeded());
        fleet.run_operation(build_rollout(), |_| false);
        fleet.set_command(0..3, "bad");
        assert_eq!(count_failed(&fleet), 0);
    }
}

#[test]
fn halted_rollout_leaves_a_restarting_service_on_its_previous_revision() {
    for is_retry in [false, true] {
        let mut fleet = Fleet::with_programs(2, None);
        fleet.set_command(0..2, "bad");
        if is_retry {
            assert!(!fleet.run_operation(build_rollout(), is_bad_build).has_succeeded());
        }
        let fail_starts = |fleet: &mut Fleet, is_faulty: fn(&AgentInstance) -> bool| {
            for _ in 0..100 {
                fleet.tick();
                for (_, instance) in fleet.list_instances().iter().filter(|(_, it)| is_faulty(it)) {
                    fleet.report_exit(instance.instance_id);
                }
            }
        };
        fail_starts(&mut fleet, |it| it.service_name == "s1");
        let id = fleet.start_operation(build_rollout()).operation_id.unwrap();
        assert_eq!(fleet.get_service("s1").revision, if is_retry { 2 } else { 1 });
        fail_starts(&mut fleet, |it| it.service_name == "s1" || is_bad_build(it));
        assert!(fleet.map.get_operation(id).unwrap().halt_reason.is_some());
        fleet.run_for(40_000);
        assert_eq!(fleet.count_holders("server"), 2);
    }
}
