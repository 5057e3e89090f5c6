//! The program's view of the file system.

use std::fs::{self, File, Metadata, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Component, Path, PathBuf};

use rustix::fs::{Access, Mode, OFlags, ResolveFlags};
use rustix::io::Errno;
use splice_mirror::EntryPath;

use super::{FileCredentials, Ownership};
use crate::engine::process::{Fields, Process};

/// The kernel's limit for one path resolution.
const MAX_SYMBOLIC_LINK_COUNT: usize = 40;

/// The root directory of the program's mount namespace.
pub struct RootDirectory(File);

impl RootDirectory {
    pub fn open(process: &Process) -> io::Result<Self> {
        process.open_path(Path::new("/"), OFlags::PATH | OFlags::DIRECTORY).map(Self)
    }

    /// Returns the engine's name for the program's absolute `path`. It is valid while `self` exists.
    pub fn translate_path(&self, path: &Path) -> PathBuf {
        let root = PathBuf::from(format!("/proc/self/fd/{}/.", self.0.as_raw_fd()));
        root.join(path.strip_prefix("/").unwrap_or(path))
    }

    /// Does not follow a symbolic link at `path`.
    pub fn find_metadata(&self, path: &Path) -> Option<Metadata> {
        self.translate_path(path).symlink_metadata().ok()
    }

    /// Returns whether a file may exist at `path` although [`Self::find_metadata`] finds none.
    pub fn is_out_of_reach(&self, path: &Path) -> bool {
        self.translate_path(path).symlink_metadata().is_err_and(|error| {
            !matches!(
                error.raw_os_error(),
                Some(libc::ENOENT | libc::ENOTDIR | libc::ELOOP | libc::ENAMETOOLONG)
            )
        })
    }

    /// Returns whether the thread `host_tid` may be able to write to the resolved `path`.
    pub fn is_writable(&self, host_tid: u32, path: &Path) -> bool {
        let is_denied = || {
            let credentials = FileCredentials::read(format!("/proc/{host_tid}/status")).ok()??;
            let file = (!credentials.can_override_modes())
                .then(|| self.open_exact_path(path, OFlags::PATH))?;
            credentials.can_write(&file.ok()?).map(|can_write| !can_write)
        };
        rustix::fs::access(self.translate_path(path), Access::WRITE_OK).is_ok()
            && is_denied() != Some(true)
    }

    /// Opens a path that had no symbolic link on the source. An engine that runs as root follows
    /// only root's links, because the program may have left others on this host.
    pub fn open_trusted_path(&self, path: &Path, flags: OFlags) -> io::Result<File> {
        match self.open_exact_path(path, flags) {
            Err(error) if error.raw_os_error() == Some(libc::ELOOP) => {
                let should_follow = !flags.contains(OFlags::NOFOLLOW);
                self.open_exact_path(&self.resolve_trusted_path(path, should_follow)?, flags)
            }
            result => result,
        }
    }

    /// Returns a name for the entry `path`, with the rule of [`Self::open_trusted_path`] for its parent.
    pub fn open_entry(&self, path: &Path) -> io::Result<EntryPath> {
        let path = self.resolve_trusted_path(path, false)?;
        let relative_path = path.strip_prefix("/").unwrap_or(&path);
        EntryPath::resolve(&self.translate_path(Path::new("/")), relative_path)
    }

    /// Creates the missing ancestors of `path`. `ownerships` start with that of its parent.
    pub fn create_ancestors(&self, path: &Path, ownerships: &[Ownership]) -> io::Result<()> {
        let ancestors = Vec::from_iter(path.ancestors().skip(1).enumerate());
        for &(index, ancestor) in ancestors.iter().rev() {
            let entry = self.open_entry(ancestor)?;
            if entry.symlink_metadata().is_err()
                && ignore_existence(fs::create_dir(&*entry))?.is_some()
            {
                let flags = libc::O_DIRECTORY | libc::O_NOFOLLOW;
                let directory = File::options().read(true).custom_flags(flags).open(&*entry)?;
                set_ownership(&directory, ownerships.get(index).copied())?;
            }
        }
        Ok(())
    }

    /// Creates the file `path` and its ancestors, unless they exist.
    pub fn create_file(
        &self,
        path: &Path,
        mode: u32,
        ownership: Option<Ownership>,
        ancestor_ownerships: &[Ownership],
    ) -> io::Result<()> {
        self.create_ancestors(path, ancestor_ownerships)?;
        let entry = self.open_entry(path)?;
        let file = File::options().write(true).create_new(true).mode(mode & 0o777).open(&*entry);
        ignore_existence(file)?.map_or(Ok(()), |file| set_ownership(&file, ownership))
    }

    fn open_exact_path(&self, path: &Path, flags: OFlags) -> io::Result<File> {
        let resolve = ResolveFlags::IN_ROOT | ResolveFlags::NO_SYMLINKS;
        Ok(rustix::fs::openat2(&self.0, path, flags | OFlags::CLOEXEC, Mode::empty(), resolve)?
            .into())
    }

    /// An untrusted link remains in the result.
    fn resolve_trusted_path(&self, path: &Path, should_follow_last: bool) -> io::Result<PathBuf> {
        let is_root = rustix::process::geteuid().is_root();
        let read_link = |path: &Path| {
            self.find_metadata(path).filter(|it| it.is_symlink() && (it.uid() == 0 || !is_root))?;
            fs::read_link(self.translate_path(path)).ok()
        };
        follow_links(path, should_follow_last, read_link).ok_or(Errno::LOOP.into())
    }

    /// Resolves the absolute `path` as the thread `host_tid` would. The result need not exist, and
    /// is `None` for a loop. `openat2` cannot do this, because `/proc/self` depends on the caller.
    pub fn resolve_path(
        &self,
        host_tid: u32,
        path: &Path,
        should_follow_last: bool,
    ) -> Option<PathBuf> {
        follow_links(path, should_follow_last, |path| self.read_link(host_tid, path))
    }

    fn read_link(&self, host_tid: u32, path: &Path) -> Option<PathBuf> {
        if path != Path::new("/proc/self") && path != Path::new("/proc/thread-self") {
            return fs::read_link(self.translate_path(path)).ok();
        }
        let status = Fields::read(format!("/proc/{host_tid}/status")).ok()?;
        Some(status.get_innermost_id("NSpid").ok()?.to_string().into())
    }
}

fn follow_links(
    path: &Path,
    should_follow_last: bool,
    read_link: impl Fn(&Path) -> Option<PathBuf>,
) -> Option<PathBuf> {
    let (mut resolved, mut remainder, mut link_count) = (PathBuf::new(), path.to_owned(), 0);
    loop {
        let mut components = remainder.components();
        let Some(component) = components.next() else { return Some(resolved) };
        let mut next = components.as_path().to_owned();
        match component {
            Component::ParentDir => drop(resolved.pop()),
            Component::CurDir => {}
            _ => resolved.push(component),
        }
        let should_follow = should_follow_last || !next.as_os_str().is_empty();
        if should_follow
            && matches!(component, Component::Normal(_))
            && let Some(target) = read_link(&resolved)
        {
            link_count += 1;
            if link_count > MAX_SYMBOLIC_LINK_COUNT {
                return None;
            }
            resolved.pop();
            next = target.join(next);
        }
        remainder = next;
    }
}

fn set_ownership(file: &File, ownership: Option<Ownership>) -> io::Result<()> {
    let Some(Ownership { user_id, group_id, mode }) = ownership else { return Ok(()) };
    fchown(file, Some(user_id), Some(group_id))?;
    file.set_permissions(Permissions::from_mode(mode))
}

fn ignore_existence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(None),
        result => result.map(Some),
    }
}
