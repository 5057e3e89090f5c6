//! The preferred gateways of services that have no measured load.

use std::collections::{BTreeMap, BTreeSet};

use splice_api::*;
use splice_map::{Command, SchedulerConfig};
use splice_proto::id::{MapVersion, ServiceId};

use crate::fleet::*;

/// Creates two hosts, and gateways `g0`, `g1` and so on with the IPs 192.0.2.0, 192.0.2.1 and so on.
pub fn create_fleet(gateway_count: usize, get_domain: fn(usize) -> usize) -> Fleet {
    let mut fleet = Fleet::with_hosts(2, SchedulerConfig::default());
    (0..gateway_count).for_each(|index| add_gateway(&mut fleet, index, get_domain(index)));
    fleet
}

pub fn create_external_service(fleet: &mut Fleet, index: usize) -> ServiceId {
    create_service_at(fleet, &format!("s{index}"), &[&format!("tcp://0.0.0.0:{}", index + 1)])
}

pub fn create_service_at(fleet: &mut Fleet, name: &str, urls: &[&str]) -> ServiceId {
    let listen = urls.iter().map(|url| url.parse().unwrap()).collect();
    let spec = ServiceSpec { name: name.to_owned(), listen, ..ServiceSpec::default() };
    fleet.apply(Command::CreateService(spec)).unwrap();
    fleet.get_service(name).service_id
}

fn add_gateway(fleet: &mut Fleet, index: usize, domain: usize) {
    let profile = GatewayProfile {
        public_ips: vec![[192, 0, 2, index as u8].into()],
        failure_domain: Some(format!("zone-{domain}")),
        ..GatewayProfile::default()
    };
    let applied_version = MapVersion(u64::MAX);
    fleet.register_gateway(&format!("g{index}"), index as u64);
    let heartbeat = GatewayHeartbeat { profile, applied_version, ..Default::default() };
    fleet.gateway_loads.insert(format!("g{index}"), heartbeat);
    fleet.tick();
}

fn create_populated_fleet(gateway_count: usize, get_domain: fn(usize) -> usize) -> Fleet {
    let mut fleet = create_fleet(gateway_count, get_domain);
    (0..400).for_each(|index| _ = create_external_service(&mut fleet, index));
    fleet
}

fn list_sets(fleet: &Fleet) -> Vec<BTreeSet<String>> {
    let get_names = |it: Endpoints| it.gateways.into_iter().map(|gateway| gateway.name).collect();
    fleet.map.list_endpoints().into_iter().map(get_names).collect()
}

fn count_services_by_gateway(fleet: &Fleet) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    list_sets(fleet).into_iter().flatten().for_each(|name| *counts.entry(name).or_default() += 1);
    counts
}

/// Lets `duration_ms` pass while every gateway that is not silent reports no traffic.
fn run_idle(fleet: &mut Fleet, duration_ms: u64) {
    let report = GatewayLoadReport { interval_ms: 500, services: Vec::new() };
    for _ in 0..duration_ms / report.interval_ms {
        for name in fleet.gateway_loads.keys().filter(|it| !fleet.silent_nodes.contains(*it)) {
            fleet.scheduler.record_gateway_load(name, &report, fleet.now_ms);
        }
        fleet.tick_for(report.interval_ms);
    }
}

#[track_caller]
fn assert_domain_count(fleet: &Fleet, expected: usize) {
    for Endpoints { gateways, .. } in fleet.map.list_endpoints() {
        let domains = BTreeSet::from_iter(gateways.iter().map(|it| &it.failure_domain));
        assert_eq!((gateways.len(), domains.len()), (4, expected), "{gateways:?}");
    }
}

#[test]
fn sets_are_even_shuffle_shards_across_failure_domains() {
    let fleet = create_populated_fleet(40, |index| index % 5);
    assert_domain_count(&fleet, 4);
    assert!(BTreeSet::from_iter(list_sets(&fleet)).len() >= 390);
    assert!(count_services_by_gateway(&fleet).values().all(|count| (37..=43).contains(count)));
    assert_domain_count(&create_populated_fleet(9, |index| index % 3), 3);
}

#[test]
fn only_gateway_of_a_domain_is_not_in_every_set() {
    let fleet = create_populated_fleet(20, |index| index.min(1));
    assert!(count_services_by_gateway(&fleet)["g0"] <= 100);
}

#[test]
fn unavailable_gateway_is_replaced_until_it_returns_and_no_other_set_changes() {
    let faults: [fn(&mut Fleet, bool); 3] = [
        |fleet, is_draining| {
            fleet
                .apply(Command::DrainGateway {
                    name: "g3".into(),
                    is_draining,
                    close_over_ms: None,
                })
                .unwrap();
        },
        |fleet, is_silent| fleet.silence_nodes(if is_silent { &["g3"] } else { &[] }),
        |fleet, is_refusing| {
            fleet.gateway_loads.get_mut("g3").unwrap().profile.is_refusing_clients = is_refusing;
        },
    ];
    let mut fleet = create_populated_fleet(12, |index| index % 6);
    let original = list_sets(&fleet);
    for set_fault in faults {
        set_fault(&mut fleet, true);
        run_idle(&mut fleet, 4_000);
        assert_domain_count(&fleet, 4);
        for (before, after) in original.iter().zip(list_sets(&fleet)) {
            assert!(!after.contains("g3") && before.difference(&after).all(|name| name == "g3"));
        }
        fleet.replace_leader();
        run_idle(&mut fleet, 500);
        assert!(!count_services_by_gateway(&fleet).contains_key("g3"));
        set_fault(&mut fleet, false);
        run_idle(&mut fleet, 1_000);
        assert_eq!(list_sets(&fleet), original);
    }
}

#[test]
fn added_gateways_get_a_share_of_the_existing_services_and_then_nothing_is_committed() {
    let mut fleet = create_populated_fleet(4, |index| index);
    (4..10).for_each(|index| add_gateway(&mut fleet, index, index));
    run_idle(&mut fleet, 5_000);
    let counts = count_services_by_gateway(&fleet);
    assert!(counts.len() == 10 && counts.values().all(|&count| count <= 200), "{counts:?}");
    let version = fleet.map.version();
    run_idle(&mut fleet, 5_000);
    assert_eq!(fleet.map.version(), version);
}

#[test]
fn move_and_takeover_keep_the_endpoints() {
    let mut fleet = create_fleet(8, |index| index);
    fleet.create_services(3, None);
    let original = fleet.map.list_endpoints();
    assert_eq!(fleet.run_move(build_move("s0")).outcome, Some(MoveOutcome::Completed));
    fleet.apply(Command::RestartService { name: "s1".into() }).unwrap();
    fleet.run_until_idle();
    run_idle(&mut fleet, 2_000);
    assert_eq!(fleet.map.list_endpoints(), original);
}

#[test]
fn urls_name_one_gateway() {
    let mut fleet = create_fleet(2, |index| index);
    fleet.apply(Command::RemoveGateway { name: "g1".into() }).unwrap();
    let cases = [
        ("tcp://0.0.0.0:1", Some("tcp://192.0.2.0:1")),
        ("tcp://[::]:2", None),
        ("tcp://198.51.100.1:3", Some("tcp://198.51.100.1:3")),
        (
            "wss://0.0.0.0:4/match/12?server_name=play.test",
            Some("wss://via--g0.play.test:4/match/12"),
        ),
        ("wss://0.0.0.0:5?server_name=*.play.test", None),
        ("tls://198.51.100.1:6?server_name=a.test", Some("tls://a.test:6")),
        (
            "quic://0.0.0.0:7?server_name=a.test&alpn=game",
            Some("quic://via--g0.a.test:7?alpn=game"),
        ),
        ("webtransport://0.0.0.0:8/a?server_name=a.test", Some("https://via--g0.a.test:8/a")),
    ];
    create_service_at(&mut fleet, "match", &cases.map(|(listen, _)| listen));
    let expected: Vec<_> = cases.iter().filter_map(|(_, url)| *url).collect();
    assert_eq!(fleet.map.get_endpoints("match").unwrap().gateways[0].urls, expected);
    assert_eq!(fleet.map.get_endpoints("other").unwrap_err().code, ErrorCode::NotFound);
}

/// Changes the profile of gateway `name`, and returns the URLs of service `match` on `g0`.
fn list_urls_after(
    fleet: &mut Fleet,
    name: &str,
    edit: impl FnOnce(&mut GatewayProfile),
) -> Option<Vec<String>> {
    edit(&mut fleet.gateway_loads.get_mut(name).unwrap().profile);
    run_idle(fleet, 1_000);
    let gateways = fleet.map.get_endpoints("match").unwrap().gateways;
    gateways.into_iter().find(|gateway| gateway.name == "g0").map(|gateway| gateway.urls)
}

#[test]
fn urls_have_only_names_that_the_gateway_has_a_certificate_for() {
    let mut fleet = create_fleet(2, |index| index);
    let long_name = format!("{}.play.test", "a".repeat(60));
    let names = ["play.test", "m-1.play.test", "a.b.play.test", &long_name];
    let urls = names.map(|name| format!("tls://0.0.0.0:1?server_name={name}"));
    let plain_url = "ws://0.0.0.0:2?server_name=a.test";
    create_service_at(&mut fleet, "match", &[&urls[0], &urls[1], &urls[2], &urls[3], plain_url]);
    let set_domains =
        |it: &mut GatewayProfile| it.wildcard_domains = Some(vec!["play.test".into()]);
    let names = ["via--g0.play.test", "m-1--via--g0.play.test", "a.b.play.test", &long_name];
    let mut expected = Vec::from(names.map(|name| format!("tls://{name}:1")));
    expected.push("ws://via--g0.a.test:2".into());
    assert_eq!(list_urls_after(&mut fleet, "g0", set_domains), Some(expected));
    let listen = vec!["tls://0.0.0.0:1?server_name=a--via--b.test".parse().unwrap()];
    let spec = ServiceSpec { name: "reserved".into(), listen, ..ServiceSpec::default() };
    assert!(fleet.apply(Command::CreateService(spec)).unwrap_err().message.contains("reserved"));
}

#[test]
fn urls_omit_a_port_that_the_gateway_could_not_bind() {
    let mut fleet = create_fleet(2, |index| index);
    create_service_at(&mut fleet, "match", &["tcp://0.0.0.0:1", "quic://0.0.0.0:1"]);
    for (is_udp, expected) in [(true, Some(vec!["tcp://192.0.2.0:1".into()])), (false, None)] {
        let socket = splice_api::PublicSocket { is_udp, address: "192.0.2.0:1".parse().unwrap() };
        assert_eq!(
            list_urls_after(&mut fleet, "g0", |it| it.unbound_sockets.push(socket)),
            expected
        );
    }
}
