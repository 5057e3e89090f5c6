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
    fleet.report(source, InstanceReport::Stopped { reason: "released".to_owned() });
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
        let spec = build_spec(name, &format!("tcp://0.0.0.0:{index}"));
        fleet.apply(Command::CreateService(ServiceSpec { command: Vec::new(), ..spec })).unwrap();
        let (service, token_hash) = (name.to_string(), [index; 32]);
        fleet.apply(Command::AddJoinToken { service, token_hash, lifetime_ms: None }).unwrap();
        let launch = join_with_token(&mut fleet, index, false).unwrap();
        fleet.report(launch.placement.instance_id, InstanceReport::Ready { pid: 1 });
    }
    fleet.report_reachability("g0", &names[2..], &names[..2]);
    fleet.report_reachability("g1", &names, &[]);
    fleet.tick_for(5_000);
    let version = fleet.get_instance_view(holder).roster.version;
    fleet.report(holder, InstanceReport::RosterApplied { version });
    run_with_standby(&mut fleet, 11_000);
    assert!(join_service(&mut fleet, false).unwrap().is_move_target);
}
