//! The loss of a zone: when each fence command runs, and what its confirmation changes.

use splice_api::*;
use splice_map::{Command, RecoveryStep, SchedulerConfig};
use splice_proto::id::MapVersion;

use crate::fleet::*;

/// The nodes of zone `z0` in a fleet of six hosts.
pub const FIRST_ZONE: [&str; 3] = ["h0", "h3", "g0"];

/// Creates `host_count` hosts and three gateways, which join the zones `z0` to `z2` in turn.
pub fn create_fleet(host_count: usize, config: SchedulerConfig) -> Fleet {
    let mut fleet = Fleet::with_hosts(0, config);
    (0..host_count).for_each(|index| register_host(&mut fleet, index, index % 3));
    fleet.register_gateway("g2", 2);
    for index in 0..3 {
        let failure_domain = Some(format!("z{index}"));
        let profile = GatewayProfile { failure_domain, ..Default::default() };
        let heartbeat = GatewayHeartbeat {
            profile,
            applied_version: MapVersion(u64::MAX),
            ..Default::default()
        };
        fleet.gateway_loads.insert(format!("g{index}"), heartbeat);
    }
    fleet.run_for(200);
    fleet
}

pub fn register_host(fleet: &mut Fleet, index: usize, zone_index: usize) {
    let registration = HostRegistration {
        failure_domain: Some(format!("z{zone_index}")),
        ..build_registration(&format!("10.{}.{}.0/24:7000", index / 256, index % 256))
    };
    fleet.apply(Command::RegisterHost { name: format!("h{index}"), registration }).unwrap();
}

pub fn create_service(fleet: &mut Fleet, index: usize, host: &str, replicas: u32) {
    let spec = build_spec(&format!("s{index}"), &format!("tcp://0.0.0.0:{}", index + 1));
    let spec = ServiceSpec { host: Some(host.to_owned()), replicas, ..spec };
    fleet.apply(Command::CreateService(spec)).unwrap();
}

/// Creates six hosts, with the unreplicated services `s0` on `h0`, and `s1` and `s2` on `h3`.
fn create_fleet_with_commands(has_host_command: bool, has_zone_command: bool) -> Fleet {
    let build_command = |is_set: bool| Vec::from_iter(is_set.then(|| "power-off".to_owned()));
    let config = SchedulerConfig {
        fence_command: build_command(has_host_command),
        zone_fence_command: build_command(has_zone_command),
        max_fenced_hosts_per_hour: 1.try_into().unwrap(),
        ..Default::default()
    };
    let mut fleet = create_fleet(6, config);
    for (index, host) in ["h0", "h3", "h3"].into_iter().enumerate() {
        create_service(&mut fleet, index, host, 0);
    }
    fleet.run_for(1_000);
    fleet
}

fn list_power_offs(fleet: &Fleet) -> Vec<String> {
    let entries = fleet.map.list_audit(&AuditQuery::default());
    let targets =
        entries.iter().filter_map(|it| it.action.strip_prefix("run the fence command for "));
    targets.map(str::to_owned).collect()
}

fn confirm_zone(fleet: &mut Fleet, zone: &str) {
    fleet.apply(fleet.map.prepare_zone_confirmation(zone).into()).unwrap();
}

fn get_first_zone_state(fleet: &Fleet) -> ZoneState {
    fleet.get_status().zones[0].state
}

#[test]
fn host_command_runs_for_a_lost_zone_after_the_outage_timeout_and_within_the_limit() {
    let mut fleet = create_fleet_with_commands(true, false);
    fleet.silence_nodes(&FIRST_ZONE);
    fleet.run_for(17_800);
    assert_eq!(list_power_offs(&fleet), [""; 0]);
    fleet.run_for(10_000);
    assert_eq!(list_power_offs(&fleet), ["host h3"]);
    let start = RecoveryStep::BeginPowerOff { host: "h3".into() };
    fleet.apply(fleet.map.prepare_confirmation(&start, 0).unwrap().into()).unwrap();
    fleet.run_for(60_000);
    assert_eq!((list_power_offs(&fleet).len(), fleet.count_takeovers()), (1, 2));
    assert_eq!(fleet.get_status().unavailable_service_count, 1);
}

#[test]
fn zone_command_restarts_the_services_and_removes_the_gateways() {
    let mut fleet = create_fleet_with_commands(true, true);
    fleet.silence_nodes(&FIRST_ZONE);
    fleet.replace_leader();
    fleet.run_for(17_800);
    assert_eq!(list_power_offs(&fleet), [""; 0]);
    fleet.run_for(2_700);
    assert_eq!((list_power_offs(&fleet), fleet.count_takeovers()), (vec!["zone z0".into()], 0));
    confirm_zone(&mut fleet, "z0");
    fleet.run_for(500);
    let status = fleet.get_status();
    assert_eq!((fleet.count_takeovers(), status.unavailable_service_count), (3, 0));
    assert_eq!(Vec::from_iter(status.gateways.iter().map(|it| &*it.name)), ["g1", "g2"]);

    // The next takeover no longer waits for the zone's gateway.
    let host = fleet.get_holder("s0").host;
    fleet.silent_nodes.insert(host.clone());
    fleet.run_for(7_000);
    assert_ne!(fleet.get_holder("s0").host, host);
    assert_eq!(list_power_offs(&fleet).len(), 1);

    fleet.silence_nodes(&[]);
    fleet.register_gateway("g0", 0);
    fleet.run_for(1_000);
    assert_eq!(fleet.get_status().problems, []);
}

#[test]
fn host_command_follows_a_zone_command_that_does_not_confirm() {
    let mut fleet = create_fleet_with_commands(true, true);
    fleet.silence_nodes(&FIRST_ZONE);
    fleet.run_for(55_000);
    assert_eq!(list_power_offs(&fleet), ["zone z0", "zone z0", "host h3"]);
}

#[test]
fn zone_is_not_powered_off_while_anything_hears_it() {
    type Evidence = fn(&mut Fleet);
    let cases: [(&str, Evidence); 6] = [
        ("an agent", |fleet| _ = fleet.silent_nodes.remove("h0")),
        ("a gateway", |fleet| _ = fleet.silent_nodes.remove("g0")),
        ("an instance", |fleet| {
            let holder_id = fleet.get_holder("s0").instance_id;
            fleet.scheduler.record_instance_heartbeat(holder_id, Default::default(), fleet.now_ms);
        }),
        ("a holder through a gateway", |fleet| {
            let service_id = fleet.get_service("s0").service_id;
            fleet.gateway_loads.get_mut("g1").unwrap().reachable_suspects = vec![service_id];
        }),
        ("a gateway through an instance", |fleet| {
            // An instance reports its links only in answer to a new roster.
            let holder_id = fleet.get_holder("s3").instance_id;
            let roster = fleet.get_instance_view(holder_id).roster;
            if roster.version == fleet.map.version() {
                let linked_gateways = roster.incarnations;
                let heartbeat = InstanceHeartbeat { linked_gateways, ..Default::default() };
                fleet.scheduler.record_instance_heartbeat(holder_id, heartbeat, fleet.now_ms);
                fleet.apply(Command::RecordAudit { action: "answer".into() }).unwrap();
            }
        }),
        ("a control node", |fleet| fleet.scheduler.record_members(&[build_member("z0")])),
    ];
    for (description, send_evidence) in cases {
        let mut fleet = create_fleet_with_commands(false, true);
        create_service(&mut fleet, 3, "h1", 0);
        fleet.run_for(500);
        fleet.silence_nodes(&FIRST_ZONE);
        for _ in 0..60_000 / TICK_MS {
            send_evidence(&mut fleet);
            fleet.step();
        }
        assert_eq!(list_power_offs(&fleet), [""; 0], "control hears {description}");
    }
}

#[test]
fn zone_with_only_replicated_services_needs_no_fence() {
    let config = SchedulerConfig {
        fence_command: vec!["power-off".into()],
        zone_fence_command: vec!["power-off".into()],
        ..Default::default()
    };
    let mut fleet = create_fleet(6, config);
    (0..6).for_each(|index| create_service(&mut fleet, index, &format!("h{index}"), 1));
    fleet.run_for(1_000);
    fleet.silence_nodes(&FIRST_ZONE);
    fleet.run_for(60_000);
    let status = fleet.get_status();
    assert_eq!((status.failover_count, status.unavailable_service_count), (2, 0));
    assert_eq!((list_power_offs(&fleet).len(), fleet.count_takeovers()), (0, 0));
    assert_eq!(status.problems[0].severity, Severity::Warning);
}

#[test]
fn second_zone_waits_for_the_hourly_limit() {
    let mut fleet = create_fleet_with_commands(false, true);
    fleet.silence_nodes(&FIRST_ZONE);
    fleet.run_for(21_000);
    confirm_zone(&mut fleet, "z0");
    fleet.silence_nodes(&[]);
    fleet.register_gateway("g0", 0);
    create_service(&mut fleet, 3, "h1", 0);
    fleet.run_for(20_000);
    fleet.replace_leader();
    fleet.silence_nodes(&["h1", "h4", "g1"]);
    fleet.run_for(60_000);
    assert_eq!(list_power_offs(&fleet), ["zone z0"]);
    fleet.now_ms += 3_600_000;
    fleet.run_for(22_000);
    assert_eq!(list_power_offs(&fleet), ["zone z0", "zone z1"]);
}

#[test]
fn confirmation_spares_the_processes_that_started_after_the_power_off() {
    let mut fleet = create_fleet_with_commands(false, true);
    let confirmation = fleet.map.prepare_zone_confirmation("z0");
    fleet.register_gateway("g0", 0);
    create_service(&mut fleet, 3, "h0", 0);
    fleet.run_for(500);
    let holder = fleet.get_holder("s3");
    fleet.apply(confirmation.into()).unwrap();
    assert_eq!((fleet.get_holder("s3"), fleet.get_status().gateways.len()), (holder, 3));
    assert_eq!(fleet.count_takeovers(), 3);
}

#[test]
fn status_names_the_command_that_ends_the_wait() {
    let mut fleet = create_fleet_with_commands(false, false);
    assert_eq!(get_first_zone_state(&fleet), ZoneState::Live);
    fleet.silence_nodes(&["h0", "h3"]);
    fleet.run_for(4_000);
    assert_eq!(get_first_zone_state(&fleet), ZoneState::Degraded);
    fleet.silence_nodes(&FIRST_ZONE);
    fleet.run_for(40_000);
    assert_eq!(get_first_zone_state(&fleet), ZoneState::Silent);
    let problem = fleet.get_status().problems.remove(0);
    assert_eq!((problem.kind, problem.severity), (ProblemKind::ZoneSilent, Severity::Critical));
    let expected =
        "3 services wait for it: once it is powered off, run `splice zone confirm-off z0`";
    assert_contains(Some(problem.message), expected);
    confirm_zone(&mut fleet, "z0");
    fleet.run_for(500);
    assert_eq!(fleet.get_status().unavailable_service_count, 0);
}

fn build_member(zone: &str) -> Member {
    Member {
        name: zone.to_owned(),
        member_id: 1,
        address: ([127, 0, 0, 1], 1).into(),
        is_voter: true,
        failure_domain: Some(zone.to_owned()),
        log_lag: None,
        is_live: true,
        release: None,
    }
}

#[test]
fn status_warns_if_one_zone_has_half_of_the_voters() {
    let fleet = create_fleet(3, SchedulerConfig::default());
    for (zones, expected_count) in
        [(&["z0", "z1", "z2"][..], 0), (&["z0", "z0", "z1"], 1), (&["z0", "z0", "z1", "z2"], 1)]
    {
        let members = zones.iter().map(|zone| build_member(zone)).collect();
        let status = fleet.scheduler.get_status(&fleet.map, fleet.now_ms, String::new(), members);
        let problems = status.problems.iter().filter(|it| it.kind == ProblemKind::SingleZone);
        assert_eq!(problems.count(), expected_count, "{zones:?}");
    }
}

/// Creates the replicated service `s0` on `h0`, and returns the host of its replica.
fn create_replicated_service(fleet: &mut Fleet) -> String {
    create_service(fleet, 0, "h0", 1);
    fleet.run_for(1_000);
    fleet.get_service("s0").replicas.remove(0).host
}

#[test]
fn service_that_lost_both_copies_restarts_after_one_timeout_without_a_failover() {
    let mut fleet = create_fleet(6, SchedulerConfig::default());
    let replica_host = create_replicated_service(&mut fleet);
    fleet.silence_nodes(&["h0", &replica_host]);
    fleet.run_for(17_800);
    assert_eq!(fleet.count_takeovers(), 0);
    fleet.run_for(1_200);
    let service = fleet.get_service("s0");
    assert_eq!((service.generation.0, service.failover_count), (2, 0));
    assert!(service.holder.is_some());
}

#[test]
fn either_copy_keeps_the_state_if_it_returns_within_the_timeout_of_the_later_one() {
    for should_holder_return in [true, false] {
        let mut fleet = create_fleet(6, SchedulerConfig::default());
        let replica_host = create_replicated_service(&mut fleet);
        fleet.silence_nodes(&["h0"]);
        fleet.run_for(2_500);
        fleet.silence_nodes(&["h0", &replica_host]);
        fleet.run_for(17_000);
        fleet.silence_nodes(&[if should_holder_return { &replica_host } else { "h0" }]);
        fleet.run_for(20_000);
        let service = fleet.get_service("s0");
        assert_eq!(service.failover_count, u32::from(!should_holder_return));
        assert_eq!((service.generation.0, service.waiting_for), (1, None));
    }
}

#[test]
fn confirmed_exit_of_a_holder_does_not_restart_the_timeout_of_its_lost_replica() {
    let mut fleet = create_fleet(6, SchedulerConfig::default());
    let replica_host = create_replicated_service(&mut fleet);
    fleet.silence_nodes(&["h0", "h3", "g0", &replica_host]);
    fleet.run_for(20_000);
    confirm_zone(&mut fleet, "z0");
    fleet.run_for(1_000);
    assert_eq!((fleet.count_takeovers(), fleet.get_status().unavailable_service_count), (1, 0));
}
