//! What the engine keeps about a program between moves, and how it learns of the root process.

use std::collections::BTreeSet;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::ptrace;
use nix::unistd::Pid;
use parking_lot::Mutex;
use rustix::net::{self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags};
use rustix::net::{SocketFlags, SocketType};
use splice_io::descriptors::{DEFAULT_RETRY_TIMEOUT, send_descriptors};

use super::files::{HashCache, RootDirectory, WriteLog};
use super::host::{CPU_FEATURES, count_possible_cpus, list_excluded_features};
use super::process::Process;
use super::process_state::InheritedSettings;
use super::seccomp::filter::FILTER;
use super::seccomp::monitor::Monitor;
use super::supervisor::Supervisor;
use super::survey;
use super::sys::seccomp::install_filter;
use super::threads::interrupted::InterruptedCalls;
use super::threads::scheduling::{Scheduling, limit_affinity};
use super::tracer::TRACE_OPTIONS;
use crate::{Cause, HostRequirements, HostView, ProgramOptions, Refusal};

pub(crate) struct ProgramState {
    pub options: ProgramOptions,
    pub monitor: Arc<Monitor>,
    pub supervisor: Supervisor,
    /// The features of the host on which the program started.
    pub cpu_features: BTreeSet<String>,
    /// The program runs only on CPUs with lower numbers.
    pub cpu_count: u32,
    /// `None` while the program sees the name of this host.
    pub host_name: Option<Vec<u8>>,
    pub file_hashes: HashCache,
    /// The source's thread holds the lock throughout, so a move waits for the previous one's end.
    pub interrupted_calls: Mutex<InterruptedCalls>,
    /// The inodes of the Unix sockets in whose queue a freeze has hidden an empty message.
    pub hidden_message_sockets: Mutex<BTreeSet<u64>>,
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
/// filter, and waits until the other end of `channel` traces it.
///
/// It does not allocate if [`Program::prepare`](crate::Program::prepare) ran before the `fork`.
pub fn run_exec_hook(channel: BorrowedFd<'_>) -> io::Result<()> {
    install_filter(&FILTER)?;
    let (stdin, stdout, stderr) =
        (rustix::stdio::stdin(), rustix::stdio::stdout(), rustix::stdio::stderr());
    let fds = [stdin, stdout, stderr];
    let is_root_user = [rustix::process::geteuid().is_root().into()];
    let slices = &[IoSlice::new(&is_root_user)];
    send_descriptors(channel, slices, &fds, SendFlags::empty(), DEFAULT_RETRY_TIMEOUT)?;
    match rustix::io::retry_on_intr(|| rustix::io::read(channel, &mut [0]))? {
        0 => Err(io::ErrorKind::BrokenPipe.into()),
        _ => Ok(()),
    }
}

impl ProgramState {
    pub(crate) fn prepare(options: ProgramOptions) -> io::Result<(Self, OwnedFd)> {
        let (state, channel, hook_channel) = Self::create(options, CPU_FEATURES.clone())?;
        let (monitor, supervisor) = (state.monitor.clone(), state.supervisor.clone());
        let options = state.options.clone();
        std::thread::Builder::new().name("image-tracer".into()).spawn(move || {
            if let Err(error) = receive_launch(channel, options, &monitor, u32::MAX) {
                tracing::debug!("the program did not start: {error:#}");
            }
            supervisor.serve_tracees(&monitor);
        })?;
        Ok((state, hook_channel))
    }

    /// Passes the hook's channel to `spawn`. The calling thread becomes the new process's tracer.
    pub(super) fn launch_skeleton(
        mut options: ProgramOptions,
        cpu_features: BTreeSet<String>,
        cpu_count: u32,
        mut view: HostView,
        spawn: impl FnOnce(HostView, OwnedFd),
    ) -> Result<Self> {
        // Even if they are empty, the program may have paths below their aliases in its memory.
        ensure!(
            !view.has_private_directories || !options.paths.private.is_empty(),
            Cause::IncompatibleTarget("has no private /tmp: upgrade its agent".into())
        );
        options.paths.private.retain(|_| view.has_private_directories);
        view.host_name.take_if(|name| *name == read_host_name());
        let (mut state, channel, hook_channel) = Self::create(options, cpu_features)?;
        state.cpu_count = cpu_count;
        state.host_name = view.host_name.clone();
        spawn(view, hook_channel);
        receive_launch(channel, state.options.clone(), &state.monitor, cpu_count)?;
        Ok(state)
    }

    /// Also returns the engine's and the hook's end of the channel to [`run_exec_hook`].
    fn create(
        mut options: ProgramOptions,
        cpu_features: BTreeSet<String>,
    ) -> io::Result<(Self, OwnedFd, OwnedFd)> {
        options.host_working_directory =
            options.host_working_directory.map(std::fs::canonicalize).transpose()?;
        options.paths.apply_aliases();
        LazyLock::force(&FILTER);
        let family = net::AddressFamily::UNIX;
        let (channel, hook_channel) =
            net::socketpair(family, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        net::sockopt::set_socket_passcred(&channel, true)?;
        let state = Self {
            options,
            monitor: Arc::default(),
            hidden_message_sockets: Mutex::default(),
            supervisor: Supervisor::default(),
            cpu_features,
            cpu_count: count_possible_cpus(),
            host_name: None,
            file_hashes: HashCache::default(),
            interrupted_calls: Mutex::default(),
        };
        Ok((state, channel, hook_channel))
    }

    pub(super) fn get_host_view(&self) -> HostView {
        HostView {
            has_private_directories: !self.options.paths.private.is_empty(),
            host_name: Some(self.host_name.clone().unwrap_or_else(read_host_name)),
        }
    }

    pub(super) fn get_launch(&self) -> Result<&Launch> {
        self.monitor.launch.get().context("the program has not started")
    }

    pub(crate) fn list_refusals(&self) -> Vec<Refusal> {
        survey::list_refusals(self)
    }

    pub(crate) fn get_requirements(&self) -> HostRequirements {
        HostRequirements {
            cpu_features: CPU_FEATURES.clone(),
            excluded_cpu_features: list_excluded_features(&self.cpu_features),
            memory_bytes: survey::measure_memory(self),
        }
    }
}

fn read_host_name() -> Vec<u8> {
    rustix::system::uname().nodename().to_bytes().into()
}

/// Seizes the process that runs [`run_exec_hook`], sets the launch, and lets the process continue.
fn receive_launch(
    channel: OwnedFd,
    options: ProgramOptions,
    monitor: &Monitor,
    cpu_count: u32,
) -> Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3), ScmCredentials(1))];
    let (mut control, mut is_root_user) = (RecvAncillaryBuffer::new(&mut space), [0]);
    let message = rustix::io::retry_on_intr(|| {
        let buffers = &mut [IoSliceMut::new(&mut is_root_user)];
        net::recvmsg(&channel, buffers, &mut control, RecvFlags::CMSG_CLOEXEC)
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
    let (Ok([stdin, stdout, stderr]), Some(host_pid)) = (<[OwnedFd; 3]>::try_from(fds), host_pid)
    else {
        bail!("the root process sent no descriptors or no credentials");
    };
    let root = Arc::new(Process::open(host_pid.as_raw_pid())?);
    ptrace::seize(Pid::from_raw(root.host_pid), TRACE_OPTIONS).context("trace the program")?;
    limit_affinity(root.host_pid, cpu_count)?;
    let _ = monitor.launch.set(Launch {
        standard_streams: [stdin, stdout, stderr],
        is_root_user: is_root_user == [1],
        scheduling: Scheduling::read(root.host_pid)?,
        settings: InheritedSettings::read(&root)?,
        write_log: WriteLog::new(RootDirectory::open(&root)?, options).into(),
        root,
    });
    net::send(&channel, &[1], SendFlags::NOSIGNAL)?;
    Ok(())
}
