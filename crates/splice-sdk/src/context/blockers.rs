//! Work that keeps a service from moving.

use splice_proto::frame::AbortReason;

use super::{Context, table::Framing};
use crate::StreamId;

/// An error of [`poll_prepare`](crate::Service::poll_prepare), `poll_freeze` or `snapshot` that
/// ends a move with this cause and without a retry. The reshuffle policy then readdresses the service.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the service refused the move: {0}")]
pub struct MoveRefusal(pub String);

const MAX_CAUSE_BYTES: usize = 512;
const CLOSE_SERVICE_RESTART: u16 = 1012;

#[derive(Default)]
pub(crate) struct Blockers {
    pub(crate) cause: Option<String>,
    pub(crate) is_move_forced: bool,
    /// The service has called `extend_prepare` since the source last checked its progress.
    pub(crate) is_prepare_extended: bool,
}

impl Context {
    /// Shows `cause` in the cluster's status as the reason that a move would be refused now.
    pub fn set_move_blocker(&mut self, cause: Option<&str>) {
        self.blockers.cause = cause.map(|it| it[..it.floor_char_boundary(MAX_CAUSE_BYTES)].into());
    }

    /// Returns whether the current move has `--force`, or follows SIGTERM. The service should then
    /// close the connections that block it, instead of returning a [`MoveRefusal`].
    pub fn is_move_forced(&self) -> bool {
        self.blockers.is_move_forced
    }

    /// Ends a stream that blocks a forced move, so that its client knows to retry. A WebSocket gets
    /// status 1012, and an unanswered request status 503. Any other stream is reset.
    pub fn interrupt_stream(&mut self, stream: StreamId) {
        match self.find_stream(stream).map(|(state, _)| &state.framing) {
            Some(Framing::WebSocket { .. } | Framing::Unanswered(_)) => {
                self.close_websocket(stream, CLOSE_SERVICE_RESTART, "the service is moving");
            }
            _ => self.abort_by_number(stream.0, AbortReason::Service(0)),
        }
    }

    /// Restarts the 5 s within which [`poll_prepare`](crate::Service::poll_prepare) must be ready
    /// or copy a part.
    pub fn extend_prepare(&mut self) {
        self.blockers.is_prepare_extended = true;
    }
}
