//! What the leader keeps for diagnostics.

use super::{events::EventHistory, logs::LogRelay};

#[derive(Default)]
pub(crate) struct Diagnostics {
    pub(super) events: parking_lot::Mutex<EventHistory>,
    pub(super) logs: LogRelay,
}
