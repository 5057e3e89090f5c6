//! Adds the entries of epoll instances, inside the processes that hold them.

use std::collections::BTreeMap;
use std::os::fd::RawFd;

use anyhow::Result;
use syscalls::Sysno;

use super::DescriptorRestorer;
use crate::engine::batch::words;
use crate::engine::descriptors::epoll::{Entry, EntryKey, EpollReader};
use crate::engine::descriptors::{DescriptionId, SlotKey};
use crate::engine::skeleton::Skeleton;

/// The size of a `struct epoll_event`.
const EPOLL_EVENT_BYTES: usize = 12;

impl DescriptorRestorer {
    pub(super) fn add_epoll_entries(
        &mut self,
        skeleton: &mut Skeleton,
        entries: &[(EntryKey, Entry)],
    ) -> Result<()> {
        self.table.epoll_entries.extend(entries.iter().copied());
        let mut batches = skeleton.start_batches();
        for ((_, fd), entry) in entries {
            entry.push_add(batches.get(entry.owner.0)?, *fd);
        }
        skeleton.run_batches(batches)?;
        let disarmed = entries.iter().filter(|(_, entry)| entry.is_disarmed());
        let instances: BTreeMap<DescriptionId, SlotKey> =
            disarmed.map(|(key, entry)| (key.0, entry.owner)).collect();
        instances.into_iter().try_for_each(|(id, owner)| self.disarm_entries(skeleton, id, owner))
    }

    /// Lets the instance's disarmed entries fire. That also consumes the others' events, so those
    /// are added again.
    fn disarm_entries(
        &self,
        skeleton: &mut Skeleton,
        id: DescriptionId,
        (pid, epoll_fd): SlotKey,
    ) -> Result<()> {
        let entries = self.table.epoll_entries.range((id, 0)..=(id, RawFd::MAX));
        let mut batches = skeleton.start_batches();
        let (batch, count) = (batches.get(pid)?, entries.clone().count());
        let buffer = batch.store(&vec![0u8; count * EPOLL_EVENT_BYTES][..]);
        batch.push(Sysno::epoll_wait, words![epoll_fd, buffer, count, 0]);
        skeleton.run_batches(batches)?;

        let actual: BTreeMap<RawFd, u32> = EpollReader::default()
            .read_entries(skeleton.get_process(pid)?, epoll_fd)?
            .iter()
            .map(|entry| (entry.fd, entry.events))
            .collect();
        let mut batches = skeleton.start_batches();
        for ((_, fd), entry) in entries {
            let batch = batches.get(entry.owner.0)?;
            if !entry.is_disarmed() {
                entry.push_delete(batch, *fd);
                entry.push_add(batch, *fd);
            } else if actual.get(fd) != Some(&entry.events) {
                entry.push_disable(batch, *fd);
            }
        }
        skeleton.run_batches(batches)
    }
}
