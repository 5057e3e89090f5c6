//! The admission of moves whose targets an orchestrator starts.

use splice_api::*;
use splice_map::{Command, Reply, SchedulerConfig};
use splice_proto::id::InstanceId;

use crate::fleet::*;

fn join_service(fleet: &mut Fleet, index: u8) -> Result<InstanceId, ErrorCode> {
    let (private_address, host) = (([10, 9, 0, index], 7000).into(), "pod".to_owned());
    match fleet.apply(Command::Join {
        token_hash: [index; 32],
        private_address,
        host,
        replace_holder: false,
    }) {
        Ok(Reply::Launch(launch)) => Ok(launch.placement.instance_id),
        reply => Err(reply.unwrap_err().code),
    }
}

/// Creates the service `s{index}`, and returns its holder.
fn start_service(fleet: &mut Fleet, index: u8) -> InstanceId {
    let (service, url) = (format!("s{index}"), format!("tcp://0.0.0.0:{index}"));
    let spec = ServiceSpec { command: Vec::new(), ..build_spec(&service, &url) };
    fleet.apply(Command::CreateService(spec)).unwrap();
    fleet
        .apply(Command::AddJoinToken { service, token_hash: [index; 32], lifetime_ms: None })
        .unwrap();
    let holder = join_service(fleet, index).unwrap();
    fleet.report(holder, InstanceReport::Ready { pid: 1 });
    holder
}

fn tick_with_heartbeats(fleet: &mut Fleet, instance_id: InstanceId, duration_ms: u64) {
    for _ in 0..duration_ms / TICK_MS {
        fleet.scheduler.record_instance_heartbeat(instance_id, Default::default(), fleet.now_ms);
        fleet.tick();
    }
}

#[test]
fn silent_target_makes_room_for_another_standby() {
    let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
    let holder = start_service(&mut fleet, 1);
    fleet.report(holder, InstanceReport::MoveRequested);
    join_service(&mut fleet, 1).unwrap();
    tick_with_heartbeats(&mut fleet, holder, 4_000);
    join_service(&mut fleet, 1).unwrap();
}

#[test]
fn policy_without_a_standby_is_a_problem() {
    let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
    let holder = start_service(&mut fleet, 1);
    fleet.set_policy(100_000);
    tick_with_heartbeats(&mut fleet, holder, 170_000);
    assert_eq!(fleet.list_problem_subjects(ProblemKind::MovesBlocked), ["s1"]);
}

#[test]
fn join_respects_the_concurrency_of_its_operation() {
    let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
    let [_, holder] = [1, 2].map(|index| start_service(&mut fleet, index));
    let request = ReshuffleRequest { max_concurrent_moves: Some(1), ..Default::default() };
    fleet.start_operation(Command::Reshuffle(request));
    join_service(&mut fleet, 1).unwrap();
    assert_eq!(join_service(&mut fleet, 2), Err(ErrorCode::NoVacancy));
    fleet.report(holder, InstanceReport::MoveRequested);
    join_service(&mut fleet, 2).unwrap();
}

#[test]
fn join_respects_the_budgets_of_the_fleet_and_the_gateways() {
    let one = std::num::NonZeroU32::MIN;
    for config in [
        SchedulerConfig { max_active_moves: one, ..Default::default() },
        SchedulerConfig { max_moves_per_gateway: one, ..Default::default() },
    ] {
        let mut fleet = Fleet::with_hosts(0, config);
        let [first, _, third] = [1, 2, 3].map(|index| start_service(&mut fleet, index));
        fleet.start_operation(Command::Reshuffle(ReshuffleRequest::default()));
        fleet.tick();
        let target = join_service(&mut fleet, 1).unwrap();
        assert_eq!(join_service(&mut fleet, 2), Err(ErrorCode::NoVacancy));
        fleet.report(target, InstanceReport::Ready { pid: 1 });
        let grant = fleet.get_instance_view(target).route.unwrap().pending.unwrap();
        fleet.report(first, build_release(&grant, 0));
        join_service(&mut fleet, 2).unwrap();
        assert_eq!(join_service(&mut fleet, 3), Err(ErrorCode::NoVacancy));
        // A holder that got SIGTERM cannot wait.
        fleet.report(third, InstanceReport::MoveRequested);
        join_service(&mut fleet, 3).unwrap();
    }
}

#[test]
fn extended_redirect_ends_when_its_source_is_needed_as_the_standby() {
    for trigger in ["SIGTERM", "move", "silent holder"] {
        let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
        let source = start_service(&mut fleet, 1);
        let epoch = fleet.get_instance_view(source).route.unwrap().holder.unwrap().epoch;
        fleet.request_move(build_move("s1"));
        let holder = join_service(&mut fleet, 1).unwrap();
        fleet.report(holder, InstanceReport::Ready { pid: 1 });
        let grant = fleet.get_instance_view(holder).route.unwrap().pending.unwrap();
        fleet.silence_nodes(&["g0"]);
        fleet.report(source, build_release(&grant, 0));
        fleet.report(source, InstanceReport::RedirectExtended { epoch });
        let is_extended =
            |fleet: &Fleet| fleet.get_instance_view(source).min_redirect_epoch <= Some(epoch);
        tick_with_heartbeats(&mut fleet, holder, 10_000);
        assert!(is_extended(&fleet));
        match trigger {
            "SIGTERM" => fleet.report(holder, InstanceReport::MoveRequested),
            "move" => drop(fleet.request_move(build_move("s1"))),
            _ => fleet.tick_for(4_000),
        }
        fleet.tick();
        assert!(!is_extended(&fleet), "{trigger}");
    }
}

#[test]
fn holder_that_does_not_reach_control_is_a_problem() {
    let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
    let holder = start_service(&mut fleet, 1);
    tick_with_heartbeats(&mut fleet, holder, 5_000);
    assert_eq!(fleet.get_status().problems, []);
    fleet.report_reachability("g0", &["s1"], &[]);
    fleet.tick_for(4_000);
    assert_eq!(fleet.list_problem_subjects(ProblemKind::MovesBlocked), ["s1"]);
    tick_with_heartbeats(&mut fleet, holder, 100);
    assert_eq!(fleet.get_status().problems, []);
}

#[test]
fn policy_that_returns_to_an_earlier_address_is_a_problem() {
    let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
    let mut holder = start_service(&mut fleet, 1);
    fleet.set_policy(1_000);
    for (port, is_reused) in [(7001, false), (7002, false), (7001, true), (7003, false)] {
        tick_with_heartbeats(&mut fleet, holder, 2_000);
        let (private_address, host) = (([10, 9, 0, 1], port).into(), "pod".to_owned());
        let join =
            Command::Join { token_hash: [1; 32], private_address, host, replace_holder: false };
        let Ok(Reply::Launch(launch)) = fleet.apply(join) else { panic!("no move is due") };
        let target = launch.placement.instance_id;
        fleet.report(target, InstanceReport::Ready { pid: 1 });
        let grant = fleet.get_instance_view(target).route.unwrap().pending.unwrap();
        fleet.report(holder, build_release(&grant, 0));
        fleet.report(holder, InstanceReport::Stopped { reason: "moved".into(), cause: None });
        holder = target;
        assert_eq!(!fleet.list_problem_subjects(ProblemKind::AddressReused).is_empty(), is_reused);
    }
}
