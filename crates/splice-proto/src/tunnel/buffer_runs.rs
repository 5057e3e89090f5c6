//! Numbers the buffers of backlogs, in time that does not grow with the recipients of each buffer.

use std::{ops::Range, sync::Arc};

use rustc_hash::FxHashMap;

use super::backlog::{Buffer, ChainSpan};

/// The visited buffers. A run is a part of a chain whose buffers have consecutive indexes.
#[derive(Default)]
pub(super) struct BufferRuns<'a> {
    /// The index of each buffer, and that of its run in `run_ends`.
    entries: FxHashMap<*const Buffer, (usize, usize)>,
    /// The last buffer of each run, with its index.
    run_ends: Vec<(&'a Arc<Buffer>, usize)>,
}

impl<'a> BufferRuns<'a> {
    /// Removes the first buffers of `span` that have consecutive indexes, and returns those indexes
    /// and the rest of the span. Calls `assign_index` if the first buffer has not been visited.
    pub fn split_span(
        &mut self,
        span: ChainSpan<'a>,
        assign_index: impl FnOnce() -> usize,
    ) -> (Range<usize>, Option<ChainSpan<'a>>) {
        let ChainSpan { first, last, .. } = span;
        let (first_index, run_index) = self.visit_buffer(first, assign_index);
        if let Some(&(last_index, _)) =
            self.entries.get(&Arc::as_ptr(last)).filter(|it| it.1 == run_index)
        {
            return (first_index..last_index + 1, None);
        }
        let (end, end_index) = self.run_ends[run_index];
        let first = end.get_successor().expect("the chain continues");
        (first_index..end_index + 1, Some(ChainSpan { first, last, start_index: 0 }))
    }

    /// Visits `buffer`, which has `index`, and returns the last index of its run.
    pub fn find_run_end(&mut self, buffer: &'a Arc<Buffer>, index: usize) -> usize {
        let (_, run_index) = self.visit_buffer(buffer, || index);
        self.run_ends[run_index].1
    }

    fn visit_buffer(
        &mut self,
        buffer: &'a Arc<Buffer>,
        assign_index: impl FnOnce() -> usize,
    ) -> (usize, usize) {
        *self.entries.entry(Arc::as_ptr(buffer)).or_insert_with(|| {
            let index = assign_index();
            self.run_ends.pop_if(|(end, end_index)| {
                *end_index + 1 == index
                    && end.get_successor().is_some_and(|it| Arc::ptr_eq(it, buffer))
            });
            self.run_ends.push((buffer, index));
            (index, self.run_ends.len() - 1)
        })
    }
}
