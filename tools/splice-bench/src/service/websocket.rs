//! Serves WebSocket clients and plain ones on the same sockets, as streams of payload.

use rustc_hash::FxHashMap;
use splice_sdk::{CloseReason, StreamId};

use super::{Host, StreamHandler};
use crate::transport::websocket::{
    encode_close, encode_frames, encode_upgrade_response, take_client_frame,
};

/// No hello starts with these bytes, because the last would be an invalid protocol.
const REQUEST_PREFIX: &[u8] = b"GET /";

/// Unwraps the input of WebSocket clients for `handler`, and frames its output.
pub struct WebSocketLayer<H> {
    pub handler: H,
    /// A stream without an entry is a plain one.
    streams: FxHashMap<StreamId, StreamState>,
}

#[derive(Default)]
struct StreamState {
    is_upgraded: bool,
    /// An incomplete request or frame.
    input: Vec<u8>,
    has_received_close: bool,
    has_sent_close: bool,
}

struct FramingHost<'a> {
    host: &'a mut dyn Host,
    streams: &'a mut FxHashMap<StreamId, StreamState>,
}

impl<H: StreamHandler> WebSocketLayer<H> {
    pub fn new(handler: H) -> Self {
        Self { handler, streams: FxHashMap::default() }
    }

    /// Calls `action` with the handler, and a host that frames its output.
    pub fn run_handler(&mut self, host: &mut dyn Host, action: impl FnOnce(&mut H, &mut dyn Host)) {
        action(&mut self.handler, &mut FramingHost { host, streams: &mut self.streams });
    }

    fn handle_frames(&mut self, host: &mut dyn Host, stream: StreamId) {
        while let Some(state) = self.streams.get_mut(&stream)
            && let Some(frame) = take_client_frame(&mut state.input)
        {
            let Some(payload) = frame else {
                state.has_received_close = true;
                if state.has_sent_close {
                    host.finish_stream(stream);
                }
                return self.run_handler(host, |handler, host| handler.handle_finish(host, stream));
            };
            self.run_handler(host, |handler, host| handler.handle_data(host, stream, &payload));
        }
    }
}

impl<H: StreamHandler> StreamHandler for WebSocketLayer<H> {
    fn handle_open(&mut self, host: &mut dyn Host, stream: StreamId) {
        self.streams.insert(stream, StreamState::default());
        self.handler.handle_open(host, stream);
    }

    fn handle_data(&mut self, host: &mut dyn Host, stream: StreamId, data: &[u8]) {
        let Some(state) = self.streams.get_mut(&stream) else {
            return self.run_handler(host, |handler, host| handler.handle_data(host, stream, data));
        };
        state.input.extend_from_slice(data);
        if state.is_upgraded {
            self.handle_frames(host, stream);
        } else if state.input.iter().zip(REQUEST_PREFIX).any(|(byte, expected)| byte != expected) {
            let input = std::mem::take(&mut state.input);
            self.streams.remove(&stream);
            self.handle_data(host, stream, &input);
        } else if state.input.ends_with(b"\r\n\r\n") {
            *state = StreamState { is_upgraded: true, ..StreamState::default() };
            host.send_data(stream, encode_upgrade_response().as_bytes());
        }
    }

    fn handle_finish(&mut self, host: &mut dyn Host, stream: StreamId) {
        match self.streams.get(&stream) {
            None => self.run_handler(host, |handler, host| handler.handle_finish(host, stream)),
            Some(state) if state.has_received_close => {}
            Some(_) => host.reset_stream(stream),
        }
    }

    fn handle_close(&mut self, host: &mut dyn Host, stream: StreamId, reason: CloseReason) {
        self.streams.remove(&stream);
        self.run_handler(host, |handler, host| handler.handle_close(host, stream, reason));
    }
}

impl Host for FramingHost<'_> {
    fn send_data(&mut self, stream: StreamId, data: &[u8]) {
        match self.streams.contains_key(&stream) {
            true => self.host.send_data(stream, &encode_frames(data, None)),
            false => self.host.send_data(stream, data),
        }
    }

    fn finish_stream(&mut self, stream: StreamId) {
        let Some(state) = self.streams.get_mut(&stream) else {
            return self.host.finish_stream(stream);
        };
        state.has_sent_close = true;
        self.host.send_data(stream, &encode_close(None));
        if state.has_received_close {
            self.host.finish_stream(stream);
        }
    }

    fn reset_stream(&mut self, stream: StreamId) {
        self.host.reset_stream(stream);
    }

    fn set_reading(&mut self, stream: StreamId, is_reading: bool) {
        self.host.set_reading(stream, is_reading);
    }
}
