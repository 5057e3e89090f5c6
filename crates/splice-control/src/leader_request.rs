//! The requests that a control node passes to the leader.

use std::{net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{
    AgedTicketKey, AgentHeartbeat, AgentLoadReport, ApiError, GatewayHeartbeat, GatewayLoadReport,
    InstanceHeartbeat,
};
use splice_map::{Command, FormatVersion, Stored};
use splice_proto::id::{InstanceId, ServiceId};

use crate::{Peer, raft::MemberId, reports::ReportCall};

/// A request that any node passes to the leader. Each is safe to repeat.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum LeaderRequest {
    GetReadIndex,
    Propose {
        actor: String,
        idempotency_key: Option<String>,
        command: Box<Command>,
    },
    RecordHeartbeats(Vec<Heartbeat>),
    GetStatus,
    ListHosts,
    ListGateways,
    ListMembers,
    Unused1(Unused),
    Unused2(Unused),
    /// A member without a usable disk asks to be a learner under a new id.
    Rejoin(MemberId, Peer),
    /// A running member asks to be the only voter with its name.
    Promote(MemberId, Peer),
    ListServiceLoads,
    GetTicketKeys {
        group: String,
    },
    Diagnose {
        json: String,
    },
    /// Adds the member `name` or, without an `address`, removes it.
    ChangeMember {
        actor: String,
        idempotency_key: Option<String>,
        name: String,
        address: Option<SocketAddr>,
    },
    /// `GetTicketKeys` with the keys that the gateway holds.
    ExchangeTicketKeys {
        group: String,
        keys: Vec<AgedTicketKey>,
    },
    ProposeReports(Vec<ReportCall>),
}

/// Keeps the index of a variant that no supported release sends.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Unused {}

#[derive(Clone, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a batch lives for milliseconds")]
pub(crate) enum Heartbeat {
    Gateway(String, #[serde(with = "As::<Stored>")] GatewayHeartbeat),
    Agent(String, #[serde(with = "As::<Stored>")] AgentHeartbeat),
    Instance(InstanceId, #[serde(with = "As::<Stored>")] InstanceHeartbeat),
    /// A process is waiting to join the service.
    Standby(ServiceId),
    GatewayLoad(String, #[serde(with = "As::<Stored>")] GatewayLoadReport),
    AgentLoad(String, #[serde(with = "As::<Stored>")] AgentLoadReport),
}

impl LeaderRequest {
    /// Returns the request as a leader that reads `version` can decode it.
    pub fn restrict_to_version(mut self, version: FormatVersion) -> Result<Self, ApiError> {
        if let Self::Propose { command, .. } = &mut self
            && version < FormatVersion::CURRENT
        {
            **command = command.clone().restrict_to_version(version)?;
        }
        if let Self::RecordHeartbeats(heartbeats) = &mut self {
            heartbeats.retain(|heartbeat| version.has_variants(heartbeat));
        }
        version.has_variants(&self).then_some(self).ok_or_else(|| version.build_upgrade_error())
    }

    /// Returns whether a node has only a few such requests in flight, each for many callers.
    pub fn is_batch(&self) -> bool {
        matches!(self, Self::GetReadIndex | Self::RecordHeartbeats(_) | Self::ProposeReports(_))
    }

    /// Returns the time that the request may need beyond an election.
    pub fn get_extra_timeout(&self) -> Duration {
        Duration::from_secs(match self {
            Self::Propose { command, .. }
                if matches!(**command, Command::Restore { .. } | Command::ForceRestore { .. }) =>
            {
                60
            }
            Self::ChangeMember { .. } => 20,
            Self::Propose { .. } | Self::ProposeReports(_) => 2,
            Self::Diagnose { .. } => splice_api::MAX_LOG_POLL_WAIT.as_secs(),
            _ => 0,
        })
    }
}
