//! Instances that an orchestrator starts.

use splice_api::*;
use splice_map::{Command, Reply, SchedulerConfig};
use splice_proto::id::InstanceId;

use crate::fleet::*;

const TOKEN_LIFETIME_MS: u64 = 100_000;

fn join_service(fleet: &mut Fleet, replace_holder: bool) -> Result<Launch, ErrorCode> {
    join_with_token(fleet, 1, replace_holder)
}

fn join_with_token(
    fleet: &mut Fleet,
    index: u8,
    replace_holder: bool,
) -> Result<Launch, ErrorCode> {
    let (private_address, host) =
        (format!("10.9.0.{index}:7000").parse().unwrap(), format!("pod{index}"));
    match fleet.apply(Command::Join {
        token_hash: [index; 32],
        private_address,
        host,
        replace_holder,
    }) {
        Ok(Reply::Launch(launch)) => Ok(*launch),
        reply => Err(reply.unwrap_err().code),
    }
}

/// Returns a fleet with the external service `s0`, and its holder.
fn create_external_service() -> (Fleet, InstanceId) {
    let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
    let spec = ServiceSpec { command: Vec::new(), ..build_spec("s0", "tcp://0.0.0.0:1") };
    fleet.apply(Command::CreateService(spec)).unwrap();
    assert_eq!(join_service(&mut fleet, false), Err(ErrorCode::Unauthenticated));
    let (service, lifetime_ms) = ("s0".to_owned(), Some(TOKEN_LIFETIME_MS));
    fleet.apply(Command::AddJoinToken { service, token_hash: [1; 32], lifetime_ms }).unwrap();
    let launch = join_service(&mut fleet, false).unwrap();
    assert!(!launch.is_move_target);
    fleet.report(launch.placement.instance_id, InstanceReport::Ready { pid: 1 });
    (fleet, launch.placement.instance_id)
}

fn add_external_service(fleet: &mut Fleet, name: &str, index: u8) {
    let spec = build_spec(name, &format!("tcp://0.0.0.0:{index}"));
    fleet.apply(Command::CreateService(ServiceSpec { command: Vec::new(), ..spec })).unwrap();
    let (service, token_hash) = (name.to_owned(), [index; 32]);
    fleet.apply(Command::AddJoinToken { service, token_hash, lifetime_ms: None }).unwrap();
    let launch = join_with_token(fleet, index, false).unwrap();
    fleet.report(launch.placement.instance_id, InstanceReport::Ready { pid: 1 });
}

fn run_with_standby(fleet: &mut Fleet, duration_ms: u64) {
    for _ in 0..duration_ms / TICK_MS {
        fleet.scheduler.record_standby(fleet.get_service("s0").service_id, fleet.now_ms);
        fleet.tick();
    }
}

#[test]
fn standby_becomes_the_target_when_the_holder_asks_to_be_moved() {
    let (mut fleet, source) = create_external_service();
    assert_eq!(join_service(&mut fleet, false), Err(ErrorCode::NoVacancy));
    fleet.report(source, InstanceReport::MoveRequested);
    let launch = join_service(&mut fleet, false).unwrap();
    assert!(launch.is_move_target);
    assert_eq!(join_service(&mut fleet, true), Err(ErrorCode::NoVacancy));

    let target = launch.placement;
    fleet.report(target.instance_id, InstanceReport::Ready { pid: 2 });
    fleet.report(target.instance_id, InstanceReport::Active { epoch: target.epoch });
    fleet.report(source, InstanceReport::Stopped { reason: "released".to_owned(), cause: None });
    assert!(fleet.map.list_moves(&MoveQuery::default())[0].is_source_freed);
    assert!(join_service(&mut fleet, true).unwrap().is_move_target);
}

#[test]
fn silent_holder_is_fenced_once_a_standby_asks_and_later_forgotten() {
    let (mut fleet, holder) = create_external_service();
    assert!(fleet.get_instance_view(holder).should_send_heartbeats);
    fleet.tick_for(4_000);
    let service = fleet.get_service("s0");
    assert_eq!(service.generation.0, 1);
    assert_contains(service.waiting_for, "to return, or an instance to join");
    // The standby may be the first process to return from a partition.
    run_with_standby(&mut fleet, 2_900);
    assert_eq!(fleet.count_takeovers(), 0);
    run_with_standby(&mut fleet, 400);
    let launch = join_service(&mut fleet, false).unwrap();
    assert_eq!((launch.generation.0, launch.is_move_target), (2, false));
    fleet.tick_for(30_000);
    assert!(!fleet.map.contains_instance(holder));
}

#[test]
fn expired_or_revoked_token_is_refused() {
    let (mut fleet, _) = create_external_service();
    let error = fleet.map.check_join(&[1; 32], true, TOKEN_LIFETIME_MS).unwrap_err();
    assert_eq!(error.code, ErrorCode::Unauthenticated);
    fleet.apply(Command::RevokeJoinTokens { service: "s0".to_owned() }).unwrap();
    assert_eq!(join_service(&mut fleet, true), Err(ErrorCode::Unauthenticated));
}

#[test]
fn silent_target_is_no_replacement() {
    let (mut fleet, _) = create_external_service();
    join_service(&mut fleet, true).unwrap();
    fleet.tick_for(10_000);
    assert_eq!(fleet.count_takeovers(), 0);
}

#[test]
fn two_unreachable_holders_among_many_are_moved() {
    let (mut fleet, holder) = create_external_service();
    let names = ["s0", "s1", "s2", "s3", "s4"];
    for (index, name) in (2..).zip(&names[1..]) {
        add_external_service(&mut fleet, name, index);
    }
    fleet.report_reachability("g0", &names[2..], &names[..2]);
    fleet.report_reachability("g1", &names, &[]);
    fleet.tick_for(5_000);
    let version = fleet.get_instance_view(holder).roster.version;
    fleet.report(holder, InstanceReport::RosterApplied { version });
    run_with_standby(&mut fleet, 11_000);
    assert!(join_service(&mut fleet, false).unwrap().is_move_target);
}

#[test]
fn elections_do_not_shorten_the_outage_timeout() {
    for terms_ms in [&[1_000, 9_000, 7_000][..], &[2_000; 9]] {
        let (mut fleet, _) = create_external_service();
        add_external_service(&mut fleet, "s1", 2);
        for &term_ms in terms_ms {
            run_with_standby(&mut fleet, term_ms);
            fleet.replace_leader();
        }
        assert_eq!(fleet.count_takeovers(), 0, "{terms_ms:?}");
        for _ in 0..12 {
            run_with_standby(&mut fleet, 2_000);
            fleet.replace_leader();
        }
        assert_eq!(fleet.count_takeovers(), 1, "{terms_ms:?}");
    }
}

#[test]
fn elections_do_not_extend_the_timeout_of_a_single_holder() {
    let (mut fleet, _) = create_external_service();
    for _ in 0..5 {
        fleet.replace_leader();
        run_with_standby(&mut fleet, 2_000);
    }
    assert_eq!(fleet.count_takeovers(), 1);
}

#[test]
fn standby_that_returns_after_an_election_restarts_the_timeout() {
    let (mut fleet, holder) = create_external_service();
    for gateway in ["g0", "g1"] {
        fleet.report_reachability(gateway, &[], &["s0"]);
        fleet.gateway_loads.get_mut(gateway).unwrap().holder_silences_ms.insert(holder, 10_000);
    }
    fleet.tick_for(10_000);
    fleet.replace_leader();
    fleet.tick_for(2_000);
    run_with_standby(&mut fleet, 2_900);
    assert_eq!(fleet.count_takeovers(), 0);
    run_with_standby(&mut fleet, 400);
    assert_eq!(fleet.count_takeovers(), 1);
}
