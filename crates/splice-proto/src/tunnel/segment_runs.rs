//! Encodes the segments of backlogs as runs of buffer indexes, and rebuilds their chains.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{
    CheckpointError,
    backlog::{Backlog, Buffer, ChainSpan},
    buffer_runs::BufferRuns,
    chain_votes::ChainVotes,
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
    /// For each index, the number of runs that have it. Empty before [`Self::link_chains`].
    reference_counts: Vec<usize>,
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
        Self {
            copies,
            buffers,
            pool,
            buffer_runs: BufferRuns::default(),
            reference_counts: Vec::new(),
        }
    }

    /// Links the buffers that most backlogs get in succession. It must precede [`Self::push_run`].
    pub fn link_chains<'b>(
        &mut self,
        runs: &[SegmentRun],
        find_backlog: impl Fn(StreamId) -> Option<&'b Backlog>,
    ) -> Result<(), CheckpointError>
    where
        'a: 'b,
    {
        if runs.is_empty() {
            return Ok(());
        }
        // For each index, the runs that start there and those that end there.
        let mut boundary_counts = vec![[0; 2]; self.copies.len() + self.buffers.len()];
        for SegmentRun { buffer_indexes: indexes, .. } in runs {
            if indexes.is_empty() || indexes.end > boundary_counts.len() {
                return Err(CheckpointError::Malformed);
            }
            boundary_counts[indexes.start][0] += 1;
            boundary_counts[indexes.end - 1][1] += 1;
        }
        let (mut votes, mut open_count) = (ChainVotes::default(), 0);
        for (index, [start_count, end_count]) in boundary_counts.into_iter().enumerate() {
            self.reference_counts.push(open_count + start_count);
            open_count = open_count + start_count - end_count;
            if open_count > 0 {
                votes.add_votes(self.get_buffer(index)?, self.get_buffer(index + 1)?, open_count);
            }
        }
        for runs in runs.chunk_by(|left, right| left.stream == right.stream) {
            let mut last = find_backlog(runs[0].stream).and_then(Backlog::get_last_buffer);
            for run in runs {
                if self.should_copy(run) {
                    last = None;
                    continue;
                }
                if let Some(last) = last.filter(|_| run.start_index == 0) {
                    votes.add_votes(last, self.get_buffer(run.buffer_indexes.start)?, 1);
                }
                last = Some(self.get_buffer(run.buffer_indexes.end - 1)?);
            }
        }
        votes.link_winners();
        Ok(())
    }

    fn get_buffer(&self, index: usize) -> Result<&'a Arc<Buffer>, CheckpointError> {
        let Self { copies, buffers, .. } = *self;
        let buffer = copies.get(index).or_else(|| buffers.get(index - copies.len()));
        buffer.ok_or(CheckpointError::Malformed)
    }

    /// Returns whether sharing the buffer of `run` would save no memory. A replica gets a growing
    /// buffer in many such pieces.
    fn should_copy(&self, run: &SegmentRun) -> bool {
        let index = run.buffer_indexes.start;
        let reference_count = self.reference_counts.get(index).copied().unwrap_or(1);
        run.buffer_indexes.len() == 1
            && index >= self.copies.len()
            && (self.get_buffer(index))
                .is_ok_and(|buffer| buffer.bytes.len() * reference_count < MIN_SHARED_BYTES)
    }

    pub fn push_run(
        &mut self,
        run: SegmentRun,
        backlog: &mut Backlog,
    ) -> Result<(), CheckpointError> {
        let should_copy = self.should_copy(&run);
        let SegmentRun { mut buffer_indexes, mut start_index, .. } = run;
        if buffer_indexes.is_empty() {
            return Err(CheckpointError::Malformed);
        }
        while let Some(index) = buffer_indexes.next() {
            let buffer = Some(self.get_buffer(index)?)
                .filter(|buffer| start_index < buffer.bytes.len())
                .ok_or(CheckpointError::Malformed)?;
            let start_index = std::mem::take(&mut start_index);
            if should_copy {
                backlog.push_bytes(&buffer.bytes[start_index..], self.pool);
            } else {
                backlog.get_last_buffer().inspect(|last| last.link_successor(buffer));
                backlog.push_buffer(Arc::clone(buffer), start_index);
                // An earlier backlog has linked and validated the buffers that this skips.
                let end_index = self.buffer_runs.find_run_end(buffer, index);
                let last_index = end_index.min(buffer_indexes.end - 1);
                if backlog.extend_chain(self.get_buffer(last_index)?, last_index - index) {
                    buffer_indexes.start = last_index + 1;
                }
            }
        }
        Ok(())
    }
}
