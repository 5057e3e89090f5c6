//! The stored layouts of moves, operations and the reshuffle policy.

use std::collections::BTreeMap;

use serde_with::As;
use splice_api::*;
use splice_proto::id::*;

use super::{Stored, define_layouts};
use crate::{Since2, Since3, Since5};

define_layouts! {
    enum MoveMode {
        Move,
        Readdress,
    }

    enum AddressPolicy {
        Random,
        Fresh,
        Reuse,
        Return,
    }

    struct MoveRequest {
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

    enum MovePhase {
        Queued,
        Starting,
        Granted,
        Retiring,
        Finished,
    }

    enum MoveOutcome {
        Completed,
        Aborted,
        Refused,
        Cancelled,
        Failed,
    }

    struct HandoverStatistics {
        stall_us: u64,
        state_bytes: u64,
        connection_count: u64,
        #[serde(with = "As::<Since5>")]
        reset_connection_count: u64,
        #[serde(with = "As::<Since5>")]
        interrupted_work_count: u64,
    }

    struct Move {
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
        #[serde(with = "As::<Since3>")]
        is_service_fault: bool,
        #[serde(with = "As::<crate::Since4>")]
        aborted_stall_us: Option<u64>,
        #[serde(with = "As::<Since5>")]
        is_state_lost: bool,
        #[serde(with = "As::<Since5>")]
        reset_connection_count: u64,
        #[serde(with = "As::<Since5>")]
        gateway_stall_us: Option<u64>,
    }

    struct MoveBatchRequest {
        #[serde(with = "As::<Vec<Stored>>")]
        moves: Vec<MoveRequest>,
        dry_run: bool,
    }

    struct Selection {
        services: Vec<String>,
        host: Option<String>,
        group: Option<String>,
        labels: BTreeMap<String, String>,
    }

    struct ReshuffleRequest {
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

    struct EvacuateRequest {
        #[serde(with = "As::<Stored>")]
        address: AddressPolicy,
        force: bool,
        max_concurrent_moves: Option<u32>,
        dry_run: bool,
    }

    struct OperationPlan {
        operation_id: Option<MapVersion>,
        #[serde(with = "As::<Vec<Stored>>")]
        moves: Vec<PlannedMove>,
    }

    struct PlannedMove {
        service: String,
        source_host: Option<String>,
        move_id: Option<MoveId>,
        refusal: Option<String>,
        #[serde(with = "As::<Since5>")]
        loss: Option<String>,
    }

    enum OperationKind {
        Batch,
        Reshuffle,
        PolicyRound,
        Evacuation,
        Rollout,
        Rollback,
        Rebalance,
    }

    struct Operation {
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
        #[serde(with = "As::<Since5>")]
        state_loss_count: u32,
        #[serde(with = "As::<Since5>")]
        reset_connection_count: u64,
        #[serde(with = "As::<Since5<Vec<Stored>>>")]
        losses: Vec<MoveFailure>,
    }

    struct MoveFailure {
        service: String,
        reason: String,
        #[serde(with = "As::<Since3>")]
        is_service_fault: bool,
    }

    struct ReshufflePolicy {
        #[serde(with = "As::<Stored>")]
        mode: MoveMode,
        interval_ms: u64,
        #[serde(with = "As::<Stored>")]
        selection: Selection,
    }

    struct PolicyUpdate {
        #[serde(with = "As::<Option<Stored>>")]
        policy: Option<ReshufflePolicy>,
        expected_version: Option<MapVersion>,
    }

    struct PolicyStatus {
        #[serde(with = "As::<Option<Stored>>")]
        policy: Option<ReshufflePolicy>,
        version: MapVersion,
        operation_id: Option<MapVersion>,
        next_round_at_ms: Option<u64>,
        #[serde(with = "As::<Since2>")]
        halt_reason: Option<String>,
    }

    struct RolloutRequest {
        #[serde(with = "As::<Stored>")]
        selection: Selection,
        canary_count: Option<u32>,
        min_healthy_ms: Option<u64>,
        max_concurrent_moves: Option<u32>,
        skip_rollback: bool,
        force: bool,
        dry_run: bool,
    }

    struct RollbackRequest {
        #[serde(with = "As::<Stored>")]
        selection: Selection,
        max_concurrent_moves: Option<u32>,
        force: bool,
        dry_run: bool,
        #[serde(with = "As::<Since3>")]
        to_revision: Option<u32>,
    }
}
