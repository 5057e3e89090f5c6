//! Private temporary directories, in which the host's entries appear as symbolic links.
//!
//! Every program has the same pids and private ports, so the names that it derives from those are
//! not unique on its host. See `journal/private-temporary-directories.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::{OsStr, OsString},
    fs::{self, File, Permissions},
    io,
    os::{
        fd::OwnedFd,
        unix::{ffi::OsStrExt, fs::PermissionsExt},
    },
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result};
use rustix::fs::{
    AtFlags, CWD, RenameFlags, StatxFlags, readlinkat, renameat_with, statx, symlinkat, unlinkat,
};
use serde::{Deserialize, Serialize};

use crate::mounts::{attach_tree, clone_tree, mount_tmpfs};

/// Contains the host's temporary directories, for a program that has private ones.
pub(crate) const HOST_DIRECTORY: &str = "/splice-host";
const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";
const TEMPORARY_DIRECTORIES: [&str; 3] = ["/tmp", "/var/tmp", SHARED_MEMORY_DIRECTORY];
const PUBLIC_MODE: u32 = 0o1777;
/// Bounds the cost of a start. Regular files are the first to get no link.
const MAX_LINK_COUNT: usize = 4096;
/// The engine's scratch files, and the JVM's counters, whose files are named after the pid.
const UNLINKED_PREFIXES: [&[u8]; 3] = [b".splice-move-", b".splice-rename-", b"hsperfdata_"];
/// In a storage directory: what the program sees, and a link during its removal.
const FILES_NAME: &str = "files";
const REMOVED_NAME: &str = "removed";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrivateDirectory {
    /// Such as `/tmp`. It is canonical.
    pub path: PathBuf,
    /// Where the program sees the host's directory of that path.
    pub alias_path: PathBuf,
    /// The private directory in the host's mounts, unless it is a file system of its own.
    pub storage_path: PathBuf,
}

/// The inode and the creation time, because inode numbers are reused at once.
type Identity = (u64, i64, u32);

/// Keeps one link in a private directory for each entry of the host's.
pub(crate) struct HostLinks {
    pub directory: PrivateDirectory,
    pub files: File,
    storage: File,
    is_shared_memory: bool,
    /// A name that the program has removed or taken gets no link until the host creates it anew.
    known_names: BTreeMap<OsString, Identity>,
    /// The host directory's time at the last two listings. It advances only in ticks.
    listed_times: [Option<SystemTime>; 2],
}

/// Creates the private directories in `storage_path`. Also returns a detached mount of each.
pub(crate) fn create_directories(storage_path: &Path) -> Result<Vec<(HostLinks, OwnedFd)>> {
    let mut directories: Vec<(HostLinks, OwnedFd)> = Vec::new();
    for name in TEMPORARY_DIRECTORIES {
        let Ok(path) = Path::new(name).canonicalize() else { continue };
        if directories.iter().any(|(it, _)| path.starts_with(&it.directory.path)) {
            continue;
        }
        let storage = storage_path.join(name[1..].replace('/', "-"));
        fs::create_dir_all(&storage).with_context(|| format!("cannot create {storage:?}"))?;
        if name == SHARED_MEMORY_DIRECTORY {
            mount_tmpfs(&storage)?;
        }
        let storage_path = storage.canonicalize()?.join(FILES_NAME);
        fs::create_dir(&storage_path)?;
        fs::set_permissions(&storage_path, Permissions::from_mode(PUBLIC_MODE))?;
        let (files, tree) = (File::open(&storage_path)?, clone_tree(&storage_path)?);
        let alias_path = Path::new(HOST_DIRECTORY).join(path.strip_prefix("/")?);
        let links = HostLinks {
            directory: PrivateDirectory { path, alias_path, storage_path },
            files,
            storage: File::open(storage)?,
            is_shared_memory: name == SHARED_MEMORY_DIRECTORY,
            known_names: BTreeMap::new(),
            listed_times: [None; 2],
        };
        directories.push((links, tree));
    }
    Ok(directories)
}

/// Moves the host's directories to their aliases, and mounts the private ones in their place.
pub(crate) fn mount_directories(directories: Vec<(HostLinks, OwnedFd)>) -> Result<Vec<HostLinks>> {
    mount_tmpfs(Path::new(HOST_DIRECTORY))?;
    // Landlock's rule for `/var/tmp` is that of `/var`, so a path must pass through the latter.
    let top_names = directories.iter().filter_map(|(it, _)| it.directory.path.iter().nth(1));
    for name in BTreeSet::from_iter(top_names) {
        let alias_path = Path::new(HOST_DIRECTORY).join(name);
        fs::create_dir(&alias_path)?;
        attach_tree(clone_tree(&Path::new("/").join(name))?, &alias_path)?;
    }
    let mount_directory = |(links, tree): (HostLinks, OwnedFd)| {
        let path = &links.directory.path;
        attach_tree(tree, path).with_context(|| format!("cannot mount a private {path:?}"))?;
        Ok(links)
    };
    directories.into_iter().map(mount_directory).collect()
}

impl HostLinks {
    /// Applies the host's changes since the last call. The next call repeats a failed one.
    pub fn update_links(&mut self) -> io::Result<()> {
        let time = Some(self.directory.alias_path.metadata()?.modified()?);
        if self.listed_times == [time; 2] {
            return Ok(());
        }
        let mut entries = Vec::new();
        for entry in fs::read_dir(&self.directory.alias_path)? {
            let entry = entry?;
            entries.push((entry.file_type().is_ok_and(|it| it.is_file()), entry.file_name()));
        }
        entries
            .retain(|it| !UNLINKED_PREFIXES.iter().any(|text| it.1.as_bytes().starts_with(text)));
        // `shm_open` does not follow a link, which would only block the name.
        if self.is_shared_memory {
            entries.retain(|(is_file, _)| !is_file);
        }
        // An existing link stays, whatever the limit.
        entries.sort_by_key(|(is_file, name)| (!self.known_names.contains_key(name), *is_file));
        let mut names = BTreeMap::new();
        for (is_file, name) in entries {
            let has_capacity = names.len() < MAX_LINK_COUNT * if is_file { 1 } else { 2 };
            if !has_capacity && !self.known_names.contains_key(&name) {
                continue;
            }
            let Some(identity) = self.find_identity(&name) else { continue };
            if self.known_names.remove(&name) == Some(identity) || self.create_link(&name) {
                names.insert(name, identity);
            }
        }
        for name in std::mem::replace(&mut self.known_names, names).into_keys() {
            let _ = self.remove_link(&name);
        }
        self.listed_times = [self.listed_times[1], time];
        Ok(())
    }

    /// Returns `None` if the host no longer has the entry `name`.
    fn find_identity(&self, name: &OsStr) -> Option<Identity> {
        let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT | AtFlags::STATX_DONT_SYNC;
        let path = self.directory.alias_path.join(name);
        match statx(CWD, path, flags, StatxFlags::INO | StatxFlags::BTIME) {
            Ok(it) => Some((it.stx_ino, it.stx_btime.tv_sec, it.stx_btime.tv_nsec)),
            Err(error) => (error != rustix::io::Errno::NOENT).then(Identity::default),
        }
    }

    /// Returns whether the private directory has an entry of that name.
    fn create_link(&self, name: &OsStr) -> bool {
        let result = symlinkat(self.directory.alias_path.join(name), &self.files, name);
        matches!(result, Ok(()) | Err(rustix::io::Errno::EXIST))
    }

    /// The program may replace the link at any time, so it is checked again after a rename.
    fn remove_link(&self, name: &OsStr) -> rustix::io::Result<()> {
        let expected = self.directory.alias_path.join(name);
        let is_link = |directory: &File, name: &OsStr| {
            let target = readlinkat(directory, name, Vec::new());
            target.is_ok_and(|it| it.as_bytes() == expected.as_os_str().as_bytes())
        };
        if !is_link(&self.files, name) {
            return Ok(());
        }
        renameat_with(&self.files, name, &self.storage, REMOVED_NAME, RenameFlags::NOREPLACE)?;
        match is_link(&self.storage, REMOVED_NAME.as_ref()) {
            true => unlinkat(&self.storage, REMOVED_NAME, AtFlags::empty()),
            false => renameat_with(
                &self.storage,
                REMOVED_NAME,
                &self.files,
                name,
                RenameFlags::NOREPLACE,
            ),
        }
    }
}
