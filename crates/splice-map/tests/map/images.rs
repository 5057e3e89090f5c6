//! A holder that moves as a process image keeps its build.

use splice_api::*;
use splice_map::{Command, SchedulerConfig};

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
    fleet.report(fleet.get_holder("s0").instance_id, InstanceReport::MovesAsImage);
    fleet
}

#[test]
fn only_a_forced_evacuation_deploys_a_replaced_program_to_an_adapter_without_an_image() {
    for (digest, force, is_moved) in [(1, false, true), (2, false, false), (2, true, true)] {
        let mut fleet = Fleet::with_programs(1, None);
        let Instance { instance_id, host, .. } = fleet.get_holder("s0");
        let adapter = AdapterProgram { allows_rollouts: true, hello: "{}".into() };
        fleet.report(instance_id, InstanceReport::RunsAdapter { adapter });
        fleet.program_digest = Some(digest);
        let request = EvacuateRequest { force, ..Default::default() };
        fleet.start_operation(Command::Evacuate { host, request });
        fleet.run_until_idle();
        assert_eq!(fleet.get_holder("s0").instance_id != instance_id, is_moved);
    }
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

/// Returns a fleet whose image is on `h0`, and needs `avx2` and 2 GiB.
fn create_fleet_with_hosts(hosts: &[(&str, u64)]) -> Fleet {
    let mut fleet = Fleet::with_hosts(hosts.len() + 1, SchedulerConfig::default());
    fleet.create_services(1, Some("h0"));
    for (index, &(features, free_gib)) in (1..).zip(hosts) {
        let load = AgentHeartbeat {
            cpu_features: Some(features.to_owned().into()),
            available_memory_bytes: Some(free_gib << 30),
            ..AgentHeartbeat::default()
        };
        fleet.host_loads.insert(format!("h{index}"), load);
    }
    let cpu_features = ["avx", "avx2"].into_iter().collect();
    let requirements =
        Some(HostRequirements { cpu_features, memory_bytes: 2 << 30, ..Default::default() });
    // A later heartbeat without a statement must not erase them.
    for requirements in [requirements, None] {
        send_heartbeat(&mut fleet, InstanceHeartbeat { requirements, ..Default::default() });
    }
    fleet.send_heartbeats();
    fleet
}

fn send_heartbeat(fleet: &mut Fleet, heartbeat: InstanceHeartbeat) {
    let holder_id = fleet.get_holder("s0").instance_id;
    fleet.scheduler.record_instance_heartbeat(holder_id, heartbeat, fleet.now_ms);
}

#[test]
fn only_a_host_with_the_cpu_features_and_the_memory_is_selected() {
    for fit_index in 0..6 {
        let mut hosts = [("avx", 9), ("avx avx2", 1)].repeat(3);
        hosts[fit_index] = ("avx avx2 avx512f", 3);
        let target = create_fleet_with_hosts(&hosts).run_move(build_move("s0")).target.unwrap();
        assert_eq!(target.host, format!("h{}", fit_index + 1));
    }
}

#[test]
fn new_holder_has_the_requirements_before_its_first_heartbeat() {
    let mut fleet = create_fleet_with_hosts(&[("avx", 9), ("avx avx2", 9)]);
    assert_eq!(fleet.run_move(build_move("s0")).target.unwrap().host, "h2");
    let record = fleet.run_move(MoveRequest { to: Some("h1".into()), ..build_move("s0") });
    assert_contains(record.reason, "host h1 lacks the CPU features avx2");
}

#[test]
fn image_prefers_an_equal_cpu_and_cannot_return_from_a_newer_one() {
    for equal_index in 0..4 {
        let mut hosts = [("avx avx2 avx512f", 9)].repeat(4);
        hosts[equal_index] = ("avx avx2", 9);
        let (mut fleet, equal_host) =
            (create_fleet_with_hosts(&hosts), format!("h{}", equal_index + 1));
        assert_eq!(fleet.run_move(build_move("s0")).target.unwrap().host, equal_host);
        let to = Some(format!("h{}", (equal_index + 1) % 4 + 1));
        let record = fleet.run_move(MoveRequest { to, ..build_move("s0") });
        assert_eq!(record.outcome, Some(MoveOutcome::Completed));
        fleet.report(fleet.get_holder("s0").instance_id, InstanceReport::MovesAsImage);
        let record = fleet.run_move(MoveRequest { to: Some(equal_host), ..build_move("s0") });
        assert_contains(record.reason, "lacks the CPU features avx512f");
    }
}

#[test]
fn host_with_excluded_registers_or_another_user_is_not_selected() {
    let hosts = [("avx avx2 avx512f", 9), ("avx avx2", 9), ("avx avx2 sha_ni", 9)];
    let mut fleet = create_fleet_with_hosts(&hosts);
    let excluded_cpu_features = ["apx", "avx512f"].into_iter().collect();
    let requirements = Some(HostRequirements { excluded_cpu_features, ..Default::default() });
    send_heartbeat(&mut fleet, InstanceHeartbeat { requirements, ..Default::default() });
    for (host, is_root_user) in [("h0", false), ("h1", false), ("h2", true), ("h3", false)] {
        fleet.host_loads.entry(host.into()).or_default().is_root_user = Some(is_root_user);
    }
    fleet.send_heartbeats();
    for (host, cause) in [("h1", "has the registers of avx512f,"), ("h2", "runs services as root")]
    {
        let record = fleet.run_move(MoveRequest { to: Some(host.into()), ..build_move("s0") });
        assert_contains(record.reason, &format!("host {host} {cause}"));
    }
    assert_eq!(fleet.run_move(build_move("s0")).target.unwrap().host, "h3");
}

#[test]
fn host_without_image_support_or_with_another_register_layout_is_not_selected() {
    for fit_index in 1..=3 {
        let mut fleet = create_fleet_with_hosts(&[("avx avx2", 9); 3]);
        let [fit, old, other] = [0, 1, 2].map(|step| format!("h{}", (fit_index + step) % 3 + 1));
        fleet.host_loads.entry(old).or_default().lacks_image_support = true;
        for (host, offsets) in [("h0", [0, 2688]), (&fit, [1088, 2688]), (&other, [832, 2432])] {
            fleet.host_loads.entry(host.into()).or_default().register_offsets = offsets;
        }
        fleet.send_heartbeats();
        let record = fleet.run_move(MoveRequest { to: Some(other), ..build_move("s0") });
        assert_contains(record.reason, "registers in another layout");
        assert_eq!(fleet.run_move(build_move("s0")).target.unwrap().host, fit);
    }
}

#[test]
fn move_to_an_unfit_host_is_refused_at_once_by_name() {
    let mut fleet = create_fleet_with_hosts(&[("avx", 9), ("avx avx2", 1)]);
    for (host, cause) in [
        ("h1", "host h1 lacks the CPU features avx2"),
        ("h2", "host h2 has 1024 MiB of free memory, and the image needs 2048 MiB"),
    ] {
        let move_id = fleet.request_move(MoveRequest { to: Some(host.into()), ..build_move("s0") });
        fleet.tick_for(200);
        assert_eq!(fleet.get_move(move_id).outcome, Some(MoveOutcome::Refused));
        assert_contains(fleet.get_move(move_id).reason, cause);
    }
}

#[test]
fn move_without_a_fit_host_names_the_missing_features() {
    let mut fleet = create_fleet_with_hosts(&[("avx", 9)]);
    let move_id = fleet.request_move(build_move("s0"));
    fleet.tick_for(2_000);
    assert_contains(fleet.get_move(move_id).waiting_for, "host h1 lacks the CPU features avx2");
}

#[test]
fn grant_times_out_only_after_the_copy_has_stopped() {
    let mut fleet = Fleet::with_service();
    fleet.grant_move();
    let timeout_ms = SchedulerConfig::default().grant_timeout_ms;
    let holder_id = fleet.get_holder("s0").instance_id;
    let is_cancelled = |fleet: &Fleet| {
        let route = fleet.get_instance_view(holder_id).route.unwrap();
        route.pending.is_none_or(|grant| grant.cancel_requested)
    };
    for _ in 0..3 {
        fleet.tick_for(timeout_ms / 2);
        send_heartbeat(&mut fleet, InstanceHeartbeat { is_copying: true, ..Default::default() });
    }
    assert!(!is_cancelled(&fleet));
    fleet.tick_for(timeout_ms + 100);
    assert!(is_cancelled(&fleet));
}
