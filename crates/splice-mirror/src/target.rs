//! Applies a source's records to an empty directory.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt, lchown, symlink},
    path::{Component, Path, PathBuf},
};

use rustix::fs::{AtFlags, CWD, FileType, Mode, Timespec, Timestamps, UTIME_OMIT, XattrFlags};

use crate::{
    Attributes, Change, DirectoryId, FileIdentity, Kind, MirrorError, MirrorRecord,
    list_user_attributes,
};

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
            open_file: None,
        }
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

    /// Keeps the files, and returns once they are durable. The program may run meanwhile.
    pub fn commit(mut self) -> io::Result<()> {
        let sync_entry = |path: PathBuf| match path.symlink_metadata()? {
            metadata if metadata.is_file() || metadata.is_dir() => File::open(path)?.sync_all(),
            _ => Ok(()),
        };
        let paths = std::mem::take(&mut self.created_paths).into_iter().chain([PathBuf::new()]);
        // The program may have renamed any file by now.
        (paths.map(|path| self.root.join(path)).try_for_each(sync_entry))
            .or_else(|_| Ok(rustix::fs::syncfs(File::open(&self.root)?)?))
    }

    fn apply_change(&mut self, path: &Path, change: Change) -> io::Result<()> {
        let full_path = self.resolve_path(path)?;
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
                if !self.is_shared && fs::read_dir(&self.root)?.next().is_some() {
                    return Err(io::Error::other("the target's directory is not empty"));
                }
            }
            Change::Create(kind, original) => {
                run_with_access(get_parent(&full_path), || self.create_entry(&full_path, &kind))?;
                self.created_paths.insert(path.into());
                let metadata = full_path.symlink_metadata()?;
                self.identities.insert(path.into(), [(metadata.dev(), metadata.ino()), original]);
            }
            Change::Remove => {
                self.open_file = None;
                self.created_paths.remove(path);
                remove_entry(&full_path)?;
            }
            Change::Write { offset, content } => {
                self.open_for_writing(full_path)?.write_all_at(&content, offset)?;
            }
            Change::SetLength(length) => self.open_for_writing(full_path)?.set_len(length)?,
            Change::SetAttributes(attributes) => self.set_attributes(&full_path, attributes)?,
        }
        Ok(())
    }

    fn resolve_path(&self, path: &Path) -> io::Result<PathBuf> {
        match path.components().all(|it| matches!(it, Component::Normal(_))) {
            true => Ok(self.root.join(path)),
            false => Err(io::Error::other("the path leaves the directory")),
        }
    }

    fn create_entry(&self, path: &Path, kind: &Kind) -> io::Result<()> {
        match kind {
            Kind::Directory => fs::create_dir(path),
            Kind::File => File::create_new(path).map(drop),
            Kind::Fifo => Ok(rustix::fs::mknodat(CWD, path, FileType::Fifo, Mode::RWXU, 0)?),
            Kind::SymbolicLink(target) => symlink(target, path),
            Kind::HardLink(first) => fs::hard_link(self.resolve_path(Path::new(first))?, path),
        }
    }

    fn open_for_writing(&mut self, path: PathBuf) -> io::Result<&File> {
        let file = match self.open_file.take().filter(|(open_path, _)| *open_path == path) {
            Some((_, file)) => file,
            None => run_with_access(&path, || File::options().write(true).open(&path))?,
        };
        Ok(&self.open_file.insert((path, file)).1)
    }

    fn set_attributes(&mut self, path: &Path, attributes: Attributes) -> io::Result<()> {
        // A file that is open for writing cannot be executed.
        self.open_file = None;
        let (metadata, root) = (path.symlink_metadata()?, self.root.metadata()?);
        let user_id = attributes.user_id.unwrap_or(root.uid());
        let group_id = attributes.group_id.unwrap_or(root.gid());
        if (user_id, group_id) != (metadata.uid(), metadata.gid()) {
            lchown(path, Some(user_id), Some(group_id))?;
        }
        if !metadata.is_symlink() {
            run_with_access(path, || replace_user_attributes(path, &attributes.extended))?;
            fs::set_permissions(path, Permissions::from_mode(attributes.mode & PERMISSION_MASK))?;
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
            let _ = remove_entry(&self.root.join(path));
        }
    }
}

/// A directory may still have sockets, which the source does not list.
fn remove_entry(path: &Path) -> io::Result<()> {
    let is_directory = path.symlink_metadata()?.is_dir();
    let remove = || if is_directory { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    run_with_access(get_parent(path), remove)
}

fn replace_user_attributes(path: &Path, expected: &[(Vec<u8>, Vec<u8>)]) -> io::Result<()> {
    for name in list_user_attributes(path)? {
        rustix::fs::lremovexattr(path, &name[..])?;
    }
    for (name, value) in expected {
        rustix::fs::lsetxattr(path, &name[..], value, XattrFlags::empty())?;
    }
    Ok(())
}

fn get_parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

/// Repeats `action` with full access to `path`, which an earlier round may have made read-only.
fn run_with_access<T>(path: &Path, action: impl Fn() -> io::Result<T>) -> io::Result<T> {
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
