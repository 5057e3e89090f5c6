//! How a gateway reconciles its machine's movable addresses with their owners in the map.

use std::net::IpAddr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// What a gateway reports every second, except during an evacuation, an upgrade or a hook.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct MovableIpReport {
    /// Its `evacuation.public_networks` and `outbound_networks`.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub networks: Vec<IpNet>,
    /// The machine's usable addresses in `networks`.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub ips: Vec<IpAddr>,
    /// The contested addresses on which it has had no connection for several seconds.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub idle_ips: Vec<IpAddr>,
    /// The addresses whose `add` hook has succeeded since the last answer.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub added_ips: Vec<IpAddr>,
    /// It is neither draining nor shutting down.
    pub is_accepting: bool,
}

/// The answer to a [`MovableIpReport`]. It is valid only for a few seconds.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct MovableIpOrders {
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub ips_to_add: Vec<IpAddr>,
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub ips_to_remove: Vec<IpAddr>,
    /// Another gateway has these too.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub contested_ips: Vec<IpAddr>,
}

/// Makes an evacuation's target the owner of addresses, before and after it runs its hook.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct MovableIpClaim {
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub ips: Vec<IpAddr>,
    /// The hook has succeeded, so it need not run again.
    pub is_routed: bool,
}
