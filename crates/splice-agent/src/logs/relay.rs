//! The process that appends an instance's output to its log.
//!
//! An instance that had the file itself would erase it by opening `/dev/stderr` with `O_TRUNC`, as a
//! shell's `>` does. A pipe to the agent would break with the agent. See `journal/service-logs.md`.

use std::{
    collections::HashMap,
    fs::{self, File, TryLockError},
    io::{self, ErrorKind, Read, Write},
    os::{
        fd::{AsFd, OwnedFd},
        unix::process::CommandExt,
    },
    process::{Command, Stdio},
    sync::LazyLock,
    time::{Duration, Instant},
};

use nix::sys::signal::{SIGHUP, SIGTERM, SigSet};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use splice_proto::id::InstanceId;
use tokio::{
    task::JoinHandle,
    time::{sleep, timeout},
};

use super::InstanceLog;
use crate::process::{Process, ProcessRecord, iter_pids};

/// The hidden subcommand of the running binary that calls [`relay_output`].
pub const RELAY_COMMAND: &str = "relay-output";
/// Limits the wait for the last output, which a process that escaped the agent could keep open.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);
const RESTART_DELAY: Duration = Duration::from_millis(100);
/// Limits the wait for a paused agent or relay.
pub(super) const LOCK_TIMEOUT: Duration = Duration::from_millis(500);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// The relays of an earlier run of the agent.
static EARLIER_RELAYS: LazyLock<HashMap<InstanceId, ProcessRecord>> =
    LazyLock::new(|| iter_pids().into_iter().flatten().filter_map(identify_relay).collect());

/// The task that keeps the process running until every writer has closed the pipe.
pub(crate) struct OutputRelay(JoinHandle<()>);

impl OutputRelay {
    /// Starts the process. It needs a Tokio runtime.
    pub fn spawn(pipe: OwnedFd, log: InstanceLog) -> io::Result<Self> {
        let process = spawn_relay(&pipe, &log)?;
        Ok(Self(tokio::spawn(supervise_relay(process, pipe, log))))
    }

    pub fn adopt(instance_id: InstanceId, log: InstanceLog) -> Option<Self> {
        let record = EARLIER_RELAYS.get(&instance_id)?;
        let pipe = File::open(format!("/proc/{}/fd/0", record.pid)).ok()?.into();
        let process = Process::adopt(record.clone()).ok()??;
        Some(Self(tokio::spawn(supervise_relay(process, pipe, log))))
    }

    /// Returns once the log is complete.
    pub async fn wait_for_exit(self) {
        _ = timeout(EXIT_TIMEOUT, self.0).await;
    }
}

fn spawn_relay(pipe: &OwnedFd, log: &InstanceLog) -> io::Result<Process> {
    // The link stays valid after an upgrade has replaced the file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("splice").arg(RELAY_COMMAND).stdin(pipe.try_clone()?);
    Process::spawn(command.stdout(log.open_for_append()?).stderr(Stdio::null()))
}

/// While `pipe` is open, a relay's death does not fail the instance's writes.
async fn supervise_relay(mut process: Process, pipe: OwnedFd, log: InstanceLog) {
    loop {
        process.wait_for_exit().await;
        process.reap_group().await;
        let mut descriptors = [PollFd::new(&pipe, PollFlags::IN)];
        _ = poll(&mut descriptors, Some(&Timespec::default()));
        if descriptors[0].revents() == PollFlags::HUP {
            return;
        }
        sleep(RESTART_DELAY).await;
        match spawn_relay(&pipe, &log) {
            Ok(replacement) => process = replacement,
            Err(error) => tracing::warn!(%error, "cannot restart an output relay"),
        }
    }
}

fn identify_relay(pid: i32) -> Option<(InstanceId, ProcessRecord)> {
    let arguments = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
    arguments.split('\0').nth(1).filter(|&argument| argument == RELAY_COMMAND)?;
    let log_path = fs::read_link(format!("/proc/{pid}/fd/1")).ok()?;
    let instance_id = log_path.file_stem()?.to_str()?.rsplit_once('.')?.1.parse().ok()?;
    Some((instance_id, ProcessRecord::read_from_proc(pid).ok()??))
}

/// Keeps a write and a rotation apart. Returns whether `log_file` was locked within `timeout`.
pub(super) fn lock_log(log_file: &File, timeout: Duration) -> bool {
    let deadline = Instant::now() + timeout;
    loop {
        match log_file.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(LOCK_RETRY_INTERVAL);
            }
            result => return result.is_ok(),
        }
    }
}

/// Copies standard input to standard output. A failed write loses output, and never the pipe.
pub fn relay_output() -> io::Result<()> {
    // At a shutdown, the instance still writes while it moves away.
    SigSet::from_iter([SIGTERM, SIGHUP]).thread_block()?;
    copy_output(io::stdin(), io::stdout().as_fd().try_clone_to_owned()?.into())
}

fn copy_output(mut input: impl Read, mut log_file: File) -> io::Result<()> {
    let (mut buffer, mut was_locked) = (vec![0; 64 << 10], true);
    loop {
        match input.read(&mut buffer) {
            Ok(0) => return Ok(()),
            Ok(len) => {
                was_locked = lock_log(&log_file, LOCK_TIMEOUT * was_locked.into());
                _ = log_file.write_all(&buffer[..len]);
                _ = log_file.unlock();
            }
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
}

#[test]
fn rotation_accounts_for_every_byte_of_a_busy_relay() {
    const OUTPUT_BYTES: u64 = 64 << 20;
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let log = InstanceLog(directory.path().join("a.log"));
    let log_file = log.open_for_append().unwrap();
    let (reader, mut writer) = io::pipe().unwrap();
    std::thread::spawn(move || io::copy(&mut io::repeat(0).take(OUTPUT_BYTES), &mut writer));
    let relay = std::thread::spawn(|| copy_output(reader, log_file));
    let mut longest_rotation = Duration::ZERO;
    while !relay.is_finished() {
        let start_time = Instant::now();
        log.rotate(1024).unwrap();
        longest_rotation = longest_rotation.max(start_time.elapsed());
        std::thread::sleep(LOCK_RETRY_INTERVAL);
    }
    let total_bytes = log.read_base_offset() + log.0.metadata().unwrap().len();
    assert!(total_bytes == OUTPUT_BYTES || longest_rotation >= LOCK_TIMEOUT, "{total_bytes}");
}
