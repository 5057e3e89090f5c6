//! Which copy of a server's files the next generation gets, after faults around a move's release.

use splice_api::*;
use splice_map::{Command, LossKind};
use splice_proto::{
    id::{InstanceId, MoveId},
    route::Grant,
};

use crate::fleet::{Fleet, build_abort, build_move, build_release};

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
fn restart_beside_a_long_silent_agent_waits_for_the_files() {
    for is_rollout in [false, true] {
        let mut fleet = create_server_with_files();
        let holder = fleet.get_holder("s0");
        fleet.silence_nodes(&["h0"]);
        let run_beside_holder = |fleet: &mut Fleet, duration_s| {
            for _ in 0..duration_s {
                let (instance_id, now_ms) = (holder.instance_id, fleet.now_ms);
                fleet.scheduler.record_instance_heartbeat(instance_id, Default::default(), now_ms);
                fleet.run_for(1_000);
            }
        };
        run_beside_holder(&mut fleet, 60);
        if is_rollout {
            fleet.set_command(0..1, "next");
            let request = RolloutRequest { force: true, ..RolloutRequest::default() };
            fleet.start_operation(Command::StartRollout(request));
        } else {
            fleet.apply(Command::RestartService { name: "s0".to_owned() }).unwrap();
        }
        run_beside_holder(&mut fleet, 30);
        assert_eq!(fleet.get_service("s0").holder, is_rollout.then(|| holder.clone()));
        fleet.silence_nodes(&[]);
        fleet.run_for(5_000);
        let Service { holder, generation, .. } = fleet.get_service("s0");
        assert_eq!((holder.unwrap().host, generation.0), ("h0".to_owned(), 2));
    }
}

#[test]
fn only_an_operator_can_force_declared_state_away_from_the_files() {
    for (action, expected_host) in
        [("evacuation", "h0"), ("shutdown", "h0"), ("sigterm", "h0"), ("forced evacuation", "")]
    {
        let mut fleet = create_server_with_files();
        let instance_id = fleet.get_holder("s0").instance_id;
        let adapter = AdapterProgram { allows_rollouts: true, hello: "{}".into() };
        fleet.report(instance_id, InstanceReport::RunsAdapter { adapter });
        let remaining_ms = 80_000;
        match action {
            "shutdown" => fleet
                .report_as_agent("h0", AgentReport::ShutdownStarted { instance_id, remaining_ms }),
            "sigterm" => {
                fleet.report(instance_id, InstanceReport::TerminationStarted { remaining_ms })
            }
            _ => {
                let request =
                    EvacuateRequest { force: expected_host.is_empty(), ..Default::default() };
                fleet.start_operation(Command::Evacuate { host: "h0".to_owned(), request });
            }
        }
        for _ in 0..100 {
            fleet.tick();
            let Some(target) = fleet.get_service("s0").target else { continue };
            let launch = fleet.map.get_launch(&target.host, target.instance_id).unwrap();
            fleet.report(target.instance_id, InstanceReport::Ready { pid: 1 });
            let grant = fleet.get_instance_view(instance_id).route.unwrap().pending.unwrap();
            let mut report = match launch.adapter {
                Some(_) => build_abort(&grant, false),
                None => build_release(&grant, 0),
            };
            if let InstanceReport::Aborted { details, reason, .. } = &mut report {
                (details.permits_takeover, details.is_target_refusal) = (true, true);
                *reason = MISSING_IMAGE_SUPPORT.to_owned();
            }
            fleet.report(instance_id, report);
        }
        let holder = fleet.get_holder("s0");
        assert_eq!(holder.host == "h0", expected_host == "h0", "{action}");
        let has_moved = ["sigterm", "forced evacuation"].contains(&action);
        assert_eq!(holder.instance_id != instance_id, has_moved, "{action}");
        let is_lost = fleet.get_move(MoveId(1)).describe_loss().is_some();
        assert_eq!(is_lost, holder.host != "h0", "{action}");
    }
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
