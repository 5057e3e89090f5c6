//! A gateway's requests to end a stream in a paced drain, or to drain the input of a closed client.

use super::{Tunnel, stream::SendState};
use crate::{
    frame::{AbortReason, StreamFrame},
    id::StreamId,
};

/// The QUIC application error code of a failure that has no code from the service.
pub const GATEWAY_ERROR_CODE: u64 = 0x5350;
/// The payload that makes `Credit(0)` a drain request.
pub(super) const DRAIN_REQUEST: &[u8] = &[1];
/// The payload that makes `Credit(0)` a resume request.
pub(super) const RESUME_REQUEST: &[u8] = &[2];

impl<T> Tunnel<T> {
    /// Asks the instance to end the client connection `id` after its output.
    pub fn request_drain(&mut self, id: StreamId) {
        if self.streams.get(&id).is_some() {
            self.writer.send_frame(id, StreamFrame::Credit(0), DRAIN_REQUEST);
        }
    }

    /// Asks the instance to resume the stream or connection `id`, whose close waits behind its input.
    pub fn request_resume(&mut self, id: StreamId) {
        if self.streams.get(&id).is_some() {
            self.writer.send_frame(id, StreamFrame::Credit(0), RESUME_REQUEST);
        }
    }

    /// Returns whether neither direction of a stream has ended.
    pub fn is_fully_open(&self, id: StreamId) -> bool {
        self.streams.get(&id).is_some_and(|it| it.is_receiving && it.send_state == SendState::Open)
    }

    /// Discards further input, and aborts with [`AbortReason::GatewayShutdown`] after the backlog.
    pub fn abort_after_backlog(&mut self, id: StreamId) {
        self.stop_receiving(id, GATEWAY_ERROR_CODE);
        match self.streams.get_mut(&id) {
            Some(stream) if stream.backlog.is_some() => stream.send_state = SendState::Aborting,
            _ => self.abort_stream(id, AbortReason::GatewayShutdown),
        }
    }
}
