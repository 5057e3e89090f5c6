//! Backlog buffers that reach the target ahead of the pause. The checkpoint names them by index.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use rustc_hash::FxHashMap;
use serde_bytes::Bytes;

use super::{
    CheckpointError, Tunnel,
    backlog::Buffer,
    buffer_runs::BufferRuns,
    copied_segments::{ReceivedSegments, SentSegments},
    take_decoded,
};
use crate::{budget::Pool, frame::append_encoded};

/// The target may hold this many times a pool, because copies become obsolete.
const MAX_POOL_MULTIPLE: usize = 4;

/// The source's record of the copies.
#[derive(Debug, Default)]
pub(crate) struct SentBuffers {
    /// In backlog order, so that the checkpoint can name consecutive buffers as one range.
    selected: VecDeque<Weak<Buffer>>,
    /// By address. A weak reference lets a drained buffer's bytes be freed, but stops both appends
    /// to the buffer and the reuse of its address.
    indexes: FxHashMap<usize, (usize, Weak<Buffer>)>,
    pub(super) segments: SentSegments,
}

/// The target's copies.
#[derive(Debug, Default)]
pub(crate) struct ReceivedBuffers {
    /// In the order sent.
    pub(super) buffers: Vec<Arc<Buffer>>,
    pub(super) backlogs: ReceivedSegments,
}

impl SentBuffers {
    /// Selects the buffers of `tunnel` that have no copy, and returns their size in bytes.
    pub fn select_buffers<T>(&mut self, tunnel: &Tunnel<T>) -> usize {
        let mut spans = self.segments.iter_uncopied_spans(tunnel).flat_map(|(_, spans)| spans);
        let (mut buffer_runs, mut rest) = (BufferRuns::default(), None);
        let (mut visited_count, mut size) = (0, 0);
        while let Some(span) = rest.or_else(|| spans.next()) {
            (_, rest) = buffer_runs.split_span(span, || {
                if !self.indexes.contains_key(&Arc::as_ptr(span.first).addr()) {
                    self.selected.push_back(Arc::downgrade(span.first));
                    size += span.first.bytes.len();
                }
                visited_count += 1;
                visited_count
            });
        }
        size
    }

    /// Appends selected buffers to `output`, stopping once it has `limit_bytes` bytes.
    pub fn write_buffers(&mut self, output: &mut Vec<u8>, limit_bytes: usize) {
        while let Some(reference) = self.selected.pop_front_if(|_| output.len() < limit_bytes) {
            if let Some(buffer) = reference.upgrade().filter(|it| self.find_index(it).is_none()) {
                append_encoded(&Bytes::new(&buffer.bytes), output);
                self.add_copy(&buffer);
            }
        }
    }

    /// Returns the index of the copy that the caller sends.
    pub(super) fn add_copy(&mut self, buffer: &Arc<Buffer>) -> usize {
        let index = self.indexes.len();
        self.indexes.insert(Arc::as_ptr(buffer).addr(), (index, Arc::downgrade(buffer)));
        index
    }

    /// Iterates over the copied buffers that still exist, each with its index.
    pub(super) fn iter_copies(&self) -> impl Iterator<Item = (usize, Arc<Buffer>)> {
        self.indexes.values().filter_map(|(index, buffer)| Some((*index, buffer.upgrade()?)))
    }

    pub(super) fn count(&self) -> usize {
        self.indexes.len()
    }

    pub(super) fn find_index(&self, buffer: &Arc<Buffer>) -> Option<usize> {
        self.indexes.get(&Arc::as_ptr(buffer).addr()).map(|(index, _)| *index)
    }
}

impl ReceivedBuffers {
    pub fn read_buffers(&mut self, mut input: &[u8], pool: &Pool) -> Result<(), CheckpointError> {
        check_copy_size(input.len(), pool)?;
        while !input.is_empty() {
            self.buffers.push(Buffer::new(take_decoded::<&Bytes>(&mut input)?, pool));
        }
        Ok(())
    }
}

/// Fails unless the target may keep `size` more bytes of copies in `pool`.
pub(super) fn check_copy_size(size: usize, pool: &Pool) -> Result<(), CheckpointError> {
    let (required, limit) = (pool.used() + size, MAX_POOL_MULTIPLE * pool.limit());
    if required > limit { Err(CheckpointError::BudgetExceeded { required, limit }) } else { Ok(()) }
}
