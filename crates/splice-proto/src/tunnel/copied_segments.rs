//! Backlog segments that reach the target ahead of the pause. The checkpoint then has only the later ones.
//!
//! Broadcasts to changing recipients share their buffers, but leave each backlog many segments.
//! See `journal/bugs/queued-broadcasts-lengthen-pause.md`.

use std::{sync::Arc, time::Instant};

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use super::{
    CheckpointError, ReceivedBuffers, SentBuffers, Tunnel,
    backlog::{Backlog, Buffer, ChainSpan, SEGMENT_COST},
    copied::check_copy_size,
    segment_runs::{RunDecoder, SegmentRun, encode_runs},
    take_decoded,
};
use crate::{
    budget::Pool,
    frame::append_encoded,
    id::{StreamId, TunnelId},
};

/// A backlog with fewer new segments costs the pause about as much as its stream does.
const MIN_SELECTED_SEGMENT_COUNT: usize = 8;

/// The new segments of some backlogs of one tunnel.
#[derive(Serialize, Deserialize)]
struct SegmentSlice<'a> {
    tunnel_id: TunnelId,
    /// Further copied buffers, so that every copied segment is immutable.
    #[serde(borrow)]
    buffers: Vec<&'a Bytes>,
    /// The indexes of a copy and its successor. A guess from the first backlog could cost all others
    /// a segment for each buffer.
    links: Vec<[usize; 2]>,
    kept_sizes: KeptSizes,
    runs: Vec<SegmentRun>,
}

/// How many bytes at the end of each stream's copy are still in its backlog.
pub(super) type KeptSizes = Vec<(StreamId, usize)>;

/// The source's record of the copies.
#[derive(Debug, Default)]
pub(super) struct SentSegments {
    selected: Vec<(TunnelId, StreamId)>,
    copied_ids: FxHashMap<TunnelId, FxHashSet<StreamId>>,
    /// The copies whose successor the target knows.
    linked_indexes: FxHashSet<usize>,
    /// The number of copies when those were last searched.
    linked_count: usize,
}

/// The target's copies.
pub(super) type ReceivedSegments = FxHashMap<TunnelId, FxHashMap<StreamId, Box<Backlog>>>;

impl SentSegments {
    /// Returns how many bytes at the start of `backlog` the target has a copy of.
    fn get_kept_size(&self, tunnel_id: TunnelId, id: StreamId, backlog: &Backlog) -> usize {
        let is_copied = self.copied_ids.get(&tunnel_id).is_some_and(|ids| ids.contains(&id));
        if is_copied { backlog.count_sealed_bytes() } else { 0 }
    }

    /// Iterates over the backlogs of `tunnel`, each with the segments that the target lacks.
    pub fn iter_uncopied_spans<'a, T>(
        &self,
        tunnel: &'a Tunnel<T>,
    ) -> impl Iterator<Item = (StreamId, impl ExactSizeIterator<Item = ChainSpan<'a>> + use<'a, T>)>
    {
        tunnel.streams.iter().filter_map(|(&id, stream)| {
            let backlog = stream.backlog.as_ref()?;
            Some((id, backlog.iter_uncopied_spans(self.get_kept_size(tunnel.id, id, backlog) > 0)))
        })
    }

    /// Returns `None` if the target has no copy of any backlog of `tunnel`.
    pub fn list_kept_sizes<T>(&self, tunnel: &Tunnel<T>) -> Option<KeptSizes> {
        let get_size = |id: &StreamId| {
            Some((*id, tunnel.streams.get(id)?.backlog.as_ref()?.count_sealed_bytes()))
        };
        Some(self.copied_ids.get(&tunnel.id)?.iter().filter_map(get_size).collect())
    }
}

impl SentBuffers {
    /// Selects the backlogs of `tunnels` that have many segments without a copy, and returns the
    /// memory of those segments in bytes.
    pub fn select_segments<'a, T: 'a>(
        &mut self,
        tunnels: impl Iterator<Item = &'a Tunnel<T>>,
    ) -> usize {
        let (mut selected, mut total_count) = (Vec::new(), 0);
        for tunnel in tunnels {
            for (id, spans) in self.segments.iter_uncopied_spans(tunnel) {
                if spans.len() >= MIN_SELECTED_SEGMENT_COUNT {
                    selected.push((tunnel.id, id));
                    total_count += spans.len();
                }
            }
        }
        self.segments.selected = selected;
        total_count * SEGMENT_COST
    }

    /// Appends selected segments of one tunnel to `output`, until they take `limit_bytes` of memory.
    /// It appends nothing only if none is left.
    pub fn write_segments<'a, T: 'a>(
        &mut self,
        find_tunnel: impl Fn(TunnelId) -> Option<&'a Tunnel<T>>,
        output: &mut Vec<u8>,
        limit_bytes: usize,
    ) {
        let (mut backlogs, mut slice_id, mut size) = (Vec::new(), None, 0);
        while let Some((tunnel_id, id)) = (self.segments.selected)
            .pop_if(|(it, _)| slice_id.is_none_or(|slice_id| slice_id == *it && size < limit_bytes))
        {
            let stream = find_tunnel(tunnel_id).and_then(|tunnel| tunnel.streams.get(&id));
            let Some(backlog) = stream.and_then(|it| it.backlog.as_deref()) else { continue };
            let kept_size = self.segments.get_kept_size(tunnel_id, id, backlog);
            size += SEGMENT_COST * backlog.iter_uncopied_spans(kept_size > 0).len();
            backlogs.push((id, backlog, kept_size));
            slice_id = Some(tunnel_id);
        }
        let Some(tunnel_id) = slice_id else { return };
        let spans = backlogs.iter().map(|&(id, it, size)| (id, it.iter_uncopied_spans(size > 0)));
        let mut buffers = Vec::new();
        let runs = encode_runs(spans, |buffer, _| {
            self.find_index(buffer).unwrap_or_else(|| {
                buffers.push(Bytes::new(&buffer.bytes));
                self.add_copy(buffer)
            })
        });
        let links = self.take_links();
        let kept_sizes = backlogs.iter().map(|&(id, _, size)| (id, size)).collect();
        append_encoded(&SegmentSlice { tunnel_id, buffers, links, kept_sizes, runs }, output);
        for (id, backlog, _) in backlogs {
            backlog.seal_segments();
            self.segments.copied_ids.entry(tunnel_id).or_default().insert(id);
        }
    }

    /// Returns the links between copies that the target lacks, with each chain in its order.
    fn take_links(&mut self) -> Vec<[usize; 2]> {
        let count = self.count();
        if std::mem::replace(&mut self.segments.linked_count, count) == count {
            return Vec::new();
        }
        let get_link = |(index, buffer): (usize, Arc<Buffer>)| {
            Some((buffer.get_end_offset(), [index, self.find_index(buffer.get_successor()?)?]))
        };
        let mut links: Vec<_> = self.iter_copies().filter_map(get_link).collect();
        links.retain(|(_, [index, _])| self.segments.linked_indexes.insert(*index));
        links.sort_unstable();
        links.into_iter().map(|(_, indexes)| indexes).collect()
    }
}

impl ReceivedBuffers {
    /// Applies one output of [`SentBuffers::write_segments`].
    pub fn read_segments(
        &mut self,
        mut input: &[u8],
        pool: &Pool,
        now: Instant,
    ) -> Result<(), CheckpointError> {
        check_copy_size(input.len(), pool)?;
        let SegmentSlice { tunnel_id, buffers, links, kept_sizes, runs } =
            take_decoded(&mut input)?;
        self.buffers.extend(buffers.iter().map(|bytes| Buffer::new(bytes, pool)));
        for indexes in links {
            let [Some(buffer), Some(next)] = indexes.map(|index| self.buffers.get(index)) else {
                return Err(CheckpointError::Malformed);
            };
            buffer.link_successor(next);
        }
        let backlogs = self.backlogs.entry(tunnel_id).or_default();
        for (id, size) in kept_sizes {
            let backlog = Backlog::keep_tail(backlogs.remove(&id), size, now)?;
            backlogs.extend(backlog.map(|it| (id, it)));
        }
        let mut decoder = RunDecoder::new(&self.buffers, &[], pool);
        for run in runs {
            let backlog = backlogs.entry(run.stream).or_insert_with(|| Backlog::new(pool, now));
            decoder.push_run(run, backlog)?;
        }
        input.is_empty().then_some(()).ok_or(CheckpointError::Malformed)
    }
}
