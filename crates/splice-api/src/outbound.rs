//! The connections that a process image opens, and whose fixed legs a gateway holds.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use splice_proto::id::{Epoch, InstanceId, MapVersion};
pub use splice_proto::outbound::{Destination, GatewayContact as OutboundGateway};

/// The default of [`OutboundSettings::max_connections`].
pub const DEFAULT_MAX_OUTBOUND_CONNECTIONS: u32 = 1024;

/// Where programs may connect without refusing a move. A service's lists add to the cluster's.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct OutboundSettings {
    /// A gateway carries the TCP connections to these, so they survive moves.
    pub destinations: Vec<Destination>,
    /// A move resets the other connections to these, and the UDP sessions.
    pub resettable: Vec<Destination>,
    /// The most connections of one service on one gateway. A service's value replaces the cluster's.
    pub max_connections: Option<u32>,
}

impl OutboundSettings {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// Replaces the fields of [`OutboundSettings`] that are present. It applies to later connections.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct OutboundUpdate {
    pub destinations: Option<Vec<Destination>>,
    pub resettable: Option<Vec<Destination>>,
    /// 0 returns to the default.
    pub max_connections: Option<u32>,
}

impl OutboundUpdate {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn apply_to(self, current: OutboundSettings) -> OutboundSettings {
        OutboundSettings {
            destinations: self.destinations.unwrap_or(current.destinations),
            resettable: self.resettable.unwrap_or(current.resettable),
            max_connections: self.max_connections.or(current.max_connections).filter(|&it| it > 0),
        }
    }
}

/// The cluster's settings.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ClusterOutbound {
    /// The map version of their last change.
    pub version: MapVersion,
    pub settings: OutboundSettings,
}

/// Where a gateway accepts the links of sidecars.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct OutboundListener {
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub address: SocketAddr,
    /// While a group has such gateways, no other gets outbound connections.
    pub is_dedicated: bool,
    /// It lacks an outbound address that can move, so it gets a connection only if no other answers.
    #[serde(default)]
    pub is_spare: bool,
}

/// What a gateway checks before it carries a service's outbound connections.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct OutboundAccess {
    /// Those that may run the program. Any other up to `last_epoch` is fenced.
    pub instances: Vec<InstanceId>,
    pub last_epoch: Epoch,
    pub holder_epoch: Epoch,
    pub failover_count: u32,
    /// They add to `GatewayGroup::outbound_destinations`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub destinations: Vec<Destination>,
    pub max_connections: u32,
}

/// What an instance needs to route its program's connections.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct OutboundView {
    /// The service's and the cluster's.
    pub destinations: Vec<Destination>,
    pub resettable: Vec<Destination>,
    /// In order of preference. It is empty while one may still have a replaced instance's writes.
    pub gateways: Vec<OutboundGateway>,
    /// No gateway of the group can carry them, so connections leave from the host.
    pub is_unsupported: bool,
    /// The service has a `udp://` URL, so a datagram from its server's port may be for a client.
    pub has_udp_url: bool,
}
