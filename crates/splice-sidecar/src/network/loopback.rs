//! Lets a remote client reach a listener on loopback at an address outside loopback.
//!
//! A server may trust every connection whose own end is on loopback. A transparent listener also
//! accepts a redirected connection, which keeps the address that its client has dialled.

use std::{collections::BTreeSet, io, net::IpAddr, os::fd::OwnedFd, sync::Once};

use parking_lot::Mutex;
use procfs::process::Process;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use socket2::Socket;
use splice_namespace::{
    SocketFactory,
    network::{PROGRAM_IPV4, PROGRAM_IPV6, redirect_to_loopback},
};

use super::socket_table::SocketEntry;

/// A process that is not dumpable hides its descriptors' numbers, so these are tried.
const MAX_HIDDEN_DESCRIPTOR_COUNT: i32 = 4096;

/// The inodes of the listeners that are transparent. A move's target has new ones.
static TRANSPARENT_INODES: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());
static COPY_WARNING: Once = Once::new();

/// Returns the IP to which `socket`, of a remote client, must connect to reach the listener on `ip`.
pub(crate) fn avoid_loopback(
    sockets: &SocketFactory,
    socket: &Socket,
    ip: IpAddr,
    listeners: &[SocketEntry],
) -> io::Result<IpAddr> {
    if !ip.is_loopback() {
        return Ok(ip);
    }
    let mut inodes = TRANSPARENT_INODES.lock();
    for listener in listeners.iter().filter(|it| it.accepts_ip(ip)) {
        if !inodes.contains(&listener.inode) {
            let Some(copy) = copy_child_socket(sockets, listener.inode) else {
                COPY_WARNING.call_once(|| {
                    tracing::warn!(
                        address = %listener.address,
                        "cannot copy the server's listener, so its own end of a remote client's connection is on loopback"
                    );
                });
                return Ok(ip);
            };
            // The option covers both versions.
            copy.set_ip_transparent_v4(true)?;
            inodes.insert(listener.inode);
        }
    }
    redirect_to_loopback(socket, ip)?;
    Ok(if ip.is_ipv4() { PROGRAM_IPV4.into() } else { PROGRAM_IPV6.into() })
}

fn copy_child_socket(sockets: &SocketFactory, inode: u64) -> Option<Socket> {
    open_child_processes(sockets).find_map(|(process, pidfd)| {
        let numbers = match process.fd() {
            Ok(descriptors) => (descriptors.flatten())
                .filter(|it| it.target == procfs::process::FDTarget::Socket(inode))
                .map(|it| it.fd)
                .collect(),
            Err(_) => Vec::from_iter(0..MAX_HIDDEN_DESCRIPTOR_COUNT),
        };
        (numbers.into_iter())
            .filter_map(|number| pidfd_getfd(&pidfd, number, PidfdGetfdFlags::empty()).ok())
            .map(Socket::from)
            .find(|it| {
                it.r#type().is_ok() && rustix::fs::fstat(it).is_ok_and(|it| it.st_ino == inode)
            })
    })
}

/// Returns a running thread of each of the child's processes, with a pidfd for `pidfd_getfd`.
pub(super) fn open_child_processes(
    sockets: &SocketFactory,
) -> impl Iterator<Item = (Process, OwnedFd)> {
    // Init adopts a daemon, and is no descendant of this process if the agent has started it.
    let roots = [Process::myself(), Process::new(sockets.init_pid())];
    let mut pids = BTreeSet::new();
    (roots.into_iter().flatten())
        .flat_map(|root| list_descendants(&root))
        .filter(move |process| pids.insert(process.pid))
        .filter_map(|process| open_running_thread(&process))
}

/// A main thread that has exited has no descriptors. Another thread's pidfd needs Linux 6.9.
fn open_running_thread(process: &Process) -> Option<(Process, OwnedFd)> {
    let mut tasks = process.tasks().ok()?.flatten();
    let tid = tasks.find(|task| task.stat().is_ok_and(|it| it.state != 'Z'))?.tid;
    let flags = if tid == process.pid { 0 } else { libc::PIDFD_THREAD };
    let pidfd = pidfd_open(Pid::from_raw(tid)?, PidfdFlags::from_bits_retain(flags)).ok()?;
    Some((Process::new(tid).ok()?, pidfd))
}

fn list_descendants(process: &Process) -> Vec<Process> {
    let tasks = process.tasks().into_iter().flatten().flatten();
    let pids = tasks.flat_map(|task| task.children().unwrap_or_default());
    let children = pids.filter_map(|pid| Process::new(pid as i32).ok());
    children.flat_map(|child| list_descendants(&child).into_iter().chain([child])).collect()
}
