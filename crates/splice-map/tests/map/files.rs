//! Which copy of a server's files the next generation gets, after faults around a move's release.

use splice_api::{AgentReport, DirectoryOrigin, DirectoryStatus, InstanceReport};
use splice_map::{Command, LossKind};
use splice_proto::{id::InstanceId, route::Grant};

use crate::fleet::{Fleet, build_move, build_release};

/// Returns the source, the grant and the target's host of a move of a server with files on `h0`.
fn grant_move_with_files() -> (Fleet, InstanceId, Grant, String) {
    let mut fleet = create_server_with_files();
    let (source_id, grant) = fleet.grant_move();
    let host = fleet.get_service("s0").target.unwrap().host;
    (fleet, source_id, grant, host)
}

fn create_server_with_files() -> Fleet {
    let mut fleet = Fleet::with_service();
    fleet.run_until_idle();
    let holder_id = fleet.get_holder("s0").instance_id;
    fleet.report(holder_id, InstanceReport::MovesAsImage);
    report_files(&mut fleet, "h0", holder_id, true);
    fleet
}

fn report_files(fleet: &mut Fleet, host: &str, instance_id: InstanceId, is_activated: bool) {
    fleet.report_as_agent(host, AgentReport::Files { instance_id, has_files: true, is_activated });
}

/// Returns the host of the first instance, and the instance whose directory it inherits.
fn find_inheritance(fleet: &mut Fleet) -> (String, Option<InstanceId>) {
    fleet.tick_for(1_000);
    let mut instances = fleet.list_instances().into_iter();
    let (host, first) = instances.find(|(_, it)| it.pid.is_none()).expect("a launch");
    let DirectoryOrigin::Inherited { holder_id } = first.files.unwrap().origin else {
        panic!("the instance on {host} starts empty")
    };
    (host, holder_id)
}

#[test]
fn target_has_the_current_copy_once_released_or_activated() {
    for (is_released, is_activated) in [(false, false), (false, true), (true, false)] {
        let (mut fleet, source_id, grant, host) = grant_move_with_files();
        let target_id = grant.target.instance_id;
        if is_released {
            fleet.report(source_id, build_release(&grant, 0));
        }
        fleet.report_exit(source_id);
        report_files(&mut fleet, &host, target_id, is_activated);
        fleet.report_exit(target_id);
        let expected = match is_released || is_activated {
            true => (host, Some(target_id)),
            false => ("h0".to_owned(), Some(source_id)),
        };
        assert_eq!(find_inheritance(&mut fleet), expected, "{is_released} {is_activated}");
    }
}

#[test]
fn source_keeps_its_copy_until_the_target_has_activated() {
    let (mut fleet, source_id, grant, _) = grant_move_with_files();
    let get_status = |fleet: &Fleet| {
        let mut instances = fleet.list_instances().into_iter();
        instances.find(|(_, it)| it.instance_id == source_id).unwrap().1.files.unwrap().status
    };
    fleet.report(source_id, build_release(&grant, 0));
    assert_eq!(get_status(&fleet), DirectoryStatus::Current);
    fleet.report(grant.target.instance_id, InstanceReport::Active { epoch: grant.target.epoch });
    assert_eq!(get_status(&fleet), DirectoryStatus::Moved);
}

#[test]
fn lost_target_that_may_have_served_is_awaited_and_then_recorded() {
    let (mut fleet, source_id, grant, host) = grant_move_with_files();
    fleet.report(source_id, build_release(&grant, 0));
    fleet.silence_nodes(&[&host]);
    fleet.run_for(40_000);
    assert_eq!(fleet.get_service("s0").holder, None);
    fleet.run_for(10_000);
    assert_eq!(fleet.get_holder("s0").host, "h0");
    let loss = fleet.map.list_losses().pop().unwrap();
    assert_eq!(loss.kind, LossKind::FilesLost);
    assert!(loss.description.ends_with(&format!("host {host}")), "{}", loss.description);
}

#[test]
fn evacuation_includes_a_server_that_is_about_to_restart_on_the_host() {
    let mut fleet = create_server_with_files();
    fleet.report_exit(fleet.get_holder("s0").instance_id);
    fleet.start_operation(Command::Evacuate { host: "h0".into(), request: Default::default() });
    assert_eq!(find_inheritance(&mut fleet).0, "h0");
    fleet.run_until_idle();
    assert_ne!(fleet.get_holder("s0").host, "h0");
}

#[test]
fn first_move_that_leaves_files_behind_is_audited() {
    let mut fleet = Fleet::with_service();
    fleet.run_until_idle();
    for _ in 0..2 {
        let holder = fleet.get_holder("s0");
        report_files(&mut fleet, &holder.host, holder.instance_id, true);
        let epoch = fleet.run_move(build_move("s0")).epoch.unwrap();
        fleet.report(fleet.get_holder("s0").instance_id, InstanceReport::Active { epoch });
    }
    let audit = fleet.map.list_audit(&Default::default());
    assert_eq!(audit.iter().filter(|it| it.action.contains("has left files on host")).count(), 1);
}
