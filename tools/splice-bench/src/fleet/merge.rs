//! Reads the result files of a run on several machines.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use splice_lab::files::read_json;

use super::{DRIVER_RESULT_FILE, MACHINE_RESULT_PREFIX};
use crate::{driver::RESULT_FORMAT_VERSION, report::RunReport};

/// Returns the report of the run whose result files are anywhere under `directory`.
pub fn merge_results(directory: &Path) -> Result<RunReport> {
    let driver_files = find_json_files(directory, DRIVER_RESULT_FILE)?;
    let [driver_file] = &driver_files[..] else {
        let (name, count) = (directory.display(), driver_files.len());
        bail!("{name} contains {count} files named {DRIVER_RESULT_FILE}, expected 1");
    };
    let machine_files = find_json_files(directory, MACHINE_RESULT_PREFIX)?;
    let machines = machine_files.iter().map(|file| read_json(file, RESULT_FORMAT_VERSION));
    let driver = read_json(driver_file, RESULT_FORMAT_VERSION)?;
    Ok(RunReport::new(driver, machines.collect::<Result<_>>()?))
}

fn find_json_files(directory: &Path, prefix: &str) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    let entries = fs::read_dir(directory);
    for entry in entries.with_context(|| format!("cannot list {}", directory.display()))? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if entry.file_type()?.is_dir() {
            files.extend(find_json_files(&entry.path(), prefix)?);
        } else if name.starts_with(prefix) && name.ends_with(".json") {
            files.push(entry.path());
        }
    }
    Ok(files)
}
