//! The layout of the agent's data directory. Only `services` has to survive a reboot.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io::{self, Read},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use rustix::fs::{Mode, OFlags};
use splice_proto::id::InstanceId;

use crate::{process::ProcessRecord, syscalls::MARKER_DESCRIPTOR};

/// In an instance's directory: its `LaunchFile`.
pub(crate) const LAUNCH_FILE_NAME: &str = "launch.json";
/// In an instance's directory: its `ProcessRecord`.
pub(crate) const RECORD_FILE_NAME: &str = "process.v1.json";
/// In an instance's directory: an empty file that its processes inherit as open descriptors.
pub(crate) const MARKER_FILE_NAME: &str = "splice-instance";

/// An instance can write its launch file. The agent's own has a few KiB, mostly certificates.
const MAX_LAUNCH_FILE_BYTES: u64 = 4 << 20;

const LOCK_ATTEMPT_COUNT: u32 = 40;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// The canonical path of a data directory.
#[derive(Clone)]
pub(crate) struct DataDirectory(PathBuf);

impl DataDirectory {
    pub fn create(path: &Path) -> Result<Self> {
        let create = || {
            create_private_directory(path)?;
            let directory = Self(path.canonicalize()?);
            create_private_directory(&directory.instances_path())?;
            create_private_directory(&directory.logs_path())?;
            io::Result::Ok(directory)
        };
        create().with_context(|| format!("cannot create data_directory {}", path.display()))
    }

    /// Excludes other agents while the returned file is open. A child of a killed agent holds the
    /// lock until it has executed its command, so every child is visible once this returns.
    pub async fn lock(&self) -> Result<File> {
        let file = File::open(&self.0)?;
        for _ in 0..LOCK_ATTEMPT_COUNT {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => tokio::time::sleep(LOCK_RETRY_INTERVAL).await,
                result => return Ok(result.map(|()| file)?),
            }
        }
        bail!("another agent uses data_directory {}", self.0.display())
    }

    /// Recreates the directory if it was removed, and fails if a launch could not write its files.
    pub fn check_writable(&self) -> io::Result<()> {
        create_private_directory(&self.instances_path())?;
        let probe_file = self.0.join("probe");
        fs::write(&probe_file, "probe").and(fs::remove_file(&probe_file))
    }

    pub fn services_path(&self) -> PathBuf {
        self.0.join("services")
    }

    pub fn get_programs_path(&self) -> PathBuf {
        self.0.join("programs")
    }

    pub fn get_relay_socket_path(&self) -> PathBuf {
        self.0.join("relay.sock")
    }

    pub fn revocations_path(&self) -> PathBuf {
        self.0.join("revocations.json")
    }

    /// `agent --stop-instances` creates this file, and locks it while it runs.
    pub fn get_shutdown_marker_path(&self) -> PathBuf {
        self.0.join("shutdown")
    }

    pub fn logs_path(&self) -> PathBuf {
        self.0.join("logs")
    }

    pub fn instance_path(&self, instance_id: InstanceId) -> PathBuf {
        self.instances_path().join(instance_id.to_string())
    }

    pub fn load_record(&self, instance_id: InstanceId) -> Option<ProcessRecord> {
        load_json(&self.instance_path(instance_id).join(RECORD_FILE_NAME))
    }

    /// Records an adopted process, in place of a record that is missing or incomplete.
    pub fn save_record(&self, instance_id: InstanceId, record: &ProcessRecord) {
        let directory = self.instance_path(instance_id);
        let path = directory.join(RECORD_FILE_NAME);
        let _ = fs::remove_file(&path);
        if let Err(error) = create_private_directory(&directory).and_then(|()| record.save(&path)) {
            tracing::warn!(%instance_id, %error, "cannot record the adopted process");
        }
    }

    pub fn list_instances(&self) -> io::Result<Vec<InstanceId>> {
        let entries = fs::read_dir(self.instances_path())?.collect::<io::Result<Vec<_>>>()?;
        Ok(entries.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect())
    }

    pub fn remove_instance(&self, instance_id: InstanceId) {
        if let Err(error) =
            crate::archived_directories::remove_tree(&self.instance_path(instance_id))
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%instance_id, %error, "cannot remove the instance's directory");
        }
    }

    fn instances_path(&self) -> PathBuf {
        self.0.join("instances")
    }
}

/// Returns `None` if the file is missing or incomplete. No instance may be able to write it.
pub(crate) fn load_json<T: serde::de::DeserializeOwned>(path: &Path) -> Option<T> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

/// Returns `None` if the launch file in `instance_directory` is missing or incomplete, or is not a
/// regular file of at most [`MAX_LAUNCH_FILE_BYTES`].
pub(crate) fn load_launch_file<T: serde::de::DeserializeOwned>(
    instance_directory: &Path,
) -> Option<T> {
    // Opening a FIFO would block.
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let path = instance_directory.join(LAUNCH_FILE_NAME);
    let file = File::from(rustix::fs::open(&path, flags, Mode::empty()).ok()?);
    let metadata =
        file.metadata().ok().filter(|it| it.is_file() && it.len() <= MAX_LAUNCH_FILE_BYTES)?;
    let mut bytes = Vec::new();
    // The file may grow after the check.
    file.take(metadata.len()).read_to_end(&mut bytes).ok()?;
    serde_json::from_slice(&bytes).ok()
}

pub(crate) fn create_private_directory(path: &Path) -> io::Result<()> {
    // On a stalled disk, `mkdir` blocks even if the directory exists.
    if path.is_dir() { Ok(()) } else { DirBuilder::new().recursive(true).mode(0o700).create(path) }
}

/// Returns the instance, and its directory, whose marker is open in `pid`.
pub fn read_marker(pid: i32) -> Option<(InstanceId, PathBuf)> {
    [0, MARKER_DESCRIPTOR].into_iter().find_map(|descriptor| {
        let target = fs::read_link(format!("/proc/{pid}/fd/{descriptor}")).ok()?;
        let file_name = target.file_name()?.to_str()?.trim_end_matches(" (deleted)");
        let directory = target.parent().filter(|_| file_name == MARKER_FILE_NAME)?;
        Some((directory.file_name()?.to_str()?.parse().ok()?, directory.to_owned()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn launch_file_above_the_size_limit_is_not_loaded() {
        let directory = tempfile::tempdir().unwrap();
        for (byte_count, expected) in
            [(MAX_LAUNCH_FILE_BYTES, Some(7)), (MAX_LAUNCH_FILE_BYTES + 1, None)]
        {
            let content = format!("7{}", " ".repeat(byte_count as usize - 1));
            fs::write(directory.path().join(LAUNCH_FILE_NAME), content).unwrap();
            assert_eq!(load_launch_file::<u32>(directory.path()), expected);
        }
    }

    #[test]
    fn launch_file_that_is_a_fifo_does_not_block() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(LAUNCH_FILE_NAME);
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, Mode::RWXU).unwrap();
        assert_eq!(load_launch_file::<u32>(directory.path()), None);
    }
}
