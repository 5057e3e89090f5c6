//! Applies the peer's log to a tunnel's streams.

use std::time::{Duration, Instant};

use super::{
    Event, PausedEvents, Tunnel,
    drain::{DRAIN_REQUEST, RESUME_REQUEST},
    get_initial_credit, is_opened_by_gateway,
    send::{LATE_DATAGRAM_TAG, wait_for_capacity},
    stream::{Directions, Stream},
};
use crate::{
    frame::{AbortReason, Frame, ProtocolError, StreamFrame, StreamKind},
    id::StreamId,
    settings::MAX_PING_INTERVAL,
};

/// How long an acknowledgement waits for other traffic to carry it. This bounds how long a peer
/// that shuts down waits for its last frames, and how long a gateway's scarce log space is held.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_secs(1);

impl<T> Tunnel<T> {
    /// Reports that `byte_count` delivered bytes have left the driver's memory, which frees credit.
    #[inline]
    pub fn consume_input(&mut self, id: StreamId, byte_count: usize) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        stream.window.buffered -= byte_count.min(stream.window.buffered as usize) as u32;
        if stream.is_receiving {
            self.windows.grant_credit(id, &mut stream.window, &mut self.writer);
        }
    }

    /// Ends the receiving direction: further data is discarded, and the peer is told `code`.
    pub fn stop_receiving(&mut self, id: StreamId, code: u64) {
        if self.streams.get_mut(&id).is_some_and(Stream::end_receiving) {
            self.writer.send_frame(id, StreamFrame::StopSending { code }, &[]);
        }
    }

    /// Applies the frame at the received position, and advances that by `size`. A broadcast takes
    /// one call per recipient, and advances the position on the last.
    #[inline]
    pub(crate) fn handle_frame<'a>(
        &mut self,
        frame: Frame,
        payload: &'a [u8],
        size: usize,
        now: Instant,
    ) -> Result<Option<Event<'a>>, ProtocolError> {
        self.set_time(now);
        let is_payload = matches!(
            frame,
            Frame::Stream(_, StreamFrame::Data { .. } | StreamFrame::Datagram)
                | Frame::Broadcast { .. }
        );
        let event = match frame {
            // The position would not advance, so the caller would apply this frame forever.
            Frame::Stream(..) | Frame::Open { .. } if self.broadcast_cursor != 0 => {
                return Err(ProtocolError::UnexpectedMessage);
            }
            Frame::Stream(id, frame) => self.handle_stream_frame(id, frame, payload),
            Frame::Open { stream, credit, kind } => self.handle_open(stream, credit, kind)?,
            Frame::Broadcast { data_bytes } => {
                let (id, offset, data) = self
                    .take_recipient(payload, data_bytes.into())
                    .ok_or(ProtocolError::Malformed { size })?;
                self.handle_stream_frame(id, StreamFrame::Data { offset }, data)
            }
        };
        if self.broadcast_cursor == 0 {
            self.writer.advance_received(size);
            self.schedule_acknowledgement(is_payload);
        }
        Ok(event)
    }

    /// A sender that needs log space pings. So a gateway acknowledges payload by itself only to show
    /// that it is alive, within half the link timeout of its last write.
    #[inline]
    fn schedule_acknowledgement(&mut self, is_payload: bool) {
        let is_gateway = is_opened_by_gateway(StreamId(self.next_local_stream));
        if !(is_gateway && is_payload) {
            self.writer.schedule_flush(self.writer.now + ACKNOWLEDGEMENT_DELAY);
        } else if self.writer.flush_deadline.is_none() {
            let max_silence = self.settings.ping_interval.min(MAX_PING_INTERVAL) * 3 / 2;
            self.writer.schedule_flush(self.writer.last_write_time + max_silence);
        }
    }

    fn take_recipient<'a>(
        &mut self,
        payload: &'a [u8],
        data_bytes: usize,
    ) -> Option<(StreamId, u64, &'a [u8])> {
        let (data, recipients) = payload.split_at_checked(data_bytes)?;
        let ((id, offset), rest) =
            postcard::take_from_bytes(recipients.get(self.broadcast_cursor..)?).ok()?;
        self.broadcast_cursor = if rest.is_empty() { 0 } else { recipients.len() - rest.len() };
        Some((id, offset, data))
    }

    fn handle_open(
        &mut self,
        id: StreamId,
        send_credit: u32,
        kind: StreamKind,
    ) -> Result<Option<Event<'static>>, ProtocolError> {
        let is_new = id.0 >= self.next_remote_stream && id.0 % 2 == self.next_remote_stream % 2;
        self.next_remote_stream =
            id.0.checked_add(2).filter(|_| is_new).ok_or(ProtocolError::StreamId(id))?;
        let directions = Directions::new(&kind, false);
        let credit = get_initial_credit(id, directions);
        let Some(mut window) = self.create_window(id, directions, credit) else {
            self.writer.send_frame(id, StreamFrame::Abort(AbortReason::BudgetExhausted), &[]);
            return Ok(None);
        };
        if window.size() > 0 {
            self.windows.grant_credit(id, &mut window, &mut self.writer);
        }
        self.streams.insert(id, Stream::new(directions, send_credit, window));
        Ok(Some(Event::Opened { stream: id, kind }))
    }

    #[inline]
    fn handle_stream_frame<'a>(
        &mut self,
        id: StreamId,
        frame: StreamFrame,
        data: &'a [u8],
    ) -> Option<Event<'a>> {
        // Frames for a stream that this end has deleted were in flight at that time.
        let stream = self.streams.get_mut(&id)?;
        let event = match frame {
            StreamFrame::Credit(0) if data == DRAIN_REQUEST => Event::DrainRequested { stream: id },
            StreamFrame::Credit(0) if data == RESUME_REQUEST => {
                Event::ResumeRequested { stream: id }
            }
            StreamFrame::Credit(0) if data.first() == Some(&LATE_DATAGRAM_TAG) => {
                Event::Datagram { connection: id, data: &data[1..] }
            }
            StreamFrame::Credit(0) if stream.annotations.apply_payload(data) => return None,
            StreamFrame::Credit(amount) => {
                stream.send_credit = stream.send_credit.saturating_add(amount);
                if std::mem::take(&mut stream.is_blocked) {
                    wait_for_capacity(id, stream, &mut self.writer, &mut self.send_queue);
                }
                return None;
            }
            StreamFrame::Reclaim(amount) => {
                let amount = amount.min(stream.send_credit);
                stream.send_credit -= amount;
                self.writer.send_frame(id, StreamFrame::Return(amount), &[]);
                return None;
            }
            StreamFrame::StopSending { code } => {
                stream.end_sending().then_some(Event::Stopped { stream: id, code })?
            }
            StreamFrame::Abort(reason) => {
                stream.end_both_directions();
                stream.set_close_reason(data);
                Event::Aborted { stream: id, reason }
            }
            _ if !stream.is_receiving => return None,
            StreamFrame::Data { offset } | StreamFrame::Finish { offset }
                if offset != stream.receive_offset =>
            {
                return Some(self.fail_stream(id, AbortReason::OffsetMismatch));
            }
            StreamFrame::Data { .. } if data.len() > stream.window.credit as usize => {
                return Some(self.fail_stream(id, AbortReason::LinkProtocol));
            }
            StreamFrame::Data { .. } => {
                let (window, size) = (&mut stream.window, data.len() as u32);
                window.credit -= size;
                window.buffered += size;
                window.recent_bytes = window.recent_bytes.saturating_add(size);
                stream.receive_offset += u64::from(size);
                (size > 0).then_some(Event::Data { stream: id, data })?
            }
            StreamFrame::Datagram => Event::Datagram { connection: id, data },
            StreamFrame::Finish { .. } => {
                stream.end_receiving();
                stream.set_close_reason(data);
                Event::Finished { stream: id }
            }
            StreamFrame::Reset { code } => {
                stream.end_receiving();
                Event::Reset { stream: id, code }
            }
            StreamFrame::Blocked(bits) if stream.window.size() == 0 => {
                stream.connection.get_or_insert_default().paused_events =
                    PausedEvents::from_bits(bits);
                Event::Writable { stream: id }
            }
            _ if stream.window.size() == 0 => return None,
            StreamFrame::Blocked(demand) => {
                stream.window.demand = Some(demand);
                self.windows.grant_credit(id, &mut stream.window, &mut self.writer);
                self.writer.flush();
                return None;
            }
            StreamFrame::Return(amount) => {
                let amount = amount.min(stream.window.credit);
                stream.window.credit -= amount;
                self.windows.shrink_window(&mut stream.window, amount);
                self.windows.grant_credit(id, &mut stream.window, &mut self.writer);
                return None;
            }
        };
        if stream.is_removed {
            self.delete_if_done(id);
            return None;
        }
        Some(event)
    }

    fn fail_stream(&mut self, id: StreamId, reason: AbortReason) -> Event<'static> {
        self.abort_stream(id, reason);
        Event::Aborted { stream: id, reason }
    }
}
