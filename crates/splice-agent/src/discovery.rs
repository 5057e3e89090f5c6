//! Finds the processes that an earlier run of the agent started.
//!
//! Overlooking one would report a running instance as exited, so there are three independent sources.
//! The record on disk misses a process after a crash right behind its start, or a loss of the disk.
//! The marker misses one that has both redirected its input and closed its other descriptors.
//! The environment misses one that has overwritten it, as a change of the process title does.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use splice_proto::id::InstanceId;

use crate::{
    descendants::read_instance_directory,
    directory::DataDirectory,
    process::{Process, ProcessRecord, iter_pids},
};

/// Returns each instance that was started from `directory`, with its process if it still runs.
/// A process of `listed_ids` is also found if it was started from another data directory.
pub(crate) fn find_instances(
    directory: &DataDirectory,
    listed_ids: &HashSet<InstanceId>,
) -> Result<HashMap<InstanceId, Option<Process>>> {
    let (mut instances, mut recorded_ids) = (HashMap::new(), HashSet::new());
    for instance_id in directory.list_instances()? {
        let record = directory.load_record(instance_id);
        recorded_ids.extend(record.is_some().then_some(instance_id));
        instances.insert(instance_id, record.map_or(Ok(None), Process::adopt)?);
    }
    let mut marked_processes = Vec::new();
    for pid in iter_pids().context("cannot list /proc")? {
        if let Some(path) = read_instance_directory(pid)
            && let Some(instance_id) = path.file_name().and_then(|it| it.to_str()?.parse().ok())
            && !recorded_ids.contains(&instance_id)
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
            process.iter().for_each(|it| directory.save_record(instance_id, it.record()));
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
    fn process_without_a_marker_is_found_and_recorded_in_another_directory() {
        let root = tempfile::tempdir().unwrap();
        let instance_id = InstanceId(std::process::id().into());
        let launch_file = root.path().join(format!("lost/{instance_id}/launch.json"));
        let mut command = Command::new("sleep");
        command.arg("60").env(splice_api::LAUNCH_FILE_VARIABLE, launch_file);
        let process = Process::spawn(&mut command).unwrap();
        // The environment appears only at the end of the exec.
        while read_instance_directory(process.record().pid).is_none() {}
        let directory = DataDirectory::create(root.path()).unwrap();
        let counts = [HashSet::from([instance_id]), HashSet::new()].map(|listed_ids| {
            find_instances(&directory, &listed_ids).unwrap().into_values().flatten().count()
        });
        process.kill_group();
        assert_eq!(counts, [1, 1]);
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
