//! Copies shared memory that has no path, through the mappings of the processes that share it.
//!
//! `/proc/PID/map_files` needs a capability of the initial user namespace, so the file itself is
//! out of reach. Each round compares hashes, because any of the processes can write a page.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use xxhash_rust::xxh3::xxh3_128;

use super::FileId;
use super::content::ContentCopier;
use crate::engine::batch::Tracee;
use crate::engine::memory::mappings::MapsEntry;
use crate::engine::memory::pages::{list_pages, read_pages, split_into_chunks};
use crate::engine::memory::ranges::{
    PAGE_SIZE, Range, count_bytes, has_overlap, subtract_ranges, unite_ranges,
};
use crate::engine::parallel::map_in_parallel;
use crate::engine::records::{Record, RecordWriter};

struct SharedMapping {
    pid: i32,
    /// The address at which offset 0 would be.
    base: u64,
    offsets: Range,
    is_writable: bool,
}

#[derive(Default)]
pub struct SharedMemoryCopier {
    mappings: BTreeMap<FileId, Vec<SharedMapping>>,
    /// The hash of each page that the target has, by offset.
    hashes: HashMap<(FileId, u64), u128>,
    /// The files that the engine can open, which it reads instead of their mappings.
    pub content: ContentCopier,
}

impl SharedMemoryCopier {
    pub fn add_mapping(&mut self, id: FileId, pid: i32, entry: &MapsEntry) {
        let (start, end) = entry.range;
        let (base, offsets) =
            (start.wrapping_sub(entry.offset), (entry.offset, entry.offset + end - start));
        let is_writable = entry.check_read_only().is_err();
        self.mappings.entry(id).or_default().push(SharedMapping {
            pid,
            base,
            offsets,
            is_writable,
        });
    }

    pub fn send_changes<'t>(
        &mut self,
        find_tracee: impl Fn(i32) -> Option<&'t Tracee>,
        writer: &RecordWriter,
    ) -> Result<()> {
        self.content.send_changes(writer)?;
        for (id, mappings) in std::mem::take(&mut self.mappings) {
            if self.content.has_file(id) {
                if mappings.iter().any(|mapping| mapping.is_writable) {
                    self.content.mark_writable(id, writer)?;
                }
                continue;
            }
            let mut visited = Vec::new();
            for mapping in mappings {
                let Some(tracee) = find_tracee(mapping.pid) else { continue };
                let to_addresses = |range: &Range| {
                    (range.0.wrapping_add(mapping.base), range.1.wrapping_add(mapping.base))
                };
                let ranges: Vec<Range> = subtract_ranges(&[mapping.offsets], &visited)
                    .iter()
                    .map(to_addresses)
                    .collect();
                let send_chunk =
                    |chunk: &Vec<Range>| self.send_chunk(id, tracee, mapping.base, chunk, writer);
                for hashes in map_in_parallel(&split_into_chunks(&ranges), send_chunk) {
                    self.hashes
                        .extend(hashes?.into_iter().map(|(offset, hash)| ((id, offset), hash)));
                }
                visited = unite_ranges(&visited, &[mapping.offsets]);
            }
        }
        Ok(())
    }

    /// Returns the offset and the hash of each page that it has sent.
    fn send_chunk(
        &self,
        id: FileId,
        tracee: &Tracee,
        base: u64,
        chunk: &[Range],
        writer: &RecordWriter,
    ) -> Result<Vec<(u64, u128)>> {
        let mut sent = Vec::new();
        let (mut content, mut unreadable) = (vec![0; count_bytes(chunk) as usize], Vec::new());
        read_pages(tracee, chunk, &mut content, &mut unreadable);
        let zero_hash = xxh3_128(&[0; PAGE_SIZE as usize]);
        for (address, page) in list_pages(chunk).zip(content.chunks(PAGE_SIZE as usize)) {
            // Pages beyond the file's end are unreadable.
            if has_overlap(&unreadable, (address, address + 1)) {
                continue;
            }
            let (offset, hash) = (address.wrapping_sub(base), xxh3_128(page));
            // A page that was never sent has zeros. The last one gives the target's file its length.
            let is_last = chunk.last().is_some_and(|range| range.1 == address + PAGE_SIZE)
                || !unreadable.is_empty();
            if self
                .hashes
                .get(&(id, offset))
                .map_or(is_last || hash != zero_hash, |known| *known != hash)
            {
                sent.push((offset, hash));
                let record = Record::FileContent { id, offset };
                writer.send_with_payload(&record, page.len(), |payload| {
                    payload.copy_from_slice(page)
                })?;
            }
        }
        Ok(sent)
    }
}
