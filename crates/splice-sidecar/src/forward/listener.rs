//! Checks that the port of a server on the host's network belongs to the sidecar's child.
//!
//! A loopback port can be reused like any private address, so it proves nothing by itself. If the
//! same socket of the child listens before and after a connection is made, and no other socket
//! does, then the connection reached the child.

use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
};

use anyhow::{Context, Result, bail, ensure};
use procfs::{
    ProcError,
    process::{FDTarget, Process, all_processes},
};

use crate::network::socket_table::{SocketEntry, SocketTable};

type Inode = u64;

/// Lists the sockets of one protocol that take new clients at a port.
pub(super) type ListSockets = fn(&SocketTable, u16) -> Result<Vec<SocketEntry>>;

pub(super) struct ListenerCheck {
    list_sockets: ListSockets,
    address: SocketAddr,
    child_pid: i32,
    /// The sockets that listened at the last check. The child or its descendants own them all.
    inodes: HashSet<Inode>,
    has_wildcard: bool,
    /// The process nearest to the child that had a listener when those last changed.
    owner_pid: Option<i32>,
}

impl ListenerCheck {
    pub fn new(address: SocketAddr, child_pid: i32, list_sockets: ListSockets) -> Self {
        Self {
            list_sockets,
            address,
            child_pid,
            inodes: HashSet::new(),
            has_wildcard: false,
            owner_pid: None,
        }
    }

    /// Returns whether the server also listens on the host's other addresses of that family.
    pub fn has_wildcard(&self) -> bool {
        self.has_wildcard
    }

    pub fn get_owner_pid(&self) -> Option<i32> {
        self.owner_pid
    }

    /// Returns whether a listener has outlived its owner, and then records the new one.
    pub fn find_next_owner(&mut self) -> bool {
        let owner_pid = check_ownership(&self.inodes, self.child_pid, self.address).ok().flatten();
        self.owner_pid = owner_pid.or(self.owner_pid);
        owner_pid.is_some()
    }

    /// Returns whether the child listens on the address, and fails if another process does.
    pub fn refresh(&mut self) -> Result<bool> {
        let previous = std::mem::take(&mut self.inodes);
        let current = self.list_listeners().context("cannot list listening sockets")?;
        if !current.is_subset(&previous) {
            self.owner_pid = check_ownership(&current, self.child_pid, self.address)?;
        }
        self.inodes = current;
        Ok(!self.inodes.is_empty())
    }

    /// Succeeds if every connection made since the last check reached the child.
    pub fn verify_unchanged(&mut self) -> Result<()> {
        let previous = self.inodes.clone();
        self.refresh()?;
        ensure!(
            !self.inodes.is_disjoint(&previous),
            "the listener on {} was replaced",
            self.address
        );
        Ok(())
    }

    /// Returns the sockets that may accept one of the sidecar's connections.
    fn list_listeners(&mut self) -> Result<HashSet<Inode>> {
        let mut listeners = (self.list_sockets)(&SocketTable::open(None)?, self.address.port())?;
        let ip = self.address.ip();
        self.has_wildcard = (listeners.iter())
            .any(|it| it.accepts_ip(ip) && it.address.ip().to_canonical().is_unspecified());
        listeners.retain(|it| {
            it.accepts_ip(ip)
                || self.has_wildcard && it.address.ip().to_canonical().is_ipv4() == ip.is_ipv4()
        });
        Ok(listeners.iter().map(|it| it.inode).collect())
    }
}

/// Fails unless `root_pid` and its descendants have all of `expected` open. Returns the first
/// process that has one.
fn check_ownership(
    expected: &HashSet<Inode>,
    root_pid: i32,
    address: SocketAddr,
) -> Result<Option<i32>> {
    let mut children = HashMap::<i32, Vec<i32>>::new();
    for stat in all_processes()?.filter_map(|process| process.ok()?.stat().ok()) {
        children.entry(stat.ppid).or_default().push(stat.pid);
    }
    let (mut inodes, mut unreadable_pid, mut owner_pid) = (HashSet::new(), None, None);
    let mut unvisited_pids = vec![root_pid];
    while let Some(pid) = unvisited_pids.pop() {
        unvisited_pids.extend(children.remove(&pid).unwrap_or_default());
        let descriptors = Process::new(pid).and_then(|process| process.fd());
        if let Err(ProcError::PermissionDenied(_)) = descriptors {
            unreadable_pid = Some(pid);
        }
        inodes.extend(descriptors.into_iter().flatten().filter_map(|descriptor| {
            match descriptor.ok()?.target {
                FDTarget::Socket(inode) => Some(inode),
                _ => None,
            }
        }));
        owner_pid = owner_pid.or_else(|| (!expected.is_disjoint(&inodes)).then_some(pid));
    }
    match unreadable_pid {
        _ if expected.is_subset(&inodes) => Ok(owner_pid),
        Some(pid) => bail!(
            "cannot verify that the server owns the listener on {address}: process {pid} is not \
             dumpable, and such a server needs its own namespaces"
        ),
        None => bail!("a process outside the service listens on {address}"),
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn only_a_continuous_listener_of_the_child_passes() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let error = ListenerCheck::new(address, i32::MAX, SocketTable::list_listeners)
            .refresh()
            .unwrap_err();
        assert!(error.to_string().contains("outside the service"), "{error:#}");

        let mut check = ListenerCheck::new(
            address,
            std::process::id().cast_signed(),
            SocketTable::list_listeners,
        );
        assert!(check.refresh().unwrap());
        check.verify_unchanged().unwrap();

        drop(listener);
        let _replacement = TcpListener::bind(address).unwrap();
        assert!(check.verify_unchanged().is_err());
        check.verify_unchanged().unwrap();
    }
}
