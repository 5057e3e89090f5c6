//! Moves, the operations that group them, and the reshuffle policy.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use splice_proto::id::{Epoch, MapVersion, MoveId};

use crate::Instance;

/// Begins the `Move::reason` of a completed move that kept the clients, but not the working directory.
pub const ABANDONED_FILES_REASON: &str = "its files stay behind on host";

/// Identifies a batch, reshuffle or evacuation: the map version that created it.
pub type OperationId = MapVersion;

/// What a move changes.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum MoveMode {
    /// A new process, with the service's state.
    #[default]
    Move,
    /// A new private address for the same process.
    Readdress,
}

/// How the target's private address is drawn from its host's pool.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum AddressPolicy {
    /// Any free address.
    #[default]
    Random,
    /// The address that has been unused longest.
    Fresh,
    /// The address most recently freed by another service, else `fresh`.
    Reuse,
    /// The service's previous address if it is free, else `reuse`.
    Return,
}

/// Asks for one move or readdress. It queues behind the service's earlier moves.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct MoveRequest {
    pub service: String,
    pub mode: MoveMode,
    /// The target host. `None` means the least loaded other host.
    pub to: Option<String>,
    pub address: AddressPolicy,
    /// Overrides one gateway's veto, closes the clients that block the move, and restarts a service
    /// whose state cannot move.
    pub force: bool,
    pub expected_version: Option<MapVersion>,
    /// The move is refused if it is still queued after this time. Default 60,000.
    pub queue_timeout_ms: Option<u64>,
    /// Attempts before an abort is final. Default 3.
    pub max_attempts: Option<u32>,
}

/// The progress of a move.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum MovePhase {
    /// Waits for admission.
    Queued,
    /// The agent starts the target or adds the address.
    Starting,
    /// The source may release the service.
    Granted,
    /// The new holder is committed. The old process or address is not yet gone.
    Retiring,
    Finished,
}

/// The result of a move.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum MoveOutcome {
    Completed,
    /// The last attempt was aborted. The source still holds the service.
    Aborted,
    /// The move was not admitted.
    Refused,
    Cancelled,
    /// The holder was lost or the service was deleted.
    Failed,
}

/// What the source measured during a handover.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct HandoverStatistics {
    /// Microseconds from freeze to release. 0 for a readdress.
    pub stall_us: u64,
    /// Bytes sent to the target, ahead of the freeze and during it.
    pub state_bytes: u64,
    pub connection_count: u64,
    /// Clients that the source closed, because they blocked this forced attempt.
    pub reset_connection_count: u64,
    /// Handlers and holds without an open stream that the forced move interrupted, in all attempts.
    pub interrupted_work_count: u64,
}

/// The record of a move or readdress.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Move {
    pub move_id: MoveId,
    pub operation_id: Option<MapVersion>,
    pub service: String,
    pub mode: MoveMode,
    pub phase: MovePhase,
    /// Set in the phases `retiring` and `finished`.
    pub outcome: Option<MoveOutcome>,
    /// Why the move, or its latest failed attempt, did not complete, or why its state is lost.
    pub reason: Option<String>,
    /// `reason` is a refusal of the service, or a failure of its snapshot or restore.
    #[serde(default)]
    pub is_service_fault: bool,
    /// What an unfinished move waits for.
    pub waiting_for: Option<String>,
    pub attempt_count: u32,
    pub source: Option<Instance>,
    pub target: Option<Instance>,
    /// The target's epoch.
    pub epoch: Option<Epoch>,
    /// The map version that committed the new holder.
    pub committed_version: Option<MapVersion>,
    pub statistics: Option<HandoverStatistics>,
    /// The longest freeze of the source in an attempt that was aborted.
    #[serde(default)]
    pub aborted_stall_us: Option<u64>,
    /// The old address is free and, unless this is a readdress, the old process has exited.
    pub is_source_freed: bool,
    pub requested_at_ms: u64,
    pub admitted_at_ms: Option<u64>,
    pub granted_at_ms: Option<u64>,
    pub committed_at_ms: Option<u64>,
    pub finished_at_ms: Option<u64>,
    /// The forced move was a takeover: the target started empty, and every client was reset.
    #[serde(default)]
    pub is_state_lost: bool,
    /// Clients that the source closed in all attempts, because they blocked the forced move.
    #[serde(default)]
    pub reset_connection_count: u64,
    /// The longest time that a gateway measured from the freeze to the target's first answer.
    #[serde(default)]
    pub gateway_stall_us: Option<u64>,
}

impl Move {
    /// Returns what the forced move has lost, if anything.
    pub fn describe_loss(&self) -> Option<String> {
        if self.is_state_lost {
            let reason = self.reason.as_deref().unwrap_or_default();
            return Some(format!("its state is lost and its clients are reset: {reason}"));
        }
        let count = self.reset_connection_count;
        let resets =
            (count > 0).then(|| format!("{count} clients that blocked the move are reset"));
        let files = self.reason.clone().filter(|it| it.starts_with(ABANDONED_FILES_REASON));
        files
            .into_iter()
            .chain(resets)
            .chain(self.describe_interrupted_work())
            .reduce(|a, b| a + "; " + &b)
    }

    /// Returns what the forced move has interrupted without closing a client, if anything.
    pub fn describe_interrupted_work(&self) -> Option<String> {
        let count = self.statistics?.interrupted_work_count;
        (count > 0).then(|| {
            format!(
                "{count} handlers or holds are interrupted, and their changes may be incomplete"
            )
        })
    }
}

/// Filters the list of unfinished and recently finished moves, which is ordered by `move_id`.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(default, deny_unknown_fields)]
pub struct MoveQuery {
    pub service: Option<String>,
    pub operation_id: Option<MapVersion>,
    pub is_finished: Option<bool>,
    /// Keeps only this many of the newest matches.
    pub limit: Option<usize>,
}

/// Asks for many moves in one commit.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct MoveBatchRequest {
    pub moves: Vec<MoveRequest>,
    pub dry_run: bool,
}

/// The services that match every field that is set. The default selects all.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct Selection {
    pub services: Vec<String>,
    pub host: Option<String>,
    pub group: Option<String>,
    pub labels: BTreeMap<String, String>,
}

impl std::fmt::Display for Selection {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut filters = self.services.clone();
        filters.extend(self.host.iter().map(|host| format!("on host {host}")));
        filters.extend(self.group.iter().map(|group| format!("in group {group}")));
        filters.extend(self.labels.iter().map(|(key, value)| format!("with {key}={value}")));
        match filters.is_empty() {
            true => write!(formatter, "all services"),
            false => write!(formatter, "services {}", filters.join(", ")),
        }
    }
}

/// Asks for one move of each selected service, in random order.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct ReshuffleRequest {
    pub mode: MoveMode,
    pub selection: Selection,
    pub address: AddressPolicy,
    pub force: bool,
    /// Each move starts at a random time within this period.
    pub spread_ms: u64,
    /// Limits this operation's moves in flight, below the scheduler's budgets.
    pub max_concurrent_moves: Option<u32>,
    pub dry_run: bool,
}

/// Asks to move every service off a host.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct EvacuateRequest {
    pub address: AddressPolicy,
    pub force: bool,
    /// Limits this operation's moves in flight, below the scheduler's budgets.
    pub max_concurrent_moves: Option<u32>,
    pub dry_run: bool,
}

/// The moves that a batch, reshuffle or evacuation queued, or would queue.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct OperationPlan {
    /// `None` for a dry run.
    pub operation_id: Option<MapVersion>,
    /// For a batch, in request order.
    pub moves: Vec<PlannedMove>,
}

/// One entry of an [`OperationPlan`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PlannedMove {
    pub service: String,
    pub source_host: Option<String>,
    /// `None` for a dry run or a refusal.
    pub move_id: Option<MoveId>,
    /// In a dry run, it includes a refusal that may have ended when the move is tried.
    pub refusal: Option<String>,
    /// In a dry run with `force`, what the move is known to lose, or may lose.
    #[serde(default)]
    pub loss: Option<String>,
}

/// What created an operation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    Batch,
    Reshuffle,
    PolicyRound,
    Evacuation,
    Rollout,
    Rollback,
    /// The scheduler moves services off busy hosts.
    Rebalance,
}

/// The progress of a group of moves.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Operation {
    pub operation_id: MapVersion,
    pub kind: OperationKind,
    /// The host of an evacuation.
    pub host: Option<String>,
    pub max_concurrent_moves: Option<u32>,
    pub total_count: u32,
    pub completed_count: u32,
    /// Moves that were refused, were aborted or failed.
    pub failed_count: u32,
    pub cancelled_count: u32,
    /// The first 100 failures.
    pub failures: Vec<MoveFailure>,
    pub started_at_ms: u64,
    /// Set when every move is finished, and the targets have been watched.
    pub finished_at_ms: Option<u64>,
    /// Targets that died, hung or failed their clients after their activation. `failures` lists them too.
    #[serde(default)]
    pub lost_count: u32,
    /// Why the operation cancelled its remaining moves.
    #[serde(default)]
    pub halt_reason: Option<String>,
    /// The operation that reverses a halted rollout.
    #[serde(default)]
    pub rollback_id: Option<MapVersion>,
    /// Completed moves with `is_state_lost`, and lost targets that have restarted empty.
    #[serde(default)]
    pub state_loss_count: u32,
    /// The sum of `Move::reset_connection_count`.
    #[serde(default)]
    pub reset_connection_count: u64,
    /// The first 100 forced moves that lost state or clients.
    #[serde(default)]
    pub losses: Vec<MoveFailure>,
}

impl Operation {
    /// Returns whether every move has completed, and no target was lost.
    pub fn has_succeeded(&self) -> bool {
        self.completed_count == self.total_count && self.lost_count == 0
    }

    /// Returns the number of moves that are finished, with any outcome.
    pub fn finished_count(&self) -> u32 {
        self.completed_count + self.failed_count + self.cancelled_count
    }
}

/// Why one service of an operation did not move.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct MoveFailure {
    pub service: String,
    pub reason: String,
    /// The value of `Move::is_service_fault`.
    #[serde(default)]
    pub is_service_fault: bool,
}

/// Moves each selected service once in every interval, at a random time, to a random address.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct ReshufflePolicy {
    pub mode: MoveMode,
    pub interval_ms: u64,
    pub selection: Selection,
}

/// Sets the recurring reshuffle, or with `policy: null` ends it.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct PolicyUpdate {
    pub policy: Option<ReshufflePolicy>,
    pub expected_version: Option<MapVersion>,
}

/// The recurring reshuffle and its progress.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PolicyStatus {
    pub policy: Option<ReshufflePolicy>,
    /// The map version that last set `policy`.
    pub version: MapVersion,
    /// The latest round.
    pub operation_id: Option<MapVersion>,
    pub next_round_at_ms: Option<u64>,
    /// Why the policy only readdresses, until it is set again.
    #[serde(default)]
    pub halt_reason: Option<String>,
}
