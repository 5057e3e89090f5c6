//! Checks that the server's port belongs to the sidecar's child.
//!
//! A loopback port can be reused like any private address, so it proves nothing by itself. If the
//! same socket of the child listens before and after a connection is made, and no other socket
//! does, then the connection reached the child.

use std::{
    collections::{HashMap, HashSet},
    io::Read,
    net::SocketAddr,
};

use anyhow::{Context, Result, bail, ensure};
use netlink_packet_core::{NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::{
    SockDiagMessage,
    constants::{AF_INET, AF_INET6, AF_NETLINK, IPPROTO_TCP},
    inet::{ExtensionFlags, InetRequest, SocketId, StateFlags},
};
use procfs::process::{FDTarget, Process, all_processes};
use socket2::{Socket, Type};

const NETLINK_SOCK_DIAG: i32 = 4;
/// The kernel fills no netlink datagram past this size.
const DATAGRAM_BYTES: usize = 32 << 10;

type Inode = u64;

pub(super) struct ListenerCheck {
    address: SocketAddr,
    child_pid: i32,
    /// The sockets that listened at the last check. The child or its descendants own them all.
    inodes: HashSet<Inode>,
}

impl ListenerCheck {
    pub fn new(address: SocketAddr, child_pid: i32) -> Self {
        Self { address, child_pid, inodes: HashSet::new() }
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Returns whether the child listens on the address, and fails if another process does.
    pub fn refresh(&mut self) -> Result<bool> {
        let previous = std::mem::take(&mut self.inodes);
        let current = list_listeners(self.address).context("cannot list listening sockets")?;
        ensure!(
            current.is_subset(&previous) || current.is_subset(&list_owned_sockets(self.child_pid)?),
            "a process outside the service listens on {}",
            self.address
        );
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
}

/// Returns the sockets that may accept a connection to `address`.
fn list_listeners(address: SocketAddr) -> Result<HashSet<Inode>> {
    let mut socket =
        Socket::new(i32::from(AF_NETLINK).into(), Type::DGRAM, Some(NETLINK_SOCK_DIAG.into()))?;
    let mut inodes = HashSet::new();
    for (family, socket_id) in [(AF_INET, SocketId::new_v4()), (AF_INET6, SocketId::new_v6())] {
        let request = InetRequest {
            family,
            protocol: IPPROTO_TCP,
            extensions: ExtensionFlags::empty(),
            states: StateFlags::LISTEN,
            socket_id: SocketId { source_port: address.port(), ..socket_id },
        };
        for (bound, inode) in dump_sockets(&mut socket, request)? {
            let ip = bound.ip().to_canonical();
            if bound.port() == address.port() && (ip.is_unspecified() || ip == address.ip()) {
                inodes.insert(inode);
            }
        }
    }
    Ok(inodes)
}

/// Unlike `/proc/net/tcp`, this does not walk the host's established connections.
fn dump_sockets(socket: &mut Socket, request: InetRequest) -> Result<Vec<(SocketAddr, Inode)>> {
    let mut message = NetlinkMessage::from(SockDiagMessage::InetRequest(request));
    message.header.flags = NLM_F_REQUEST | NLM_F_DUMP;
    message.finalize();
    let mut buffer = [0; DATAGRAM_BYTES];
    message.serialize(&mut buffer);
    socket.send(&buffer[..message.buffer_len()])?;
    let mut sockets = Vec::new();
    loop {
        let byte_count = socket.read(&mut buffer)?;
        let mut datagram = &buffer[..byte_count];
        while !datagram.is_empty() {
            let message = NetlinkMessage::deserialize(datagram)?;
            datagram = &datagram[message.header.length as usize..];
            match message.payload {
                NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response)) => {
                    let id = &response.header.socket_id;
                    sockets.push((
                        (id.source_address, id.source_port).into(),
                        response.header.inode.into(),
                    ));
                }
                NetlinkPayload::Done(_) => return Ok(sockets),
                payload => bail!("unexpected sock_diag response {payload:?}"),
            }
        }
    }
}

/// Returns the sockets that `root_pid` and its descendants have open.
fn list_owned_sockets(root_pid: i32) -> Result<HashSet<Inode>> {
    let mut children = HashMap::<i32, Vec<i32>>::new();
    for stat in all_processes()?.filter_map(|process| process.ok()?.stat().ok()) {
        children.entry(stat.ppid).or_default().push(stat.pid);
    }
    let mut inodes = HashSet::new();
    let mut unvisited_pids = vec![root_pid];
    while let Some(pid) = unvisited_pids.pop() {
        unvisited_pids.extend(children.remove(&pid).unwrap_or_default());
        let Ok(descriptors) = Process::new(pid).and_then(|process| process.fd()) else { continue };
        inodes.extend(descriptors.filter_map(|descriptor| match descriptor.ok()?.target {
            FDTarget::Socket(inode) => Some(inode),
            _ => None,
        }));
    }
    Ok(inodes)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn only_a_continuous_listener_of_the_child_passes() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let error = ListenerCheck::new(address, i32::MAX).refresh().unwrap_err();
        assert!(error.to_string().contains("outside the service"), "{error:#}");

        let mut check = ListenerCheck::new(address, std::process::id().cast_signed());
        assert!(check.refresh().unwrap());
        check.verify_unchanged().unwrap();

        drop(listener);
        let _replacement = TcpListener::bind(address).unwrap();
        assert!(check.verify_unchanged().is_err());
        check.verify_unchanged().unwrap();
    }
}
