//! A restore changes nothing that is alive, unless the operator forces it.

use splice_api::*;
use splice_map::{Command, KeyUse, Reply};

use crate::{fleet::*, lost_cluster::LostCluster, restore::*, rollouts::build_rollout};

fn run_restore(fleet: &mut Fleet, backup: &[u8], force: bool) -> RestoreResult {
    let backup = backup.to_vec();
    let preview = fleet.map.preview_restore(backup.clone(), force).unwrap();
    let command =
        if force { Command::ForceRestore { backup } } else { Command::Restore { backup } };
    let Ok(Reply::Restored(result)) = fleet.apply(command) else { panic!("the restore failed") };
    assert_eq!(result, RestoreResult { version: result.version, ..preview });
    result
}

/// Lets both gateways answer with `inventory`, and waits for the adoption or beyond its timeout.
fn answer_as_gateways(fleet: &mut Fleet, inventory: GatewayInventory) {
    ["g0", "g1"].into_iter().for_each(|name| send_inventory(fleet, name, inventory.clone()));
    for _ in 0..16_000 / TICK_MS {
        if fleet.map.watch_agent("h0", None).is_err() {
            fleet.tick();
        }
    }
}

#[test]
fn restore_withholds_each_change_to_what_is_alive_or_has_ended() {
    let mut fleet = Fleet::with_programs(3, None);
    let labels = [(TEMPLATE_LABEL.to_owned(), "match".to_owned())].into();
    let page = build_spec("page", "tls://0.0.0.0:443?server_name=page.test");
    for spec in [ServiceSpec { labels, ..build_spec("match-1", "tcp://0.0.0.0:9") }, page] {
        fleet.apply(Command::CreateService(spec)).unwrap();
    }
    fleet.run_until_idle();
    let backup = fleet.map.encode_snapshot();
    fleet.set_command(0..1, "new");
    fleet.set_policy(600_000);
    let finished_id = fleet.get_holder("s1").instance_id;
    fleet.report(finished_id, InstanceReport::Finished);
    fleet.report_exit(finished_id);
    ["s2", "match-1", "page"]
        .into_iter()
        .for_each(|it| drop(fleet.apply(build_deletion(it)).unwrap()));
    fleet.apply(Command::CreateService(build_spec("site", "tls://0.0.0.0:443"))).unwrap();
    fleet.run_for(1_000);

    let mut result = run_restore(&mut fleet, &backup, false);
    assert_eq!((result.applied, result.withheld.len()), (vec!["add service s2".to_owned()], 5));
    assert_eq!(fleet.map.list_services().len(), 3);
    assert!(fleet.get_service("s0").command == ["new"] && fleet.map.get_policy().policy.is_some());
    result.applied = run_restore(&mut fleet, &backup, true).applied;
    assert_eq!(result.applied, result.withheld);
    assert_eq!(fleet.map.list_services().len(), 6);
    assert!(
        fleet.get_service("s0").command == ["server"] && fleet.map.get_policy().policy.is_none()
    );
}

#[test]
fn holder_that_moved_behind_stale_gateways_is_adopted_with_its_revision() {
    for version in INVENTORY_VERSIONS {
        for (has_view, has_agents) in [(false, true), (true, true), (true, false)] {
            let mut fleet = Fleet::with_programs(1, None);
            let backup = fleet.map.encode_snapshot();
            fleet.run_move(build_move("s0"));
            let inventory =
                if has_view { build_inventory(&fleet, version) } else { Default::default() };
            fleet.set_command(0..1, "new");
            fleet.run_operation(build_rollout(), |_| false);
            fleet.run_move(build_readdress("s0"));
            let (before, holder) = (fleet.get_service("s0"), fleet.get_holder("s0"));
            fleet.silence_nodes(if has_agents { &[] } else { &["h0", "h1", "h2", "h3"] });
            start_restore_with(&mut fleet, backup, |_| true);
            answer_as_gateways(&mut fleet, inventory);
            fleet.report(holder.instance_id, InstanceReport::Active { epoch: before.epoch });
            let after = fleet.get_service("s0");
            assert_eq!(fleet.get_instance_view(holder.instance_id).directive, Directive::Run);
            assert_eq!((after.generation, after.epoch), (before.generation, before.epoch));
            assert!(!has_agents || (after.command == ["new"] && after.pending_revision.is_none()));
        }
    }
}

#[test]
fn adoption_that_would_stop_a_live_holder_waits_for_force() {
    let creation = Command::CreateService(build_spec("new", "tcp://0.0.0.0:9"));
    for change in [
        Command::RequestMove(build_move("s0")),
        Command::RequestMove(build_readdress("s0")),
        creation,
    ] {
        let mut fleet = Fleet::with_service();
        let backup = fleet.map.encode_snapshot();
        fleet.apply(change).unwrap();
        fleet.run_until_idle();
        start_restore_with(&mut fleet, backup.clone(), |it| it.service_name == "new");
        answer_as_gateways(&mut fleet, GatewayInventory::default());
        fleet.replace_leader();
        fleet.tick_for(60_000);
        assert_eq!(fleet.list_problem_subjects(ProblemKind::RestoreBlocked).len(), 1);
        let withheld = fleet.map.preview_restore(backup.clone(), false).unwrap().withheld;
        assert_eq!(
            (withheld.len(), &withheld),
            (1, &run_restore(&mut fleet, &backup, true).applied)
        );
        fleet.tick();
        assert!(fleet.map.watch_agent("h0", None).is_ok());
    }
}

#[test]
fn target_that_holds_nothing_delays_no_adoption() {
    let mut fleet = Fleet::with_service();
    let backup = fleet.map.encode_snapshot();
    fleet.request_move(build_move("s0"));
    fleet.tick();
    start_restore_with(&mut fleet, backup, |_| true);
    ["g0", "g1"].into_iter().for_each(|name| send_inventory(&mut fleet, name, Default::default()));
    fleet.tick();
    assert_eq!(fleet.list_instances().len(), 1);
}

#[test]
fn revocation_and_end_of_a_match_outlast_the_loss_of_all_control_disks() {
    for version in INVENTORY_VERSIONS {
        let mut fleet = Fleet::with_service();
        let labels = [(TEMPLATE_LABEL.to_owned(), "match".to_owned())].into();
        let spec = ServiceSpec { labels, ..build_spec("match-1", "tcp://0.0.0.0:9") };
        fleet.apply(Command::CreateService(spec)).unwrap();
        let key = KeyUse { subject: "operator/a".into(), key_id: "1".into(), issued_at_s: 0 };
        fleet.apply(Command::RecordKey(key.clone())).unwrap();
        let (backup, since) = (fleet.map.encode_snapshot(), Some(fleet.map.version()));
        fleet
            .apply(Command::RevokeKeys {
                target: "1".into(),
                kept_key_id: None,
                min_issue_time_s: None,
            })
            .unwrap();
        let Ok(WatchEvent::Delta { view, .. }) = fleet.map.watch_agent("h1", since) else {
            panic!("expected a delta")
        };
        assert_eq!(view.revocations.unwrap().keys.len(), 1);
        fleet.apply(build_deletion("match-1")).unwrap();
        let inventory = build_inventory(&fleet, version);
        start_restore_with(&mut fleet, backup, |_| true);
        answer_as_gateways(&mut fleet, inventory);
        assert!(fleet.map.keys().check_key(&key).is_err());
        assert_eq!(fleet.map.list_services().len(), 1);
    }
}

/// Returns a key of `operator/a` that claims to be issued long after any revocation.
fn build_fast_clock_key(key_id: &str) -> KeyUse {
    KeyUse { subject: "operator/a".into(), key_id: key_id.into(), issued_at_s: u64::MAX }
}

fn revoke_name(fleet: &mut Fleet) {
    let (target, min_issue_time_s) = ("operator/a".into(), Some(10));
    fleet.apply(Command::RevokeKeys { target, kept_key_id: None, min_issue_time_s }).unwrap();
}

fn admit_key(fleet: &mut Fleet, KeyUse { subject, key_id, .. }: KeyUse) {
    fleet.apply(Command::AdmitKey { subject, key_id }).unwrap();
}

#[test]
fn key_that_is_used_before_the_revocations_arrive_needs_an_admission() {
    let mut fleet = Fleet::with_service();
    let backup = fleet.map.encode_snapshot();
    let [early, admitted] = ["early", "admitted"].map(build_fast_clock_key);
    revoke_name(&mut fleet);
    admit_key(&mut fleet, admitted.clone());
    let inventory = build_inventory(&fleet, *INVENTORY_VERSIONS.last().unwrap());
    LostCluster::start_restore(&mut fleet, &backup);
    for key in [&early, &admitted] {
        fleet.apply(Command::RecordKey(key.clone())).unwrap();
    }
    send_inventory(&mut fleet, "g0", inventory.clone());
    assert!(fleet.map.keys().check_key(&early).is_err());
    assert_eq!(fleet.map.keys().check_key(&admitted), Ok(true));

    // A second copy of the same revocations undoes no admission.
    admit_key(&mut fleet, early.clone());
    send_inventory(&mut fleet, "g1", inventory);
    assert_eq!(fleet.map.keys().check_key(&early), Ok(true));
}

#[test]
fn gateway_key_that_was_admitted_after_the_backup_is_never_refused_for_good() {
    let mut fleet = Fleet::with_service();
    let key = KeyUse { subject: "gateway/g1".into(), ..build_fast_clock_key("admitted") };
    let (target, min_issue_time_s) = (key.subject.clone(), Some(10));
    fleet.apply(Command::RevokeKeys { target, kept_key_id: None, min_issue_time_s }).unwrap();
    let backup = fleet.map.encode_snapshot();
    assert_eq!(fleet.map.check_key(&key).unwrap_err().code, ErrorCode::Forbidden);
    admit_key(&mut fleet, key.clone());
    let inventory = build_inventory(&fleet, *INVENTORY_VERSIONS.last().unwrap());
    LostCluster::start_restore(&mut fleet, &backup);
    assert_eq!(fleet.map.check_key(&key).unwrap_err().code, ErrorCode::Unavailable);
    send_inventory(&mut fleet, "g0", inventory);
    assert_eq!(fleet.map.check_key(&key), Ok(true));
}

#[test]
fn backup_admits_no_key_of_a_name_that_was_revoked_later() {
    let (mut fleet, key) = (Fleet::with_service(), build_fast_clock_key("1"));
    fleet.apply(Command::RecordKey(key.clone())).unwrap();
    let backup = fleet.map.encode_snapshot();
    let mut fleet = Fleet::with_hosts(0, Default::default());
    revoke_name(&mut fleet);
    fleet.apply(Command::Restore { backup }).unwrap();
    assert!(fleet.map.keys().check_key(&key).is_err());
}

#[test]
fn restore_revives_no_token_or_key_that_this_cluster_has_revoked() {
    let mut fleet = Fleet::with_service();
    let spec = ServiceSpec { command: Vec::new(), ..build_spec("room", "tcp://0.0.0.0:9") };
    let (service, token_hash) = (spec.name.clone(), [1; 32]);
    let key = KeyUse { subject: "operator/a".into(), key_id: "1".into(), issued_at_s: 0 };
    fleet.apply(Command::CreateService(spec)).unwrap();
    let addition =
        Command::AddJoinToken { service: service.clone(), token_hash, lifetime_ms: None };
    fleet.apply(addition).unwrap();
    fleet.apply(Command::RecordKey(key.clone())).unwrap();
    let backup = fleet.map.encode_snapshot();
    fleet.apply(Command::RevokeJoinTokens { service }).unwrap();
    fleet.apply(build_deletion("room")).unwrap();
    fleet.run_for(1_000);
    run_restore(&mut fleet, &backup, false);
    let code = fleet.map.check_join(&token_hash, false, 0).err().map(|error| error.code);

    let mut fleet = Fleet::with_hosts(0, Default::default());
    let (target, min_issue_time_s) = (key.subject.clone(), Some(10));
    fleet.apply(Command::RevokeKeys { target, kept_key_id: None, min_issue_time_s }).unwrap();
    fleet.apply(Command::Restore { backup }).unwrap();
    let is_key_revoked = fleet.map.keys().check_key(&key).is_err();
    assert_eq!((code, is_key_revoked), (Some(ErrorCode::Unauthenticated), true));
}
