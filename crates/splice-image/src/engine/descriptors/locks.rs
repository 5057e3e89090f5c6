//! `flock`, POSIX and open file description locks on files that move.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use syscalls::Sysno;

use super::SlotKey;
use crate::Cause;
use crate::engine::batch::{Batch, words};
use crate::engine::memory::mappings::parse_mappings;
use crate::engine::process::{Fields, Process};

#[derive(Serialize, Deserialize)]
pub struct FileLock {
    pub holder: SlotKey,
    /// The `fcntl` command, or `None` for `flock`.
    command: Option<i32>,
    is_exclusive: bool,
    start: u64,
    /// 0 for a lock without an end.
    length: u64,
}

pub fn read_locks(process: &Process, fd: i32) -> Result<Vec<FileLock>> {
    parse_locks((process.pid, fd), &process.read_fields(&format!("fdinfo/{fd}"))?)
}

/// Parses lines such as `lock: 1: POSIX ADVISORY WRITE 359 00:13:11691 0 EOF`.
fn parse_locks(holder: SlotKey, information: &Fields) -> Result<Vec<FileLock>> {
    let parse_line = |line: &str| {
        let words: Vec<&str> = line.split_ascii_whitespace().collect();
        let [_, _, kind, _, access, _, _, start, end] = words[..] else {
            bail!("invalid lock {line:?}")
        };
        let command = match kind {
            "FLOCK" => None,
            "POSIX" => Some(libc::F_SETLK),
            "OFDLCK" => Some(libc::F_OFD_SETLK),
            _ => bail!(Cause::Descriptor(format!("a file lock of the kind {kind}"))),
        };
        let start: u64 = start.parse().context("invalid lock offset")?;
        let length = if end == "EOF" { 0 } else { end.parse::<u64>()? + 1 - start };
        Ok(FileLock { holder, command, is_exclusive: access == "WRITE", start, length })
    };
    information.0.lines().filter(|line| line.starts_with("lock:")).map(parse_line).collect()
}

/// Fails if only a shared mapping holds one of the program's `flock` locks, so that no descriptor
/// shows it. The kernel's list waits for an RCU grace period, so the pause must not read it.
pub fn check_mapped_locks(processes: &[Process]) -> Result<()> {
    let mut paths_by_inode = BTreeMap::new();
    for process in processes {
        let text = process.read_file("maps").unwrap_or_default();
        // The C library maps its caches in `/usr`.
        let entries = parse_mappings(&text)?
            .into_iter()
            .filter(|it| it.is_shared() && !it.path.starts_with("/usr"));
        paths_by_inode.extend(entries.map(|entry| (entry.inode, entry.path.to_owned())));
    }
    paths_by_inode.retain(|_, path| !path.starts_with("/dev/zero (deleted)"));
    if paths_by_inode.is_empty() {
        return Ok(());
    }
    // A line is like `1: FLOCK ADVISORY WRITE 359 00:13:11691 0 EOF`.
    let parse_inode = |line: &str| {
        let [_, "FLOCK", _, _, pid, file, ..] =
            line.split_ascii_whitespace().collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let is_own = processes.iter().any(|process| pid.parse() == Ok(process.host_pid));
        file.rsplit(':').next().filter(|_| is_own)?.parse().ok()
    };
    let list_locked_inodes = || {
        anyhow::Ok(BTreeSet::<u64>::from_iter(
            Fields::read("/proc/locks".into())?.0.lines().filter_map(parse_inode),
        ))
    };
    let locked_inodes = list_locked_inodes()?;
    paths_by_inode.retain(|inode, _| locked_inodes.contains(inode));
    for process in processes {
        if paths_by_inode.is_empty() {
            return Ok(());
        }
        for fd in process.list_ids("fd").unwrap_or_default() {
            if let Ok(metadata) = std::fs::metadata(process.get_path(&format!("fd/{fd}"))) {
                paths_by_inode.remove(&metadata.ino());
            }
        }
    }
    if paths_by_inode.is_empty() {
        return Ok(());
    }
    // The program is running, so it may have closed the file and released the lock meanwhile.
    match list_locked_inodes()?.iter().find_map(|inode| paths_by_inode.get(inode)) {
        Some(path) => bail!(Cause::Descriptor(format!(
            "a lock on {}, which it has mapped and closed",
            path.display()
        ))),
        None => Ok(()),
    }
}

impl FileLock {
    /// Closing any descriptor of a file releases the process's POSIX locks on it, so this must
    /// follow the last update of descriptors and mappings.
    pub fn push_restore(&self, batch: &mut Batch) {
        let (_, fd) = self.holder;
        let Some(command) = self.command else {
            let operation = if self.is_exclusive { libc::LOCK_EX } else { libc::LOCK_SH };
            batch.push(Sysno::flock, words![fd, operation | libc::LOCK_NB]);
            return;
        };
        let kind = if self.is_exclusive { libc::F_WRLCK } else { libc::F_RDLCK };
        let request = batch.store(&words![kind, self.start, self.length, 0]);
        batch.push(Sysno::fcntl, words![fd, command, request]);
    }
}
