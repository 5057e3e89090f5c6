//! What `agent --stop-instances` asks control while it evacuates its host.

use serde::{Deserialize, Serialize};
use splice_proto::id::{Generation, InstanceId, ServiceId};

/// An instance that runs on the caller's host, or has exited there.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ShutdownQuery {
    pub instance_id: InstanceId,
    pub service_id: ServiceId,
    /// The generation that the instance was launched in.
    pub generation: Generation,
}

/// The answer to a list of [`ShutdownQuery`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ShutdownStatus {
    /// Control accepts `AgentReport::ShutdownStarted`, because all its nodes are upgraded.
    pub can_evacuate: bool,
    /// One for each query, in their order.
    pub states: Vec<ShutdownState>,
}

/// What an instance's exit would mean for its service.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ShutdownState {
    /// It is the holder or a replica in sync, and needs an `AgentReport::ShutdownStarted`.
    Holding,
    /// It is a holder whose move proceeds, or a target or replica that may yet become the holder.
    Moving,
    /// It is the holder, and its move is queued although no budget is in use.
    Blocked { attempt_count: u32 },
    /// It is the holder, and several targets in a row have failed to start.
    StartsFail,
    /// It is the holder, and refuses moves or runs on the cluster's only host.
    Unmovable,
    /// It has never been the holder. Control replaces it on another host.
    Replaceable,
    /// Its generation continues on another instance, or its service has ended.
    Retired,
    /// Its generation has no active holder yet, as during a failover.
    Recovering,
    /// Its generation has ended, and the state is lost.
    Lost,
}
