//! What gateways saw happen to clients. It goes to the leader and stays out of the log.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use splice_proto::id::{Epoch, InstanceId};

/// For how long resets are counted, and gateways keep their events for a new leader.
pub const EVENT_RETENTION: Duration = Duration::from_hours(1);

/// A range of a gateway's event log. The reply is the sequence number that the leader needs next.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GatewayEventReport {
    /// Differs between the processes of a gateway.
    pub log_id: u64,
    /// The sequence number of the oldest event that the gateway still has.
    pub oldest_sequence: u64,
    /// The sequence number of the first of `events`.
    pub first_sequence: u64,
    pub events: Vec<GatewayEvent>,
}

/// One entry of a gateway's event log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GatewayEvent {
    pub age_ms: u64,
    pub detail: EventDetail,
}

/// What a [`GatewayEvent`] records.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum EventDetail {
    /// The longest time from the source's freeze to the first answer of this target.
    Stall {
        instance_id: InstanceId,
        epoch: Epoch,
        stall_us: u64,
        /// If false, `stall_us` starts at the gateway's switch, and the leader adds the freeze.
        includes_freeze: bool,
        /// The shortest time from the previous holder's last output to that answer.
        #[serde(default)]
        silence_us: Option<u64>,
    },
    /// Connections that were refused, or did not end cleanly.
    Resets { service: Option<String>, reason: String, connection_count: u64 },
}
