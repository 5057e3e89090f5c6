//! The working directory, whose files move with the program.

use std::collections::HashSet;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::OFlags;
use splice_mirror::{MirrorError, MirrorRecord, MirrorSource, MirrorTarget};

use crate::engine::memory::mappings::{MapsEntry, parse_mappings};
use crate::engine::process::Process;
use crate::engine::records::{Record, RecordWriter};
use crate::{Cause, ProgramOptions};

pub struct DirectorySource {
    /// As the program names it.
    path: PathBuf,
    mirror: MirrorSource,
    /// The files that the program may have written through a mapping during this move.
    mapped_inodes: HashSet<u64>,
    _directory: File,
}

pub struct DirectoryTarget {
    mirror: MirrorTarget,
    /// Outlives `mirror`, which cleans up after the skeleton's end.
    _directory: File,
}

/// Returns whether the file at the program's `path` moves, and so may be written.
pub fn is_moved_path(options: &ProgramOptions, path: &Path) -> bool {
    options.working_directory.as_ref().is_some_and(|directory| path.starts_with(directory))
}

impl DirectorySource {
    pub fn open(root: &Process, path: &Path) -> Result<Self> {
        let (_directory, own_path) = open_directory(root, path)?;
        let (mirror, mapped_inodes) = (MirrorSource::new(own_path), HashSet::new());
        Ok(Self { path: path.into(), mirror, mapped_inodes, _directory })
    }

    /// The copy is exact if `processes` are stopped.
    pub fn send_changes<'a>(
        &mut self,
        processes: impl Iterator<Item = &'a Process>,
        writer: &RecordWriter,
    ) -> Result<()> {
        for process in processes.filter(|_| !self.mirror.is_empty()) {
            let text = process.read_file("maps").unwrap_or_default();
            let is_written = |it: &MapsEntry| it.is_shared() && it.path.starts_with(&self.path);
            let entries = parse_mappings(&text)?.into_iter().filter(is_written);
            self.mapped_inodes.extend(entries.map(|entry| entry.inode));
        }
        let send_record = |record| writer.send(&Record::Directory(record));
        self.mirror.send_changes(&self.mapped_inodes, send_record).map_err(|error| {
            match error.downcast_ref() {
                Some(cause @ MirrorError::Unsupported { .. }) => {
                    Cause::Attribute(cause.to_string()).into()
                }
                _ => error,
            }
        })
    }

    /// Returns `None` for a path outside. Only a running program can have a file that the target lacks.
    pub fn find_file_id(&self, path: &Path, inode: u64) -> Option<Result<u64, Cause>> {
        let id = self.mirror.get_file_id(path.strip_prefix(&self.path).ok()?, inode);
        Some(id.ok_or_else(|| {
            Cause::Descriptor(format!("{}, which has just changed", path.display()))
        }))
    }
}

impl DirectoryTarget {
    pub fn open(root: &Process, path: &Path) -> Result<Self> {
        let (_directory, own_path) = open_directory(root, path)?;
        Ok(Self { mirror: MirrorTarget::new(own_path), _directory })
    }

    pub fn apply_record(&mut self, record: MirrorRecord) -> Result<()> {
        Ok(self.mirror.apply(record)?)
    }

    /// Keeps the files, and returns once they are durable.
    pub fn commit(self) {
        if let Err(error) = self.mirror.commit() {
            tracing::warn!(%error, "cannot sync the working directory");
        }
    }
}

/// Also returns a path that names it as long as the file is open.
fn open_directory(root: &Process, path: &Path) -> Result<(File, PathBuf)> {
    let directory = (root.open_path(path, OFlags::PATH | OFlags::DIRECTORY))
        .with_context(|| format!("open the working directory {}", path.display()))?;
    let own_path = format!("/proc/self/fd/{}/.", directory.as_raw_fd());
    Ok((directory, own_path.into()))
}
