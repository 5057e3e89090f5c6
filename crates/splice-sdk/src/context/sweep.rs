//! Ends streams whose clients hold resources and make no progress.

use std::time::{Duration, Instant};

use splice_proto::frame::AbortReason;

use super::{
    Context,
    table::{Framing, InputState, Notification},
};
use crate::{CloseReason, ConnectionId, StreamId};

/// A stream is ended if two consecutive sweeps find it in the same HTTP request, without an answer
/// to its Close frame, or in the same large message while other streams wait for reassembly space.
pub(super) const SWEEP_INTERVAL: Duration = Duration::from_secs(30);
/// How often failed streams are checked, and large messages while reassembly space is scarce.
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A failed stream stays paused for this many checks, which is 10 s.
const MAX_FAILURE_CHECK_COUNT: u8 = 40;

impl Context {
    pub(super) fn sweep_streams(&mut self) {
        if self.next_sweep <= self.now {
            self.next_sweep = self.now + SWEEP_INTERVAL;
            self.output_scratch = Default::default();
            self.end_overdue_streams();
        }
        if self.get_progress_deadline().is_some_and(|deadline| deadline <= self.now) {
            self.next_progress_check = self.now + PROGRESS_CHECK_INTERVAL;
            self.resume_failed_streams();
            if self.is_reassembly_space_scarce() {
                self.abort_stalled_messages();
            }
        }
    }

    pub(super) fn get_progress_deadline(&self) -> Option<Instant> {
        let has_failures =
            !self.table.pending_failures.is_empty() || !self.resume_requests.is_empty();
        (self.is_reassembly_space_scarce() || has_failures).then_some(self.next_progress_check)
    }

    /// Resumes the stream `id`, or the streams of that connection, at each check from now on. The
    /// gateway has already waited for the service.
    pub(super) fn receive_resume_request(&mut self, id: u64) {
        let connection = self.table.connections.get(&ConnectionId(id));
        let substreams = connection.into_iter().flat_map(|state| state.streams.iter().copied());
        for stream in substreams.chain([StreamId(id)]) {
            if let Some(state) = self.table.streams.get_mut(&stream) {
                state.failure_check_count = MAX_FAILURE_CHECK_COUNT;
                self.resume_requests.insert(stream);
            }
        }
    }

    fn is_reassembly_space_scarce(&self) -> bool {
        self.reassembly_pool.is_scarce() || !self.table.waiting_streams.is_empty()
    }

    /// A failure follows the unread input, so a service that never resumes would never learn of it.
    fn resume_failed_streams(&mut self) {
        self.resume_requests.retain(|stream| self.table.streams.get(stream).is_some());
        let failed_streams = self.table.pending_failures.keys().copied().map(StreamId);
        for stream in failed_streams.chain(self.resume_requests.iter().copied()) {
            let state = self.table.streams.get_mut(&stream);
            let Some(state) = state.filter(|state| state.is_paused) else { continue };
            if state.failure_check_count < MAX_FAILURE_CHECK_COUNT {
                state.failure_check_count += 1;
            } else {
                state.is_paused = false;
                self.table.notifications.push_back(Notification::Readable(stream));
            }
        }
    }

    fn end_overdue_streams(&mut self) {
        let waiting_streams = &self.table.waiting_streams;
        let mut overdue_streams = Vec::new();
        for (&stream, state) in self.table.streams.iter_mut() {
            let is_closing = matches!(state.framing, Framing::WebSocket { .. })
                && !state.is_sending
                && state.input_state == InputState::Open
                && (self.holder.tunnel(state.leg.tunnel))
                    .is_some_and(|tunnel| tunnel.backlog_bytes(state.leg.stream) == 0);
            let is_blocking_others = state.framing.reassembly_bytes() > 0
                && !waiting_streams.is_empty()
                && !waiting_streams.contains(&stream);
            let is_incomplete = state.is_waiting_for_client()
                && (is_closing || is_blocking_others || state.framing.is_incomplete_request())
                && self.holder.is_tunnel_attached(state.leg.tunnel);
            if std::mem::replace(&mut state.is_overdue, is_incomplete) && is_incomplete {
                overdue_streams.push((stream, is_closing));
            }
        }
        for (stream, is_closing) in overdue_streams {
            if is_closing {
                // The gateway still delivers the output, within its linger timeout.
                self.close_cleanly(stream, None, CloseReason::ClientReset(0));
            } else {
                self.abort_stream(stream, AbortReason::ClientTimeout);
            }
        }
    }

    /// While streams wait for reassembly space, takes it from stalled messages, largest first.
    fn abort_stalled_messages(&mut self) {
        let waiting_streams = &self.table.waiting_streams;
        let mut stalled_streams = Vec::new();
        for (&stream, state) in self.table.streams.iter_mut() {
            let is_waiting_for_client = state.is_waiting_for_client();
            if let Framing::WebSocket { decoder, .. } = &mut state.framing
                && decoder.reserved_bytes() > 0
                && decoder.check_stalled(
                    self.now,
                    is_waiting_for_client && !waiting_streams.contains(&stream),
                )
                && !waiting_streams.is_empty()
            {
                stalled_streams.push((decoder.reserved_bytes(), stream));
            }
        }
        stalled_streams.sort_unstable();
        while let Some((_, stream)) = stalled_streams.pop() {
            self.abort_stream(stream, AbortReason::ClientTimeout);
            if !self.reassembly_pool.is_scarce() {
                break;
            }
        }
    }
}
