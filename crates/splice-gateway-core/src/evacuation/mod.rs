//! The commit of an evacuation, which passes a gateway's connections to another machine in batches.
//! See `journal/gateway-evacuation.md`.
//!
//! | [`Source`] | [`Target`] | |
//! |---|---|---|
//! | `Batch` | | The source has fenced the batch's flows, and buffers their packets. |
//! | | `Staged` or `Refused` | The target has imported the sockets, and keeps them fenced. |
//! | [`Decision`] | | The source has discarded its sockets, or has resumed them. |
//! | | `Active` | The target sends. The source forwards the buffered packets. |
//!
//! Only the source decides, and only once. The target sends nothing before it has read a commit, and
//! never acts on a timeout. So each connection has one sender, whatever is lost, repeated or delayed.

pub mod locator;
mod source;
mod target;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};
pub use source::{Source, SourceAction};
pub use target::{Target, TargetAction};

/// Numbers the batches of one evacuation from 1. An aborted batch's number is not used again.
#[derive(
    Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct BatchId(pub u64);

/// All that the source has decided. The latest replaces any that was lost.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decision {
    /// Each batch up to this one is committed or aborted.
    pub last_decided: BatchId,
    /// Each committed batch before this one is active.
    pub last_committed: BatchId,
}

/// From the target.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply {
    Staged(BatchId),
    Refused(BatchId),
    Active(BatchId),
    /// The target does not have this committed batch.
    Lost(BatchId),
}
