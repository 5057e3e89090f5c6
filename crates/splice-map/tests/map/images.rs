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
