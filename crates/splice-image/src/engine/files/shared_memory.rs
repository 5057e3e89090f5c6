//! Copies shared memory that has no path, through the mappings of the processes that share it.
//!
//! `/proc/PID/map_files` needs a capability of the initial user namespace, so the file itself is
//! out of reach. Each round compares hashes, because any of the processes can write a page.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use xxhash_rust::xxh3::xxh3_128;

use super::content::{ContentCopier, is_zero, send_block};
use super::shared_probe::{ObjectExtent, View};
use super::{FileAttributes, FileId};
use crate::Cause;
use crate::engine::batch::Tracee;
use crate::engine::identities::FileIdentity;
use crate::engine::memory::mappings::MapsEntry;
use crate::engine::memory::pages::{list_pages, read_pages, split_into_chunks};
use crate::engine::memory::ranges::{
    PAGE_SIZE, Range, count_bytes, has_overlap, intersect_ranges, subtract_ranges,
};
use crate::engine::parallel::map_in_parallel;
use crate::engine::records::{Record, RecordWriter};
use crate::engine::tracer::Tracer;

struct SharedMapping {
    pid: i32,
    /// The address at which offset 0 would be.
    base: u64,
    offsets: Range,
    is_writable: bool,
}

#[derive(Default)]
struct SharedObject {
    /// Those that were added since the last round.
    mappings: Vec<SharedMapping>,
    extent: ObjectExtent,
    /// Why the last stop has found no extent.
    cause: Option<Cause>,
    sent_length: u64,
    /// The hash of each page that the target has, by offset. The others have zeros.
    hashes: HashMap<u64, u128>,
}

#[derive(Default)]
pub struct SharedMemoryCopier {
    objects: BTreeMap<FileId, SharedObject>,
    /// The files that the engine can open, which it reads instead of their mappings.
    pub content: ContentCopier,
}

impl SharedMemoryCopier {
    /// `views` are all mappings of the file `id` in the stopped program, also the private ones.
    pub fn examine_object(
        &mut self,
        tracer: &mut Tracer,
        (id, identity): (FileId, FileIdentity),
        mut views: Vec<View>,
    ) -> Result<()> {
        let object = self.objects.entry(id).or_default();
        let (path, view_count) = (views[0].entry.path, views.len());
        views.retain(|view| view.entry.is_shared());
        // The private pages hide parts of the file, so the target could not join the two again.
        let is_writable = views.iter().any(|view| view.entry.protection & libc::PROT_WRITE != 0);
        object.cause = (is_writable && views.len() < view_count).then(|| {
            let path = path.display();
            Cause::Mapping(format!("{path} both shared and privately, without a descriptor"))
        });
        if let Err(error) = object.extent.update(tracer, identity.0, &views) {
            object.cause = Some(error.downcast().context("examine shared memory")?);
        }
        Ok(())
    }

    pub fn add_mapping(&mut self, id: FileId, pid: i32, entry: &MapsEntry) -> Result<(), Cause> {
        let (base, offsets) = (entry.range.0.wrapping_sub(entry.offset), entry.get_offsets());
        let is_writable = entry.check_read_only().is_err();
        let object = self.objects.entry(id).or_default();
        if let Some(cause) = object.cause.clone().filter(|_| !self.content.has_file(id)) {
            return Err(cause);
        }
        object.mappings.push(SharedMapping { pid, base, offsets, is_writable });
        Ok(())
    }

    /// Returns whether it could read every page, as it must if the program is stopped.
    pub fn send_changes<'t>(
        &mut self,
        find_tracee: impl Fn(i32) -> Option<&'t Tracee>,
        writer: &RecordWriter,
    ) -> Result<bool> {
        self.content.send_changes(writer)?;
        let mut is_complete = true;
        for (&id, object) in &mut self.objects {
            let mappings = std::mem::take(&mut object.mappings);
            if !self.content.has_file(id) {
                is_complete &= object.send_changes(id, &mappings, &find_tracee, writer)?;
            } else if mappings.iter().any(|mapping| mapping.is_writable) {
                self.content.mark_writable(id, writer)?;
            }
        }
        Ok(is_complete)
    }
}

impl SharedObject {
    fn send_changes<'t>(
        &mut self,
        id: FileId,
        mappings: &[SharedMapping],
        find_tracee: impl Fn(i32) -> Option<&'t Tracee>,
        writer: &RecordWriter,
    ) -> Result<bool> {
        let length = self.extent.length;
        if std::mem::replace(&mut self.sent_length, length) != length {
            let attributes = FileAttributes { length, mode: 0o777, modification_time: (0, 0) };
            writer.send(&Record::FileAttributes { id, attributes })?;
            self.hashes.retain(|offset, _| *offset < length);
        }
        for (offset, page) in std::mem::take(&mut self.extent.unmapped_pages) {
            self.hashes.extend(self.send_page(id, offset, &page, writer)?);
        }
        let mut unvisited = subtract_ranges(&self.extent.existing, &[(length, u64::MAX)]);
        let mut is_complete = true;
        for &SharedMapping { pid, base, offsets, .. } in mappings {
            let Some(tracee) = find_tracee(pid) else { continue };
            let ranges = intersect_ranges(&unvisited, &[offsets]).into_iter();
            let ranges = ranges.map(|it| (it.0.wrapping_add(base), it.1.wrapping_add(base)));
            let send_chunk = |chunk: &Vec<Range>| self.send_chunk(id, tracee, base, chunk, writer);
            for result in map_in_parallel(&split_into_chunks(&Vec::from_iter(ranges)), send_chunk) {
                let (hashes, is_readable) = result?;
                self.hashes.extend(hashes);
                is_complete &= is_readable;
            }
            unvisited = subtract_ranges(&unvisited, &[offsets]);
        }
        Ok(is_complete)
    }

    /// Returns the offset and the hash of each page that it has sent, and whether all were readable.
    fn send_chunk(
        &self,
        id: FileId,
        tracee: &Tracee,
        base: u64,
        chunk: &[Range],
        writer: &RecordWriter,
    ) -> Result<(Vec<(u64, u128)>, bool)> {
        writer.check_cancellation()?;
        let mut sent = Vec::new();
        let (mut content, mut unreadable) = (vec![0; count_bytes(chunk) as usize], Vec::new());
        read_pages(tracee, chunk, &mut content, &mut unreadable);
        for (address, page) in list_pages(chunk).zip(content.chunks(PAGE_SIZE as usize)) {
            if !has_overlap(&unreadable, (address, address + 1)) {
                sent.extend(self.send_page(id, address.wrapping_sub(base), page, writer)?);
            }
        }
        Ok((sent, unreadable.is_empty()))
    }

    /// Returns the offset and the hash of `page` if the target had another.
    fn send_page(
        &self,
        id: FileId,
        offset: u64,
        page: &[u8],
        writer: &RecordWriter,
    ) -> Result<Option<(u64, u128)>> {
        let hash = xxh3_128(page);
        if self.hashes.get(&offset).map_or_else(|| is_zero(page), |known| *known == hash) {
            return Ok(None);
        }
        send_block(id, offset, page, writer).map(|()| Some((offset, hash)))
    }
}
