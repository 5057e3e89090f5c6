//! Copies the content of pages out of and into a process.

use std::collections::BTreeMap;
use std::io::{IoSlice, IoSliceMut};
use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};
use nix::sys::uio::{RemoteIoVec, process_vm_readv, process_vm_writev};
use nix::unistd::Pid;

use super::ranges::{PAGE_SIZE, Range, append_range, count_bytes};
use crate::engine::batch::Tracee;
use crate::engine::records::{Record, RecordWriter};

const CHUNK_BYTES: u64 = 64 * PAGE_SIZE;

/// Sends the pages `dirty`, and returns those that could not be read.
pub fn send_pages(tracee: &Tracee, dirty: &[Range], writer: &RecordWriter) -> Result<Vec<Range>> {
    let mut unreadable = Vec::new();
    for ranges in split_into_chunks(dirty) {
        let record = Record::Pages { pid: tracee.process.pid, ranges: ranges.clone() };
        writer.send_with_payload(&record, count_bytes(&ranges) as usize, |payload| {
            read_pages(tracee, &ranges, payload, &mut unreadable);
        })?;
    }
    Ok(unreadable)
}

/// Fills `content` from `ranges`, and appends the pages that fail to `unreadable`.
pub fn read_pages(
    tracee: &Tracee,
    ranges: &[Range],
    content: &mut [u8],
    unreadable: &mut Vec<Range>,
) {
    let pid = Pid::from_raw(tracee.process.host_pid);
    let result =
        process_vm_readv(pid, &mut [IoSliceMut::new(content)], &convert_to_vectors(ranges));
    // The slower `/proc/PID/mem` also reads pages that lack `PROT_READ`.
    let pages = list_pages(ranges).zip(content.chunks_mut(PAGE_SIZE as usize));
    for (address, page) in pages.skip(result.unwrap_or(0) / PAGE_SIZE as usize) {
        if tracee.memory.read_exact_at(page, address).is_err() {
            append_range(unreadable, (address, address + PAGE_SIZE));
        }
    }
}

/// Pages that the target could not write, by address. They were beyond the end of its copy of a
/// file, which the running program had just extended.
pub type PendingPages = BTreeMap<u64, Vec<u8>>;

pub fn write_pages(
    tracee: &Tracee,
    ranges: &[Range],
    content: &[u8],
    pending: &mut PendingPages,
) -> Result<()> {
    let is_valid = ranges.iter().all(|range| range.0 < range.1 && range.1 - range.0 <= CHUNK_BYTES);
    ensure!(
        is_valid && count_bytes(ranges) == content.len() as u64,
        "a page record has invalid ranges"
    );
    for address in list_pages(ranges) {
        pending.remove(&address);
    }
    let pid = Pid::from_raw(tracee.process.host_pid);
    let result = process_vm_writev(pid, &[IoSlice::new(content)], &convert_to_vectors(ranges));
    // The slower `/proc/PID/mem` also writes private pages that lack `PROT_WRITE`.
    let pages = list_pages(ranges).zip(content.chunks(PAGE_SIZE as usize));
    for (address, page) in pages.skip(result.unwrap_or(0) / PAGE_SIZE as usize) {
        if tracee.memory.write_all_at(page, address).is_err() {
            ensure!(tracee.has_control_area(), "the skeleton has been killed");
            pending.insert(address, page.into());
        }
    }
    Ok(())
}

pub fn split_into_chunks(ranges: &[Range]) -> Vec<Vec<Range>> {
    let (mut chunks, mut free_length) = (Vec::<Vec<Range>>::new(), 0);
    for &(mut start, end) in ranges {
        while start < end {
            if free_length == 0 {
                chunks.push(Vec::new());
                free_length = CHUNK_BYTES;
            }
            let length = free_length.min(end - start);
            chunks.last_mut().expect("a chunk has room").push((start, start + length));
            start += length;
            free_length -= length;
        }
    }
    chunks
}

fn convert_to_vectors(ranges: &[Range]) -> Vec<RemoteIoVec> {
    ranges
        .iter()
        .map(|range| RemoteIoVec { base: range.0 as usize, len: (range.1 - range.0) as usize })
        .collect()
}

pub fn list_pages(ranges: &[Range]) -> impl Iterator<Item = u64> {
    ranges.iter().flat_map(|range| (range.0..range.1).step_by(PAGE_SIZE as usize))
}
