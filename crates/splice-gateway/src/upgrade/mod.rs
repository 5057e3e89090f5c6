//! The transfer of connections from a running gateway process, the predecessor, to a new one, its
//! successor. `control` runs the two sides. See `journal/gateway-upgrade.md`.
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

mod channel;
pub(crate) mod messages;
mod worker;

pub(crate) use channel::{Channel, UpgradeListener};
pub(crate) use worker::{Commit, ExportRequest, Import};
