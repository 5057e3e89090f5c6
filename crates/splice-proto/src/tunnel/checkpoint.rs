//! Encodes and restores one end of a tunnel: an instance's in a move, a gateway's in an upgrade.

use std::{collections::VecDeque, sync::Arc, time::Instant};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_bytes::Bytes;

use super::{
    ReceivedBuffers, ReceivedLogs, SentBuffers, SentLogs, Side, Tunnel,
    backlog::{Backlog, Buffer, ChainSpan},
    copied_segments::KeptSizes,
    log::Log,
    segment_runs::{RunDecoder, SegmentRun, encode_runs},
    stream::Stream,
    writer::Writer,
};
use crate::{
    frame::append_encoded,
    id::{StreamId, TunnelId},
    settings::Settings,
    version::{CHECKPOINT_VERSION, INITIAL_WIRE_VERSION, MAX_WIRE_VERSION},
};

/// Why a checkpoint was not restored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum CheckpointError {
    #[error(
        "checkpoint format {0} is not supported; expected {CHECKPOINT_VERSION} to {MAX_WIRE_VERSION}"
    )]
    Version(u64),
    #[error("the tunnel checkpoint is truncated or malformed")]
    Malformed,
    #[error("the checkpoint is for another generation or epoch, or this instance is not a target")]
    WrongTarget,
    #[error("the checkpoint needs {required} bytes of memory, but the budget has {limit}")]
    BudgetExceeded { required: usize, limit: usize },
}

/// Everything of a tunnel but its streams, which follow it.
#[derive(Serialize, Deserialize)]
pub(super) struct Header<'a> {
    pub id: TunnelId,
    pub next_local_stream: u64,
    pub next_remote_stream: u64,
    pub received: u64,
    pub broadcast_cursor: usize,
    pub log_start: u64,
    /// They follow the frames that were copied ahead.
    #[serde(borrow)]
    pub log_chunks: Vec<&'a Bytes>,
    /// The number of buffers that were copied ahead. Their indexes precede `backlog_buffers`.
    pub copied_buffer_count: usize,
    pub backlog_buffers: Vec<&'a Bytes>,
    pub backlog_runs: Vec<SegmentRun>,
    pub send_queue: VecDeque<StreamId>,
    pub overflowed: Vec<StreamId>,
    pub wire_version: u32,
}

impl<T: Serialize> Tunnel<T> {
    pub(crate) fn write_checkpoint(
        &self,
        copies: &SentBuffers,
        logs: &SentLogs,
        output: &mut Vec<u8>,
    ) {
        append_encoded(&(self.build_header(copies, logs), &*self.streams), output);
        if let Some(kept_sizes) = copies.segments.list_kept_sizes(self) {
            append_encoded(&kept_sizes, output);
        }
    }
}

impl<T: DeserializeOwned> Tunnel<T> {
    pub(crate) fn read_checkpoint(
        input: &mut &[u8],
        copies: &mut ReceivedBuffers,
        logs: &mut ReceivedLogs,
        settings: &Arc<Settings>,
        now: Instant,
    ) -> Result<Self, CheckpointError> {
        let header: Header = take_decoded(input)?;
        let copied_log = logs.take_log(header.id, header.log_start)?;
        let mut streams: FxHashMap<StreamId, Stream<T>> = take_decoded(input)?;
        if let Some(mut backlogs) = copies.backlogs.remove(&header.id) {
            for (id, size) in take_decoded::<KeptSizes>(input)? {
                let stream = streams.get_mut(&id).ok_or(CheckpointError::Malformed)?;
                stream.backlog = Backlog::keep_tail(backlogs.remove(&id), size, now)?;
            }
        }
        Self::restore_state(header, streams, copies, copied_log, settings, now)
    }
}

impl<T> Tunnel<T> {
    /// Returns a checkpoint in which no stream has a context.
    pub(crate) fn export_state(&self) -> Vec<u8> {
        let streams = self.streams.iter().map(|(id, stream)| (id, stream.copy_state::<()>()));
        let (streams, mut output) = (streams.collect::<Vec<_>>(), Vec::new());
        let header = self.build_header(&SentBuffers::default(), &SentLogs::default());
        append_encoded(&(header, streams), &mut output);
        output
    }

    /// Restores the result of [`Self::export_state`].
    pub(crate) fn import_state(
        mut input: &[u8],
        settings: &Arc<Settings>,
        now: Instant,
    ) -> Result<Self, CheckpointError> {
        let (header, streams): (_, Vec<(StreamId, Stream<()>)>) = take_decoded(&mut input)?;
        let streams = streams.iter().map(|(id, stream)| (*id, stream.copy_state())).collect();
        Self::restore_state(header, streams, &ReceivedBuffers::default(), None, settings, now)
    }

    fn build_header(&self, copies: &SentBuffers, logs: &SentLogs) -> Header<'_> {
        let backlogs = copies.segments.iter_uncopied_spans(self);
        self.build_partial_header(copies, logs.get_uncopied_position(self), backlogs)
    }

    /// Returns a header with the frames from `log_position` on, and the segments of `backlogs`.
    pub(super) fn build_partial_header<'a>(
        &'a self,
        copies: &SentBuffers,
        log_position: u64,
        backlogs: impl Iterator<Item = (StreamId, impl Iterator<Item = ChainSpan<'a>>)>,
    ) -> Header<'a> {
        let log = &self.writer.log;
        let mut header = Header {
            id: self.id,
            next_local_stream: self.next_local_stream,
            next_remote_stream: self.next_remote_stream,
            received: self.writer.received,
            broadcast_cursor: self.broadcast_cursor,
            log_start: log.start(),
            log_chunks: log.read_from(log_position).map(Bytes::new).collect(),
            copied_buffer_count: copies.count(),
            backlog_buffers: Vec::new(),
            backlog_runs: Vec::new(),
            send_queue: self.send_queue.clone(),
            overflowed: self.overflowed.clone(),
            wire_version: self.wire_version,
        };
        header.backlog_runs = encode_runs(backlogs, |buffer, start_index| {
            copies.find_index(buffer).unwrap_or_else(|| {
                let is_shared = Arc::strong_count(buffer) > 1;
                let omitted_bytes = if is_shared { 0 } else { std::mem::take(start_index) };
                header.backlog_buffers.push(Bytes::new(&buffer.bytes[omitted_bytes..]));
                copies.count() + header.backlog_buffers.len() - 1
            })
        });
        header
    }

    fn restore_state(
        header: Header,
        streams: FxHashMap<StreamId, Stream<T>>,
        copies: &ReceivedBuffers,
        copied_log: Option<Log>,
        settings: &Arc<Settings>,
        now: Instant,
    ) -> Result<Self, CheckpointError> {
        if header.log_start.max(header.received).max(header.next_local_stream) > u64::MAX / 2
            || header.copied_buffer_count != copies.buffers.len()
        {
            return Err(CheckpointError::Malformed);
        }
        let mut tunnel = Self {
            streams: streams.into(),
            next_local_stream: header.next_local_stream,
            next_remote_stream: header.next_remote_stream,
            writer: Writer::new(settings, header.log_start, header.received, now),
            send_queue: header.send_queue,
            overflowed: header.overflowed,
            wire_version: header.wire_version.max(INITIAL_WIRE_VERSION),
            broadcast_cursor: header.broadcast_cursor,
            ..Self::new(header.id, Side::Instance, Arc::clone(settings), now)
        };
        if let Some(log) = copied_log {
            tunnel.writer.log = log;
        }
        for frames in header.log_chunks {
            tunnel.writer.send_encoded(frames);
        }
        for (id, stream) in tunnel.streams.iter() {
            if !stream.window.is_consistent() {
                return Err(CheckpointError::Malformed);
            }
            tunnel.windows.restore_window(*id, &stream.window);
        }
        tunnel.extend_backlogs(&header.backlog_buffers, header.backlog_runs, copies)?;
        Ok(tunnel)
    }

    pub(super) fn extend_backlogs(
        &mut self,
        buffers: &[&Bytes],
        runs: Vec<SegmentRun>,
        copies: &ReceivedBuffers,
    ) -> Result<(), CheckpointError> {
        let (pool, now) = (&self.settings.budget.backlogs, self.writer.now);
        let buffers: Vec<_> = buffers.iter().map(|bytes| Buffer::new(bytes, pool)).collect();
        let mut decoder = RunDecoder::new(&copies.buffers, &buffers, pool);
        decoder.link_chains(&runs, |id| self.streams.get(&id)?.backlog.as_deref())?;
        for run in runs {
            let stream = self.streams.get_mut(&run.stream).ok_or(CheckpointError::Malformed)?;
            decoder.push_run(run, stream.backlog.get_or_insert_with(|| Backlog::new(pool, now)))?;
        }
        Ok(())
    }
}

/// Decodes one value from the start of `input`, and advances `input` past it.
pub(crate) fn take_decoded<'a, V: Deserialize<'a>>(
    input: &mut &'a [u8],
) -> Result<V, CheckpointError> {
    let (value, rest) = postcard::take_from_bytes(input).map_err(|_| CheckpointError::Malformed)?;
    *input = rest;
    Ok(value)
}

#[test]
fn released_checkpoint_types_decode() {
    splice_golden::assert_samples_decode!("tunnel_header", Header);
    splice_golden::assert_samples_decode!("tunnel_stream", Stream<u64>);
}
