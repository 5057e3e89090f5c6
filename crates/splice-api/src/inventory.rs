//! What gateways, agents and instances remember of a lost control cluster.
//!
//! After a restore, their watches fail with `ErrorCode::Conflict` until control has adopted the
//! holders that these documents name.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use splice_proto::{
    id::{Epoch, InstanceId, LinkSecret, MapVersion, ServiceId},
    route::{Placement, Route},
};

use crate::{
    AgentOrigin, GatewayPeer, GatewayService, GatewayView, ListenUrl, ReshufflePolicy, Revocations,
};

/// Only a control cluster that has restored another one's backup reaches this version.
pub const MIN_RESTORED_VERSION: MapVersion = MapVersion(1 << 40);

/// The settings of the cluster that gateways keep for a restore. They hold no secret.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ClusterSummary {
    pub revocations: Revocations,
    /// The names of the registered gateways, by group.
    pub gateways: BTreeMap<String, Vec<String>>,
    pub cordoned_hosts: Vec<String>,
    pub policy: Option<ReshufflePolicy>,
    pub safeguards: ClusterSafeguards,
}

/// What the cluster remembers in order to refuse or withhold an action.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ClusterSafeguards {
    pub policy_halt_reason: Option<String>,
    pub is_rebalancing_halted: bool,
    pub failed_program_digests: BTreeSet<u64>,
    pub irreversible_deployments: BTreeSet<MapVersion>,
    pub expired_gateways: BTreeSet<String>,
    pub drained_expired_gateways: BTreeSet<String>,
}

/// The settings of a service that gateways keep for a restore. They hold no secret.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ServiceSummary {
    pub has_agent: bool,
    pub replica_count: u32,
    /// The replica, if it is in sync.
    pub replica: Option<Placement>,
    pub running_revision_index: u32,
    pub latest_revision_index: u32,
    pub is_latest_failed: bool,
    /// During a trial, the revision with which the service would restart.
    pub fallback_revision_index: Option<u32>,
    /// The deployment that an undo would reverse.
    pub deployment: Option<DeploymentSummary>,
}

/// A change of a service's revision.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct DeploymentSummary {
    pub version: MapVersion,
    pub previous_revision_index: u32,
    pub revision_index: u32,
}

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
    /// The records of `peers`. Empty before release 0.4.0.
    #[serde(default)]
    pub peer_records: Vec<GatewayPeer>,
    /// `None` if the gateway or the lost cluster predates release 0.4.0.
    pub summary: Option<Box<ClusterSummary>>,
}

impl GatewayInventory {
    /// Describes the snapshot `view` of map `version`.
    pub fn from_view(
        version: MapVersion,
        GatewayView { group, services, .. }: GatewayView,
    ) -> Self {
        let (quic_secret, peer_records, summary) =
            group.map(|it| (Some(it.quic_secret), it.peers, it.summary)).unwrap_or_default();
        let peers = peer_records.iter().map(|peer| peer.name.clone()).collect();
        let describe_service = |GatewayService { name, listen, route, summary, .. }| {
            InventoryService { name, listen, route, summary }
        };
        let services = services.into_iter().map(describe_service).collect();
        Self { version, quic_secret, peers, services, peer_records, summary }
    }
}

/// One service of a [`GatewayInventory`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct InventoryService {
    pub name: String,
    pub listen: Vec<ListenUrl>,
    pub route: Route,
    pub summary: Option<ServiceSummary>,
}

/// The instances that an agent has started.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AgentInventory {
    pub origin: Option<AgentOrigin>,
    pub instances: Vec<InventoryInstance>,
    #[serde(default)]
    pub revocations: Revocations,
    #[serde(default)]
    pub directories: Vec<crate::InventoryDirectory>,
}

impl AgentInventory {
    /// Returns whether the agent has kept a list of revocations, unlike one that has lost its disk.
    /// Before release 0.4.0, only the command of an instance shows that for an empty list.
    pub fn has_revocations(&self) -> bool {
        self.revocations != Revocations::default()
            || self.instances.iter().any(|instance| !instance.command.is_empty())
    }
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
    /// Its process runs, and was not told to end. `None` in a log that release 0.2.0 stored.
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
