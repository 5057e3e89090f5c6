//! The failures of a state transfer.

use std::{convert::Infallible, io, time::Duration};

use postcard::{DeserializerError, SerializerError, UnexpectedEnd};
use splice_proto::{id::Epoch, tunnel::CheckpointError};

use super::record::{Kind, RecordError};
use crate::Error;

/// Why a transfer failed. A source then aborts its move, and a target tells its source.
#[derive(Debug, thiserror::Error)]
pub(crate) enum TransferError {
    #[error("the service has finished")]
    Finished,
    #[error("the connection between source and target failed: {0}")]
    Connection(#[from] io::Error),
    #[error("the state transfer made no progress for {0:?}")]
    IdleTimeout(Duration),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error("checkpoint record {0:?} is out of order")]
    UnexpectedRecord(Kind),
    #[error("checkpoint record {0:?} is inconsistent")]
    InconsistentRecord(Kind),
    #[error("the checkpoint is malformed: {0}")]
    Decoding(#[from] DeserializerError<UnexpectedEnd, Infallible>),
    #[error("cannot encode the checkpoint: {0}")]
    Encoding(#[from] SerializerError<Infallible, Infallible>),
    #[error(transparent)]
    Checkpoint(#[from] CheckpointError),
    #[error("the instance is not prepared for the move to epoch {0}")]
    NotPrepared(Epoch),
    #[error("the target's SDK or sidecar is of release 0.3.0 or older; it needs 0.4.0 or later")]
    OutdatedTarget,
    #[error("the service's snapshot failed: {0}")]
    Snapshot(Error),
    #[error("{0}")]
    Restore(Error),
    /// Has the reason of the target's `Failed` record.
    #[error("{reason}: {0}", reason = splice_api::RESTORE_FAILURE_REASON)]
    Rejected(String),
    /// Has the cause of the target's [`MoveRefusal`](crate::MoveRefusal).
    #[error("{0}")]
    Refused(String),
    #[error("a MoveHold deferred a checkpoint for more than the freeze timeout of {0:?}")]
    HoldTimeout(Duration),
    #[error("a move hook, or a handler, has blocked the replica's checkpoint")]
    SlowMoveHook,
    #[error("the replica answered no probe; allow UDP between the private addresses of hosts")]
    NoProbeAnswer,
    #[error("the replica has discarded its checkpoint")]
    ReplicaReleased,
    #[error(
        "the service's parts take {duration:.1?} to serialize, and clients would wait that long for the \
         target's replica; the limit is {limit:?}, so raise the freeze timeout or force the move"
    )]
    SlowParts { duration: Duration, limit: Duration },
    #[error(
        "the service's hooks allow no checkpoint during a move; set \
         Options::checkpoints_during_moves, or force the move to give up the replica"
    )]
    MoveHooks,
    #[error("no checkpoint was complete at the promotion")]
    NoCheckpoint,
}
