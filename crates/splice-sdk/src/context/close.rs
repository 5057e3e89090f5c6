//! Ending streams and connections.

use splice_proto::frame::AbortReason;

use super::{
    Context,
    queues::ClientEvent,
    table::{Framing, InputState, Leg, Notification},
};
use crate::{
    ClientId, CloseReason, ConnectionId, StreamId,
    error_counts::FAILED_CONNECTIONS,
    websocket::frame::CLOSE_INTERNAL_ERROR,
    websocket::frame::{ABNORMAL_CLOSE, encode_close},
};

impl Context {
    /// Ends the output of `stream` after its backlog; on a WebSocket, with a Close frame. Input
    /// arrives until the client ends its side too.
    ///
    /// It also ends a streamed HTTP response, and answers an unanswered request with status 503.
    pub fn finish(&mut self, stream: StreamId) {
        self.finish_response(stream);
        self.finish_output(stream, None);
        self.close_if_ended(stream);
    }

    /// Like [`finish`](Self::finish), with the status `code` and `reason` of the Close frame, as
    /// in [`close_websocket`](Self::close_websocket).
    pub fn finish_websocket(&mut self, stream: StreamId, code: u16, reason: &str) {
        self.count_failure(stream, code);
        self.finish_response(stream);
        self.finish_output(stream, Some((code, reason)));
        self.close_if_ended(stream);
    }

    /// Like [`finish`](Self::finish), but discards further input instead of waiting for its end.
    pub fn close(&mut self, stream: StreamId) {
        self.finish_response(stream);
        self.close_cleanly(stream, None, CloseReason::Finished);
    }

    /// Like [`close`](Self::close), with the status `code` and `reason` of the Close frame.
    ///
    /// `reason` is truncated to 123 bytes. The codes 1005 and 1006, which stand for the absence of
    /// a code, send a frame without one. Any other code that RFC 6455 forbids is logged as an error
    /// and replaced by 1011.
    pub fn close_websocket(&mut self, stream: StreamId, code: u16, reason: &str) {
        self.count_failure(stream, code);
        self.finish_response(stream);
        self.close_cleanly(stream, Some((code, reason)), CloseReason::Finished);
    }

    fn count_failure(&mut self, stream: StreamId, close_code: u16) {
        if close_code == CLOSE_INTERNAL_ERROR && self.find_stream(stream).is_some() {
            FAILED_CONNECTIONS.add_errors(1);
        }
    }

    /// Like [`close`](Self::close), but without a Close frame, so the client reports status 1006.
    pub fn terminate_websocket(&mut self, stream: StreamId) {
        self.finish_response(stream);
        if let Some((state, _)) = self.find_stream(stream) {
            state.is_sending = false;
        }
        self.close_cleanly(stream, None, AbortReason::Service(0).into());
    }

    /// Aborts `stream` and drops its backlog. The client sees a TCP reset, or the QUIC error `code`.
    pub fn reset(&mut self, stream: StreamId, code: u64) {
        self.ensure_active();
        self.abort_stream(stream, AbortReason::Service(code));
    }

    /// Closes `connection` cleanly once all of its streams have ended.
    pub fn finish_connection(&mut self, connection: ConnectionId) {
        if let Some((state, tunnel)) = self.find_connection(connection) {
            tunnel.finish_stream(state.leg.stream);
        }
    }

    /// Calls [`finish_connection`](Self::finish_connection) for each QUIC connection and UDP flow.
    #[doc(hidden)]
    pub fn finish_all_connections(&mut self) {
        for connection in Vec::from_iter(self.table.connections.keys().copied()) {
            self.finish_connection(connection);
        }
    }

    /// Closes `connection` at once with the QUIC error `code`. Undelivered output is lost.
    pub fn close_connection(&mut self, connection: ConnectionId, code: u64) {
        self.ensure_active();
        self.abort_connection(connection, AbortReason::Service(code));
    }

    /// Aborts every stream and connection.
    pub(crate) fn abort_all(&mut self, reason: AbortReason) {
        let connections = self.table.connections.keys().map(|connection| connection.0);
        let ids: Vec<_> = connections.chain(self.table.streams.keys().map(|id| id.0)).collect();
        for id in ids {
            self.abort_by_number(id, reason);
        }
    }

    /// Aborts the stream or connection with the number `id`.
    pub(crate) fn abort_by_number(&mut self, id: u64, reason: AbortReason) {
        self.abort_stream(StreamId(id), reason);
        self.abort_connection(ConnectionId(id), reason);
    }

    pub(super) fn abort_stream(&mut self, stream: StreamId, reason: AbortReason) {
        if let Some((state, tunnel)) = self.table.find_stream(&mut self.holder, stream)
            && tunnel.backlog_bytes(state.leg.stream) > 0
        {
            // Removal alone would deliver the backlog of a stream that has finished.
            tunnel.abort_stream(state.leg.stream, reason);
        }
        self.remove_stream(stream, reason, reason.into());
    }

    pub(super) fn close_if_ended(&mut self, stream: StreamId) {
        if let Some(state) = self.table.streams.get(&stream)
            && !state.is_sending
            && state.input_state == InputState::Ended
        {
            let reason = (self.table.pending_failures.get(&stream.0).copied())
                .or(state.stop_code.map(CloseReason::ClientReset))
                .unwrap_or(CloseReason::Finished);
            self.close_cleanly(stream, None, reason);
        }
    }

    /// Removes `stream` so that the client still gets all output, and then a clean end.
    pub(super) fn close_cleanly(
        &mut self,
        stream: StreamId,
        websocket_status: Option<(u16, &str)>,
        reason: CloseReason,
    ) {
        self.finish_output(stream, websocket_status);
        if let Some((state, tunnel)) = self.find_stream(stream) {
            tunnel.finish_stream(state.leg.stream);
            tunnel.stop_receiving(state.leg.stream, 0);
            self.remove_stream(stream, AbortReason::Service(0), reason);
        }
    }

    /// Removes `connection`. Its remaining streams fail with `abort_reason`.
    pub(super) fn remove_connection(
        &mut self,
        connection: ConnectionId,
        abort_reason: AbortReason,
        reason: CloseReason,
    ) {
        let Some(state) = self.table.connections.remove(&connection) else { return };
        self.table.removed_copies.extend(state.is_copied.then_some(connection.0));
        self.remove_leg(state.leg, abort_reason);
        for stream in state.streams {
            self.abort_stream(stream, abort_reason);
        }
        self.table.pending_failures.remove(&connection.0);
        let first_event = self.queues.remove_client(connection.into());
        if matches!(first_event, Some(ClientEvent::ConnectionOpened { .. })) {
            self.table.close_statuses.remove(&connection.0);
        } else {
            self.table.notifications.push_back(Notification::ConnectionClosed(connection, reason));
        }
    }

    /// The tunnel refuses the last bytes of `stream` after an abort whose event is pending. An
    /// overflow must not look like a clean close. The input of a lost gateway is still delivered.
    pub(super) fn handle_refused_output(&mut self, stream: StreamId) {
        let state = self.table.streams.get(&stream);
        if state.is_some_and(|state| !self.holder.is_gateway_lost(state.leg.tunnel)) {
            self.abort_stream(stream, AbortReason::BacklogOverflow);
        }
    }

    fn abort_connection(&mut self, connection: ConnectionId, reason: AbortReason) {
        self.remove_connection(connection, reason, reason.into());
    }

    /// A WebSocket's FIN waits for the removal of the stream, because many clients stop sending
    /// as soon as they see it.
    pub(super) fn finish_output(
        &mut self,
        stream: StreamId,
        websocket_status: Option<(u16, &str)>,
    ) {
        let Some((state, tunnel)) = self.find_stream(stream) else { return };
        if !std::mem::take(&mut state.is_sending) {
            return;
        }
        let mut close_frame = Vec::new();
        if let Framing::WebSocket { close_code, .. } = state.framing {
            let (code, reason) = websocket_status.unwrap_or((close_code, ""));
            encode_close(code, reason, &mut close_frame);
        }
        if tunnel.send_data(state.leg.stream, &close_frame).is_err() {
            self.handle_refused_output(stream);
        } else if close_frame.is_empty() {
            tunnel.finish_stream(state.leg.stream);
        }
    }

    /// The gateway gets `abort_reason` if a direction is still open. The service gets `reason`.
    fn remove_stream(&mut self, stream: StreamId, abort_reason: AbortReason, reason: CloseReason) {
        let Some(mut state) = self.table.remove_stream(stream) else { return };
        self.remove_leg(state.leg, abort_reason);
        self.request_bytes -= state.framing.request_bytes();
        if let Framing::WebSocket { decoder, .. } = &mut state.framing {
            decoder.clear(&mut self.reassembly_pool);
            if !reason.is_clean() {
                self.table.close_statuses.entry(stream.0).or_insert(ABNORMAL_CLOSE);
            }
        }
        if state.framing.is_announced() {
            self.table.notifications.push_back(Notification::StreamClosed(stream, reason));
        } else if state.framing.is_http_exchange() {
            self.table.notifications.push_back(Notification::HttpClosed(stream, reason));
        }
        if let Some(connection) = state.info.connection.filter(|_| state.is_retained) {
            self.queues.remove_retained_stream(connection.into());
            self.update_gateway_pause(connection.into());
        }
        match state.info.connection {
            Some(connection) => self.remove_if_drained(connection),
            None => drop(self.queues.remove_client(ClientId(stream.0))),
        }
    }

    pub(super) fn remove_leg(&mut self, leg: Leg, abort_reason: AbortReason) {
        if let Some(tunnel) = self.holder.tunnel_mut(leg.tunnel) {
            tunnel.remove_stream(leg.stream, abort_reason);
        }
    }
}

impl From<AbortReason> for CloseReason {
    fn from(reason: AbortReason) -> Self {
        match reason {
            AbortReason::Client(code) => Self::ClientReset(code),
            AbortReason::ClientTimeout => Self::ClientReset(0),
            AbortReason::Service(_)
            | AbortReason::Takeover
            | AbortReason::ServiceDeleted
            | AbortReason::WrongService => Self::ServiceReset,
            AbortReason::ClientProtocol => Self::ProtocolError,
            AbortReason::BacklogOverflow | AbortReason::BudgetExhausted => Self::BacklogOverflow,
            AbortReason::OffsetMismatch => Self::OffsetMismatch,
            AbortReason::LinkProtocol
            | AbortReason::UnknownTunnel
            | AbortReason::GatewayLost
            | AbortReason::GatewayShutdown => Self::GatewayLost,
        }
    }
}
