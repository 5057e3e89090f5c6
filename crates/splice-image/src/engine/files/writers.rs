//! The stops and the shared mappings of the program during a move, by which a mirror proves that a
//! file has not changed. See `journal/image-exact-files.md`.

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::time::Instant;

use anyhow::{Result, bail};
use parking_lot::Mutex;
use splice_mirror::WriterState;

use crate::engine::memory::mappings::{MapsEntry, parse_mappings};
use crate::engine::stop::StoppedTree;

/// It records nothing between moves, or before a move's first [`Self::record_stop`].
#[derive(Default)]
pub struct WriterTracker(Mutex<State>);

#[derive(Default)]
struct State {
    writer: WriterState,
    /// Why `writer` lacks a mapping.
    gap: Option<String>,
}

impl WriterTracker {
    pub fn is_active(&self) -> bool {
        self.0.lock().writer.stop_time.is_some()
    }

    /// The first stop lists the existing mappings. The monitor reports each later one.
    pub fn record_stop(&self, tree: &StoppedTree) -> Result<()> {
        let writer = &mut self.0.lock().writer;
        for stopped in tree.list_live().filter(|_| writer.stop_time.is_none()) {
            let text = stopped.process.read_file("maps")?;
            let entries = parse_mappings(&text)?.into_iter().filter(MapsEntry::is_shared);
            writer.mapped_inodes.extend(entries.map(|entry| entry.inode));
        }
        writer.stop_time = Some(Instant::now());
        Ok(())
    }

    /// Records an `mmap` of `fd` with `MAP_SHARED`, before it runs.
    pub fn record_mapping(&self, host_tid: i32, fd: i32) {
        if !self.is_active() {
            return;
        }
        match std::fs::metadata(format!("/proc/{host_tid}/fd/{fd}")) {
            Ok(metadata) => drop(self.0.lock().writer.mapped_inodes.insert(metadata.ino())),
            // The call fails too.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => {
                self.0.lock().gap = Some(format!("cannot identify mapped descriptor {fd}: {error}"))
            }
        }
    }

    pub fn get_writer_state(&self) -> Result<WriterState> {
        match &*self.0.lock() {
            State { gap: Some(gap), .. } => bail!("{gap}"),
            state => Ok(state.writer.clone()),
        }
    }

    /// Call this at the end of a move.
    pub fn reset(&self) {
        *self.0.lock() = State::default();
    }
}
