//! Copies the content of files that the target cannot find by a path.
//!
//! See `journal/image-patched-hosts.md`.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{File, Metadata};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::FileId;
use super::hashes::{FileVersion, get_version};
use crate::engine::descriptors::reopen_descriptor;
use crate::engine::memory::mappings::MapsEntry;
use crate::engine::memory::ranges::{
    PAGE_SIZE, Range, intersect_ranges, subtract_ranges, unite_ranges,
};
use crate::engine::parallel::map_in_parallel;
use crate::engine::process::Process;
use crate::engine::records::{Record, RecordWriter};

/// The target keeps such a file in its memory.
pub const MAX_CONTENT_BYTES: u64 = 1 << 30;
const BLOCK_BYTES: usize = 64 << 10;
/// One thread compares this many blocks in turn.
const BLOCKS_PER_TASK: usize = 16;
/// A write may not change a younger change time, whose resolution depends on the file system.
const MIN_VERSION_AGE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FileAttributes {
    pub length: u64,
    pub mode: u32,
    /// Seconds and nanoseconds.
    pub modification_time: (i64, i64),
}

/// Returns whether a file has too much data to travel as content. Holes do not count.
pub fn exceeds_content_limit(metadata: &Metadata) -> bool {
    metadata.len().min(metadata.blocks() * 512) > MAX_CONTENT_BYTES
}

#[derive(Default)]
pub struct ContentCopier {
    files: BTreeMap<FileId, CopiedFile>,
    mapped_files: HashMap<FileId, MappedFile>,
}

struct CopiedFile {
    file: File,
    /// The program may write it without changing its version.
    is_writable: bool,
    /// `None` unless every later write changes it.
    version: Option<FileVersion>,
    sent_length: u64,
    /// The hash of each block that the target has, by offset. The others have zeros.
    block_hashes: HashMap<u64, u128>,
}

/// What the target has of a file that only a private mapping gives access to.
#[derive(Default)]
struct MappedFile {
    /// The offsets that the previous round has found, and those of this one so far.
    known_offsets: Vec<Range>,
    offsets: Vec<Range>,
    page_hashes: HashMap<u64, u128>,
}

impl ContentCopier {
    pub fn has_file(&self, id: FileId) -> bool {
        self.files.contains_key(&id)
    }

    /// Sends a new file at once. [`Self::send_changes`] sends its later changes.
    pub fn add_file(&mut self, id: FileId, file: File, writer: &RecordWriter) -> Result<()> {
        if !self.has_file(id) {
            // The target may have pages that a shared mapping has shown.
            let attributes = FileAttributes { length: 0, mode: 0, modification_time: (0, 0) };
            writer.send(&Record::FileAttributes { id, attributes })?;
            let block_hashes = HashMap::new();
            let file = CopiedFile {
                file,
                is_writable: false,
                version: None,
                sent_length: 0,
                block_hashes,
            };
            let file = self.files.entry(id).or_insert(file);
            file.send_changes(id, writer)?;
            // Only the next stop shows whether the program can write it.
            file.version = None;
        }
        Ok(())
    }

    /// Compares the file in every later round. A file that was not writable is compared at once.
    pub fn mark_writable(&mut self, id: FileId, writer: &RecordWriter) -> Result<()> {
        match self.files.get_mut(&id).filter(|file| !file.is_writable) {
            Some(file) => {
                file.is_writable = true;
                file.send_changes(id, writer)
            }
            None => Ok(()),
        }
    }

    /// Ends a round.
    pub fn send_changes(&mut self, writer: &RecordWriter) -> Result<()> {
        for file in self.mapped_files.values_mut() {
            file.known_offsets = std::mem::take(&mut file.offsets);
        }
        self.files.iter_mut().try_for_each(|(id, file)| file.send_changes(*id, writer))
    }

    /// Sends what the private mapping `entry` shows as the content of the file `id`. That includes
    /// the process's own changes, so `id` must serve no other process or address.
    pub fn send_private_mapping(
        &mut self,
        id: FileId,
        process: &Process,
        entry: &MapsEntry,
        writer: &RecordWriter,
    ) -> Result<()> {
        let file = self.mapped_files.entry(id).or_default();
        // A new file can have the address and the inode number of an old one, and `MADV_DONTNEED`
        // can undo a change that was sent.
        let known = match entry.is_known && !entry.was_writable() {
            true => intersect_ranges(&[entry.get_offsets()], &file.known_offsets),
            false => Vec::new(),
        };
        file.offsets = unite_ranges(&file.offsets, &known);
        for (start, end) in subtract_ranges(&[entry.get_offsets()], &known) {
            let (memory, mut block) = (File::open(process.get_path("mem"))?, vec![0; BLOCK_BYTES]);
            let mut offset = start;
            while offset < end {
                writer.check_cancellation()?;
                let block = &mut block[..BLOCK_BYTES.min((end - offset) as usize)];
                // Pages beyond the file's end are unreadable.
                let Ok(length @ 1..) = memory.read_at(block, entry.range.0 + offset - entry.offset)
                else {
                    break;
                };
                let mut has_changed = false;
                for (index, page) in block[..length].chunks(PAGE_SIZE as usize).enumerate() {
                    let (offset, hash) = (offset + index as u64 * PAGE_SIZE, xxh3_128(page));
                    has_changed |= file.page_hashes.insert(offset, hash) != Some(hash);
                }
                if has_changed {
                    send_block(id, offset, &block[..length], writer)?;
                }
                offset += length as u64;
            }
            if offset > start {
                file.offsets = unite_ranges(&file.offsets, &[(start, offset)]);
            }
        }
        Ok(())
    }
}

impl CopiedFile {
    fn send_changes(&mut self, id: FileId, writer: &RecordWriter) -> Result<()> {
        let metadata = self.file.metadata()?;
        let change_time = SystemTime::UNIX_EPOCH + Duration::from_secs(metadata.ctime() as u64);
        let is_old = change_time.elapsed().is_ok_and(|age| age > MIN_VERSION_AGE);
        let version = is_old.then(|| get_version(&metadata));
        if std::mem::replace(&mut self.version, version) == version && is_old && !self.is_writable {
            return Ok(());
        }
        let (length, mode) = (metadata.len(), metadata.mode());
        let modification_time = (metadata.mtime(), metadata.mtime_nsec());
        let attributes = FileAttributes { length, mode, modification_time };
        writer.send(&Record::FileAttributes { id, attributes })?;
        if length < std::mem::replace(&mut self.sent_length, length) {
            self.block_hashes.retain(|offset, _| *offset < length);
            // The target has cut the last block, which no hash describes.
            let last_offset = length - length % BLOCK_BYTES as u64;
            self.block_hashes.entry(last_offset).and_modify(|hash| *hash = 0);
        }
        let mut offsets = self.list_data_blocks(length)?;
        offsets.extend(self.block_hashes.keys());
        let offsets = Vec::from_iter(offsets);
        let send_blocks = |offsets: &&[u64]| self.send_blocks(id, offsets, writer);
        for hashes in map_in_parallel(&Vec::from_iter(offsets.chunks(BLOCKS_PER_TASK)), send_blocks)
        {
            self.block_hashes.extend(hashes?);
        }
        Ok(())
    }

    /// Returns the offsets of the blocks that are not holes throughout.
    fn list_data_blocks(&self, length: u64) -> Result<BTreeSet<u64>> {
        // A file that cannot be opened again may share its offset with the program.
        let Ok(file) = reopen_descriptor(&self.file, rustix::fs::OFlags::RDONLY) else {
            return Ok((0..length).step_by(BLOCK_BYTES).collect());
        };
        let (mut offsets, mut end) = (BTreeSet::new(), 0);
        while end < length {
            let range = seek(&file, SeekFrom::Data(end))
                .and_then(|start| Ok((start, seek(&file, SeekFrom::Hole(start))?)));
            let (start, hole_offset) = match range {
                Err(Errno::NXIO) => break,
                result => result?,
            };
            end = hole_offset.max(start + 1).next_multiple_of(BLOCK_BYTES as u64);
            offsets
                .extend((start - start % BLOCK_BYTES as u64..end.min(length)).step_by(BLOCK_BYTES));
        }
        Ok(offsets)
    }

    /// Returns the offset and the hash of each block that it has sent.
    fn send_blocks(
        &self,
        id: FileId,
        offsets: &[u64],
        writer: &RecordWriter,
    ) -> Result<Vec<(u64, u128)>> {
        let (mut sent, mut block) = (Vec::new(), vec![0; BLOCK_BYTES]);
        for &offset in offsets {
            writer.check_cancellation()?;
            let block = &mut block[..BLOCK_BYTES.min((self.sent_length - offset) as usize)];
            // A file that has shrunk meanwhile has another version in the next round.
            let hash = match self.file.read_exact_at(block, offset) {
                Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => break,
                result => result.map(|()| xxh3_128(block))?,
            };
            if !self.block_hashes.get(&offset).map_or_else(|| is_zero(block), |it| *it == hash) {
                send_block(id, offset, block, writer)?;
                sent.push((offset, hash));
            }
        }
        Ok(sent)
    }
}

pub fn is_zero(block: &[u8]) -> bool {
    static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];
    block == &ZEROS[..block.len()]
}

pub fn send_block(id: FileId, offset: u64, block: &[u8], writer: &RecordWriter) -> Result<()> {
    let record = Record::FileContent { id, offset };
    writer.send_with_payload(&record, block.len(), |payload| payload.copy_from_slice(block))
}
