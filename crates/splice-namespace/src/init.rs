//! Pid 1 of the namespaces. It makes the mounts and reaps orphans, and its exit kills all the rest.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    os::fd::{AsFd, OwnedFd},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rustix::process::{
    DumpableBehavior, Pid, PidfdFlags, WaitId, WaitIdOptions, getegid, geteuid, getpid, pidfd_open,
    set_dumpable_behavior, setsid, waitid,
};
use rustix::thread::UnshareFlags;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{
    channel::{Channel, expect_descriptors},
    mounts, syscalls,
    temporary::{self, HostLinks, PrivateDirectory},
};

pub(crate) const COMMAND: &str = "namespace-init";
/// The order of the descriptors that follow init's pidfd in an [`Offer`].
const NAMESPACE_NAMES: [&str; 3] = ["user", "pid", "mnt"];
/// How soon a new entry of the host appears in a private directory. An inotify instance for each
/// program would exhaust those of the user.
const MIN_LINK_INTERVAL: Duration = Duration::from_millis(200);
const MAX_LINK_INTERVAL: Duration = Duration::from_secs(5);
/// The interval is also this multiple of the last update's duration.
const LINK_INTERVAL_FACTOR: u32 = 50;

#[derive(Default, Serialize, Deserialize)]
pub struct MountOptions {
    /// It appears at [`SERVICE_DIRECTORY`](crate::SERVICE_DIRECTORY).
    pub service_directory: Option<PathBuf>,
    /// Stores the [`PrivateDirectory`]s. The caller removes it after the namespaces' end.
    pub temporary_directory: Option<PathBuf>,
    /// It appears empty, except for `service_directory`.
    pub hidden_directory: Option<PathBuf>,
}

/// Namespaces that wait for [`Namespaces::join`](crate::Namespaces::join).
pub struct PreparedNamespaces {
    /// The argument of `join`, which another process may inherit. Init exits when it is closed.
    pub socket: OwnedFd,
    /// The new `/proc` and the private directories, which need Landlock rules of their own.
    pub own_directories: Vec<OwnedFd>,
    /// Init is a child of the caller, which must reap it.
    pub init_pidfd: OwnedFd,
}

/// The message that waits in [`PreparedNamespaces::socket`]. An agent sends it to the sidecars of
/// other releases too.
#[derive(Serialize, Deserialize)]
pub(crate) struct Offer {
    pub init_pid: i32,
    pub service_directory: Option<PathBuf>,
    /// If there are any, init answers one byte with a second mount namespace that has them.
    /// Release 0.5.0 neither sends nor reads this field.
    #[serde(deserialize_with = "deserialize_or_default")]
    pub private_directories: Vec<PrivateDirectory>,
}

fn deserialize_or_default<'a, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<Vec<PrivateDirectory>, D::Error> {
    Ok(Vec::deserialize(deserializer).unwrap_or_default())
}

/// Creates user, pid and mount namespaces with the host's files, a new `/proc`, and
/// `service_directory` at [`SERVICE_DIRECTORY`](crate::SERVICE_DIRECTORY).
pub fn prepare_namespaces(service_directory: Option<&Path>) -> Result<PreparedNamespaces> {
    let service_directory = service_directory.map(Into::into);
    prepare_namespaces_with(&MountOptions { service_directory, ..MountOptions::default() })
}

/// Like [`prepare_namespaces`], with further mounts.
pub fn prepare_namespaces_with(options: &MountOptions) -> Result<PreparedNamespaces> {
    let (channel, mut helper) = Channel::spawn_helper(COMMAND)?;
    let reply = channel.send(options, &[]).and_then(|()| channel.receive_reply::<()>());
    helper.wait()?;
    let [init_pidfd] = expect_descriptors(reply?.1)?;
    match channel.receive_reply::<()>() {
        Ok(((), own_directories)) => {
            Ok(PreparedNamespaces { socket: channel.0.into(), own_directories, init_pidfd })
        }
        Err(error) => {
            drop(channel);
            let _ = waitid(WaitId::PidFd(init_pidfd.as_fd()), WaitIdOptions::EXITED);
            Err(error)
        }
    }
}

/// Starts init as a sibling, and exits. Only a process outside the user namespace can map more ids
/// than its own.
pub(crate) fn run_helper() -> Result<()> {
    let channel = Channel::from_stdin()?;
    let (options, _) = channel.receive()?;
    let (mut reader, mut writer) = io::pipe()?;
    let flags = libc::CLONE_NEWUSER | libc::CLONE_NEWPID | libc::CLONE_NEWNS | libc::CLONE_PARENT;
    match syscalls::fork_process(flags, None).context("cannot create a user namespace") {
        Ok(None) => {
            drop(writer);
            let mut message = Vec::new();
            reader.read_to_end(&mut message)?;
            match postcard::from_bytes::<Result<i32, String>>(&message)? {
                Ok(init_pid) => run_init(&channel, init_pid, options),
                Err(cause) => channel.send_reply::<()>(Err(anyhow::Error::msg(cause))),
            }
        }
        Ok(Some((pid, pidfd))) => {
            channel.send_reply(Ok(((), vec![pidfd])))?;
            let result = write_id_maps(pid).map(|()| pid.as_raw_pid());
            let result = result.map_err(|error| format!("cannot map the user's ids: {error}"));
            Ok(writer.write_all(&postcard::to_vec(&result)?)?)
        }
        Err(error) => channel.send_reply::<()>(Err(error)),
    }
}

/// Maps ids to themselves: all of them for root, whose servers may change their user.
fn write_id_maps(pid: Pid) -> io::Result<()> {
    let directory = PathBuf::from(format!("/proc/{pid}"));
    for (name, own_id) in [("uid_map", geteuid().as_raw()), ("gid_map", getegid().as_raw())] {
        let full_map: String = (fs::read_to_string(format!("/proc/self/{name}"))?.lines())
            .filter_map(|line| match line.split_whitespace().collect::<Vec<_>>()[..] {
                [first_id, _, count] => Some(format!("{first_id} {first_id} {count}\n")),
                _ => None,
            })
            .collect();
        if !geteuid().is_root() || fs::write(directory.join(name), full_map).is_err() {
            fs::write(directory.join("setgroups"), "deny")?;
            fs::write(directory.join(name), format!("{own_id} {own_id} 1"))?;
        }
    }
    Ok(())
}

/// What init passes on, and what it maintains.
struct InitState {
    own_directories: Vec<OwnedFd>,
    /// Its pidfd, and [`NAMESPACE_NAMES`].
    descriptors: Vec<OwnedFd>,
    private_directories: Vec<(HostLinks, OwnedFd)>,
}

fn run_init(channel: &Channel, init_pid: i32, options: MountOptions) -> Result<()> {
    let InitState { own_directories, descriptors, private_directories: directories } =
        match set_up_init(&options) {
            Ok(state) => state,
            Err(error) => return channel.send_reply::<()>(Err(error)),
        };
    channel.send_reply(Ok(((), own_directories)))?;
    let private_directories = directories.iter().map(|it| it.0.directory.clone()).collect();
    let offer =
        Offer { init_pid, service_directory: options.service_directory, private_directories };
    channel.send_reply(Ok((offer, descriptors)))?;
    // A service with a library never asks, and so never pays for the links.
    (&channel.0).read_exact(&mut [0])?;
    let mut links = Vec::new();
    channel.send_reply(create_private_namespace(directories, &mut links))?;
    let mut timeout = MIN_LINK_INTERVAL;
    loop {
        channel.0.set_read_timeout(Some(timeout))?;
        match (&channel.0).read(&mut [0]).map_err(|error| error.kind()) {
            Ok(1..) | Err(io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted) => {}
            _ => return Ok(()),
        }
        let start = Instant::now();
        update_links(&mut links);
        timeout =
            (start.elapsed() * LINK_INTERVAL_FACTOR).clamp(MIN_LINK_INTERVAL, MAX_LINK_INTERVAL);
    }
}

fn create_private_namespace(
    directories: Vec<(HostLinks, OwnedFd)>,
    links: &mut Vec<HostLinks>,
) -> Result<((), Vec<OwnedFd>)> {
    syscalls::unshare_namespaces(UnshareFlags::NEWNS).context("cannot create a mount namespace")?;
    *links = temporary::mount_directories(directories)?;
    update_links(links);
    Ok(((), vec![File::open("/proc/self/ns/mnt")?.into()]))
}

/// An error only hides entries of the host, such as those of a directory that cannot be listed.
fn update_links(links: &mut [HostLinks]) {
    links.iter_mut().for_each(|it| drop(it.update_links()));
}

fn set_up_init(options: &MountOptions) -> Result<InitState> {
    setsid()?;
    // The caller's output may be a pipe whose reader waits for its end.
    let null = File::options().write(true).open("/dev/null")?;
    rustix::stdio::dup2_stdout(&null)?;
    rustix::stdio::dup2_stderr(&null)?;
    syscalls::reap_children_automatically()?;
    let service_directory = options.service_directory.as_deref();
    mounts::replace_root(service_directory)?;
    let directories = options.temporary_directory.as_deref().map(temporary::create_directories);
    let directories = directories.transpose()?.unwrap_or_default();
    if let Some(path) = &options.hidden_directory {
        mounts::hide_directory(path, service_directory)?;
    }
    let mut descriptors = vec![pidfd_open(getpid(), PidfdFlags::empty())?];
    for name in NAMESPACE_NAMES {
        descriptors.push(File::open(format!("/proc/self/ns/{name}"))?.into());
    }
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    let files = directories.iter().map(|it| it.0.files.try_clone()).chain([File::open("/proc")]);
    let own_directories = files.map(|it| it.map(Into::into)).collect::<io::Result<_>>()?;
    Ok(InitState { own_directories, descriptors, private_directories: directories })
}
