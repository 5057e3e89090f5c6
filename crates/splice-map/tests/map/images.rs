//! A holder that moves as a process image keeps its build.

use splice_api::*;
use splice_map::Command;

use crate::{fleet::*, revisions::build_reshuffle};

fn create_fleet() -> Fleet {
    let mut fleet = Fleet::with_programs(1, None);
    fleet.report(fleet.get_holder("s0").instance_id, InstanceReport::MovesAsImage);
    fleet.set_command(0..1, "next");
    fleet
}

fn build_rollout(force: bool, dry_run: bool) -> Command {
    Command::StartRollout(RolloutRequest { force, dry_run, ..RolloutRequest::default() })
}

#[test]
fn move_keeps_the_build_whatever_the_definition_and_the_files_say() {
    let mut fleet = create_fleet();
    let (source, generation) = (fleet.get_holder("s0"), fleet.get_service("s0").generation);
    fleet.program_digest = Some(2);
    assert_eq!(fleet.run_operation(build_reshuffle(), |_| false).completed_count, 1);
    let holders = fleet.list_holders(|it| it.instance_id != source.instance_id);
    assert_eq!((&holders[0].command[0][..], holders[0].program_digest), ("server", Some(1)));
    assert_eq!(fleet.get_service("s0").generation, generation);
}

#[test]
fn rollout_is_refused_unless_it_is_forced_as_a_takeover() {
    let mut fleet = create_fleet();
    for dry_run in [true, false] {
        let plan = fleet.start_operation(build_rollout(false, dry_run));
        assert_contains(plan.moves[0].refusal.clone(), "swap the listen URLs");
    }
    fleet.run_until_idle();
    let generation = fleet.get_service("s0").generation;
    fleet.run_operation(build_rollout(true, false), |_| false);
    assert_eq!(fleet.count_holders("next"), 1);
    assert!(fleet.get_service("s0").generation > generation);
}

fn create_adapter_fleet(allows_rollouts: bool) -> Fleet {
    let mut fleet = Fleet::with_programs(1, None);
    let adapter = AdapterProgram { allows_rollouts, hello: "{}".into() };
    fleet.report(fleet.get_holder("s0").instance_id, InstanceReport::RunsAdapter { adapter });
    fleet
}

/// Waits for the target of the queued move, and returns it with whether it restores an image.
fn wait_for_target(fleet: &mut Fleet) -> (Instance, bool) {
    while fleet.get_service("s0").target.is_none() {
        fleet.tick();
    }
    let target = fleet.get_service("s0").target.unwrap();
    let launch = fleet.map.get_launch(&target.host, target.instance_id).unwrap();
    (target, launch.adapter.is_some())
}

#[test]
fn adapter_restores_an_image_unless_the_move_deploys_a_revision() {
    for allows_rollouts in [false, true] {
        let restores_image = |build_command: fn(String) -> Command| {
            let mut fleet = create_adapter_fleet(allows_rollouts);
            fleet.set_command(0..1, "next");
            fleet.start_operation(build_command(fleet.get_holder("s0").host));
            wait_for_target(&mut fleet).1
        };
        assert!(restores_image(|host| Command::Evacuate { host, request: Default::default() }));
        assert!(!restores_image(|_| build_rollout(false, false)));
        assert_eq!(restores_image(|_| build_reshuffle()), !allows_rollouts);
    }
}

#[test]
fn refused_image_falls_back_only_in_a_forced_move_of_a_program_that_allows_rollouts() {
    for (allows_rollouts, force) in [(true, true), (true, false), (false, true)] {
        let mut fleet = create_adapter_fleet(allows_rollouts);
        let Instance { instance_id: source_id, host, .. } = fleet.get_holder("s0");
        let request = EvacuateRequest { force, ..Default::default() };
        fleet.start_operation(Command::Evacuate { host, request });
        let (target, _) = wait_for_target(&mut fleet);
        fleet.report(target.instance_id, InstanceReport::Ready { pid: 1 });
        let grant = fleet.get_instance_view(source_id).route.unwrap().pending.unwrap();
        let mut abort = build_abort(&grant, false);
        if let InstanceReport::Aborted { details, .. } = &mut abort {
            details.permits_takeover = true;
        }
        fleet.report(source_id, abort);
        if force {
            assert!(!wait_for_target(&mut fleet).1);
        }
        fleet.run_until_idle();
        let record = fleet.get_move(grant.move_id);
        assert_eq!(record.outcome == Some(MoveOutcome::Completed), force);
        assert_eq!(record.is_state_lost, !allows_rollouts);
    }
}
