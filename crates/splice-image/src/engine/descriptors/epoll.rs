//! The interest lists of epoll instances.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::RawFd;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use syscalls::Sysno;

use super::{DescriptionId, SlotKey};
use crate::engine::batch::{Batch, words};
use crate::engine::process::Process;

const MODE_BITS: u32 =
    (libc::EPOLLONESHOT | libc::EPOLLET | libc::EPOLLEXCLUSIVE | libc::EPOLLWAKEUP) as u32;

/// The `fdinfo` of about 100 entries.
const MIN_KEPT_FILE_BYTES: usize = 8 << 10;
const MAX_KEPT_FILE_COUNT: usize = 8;

/// Keeps the `fdinfo` files of large instances open, by the host's pid and the descriptor. For a
/// new file, the kernel starts the text again each time that it doubles its buffer.
#[derive(Default)]
pub struct EpollReader(Mutex<FxHashMap<(i32, RawFd), File>>);

/// A line of an epoll instance's `fdinfo`.
pub struct RawEntry {
    pub fd: RawFd,
    pub events: u32,
    pub data: u64,
    pub inode: u64,
}

/// The instance, and the descriptor number under which the entry was added.
pub type EntryKey = (DescriptionId, RawFd);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// A descriptor of the instance, in a process that has `target` under the entry's number.
    pub owner: SlotKey,
    pub target: DescriptionId,
    pub events: u32,
    pub data: u64,
}

impl EpollReader {
    pub fn read_entries(&self, process: &Process, fd: RawFd) -> Result<Vec<RawEntry>> {
        let (key, path) = ((process.host_pid, fd), process.get_path(&format!("fdinfo/{fd}")));
        // A kept file shows what `fd` refers to now. It fails if its process has exited.
        let kept_file = self.0.lock().remove(&key);
        let (file, text) = (kept_file.and_then(|file| read_from_start(file).ok()))
            .map_or_else(|| read_from_start(File::open(&path)?), Ok)
            .with_context(|| format!("read {path}"))?;
        let mut files = self.0.lock();
        if text.len() >= MIN_KEPT_FILE_BYTES && files.len() < MAX_KEPT_FILE_COUNT {
            files.insert(key, file);
        }
        drop(files);
        let lines = text.lines().filter(|line| line.starts_with("tfd:"));
        lines
            .map(|line| parse_entry(line).with_context(|| format!("invalid epoll entry {line:?}")))
            .collect()
    }
}

fn read_from_start(mut file: File) -> io::Result<(File, String)> {
    let mut text = String::new();
    file.rewind()?;
    file.read_to_string(&mut text)?;
    Ok((file, text))
}

/// Parses `tfd: 5 events: 19 data: 5 pos:0 ino:1f sdev:8`.
fn parse_entry(line: &str) -> Option<RawEntry> {
    let mut words = line["tfd:".len()..].split_ascii_whitespace();
    let fd = words.next()?.parse().ok()?;
    let events = u32::from_str_radix(words.nth(1)?, 16).ok()?;
    let data = u64::from_str_radix(words.nth(1)?, 16).ok()?;
    let inode = u64::from_str_radix(words.nth(1)?.strip_prefix("ino:")?, 16).ok()?;
    Some(RawEntry { fd, events, data, inode })
}

impl Entry {
    /// Whether it has fired with `EPOLLONESHOT`. Such an entry reports nothing, whereas
    /// `epoll_ctl` always enables `EPOLLERR` and `EPOLLHUP`.
    pub fn is_disarmed(&self) -> bool {
        self.events & !MODE_BITS == 0
    }

    pub fn push_add(&self, batch: &mut Batch, fd: RawFd) {
        // A disarmed entry is added ready, so that an `epoll_wait` can disarm it again.
        let events = self.events
            | if self.is_disarmed() { (libc::EPOLLIN | libc::EPOLLOUT) as u32 } else { 0 };
        self.push_operation(batch, libc::EPOLL_CTL_ADD, fd, events);
    }

    /// Sets the events of a disarmed entry that was not ready.
    pub fn push_disable(&self, batch: &mut Batch, fd: RawFd) {
        self.push_operation(batch, libc::EPOLL_CTL_MOD, fd, self.events);
    }

    pub fn push_delete(&self, batch: &mut Batch, fd: RawFd) {
        batch.push(Sysno::epoll_ctl, words![self.owner.1, libc::EPOLL_CTL_DEL, fd]);
    }

    fn push_operation(&self, batch: &mut Batch, operation: i32, fd: RawFd, events: u32) {
        let event = batch.store(&[events, self.data as u32, (self.data >> 32) as u32]);
        batch.push(Sysno::epoll_ctl, words![self.owner.1, operation, fd, event]);
    }
}
