//! The client's end of a stream or connection, which reaches the service after its input.

use splice_proto::frame::AbortReason;

use super::{
    Context,
    table::{Framing, InputState, Notification},
};
use crate::{CloseReason, CloseStatus, ConnectionId, Direction, Service, StreamId};

/// The WebSocket status "Service Restart", after which a client should reconnect.
pub(super) const CLOSE_RESTART: u16 = 1012;

impl Context {
    /// Returns the code and reason with which the client closed the WebSocket `stream`. Call it in
    /// `handle_finish` or `handle_close`.
    ///
    /// The code is 1005 if the Close frame had none, and 1006 if the connection ended without that
    /// frame. The result is `None` if the service closed the stream cleanly first.
    pub fn stream_close_status(&self, stream: StreamId) -> Option<&CloseStatus> {
        self.table.close_statuses.get(&stream.0)
    }

    /// Returns the QUIC or WebTransport code and reason with which the client closed `connection`,
    /// or `None` if it sent none, as after a timeout. Call it in `handle_connection_close`.
    pub fn connection_close_status(&self, connection: ConnectionId) -> Option<&CloseStatus> {
        self.table.close_statuses.get(&connection.0)
    }

    /// Returns whether the client has sent QUIC's `STOP_SENDING`, after which output is discarded.
    pub fn is_output_stopped(&self, stream: StreamId) -> bool {
        self.table.streams.get(&stream).is_some_and(|state| state.stop_code.is_some())
    }

    pub(super) fn receive_finish(&mut self, service: &mut impl Service, id: u64) {
        match self.table.streams.get_mut(&StreamId(id)) {
            Some(state) if state.input_state == InputState::Open => {
                state.input_state = InputState::Finishing;
                self.table.notifications.push_back(Notification::Readable(StreamId(id)));
            }
            Some(_) => {}
            None => self.drain_connection(service, ConnectionId(id), None),
        }
    }

    pub(super) fn receive_abort(
        &mut self,
        service: &mut impl Service,
        id: u64,
        reason: AbortReason,
    ) {
        match reason {
            // These are failures of the instance or the tunnel, not the end of the client's input.
            AbortReason::BacklogOverflow
            | AbortReason::OffsetMismatch
            | AbortReason::LinkProtocol => {
                self.abort_by_number(id, reason);
            }
            _ => {
                self.close_after_input(service, StreamId(id), reason.into());
                self.drain_connection(service, ConnectionId(id), Some(reason));
            }
        }
    }

    /// Output that the service has finished is still delivered. Unfinished output is reset.
    pub(super) fn receive_reset(
        &mut self,
        service: &mut impl Service,
        stream: StreamId,
        code: u64,
    ) {
        if let Some((state, tunnel)) = self.find_stream(stream)
            && state.is_sending
        {
            tunnel.reset_stream(state.leg.stream, code);
        }
        self.close_after_input(service, stream, CloseReason::ClientReset(code));
    }

    pub(super) fn receive_stop(&mut self, service: &mut impl Service, stream: StreamId, code: u64) {
        let Some(state) = self.table.streams.get_mut(&stream) else { return };
        state.is_sending = false;
        state.stop_code = Some(code);
        self.close_if_ended(stream);
        // The backlog is gone, and the service may be waiting for that before it reads on.
        self.report_writable(service, stream);
    }

    /// Ends the stream or connection `id`, whose gateway is being drained, after its output.
    pub(super) fn receive_drain_request(&mut self, service: &mut impl Service, id: u64) {
        let stream = StreamId(id);
        let is_raw =
            self.table.streams.get(&stream).is_some_and(|it| matches!(it.framing, Framing::Bytes));
        if is_raw && service.handle_drain_request(self, stream) {
            return;
        }
        let Some(state) = self.table.streams.get(&stream) else {
            let state = self.table.connections.get(&ConnectionId(id));
            for stream in state.map(|state| state.streams.clone()).unwrap_or_default() {
                self.truncate_stream(service, stream);
            }
            return self.finish_connection(ConnectionId(id));
        };
        match state.framing {
            // The messages that precede the client's own Close frame are still delivered.
            Framing::WebSocket { .. } if state.is_sending => {
                self.finish_output(stream, Some((CLOSE_RESTART, "")));
                self.close_if_ended(stream);
            }
            Framing::WebSocket { .. } if state.input_state == InputState::Open => {
                self.close_cleanly(stream, None, CloseReason::GatewayLost);
            }
            Framing::Bytes | Framing::Unannounced | Framing::Response(_) => {
                self.truncate_stream(service, stream);
            }
            // A request has until the gateway's timeout for its response.
            _ => {}
        }
    }

    /// The client gets the backlog and then an error, because a clean end would hide the truncation.
    fn truncate_stream(&mut self, service: &mut impl Service, stream: StreamId) {
        if let Some((state, tunnel)) = self.find_stream(stream) {
            tunnel.abort_after_backlog(state.leg.stream);
            self.close_after_input(service, stream, CloseReason::GatewayLost);
        }
    }

    /// Removes `connection` if the client has ended it and the service has all of its input.
    pub(super) fn remove_if_drained(&mut self, connection: ConnectionId) {
        let state = self.table.connections.get(&connection);
        if state.is_some_and(|state| state.is_finished && state.streams.is_empty())
            && !self.queues.has_events(connection.into())
        {
            let failure = self.table.pending_failures.get(&connection.0);
            let reason = failure.copied().unwrap_or(CloseReason::Finished);
            self.remove_connection(connection, AbortReason::Client(0), reason);
        }
    }

    /// Closes `stream` with `reason` once its input is delivered. The tunnel has ended its output.
    fn close_after_input(
        &mut self,
        service: &mut impl Service,
        stream: StreamId,
        reason: CloseReason,
    ) {
        let Some(state) = self.table.streams.get_mut(&stream) else { return };
        state.is_sending = false;
        if state.input_state == InputState::Open {
            state.input_state = InputState::Resetting;
        }
        let is_complete_upload = state.input_state == InputState::Finishing
            && state.info.direction == Direction::ReceiveOnly;
        // A client that has sent a Close frame has left, however its transport ends.
        if !is_complete_upload && !self.table.close_statuses.contains_key(&stream.0) {
            self.table.pending_failures.entry(stream.0).or_insert(reason);
        }
        self.close_if_ended(stream);
        self.deliver_unread_input(service, stream);
        // The service may be waiting for the dropped backlog before it reads on.
        if self.backlog_bytes(stream) == 0
            && self.stream_info(stream).is_some_and(|info| info.direction != Direction::ReceiveOnly)
        {
            self.report_writable(service, stream);
        }
    }

    /// Handles the end of `connection`, which is clean unless there is a `failure`.
    fn drain_connection(
        &mut self,
        service: &mut impl Service,
        connection: ConnectionId,
        failure: Option<AbortReason>,
    ) {
        let Some((state, tunnel)) = self.find_connection(connection) else { return };
        let (streams, text) = (state.streams.clone(), tunnel.take_close_reason(state.leg.stream));
        let abort_reason = failure.unwrap_or(AbortReason::Client(0));
        if let AbortReason::Client(code) = abort_reason {
            let reason = String::from_utf8_lossy(&text).into_owned();
            self.table.close_statuses.insert(connection.0, CloseStatus { code, reason });
        }
        self.table.pending_failures.extend(failure.map(|reason| (connection.0, reason.into())));
        if let Some(state) = self.table.connections.get_mut(&connection) {
            (state.is_finished, state.is_dirty) = (true, true);
        }
        for stream in streams {
            if let Some((state, tunnel)) = self.find_stream(stream)
                && (failure.is_some() || state.input_state != InputState::Finishing)
            {
                tunnel.abort_stream(state.leg.stream, abort_reason);
                self.close_after_input(service, stream, abort_reason.into());
            }
        }
        self.remove_if_drained(connection);
    }
}
