//! Only the revision that the operator chose last is deployed.

use splice_api::*;
use splice_map::Command;

use crate::{fleet::*, revisions::*, rollouts::*};

#[test]
fn undo_covers_the_queued_services_of_a_deployment() {
    for deployment in [build_reshuffle(), build_rollout()] {
        for (is_reapplied, has_selector) in [(false, false), (true, false), (true, true)] {
            let mut fleet = Fleet::with_programs(6, None);
            fleet.set_command(0..6, "good");
            fleet.run_operation(build_rollout(), |_| false);
            fleet.set_command(0..6, "bad");
            fleet.start_operation(deployment.clone());
            fleet.run_for(2_000);
            if is_reapplied {
                fleet.set_command(0..6, "good");
            }
            let mut request = RollbackRequest::default();
            request.selection.group = has_selector.then(|| DEFAULT_GROUP.to_owned());
            fleet.start_operation(Command::StartRollback(request));
            fleet.run_for(60_000);
            assert_eq!(fleet.count_holders("good"), 6);
            assert!(fleet.map.list_services().iter().all(|it| it.pending_revision.is_none()));
            fleet.run_operation(build_undo(), |_| false);
            assert_eq!(fleet.count_holders("server"), 6);
        }
    }
}

#[test]
fn undo_takes_no_older_deployment_for_an_irreversible_one() {
    for is_deletion in [false, true] {
        let mut fleet = Fleet::with_programs(2, None);
        fleet.set_command(0..1, "new");
        fleet.run_operation(build_rollout(), |_| false);
        match is_deletion {
            true => fleet.set_command(1..2, "new"),
            false => fleet.program_digest = Some(2),
        }
        fleet.run_operation(build_rollout(), |_| false);
        if is_deletion {
            fleet.apply(build_deletion("s1")).unwrap();
        }
        assert_eq!(fleet.apply(build_undo()).unwrap_err().code, ErrorCode::Refused);
        let mut request = RollbackRequest::default();
        request.selection.services = vec!["s0".to_owned()];
        assert!(fleet.run_operation(Command::StartRollback(request), |_| false).has_succeeded());
    }
}

#[test]
fn queued_rollout_leaves_a_later_revision_alone() {
    for is_restart in [false, true] {
        let mut fleet = Fleet::with_programs(3, None);
        fleet.set_command(0..3, "second");
        let id = fleet.start_operation(build_rollout()).operation_id.unwrap();
        fleet.run_for(1_000);
        let index = (0..3).find(|it| fleet.get_service(&format!("s{it}")).revision == 1).unwrap();
        fleet.set_command(index..index + 1, "third");
        let name = format!("s{index}");
        let command = match is_restart {
            true => Command::RestartService { name },
            false => Command::RequestMove(build_move(&name)),
        };
        fleet.apply(command).unwrap();
        assert!(fleet.finish_operation(id, |_| false).has_succeeded());
        assert_eq!((fleet.count_holders("second"), fleet.count_holders("third")), (2, 1));
    }
}

#[test]
fn survivor_of_a_halted_deployment_keeps_its_revision_after_a_completion_or_the_watch() {
    for is_completed in [true, false] {
        let mut fleet = Fleet::with_programs(3, None);
        fleet.set_command(0..3, "new");
        let id = fleet.start_operation(build_reshuffle()).operation_id.unwrap();
        fleet.run_for(1_000);
        let canary = fleet.list_holders(|it| it.command == ["new"]).remove(0).service_name;
        fleet.finish_operation(id, |it| it.command == ["new"] && it.service_name != canary);
        match is_completed {
            true => assert!(fleet.run_operation(build_rollout(), |_| false).has_succeeded()),
            false => fleet.run_for(610_000),
        }
        fleet.report_exit(fleet.get_holder(&canary).instance_id);
        fleet.run_until_idle();
        assert_eq!(fleet.get_service(&canary).revision, 2);
    }
}

#[test]
fn update_replaces_a_first_instance_that_is_starting() {
    let mut fleet = Fleet::with_programs(0, None);
    fleet.apply(Command::CreateService(build_spec("s0", "tcp://0.0.0.0:1"))).unwrap();
    fleet.tick();
    fleet.set_command(0..1, "new");
    fleet.run_until_idle();
    assert_eq!(fleet.count_holders("new"), 1);
}

#[test]
fn restart_can_keep_the_running_revision() {
    let mut fleet = Fleet::with_programs(1, None);
    fleet.set_command(0..1, "new");
    let name = "s0".to_owned();
    fleet
        .apply(Command::RestartWithOptions { name, keep_revision: true, discard_state: false })
        .unwrap();
    fleet.run_until_idle();
    assert_eq!(fleet.count_holders("server"), 1);
}

#[test]
fn restart_fails_over_and_then_deploys_the_pending_revision() {
    let mut fleet = Fleet::with_programs(1, None);
    let (name, update) =
        ("s0".to_owned(), ServiceUpdate { replicas: Some(1), ..Default::default() });
    fleet.apply(Command::UpdateService { name: name.clone(), update }).unwrap();
    fleet.run_for(2_000);
    fleet.set_command(0..1, "new");
    fleet.apply(Command::RestartService { name: name.clone() }).unwrap();
    fleet.run_for(15_000);
    assert_eq!((fleet.count_takeovers(), fleet.count_holders("new")), (0, 1));
    fleet
        .apply(Command::RestartWithOptions { name, keep_revision: false, discard_state: true })
        .unwrap();
    assert_eq!(fleet.count_takeovers(), 1);
}

#[test]
fn undo_takes_no_older_deployment_for_a_program_that_an_operator_deployed() {
    for case in ["evacuation", "restart", "crash", "restart with a revision"] {
        let mut fleet = Fleet::with_programs(2, Some("h0"));
        fleet.set_command(0..1, "new");
        fleet.run_operation(build_rollout(), |_| false);
        fleet.program_digest = Some(2);
        if case == "restart with a revision" {
            fleet.set_command(1..2, "newer");
        }
        match case {
            "evacuation" => drop(fleet.run_operation(build_evacuation(), |_| false)),
            "crash" => fleet.report_exit(fleet.get_holder("s1").instance_id),
            _ => drop(fleet.apply(Command::RestartService { name: "s1".to_owned() }).unwrap()),
        }
        fleet.run_until_idle();
        assert!(!fleet.list_holders(is_replaced).is_empty());
        let is_refused = fleet.apply(build_undo()).is_err();
        assert_eq!(is_refused, matches!(case, "evacuation" | "restart"), "{case}");
    }
}

#[test]
fn undo_covers_a_deployment_that_one_service_has_run_ahead_of() {
    for deployment in [build_rollout(), build_reshuffle()] {
        for case in ["move", "restart", "reshuffle"] {
            let mut fleet = Fleet::with_programs(6, None);
            fleet.set_command(0..6, "bad");
            fleet.start_operation(deployment.clone());
            fleet.run_for(1_000);
            let name = fleet.list_holders(|it| !is_bad_build(it)).remove(0).service_name;
            let command = match case {
                "move" => Command::RequestMove(build_move(&name)),
                "restart" => Command::RestartService { name },
                _ => build_reshuffle(),
            };
            fleet.apply(command).unwrap();
            fleet.run_for(2_000);
            fleet.start_operation(build_undo());
            fleet.run_for(60_000);
            assert_eq!(fleet.count_holders("server"), 6, "{case}");
        }
    }
}
