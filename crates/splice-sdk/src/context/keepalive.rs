//! Pings WebSockets without output, so that proxies and NATs keep their connections.
//!
//! Sending costs nothing for this. A pass over all WebSockets compares each one's send offset with
//! that of the previous pass, in slices that are spread over the pass.

use std::time::{Duration, Instant};

use super::{Context, table::Framing};
use crate::{
    StreamId,
    websocket::frame::{Opcode, encode_frame},
};

/// A WebSocket is pinged after this many passes without output.
const PASSES_PER_INTERVAL: u8 = 4;
const STREAMS_PER_SLICE: usize = 128;

pub(super) struct Keepalive {
    /// `None` if pings are off.
    pub(super) deadline: Option<Instant>,
    /// The WebSockets that the current pass has yet to check.
    unchecked_streams: Vec<StreamId>,
    pass_duration: Duration,
    slice_interval: Duration,
}

/// What the last pass found for one WebSocket.
#[derive(Default)]
pub(super) struct OutputActivity {
    /// The low bits of the send offset. A collision only causes a needless ping.
    offset: u16,
    idle_pass_count: u8,
}

impl Keepalive {
    pub(super) fn new(ping_interval: Duration, now: Instant) -> Self {
        let pass_duration = ping_interval / u32::from(PASSES_PER_INTERVAL);
        Self {
            deadline: (!ping_interval.is_zero()).then_some(now),
            unchecked_streams: Vec::new(),
            pass_duration,
            slice_interval: pass_duration,
        }
    }
}

impl Context {
    pub(super) fn ping_idle_websockets(&mut self) {
        let keepalive = &mut self.keepalive;
        let Some(deadline) = keepalive.deadline.filter(|&time| time <= self.now) else { return };
        let streams = &mut keepalive.unchecked_streams;
        let mut slice_time = deadline;
        if streams.is_empty() {
            let websockets = (self.table.streams.iter())
                .filter(|(_, state)| matches!(state.framing, Framing::WebSocket { .. }));
            *streams = websockets.map(|(&stream, _)| stream).collect();
            let slice_count = streams.len().div_ceil(STREAMS_PER_SLICE).max(1);
            keepalive.slice_interval = keepalive.pass_duration / slice_count as u32;
            slice_time = self.now;
        }
        keepalive.deadline = Some(slice_time + keepalive.slice_interval);
        let mut ping = Vec::new();
        encode_frame(Opcode::Ping, &[], &mut ping);
        for stream in streams.split_off(streams.len().saturating_sub(STREAMS_PER_SLICE)) {
            self.ping_if_idle(stream, &ping);
        }
    }

    fn ping_if_idle(&mut self, stream: StreamId, ping: &[u8]) {
        let Some((state, tunnel)) = self.find_stream(stream) else { return };
        let offset = tunnel.offsets(state.leg.stream).map_or(0, |offsets| offsets.sent as u16);
        let activity = &mut state.output_activity;
        let is_idle = std::mem::replace(&mut activity.offset, offset) == offset
            && tunnel.backlog_bytes(state.leg.stream) == 0;
        activity.idle_pass_count = if is_idle { activity.idle_pass_count + 1 } else { 0 };
        if activity.idle_pass_count == PASSES_PER_INTERVAL {
            *activity = OutputActivity {
                offset: offset.wrapping_add(ping.len() as u16),
                idle_pass_count: 0,
            };
            self.send_raw(stream, ping);
        }
    }
}
