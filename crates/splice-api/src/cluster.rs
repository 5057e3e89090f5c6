//! Cluster status, membership, the audit trail, and parameters that several calls share.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use serde::{Deserialize, Serialize};
use splice_proto::id::MapVersion;

use crate::{Gateway, Host, Move, Operation, PolicyStatus, Problem, Service};

/// The upper limit of [`WaitQuery::wait_ms`]. Larger values are clamped.
pub const MAX_WAIT_MS: u64 = 30_000;
/// The actor of the audit entries that name what a restore skipped.
pub const RESTORE_ACTOR: &str = "restore";

/// Acknowledges a durable write.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Committed {
    pub version: MapVersion,
}

/// Turns a read into a long poll.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(default, deny_unknown_fields)]
pub struct WaitQuery {
    pub wait_ms: u64,
}

/// Makes a deletion conditional.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(default, deny_unknown_fields)]
pub struct VersionQuery {
    pub expected_version: Option<MapVersion>,
}

/// The options of a restart.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(default, deny_unknown_fields)]
pub struct RestartQuery {
    /// Leaves a pending revision pending.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keep_revision: bool,
    /// Starts an empty instance even if a replica is in sync.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub discard_state: bool,
}

/// Allows a removal or revocation that ends instances or resets clients.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(default, deny_unknown_fields)]
pub struct ForceQuery {
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub force: bool,
}

/// The state of the cluster, as the leader sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Status {
    /// The leader's node name.
    pub leader: String,
    pub map_version: MapVersion,
    pub members: Vec<Member>,
    pub gateways: Vec<Gateway>,
    pub hosts: Vec<Host>,
    /// Ordered by name. A node without a `failure_domain` is in none.
    #[serde(default)]
    pub zones: Vec<crate::Zone>,
    pub service_count: u32,
    pub unavailable_service_count: u32,
    /// The part of `unavailable_service_count` that waits only for an orchestrator's instance.
    #[serde(default)]
    pub unjoined_service_count: u32,
    /// Up to 100 services without a holder.
    pub unavailable_services: Vec<Service>,
    pub queued_move_count: u32,
    /// Moves that are starting or granted.
    pub active_move_count: u32,
    /// The fleet's budget for `active_move_count`.
    pub max_active_moves: u32,
    /// Up to 1,000 unfinished moves, admitted ones first.
    pub moves: Vec<Move>,
    /// The unfinished operations.
    pub operations: Vec<Operation>,
    pub reshuffle_policy: PolicyStatus,
    /// Ordered by kind, and at most 100 of one kind.
    pub problems: Vec<Problem>,
    /// How many more voters may fail without loss of the quorum.
    pub quorum_margin: u32,
    /// The services that ask for a replica.
    #[serde(default)]
    pub replicated_service_count: u32,
    /// Those of them that have none in sync.
    #[serde(default)]
    pub unprotected_service_count: u32,
    /// Up to 100 of them.
    #[serde(default)]
    pub unprotected_services: Vec<Service>,
    /// The failovers in the life of the cluster.
    #[serde(default)]
    pub failover_count: u64,
    /// The last 100 of them, oldest first.
    #[serde(default)]
    pub failovers: Vec<crate::Failover>,
}

/// Grants a browser read-only access to the dashboard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct DashboardSession {
    pub url: String,
    pub expires_at_ms: u64,
}

/// A control node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Member {
    pub name: String,
    /// The Raft member id. A node that loses its disk gets a new one.
    pub member_id: u64,
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub address: SocketAddr,
    pub is_voter: bool,
    /// `None` also if the node has not answered yet.
    #[serde(default)]
    pub failure_domain: Option<String>,
    /// Log entries by which it trails the leader, if known.
    pub log_lag: Option<u64>,
    /// It answers the leader.
    pub is_live: bool,
    /// `None` if the node has not answered yet.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub release: Option<crate::Release>,
}

/// Adds a running control node as a learner, and makes it a voter once it has caught up.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct AddMemberRequest {
    pub name: String,
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub address: SocketAddr,
}

/// Filters the audit trail.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(default, deny_unknown_fields)]
pub struct AuditQuery {
    /// Keeps only entries above this version.
    pub since: Option<MapVersion>,
    /// Keeps only this many of the newest matches.
    pub limit: Option<usize>,
}

/// One change by an operator, one registration, or one recovery step.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AuditEntry {
    pub version: MapVersion,
    pub committed_at_ms: u64,
    pub actor: String,
    pub action: String,
}

/// A key that a node or an operator has used.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Key {
    /// `ROLE/NAME`.
    pub subject: String,
    pub key_id: String,
    pub is_revoked: bool,
}

/// The keys that are revoked. Agents keep a copy, which outlasts the loss of every control disk.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Revocations {
    /// The subject of each key id.
    pub keys: BTreeMap<String, String>,
    /// A subject's unused keys are revoked if their certificate predates this Unix time.
    pub min_issue_times_s: BTreeMap<String, u64>,
    /// The subject of each key id that is valid despite that time. `None` before release 0.4.0.
    pub exempt_keys: Option<BTreeMap<String, String>>,
    /// The SHA-256 hashes of the revoked join tokens.
    #[serde(default)]
    pub token_hashes: BTreeSet<[u8; 32]>,
}

/// Accepts a key that was issued to a name after that name's revocation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct KeyAdmission {
    /// `ROLE/NAME`.
    pub subject: String,
    pub key_id: String,
}

/// Revokes one key, or every key of a subject except the caller's own.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct RevocationRequest {
    /// A key id, or `ROLE/NAME`.
    pub target: String,
}

/// What a control node tells each watcher about the control plane.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    pub member_addresses: Vec<SocketAddr>,
    /// The roots that instances trust. Nodes have files of their own.
    pub ca_pem: String,
    /// A certificate of another issuer is renewed at once.
    pub issuer_id: String,
}

/// A watch stream's keepalive that carries a new [`Announcement`].
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AnnouncementEvent {
    Keepalive { version: MapVersion, announcement: Announcement },
}

/// How long one key encrypts session tickets, and how long a ticket is valid.
pub const TICKET_KEY_PERIOD: std::time::Duration = std::time::Duration::from_hours(6);

/// The session ticket keys of a gateway group, oldest first.
#[derive(Default, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct TicketKeys {
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<Vec<u32>>))]
    pub secrets: Vec<[u8; 32]>,
    /// The keys that the group's gateways have from earlier leaders.
    #[serde(default)]
    pub earlier_keys: Vec<AgedTicketKey>,
}

/// A session ticket key that a gateway holds.
#[derive(Clone, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AgedTicketKey {
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<u32>))]
    pub secret: [u8; 32],
    pub age_s: u32,
}
