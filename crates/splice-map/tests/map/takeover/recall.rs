//! Control's decision whether a move's source gets its service back.

use splice_api::*;
use splice_proto::{
    id::{Epoch, InstanceId, MapVersion},
    route::Grant,
};

use crate::fleet::*;

fn set_answer(fleet: &mut Fleet, gateway: &str, epoch: Option<Epoch>, upgrade_id: Option<u64>) {
    let service_id = fleet.get_service("s0").service_id;
    let load = GatewayHeartbeat {
        applied_version: MapVersion(u64::MAX),
        accepted_epochs: epoch.map(|epoch| (service_id, epoch)).into_iter().collect(),
        upgrade_id,
        ..Default::default()
    };
    fleet.gateway_loads.insert(gateway.to_owned(), load);
}

/// `g1` has been upgraded before the move, and neither gateway has accepted anything from the target.
fn create_retaining_source() -> (Fleet, InstanceId, Grant) {
    let mut fleet = Fleet::with_service();
    set_answer(&mut fleet, "g0", Some(Epoch(1)), None);
    set_answer(&mut fleet, "g1", Some(Epoch(1)), Some(1));
    fleet.tick();
    let (source_id, grant) = fleet.grant_move();
    assert!(fleet.get_instance_view(source_id).may_retain_state);
    fleet.report(source_id, InstanceReport::StateRetained { epoch: grant.target.epoch });
    (fleet, source_id, grant)
}

fn can_resume(fleet: &Fleet, source_id: InstanceId) -> bool {
    let view = fleet.get_instance_view(source_id);
    let holder = view.route.and_then(|route| route.holder);
    holder.is_some_and(|it| (it.instance_id, it.epoch) == (source_id, view.recalled_epoch))
}

#[test]
fn source_resumes_only_after_every_gateway_has_fenced_the_target() {
    let (mut fleet, source_id, grant) = create_retaining_source();
    fleet.gateway_loads.get_mut("g1").unwrap().applied_version = MapVersion(1);
    fleet.report_exit(grant.target.instance_id);
    fleet.tick_for(1_000);
    assert!(!can_resume(&fleet, source_id));
    set_answer(&mut fleet, "g1", Some(Epoch(1)), Some(1));
    fleet.tick();
    assert!(can_resume(&fleet, source_id));
    assert!(fleet.get_instance_view(source_id).recalled_epoch > grant.target.epoch);
    fleet.run_until_idle();
    assert_eq!(fleet.count_takeovers(), 0);
    assert_eq!(fleet.get_move(grant.move_id).outcome, Some(MoveOutcome::Completed));
}

#[test]
fn release_report_completes_the_move_only_before_the_target_is_fenced() {
    let build_report = |grant: Grant| InstanceReport::Released {
        epoch: grant.target.epoch,
        statistics: Default::default(),
    };
    let (mut fleet, source_id, grant) = create_retaining_source();
    fleet.report(source_id, build_report(grant));
    assert_eq!(fleet.get_holder("s0").instance_id, grant.target.instance_id);

    let (mut fleet, source_id, grant) = create_retaining_source();
    fleet.gateway_loads.get_mut("g1").unwrap().applied_version = MapVersion(1);
    fleet.report_exit(grant.target.instance_id);
    fleet.tick_for(1_000);
    fleet.report(source_id, build_report(grant));
    set_answer(&mut fleet, "g1", Some(Epoch(1)), Some(1));
    fleet.tick();
    fleet.report(source_id, build_report(grant));
    assert!(can_resume(&fleet, source_id));
    assert_eq!(fleet.count_takeovers(), 0);
}

#[test]
fn any_doubt_about_a_gateway_makes_a_recall_a_takeover() {
    type Fault = fn(&mut Fleet, Epoch);
    let faults: [(&str, Fault); 6] = [
        ("accepted input", |fleet, epoch| set_answer(fleet, "g0", Some(epoch), None)),
        ("no answer", |fleet, _| set_answer(fleet, "g0", None, None)),
        ("upgrade", |fleet, _| set_answer(fleet, "g1", Some(Epoch(0)), Some(2))),
        ("election after an upgrade", |fleet, _| fleet.replace_leader()),
        ("restart", |fleet, _| fleet.register_gateway("g0", 0)),
        ("silence", |fleet, _| {
            fleet.gateway_loads.get_mut("g0").unwrap().applied_version = MapVersion(1);
        }),
    ];
    for (name, inject_fault) in faults {
        let (mut fleet, source_id, grant) = create_retaining_source();
        inject_fault(&mut fleet, grant.target.epoch);
        fleet.report_exit(grant.target.instance_id);
        for _ in 0..100 {
            fleet.tick();
            assert!(!can_resume(&fleet, source_id), "{name}");
        }
        assert_eq!(fleet.count_takeovers(), 1, "{name}");
    }
}

#[test]
fn target_that_answers_gets_the_service_from_a_retaining_source() {
    let (mut fleet, _, grant) = create_retaining_source();
    let target_id = grant.target.instance_id;
    fleet.tick_for(20_000);
    let query = fleet.get_instance_view(target_id).activity_query.unwrap();
    fleet.report(target_id, InstanceReport::Inactive { query });
    assert_eq!((fleet.get_holder("s0").instance_id, fleet.count_takeovers()), (target_id, 0));
}
