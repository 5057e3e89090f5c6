//! What the SDK knows about each stream and connection. All of it travels in the checkpoint.

use std::collections::VecDeque;

use bytes::BytesMut;
use indexmap::IndexSet;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use splice_proto::{
    change_map::ChangeMap,
    holder::Holder,
    id::{self, TunnelId},
    tunnel::Tunnel,
};

use super::{
    keepalive::{InputActivity, OutputActivity},
    requests::Upload,
};
use crate::{
    ClientInfo, CloseReason, CloseStatus, ConnectionId, Direction, StreamId, StreamInfo,
    http::encoder::{BodyCoding, ResponseEncoder},
    websocket::{decoder::Decoder, frame::CLOSE_NORMAL},
};

#[derive(Default)]
pub(super) struct StreamTable {
    pub(super) last_id: u64,
    pub(super) streams: ChangeMap<StreamId, StreamState>,
    pub(super) connections: ChangeMap<ConnectionId, ConnectionState>,
    /// Events that arose inside a handler, or while the service took none.
    pub(super) notifications: VecDeque<Notification>,
    /// Streams whose input waits for reassembly space, oldest first.
    pub(super) waiting_streams: IndexSet<StreamId>,
    /// The reasons of closes that wait behind input, by the number of the stream or connection.
    pub(super) pending_failures: FxHashMap<u64, CloseReason>,
    /// By the number of the stream or connection, until the service has handled its close.
    pub(super) close_statuses: FxHashMap<u64, CloseStatus>,
    /// The ids of removed entries that the target of the current move has a copy of.
    pub(super) removed_copies: Vec<u64>,
}

/// The backend leg of a stream or connection.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Leg {
    pub(super) tunnel: TunnelId,
    pub(super) stream: id::StreamId,
}

#[derive(Serialize, Deserialize)]
pub(super) struct StreamState {
    pub(super) leg: Leg,
    pub(super) info: StreamInfo,
    pub(super) framing: Framing,
    pub(super) input_state: InputState,
    /// Input that could not be delivered yet. Its credit is not returned, which bounds it.
    pub(super) unread_input: Option<Box<BytesMut>>,
    /// Received bytes that are not consumed: `unread_input`, and the rest of the current frame.
    pub(super) unconsumed_bytes: u32,
    pub(super) is_paused: bool,
    pub(super) is_sending: bool,
    /// The code of the client's QUIC `STOP_SENDING`.
    pub(super) stop_code: Option<u64>,
    /// The last sweep found the current request, message or closing handshake incomplete.
    pub(super) is_overdue: bool,
    /// The target of the current move has this entry in its [steady](Self::is_steady) state.
    #[serde(skip)]
    pub(super) is_copied: bool,
    /// The client's queue has a `Readable` event for this stream.
    #[serde(skip)]
    pub(super) is_queued: bool,
    /// The checks that have found a pending failure behind paused input.
    #[serde(skip)]
    pub(super) failure_check_count: u8,
    pub(super) output_activity: OutputActivity,
    #[serde(skip)]
    pub(super) input_activity: InputActivity,
    /// The client has ended this paused stream, which counts against its connection's opens.
    pub(super) is_retained: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Framing {
    Bytes,
    /// Holds the start of the HTTP request. The service does not know the stream yet.
    Handshake(Vec<u8>),
    /// `close_code` is the status of the Close frame that ends the output.
    WebSocket {
        decoder: Decoder,
        close_code: u16,
    },
    /// A stream of bytes whose open waits in its client's queue.
    Unannounced,
    /// Holds an HTTP request whose body is incomplete. The service does not know the stream yet.
    Upload(Box<Upload>),
    /// The service has the HTTP request. Further input waits, because it may be WebSocket frames.
    Unanswered(Box<ResponseEncoder>),
    /// The service sends the body of an HTTP response.
    Response(BodyCoding),
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum InputState {
    Open,
    /// The end of the stream follows `unread_input`.
    Finishing,
    /// The service was told of the end. Further bytes are discarded.
    Ended,
    /// The pending failure, or else a reset with code 0, follows `unread_input`.
    Resetting,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ConnectionState {
    pub(super) leg: Leg,
    pub(super) client: ClientInfo,
    pub(super) streams: SmallVec<[StreamId; 2]>,
    /// The connection has ended, and stays until its queue and `streams` have delivered their input.
    pub(super) is_finished: bool,
    /// The target of the current move has this entry, although perhaps with other `streams`.
    #[serde(skip)]
    pub(super) is_copied: bool,
    /// `streams` has changed since the copy.
    #[serde(skip)]
    pub(super) is_dirty: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Notification {
    Readable(StreamId),
    StreamClosed(StreamId, CloseReason),
    ConnectionClosed(ConnectionId, CloseReason),
    Upgraded(StreamId),
    HttpClosed(StreamId, CloseReason),
}

impl ConnectionState {
    pub(super) fn new(leg: Leg, client: ClientInfo) -> Self {
        let streams = SmallVec::new();
        Self { leg, client, streams, is_finished: false, is_copied: false, is_dirty: false }
    }
}

impl Framing {
    /// Returns whether the service gets `handle_close` for the stream.
    pub(super) fn is_announced(&self) -> bool {
        matches!(self, Self::Bytes | Self::WebSocket { .. })
    }

    /// Returns whether the service gets `handle_http_close` for the stream.
    pub(super) fn is_http_exchange(&self) -> bool {
        matches!(self, Self::Unanswered(_) | Self::Response(_))
    }

    pub(super) fn is_incomplete_request(&self) -> bool {
        matches!(self, Self::Handshake(_) | Self::Upload(_))
    }

    pub(super) fn websocket() -> Self {
        Self::WebSocket { decoder: Decoder::default(), close_code: CLOSE_NORMAL }
    }

    pub(super) fn request_bytes(&self) -> usize {
        match self {
            Self::Handshake(prefix) => prefix.len(),
            Self::Upload(upload) => upload.bytes.len(),
            _ => 0,
        }
    }

    pub(super) fn reassembly_bytes(&self) -> usize {
        if let Self::WebSocket { decoder, .. } = self { decoder.reserved_bytes() } else { 0 }
    }
}

impl StreamState {
    /// Returns whether every mutable field has its usual value, so that any two steady states of
    /// one stream are equal. The pattern is exhaustive, so a new field cannot be overlooked.
    pub(super) fn is_steady(&self) -> bool {
        let Self {
            leg: _,
            info: _,
            framing,
            input_state: InputState::Open,
            unread_input: None,
            unconsumed_bytes: 0,
            is_paused: false,
            is_sending: true,
            stop_code: None,
            is_overdue: false,
            is_copied: _,
            is_queued: _,
            failure_check_count: _,
            output_activity: _,
            input_activity: _,
            is_retained: false,
        } = self
        else {
            return false;
        };
        match framing {
            Framing::Bytes => true,
            Framing::WebSocket { decoder, close_code } => {
                decoder.is_idle() && *close_code == CLOSE_NORMAL
            }
            _ => false,
        }
    }

    /// Returns whether only the client can advance the stream's input.
    pub(super) fn is_waiting_for_client(&self) -> bool {
        !self.is_paused && self.unread_input.is_none()
    }

    /// Returns whether the service may send, and if so whether its messages need framing.
    #[inline]
    pub(super) fn get_output_framing(&self) -> Option<bool> {
        match self.framing {
            Framing::Bytes if self.is_sending => Some(false),
            Framing::WebSocket { .. } if self.is_sending => Some(true),
            _ => None,
        }
    }

    /// Returns the credit of `byte_count` bytes of input to the gateway.
    #[inline]
    pub(super) fn consume_input(&mut self, tunnel: &mut Tunnel<u64>, byte_count: usize) {
        self.unconsumed_bytes -= byte_count as u32;
        tunnel.consume_input(self.leg.stream, byte_count);
    }
}

impl StreamTable {
    pub(super) fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub(super) fn insert_stream(
        &mut self,
        id: StreamId,
        leg: Leg,
        info: StreamInfo,
        framing: Framing,
    ) {
        if let Some(connection) = info.connection.and_then(|id| self.connections.get_mut(&id)) {
            connection.streams.push(id);
            connection.is_dirty = true;
        }
        let is_receiving = info.direction != Direction::SendOnly;
        let state = StreamState {
            leg,
            info,
            framing,
            input_state: if is_receiving { InputState::Open } else { InputState::Ended },
            unread_input: None,
            unconsumed_bytes: 0,
            is_paused: false,
            is_sending: info.direction != Direction::ReceiveOnly,
            stop_code: None,
            is_overdue: false,
            is_copied: false,
            is_queued: false,
            failure_check_count: 0,
            output_activity: OutputActivity::default(),
            input_activity: InputActivity::default(),
            is_retained: false,
        };
        self.streams.insert(id, state);
    }

    pub(super) fn find_upgrade_notification(&self, stream: StreamId) -> Option<usize> {
        self.notifications
            .iter()
            .rposition(|it| matches!(it, Notification::Upgraded(id) if *id == stream))
    }

    pub(super) fn retry_waiting_streams(&mut self) {
        self.notifications.extend(self.waiting_streams.drain(..).map(Notification::Readable));
    }

    pub(super) fn remove_stream(&mut self, id: StreamId) -> Option<StreamState> {
        let state = self.streams.remove(&id)?;
        if let Some(parent) = state.info.connection.and_then(|id| self.connections.get_mut(&id)) {
            parent.streams.retain(|stream| *stream != id);
            parent.is_dirty = true;
        }
        self.waiting_streams.swap_remove(&id);
        self.pending_failures.remove(&id.0);
        self.removed_copies.extend(state.is_copied.then_some(id.0));
        Some(state)
    }

    #[inline]
    pub(super) fn find_stream<'a>(
        &'a mut self,
        holder: &'a mut Holder<u64>,
        id: StreamId,
    ) -> Option<(&'a mut StreamState, &'a mut Tunnel<u64>)> {
        let state = self.streams.get_mut(&id)?;
        let tunnel = holder.tunnel_mut(state.leg.tunnel)?;
        Some((state, tunnel))
    }
}
