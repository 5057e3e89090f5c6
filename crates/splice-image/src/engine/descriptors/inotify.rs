//! The watches of inotify instances.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::inotify::{self, WatchFlags};
use rustix::fs::{OFlags, makedev};
use serde::{Deserialize, Serialize};

use super::scan::Scanner;
use crate::Cause;
use crate::engine::files::{FileId, FileResolver, PathClass, RootDirectory};
use crate::engine::identities::{FileIdentity, get_identity};
use crate::engine::process::{Fields, Process};
use crate::engine::sys::descriptor::{get_unread_length, set_next_watch_descriptor};

/// The paths that no longer name their file are removed when there are twice as many, and this many.
const MIN_PRUNE_COUNT: usize = 1024;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    descriptor: i32,
    mask: u32,
    path: OsString,
    /// A file of the host. If the target's differs, the program would miss that change.
    host_file: Option<FileId>,
}

/// The path with which each file was watched. The kernel keeps only the inode.
#[derive(Default)]
pub struct WatchedPaths {
    /// By inode and device.
    paths: BTreeMap<(u64, u64), PathBuf>,
    pruned_count: usize,
}

impl WatchedPaths {
    /// `path` is resolved.
    pub fn add_path(&mut self, root: &RootDirectory, path: PathBuf) {
        let read_key = |path: &Path| {
            root.find_metadata(path)
                .as_ref()
                .map(get_identity)
                .map(|(device, inode)| (inode, device))
        };
        if self.paths.len() >= 2 * self.pruned_count + MIN_PRUNE_COUNT {
            self.paths.retain(|key, path| read_key(path) == Some(*key));
            self.pruned_count = self.paths.len();
        }
        self.paths.extend(read_key(&path).map(|key| (key, path)));
    }

    /// `fdinfo` has the file system's device, which on Btrfs and overlayfs is not the file's.
    fn find_path(&self, root: &RootDirectory, (device, inode): FileIdentity) -> Option<PathBuf> {
        let candidates = self.paths.range((inode, 0)..=(inode, u64::MAX)).filter(|(key, path)| {
            root.find_metadata(path).is_some_and(|it| get_identity(&it) == (key.1, key.0))
        });
        candidates.max_by_key(|(key, _)| key.1 == device).map(|(_, path)| path.clone())
    }
}

/// `information` is the `fdinfo` of `instance`, which belongs to `process`.
pub fn scan_watches(
    scanner: &Scanner,
    process: &Process,
    instance: &OwnedFd,
    information: &Fields,
) -> Result<Vec<Watch>> {
    let log = &scanner.program.get_launch()?.write_log;
    let mut watches = Vec::new();
    for line in information.0.lines().filter(|line| line.starts_with("inotify ")) {
        let (descriptor, identity, mask) =
            parse_watch(line).with_context(|| format!("invalid inotify watch {line:?}"))?;
        let watched_paths = scanner.program.monitor.watched_paths.lock();
        let path = watched_paths.find_path(log.get_root(), identity);
        let Some(path) = path.or_else(|| scanner.files.find_moved_path(identity)) else {
            bail!(Cause::Descriptor("an inotify watch on a renamed or deleted file".into()));
        };
        let file = process.open_path(&path, OFlags::PATH | OFlags::NOFOLLOW)?;
        let is_host_file =
            file.metadata()?.is_file() && log.classify_path(&path) == PathClass::Host;
        let add_file = || scanner.files.add_open_file(&path, &get_link(&file), None);
        let host_file = is_host_file.then(add_file).transpose()?;
        watches.push(Watch { descriptor, mask, path: path.into(), host_file });
    }
    // Events can be neither peeked at nor created.
    ensure!(
        get_unread_length(instance)? == 0,
        Cause::Descriptor("an inotify instance with events that it has not read".into())
    );
    // The kernel lists the newest first.
    watches.reverse();
    Ok(watches)
}

/// Parses `inotify wd:3 ino:9e7e sdev:800013 mask:800afce ignored_mask:0`.
fn parse_watch(line: &str) -> Option<(i32, FileIdentity, u32)> {
    let parse_field = |key| {
        let text = line.split(' ').find_map(|word| word.strip_prefix(key))?;
        u64::from_str_radix(text, 16).ok()
    };
    let device = parse_field("sdev:")? as u32;
    let identity = (makedev(device >> 20, device & 0xf_ffff), parse_field("ino:")?);
    Some((parse_field("wd:")? as i32, identity, parse_field("mask:")? as u32))
}

/// Must follow the last change of the target's files, which the program must not see as events.
pub fn restore_watches(
    instance: &OwnedFd,
    watches: &[Watch],
    root: &Process,
    files: &FileResolver,
    watched_paths: &mut WatchedPaths,
) -> Result<()> {
    let root_directory = RootDirectory::open(root)?;
    for Watch { descriptor, mask, path, host_file } in watches {
        host_file.map(|id| files.open_file(id, OFlags::PATH)).transpose()?;
        let add_watch = || -> std::io::Result<i32> {
            let file = root.open_path(Path::new(path), OFlags::PATH | OFlags::NOFOLLOW)?;
            set_next_watch_descriptor(instance, *descriptor)?;
            Ok(inotify::add_watch(instance, get_link(&file), WatchFlags::from_bits_retain(*mask))?)
        };
        let refuse = |cause: String| {
            Cause::IncompatibleTarget(format!("cannot watch {}: {cause}", path.display()))
        };
        let actual = add_watch().map_err(|error| refuse(error.to_string()))?;
        ensure!(actual == *descriptor, refuse("it is the file of another watch".into()));
        watched_paths.add_path(&root_directory, path.into());
    }
    let last = watches.iter().map(|watch| watch.descriptor).max();
    Ok(last.map_or(Ok(()), |last| set_next_watch_descriptor(instance, last.saturating_add(1)))?)
}

fn get_link(file: &impl AsRawFd) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}
