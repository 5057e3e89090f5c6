//! Joins the scanned descriptors to a table: shared descriptions, peers and epoll entries.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::os::fd::RawFd;

use anyhow::Result;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Table;
use crate::engine::descriptors::detached::Listener;
use crate::engine::descriptors::epoll::{Entry, RawEntry};
use crate::engine::descriptors::locks::FileLock;
use crate::engine::descriptors::scan::{Details, ScannedDescriptor};
use crate::engine::descriptors::tcp;
use crate::engine::descriptors::tcp_queues::{ConnectionState, capture_state};
use crate::engine::descriptors::unix::{UnixState, describe_name};
use crate::engine::descriptors::{Description, DescriptionId, Object, Slot, TcpPeer};
use crate::engine::process::Process;
use crate::engine::refusals::RefusalList;
use crate::engine::sys::descriptor::{compare_descriptions, is_epoll_target};
use crate::{Cause, ConnectionKey};

/// The result of a scan.
#[derive(Default)]
pub struct Snapshot<'a> {
    pub table: Table,
    pub connections: Vec<ConnectionState>,
    pub listeners: Vec<Listener<'a>>,
    pub locks: Vec<FileLock>,
    pub relayed_keys: FxHashSet<ConnectionKey>,
}

/// A connection that is not known to be the relay's.
struct Unmatched<'a> {
    id: DescriptionId,
    holder: (&'a Process, RawFd),
    state: u8,
    key: ConnectionKey,
}

impl<'a> Snapshot<'a> {
    /// Unless `is_final`, the table has only what the target builds ahead.
    pub fn build(
        scanned: Vec<ScannedDescriptor<'a>>,
        close_on_exec_flags: &BTreeMap<i32, Vec<bool>>,
        refusals: &RefusalList,
        is_final: bool,
    ) -> Result<Self> {
        let mut snapshot = Self::default();
        let (mut descriptions, mut slots) =
            (Vec::with_capacity(scanned.len()), Vec::with_capacity(scanned.len()));
        let (mut epolls, mut unmatched, mut unix_holders) = (Vec::new(), Vec::new(), Vec::new());
        let mut first_holders = FxHashMap::default();
        for descriptor in scanned {
            let (id, is_first) = identify_description(&descriptor, &mut first_holders)?;
            let ScannedDescriptor { process, fd, description, details, .. } = descriptor;
            let is_close_on_exec = close_on_exec_flags[&process.pid][fd as usize];
            slots.push(((process.pid, fd), Slot { id, is_close_on_exec }));
            let Some(description) = description else { continue };
            match (details, &description.object) {
                (Details::Epoll(entries), _) => epolls.push((id, process, fd, entries)),
                (
                    Details::Listener { accept_queue_length },
                    Object::TcpSocket { address, backlog: Some(_) },
                ) => {
                    snapshot.listeners.push(Listener {
                        process,
                        fd,
                        port: address.port(),
                        accept_queue_length,
                    });
                }
                (Details::Relayed(state), Object::TcpConnection { local, remote, .. }) => {
                    snapshot.relayed_keys.insert(ConnectionKey::new(*local, *remote));
                    snapshot.connections.extend(state.map(|state| *state));
                }
                (Details::Unmatched(state), Object::TcpConnection { local, remote, .. }) => {
                    unmatched.push(Unmatched {
                        id,
                        holder: (process, fd),
                        state,
                        key: ConnectionKey::new(*local, *remote),
                    });
                }
                (Details::Locks(locks), _) => snapshot.locks.extend(locks),
                (_, Object::Unix(_)) => unix_holders.push((id, process)),
                _ => {}
            }
            if is_first {
                descriptions.push((id, description));
            }
        }
        let table = &mut snapshot.table;
        (table.descriptions, table.slots) =
            (descriptions.into_iter().collect(), slots.into_iter().collect());
        snapshot.resolve_peers(&unmatched, refusals, is_final)?;
        let table = &mut snapshot.table;
        for (id, process) in unix_holders {
            table.check_unix_peer(id).unwrap_or_else(|cause| refusals.add_cause(process, cause));
        }
        if !is_final {
            table.descriptions.retain(|_, description| {
                description.object.is_prebuilt() && description.signal_owner.is_none()
            });
            table.slots.retain(|_, slot| table.descriptions.contains_key(&slot.id));
        }
        table.resolve_epoll_entries(&epolls, refusals, is_final);
        Ok(snapshot)
    }

    fn resolve_peers(
        &mut self,
        unmatched: &[Unmatched],
        refusals: &RefusalList,
        is_final: bool,
    ) -> Result<()> {
        let by_key: FxHashMap<_, _> =
            unmatched.iter().map(|connection| (connection.key, connection)).collect();
        for connection in unmatched {
            let ConnectionKey { program, relay } = connection.key;
            let other = by_key.get(&ConnectionKey::new(relay, program));
            let other =
                other.filter(|other| other.state != tcp::CLOSE && connection.state != tcp::CLOSE);
            let peer = match other {
                Some(other) => TcpPeer::Program(other.id),
                None if !is_final && connection.state != tcp::CLOSE => continue,
                None if !tcp::is_receiving(connection.state) => TcpPeer::Closed,
                None => {
                    let cause = Cause::Descriptor(format!(
                        "a TCP connection to {relay} that cannot be relayed"
                    ));
                    refusals.add_cause(connection.holder.0, cause);
                    continue;
                }
            };
            if let Some(Description { object: Object::TcpConnection { peer: field, .. }, .. }) =
                self.table.descriptions.get_mut(&connection.id)
            {
                *field = peer;
            }
            if is_final {
                let duplicate = |connection: &Unmatched| {
                    connection.holder.0.duplicate_descriptor(connection.holder.1)
                };
                let peer_socket = other.map(|other| duplicate(other)).transpose()?;
                self.connections.push(capture_state(
                    connection.id,
                    &duplicate(connection)?,
                    peer_socket.as_ref(),
                )?);
            }
        }
        Ok(())
    }
}

/// Returns the id of a descriptor's description, and whether no earlier descriptor has described it.
fn identify_description<'a>(
    descriptor: &ScannedDescriptor<'a>,
    first_holders: &mut FxHashMap<(u64, u64), Vec<(&'a Process, RawFd)>>,
) -> Result<(DescriptionId, bool)> {
    use Object::{TcpConnecting, TcpConnection, TcpSocket, Udp, Unix};
    let object = descriptor.description.as_ref().map(|description| &description.object);
    if matches!(
        object,
        None | Some(
            TcpSocket { .. } | TcpConnecting { .. } | TcpConnection { .. } | Udp(_) | Unix(_)
        )
    ) {
        return Ok((DescriptionId::Socket(descriptor.inode), object.is_some()));
    }
    let (process, fd) = (descriptor.process, descriptor.fd);
    let holders = first_holders.entry((descriptor.device, descriptor.inode)).or_default();
    // The holders are sorted, because all eventfds, timerfds and epoll instances have one inode.
    let mut failure = None;
    let position = holders.binary_search_by(|(other, other_fd)| {
        compare_descriptions((other.host_pid, *other_fd), (process.host_pid, fd))
            .map_err(|error| failure = Some(error))
            .unwrap_or(Ordering::Equal)
    });
    failure.map_or(Ok(()), Err)?;
    match position {
        Ok(index) => {
            return Ok((DescriptionId::Slot((holders[index].0.pid, holders[index].1)), false));
        }
        Err(index) => holders.insert(index, (process, fd)),
    }
    Ok((DescriptionId::Slot((process.pid, fd)), true))
}

impl Table {
    fn check_unix_peer(&self, id: DescriptionId) -> Result<(), Cause> {
        let find_socket = |id| match self.descriptions.get(&id) {
            Some(Description { object: Object::Unix(socket), .. }) => Some(socket),
            _ => None,
        };
        let Some(socket) = find_socket(id) else { return Ok(()) };
        let is_supported = match socket.state {
            UnixState::Connected(peer_id) => {
                socket.can_reconnect()
                    && find_socket(peer_id)
                        .is_some_and(|peer| peer.state == UnixState::Connected(id))
            }
            UnixState::PeerClosed => socket.can_reconnect(),
            _ => true,
        };
        let name = socket.get_either_name();
        match is_supported {
            true => Ok(()),
            false if name.is_empty() => {
                Err(Cause::Descriptor("a Unix socket whose peer it does not hold".into()))
            }
            false => Err(Cause::Descriptor(format!(
                "a connection of the Unix socket {}",
                describe_name(name)
            ))),
        }
    }

    /// `epolls` has each descriptor of each instance. An entry is restored through a process that
    /// has both the instance and the entry's target.
    fn resolve_epoll_entries(
        &mut self,
        epolls: &[(DescriptionId, &Process, RawFd, Vec<RawEntry>)],
        refusals: &RefusalList,
        is_final: bool,
    ) {
        let mut entries = Vec::new();
        for (id, process, epoll_fd, raw_entries) in
            epolls.iter().filter(|epoll| self.descriptions.contains_key(&epoll.0))
        {
            for &RawEntry { fd, events, data, inode } in raw_entries {
                let target =
                    self.slots.get(&(process.pid, fd)).map(|slot| slot.id).filter(|target| {
                        match target {
                            DescriptionId::Socket(actual) => *actual == inode,
                            DescriptionId::Slot(_) => {
                                is_epoll_target(process.host_pid, *epoll_fd, fd)
                            }
                        }
                    });
                let entry = target.map(|target| Entry {
                    owner: (process.pid, *epoll_fd),
                    target,
                    events,
                    data,
                });
                entries.extend(
                    entry
                        .filter(|entry| is_final || !entry.is_disarmed())
                        .map(|entry| ((*id, fd), entry)),
                );
            }
        }
        // Of equal keys the last remains, which is to be that of the first process.
        self.epoll_entries = entries.into_iter().rev().collect();
        // A descriptor that refuses is missing from the table, and so are its entries.
        if is_final && refusals.check().is_ok() {
            for (id, process, _, raw_entries) in epolls {
                if self.epoll_entries.range((*id, 0)..=(*id, RawFd::MAX)).count()
                    < raw_entries.len()
                {
                    refusals.add_cause(
                        process,
                        Cause::Descriptor(
                            "an epoll entry for a descriptor that it has closed".into(),
                        ),
                    );
                }
            }
        }
    }
}
