//! What a move does with the child's files outside its working directory.

use std::{
    env,
    path::{self, Path, PathBuf},
};

use anyhow::{Result, ensure};
use splice_image::{PathOptions, PrivateDirectory};
use splice_namespace::Namespaces;

const TEMPORARY_DIRECTORIES: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];

#[derive(Debug, Clone, clap::Args)]
pub(crate) struct PathArguments {
    /// Every host has the same files at or below this path, as on a network file system. COMMAND
    /// may write them and still move. It may be repeated.
    #[arg(long = "shared-path", value_name = "PATH", value_parser = parse_path)]
    shared_paths: Vec<PathBuf>,
    /// What COMMAND writes at or below this path, such as logs, may stay behind when it moves. It
    /// may be repeated.
    #[arg(long = "disposable-path", value_name = "PATH", value_parser = parse_path)]
    disposable_paths: Vec<PathBuf>,
}

impl PathArguments {
    pub(super) fn create_options(&self, namespaces: &Namespaces) -> PathOptions {
        let own_directory = env::var_os("TMPDIR").map(PathBuf::from).filter(|it| it.is_absolute());
        let temporary = TEMPORARY_DIRECTORIES.map(PathBuf::from).into_iter().chain(own_directory);
        PathOptions {
            shared: self.shared_paths.iter().map(|path| resolve_path(path)).collect(),
            disposable: self.disposable_paths.iter().map(|path| resolve_path(path)).collect(),
            temporary: temporary.map(|path| resolve_path(&path)).collect(),
            // A `--working-directory` is never copied or deleted, not even below `/tmp`.
            persistent: env::current_dir().into_iter().collect(),
            private: Vec::from_iter(namespaces.get_private_directories().iter().cloned().map(
                |it| PrivateDirectory {
                    path: it.path,
                    alias_path: it.alias_path,
                    storage_path: it.storage_path,
                },
            )),
        }
    }

    /// Returns whether a new child gets private temporary directories. A link can stand only for an
    /// existing directory, so any other declared path in one of them needs the host's.
    pub(crate) fn allows_private_directories(&self, namespaces: &Namespaces) -> bool {
        let PathOptions { shared, disposable, persistent, private, .. } =
            self.create_options(namespaces);
        let has_link = |path: &PathBuf, directory: &Path| match path.strip_prefix(directory) {
            Ok(rest) => rest.iter().next().is_some_and(|name| directory.join(name).is_dir()),
            Err(_) => true,
        };
        let mut paths = shared.iter().chain(&disposable).chain(&persistent);
        !private.is_empty() && paths.all(|path| private.iter().all(|it| has_link(path, &it.path)))
    }
}

fn parse_path(text: &str) -> Result<PathBuf> {
    ensure!(!text.contains('*'), "expected a file or a directory, not a pattern");
    Ok(path::absolute(text)?)
}

/// Resolves the symbolic links of the part that exists.
fn resolve_path(path: &Path) -> PathBuf {
    let resolve = |prefix: &Path| {
        Some(
            prefix
                .canonicalize()
                .ok()?
                .join(path.strip_prefix(prefix).ok()?)
                .components()
                .collect(),
        )
    };
    path.ancestors().find_map(resolve).unwrap_or_else(|| path.into())
}
