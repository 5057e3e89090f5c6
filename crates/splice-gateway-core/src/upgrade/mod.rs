//! The transfer of connections from a running gateway process, the [`Predecessor`], to a new one,
//! its [`Successor`]. See `journal/gateway-upgrade.md`.
//!
//! | Predecessor | Successor | |
//! |---|---|---|
//! | | `Request` | |
//! | `Offer` | | The predecessor stops applying map changes, and keeps relaying. |
//! | | `Prepared` | The successor has the map and idle workers. |
//! | `Tunnel`, ..., `End` | | The predecessor's workers are frozen. |
//! | | `Commit` | The successor has imported everything, and has used no socket. |
//!
//! The upgrade is committed if and only if the send of `Commit` succeeds. The predecessor ends its
//! wait by shutting the channel down and reading what is queued, so both sides always agree.

pub mod format;
mod predecessor;
mod processes;
mod successor;
#[cfg(test)]
mod tests;

pub use predecessor::{Predecessor, PredecessorAction, PredecessorInput};
pub use processes::{ProcessSummary, ProcessTable};
pub use successor::{Successor, SuccessorAction, SuccessorInput};

/// Why an upgrade was not committed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum UpgradeError {
    #[error("no {0:?} within timeouts.upgrade_ms")]
    Timeout(format::Reply),
    #[error("the other process closed the upgrade socket")]
    Closed,
    #[error("the other process sent a message out of order")]
    Protocol,
}
