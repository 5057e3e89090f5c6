//! `flock`, POSIX and open file description locks on files that move.

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use syscalls::Sysno;

use super::SlotKey;
use crate::Cause;
use crate::engine::batch::{Batch, words};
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
