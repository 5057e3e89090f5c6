//! What a move does with the file at each path.

use std::borrow::Cow;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use crate::{PathOptions, PrivateDirectory, ProgramOptions};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathClass {
    /// It moves with the working directory, or with a private temporary directory.
    WorkingDirectory,
    /// It moves if the program has created it.
    Temporary,
    /// The target has the same file.
    Shared,
    /// It stays behind, and the program does not need it.
    Disposable,
    /// It stays behind, so a change refuses the move.
    Host,
}

impl PathOptions {
    /// The lists have the host's paths, which a private directory may cover.
    pub(crate) fn apply_aliases(&mut self) {
        let Self { shared, disposable, temporary, persistent, private } = self;
        for path in [shared, disposable, temporary, persistent].into_iter().flatten() {
            let find_alias = |it: &PrivateDirectory| replace_prefix(path, &it.path, &it.alias_path);
            if let Some(alias) = private.iter().find_map(find_alias) {
                *path = alias;
            }
        }
    }
}

impl ProgramOptions {
    /// `/proc` shows the host's path for a file that was opened elsewhere, and then renamed into
    /// a directory that moves. This returns the program's.
    pub(crate) fn normalize_path<'a>(&self, path: &'a Path) -> Cow<'a, Path> {
        let host_path = self.remove_alias(path);
        let mut mounts = self.iter_own_mounts();
        mounts
            .find_map(|(own, host)| replace_prefix(&host_path, host, own))
            .map_or(path.into(), Cow::Owned)
    }

    /// Returns the caller's name for the program's `path`.
    pub(crate) fn get_host_path(&self, path: &Path) -> PathBuf {
        let mut mounts = self.iter_own_mounts();
        (mounts.find_map(|(own, host)| replace_prefix(path, own, host)))
            .unwrap_or_else(|| self.remove_alias(path).into_owned())
    }

    /// Returns the program's and the caller's path of each directory that moves whole.
    fn iter_own_mounts(&self) -> impl Iterator<Item = (&PathBuf, &PathBuf)> {
        let working = self.working_directory.iter().zip(&self.host_working_directory);
        working.chain(self.paths.private.iter().map(|it| (&it.path, &it.storage_path)))
    }

    fn remove_alias<'a>(&self, path: &'a Path) -> Cow<'a, Path> {
        let mut directories = self.paths.private.iter();
        let host_path = directories.find_map(|it| replace_prefix(path, &it.alias_path, &it.path));
        host_path.map_or(path.into(), Cow::Owned)
    }

    pub(crate) fn classify_path(&self, path: &Path) -> PathClass {
        let path = &*self.normalize_path(path);
        let private = self.paths.private.iter().map(|it| &it.path);
        if self.working_directory.iter().chain(private).any(|it| path.starts_with(it)) {
            return PathClass::WorkingDirectory;
        }
        // The longest prefix decides, and the last of equal ones.
        let groups = [
            (&self.paths.temporary, PathClass::Temporary),
            (&self.paths.persistent, PathClass::Host),
            (&self.paths.disposable, PathClass::Disposable),
            (&self.paths.shared, PathClass::Shared),
        ];
        let prefixes = groups.iter().flat_map(|(paths, class)| paths.iter().map(|it| (it, *class)));
        let matches = prefixes.filter(|(prefix, _)| path.starts_with(prefix));
        match matches.max_by_key(|(prefix, _)| prefix.components().count()) {
            Some((_, class)) if class != PathClass::Host => class,
            _ if path.iter().any(|name| name == "__pycache__") => PathClass::Disposable,
            _ => PathClass::Host,
        }
    }

    /// Returns the temporary directory that contains `path`.
    pub(crate) fn find_temporary_directory(&self, path: &Path) -> Option<&PathBuf> {
        let directories = self.paths.temporary.iter().filter(|it| path.starts_with(it));
        directories.max_by_key(|directory| directory.components().count())
    }
}

fn replace_prefix(path: &Path, prefix: &Path, replacement: &Path) -> Option<PathBuf> {
    Some(replacement.iter().chain(path.strip_prefix(prefix).ok()?).collect())
}

/// Returns whether `path` is part of the JVM's performance counters. Every JVM of a user writes
/// and cleans up that directory, and names its file after its pid, which is 2 in every service.
pub fn is_runtime_cache(path: &Path) -> bool {
    path.iter().any(|name| name.as_bytes().starts_with(b"hsperfdata_"))
}
