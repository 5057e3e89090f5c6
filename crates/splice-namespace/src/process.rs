//! How the spawner creates a process.

use std::{
    convert::Infallible,
    ffi::OsString,
    fs::{self, File},
    io::{self, Write},
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::process::CommandExt,
    },
    path::PathBuf,
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use nix::sys::signal::SigSet;
use rustix::{
    process::{Pid, WaitId, WaitIdOptions, geteuid, setpgid, waitid},
    thread::{
        CapabilitySet, CapabilitySets, UnshareFlags, configure_capability_in_ambient_set,
        move_into_link_name_space, remove_capability_from_bounding_set, set_capabilities,
        set_no_new_privs,
    },
};
use serde::{Deserialize, Serialize};

use crate::{ExecHook, syscalls};

/// The pid that a program would get as the first child of init.
pub const FIRST_PID: i32 = 2;

/// What a program that runs as root keeps: its rights over files and its own users, which servers
/// need to drop their privileges. None of them affects a namespace or another process's memory.
const ROOT_CAPABILITIES: CapabilitySet = CapabilitySet::CHOWN
    .union(CapabilitySet::DAC_OVERRIDE)
    .union(CapabilitySet::FOWNER)
    .union(CapabilitySet::FSETID)
    .union(CapabilitySet::KILL)
    .union(CapabilitySet::SETGID)
    .union(CapabilitySet::SETUID)
    .union(CapabilitySet::SETPCAP)
    .union(CapabilitySet::NET_BIND_SERVICE)
    .union(CapabilitySet::IPC_OWNER)
    .union(CapabilitySet::SYS_CHROOT);
/// A skeleton chooses pids and other ids, and binds Unix sockets in a private root directory.
const SKELETON_CAPABILITIES: CapabilitySet =
    CapabilitySet::CHECKPOINT_RESTORE.union(CapabilitySet::SYS_CHROOT);
const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;
/// A tracer hides an exit until it has seen it.
const TRACER_TIMEOUT: Duration = Duration::from_secs(1);
const WAIT_STATUS_CORE_FLAG: i32 = 0x80;

/// A process to start. It leads its own process group, reads `/dev/null`, and has the caller's
/// output and no other descriptor.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SpawnOptions {
    /// The program, which is searched in the `PATH` of `environment`, and its arguments.
    pub command: Vec<OsString>,
    pub environment: Vec<(OsString, OsString)>,
    /// A path inside the namespaces.
    pub working_directory: PathBuf,
    /// The pid inside the namespaces.
    pub pid: i32,
    /// What its `CLOCK_MONOTONIC` and `CLOCK_BOOTTIME` are ahead of the caller's.
    pub clock_offsets_ns: [i64; 2],
    /// Gives it `CAP_CHECKPOINT_RESTORE` and `CAP_SYS_CHROOT` as ambient capabilities, which its tracer must drop.
    pub is_skeleton: bool,
    /// Gives it [`Namespaces::get_private_directories`](crate::Namespaces::get_private_directories).
    pub has_private_directories: bool,
    /// `None` for that of the host.
    pub host_name: Option<Vec<u8>>,
}

/// Returns the process's pid outside, its pidfd, and a pipe with the error that precedes `execve`.
pub(crate) fn spawn_process(
    options: &SpawnOptions,
    mount_namespace: BorrowedFd<'_>,
    hook: Option<(ExecHook, BorrowedFd<'_>)>,
) -> Result<(i32, Vec<OwnedFd>)> {
    create_time_namespace(options.clock_offsets_ns).context("cannot create a time namespace")?;
    let (reader, mut writer) = io::pipe()?;
    match syscalls::fork_process(0, Some(options.pid)).context("cannot create the process")? {
        Some((pid, pidfd)) => Ok((pid.as_raw_pid(), vec![pidfd, reader.into()])),
        None => {
            let Err(error) = execute_program(options, mount_namespace, hook);
            let _ = write!(writer, "{error:#}");
            syscalls::exit_process(127)
        }
    }
}

/// Returns the status of a child that has exited, in the encoding of `wait`.
pub(crate) fn reap_process(pid: i32) -> Result<i32> {
    let pid = Pid::from_raw(pid).context("the request has pid 0")?;
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG;
    let deadline = Instant::now() + TRACER_TIMEOUT;
    let status = loop {
        match waitid(WaitId::Pid(pid), options)? {
            Some(status) => break status,
            // A tracer that is busy with a move has stopped the process, so only SIGKILL can have ended it.
            None if Instant::now() > deadline => return Ok(libc::SIGKILL),
            None => std::thread::sleep(Duration::from_micros(200)),
        }
    };
    let core_flag = if status.dumped() { WAIT_STATUS_CORE_FLAG } else { 0 };
    let signal = status.terminating_signal().unwrap_or(0);
    Ok(status.exit_status().map_or(signal | core_flag, |code| code << 8))
}

/// The offsets can be set only until the namespace has its first process.
pub(crate) fn create_time_namespace(clock_offsets_ns: [i64; 2]) -> Result<()> {
    const PATH: &str = "/proc/self/timens_offsets";
    syscalls::unshare_namespaces(UnshareFlags::NEWTIME)?;
    // The file is relative to the initial namespace, and starts with the inherited offsets.
    let mut text = String::new();
    for (line, offset_ns) in fs::read_to_string(PATH)?.lines().zip(clock_offsets_ns) {
        let [clock, seconds, nanoseconds] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            bail!("{PATH} has the invalid line {line:?}");
        };
        let total_ns = seconds.parse::<i64>()? * NANOSECONDS_PER_SECOND
            + nanoseconds.parse::<i64>()?
            + offset_ns;
        let seconds = total_ns.div_euclid(NANOSECONDS_PER_SECOND);
        text += &format!("{clock} {seconds} {}\n", total_ns.rem_euclid(NANOSECONDS_PER_SECOND));
    }
    Ok(fs::write(PATH, text)?)
}

fn execute_program(
    options: &SpawnOptions,
    mount_namespace: BorrowedFd<'_>,
    hook: Option<(ExecHook, BorrowedFd<'_>)>,
) -> Result<Infallible> {
    let SpawnOptions { command, environment, working_directory, .. } = options;
    let (program, arguments) = command.split_first().context("the command is empty")?;
    move_into_link_name_space(mount_namespace, None).context("cannot join the mount namespace")?;
    if let Some(name) = &options.host_name {
        syscalls::unshare_namespaces(UnshareFlags::NEWUTS)
            .and_then(|()| Ok(rustix::system::sethostname(name)?))
            .context("cannot set the host name")?;
    }
    std::env::set_current_dir(working_directory)
        .with_context(|| format!("cannot change to the directory {working_directory:?}"))?;
    rustix::stdio::dup2_stdin(File::open("/dev/null")?.as_fd())?;
    syscalls::close_descriptors_at_exec()?;
    setpgid(None, None)?;
    SigSet::empty().thread_set_mask()?;
    limit_capabilities(options.is_skeleton).context("cannot drop capabilities")?;
    let mut command = Command::new(program);
    command.args(arguments).env_clear().envs(environment.iter().cloned());
    if let Some((hook, descriptor)) = hook {
        syscalls::attach_exec_hook(&mut command, hook, descriptor.try_clone_to_owned()?);
    }
    Err(command.exec().into())
}

/// With `no_new_privs`, no `execve` adds to the permitted set, not even for root.
fn limit_capabilities(is_skeleton: bool) -> io::Result<()> {
    let bounding = ROOT_CAPABILITIES | SKELETON_CAPABILITIES;
    let capabilities = (0..u64::BITS).map(|bit| CapabilitySet::from_bits_retain(1 << bit));
    for capability in capabilities.filter(|&capability| !bounding.contains(capability)) {
        match remove_capability_from_bounding_set(capability) {
            // The kernel has no further capability.
            Err(rustix::io::Errno::INVAL) => break,
            result => result?,
        }
    }
    let select = |is_kept, set| if is_kept { set } else { CapabilitySet::empty() };
    let inheritable = select(is_skeleton, SKELETON_CAPABILITIES);
    let permitted = inheritable | select(geteuid().is_root(), ROOT_CAPABILITIES);
    set_capabilities(None, CapabilitySets { effective: permitted, permitted, inheritable })?;
    for capability in inheritable {
        configure_capability_in_ambient_set(capability, true)?;
    }
    Ok(set_no_new_privs(true)?)
}
