//! What gateways, agents and instances remember of a lost control cluster.
//!
//! After a restore, their watches fail with `ErrorCode::Conflict` until control has adopted the
//! holders that these documents name.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use splice_proto::{
    id::{Epoch, InstanceId, LinkSecret, MapVersion, ServiceId},
    route::Route,
};

use crate::{AgentOrigin, ListenUrl, Revocations};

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
    #[serde(default)]
    pub revocations: Revocations,
}

/// One instance of an [`AgentInventory`]. An agent that has lost its disk knows only `instance_id` and
/// `is_live`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct InventoryInstance {
    pub instance_id: InstanceId,
    pub pid: Option<u32>,
    pub command: Vec<String>,
    pub environment: BTreeMap<String, String>,
    pub working_directory: Option<String>,
    /// Its process runs, and was not told to end. `None` from an agent of release 0.2.0.
    pub is_live: Option<bool>,
    pub service_id: Option<ServiceId>,
    /// That of its oldest address.
    pub epoch: Option<Epoch>,
    pub program_digest: Option<u64>,
}

/// The last view that an instance had. It is later than the gateways' if they were cut off.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct InstanceInventory {
    pub service_name: String,
    pub host: String,
    /// `None` if it has had no view.
    pub route: Option<Route>,
    /// It was told to retire or stop.
    pub is_ending: bool,
    /// Its service asked for a replica.
    #[serde(default)]
    pub is_replicated: bool,
}
