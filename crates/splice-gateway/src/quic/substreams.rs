//! Relays the streams of one QUIC connection to substreams of a tunnel.

use std::collections::VecDeque;

use quinn_proto::{Dir, StreamId as QuicStreamId};
use rustc_hash::FxHashMap;
use slab::Slab;
use splice_proto::{
    frame::{AbortReason, StreamKind},
    id::StreamId,
    tunnel::Event as TunnelEvent,
};

use super::{frame_scan::InputEnd, session::Session, session_event::Event};
use crate::leg::{Leg, QuicClientKey, Tunnel};

/// The application error code of a failure that has no code from the service.
pub(super) const GATEWAY_ERROR_CODE: u64 = 0x5350;

/// Limit on the service's streams that wait because the client allows no more.
const MAX_QUEUED_STREAM_COUNT: usize = 4096;
/// That limit falls to this as the budget's base windows run out.
const MIN_QUEUED_STREAM_COUNT: usize = 16;

/// The two sides of a relay.
pub(super) struct Legs<'a> {
    pub(super) session: &'a mut Session,
    pub(super) tunnel: &'a mut Tunnel,
}

/// The direction from the client to the service.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Input {
    Open,
    /// Unread bytes may be waiting for tunnel credit.
    Blocked,
    /// `STOP_SENDING` with this code is due.
    Stopping(u64),
    Ended,
}

/// The direction from the service to the client.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Output {
    Open,
    /// The FIN follows the backlog.
    Finishing,
    /// The client has not acknowledged everything up to the FIN.
    Unacknowledged,
    /// `RESET_STREAM` with this code is due.
    Resetting(u64),
    Ended,
}

struct Substream {
    tunnel_id: StreamId,
    /// `None` while the client's stream limit holds back a stream that the service opened.
    quic_id: Option<QuicStreamId>,
    input: Input,
    output: Output,
    /// Output that QUIC flow control holds back. The tunnel window covers it.
    backlog: VecDeque<u8>,
}

/// The streams of one connection.
#[derive(Default)]
pub(super) struct Substreams {
    streams: Slab<Substream>,
    keys: FxHashMap<QuicStreamId, usize>,
    /// The client's streams that the tunnel has not accepted yet. QUIC's stream limit bounds them.
    client_queue: VecDeque<QuicStreamId>,
    /// Keys of the streams without a `quic_id`, in the order that the service opened them.
    service_queue: VecDeque<usize>,
    /// Streams whose input is [`Input::Blocked`].
    pub(super) blocked_count: usize,
}

impl Substreams {
    pub(super) fn queue_client_stream(&mut self, id: QuicStreamId) {
        self.client_queue.push_back(id);
    }

    pub(super) fn has_queued_client_streams(&self) -> bool {
        !self.client_queue.is_empty()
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
            let key = self.insert_stream(Substream::new(tunnel_id, true, is_bidirectional));
            self.keys.insert(id, key);
            self.update_stream(key, legs, |stream, legs| {
                stream.quic_id = Some(id);
                stream.relay_input(legs);
                stream.relay_stop(legs);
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
        let key = self.insert_stream(Substream::new(tunnel_id, is_bidirectional, true));
        legs.tunnel.set_context(tunnel_id, Leg::QuicStream(client, key as u32));
        // An earlier stream may be waiting for a raised limit whose event is not handled yet.
        self.service_queue.push_back(key);
        self.open_service_streams(legs);
        // Each queued stream holds a window, so a stalled client must fail before others get none.
        let limit = legs.tunnel.count_available_windows() / 4;
        self.service_queue.len() <= limit.clamp(MIN_QUEUED_STREAM_COUNT, MAX_QUEUED_STREAM_COUNT)
    }

    pub(super) fn handle_client_event(&mut self, event: &Event, legs: &mut Legs) {
        let (id, operation): (_, fn(&mut Substream, &mut Legs)) = match event {
            Event::Readable(id) => (id, Substream::relay_input),
            Event::Writable(id) => (id, Substream::flush_output),
            Event::Stopped(id) => (id, Substream::relay_stop),
            Event::Delivered(id) => (id, |stream, _| stream.output = Output::Ended),
            Event::StreamsAvailable => return self.open_service_streams(legs),
            _ => return,
        };
        if let Some(&key) = self.keys.get(id) {
            self.update_stream(key, legs, operation);
        }
    }

    pub(super) fn handle_tunnel_event(&mut self, key: usize, event: &TunnelEvent, legs: &mut Legs) {
        self.update_stream(key, legs, |stream, legs| stream.handle_tunnel_event(event, legs));
    }

    /// Ends the streams of a closed connection once their input is relayed, with `abort_reason`
    /// unless the close was clean. Returns whether none remains.
    pub(super) fn end_drained_streams(
        &mut self,
        legs: &mut Legs,
        abort_reason: Option<AbortReason>,
    ) -> bool {
        match abort_reason {
            None => self.end_streams(legs, |input| input != Input::Blocked),
            Some(reason) => self.update_streams(legs, |stream, legs| {
                // A service may read no further until its output is consumed.
                legs.tunnel
                    .consume_input(stream.tunnel_id, std::mem::take(&mut stream.backlog).len());
                if stream.input != Input::Blocked {
                    legs.tunnel.remove_stream(stream.tunnel_id, reason);
                    (stream.input, stream.output) = (Input::Ended, Output::Ended);
                }
            }),
        }
        self.streams.is_empty()
    }

    /// If the client has all output, ends the remaining input and returns `true`.
    pub(super) fn end_if_delivered(&mut self, legs: &mut Legs) -> bool {
        let is_delivered = self.streams.iter().all(|(_, stream)| stream.output == Output::Ended);
        if is_delivered {
            self.end_streams(legs, |_| true);
        }
        is_delivered
    }

    /// Removes every stream from `tunnel`, which aborts those that are open.
    pub(super) fn abort_streams(self, tunnel: &mut Tunnel, reason: AbortReason) {
        for (_, stream) in self.streams {
            tunnel.remove_stream(stream.tunnel_id, reason);
        }
    }

    fn insert_stream(&mut self, stream: Substream) -> usize {
        // Most connections have one stream, and the slab would allocate for four.
        if self.streams.is_empty() {
            self.streams.reserve_exact(1);
        }
        self.streams.insert(stream)
    }

    fn end_streams(&mut self, legs: &mut Legs, should_end_input: fn(Input) -> bool) {
        self.update_streams(legs, |stream, legs| {
            stream.discard_output(legs.tunnel, 0);
            if should_end_input(stream.input) {
                legs.tunnel.reset_stream(stream.tunnel_id, 0);
                stream.input = Input::Ended;
            }
        });
    }

    fn update_streams(&mut self, legs: &mut Legs, operation: impl Fn(&mut Substream, &mut Legs)) {
        for key in self.streams.iter().map(|(key, _)| key).collect::<Vec<_>>() {
            self.update_stream(key, legs, &operation);
        }
    }

    fn open_service_streams(&mut self, legs: &mut Legs) {
        for key in std::mem::take(&mut self.service_queue) {
            let direction =
                if self.streams[key].input == Input::Ended { Dir::Uni } else { Dir::Bi };
            let Some(id) = legs.session.open_stream(direction) else {
                self.service_queue.push_back(key);
                continue;
            };
            self.keys.insert(id, key);
            self.streams[key].quic_id = Some(id);
            self.update_stream(key, legs, Substream::flush_output);
        }
    }

    /// Applies `operation` to a stream, and removes the stream if both directions have ended.
    fn update_stream(
        &mut self,
        key: usize,
        legs: &mut Legs,
        operation: impl FnOnce(&mut Substream, &mut Legs),
    ) {
        let Some(stream) = self.streams.get_mut(key) else { return };
        self.blocked_count -= usize::from(stream.input == Input::Blocked);
        operation(stream, legs);
        self.blocked_count += usize::from(stream.input == Input::Blocked);
        if stream.input == Input::Ended && stream.output == Output::Ended {
            legs.tunnel.remove_stream(stream.tunnel_id, AbortReason::Client(0));
            match self.streams.remove(key).quic_id {
                Some(id) => drop(self.keys.remove(&id)),
                None => self.service_queue.retain(|&queued_key| queued_key != key),
            }
        }
    }
}

impl Substream {
    fn new(tunnel_id: StreamId, has_input: bool, has_output: bool) -> Self {
        Self {
            tunnel_id,
            quic_id: None,
            input: if has_input { Input::Open } else { Input::Ended },
            output: if has_output { Output::Open } else { Output::Ended },
            backlog: VecDeque::new(),
        }
    }

    fn handle_tunnel_event(&mut self, event: &TunnelEvent, legs: &mut Legs) {
        match *event {
            TunnelEvent::Data { data, .. } => return self.write_output(data, legs),
            TunnelEvent::Writable { .. } => return self.relay_input(legs),
            TunnelEvent::Finished { .. } => self.output = Output::Finishing,
            TunnelEvent::Reset { code, .. } => self.output = Output::Resetting(code),
            TunnelEvent::Stopped { code, .. } => self.input = Input::Stopping(code),
            TunnelEvent::Aborted { reason, .. } => return self.abort(reason, legs.session),
            TunnelEvent::Opened { .. } | TunnelEvent::Datagram { .. } => {}
        }
        self.flush_output(legs);
    }

    /// Moves input to the tunnel until the input or the tunnel's credit runs out.
    fn relay_input(&mut self, Legs { session, tunnel }: &mut Legs) {
        let (Some(id), Input::Open | Input::Blocked) = (self.quic_id, self.input) else { return };
        self.input = loop {
            let capacity = tunnel.poll_send_capacity(self.tunnel_id);
            let mut read_len = 0;
            let end = session.read(id, capacity, |data| {
                read_len += data.len();
                // Data within the capacity is accepted.
                let _ = tunnel.send_data(self.tunnel_id, data);
            });
            match end {
                Some(InputEnd::Finished) => tunnel.finish_stream(self.tunnel_id),
                Some(InputEnd::Reset(code)) => tunnel.reset_stream(self.tunnel_id, code),
                None if capacity == 0 => break Input::Blocked,
                None if read_len < capacity => break Input::Open,
                None => continue,
            }
            break Input::Ended;
        };
    }

    /// Passes on the client's `STOP_SENDING`, if it sent one, and answers it (RFC 9000, 3.5).
    fn relay_stop(&mut self, legs: &mut Legs) {
        if let Some(id) = self.quic_id.filter(|_| self.output != Output::Ended)
            && let Some(code) = legs.session.get_stop_code(id)
        {
            legs.session.reset_stream(id, code);
            self.discard_output(legs.tunnel, code);
        }
    }

    fn write_output(&mut self, data: &[u8], legs: &mut Legs) {
        let direct_id = self.quic_id.filter(|_| self.backlog.is_empty());
        let written_len = direct_id.map_or(0, |id| legs.session.write(id, data));
        legs.tunnel.consume_input(self.tunnel_id, written_len);
        self.backlog.extend(&data[written_len..]);
    }

    /// Sends the backlog, and whichever of FIN, `RESET_STREAM` and `STOP_SENDING` are due.
    fn flush_output(&mut self, legs: &mut Legs) {
        let Some(id) = self.quic_id else { return };
        if let Input::Stopping(code) = self.input {
            legs.session.stop_stream(id, code);
            self.input = Input::Ended;
        }
        if let Output::Resetting(code) = self.output {
            legs.session.reset_stream(id, code);
            self.discard_output(legs.tunnel, code);
        }
        while !self.backlog.is_empty() {
            let written_len = legs.session.write(id, self.backlog.as_slices().0);
            if written_len == 0 {
                return;
            }
            self.backlog.drain(..written_len);
            legs.tunnel.consume_input(self.tunnel_id, written_len);
        }
        self.backlog = VecDeque::new();
        if self.output == Output::Finishing && legs.session.finish_stream(id) {
            self.output = Output::Unacknowledged;
        }
    }

    fn discard_output(&mut self, tunnel: &mut Tunnel, code: u64) {
        tunnel.stop_receiving(self.tunnel_id, code);
        tunnel.consume_input(self.tunnel_id, std::mem::take(&mut self.backlog).len());
        self.output = Output::Ended;
    }

    fn abort(&mut self, reason: AbortReason, session: &mut Session) {
        let code = get_error_code(reason);
        if let Some(id) = self.quic_id {
            if self.input != Input::Ended {
                session.stop_stream(id, code);
            }
            if self.output != Output::Ended {
                session.reset_stream(id, code);
            }
        }
        (self.input, self.output) = (Input::Ended, Output::Ended);
    }
}

/// Returns the code that tells a client of a failure. It is never zero, which means a clean close.
pub(super) fn get_error_code(reason: AbortReason) -> u64 {
    match reason {
        AbortReason::Service(code @ 1..) => code,
        _ => GATEWAY_ERROR_CODE,
    }
}
