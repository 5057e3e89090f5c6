//! The mounts of the namespace: the host's, except for `/proc` and the service's directory.

use std::{
    fs::{self, File},
    io,
    os::{fd::OwnedFd, unix::fs::symlink},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rustix::{
    fs::CWD,
    mount::{
        MountFlags, MoveMountFlags, OpenTreeFlags, UnmountFlags, mount, mount_remount, move_mount,
        open_tree, unmount,
    },
    process::{chdir, pivot_root},
};

use crate::temporary::HOST_DIRECTORY;

/// Where a program sees the directory that the agent made for its service. The host's path differs
/// between hosts, and a program keeps absolute paths in its memory.
pub const SERVICE_DIRECTORY: &str = "/splice-service";

/// Any directory that exists on every host. The new root hides it only while it is built.
const STAGING_DIRECTORY: &str = "/dev";

enum Entry {
    Link(PathBuf),
    Directory(OwnedFd),
    File(OwnedFd),
}

/// The host's root has no mount point for [`SERVICE_DIRECTORY`], so a read-only tmpfs replaces it.
/// Landlock's rules belong to inodes, and so hold for the bind mounts too.
pub(crate) fn replace_root(service_directory: Option<&Path>) -> Result<()> {
    let mut sources = Vec::new();
    for entry in fs::read_dir("/")? {
        let path = entry?.path();
        if !["/proc", SERVICE_DIRECTORY, HOST_DIRECTORY].iter().any(|it| path == Path::new(it)) {
            sources.push((path.clone(), path));
        }
    }
    if let Some(directory) = service_directory {
        sources.push((directory.canonicalize()?, SERVICE_DIRECTORY.into()));
    }
    let mut entries = Vec::new();
    for (source, path) in sources {
        match read_entry(&source) {
            Ok(entry) => entries.push((path, entry)),
            // Such as a FUSE mount of another user.
            Err(_) if source == path && source.symlink_metadata().is_err() => {}
            Err(error) => return Err(error).with_context(|| format!("cannot bind {source:?}")),
        }
    }

    let flags = MountFlags::NOSUID | MountFlags::NODEV;
    mount_tmpfs(Path::new(STAGING_DIRECTORY))?;
    chdir(STAGING_DIRECTORY)?;
    for (path, entry) in entries {
        create_entry(path.strip_prefix("/")?, entry)
            .with_context(|| format!("cannot mount {path:?}"))?;
    }
    fs::create_dir(&HOST_DIRECTORY[1..])?;
    fs::create_dir("proc")?;
    mount("proc", "proc", "proc", flags | MountFlags::NOEXEC, None)
        .context("cannot mount /proc")?;
    pivot_root(".", ".").context("cannot change the root directory")?;
    unmount(".", UnmountFlags::DETACH)?;
    chdir("/")?;
    Ok(mount_remount("/", flags | MountFlags::BIND | MountFlags::RDONLY, "")?)
}

/// Covers `directory`, except for the service's own directory in it. Landlock alone would let a
/// program connect to the Unix sockets of other services, and change their files' attributes.
pub(crate) fn hide_directory(directory: &Path, service_directory: Option<&Path>) -> Result<()> {
    let directory = directory.canonicalize()?;
    let own_path = service_directory.map(Path::canonicalize).transpose()?;
    mount_tmpfs(&directory)?;
    if let Some(path) = own_path.filter(|path| path.starts_with(&directory)) {
        fs::create_dir_all(&path)?;
        attach_tree(clone_tree(Path::new(SERVICE_DIRECTORY))?, &path)?;
    }
    Ok(())
}

pub(crate) fn mount_tmpfs(path: &Path) -> Result<()> {
    mount("tmpfs", path, "tmpfs", MountFlags::NOSUID | MountFlags::NODEV, c"mode=755")
        .with_context(|| format!("cannot mount a tmpfs at {path:?}"))
}

/// Returns a detached copy of the mounts at and below `path`.
pub(crate) fn clone_tree(path: &Path) -> io::Result<OwnedFd> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC
        | OpenTreeFlags::AT_RECURSIVE;
    Ok(open_tree(CWD, path, flags)?)
}

pub(crate) fn attach_tree(tree: OwnedFd, path: &Path) -> io::Result<()> {
    Ok(move_mount(tree, "", CWD, path, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
}

fn read_entry(path: &Path) -> io::Result<Entry> {
    let file_type = path.symlink_metadata()?.file_type();
    if file_type.is_symlink() {
        return Ok(Entry::Link(path.read_link()?));
    }
    let tree = clone_tree(path)?;
    Ok(if file_type.is_dir() { Entry::Directory(tree) } else { Entry::File(tree) })
}

fn create_entry(name: &Path, entry: Entry) -> io::Result<()> {
    let tree = match entry {
        Entry::Link(target) => return symlink(target, name),
        Entry::Directory(tree) => fs::create_dir(name).map(|()| tree)?,
        Entry::File(tree) => File::create(name).map(|_| tree)?,
    };
    attach_tree(tree, name)
}
