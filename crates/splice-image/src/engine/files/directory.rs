//! The working directory and the private temporary directories, whose files move with the program.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use rustix::fs::OFlags;
use splice_mirror::{MirrorError, MirrorRecord, MirrorSource, MirrorTarget, WriterState};

use super::{RootDirectory, TemporaryRecord};
use crate::engine::identities::{FileIdentity, TableBuilder};
use crate::engine::process::Process;
use crate::engine::records::{Record, RecordWriter};
use crate::{Cause, PrivateDirectory};

pub struct DirectorySource {
    /// As the program names it.
    path: PathBuf,
    mirror: MirrorSource,
    is_private: bool,
    /// A private directory is not mentioned while it is empty, so any target can take the program.
    is_started: bool,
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
        let mirror = MirrorSource::new(own_path);
        Ok(Self { path: path.into(), mirror, is_private: false, is_started: true, _directory })
    }

    /// This precedes the survey, so the program may have another root directory than `root`.
    pub fn open_private(root: &RootDirectory, directory: &PrivateDirectory) -> Result<Self> {
        let path = directory.path.clone();
        let _directory = (root.open_trusted_path(&path, OFlags::PATH | OFlags::DIRECTORY))
            .with_context(|| format!("open the directory {}", path.display()))?;
        let mut mirror = MirrorSource::new(get_own_path(&_directory));
        mirror.ignore_links_into(directory.alias_path.clone());
        Ok(Self { path, mirror, is_private: true, is_started: false, _directory })
    }

    /// Returns [`MirrorSource::get_settle_time`].
    pub fn send_changes(
        &mut self,
        state: &WriterState,
        writer: &RecordWriter,
    ) -> Result<Option<Instant>> {
        self.is_started = self.is_started || self.mirror.has_entries()?;
        if !self.is_started {
            return Ok(None);
        }
        let send_record = |record| {
            writer.send(&match self.is_private {
                true => Record::Temporary(TemporaryRecord::Private {
                    path: self.path.clone().into(),
                    record,
                }),
                false => Record::Directory(record),
            })
        };
        self.mirror.send_changes(state, send_record).map_err(convert_mirror_error)?;
        Ok(self.mirror.get_settle_time())
    }

    pub fn check_hard_links(&self) -> Result<(), Cause> {
        self.mirror.get_partly_copied_path().map_or(Ok(()), |path| {
            let name = if self.is_private {
                self.path.to_string_lossy()
            } else {
                "the working directory".into()
            };
            let path = self.path.join(path);
            Err(Cause::Descriptor(format!(
                "{}, which has a hard link outside {name}",
                path.display()
            )))
        })
    }

    pub fn find_path(&self, identity: FileIdentity) -> Option<PathBuf> {
        Some(self.path.join(self.mirror.find_path(identity)?))
    }

    /// Returns `None` for a path outside. Only a running program can have a file that the target lacks.
    pub fn find_file_id(&self, path: &Path, inode: u64) -> Option<Result<u64, Cause>> {
        let relative_path = path.strip_prefix(&self.path).ok();
        let relative_path = relative_path.filter(|it| self.is_started || it.parent().is_some())?;
        let id = self.mirror.get_file_id(relative_path, inode);
        Some(id.ok_or_else(|| describe_changed_file(path)))
    }
}

impl DirectoryTarget {
    pub fn open(root: &Process, path: &Path) -> Result<Self> {
        let (_directory, own_path) = open_directory(root, path)?;
        Ok(Self { mirror: MirrorTarget::new(own_path), _directory })
    }

    pub fn open_private(root: &RootDirectory, directory: &PrivateDirectory) -> Result<Self> {
        let _directory =
            root.open_trusted_path(&directory.path, OFlags::PATH | OFlags::DIRECTORY)?;
        let mut mirror = MirrorTarget::new(get_own_path(&_directory));
        mirror.ignore_links_into(directory.alias_path.clone());
        Ok(Self { mirror, _directory })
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
        .with_context(|| format!("open the directory {}", path.display()))?;
    let own_path = get_own_path(&directory);
    Ok((directory, own_path))
}

fn get_own_path(directory: &File) -> PathBuf {
    format!("/proc/self/fd/{}/.", directory.as_raw_fd()).into()
}
