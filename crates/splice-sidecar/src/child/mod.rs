//! The sidecar's child process.

use std::{
    os::fd::{AsFd, OwnedFd},
    process::{self, Command},
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, bail, ensure};
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
    process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal},
};
use splice_sdk::{Context, StopReason};

/// The key of `handle_io` that reports the child's exit.
pub(crate) const EXIT_KEY: u32 = u32::MAX;

/// The child gets no access to the instance's identity.
const PRIVATE_VARIABLES: [&str; 2] = ["SPLICE_LAUNCH_FILE", "SPLICE_JOIN_TOKEN"];
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);
/// A takeover waits for a fenced instance to stop, so its child gets less time.
const RETIRED_EXIT_TIMEOUT: Duration = Duration::from_millis(500);
const START_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A child process that is killed when this is dropped, at the end of its time to exit.
pub(crate) struct Child {
    program: String,
    process: process::Child,
    pidfd: OwnedFd,
    exit_deadline: Instant,
}

impl Child {
    /// Starts `command` with one more environment variable.
    pub fn spawn(command: &[String], name: &str, value: &str) -> Result<Self> {
        let (program, arguments) = command.split_first().context("COMMAND is empty")?;
        let mut command = Command::new(program);
        for variable in PRIVATE_VARIABLES {
            command.env_remove(variable);
        }
        let process = command
            .args(arguments)
            .env(name, value)
            .spawn()
            .with_context(|| format!("cannot run {program:?}"))?;
        let pidfd = pidfd_open(Pid::from_child(&process), PidfdFlags::empty())?;
        Ok(Self { program: program.clone(), process, pidfd, exit_deadline: Instant::now() })
    }

    pub fn pid(&self) -> i32 {
        self.process.id().cast_signed()
    }

    /// Repeats `attempt` until it gives a value. `action` says what the child is expected to do.
    pub fn wait_for_start<T>(
        &mut self,
        action: &str,
        timeout: Duration,
        mut attempt: impl FnMut() -> Result<Option<T>>,
    ) -> Result<T> {
        let deadline = Instant::now() + timeout;
        loop {
            if let Some(value) = attempt()? {
                return Ok(value);
            }
            self.ensure_running()?;
            ensure!(
                Instant::now() < deadline,
                "{:?} did not {action} within {timeout:?}",
                self.program
            );
            self.wait_for_exit(START_POLL_INTERVAL);
        }
    }

    /// Has the event loop call `handle_io` with [`EXIT_KEY`] when the child exits.
    pub fn register_exit(&self, context: &mut Context) -> std::io::Result<()> {
        context.register_io(self.pidfd.as_fd(), EXIT_KEY)
    }

    pub fn ensure_running(&mut self) -> Result<()> {
        match self.process.try_wait()? {
            Some(status) => bail!("{:?} ended with {status}", self.program),
            None => Ok(()),
        }
    }

    pub fn terminate(&self) {
        let _ = pidfd_send_signal(&self.pidfd, Signal::TERM);
    }

    /// Gives a child that was asked to exit the time to do so. Unless the service has moved, this
    /// blocks until the child is gone, because the instance then reports that no service code runs.
    pub fn finish_stop(&mut self, reason: StopReason) {
        let timeout =
            if reason == StopReason::Retired { RETIRED_EXIT_TIMEOUT } else { EXIT_TIMEOUT };
        self.exit_deadline = Instant::now() + timeout;
        if reason != StopReason::Moved {
            self.kill_at_deadline();
        }
    }

    fn kill_at_deadline(&mut self) {
        self.wait_for_exit(self.exit_deadline.saturating_duration_since(Instant::now()));
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }

    fn wait_for_exit(&self, timeout: Duration) {
        let timeout = timeout.try_into().unwrap_or_default();
        let _ =
            retry_on_intr(|| poll(&mut [PollFd::new(&self.pidfd, PollFlags::IN)], Some(&timeout)));
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        self.kill_at_deadline();
    }
}
