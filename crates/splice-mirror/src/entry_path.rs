//! Names an entry of a directory tree without following a symbolic link on the way.
//!
//! The program controls those links, and the caller may have more rights than it.

use std::{
    io,
    ops::Deref,
    os::fd::{AsRawFd, OwnedFd},
    path::{Component, Path, PathBuf},
};

use rustix::fs::{Mode, OFlags, ResolveFlags};

/// A path through the open parent directory. Only its last component can be a symbolic link.
pub struct EntryPath {
    path: PathBuf,
    _parent: OwnedFd,
}

impl EntryPath {
    /// Fails with `ELOOP` if an ancestor of `relative_path` below `root` is a symbolic link.
    pub fn resolve(root: &Path, relative_path: &Path) -> io::Result<Self> {
        let parent = relative_path.parent().unwrap_or(relative_path);
        let mut entry = Self::resolve_directory(root, parent)?;
        match relative_path.components().next_back() {
            Some(Component::Normal(name)) => entry.path.push(name),
            Some(_) => return Err(io::Error::other("the path leaves the directory")),
            None => {}
        }
        Ok(entry)
    }

    /// Like [`Self::resolve`], but the last component must be a directory too.
    pub fn resolve_directory(root: &Path, relative_path: &Path) -> io::Result<Self> {
        if !relative_path.components().all(|it| matches!(it, Component::Normal(_))) {
            return Err(io::Error::other("the path leaves the directory"));
        }
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let mut directory = rustix::fs::open(root, flags, Mode::empty())?;
        if !relative_path.as_os_str().is_empty() {
            let resolve = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
            directory =
                rustix::fs::openat2(directory, relative_path, flags, Mode::empty(), resolve)?;
        }
        let path = format!("/proc/self/fd/{}/.", directory.as_raw_fd()).into();
        Ok(Self { path, _parent: directory })
    }
}

impl Deref for EntryPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}
