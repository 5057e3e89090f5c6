//! What only multiplexed connections have: the reason of their close, and flow control of their
//! opens and datagrams, which use no stream credit.

use serde::{Deserialize, Serialize};

use super::{Tunnel, is_opened_by_gateway, stream::SendState, writer::Writer};
use crate::{
    frame::{AbortReason, StreamFrame},
    id::StreamId,
};

/// The limit of WebTransport. A longer QUIC reason phrase is truncated to it.
pub const MAX_CLOSE_REASON_BYTES: usize = 1024;
/// A gateway's log has at most twice this many opens and datagrams of one connection.
pub const CONNECTION_BATCH_EVENT_COUNT: usize = 512;

/// The events of a connection that its gateway must keep out of the log.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PausedEvents {
    pub datagrams: bool,
    pub opens: bool,
}

impl PausedEvents {
    /// Decodes the value of a `Blocked` frame on a connection.
    pub(super) fn from_bits(bits: u32) -> Self {
        Self { datagrams: bits & 1 != 0, opens: bits & 2 != 0 }
    }

    fn to_bits(self) -> u32 {
        u32::from(self.datagrams) | u32::from(self.opens) << 1
    }
}

/// Allocated on first use. An instance holds none between two events, so no checkpoint has it.
#[derive(Debug, Default)]
pub(super) struct ConnectionState {
    pub paused_events: PausedEvents,
    /// The payload of the `Finish` or `Abort` that ended the connection.
    pub close_reason: Vec<u8>,
    /// Opens and datagrams that were logged since `batch_position`.
    batch_event_count: usize,
    batch_position: u64,
}

impl ConnectionState {
    /// A batch may start once the peer has acknowledged the batch before the previous one.
    fn admit_event(&mut self, writer: &mut Writer) -> bool {
        if self.batch_event_count == CONNECTION_BATCH_EVENT_COUNT {
            if writer.log.start() < self.batch_position {
                writer.request_acknowledgement();
                return false;
            }
            (self.batch_event_count, self.batch_position) = (0, writer.log.end());
        }
        self.batch_event_count += 1;
        true
    }
}

impl<T> Tunnel<T> {
    /// Tells the instance that the client closed `connection` with `code` and `reason`. Code 0 is a
    /// clean close. The driver still removes the connection.
    pub fn close_connection(&mut self, connection: StreamId, code: u64, reason: &[u8]) {
        let Some(stream) = self.streams.get_mut(&connection) else { return };
        if stream.send_state != SendState::Open {
            return;
        }
        let reason = &reason[..reason.len().min(MAX_CLOSE_REASON_BYTES)];
        if code == 0 {
            stream.end_sending();
            self.writer.send_frame(connection, StreamFrame::Finish { offset: 0 }, reason);
            self.stop_receiving(connection, 0);
        } else {
            stream.end_both_directions();
            self.writer.send_frame(
                connection,
                StreamFrame::Abort(AbortReason::Client(code)),
                reason,
            );
        }
    }

    /// Returns the `reason` of the peer's [`Self::close_connection`]. Call it while handling the
    /// connection's `Finished` or `Aborted` event.
    pub fn take_close_reason(&mut self, connection: StreamId) -> Vec<u8> {
        let state = self.streams.get_mut(&connection).and_then(|stream| stream.connection.take());
        state.map(|state| state.close_reason).unwrap_or_default()
    }

    /// Tells the gateway which events of `connection` to keep out of its log.
    pub fn set_connection_paused(&mut self, connection: StreamId, events: PausedEvents) {
        if self.streams.get(&connection).is_some_and(|stream| stream.is_receiving) {
            self.writer.send_frame(connection, StreamFrame::Blocked(events.to_bits()), &[]);
        }
    }

    /// Returns whether an open or a datagram of `connection` may be logged now, and counts it.
    pub(super) fn admit_connection_event(
        &mut self,
        connection: StreamId,
        is_paused: fn(PausedEvents) -> bool,
    ) -> bool {
        !is_opened_by_gateway(StreamId(self.next_local_stream))
            || self.streams.get_mut(&connection).is_none_or(|stream| {
                let state = stream.connection.get_or_insert_default();
                !is_paused(state.paused_events) && state.admit_event(&mut self.writer)
            })
    }
}
