//! Finds or creates the target's equal of each file of the source.

use std::ffi::OsString;
use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use rustix::fs::{MemfdFlags, Mode, OFlags, Timespec, Timestamps, memfd_create};

use super::{
    DELETED_SUFFIX, FileAttributes, FileId, FileReference, HashCache, TemporaryTarget, WriteLog,
};
use crate::Cause;
use crate::engine::descriptors::reopen_descriptor;
use crate::engine::host::HostDifferences;
use crate::engine::program::Launch;

const MAX_MEMFD_NAME_BYTES: usize = 249;

enum ResolvedFile {
    Path(PathBuf),
    /// A copy of the source's file.
    Moved(PathBuf),
    /// Its mode and time are set last, because a mode can forbid opening it.
    Unnamed(File, Option<FileAttributes>),
    /// The refusal waits until the file is used: a process that comes and goes may have held it.
    Unavailable(Cause),
}

pub struct FileResolver {
    /// Paths are resolved in this log's root directory.
    log: Arc<WriteLog>,
    files: Vec<ResolvedFile>,
    pub temporary: TemporaryTarget,
    pub differences: HostDifferences,
}

impl FileResolver {
    pub fn new(launch: &Launch) -> Self {
        Self {
            log: launch.write_log.clone(),
            files: Vec::new(),
            temporary: TemporaryTarget::new(launch.write_log.clone()),
            differences: HostDifferences::default(),
        }
    }

    pub fn add_file(&mut self, reference: FileReference, hashes: &HashCache) -> Result<()> {
        let file = match reference {
            FileReference::Local { path } => ResolvedFile::Path(path.into()),
            FileReference::Moved { path } => ResolvedFile::Moved(path.into()),
            FileReference::Identical { path, hash } => {
                self.find_identical_file(path.into(), hash, hashes)
            }
            FileReference::Temporary { path, directory_index } => {
                ResolvedFile::Moved(self.temporary.use_file(directory_index, Path::new(&path))?)
            }
            FileReference::Disposable { path, mode } => {
                // If the file is still missing, opening it names the cause.
                let _ = self.log.get_root().create_file(Path::new(&path), mode, None, &[]);
                self.log.link_host_entry(Path::new(&path));
                ResolvedFile::Path(path.into())
            }
            FileReference::OwnedDisposable { path, access } => {
                let result = access.prepare_file(self.log.get_root(), Path::new(&path));
                self.log.link_host_entry(Path::new(&path));
                match result {
                    Ok(()) => ResolvedFile::Path(path.into()),
                    Err(error) => ResolvedFile::Unavailable(error.downcast()?),
                }
            }
            FileReference::Unnamed { name } => {
                ResolvedFile::Unnamed(self.create_unnamed_file(&name)?, None)
            }
        };
        self.files.push(file);
        Ok(())
    }

    pub fn write_content(&self, id: FileId, offset: u64, content: &[u8]) -> Result<()> {
        let ResolvedFile::Unnamed(file, _) = self.get_file(id)? else {
            bail!("{id:?} takes no content")
        };
        Ok(file.write_all_at(content, offset)?)
    }

    pub fn set_attributes(&mut self, id: FileId, attributes: FileAttributes) -> Result<()> {
        let Some(ResolvedFile::Unnamed(file, pending)) = self.files.get_mut(id.0 as usize) else {
            bail!("{id:?} takes no attributes")
        };
        *pending = Some(attributes);
        Ok(file.set_len(attributes.length)?)
    }

    /// Call this after the last content and the last `open_file`.
    pub fn apply_attributes(&self) -> Result<()> {
        for file in &self.files {
            if let ResolvedFile::Unnamed(file, Some(attributes)) = file {
                let (tv_sec, tv_nsec) = attributes.modification_time;
                let time = Timespec { tv_sec, tv_nsec };
                rustix::fs::futimens(
                    file,
                    &Timestamps { last_access: time, last_modification: time },
                )?;
                rustix::fs::fchmod(file, Mode::from_raw_mode(attributes.mode))?;
            }
        }
        Ok(())
    }

    pub fn open_for_mapping(&self, id: FileId, is_writable: bool) -> Result<OwnedFd> {
        self.open_file(id, if is_writable { OFlags::RDWR } else { OFlags::RDONLY })
    }

    pub fn open_file(&self, id: FileId, flags: OFlags) -> Result<OwnedFd> {
        match self.get_file(id)? {
            ResolvedFile::Path(path) => Ok(self.open_path(path, flags)?.into()),
            ResolvedFile::Unnamed(file, _) => reopen_descriptor(file, flags - OFlags::TMPFILE),
            ResolvedFile::Moved(path) => match self.open_path(path, flags) {
                Err(cause) => Ok(self.open_despite_mode(path, flags).map_err(|_| cause)?),
                Ok(file) => Ok(file.into()),
            },
            ResolvedFile::Unavailable(cause) => bail!(cause.clone()),
        }
    }

    fn get_file(&self, id: FileId) -> Result<&ResolvedFile> {
        self.files.get(id.0 as usize).with_context(|| format!("{id:?} is undefined"))
    }

    fn open_path(&self, path: &Path, flags: OFlags) -> Result<File, Cause> {
        let describe =
            |error| Cause::IncompatibleTarget(format!("cannot open {}: {error}", path.display()));
        self.log.get_root().open_trusted_path(path, flags).map_err(describe)
    }

    /// A program can write through the descriptor with which it has created a read-only file.
    fn open_despite_mode(&self, path: &Path, flags: OFlags) -> Result<OwnedFd> {
        let file = self.log.get_root().open_trusted_path(path, OFlags::PATH)?;
        let (link, mode) = (format!("/proc/self/fd/{}", file.as_raw_fd()), file.metadata()?.mode());
        rustix::fs::chmod(&link, Mode::from_raw_mode(mode) | Mode::RUSR | Mode::WUSR)?;
        let result = reopen_descriptor(&file, flags);
        rustix::fs::chmod(&link, Mode::from_raw_mode(mode))?;
        result
    }

    fn find_identical_file(
        &mut self,
        path: PathBuf,
        hash: u128,
        hashes: &HashCache,
    ) -> ResolvedFile {
        let is_identical = |file: &File| {
            file.metadata().is_ok_and(|metadata| metadata.is_file())
                && hashes.hash_file(file).is_ok_and(|actual| actual == hash)
        };
        match self.open_path(&path, OFlags::RDONLY | OFlags::NONBLOCK) {
            Ok(file) if is_identical(&file) => ResolvedFile::Path(path),
            Ok(_) => {
                let cause = format!("has another version of {}", path.display());
                self.differences.differing_paths.push(path.into());
                ResolvedFile::Unavailable(Cause::IncompatibleTarget(cause))
            }
            Err(cause) => {
                self.differences.missing_paths.push(path.into());
                ResolvedFile::Unavailable(cause)
            }
        }
    }

    /// `/proc` names a file of `O_TMPFILE` `#INODE`. The program may link it into its directory later.
    fn create_unnamed_file(&self, name: &OsString) -> Result<File> {
        let path = Path::new(name);
        let is_linkable = path.file_name().is_some_and(|it| it.as_bytes().starts_with(b"#"));
        let Some(directory) = path.parent().filter(|_| is_linkable) else {
            return create_memfd(name);
        };
        let root = self.log.get_root();
        // A temporary directory that the program has created is still being staged.
        let directory = directory.ancestors().find(|it| root.find_metadata(it).is_some());
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        let parent = root.open_trusted_path(directory.unwrap_or(path), OFlags::PATH);
        let file = parent
            .and_then(|it| Ok(rustix::fs::openat(it, ".", flags, Mode::RUSR | Mode::WUSR)?))
            .map_err(|error| {
                Cause::IncompatibleTarget(format!("cannot create {}: {error}", path.display()))
            })?;
        Ok(file.into())
    }
}

/// `name` is from `maps`. The name of a memfd stays the same through further moves.
fn create_memfd(name: &OsString) -> Result<File> {
    let name = name.as_bytes().strip_suffix(DELETED_SUFFIX).unwrap_or(name.as_bytes());
    let name = name.strip_prefix(b"/memfd:").unwrap_or(name);
    Ok(memfd_create(&name[..name.len().min(MAX_MEMFD_NAME_BYTES)], MemfdFlags::CLOEXEC)?.into())
}
