//! Encodes the segments of backlogs as runs of buffer indexes, and rebuilds their chains.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{
    CheckpointError,
    backlog::{Backlog, Buffer, ChainSpan},
    buffer_runs::BufferRuns,
    send::MIN_SHARED_BYTES,
};
use crate::{budget::Pool, id::StreamId};

/// Consecutive segments of one backlog. A stream's queued broadcasts usually form a few runs.
#[derive(Serialize, Deserialize)]
pub(super) struct SegmentRun {
    pub stream: StreamId,
    buffer_indexes: Range<usize>,
    /// The first unsent byte of the first buffer.
    start_index: usize,
}

/// Appends runs to backlogs. The indexes of `copies` precede those of `buffers`.
pub(super) struct RunDecoder<'a> {
    copies: &'a [Arc<Buffer>],
    buffers: &'a [Arc<Buffer>],
    pool: &'a Pool,
    buffer_runs: BufferRuns<'a>,
}

/// Calls `assign_index` once for each buffer. If that omits the buffer's sent bytes, it must reset
/// the start index, which is its second argument.
pub(super) fn encode_runs<'a>(
    backlogs: impl Iterator<Item = (StreamId, impl Iterator<Item = ChainSpan<'a>>)>,
    mut assign_index: impl FnMut(&'a Arc<Buffer>, &mut usize) -> usize,
) -> Vec<SegmentRun> {
    let (mut buffer_runs, mut runs) = (BufferRuns::default(), Vec::<SegmentRun>::new());
    for (id, mut spans) in backlogs {
        let mut rest = None;
        while let Some(span) = rest.or_else(|| spans.next()) {
            let ChainSpan { first: buffer, mut start_index, .. } = span;
            let buffer_indexes;
            (buffer_indexes, rest) =
                buffer_runs.split_span(span, || assign_index(buffer, &mut start_index));
            match runs.last_mut().filter(|run| run.stream == id) {
                Some(run) if run.buffer_indexes.end == buffer_indexes.start && start_index == 0 => {
                    run.buffer_indexes.end = buffer_indexes.end;
                }
                _ => runs.push(SegmentRun { stream: id, buffer_indexes, start_index }),
            }
        }
    }
    runs
}

impl<'a> RunDecoder<'a> {
    pub fn new(copies: &'a [Arc<Buffer>], buffers: &'a [Arc<Buffer>], pool: &'a Pool) -> Self {
        Self { copies, buffers, pool, buffer_runs: BufferRuns::default() }
    }

    pub fn push_run(
        &mut self,
        run: SegmentRun,
        backlog: &mut Backlog,
    ) -> Result<(), CheckpointError> {
        let SegmentRun { mut buffer_indexes, mut start_index, .. } = run;
        let Self { copies, buffers, pool, .. } = *self;
        let get_buffer =
            |index: usize| copies.get(index).or_else(|| buffers.get(index - copies.len()));
        if buffer_indexes.is_empty() {
            return Err(CheckpointError::Malformed);
        }
        let is_single = buffer_indexes.len() == 1;
        while let Some(index) = buffer_indexes.next() {
            let buffer = get_buffer(index)
                .filter(|buffer| start_index < buffer.bytes.len())
                .ok_or(CheckpointError::Malformed)?;
            let start_index = std::mem::take(&mut start_index);
            // A replica gets a growing buffer in many small pieces.
            if is_single && buffer.bytes.len() < MIN_SHARED_BYTES && index >= copies.len() {
                backlog.push_bytes(&buffer.bytes[start_index..], pool);
            } else {
                backlog.get_last_buffer().inspect(|last| last.link_successor(buffer));
                backlog.push_buffer(Arc::clone(buffer), start_index);
                // An earlier backlog has linked and validated the buffers that this skips.
                let end_index = self.buffer_runs.find_run_end(buffer, index);
                let last_index = end_index.min(buffer_indexes.end - 1);
                if get_buffer(last_index)
                    .is_some_and(|last| backlog.extend_chain(last, last_index - index))
                {
                    buffer_indexes.start = last_index + 1;
                }
            }
        }
        Ok(())
    }
}
