//! What a move does with the file at each path.

use std::borrow::Cow;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use crate::ProgramOptions;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathClass {
    /// It moves with the working directory.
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

impl ProgramOptions {
    /// `/proc` shows the host's path for a file that was opened elsewhere, and then renamed into
    /// the working directory. This returns the program's.
    pub(crate) fn normalize_path<'a>(&self, path: &'a Path) -> Cow<'a, Path> {
        let relative_path =
            self.host_working_directory.as_ref().and_then(|it| path.strip_prefix(it).ok());
        match self.working_directory.as_ref().zip(relative_path) {
            Some((directory, relative_path)) => {
                directory.iter().chain(relative_path).collect::<PathBuf>().into()
            }
            None => path.into(),
        }
    }

    pub(crate) fn classify_path(&self, path: &Path) -> PathClass {
        let path = &*self.normalize_path(path);
        if self.working_directory.as_ref().is_some_and(|directory| path.starts_with(directory)) {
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

/// Returns whether `path` is part of the JVM's performance counters. Every JVM of a user writes
/// and cleans up that directory, and names its file after its pid, which is 2 in every service.
pub fn is_runtime_cache(path: &Path) -> bool {
    path.iter().any(|name| name.as_bytes().starts_with(b"hsperfdata_"))
}
