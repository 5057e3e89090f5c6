//! The helper that creates sockets and processes inside the namespaces.
//!
//! Joining a network namespace needs a capability in the caller's own user namespace, and a process
//! with threads cannot change that one. So the caller sends requests to this process.

use std::{
    fs::File,
    net::Shutdown,
    os::{
        fd::{AsFd, AsRawFd, OwnedFd, RawFd},
        unix::net::UnixStream,
    },
    time::Duration,
};

use anyhow::{Context, Result};
use nix::sys::signal::{SigSet, Signal};
use rustix::thread::{UnshareFlags, move_into_link_name_space};
use serde::{Deserialize, Serialize};
use socket2::Socket;

use crate::{
    ExecHook, SpawnOptions,
    channel::{Channel, expect_descriptors, is_in_flight_error},
    network, process, syscalls,
};

pub(crate) const COMMAND: &str = "namespace-spawner";

/// The arguments of `socket`.
pub(crate) type SocketKind = (i32, i32, i32);

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// The reply is an `errno`, or 0 with at least one socket.
    CreateSockets { kind: SocketKind, count: usize },
    /// It has the mount namespace with private directories if it needs that, and then may have the
    /// descriptor of the [`ExecHook`].
    Spawn(SpawnOptions),
    /// `pid` is a process that has exited, as the caller sees it.
    Reap { pid: i32 },
    /// Closes the [`Reply::retained_descriptors`] of the previous reply.
    CloseRetained,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Reply {
    pub value: i32,
    /// The spawner's descriptors that the kernel refused to pass. The caller duplicates them.
    pub retained_descriptors: Vec<RawFd>,
}

pub(crate) fn run_helper(exec_hook: ExecHook) -> Result<()> {
    // A service manager signals every process of a unit, and the program must move before it ends.
    SigSet::from_iter([Signal::SIGHUP, Signal::SIGINT, Signal::SIGTERM]).thread_block()?;
    let channel = Channel::from_stdin()?;
    let mut descriptors = channel.receive::<()>()?.1;
    let previous_namespaces = descriptors.split_off(descriptors.len().min(4));
    let [init_socket, user, pid, mount] = expect_descriptors(descriptors)?;
    let reply = match previous_namespaces.is_empty() {
        true => create_namespaces([user, pid]),
        false => (join_namespaces([user, pid].into_iter().chain(previous_namespaces)))
            .map(|()| (false, Vec::new())),
    };
    let result =
        channel.send_reply(reply).and_then(|()| serve_requests(&channel, &mount, exec_hook));
    if !channel.is_closed() {
        // The caller replaces this process, so init and the program must continue.
        return result;
    }
    // The caller has exited, but a wrapper script may have inherited init's socket too.
    UnixStream::from(init_socket).shutdown(Shutdown::Both)?;
    // Init's exit waits until every process of its namespace is reaped.
    while rustix::process::wait(rustix::process::WaitOptions::empty()).is_ok() {}
    result
}

fn join_namespaces(namespaces: impl IntoIterator<Item = OwnedFd>) -> Result<()> {
    for namespace in namespaces {
        move_into_link_name_space(namespace.as_fd(), None).context("cannot join a namespace")?;
    }
    Ok(())
}

/// Returns whether the network has IPv6, and the new namespaces, which a later spawner joins.
fn create_namespaces(init_namespaces: [OwnedFd; 2]) -> Result<(bool, Vec<OwnedFd>)> {
    let settings = network::read_host_settings();
    join_namespaces(init_namespaces)?;
    process::create_time_namespace([0, 0]).context("cannot create a time namespace")?;
    syscalls::unshare_namespaces(UnshareFlags::NEWIPC).context("cannot create an IPC namespace")?;
    syscalls::unshare_namespaces(UnshareFlags::NEWNET)
        .context("cannot create a network namespace")?;
    let namespaces = vec![File::open("/proc/self/ns/ipc")?, File::open("/proc/self/ns/net")?];
    Ok((network::configure_network(&settings)?, namespaces.into_iter().map(Into::into).collect()))
}

fn serve_requests(channel: &Channel, mount_namespace: &OwnedFd, exec_hook: ExecHook) -> Result<()> {
    let mut retained_descriptors = Vec::new();
    loop {
        let (request, descriptors) = channel.receive()?;
        retained_descriptors.clear();
        let result = match request {
            Request::CreateSockets { kind, count } => Ok(create_sockets(kind, count)),
            Request::Spawn(options) => {
                let mut descriptors = descriptors.iter();
                let private = options.has_private_directories.then(|| descriptors.next()).flatten();
                let hook = descriptors.next().map(|descriptor| (exec_hook, descriptor.as_fd()));
                process::spawn_process(&options, private.unwrap_or(mount_namespace).as_fd(), hook)
            }
            Request::Reap { pid } => process::reap_process(pid).map(|status| (status, Vec::new())),
            Request::CloseRetained => Ok((0, Vec::new())),
        };
        match result {
            Ok((value, descriptors)) => {
                retained_descriptors = send_or_retain(channel, value, descriptors)?;
            }
            Err(error) => channel.send_reply::<Reply>(Err(error))?,
        }
    }
}

/// Returns the descriptors that must stay open. It never retries, because the caller's event loop
/// waits for the reply.
fn send_or_retain(
    channel: &Channel,
    value: i32,
    descriptors: Vec<OwnedFd>,
) -> Result<Vec<OwnedFd>> {
    let borrowed = Vec::from_iter(descriptors.iter().map(AsFd::as_fd));
    let reply = Ok::<_, String>(Reply { value, retained_descriptors: Vec::new() });
    match channel.send_with_timeout(&reply, &borrowed, Duration::ZERO) {
        Err(error) if is_in_flight_error(&error) => {
            let retained_descriptors = descriptors.iter().map(AsRawFd::as_raw_fd).collect();
            channel.send_reply(Ok((Reply { value, retained_descriptors }, Vec::new())))?;
            Ok(descriptors)
        }
        result => result.map(|()| Vec::new()),
    }
}

fn create_sockets((domain, kind, protocol): SocketKind, count: usize) -> (i32, Vec<OwnedFd>) {
    let create_socket = |_| Socket::new(domain.into(), kind.into(), Some(protocol.into()));
    match (0..count).map(|index| create_socket(index).map(OwnedFd::from)).collect() {
        Ok(sockets) => (0, sockets),
        Err::<_, std::io::Error>(error) => (error.raw_os_error().unwrap_or(libc::EIO), Vec::new()),
    }
}
