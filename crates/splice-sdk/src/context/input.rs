//! Delivers a stream's bytes to the service: as they are, as an HTTP request, or as messages.

use std::mem;

use bytes::Buf;
use splice_proto::frame::{AbortReason, MAX_PAYLOAD_BYTES};

use super::{
    Context,
    accept::TIME_SLICE,
    queues::ClientEvent,
    table::{Framing, InputState},
};
use crate::{
    CloseReason, CloseStatus, Message, Service, StreamId,
    http::encoder::BodyCoding,
    websocket::{
        decoder::Decoded,
        frame::{
            ABNORMAL_CLOSE, CLOSE_NO_STATUS, CLOSE_NORMAL, FrameError, Opcode, parse_close,
            parse_text,
        },
    },
};

/// A chunk of this size can hold many requests, so the time of its handler is measured.
const MIN_TIMED_BYTES: usize = 1024;

impl Context {
    /// Returns whether [`pause_reading`](Self::pause_reading) is in force for `stream`.
    pub fn is_reading_paused(&self, stream: StreamId) -> bool {
        self.table.streams.get(&stream).is_some_and(|state| state.is_paused)
    }

    #[inline]
    pub(super) fn receive_data(
        &mut self,
        service: &mut impl Service,
        stream: StreamId,
        mut data: &[u8],
    ) {
        let Some(state) = self.table.streams.get_mut(&stream) else { return };
        state.unconsumed_bytes += data.len() as u32;
        self.deliver_input(service, stream, &mut data);
        if !data.is_empty()
            && let Some(state) = self.table.streams.get_mut(&stream)
        {
            state.unread_input.get_or_insert_default().extend_from_slice(data);
        }
    }

    /// Delivers as much of the unread input as the service takes, and then the end of the stream.
    pub(super) fn deliver_unread_input(&mut self, service: &mut impl Service, stream: StreamId) {
        let Some(state) = self.table.streams.get_mut(&stream) else { return };
        let mut unread_input = state.unread_input.take();
        if let Some(buffer) = &mut unread_input {
            let mut rest = &buffer[..];
            self.deliver_input(service, stream, &mut rest);
            let consumed_bytes = buffer.len() - rest.len();
            buffer.advance(consumed_bytes);
        }
        let Some(state) = self.table.streams.get_mut(&stream) else { return };
        state.unread_input = unread_input.filter(|buffer| !buffer.is_empty());
        if matches!(state.framing, Framing::Unannounced) {
            return;
        }
        if state.input_state == InputState::Resetting && state.unread_input.is_none() {
            let failure = self.table.pending_failures.get(&stream.0).copied();
            return self.close_cleanly(
                stream,
                None,
                failure.unwrap_or(CloseReason::ClientReset(0)),
            );
        }
        if state.input_state != InputState::Finishing
            || state.is_paused
            || state.unread_input.is_some()
        {
            let has_client_ended = state.input_state != InputState::Open && !state.is_sending;
            if let Some(connection) = state.info.connection
                && has_client_ended
                && state.is_paused
                && !mem::replace(&mut state.is_retained, true)
            {
                self.queues.add_retained_stream(connection.into());
                self.update_gateway_pause(connection.into());
            }
            return;
        }
        match &state.framing {
            Framing::Handshake(_) | Framing::Upload(_) => self.close(stream),
            // The gateway ends the input at the last byte of a response.
            Framing::Response(BodyCoding::Length { remaining_bytes: 0 }) => self.close(stream),
            // A client that gives up a long poll sends only a FIN.
            Framing::Unanswered(_) | Framing::Response(_) => {
                self.abort_stream(stream, AbortReason::Client(0));
            }
            Framing::WebSocket { decoder, .. } if !decoder.is_idle() => {
                let error = FrameError::Protocol("stream ended inside a message");
                let status = (error.close_code(), &*error.to_string());
                self.close_cleanly(stream, Some(status), CloseReason::ClientReset(0));
            }
            Framing::WebSocket { .. } => {
                self.table.pending_failures.entry(stream.0).or_insert(CloseReason::ClientReset(0));
                self.table.close_statuses.insert(stream.0, ABNORMAL_CLOSE);
                self.deliver_finish(service, stream);
            }
            _ => self.deliver_finish(service, stream),
        }
    }

    /// Advances `input` until it is empty, or the stream is closed, paused, short of memory, or
    /// has to wait for its turn.
    #[inline]
    fn deliver_input(&mut self, service: &mut impl Service, stream: StreamId, input: &mut &[u8]) {
        while !input.is_empty()
            && let Some((state, tunnel)) = self.table.find_stream(&mut self.holder, stream)
            && !state.is_paused
            && state.unread_input.is_none()
        {
            let client = state.info.get_client_id(stream);
            if !self.queues.admit_event(client) {
                if !mem::replace(&mut state.is_queued, true) {
                    self.queues.push_event(client, ClientEvent::Readable(stream));
                }
                return;
            }
            let input_bytes = input.len();
            match &mut state.framing {
                _ if state.input_state == InputState::Ended => {
                    state.consume_input(tunnel, mem::take(input).len());
                }
                Framing::Unannounced | Framing::Unanswered(_) => return,
                Framing::Bytes => {
                    let data;
                    (data, *input) = input.split_at(input_bytes.min(MAX_PAYLOAD_BYTES));
                    state.consume_input(tunnel, data.len());
                    let start_time = (data.len() >= MIN_TIMED_BYTES).then(|| self.read_clock());
                    self.call_handler(stream.0, |it| service.handle_data(it, stream, data));
                    if start_time.is_some_and(|time| self.read_clock() - time > TIME_SLICE) {
                        self.queues.end_burst(client);
                    }
                }
                Framing::Handshake(_) | Framing::Upload(_) => {
                    self.read_request(service, stream, input)
                }
                // A gateway gives a further request a stream of its own.
                Framing::Response(_) => state.consume_input(tunnel, mem::take(input).len()),
                Framing::WebSocket { decoder, .. } => {
                    let decoded =
                        decoder.decode(input, &mut self.payload_buffer, &mut self.reassembly_pool);
                    state.is_overdue &= !(decoder.is_idle() && state.is_sending);
                    state.consume_input(tunnel, input_bytes - input.len());
                    match decoded {
                        Ok(Decoded::Complete(opcode)) => {
                            self.deliver_frame(service, stream, opcode)
                        }
                        Ok(Decoded::NeedsInput | Decoded::Fragment) => {}
                        Ok(Decoded::NeedsSpace) => {
                            self.table.waiting_streams.insert(stream);
                            return;
                        }
                        Err(error) => self.fail_websocket(stream, error),
                    }
                }
            }
        }
    }

    fn deliver_finish(&mut self, service: &mut impl Service, stream: StreamId) {
        if let Some(state) = self.table.streams.get_mut(&stream) {
            state.input_state = InputState::Ended;
            self.call_handler(stream.0, |context| service.handle_finish(context, stream));
            self.close_if_ended(stream);
        }
    }

    #[inline]
    fn deliver_frame(&mut self, service: &mut impl Service, stream: StreamId, opcode: Opcode) {
        let payload = mem::take(&mut self.payload_buffer);
        if let Err(error) = self.deliver_payload(service, stream, opcode, &payload) {
            self.fail_websocket(stream, error);
        }
        self.payload_buffer = payload;
    }

    #[inline]
    fn deliver_payload(
        &mut self,
        service: &mut impl Service,
        stream: StreamId,
        opcode: Opcode,
        payload: &[u8],
    ) -> Result<(), FrameError> {
        match opcode {
            Opcode::Binary | Opcode::Text => {
                let message = match opcode {
                    Opcode::Text => Message::Text(parse_text(payload)?),
                    _ => Message::Binary(payload),
                };
                self.call_handler(stream.0, |it| service.handle_message(it, stream, message));
            }
            Opcode::Ping => self.receive_ping(service, stream, payload),
            Opcode::Pong => self.receive_pong(service, stream, payload),
            Opcode::Close => {
                let (code, reason) = parse_close(payload)?;
                if let Some(state) = self.table.streams.get_mut(&stream)
                    && let Framing::WebSocket { decoder, close_code } = &mut state.framing
                {
                    *close_code = if code == CLOSE_NO_STATUS { CLOSE_NORMAL } else { code };
                    let status = CloseStatus { code: code.into(), reason: reason.to_owned() };
                    self.table.close_statuses.insert(stream.0, status);
                    self.table.pending_failures.remove(&stream.0);
                    decoder.clear(&mut self.reassembly_pool);
                }
                self.deliver_finish(service, stream);
            }
            Opcode::Continuation => {}
        }
        Ok(())
    }

    fn fail_websocket(&mut self, stream: StreamId, error: FrameError) {
        tracing::debug!(%stream, %error, "closing WebSocket");
        let status = (error.close_code(), &*error.to_string());
        self.close_cleanly(stream, Some(status), error.close_reason());
    }
}
