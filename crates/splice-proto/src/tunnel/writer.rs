//! Appends frames to the log, and decides when a link write is due.

use std::time::{Duration, Instant};

use super::log::Log;
use crate::{
    budget::{Budget, Reservation},
    frame::{Frame, LinkMessage, MAX_PAYLOAD_BYTES, Message, ProtocolError, StreamFrame},
    id::StreamId,
    settings::Settings,
};

/// How long credit for a stream that is not blocked waits for other traffic to carry it.
const CREDIT_DELAY: Duration = Duration::from_millis(100);
/// This many received bytes are acknowledged without delay.
const ACKNOWLEDGEMENT_THRESHOLD: u64 = 32 << 10;
/// Upper bound of the encoded size of a stream or broadcast frame without its payload.
const MAX_HEADER_BYTES: usize = 32;

#[derive(Debug)]
pub(super) struct Writer {
    pub log: Log,
    /// Position up to which the peer's log has been applied.
    pub received: u64,
    /// The last value of `received` that was sent to the peer.
    acknowledged: u64,
    /// Frames before this position are sent without delay.
    urgent_end: u64,
    /// The stream and position of the last frame, if it is `Data` and no link has read it yet.
    unsent_data: Option<(StreamId, u64)>,
    /// The end of the log in the last checkpoint for a replica.
    pub copied_end: u64,
    is_acknowledgement_due: bool,
    /// A ping asked the peer to free log space, and no acknowledgement has done so yet.
    is_ping_outstanding: bool,
    /// A sender waits for an acknowledgement although the log has space.
    is_acknowledgement_requested: bool,
    /// See [`super::Tunnel::take_window_limited`].
    pub is_window_limited: bool,
    /// Writes and datagrams since `Tunnel::take_sent_message_count`.
    pub message_count: u64,
    /// When delayed frames and acknowledgements become urgent.
    pub flush_deadline: Option<Instant>,
    /// No later than the last write of the link.
    pub last_write_time: Instant,
    /// The latest time that the driver has passed in.
    pub now: Instant,
    budget: Budget,
    /// Counts this log in the budget.
    _log_count: Reservation,
    max_log: usize,
}

impl Writer {
    pub fn new(settings: &Settings, log_start: u64, received: u64, now: Instant) -> Self {
        let mut log_count = settings.budget.log_count.create_reservation();
        log_count.grow(1);
        Self {
            log: Log::new(log_start, &settings.budget.logs),
            received,
            acknowledged: received,
            urgent_end: 0,
            unsent_data: None,
            copied_end: log_start,
            is_acknowledgement_due: false,
            is_ping_outstanding: false,
            is_acknowledgement_requested: false,
            is_window_limited: false,
            message_count: 0,
            flush_deadline: None,
            last_write_time: now,
            now,
            budget: settings.budget.clone(),
            _log_count: log_count,
            max_log: settings.max_log,
        }
    }

    /// Returns how many payload bytes the log accepts.
    #[inline]
    pub fn capacity(&self) -> usize {
        self.budget.compute_log_limit().min(self.max_log).saturating_sub(self.log.memory_bytes())
            / 2
    }

    /// Pings the peer, so that it acknowledges the log without delay.
    pub fn request_acknowledgement(&mut self) {
        self.is_acknowledgement_requested = true;
    }

    #[inline]
    pub fn send_frame(&mut self, stream: StreamId, frame: StreamFrame, payload: &[u8]) {
        self.append_frame(Frame::Stream(stream, frame), payload);
        self.urgent_end = self.log.end();
    }

    /// Consecutive writes to one stream share a frame. Otherwise a flood of tiny replies would cost
    /// the peer more than this end, and queue on the link ahead of other streams.
    #[inline]
    pub fn send_data(&mut self, stream: StreamId, offset: u64, payload: &[u8]) {
        self.message_count += 1;
        if let Some((last_stream, position)) = self.unsent_data
            && last_stream == stream
            && self.log.extend_last_frame(position, payload, MAX_PAYLOAD_BYTES)
        {
            self.urgent_end = self.log.end();
        } else {
            let position = self.log.end();
            self.send_frame(stream, StreamFrame::Data { offset }, payload);
            self.unsent_data = Some((stream, position));
        }
    }

    /// The frame leaves with the next output, which is at the latest an acknowledgement.
    pub fn send_lazy_frame(&mut self, stream: StreamId, frame: StreamFrame, payload: &[u8]) {
        self.append_frame(Frame::Stream(stream, frame), payload);
    }

    pub fn send_delayed_frame(&mut self, stream: StreamId, frame: StreamFrame) {
        self.append_frame(Frame::Stream(stream, frame), &[]);
        self.schedule_flush(self.now + CREDIT_DELAY);
    }

    /// Flushes no later than `deadline`.
    pub fn schedule_flush(&mut self, deadline: Instant) {
        self.flush_deadline = Some(self.flush_deadline.map_or(deadline, |old| old.min(deadline)));
    }

    pub fn send_broadcast(&mut self, data_bytes: usize, payload: &[u8]) {
        self.append_frame(Frame::Broadcast { data_bytes: data_bytes as u16 }, payload);
        self.urgent_end = self.log.end();
    }

    pub fn send_encoded(&mut self, frames: &[u8]) {
        self.unsent_data = None;
        self.log.append_frames(frames.len(), |chunk| chunk.extend_from_slice(frames));
        self.urgent_end = self.log.end();
    }

    /// Records that a replica gets the log up to its end. Those bytes must never change.
    pub fn mark_copied(&mut self) {
        (self.copied_end, self.unsent_data) = (self.log.end(), None);
    }

    /// Makes delayed frames and acknowledgements urgent.
    pub fn flush(&mut self) {
        self.urgent_end = self.log.end();
        self.is_acknowledgement_due = self.received > self.acknowledged;
        self.flush_deadline = None;
    }

    #[inline]
    pub fn advance_received(&mut self, size: usize) {
        self.received += size as u64;
        self.is_acknowledgement_due |=
            self.received - self.acknowledged >= ACKNOWLEDGEMENT_THRESHOLD;
    }

    pub fn handle_acknowledgement(&mut self, position: u64) -> Result<(), ProtocolError> {
        if self.log.truncate_before(position)? {
            (self.is_ping_outstanding, self.is_acknowledgement_requested) = (false, false);
        }
        Ok(())
    }

    pub fn take_acknowledgement(&mut self) -> u64 {
        self.is_acknowledgement_due = false;
        self.acknowledged = self.received;
        self.received
    }

    /// Returns the received position and the position from which to resend.
    pub fn restart_transmission(&mut self) -> (u64, u64) {
        self.flush();
        self.is_ping_outstanding = false;
        (self.take_acknowledgement(), self.log.start())
    }

    #[inline]
    pub fn has_output(&self, cursor: u64) -> bool {
        self.has_urgent_output(cursor) || self.is_ping_due()
    }

    #[inline]
    pub fn has_urgent_output(&self, cursor: u64) -> bool {
        cursor < self.urgent_end || self.is_acknowledgement_due
    }

    /// Returns whether a ping that a sender has requested is unsent.
    pub fn has_requested_ping(&self) -> bool {
        self.is_acknowledgement_requested && self.is_ping_due()
    }

    pub fn write_output(&mut self, cursor: &mut u64, output: &mut Vec<u8>, limit_bytes: usize) {
        if self.received > self.acknowledged {
            let position = self.take_acknowledgement();
            Message::Link(LinkMessage::Acknowledge(position)).encode(&[], output);
        }
        if *cursor < self.log.start() {
            // The peer received these frames on an earlier link.
            let byte_count = self.log.start() - *cursor;
            Message::Link(LinkMessage::Skip(byte_count)).encode(&[], output);
            *cursor = self.log.start();
        }
        self.flush();
        (self.unsent_data, self.last_write_time) = (None, self.now);
        for frames in self.log.read_from(*cursor) {
            output.extend_from_slice(frames);
            *cursor += frames.len() as u64;
            if output.len() >= limit_bytes {
                break;
            }
        }
        if *cursor == self.log.end() && self.is_ping_due() {
            self.is_ping_outstanding = true;
            Message::Link(LinkMessage::Ping).encode(&[], output);
        }
    }

    fn is_ping_due(&self) -> bool {
        let memory_bytes = self.log.memory_bytes();
        !self.is_ping_outstanding
            && memory_bytes > 0
            && (self.is_acknowledgement_requested || memory_bytes > self.capacity())
    }

    #[inline]
    fn append_frame(&mut self, frame: Frame, payload: &[u8]) {
        self.unsent_data = None;
        let max_bytes = MAX_HEADER_BYTES + payload.len();
        self.log.append_frames(max_bytes, |chunk| Message::Logged(frame).encode(payload, chunk));
    }
}
