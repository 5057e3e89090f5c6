//! What a node token gives, and when it stops doing so.

use splice_api::*;
use splice_map::{
    Command, FormatVersion, KeyUse, NodeTokenCommand, RecoveryStep, Reply, format_token_id,
};

use crate::fleet::*;

const LIFETIME_MS: u64 = 10_000;

fn build_key(subject: &str, key_id: &str) -> KeyUse {
    KeyUse { subject: subject.to_owned(), key_id: key_id.to_owned(), issued_at_s: 1 }
}

fn build_addition(index: u8, role: JoiningRole, lifetime_ms: u64, max_uses: u32) -> Command {
    let (token_hash, creator) = ([index; 32], build_key("operator/alice", "alice-key"));
    Command::NodeToken(NodeTokenCommand::Add { token_hash, role, lifetime_ms, max_uses, creator })
}

/// Token 1 is for two agents, and token 2 for two gateways.
fn create_fleet() -> Fleet {
    let mut fleet = Fleet::with_service();
    fleet.apply(Command::RecordKey(build_key("operator/alice", "alice-key"))).unwrap();
    fleet.apply(build_addition(1, JoiningRole::Agent, LIFETIME_MS, 2)).unwrap();
    fleet.apply(build_addition(2, JoiningRole::Gateway, LIFETIME_MS, 2)).unwrap();
    fleet
}

fn join_node(fleet: &mut Fleet, index: u8, subject: &str, key_id: &str) -> Result<Reply, ApiError> {
    let (token_hash, key) = ([index; 32], build_key(subject, key_id));
    let check = fleet.map.check_node_join(&token_hash, &key, fleet.now_ms);
    let result = fleet.apply(Command::NodeToken(NodeTokenCommand::Join { token_hash, key }));
    assert_eq!(check.as_ref().err(), result.as_ref().err());
    result
}

fn revoke_keys(fleet: &mut Fleet, target: &str, min_issue_time_s: Option<u64>) {
    let target = target.to_owned();
    fleet.apply(Command::RevokeKeys { target, kept_key_id: None, min_issue_time_s }).unwrap();
}

#[track_caller]
fn assert_refused(result: Result<Reply, ApiError>, expected: &str) {
    assert_contains(result.err().map(|error| error.message), expected);
}

#[test]
fn repeated_join_is_no_new_use() {
    let mut fleet = create_fleet();
    for (subject, key_id) in
        [("agent/a", "1"), ("agent/a", "1"), ("agent/b", "2"), ("agent/a", "1")]
    {
        join_node(&mut fleet, 1, subject, key_id).unwrap();
    }
    assert_refused(join_node(&mut fleet, 1, "agent/c", "3"), "no use left");
    assert_eq!(fleet.map.list_node_tokens(fleet.now_ms)[0].joined_nodes, ["a", "b"]);
    assert_eq!(fleet.map.keys().get_active_keys("agent/a"), ["1"]);

    fleet.apply(build_addition(3, JoiningRole::Agent, LIFETIME_MS, 1)).unwrap();
    join_node(&mut fleet, 3, "agent/a", "1").unwrap();
}

#[test]
fn token_gives_no_other_role_and_no_existing_or_revoked_name() {
    let mut fleet = create_fleet();
    join_node(&mut fleet, 1, "agent/a", "1").unwrap();
    revoke_keys(&mut fleet, "agent/revoked", Some(1));
    for (index, subject, key_id, expected) in [
        (1, "gateway/new", "2", "is for role agent"),
        (1, "operator/new", "2", "is for role agent"),
        (1, "agent/h0", "2", "host h0 exists"),
        (2, "gateway/g0", "2", "gateway g0 exists"),
        (1, "agent/a", "2", "agent/a has a key"),
        (1, "agent/revoked", "2", "agent/revoked is revoked"),
        (1, "agent/b", "1", "has another name"),
        (1, "agent/b", "alice-key", "has another name"),
        (1, "agent/../b", "2", "node name"),
        (9, "agent/b", "2", "unknown"),
    ] {
        assert_refused(join_node(&mut fleet, index, subject, key_id), expected);
    }
    assert_eq!(fleet.map.list_node_tokens(fleet.now_ms)[0].joined_nodes, ["a"]);
}

#[test]
fn removed_node_returns_only_with_a_new_key_and_another_use() {
    let mut fleet = create_fleet();
    join_node(&mut fleet, 1, "agent/a", "1").unwrap();
    for (key_id, expected) in [("1", "use a new key"), ("2", "no use left")] {
        fleet.register_host("a", "10.9.0.0/16:7000").unwrap();
        fleet.apply(Command::RemoveHost { name: "a".to_owned(), force: false }).unwrap();
        assert_refused(join_node(&mut fleet, 1, "agent/a", key_id), expected);
        assert_eq!(join_node(&mut fleet, 1, "agent/a", "2").is_ok(), key_id == "1");
    }
}

#[test]
fn token_ends_by_expiry_revocation_or_the_revocation_of_its_creator() {
    let token_id = format_token_id(&[1; 32]);
    let endings: [&dyn Fn(&mut Fleet); 4] = [
        &|fleet| fleet.now_ms += LIFETIME_MS,
        &|fleet| {
            let command = NodeTokenCommand::Revoke { token_id: token_id.clone() };
            fleet.apply(Command::NodeToken(command)).unwrap();
        },
        &|fleet| revoke_keys(fleet, "alice-key", None),
        &|fleet| revoke_keys(fleet, "operator/alice", Some(2)),
    ];
    for end_token in endings {
        let mut fleet = create_fleet();
        join_node(&mut fleet, 1, "agent/a", "1").unwrap();
        end_token(&mut fleet);
        for (subject, key_id) in [("agent/a", "1"), ("agent/b", "2")] {
            assert_refused(join_node(&mut fleet, 1, subject, key_id), "expired or revoked");
        }
        assert!(fleet.map.list_node_tokens(fleet.now_ms).iter().all(|it| it.token_id != token_id));
        assert_eq!(fleet.map.keys().check_key(&build_key("agent/a", "1")), Ok(true));
    }
}

#[test]
fn clock_step_keeps_the_remaining_lifetime() {
    let mut fleet = create_fleet();
    let previous_time_ms = fleet.now_ms;
    fleet.now_ms += 100 * LIFETIME_MS;
    fleet.apply(RecoveryStep::StepClock { previous_time_ms }.into()).unwrap();
    join_node(&mut fleet, 1, "agent/a", "1").unwrap();
    // The leader's clock steps back to its first time.
    fleet.now_ms = previous_time_ms;
    fleet.apply(Command::RecordAudit { action: "step".to_owned() }).unwrap();
    fleet.now_ms += LIFETIME_MS;
    assert_refused(join_node(&mut fleet, 1, "agent/b", "2"), "expired");
}

#[test]
fn restore_brings_no_token_back() {
    let backup = create_fleet().map.encode_snapshot();
    let mut fleet = Fleet::with_hosts(0, Default::default());
    fleet.apply(Command::Restore { backup }).unwrap();
    fleet.finish_restore();
    assert_refused(join_node(&mut fleet, 1, "agent/a", "1"), "unknown");
}

#[test]
fn values_beyond_the_limits_and_a_log_of_release_0_4_are_refused() {
    let mut fleet = create_fleet();
    for (lifetime_ms, max_uses, expected) in [
        (0, 1, "lifetime_ms"),
        (MAX_NODE_TOKEN_LIFETIME_MS + 1, 1, "lifetime_ms"),
        (1, 0, "max_uses"),
        (1, MAX_NODE_TOKEN_USES + 1, "max_uses"),
    ] {
        let command = build_addition(3, JoiningRole::Agent, lifetime_ms, max_uses);
        assert_refused(fleet.apply(command), expected);
    }
    let result = build_addition(3, JoiningRole::Agent, 1, 1).restrict_to_version(FormatVersion::V4);
    assert_contains(result.err().map(|error| error.message), "upgrade every control node");
}
