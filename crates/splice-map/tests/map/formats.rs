//! The map reads, writes and applies each format version exactly as its release does.

use splice_api::*;
use splice_map::{Command, FormatVersion, Proposal, Reply, RouteMap, SchedulerConfig};

use crate::fleet::*;

/// Each released version with its logs and its backup.
const RELEASES: [(FormatVersion, &[u8], &[u8]); 5] = [
    (
        FormatVersion::V1,
        include_bytes!("../golden/logs-v1.bin"),
        include_bytes!("../golden/backup-v1.bin"),
    ),
    (
        FormatVersion::V2,
        include_bytes!("../golden/logs-v2.bin"),
        include_bytes!("../golden/backup-v2.bin"),
    ),
    (
        FormatVersion::V3,
        include_bytes!("../golden/logs-v3.bin"),
        include_bytes!("../golden/backup-v3.bin"),
    ),
    (
        FormatVersion::V4,
        include_bytes!("../golden/logs-v4.bin"),
        include_bytes!("../golden/backup-v4.bin"),
    ),
    (
        FormatVersion::V5,
        include_bytes!("../golden/logs-v5.bin"),
        include_bytes!("../golden/backup-v5.bin"),
    ),
];

/// A test's name and its proposals, each with the checksum of the snapshot after it.
type RecordedLog = (String, Vec<(Vec<u8>, u32)>);

fn read_logs() -> Vec<(FormatVersion, RecordedLog)> {
    let mut logs = Vec::new();
    for (version, mut input, _) in RELEASES {
        while !input.is_empty() {
            let (log, rest) = postcard::take_from_bytes(input).unwrap();
            logs.push((version, log));
            input = rest;
        }
    }
    assert!(logs.len() > 900);
    logs
}

fn build_proposal(command: Command) -> Proposal {
    Proposal { time_ms: 0, seed: [0; 32], actor: "test".into(), idempotency_key: None, command }
}

fn upgrade_map(map: &mut RouteMap) {
    let proposal = build_proposal(Command::RecordAudit { action: "upgrade".into() });
    map.apply_logged(FormatVersion::CURRENT, proposal).reply.unwrap();
}

/// A failure means that a mixed cluster diverges, and that an old log replays to another state.
#[test]
fn released_logs_replay_to_the_released_snapshots() {
    for (version, (name, steps)) in read_logs() {
        let mut map = RouteMap::new(version);
        for (index, (encoded, expected_checksum)) in steps.into_iter().enumerate() {
            let proposal: Proposal = version.decode_value(&encoded).unwrap();
            assert_eq!(version.encode_value(&proposal), encoded);
            let command = proposal.command.clone();
            if version >= FormatVersion::V4 && !matches!(command, Command::Restore { .. }) {
                assert_eq!(command.clone().restrict_to_version(version), Ok(command.clone()));
            }
            map.apply_logged(version, proposal);
            assert_eq!(
                map.encode_snapshot()[10..14],
                expected_checksum.to_le_bytes(),
                "the snapshot differs after proposal {index} of {name}: {command:?}"
            );
        }
    }
}

#[test]
fn upgrade_makes_replicas_equal_and_keeps_idempotency_keys() {
    for (version, (name, steps)) in read_logs() {
        let mut map = RouteMap::new(version);
        let mut keyed_writes = Vec::new();
        for (encoded, _) in steps {
            let proposal: Proposal = version.decode_value(&encoded).unwrap();
            let reply = map.apply(proposal.clone()).reply;
            let is_cached = !matches!(proposal.command, Command::AddJoinToken { .. });
            if proposal.idempotency_key.is_some() && is_cached {
                keyed_writes.push((proposal, reply));
            }
        }
        let mut restarted = RouteMap::decode_snapshot(&map.encode_snapshot()).unwrap();
        upgrade_map(&mut map);
        upgrade_map(&mut restarted);
        assert!(map.encode_snapshot() == restarted.encode_snapshot(), "{name} diverged");

        let mut reloaded = RouteMap::decode_snapshot(&map.encode_snapshot()).unwrap();
        assert_eq!(reloaded.format_version(), FormatVersion::CURRENT);
        let encode = |reply: Result<Reply, ApiError>| version.encode_value(&reply);
        for (proposal, expected) in keyed_writes {
            assert_eq!(encode(reloaded.apply(proposal).reply), encode(expected));
        }
        assert_eq!(reloaded.version(), map.version());
    }
}

#[test]
fn released_backups_open_and_restore_whole() {
    for (_, _, backup) in RELEASES {
        let map = RouteMap::decode_snapshot(backup).unwrap();
        assert!(map.encode_snapshot() == backup);
        let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
        fleet.apply(Command::Restore { backup: backup.to_vec() }).unwrap();
        let list_definitions = |map: &RouteMap| -> Vec<_> {
            let services = map.list_services().into_iter();
            services.map(|it| (it.name, it.service_id, it.listen, it.command, it.labels)).collect()
        };
        assert_eq!(list_definitions(&fleet.map), list_definitions(&map));
        assert!(map.list_services().len() >= 4);
    }
}

/// A leader of the earlier release logs such a request, and its own node fails it.
#[test]
fn cluster_in_an_earlier_version_refuses_a_newer_backup() {
    for (version, ..) in RELEASES {
        let command = Command::Restore { backup: RouteMap::default().encode_snapshot() };
        let error = command.clone().restrict_to_version(version).unwrap_err();
        assert_contains(Some(error.message), "upgrade every control node");

        let error = RouteMap::new(version).apply(build_proposal(command)).reply.unwrap_err();
        assert_contains(Some(error.message), &format!("reads up to version {}", version as u8));
    }
}

/// A follower forwards heartbeats to the leader in this format.
#[test]
fn forwarded_heartbeat_keeps_the_silence_of_holders() {
    let holder_silences_ms = [(splice_proto::id::InstanceId(1), 6_000)].into();
    let heartbeat = GatewayHeartbeat { holder_silences_ms, ..GatewayHeartbeat::default() };
    let encoded = FormatVersion::CURRENT.encode_value(&Forwarded(heartbeat.clone()));
    assert_eq!(FormatVersion::CURRENT.decode_value::<Forwarded>(&encoded).unwrap().0, heartbeat);
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Forwarded(#[serde(with = "serde_with::As::<splice_map::Stored>")] GatewayHeartbeat);
