//! Measurements of each service's load. They go to the leader and stay out of the log.

use serde::{Deserialize, Serialize};
use splice_proto::id::{InstanceId, ServiceId};

/// What a gateway has counted since its previous report.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GatewayLoadReport {
    pub interval_ms: u64,
    /// Omits the services that had no client.
    pub services: Vec<ServiceTraffic>,
}

/// The traffic of one service on one gateway.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ServiceTraffic {
    pub service_id: ServiceId,
    /// At the end of the interval.
    pub connection_count: u64,
    /// New connections.
    pub arrival_count: u64,
    /// Writes and datagrams, in both directions.
    pub message_count: u64,
    /// Link packets, estimated from the number and sizes of the links' reads and writes.
    pub packet_count: u64,
}

/// What an agent has measured since its previous report.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AgentLoadReport {
    pub interval_ms: u64,
    pub instances: Vec<InstanceUsage>,
}

/// The CPU time of one instance and its descendants.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct InstanceUsage {
    pub instance_id: InstanceId,
    pub cpu_ms: u64,
}

/// The load of one service over all gateways. Rates are means over the last few seconds.
#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ServiceLoad {
    pub service: String,
    /// The holder's host.
    pub host: Option<String>,
    /// Gateways that have its clients.
    pub gateway_count: u32,
    pub connection_count: u64,
    pub messages_per_s: f64,
    pub packets_per_s: f64,
    /// 0 for a service without an agent.
    pub cpu_cores: f64,
    /// A gateway of its group has sent no recent report, so the traffic may be higher or out of date.
    #[serde(default)]
    pub is_traffic_partial: bool,
    /// The agent of its holder is silent, or has yet to report it to this leader.
    #[serde(default)]
    pub is_cpu_unknown: bool,
}
