//! Restores of a backup that the cluster has outdated in one respect.

use splice_api::*;
use splice_map::{Command, KeyUse, RecoveryStep};

use crate::{
    fleet::*,
    lost_cluster::*,
    rollouts::{build_rollout, build_undo},
};

pub fn restore_at_once(fleet: &mut Fleet, backup: &[u8]) {
    let lost = LostCluster::start_restore(fleet, backup);
    lost.run_for(fleet, 500, &[]);
    lost.assert_adopted(fleet);
}

fn create_service(fleet: &mut Fleet, spec: ServiceSpec) {
    fleet.apply(Command::CreateService(spec)).unwrap();
    fleet.run_for(1_000);
}

pub fn get_peer(fleet: &Fleet, name: &str) -> GatewayPeer {
    let group = unwrap_snapshot(fleet.map.watch_gateway(name, None)).group.unwrap();
    group.peers.into_iter().find(|peer| peer.name == name).unwrap()
}

#[test]
fn finished_drain_closes_no_client_of_an_old_gateway() {
    let mut fleet = Fleet::with_service();
    let [backup, _] = [Some(1), None].map(|close_over_ms| {
        let (name, is_draining) = ("g0".to_owned(), close_over_ms.is_some());
        fleet.apply(Command::DrainGateway { name, is_draining, close_over_ms }).unwrap();
        fleet.map.encode_snapshot()
    });
    let mut lost = LostCluster::start_restore(&mut fleet, &backup);
    lost.downgrade_nodes();
    lost.run_for(&mut fleet, 500, &[]);
    assert_eq!(get_peer(&fleet, "g0").close_over_ms, None);
}

#[test]
fn gateway_keeps_the_incarnation_of_its_connections_across_restores() {
    let mut fleet = Fleet::with_service();
    let backup = fleet.map.encode_snapshot();
    fleet.register_gateway("g0", 0);
    let incarnation = get_peer(&fleet, "g0").incarnation;
    for _ in 0..2 {
        restore_at_once(&mut fleet, &backup);
        fleet.register_gateway("g0", 0);
        assert!(get_peer(&fleet, "g0").lost_incarnations.contains(&incarnation));
    }
}

#[test]
fn deleted_service_takes_no_clients_of_a_newer_url() {
    for is_service_newer in [true, false] {
        let mut fleet = Fleet::with_service();
        create_service(&mut fleet, build_spec("retired", "ws://0.0.0.0:80/game/eu"));
        let backup = fleet.map.encode_snapshot();
        fleet.apply(build_deletion("retired")).unwrap();
        let spec = build_spec(if is_service_newer { "new" } else { "s0" }, "ws://0.0.0.0:80/game");
        fleet.apply(Command::ApplyServices(vec![spec])).unwrap();
        fleet.run_for(1_000);
        restore_at_once(&mut fleet, &backup);
        assert_eq!(fleet.map.get_service("retired").unwrap_err().code, ErrorCode::NotFound);
    }
}

#[test]
fn silent_holder_in_a_shared_pool_blocks_the_restore_until_it_answers() {
    let mut fleet = Fleet::with_hosts(1, Default::default());
    fleet.create_services(1, None);
    fleet.register_host("h1", "10.0.0.0/16:7000").unwrap();
    let backup = fleet.map.encode_snapshot();
    fleet.run_move(build_move("s0"));
    let later_backup = fleet.map.encode_snapshot();
    let lost = LostCluster::start_restore(&mut fleet, &backup);
    fleet.silence_nodes(&["h1"]);
    lost.run_for(&mut fleet, 30_000, &["h1"]);
    assert_eq!(fleet.list_problem_subjects(ProblemKind::RestoreBlocked).len(), 1);
    let error = fleet.apply(Command::ForceRestore { backup: later_backup }).unwrap_err();
    assert_contains(Some(error.message), "another backup");
    fleet.silence_nodes(&[]);
    lost.run_for(&mut fleet, 500, &[]);
    lost.assert_adopted(&fleet);
}

#[test]
fn holder_of_an_unknown_revision_is_not_stopped_at_once() {
    let mut fleet = Fleet::with_programs(1, None);
    let backup = fleet.map.encode_snapshot();
    fleet.set_command(0..1, "new");
    fleet.run_operation(build_rollout(), |_| false);
    fleet.silence_nodes(&[&fleet.get_holder("s0").host]);
    LostCluster::start_restore(&mut fleet, &backup).run_for(&mut fleet, 16_000, &[]);
    let [service] = &fleet.map.list_services()[..] else { panic!("expected one service") };
    let query = ShutdownQuery {
        instance_id: fleet.get_holder("s0").instance_id,
        service_id: service.service_id,
        generation: service.generation,
    };
    assert_eq!(fleet.map.get_shutdown_status(&[query]).states, [ShutdownState::Holding]);
}

#[test]
fn unknown_revision_is_never_replaced_by_that_of_the_backup() {
    let mut fleet = Fleet::with_programs(1, None);
    let backup = fleet.map.encode_snapshot();
    fleet.set_command(0..1, "new");
    fleet.run_operation(build_rollout(), |_| false);
    fleet.silence_nodes(&[&fleet.get_holder("s0").host]);
    let lost = LostCluster::start_restore(&mut fleet, &backup);
    lost.run_for(&mut fleet, 16_000, &[]);
    let error = fleet.apply(Command::RequestMove(build_move("s0"))).unwrap_err();
    assert_contains(Some(error.message), "lacks its revision");
    fleet.silence_nodes(&[]);
    lost.run_for(&mut fleet, 500, &[]);
    lost.assert_adopted(&fleet);
}

#[test]
fn undone_revision_does_not_become_pending_again() {
    let mut fleet = Fleet::with_programs(1, None);
    fleet.set_command(0..1, "faulty");
    fleet.run_operation(build_rollout(), |_| false);
    let backup = fleet.map.encode_snapshot();
    fleet.run_operation(build_undo(), |_| false);
    restore_at_once(&mut fleet, &backup);
}

#[test]
fn open_trial_still_returns_to_the_previous_revision() {
    let mut fleet = Fleet::with_programs(1, None);
    let backup = fleet.map.encode_snapshot();
    fleet.set_command(0..1, "faulty");
    fleet.run_move(build_move("s0"));
    restore_at_once(&mut fleet, &backup);
    fleet.report_exit(fleet.get_holder("s0").instance_id);
    fleet.run_until_idle();
    assert_eq!(fleet.list_holders(|_| true)[0].command, ["server"]);
}

#[test]
fn policy_continues_if_it_is_newer_or_names_a_deleted_service() {
    for is_policy_newer in [true, false] {
        let mut fleet = Fleet::with_programs(2, None);
        let older_backup = fleet.map.encode_snapshot();
        let selection =
            Selection { services: vec!["s0".into(), "s1".into()], ..Default::default() };
        let policy =
            Some(ReshufflePolicy { interval_ms: 600_000, selection, ..Default::default() });
        let update = PolicyUpdate { policy: policy.clone(), expected_version: None };
        fleet.apply(Command::SetPolicy(update)).unwrap();
        fleet.apply(build_deletion("s1")).unwrap();
        let backup = if is_policy_newer { older_backup } else { fleet.map.encode_snapshot() };
        restore_at_once(&mut fleet, &backup);
        assert_eq!(fleet.map.get_policy().policy, policy);
    }
}

#[test]
fn version_rises_with_each_restore_of_any_backup_and_clock() {
    for clock_step_ms in [0, 3_600_000] {
        let mut fleet = Fleet::with_service();
        fleet.now_ms = 1_800_000_000_000;
        let first = fleet.map.encode_snapshot();
        restore_at_once(&mut fleet, &first);
        let second = fleet.map.encode_snapshot();
        for backup in [&second, &second, &first] {
            (0..3).for_each(|_| drop(fleet.run_move(build_move("s0"))));
            fleet.now_ms -= clock_step_ms;
            restore_at_once(&mut fleet, backup);
        }
    }
}

#[test]
fn users_wait_until_a_node_has_listed_the_revocations() {
    let mut fleet = Fleet::with_service();
    let key = KeyUse { subject: "operator/a".into(), key_id: "1".into(), issued_at_s: 0 };
    fleet.apply(Command::RecordKey(key.clone())).unwrap();
    let (backup, target) = (fleet.map.encode_snapshot(), key.key_id.clone());
    fleet.apply(Command::RevokeKeys { target, kept_key_id: None, min_issue_time_s: None }).unwrap();
    let lost = LostCluster::start_restore(&mut fleet, &backup);
    fleet.silence_nodes(&["h0", "h1", "h2", "g0", "g1"]);
    lost.run_for(&mut fleet, 5_000, &[]);
    assert!(fleet.map.check_revocations_known(Some(&key)).is_err());
    fleet.silence_nodes(&["h0", "h1", "h2", "g0"]);
    lost.run_for(&mut fleet, 100, &[]);
    assert!(fleet.map.check_revocations_known(Some(&key)).is_ok());
    assert!(fleet.map.keys().check_key(&key).is_err());
}

#[test]
fn restored_service_waits_for_no_gateway_that_was_replaced_earlier() {
    let mut fleet = Fleet::with_service();
    fleet.register_gateway("g1", 9);
    let (holder_id, version) = (fleet.get_holder("s0").instance_id, fleet.map.version());
    fleet.report(holder_id, InstanceReport::RosterApplied { version });
    let backup = fleet.map.encode_snapshot();
    fleet.apply(build_deletion("s0")).unwrap();
    fleet.run_for(1_000);
    fleet.apply(Command::Restore { backup }).unwrap();
    fleet.run_for(1_000);
    assert!(fleet.get_service("s0").holder.is_some());
}

#[test]
fn forced_restore_reverses_a_swap_of_urls() {
    let mut fleet = Fleet::with_programs(2, None);
    let list_urls = |fleet: &Fleet| ["s0", "s1"].map(|name| fleet.get_service(name).listen);
    let (backup, expected) = (fleet.map.encode_snapshot(), list_urls(&fleet));
    let specs = vec![build_spec("s0", "tcp://0.0.0.0:2"), build_spec("s1", "tcp://0.0.0.0:1")];
    fleet.apply(Command::ApplyServices(specs)).unwrap();
    fleet.apply(Command::ForceRestore { backup }).unwrap();
    assert_eq!(list_urls(&fleet), expected);
}

#[test]
fn force_keeps_the_replica_of_a_silent_holder_until_that_holder_answers() {
    for has_holder_died in [true, false] {
        let mut fleet = Fleet::with_hosts(3, Default::default());
        let spec = ServiceSpec {
            replicas: 1,
            host: Some("h0".into()),
            ..build_spec("s0", "tcp://0.0.0.0:1")
        };
        create_service(&mut fleet, spec);
        let holder_id = fleet.get_holder("s0").instance_id;
        let replica_id = fleet.get_instance_view(holder_id).replica.unwrap().instance_id;
        let backup = fleet.map.encode_snapshot();
        let lost = LostCluster::start_restore(&mut fleet, &backup);
        fleet.silence_nodes(&["h0"]);
        lost.run_for(&mut fleet, 16_000, &["h0"]);
        let mut withheld = fleet.map.preview_restore(backup.clone(), false).unwrap().withheld;
        assert_contains(withheld.pop(), "replica of service");
        fleet.apply(Command::ForceRestore { backup }).unwrap();
        if has_holder_died {
            fleet.run_for(20_000);
            assert_eq!(
                (fleet.get_holder("s0").instance_id, fleet.count_takeovers()),
                (replica_id, 0)
            );
        } else {
            lost.run_for(&mut fleet, 500, &["h0"]);
            lost.run_for(&mut fleet, 500, &[]);
            lost.assert_adopted(&fleet);
            assert_eq!(fleet.get_instance_view(replica_id).directive, Directive::Stop);
        }
    }
}

#[test]
fn clusters_from_one_initial_disk_have_different_ids() {
    let [first, second] = [0, 1].map(|rejected_count| {
        let mut fleet = Fleet::with_hosts(0, Default::default());
        fleet.map = Default::default();
        fleet.apply(Command::RecordAudit { action: "create the cluster".into() }).unwrap();
        let disk = fleet.map.encode_snapshot();
        // This only changes the seeds of the later proposals.
        (0..rejected_count).for_each(|_| drop(fleet.apply(build_deletion("unknown"))));
        fleet.map = splice_map::RouteMap::decode_snapshot(&disk).unwrap();
        fleet.register_host("h0", "10.0.0.0/16:7000").unwrap();
        unwrap_snapshot(fleet.map.watch_agent("h0", None)).cluster_id.unwrap()
    });
    assert_ne!(first, second);
}

#[test]
fn trial_of_the_backup_does_not_revert_a_restarted_service() {
    for is_cluster_lost in [false, true] {
        let mut fleet = Fleet::with_programs(1, None);
        fleet.set_command(0..1, "new");
        fleet.run_move(build_move("s0"));
        let backup = fleet.map.encode_snapshot();
        fleet.apply(build_deletion("s0")).unwrap();
        fleet.run_for(1_000);
        if is_cluster_lost {
            restore_at_once(&mut fleet, &backup);
        } else {
            fleet.apply(Command::Restore { backup }).unwrap();
        }
        fleet.run_until_idle();
        assert_eq!(fleet.list_holders(|_| true)[0].command, ["new"]);
    }
}

#[test]
fn second_restore_makes_no_replaced_revision_pending() {
    let mut fleet = Fleet::with_programs(1, None);
    let backups = ["second", "third"].map(|command| {
        let backup = fleet.map.encode_snapshot();
        fleet.set_command(0..1, command);
        fleet.run_move(build_move("s0"));
        backup
    });
    backups.iter().for_each(|backup| restore_at_once(&mut fleet, backup));
}

#[test]
fn join_during_an_adoption_can_be_repeated() {
    let mut fleet = Fleet::with_service();
    let spec = ServiceSpec { command: Vec::new(), ..build_spec("room", "tcp://0.0.0.0:9") };
    let (service, token_hash) = (spec.name.clone(), [1; 32]);
    fleet.apply(Command::CreateService(spec)).unwrap();
    fleet.apply(Command::AddJoinToken { service, token_hash, lifetime_ms: None }).unwrap();
    let backup = fleet.map.encode_snapshot();
    LostCluster::start_restore(&mut fleet, &backup);
    let error = fleet.map.check_join(&token_hash, false, fleet.now_ms).unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
}

#[test]
fn nodes_that_register_before_the_restore_keep_their_cordon_and_drain() {
    let mut fleet = Fleet::with_hosts(1, Default::default());
    let name = "g0".to_owned();
    fleet.apply(Command::DrainGateway { name, is_draining: true, close_over_ms: None }).unwrap();
    fleet.apply(Command::CordonHost { name: "h0".into(), is_cordoned: true }).unwrap();
    let backup = fleet.map.encode_snapshot();
    let mut fleet = Fleet::with_hosts(1, Default::default());
    fleet.apply(Command::Restore { backup }).unwrap();
    fleet.finish_restore();
    assert!(fleet.get_status().hosts[0].is_cordoned);
    assert!(get_peer(&fleet, "g0").is_draining);
}

#[test]
fn trial_of_the_backup_needs_an_answer_of_the_holder_itself() {
    let mut fleet = Fleet::with_programs(1, None);
    fleet.set_command(0..1, "new");
    fleet.run_move(build_move("s0"));
    let (backup, holder) = (fleet.map.encode_snapshot(), fleet.get_holder("s0"));
    // The agent lists the holder as live, and the restarted gateways know nothing.
    crate::restore::start_restore_with(&mut fleet, backup, |_| false);
    fleet.finish_restore();
    fleet.report_exit(holder.instance_id);
    fleet.run_until_idle();
    assert_eq!(fleet.list_holders(|_| true)[0].command, ["new"]);
}

#[test]
fn join_to_an_empty_cluster_can_be_repeated_until_it_has_had_a_service() {
    let mut fleet = Fleet::with_hosts(0, Default::default());
    fleet.map = Default::default();
    let get_code = |fleet: &Fleet| fleet.map.check_join(&[1; 32], false, 0).unwrap_err().code;
    fleet.apply(Command::RecordAudit { action: "create the cluster".into() }).unwrap();
    assert_eq!(get_code(&fleet), ErrorCode::Unavailable);
    fleet.register_gateway("g0", 0);
    assert_eq!(get_code(&fleet), ErrorCode::Unavailable);
    fleet.apply(Command::CreateService(build_spec("s0", "tcp://0.0.0.0:1"))).unwrap();
    fleet.apply(build_deletion("s0")).unwrap();
    assert_eq!(get_code(&fleet), ErrorCode::Unauthenticated);
}

#[test]
fn older_keys_wait_for_silent_hosts_until_one_answers_or_all_are_removed() {
    for are_hosts_lost in [false, true] {
        let mut fleet = Fleet::with_service();
        let lost = {
            let backup = fleet.map.encode_snapshot();
            LostCluster::start_restore(&mut fleet, &backup)
        };
        let list_admitted = |fleet: &Fleet| {
            [("older", 0), ("restoring", 0), ("newer", 10)].map(|(key_id, issued_at_s)| {
                let key =
                    KeyUse { subject: "operator/a".into(), key_id: key_id.into(), issued_at_s };
                fleet.map.check_revocations_known(Some(&key)).is_ok()
            })
        };
        fleet.apply(RecoveryStep::AdmitRestoringKey { key_id: "restoring".into() }.into()).unwrap();
        let hosts = ["h0", "h1", "h2"];
        fleet.silence_nodes(&["h0", "h1", "h2", "g0", "g1"]);
        lost.run_for(&mut fleet, 60_000, &hosts);
        assert_eq!(list_admitted(&fleet), [false, true, true]);
        for name in ["g0", "g1"] {
            fleet.apply(Command::RemoveGateway { name: name.into() }).unwrap();
        }
        lost.run_for(&mut fleet, 1_000, &hosts);
        assert!(fleet.map.list_revisions("s0").is_ok(), "the adoption has not finished");
        assert_eq!(list_admitted(&fleet), [false, true, true]);
        if are_hosts_lost {
            for name in hosts {
                fleet.apply(Command::RemoveHost { name: name.into(), force: true }).unwrap();
            }
        } else {
            fleet.silence_nodes(&["h0", "h1", "g0", "g1"]);
        }
        lost.run_for(&mut fleet, 100, &hosts);
        assert_eq!(list_admitted(&fleet), [true; 3]);
    }
}
