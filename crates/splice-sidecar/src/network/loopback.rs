//! Lets a remote client reach a listener on loopback at an address outside loopback.
//!
//! A server may trust every connection whose own end is on loopback. A transparent listener also
//! accepts a redirected connection, which keeps the address that its client has dialled.

use std::{collections::BTreeSet, io, net::IpAddr};

use parking_lot::Mutex;
use procfs::process::Process;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use socket2::Socket;
use splice_namespace::network::{PROGRAM_IPV4, PROGRAM_IPV6, redirect_to_loopback};

use super::socket_table::SocketEntry;

/// A process that is not dumpable hides its descriptors' numbers, so these are tried.
const MAX_HIDDEN_DESCRIPTOR_COUNT: i32 = 4096;

/// The inodes of the listeners that are transparent. A move's target has new ones.
static TRANSPARENT_INODES: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

/// Returns the IP to which `socket`, of a remote client, must connect to reach the listener on `ip`.
pub(crate) fn avoid_loopback(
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
            let copy = copy_child_socket(listener.inode).ok_or_else(|| {
                io::Error::other(format!(
                    "cannot redirect a remote client to the listener on {}; let the server listen \
                     on 0.0.0.0 or ::",
                    listener.address
                ))
            })?;
            // The option covers both versions.
            copy.set_ip_transparent_v4(true)?;
            inodes.insert(listener.inode);
        }
    }
    redirect_to_loopback(socket, ip)?;
    Ok(if ip.is_ipv4() { PROGRAM_IPV4.into() } else { PROGRAM_IPV6.into() })
}

fn copy_child_socket(inode: u64) -> Option<Socket> {
    list_descendants(&Process::myself().ok()?).into_iter().find_map(|process| {
        let pidfd = pidfd_open(Pid::from_raw(process.pid)?, PidfdFlags::empty()).ok()?;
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

pub(super) fn list_descendants(process: &Process) -> Vec<Process> {
    let tasks = process.tasks().into_iter().flatten().flatten();
    let pids = tasks.flat_map(|task| task.children().unwrap_or_default());
    let children = pids.filter_map(|pid| Process::new(pid as i32).ok());
    children.flat_map(|child| list_descendants(&child).into_iter().chain([child])).collect()
}
