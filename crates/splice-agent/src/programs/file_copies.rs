//! Selects the files to keep of a program that has no declared directory.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use super::{Program, ProgramFile, is_executable, tree::copy_file};

const MAX_FILE_BYTES: u64 = 128 << 20;
const MAX_TOTAL_BYTES: u64 = 512 << 20;
/// These are large, and a deployment of a service does not replace them.
const RUNTIME_NAMES: [&str; 5] = ["java", "node", "python", "python3", "splice"];

impl Program {
    /// Returns the files to copy, and the others, which must be unchanged when the copies start.
    pub(super) fn partition_files(&self) -> (Vec<ProgramFile>, Vec<ProgramFile>) {
        let mut total_bytes = 0;
        self.files.iter().cloned().partition(|file @ (path, metadata)| {
            let is_runtime = is_executable(file)
                && path.file_stem().is_some_and(|it| RUNTIME_NAMES.iter().any(|name| it == *name));
            let is_copied =
                !is_runtime && metadata.len() <= MAX_FILE_BYTES.min(MAX_TOTAL_BYTES - total_bytes);
            total_bytes += if is_copied { metadata.len() } else { 0 };
            is_copied
        })
    }
}

/// Returns the paths of `count` copies in `directory`, in the order of their originals.
pub(super) fn list_copy_paths(directory: &Path, count: usize) -> Vec<PathBuf> {
    (0..count).map(|index| directory.join(index.to_string())).collect()
}

/// Copies `files` to the new `directory`, unless one of them `is_protected` from instances.
pub(super) fn copy_files(
    files: &[ProgramFile],
    directory: &Path,
    is_protected: impl Fn(&Path) -> io::Result<bool>,
) -> io::Result<()> {
    fs::create_dir(directory)?;
    for ((path, metadata), target) in files.iter().zip(list_copy_paths(directory, files.len())) {
        let source = path.canonicalize()?;
        if is_protected(&source)? {
            return Err(io::Error::other(format!("{source:?} is among the agent's files")));
        }
        copy_file(&source, &target, metadata)?;
    }
    Ok(())
}
