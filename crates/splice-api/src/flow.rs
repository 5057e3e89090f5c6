//! Records of UDP flows. They keep a former owner's clients from the next owner of a port.

use std::{net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize};
use splice_proto::id::{Incarnation, ServiceId};

/// The most entries in one [`FlowReport`].
pub const MAX_FLOW_REPORT_LEN: usize = 2048;
/// A gateway reports an open flow again after this time, and any other after its idle timeout.
pub const FLOW_RENEWAL_INTERVAL: Duration = Duration::from_secs(300);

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
