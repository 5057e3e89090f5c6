//! The program's view of the file system.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Component, Path, PathBuf};

use rustix::fs::{Access, OFlags};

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

    pub fn is_writable(&self, path: &Path) -> bool {
        rustix::fs::access(self.translate_path(path), Access::WRITE_OK).is_ok()
    }

    /// Resolves the absolute `path` as the thread `host_tid` would. The result need not exist, and
    /// is `None` for a loop. `openat2` cannot do this, because `/proc/self` depends on the caller.
    pub fn resolve_path(
        &self,
        host_tid: u32,
        path: &Path,
        should_follow_last: bool,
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
                && let Some(target) = self.read_link(host_tid, &resolved)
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

    fn read_link(&self, host_tid: u32, path: &Path) -> Option<PathBuf> {
        if path != Path::new("/proc/self") && path != Path::new("/proc/thread-self") {
            return fs::read_link(self.translate_path(path)).ok();
        }
        let status = Fields::read(format!("/proc/{host_tid}/status")).ok()?;
        Some(status.get_innermost_id("NSpid").ok()?.to_string().into())
    }
}
