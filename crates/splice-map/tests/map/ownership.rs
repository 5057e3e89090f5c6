//! A listen URL takes effect only after the services that lose clients to it are fenced.

use splice_api::*;
use splice_map::{Command, Reply, RouteMap};

use crate::fleet::*;

const LOBBY_URL: &str = "wss://0.0.0.0:443";

fn create_service(fleet: &mut Fleet, name: &str, url: &str) -> Result<Reply, ApiError> {
    let host = Some(if name == "old" { "h0" } else { "h1" }.to_owned());
    fleet.apply(Command::CreateService(ServiceSpec { host, ..build_spec(name, url) }))
}

fn set_url(fleet: &mut Fleet, name: &str, url: &str) {
    let update = ServiceUpdate { listen: Some(vec![url.parse().unwrap()]), ..Default::default() };
    fleet.apply(Command::UpdateService { name: name.to_owned(), update }).unwrap();
}

/// Returns a fleet in which service `old` has `url` on host `h0`. That host and `g0` are silent.
fn create_stale_fleet(url: &str) -> Fleet {
    let mut fleet = Fleet::with_hosts(3, Default::default());
    create_service(&mut fleet, "old", url).unwrap();
    fleet.run_until_idle();
    fleet.silence_nodes(&["g0", "h0"]);
    fleet
}

fn get_view(fleet: &Fleet) -> GatewayView {
    unwrap_snapshot(fleet.map.watch_gateway("g1", None))
}

fn stays_pending(fleet: &mut Fleet, name: &str) -> bool {
    fleet.run_for(600);
    !fleet.get_service(name).pending_listen.is_empty()
}

fn confirm_by_report(fleet: &mut Fleet, fence: &RouteFence) {
    let report = InstanceReport::RefusalsApplied { version: fence.refusals.version };
    fleet.report(fence.placements[0].instance_id, report);
}

fn confirm_by_relay(fleet: &mut Fleet, fence: &RouteFence) {
    let relayed_refusals = [(fence.placements[0].instance_id, fence.refusals.version)].into();
    fleet
        .gateway_loads
        .insert("g1".into(), GatewayHeartbeat { relayed_refusals, ..Default::default() });
}

#[test]
fn every_kind_of_loss_is_pending_until_any_kind_of_confirmation() {
    let confirmations: [fn(&mut Fleet, &RouteFence); 4] = [
        confirm_by_report,
        confirm_by_relay,
        |fleet, fence| fleet.report_exit(fence.placements[0].instance_id),
        |fleet, _| fleet.silence_nodes(&["h0"]),
    ];
    let keep_url: fn(&mut Fleet) = |_| {};
    let losses = [
        ("wss://192.0.2.1:443", keep_url),
        ("tls://0.0.0.0:443?server_name=a.test", keep_url),
        (LOBBY_URL, |fleet| set_url(fleet, "old", "tcp://0.0.0.0:1")),
        ("tcp://0.0.0.0:443", |fleet| drop(fleet.apply(build_deletion("old")).unwrap())),
    ];
    for (url, release_url) in losses {
        for confirm_fence in confirmations {
            let mut fleet = create_stale_fleet(LOBBY_URL);
            release_url(&mut fleet);
            create_service(&mut fleet, "new", url).unwrap();
            fleet.replace_leader();
            assert!(stays_pending(&mut fleet, "new"), "{url}");
            assert_contains(fleet.get_service("new").waiting_for, "gateway g0 to apply");
            assert_contains(fleet.get_service("new").waiting_for, "service old on host h0");
            assert!(fleet.get_status().unavailable_services.iter().any(|it| it.name == "new"));
            assert_eq!(fleet.list_problem_subjects(ProblemKind::ListenPending), ["new"]);

            let fence = get_view(&fleet).fences.remove(0);
            confirm_fence(&mut fleet, &fence);
            assert!(!stays_pending(&mut fleet, "new"), "{url}");
            assert_eq!(get_view(&fleet).fences, []);
        }
    }
}

#[test]
fn url_that_takes_no_clients_does_not_wait() {
    let mut fleet = create_stale_fleet("wss://0.0.0.0:443?server_name=a.test");
    create_service(&mut fleet, "default", LOBBY_URL).unwrap();
    assert_eq!(fleet.get_service("default").pending_listen, []);

    fleet.apply(build_deletion("old")).unwrap();
    assert_eq!(get_view(&fleet).fences[0].released_urls[0].server_name.as_deref(), Some("a.test"));
}

#[test]
fn granted_target_must_confirm_too() {
    let mut fleet = Fleet::with_service();
    let (_, grant) = fleet.grant_move();
    fleet.silence_nodes(&["g0"]);
    create_service(&mut fleet, "new", "tcp://192.0.2.1:1").unwrap();
    for is_target in [false, true] {
        let fence = get_view(&fleet).fences.remove(0);
        assert_eq!(fence.placements[0] == grant.target, is_target);
        confirm_by_report(&mut fleet, &fence);
        fleet.tick_for(200);
        assert_eq!(fleet.get_service("new").pending_listen.is_empty(), is_target);
    }
}

#[test]
fn restored_url_waits_for_the_service_that_had_it_since_the_backup() {
    let mut fleet = Fleet::with_service();
    let backup = fleet.map.encode_snapshot();
    set_url(&mut fleet, "s0", "tcp://0.0.0.0:2");
    create_service(&mut fleet, "new", "tcp://0.0.0.0:1").unwrap();
    assert!(!stays_pending(&mut fleet, "new"));
    fleet.silence_nodes(&["g0", "h1"]);
    fleet.apply(build_deletion("new")).unwrap();
    fleet.apply(Command::ForceRestore { backup }).unwrap();
    assert!(stays_pending(&mut fleet, "s0"));
}

#[test]
fn service_that_is_restored_after_its_purge_refuses_the_clients_of_earlier_maps() {
    let mut fleet = Fleet::with_service();
    let backup = fleet.map.encode_snapshot();
    set_url(&mut fleet, "s0", "tcp://0.0.0.0:2");
    fleet.apply(build_deletion("s0")).unwrap();
    fleet.run_for(600);
    let purge_version = fleet.map.version();
    fleet.apply(Command::Restore { backup }).unwrap();
    let refusals = get_view(&fleet).services.remove(0).refusals;
    assert!(refusals.is_some_and(|refusals| refusals.version > purge_version));
}

#[test]
fn restore_into_another_cluster_fences_its_services_and_keeps_their_urls_in_effect() {
    let mut fleet = Fleet::with_service();
    create_service(&mut fleet, "new", "tcp://192.0.2.1:1").unwrap();
    assert!(!stays_pending(&mut fleet, "new"));
    let (backup, lost_version) = (fleet.map.encode_snapshot(), fleet.map.version());
    fleet.map = RouteMap::default();
    fleet.apply(Command::Restore { backup }).unwrap();
    fleet.finish_restore();
    let GatewayView { services, fences, .. } = get_view(&fleet);
    assert!(services.iter().all(|service| service.pending_listen.is_empty()));
    assert_eq!(fences.iter().filter(|fence| fence.refusals.version > lost_version).count(), 2);
}

#[test]
fn ambiguous_and_unmatchable_urls_are_refused() {
    let mut fleet = create_stale_fleet("tls://192.0.2.1:443?server_name=a.test");
    for (url, expected_code) in [
        ("tls://[::ffff:192.0.2.1]:443?server_name=a.test", ErrorCode::Conflict),
        ("tls://192.0.2.1:443?server_name=A.test.", ErrorCode::Conflict),
        ("wss://192.0.2.1:443/match?server_name=a.test", ErrorCode::Conflict),
        ("tcp://0.0.0.0:443", ErrorCode::Conflict),
        ("tls://0.0.0.0:443?server_name=192.0.2.1", ErrorCode::InvalidRequest),
    ] {
        assert_eq!(
            create_service(&mut fleet, "new", url).unwrap_err().code,
            expected_code,
            "{url}"
        );
    }
}
