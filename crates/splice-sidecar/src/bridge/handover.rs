//! Connects the SDK's polls to [`ChildState`](super::state::ChildState), and sends its requests.

use std::{
    task::{Poll, ready},
    time::Duration,
};

use splice_sdk::{Context, MoveRefusal, Result};

use super::{
    Bridge,
    frame::{Event, PROTECTED_MOVE},
    hello::Version,
    requests::{Request, RequestKind},
    state::{Failure, Progress, Readiness},
};

/// No more parts are requested while this much waits to be written to the target.
const MAX_COPY_BACKLOG_BYTES: usize = 256 << 10;

impl Bridge {
    pub(super) fn start_declared_transfer(&mut self, context: &Context) {
        let mode = if self.hello.is_adapter() {
            // It never interrupts a handler. If it refuses a forced move, that becomes a takeover.
            0
        } else if context.is_move_protected() && self.hello.version == Version::V4 {
            PROTECTED_MOVE
        } else {
            context.is_move_forced().into()
        };
        self.channel.push_event(Event::Prepare, mode, &[]);
        self.state.handle_prepare();
        self.has_converged = false;
    }

    pub(super) fn poll_preparation(&mut self, context: &mut Context) -> Poll<Result> {
        let now = self.get_uptime(context);
        if self.has_converged
            && context.is_pause_next()
            && let Some(request) = self.state.start_quiesce(now)
        {
            self.send_request(request, &[]);
        }
        if self.state.is_awaiting_work() {
            context.extend_prepare();
        }
        let can_copy = context.copy_backlog_bytes() < MAX_COPY_BACKLOG_BYTES;
        let progress = self.state.poll_preparation(can_copy, now);
        if let Progress::Send(Request { kind: RequestKind::Copy, .. }) = progress {
            context.start_copy_slice();
        }
        if ready!(self.apply_progress(progress))? == Readiness::Converged {
            context.repeat_prepare_before_pause();
            self.has_converged = true;
        }
        self.poll_unanswered_requests(context)
    }

    pub(super) fn apply_progress<T>(&mut self, progress: Progress<T>) -> Poll<Result<T>> {
        match progress {
            Progress::Pending => Poll::Pending,
            Progress::Send(request) => {
                self.send_request(request, &[]);
                Poll::Pending
            }
            Progress::Ready(result) => Poll::Ready(result.map_err(|failure| match failure {
                Failure::Failed(reason) => reason.into(),
                Failure::Refused(cause) => MoveRefusal(cause).into(),
            })),
        }
    }

    pub(super) fn send_request(&mut self, request: Request, payload: &[u8]) {
        let id = match (self.hello.version, request.kind) {
            (Version::V4, _) => request.id.0,
            (Version::V3, RequestKind::Drain) => self.freeze_timeout.as_millis() as u64,
            (Version::V3, _) => 0,
        };
        self.channel.push_event(request.kind.get_frame_types().0, id, payload);
    }

    /// Returns the time of [`ChildState`](super::state::ChildState).
    pub(super) fn get_uptime(&self, context: &Context) -> Duration {
        context.now().saturating_duration_since(self.start_time)
    }

    fn poll_unanswered_requests(&mut self, context: &mut Context) -> Poll<Result> {
        let requests = &mut self.answers.unanswered_requests;
        if !context.is_move_forced() {
            return Poll::Ready(Ok(requests.check_size()?));
        }
        let streams = requests.take_excess();
        streams.iter().for_each(|&stream| context.interrupt_stream(stream));
        // Each `HttpClose` must reach the service before `Freeze`.
        if streams.is_empty() { Poll::Ready(Ok(())) } else { Poll::Pending }
    }
}
