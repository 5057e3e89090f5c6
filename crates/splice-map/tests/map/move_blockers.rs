//! Holders that refuse a move while they run.

use splice_api::*;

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
