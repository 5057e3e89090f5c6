//! The state of one stream.

use serde::{Deserialize, Serialize};

use super::{backlog::Backlog, connection::ConnectionState, window::Window, writer::Writer};
use crate::{
    frame::{AbortReason, MAX_PAYLOAD_BYTES, StreamFrame, StreamKind},
    id::StreamId,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum SendState {
    Open,
    /// `Finish` follows the backlog.
    Finishing,
    Ended,
    /// `Abort` follows the backlog.
    Aborting,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Stream<T> {
    pub context: Option<T>,
    /// The driver has removed the stream. It stays only until its backlog is logged.
    pub is_removed: bool,
    pub send_state: SendState,
    /// Bytes logged so far. The backlog follows them.
    pub send_offset: u64,
    pub send_credit: u32,
    /// `Blocked` was sent, and no credit has arrived since.
    pub is_blocked: bool,
    /// The stream is in the tunnel's send queue.
    pub is_queued: bool,
    /// Never empty. A checkpoint stores backlogs separately, to keep buffers shared.
    #[serde(skip)]
    pub backlog: Option<Box<Backlog>>,
    pub is_receiving: bool,
    /// Bytes delivered to the driver so far.
    pub receive_offset: u64,
    pub window: Window,
    #[serde(skip)]
    pub connection: Option<Box<ConnectionState>>,
    #[serde(skip)]
    pub annotations: super::annotations::Annotations,
}

/// Which directions of a stream exist, and whether they carry bytes.
#[derive(Debug, Clone, Copy)]
pub(super) struct Directions {
    pub can_send: bool,
    pub can_receive: bool,
    pub has_bytes: bool,
}

impl Directions {
    pub fn new(kind: &StreamKind, is_opener: bool) -> Self {
        let (is_bidirectional, has_bytes) = match kind {
            StreamKind::Connection(info) => (true, !info.protocol.has_datagrams()),
            StreamKind::Substream { is_bidirectional, .. } => (*is_bidirectional, true),
        };
        Self {
            can_send: is_bidirectional || is_opener,
            can_receive: is_bidirectional || !is_opener,
            has_bytes,
        }
    }
}

impl<T> Stream<T> {
    pub fn new(directions: Directions, send_credit: u32, window: Window) -> Self {
        Self {
            context: None,
            is_removed: false,
            send_state: if directions.can_send { SendState::Open } else { SendState::Ended },
            send_offset: 0,
            send_credit,
            is_blocked: false,
            is_queued: false,
            backlog: None,
            is_receiving: directions.can_receive,
            receive_offset: 0,
            window,
            connection: None,
            annotations: Default::default(),
        }
    }

    /// Copies the fields that are serialized, except the context.
    pub fn copy_state<U>(&self) -> Stream<U> {
        Stream {
            context: None,
            is_removed: self.is_removed,
            send_state: self.send_state,
            send_offset: self.send_offset,
            send_credit: self.send_credit,
            is_blocked: self.is_blocked,
            is_queued: self.is_queued,
            backlog: None,
            is_receiving: self.is_receiving,
            receive_offset: self.receive_offset,
            window: self.window,
            connection: None,
            annotations: Default::default(),
        }
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog.as_ref().map_or(0, |backlog| backlog.size())
    }

    /// Returns how many bytes can be logged now without passing earlier output.
    #[inline]
    pub fn send_capacity(&self, writer: &Writer) -> usize {
        if self.backlog.is_some() { 0 } else { writer.capacity().min(self.send_credit as usize) }
    }

    /// Logs `data`, which must be within the stream's credit.
    #[inline]
    pub fn log_data(&mut self, id: StreamId, data: &[u8], writer: &mut Writer) {
        for part in data.chunks(MAX_PAYLOAD_BYTES) {
            writer.send_data(id, self.send_offset, part);
            self.advance_send_offset(part.len());
        }
    }

    pub fn advance_send_offset(&mut self, byte_count: usize) {
        self.send_offset += byte_count as u64;
        self.send_credit -= byte_count as u32;
    }

    /// Logs at most one frame of the backlog, and `Finish` or `Abort` if that is next.
    pub fn log_backlog(&mut self, id: StreamId, writer: &mut Writer) {
        if let Some(mut backlog) = self.backlog.take() {
            let size = backlog.front().len().min(self.send_capacity(writer)).min(MAX_PAYLOAD_BYTES);
            self.log_data(id, &backlog.front()[..size], writer);
            backlog.advance(size, writer.now);
            self.backlog = (backlog.size() > 0).then_some(backlog);
        }
        let frame = match self.send_state {
            _ if self.backlog.is_some() => return,
            SendState::Finishing => StreamFrame::Finish { offset: self.send_offset },
            SendState::Aborting => StreamFrame::Abort(AbortReason::GatewayShutdown),
            SendState::Open | SendState::Ended => return,
        };
        writer.send_frame(id, frame, &[]);
        self.send_state = SendState::Ended;
    }

    /// Ends the sending direction and drops its backlog. Returns whether it was open.
    pub fn end_sending(&mut self) -> bool {
        self.backlog = None;
        std::mem::replace(&mut self.send_state, SendState::Ended) != SendState::Ended
    }

    /// Ends the receiving direction. Returns whether it was open.
    pub fn end_receiving(&mut self) -> bool {
        self.window.credit = 0;
        std::mem::take(&mut self.is_receiving)
    }

    /// Keeps the payload of a `Finish` or `Abort` until the driver has handled that event.
    pub fn set_close_reason(&mut self, reason: &[u8]) {
        if !reason.is_empty() {
            self.connection.get_or_insert_default().close_reason = reason.to_vec();
        }
    }

    /// Ends both directions. Returns whether either was open.
    pub fn end_both_directions(&mut self) -> bool {
        self.end_sending() | self.end_receiving()
    }
}
