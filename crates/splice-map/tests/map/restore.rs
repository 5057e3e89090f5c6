//! Restoring a backup, into the same control cluster and into an empty one.

use splice_api::*;
use splice_map::{Command, FormatVersion, RecoveryStep, RouteMap};

use crate::fleet::*;

/// Restores by force while no gateway remembers a route, as after their restart, and no instance answers.
fn restore_into_empty_map(fleet: &mut Fleet, backup: Vec<u8>) {
    let last_version = fleet.map.version();
    start_restore_with(fleet, backup.clone(), |_| false);
    fleet.apply(Command::ForceRestore { backup }).unwrap();
    fleet.finish_restore();
    unwrap_snapshot(fleet.map.watch_agent("h0", Some(last_version)));
    unwrap_snapshot(fleet.map.watch_gateway("g0", Some(last_version)));
}

/// Replaces the map with an empty one, restores `backup`, and lets the agents answer.
fn start_restore(fleet: &mut Fleet, backup: Vec<u8>) {
    start_restore_with(fleet, backup, |_| true);
}

/// The instances that `can_answer` accepts answer too. The others are of release 0.2.0.
pub fn start_restore_with(
    fleet: &mut Fleet,
    backup: Vec<u8>,
    can_answer: fn(&AgentInstance) -> bool,
) {
    let instances = fleet.list_instances();
    let mut steps = Vec::new();
    for Host { name, .. } in fleet.get_status().hosts {
        let mut inventory = AgentInventory {
            revocations: unwrap_snapshot(fleet.map.watch_agent(&name, None)).revocations.unwrap(),
            ..AgentInventory::default()
        };
        for (_, instance) in instances.iter().filter(|(host, _)| *host == name).cloned() {
            let AgentInstance { instance_id, service_id, pid, program_digest, .. } = instance;
            let is_ending = instance.directive != Directive::Run;
            if can_answer(&instance) {
                let InstanceView { route, is_replicated, .. } =
                    fleet.get_instance_view(instance_id);
                let (service_name, host) = (instance.service_name, name.clone());
                let inventory =
                    InstanceInventory { service_name, host, route, is_ending, is_replicated };
                steps.push(RecoveryStep::RecordInstanceInventory {
                    service_id,
                    instance_id,
                    inventory,
                });
            }
            inventory.instances.push(InventoryInstance {
                instance_id,
                pid,
                command: instance.command,
                environment: instance.environment,
                working_directory: instance.working_directory,
                is_live: Some(!is_ending),
                service_id: Some(service_id),
                epoch: instance.addresses.iter().map(|it| it.epoch).min(),
                program_digest,
            });
        }
        if !fleet.silent_nodes.contains(&name) {
            steps.push(RecoveryStep::RecordAgentInventory { host: name, inventory });
        }
    }
    let last_version = fleet.map.version();
    fleet.map = RouteMap::default();
    fleet.replace_leader();
    let error = fleet.map.watch_agent("h0", Some(last_version)).unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    fleet.apply(Command::Restore { backup }).unwrap();
    steps.into_iter().for_each(|step| drop(fleet.apply(step.into()).unwrap()));
}

/// The formats of release 0.3.0, whose gateways send no summaries, and of this release.
pub const INVENTORY_VERSIONS: [FormatVersion; 2] = [FormatVersion::V3, FormatVersion::CURRENT];

/// Returns the inventory of `g0`, with only the fields that `version` has.
pub fn build_inventory(fleet: &Fleet, version: FormatVersion) -> GatewayInventory {
    let view = unwrap_snapshot(fleet.map.watch_gateway("g0", None));
    let inventory = GatewayInventory::from_view(fleet.map.version(), view);
    let step = RecoveryStep::RecordGatewayInventory { name: "g0".into(), inventory };
    let decoded = version.decode_value(&version.encode_value(&step));
    let Ok(RecoveryStep::RecordGatewayInventory { inventory, .. }) = decoded else {
        panic!("unexpected step {decoded:?}")
    };
    assert_eq!(inventory.summary.is_some(), version == FormatVersion::CURRENT);
    inventory
}

pub fn send_inventory(fleet: &mut Fleet, name: &str, inventory: GatewayInventory) {
    fleet
        .apply(RecoveryStep::RecordGatewayInventory { name: name.into(), inventory }.into())
        .unwrap();
}

#[test]
fn restore_adopts_the_latest_view_once_every_gateway_has_answered_or_is_removed() {
    for version in INVENTORY_VERSIONS {
        let mut fleet = Fleet::with_service();
        let backup = fleet.map.encode_snapshot();
        fleet.run_move(build_move("s0"));
        let stale_inventory = build_inventory(&fleet, version);
        fleet.apply(Command::RestartService { name: "s0".to_owned() }).unwrap();
        let working_directory = Some("/srv/new".to_owned());
        let spec = ServiceSpec { working_directory, ..build_spec("new", "tcp://0.0.0.0:9") };
        fleet.apply(Command::CreateService(spec)).unwrap();
        fleet.register_gateway("g2", 2);
        fleet.run_move(build_readdress("s0"));
        let (before, inventory) = (fleet.map.list_services(), build_inventory(&fleet, version));

        start_restore(&mut fleet, backup);
        send_inventory(&mut fleet, "g0", inventory);
        send_inventory(&mut fleet, "g1", stale_inventory);
        fleet.replace_leader();
        fleet.tick_for(400_000);
        assert_contains(
            fleet.get_status().unavailable_services.remove(0).waiting_for,
            "gateway g2",
        );
        fleet.apply(Command::RemoveGateway { name: "g2".to_owned() }).unwrap();
        fleet.tick();
        for service in before {
            let holder = service.holder.unwrap();
            fleet.report(holder.instance_id, InstanceReport::Active { epoch: service.epoch });
            let adopted = fleet.get_service(&service.name);
            assert_eq!((adopted.holder, adopted.command), (Some(holder), service.command));
            assert_eq!(adopted.generation, service.generation);
            assert_eq!(adopted.working_directory, service.working_directory);
        }
    }
}

#[test]
fn restore_adopts_no_holder_that_a_gateway_knows_as_fenced_or_deleted() {
    for version in INVENTORY_VERSIONS {
        for command in [Command::RestartService { name: "s0".to_owned() }, build_deletion("s0")] {
            let mut fleet = Fleet::with_service();
            let backup = fleet.map.encode_snapshot();
            fleet.register_gateway("g0", 0);
            let (before, stale_inventory) =
                (fleet.get_service("s0"), build_inventory(&fleet, version));
            fleet.apply(command).unwrap();
            let inventory = build_inventory(&fleet, version);
            start_restore(&mut fleet, backup);
            send_inventory(&mut fleet, "g0", stale_inventory);
            send_inventory(&mut fleet, "g1", inventory);
            fleet.tick();
            let holder_id = before.holder.unwrap().instance_id;
            fleet.report(holder_id, InstanceReport::Active { epoch: before.epoch });
            assert_eq!(fleet.get_instance_view(holder_id).directive, Directive::Stop);
            fleet.run_until_idle();
            assert!(fleet.get_service("s0").generation.0 > before.generation.0 + 1);
        }
    }
}

#[test]
fn restore_continues_a_move_that_was_granted_after_the_backup() {
    for version in INVENTORY_VERSIONS {
        let mut fleet = Fleet::with_service();
        let backup = fleet.map.encode_snapshot();
        let (_, grant) = fleet.grant_move();
        let inventory = build_inventory(&fleet, version);
        start_restore(&mut fleet, backup);
        send_inventory(&mut fleet, "g0", inventory);
        send_inventory(&mut fleet, "g1", GatewayInventory::default());
        fleet.tick();
        fleet.run_until_idle();
        assert_eq!(fleet.get_holder("s0").instance_id, grant.target.instance_id);
    }
}

#[test]
fn restore_keeps_running_routes_and_recreates_deleted_services() {
    let mut fleet = Fleet::with_hosts(3, Default::default());
    fleet.create_services(2, None);
    let backup = fleet.map.encode_snapshot();
    fleet.run_move(build_move("s0"));
    fleet.run_move(build_move("s1"));
    let (moved, deleted) = (fleet.get_service("s0"), fleet.get_service("s1"));
    fleet.apply(build_deletion("s1")).unwrap();
    fleet.step();
    fleet.apply(Command::Restore { backup }).unwrap();
    fleet.run_for(200);

    let (kept, recreated) = (fleet.get_service("s0"), fleet.get_service("s1"));
    assert_eq!((kept.holder, kept.epoch), (moved.holder, moved.epoch));
    assert!(recreated.holder.is_some());
    assert!(recreated.generation > deleted.generation && recreated.epoch > deleted.epoch);
}

#[test]
fn holder_that_is_still_active_survives_the_loss_of_all_control_nodes() {
    let mut fleet = Fleet::with_service();
    let (before, backup) = (fleet.get_service("s0"), fleet.map.encode_snapshot());
    let (holder, grant) = fleet.grant_move();
    fleet.report(holder, build_abort(&grant, false));
    restore_into_empty_map(&mut fleet, backup);
    assert_eq!(fleet.map.get_service("s0").unwrap_err().code, ErrorCode::Unavailable);
    fleet.report(holder, InstanceReport::Active { epoch: before.epoch });
    assert_eq!(fleet.get_service("s0").holder, before.holder);
    let status = fleet.run_move(build_move("s0"));
    assert!(status.epoch > Some(grant.target.epoch) && status.move_id > grant.move_id);
}

#[test]
fn outdated_backup_needs_the_gateways_to_fence_and_reuses_no_number() {
    let mut fleet = Fleet::with_service();
    fleet.now_ms = 1_800_000_000_000;
    let (old_holder, backup) = (fleet.get_holder("s0").instance_id, fleet.map.encode_snapshot());
    for _ in 0..2 {
        fleet.apply(Command::RestartService { name: "s0".to_owned() }).unwrap();
        fleet.run_move(build_move("s0"));
        let before = fleet.get_service("s0");
        restore_into_empty_map(&mut fleet, backup.clone());
        fleet.report_exit(old_holder);
        fleet.silence_nodes(&["g1"]);
        fleet.run_for(10_000);
        assert_eq!(fleet.list_instances(), []);

        fleet.silence_nodes(&[]);
        fleet.run_until_idle();
        let after = fleet.get_service("s0");
        assert!(after.version > before.version);
        assert!(after.generation > before.generation && after.epoch > before.epoch);
    }
}

#[test]
fn move_that_finished_without_control_survives_a_restore() {
    let mut fleet = Fleet::with_service();
    let (source, grant) = fleet.grant_move();
    let backup = fleet.map.encode_snapshot();
    restore_into_empty_map(&mut fleet, backup);
    fleet.report_exit(source);
    fleet.tick_for(5_000);
    assert!(fleet.get_instance_view(grant.target.instance_id).activity_query.is_some());
    fleet.report(grant.target.instance_id, InstanceReport::Active { epoch: grant.target.epoch });
    fleet.run_for(60_000);
    assert_eq!(fleet.get_holder("s0").instance_id, grant.target.instance_id);
    assert_eq!(fleet.get_status().moves, []);
}

#[test]
fn restore_skips_no_gateway_that_has_not_answered() {
    let mut fleet = Fleet::with_service();
    let backup = fleet.map.encode_snapshot();
    start_restore(&mut fleet, backup);
    let inventory = GatewayInventory::default();
    fleet
        .apply(RecoveryStep::RecordGatewayInventory { name: "g0".into(), inventory }.into())
        .unwrap();
    for silent_nodes in [&["g1"][..], &[]] {
        fleet.silence_nodes(silent_nodes);
        fleet.tick_for(20_000);
        let waiting_for = fleet.map.list_services().remove(0).waiting_for;
        assert_eq!(waiting_for.unwrap(), "gateway g1 to list its routes or be removed");
    }
    fleet.apply(Command::RemoveGateway { name: "g1".into() }).unwrap();
    fleet.tick_for(200);
    assert_eq!(fleet.list_instances().len(), 1);
}
