//! Starts that cannot be refused, on hosts where a failed program has replaced the running one.

use splice_api::*;
use splice_map::Command;

use crate::{fleet::*, revisions::*, rollouts::*};

/// Longer than the start timeout and the queue timeout.
const LONG_WAIT_MS: u64 = 70_000;

fn create_fleet() -> Fleet {
    let mut fleet = Fleet::with_programs(3, Some("h0"));
    fleet.fail_replaced_program();
    fleet
}

/// Runs while only `intact_host` has the program 1, and checks that no instance may run another.
fn run_with_intact_host(fleet: &mut Fleet, intact_host: &str, duration_ms: u64) {
    for _ in 0..duration_ms / TICK_MS {
        fleet.tick();
        for (host, instance) in fleet.list_instances() {
            assert!(!is_replaced(&instance) || instance.directive != Directive::Run);
            fleet.program_digest = Some(if host == intact_host { 1 } else { 2 });
            fleet.step_instance(&host, &instance);
        }
    }
    fleet.program_digest = Some(2);
}

fn run_withheld(fleet: &mut Fleet, duration_ms: u64) {
    run_with_intact_host(fleet, "", duration_ms);
}

fn crash_holder(fleet: &mut Fleet, name: &str) {
    fleet.report_exit(fleet.get_holder(name).instance_id);
    run_withheld(fleet, 2_000);
    assert_eq!(fleet.get_service(name).holder, None);
}

fn find_problem(fleet: &Fleet, kind: ProblemKind) -> Option<String> {
    fleet.get_status().problems.into_iter().find(|it| it.kind == kind).map(|it| it.message)
}

#[test]
fn restart_waits_until_any_host_has_the_running_program() {
    for intact_host in ["h1", "h2", "h3"] {
        let mut fleet = create_fleet();
        crash_holder(&mut fleet, "s0");
        run_withheld(&mut fleet, LONG_WAIT_MS);
        let problem = find_problem(&fleet, ProblemKind::ServiceUnavailable);
        assert_contains(problem, "`splice rollout start --service s0`");

        run_with_intact_host(&mut fleet, intact_host, 6_000);
        assert_eq!(fleet.get_holder("s0").host, intact_host);
        for kind in [ProblemKind::HostQuarantined, ProblemKind::CrashLoop] {
            assert_eq!(find_problem(&fleet, kind), None);
        }
    }
}

#[test]
fn silent_holder_is_fenced_only_once_its_program_has_started_elsewhere() {
    let mut fleet = create_fleet();
    let Service { holder, generation, .. } = fleet.get_service("s0");
    let host = holder.unwrap().host;
    fleet.silence_nodes(&[&host]);
    fleet.report_reachability("g0", &[], &["s0"]);
    fleet.report_reachability("g1", &[], &["s0"]);
    fleet.run_for(LONG_WAIT_MS);
    assert_eq!(fleet.get_service("s0").generation, generation);
    assert_contains(fleet.get_service("s0").waiting_for, "may have overwritten");

    fleet.program_digest = Some(1);
    fleet.run_for(3_000);
    assert_ne!(fleet.get_holder("s0").host, host);
}

#[test]
fn program_that_fails_with_a_new_revision_is_withheld_only_from_the_running_one() {
    let mut fleet = Fleet::with_programs(2, None);
    fleet.program_digest = Some(2);
    fleet.set_command(0..2, "bad");
    let id = fleet.start_operation(build_rollout()).operation_id.unwrap();
    assert!(!fleet.finish_operation(id, is_bad_build).has_succeeded());
    let survivor = fleet.list_holders(|_| true).remove(0).service_name;
    run_withheld(&mut fleet, 5_000);
    assert_eq!(fleet.list_holders(|_| true).len(), 1);

    fleet.set_command(0..2, "corrected");
    let move_id = fleet.request_move(build_move(&survivor));
    fleet.run_for(5_000);
    assert_eq!(fleet.get_move(move_id).outcome, Some(MoveOutcome::Completed));
}

/// Lets every instance with the program 2 exit before it is ready. Returns the programs that a later
/// start was told to avoid.
fn run_with_failing_starts(fleet: &mut Fleet) -> Vec<u64> {
    let mut avoided_digests = Vec::new();
    fleet.program_digest = Some(2);
    for _ in 0..3_000 / TICK_MS {
        fleet.tick();
        for (host, instance) in fleet.list_instances() {
            avoided_digests.extend(&instance.failed_program_digests);
            match is_replaced(&instance) {
                true => fleet.report_exit(instance.instance_id),
                false => fleet.step_instance(&host, &instance),
            }
        }
    }
    avoided_digests.dedup();
    avoided_digests
}

#[test]
fn program_whose_canary_cannot_start_is_failed() {
    let mut fleet = Fleet::with_programs(2, None);
    fleet.start_operation(build_rollout());
    run_with_failing_starts(&mut fleet);
    assert!(fleet.get_last_operation(OperationKind::Rollout).halt_reason.is_some());
    crash_holder(&mut fleet, "s0");
    crash_holder(&mut fleet, "s1");
}

#[test]
fn program_whose_canary_cannot_start_with_a_new_revision_still_restarts_a_service() {
    let mut fleet = Fleet::with_programs(2, None);
    fleet.set_command(0..2, "bad");
    fleet.start_operation(build_rollout());
    run_with_failing_starts(&mut fleet);
    assert!(fleet.get_last_operation(OperationKind::Rollout).halt_reason.is_some());
    fleet.report_exit(fleet.get_holder("s1").instance_id);
    fleet.tick_for(1_000);
    let instances = fleet.list_instances();
    let mut starts = instances.iter().filter(|(_, it)| it.pid.is_none()).peekable();
    assert!(starts.peek().is_some());
    assert!(starts.all(|(_, it)| it.failed_program_digests.is_empty()));
}

#[test]
fn program_whose_canary_hangs_in_its_start_or_dies_in_its_grant_is_failed() {
    for is_hung in [false, true] {
        let mut fleet = Fleet::with_programs(1, None);
        fleet.program_digest = Some(2);
        fleet.start_operation(build_rollout());
        for _ in 0..100_000 / TICK_MS {
            fleet.tick();
            for (host, instance) in fleet.list_instances() {
                if !is_replaced(&instance) || instance.directive != Directive::Run {
                    fleet.step_instance(&host, &instance);
                } else if !is_hung {
                    let source_id = fleet.get_holder("s0").instance_id;
                    fleet.report(instance.instance_id, InstanceReport::Ready { pid: 1 });
                    let grant = fleet.get_instance_view(source_id).route.unwrap().pending.unwrap();
                    fleet.report_exit(instance.instance_id);
                    fleet.report(source_id, build_abort(&grant, true));
                }
            }
        }
        assert_eq!(fleet.count_takeovers(), 0);
        crash_holder(&mut fleet, "s0");
    }
}

#[test]
fn automatic_start_prefers_a_kept_copy_to_a_program_that_has_just_failed_to_start() {
    for is_terminating in [false, true] {
        let mut fleet = Fleet::with_programs(1, None);
        let holder_id = fleet.get_holder("s0").instance_id;
        match is_terminating {
            true => fleet.report(holder_id, InstanceReport::MoveRequested),
            false => fleet.report_exit(holder_id),
        }
        assert_eq!(run_with_failing_starts(&mut fleet), [2]);
    }
}

#[test]
fn replica_is_released_when_its_program_fails_for_another_service() {
    let mut fleet = Fleet::with_programs(2, None);
    fleet.program_digest = Some(2);
    let update = ServiceUpdate { replicas: Some(1), ..Default::default() };
    fleet.apply(Command::UpdateService { name: "s0".to_owned(), update }).unwrap();
    fleet.run_for(2_000);
    assert_eq!(fleet.get_service("s0").unprotected_reason, None);

    let selection = Selection { services: vec!["s1".to_owned()], ..Selection::default() };
    let rollout = Command::StartRollout(RolloutRequest { selection, ..RolloutRequest::default() });
    let id = fleet.start_operation(rollout).operation_id.unwrap();
    assert!(!fleet.finish_operation(id, is_replaced).has_succeeded());
    fleet.program_digest = Some(1);
    fleet.run_for(5_000);
    assert!(!fleet.list_instances().iter().any(|(_, it)| is_replaced(it)));
    assert_eq!(fleet.get_service("s0").unprotected_reason, None);
}

#[test]
fn first_round_of_hosts_has_no_delay() {
    for intact_host in ["h1", "h2", "h3"] {
        let mut fleet = create_fleet();
        fleet.report_exit(fleet.get_holder("s0").instance_id);
        run_with_intact_host(&mut fleet, intact_host, 900);
        assert_eq!(fleet.get_holder("s0").host, intact_host);
    }
}

#[test]
fn restart_by_an_operator_does_not_deploy_a_failed_program() {
    let mut fleet = create_fleet();
    fleet.apply(Command::RestartService { name: "s0".to_owned() }).unwrap();
    run_withheld(&mut fleet, 5_000);
    assert_eq!(fleet.get_service("s0").holder, None);
}

#[test]
fn rollout_puts_the_program_of_a_withheld_restart_on_trial() {
    let mut fleet = Fleet::with_programs(1, Some("h0"));
    fleet.fail_replaced_program();
    crash_holder(&mut fleet, "s0");
    fleet.start_operation(build_rollout());
    fleet.run_until_idle();
    assert!(fleet.get_service("s0").is_on_trial);
    crash_holder(&mut fleet, "s0");

    assert!(fleet.run_operation(build_rollout(), |_| false).has_succeeded());
    fleet.run_for(LONG_WAIT_MS);
    assert!(!fleet.get_service("s0").is_on_trial);
    assert_eq!(fleet.list_holders(is_replaced).len(), 1);
}

#[test]
fn rollout_of_another_revision_does_not_start_the_failed_program() {
    let mut fleet = create_fleet();
    fleet.set_command(0..1, "fixed");
    crash_holder(&mut fleet, "s0");
    fleet.start_operation(build_rollout());
    for _ in 0..3_000 / TICK_MS {
        fleet.tick();
        for (host, instance) in fleet.list_instances() {
            assert!(!is_replaced(&instance));
            fleet.program_digest = Some(if instance.command == ["fixed"] { 3 } else { 2 });
            fleet.step_instance(&host, &instance);
        }
    }
    assert_eq!(fleet.count_holders("fixed"), 1);
}

#[test]
fn terminating_holder_waits_for_a_host_with_its_program() {
    let mut fleet = create_fleet();
    let (holder, takeover_count) = (fleet.get_holder("s0"), fleet.count_takeovers());
    let step = splice_map::RecoveryStep::MoveUnreachableHolder {
        service_id: fleet.get_service("s0").service_id,
        epoch: fleet.get_service("s0").epoch,
    };
    fleet.apply(step.into()).unwrap();
    fleet.run_until_idle();
    fleet.report(holder.instance_id, InstanceReport::MoveRequested);
    run_withheld(&mut fleet, 10_000);
    assert_eq!(fleet.get_holder("s0"), holder);
    assert_contains(fleet.get_status().moves[0].reason.clone(), "has failed a trial");

    let intact_host = if holder.host == "h3" { "h2" } else { "h3" };
    run_with_intact_host(&mut fleet, intact_host, 6_000);
    assert_eq!(fleet.get_holder("s0").host, intact_host);
    assert_eq!(fleet.count_takeovers(), takeover_count);
}

#[test]
fn replica_does_not_run_a_failed_program() {
    let mut fleet = create_fleet();
    let update = ServiceUpdate { replicas: Some(1), ..Default::default() };
    fleet.apply(Command::UpdateService { name: "s0".to_owned(), update }).unwrap();
    run_withheld(&mut fleet, 5_000);
    assert_contains(find_problem(&fleet, ProblemKind::ServiceUnprotected), "has failed a trial");
    fleet.program_digest = Some(1);
    fleet.run_for(LONG_WAIT_MS);
    assert_eq!(fleet.get_service("s0").unprotected_reason, None);
}

#[test]
fn withheld_start_goes_next_to_the_host_that_may_have_kept_the_program() {
    for is_terminating in [false, true] {
        let mut fleet = create_fleet();
        fleet.apply(Command::CordonHost { name: "h0".to_owned(), is_cordoned: false }).unwrap();
        let holder = fleet.get_holder("s0");
        match is_terminating {
            true => fleet.report(holder.instance_id, InstanceReport::MoveRequested),
            false => fleet.report_exit(holder.instance_id),
        }
        let mut hosts = Vec::new();
        while hosts.len() < 2 {
            fleet.tick();
            for (host, it) in fleet.list_instances() {
                if it.pid.is_none() && it.directive == Directive::Run {
                    assert_eq!(it.failed_program_digests, [2]);
                    hosts.push(host.clone());
                }
                fleet.step_instance(&host, &it);
            }
        }
        assert!(hosts.contains(&holder.host), "{hosts:?}");
    }
}
