//! Reads the flags of a stopped process's mappings, without visiting most of its pages.
//!
//! Only `smaps` has the flags. It walks every page of each mapping, and cannot be read from an
//! address. So before the pause, *cursors* are read up to just behind the largest mappings, and each
//! later continues from there. A large mapping's flags are those of its first page, which is split
//! off meanwhile. See `journal/image-pause.md`.

use std::cmp::Reverse;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::os::fd::OwnedFd;

use anyhow::{Context, Result};
use parking_lot::Mutex;

use super::mappings::{MapsEntry, is_engine_mapping, parse_range};
use super::ranges::{PAGE_SIZE, Range};
use crate::engine::parallel::map_in_parallel;
use crate::engine::process::Process;
use crate::engine::sys::memory::{register_range, unregister_range};

/// The kernel produces a record when a read needs it, or has taken the last byte of the previous
/// one. A read that is shorter than every record therefore never leaves two in the kernel's buffer.
const READ_LENGTH: usize = 400;
const FLAGS_KEY: &[u8] = b"VmFlags:";
const PROTECTION_KEY: &[u8] = b"ProtectionKey:";
/// The walk of this much takes about as long as the start of a thread for a cursor.
const MIN_SEGMENT_BYTES: u64 = 4 << 20;

/// Each can be used for one pause.
#[derive(Default)]
pub struct SmapsCursors(Vec<Cursor>);

struct Cursor {
    reader: Mutex<BufReader<File>>,
    /// Where its next record is expected to start.
    start_address: u64,
    /// The mapping before `start_address`, if that one is large enough to be split.
    large_range: Option<Range>,
}

/// The lines of `maps` that one reader covers.
struct Segment<'a> {
    /// `None` for the start of the file.
    cursor: Option<&'a Cursor>,
    lines: &'a [(Range, &'a [u8])],
    /// The second page of the last mapping, while it is a mapping of its own.
    split_page: Option<Range>,
}

impl SmapsCursors {
    /// Positions the cursors anew, unless each large mapping of `entries` has one behind it.
    /// `entries` are from a recent read of `smaps`. The process may run.
    pub fn update_positions(&mut self, process: &Process, entries: &[MapsEntry], max_count: usize) {
        let boundaries = select_boundaries(entries, max_count);
        let has_cursor = |&(index, is_large): &(usize, bool)| {
            let start_address = entries[index + 1].range.0;
            !is_large
                || self
                    .0
                    .iter()
                    .any(|it| it.large_range.is_some() && it.start_address == start_address)
        };
        if !self.0.is_empty() && boundaries.iter().all(has_cursor) {
            return;
        }
        self.0.clear();
        let cursors = map_in_parallel(&boundaries, |&(index, is_large)| {
            let (range, start_address) = (entries[index].range, entries[index + 1].range.0);
            let mut reader = open_smaps(process).ok()?;
            while parse_range(&read_line(&mut reader)?).is_none_or(|(_, end)| end < range.1) {}
            // Otherwise the kernel may have produced the next record, which would be outdated.
            let is_inside_record =
                !reader.buffer().windows(FLAGS_KEY.len()).any(|it| it == FLAGS_KEY);
            let large_range = is_large.then_some(range);
            is_inside_record.then(|| Cursor { reader: reader.into(), start_address, large_range })
        });
        self.0.extend(cursors.into_iter().flatten());
    }

    /// Returns `maps`, the stopped process's file, with each mapping's flags and protection key.
    pub fn read_flags(
        self,
        process: &Process,
        userfaultfd: Option<&OwnedFd>,
        maps: &[u8],
        is_tracked: impl Fn(u64) -> bool,
    ) -> Result<Vec<u8>> {
        let (Some(userfaultfd), false) = (userfaultfd, self.0.is_empty()) else {
            return process.read_file("smaps");
        };
        let lines = maps.split_inclusive(|byte| *byte == b'\n');
        let lines = lines.filter_map(|line| Some((parse_range(line)?, line)));
        let lines = Vec::from_iter(lines.filter(|(range, _)| !is_engine_mapping(*range)));
        let (mut segments, mut rest, mut cursor) = (Vec::new(), &lines[..], None);
        for next in &self.0 {
            let lines;
            (lines, rest) = rest.split_at(rest.partition_point(|it| it.0.0 < next.start_address));
            let split_page = (lines.last().zip(next.large_range))
                .filter(|((range, _), large)| range.0 + 2 * PAGE_SIZE < range.1.min(large.1))
                .filter(|((range, _), _)| is_tracked(range.0))
                .map(|((range, _), _)| (range.0 + PAGE_SIZE, range.0 + 2 * PAGE_SIZE))
                .filter(|&(start, end)| unregister_range(userfaultfd, start, end).is_ok());
            segments.push(Segment { cursor: cursor.replace(next), lines, split_page });
        }
        segments.push(Segment { cursor, lines: rest, split_page: None });
        let texts = map_in_parallel(&segments, |segment| segment.read_records(process));
        // This joins the three parts again. The page then counts as written.
        for (start, end) in segments.iter().filter_map(|segment| segment.split_page) {
            register_range(userfaultfd, start, end).context("join a split mapping")?;
        }
        let texts: Option<Vec<_>> = texts.into_iter().collect();
        tracing::debug!(
            cursor_count = self.0.len(),
            is_complete = texts.is_some(),
            "read the flags"
        );
        texts.map_or_else(|| process.read_file("smaps"), |texts| Ok(texts.concat()))
    }
}

impl Segment<'_> {
    /// Returns `None` if the cursor is behind one of the mappings.
    fn read_records(&self, process: &Process) -> Option<Vec<u8>> {
        match self.cursor {
            _ if self.lines.is_empty() => Some(Vec::new()),
            Some(cursor) => {
                let reader = &mut *cursor.reader.lock();
                read_attributes(reader)?;
                self.collect_records(reader)
            }
            None => self.collect_records(&mut open_smaps(process).ok()?),
        }
    }

    fn collect_records(&self, reader: &mut BufReader<File>) -> Option<Vec<u8>> {
        let mut text = Vec::new();
        for &((start, end), line) in self.lines {
            let split_address = self.split_page.map(|page| page.0).filter(|it| *it < end);
            let (range, attributes) = loop {
                let record = (parse_range(&read_line(reader)?)?, read_attributes(reader)?);
                if record.0.0 >= start {
                    break record;
                }
            };
            (range == (start, split_address.unwrap_or(end))).then_some(())?;
            text.extend(line.iter().chain(&attributes));
        }
        Some(text)
    }
}

/// Returns the indexes of the entries behind which a cursor starts, and whether each is large.
fn select_boundaries(entries: &[MapsEntry], max_count: usize) -> Vec<(usize, bool)> {
    let candidates = 0..entries.len().saturating_sub(1);
    let total_bytes: u64 = entries.iter().map(|entry| entry.resident_bytes).sum();
    let min_large_bytes = MIN_SEGMENT_BYTES.max(total_bytes / 32);
    let mut large_indexes = Vec::from_iter(candidates.clone().filter(|&index| {
        entries[index].is_tracked && entries[index].resident_bytes >= min_large_bytes
    }));
    large_indexes.sort_by_key(|&index| Reverse(entries[index].resident_bytes));
    large_indexes.truncate(max_count);
    // The other cursors divide the rest evenly.
    let large_bytes: u64 = large_indexes.iter().map(|&index| entries[index].resident_bytes).sum();
    let spare_count = (max_count - large_indexes.len()) as u64;
    let segment_bytes = MIN_SEGMENT_BYTES.max((total_bytes - large_bytes) / (spare_count + 1) + 1);
    let (mut boundaries, mut byte_count) = (Vec::new(), 0);
    for index in candidates {
        let is_large = large_indexes.contains(&index);
        byte_count += if is_large { 0 } else { entries[index].resident_bytes };
        // A reader also walks the mapping that follows its last one.
        if is_large || byte_count >= segment_bytes && !large_indexes.contains(&(index + 1)) {
            boundaries.push((index, is_large));
            byte_count = 0;
        }
    }
    boundaries
}

fn open_smaps(process: &Process) -> std::io::Result<BufReader<File>> {
    Ok(BufReader::with_capacity(READ_LENGTH, File::open(process.get_path("smaps"))?))
}

fn read_line(reader: &mut BufReader<File>) -> Option<Vec<u8>> {
    let mut line = Vec::new();
    reader.read_until(b'\n', &mut line).ok().filter(|length| *length > 0).map(|_| line)
}

/// Reads the rest of a record, and returns the lines that an image needs.
fn read_attributes(reader: &mut BufReader<File>) -> Option<Vec<u8>> {
    let mut text = Vec::new();
    loop {
        let line_index = text.len();
        reader.read_until(b'\n', &mut text).ok().filter(|length| *length > 0)?;
        if text[line_index..].starts_with(FLAGS_KEY) {
            return Some(text);
        } else if !text[line_index..].starts_with(PROTECTION_KEY) {
            text.truncate(line_index);
        }
    }
}
