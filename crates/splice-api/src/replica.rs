//! Replicas and failovers.

use serde::{Deserialize, Serialize};
use splice_proto::id::{Epoch, InstanceId};

/// The upper limit of `ServiceSpec::replicas`.
pub const MAX_REPLICAS: u32 = 1;
/// The status warns of a holder whose checkpoints are further apart.
pub const SLOW_CHECKPOINT_INTERVAL_MS: u64 = 25;

/// A second instance that stores the holder's checkpoints, and replaces it if it is lost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Replica {
    pub instance_id: InstanceId,
    pub host: String,
    /// Known once the instance is ready.
    pub pid: Option<u32>,
    pub state: ReplicaState,
}

/// How far a replica is built.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    Starting,
    /// The holder is copying its state.
    Syncing,
    /// It protects the service.
    InSync,
}

/// The promotion of a replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Failover {
    pub service: String,
    /// The epoch of the promoted replica.
    pub epoch: Epoch,
    pub source_host: String,
    pub target_host: String,
    pub reason: String,
    pub promoted_at_ms: u64,
    /// When the replica reported that it had restored the service.
    pub activated_at_ms: Option<u64>,
    /// The shortest time that a gateway measured from the holder's last output to the replica's
    /// first. For a busy service, that is its clients' stall.
    #[serde(default)]
    pub silence_us: Option<u64>,
}

pub(crate) fn is_zero(count: &u32) -> bool {
    *count == 0
}
