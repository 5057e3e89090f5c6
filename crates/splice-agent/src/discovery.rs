//! Finds the processes that an earlier run of the agent started.
//!
//! Overlooking one would report a running instance as exited, so there are two independent sources.
//! The record on disk misses a process after a crash right behind its start, or a loss of the disk.
//! The marker misses one that has both redirected its input and closed its other descriptors.

use std::{
    collections::{HashMap, HashSet},
    fs,
    os::fd::RawFd,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use splice_proto::id::InstanceId;

use crate::{
    directory::{DataDirectory, MARKER_FILE_NAME, RECORD_FILE_NAME},
    process::{Process, ProcessRecord},
    syscalls::MARKER_DESCRIPTOR,
};

const KILL_TIMEOUT: Duration = Duration::from_secs(10);

/// Kills every instance of the agent with `data_directory`, and waits for their exit.
/// That agent must not be running.
pub fn stop_instances(data_directory: &Path) -> Result<()> {
    let directory = DataDirectory::create(data_directory)?;
    let instances = find_instances(&directory, &HashSet::new())?;
    instances.values().flatten().for_each(Process::kill_group);
    let deadline = Instant::now() + KILL_TIMEOUT;
    for (instance_id, process) in instances {
        while process.as_ref().is_some_and(|process| !process.has_exited()) {
            anyhow::ensure!(
                Instant::now() < deadline,
                "instance {instance_id} did not exit after SIGKILL"
            );
            std::thread::sleep(Duration::from_millis(2));
        }
        directory.remove_instance(instance_id);
    }
    Ok(())
}

/// Returns each instance that was started from `directory`, with its process if it still runs.
/// A process of `listed_ids` is also found if it was started from another data directory.
pub(crate) fn find_instances(
    directory: &DataDirectory,
    listed_ids: &HashSet<InstanceId>,
) -> Result<HashMap<InstanceId, Option<Process>>> {
    let mut instances = HashMap::new();
    for instance_id in directory.list_instances()? {
        let record =
            ProcessRecord::load(&directory.instance_path(instance_id).join(RECORD_FILE_NAME));
        instances.insert(instance_id, record.map_or(Ok(None), Process::adopt)?);
    }
    let mut marked_processes = Vec::new();
    for entry in fs::read_dir("/proc").context("cannot list /proc")? {
        if let Some(pid) = entry?.file_name().to_str().and_then(|name| name.parse().ok())
            && let Some((instance_id, path)) = [0, MARKER_DESCRIPTOR]
                .into_iter()
                .find_map(|descriptor| read_marker(pid, descriptor))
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

/// Returns the instance, and its directory, whose marker is open as `descriptor` in `pid`.
fn read_marker(pid: i32, descriptor: RawFd) -> Option<(InstanceId, PathBuf)> {
    let target = fs::read_link(format!("/proc/{pid}/fd/{descriptor}")).ok()?;
    let file_name = target.file_name()?.to_str()?.trim_end_matches(" (deleted)");
    let directory = target.parent().filter(|_| file_name == MARKER_FILE_NAME)?;
    Some((directory.file_name()?.to_str()?.parse().ok()?, directory.to_owned()))
}

#[cfg(test)]
mod tests {
    use std::{fs::File, process::Command};

    use super::*;
    use crate::directory::create_private_directory;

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
            stop_instances(tempfile::tempdir().unwrap().path()).unwrap();
            assert!(!process.has_exited(), "the instance of another agent must keep running");
            stop_instances(root.path()).unwrap();
            assert!(process.has_exited());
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
