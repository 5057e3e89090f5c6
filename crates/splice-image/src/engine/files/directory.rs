//! The working directory, whose files move with the program.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use rustix::fs::OFlags;
use splice_mirror::{MirrorError, MirrorRecord, MirrorSource, MirrorTarget, WriterState};

use crate::Cause;
use crate::engine::identities::{FileIdentity, TableBuilder};
use crate::engine::process::Process;
use crate::engine::records::{Record, RecordWriter};

pub struct DirectorySource {
    /// As the program names it.
    path: PathBuf,
    mirror: MirrorSource,
    _directory: File,
}

pub struct DirectoryTarget {
    mirror: MirrorTarget,
    /// Outlives `mirror`, which cleans up after the skeleton's end.
    _directory: File,
}

impl DirectorySource {
    pub fn open(root: &Process, path: &Path) -> Result<Self> {
        let (_directory, own_path) = open_directory(root, path)?;
        Ok(Self { path: path.into(), mirror: MirrorSource::new(own_path), _directory })
    }

    /// Returns [`MirrorSource::get_settle_time`].
    pub fn send_changes(
        &mut self,
        state: &WriterState,
        writer: &RecordWriter,
    ) -> Result<Option<Instant>> {
        let send_record = |record| writer.send(&Record::Directory(record));
        self.mirror.send_changes(state, send_record).map_err(convert_mirror_error)?;
        Ok(self.mirror.get_settle_time())
    }

    pub fn check_hard_links(&self) -> Result<(), Cause> {
        self.mirror.get_partly_copied_path().map_or(Ok(()), |path| {
            let text = "which has a hard link outside the working directory";
            Err(Cause::Descriptor(format!("{}, {text}", self.path.join(path).display())))
        })
    }

    pub fn find_path(&self, identity: FileIdentity) -> Option<PathBuf> {
        Some(self.path.join(self.mirror.find_path(identity)?))
    }

    /// Returns `None` for a path outside. Only a running program can have a file that the target lacks.
    pub fn find_file_id(&self, path: &Path, inode: u64) -> Option<Result<u64, Cause>> {
        let id = self.mirror.get_file_id(path.strip_prefix(&self.path).ok()?, inode);
        Some(id.ok_or_else(|| describe_changed_file(path)))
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

    pub fn add_identities(&self, builder: &mut TableBuilder) {
        let mut pairs = self.mirror.list_identities();
        if let Some([own, source]) = pairs.next() {
            builder.add_device(own, source);
            builder.add_equivalent(own, source);
        }
        pairs.for_each(|[own, source]| builder.add_copy(own, source));
    }

    pub fn sync_changes(&mut self) -> Result<()> {
        self.mirror.sync_changes().context("sync the working directory")
    }

    /// Keeps the files.
    pub fn commit(self) {
        self.mirror.commit();
    }
}

pub fn describe_changed_file(path: &Path) -> Cause {
    Cause::Descriptor(format!("{}, which has just changed", path.display()))
}

pub fn convert_mirror_error(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(cause @ MirrorError::Unsupported { .. }) => Cause::Attribute(cause.to_string()).into(),
        _ => error,
    }
}

/// Also returns a path that names it as long as the file is open.
fn open_directory(root: &Process, path: &Path) -> Result<(File, PathBuf)> {
    let directory = (root.open_path(path, OFlags::PATH | OFlags::DIRECTORY))
        .with_context(|| format!("open the working directory {}", path.display()))?;
    let own_path = format!("/proc/self/fd/{}/.", directory.as_raw_fd());
    Ok((directory, own_path.into()))
}
