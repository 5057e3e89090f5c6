//! Kills the processes that an exited instance left outside its process group.

use std::{
    fs,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use nix::unistd::getsid;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use splice_api::LAUNCH_FILE_VARIABLE;

use crate::{
    directory::read_marker,
    process::{ProcessRecord, has_exited, iter_pids},
};

/// Limits the wait for a process that SIGKILL cannot end yet, such as one in a hung disk read.
const KILL_TIMEOUT: Duration = Duration::from_secs(1);
const SCAN_INTERVAL: Duration = Duration::from_millis(5);

/// What identifies the descendants of an instance whose first process has exited.
pub(crate) struct ExitedInstance {
    pub directory: PathBuf,
    /// The first process, which led the instance's session.
    pub leader: ProcessRecord,
}

/// Kills each process that has the session, the marker or the launch file of one of `instances`.
/// It reads all of `/proc` and blocks.
pub(crate) fn kill_descendants(instances: &[ExitedInstance]) {
    let deadline = Instant::now() + KILL_TIMEOUT;
    // A process may fork between the scan and the signal, so the scan repeats until it finds none.
    while signal_descendants(instances) > 0 && Instant::now() < deadline {
        std::thread::sleep(SCAN_INTERVAL);
    }
}

fn signal_descendants(instances: &[ExitedInstance]) -> usize {
    let signal_process = |&pid: &i32| {
        let pidfd = Pid::from_raw(pid).and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
        // Matching again after the open proves that the descriptor refers to a descendant.
        pidfd.is_some_and(|pidfd| {
            is_descendant(pid, instances)
                && !has_exited(&pidfd)
                && pidfd_send_signal(&pidfd, Signal::KILL).is_ok()
        })
    };
    let pids = iter_pids().into_iter().flatten();
    pids.filter(|&pid| is_descendant(pid, instances)).filter(signal_process).count()
}

pub(crate) fn is_descendant(pid: i32, instances: &[ExitedInstance]) -> bool {
    let session_id = getsid(Some(nix::unistd::Pid::from_raw(pid))).map_or(0, |id| id.as_raw());
    let directory = read_instance_directory(pid);
    instances.iter().any(|instance| {
        directory.as_ref() == Some(&instance.directory)
            || (session_id == instance.leader.pid && !instance.leader.is_pid_reused())
    })
}

/// Returns the directory of the instance whose marker or launch file `pid` has inherited.
pub(crate) fn read_instance_directory(pid: i32) -> Option<PathBuf> {
    read_marker(pid).map(|(_, path)| path).or_else(|| read_launch_directory(pid))
}

fn read_launch_directory(pid: i32) -> Option<PathBuf> {
    let environment = fs::read(format!("/proc/{pid}/environ")).ok()?;
    let launch_file = environment.split(|byte| *byte == 0).find_map(|entry| {
        entry.strip_prefix(LAUNCH_FILE_VARIABLE.as_bytes())?.strip_prefix(b"=")
    })?;
    Some(Path::new(std::ffi::OsStr::from_bytes(launch_file)).parent()?.to_owned())
}
