//! Pid 1 of the namespaces. It makes the mounts and reaps orphans, and its exit kills all the rest.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    os::fd::{AsFd, OwnedFd},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rustix::process::{
    DumpableBehavior, Pid, PidfdFlags, WaitId, WaitIdOptions, getegid, geteuid, getpid, pidfd_open,
    set_dumpable_behavior, setsid, waitid,
};
use serde::{Deserialize, Serialize};

use crate::{
    channel::{Channel, expect_descriptors},
    mounts, syscalls,
};

pub(crate) const COMMAND: &str = "namespace-init";
/// The order of the descriptors that follow init's pidfd in an [`Offer`].
const NAMESPACE_NAMES: [&str; 3] = ["user", "pid", "mnt"];

/// Namespaces that wait for [`Namespaces::join`](crate::Namespaces::join).
pub struct PreparedNamespaces {
    /// The argument of `join`, which another process may inherit. Init exits when it is closed.
    pub socket: OwnedFd,
    /// The new `/proc`, which needs a Landlock rule of its own.
    pub proc_directory: OwnedFd,
    /// Init is a child of the caller, which must reap it.
    pub init_pidfd: OwnedFd,
}

/// The message that waits in [`PreparedNamespaces::socket`]. An agent sends it to the sidecars of
/// other releases too.
#[derive(Serialize, Deserialize)]
pub(crate) struct Offer {
    pub init_pid: i32,
    pub service_directory: Option<PathBuf>,
}

/// Creates user, pid and mount namespaces with the host's files, a new `/proc`, and
/// `service_directory` at [`SERVICE_DIRECTORY`](crate::SERVICE_DIRECTORY).
pub fn prepare_namespaces(service_directory: Option<&Path>) -> Result<PreparedNamespaces> {
    let (channel, mut helper) = Channel::spawn_helper(COMMAND)?;
    let reply = channel.send(&service_directory, &[]).and_then(|()| channel.receive_reply::<()>());
    helper.wait()?;
    let [init_pidfd] = expect_descriptors(reply?.1)?;
    match channel.receive_reply::<()>().and_then(|(_, list)| expect_descriptors(list)) {
        Ok([proc_directory]) => {
            Ok(PreparedNamespaces { socket: channel.0.into(), proc_directory, init_pidfd })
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
    let (service_directory, _) = channel.receive()?;
    let (mut reader, mut writer) = io::pipe()?;
    let flags = libc::CLONE_NEWUSER | libc::CLONE_NEWPID | libc::CLONE_NEWNS | libc::CLONE_PARENT;
    match syscalls::fork_process(flags, None).context("cannot create a user namespace") {
        Ok(None) => {
            drop(writer);
            let mut message = Vec::new();
            reader.read_to_end(&mut message)?;
            match postcard::from_bytes::<Result<i32, String>>(&message)? {
                Ok(init_pid) => run_init(&channel, Offer { init_pid, service_directory }),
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

fn run_init(channel: &Channel, offer: Offer) -> Result<()> {
    let descriptors = match set_up_init(offer.service_directory.as_deref()) {
        Ok((proc_directory, descriptors)) => {
            channel.send_reply(Ok(((), vec![proc_directory])))?;
            descriptors
        }
        Err(error) => return channel.send_reply::<()>(Err(error)),
    };
    channel.send_reply(Ok((offer, descriptors)))?;
    io::copy(&mut &channel.0, &mut io::sink())?;
    Ok(())
}

fn set_up_init(service_directory: Option<&Path>) -> Result<(OwnedFd, Vec<OwnedFd>)> {
    setsid()?;
    // The caller's output may be a pipe whose reader waits for its end.
    let null = File::options().write(true).open("/dev/null")?;
    rustix::stdio::dup2_stdout(&null)?;
    rustix::stdio::dup2_stderr(&null)?;
    syscalls::reap_children_automatically()?;
    mounts::replace_root(service_directory)?;
    let mut descriptors = vec![pidfd_open(getpid(), PidfdFlags::empty())?];
    for name in NAMESPACE_NAMES {
        descriptors.push(File::open(format!("/proc/self/ns/{name}"))?.into());
    }
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    Ok((File::open("/proc")?.into(), descriptors))
}
