//! What gateways and agents remember of a lost control cluster.
//!
//! After a restore, their watches fail with `ErrorCode::Conflict` until control has adopted the
//! holders that these documents name.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use splice_proto::{
    id::{InstanceId, LinkSecret, MapVersion},
    route::Route,
};

use crate::{AgentOrigin, ListenUrl};

/// The last view that a gateway applied. It is empty if the process has had none.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GatewayInventory {
    pub version: MapVersion,
    /// Identifies the control cluster that sent the view.
    pub quic_secret: Option<LinkSecret>,
    /// The names of the group's registered gateways.
    pub peers: Vec<String>,
    pub services: Vec<InventoryService>,
}

/// One service of a [`GatewayInventory`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct InventoryService {
    pub name: String,
    pub listen: Vec<ListenUrl>,
    pub route: Route,
}

/// The instances that an agent has started.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AgentInventory {
    pub origin: Option<AgentOrigin>,
    pub instances: Vec<InventoryInstance>,
}

/// One instance of an [`AgentInventory`]. A restarted agent knows only `instance_id`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct InventoryInstance {
    pub instance_id: InstanceId,
    pub pid: Option<u32>,
    pub command: Vec<String>,
    pub environment: BTreeMap<String, String>,
    pub working_directory: Option<String>,
}
