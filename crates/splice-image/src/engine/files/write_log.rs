//! The paths outside the working directory that the program has changed.
//!
//! A report precedes its system call, which may fail or change nothing. So an entry keeps the
//! state of its path before the first call, and a query compares that with the current state.
//! See `journal/image-host-files.md`.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, Metadata};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use parking_lot::Mutex;
use splice_mirror::is_link_into;

use super::RootDirectory;
use super::paths::{PathClass, is_runtime_cache};
use crate::{Cause, ProgramOptions};

/// Bounds the memory of the log, and the time that a query takes.
const MAX_ENTRY_COUNT: usize = 50_000;
/// The entries without an effect are removed when the log has grown by a quarter and this many.
const MIN_PRUNE_INTERVAL: usize = 128;
pub const LONG_PATH_GAP: &str = "has written a path that is longer than PATH_MAX";
const MAX_LISTED_PATH_COUNT: usize = 8;

/// What a system call does to a path if it succeeds.
#[derive(Clone, Copy, PartialEq)]
pub enum Operation {
    /// Fails or does nothing if the path exists.
    Create,
    /// Opens a file for writing.
    Open {
        may_create: bool,
    },
    /// Changes the length or the attributes of an existing file.
    Modify,
    Remove,
    /// Puts another file at the path.
    Replace,
}

pub struct WriteLog {
    root: RootDirectory,
    options: ProgramOptions,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<PathBuf, Entry>,
    /// The number of each thread's latest call, which may not have run yet.
    latest_calls: HashMap<u32, u64>,
    call_count: u64,
    pruned_entry_count: usize,
    /// Why the log lacks a write.
    gap: Option<String>,
}

#[derive(Clone, Default)]
struct Entry {
    /// `None` if the path did not exist.
    original: Option<Version>,
    /// The original was opened for writing. A write through a mapping may leave its times unchanged.
    was_opened: bool,
    /// The file that the latest call tried to remove. Any other file at the path is not the program's.
    removed: Option<Identity>,
    /// The threads and numbers of the calls that may still create a file after a removal.
    creating_calls: Vec<(u32, u64)>,
    call_number: u64,
}

/// The device, the inode and the creation time, because inode numbers are reused at once.
type Identity = (u64, u64, Option<SystemTime>);

#[derive(Clone, PartialEq)]
struct Version {
    identity: Identity,
    permissions: [u32; 3],
    /// `None` for a directory, whose entries have their own versions.
    length_and_change_time: Option<(u64, i64, i64)>,
}

impl Version {
    fn new(metadata: &Metadata) -> Self {
        Self {
            identity: (metadata.dev(), metadata.ino(), metadata.created().ok()),
            permissions: [metadata.mode(), metadata.uid(), metadata.gid()],
            length_and_change_time: (!metadata.is_dir())
                .then(|| (metadata.len(), metadata.ctime(), metadata.ctime_nsec())),
        }
    }
}

impl Entry {
    /// Returns whether the program has created `current`.
    fn is_created(&self, current: Option<&Version>) -> bool {
        self.original.is_none()
            && current.is_some_and(|it| self.removed.is_none_or(|removed| removed == it.identity))
    }

    fn is_changed(&self, current: Option<&Version>) -> bool {
        match &self.original {
            None => self.is_created(current),
            Some(original) => self.was_opened || current != Some(original),
        }
    }
}

impl WriteLog {
    pub fn new(root: RootDirectory, options: ProgramOptions) -> Self {
        Self { root, options, state: Mutex::default() }
    }

    pub fn get_root(&self) -> &RootDirectory {
        &self.root
    }

    pub fn get_options(&self) -> &ProgramOptions {
        &self.options
    }

    /// Links a private directory to the host's entry that contains `path`, which a move has just
    /// created. Init would do so only after the program has resumed.
    pub fn link_host_entry(&self, path: &Path) {
        for directory in &self.options.paths.private {
            let relative_path = path.strip_prefix(&directory.alias_path).ok();
            if let Some(name) = relative_path.and_then(|it| it.iter().next()) {
                let link = self.root.translate_path(&directory.path.join(name));
                // The name may have a link already, or a file of the program.
                let _ = std::os::unix::fs::symlink(directory.alias_path.join(name), link);
            }
        }
    }

    /// Starts a call of the thread `host_tid`, which proves that its previous call has ended.
    pub fn start_call(&self, host_tid: u32) {
        let state = &mut *self.state.lock();
        state.call_count += 1;
        state.latest_calls.insert(host_tid, state.call_count);
        let size = state.entries.len().max(state.latest_calls.len());
        // Near the limit, only entries that still have an effect may reach it.
        let count = state.pruned_entry_count;
        let growth = (count / 4).min(MAX_ENTRY_COUNT.saturating_sub(count) / 2);
        if size >= count + growth + MIN_PRUNE_INTERVAL {
            state.latest_calls.retain(|tid, _| Path::new(&format!("/proc/{tid}")).exists());
            let pending: BTreeSet<u64> = state.latest_calls.values().copied().collect();
            state.entries.retain(|path, entry| {
                pending.contains(&entry.call_number)
                    || entry.is_changed(self.find_version(path).as_ref())
                    || self.root.is_out_of_reach(path)
            });
            state.pruned_entry_count = state.entries.len().max(state.latest_calls.len());
        }
    }

    /// Records an operation of the latest call, before it runs. `path` is resolved.
    pub fn record_operation(&self, host_tid: u32, operation: Operation, path: &Path) {
        // The files of `/proc` are attributes of processes, which have their own rules.
        if !matches!(self.options.classify_path(path), PathClass::Temporary | PathClass::Host)
            || path.starts_with("/proc")
        {
            return;
        }
        if self.root.translate_path(path).as_os_str().len() >= libc::PATH_MAX as usize
            && path.iter().all(|name| name.len() <= libc::NAME_MAX as usize)
        {
            return self.record_gap(LONG_PATH_GAP.into());
        }
        let metadata = self.root.find_metadata(path);
        let may_have_effect = match (operation, &metadata) {
            // Another thread may remove the program's file before this call runs.
            (Operation::Create, Some(it)) => self
                .state
                .lock()
                .entries
                .get(path)
                .is_some_and(|entry| entry.is_created(Some(&Version::new(it)))),
            (Operation::Open { .. }, Some(it)) => {
                it.is_file() && self.root.is_writable(host_tid, path)
            }
            // A socket has no content, and a descriptor that is bound to it has its own rules.
            (_, Some(metadata)) => !metadata.file_type().is_socket(),
            (Operation::Create | Operation::Open { may_create: true }, None) => {
                path.parent().is_some_and(|parent| self.root.is_writable(host_tid, parent))
            }
            (_, None) => operation == Operation::Replace,
        };
        if !may_have_effect {
            return;
        }
        let (current, state) = (metadata.as_ref().map(Version::new), &mut *self.state.lock());
        if state.entries.len() >= MAX_ENTRY_COUNT {
            state.gap = Some(format!(
                "has reached the limit of {MAX_ENTRY_COUNT} written paths outside its working directory"
            ));
            return;
        }
        let entry = state.entries.entry(path.into());
        let entry =
            entry.or_insert_with(|| Entry { original: current.clone(), ..Entry::default() });
        if !entry.is_changed(current.as_ref()) {
            entry.original = current.clone();
        }
        entry.was_opened |= matches!(operation, Operation::Open { .. }) && entry.original.is_some();
        entry.creating_calls.retain(|(tid, number)| state.latest_calls.get(tid) == Some(number));
        if matches!(
            operation,
            Operation::Create | Operation::Open { may_create: true } | Operation::Replace
        ) {
            entry.creating_calls.push((host_tid, state.call_count));
        }
        let is_last_removal = operation == Operation::Remove && entry.creating_calls.is_empty();
        entry.removed = current.map(|it| it.identity).filter(|_| is_last_removal);
        entry.call_number = state.call_count;
    }

    /// Records the rename of `source` with the entries below it, which change their paths too.
    pub fn record_rename(
        &self,
        host_tid: u32,
        source: &Path,
        destination: &Path,
        is_exchange: bool,
    ) {
        let is_temporary = |path| self.options.classify_path(path) == PathClass::Temporary;
        let has_entries = is_temporary(source) || is_temporary(destination);
        let mut pending = vec![(source.to_owned(), destination.to_owned())];
        while let Some((source, destination)) = pending.pop() {
            let Some(metadata) = self.root.find_metadata(&source) else { continue };
            self.record_operation(host_tid, Operation::Replace, &destination);
            if !is_exchange {
                self.record_operation(host_tid, Operation::Remove, &source);
            }
            if metadata.is_dir() && has_entries {
                let entries = fs::read_dir(self.root.translate_path(&source));
                let names = entries.into_iter().flatten().flatten().map(|it| it.file_name());
                pending.extend(names.map(|name| (source.join(&name), destination.join(name))));
            }
        }
    }

    /// Refuses all later moves, because the path of a write is unknown.
    pub fn record_gap(&self, description: String) {
        self.state.lock().gap.get_or_insert(description);
    }

    /// Takes over the temporary files of an image.
    pub fn add_created_paths(&self, paths: impl Iterator<Item = PathBuf>) {
        self.state.lock().entries.extend(paths.map(|path| (path, Entry::default())));
    }

    /// Refines [`ProgramOptions::classify_path`]: only what the program has created is temporary.
    pub fn classify_path(&self, path: &Path) -> PathClass {
        let class = self.options.classify_path(path);
        if class != PathClass::Temporary {
            return class;
        }
        let entry = self.state.lock().entries.get(path).cloned();
        match entry.is_some_and(|entry| entry.is_created(self.find_version(path).as_ref())) {
            true => PathClass::Temporary,
            false if is_runtime_cache(path) => PathClass::Disposable,
            false => PathClass::Host,
        }
    }

    /// Returns the temporary files and directories that the program has created.
    pub fn list_temporary_paths(&self) -> BTreeSet<PathBuf> {
        let entries = self.state.lock().entries.clone();
        let is_temporary = |(path, entry): &(PathBuf, Entry)| {
            self.options.classify_path(path) == PathClass::Temporary
                && entry.is_created(self.find_version(path).as_ref())
        };
        entries.into_iter().filter(is_temporary).map(|(path, _)| path).collect()
    }

    /// Returns the changes that a move would leave behind.
    pub fn list_causes(&self) -> Vec<Cause> {
        let state = self.state.lock();
        let (entries, gap) = (state.entries.clone(), state.gap.clone());
        drop(state);
        let mut causes = Vec::from_iter(gap);
        let mut listed_path: Option<PathBuf> = None;
        for (path, entry) in entries {
            let is_temporary = self.options.classify_path(&path) == PathClass::Temporary;
            if causes.len() < MAX_LISTED_PATH_COUNT && self.root.is_out_of_reach(&path) {
                causes.push(format!("has written {}, which cannot be read", path.display()));
                continue;
            }
            if is_temporary && (entry.original.is_none() || is_runtime_cache(&path))
                || listed_path.as_ref().is_some_and(|ancestor| path.starts_with(ancestor))
                || causes.len() >= MAX_LISTED_PATH_COUNT
            {
                continue;
            }
            let current = self.find_version(&path);
            if entry.is_changed(current.as_ref()) && (current.is_some() || !self.is_hidden(&path)) {
                let verb = if current.is_some() { "written" } else { "removed" };
                let name = path.display();
                causes.push(format!("has {verb} {name}, which is neither shared nor disposable"));
                listed_path = Some(path);
            }
        }
        causes.into_iter().map(Cause::Attribute).collect()
    }

    /// Returns whether the program has a private entry in place of the host's that contains `path`.
    /// It moves, and then hides the target's entry too.
    fn is_hidden(&self, path: &Path) -> bool {
        self.options.paths.private.iter().any(|directory| {
            let relative_path = path.strip_prefix(&directory.alias_path).ok();
            relative_path.and_then(|it| it.iter().next()).is_some_and(|name| {
                let entry = self.root.translate_path(&directory.path.join(name));
                entry.symlink_metadata().is_ok() && !is_link_into(&entry, &directory.alias_path)
            })
        })
    }

    fn find_version(&self, path: &Path) -> Option<Version> {
        self.root.find_metadata(path).as_ref().map(Version::new)
    }
}
