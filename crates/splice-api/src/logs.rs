//! The output of instances, which the leader collects from agents on demand.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use splice_proto::id::InstanceId;

/// The longest time for which the leader holds an agent's poll for a [`LogQuery`].
pub const MAX_LOG_POLL_WAIT: Duration = Duration::from_secs(5);

/// Where to continue reading the logs of a service.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct LogRequest {
    /// The `end_offset` of each instance's last chunk. Other logs are read from their start.
    pub offsets: BTreeMap<InstanceId, u64>,
}

/// The next output of a service's instances.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct LogPage {
    /// Oldest instance first. Only the last can have `is_truncated`.
    pub chunks: Vec<LogChunk>,
    /// The hosts that were asked. A client that polls should pause for longer if they are many.
    pub host_count: u32,
    /// The hosts whose logs are missing.
    pub unanswered_hosts: Vec<String>,
}

/// A range of one instance's output. Offsets count bytes since its start, across rotations.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct LogChunk {
    pub instance_id: InstanceId,
    /// Control sets it from the agent's certificate.
    pub host: String,
    /// Unix time on the host at which the log was created.
    pub creation_time_ms: u64,
    /// Above the requested offset if a rotation has discarded output.
    pub start_offset: u64,
    pub end_offset: u64,
    /// Bytes that are not UTF-8 become U+FFFD.
    pub text: String,
    /// More output is ready than fits in one answer.
    pub is_truncated: bool,
}

/// Asks an agent for the logs that it has of `service`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct LogQuery {
    pub query_id: u64,
    pub service: String,
    pub offsets: BTreeMap<InstanceId, u64>,
}

/// An agent's poll, with its answer to the previous [`LogQuery`].
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct LogAnswer {
    pub query_id: Option<u64>,
    pub chunks: Vec<LogChunk>,
}
