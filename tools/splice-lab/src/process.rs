//! Starts, signals and finds the processes of one cluster.

use std::{
    collections::HashSet,
    ffi::{OsStr, OsString},
    fs::{self, File},
    os::unix::ffi::OsStrExt,
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process, setpriority_pgrp};

/// Marks a process and its descendants as members of the cluster in the named directory.
const CLUSTER_DIRECTORY_VARIABLE: &str = "SPLICE_CLUSTER_DIRECTORY";
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
const RAISED_NICE_VALUE: i32 = -15;
const LOG_TAIL_LINE_COUNT: usize = 15;

/// Returns the path of the running `splice` binary.
pub fn get_binary_path() -> Result<String> {
    let path = std::env::current_exe().context("cannot determine the path of this binary")?;
    // The kernel appends this suffix once a rebuild has replaced the file.
    Ok(path.to_string_lossy().trim_end_matches(" (deleted)").to_owned())
}

/// Starts `arguments` as a member of the cluster in `cluster_directory`.
///
/// The process gets its own session, so a terminal's SIGINT reaches only the caller. The kernel's
/// autogroup scheduling then also gives it the same CPU share as each instance has.
pub fn spawn_member(
    cluster_directory: &Path,
    arguments: &[String],
    log_file: &Path,
) -> Result<Child> {
    let (program, arguments) = arguments.split_first().context("command is empty")?;
    let log = File::options()
        .create(true)
        .append(true)
        .open(log_file)
        .with_context(|| format!("cannot open {}", log_file.display()))?;
    crate::syscalls::request_new_session(&mut Command::new(program))
        .args(arguments)
        .env(CLUSTER_DIRECTORY_VARIABLE, cluster_directory)
        .env("PATH", build_search_path()?)
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log)
        .spawn()
        .with_context(|| format!("cannot start {program}"))
}

/// Appends this binary's directory to `PATH`, so that services find `splice` in a build directory.
fn build_search_path() -> Result<OsString> {
    let mut search_path = std::env::var_os("PATH").unwrap_or_else(|| "/usr/bin:/bin".into());
    search_path.push(":");
    search_path.push(Path::new(&get_binary_path()?).parent().expect("a file has a directory"));
    Ok(search_path)
}

/// Raises the CPU priority of a process that [`spawn_member`] started. Without `CAP_SYS_NICE` it
/// does nothing.
pub fn raise_priority(pid: u32) {
    let group = i32::try_from(pid).ok().and_then(Pid::from_raw);
    if group.is_some() && setpriority_pgrp(group, RAISED_NICE_VALUE).is_ok() {
        // With autogroup scheduling, the priority of the process's session counts.
        let _ = fs::write(format!("/proc/{pid}/autogroup"), RAISED_NICE_VALUE.to_string());
    }
}

/// Sends `signal` to `pid`. Returns whether the process existed.
pub fn send_signal(pid: u32, signal: Signal) -> bool {
    let pid = i32::try_from(pid).ok().and_then(Pid::from_raw);
    pid.is_some_and(|pid| kill_process(pid, signal).is_ok())
}

/// Kills every process of the cluster in `cluster_directory` and waits until none is left.
pub fn kill_members(cluster_directory: &Path) -> Result<()> {
    let deadline = Instant::now() + KILL_TIMEOUT;
    // A process has no readable environment during `execve`, so one empty scan is not proof.
    let mut empty_scan_count = 0;
    let mut leaders = HashSet::new();
    while empty_scan_count < 2 {
        let mut pids = find_members(cluster_directory)?;
        // A descendant may keep nothing but the session that a member leads.
        leaders.extend(pids.iter().copied().filter(|&pid| get_session_id(pid) == Some(pid)));
        pids.extend(
            list_pids()?.filter(|&pid| get_session_id(pid).is_some_and(|id| leaders.contains(&id))),
        );
        empty_scan_count = if pids.is_empty() { empty_scan_count + 1 } else { 0 };
        ensure!(Instant::now() < deadline, "processes {pids:?} did not exit after SIGKILL");
        for pid in pids {
            send_signal(pid, Signal::KILL);
        }
        thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// Returns whether `pid` belongs to the cluster in `cluster_directory`.
///
/// Parent links do not tell: instances outlive their agent, and a user may restart a node.
pub fn is_member(cluster_directory: &Path, pid: u32) -> bool {
    let read_entries = |name| fs::read(format!("/proc/{pid}/{name}")).unwrap_or_default();
    let nodes_directory = cluster_directory.join(splice_init::layout::NODES_DIRECTORY);
    let is_node_file = |path: &[u8]| to_path(path).starts_with(&nodes_directory);

    let command_line = read_entries("cmdline");
    let arguments: Vec<&[u8]> = command_line.split(|byte| *byte == 0).collect();
    if let [_, b"control" | b"gateway" | b"agent", b"--config", config_file, ..] = arguments[..] {
        return is_node_file(config_file);
    }
    // A server such as Redis overwrites its environment, but keeps the agent's marker file open.
    let marker = splice_agent::read_marker(pid.cast_signed());
    if marker.is_some_and(|(_, directory)| directory.starts_with(&nodes_directory)) {
        return true;
    }
    read_entries("environ").split(|byte| *byte == 0).any(|entry| {
        let get_value = |name: &str| entry.strip_prefix(name.as_bytes())?.strip_prefix(b"=");
        get_value(CLUSTER_DIRECTORY_VARIABLE).map(to_path) == Some(cluster_directory)
            || get_value("SPLICE_LAUNCH_FILE").is_some_and(is_node_file)
    })
}

/// Returns the last lines of `log_file`, for error messages.
pub fn read_log_tail(log_file: &Path) -> String {
    let bytes = fs::read(log_file).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<&str> = text.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
}

/// Returns the running processes of the cluster in `cluster_directory`, except the caller.
pub fn find_members(cluster_directory: &Path) -> Result<Vec<u32>> {
    Ok(list_pids()?.filter(|pid| is_member(cluster_directory, *pid)).collect())
}

fn list_pids() -> Result<impl Iterator<Item = u32>> {
    let entries = fs::read_dir("/proc").context("cannot list /proc")?;
    Ok(entries
        .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
        .filter(|pid| *pid != std::process::id()))
}

/// Returns `None` for a process that has exited, even if nobody has reaped it.
fn get_session_id(pid: u32) -> Option<u32> {
    let stat = procfs::process::Process::new(pid.cast_signed()).ok()?.stat().ok()?;
    (stat.state != 'Z').then_some(stat.session.cast_unsigned())
}

fn to_path(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kill_members_leaves_a_cluster_in_a_subdirectory_running() {
        let directory = tempfile::tempdir().unwrap();
        let other_directory = directory.path().join("other");
        let log_file = directory.path().join("log");
        let command = ["sleep".to_owned(), "60".to_owned()];
        let mut member = spawn_member(directory.path(), &command, &log_file).unwrap();
        let mut other = spawn_member(&other_directory, &command, &log_file).unwrap();

        kill_members(directory.path()).unwrap();

        assert!(!member.wait().unwrap().success());
        assert!(other.try_wait().unwrap().is_none());
        other.kill().unwrap();
        other.wait().unwrap();
    }
}
