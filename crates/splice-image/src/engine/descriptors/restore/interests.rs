//! Adds the entries of epoll instances, inside the processes that hold them.

use std::collections::BTreeMap;
use std::os::fd::RawFd;

use anyhow::Result;
use rustix::event::PollFlags;
use rustix::fs::OFlags;
use syscalls::Sysno;

use super::DescriptorRestorer;
use crate::engine::batch::words;
use crate::engine::descriptors::epoll::{Entry, EntryKey, EpollReader};
use crate::engine::descriptors::{DescriptionId, Object, SlotKey, reopen_descriptor};
use crate::engine::skeleton::Skeleton;
use crate::engine::sys::descriptor::{get_unread_length, poll_descriptor};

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
        // An empty pipe gets a byte meanwhile. Its entry would otherwise report a later `EPOLLHUP`.
        let mut filled_pipes = Vec::new();
        for (_, entry) in entries.clone().filter(|(_, entry)| entry.is_disarmed()) {
            if matches!(self.table.descriptions[&entry.target].object, Object::Pipe(_)) {
                let pipe = self.duplicate(skeleton, entry.target)?;
                if poll_descriptor(&pipe, PollFlags::IN | PollFlags::OUT).is_empty()
                    && get_unread_length(&pipe)? == 0
                {
                    let both_ends = reopen_descriptor(&pipe, OFlags::RDWR | OFlags::NONBLOCK)?;
                    rustix::io::write(&both_ends, &[0])?;
                    filled_pipes.push(both_ends);
                }
            }
        }
        let mut batches = skeleton.start_batches();
        let (batch, count) = (batches.get(pid)?, entries.clone().count());
        let buffer = batch.store(&vec![0u8; count * EPOLL_EVENT_BYTES][..]);
        batch.push(Sysno::epoll_wait, words![epoll_fd, buffer, count, 0]);
        skeleton.run_batches(batches)?;
        filled_pipes.into_iter().try_for_each(|pipe| rustix::io::read(pipe, &mut [0]).map(drop))?;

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
