//! The retained log entries in memory.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeBounds},
};

use crate::raft::{Entry, LogId};

/// Keeps all entries encoded in one buffer. An allocation for each would fragment the heap: see
/// `journal/control-memory.md`.
#[derive(Default)]
pub(super) struct EncodedEntries {
    /// Also holds truncated entries, until the next purge.
    buffer: Vec<u8>,
    /// By log index, each entry's id and its range of `buffer`.
    locations: BTreeMap<u64, (LogId, Range<usize>)>,
}

impl EncodedEntries {
    pub fn insert(&mut self, entry: &Entry) {
        let start = self.buffer.len();
        postcard::to_extend(entry, &mut self.buffer).expect("entries support postcard");
        self.locations.insert(entry.log_id.index, (entry.log_id, start..self.buffer.len()));
    }

    pub fn count_bytes(&self) -> usize {
        self.buffer.len()
    }

    pub fn iter_log_ids(&self) -> impl DoubleEndedIterator<Item = LogId> {
        self.locations.values().map(|(log_id, _)| *log_id)
    }

    pub fn decode_range(&self, indexes: impl RangeBounds<u64>) -> impl Iterator<Item = Entry> {
        self.locations.range(indexes).map(|(_, (_, range))| {
            postcard::from_bytes(&self.buffer[range.clone()]).expect("insert encoded this entry")
        })
    }

    pub fn truncate_from(&mut self, index: u64) {
        self.locations.split_off(&index);
    }

    pub fn purge_before(&mut self, index: u64) {
        self.locations = self.locations.split_off(&index);
        let old_buffer = std::mem::take(&mut self.buffer);
        for (_, range) in self.locations.values_mut() {
            let start = self.buffer.len();
            self.buffer.extend_from_slice(&old_buffer[range.clone()]);
            *range = start..self.buffer.len();
        }
    }
}
