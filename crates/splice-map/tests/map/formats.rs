//! The map reads, writes and applies format version 1 exactly as release 0.1.0 does.

use splice_api::*;
use splice_map::{Command, FormatVersion, Proposal, Reply, RouteMap, SchedulerConfig};

use crate::fleet::*;

const LOGS: &[u8] = include_bytes!("../golden/logs-v1.bin");
const BACKUP: &[u8] = include_bytes!("../golden/backup-v1.bin");

/// A test's name and its proposals, each with the checksum of the snapshot after it.
type RecordedLog = (String, Vec<(Vec<u8>, u32)>);

fn read_logs() -> Vec<RecordedLog> {
    let (mut logs, mut input) = (Vec::new(), LOGS);
    while !input.is_empty() {
        let (log, rest) = postcard::take_from_bytes(input).unwrap();
        logs.push(log);
        input = rest;
    }
    assert!(logs.len() > 50);
    logs
}

fn upgrade_map(map: &mut RouteMap) {
    let command = Command::RecordAudit { action: "upgrade".into() };
    let proposal = Proposal {
        time_ms: 0,
        seed: [0; 32],
        actor: "test".into(),
        idempotency_key: None,
        command,
    };
    map.apply_logged(FormatVersion::V2, proposal).reply.unwrap();
}

/// A failure means that a mixed cluster diverges, and that an old log replays to another state.
#[test]
fn released_logs_replay_to_the_released_snapshots() {
    for (name, steps) in read_logs() {
        let mut map = RouteMap::new(FormatVersion::V1);
        for (index, (encoded, expected_checksum)) in steps.into_iter().enumerate() {
            let proposal: Proposal = FormatVersion::V1.decode_value(&encoded).unwrap();
            assert_eq!(FormatVersion::V1.encode_value(&proposal), encoded);
            let command = proposal.command.clone();
            assert_eq!(command.clone().restrict_to_version(FormatVersion::V1), Ok(command.clone()));
            map.apply_logged(FormatVersion::V1, proposal);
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
    for (name, steps) in read_logs() {
        let mut map = RouteMap::new(FormatVersion::V1);
        let mut keyed_writes = Vec::new();
        for (encoded, _) in steps {
            let proposal: Proposal = FormatVersion::V1.decode_value(&encoded).unwrap();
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
        assert_eq!(reloaded.format_version(), FormatVersion::V2);
        let encode = |reply: Result<Reply, ApiError>| FormatVersion::V1.encode_value(&reply);
        for (proposal, expected) in keyed_writes {
            assert_eq!(encode(reloaded.apply(proposal).reply), encode(expected));
        }
        assert_eq!(reloaded.version(), map.version());
    }
}

#[test]
fn released_backup_opens_and_restores_whole() {
    let map = RouteMap::decode_snapshot(BACKUP).unwrap();
    assert!(map.encode_snapshot() == BACKUP);
    let mut fleet = Fleet::with_hosts(0, SchedulerConfig::default());
    fleet.apply(Command::Restore { backup: BACKUP.to_vec() }).unwrap();
    let list_definitions = |map: &RouteMap| -> Vec<_> {
        let services = map.list_services().into_iter();
        services
            .map(|found| (found.name, found.service_id, found.listen, found.command, found.labels))
            .collect()
    };
    assert_eq!(list_definitions(&fleet.map), list_definitions(&map));
    assert_eq!(map.list_services().len(), 4);
}

#[test]
fn version_1_cluster_refuses_a_newer_backup() {
    let command = Command::Restore { backup: RouteMap::default().encode_snapshot() };
    let error = command.restrict_to_version(FormatVersion::V1).unwrap_err();
    assert_contains(Some(error.message), "upgrade every control node");
}
