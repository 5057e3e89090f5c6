//! Work that keeps a service from moving.

use std::{
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

use splice_proto::frame::AbortReason;

use super::{Context, ending::CLOSE_RESTART, table::Framing};
use crate::StreamId;

/// An error of [`poll_prepare`](crate::Service::poll_prepare), `poll_freeze`, `snapshot` or a restore that
/// ends a move with this cause and without a retry. The reshuffle policy then readdresses the service.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the service refused the move: {0}")]
pub struct MoveRefusal(pub String);

const MAX_CAUSE_BYTES: usize = 512;
/// The source cannot tell when the cause of a target's refusal has ended.
const TARGET_REFUSAL_LISTING_DURATION: Duration = Duration::from_secs(30);

/// Returns the cause that the control thread's heartbeats carry, which is empty if there is none.
/// A process runs one instance, so it is global.
pub(crate) fn lock_reported_blocker() -> MutexGuard<'static, String> {
    static CAUSE: Mutex<String> = Mutex::new(String::new());
    CAUSE.lock().expect("no code panics with the lock")
}

#[derive(Default)]
pub(crate) struct Blockers {
    cause: Option<String>,
    /// With the end of its listing.
    target_refusal: Option<(String, Instant)>,
    pub(crate) is_move_forced: bool,
    /// The service has called `extend_prepare` since the source last checked its progress.
    pub(crate) is_prepare_extended: bool,
    pub(crate) should_repeat_prepare: bool,
    pub(crate) is_pause_next: bool,
}

impl Context {
    /// Shows `cause` in the cluster's status as the reason that a move would be refused now.
    pub fn set_move_blocker(&mut self, cause: Option<&str>) {
        self.blockers.cause = cause.map(truncate_cause);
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
                self.close_websocket(stream, CLOSE_RESTART, "the service is moving");
            }
            _ => self.abort_by_number(stream.0, AbortReason::Service(0)),
        }
    }

    /// Restarts the 5 s within which [`poll_prepare`](crate::Service::poll_prepare) must be ready
    /// or copy a part.
    pub fn extend_prepare(&mut self) {
        self.blockers.is_prepare_extended = true;
    }

    /// Has [`poll_prepare`](crate::Service::poll_prepare) polled again after it was ready, once the
    /// target has caught up with this move's copy. Work that stalls clients belongs there.
    pub fn repeat_prepare_before_pause(&mut self) {
        self.blockers.should_repeat_prepare = true;
    }

    /// Returns whether `poll_prepare` runs for [`Self::repeat_prepare_before_pause`].
    pub fn is_pause_next(&self) -> bool {
        self.blockers.is_pause_next
    }

    pub(crate) fn record_target_refusal(&mut self, cause: &str) {
        self.blockers.target_refusal =
            Some((truncate_cause(cause), self.now + TARGET_REFUSAL_LISTING_DURATION));
    }

    pub(crate) fn report_move_blocker(&self) {
        let refusal =
            self.blockers.target_refusal.as_ref().filter(|(_, end_time)| self.now < *end_time);
        let cause = self.blockers.cause.as_ref().or(refusal.map(|(cause, _)| cause));
        *lock_reported_blocker() = cause.cloned().unwrap_or_default();
    }
}

fn truncate_cause(cause: &str) -> String {
    cause[..cause.floor_char_boundary(MAX_CAUSE_BYTES)].replace(char::is_control, " ")
}
