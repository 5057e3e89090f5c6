//! All streams between one gateway and one service, as a resumable log in each direction.

mod annotations;
mod backlog;
mod buffer_runs;
mod chain_votes;
mod changes;
mod checkpoint;
mod connection;
mod copied;
mod copied_logs;
mod copied_segments;
mod drain;
mod log;
mod receive;
mod segment_runs;
mod send;
mod stream;
#[cfg(test)]
mod tests;
mod window;
mod writer;

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

pub use annotations::Annotations;
pub use checkpoint::CheckpointError;
pub(crate) use checkpoint::take_decoded;
pub use connection::{CONNECTION_BATCH_EVENT_COUNT, MAX_CLOSE_REASON_BYTES, PausedEvents};
pub(crate) use copied::{ReceivedBuffers, SentBuffers};
pub(crate) use copied_logs::{ReceivedLogs, SentLogs};
pub use drain::GATEWAY_ERROR_CODE;
pub use send::SendError;
use stream::{Directions, SendState, Stream};
use window::{Window, Windows};
use writer::Writer;

use crate::{
    budget::MIN_BASE_WINDOW,
    change_map::ChangeMap,
    frame::{
        AbortReason, Frame, INITIAL_CREDIT, MAX_CONNECTION_TEXT_BYTES, Message, ProtocolError,
        StreamFrame, StreamKind, append_encoded,
    },
    id::{StreamId, TunnelId},
    listen::RouteStamp,
    settings::Settings,
    version::INITIAL_WIRE_VERSION,
};

/// How often windows shrink to what their streams use.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A sweep may run this much early, so that the tunnels of an instance share their wake-ups.
const SWEEP_SLACK: Duration = Duration::from_millis(250);
/// How often a tunnel checks whether other tunnels have freed log space.
const LOG_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// One end of a tunnel. `T` is the driver's context for each stream.
///
/// A stream exists from [`Self::open_stream`] or [`Event::Opened`] until the driver calls
/// [`Self::remove_stream`], which it must do for every stream, after [`Event::Aborted`] too.
/// Calls that name an unknown stream do nothing.
///
/// A multiplexed connection is a stream without bytes. Finishing it asks for a clean close after
/// its substreams have ended. The driver removes the substreams of a connection that fails.
#[derive(Debug)]
pub struct Tunnel<T> {
    id: TunnelId,
    settings: Arc<Settings>,
    streams: ChangeMap<StreamId, Stream<T>>,
    next_local_stream: u64,
    /// The peer's next stream id is at least this, with the same parity.
    next_remote_stream: u64,
    writer: Writer,
    windows: Windows,
    /// Streams that have credit and wait for log space, served round-robin.
    send_queue: VecDeque<StreamId>,
    /// Streams that were aborted because of their backlog, and not reported yet.
    overflowed: Vec<StreamId>,
    /// Bytes of the current broadcast's recipient list that are already delivered.
    broadcast_cursor: usize,
    /// Queued broadcasts that were copied for each recipient since the last shared one.
    copied_broadcast_count: u8,
    /// The peer takes no further datagrams for now.
    pub(crate) are_datagrams_paused: bool,
    pub(crate) wire_version: u32,
    next_sweep: Instant,
}

/// Something that happened on a stream. Payloads borrow the link's input.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event<'a> {
    /// The peer opened a stream. Give it a context with [`Tunnel::set_context`].
    Opened { stream: StreamId, kind: StreamKind },
    /// The next bytes of a stream. Call [`Tunnel::consume_input`] once they leave memory.
    Data { stream: StreamId, data: &'a [u8] },
    /// A datagram of a multiplexed connection.
    Datagram { connection: StreamId, data: &'a [u8] },
    /// The peer's direction ended cleanly.
    Finished { stream: StreamId },
    /// The peer's direction ended with a QUIC error code.
    Reset { stream: StreamId, code: u64 },
    /// The peer discards further data, so the sending direction has ended.
    Stopped { stream: StreamId, code: u64 },
    /// Both directions failed.
    Aborted { stream: StreamId, reason: AbortReason },
    /// A stream that had no send capacity, or had a backlog, has capacity and no backlog.
    Writable { stream: StreamId },
    /// The gateway asks the instance to end this client connection. It may repeat the request.
    DrainRequested { stream: StreamId },
    /// The gateway asks the instance to read the rest of this connection. It may repeat the request.
    ResumeRequested { stream: StreamId },
}

/// Byte counts of one stream since it was opened.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Offsets {
    /// Bytes accepted for sending, backlog included.
    pub sent: u64,
    /// Bytes delivered in [`Event::Data`].
    pub received: u64,
}

/// Why a stream was not opened.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// The log, or the share of it that a substream's connection has, is full. Retry later.
    #[error("the tunnel's log is full")]
    LogFull,
    #[error("the memory budget cannot back another stream window")]
    BudgetExhausted,
    #[error("server name, ALPN, path and origin are longer than {MAX_CONNECTION_TEXT_BYTES} bytes")]
    TextTooLong,
}

/// The end of a tunnel. Its value is the parity of the stream ids that it assigns.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Side {
    Gateway = 0,
    Instance = 1,
}

impl<T> Tunnel<T> {
    /// Returns the id, which is stable across moves.
    pub fn id(&self) -> TunnelId {
        self.id
    }

    /// Returns the highest wire version whose frames may be logged. It never decreases.
    pub fn wire_version(&self) -> u32 {
        self.wire_version
    }

    /// Returns whether the log has space for an open. An instance's opens need none.
    pub fn can_open_stream(&self) -> bool {
        !is_opened_by_gateway(StreamId(self.next_local_stream)) || self.writer.capacity() > 0
    }

    /// Opens a stream or connection.
    pub fn open_stream(&mut self, kind: StreamKind, context: T) -> Result<StreamId, OpenError> {
        self.open_stamped_stream(kind, None, context)
    }

    /// Like [`Self::open_stream`]. With `stamp`, the instance checks how a connection was routed.
    pub fn open_stamped_stream(
        &mut self,
        kind: StreamKind,
        stamp: Option<&RouteStamp>,
        context: T,
    ) -> Result<StreamId, OpenError> {
        if !self.can_open_stream() {
            return Err(OpenError::LogFull);
        }
        if let StreamKind::Substream { connection, .. } = kind
            && !self.admit_connection_event(connection, |paused| paused.opens)
        {
            return Err(OpenError::LogFull);
        }
        if let StreamKind::Connection(info) = &kind {
            let texts =
                [&info.server_name, &info.alpn, &info.path, &info.origin].into_iter().flatten();
            if texts.map(String::len).sum::<usize>() > MAX_CONNECTION_TEXT_BYTES {
                return Err(OpenError::TextTooLong);
            }
        }
        let id = StreamId(self.next_local_stream);
        let directions = Directions::new(&kind, true);
        let mut window = self.create_window(id, directions, 0).ok_or(OpenError::BudgetExhausted)?;
        self.next_local_stream += 2;
        let (mut encoded, mut payload) = (Vec::with_capacity(128), Vec::new());
        if let Some(stamp) = stamp {
            append_encoded(stamp, &mut payload);
            stamp.tls_name.iter().for_each(|name| append_encoded(name, &mut payload));
        }
        Message::Logged(Frame::Open { stream: id, credit: window.take_credit(), kind })
            .encode(&payload, &mut encoded);
        self.writer.send_encoded(&encoded);
        let mut stream = Stream::new(directions, get_initial_credit(id, directions), window);
        stream.context = Some(context);
        self.streams.insert(id, stream);
        Ok(id)
    }

    /// Fails both directions at the peer, even if they have finished here. Drops the backlog.
    pub fn abort_stream(&mut self, id: StreamId, reason: AbortReason) {
        if let Some(stream) = self.streams.get_mut(&id) {
            stream.end_both_directions();
            self.writer.send_frame(id, StreamFrame::Abort(reason), &[]);
            self.delete_if_done(id);
        }
    }

    /// Frees a stream's window and returns its context. The driver must hold none of its input.
    ///
    /// If either direction is still open, the stream is aborted with `reason`. Otherwise its
    /// backlog is still delivered.
    pub fn remove_stream(&mut self, id: StreamId, reason: AbortReason) -> Option<T> {
        let stream = self.streams.get_mut(&id)?;
        let context = stream.context.take();
        stream.is_removed = true;
        self.windows.release_window(&mut stream.window);
        if stream.is_receiving || stream.send_state == SendState::Open {
            self.abort_stream(id, reason);
        } else {
            self.delete_if_done(id);
        }
        context
    }

    /// Sets the context of a stream that the peer opened.
    pub fn set_context(&mut self, id: StreamId, context: T) {
        if let Some(stream) = self.streams.get_mut(&id) {
            stream.context = Some(context);
        }
    }

    /// Returns a stream's context.
    pub fn context(&self, id: StreamId) -> Option<&T> {
        self.streams.get(&id)?.context.as_ref()
    }

    /// Returns every stream that has a context, in no particular order.
    pub fn contexts(&self) -> impl Iterator<Item = (StreamId, &T)> {
        self.streams.iter().filter_map(|(id, stream)| Some((*id, stream.context.as_ref()?)))
    }

    /// Returns a stream's byte counts.
    pub fn offsets(&self, id: StreamId) -> Option<Offsets> {
        let stream = self.streams.get(&id)?;
        let sent = stream.send_offset + stream.backlog_bytes() as u64;
        Some(Offsets { sent, received: stream.receive_offset })
    }

    /// Returns the number of streams and connections.
    pub fn stream_count(&self) -> usize {
        self.streams.len()
    }

    /// Returns how many more streams the budget can back with the smallest window.
    pub fn count_available_windows(&self) -> usize {
        self.settings.budget.base_windows.available() / MIN_BASE_WINDOW
    }

    /// Returns the log positions of the frames that the peer has not acknowledged.
    pub fn get_unacknowledged_range(&self) -> std::ops::Range<u64> {
        self.writer.log.start()..self.writer.log.end()
    }

    /// Returns whether dropping the tunnel loses nothing.
    pub fn is_idle(&self) -> bool {
        self.streams.is_empty() && self.writer.log.memory_bytes() == 0
    }

    pub(crate) fn new(id: TunnelId, side: Side, settings: Arc<Settings>, now: Instant) -> Self {
        Self {
            id,
            streams: ChangeMap::default(),
            next_local_stream: side as u64,
            next_remote_stream: 1 - side as u64,
            writer: Writer::new(&settings, 0, 0, now),
            windows: Windows::new(&settings),
            send_queue: VecDeque::new(),
            overflowed: Vec::new(),
            broadcast_cursor: 0,
            copied_broadcast_count: 0,
            are_datagrams_paused: false,
            wire_version: INITIAL_WIRE_VERSION,
            next_sweep: now + SWEEP_INTERVAL,
            settings,
        }
    }

    pub(crate) fn into_contexts(self) -> Vec<(StreamId, T)> {
        let streams = self.streams.into_entries().into_iter();
        streams.filter_map(|(id, stream)| Some((id, stream.context?))).collect()
    }

    pub(crate) fn log_end(&self) -> u64 {
        self.writer.log.end()
    }

    pub(crate) fn received_position(&self) -> u64 {
        self.writer.received
    }

    pub(crate) fn take_acknowledgement(&mut self) -> u64 {
        self.writer.take_acknowledgement()
    }

    pub(crate) fn restart_transmission(&mut self) -> (u64, u64) {
        self.writer.restart_transmission()
    }

    pub(crate) fn handle_acknowledgement(&mut self, position: u64) -> Result<(), ProtocolError> {
        self.writer.handle_acknowledgement(position)
    }

    /// Checks that the peer, which has this log up to `received`, resends without a gap.
    pub(crate) fn handle_attach(&mut self, received: u64, start: u64) -> Result<(), ProtocolError> {
        if start > self.writer.received {
            return Err(ProtocolError::Position { position: start, end: self.writer.received });
        }
        self.are_datagrams_paused = false;
        self.handle_acknowledgement(received)
    }

    pub(crate) fn has_output(&self, cursor: u64) -> bool {
        self.writer.has_output(cursor)
    }

    /// Like [`Self::has_output`], but without the ping that other tunnels can make due by filling
    /// the shared log pool.
    pub(crate) fn has_own_output(&self, cursor: u64) -> bool {
        self.writer.has_urgent_output(cursor) || self.writer.has_requested_ping()
    }

    pub(crate) fn write_output(&mut self, cursor: &mut u64, output: &mut Vec<u8>, limit: usize) {
        self.writer.write_output(cursor, output, limit);
    }

    /// Returns whether, since the last call, a grant of credit has been too small for a stream's
    /// backlog. Any delay of the driver then adds to that data's latency once per window.
    #[inline]
    pub fn take_window_limited(&mut self) -> bool {
        std::mem::take(&mut self.writer.is_window_limited)
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        let sweep = (!self.streams.is_empty()).then_some(self.next_sweep);
        let retry = (!self.send_queue.is_empty() && self.writer.log.memory_bytes() == 0)
            .then(|| self.writer.now + LOG_RETRY_INTERVAL);
        [self.writer.flush_deadline, sweep, retry].into_iter().flatten().min()
    }

    #[inline]
    pub(crate) fn set_time(&mut self, now: Instant) {
        self.writer.now = now;
    }

    pub(crate) fn handle_timeout(&mut self, now: Instant) {
        self.set_time(now);
        if self.writer.flush_deadline.is_some_and(|deadline| deadline <= now) {
            self.writer.flush();
        }
        if self.next_sweep <= now + SWEEP_SLACK {
            self.next_sweep = now + SWEEP_INTERVAL;
            for id in std::mem::take(&mut self.windows.oversized) {
                if let Some(stream) = self.streams.get_mut(&id) {
                    self.windows.sweep_window(id, &mut stream.window, &mut self.writer);
                }
            }
            self.rebalance_windows();
        }
    }

    /// Returns an empty window if the stream receives no bytes, and `None` if the budget is full.
    fn create_window(
        &mut self,
        id: StreamId,
        directions: Directions,
        credit: u32,
    ) -> Option<Window> {
        if !(directions.can_receive && directions.has_bytes) {
            return Some(Window::default());
        }
        self.rebalance_windows();
        self.windows.create_window(id, credit)
    }

    fn rebalance_windows(&mut self) {
        if self.windows.take_rebalance() {
            for (id, stream) in self.streams.iter_mut() {
                self.windows.reclaim_excess(*id, &mut stream.window, 0, &mut self.writer);
            }
        }
    }

    fn delete_if_done(&mut self, id: StreamId) {
        let is_done =
            |stream: &Stream<T>| stream.is_removed && stream.send_state == SendState::Ended;
        if self.streams.get(&id).is_some_and(is_done) {
            self.streams.remove(&id);
        }
    }
}

fn is_opened_by_gateway(id: StreamId) -> bool {
    id.0 % 2 == Side::Gateway as u64
}

/// Returns the credit that the opener of a stream starts with.
fn get_initial_credit(id: StreamId, directions: Directions) -> u32 {
    if is_opened_by_gateway(id) && directions.has_bytes { INITIAL_CREDIT } else { 0 }
}
