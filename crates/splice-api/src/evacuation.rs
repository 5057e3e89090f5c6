//! The evacuation of a gateway, which passes its connections and public addresses to another one.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// Starts a gateway's evacuation, unless one is running.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct GatewayEvacuationRequest {
    /// The gateway that takes the connections. Default: one without a public address, or else the
    /// one with the fewest connections.
    pub to: Option<String>,
    /// Gateways that the default must not be, such as those that are evacuated next.
    pub excluded_gateways: Vec<String>,
    /// Makes every check, and changes nothing.
    pub dry_run: bool,
}

/// The latest evacuation of a gateway's process.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct GatewayEvacuation {
    pub gateway: String,
    pub target: String,
    pub state: GatewayEvacuationState,
    /// The public addresses that move.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub public_ips: Vec<IpAddr>,
    pub moved_connection_count: u64,
    pub remaining_connection_count: u64,
    /// Everything that made the evacuation `refused`.
    pub blockers: Vec<String>,
    /// What a `running` evacuation waits for, or why it has `failed`.
    pub detail: Option<String>,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum GatewayEvacuationState {
    /// A dry run has found no blocker.
    #[default]
    Planned,
    /// Nothing was changed.
    Refused,
    Running,
    /// The gateway can be powered off.
    Succeeded,
    Failed,
    /// The connections that have moved stay at the target.
    Cancelled,
}

/// The addresses of a gateway that has an `[evacuation]` table.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct GatewayAddressing {
    /// The machine's addresses in `evacuation.public_networks`.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub movable_ips: Vec<IpAddr>,
    /// It is the source of a running evacuation, so its target may have `movable_ips` too.
    pub is_evacuating: bool,
    /// Its `evacuation.shared_networks`.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub shared_networks: Vec<IpNet>,
    /// It passes the packets of other gateways' connections on `shared_networks` to their owner.
    pub is_steering: bool,
    pub route_state: SharedRouteState,
    /// Why it does not steer, or why `route_state` is `pending`.
    pub route_error: Option<String>,
}

/// What a gateway's `evacuation.route_hook` has done.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum SharedRouteState {
    /// The hook has yet to succeed, or the gateway has no shared network.
    #[default]
    Pending,
    Announced,
    /// From an evacuation until its cancellation.
    Withdrawn,
}

/// What a control node sends to a gateway's peer port, in JSON. The answer is a [`GatewayEvacuation`]
/// in JSON, or `null` if the process has had none.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EvacuationCall {
    GetStatus,
    Start {
        target: String,
        target_address: SocketAddr,
        dry_run: bool,
    },
    /// The answer's state is `cancelled`, unless the gateway could not be returned to service.
    Cancel,
}
