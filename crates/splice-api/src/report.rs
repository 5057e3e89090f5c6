//! Facts that agents and instances commit to the map.
//!
//! Each report is idempotent, and one that no longer applies is ignored without an error. Senders
//! retry until the call succeeds, and need no idempotency key.

use std::{os::unix::process::ExitStatusExt, process::ExitStatus};

use serde::{Deserialize, Serialize};
use splice_proto::id::{Epoch, InstanceId, MapVersion};

use crate::HandoverStatistics;

/// In the reason of an exit, it precedes the last output of the process.
pub const OUTPUT_SEPARATOR: &str = "; last output: ";

/// Returns `reason` without the output of a process, which may contain secrets in any encoding.
pub fn strip_process_output(reason: &str) -> &str {
    reason.split_once(OUTPUT_SEPARATOR).map_or(reason, |(summary, _)| summary)
}

/// In the reason of an abort, it precedes the error of the target's restore.
pub const RESTORE_FAILURE_REASON: &str = "the target cannot restore the checkpoint";
/// The start of the reason of an exit whose status the agent could not collect.
pub const UNKNOWN_EXIT_REASON: &str = "the process exited";
/// The reason of an exit that an agent has found at its start, as it does after a reboot.
pub const UNOBSERVED_EXIT_REASON: &str = "the process exited while the agent was not running";
/// JSON escapes a byte as up to six.
const MAX_REASON_BYTES: usize = 4096;
const KILL_MARKER: &str = "(SIGKILL)";
pub(crate) const REASON_MARKERS: [&str; 4] =
    [OUTPUT_SEPARATOR, RESTORE_FAILURE_REASON, UNKNOWN_EXIT_REASON, KILL_MARKER];

/// Why an instance has stopped. It decides whether a failover could repeat a crash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ExitCause {
    /// It ended or failed by itself, so its last input may be the cause.
    Exited,
    /// A signal from outside has ended it, or its host was lost.
    Killed,
    /// It stopped after SIGTERM.
    Terminated,
}

impl ExitCause {
    /// Returns the cause of an exit with `status`. A shell reports its command's signal as 128 more.
    pub fn from_status(status: ExitStatus) -> Self {
        const EXTERNAL_SIGNALS: [i32; 4] = [1, 2, 9, 15]; // SIGHUP, SIGINT, SIGKILL and SIGTERM
        let signal = status.signal().or(status.code().map(|code| code - 128));
        if signal.is_some_and(|it| EXTERNAL_SIGNALS.contains(&it)) {
            Self::Killed
        } else {
            Self::Exited
        }
    }

    /// Returns the cause of a report from release 0.4.0 or earlier, which has only a `reason`.
    pub fn infer_from_reason(reason: &str) -> Self {
        let summary = strip_process_output(reason);
        if reason.ends_with(" stopped: terminated") {
            Self::Terminated
        } else if summary.contains(KILL_MARKER) || summary.contains(UNKNOWN_EXIT_REASON) {
            Self::Killed
        } else {
            Self::Exited
        }
    }
}

/// A fact about the instance that the caller's certificate names.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum InstanceReport {
    /// It listens on its first address. This makes it the holder, or grants its move.
    Ready { pid: u32 },
    /// The source released the service to the grant with the target epoch `epoch`. Its replica
    /// reports that too, without statistics.
    Released { epoch: Epoch, statistics: HandoverStatistics },
    /// The source will never release to the target epoch `epoch`.
    Aborted {
        epoch: Epoch,
        reason: String,
        is_retryable: bool,
        /// The value of `Move::is_service_fault`.
        #[serde(default)]
        is_service_fault: bool,
        /// For how long the source has paused its clients, if it has.
        #[serde(default)]
        stall_us: Option<u64>,
        #[serde(default)]
        details: AbortDetails,
    },
    /// It holds the service at `epoch`. A promoted replica reports this once it has restored.
    Active { epoch: Epoch },
    /// Answers `InstanceView::activity_query`: it does not hold the service.
    Inactive { query: MapVersion },
    /// After a readdress, it no longer listens on the address of `epoch`: the old address after a
    /// release, the new one after an abort (even if it was never bound).
    Unbound { epoch: Epoch },
    /// It closed the links of every gateway that the roster of `version` removes.
    RosterApplied { version: MapVersion },
    /// `TerminationStarted` without a deadline. Control assumes `DEFAULT_TERMINATION_TIMEOUT`.
    MoveRequested,
    /// It will never run service code again. Without an agent, this also stands for its exit.
    Stopped {
        reason: String,
        #[serde(default)]
        cause: Option<ExitCause>,
    },
    /// Precedes `Ready`. While it is the holder, only a forced move starts a target.
    RefusesMoves { reason: String },
    /// It refuses the new streams that `InstanceView::refusals` of `version` cover.
    RefusalsApplied { version: MapVersion },
    /// The service has finished, and is deleted once its holder is gone. It needs
    /// `InstanceView::can_finish`.
    Finished,
    /// Answers `InstanceView::should_report_replica_support`, with the reason if it cannot
    /// replicate.
    ReplicaSupport { refusal: Option<String> },
    /// The holder has closed its gate, and the replica of `epoch` has acknowledged a checkpoint.
    ReplicaInSync { epoch: Epoch },
    /// The holder asks control to drop the replica of `epoch`.
    ReplicaLost { epoch: Epoch, reason: String },
    /// The replica of `epoch` does not hear the holder, and asks for its promotion.
    HolderLost { epoch: Epoch },
    /// Answers `InstanceView::replica_query`: control may keep this instance alone.
    ReplicaQueryAnswered { query: MapVersion },
    /// It has received `InstanceView::replica_query`. If both instances have, control keeps both.
    ReplicaQueryAcknowledged { query: MapVersion },
    /// It can keep a replica through a readdress, and supports the next replica of a move. With
    /// `can_checkpoint`, it also keeps its replica as a source. It precedes `ReplicaSupport`, and
    /// needs `InstanceView::accepts_move_protection`.
    MoveProtection { can_checkpoint: bool },
    /// The released placement of `epoch` waits for a gateway with clients that has not followed its
    /// redirect. It needs `InstanceView::min_redirect_epoch`.
    RedirectExtended { epoch: Epoch },
    /// The holder has received `InstanceView::replica_query`, but its event loop is busy or, with
    /// `is_isolated`, it hears no gateway. It needs `InstanceView::accepts_move_protection`.
    /// From a restored replica it means that no gateway has reached it, and needs
    /// `InstanceView::is_replica_probed`.
    ReplicaQueryDeferred { query: MapVersion, is_isolated: bool },
    /// The holder got SIGTERM and asks to be moved. It exits in `remaining_ms`, moved or not. It
    /// needs `InstanceView::accepts_termination_deadline`.
    TerminationStarted { remaining_ms: u64 },
    /// Its moves carry its running program, so only a takeover can deploy another. It needs
    /// `InstanceView::accepts_termination_deadline`.
    MovesAsImage,
    /// As a replica it can change its address, and as a holder it follows that change. It needs
    /// `InstanceView::accepts_termination_deadline`.
    SupportsReplicaReaddress,
    /// The replica also listens on `InstanceView::next_address` of `epoch`.
    ReplicaAddressBound { epoch: Epoch },
    /// After `InstanceView::next_address` of `epoch`, it uses only the address that control lists for it.
    ReplicaAddressSettled { epoch: Epoch },
    /// A declared transfer can deploy another program. `MovesAsImage` follows if it has an image.
    RunsAdapter { adapter: crate::AdapterProgram },
    /// The source has released to `epoch`, but keeps its frozen state, because the target has not
    /// confirmed its activation. It needs `InstanceView::may_retain_state`.
    StateRetained { epoch: Epoch },
}

/// Part of the refusal of a target that was launched for an adapter's image, and can restore none.
pub const MISSING_IMAGE_SUPPORT: &str = "the target's host has no image support";

/// What an aborted attempt has cost, and what it says about further ones.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct AbortDetails {
    /// Clients that the source closed, because they blocked the forced attempt.
    pub reset_connection_count: u64,
    /// The target has refused the source's state.
    pub is_target_refusal: bool,
    /// The move was refused, and a forced one may restart the service without its state.
    pub permits_takeover: bool,
}

/// A fact about an instance on the host that the caller's certificate names.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum AgentReport {
    /// Answers `AddressState::Adding`.
    AddressAdded { instance_id: InstanceId, epoch: Epoch },
    /// Answers `AddressState::Adding`: the address is not on the host.
    AddressFailed { instance_id: InstanceId, epoch: Epoch, reason: String },
    /// Answers `AddressState::Removing`.
    AddressRemoved { instance_id: InstanceId, epoch: Epoch },
    /// The process has exited or will never start, and all its addresses are removed.
    Exited {
        instance_id: InstanceId,
        reason: String,
        #[serde(default)]
        cause: Option<ExitCause>,
    },
    /// The host's program files differ from `AgentInstance::program_digest`.
    ProgramDiffers { instance_id: InstanceId, program_digest: u64 },
    /// Precedes `Exited` if the instance has left its `FINISH_FILE_PATH`.
    Finished { instance_id: InstanceId },
    /// The host shuts down, and stops this holder or replica in `remaining_ms`. It needs
    /// `ShutdownStatus::can_evacuate`.
    ShutdownStarted { instance_id: InstanceId, remaining_ms: u64 },
    /// Corrects `AgentInstance::files`, which it needs. It precedes `Exited`. `is_activated` tells
    /// whether a granted target has served.
    Files { instance_id: InstanceId, has_files: bool, is_activated: bool },
}

impl InstanceReport {
    /// Shortens a text of the service, so that control never refuses the report for its size.
    pub fn truncate_reason(&mut self) {
        if let Self::Aborted { reason, .. }
        | Self::Stopped { reason, .. }
        | Self::RefusesMoves { reason }
        | Self::ReplicaLost { reason, .. }
        | Self::ReplicaSupport { refusal: Some(reason) } = self
        {
            reason.truncate(reason.floor_char_boundary(MAX_REASON_BYTES));
        }
    }

    /// Returns whether clients are stalled until the report is committed.
    pub fn is_urgent(&self) -> bool {
        matches!(
            self,
            Self::HolderLost { .. }
                | Self::StateRetained { .. }
                | Self::ReplicaLost { .. }
                | Self::ReplicaQueryAcknowledged { .. }
                | Self::ReplicaQueryAnswered { .. }
        )
    }
}

impl AgentReport {
    /// Returns the instance that the report is about.
    pub fn instance_id(&self) -> InstanceId {
        match self {
            Self::AddressAdded { instance_id, .. }
            | Self::AddressFailed { instance_id, .. }
            | Self::AddressRemoved { instance_id, .. }
            | Self::ProgramDiffers { instance_id, .. }
            | Self::Finished { instance_id }
            | Self::Files { instance_id, .. }
            | Self::ShutdownStarted { instance_id, .. }
            | Self::Exited { instance_id, .. } => *instance_id,
        }
    }
}
