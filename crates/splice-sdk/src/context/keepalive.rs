//! WebSocket Ping and Pong frames: the service's, and those that keep idle connections open.
//!
//! Sending costs nothing for this. A pass over all WebSockets compares each one's send offset with
//! that of the previous pass, in slices that are spread over the pass. A move continues the pass, or
//! frequent moves would suppress every ping.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::{Context, table::Framing};
use crate::{
    CloseReason, PingHandling, Service, StreamId,
    websocket::frame::{CLOSE_INTERNAL_ERROR, MAX_CONTROL_PAYLOAD_BYTES, Opcode, encode_frame},
};

/// A WebSocket is pinged after this many passes without output.
const PASSES_PER_INTERVAL: u8 = 4;
const STREAMS_PER_SLICE: usize = 128;
/// Tells the answers to the SDK's pings from those that a service waits for.
const KEEPALIVE_PAYLOAD: &[u8] = b"splice";

pub(super) struct Keepalive {
    /// `None` if pings are off.
    pub(super) deadline: Option<Instant>,
    /// The WebSockets that the current pass has yet to check.
    unchecked_streams: Vec<StreamId>,
    pass_duration: Duration,
    slice_interval: Duration,
    /// It wraps around.
    pass_number: u8,
    pass_end_time: Instant,
    /// The source of a move left the current pass unfinished, so it starts again.
    is_pass_interrupted: bool,
}

/// The progress of the passes, in a checkpoint.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct KeepaliveSnapshot {
    pass_number: u8,
    remaining_duration: Duration,
    is_pass_interrupted: bool,
}

/// What the passes have found for one WebSocket. An outdated copy can only delay one ping.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct OutputActivity {
    /// The low bits of the send offset. A collision only causes a needless ping.
    offset: u16,
    /// The last pass that found output, or sent a ping.
    pass_number: u8,
}

/// What the passes have found of one WebSocket's input, if Pongs are checked.
#[derive(Default)]
pub(super) struct InputActivity {
    /// The low bits of the received bytes.
    offset: u32,
    /// The low bits of the bytes that have left the backlog.
    sent_offset: u32,
    silent_pass_count: u32,
}

impl Keepalive {
    pub(super) fn new(ping_interval: Duration, now: Instant) -> Self {
        let pass_duration = ping_interval / u32::from(PASSES_PER_INTERVAL);
        Self {
            deadline: (!ping_interval.is_zero()).then_some(now),
            unchecked_streams: Vec::new(),
            pass_duration,
            slice_interval: pass_duration,
            pass_number: 0,
            pass_end_time: now,
            is_pass_interrupted: false,
        }
    }

    pub(super) fn create_snapshot(&self, now: Instant) -> KeepaliveSnapshot {
        KeepaliveSnapshot {
            pass_number: self.pass_number,
            remaining_duration: self.pass_end_time.saturating_duration_since(now),
            is_pass_interrupted: self.is_pass_interrupted || !self.unchecked_streams.is_empty(),
        }
    }

    pub(super) fn restore_snapshot(&mut self, snapshot: KeepaliveSnapshot, now: Instant) {
        self.pass_number = snapshot.pass_number;
        self.pass_end_time = now + snapshot.remaining_duration.min(self.pass_duration);
        self.is_pass_interrupted = snapshot.is_pass_interrupted;
        let slice_time = if self.is_pass_interrupted { now } else { self.pass_end_time };
        self.deadline = self.deadline.and(Some(slice_time));
    }

    fn start_pass(&mut self, websockets: Vec<StreamId>, now: Instant) {
        if !std::mem::take(&mut self.is_pass_interrupted) {
            self.pass_number = self.pass_number.wrapping_add(1);
            self.pass_end_time = now + self.pass_duration;
        }
        let slice_count = websockets.len().div_ceil(STREAMS_PER_SLICE).max(1);
        self.slice_interval =
            self.pass_end_time.saturating_duration_since(now) / slice_count as u32;
        self.unchecked_streams = websockets;
    }
}

impl Context {
    /// Sends a Ping frame on a WebSocket. `payload` is truncated to 125 bytes.
    pub fn send_ping(&mut self, stream: StreamId, payload: &[u8]) {
        self.send_control_frame(stream, Opcode::Ping, payload);
    }

    /// Like [`send_ping`](Self::send_ping), for a Pong frame.
    pub fn send_pong(&mut self, stream: StreamId, payload: &[u8]) {
        self.send_control_frame(stream, Opcode::Pong, payload);
    }

    pub(super) fn receive_ping(
        &mut self,
        service: &mut impl Service,
        stream: StreamId,
        payload: &[u8],
    ) {
        if self.options.ping_handling != PingHandling::Manual {
            self.send_pong(stream, payload);
        }
        if self.options.ping_handling != PingHandling::Hidden {
            self.call_handler(stream.0, |context| service.handle_ping(context, stream, payload));
        }
    }

    pub(super) fn receive_pong(
        &mut self,
        service: &mut impl Service,
        stream: StreamId,
        payload: &[u8],
    ) {
        if self.options.ping_handling != PingHandling::Hidden && payload != KEEPALIVE_PAYLOAD {
            self.call_handler(stream.0, |context| service.handle_pong(context, stream, payload));
        }
    }

    pub(super) fn ping_idle_websockets(&mut self) {
        let keepalive = &mut self.keepalive;
        let Some(mut slice_time) = keepalive.deadline.filter(|&time| time <= self.now) else {
            return;
        };
        if keepalive.unchecked_streams.is_empty() {
            let websockets = (self.table.streams.iter())
                .filter(|(_, state)| matches!(state.framing, Framing::WebSocket { .. }));
            keepalive.start_pass(websockets.map(|(&stream, _)| stream).collect(), self.now);
            slice_time = self.now;
        }
        keepalive.deadline = Some(slice_time + keepalive.slice_interval);
        let mut ping = Vec::new();
        let is_hidden = self.options.ping_handling == PingHandling::Hidden;
        encode_frame(Opcode::Ping, if is_hidden { &[] } else { KEEPALIVE_PAYLOAD }, &mut ping);
        let streams = &mut keepalive.unchecked_streams;
        for stream in streams.split_off(streams.len().saturating_sub(STREAMS_PER_SLICE)) {
            if !self.options.websocket_pong_timeout.is_zero() {
                self.check_input_activity(stream, &ping);
            }
            self.ping_if_idle(stream, &ping);
        }
    }

    fn send_control_frame(&mut self, stream: StreamId, opcode: Opcode, payload: &[u8]) {
        if self.find_stream(stream).is_some_and(|(it, _)| it.get_output_framing() == Some(true)) {
            let mut frame = Vec::new();
            encode_frame(
                opcode,
                &payload[..payload.len().min(MAX_CONTROL_PAYLOAD_BYTES)],
                &mut frame,
            );
            self.send_raw(stream, &frame);
        }
    }

    /// Silence does not count while the client works off a backlog, or its Pong would not be read.
    fn check_input_activity(&mut self, stream: StreamId, ping: &[u8]) {
        let (pass_duration, timeout) =
            (self.keepalive.pass_duration, self.options.websocket_pong_timeout);
        let Some((state, tunnel)) = self.find_stream(stream) else { return };
        let Some(offsets) = tunnel.offsets(state.leg.stream) else { return };
        let backlog_bytes = tunnel.backlog_bytes(state.leg.stream) as u64;
        let (offset, sent_offset) =
            (offsets.received as u32, (offsets.sent - backlog_bytes) as u32);
        let is_answer_possible = state.is_sending && state.is_waiting_for_client();
        let activity = &mut state.input_activity;
        let is_catching_up = std::mem::replace(&mut activity.sent_offset, sent_offset)
            != sent_offset
            && backlog_bytes > 0;
        if activity.offset != offset || is_catching_up || !is_answer_possible {
            (activity.offset, activity.silent_pass_count) = (offset, 0);
            return;
        }
        activity.silent_pass_count += 1;
        match activity.silent_pass_count.checked_sub(PASSES_PER_INTERVAL.into()) {
            Some(0) => self.send_raw(stream, ping),
            Some(pass_count) if pass_duration * pass_count >= timeout => {
                let status = (CLOSE_INTERNAL_ERROR, "keepalive ping timeout");
                self.close_cleanly(stream, Some(status), CloseReason::ClientReset(0));
            }
            _ => {}
        }
    }

    fn ping_if_idle(&mut self, stream: StreamId, ping: &[u8]) {
        let pass_number = self.keepalive.pass_number;
        let Some((state, tunnel)) = self.find_stream(stream) else { return };
        let offset = tunnel.offsets(state.leg.stream).map_or(0, |offsets| offsets.sent as u16);
        let activity = &mut state.output_activity;
        if activity.offset != offset || tunnel.backlog_bytes(state.leg.stream) > 0 {
            *activity = OutputActivity { offset, pass_number };
        } else if pass_number.wrapping_sub(activity.pass_number) >= PASSES_PER_INTERVAL {
            *activity =
                OutputActivity { offset: offset.wrapping_add(ping.len() as u16), pass_number };
            self.send_raw(stream, ping);
        }
    }
}
