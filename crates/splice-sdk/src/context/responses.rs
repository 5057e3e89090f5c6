//! Answers HTTP requests, at once or in parts.

use splice_proto::frame::AbortReason;

use super::{
    Context,
    table::{Framing, Notification},
};
use crate::{CloseReason, HttpResponse, StreamId, http::encoder::Continuation};

impl Context {
    /// Answers a [deferred](HttpResponse::Deferred) request, on whichever instance holds the
    /// service. It does nothing if the request is answered or its client is gone.
    ///
    /// After an upgrade the service may send at once, and `handle_open` follows the current handler.
    pub fn respond(&mut self, stream: StreamId, response: HttpResponse) {
        let Some((state, _)) = self.find_stream(stream) else { return };
        let Framing::Unanswered(encoder) = &state.framing else { return };
        let Some((bytes, continuation)) = encoder.encode_response(response) else { return };
        crate::error_counts::count_response(&bytes);
        let framing = match continuation {
            Continuation::End => return self.end_exchange(stream, &bytes),
            Continuation::Body(coding) => Framing::Response(coding),
            Continuation::WebSocket => {
                self.table.notifications.push_back(Notification::Upgraded(stream));
                Framing::websocket()
            }
        };
        self.replace_framing(stream, framing);
        self.send_raw(stream, &bytes);
    }

    /// Adds `data` to the body of `stream`, if that is a streamed response.
    #[cold]
    pub(super) fn send_body_part(&mut self, stream: StreamId, data: &[u8]) {
        let Some((state, _)) = self.find_stream(stream) else { return };
        let Framing::Response(coding) = &mut state.framing else { return };
        match coding.encode_part(data) {
            Some(bytes) => self.send_raw(stream, &bytes),
            None => self.abort_for_wrong_length(stream),
        }
    }

    /// Ends and removes `stream` if it is an unanswered request or a streamed response.
    pub(super) fn finish_response(&mut self, stream: StreamId) {
        match self.find_stream(stream).map(|(state, _)| &state.framing) {
            Some(Framing::Unanswered(_)) => {
                self.respond(stream, HttpResponse::error(503, "the service closed the request"));
            }
            Some(Framing::Response(coding)) => match coding.encode_end() {
                Some(bytes) => self.end_exchange(stream, bytes),
                None => self.abort_for_wrong_length(stream),
            },
            _ => {}
        }
    }

    fn end_exchange(&mut self, stream: StreamId, last_bytes: &[u8]) {
        let Some((state, tunnel)) = self.find_stream(stream) else { return };
        if std::mem::take(&mut state.is_sending)
            && tunnel.send_data(state.leg.stream, last_bytes).is_err()
        {
            self.handle_refused_output(stream);
        }
        let failure = self.table.pending_failures.get(&stream.0).copied();
        self.close_cleanly(stream, None, failure.unwrap_or(CloseReason::Finished));
        self.holder.enforce_backlog_budget();
    }

    fn abort_for_wrong_length(&mut self, stream: StreamId) {
        tracing::error!(%stream, "the length of a streamed body differs from its Content-Length");
        self.abort_stream(stream, AbortReason::Service(0));
    }
}
