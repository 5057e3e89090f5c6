//! Directories and JSON files of test clusters.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};
use splice_init::layout::write_atomically;

/// Creates `directory` if it is missing, and returns its canonical path.
pub fn create_directory(directory: &Path) -> Result<PathBuf> {
    fs::create_dir_all(directory)
        .and_then(|()| directory.canonicalize())
        .with_context(|| format!("cannot create directory {}", directory.display()))
}

/// Copies the tree at `source` to `destination` durably, with its permissions.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    create_directory(destination)?;
    let entries =
        fs::read_dir(source).with_context(|| format!("cannot list {}", source.display()))?;
    for entry in entries {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), &target)
                .and_then(|_| fs::File::open(&target)?.sync_all())
                .with_context(|| format!("cannot write {}", target.display()))?;
        }
    }
    Ok(())
}

/// Replaces `path` with `value` as compact JSON.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_atomically(path, serde_json::to_vec(value)?)
}

/// Parses the JSON file at `path`, whose `format_version` field must equal `expected_version`.
pub fn read_json<T: DeserializeOwned>(path: &Path, expected_version: u32) -> Result<T> {
    let parse = || -> Result<T> {
        let document: serde_json::Value = serde_json::from_slice(&fs::read(path)?)?;
        let version = &document["format_version"];
        anyhow::ensure!(
            *version == expected_version,
            "format_version is {version}, expected {expected_version}"
        );
        Ok(serde_json::from_value(document)?)
    };
    parse().with_context(|| format!("cannot read {}", path.display()))
}
