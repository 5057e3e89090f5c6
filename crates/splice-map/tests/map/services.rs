//! Service definitions, conditional and idempotent writes, watches and snapshots.

use proptest::prelude::*;
use splice_api::*;
use splice_map::{Command, RouteMap, SchedulerConfig, SnapshotError};
use splice_proto::id::MapVersion;

use crate::fleet::*;

fn create_service(fleet: &mut Fleet, name: &str, url: &str) -> Result<(), ErrorCode> {
    fleet.apply(Command::CreateService(build_spec(name, url))).map(drop).map_err(|error| error.code)
}

#[test]
fn services_share_a_port_only_if_the_handshake_tells_them_apart() {
    let mut fleet = Fleet::with_service();
    let conflict = Err(ErrorCode::Conflict);
    for (name, url, expected) in [
        ("s0", "tcp://0.0.0.0:9", conflict),
        ("a/b", "tcp://0.0.0.0:9", Err(ErrorCode::InvalidRequest)),
        ("a", "tls://0.0.0.0:1?server_name=a", conflict),
        ("b", "quic://0.0.0.0:1?alpn=h3", Ok(())),
        ("c", "webtransport://0.0.0.0:1", conflict),
        ("d", "tls://0.0.0.0:2?server_name=a", Ok(())),
        ("e", "wss://0.0.0.0:2?server_name=b", Ok(())),
        ("f", "tls://0.0.0.0:2?server_name=B", conflict),
        ("g", "ws://0.0.0.0:2", conflict),
    ] {
        assert_eq!(create_service(&mut fleet, name, url), expected, "{name} {url}");
    }
}

#[test]
fn deletion_frees_the_name_at_once_and_the_address_after_the_exit() {
    let mut fleet = Fleet::with_service();
    let deleted = fleet.get_service("s0");
    let (source, grant) = fleet.grant_move();
    fleet.apply(build_deletion("s0")).unwrap();
    assert_eq!(fleet.get_move(grant.move_id).outcome, Some(MoveOutcome::Failed));
    assert_eq!(fleet.get_instance_view(source).directive, Directive::Stop);
    assert_eq!(fleet.list_instances().len(), 2);
    fleet.create_services(1, None);
    assert_ne!(fleet.get_service("s0").service_id, deleted.service_id);
    assert_eq!(fleet.list_instances().len(), 1);
}

#[test]
fn stale_expected_version_changes_nothing() {
    let mut fleet = Fleet::with_service();
    let expected_version = Some(fleet.get_service("s0").version);
    let update = ServiceUpdate { expected_version, ..ServiceUpdate::default() };
    let command = Command::UpdateService { name: "s0".to_owned(), update };
    fleet.apply(command.clone()).unwrap();
    let snapshot = fleet.map.encode_snapshot();
    assert_eq!(fleet.apply(command).unwrap_err().code, ErrorCode::VersionMismatch);
    assert_eq!(fleet.map.encode_snapshot(), snapshot);
}

#[test]
fn idempotency_key_replays_the_first_result_on_a_new_leader() {
    let mut fleet = Fleet::with_service();
    let command = Command::RequestMove(build_move("s0"));
    let first_reply = fleet.apply_with_key(command.clone(), Some("key"));
    fleet.replace_leader();
    assert_eq!(fleet.apply_with_key(command, Some("key")), first_reply);
    assert_eq!(fleet.get_status().moves.len(), 1);
    let error = fleet.apply_with_key(build_deletion("s0"), Some("key")).unwrap_err();
    assert_eq!(error.code, ErrorCode::Conflict);
}

#[test]
fn late_duplicate_of_a_failed_write_fails_too() {
    let mut fleet = Fleet::with_service();
    let error = fleet.apply_with_key(build_deletion("late"), Some("key"));
    create_service(&mut fleet, "late", "tcp://0.0.0.0:9").unwrap();
    assert_eq!(fleet.apply_with_key(build_deletion("late"), Some("key")), error);
}

#[test]
fn gateway_watch_gives_a_delta_and_after_a_gap_a_snapshot() {
    let mut fleet = Fleet::with_service();
    let (since, service_id) = (Some(fleet.map.version()), fleet.get_service("s0").service_id);
    let spec =
        ServiceSpec { group: Some("other".to_owned()), ..build_spec("a", "tcp://0.0.0.0:9") };
    fleet.apply(Command::CreateService(spec)).unwrap();
    assert!(matches!(fleet.map.watch_gateway("g0", since), Ok(WatchEvent::Keepalive { .. })));

    fleet.apply(build_deletion("s0")).unwrap();
    let fences = unwrap_snapshot(fleet.map.watch_gateway("g0", None)).fences;
    assert_eq!(Vec::from_iter(fences.iter().map(|fence| fence.service_id)), [service_id]);
    let view = GatewayView { removed_services: vec![service_id], fences, ..GatewayView::default() };
    let expected = WatchEvent::Delta { version: fleet.map.version(), view };
    assert_eq!(fleet.map.watch_gateway("g0", since), Ok(expected));

    for _ in 0..100 {
        create_service(&mut fleet, "b", "tcp://0.0.0.0:8").unwrap();
        fleet.apply(build_deletion("b")).unwrap();
    }
    assert_eq!(unwrap_snapshot(fleet.map.watch_gateway("g0", since)).services, []);
    let error = fleet.map.watch_gateway("g0", Some(MapVersion(u64::MAX))).unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
}

#[test]
fn agent_speaks_only_for_its_own_host() {
    let mut fleet = Fleet::with_service();
    let instance_id = fleet.get_holder("s0").instance_id;
    assert_eq!(fleet.map.get_launch("h1", instance_id).unwrap_err().code, ErrorCode::Forbidden);
    assert_eq!(fleet.map.get_launch("h0", instance_id).unwrap_err().code, ErrorCode::Refused);
    fleet.report_as_agent(
        "h1",
        AgentReport::Exited { instance_id, reason: String::new(), cause: None },
    );
    assert_eq!(fleet.get_holder("s0").instance_id, instance_id);
}

#[test]
fn snapshot_size_levels_off_under_continuous_writes() {
    let mut fleet = Fleet::with_service();
    let mut measure_after_writes = |round: usize| {
        for index in 0..34_000 {
            let command = Command::RequestMove(build_move("s0"));
            let reply = fleet.apply_with_key(command, Some(&format!("{round}-{index}")));
            let Ok(splice_map::Reply::Move(status)) = reply else { panic!("{reply:?}") };
            fleet.apply(Command::CancelMove(status.move_id)).unwrap();
        }
        fleet.map.encode_snapshot().len()
    };
    let (first_size, second_size) = (measure_after_writes(0), measure_after_writes(1));
    assert!(second_size < first_size * 101 / 100, "{first_size} grew to {second_size}");
}

#[test]
fn snapshot_of_a_later_format_is_refused() {
    let mut snapshot = RouteMap::default().encode_snapshot();
    snapshot["SPLICEMAP".len()] = 200;
    let error = RouteMap::decode_snapshot(&snapshot).err();
    assert_eq!(error, Some(SnapshotError::UnsupportedVersion { found: 200, max: 6 }));
}

proptest! {
    #[test]
    fn damaged_snapshot_is_refused_and_never_panics(index: prop::sample::Index, mask in 1u8..) {
        let mut snapshot = Fleet::with_service().map.encode_snapshot();
        let index = index.index(snapshot.len());
        prop_assert!(RouteMap::decode_snapshot(&snapshot[..index]).is_err());
        snapshot[index] ^= mask;
        prop_assert!(RouteMap::decode_snapshot(&snapshot).is_err());

        // With a matching checksum, the damage reaches the decoder and the restore.
        let checksum = crc32fast::hash(&snapshot[14..]);
        snapshot[10..14].copy_from_slice(&checksum.to_le_bytes());
        let mut fleet = Fleet::with_hosts(3, SchedulerConfig::default());
        let _ = fleet.apply(Command::Restore { backup: snapshot });
        fleet.finish_restore();
        fleet.run_for(500);
    }
}

#[test]
fn plain_websockets_share_a_port_by_server_name_but_not_with_other_schemes() {
    let mut fleet = Fleet::with_service();
    for (index, (url, is_accepted)) in [
        ("ws://0.0.0.0:80?server_name=a", true),
        ("ws://0.0.0.0:80?server_name=b", true),
        ("ws://0.0.0.0:80", true),
        ("ws://0.0.0.0:80?server_name=b&alpn=x", false),
        ("tcp://0.0.0.0:80?server_name=c", false),
        ("wss://0.0.0.0:80?server_name=c", false),
        ("ws://0.0.0.0:1?server_name=c", false),
    ]
    .into_iter()
    .enumerate()
    {
        let reply = fleet.apply(Command::CreateService(build_spec(&format!("w{index}"), url)));
        assert_eq!(reply.is_ok(), is_accepted, "{url}");
    }
    let listen = Some(vec!["wss://0.0.0.0:80?server_name=a".parse().unwrap()]);
    for name in ["w0", "w1", "w2"] {
        let update = ServiceUpdate { listen: listen.clone(), ..Default::default() };
        let reply = fleet.apply(Command::UpdateService { name: name.to_owned(), update });
        assert_eq!(reply.unwrap_err().code, ErrorCode::Conflict);
    }
}

#[test]
fn new_cluster_calls_no_service_deleted_until_it_has_had_one() {
    let mut fleet = Fleet::with_hosts(0, Default::default());
    fleet.map = Default::default();
    fleet.apply(Command::SetPolicy(Default::default())).unwrap();
    fleet.register_host("h0", "10.0.0.0/16:7000").unwrap();
    let unknown_id = splice_proto::id::ServiceId(1);
    assert!(fleet.map.has_service(unknown_id));
    fleet.apply(Command::CreateService(build_spec("s0", "tcp://0.0.0.0:80"))).unwrap();
    assert!(!fleet.map.has_service(unknown_id));
}
