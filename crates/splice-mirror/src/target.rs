//! Applies a source's records to an empty directory.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, lchown, symlink},
    path::{Path, PathBuf},
    thread,
};

use rustix::{
    fs::{
        AtFlags, CWD, FallocateFlags, FileType, IFlags, Mode, OFlags, Timespec, Timestamps,
        UTIME_OMIT,
    },
    io::Errno,
};

use crate::{
    Attributes, Change, DirectoryId, EntryPath, FileIdentity, Kind, MirrorError, MirrorRecord,
    attributes::{replace_extended_attributes, replace_flags},
    is_link_into,
};

/// Concurrent syncs share the file system's journal commits and the disk's cache flushes.
const MAX_SYNC_THREAD_COUNT: usize = 16;
const OWNER_ACCESS: u32 = 0o700;
const PERMISSION_MASK: u32 = 0o7777;

/// Dropping it before [`Self::commit`] removes what it has created.
pub struct MirrorTarget {
    root: PathBuf,
    /// The source has the same directory, so nothing is written.
    is_shared: bool,
    /// Relative paths. A directory precedes its entries.
    created_paths: BTreeSet<PathBuf>,
    /// Each entry's own identity, and that of its original.
    identities: BTreeMap<PathBuf, [FileIdentity; 2]>,
    /// The files and directories that have changed since the last [`Self::sync_changes`].
    unsynced_paths: BTreeSet<PathBuf>,
    link_directory: Option<PathBuf>,
    /// The file of the latest write.
    open_file: Option<(PathBuf, File)>,
}

impl MirrorTarget {
    pub fn new(root: PathBuf) -> Self {
        Self {
            root,
            is_shared: false,
            created_paths: BTreeSet::new(),
            identities: BTreeMap::new(),
            unsynced_paths: BTreeSet::new(),
            link_directory: None,
            open_file: None,
        }
    }

    /// Lets the root have entries for which [`is_link_into`] holds. A copy replaces such a link.
    pub fn ignore_links_into(&mut self, link_directory: PathBuf) {
        self.link_directory = Some(link_directory);
    }

    pub fn apply(
        &mut self,
        MirrorRecord { path, change }: MirrorRecord,
    ) -> Result<(), MirrorError> {
        let path = PathBuf::from(path);
        self.apply_change(&path, change).map_err(|error| MirrorError::Io { path, error })
    }

    /// Returns each entry's own identity, and that of its original. The directory itself is first.
    pub fn list_identities(&self) -> impl Iterator<Item = [FileIdentity; 2]> {
        self.identities.values().copied()
    }

    /// Returns once all changes so far are durable. After an error the copy is useless.
    pub fn sync_changes(&mut self) -> Result<(), MirrorError> {
        let (root, paths) = (&self.root, Vec::from_iter(std::mem::take(&mut self.unsynced_paths)));
        let sync_paths = |paths: &[PathBuf]| {
            paths.iter().try_for_each(|path| {
                (EntryPath::resolve(root, path)
                    .and_then(|it| open_with_access(&it, false)?.sync_all()))
                .map_err(|error| MirrorError::Io { path: path.clone(), error })
            })
        };
        let mut chunks = paths.chunks(paths.len().div_ceil(MAX_SYNC_THREAD_COUNT).max(1));
        let own_chunk = chunks.next().unwrap_or_default();
        thread::scope(|scope| {
            let spawn_worker = |chunk| {
                (thread::Builder::new().spawn_scoped(scope, move || sync_paths(chunk)), chunk)
            };
            let workers = Vec::from_iter(chunks.map(spawn_worker));
            sync_paths(own_chunk)?;
            workers.into_iter().try_for_each(|(worker, chunk)| match worker {
                Ok(worker) => worker.join().unwrap_or_else(|it| std::panic::resume_unwind(it)),
                Err(_) => sync_paths(chunk),
            })
        })
    }

    /// Keeps the files.
    pub fn commit(mut self) {
        self.created_paths.clear();
    }

    fn apply_change(&mut self, path: &Path, change: Change) -> io::Result<()> {
        if matches!(change, Change::Remove) {
            self.identities.remove(path);
        }
        match change {
            Change::Create(_, original) if self.is_shared => {
                self.identities.insert(path.into(), [original; 2]);
            }
            _ if self.is_shared => {}
            Change::Begin(id) => {
                let own_id = DirectoryId::read(&self.root)?;
                self.identities.insert(path.into(), [&own_id, &id].map(|it| (it.device, it.inode)));
                self.is_shared = id == own_id;
                if !self.is_shared
                    && self.link_directory.is_none()
                    && fs::read_dir(&self.root)?.next().is_some()
                {
                    return Err(io::Error::other("the target's directory is not empty"));
                }
            }
            Change::Create(kind, original) => {
                let entry = EntryPath::resolve(&self.root, path)?;
                while let Err(error) =
                    run_with_access(get_parent(&entry), || self.create_entry(&entry, &kind))
                {
                    let is_link =
                        self.link_directory.as_ref().is_some_and(|it| is_link_into(&entry, it));
                    if error.kind() != ErrorKind::AlreadyExists || !is_link {
                        return Err(error);
                    }
                    fs::remove_file(&*entry)?;
                }
                self.created_paths.insert(path.into());
                let metadata = entry.symlink_metadata()?;
                self.identities.insert(path.into(), [(metadata.dev(), metadata.ino()), original]);
                self.mark_unsynced(path, &metadata);
                self.unsynced_paths.insert(get_parent(path).into());
            }
            Change::Remove => {
                self.open_file = None;
                self.created_paths.remove(path);
                self.unsynced_paths.remove(path);
                self.unsynced_paths.insert(get_parent(path).into());
                remove_entry(&EntryPath::resolve(&self.root, path)?)?;
            }
            Change::Write { offset, content } => {
                self.open_for_writing(path)?.write_all_at(&content, offset)?;
            }
            Change::SetLength(length) => self.open_for_writing(path)?.set_len(length)?,
            Change::Allocate { offset, length } => {
                let file = self.open_for_writing(path)?;
                match rustix::fs::fallocate(file, FallocateFlags::KEEP_SIZE, offset, length) {
                    // No program can reserve space on such a file system.
                    Err(Errno::NOTSUP) => {}
                    result => result?,
                }
            }
            Change::SetFlags(bits) => {
                let file = open_with_access(&EntryPath::resolve(&self.root, path)?, false)?;
                replace_flags(&file, IFlags::from_bits_retain(bits))?;
                self.unsynced_paths.insert(path.into());
            }
            Change::SetAttributes(attributes) => self.set_attributes(path, attributes)?,
        }
        Ok(())
    }

    /// The sync of its directory covers an entry of any other kind.
    fn mark_unsynced(&mut self, path: &Path, metadata: &fs::Metadata) {
        let can_sync = metadata.is_file() || metadata.is_dir();
        self.unsynced_paths.insert(if can_sync { path } else { get_parent(path) }.into());
    }

    fn create_entry(&self, path: &Path, kind: &Kind) -> io::Result<()> {
        match kind {
            Kind::Directory => fs::create_dir(path),
            Kind::File => File::create_new(path).map(drop),
            Kind::Fifo => Ok(rustix::fs::mknodat(CWD, path, FileType::Fifo, Mode::RWXU, 0)?),
            Kind::SymbolicLink(target) => symlink(target, path),
            Kind::HardLink(first) => {
                fs::hard_link(&*EntryPath::resolve(&self.root, Path::new(first))?, path)
            }
        }
    }

    fn open_for_writing(&mut self, path: &Path) -> io::Result<&File> {
        let file = match self.open_file.take().filter(|(open_path, _)| open_path == path) {
            Some((_, file)) => file,
            None => open_with_access(&EntryPath::resolve(&self.root, path)?, true)?,
        };
        self.unsynced_paths.insert(path.into());
        Ok(&self.open_file.insert((path.into(), file)).1)
    }

    fn set_attributes(&mut self, relative_path: &Path, attributes: Attributes) -> io::Result<()> {
        // A file that is open for writing cannot be executed.
        self.open_file = None;
        let path = &*EntryPath::resolve(&self.root, relative_path)?;
        let (metadata, root) = (path.symlink_metadata()?, self.root.metadata()?);
        let user_id = attributes.user_id.unwrap_or(root.uid());
        let group_id = attributes.group_id.unwrap_or(root.gid());
        let mut is_changed = (user_id, group_id) != (metadata.uid(), metadata.gid());
        if is_changed {
            lchown(path, Some(user_id), Some(group_id))?;
        }
        if !metadata.is_symlink() {
            is_changed |= metadata.mode() != attributes.mode;
            is_changed |=
                run_with_access(path, || replace_extended_attributes(path, &attributes.extended))?;
            fs::set_permissions(path, Permissions::from_mode(attributes.mode & PERMISSION_MASK))?;
        }
        if is_changed {
            self.mark_unsynced(relative_path, &metadata);
        }
        let (tv_sec, tv_nsec) = attributes.modification_time;
        let times = Timestamps {
            last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
            last_modification: Timespec { tv_sec, tv_nsec },
        };
        Ok(rustix::fs::utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?)
    }
}

impl Drop for MirrorTarget {
    fn drop(&mut self) {
        for path in self.created_paths.iter().rev() {
            let _ = EntryPath::resolve(&self.root, path).and_then(|entry| remove_entry(&entry));
        }
    }
}

/// A directory may still have sockets, which the source does not list.
fn remove_entry(path: &Path) -> io::Result<()> {
    let is_directory = path.symlink_metadata()?.is_dir();
    let remove = || if is_directory { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    run_with_access(get_parent(path), remove)
}

fn open_with_access(path: &Path, is_writable: bool) -> io::Result<File> {
    let mut options = File::options();
    options
        .read(!is_writable)
        .write(is_writable)
        .custom_flags(OFlags::NOFOLLOW.bits().cast_signed());
    run_with_access(path, || options.open(path))
}

fn get_parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

/// Repeats `action` with full access to `path`, which an earlier round may have made read-only.
pub fn run_with_access<T>(path: &Path, action: impl Fn() -> io::Result<T>) -> io::Result<T> {
    match action() {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            let permissions = path.metadata()?.permissions();
            fs::set_permissions(path, Permissions::from_mode(permissions.mode() | OWNER_ACCESS))?;
            let result = action();
            fs::set_permissions(path, permissions).and(result)
        }
        result => result,
    }
}
