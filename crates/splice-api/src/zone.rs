//! Zones: the nodes that have the same `failure_domain`.

use serde::{Deserialize, Serialize};

/// One failure domain, as the leader sees it.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Zone {
    pub name: String,
    pub state: ZoneState,
    pub host_count: u32,
    pub live_host_count: u32,
    pub cordoned_host_count: u32,
    pub gateway_count: u32,
    pub live_gateway_count: u32,
    pub draining_gateway_count: u32,
    pub voter_count: u32,
    pub live_voter_count: u32,
    /// The services whose holder is on one of its hosts.
    pub service_count: u32,
    /// Includes replicas, and instances that are starting or retired.
    pub instance_count: u32,
}

/// Which nodes of a [`Zone`] are heard.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ZoneState {
    /// Every node reaches the leader.
    #[default]
    Live,
    /// Some node does not reach the leader, but control, a gateway or an instance hears the zone.
    Degraded,
    /// Nothing hears any of its nodes or instances.
    Silent,
}
