//! A second process with a node's identity.

use splice_api::*;
use splice_map::Command;

use crate::fleet::*;

fn build_gateway(machine_id: u64, lock_id: u64) -> Command {
    let (machine_id, lock_id) = (Some(machine_id), Some(lock_id));
    let registration = GatewayRegistration { machine_id, lock_id, ..Default::default() };
    Command::RegisterGateway { name: "g0".to_owned(), registration }
}

fn build_agent(machine_id: u64, lock_id: u64) -> Command {
    let origin = Some(AgentOrigin { machine_id, lock_id });
    let registration = HostRegistration { origin, ..build_registration("10.0.0.0/16:7000") };
    Command::RegisterHost { name: "h0".to_owned(), registration }
}

/// Repeats the registration as a node does. Returns the result, and how long it took.
fn attempt_registration(fleet: &mut Fleet, command: &Command) -> (Result<(), ErrorCode>, u64) {
    for duration_ms in (0..20_000).step_by(TICK_MS as usize) {
        let result = fleet.scheduler.check_registration(&fleet.map, command, fleet.now_ms);
        match result.map_err(|error| error.code) {
            Err(ErrorCode::Unavailable) => fleet.step(),
            result => return (result, duration_ms),
        }
    }
    panic!("{command:?} stays pending");
}

#[test]
fn duplicate_is_refused_while_the_node_is_live_and_a_restart_never_waits() {
    for (name, build) in [("g0", build_gateway as fn(_, _) -> _), ("h0", build_agent)] {
        for duplicate in [build(1, 2), build(2, 0), build(2, 2)] {
            let mut fleet = Fleet::with_service();
            fleet.apply(build(1, 0)).unwrap();
            fleet.replace_leader();
            assert_eq!(attempt_registration(&mut fleet, &build(1, 0)), (Ok(()), 0));
            assert_eq!(attempt_registration(&mut fleet, &duplicate).0, Err(ErrorCode::Conflict));
            fleet.silence_nodes(&[name]);
            assert_eq!(attempt_registration(&mut fleet, &duplicate).0, Ok(()));
        }
    }
}

#[test]
fn agent_on_another_machine_is_refused_while_a_holder_of_the_host_serves() {
    let mut fleet = Fleet::with_service();
    fleet.apply(build_agent(1, 1)).unwrap();
    fleet.silence_nodes(&["h0"]);
    fleet.report_reachability("g0", &["s0"], &[]);
    assert_eq!(attempt_registration(&mut fleet, &build_agent(2, 1)).0, Err(ErrorCode::Conflict));
    assert_eq!(attempt_registration(&mut fleet, &build_agent(1, 2)).0, Ok(()));
}

#[test]
fn duplicate_gateway_waits_while_control_cannot_query_a_live_holder() {
    let (mut fleet, duplicate) = (Fleet::with_service(), build_gateway(2, 2));
    fleet.silence_nodes(&["h0", "g0"]);
    for elapsed_ms in (0..20_000).step_by(TICK_MS as usize) {
        if elapsed_ms == 5_000 {
            fleet.report_reachability("g1", &["s0"], &[]);
        }
        let result = fleet.scheduler.check_registration(&fleet.map, &duplicate, fleet.now_ms);
        assert_eq!(result.map_err(|error| error.code), Err(ErrorCode::Unavailable));
        fleet.step();
    }
    fleet.silence_nodes(&["g0"]);
    let (result, duration_ms) = attempt_registration(&mut fleet, &duplicate);
    assert!(result.is_ok() && duration_ms >= 2_500, "{result:?} after {duration_ms} ms");
}
