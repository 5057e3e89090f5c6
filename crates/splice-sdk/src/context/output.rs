//! Sending to clients.

use std::borrow::Borrow;

use rustc_hash::FxHashMap;
use splice_proto::{
    frame::StreamKind,
    id::{self, TunnelId},
    tunnel::Tunnel,
};

use super::{
    Context,
    table::{ConnectionState, Framing, Leg},
};
use crate::{
    ConnectionId, Direction, Message, StreamId, StreamInfo, websocket::frame::encode_message,
};

/// Buffers that are reused between calls.
#[derive(Default)]
pub(super) struct Scratch {
    frame: Vec<u8>,
    /// The recipients of a broadcast, by tunnel and by whether they need WebSocket framing.
    recipients: FxHashMap<(TunnelId, bool), Vec<id::StreamId>>,
}

impl Context {
    /// Sends one message on a WebSocket, or the message's bytes on any other stream.
    ///
    /// It never blocks. What the client is not ready for joins the stream's backlog, and a backlog
    /// past its limit resets the stream.
    pub fn send<'a>(&mut self, stream: StreamId, message: impl Into<Message<'a>>) {
        self.send_message(stream, message.into());
    }

    /// Like [`send`](Self::send) to each of `streams`, but the payload is framed once and crosses
    /// each gateway's link once.
    pub fn broadcast<'a>(
        &mut self,
        streams: impl IntoIterator<Item = impl Borrow<StreamId>>,
        message: impl Into<Message<'a>>,
    ) {
        self.ensure_active();
        // If `streams` panics, its recipients must not remain for the next broadcast.
        let mut recipients = std::mem::take(&mut self.output_scratch.recipients);
        let message = message.into();
        for stream in streams {
            let Some(state) = self.table.streams.get(stream.borrow()) else { continue };
            if let Some(is_framed) = state.get_output_framing() {
                recipients.entry((state.leg.tunnel, is_framed)).or_default().push(state.leg.stream);
            } else {
                self.send_body_part(*stream.borrow(), message.as_bytes());
            }
        }
        self.output_scratch.recipients = recipients;
        self.send_to_recipients(message);
    }

    /// Sends a datagram. Returns `false` if it was dropped; the gateway or the network may still
    /// drop it otherwise.
    pub fn send_datagram(&mut self, connection: ConnectionId, data: &[u8]) -> bool {
        self.find_connection(connection)
            .is_some_and(|(state, tunnel)| tunnel.send_datagram(state.leg.stream, data))
    }

    /// Opens a QUIC stream to the client. Returns `None` if `connection` is closed, the memory
    /// budget is exhausted, or `direction` is `ReceiveOnly`.
    pub fn open_stream(
        &mut self,
        connection: ConnectionId,
        direction: Direction,
    ) -> Option<StreamId> {
        if direction == Direction::ReceiveOnly {
            return None;
        }
        let id = StreamId(self.table.allocate_id());
        let (parent, tunnel) = self.find_connection(connection)?;
        let is_bidirectional = direction == Direction::Bidirectional;
        let kind = StreamKind::Substream { connection: parent.leg.stream, is_bidirectional };
        let leg = Leg { tunnel: tunnel.id(), stream: tunnel.open_stream(kind, id.0).ok()? };
        let info = StreamInfo { client: parent.client, connection: Some(connection), direction };
        self.table.insert_stream(id, leg, info, Framing::Bytes);
        Some(id)
    }

    /// Returns the bytes of `stream` that wait for flow-control credit.
    pub fn backlog_bytes(&self, stream: StreamId) -> usize {
        let Some(state) = self.table.streams.get(&stream) else { return 0 };
        self.holder
            .tunnel(state.leg.tunnel)
            .map_or(0, |tunnel| tunnel.backlog_bytes(state.leg.stream))
    }

    /// Sends `bytes` without framing.
    pub(super) fn send_raw(&mut self, stream: StreamId, bytes: &[u8]) {
        if let Some((state, tunnel)) = self.find_stream(stream)
            && state.is_sending
        {
            // An overflow comes back as an event.
            let _ = tunnel.send_data(state.leg.stream, bytes);
            self.holder.enforce_backlog_budget();
        }
    }

    pub(super) fn find_connection(
        &mut self,
        connection: ConnectionId,
    ) -> Option<(&ConnectionState, &mut Tunnel<u64>)> {
        self.ensure_active();
        let state = self.table.connections.get(&connection).filter(|state| !state.is_finished)?;
        Some((state, self.holder.tunnel_mut(state.leg.tunnel)?))
    }

    fn send_message(&mut self, stream: StreamId, message: Message<'_>) {
        self.ensure_active();
        let Some((state, tunnel)) = self.table.find_stream(&mut self.holder, stream) else {
            return;
        };
        let Some(is_framed) = state.get_output_framing() else {
            return self.send_body_part(stream, message.as_bytes());
        };
        let frame = &mut self.output_scratch.frame;
        frame.clear();
        // An overflow comes back as an event.
        let _ = tunnel.send_data(state.leg.stream, get_wire_bytes(message, is_framed, frame));
        self.holder.enforce_backlog_budget();
    }

    fn send_to_recipients(&mut self, message: Message<'_>) {
        let Scratch { frame, recipients } = &mut self.output_scratch;
        frame.clear();
        for (&(tunnel_id, is_framed), streams) in recipients {
            if !streams.is_empty()
                && let Some(tunnel) = self.holder.tunnel_mut(tunnel_id)
            {
                let bytes = get_wire_bytes(message, is_framed, frame);
                tunnel.broadcast_data(streams.iter().copied(), bytes);
            }
            streams.clear();
        }
        self.holder.enforce_backlog_budget();
    }
}

/// Returns the bytes of `message` on the wire. `frame` is empty, or caches its WebSocket frame.
fn get_wire_bytes<'a>(message: Message<'a>, is_framed: bool, frame: &'a mut Vec<u8>) -> &'a [u8] {
    if !is_framed {
        return message.as_bytes();
    }
    if frame.is_empty() {
        encode_message(message, frame);
    }
    frame
}
