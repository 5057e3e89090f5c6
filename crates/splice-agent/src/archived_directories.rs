//! Keeps the files of a service that has left this host.
//!
//! `SERVICE.previous.SERVICE_ID` is the last working directory, unchanged. Earlier ones remain as
//! `SERVICE.older-TIME.SERVICE_ID`, without the paths that a later one has. Two of them are never
//! merged, because files depend on each other: SQLite would apply an old log to a newer database.

use std::{
    ffi::OsStr,
    fs::{self, Permissions},
    io,
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
        unix::{ffi::OsStrExt, fs::PermissionsExt},
    },
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use rustix::{
    fs::{AtFlags, CWD, Dir, Mode, OFlags, fstat, openat, statat, unlinkat},
    io::Errno,
};
use tokio::task::spawn_blocking;

const OLDER_PREFIX: &str = "older-";
/// The directory of an instance that never held the service. Its files replace none of a holder's.
const STANDBY_PREFIX: &str = "standby-";
/// Without it, a service that never repeats a file name would leave an archive at each departure.
const MAX_ARCHIVE_COUNT: usize = 16;
/// Bounds the stack and the descriptors that one traversal uses.
const MAX_DEPTH: usize = 512;

/// A directory's parent and name.
type Location<'a> = (BorrowedFd<'a>, &'a Path);

/// Returns `SERVICE.INFIX.SERVICE_ID` for `SERVICE.SERVICE_ID`.
pub(crate) fn get_sibling_path(service_path: &Path, infix: &str) -> PathBuf {
    service_path
        .with_extension(infix)
        .with_added_extension(service_path.extension().unwrap_or_default())
}

pub(crate) fn get_previous_path(service_path: &Path) -> PathBuf {
    get_sibling_path(service_path, "previous")
}

/// Renames the directory at `path` unless it is empty, and prunes earlier ones in the background.
pub(crate) fn archive_directory(
    path: &Path,
    service_path: &Path,
    has_holder_files: bool,
) -> io::Result<()> {
    let prunings = rename_directory(path, service_path, has_holder_files)?;
    if !prunings.is_empty() {
        let service_path = service_path.to_owned();
        spawn_blocking(move || {
            prunings.into_iter().for_each(Pruning::run);
            if let Err(error) = remove_excess_archives(&service_path) {
                tracing::warn!(%error, path = ?service_path, "cannot remove an archived directory");
            }
        });
    }
    Ok(())
}

/// Removes the oldest archives of each kind beyond [`MAX_ARCHIVE_COUNT`].
fn remove_excess_archives(service_path: &Path) -> io::Result<()> {
    for prefix in [OLDER_PREFIX, STANDBY_PREFIX] {
        let mut paths = list_archives(service_path, prefix)?;
        paths.sort();
        paths.iter().rev().skip(MAX_ARCHIVE_COUNT).try_for_each(|path| remove_tree(path))?;
    }
    Ok(())
}

/// Removes the tree at `path`, also if the instance has made some of its directories read-only.
pub(crate) fn remove_tree(path: &Path) -> io::Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            grant_tree_access((CWD, path), 0).and_then(|()| fs::remove_dir_all(path))
        }
        result => result,
    }
}

/// Removes from `older_path` what `newer_directory` has too.
struct Pruning {
    older_path: PathBuf,
    /// It is open already, because the next departure renames it.
    newer_directory: OwnedFd,
}

impl Pruning {
    fn run(self) {
        let older = (CWD, self.older_path.as_path());
        if let Err(error) = remove_superseded(older, self.newer_directory.as_fd(), 0) {
            tracing::warn!(%error, path = ?self.older_path, "cannot prune an archived directory");
        }
    }
}

fn rename_directory(
    path: &Path,
    service_path: &Path,
    has_holder_files: bool,
) -> io::Result<Vec<Pruning>> {
    if !fs::remove_dir(path).is_err_and(|error| error.kind() == io::ErrorKind::DirectoryNotEmpty) {
        return Ok(Vec::new());
    }
    let now_ns = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
    let get_new_path = |prefix| get_sibling_path(service_path, &format!("{prefix}{now_ns}"));
    let previous_path = get_previous_path(service_path);
    let create_pruning = |older_path, newer_path: &Path| {
        let newer_directory = open_location((CWD, newer_path))?;
        Ok(Pruning { older_path, newer_directory })
    };
    let mut superseded_paths = list_archives(service_path, STANDBY_PREFIX)?;
    if !has_holder_files && previous_path.exists() {
        let standby_path = get_new_path(STANDBY_PREFIX);
        fs::rename(path, &standby_path)?;
        let prunings = superseded_paths.into_iter().map(|it| create_pruning(it, &standby_path));
        return prunings.chain([create_pruning(standby_path.clone(), &previous_path)]).collect();
    }
    if previous_path.exists() {
        fs::rename(&previous_path, get_new_path(OLDER_PREFIX))?;
    }
    fs::rename(path, &previous_path)?;
    if has_holder_files {
        superseded_paths.extend(list_archives(service_path, OLDER_PREFIX)?);
    }
    superseded_paths.into_iter().map(|it| create_pruning(it, &previous_path)).collect()
}

fn list_archives(service_path: &Path, prefix: &str) -> io::Result<Vec<PathBuf>> {
    let is_archive = |path: &PathBuf| {
        let infix = path.file_stem().and_then(|stem| Path::new(stem).extension()?.to_str());
        infix
            .is_some_and(|it| it.starts_with(prefix) && *path == get_sibling_path(service_path, it))
    };
    let entries = fs::read_dir(service_path.parent().unwrap_or(service_path))?;
    Ok(entries.flatten().map(|entry| entry.path()).filter(is_archive).collect())
}

/// Removes each file of `older` whose path `newer` has too, and then `older` if it is empty.
fn remove_superseded(older: Location, newer: BorrowedFd, depth: usize) -> io::Result<()> {
    let Some(directory) = open_writable(older, depth)? else { return Ok(()) };
    for name in list_names(&directory)? {
        if statat(newer, &name, AtFlags::SYMLINK_NOFOLLOW).is_err() {
            continue;
        }
        let entry = (directory.as_fd(), name.as_path());
        match (open_location(entry), open_location((newer, &name))) {
            (Ok(_), Ok(newer)) => remove_superseded(entry, newer.as_fd(), depth + 1)?,
            (Err(Errno::NOTDIR), Err(Errno::NOTDIR)) => {
                _ = unlinkat(&directory, &name, AtFlags::empty());
            }
            _ => {}
        }
    }
    _ = unlinkat(older.0, older.1, AtFlags::REMOVEDIR);
    Ok(())
}

fn grant_tree_access(location: Location, depth: usize) -> io::Result<()> {
    let Some(directory) = open_writable(location, depth)? else { return Ok(()) };
    let names = list_names(&directory)?;
    names.iter().try_for_each(|name| grant_tree_access((directory.as_fd(), name), depth + 1))
}

/// Opens a directory of any mode. It follows no link, because an instance wrote the tree.
fn open_location((parent, name): Location) -> Result<OwnedFd, Errno> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    openat(parent, name, flags, Mode::empty())
}

/// Gives the owner all access to a directory. Returns `None` if `location` is not one.
fn open_writable(location: Location, depth: usize) -> io::Result<Option<OwnedFd>> {
    if depth > MAX_DEPTH {
        return Err(io::Error::other(format!("the tree has more than {MAX_DEPTH} levels")));
    }
    let directory = match open_location(location) {
        Err(Errno::NOTDIR | Errno::NOENT) => return Ok(None),
        result => result?,
    };
    let mode = fstat(&directory)?.st_mode;
    if mode & 0o700 != 0o700 {
        // `fchmod` refuses an O_PATH descriptor.
        let path = format!("/proc/self/fd/{}", directory.as_raw_fd());
        fs::set_permissions(path, Permissions::from_mode(mode | 0o700))?;
    }
    Ok(Some(directory))
}

fn list_names(directory: &OwnedFd) -> io::Result<Vec<PathBuf>> {
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let mut names = Vec::new();
    for entry in Dir::new(openat(directory, ".", flags, Mode::empty())?)? {
        names.push(PathBuf::from(OsStr::from_bytes(entry?.file_name().to_bytes())));
    }
    names.retain(|name| name.file_name().is_some());
    Ok(names)
}

#[cfg(test)]
mod tests {
    use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};

    use super::*;

    fn write_files(directory: &Path, names: &[&str], content: &str) {
        for path in names.iter().map(|name| directory.join(name)) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
    }

    fn archive_files(service_path: &Path, names: &[&str], content: &str, has_holder_files: bool) {
        write_files(service_path, names, content);
        let prunings = rename_directory(service_path, service_path, has_holder_files).unwrap();
        prunings.into_iter().for_each(Pruning::run);
    }

    /// Returns `NAME=CONTENT` for the files of each directory in `root`, in the order of the names.
    fn list_contents(root: &Path) -> Vec<String> {
        let list_paths = |directory: &Path| {
            let mut paths =
                Vec::from_iter(fs::read_dir(directory).unwrap().map(|it| it.unwrap().path()));
            paths.sort();
            paths
        };
        let describe_entry = |path: &PathBuf| {
            let content = fs::read_to_string(path);
            let name = path.file_name().unwrap().display();
            format!(
                "{name}={}",
                content.unwrap_or_else(|_| format!("{:?}", list_paths(path).len()))
            )
        };
        let describe_directory =
            |path: &PathBuf| Vec::from_iter(list_paths(path).iter().map(describe_entry)).join(" ");
        list_paths(root).iter().map(describe_directory).collect()
    }

    /// Makes the calling thread subject to file modes, as the agent is under its unit.
    fn drop_capabilities() {
        let none = CapabilitySet::empty();
        set_capabilities(
            None,
            CapabilitySets { effective: none, permitted: none, inheritable: none },
        )
        .unwrap();
    }

    #[test]
    fn directories_are_never_mixed_and_each_path_is_kept_once() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("chat.v2.7");
        archive_files(&path, &["db", "db-wal", "games/1"], "first", true);
        archive_files(&path, &["db"], "second", true);
        archive_files(&path, &["db", "games/3"], "third", true);
        assert_eq!(list_contents(root.path()), ["db-wal=first games=1", "db=third games=1"]);

        for content in ["standby", "later standby"] {
            archive_files(&path, &["db", "db-wal", "pid"], content, false);
        }
        let standby = "db-wal=later standby pid=later standby";
        assert_eq!(
            list_contents(root.path()),
            ["db-wal=first games=1", "db=third games=1", standby]
        );

        archive_files(&path, &["db", "db-wal", "pid", "games/1", "games/3"], "last", true);
        assert_eq!(list_contents(root.path()), ["db=last db-wal=last games=2 pid=last"]);
    }

    #[test]
    fn oldest_archives_are_removed() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("chat.7");
        for index in 0..MAX_ARCHIVE_COUNT + 4 {
            archive_files(&path, &[&format!("log-{index}")], "", true);
            remove_excess_archives(&path).unwrap();
        }
        let expected = (3..MAX_ARCHIVE_COUNT + 4).map(|index| format!("log-{index}="));
        assert_eq!(list_contents(root.path()), Vec::from_iter(expected));
    }

    #[test]
    fn pruning_follows_no_link_and_leaves_other_services_alone() {
        let (root, outside) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let path = root.path().join("chat.7");
        write_files(outside.path(), &["state"], "outside");
        write_files(&root.path().join("chat.older-1.8"), &["link/state"], "other");
        fs::create_dir(&path).unwrap();
        std::os::unix::fs::symlink(outside.path(), path.join("link")).unwrap();
        archive_files(&path, &[], "", true);
        archive_files(&path, &["link/state"], "new", true);
        assert!(outside.path().join("state").exists());
        assert!(root.path().join("chat.older-1.8/link/state").exists());
    }

    #[test]
    fn read_only_directories_are_pruned_and_removed() {
        drop_capabilities();
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("chat.7");
        for _ in 0..3 {
            write_files(&path, &["cache/module/file"], "");
            for name in ["cache/module", "cache"] {
                fs::set_permissions(path.join(name), Permissions::from_mode(0o555)).unwrap();
            }
            archive_files(&path, &[], "", true);
        }
        assert_eq!(list_contents(root.path()), ["cache=1"]);
        let previous_path = get_sibling_path(&path, "previous");
        assert!(fs::remove_dir_all(&previous_path).is_err());
        remove_tree(&previous_path).unwrap();
        assert!(!previous_path.exists());
    }
}
