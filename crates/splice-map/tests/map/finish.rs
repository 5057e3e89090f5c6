//! A finished service is deleted instead of restarted.

use splice_api::{AgentReport, InstanceReport};
use splice_map::Command;
use splice_proto::id::Generation;

use crate::fleet::*;

fn assert_removed(fleet: &mut Fleet) {
    fleet.run_for(20_000);
    assert!(fleet.map.list_services().is_empty() && fleet.list_instances().is_empty());
    assert_eq!(fleet.count_takeovers(), 0);
}

#[test]
fn finished_service_keeps_its_route_until_the_holder_exits() {
    let mut fleet = Fleet::with_service();
    let holder = fleet.get_holder("s0");
    fleet.report(holder.instance_id, InstanceReport::Finished);
    fleet.replace_leader();
    fleet.run_for(5_000);
    assert!(fleet.get_instance_view(holder.instance_id).is_finished);
    assert_eq!(fleet.get_holder("s0"), holder);
    fleet.report_exit(holder.instance_id);
    assert_removed(&mut fleet);
}

#[test]
fn agent_reports_the_finish_of_a_source_that_crashed_in_a_move() {
    let mut fleet = Fleet::with_service();
    let (host, (instance_id, _)) = (fleet.get_holder("s0").host, fleet.grant_move());
    fleet.report_as_agent(&host, AgentReport::Finished { instance_id });
    fleet.report_exit(instance_id);
    assert_removed(&mut fleet);
}

#[test]
fn target_may_finish_before_its_move_is_committed() {
    let mut fleet = Fleet::with_service();
    let (source, grant) = fleet.grant_move();
    fleet.report(grant.target.instance_id, InstanceReport::Finished);
    fleet.report_exit(grant.target.instance_id);
    fleet.report(source, build_release(&grant, 0));
    assert_removed(&mut fleet);
}

#[test]
fn finish_that_follows_the_fence_prevents_the_restart() {
    let mut fleet = Fleet::with_service();
    let holder = fleet.get_holder("s0");
    fleet.apply(Command::RestartService { name: "s0".to_owned() }).unwrap();
    fleet.report(holder.instance_id, InstanceReport::Finished);
    assert!(fleet.map.list_services().is_empty());
}

fn report_finish_as_gateway(fleet: &mut Fleet, generation: Generation) {
    let service_id = fleet.get_service("s0").service_id;
    fleet.report_reachability("g0", &[], &[]);
    fleet.gateway_loads.get_mut("g0").unwrap().finished_generations.insert(service_id, generation);
}

#[test]
fn gateway_reports_the_finish_before_or_after_the_exit() {
    for has_exited in [false, true] {
        let mut fleet = Fleet::with_service();
        let holder = fleet.get_holder("s0");
        report_finish_as_gateway(&mut fleet, Generation(1));
        if !has_exited {
            fleet.tick();
        }
        fleet.report_exit(holder.instance_id);
        fleet.run_for(20_000);
        assert!(fleet.map.list_services().is_empty() && fleet.list_instances().is_empty());
    }
}

#[test]
fn gateway_cannot_finish_a_later_generation() {
    let mut fleet = Fleet::with_service();
    fleet.report_exit(fleet.get_holder("s0").instance_id);
    fleet.run_for(2_000);
    report_finish_as_gateway(&mut fleet, Generation(1));
    fleet.run_for(2_000);
    assert!(!fleet.get_instance_view(fleet.get_holder("s0").instance_id).is_finished);
}
