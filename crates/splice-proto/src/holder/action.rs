//! What a holder asks its driver to do.

use std::time::{Duration, Instant};

use crate::{
    frame::AbortReason,
    id::{Epoch, LinkId, StreamId, TunnelId},
    link::CloseReason,
    route::{Grant, Placement},
};

/// Work for the driver of a [`Holder`](super::Holder).
#[derive(Debug, PartialEq, Eq)]
pub enum Action<T> {
    /// Close the link without flushing it.
    Close { link: LinkId, reason: CloseReason },
    /// The instance holds the service: start service code, and report `Active` to control.
    Activated { epoch: Epoch },
    /// The tunnel's gateway restarted or timed out. An `Aborted` event follows for each stream.
    GatewayLost { tunnel: TunnelId, stream_count: usize },
    /// The tunnel broke the protocol: tell the service that these streams have failed.
    TunnelLost { tunnel: TunnelId, reason: AbortReason, streams: Vec<(StreamId, T)> },
    /// A move begins: connect to the target and copy state ahead, or call `abort_move`.
    StartTransfer(Grant),
    /// A readdress begins: listen on the placement, then call `handle_bound` or `abort_move`.
    Bind(Placement),
    /// The move or readdress will never happen. Drop the transfer, resume service code if it was
    /// frozen, and report to control. Clients have been stalled since `pause_time`.
    Aborted { epoch: Epoch, failure: MoveFailure, pause_time: Option<Instant> },
    /// `target` holds the service. Tell it, unless this is a readdress, and report to control.
    Released { target: Placement, freeze_duration: Duration },
    /// The placement of `epoch` keeps redirecting for a gateway that has not followed. Report to control.
    RedirectExtended { epoch: Epoch },
    /// Stop listening on this placement of a readdress, and report that to control.
    Unbind(Placement),
    /// Exit the process.
    Exit(ExitReason),
}

/// Why an instance has no more work.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ExitReason {
    /// It has released the service, and its redirect period is over.
    Moved,
    /// A later generation replaces it.
    Fenced,
}

/// Why a source aborted a move.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum MoveFailure {
    #[error("the move was cancelled")]
    Cancelled,
    #[error("gateway {gateway_name} cannot reach the target")]
    Vetoed { gateway_name: String },
    #[error("the target did not stage the checkpoint within the freeze timeout of {0:?}")]
    FreezeTimeout(Duration),
    /// The transfer or the bind failed. Another target may succeed.
    #[error("{0}")]
    Failed(String),
    /// The service's own snapshot or restore failed. Another attempt may succeed.
    #[error("{0}")]
    ServiceFailed(String),
    /// The service cannot move to any target.
    #[error("{0}")]
    Refused(String),
}

impl MoveFailure {
    /// Returns whether the service's own code has failed or refused, whatever the target.
    pub fn is_service_fault(&self) -> bool {
        matches!(self, Self::ServiceFailed(_) | Self::Refused(_))
    }

    /// Returns whether a move to another target may succeed.
    pub fn is_retryable(&self) -> bool {
        !matches!(self, Self::Refused(_) | Self::Cancelled)
    }
}
