//! What a restore keeps of deployments, trials, halts and expired gateways.

use splice_api::*;
use splice_map::{Command, RecoveryStep, SchedulerConfig};

use crate::{fleet::*, lost_cluster::*, restore_changes::*, revisions::*, rollouts::*};

fn deploy_command(fleet: &mut Fleet, index: usize, program: &str) {
    fleet.set_command(index..index + 1, program);
    assert!(fleet.run_operation(build_rollout(), |_| false).has_succeeded());
}

#[test]
fn undo_reverses_a_deployment_from_after_the_backup() {
    let mut fleet = Fleet::with_programs(2, None);
    deploy_command(&mut fleet, 0, "older");
    let backup = fleet.map.encode_snapshot();
    deploy_command(&mut fleet, 1, "newer");
    restore_at_once(&mut fleet, &backup);
    for expected in [[1, 0], [0, 0]] {
        fleet.run_operation(build_undo(), |_| false);
        assert_eq!(["older", "newer"].map(|it| fleet.count_holders(it)), expected);
    }
}

#[test]
fn undo_after_a_restore_skips_no_deployment_that_it_cannot_reverse() {
    for case in ["program", "later program", "two", "deleted", "created", "queued", "old nodes"] {
        let mut fleet = Fleet::with_programs(2, None);
        deploy_command(&mut fleet, 0, "older");
        let mut backup = fleet.map.encode_snapshot();
        match case {
            "program" | "later program" => {
                fleet.program_digest = Some(2);
                fleet.run_operation(build_rollout(), |_| false);
            }
            "created" => {
                fleet.apply(Command::CreateService(build_spec("s2", "tcp://0.0.0.0:9"))).unwrap();
                fleet.run_until_idle();
                deploy_command(&mut fleet, 2, "newer");
            }
            "queued" => {
                fleet.set_command(1..2, "newer");
                fleet.start_operation(build_rollout());
            }
            _ => deploy_command(&mut fleet, 1, "newer"),
        }
        match case {
            "program" => backup = fleet.map.encode_snapshot(),
            "two" => deploy_command(&mut fleet, 1, "newest"),
            "deleted" => drop(fleet.apply(build_deletion("s1")).unwrap()),
            _ => {}
        }
        let mut lost = LostCluster::start_restore(&mut fleet, &backup);
        if case == "old nodes" {
            lost.downgrade_nodes();
        }
        lost.run_for(&mut fleet, 1_000, &[]);
        let code = fleet.apply(build_undo()).err().map(|error| error.code);
        assert_eq!(code, Some(ErrorCode::Refused), "{case}");
    }
}

#[test]
fn canary_that_died_in_the_outage_returns_to_its_previous_revision() {
    for has_gateway_views in [true, false] {
        let mut fleet = Fleet::with_programs(1, None);
        fleet.set_command(0..1, "bad");
        fleet.run_move(build_move("s0"));
        let (backup, holder) = (fleet.map.encode_snapshot(), fleet.get_holder("s0"));
        if has_gateway_views {
            let lost = LostCluster::start_restore(&mut fleet, &backup);
            lost.run_for(&mut fleet, 100, &[&holder.host]);
        } else {
            crate::restore::start_restore_with(&mut fleet, backup, |_| false);
        }
        fleet.finish_restore();
        fleet.report_exit(holder.instance_id);
        if !has_gateway_views {
            // The trial may have passed after the backup. Its repetition starts with the holder.
            fleet.tick_for(15_000);
            fleet.run_for(2_000);
            assert_eq!(fleet.count_holders("bad"), 1);
            fleet.report_exit(fleet.get_holder("s0").instance_id);
        }
        fleet.run_until_idle();
        assert_eq!(fleet.count_holders("server"), 1);
        assert!(fleet.map.list_revisions("s0").unwrap()[1].has_failed);
    }
}

#[test]
fn expired_gateway_keeps_its_last_drain_state() {
    for (is_backup_current, is_draining) in [(true, true), (false, true), (false, false)] {
        let config = SchedulerConfig { gateway_removal_timeout_ms: 9_000, ..Default::default() };
        let mut fleet = Fleet::with_hosts(1, config);
        let build_drain = |is_draining| Command::DrainGateway {
            name: "g1".to_owned(),
            is_draining,
            close_over_ms: None,
        };
        let mut backup = fleet.map.encode_snapshot();
        fleet.apply(build_drain(true)).unwrap();
        fleet.silence_nodes(&["g1"]);
        fleet.run_for(30_000);
        if is_backup_current || !is_draining {
            backup = fleet.map.encode_snapshot();
        }
        if !is_draining {
            fleet.apply(build_drain(false)).unwrap();
        }
        restore_at_once(&mut fleet, &backup);
        fleet.register_gateway("g1", 11);
        assert_eq!(get_peer(&fleet, "g1").is_draining, is_draining);
    }
}

#[test]
fn policy_keeps_a_halt_or_resumption_from_after_the_backup() {
    for is_resumed in [true, false] {
        let mut fleet = Fleet::with_programs(10, None);
        let original = fleet.list_holders(|_| true);
        fleet.set_policy(60_000);
        let mut backup = fleet.map.encode_snapshot();
        while fleet.map.get_policy().halt_reason.is_none() {
            fleet.run_with_crashes(|new| {
                original.iter().all(|old| old.instance_id != new.instance_id)
            });
        }
        fleet.run_for(1_000);
        if is_resumed {
            backup = fleet.map.encode_snapshot();
            fleet.set_policy(60_000);
        }
        LostCluster::start_restore(&mut fleet, &backup).run_for(&mut fleet, 500, &[]);
        let PolicyStatus { policy, halt_reason, .. } = fleet.map.get_policy();
        assert_eq!((policy.is_some(), halt_reason.is_none()), (true, is_resumed));
    }
}

#[test]
fn program_that_failed_after_the_backup_stays_failed() {
    let mut fleet = Fleet::with_programs(3, Some("h0"));
    let backup = fleet.map.encode_snapshot();
    fleet.fail_replaced_program();
    restore_at_once(&mut fleet, &backup);
    let survivor = fleet.list_holders(|it| !is_replaced(it)).remove(0).service_name;
    assert_contains(fleet.run_move(build_move(&survivor)).reason, "has failed a trial");
}

#[test]
fn gateway_gets_changed_safeguards_in_its_next_delta() {
    let mut fleet = Fleet::with_programs(1, None);
    deploy_command(&mut fleet, 0, "new");
    let since = Some(fleet.map.version());
    fleet.apply(build_deletion("s0")).unwrap();
    let Ok(WatchEvent::Delta { view, .. }) = fleet.map.watch_gateway("g0", since) else { panic!() };
    assert!(view.group.is_some());
}

#[test]
fn host_with_an_empty_disk_does_not_end_the_wait_for_revocations() {
    for is_late in [false, true] {
        let mut fleet = Fleet::with_service();
        let backup = fleet.map.encode_snapshot();
        let lost = LostCluster::start_restore(&mut fleet, &backup);
        fleet.silence_nodes(&["h0", "h1", "h2", "g0", "g1"]);
        for name in ["g0", "g1"] {
            fleet.apply(Command::RemoveGateway { name: name.into() }).unwrap();
        }
        fleet.tick_for(if is_late { 20_000 } else { 0 });
        let (host, inventory) = ("h2".to_owned(), AgentInventory::default());
        fleet.apply(RecoveryStep::RecordAgentInventory { host, inventory }.into()).unwrap();
        fleet.tick_for(20_000);
        assert!(fleet.map.check_revocations_known(None).is_err());
        fleet.silence_nodes(&["h0", "h2", "g0", "g1"]);
        lost.run_for(&mut fleet, 500, &["h0", "h2"]);
        assert!(fleet.map.check_revocations_known(None).is_ok());
    }
}

#[test]
fn empty_cluster_does_not_erase_the_revocations_of_an_agent() {
    let mut fleet = Fleet::with_hosts(0, Default::default());
    fleet.map = Default::default();
    fleet.apply(Command::RecordAudit { action: "create the cluster".into() }).unwrap();
    fleet.register_host("h0", "10.0.0.0/16:7000").unwrap();
    assert_eq!(unwrap_snapshot(fleet.map.watch_agent("h0", None)).revocations, None);
}
