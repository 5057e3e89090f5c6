//! The file by which a running agent learns of `--stop-instances`, and tells control in heartbeats.

use std::{
    fs::{self, File},
    io,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant, SystemTime},
};

use crate::directory::DataDirectory;

/// Control avoids the host for this long after `stop_instances` has ended, or until the agent restarts.
const POWER_OFF_PERIOD: Duration = Duration::from_secs(300);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Returns whether `stop_instances` is running.
pub(crate) fn is_stopping_instances(directory: &DataDirectory) -> bool {
    File::open(directory.get_shutdown_marker_path())
        .is_ok_and(|marker| marker.try_lock_shared().is_err())
}

pub(crate) fn expects_power_off(directory: &DataDirectory) -> bool {
    let time = fs::metadata(directory.get_shutdown_marker_path()).and_then(|it| it.modified());
    time.is_ok_and(|time| time.elapsed().unwrap_or_else(|it| it.duration()) < POWER_OFF_PERIOD)
}

/// Ends the effect of a finished `stop_instances`.
pub(crate) fn remove_marker(directory: &DataDirectory) {
    if !is_stopping_instances(directory) {
        let _ = fs::remove_file(directory.get_shutdown_marker_path());
    }
}

/// Returns whether a write to the data directory blocks. A child process tries it, because a
/// blocked thread would keep this process from exiting.
pub(super) fn is_disk_stalled(directory: &DataDirectory) -> bool {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", r#": >> "$1""#, "splice-probe"]).arg(directory.get_shutdown_marker_path());
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    let Ok(mut child) = command.spawn() else { return false };
    let deadline = Instant::now() + PROBE_TIMEOUT;
    while matches!(child.try_wait(), Ok(None)) {
        if Instant::now() >= deadline {
            return true;
        }
        thread::sleep(PROBE_POLL_INTERVAL);
    }
    false
}

pub(super) fn lock_marker(directory: &DataDirectory) -> io::Result<File> {
    let marker = File::create(directory.get_shutdown_marker_path())?;
    marker.lock()?;
    marker.set_modified(SystemTime::now())?;
    Ok(marker)
}
