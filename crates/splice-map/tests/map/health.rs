//! Hung holders.

use splice_api::*;
use splice_map::Command;

use crate::{fleet::*, revisions::is_bad_build, rollouts::build_rollout};

#[test]
fn hung_holder_is_reported_and_keeps_its_service() {
    let mut fleet = Fleet::with_service();
    let holder = fleet.get_holder("s0");
    for (unresponsive_ms, is_hung) in
        [(Some(9_000), false), (Some(10_000), true), (None, true), (Some(0), false)]
    {
        let heartbeat = InstanceHeartbeat { unresponsive_ms, ..InstanceHeartbeat::default() };
        fleet.scheduler.record_instance_heartbeat(holder.instance_id, heartbeat, fleet.now_ms);
        fleet.run_for(100_000);
        assert_eq!(fleet.get_status().unavailable_service_count, u32::from(is_hung));
        assert_eq!(fleet.list_problem_subjects(ProblemKind::ServiceUnavailable) == ["s0"], is_hung);
        assert_eq!(fleet.apply(Command::RequestMove(build_readdress("s0"))).is_err(), is_hung);
        assert_eq!(fleet.get_holder("s0").instance_id, holder.instance_id);
    }
}

#[test]
fn canary_that_hangs_just_before_its_time_halts_the_rollout() {
    let mut fleet = Fleet::with_programs(10, None);
    fleet.set_command(0..10, "bad");
    let id = fleet.start_operation(build_rollout()).operation_id.unwrap();
    fleet.run_for(9_900);
    let canary = fleet.list_holders(is_bad_build).remove(0);
    fleet.paused_instances.insert(canary.instance_id);
    let operation = fleet.finish_operation(id, |_| false);
    assert!(operation.failures[0].reason.contains("hung holder"), "{operation:?}");
    assert_eq!((fleet.count_takeovers(), fleet.count_holders("bad")), (0, 1));

    fleet.apply(Command::RestartService { name: canary.service_name }).unwrap();
    fleet.run_until_idle();
    assert_eq!(fleet.count_holders("server"), 10);
}
