//! What the engine keeps about a program between moves, and how it learns of the root process.

use std::collections::BTreeSet;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, LazyLock, OnceLock};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rustix::net::{self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SocketFlags, SocketType};

use super::files::{HashCache, RootDirectory, WriteLog};
use super::host::list_cpu_features;
use super::process::Process;
use super::process_state::InheritedSettings;
use super::seccomp::filter::FILTER;
use super::seccomp::monitor::{Observations, answer_notifications};
use super::survey;
use super::sys::seccomp::install_filter;
use super::threads::interrupted::InterruptedCalls;
use super::threads::scheduling::Scheduling;
use crate::{HostRequirements, ProgramOptions, Refusal};

pub(crate) struct ProgramState {
    pub options: ProgramOptions,
    launch: Arc<OnceLock<Launch>>,
    pub observations: Arc<Mutex<Observations>>,
    /// The features of the host on which the program started.
    pub cpu_features: BTreeSet<String>,
    pub file_hashes: HashCache,
    /// The source's thread holds the lock throughout, so a move waits for the previous one's end.
    pub interrupted_calls: Mutex<InterruptedCalls>,
    /// Closing it ends the monitor's thread.
    _monitor_guard: io::PipeWriter,
}

/// The root process at its `execve`. What the program has not changed since belongs to the host,
/// and the target uses its own.
pub struct Launch {
    pub root: Arc<Process>,
    pub standard_streams: [OwnedFd; 3],
    pub is_root_user: bool,
    pub scheduling: Scheduling,
    pub settings: InheritedSettings,
    pub write_log: Arc<WriteLog>,
}

/// Call this in a new root process, as the last step before `execve`. It installs the seccomp
/// filter, and waits until the other end of `channel` has its listener.
///
/// It does not allocate if [`Program::prepare`](crate::Program::prepare) ran before the `fork`.
pub fn run_exec_hook(channel: BorrowedFd<'_>) -> io::Result<()> {
    let listener = install_filter(&FILTER)?;
    let (stdin, stdout, stderr) =
        (rustix::stdio::stdin(), rustix::stdio::stdout(), rustix::stdio::stderr());
    let fds = [listener.as_fd(), stdin, stdout, stderr];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(4))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&fds));
    let is_root_user = [rustix::process::geteuid().is_root().into()];
    net::sendmsg(channel, &[IoSlice::new(&is_root_user)], &mut control, SendFlags::NOSIGNAL)?;
    match rustix::io::retry_on_intr(|| rustix::io::read(channel, &mut [0]))? {
        0 => Err(io::ErrorKind::BrokenPipe.into()),
        _ => Ok(()),
    }
}

impl ProgramState {
    pub(crate) fn prepare(options: ProgramOptions) -> io::Result<(Self, OwnedFd)> {
        let (state, channel, hook_channel) = Self::create(options, list_cpu_features())?;
        let (launch, observations) = (state.launch.clone(), state.observations.clone());
        spawn_monitor(move || match channel.receive_launch(&launch, |_| Ok(())) {
            Ok(listener) => channel.run_monitor(&listener, &launch, &observations),
            Err(error) => tracing::debug!("the program did not start: {error:#}"),
        })?;
        Ok((state, hook_channel))
    }

    /// Passes the hook's channel to `spawn`, and calls `attach` before the new process continues.
    pub(super) fn launch_skeleton(
        options: ProgramOptions,
        cpu_features: BTreeSet<String>,
        spawn: impl FnOnce(OwnedFd),
        attach: impl FnOnce(&Process) -> Result<()>,
    ) -> Result<Self> {
        let (state, channel, hook_channel) = Self::create(options, cpu_features)?;
        spawn(hook_channel);
        let listener = channel.receive_launch(&state.launch, attach)?;
        let (launch, observations) = (state.launch.clone(), state.observations.clone());
        spawn_monitor(move || channel.run_monitor(&listener, &launch, &observations))?;
        Ok(state)
    }

    fn create(
        options: ProgramOptions,
        cpu_features: BTreeSet<String>,
    ) -> io::Result<(Self, LaunchChannel, OwnedFd)> {
        LazyLock::force(&FILTER);
        let family = net::AddressFamily::UNIX;
        let (socket, hook_channel) =
            net::socketpair(family, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        net::sockopt::set_socket_passcred(&socket, true)?;
        let (stop_signal, monitor_guard) = io::pipe()?;
        let channel = LaunchChannel { socket, stop_signal, options: options.clone() };
        let state = Self {
            options,
            launch: Arc::default(),
            observations: Arc::default(),
            cpu_features,
            file_hashes: HashCache::default(),
            interrupted_calls: Mutex::default(),
            _monitor_guard: monitor_guard,
        };
        Ok((state, channel, hook_channel))
    }

    pub(super) fn get_launch(&self) -> Result<&Launch> {
        self.launch.get().context("the program has not started")
    }

    pub(crate) fn list_refusals(&self) -> Vec<Refusal> {
        survey::list_refusals(self)
    }

    pub(crate) fn get_requirements(&self) -> HostRequirements {
        let memory_bytes = survey::measure_memory(self);
        HostRequirements { cpu_features: self.cpu_features.clone(), memory_bytes }
    }
}

fn spawn_monitor(function: impl FnOnce() + Send + 'static) -> io::Result<()> {
    std::thread::Builder::new().name("image-monitor".into()).spawn(function).map(drop)
}

/// The engine's end of the channel to [`run_exec_hook`].
struct LaunchChannel {
    socket: OwnedFd,
    stop_signal: io::PipeReader,
    options: ProgramOptions,
}

impl LaunchChannel {
    fn run_monitor(
        &self,
        listener: &OwnedFd,
        launch: &OnceLock<Launch>,
        observations: &Mutex<Observations>,
    ) {
        let write_log = &launch.get().expect("the listener comes with the launch").write_log;
        answer_notifications(listener, &self.stop_signal, observations, write_log);
    }

    /// Sets `launch`, lets the process continue, and returns its filter's listener.
    fn receive_launch(
        &self,
        launch: &OnceLock<Launch>,
        attach: impl FnOnce(&Process) -> Result<()>,
    ) -> Result<OwnedFd> {
        let mut space =
            [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(4), ScmCredentials(1))];
        let (mut control, mut is_root_user) = (RecvAncillaryBuffer::new(&mut space), [0]);
        let message = rustix::io::retry_on_intr(|| {
            let buffers = &mut [IoSliceMut::new(&mut is_root_user)];
            net::recvmsg(&self.socket, buffers, &mut control, RecvFlags::CMSG_CLOEXEC)
        })?;
        ensure!(message.bytes == 1, "the root process ended before its execve");
        let (mut fds, mut host_pid) = (Vec::new(), None);
        for message in control.drain() {
            match message {
                RecvAncillaryMessage::ScmRights(received) => fds.extend(received),
                RecvAncillaryMessage::ScmCredentials(sender) => host_pid = Some(sender.pid),
                _ => {}
            }
        }
        let (Ok([listener, stdin, stdout, stderr]), Some(host_pid)) =
            (<[OwnedFd; 4]>::try_from(fds), host_pid)
        else {
            bail!("the root process sent no descriptors or no credentials");
        };
        let root = Arc::new(Process::open(host_pid.as_raw_pid())?);
        attach(&root)?;
        let _ = launch.set(Launch {
            standard_streams: [stdin, stdout, stderr],
            is_root_user: is_root_user == [1],
            scheduling: Scheduling::read(root.host_pid)?,
            settings: InheritedSettings::read(&root)?,
            write_log: WriteLog::new(RootDirectory::open(&root)?, self.options.clone()).into(),
            root,
        });
        net::send(&self.socket, &[1], SendFlags::NOSIGNAL)?;
        Ok(listener)
    }
}
