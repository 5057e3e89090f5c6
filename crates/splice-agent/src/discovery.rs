//! Finds the processes that an earlier run of the agent started.
//!
//! Overlooking one would report a running instance as exited, so there are two independent sources.
//! The record on disk misses a process after a crash right behind its start, or a loss of the disk.
//! The marker misses one that has both redirected its input and closed its other descriptors.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use splice_proto::id::InstanceId;

use crate::{
    directory::{DataDirectory, read_marker},
    process::{Process, ProcessRecord, iter_pids},
};

/// Returns each instance that was started from `directory`, with its process if it still runs.
/// A process of `listed_ids` is also found if it was started from another data directory.
pub(crate) fn find_instances(
    directory: &DataDirectory,
    listed_ids: &HashSet<InstanceId>,
) -> Result<HashMap<InstanceId, Option<Process>>> {
    let mut instances = HashMap::new();
    for instance_id in directory.list_instances()? {
        let record = directory.load_record(instance_id);
        instances.insert(instance_id, record.map_or(Ok(None), Process::adopt)?);
    }
    let mut marked_processes = Vec::new();
    for pid in iter_pids().context("cannot list /proc")? {
        if let Some((instance_id, path)) = read_marker(pid)
            && (path == directory.instance_path(instance_id) || listed_ids.contains(&instance_id))
            && let Some(record) = ProcessRecord::read_from_proc(pid)?
        {
            marked_processes.push((instance_id, record));
        }
    }
    // Descendants inherit the marker. The oldest process is the one that the agent started.
    marked_processes.sort_by_key(|(_, record)| (record.start_time, record.pid != record.group_id));
    for (instance_id, record) in marked_processes {
        if let process @ None = instances.entry(instance_id).or_default() {
            *process = Process::adopt(record)?;
        }
    }
    Ok(instances)
}

#[cfg(test)]
mod tests {
    use std::{
        fs::{self, File},
        path::Path,
        process::Command,
    };

    use super::*;
    use crate::directory::RECORD_FILE_NAME;
    use crate::directory::{MARKER_FILE_NAME, create_private_directory};

    const INSTANCE_ID: InstanceId = InstanceId(7);

    fn spawn_instance(directory: &DataDirectory, has_marker: bool) -> Process {
        let path = directory.instance_path(INSTANCE_ID);
        create_private_directory(&path).unwrap();
        let input = File::create(path.join(if has_marker { MARKER_FILE_NAME } else { "other" }));
        let process =
            Process::spawn(Command::new("sleep").arg("60").stdin(input.unwrap())).unwrap();
        process.record().save(&path.join(RECORD_FILE_NAME)).unwrap();
        process
    }

    #[test]
    fn process_is_found_by_either_source() {
        for is_disk_lost in [false, true] {
            let root = tempfile::tempdir().unwrap();
            let process =
                spawn_instance(&DataDirectory::create(root.path()).unwrap(), is_disk_lost);
            if is_disk_lost {
                fs::remove_dir_all(&root).unwrap();
            }
            let find_pid = |path: &Path| {
                let found = find_instances(&DataDirectory::create(path).unwrap(), &HashSet::new());
                Some(found.unwrap().remove(&INSTANCE_ID)??.record().pid)
            };
            assert_eq!(find_pid(tempfile::tempdir().unwrap().path()), None);
            assert_eq!(find_pid(root.path()), Some(process.record().pid));
            process.kill_group();
        }
    }

    #[test]
    fn reused_pid_is_not_adopted() {
        let root = tempfile::tempdir().unwrap();
        let process = spawn_instance(&DataDirectory::create(root.path()).unwrap(), false);
        let mut record = process.record().clone();
        record.start_time -= 1;
        assert!(Process::adopt(record).unwrap().is_none());
        process.kill_group();
    }
}
