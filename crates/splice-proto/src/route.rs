//! The part of the route map that the data path acts on.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::id::{
    Epoch, Generation, Incarnation, InstanceId, LinkSecret, MapVersion, MoveId, ServiceId,
};

/// Which instance holds a service, and which one may hold it next.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Route {
    pub service_id: ServiceId,
    /// The map version of the last change to this route.
    pub version: MapVersion,
    /// Every lower generation is fenced: gateways drop it and its instances stop.
    pub generation: Generation,
    /// `None` until the generation's first instance is ready.
    pub holder: Option<Placement>,
    pub pending: Option<Grant>,
}

/// One instance at one private address in one epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Placement {
    pub epoch: Epoch,
    pub instance_id: InstanceId,
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub private_address: SocketAddr,
    pub link_secret: LinkSecret,
}

impl Placement {
    /// Returns the TLS server name without which the instance does not answer a ClientHello.
    pub fn server_name(&self) -> String {
        format!("{}.link.splice.internal", self.link_secret)
    }
}

/// Permission for the holder to release a service to `target`.
///
/// It is a readdress if `target` names the holder's own instance.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Grant {
    pub move_id: MoveId,
    pub target: Placement,
    /// Overrides the veto of one gateway, and the refusal of a service that cannot snapshot.
    pub force: bool,
    /// An operator cancelled the move. The source aborts unless it has already released.
    pub cancel_requested: bool,
}

/// The gateway incarnations that were registered at one map version.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GatewayRoster {
    pub version: MapVersion,
    pub incarnations: Vec<Incarnation>,
}

impl GatewayRoster {
    /// Returns whether `incarnation` is known to be removed. One that is newer than this roster
    /// is not, so a new gateway can reach an instance that is cut off from control.
    pub fn is_removed(&self, incarnation: Incarnation) -> bool {
        incarnation.0 <= self.version.0 && !self.incarnations.contains(&incarnation)
    }
}
