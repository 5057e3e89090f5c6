//! Bounds how much of a stream's input can reach the service after it has sent `PauseReading`.
//!
//! A stream that has used its quota is held until the service answers a `Ping`. That answer follows
//! every command that the input caused. See `journal/sidecar-backpressure.md`.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use splice_sdk::{Context, Options, StreamId};

use super::frame::{Event, Frame};

const MIN_QUOTA_BYTES: usize = 4 << 10;
const MAX_QUOTA_BYTES: usize = 512 << 10;
/// An event is charged this much beyond its payload, for the handler that the service may queue.
const EVENT_OVERHEAD_BYTES: usize = 256;
/// A quota is at most this fraction of a stream's backlog limit.
const BACKLOG_DIVISOR: usize = 8;
/// All quotas together are about this fraction of the memory budget.
const BUDGET_DIVISOR: usize = 32;

#[derive(Serialize, Deserialize)]
pub(super) struct InputQuotas {
    /// The open streams that have had input.
    streams: FxHashMap<StreamId, Usage>,
    max_quota_bytes: usize,
    pub total_quota_bytes: usize,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Usage {
    /// Input since the stream's last `Pong`.
    pub used_bytes: usize,
    /// The stream waits for a `Pong`.
    pub is_held: bool,
    /// Meaningful only while `is_held`.
    is_paused_by_service: bool,
}

impl InputQuotas {
    pub fn new(options: &Options) -> Self {
        Self {
            streams: FxHashMap::default(),
            max_quota_bytes: MAX_QUOTA_BYTES.min(options.backlog_limit_bytes / BACKLOG_DIVISOR),
            total_quota_bytes: options.memory_budget_bytes / BUDGET_DIVISOR,
        }
    }

    /// Returns whether `stream` is now held. The caller must then send `Ping`.
    #[must_use]
    pub fn record_input(
        &mut self,
        context: &mut Context,
        stream: StreamId,
        byte_count: usize,
    ) -> bool {
        let fair_bytes = MIN_QUOTA_BYTES.max(self.total_quota_bytes / (self.streams.len() + 1));
        let usage = self.streams.entry(stream).or_default();
        usage.used_bytes += EVENT_OVERHEAD_BYTES + byte_count;
        let is_exhausted =
            !usage.is_held && usage.used_bytes >= fair_bytes.min(self.max_quota_bytes);
        if is_exhausted {
            (usage.is_held, usage.is_paused_by_service) = (true, context.is_reading_paused(stream));
            context.pause_reading(stream);
        }
        is_exhausted
    }

    /// Charges the input among the `events` that came with a snapshot, so that no move or checkpoint
    /// renews a quota. Returns the streams that need a `Ping`.
    pub fn record_moved_input(
        &mut self,
        context: &mut Context,
        mut events: &[u8],
    ) -> Vec<StreamId> {
        let input_types = [
            Event::Data,
            Event::BinaryMessage,
            Event::TextMessage,
            Event::WebSocketPing,
            Event::WebSocketPong,
        ]
        .map(|it| it as u8);
        let mut held_streams = Vec::new();
        while let Ok(Some(Frame { frame_type, id, payload })) = Frame::decode(&mut events) {
            if input_types.contains(&frame_type)
                && context.stream_info(StreamId(id)).is_some()
                && self.record_input(context, StreamId(id), payload.len())
            {
                held_streams.push(StreamId(id));
            }
        }
        held_streams
    }

    /// Applies the service's `PauseReading` or `ResumeReading`.
    pub fn set_paused(&mut self, context: &mut Context, stream: StreamId, is_paused: bool) {
        match self.streams.get_mut(&stream) {
            Some(usage) if usage.is_held => usage.is_paused_by_service = is_paused,
            _ if is_paused => context.pause_reading(stream),
            _ => context.resume_reading(stream),
        }
    }

    /// Ends the hold on `stream`, whose `Pong` has arrived.
    pub fn renew_quota(&mut self, context: &mut Context, stream: StreamId) {
        if let Some(usage) = self.streams.get_mut(&stream)
            && let Usage { is_held: true, is_paused_by_service: false, .. } = std::mem::take(usage)
            && context.is_active()
        {
            context.resume_reading(stream);
        }
    }

    pub fn remove_stream(&mut self, stream: StreamId) -> Usage {
        self.streams.remove(&stream).unwrap_or_default()
    }
}
