//! Relays the streams of one QUIC connection to substreams of a tunnel.

mod transfer;

use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, IoSlice},
    mem,
    time::{Duration, Instant},
};

use quinn_proto::{Dir, StreamId as QuicStreamId};
use rustc_hash::FxHashMap;
use slab::Slab;
use splice_gateway_core::relay::{ClientSocket, InputEnd, QuicRelay, QuicStream};
use splice_proto::{
    frame::{AbortReason, StreamKind},
    id::StreamId,
    tunnel::{Event as TunnelEvent, GATEWAY_ERROR_CODE},
};
pub(super) use transfer::SubstreamsState;

use super::{session::Session, session_event::Event};
use crate::leg::{Leg, QuicClientKey, Tunnel};

/// Limit on the service's streams that wait because the client allows no more.
const MAX_QUEUED_STREAM_COUNT: usize = 4096;
/// How long a client may accept no stream while that limit is exceeded. After a pause of the gateway
/// or its link, the streams arrive before the client can react.
const OVERFLOW_TIMEOUT: Duration = Duration::from_secs(5);
/// Limit on those streams, however quickly the client accepts them.
const MAX_BURST_STREAM_COUNT: usize = 16 * MAX_QUEUED_STREAM_COUNT;
/// That limit falls to this as the budget's base windows run out.
const MIN_QUEUED_STREAM_COUNT: usize = 16;

/// The two sides of a relay.
pub(super) struct Legs<'a> {
    pub(super) session: &'a mut Session,
    pub(super) tunnel: &'a mut Tunnel,
}

struct Substream {
    /// `None` while the client's stream limit holds back a stream that the service opened.
    quic_id: Option<QuicStreamId>,
    relay: QuicRelay,
    is_in_write_queue: bool,
    /// It has written since it left the write queue, so it may have used up its own credit.
    has_written: bool,
}

/// One stream of a [`Session`], during one event.
struct StreamSocket<'a> {
    session: &'a mut Session,
    id: Option<QuicStreamId>,
    is_writable: bool,
    has_written: &'a mut bool,
}

/// The streams of one connection.
#[derive(Default)]
pub(super) struct Substreams {
    streams: Slab<Substream>,
    keys: FxHashMap<QuicStreamId, usize>,
    /// The client's streams that the tunnel has not accepted yet. QUIC's stream limit bounds them.
    client_queue: VecDeque<QuicStreamId>,
    /// Keys of the streams without a `quic_id`, by direction and in the order that they were opened.
    service_queue: BTreeMap<(Dir, StreamId), usize>,
    /// When the connection fails, unless the client accepts one of those.
    pub(super) overflow_deadline: Option<Instant>,
    /// Streams that wait for the connection's send window, served round-robin.
    write_queue: VecDeque<QuicStreamId>,
    /// Streams whose input waits for credit.
    pub(super) blocked_count: usize,
}

impl Substreams {
    pub(super) fn queue_client_stream(&mut self, id: QuicStreamId) {
        self.client_queue.push_back(id);
    }

    pub(super) fn has_queued_client_streams(&self) -> bool {
        !self.client_queue.is_empty()
    }

    /// Returns the number of streams whose input waits for the tunnel.
    pub(super) fn count_unread_streams(&self) -> usize {
        self.blocked_count + self.client_queue.len()
    }

    pub(super) fn has_queued_writes(&self) -> bool {
        !self.write_queue.is_empty()
    }

    /// Writes the queued streams until the send window is full. quinn alone would offer all of it
    /// to the stream that was blocked last.
    pub(super) fn flush_write_queue(&mut self, legs: &mut Legs) {
        while let Some(id) = self.write_queue.front() {
            if let Some(&key) = self.keys.get(id) {
                let mut is_window_full = false;
                self.update_stream(key, legs, |relay, socket, tunnel| {
                    relay.flush_output(socket, tunnel);
                    is_window_full = !mem::take(socket.has_written) && !socket.is_writable;
                });
                if is_window_full {
                    return;
                }
                if let Some(stream) = self.streams.get_mut(key) {
                    stream.is_in_write_queue = false;
                }
            }
            self.write_queue.pop_front();
        }
    }

    /// Opens the client's queued streams in the tunnel. Returns whether it accepted all.
    pub(super) fn open_client_streams(
        &mut self,
        client: QuicClientKey,
        legs: &mut Legs,
        connection: StreamId,
    ) -> bool {
        while let Some(&id) = self.client_queue.front() {
            let is_bidirectional = id.dir() == Dir::Bi;
            let kind = StreamKind::Substream { connection, is_bidirectional };
            let leg = Leg::QuicStream(client, self.streams.vacant_key() as u32);
            let Ok(tunnel_id) = legs.tunnel.open_stream(kind, leg) else { return false };
            self.client_queue.pop_front();
            let key =
                self.insert_stream(Some(id), QuicRelay::new(tunnel_id, true, is_bidirectional));
            self.keys.insert(id, key);
            self.update_stream(key, legs, |relay, socket, tunnel| {
                relay.relay_input(socket, tunnel);
                relay_stop(relay, socket, tunnel);
            });
        }
        true
    }

    /// Adds a stream that the service opened. Returns `false` if too many are queued.
    pub(super) fn add_service_stream(
        &mut self,
        client: QuicClientKey,
        legs: &mut Legs,
        tunnel_id: StreamId,
        is_bidirectional: bool,
    ) -> bool {
        // Each queued stream holds a window, so a stalled client must fail before others get none.
        let limit = legs.tunnel.count_available_windows() / 4;
        if self.service_queue.len() >= limit.clamp(MIN_QUEUED_STREAM_COUNT, MAX_BURST_STREAM_COUNT)
        {
            legs.tunnel.remove_stream(tunnel_id, AbortReason::BacklogOverflow);
            return false;
        }
        let key = self.insert_stream(None, QuicRelay::new(tunnel_id, is_bidirectional, true));
        legs.tunnel.set_context(tunnel_id, Leg::QuicStream(client, key as u32));
        // An earlier stream may be waiting for a raised limit whose event is not handled yet.
        let direction = if is_bidirectional { Dir::Bi } else { Dir::Uni };
        self.service_queue.insert((direction, tunnel_id), key);
        self.open_service_streams(legs);
        true
    }

    /// Returns whether too many of the service's streams have waited for [`OVERFLOW_TIMEOUT`].
    pub(super) fn check_overflow(&mut self, now: Instant) -> bool {
        self.overflow_deadline = (self.service_queue.len() > MAX_QUEUED_STREAM_COUNT)
            .then(|| self.overflow_deadline.unwrap_or(now + OVERFLOW_TIMEOUT));
        self.overflow_deadline.take_if(|deadline| *deadline <= now).is_some()
    }

    pub(super) fn handle_client_event(&mut self, event: &Event, legs: &mut Legs) {
        let (id, operation): (_, fn(&mut QuicRelay, &mut StreamSocket, &mut Tunnel)) = match event {
            Event::Readable(id) => (id, |relay, socket, tunnel| relay.relay_input(socket, tunnel)),
            Event::Writable(id) => return self.queue_write(*id),
            Event::Stopped(id) => (id, relay_stop),
            Event::Delivered(id) => (id, |relay, _, _| relay.handle_delivery()),
            Event::StreamsAvailable => return self.open_service_streams(legs),
            _ => return,
        };
        if let Some(&key) = self.keys.get(id) {
            self.update_stream(key, legs, operation);
        }
    }

    pub(super) fn handle_tunnel_event(&mut self, key: usize, event: &TunnelEvent, legs: &mut Legs) {
        self.update_stream(key, legs, |relay, socket, tunnel| match *event {
            TunnelEvent::Aborted { reason, .. } if reason != AbortReason::GatewayShutdown => {
                relay.abort_stream(get_error_code(reason), socket)
            }
            _ => relay.handle_tunnel_event(event, socket, tunnel),
        });
    }

    /// Ends the streams of a closed connection once their input is relayed, with `abort_reason`
    /// unless the close was clean. Returns whether none remains.
    pub(super) fn end_drained_streams(
        &mut self,
        legs: &mut Legs,
        abort_reason: Option<AbortReason>,
    ) -> bool {
        self.update_streams(legs, |relay, tunnel| match abort_reason {
            None => relay.end_stream(true, tunnel),
            Some(reason) => relay.abort_drained_stream(reason, tunnel),
        });
        self.streams.is_empty()
    }

    /// If the client has all output and the service all input that has arrived, ends the streams
    /// that the client has not finished, and returns `true`.
    pub(super) fn end_if_delivered(&mut self, legs: &mut Legs) -> bool {
        let is_delivered = self.count_unread_streams() == 0
            && self.streams.iter().all(|(_, stream)| !stream.relay.has_output())
            && legs.session.is_flushed();
        if is_delivered {
            self.update_streams(legs, |relay, tunnel| relay.end_stream(false, tunnel));
        }
        is_delivered
    }

    /// Removes every stream from `tunnel`, which aborts those that are open.
    pub(super) fn abort_streams(self, tunnel: &mut Tunnel, reason: AbortReason) {
        for (_, stream) in self.streams {
            tunnel.remove_stream(stream.relay.id, reason);
        }
    }

    fn insert_stream(&mut self, quic_id: Option<QuicStreamId>, relay: QuicRelay) -> usize {
        // Most connections have one stream, and the slab would allocate for four.
        if self.streams.is_empty() {
            self.streams.reserve_exact(1);
        }
        self.streams.insert(Substream {
            quic_id,
            relay,
            is_in_write_queue: false,
            has_written: false,
        })
    }

    fn queue_write(&mut self, id: QuicStreamId) {
        if let Some(&key) = self.keys.get(&id)
            && !mem::replace(&mut self.streams[key].is_in_write_queue, true)
        {
            self.write_queue.push_back(id);
        }
    }

    fn update_streams(&mut self, legs: &mut Legs, operation: impl Fn(&mut QuicRelay, &mut Tunnel)) {
        for key in self.streams.iter().map(|(key, _)| key).collect::<Vec<_>>() {
            self.update_stream(key, legs, |relay, _, tunnel| operation(relay, tunnel));
        }
    }

    fn open_service_streams(&mut self, legs: &mut Legs) {
        for direction in [Dir::Bi, Dir::Uni] {
            let range = (direction, StreamId(0))..=(direction, StreamId(u64::MAX));
            while let Some((&position, &key)) = self.service_queue.range(range.clone()).next()
                && let Some(id) = legs.session.open_stream(direction)
            {
                self.service_queue.remove(&position);
                self.overflow_deadline = None;
                self.keys.insert(id, key);
                self.streams[key].quic_id = Some(id);
                self.update_stream(key, legs, |relay, socket, tunnel| {
                    relay.flush_output(socket, tunnel)
                });
            }
        }
    }

    /// Applies `operation` to a stream, and removes the stream if both directions have ended.
    fn update_stream(
        &mut self,
        key: usize,
        legs: &mut Legs,
        operation: impl FnOnce(&mut QuicRelay, &mut StreamSocket, &mut Tunnel),
    ) {
        let Some(&mut Substream { quic_id: id, ref mut relay, ref mut has_written, .. }) =
            self.streams.get_mut(key)
        else {
            return;
        };
        let socket =
            &mut StreamSocket { session: legs.session, id, is_writable: true, has_written };
        self.blocked_count -= usize::from(relay.is_blocked());
        operation(relay, socket, legs.tunnel);
        self.blocked_count += usize::from(relay.is_blocked());
        if !relay.has_input() && !relay.has_output() {
            let tunnel_id = relay.id;
            legs.tunnel.remove_stream(tunnel_id, AbortReason::Client(0));
            match self.streams.remove(key).quic_id {
                Some(id) => drop(self.keys.remove(&id)),
                None => {
                    self.service_queue.remove(&(Dir::Bi, tunnel_id));
                    self.service_queue.remove(&(Dir::Uni, tunnel_id));
                }
            }
        }
    }
}

impl ClientSocket for StreamSocket<'_> {
    fn read(
        &mut self,
        limit: usize,
        handle_data: impl FnMut(&[u8]),
    ) -> io::Result<Option<InputEnd>> {
        Ok(self.id.and_then(|id| self.session.read(id, limit, handle_data)))
    }

    fn is_writable(&self) -> bool {
        self.is_writable
    }

    fn write(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let mut total_len = 0;
        self.is_writable = slices.iter().all(|slice| {
            let written_len = self.id.map_or(0, |id| self.session.write(id, slice));
            total_len += written_len;
            written_len == slice.len()
        });
        *self.has_written |= total_len > 0;
        Ok(total_len)
    }

    fn finish(&mut self) -> io::Result<bool> {
        Ok(self.id.is_some_and(|id| self.session.finish_stream(id)))
    }

    fn flush(&mut self) -> io::Result<bool> {
        Ok(true)
    }
}

impl QuicStream for StreamSocket<'_> {
    fn is_open(&self) -> bool {
        self.id.is_some()
    }

    fn has_unread_input(&mut self) -> bool {
        self.id.is_some_and(|id| self.session.has_unread_input(id))
    }

    fn stop_input(&mut self, code: u64) {
        self.id.inspect(|&id| self.session.stop_stream(id, code));
    }

    fn reset_output(&mut self, code: u64) {
        if let Some(id) = self.id {
            self.session.reset_stream(id, code);
            self.session.track_reset(id);
        }
    }
}

/// Passes on the client's `STOP_SENDING`, if it sent one.
fn relay_stop(relay: &mut QuicRelay, socket: &mut StreamSocket, tunnel: &mut Tunnel) {
    if let Some(id) = socket.id.filter(|_| relay.has_output())
        && let Some(code) = socket.session.get_stop_code(id)
    {
        relay.reset_output(code, socket, tunnel);
    }
}

/// Returns the code that tells a client of a failure. It is never zero, which means a clean close.
pub(super) fn get_error_code(reason: AbortReason) -> u64 {
    match reason {
        AbortReason::Service(code @ 1..) => code,
        _ => GATEWAY_ERROR_CODE,
    }
}
