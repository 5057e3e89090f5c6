//! The sending direction of a tunnel's streams.

use std::{collections::VecDeque, sync::Arc, time::Instant};

use smallvec::SmallVec;

use super::{
    Event, Tunnel,
    backlog::{Backlog, Buffer, Segment},
    is_opened_by_gateway,
    stream::{SendState, Stream},
    writer::Writer,
};
use crate::{
    frame::{AbortReason, MAX_PAYLOAD_BYTES, StreamFrame},
    id::StreamId,
};

/// A queued broadcast of fewer bytes is copied, because sharing it would not save memory.
pub(super) const MIN_SHARED_BYTES: usize = 128;
/// After this many copies a small broadcast is shared anyway, so that later ones can extend it.
const MAX_COPIED_BROADCAST_COUNT: u8 = 32;

/// A broadcast within both of these sizes needs no allocation besides the log's.
const INLINE_RECIPIENT_COUNT: usize = 32;
const INLINE_PAYLOAD_BYTES: usize = 2048;
/// The encoding of a recipient's stream and offset.
const MAX_RECIPIENT_BYTES: usize = 20;

/// Why data was not accepted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("the stream is closed for sending")]
    Closed,
    /// [`Event::Aborted`] follows.
    #[error("the stream's backlog passed its limit, so the stream was aborted")]
    BacklogOverflow,
}

impl<T> Tunnel<T> {
    /// Returns how many bytes [`Self::send_data`] accepts without a backlog.
    ///
    /// After a result of 0 on an open stream, [`Event::Writable`] reports new capacity.
    #[inline]
    pub fn poll_send_capacity(&mut self, id: StreamId) -> usize {
        let Some(stream) = self.streams.get_mut(&id).filter(|stream| is_open(stream)) else {
            return 0;
        };
        let capacity = stream.send_capacity(&self.writer);
        if capacity == 0 {
            wait_for_capacity(id, stream, &mut self.writer, &mut self.send_queue);
        }
        capacity
    }

    /// Sends `data`. What exceeds the stream's capacity joins its backlog.
    ///
    /// A gateway logs all `data` within the stream's credit, because a reset would drop a backlog.
    /// The log's capacity may have fallen since the gateway polled it and read that much input.
    #[inline]
    pub fn send_data(&mut self, id: StreamId, data: &[u8]) -> Result<(), SendError> {
        self.send_or_queue(id, data, None)
    }

    /// Sends `data` on each of `recipients`. It crosses the link once for all that have capacity.
    pub fn broadcast_data(&mut self, recipients: impl IntoIterator<Item = StreamId>, data: &[u8]) {
        if data.is_empty() {
            return;
        }
        let has_log_space = self.writer.capacity() >= data.len();
        let mut direct = SmallVec::<[_; INLINE_RECIPIENT_COUNT]>::new();
        let mut queued = Vec::new();
        for id in recipients {
            let Some(stream) = self.streams.get_mut(&id).filter(|stream| is_open(stream)) else {
                continue;
            };
            let has_credit = stream.send_credit as usize >= data.len();
            if has_log_space && has_credit && stream.backlog.is_none() {
                direct.push((id, stream.send_offset));
                stream.advance_send_offset(data.len());
            } else {
                queued.push(id);
            }
        }
        if data.len() > MAX_PAYLOAD_BYTES {
            // All parts of one copy must precede the next copy for a stream that is listed twice.
            direct.sort_unstable();
            for distinct in direct.chunk_by(|left, right| left.0 != right.0) {
                self.log_broadcast(distinct, data);
            }
        } else {
            self.log_broadcast(&direct, data);
        }
        if queued.is_empty() || self.extend_shared_buffer(&queued, data).is_some() {
            return;
        }
        let predecessor = self.find_common_last_buffer(&queued);
        let is_shared = data.len() >= MIN_SHARED_BYTES
            || predecessor.is_some()
            || self.copied_broadcast_count >= MAX_COPIED_BROADCAST_COUNT;
        self.copied_broadcast_count = if is_shared { 0 } else { self.copied_broadcast_count + 1 };
        let mut buffer = predecessor.map(|predecessor| {
            let buffer = Buffer::new(data, &self.settings.budget.backlogs);
            predecessor.link_successor(&buffer);
            buffer
        });
        for id in queued {
            let shared = is_shared.then_some(&mut buffer);
            // An overflow is reported as an event.
            let _ = self.send_or_queue(id, data, shared);
        }
    }

    /// Sends a datagram on a multiplexed connection. Returns false if it was dropped, because
    /// the connection is closed, the log is full, the peer is behind, or `data` is above
    /// [`MAX_PAYLOAD_BYTES`].
    pub fn send_datagram(&mut self, connection: StreamId, data: &[u8]) -> bool {
        let is_accepted = data.len() <= MAX_PAYLOAD_BYTES
            && !self.are_datagrams_paused
            && data.len() < self.writer.capacity()
            && self.streams.get(&connection).is_some_and(is_open)
            && self.admit_connection_event(connection, |paused| paused.datagrams);
        if is_accepted {
            self.writer.message_count += 1;
            self.writer.send_frame(connection, StreamFrame::Datagram, data);
        }
        is_accepted
    }

    /// Like [`Self::send_datagram`], for a stream whose sending direction has ended. A peer of
    /// release 0.5.0 ignores it.
    pub(crate) fn send_late_datagram(&mut self, id: StreamId, data: &[u8]) {
        if self.streams.get(&id).is_some() {
            let payload = [&[LATE_DATAGRAM_TAG], data].concat();
            self.writer.send_frame(id, StreamFrame::Credit(0), &payload);
        }
    }

    /// Returns the number of writes and datagrams that were logged since the last call.
    pub fn take_sent_message_count(&mut self) -> u64 {
        std::mem::take(&mut self.writer.message_count)
    }

    /// Ends the sending direction cleanly, after the backlog.
    pub fn finish_stream(&mut self, id: StreamId) {
        if let Some(stream) = self.streams.get_mut(&id).filter(|stream| is_open(stream)) {
            stream.send_state = SendState::Finishing;
            if stream.backlog.is_none() {
                stream.log_backlog(id, &mut self.writer);
            }
        }
    }

    /// Ends the sending direction with a QUIC error code, and drops the backlog.
    pub fn reset_stream(&mut self, id: StreamId, code: u64) {
        if self.streams.get_mut(&id).is_some_and(Stream::end_sending) {
            self.writer.send_frame(id, StreamFrame::Reset { code }, &[]);
            self.delete_if_done(id);
        }
    }

    /// Returns the bytes that wait for credit or log space on a stream.
    pub fn backlog_bytes(&self, id: StreamId) -> usize {
        self.streams.get(&id).map_or(0, Stream::backlog_bytes)
    }

    /// Moves backlogs into the log, and returns events that no link input carries.
    pub(crate) fn poll_event(&mut self) -> Option<Event<'static>> {
        while let Some(stream) = self.overflowed.pop() {
            if self.streams.contains_key(&stream) {
                return Some(Event::Aborted { stream, reason: AbortReason::BacklogOverflow });
            }
        }
        while let Some(id) = self.send_queue.pop_front_if(|_| self.writer.capacity() > 0) {
            let Some(stream) = self.streams.get_mut(&id) else { continue };
            stream.is_queued = false;
            stream.log_backlog(id, &mut self.writer);
            if stream.send_state == SendState::Ended {
                self.delete_if_done(id);
            } else if stream.send_capacity(&self.writer) == 0 {
                self.writer.is_window_limited |=
                    stream.send_credit == 0 && stream.backlog.is_some();
                wait_for_capacity(id, stream, &mut self.writer, &mut self.send_queue);
            } else {
                return Some(Event::Writable { stream: id });
            }
        }
        None
    }

    /// Returns whether [`Self::poll_event`] may have work without another call on this tunnel.
    pub(crate) fn has_pending_events(&self) -> bool {
        !self.overflowed.is_empty() || !self.send_queue.is_empty()
    }

    /// Returns the [`Backlog::stall_score`] of each backlog.
    pub(crate) fn stall_scores(&self, now: Instant) -> impl Iterator<Item = (u128, StreamId)> {
        self.streams
            .iter()
            .filter_map(move |(id, stream)| Some((stream.backlog.as_ref()?.stall_score(now), *id)))
    }

    /// Aborts every stream and frees the log, because the peer is gone for good. Each stream is
    /// reported like an overflow.
    pub(crate) fn abort_all_streams(&mut self) {
        let mut ids: Vec<_> = self.streams.keys().copied().collect();
        ids.sort_unstable();
        ids.into_iter().for_each(|id| self.abort_for_overflow(id));
        self.writer.flush();
        self.handle_acknowledgement(self.log_end()).expect("the log's end is a valid position");
    }

    pub(crate) fn abort_for_overflow(&mut self, id: StreamId) {
        self.abort_stream(id, AbortReason::BacklogOverflow);
        self.overflowed.push(id);
    }

    #[inline]
    fn send_or_queue(
        &mut self,
        id: StreamId,
        data: &[u8],
        shared: Option<&mut Option<Arc<Buffer>>>,
    ) -> Result<(), SendError> {
        let stream = self.streams.get_mut(&id).filter(|stream| is_open(stream));
        let stream = stream.ok_or(SendError::Closed)?;
        let is_gateway = is_opened_by_gateway(StreamId(self.next_local_stream));
        let capacity = match is_gateway && stream.backlog.is_none() {
            true => stream.send_credit as usize,
            false => stream.send_capacity(&self.writer),
        };
        let (logged, rest) = data.split_at(data.len().min(capacity));
        stream.log_data(id, logged, &mut self.writer);
        if stream.backlog_bytes() + rest.len() > self.settings.max_backlog {
            self.abort_for_overflow(id);
            return Err(SendError::BacklogOverflow);
        }
        if !rest.is_empty() {
            let pool = &self.settings.budget.backlogs;
            let backlog = stream.backlog.get_or_insert_with(|| Backlog::new(pool, self.writer.now));
            match shared {
                Some(buffer) => {
                    let buffer = buffer.get_or_insert_with(|| Buffer::new(data, pool));
                    backlog.push_buffer(Arc::clone(buffer), logged.len());
                }
                None => backlog.push_bytes(rest, pool),
            }
        }
        if !rest.is_empty() || stream.send_credit == 0 {
            wait_for_capacity(id, stream, &mut self.writer, &mut self.send_queue);
        }
        Ok(())
    }

    /// Returns the end of a chain that ends the backlogs of most `recipients`, and of few others.
    fn find_common_last_buffer(&self, recipients: &[StreamId]) -> Option<Arc<Buffer>> {
        let backlogs = recipients.iter().filter_map(|id| self.streams.get(id)?.backlog.as_ref());
        let buffers =
            backlogs.filter_map(|it| it.get_last_buffer().filter(|it| !it.has_successor()));
        // The Boyer-Moore majority vote.
        let (mut last, mut vote_count) = (buffers.clone().next()?, 0);
        for buffer in buffers.clone() {
            if vote_count == 0 {
                last = buffer;
            }
            vote_count += if Arc::ptr_eq(buffer, last) { 1 } else { -1 };
        }
        let common_count = buffers.filter(|buffer| Arc::ptr_eq(buffer, last)).count();
        let total_count = recipients.len().max(Arc::strong_count(last));
        (common_count > 1 && 3 * common_count > 2 * total_count).then(|| Arc::clone(last))
    }

    /// Appends `data` to the buffer that ends the backlogs of exactly `recipients`, if one does.
    /// A burst then costs each recipient one segment for each full buffer, not for each message.
    fn extend_shared_buffer(&mut self, recipients: &[StreamId], data: &[u8]) -> Option<()> {
        let get_last_buffer = |id| {
            let backlog = self.streams.get(id)?.backlog.as_ref()?;
            let Segment { buffer, start_index, .. } = backlog.segments.back()?;
            // A replica that has the buffer would get all of it again.
            let is_new = backlog.count_new_bytes() >= buffer.bytes.len() - *start_index as usize;
            (is_new
                && backlog.has_unsealed_end()
                && backlog.size() + data.len() <= self.settings.max_backlog)
                .then_some(buffer)
        };
        let last = get_last_buffer(recipients.first()?)?;
        let has_duplicates = || {
            let mut ids = recipients.to_vec();
            ids.sort_unstable();
            ids.windows(2).any(|pair| pair[0] == pair[1])
        };
        if last.bytes.len() + data.len() > MAX_PAYLOAD_BYTES
            || (Arc::strong_count(last), Arc::weak_count(last)) != (recipients.len(), 0)
            || !recipients
                .iter()
                .all(|id| get_last_buffer(id).is_some_and(|it| Arc::ptr_eq(it, last)))
            || has_duplicates()
        {
            return None;
        }
        // Only its last owner may change the buffer, so the backlogs give it up meanwhile.
        let mut buffer = Arc::clone(last);
        let pop_buffer = |id| self.streams.get_mut(id)?.backlog.as_mut()?.pop_buffer();
        let start_indexes: Vec<_> = recipients.iter().filter_map(pop_buffer).collect();
        Arc::get_mut(&mut buffer).expect("every owner is a recipient").append_bytes(data);
        for (id, start_index) in recipients.iter().zip(start_indexes) {
            let backlog = self.streams.get_mut(id).and_then(|stream| stream.backlog.as_mut());
            let backlog = backlog.expect("each recipient has a backlog");
            backlog.push_buffer(Arc::clone(&buffer), start_index);
        }
        Some(())
    }

    fn log_broadcast(&mut self, recipients: &[(StreamId, u64)], data: &[u8]) {
        // This keeps a frame within `MAX_MESSAGE_BYTES`.
        const MAX_RECIPIENT_COUNT: usize = 2048;
        for group in recipients.chunks(MAX_RECIPIENT_COUNT) {
            for (index, part) in data.chunks(MAX_PAYLOAD_BYTES).enumerate() {
                let mut payload = SmallVec::<[u8; INLINE_PAYLOAD_BYTES]>::with_capacity(
                    part.len() + 8 * group.len(),
                );
                payload.extend_from_slice(part);
                for (id, offset) in group {
                    let recipient = (id, offset + (index * MAX_PAYLOAD_BYTES) as u64);
                    let mut buffer = [0; MAX_RECIPIENT_BYTES];
                    let encoded = postcard::to_slice(&recipient, &mut buffer);
                    payload.extend_from_slice(encoded.expect("two varints fit the buffer"));
                }
                self.writer.send_broadcast(part.len(), &payload);
            }
        }
    }
}

/// The first byte of a payload that makes `Credit(0)` a datagram.
pub(super) const LATE_DATAGRAM_TAG: u8 = 16;

fn is_open<T>(stream: &Stream<T>) -> bool {
    stream.send_state == SendState::Open
}

/// Asks the peer for credit if the stream has none, and otherwise queues it for log space.
pub(super) fn wait_for_capacity<T>(
    id: StreamId,
    stream: &mut Stream<T>,
    writer: &mut Writer,
    send_queue: &mut VecDeque<StreamId>,
) {
    if stream.send_credit == 0 {
        if !std::mem::replace(&mut stream.is_blocked, true) {
            let queued_bytes = u32::try_from(stream.backlog_bytes()).unwrap_or(u32::MAX);
            writer.send_frame(id, StreamFrame::Blocked(queued_bytes), &[]);
        }
    } else if !std::mem::replace(&mut stream.is_queued, true) {
        send_queue.push_back(id);
    }
}
