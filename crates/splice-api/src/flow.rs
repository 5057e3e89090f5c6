//! Records of UDP flows. They keep a former owner's clients from the next owner of a port.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use splice_proto::id::{Incarnation, MapVersion, ServiceId};

/// The most entries in one [`FlowReport`].
pub const MAX_FLOW_REPORT_LEN: usize = 2048;
/// A gateway reports an open flow again after this time, and any other after its idle timeout.
pub const FLOW_RENEWAL_INTERVAL: Duration = Duration::from_secs(300);
/// An [`OwnerChange`] that has blocked for this long makes each sender a former flow.
pub const QUARANTINE_DELAY: Duration = Duration::from_secs(5);

/// A client address at a public address, and the service that it belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FlowBinding {
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub client_address: SocketAddr,
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub public_address: SocketAddr,
    pub service_id: ServiceId,
}

/// What a gateway knows of a flow. The log stores the variants by position.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum FlowStatus {
    /// Its source may be forged.
    Unconfirmed,
    Open,
    /// Its stream has ended, but its client still sends.
    Ended,
    /// Its client has been silent for the idle timeout, or it was evicted.
    Removed,
}

/// The changes of a gateway's flows. The log stores the fields by position.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FlowReport {
    pub incarnation: Incarnation,
    pub idle_timeout_ms: u64,
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<Vec<Object>>))]
    pub flows: Vec<(FlowBinding, FlowStatus)>,
}

/// What a gateway sends to control.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AccountedFlowReport {
    #[serde(flatten)]
    pub report: FlowReport,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub account: Option<FlowAccount>,
}

/// Says for which owner changes the map has all of a gateway's flows, once it has the report that
/// carries this. The log stores the fields by position.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FlowAccount {
    /// That of the gateway's view.
    pub record_epoch: MapVersion,
    /// The address and version of each.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<Vec<Object>>))]
    pub owner_changes: Vec<(SocketAddr, MapVersion)>,
    /// The gateway has stopped, so this also covers every later change.
    pub is_final: bool,
    /// The same until its next account, before whose commit the gateway admits no flow.
    #[serde(default)]
    pub is_evacuated: bool,
}

/// A service's loss of a UDP listen address, for which some gateway has not accounted yet.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct OwnerChange {
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub address: SocketAddr,
    pub version: MapVersion,
    /// The former owner. If there are several, no service has this id.
    pub service_id: ServiceId,
    /// The IPs of a wildcard `address` that had other owners, which keep them.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub exempt_ips: Vec<IpAddr>,
    /// No gateway may give another service a new flow. Otherwise only `unaccounted_gateways` may not.
    pub is_blocking: bool,
    /// It may list gateways that have accounted since.
    pub unaccounted_gateways: Vec<String>,
}

/// One gateway's flow in the map.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FlowRecord {
    pub binding: FlowBinding,
    pub incarnation: Incarnation,
}

/// A flow whose service has lost its public address, or whose stream has ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FormerFlow {
    pub record: FlowRecord,
    /// The service had the port on every gateway's IP.
    pub is_wildcard: bool,
}

/// The changes of the former flows in a gateway's view.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct FormerFlowChanges {
    /// `added` lists every former flow, as it does in each snapshot.
    pub is_complete: bool,
    pub added: Vec<FormerFlow>,
    pub removed: Vec<FlowRecord>,
    /// The version of the last restore. Present if the lists are complete and control takes accounts.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub record_epoch: Option<MapVersion>,
    /// With `record_epoch`: the incarnation of each gateway's last account, unless that was final.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub running_incarnations: BTreeMap<String, Incarnation>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub owner_changes: Vec<OwnerChange>,
    /// The addresses whose owner change has ended.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub finished_addresses: Vec<SocketAddr>,
}

impl FlowBinding {
    /// Drops the IPv6 flow labels and scopes, which the map does not store.
    pub fn to_canonical(self) -> Self {
        let [client_address, public_address] =
            [self.client_address, self.public_address].map(|it| (it.ip(), it.port()).into());
        Self { client_address, public_address, ..self }
    }
}

impl FormerFlowChanges {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}
