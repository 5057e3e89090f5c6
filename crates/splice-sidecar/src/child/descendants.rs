//! Keeps the child and its descendants from outliving the sidecar. See `journal/sidecar-child.md`.

use std::{
    fs, io,
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
};

use procfs::process::{Process, all_processes};
use rustix::process::{
    Pid, Signal, WaitOptions, getpid, kill_process, set_child_subreaper,
    set_parent_process_death_signal, waitpid,
};

/// It ignores the signals that a service manager sends to every process of the sidecar's unit.
const WATCHDOG_SCRIPT: &str = r#"trap '' HUP INT TERM; read line; kill -s KILL -- "-$1""#;

/// Starts `command` in a process group of its own, so that a signal to the sidecar's group does not
/// destroy the state before it has moved. The sidecar adopts the command's orphaned descendants.
#[expect(unsafe_code, reason = "the parent death signal must be set between fork and exec")]
pub(super) fn spawn_group_leader(command: &mut Command) -> io::Result<Pid> {
    set_child_subreaper(Some(getpid()))?;
    // SAFETY: the closure makes one system call, and does not allocate.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    Ok(Pid::from_child(&command.process_group(0).spawn()?))
}

/// Starts a process that kills the group `group_id` once its `stdin` closes, which covers a
/// sidecar that is killed itself.
pub(super) fn spawn_watchdog(group_id: Pid) -> Option<Child> {
    Command::new("/bin/sh")
        .args(["-c", WATCHDOG_SCRIPT, "splice-watchdog", &group_id.as_raw_nonzero().to_string()])
        .env_clear()
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .process_group(0)
        .spawn()
        .inspect_err(|error| tracing::warn!(%error, "cannot start /bin/sh as the child's watchdog"))
        .ok()
}

/// Kills and reaps every descendant, whatever its group or session. Each pass adopts the next level.
pub(super) fn kill_descendants(spared_pids: &[Pid]) {
    loop {
        let mut pids = list_children();
        pids.retain(|&pid| !spared_pids.contains(&pid) && kill_process(pid, Signal::KILL).is_ok());
        if pids.is_empty() {
            return;
        }
        for pid in pids {
            let _ = waitpid(Some(pid), WaitOptions::empty());
        }
    }
}

/// Returns whether `pid` descends from the sidecar. Orphans do, because the sidecar adopts them.
pub(crate) fn is_descendant(pid: Pid) -> bool {
    let read_parent =
        |pid: &Pid| Pid::from_raw(Process::new(pid.as_raw_nonzero().get()).ok()?.stat().ok()?.ppid);
    std::iter::successors(read_parent(&pid), read_parent).any(|ancestor| ancestor == getpid())
}

pub(super) fn list_children() -> Vec<Pid> {
    let pids: Vec<_> = match fs::read_to_string("/proc/thread-self/children") {
        Ok(list) => list.split_whitespace().filter_map(|pid| pid.parse().ok()).collect(),
        // The kernel is built without `CONFIG_PROC_CHILDREN`.
        Err(_) => (all_processes().into_iter().flatten())
            .filter_map(|process| process.ok()?.stat().ok())
            .filter_map(|stat| (Pid::from_raw(stat.ppid) == Some(getpid())).then_some(stat.pid))
            .collect(),
    };
    pids.into_iter().filter_map(Pid::from_raw).collect()
}
