//! Gateways learn of a UDP flow in the commit in which its service loses the address.

use splice_api::*;
use splice_map::{Command, FlowCommand, RouteMap};
use splice_proto::id::Incarnation;

use crate::fleet::*;

const IDLE_TIMEOUT_MS: u64 = 1_000;
const SHORT_LEASE_MS: u64 = 2 * IDLE_TIMEOUT_MS + 10_000;

/// Returns a fleet whose service `first` has `url`, and a flow of that service at 192.0.2.1:7000.
fn create_fleet(url: &str) -> (Fleet, FlowBinding) {
    let mut fleet = Fleet::with_hosts(2, Default::default());
    fleet.apply(Command::CreateService(build_spec("first", url))).unwrap();
    fleet.run_until_idle();
    let [client_address, public_address] =
        ["198.51.100.7:1", "192.0.2.1:7000"].map(|it| it.parse().unwrap());
    let service_id = fleet.get_service("first").service_id;
    (fleet, FlowBinding { client_address, public_address, service_id })
}

fn report_flow(fleet: &mut Fleet, binding: FlowBinding, status: FlowStatus) {
    let (incarnation, flows) = (Incarnation(1), vec![(binding, status)]);
    let report = FlowReport { incarnation, idle_timeout_ms: IDLE_TIMEOUT_MS, flows };
    fleet.apply(Command::Flow(FlowCommand::Report { gateway: "g0".into(), report })).unwrap();
}

/// Makes owner changes wait for `g0`.
fn send_account(fleet: &mut Fleet, flows: Vec<(FlowBinding, FlowStatus)>) {
    let incarnation = crate::restore_changes::get_peer(fleet, "g0").incarnation;
    let report = FlowReport { incarnation, idle_timeout_ms: IDLE_TIMEOUT_MS, flows };
    let (record_epoch, owner_changes, is_final, is_evacuated) = Default::default();
    let account = FlowAccount { record_epoch, owner_changes, is_final, is_evacuated };
    let command = FlowCommand::Account { gateway: "g0".into(), report, account };
    fleet.apply(Command::Flow(command)).unwrap();
}

/// Returns `is_wildcard` of each former flow, as a node that has loaded a snapshot has it.
fn list_former_flows(fleet: &Fleet) -> Vec<bool> {
    let map = RouteMap::decode_snapshot(&fleet.map.encode_snapshot()).unwrap();
    let flows = unwrap_snapshot(map.watch_gateway("g1", None)).former_flows.added;
    flows.iter().map(|flow| flow.is_wildcard).collect()
}

#[test]
fn every_kind_of_loss_publishes_a_flow_whenever_it_is_reported() {
    let update = ServiceUpdate {
        listen: Some(vec!["udp://0.0.0.0:1".parse().unwrap()]),
        ..Default::default()
    };
    for loss in [
        build_deletion("first"),
        Command::UpdateService { name: "first".into(), update },
        Command::CreateService(build_spec("second", "udp://192.0.2.1:7000")),
    ] {
        let (mut fleet, binding) = create_fleet("udp://0.0.0.0:7000");
        report_flow(&mut fleet, binding, FlowStatus::Open);
        fleet.run_for(2 * SHORT_LEASE_MS);
        assert!(list_former_flows(&fleet).is_empty());
        let since = Some(fleet.map.version());
        fleet.apply(loss).unwrap();
        let Ok(WatchEvent::Delta { view, .. }) = fleet.map.watch_gateway("g1", since) else {
            panic!("expected a delta");
        };
        assert_eq!(view.former_flows.added[0].record.binding, binding);
        report_flow(&mut fleet, binding, FlowStatus::Removed);
        assert!(list_former_flows(&fleet).is_empty());
        report_flow(&mut fleet, binding, FlowStatus::Open);
        assert_eq!(list_former_flows(&fleet), [true]);
    }
}

#[test]
fn former_flow_expires_unless_it_is_renewed() {
    let (mut fleet, binding) = create_fleet("udp://192.0.2.1:7000");
    report_flow(&mut fleet, binding, FlowStatus::Open);
    fleet.apply(build_deletion("first")).unwrap();
    for _ in 0..3 {
        fleet.run_for(SHORT_LEASE_MS - 1_000);
        assert_eq!(list_former_flows(&fleet), [false]);
        report_flow(&mut fleet, binding, FlowStatus::Ended);
    }
    fleet.run_for(SHORT_LEASE_MS + 3_000);
    assert!(list_former_flows(&fleet).is_empty());
}

#[test]
fn adopted_former_flow_blocks_no_other_ip() {
    let (mut fleet, binding) = create_fleet("udp://192.0.2.1:7000");
    report_flow(&mut fleet, binding, FlowStatus::Open);
    fleet.apply(build_deletion("first")).unwrap();
    let (incarnation, flows) = (Incarnation(2), vec![(binding, FlowStatus::Ended)]);
    let report = FlowReport { incarnation, idle_timeout_ms: IDLE_TIMEOUT_MS, flows };
    fleet.apply(Command::Flow(FlowCommand::Report { gateway: "g0".into(), report })).unwrap();
    assert_eq!(list_former_flows(&fleet), [false, false]);
}

#[test]
fn lease_does_not_run_while_the_gateway_of_its_ip_is_down() {
    let (mut fleet, binding) = create_fleet("udp://192.0.2.1:7000");
    send_account(&mut fleet, vec![(binding, FlowStatus::Open)]);
    fleet.silence_nodes(&["g0"]);
    fleet.apply(build_deletion("first")).unwrap();
    fleet.run_for(3 * SHORT_LEASE_MS - 1_000);
    fleet.register_gateway("g0", 0);
    fleet.silence_nodes(&[]);
    fleet.run_for(SHORT_LEASE_MS - 1_000);
    assert_eq!(list_former_flows(&fleet), [false]);
    fleet.run_for(4_000);
    assert!(list_former_flows(&fleet).is_empty());
}

#[test]
fn owner_change_waits_for_a_quarantine_unless_the_gateway_has_returned_to_an_old_release() {
    for (release, is_expected) in [(Release::get_current(), true), (Release::FIRST_WITH_UDP, false)]
    {
        let (mut fleet, _) = create_fleet("udp://0.0.0.0:7000");
        send_account(&mut fleet, Vec::new());
        let load = GatewayHeartbeat { release: Some(release), ..Default::default() };
        fleet.gateway_loads.insert("g0".into(), load);
        fleet.apply(build_deletion("first")).unwrap();
        let is_blocked = |fleet: &Fleet| {
            let view = unwrap_snapshot(fleet.map.watch_gateway("g1", None));
            view.former_flows.owner_changes.iter().any(|change| change.is_blocking)
        };
        fleet.run_for(QUARANTINE_DELAY.as_millis() as u64 + IDLE_TIMEOUT_MS);
        assert_eq!(is_blocked(&fleet), is_expected);
        fleet.run_for(5_000);
        assert!(!is_blocked(&fleet));
    }
}
