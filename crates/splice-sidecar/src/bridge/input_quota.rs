//! Bounds how much of a stream's input can reach the service after it has sent `PauseReading`.
//!
//! A stream that has used its quota is held until the service answers a `Ping`. That answer follows
//! every command that the input caused. See `journal/sidecar-backpressure.md`.

use rustc_hash::FxHashMap;
use splice_sdk::{Context, Options, StreamId};

const MIN_QUOTA_BYTES: usize = 4 << 10;
const MAX_QUOTA_BYTES: usize = 512 << 10;
/// An event is charged this much beyond its payload, for the handler that the service may queue.
const EVENT_OVERHEAD_BYTES: usize = 256;
/// A quota is at most this fraction of a stream's backlog limit.
const BACKLOG_DIVISOR: usize = 8;
/// All quotas together are about this fraction of the memory budget.
const BUDGET_DIVISOR: usize = 32;

pub(super) struct InputQuotas {
    /// The open streams that have had input.
    streams: FxHashMap<StreamId, Usage>,
    max_quota_bytes: usize,
    total_quota_bytes: usize,
}

enum Usage {
    /// Input since the stream's last `Pong`.
    Bytes(usize),
    Held {
        is_paused_by_service: bool,
    },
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
        let usage = self.streams.entry(stream).or_insert(Usage::Bytes(0));
        let Usage::Bytes(used_bytes) = usage else { return false };
        *used_bytes += EVENT_OVERHEAD_BYTES + byte_count;
        let is_exhausted = *used_bytes >= fair_bytes.min(self.max_quota_bytes);
        if is_exhausted {
            *usage = Usage::Held { is_paused_by_service: false };
            context.pause_reading(stream);
        }
        is_exhausted
    }

    /// Applies the service's `PauseReading` or `ResumeReading`.
    pub fn set_paused(&mut self, context: &mut Context, stream: StreamId, is_paused: bool) {
        match self.streams.get_mut(&stream) {
            Some(Usage::Held { is_paused_by_service }) => *is_paused_by_service = is_paused,
            _ if is_paused => context.pause_reading(stream),
            _ => context.resume_reading(stream),
        }
    }

    /// Ends the hold on `stream`, whose `Pong` has arrived.
    pub fn renew_quota(&mut self, context: &mut Context, stream: StreamId) {
        if let Some(usage) = self.streams.get_mut(&stream)
            && let Usage::Held { is_paused_by_service: false } =
                std::mem::replace(usage, Usage::Bytes(0))
            && context.is_active()
        {
            context.resume_reading(stream);
        }
    }

    pub fn remove_stream(&mut self, stream: StreamId) {
        self.streams.remove(&stream);
    }
}
