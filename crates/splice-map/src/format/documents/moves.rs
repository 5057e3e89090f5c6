//! The stored layouts of moves, operations and the reshuffle policy.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::*;
use splice_proto::id::*;

use super::{Stored, register_layout};
use crate::{Since2, Since3};

#[derive(Serialize, Deserialize)]
#[serde(remote = "MoveMode")]
enum StoredMoveMode {
    Move,
    Readdress,
}
register_layout!(MoveMode, StoredMoveMode);

#[derive(Serialize, Deserialize)]
#[serde(remote = "AddressPolicy")]
enum StoredAddressPolicy {
    Random,
    Fresh,
    Reuse,
    Return,
}
register_layout!(AddressPolicy, StoredAddressPolicy);

#[derive(Serialize, Deserialize)]
#[serde(remote = "MoveRequest")]
struct StoredMoveRequest {
    service: String,
    #[serde(with = "As::<Stored>")]
    mode: MoveMode,
    to: Option<String>,
    #[serde(with = "As::<Stored>")]
    address: AddressPolicy,
    force: bool,
    expected_version: Option<MapVersion>,
    queue_timeout_ms: Option<u64>,
    max_attempts: Option<u32>,
}
register_layout!(MoveRequest, StoredMoveRequest);

#[derive(Serialize, Deserialize)]
#[serde(remote = "MovePhase")]
enum StoredMovePhase {
    Queued,
    Starting,
    Granted,
    Retiring,
    Finished,
}
register_layout!(MovePhase, StoredMovePhase);

#[derive(Serialize, Deserialize)]
#[serde(remote = "MoveOutcome")]
enum StoredMoveOutcome {
    Completed,
    Aborted,
    Refused,
    Cancelled,
    Failed,
}
register_layout!(MoveOutcome, StoredMoveOutcome);

#[derive(Serialize, Deserialize)]
#[serde(remote = "HandoverStatistics")]
struct StoredHandoverStatistics {
    stall_us: u64,
    state_bytes: u64,
    connection_count: u64,
}
register_layout!(HandoverStatistics, StoredHandoverStatistics);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Move")]
struct StoredMove {
    move_id: MoveId,
    operation_id: Option<MapVersion>,
    service: String,
    #[serde(with = "As::<Stored>")]
    mode: MoveMode,
    #[serde(with = "As::<Stored>")]
    phase: MovePhase,
    #[serde(with = "As::<Option<Stored>>")]
    outcome: Option<MoveOutcome>,
    reason: Option<String>,
    waiting_for: Option<String>,
    attempt_count: u32,
    #[serde(with = "As::<Option<Stored>>")]
    source: Option<Instance>,
    #[serde(with = "As::<Option<Stored>>")]
    target: Option<Instance>,
    epoch: Option<Epoch>,
    committed_version: Option<MapVersion>,
    #[serde(with = "As::<Option<Stored>>")]
    statistics: Option<HandoverStatistics>,
    is_source_freed: bool,
    requested_at_ms: u64,
    admitted_at_ms: Option<u64>,
    granted_at_ms: Option<u64>,
    committed_at_ms: Option<u64>,
    finished_at_ms: Option<u64>,
}
register_layout!(Move, StoredMove);

#[derive(Serialize, Deserialize)]
#[serde(remote = "MoveBatchRequest")]
struct StoredMoveBatchRequest {
    #[serde(with = "As::<Vec<Stored>>")]
    moves: Vec<MoveRequest>,
    dry_run: bool,
}
register_layout!(MoveBatchRequest, StoredMoveBatchRequest);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Selection")]
struct StoredSelection {
    services: Vec<String>,
    host: Option<String>,
    group: Option<String>,
    labels: BTreeMap<String, String>,
}
register_layout!(Selection, StoredSelection);

#[derive(Serialize, Deserialize)]
#[serde(remote = "ReshuffleRequest")]
struct StoredReshuffleRequest {
    #[serde(with = "As::<Stored>")]
    mode: MoveMode,
    #[serde(with = "As::<Stored>")]
    selection: Selection,
    #[serde(with = "As::<Stored>")]
    address: AddressPolicy,
    force: bool,
    spread_ms: u64,
    max_concurrent_moves: Option<u32>,
    dry_run: bool,
}
register_layout!(ReshuffleRequest, StoredReshuffleRequest);

#[derive(Serialize, Deserialize)]
#[serde(remote = "EvacuateRequest")]
struct StoredEvacuateRequest {
    #[serde(with = "As::<Stored>")]
    address: AddressPolicy,
    force: bool,
    max_concurrent_moves: Option<u32>,
    dry_run: bool,
}
register_layout!(EvacuateRequest, StoredEvacuateRequest);

#[derive(Serialize, Deserialize)]
#[serde(remote = "OperationPlan")]
struct StoredOperationPlan {
    operation_id: Option<MapVersion>,
    #[serde(with = "As::<Vec<Stored>>")]
    moves: Vec<PlannedMove>,
}
register_layout!(OperationPlan, StoredOperationPlan);

#[derive(Serialize, Deserialize)]
#[serde(remote = "PlannedMove")]
struct StoredPlannedMove {
    service: String,
    source_host: Option<String>,
    move_id: Option<MoveId>,
    refusal: Option<String>,
}
register_layout!(PlannedMove, StoredPlannedMove);

#[derive(Serialize, Deserialize)]
#[serde(remote = "OperationKind")]
enum StoredOperationKind {
    Batch,
    Reshuffle,
    PolicyRound,
    Evacuation,
    Rollout,
    Rollback,
    Rebalance,
}
register_layout!(OperationKind, StoredOperationKind);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Operation")]
struct StoredOperation {
    operation_id: MapVersion,
    #[serde(with = "As::<Stored>")]
    kind: OperationKind,
    host: Option<String>,
    max_concurrent_moves: Option<u32>,
    total_count: u32,
    completed_count: u32,
    failed_count: u32,
    cancelled_count: u32,
    #[serde(with = "As::<Vec<Stored>>")]
    failures: Vec<MoveFailure>,
    started_at_ms: u64,
    finished_at_ms: Option<u64>,
    #[serde(with = "As::<Since2>")]
    lost_count: u32,
    #[serde(with = "As::<Since2>")]
    halt_reason: Option<String>,
    #[serde(with = "As::<Since2>")]
    rollback_id: Option<MapVersion>,
}
register_layout!(Operation, StoredOperation);

#[derive(Serialize, Deserialize)]
#[serde(remote = "MoveFailure")]
struct StoredMoveFailure {
    service: String,
    reason: String,
}
register_layout!(MoveFailure, StoredMoveFailure);

#[derive(Serialize, Deserialize)]
#[serde(remote = "ReshufflePolicy")]
struct StoredReshufflePolicy {
    #[serde(with = "As::<Stored>")]
    mode: MoveMode,
    interval_ms: u64,
    #[serde(with = "As::<Stored>")]
    selection: Selection,
}
register_layout!(ReshufflePolicy, StoredReshufflePolicy);

#[derive(Serialize, Deserialize)]
#[serde(remote = "PolicyUpdate")]
struct StoredPolicyUpdate {
    #[serde(with = "As::<Option<Stored>>")]
    policy: Option<ReshufflePolicy>,
    expected_version: Option<MapVersion>,
}
register_layout!(PolicyUpdate, StoredPolicyUpdate);

#[derive(Serialize, Deserialize)]
#[serde(remote = "PolicyStatus")]
struct StoredPolicyStatus {
    #[serde(with = "As::<Option<Stored>>")]
    policy: Option<ReshufflePolicy>,
    version: MapVersion,
    operation_id: Option<MapVersion>,
    next_round_at_ms: Option<u64>,
    #[serde(with = "As::<Since2>")]
    halt_reason: Option<String>,
}
register_layout!(PolicyStatus, StoredPolicyStatus);

#[derive(Serialize, Deserialize)]
#[serde(remote = "RolloutRequest")]
struct StoredRolloutRequest {
    #[serde(with = "As::<Stored>")]
    selection: Selection,
    canary_count: Option<u32>,
    min_healthy_ms: Option<u64>,
    max_concurrent_moves: Option<u32>,
    skip_rollback: bool,
    force: bool,
    dry_run: bool,
}
register_layout!(RolloutRequest, StoredRolloutRequest);

#[derive(Serialize, Deserialize)]
#[serde(remote = "RollbackRequest")]
struct StoredRollbackRequest {
    #[serde(with = "As::<Stored>")]
    selection: Selection,
    max_concurrent_moves: Option<u32>,
    force: bool,
    dry_run: bool,
    #[serde(with = "As::<Since3>")]
    to_revision: Option<u32>,
}
register_layout!(RollbackRequest, StoredRollbackRequest);
