//! The Raft type configuration and the transport between control nodes.

use std::{fmt, net::SocketAddr};

use bytes::Bytes;
use openraft::{errors::RaftError, type_config::alias};
use serde::{Deserialize, Serialize};
use splice_api::ApiError;
use splice_map::{Command, FormatVersion, Proposal, Reply};

use crate::{
    Config,
    error::{build_internal_error, build_unavailable_error},
    record::encode_versioned_record,
};

pub(crate) mod network;
pub(crate) mod transport;

openraft::declare_raft_types!(
    pub(crate) Types: D = EncodedProposal, R = Option<Result<Reply, ApiError>>, Node = Peer
);

pub(crate) type MemberId = u64;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = alias::MembershipOf<Types>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, Bytes>;

/// A control node, as the others dial it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    pub name: String,
    pub address: SocketAddr,
}

/// A [`splice_map::Proposal`] in postcard form. The leader encodes it once for all copies.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct EncodedProposal(pub Bytes);

impl fmt::Display for EncodedProposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "proposal of {} bytes", self.0.len())
    }
}

/// Omits the contents, which include secrets.
impl fmt::Debug for EncodedProposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Draws a never-used member id. It has 53 bits, so that JSON readers keep it exact.
pub(crate) fn generate_member_id() -> MemberId {
    rand::random::<u64>() >> 11
}

pub(crate) fn build_raft_config(config: &Config) -> openraft::Config {
    openraft::Config {
        cluster_name: "splice".into(),
        heartbeat_interval: config.election_timeout_ms / 6,
        election_timeout_min: config.election_timeout_ms / 2,
        election_timeout_max: config.election_timeout_ms,
        // A leader that can send but not receive must fall silent, or nobody replaces it.
        quorum_loss_probe_interval: Some(config.election_timeout_ms * 3),
        enable_pre_vote: Some(true),
        // Enabled once the log has reached the node's election floor.
        enable_elect: false,
        // A leader replicates entries before its own fsync. After a restart in the same term it
        // could give their log ids to different entries.
        enable_leader_restore: Some(false),
        // Only a node with an election floor can return with a shorter log under the same id.
        allow_log_reversion: Some(true),
        snapshot_policy: openraft::SnapshotPolicy::LogsSinceLast(config.snapshot_interval_entries),
        max_in_snapshot_log_to_keep: config.snapshot_interval_entries / 2,
        max_payload_entries: 4096,
        install_snapshot_timeout: 120_000,
        ..Default::default()
    }
}

pub(crate) fn convert_raft_error(error: RaftError<Types, impl std::error::Error>) -> ApiError {
    match error {
        RaftError::APIError(error) => build_unavailable_error(format!("no quorum: {error}")),
        RaftError::Fatal(error) => {
            build_internal_error(format!("the control node failed: {error}"))
        }
    }
}

pub(crate) fn encode_proposal(
    version: FormatVersion,
    time_ms: u64,
    actor: String,
    idempotency_key: Option<String>,
    command: Command,
) -> EncodedProposal {
    let proposal = Proposal { time_ms, seed: rand::random(), actor, idempotency_key, command };
    EncodedProposal(encode_versioned_record(version, &proposal).into())
}
