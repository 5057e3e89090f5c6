//! The stored layouts of replicas and failovers.

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::*;
use splice_proto::id::*;

use super::{Stored, register_layout};

#[derive(Serialize, Deserialize)]
#[serde(remote = "Replica")]
struct StoredReplica {
    instance_id: InstanceId,
    host: String,
    pid: Option<u32>,
    #[serde(with = "As::<Stored>")]
    state: ReplicaState,
}
register_layout!(Replica, StoredReplica);

#[derive(Serialize, Deserialize)]
#[serde(remote = "ReplicaState")]
enum StoredReplicaState {
    Starting,
    Syncing,
    InSync,
}
register_layout!(ReplicaState, StoredReplicaState);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Failover")]
struct StoredFailover {
    service: String,
    epoch: Epoch,
    source_host: String,
    target_host: String,
    reason: String,
    promoted_at_ms: u64,
    activated_at_ms: Option<u64>,
}
register_layout!(Failover, StoredFailover);
