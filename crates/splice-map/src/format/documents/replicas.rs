//! The stored layouts of replicas and failovers.

use serde_with::As;
use splice_api::*;
use splice_proto::id::*;

use super::{Stored, define_layouts};

define_layouts! {
    struct Replica {
        instance_id: InstanceId,
        host: String,
        pid: Option<u32>,
        #[serde(with = "As::<Stored>")]
        state: ReplicaState,
    }

    enum ReplicaState {
        Starting,
        Syncing,
        InSync,
    }

    struct Failover {
        service: String,
        epoch: Epoch,
        source_host: String,
        target_host: String,
        reason: String,
        promoted_at_ms: u64,
        activated_at_ms: Option<u64>,
        #[serde(with = "As::<crate::Since5>")]
        silence_us: Option<u64>,
    }
}
