//! An instance's process and its process group, whether or not the agent is its parent.

use std::{
    fs,
    io::{self, Write},
    os::fd::{AsFd, OwnedFd},
    path::Path,
    process::{Child, Command, ExitStatus},
    time::Duration,
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::Errno,
    process::{Pid, PidfdFlags, Signal, kill_process_group, pidfd_open, test_kill_process_group},
};
use serde::{Deserialize, Serialize};
use splice_node::register_descriptor;
use tokio::time::{Instant, sleep};

use crate::syscalls::detach_from_agent;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How long killed descendants get to close their sockets. The wait needs a limit, because one that
/// nobody reaps stays in the group.
const GROUP_EXIT_TIMEOUT: Duration = Duration::from_millis(250);

/// Names one process for good, although its pid may be reused.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ProcessRecord {
    pub pid: i32,
    pub group_id: i32,
    /// In clock ticks since boot.
    pub start_time: u64,
    boot_id: String,
}

impl ProcessRecord {
    /// Describes the process that has `pid` now, if one does.
    pub fn read_from_proc(pid: i32) -> io::Result<Option<Self>> {
        let stat = match procfs::process::Process::new(pid).and_then(|process| process.stat()) {
            Ok(stat) => stat,
            Err(procfs::ProcError::NotFound(_)) => return Ok(None),
            Err(error) => return Err(io::Error::other(error)),
        };
        let boot_id = procfs::sys::kernel::random::boot_id().map_err(io::Error::other)?;
        Ok(Some(Self { pid, group_id: stat.pgrp, start_time: stat.starttime, boot_id }))
    }

    /// Returns whether another process has the pid now, and so may lead its group and session.
    pub fn is_pid_reused(&self) -> bool {
        matches!(Self::read_from_proc(self.pid), Ok(Some(now)) if now.start_time != self.start_time)
    }

    /// Fails if `path` exists. The instance already runs, and could link it to a file of the agent.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        fs::File::create_new(path)?.write_all(&serde_json::to_vec(self)?)
    }
}

/// A handle to a process. Dropping it leaves the process running.
pub(crate) struct Process {
    record: ProcessRecord,
    pidfd: OwnedFd,
    /// `None` if the process was adopted.
    child: Option<Child>,
}

impl Process {
    /// Starts `command` as the leader of a new session.
    pub fn spawn(command: &mut Command) -> io::Result<Self> {
        let mut child = detach_from_agent(command).spawn()?;
        let process = ProcessRecord::read_from_proc(child.id().cast_signed())
            .and_then(|record| Self::adopt(record.ok_or(Errno::SRCH)?)?.ok_or(Errno::SRCH.into()));
        if process.is_err() {
            let _ = kill_process_group(Pid::from_child(&child), Signal::KILL);
            child.wait()?;
        }
        Ok(Self { child: Some(child), ..process? })
    }

    /// Returns `None` if the process of `record` no longer exists.
    pub fn adopt(record: ProcessRecord) -> io::Result<Option<Self>> {
        let Some(pid) = Pid::from_raw(record.pid.max(0)) else { return Ok(None) };
        let pidfd = pidfd_open(pid, PidfdFlags::empty());
        // Comparing after the open proves that the descriptor refers to the recorded process.
        if ProcessRecord::read_from_proc(record.pid)?.as_ref() != Some(&record) {
            return Ok(None);
        }
        Ok(Some(Self { record, pidfd: pidfd?, child: None }))
    }

    pub fn record(&self) -> &ProcessRecord {
        &self.record
    }

    pub fn has_exited(&self) -> bool {
        has_exited(&self.pidfd)
    }

    pub async fn wait_for_exit(&self) {
        if let Ok(pidfd) = register_descriptor(self.pidfd.as_fd()) {
            let _ = pidfd.readable().await;
        }
        while !self.has_exited() {
            sleep(POLL_INTERVAL).await;
        }
    }

    pub fn terminate_group(&self) {
        self.signal_group(Signal::TERM);
    }

    pub fn kill_group(&self) {
        self.signal_group(Signal::KILL);
    }

    /// After the exit, kills what is left of the group. Returns the status if the agent is the parent.
    pub async fn reap_group(&mut self) -> Option<ExitStatus> {
        self.kill_group();
        let status = self.child.as_mut().and_then(|child| child.try_wait().ok()?);
        let deadline = Instant::now() + GROUP_EXIT_TIMEOUT;
        while Instant::now() < deadline
            && self.get_group_id().is_some_and(|group_id| test_kill_process_group(group_id).is_ok())
        {
            sleep(POLL_INTERVAL).await;
        }
        status
    }

    fn signal_group(&self, signal: Signal) {
        if let Some(group_id) = self.get_group_id() {
            let _ = kill_process_group(group_id, signal);
        }
    }

    /// Returns `None` once another process has the pid, because the group id may then be its own.
    fn get_group_id(&self) -> Option<Pid> {
        Pid::from_raw(self.record.group_id)
            .filter(|group_id| !group_id.is_init() && !self.record.is_pid_reused())
    }
}

pub(crate) fn has_exited(pidfd: &OwnedFd) -> bool {
    poll(&mut [PollFd::new(pidfd, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
}

pub(crate) fn iter_pids() -> io::Result<impl Iterator<Item = i32>> {
    let entries = fs::read_dir("/proc")?.collect::<io::Result<Vec<_>>>()?;
    Ok(entries.into_iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok()))
}

#[test]
fn record_is_not_saved_through_a_link_that_the_instance_made() {
    let directory = tempfile::tempdir().unwrap();
    let [key_file, record_file] = ["key.pem", "record"].map(|name| directory.path().join(name));
    fs::write(&key_file, "key").unwrap();
    std::os::unix::fs::symlink(&key_file, &record_file).unwrap();
    let record = ProcessRecord::read_from_proc(std::process::id().cast_signed()).unwrap().unwrap();
    assert!(record.save(&record_file).is_err());
    assert_eq!(fs::read(key_file).unwrap(), b"key");
}
