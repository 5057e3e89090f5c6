//! Finds the blocks and the reserved space of a regular file that the target lacks.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{File, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
};

use rustix::{fs::SeekFrom, io::Errno};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    Change, MirrorError, WriterState,
    source::{Sender, wrap_error},
};

const BLOCK_BYTES: usize = 64 << 10;
static ZERO_BLOCK: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];
/// The unit of `st_blocks`.
const SECTOR_BYTES: u64 = 512;

/// A start and an end offset.
type Range = (u64, u64);

/// What the target has of one file.
#[derive(Default)]
pub struct SentContent {
    length: u64,
    /// By offset. A block without an entry has only zeros.
    block_hashes: BTreeMap<u64, u128>,
    allocated_ranges: BTreeSet<Range>,
}

impl SentContent {
    /// Reads no hole, unless the target has data there.
    pub fn send_changes<E: From<MirrorError>>(
        &mut self,
        file: &File,
        metadata: &Metadata,
        path: &Path,
        writer: &WriterState,
        send: &mut Sender<'_, E>,
    ) -> Result<(), E> {
        if self.length != metadata.len() {
            self.length = metadata.len();
            self.block_hashes.split_off(&self.length);
            // A truncation frees the space beyond the end.
            self.allocated_ranges.retain(|range| range.1 <= self.length);
            send(path, Change::SetLength(self.length))?;
        }
        let data_ranges = list_data_ranges(file, self.length).map_err(wrap_error(path))?;
        let mut offsets: BTreeSet<u64> = self.block_hashes.keys().copied().collect();
        for &(start, end) in &data_ranges {
            offsets.extend((start - start % BLOCK_BYTES as u64..end).step_by(BLOCK_BYTES));
        }
        let mut buffer = vec![0; self.length.min(BLOCK_BYTES as u64) as usize];
        for offset in offsets {
            writer.check_cancellation()?;
            let block = &mut buffer[..(self.length - offset).min(BLOCK_BYTES as u64) as usize];
            match file.read_exact_at(block, offset) {
                // A file that has shrunk meanwhile gets another round.
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => block.fill(0),
                result => result.map_err(wrap_error(path))?,
            }
            let hash = (*block != ZERO_BLOCK[..block.len()]).then(|| xxh3_128(block));
            let sent_hash = match hash {
                Some(hash) => self.block_hashes.insert(offset, hash),
                None => self.block_hashes.remove(&offset),
            };
            if sent_hash != hash {
                send(path, Change::Write { offset, content: block.to_vec() })?;
            }
        }
        let is_dense = self.block_hashes.len() as u64 == self.length.div_ceil(BLOCK_BYTES as u64);
        let allocated_bytes = metadata.blocks() * SECTOR_BYTES;
        if is_dense && allocated_bytes <= self.length.next_multiple_of(metadata.blksize().max(1)) {
            return Ok(());
        }
        // Without `FIEMAP`, as on tmpfs and NFS, only the total of the reserved space is known.
        let ranges = list_extents(file).unwrap_or_else(|_| match allocated_bytes >= self.length {
            true => Vec::from_iter((allocated_bytes > 0).then_some((0, allocated_bytes))),
            false => data_ranges,
        });
        for &(start, end) in ranges.iter().filter(|it| !self.allocated_ranges.contains(it)) {
            send(path, Change::Allocate { offset: start, length: end - start })?;
        }
        self.allocated_ranges = ranges.into_iter().collect();
        Ok(())
    }
}

/// A file system that knows no holes reports one range.
fn list_data_ranges(file: &File, length: u64) -> io::Result<Vec<Range>> {
    let (mut ranges, mut offset) = (Vec::new(), 0);
    while offset < length {
        let range = rustix::fs::seek(file, SeekFrom::Data(offset))
            .and_then(|start| Ok((start, rustix::fs::seek(file, SeekFrom::Hole(start))?)));
        let (start, end) = match range {
            Err(Errno::NXIO) => break,
            Err(Errno::INVAL) => (offset, length),
            result => result?,
        };
        ranges.extend((start < end.min(length)).then_some((start, end.min(length))));
        offset = end.max(offset + 1);
    }
    Ok(ranges)
}

/// Unlike the data ranges, they include the space of `fallocate`. Adjacent ones are joined.
fn list_extents(file: &File) -> io::Result<Vec<Range>> {
    let mut ranges: Vec<Range> = Vec::new();
    for extent in fiemap::Fiemap::new(file) {
        let (start, end) = extent.map(|it| (it.fe_logical, it.fe_logical + it.fe_length))?;
        match ranges.last_mut() {
            Some(last) if last.1 == start => last.1 = end,
            _ => ranges.push((start, end)),
        }
    }
    Ok(ranges)
}
