//! The descriptor tables of all processes as one value, and the differences between two of them.

pub mod snapshot;

use std::collections::BTreeMap;
use std::os::fd::RawFd;

use anyhow::{Context, Result};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::epoll::{Entry, EntryKey};
use super::{Description, DescriptionId, Object, Slot, SlotKey};
use crate::engine::program::ProgramState;
use crate::engine::stop::StoppedTree;

#[derive(Default)]
pub struct Table {
    pub descriptions: BTreeMap<DescriptionId, Description>,
    pub slots: BTreeMap<SlotKey, Slot>,
    pub epoll_entries: BTreeMap<EntryKey, Entry>,
}

/// The target applies the fields in this order.
#[derive(Default, Serialize, Deserialize)]
pub struct TableUpdate {
    pub removed_entries: Vec<EntryKey>,
    pub removed_descriptions: Vec<DescriptionId>,
    pub removed_slots: Vec<SlotKey>,
    /// New descriptions, and those whose flags or options have changed.
    pub descriptions: Vec<(DescriptionId, Description)>,
    /// New descriptors, and those whose `FD_CLOEXEC` has changed.
    pub slots: Vec<(SlotKey, Slot)>,
    pub entries: Vec<(EntryKey, Entry)>,
    /// The size of each process's table. Growing it waits for an RCU grace period.
    pub fd_limits: Vec<(i32, RawFd)>,
}

impl Table {
    /// Returns the table without the processes `pids`.
    pub fn exclude_processes(&self, pids: &[i32]) -> Self {
        let (mut descriptions, mut slots, mut epoll_entries) =
            (self.descriptions.clone(), self.slots.clone(), self.epoll_entries.clone());
        slots.retain(|key, _| !pids.contains(&key.0));
        let held: FxHashSet<DescriptionId> = slots.values().map(|slot| slot.id).collect();
        descriptions.retain(|id, _| held.contains(id));
        epoll_entries.retain(|_, entry| !pids.contains(&entry.owner.0));
        Self { descriptions, slots, epoll_entries }
    }

    /// Returns the inodes of the UDP sockets that share an address, in the order of their `bind`.
    pub fn list_udp_bind_order(
        &self,
        program: &ProgramState,
        tree: &StoppedTree,
    ) -> Result<Vec<u64>> {
        let sockets = self.descriptions.iter().filter_map(|(id, it)| match (id, &it.object) {
            (DescriptionId::Socket(inode), Object::Udp(socket)) => {
                Some((*inode, socket.get_local_address()))
            }
            _ => None,
        });
        let duplicate_socket = |inode| {
            let holder =
                self.slots.iter().find(|(_, slot)| slot.id == DescriptionId::Socket(inode));
            let (&(pid, fd), _) = holder.context("a socket has no descriptor")?;
            let stopped = tree.list_live().find(|stopped| stopped.process.pid == pid);
            stopped.context("a descriptor has no process")?.process.duplicate_descriptor(fd)
        };
        let bound_sockets = sockets.filter(|(_, address)| address.port() != 0).collect();
        program.monitor.udp_groups.list_bind_order(
            &program.options,
            &bound_sockets,
            duplicate_socket,
        )
    }

    /// Returns the update from `self` to `new`.
    pub fn compare(&self, new: &Self) -> TableUpdate {
        // The target reaches a description through a descriptor, so one of them must remain.
        let slot_pairs = || join_maps(&self.slots, &new.slots);
        let get_id = |slot: Option<&Slot>| slot.map(|slot| slot.id);
        let moved = slot_pairs().filter(|(_, old, current)| get_id(*old) != get_id(*current));
        let mut removed: FxHashSet<DescriptionId> =
            moved.filter_map(|(_, old, _)| get_id(old)).collect();
        for (_, old, current) in slot_pairs() {
            if let Some(id) = get_id(old).filter(|id| get_id(current) == Some(*id)) {
                removed.remove(&id);
            }
        }
        let mut update = TableUpdate::default();
        for (id, old, current) in join_maps(&self.descriptions, &new.descriptions) {
            let is_kept = |old: &Description| {
                old.object.is_prebuilt()
                    && !removed.contains(&id)
                    && current.is_some_and(|current| current.object == old.object)
            };
            let is_removed = old.is_some_and(|old| !is_kept(old));
            if is_removed {
                removed.insert(id);
                update.removed_descriptions.push(id);
            }
            if let Some(current) = current.filter(|_| is_removed || old != current) {
                update.descriptions.push((id, current.clone()));
            }
        }
        for (key, old, current) in slot_pairs() {
            let is_removed =
                old.is_some_and(|old| removed.contains(&old.id) || get_id(current) != Some(old.id));
            update.removed_slots.extend(is_removed.then_some(key));
            update
                .slots
                .extend(current.filter(|_| is_removed || old != current).map(|slot| (key, *slot)));
        }
        for (key, old, current) in join_maps(&self.epoll_entries, &new.epoll_entries) {
            if old != current
                || removed.contains(&key.0)
                || old.is_some_and(|old| removed.contains(&old.target))
            {
                update.removed_entries.extend(old.map(|_| key));
                update.entries.extend(current.map(|entry| (key, *entry)));
            }
        }
        update
    }
}

/// Yields each key of either map in ascending order, with its value in both.
fn join_maps<'a, K: Ord + Copy, V>(
    left: &'a BTreeMap<K, V>,
    right: &'a BTreeMap<K, V>,
) -> impl Iterator<Item = (K, Option<&'a V>, Option<&'a V>)> {
    let mut sides = [left.iter().peekable(), right.iter().peekable()];
    std::iter::from_fn(move || {
        let key = sides.iter_mut().filter_map(|side| Some(*side.peek()?.0)).min()?;
        let [left, right] =
            sides.each_mut().map(|side| Some(side.next_if(|item| *item.0 == key)?.1));
        Some((key, left, right))
    })
}
