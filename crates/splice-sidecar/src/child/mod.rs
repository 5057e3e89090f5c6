//! The sidecar's child process.

mod descendants;
mod isolation;
mod paths;

use std::{
    env,
    ffi::OsStr,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::process::ExitStatusExt,
    },
    process::{self, Command, ExitStatus},
    rc::Rc,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, bail, ensure};
pub(crate) use descendants::is_descendant;
pub(crate) use isolation::{NamespaceSource, create_program_options};
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
    process::{
        Pid, PidfdFlags, Signal, WaitOptions, kill_process_group, pidfd_open,
        test_kill_process_group, wait,
    },
};
use splice_namespace::{DESCRIPTOR_VARIABLE, NamespaceProcess, Namespaces, SpawnOptions};
use splice_sdk::{Context, StopReason};

/// The key of `handle_io` that reports the child's exit.
pub(crate) const EXIT_KEY: u32 = u32::MAX;

const LAUNCH_FILE_VARIABLE: &str = "SPLICE_LAUNCH_FILE";
/// The child gets no access to the instance's identity.
const PRIVATE_VARIABLES: [&str; 3] =
    [LAUNCH_FILE_VARIABLE, "SPLICE_JOIN_TOKEN", DESCRIPTOR_VARIABLE];
const DEFAULT_START_TIMEOUT_MS: u64 = 30_000;
const DEFAULT_EXIT_TIMEOUT_MS: u64 = 5_000;
/// A takeover waits for a fenced instance to stop, so its child gets less time.
const DEFAULT_FENCED_EXIT_TIMEOUT_MS: u64 = 500;
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const EXIT_STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// The exit code of a wrapper script whose command got SIGKILL.
const SHELL_KILL_CODE: i32 = 137;
const REAP_INTERVAL: Duration = Duration::from_secs(1);

/// The child's command and timeouts. The defaults apply only without an agent, so that they never
/// shorten a timeout of the cluster's configuration.
#[derive(Debug, Clone, clap::Args)]
pub(crate) struct ChildArguments {
    /// How long COMMAND may take to connect or listen [default: the scheduler's start_timeout_ms,
    /// or 30000 without an agent]
    #[arg(long, value_name = "MS")]
    start_timeout_ms: Option<u64>,
    /// How long COMMAND may take to exit when the instance is stopped [default: the agent's
    /// stop_timeout_ms; without an agent 5000, or 500 after a takeover or deletion]
    #[arg(long, value_name = "MS", env = "SPLICE_STOP_TIMEOUT_MS")]
    stop_timeout_ms: Option<u64>,
    /// How long COMMAND may take to exit after a move [default: the agent's retire_timeout_ms, or
    /// 5000 without an agent]
    #[arg(long, value_name = "MS", env = "SPLICE_RETIRE_TIMEOUT_MS")]
    retire_timeout_ms: Option<u64>,
    /// With --forward, how much longer COMMAND may take to exit, so that it can save its state
    #[arg(long, value_name = "MS", default_value_t = 90_000)]
    save_timeout_ms: u32,
    #[command(flatten)]
    pub paths: paths::PathArguments,
    /// The service's program and arguments.
    #[arg(last = true, required = true)]
    pub command: Vec<String>,
}

/// A child process. Dropping it kills the child and its descendants, after the child's exit timeout.
pub(crate) struct Child {
    arguments: ChildArguments,
    /// Also the id of the child's process group.
    pid: Pid,
    pidfd: OwnedFd,
    supervision: Supervision,
    /// Set once the child is reaped, after which `pid` may belong to another process.
    /// An error means that its parent, the namespaces' helper, was killed earlier.
    exit_status: Option<Result<ExitStatus>>,
    start_time: Instant,
    last_reap_time: Instant,
    /// When the child was asked to exit, and how long it may take.
    exit_request: Option<(Instant, Duration)>,
    is_group_terminated: bool,
    has_awaited_status: bool,
}

/// What ends the child's descendants, also if the sidecar is killed.
enum Supervision {
    Watchdog {
        watchdog: Option<process::Child>,
        /// The sidecar's own processes, which are not the child's descendants.
        spared_pids: Vec<Pid>,
    },
    Init(Rc<Namespaces>, NamespaceProcess),
}

impl Child {
    /// Starts the command with further environment variables.
    pub fn spawn(
        arguments: ChildArguments,
        variables: &[(&str, impl AsRef<OsStr>)],
    ) -> Result<Self> {
        let (program, rest) = arguments.command.split_first().context("COMMAND is empty")?;
        let mut command = Command::new(program);
        for variable in PRIVATE_VARIABLES {
            command.env_remove(variable);
        }
        let pid = descendants::spawn_group_leader(
            command.args(rest).envs(variables.iter().map(|(name, value)| (name, value))),
        )
        .with_context(|| format!("cannot run {program:?}"))?;
        Self::new(
            arguments,
            pid,
            Supervision::Watchdog {
                watchdog: descendants::spawn_watchdog(pid),
                spared_pids: Vec::new(),
            },
        )
    }

    /// Like [`Self::spawn`], in `namespaces`. The image engine gets the process through `channel`.
    pub fn spawn_in_namespaces(
        arguments: ChildArguments,
        variable: (&str, &str),
        namespaces: Rc<Namespaces>,
        has_private_directories: bool,
        channel: Option<BorrowedFd<'_>>,
    ) -> Result<Self> {
        let options = isolation::create_spawn_options(
            &namespaces,
            &arguments,
            variable,
            has_private_directories,
        )?;
        let process = namespaces.spawn_process(options, channel)?;
        process
            .wait_for_exec()
            .with_context(|| format!("cannot run {:?}", arguments.command[0]))?;
        Self::new(arguments, process.pid, Supervision::Init(namespaces, process))
    }

    /// Starts the process that the image engine turns into the restored child.
    pub fn spawn_skeleton(
        arguments: ChildArguments,
        namespaces: Rc<Namespaces>,
        pid: i32,
        view: splice_image::HostView,
        clock_offsets_ns: [i64; 2],
        channel: BorrowedFd<'_>,
    ) -> Result<Self> {
        let options = SpawnOptions {
            command: vec!["/proc/self/exe".into()],
            environment: Vec::new(),
            working_directory: "/".into(),
            pid,
            clock_offsets_ns,
            is_skeleton: true,
            has_private_directories: view.has_private_directories,
            host_name: view.host_name,
        };
        let process = namespaces.spawn_process(options, Some(channel))?;
        Self::new(arguments, process.pid, Supervision::Init(namespaces, process))
    }

    fn new(arguments: ChildArguments, pid: Pid, supervision: Supervision) -> Result<Self> {
        Ok(Self {
            arguments,
            pid,
            supervision,
            pidfd: pidfd_open(pid, PidfdFlags::empty())?,
            exit_status: None,
            start_time: Instant::now(),
            last_reap_time: Instant::now(),
            exit_request: None,
            is_group_terminated: false,
            has_awaited_status: false,
        })
    }

    pub fn pid(&self) -> i32 {
        self.pid.as_raw_nonzero().get()
    }

    /// Runs `action`, whose processes then survive the end of this child.
    pub fn spare_new_processes<T>(&mut self, action: impl FnOnce() -> T) -> T {
        let (previous_pids, result) = (descendants::list_children(), action());
        if let Supervision::Watchdog { spared_pids, .. } = &mut self.supervision {
            *spared_pids = descendants::list_children();
            spared_pids.retain(|pid| !previous_pids.contains(pid));
        }
        result
    }

    /// Repeats `attempt` until it gives a value. `action` says what the child is expected to do.
    /// All calls share one start timeout.
    pub fn wait_for_start<T>(
        &mut self,
        action: &str,
        mut attempt: impl FnMut() -> Result<Option<T>>,
    ) -> Result<T> {
        loop {
            if let Some(value) = attempt()? {
                return Ok(value);
            }
            self.check_start(action)?;
            self.wait_for_exit(POLL_INTERVAL);
        }
    }

    /// Fails if the child has exited, or has run out of time for `action`.
    pub fn check_start(&mut self, action: &str) -> Result<()> {
        let has_agent = env::var_os(LAUNCH_FILE_VARIABLE).is_some();
        let default_ms = if has_agent { u64::MAX } else { DEFAULT_START_TIMEOUT_MS };
        let timeout = Duration::from_millis(self.arguments.start_timeout_ms.unwrap_or(default_ms));
        self.ensure_running()?;
        ensure!(
            self.start_time.elapsed() < timeout,
            "{:?} did not {action} within {timeout:?}",
            self.arguments.command[0]
        );
        Ok(())
    }

    /// Has the event loop call `handle_io` with [`EXIT_KEY`] when the child exits.
    pub fn register_exit(&self, context: &mut Context) -> std::io::Result<()> {
        context.register_io(self.pidfd.as_fd(), EXIT_KEY)
    }

    pub fn ensure_running(&mut self) -> Result<()> {
        self.reap_children();
        match &self.exit_status {
            Some(Err(_)) => bail!("{:?} ended with an unknown status", self.arguments.command[0]),
            Some(Ok(status)) => {
                splice_sdk::set_exit_cause(splice_api::ExitCause::from_status(*status));
                // Control of release 0.4.0 finds the cause in the text.
                let signal = if status.code() == Some(SHELL_KILL_CODE) { " (SIGKILL)" } else { "" };
                bail!("{:?} ended with {status}{signal}", self.arguments.command[0])
            }
            None => Ok(()),
        }
    }

    /// Adds the child's exit status to an `error` of its socket, which closes just before the exit.
    /// Control tells an external kill from a crash by that status.
    pub fn add_exit_status(&mut self, error: anyhow::Error) -> anyhow::Error {
        self.wait_for_exit_status();
        match self.ensure_running() {
            Ok(()) => error,
            Err(exit) => error.context(exit),
        }
    }

    /// Gives a child that is about to exit the time to do so. Only the first call waits.
    pub fn wait_for_exit_status(&mut self) {
        if !std::mem::replace(&mut self.has_awaited_status, true) {
            self.wait_for_exit(EXIT_STATUS_TIMEOUT);
        }
        self.reap_children();
    }

    pub fn has_exit_status(&self) -> bool {
        self.exit_status.is_some()
    }

    /// Returns whether the child has exited with status 0, and is reaped.
    pub fn has_succeeded(&self) -> bool {
        matches!(self.exit_status, Some(Ok(status)) if status.success())
    }

    /// Reaps the orphaned descendants that have exited, unless that was done recently.
    pub fn reap_orphans(&mut self, now: Instant) {
        if now >= self.last_reap_time + REAP_INTERVAL {
            self.last_reap_time = now;
            self.reap_children();
        }
    }

    /// Sends SIGTERM to the child's process group, which reaches a server behind a wrapper script.
    pub fn terminate_group(&mut self) {
        self.is_group_terminated =
            self.exit_status.is_none() && kill_process_group(self.pid, Signal::TERM).is_ok();
    }

    /// Gives a child that was asked to exit the time to do so. Unless the service has moved, this
    /// blocks until the child is gone, because the instance then reports that no service code runs.
    /// `work_timeout` precedes that time.
    pub fn finish_stop(&mut self, reason: StopReason, work_timeout: Duration) {
        let ChildArguments { stop_timeout_ms, retire_timeout_ms, .. } = self.arguments;
        let timeout_ms = match reason {
            StopReason::Moved => retire_timeout_ms.unwrap_or(DEFAULT_EXIT_TIMEOUT_MS),
            StopReason::Retired => stop_timeout_ms.unwrap_or(DEFAULT_FENCED_EXIT_TIMEOUT_MS),
            _ => stop_timeout_ms.unwrap_or(DEFAULT_EXIT_TIMEOUT_MS),
        };
        self.exit_request =
            Some((Instant::now(), work_timeout + Duration::from_millis(timeout_ms)));
        if reason != StopReason::Moved {
            self.kill_after_timeout();
        }
    }

    /// Returns the time that an unmodified server has for its final save.
    pub fn get_save_timeout(&self) -> Duration {
        Duration::from_millis(self.arguments.save_timeout_ms.into())
    }

    fn kill_after_timeout(&mut self) {
        if let Some((request_time, timeout)) = self.exit_request.take() {
            self.wait_for_exit(timeout.saturating_sub(request_time.elapsed()));
            while self.is_group_terminated
                && request_time.elapsed() < timeout
                && test_kill_process_group(self.pid).is_ok()
            {
                std::thread::sleep(POLL_INTERVAL);
                self.reap_children();
            }
        }
        match &self.supervision {
            Supervision::Watchdog { spared_pids, .. } => descendants::kill_descendants(spared_pids),
            Supervision::Init(namespaces, _) => namespaces.kill_processes(),
        }
    }

    fn reap_children(&mut self) {
        if let Supervision::Init(namespaces, process) = &self.supervision {
            if self.exit_status.is_none() {
                self.exit_status = namespaces.reap_process(process).transpose();
            }
            return;
        }
        while let Ok(Some((pid, status))) = wait(WaitOptions::NOHANG) {
            if pid == self.pid {
                self.exit_status = Some(Ok(ExitStatus::from_raw(status.as_raw())));
            } else if let Supervision::Watchdog { watchdog, .. } = &mut self.supervision
                && watchdog.take_if(|it| Pid::from_child(it) == pid).is_some()
                && self.exit_status.is_none()
            {
                tracing::warn!("restarting the child's watchdog, which has exited");
                *watchdog = descendants::spawn_watchdog(self.pid);
            }
        }
    }

    fn wait_for_exit(&self, timeout: Duration) {
        let timeout = timeout.try_into().unwrap_or_default();
        let _ =
            retry_on_intr(|| poll(&mut [PollFd::new(&self.pidfd, PollFlags::IN)], Some(&timeout)));
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        self.kill_after_timeout();
    }
}
