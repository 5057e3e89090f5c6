//! Work that keeps a service from moving.

use std::sync::LazyLock;

use splice_api::AbortDetails;
use splice_proto::{frame::AbortReason, holder::MoveFailure};
use tokio::sync::watch;

use super::{Context, ending::CLOSE_RESTART, table::Framing};
use crate::StreamId;

/// An error of [`poll_prepare`](crate::Service::poll_prepare), `poll_freeze`, `snapshot` or a restore that
/// ends a move with this cause and without a retry. The reshuffle policy then readdresses the service.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the service refused the move: {0}")]
pub struct MoveRefusal(pub String);

const MAX_CAUSE_BYTES: usize = 512;

/// The cause that the control thread's heartbeats carry, which is empty if there is none.
/// A process runs one instance, so it is global.
pub(crate) static REPORTED_BLOCKER: LazyLock<watch::Sender<String>> =
    LazyLock::new(Default::default);

#[derive(Default)]
pub(crate) struct Blockers {
    /// The current attempt's target has refused the state.
    pub(crate) is_target_refusal: bool,
    /// The streams that `interrupt_stream` has ended since the last report of an attempt.
    pub(crate) interrupted_count: u64,
    /// The calls of `interrupt_stream` without an open stream, since the last release.
    pub(crate) interrupted_work_count: u64,
    pub(crate) is_move_forced: bool,
    pub(crate) is_move_protected: bool,
    /// The service has called `extend_prepare` since the source last checked its progress.
    pub(crate) is_prepare_extended: bool,
    pub(crate) should_repeat_prepare: bool,
    pub(crate) is_pause_next: bool,
}

impl Context {
    /// Shows `cause` in the cluster's status and in dry runs as the reason that a move would be refused now.
    pub fn set_move_blocker(&mut self, cause: Option<&str>) {
        let cause = cause.map(truncate_cause).unwrap_or_default();
        REPORTED_BLOCKER.send_if_modified(|current| {
            let is_changed = *current != cause;
            *current = cause;
            is_changed
        });
    }

    /// Returns whether the current move has `--force`, or follows SIGTERM. The service should then
    /// close the connections that block it, instead of returning a [`MoveRefusal`].
    pub fn is_move_forced(&self) -> bool {
        self.blockers.is_move_forced
    }

    /// Returns how long the current move may pause the service. The retry of a forced move, and the
    /// last move before an exit, may exceed [`Options::freeze_timeout`](crate::Options).
    pub fn get_freeze_timeout(&self) -> std::time::Duration {
        self.holder.get_freeze_timeout()
    }

    /// Returns whether the current move must be refused if it would cost the service its replica.
    pub fn is_move_protected(&self) -> bool {
        self.blockers.is_move_protected
    }

    /// Ends a stream that blocks a forced move, so that its client knows to retry. A WebSocket gets
    /// status 1012, and an unanswered request status 503. Any other stream is reset.
    /// If `stream` is not open, or is 0, the move only reports that it has interrupted some work.
    pub fn interrupt_stream(&mut self, stream: StreamId) {
        let Some((state, tunnel)) = self.find_stream(stream) else {
            self.blockers.interrupted_work_count += u64::from(self.blockers.is_move_forced);
            return self.abort_by_number(stream.0, AbortReason::Service(0));
        };
        // A stream that the service has finished loses nothing.
        let is_loss = state.is_sending || matches!(state.framing, Framing::Unanswered(_));
        if is_loss {
            tunnel.announce_interruption(state.leg.stream);
        }
        match state.framing {
            Framing::WebSocket { .. } | Framing::Unanswered(_) => {
                self.close_websocket(stream, CLOSE_RESTART, "the service is moving");
            }
            _ => self.abort_by_number(stream.0, AbortReason::Service(0)),
        }
        self.blockers.interrupted_count += u64::from(is_loss);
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

    /// Returns what control needs to know of the attempt that `failure` has ended.
    pub(crate) fn take_abort_details(&mut self, failure: &MoveFailure) -> AbortDetails {
        let is_finishing = self.is_finishing();
        let (blockers, options) = (&mut self.blockers, &self.options);
        AbortDetails {
            reset_connection_count: std::mem::take(&mut blockers.interrupted_count),
            is_target_refusal: std::mem::take(&mut blockers.is_target_refusal),
            permits_takeover: matches!(failure, MoveFailure::Refused(_))
                && (options.restarts_if_forced || options.move_refusal.is_some())
                && !is_finishing,
        }
    }
}

fn truncate_cause(cause: &str) -> String {
    cause[..cause.floor_char_boundary(MAX_CAUSE_BYTES)].replace(char::is_control, " ")
}
