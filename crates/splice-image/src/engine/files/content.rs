//! Copies the content of files that the target cannot find by a path.
//!
//! See `journal/image-patched-hosts.md`.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::FileId;
use super::hashes::{FileVersion, get_version};
use crate::engine::memory::mappings::MapsEntry;
use crate::engine::memory::ranges::{Range, subtract_ranges, unite_ranges};
use crate::engine::process::Process;
use crate::engine::records::{Record, RecordWriter};

/// The target keeps such a file in its memory.
pub const MAX_CONTENT_BYTES: u64 = 1 << 30;
const BLOCK_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FileAttributes {
    pub length: u64,
    pub mode: u32,
    /// Seconds and nanoseconds.
    pub modification_time: (i64, i64),
}

#[derive(Default)]
pub struct ContentCopier {
    files: BTreeMap<FileId, CopiedFile>,
    /// The offsets that the target has of each file that only a private mapping gives access to.
    mapped_offsets: HashMap<FileId, Vec<Range>>,
}

struct CopiedFile {
    file: File,
    /// The program may write it without changing its version.
    is_writable: bool,
    version: Option<FileVersion>,
    block_hashes: Vec<u128>,
}

impl ContentCopier {
    pub fn has_file(&self, id: FileId) -> bool {
        self.files.contains_key(&id)
    }

    /// Sends a new file at once. [`Self::send_changes`] sends its later changes.
    pub fn add_file(&mut self, id: FileId, file: File, writer: &RecordWriter) -> Result<()> {
        if !self.has_file(id) {
            let file = CopiedFile { file, is_writable: false, version: None, block_hashes: vec![] };
            self.files.entry(id).or_insert(file).send_changes(id, writer)?;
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

    pub fn send_changes(&mut self, writer: &RecordWriter) -> Result<()> {
        self.files.iter_mut().try_for_each(|(id, file)| file.send_changes(*id, writer))
    }

    /// Sends what the private mapping `entry` shows as the content of the file `id`, once. That
    /// includes the process's own changes, so `id` must serve no other process or address.
    pub fn send_private_mapping(
        &mut self,
        id: FileId,
        process: &Process,
        entry: &MapsEntry,
        writer: &RecordWriter,
    ) -> Result<()> {
        let offsets = (entry.offset, entry.offset + entry.range.1 - entry.range.0);
        let copied = self.mapped_offsets.entry(id).or_default();
        for (start, end) in subtract_ranges(&[offsets], copied) {
            let (memory, mut block) = (File::open(process.get_path("mem"))?, vec![0; BLOCK_BYTES]);
            let mut offset = start;
            while offset < end {
                let block = &mut block[..BLOCK_BYTES.min((end - offset) as usize)];
                // Pages beyond the file's end are unreadable.
                let Ok(length @ 1..) = memory.read_at(block, entry.range.0 + offset - entry.offset)
                else {
                    break;
                };
                send_block(id, offset, &block[..length], writer)?;
                offset += length as u64;
            }
            if offset > start {
                *copied = unite_ranges(copied, &[(start, offset)]);
            }
        }
        Ok(())
    }
}

impl CopiedFile {
    fn send_changes(&mut self, id: FileId, writer: &RecordWriter) -> Result<()> {
        let metadata = self.file.metadata()?;
        let version = Some(get_version(&metadata));
        if std::mem::replace(&mut self.version, version) == version && !self.is_writable {
            return Ok(());
        }
        let (length, mode) = (metadata.len(), metadata.mode());
        let modification_time = (metadata.mtime(), metadata.mtime_nsec());
        let attributes = FileAttributes { length, mode, modification_time };
        writer.send(&Record::FileAttributes { id, attributes })?;
        self.block_hashes.resize(length.div_ceil(BLOCK_BYTES as u64) as usize, 0);
        let mut block = vec![0; BLOCK_BYTES];
        for (offset, sent_hash) in (0..length).step_by(BLOCK_BYTES).zip(&mut self.block_hashes) {
            let block = &mut block[..BLOCK_BYTES.min((length - offset) as usize)];
            // A file that has shrunk meanwhile has another version in the next round.
            let hash = match self.file.read_exact_at(block, offset) {
                Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => break,
                result => result.map(|()| xxh3_128(block))?,
            };
            if std::mem::replace(sent_hash, hash) != hash {
                send_block(id, offset, block, writer)?;
            }
        }
        Ok(())
    }
}

fn send_block(id: FileId, offset: u64, block: &[u8], writer: &RecordWriter) -> Result<()> {
    let record = Record::FileContent { id, offset };
    writer.send_with_payload(&record, block.len(), |payload| payload.copy_from_slice(block))
}
