//! Applies table updates to the descriptors of the skeleton.

mod connections;
mod interests;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::fs::MetadataExt;

use anyhow::{Context, Result};
use rustix::event::{EventfdFlags, epoll};
use rustix::fs::{OFlags, SeekFrom, fcntl_getfl, fcntl_setfl, inotify};
use syscalls::Sysno;

use super::inotify::restore_watches;
use super::options::{OptionValue, apply_options};
use super::pipes::PipeBuilder;
use super::table::{Table, TableUpdate};
use super::tcp::{create_connected, create_unconnected, reset_connection, start_connecting};
use super::unix::SocketFiles;
use super::{Description, DescriptionId, Object, Slot, SlotKey, TcpPeer, reopen_descriptor, unix};
use crate::engine::batch::{Batch, words};
use crate::engine::files::FileResolver;
use crate::engine::identities::{TableBuilder, get_identity};
use crate::engine::process::open_pidfd;
use crate::engine::program::ProgramState;
use crate::engine::skeleton::Skeleton;
use crate::engine::sys::descriptor::{create_signalfd, set_signal_owner};
use crate::engine::transfer_socket::MAX_DESCRIPTORS_PER_MESSAGE;
use crate::events::EventSender;
use crate::{ClockOffsets, ConnectionKey, TargetEvent};

pub struct RestoreContext<'a> {
    pub program: &'a ProgramState,
    pub files: &'a FileResolver,
    pub events: &'a EventSender<TargetEvent>,
    pub clocks: ClockOffsets,
}

#[derive(Default)]
pub struct DescriptorRestorer {
    table: Table,
    /// The descriptors of each description. The engine keeps none of its own, to spare its limit.
    holders: BTreeSet<(DescriptionId, SlotKey)>,
    /// The relay's ends, which the caller owns.
    relay_sockets: BTreeMap<DescriptionId, (ConnectionKey, RawFd)>,
    /// The inodes of the UDP sockets that share an address, in the order in which to bind them.
    pub udp_bind_order: Vec<u64>,
    pub socket_files: SocketFiles,
}

/// The objects of one update whose parts belong to several descriptions.
#[derive(Default)]
struct PendingObjects {
    pipes: PipeBuilder,
    created: BTreeMap<DescriptionId, OwnedFd>,
    relay_sockets: Vec<(ConnectionKey, OwnedFd)>,
}

impl DescriptorRestorer {
    pub fn apply_update(
        &mut self,
        skeleton: &mut Skeleton,
        context: &RestoreContext,
        update: TableUpdate,
    ) -> Result<()> {
        self.remove_descriptors(skeleton, context, &update)?;
        let (mut new_ids, mut asynchronous_ids) = (Vec::new(), Vec::new());
        for (id, description) in update.descriptions {
            if OFlags::from_bits_retain(description.status_flags).contains(OFlags::ASYNC) {
                asynchronous_ids.push(id);
            }
            if self.table.descriptions.contains_key(&id) {
                configure_object(skeleton, &self.duplicate(skeleton, id)?, &description)?;
            } else {
                new_ids.push(id);
            }
            self.table.descriptions.insert(id, description);
        }
        let mut pending = self.create_first_objects(skeleton, context, &new_ids)?;
        for slots in update.slots.chunk_by(|left, right| left.0.0 == right.0.0) {
            self.install_slots(skeleton, context, &mut pending, slots)?;
        }
        let has_shared_port = |id| {
            let Description { object, socket_options, .. } = &self.table.descriptions[id];
            matches!(object, Object::Udp(_))
                && socket_options.iter().any(OptionValue::is_port_reuse)
        };
        if new_ids.iter().any(has_shared_port) {
            context.program.monitor.add_udp_group_members(None)?;
        }
        for id in &new_ids {
            if let Object::Udp(socket) = &self.table.descriptions[id].object {
                socket.refill_queue(&context.program.options.create_socket)?;
            }
        }
        self.enable_signals(skeleton, &asynchronous_ids)?;
        self.add_epoll_entries(skeleton, &update.entries)
    }

    /// A signal's `si_fd` is the descriptor through which `O_ASYNC` was set.
    fn enable_signals(&self, skeleton: &mut Skeleton, ids: &[DescriptionId]) -> Result<()> {
        let mut batches = skeleton.start_batches();
        for id in ids {
            let (pid, fd) = self.find_holder(*id).context("a description has no descriptor")?;
            let batch = batches.get(pid)?;
            let is_enabled = batch.store(&1i32);
            batch.push(Sysno::ioctl, words![fd, libc::FIOASYNC, is_enabled]);
        }
        skeleton.run_batches(batches)
    }

    /// Adds the open files. Those without a name are copies that nothing else lists.
    pub fn add_identities(&self, skeleton: &Skeleton, builder: &mut TableBuilder) -> Result<()> {
        for (id, description) in &self.table.descriptions {
            if let Object::File { identity, .. } = description.object {
                let metadata = File::from(self.duplicate(skeleton, *id)?).metadata()?;
                match metadata.nlink() {
                    0 => builder.add_copy(get_identity(&metadata), identity),
                    _ => builder.add_equivalent(get_identity(&metadata), identity),
                }
            }
        }
        Ok(())
    }

    pub fn restore_watches(
        &self,
        skeleton: &Skeleton,
        program: &ProgramState,
        files: &FileResolver,
    ) -> Result<()> {
        let (root, paths) =
            (&program.get_launch()?.root, &mut program.monitor.watched_paths.lock());
        for (id, description) in &self.table.descriptions {
            if let Object::Inotify(watches) = &description.object {
                restore_watches(&self.duplicate(skeleton, *id)?, watches, root, files, paths)?;
            }
        }
        Ok(())
    }

    pub fn is_connected(&self, key: SlotKey) -> bool {
        let description =
            self.table.slots.get(&key).and_then(|slot| self.table.descriptions.get(&slot.id));
        description
            .is_some_and(|description| matches!(description.object, Object::TcpConnection { .. }))
    }

    fn duplicate(&self, skeleton: &Skeleton, id: DescriptionId) -> Result<OwnedFd> {
        let (pid, fd) =
            self.find_holder(id).with_context(|| format!("no descriptor refers to {id:?}"))?;
        skeleton.get_process(pid)?.duplicate_descriptor(fd)
    }

    fn find_holder(&self, id: DescriptionId) -> Option<SlotKey> {
        self.holders
            .range((id, (0, 0))..)
            .next()
            .filter(|holder| holder.0 == id)
            .map(|holder| holder.1)
    }

    fn remove_descriptors(
        &mut self,
        skeleton: &mut Skeleton,
        context: &RestoreContext,
        update: &TableUpdate,
    ) -> Result<()> {
        let mut batches = skeleton.start_batches();
        for key in &update.removed_entries {
            let entry =
                self.table.epoll_entries.remove(key).context("an epoll entry is undefined")?;
            entry.push_delete(batches.get(entry.owner.0)?, key.1);
        }
        let mut disconnected = Vec::new();
        for id in &update.removed_descriptions {
            let description =
                self.table.descriptions.remove(id).context("a description is undefined")?;
            if matches!(description.object, Object::TcpConnection { .. }) {
                // A reset frees the addresses at once, for a new connection that has the same.
                reset_connection(&self.duplicate(skeleton, *id)?)?;
            }
            disconnected.extend(self.relay_sockets.remove(id).map(|socket| socket.0));
        }
        if !disconnected.is_empty() {
            context.events.send(TargetEvent::Disconnected(disconnected));
        }
        for key in &update.removed_slots {
            let slot = self.table.slots.remove(key).context("a descriptor is undefined")?;
            self.holders.remove(&(slot.id, *key));
            batches.get(key.0)?.push(Sysno::close, words![key.1]);
        }
        for &(pid, fd_limit) in &update.fd_limits {
            // The transfer socket takes the highest number that the source's table has room for.
            let used = self
                .table
                .slots
                .range((pid, 0)..=(pid, RawFd::MAX))
                .map(|(key, _)| key)
                .next_back();
            let added = update.slots.iter().map(|(key, _)| key).rfind(|key| key.0 == pid);
            let first_free_fd = used.max(added).map_or(0, |key| key.1 + 1);
            let fd = first_free_fd.max(fd_limit.min(skeleton.get_max_fd_count()) - 1);
            let transfer = &mut skeleton.get_mut(pid)?.transfer;
            if transfer.get_fd() < fd {
                transfer.push_move(batches.get(pid)?, fd);
            }
        }
        skeleton.run_batches(batches)
    }

    /// Creates listeners, whose `bind` would conflict with their connections, and Unix sockets.
    fn create_first_objects(
        &mut self,
        skeleton: &mut Skeleton,
        context: &RestoreContext,
        ids: &[DescriptionId],
    ) -> Result<PendingObjects> {
        let (mut pending, mut unix_sockets) = (PendingObjects::default(), BTreeMap::new());
        for (id, description) in ids.iter().map(|id| (*id, &self.table.descriptions[id])) {
            match &description.object {
                Object::TcpSocket { address, backlog } => {
                    let create_socket = &context.program.options.create_socket;
                    pending.created.insert(
                        id,
                        create_unconnected(
                            create_socket,
                            *address,
                            *backlog,
                            &description.socket_options,
                        )?,
                    );
                }
                Object::Unix(socket) => drop(unix_sockets.insert(id, (socket, description))),
                _ => {}
            }
        }
        for id in std::mem::take(&mut self.udp_bind_order).into_iter().map(DescriptionId::Socket) {
            if let Some(Description { object: Object::Udp(socket), socket_options, .. }) =
                self.table.descriptions.get(&id)
            {
                pending.created.insert(
                    id,
                    socket.create(&context.program.options.create_socket, socket_options)?,
                );
            }
        }
        let (tracer, root) = skeleton.split_mut(context.program.get_launch()?.root.pid)?;
        let log = &context.program.get_launch()?.write_log;
        pending.created.extend(unix::create_sockets(
            tracer,
            &root.tracee,
            log,
            &unix_sockets,
            &mut self.socket_files,
        )?);
        Ok(pending)
    }

    /// `slots` belong to one process, and are sorted.
    fn install_slots(
        &mut self,
        skeleton: &mut Skeleton,
        context: &RestoreContext,
        pending: &mut PendingObjects,
        slots: &[(SlotKey, Slot)],
    ) -> Result<()> {
        for group in slots.chunks(MAX_DESCRIPTORS_PER_MESSAGE) {
            let (mut objects, mut fds, mut indexes) =
                (Vec::<OwnedFd>::new(), Vec::new(), BTreeMap::new());
            for (key, slot) in group
                .iter()
                .filter(|(key, _)| !self.table.slots.contains_key(key))
                .collect::<Vec<_>>()
            {
                let index = *indexes.entry(slot.id).or_insert(objects.len());
                objects.push(match objects.get(index) {
                    Some(object) => object.try_clone()?,
                    None if self.find_holder(slot.id).is_some() => {
                        self.duplicate(skeleton, slot.id)?
                    }
                    None => self.create_object(skeleton, context, pending, slot.id).with_context(
                        || format!("restore descriptor {} of process {}", key.1, key.0),
                    )?,
                });
                fds.push(key.1);
            }
            let (tracer, process) = skeleton.split_mut(group[0].0.0)?;
            let received_fds = match objects.is_empty() {
                true => Vec::new(),
                false => process.transfer.pass_descriptors(tracer, &process.tracee, objects)?,
            };
            let mut batch = Batch::new(process.tracee.process.host_pid);
            // No received number exceeds its destination, so the descending order overwrites none.
            for (received_fd, fd) in
                received_fds.into_iter().zip(fds).rev().filter(|pair| pair.0 != pair.1)
            {
                batch.push(Sysno::dup2, words![received_fd, fd]);
                batch.push(Sysno::close, words![received_fd]);
            }
            for (key, slot) in group {
                batch.push(Sysno::fcntl, words![key.1, libc::F_SETFD, slot.is_close_on_exec]);
                self.holders.insert((slot.id, *key));
                self.table.slots.insert(*key, *slot);
            }
            batch.run(tracer, &process.tracee)?;
            if !pending.relay_sockets.is_empty() {
                context
                    .events
                    .send(TargetEvent::Connected(std::mem::take(&mut pending.relay_sockets)));
            }
        }
        Ok(())
    }

    fn create_object(
        &mut self,
        skeleton: &Skeleton,
        context: &RestoreContext,
        pending: &mut PendingObjects,
        id: DescriptionId,
    ) -> Result<OwnedFd> {
        let description = self.table.descriptions.get(&id).context("a description is undefined")?;
        let (create_socket, flags) = (
            &context.program.options.create_socket,
            OFlags::from_bits_retain(description.status_flags),
        );
        let object = match &description.object {
            Object::StandardStream { index, is_reopened } => {
                let stream = context
                    .program
                    .get_launch()?
                    .standard_streams
                    .get(usize::from(*index))
                    .context("invalid stream")?;
                if *is_reopened {
                    reopen_descriptor(stream, flags | OFlags::APPEND)?
                } else {
                    stream.try_clone()?
                }
            }
            Object::File { id, offset, .. } => {
                let file = context.files.open_file(*id, flags)?;
                if *offset != 0 {
                    rustix::fs::seek(&file, SeekFrom::Start(*offset))?;
                }
                file
            }
            Object::Epoll => epoll::create(epoll::CreateFlags::CLOEXEC)?,
            Object::Inotify(_) => inotify::init(inotify::CreateFlags::CLOEXEC)?,
            Object::EventFd { count, is_semaphore } => {
                let mode =
                    if *is_semaphore { EventfdFlags::SEMAPHORE } else { EventfdFlags::empty() };
                let event = rustix::event::eventfd(0, mode | EventfdFlags::CLOEXEC)?;
                rustix::io::write(&event, &count.to_ne_bytes())?;
                event
            }
            Object::SignalFd { mask } => create_signalfd(*mask)?,
            Object::TimerFd(timer) => timer.create(context.clocks)?,
            Object::PidFd { pid } => open_pidfd(skeleton.get_host_id(*pid)?)?,
            Object::Pipe(end) => pending.pipes.create_end(end, flags)?,
            Object::TcpConnecting { local, remote } => {
                start_connecting(create_socket, *local, *remote)?
            }
            Object::Udp(socket) => match pending.created.remove(&id) {
                Some(socket) => socket,
                None => socket.create(create_socket, &description.socket_options)?,
            },
            Object::TcpSocket { .. } | Object::Unix(_) => {
                pending.created.remove(&id).context("a socket is missing")?
            }
            Object::TcpConnection { local, remote, peer } => {
                let key = ConnectionKey::new(*local, *remote);
                if *peer == TcpPeer::Relay {
                    let socket = create_connected(create_socket, key.relay, key.program, true, 0)?;
                    fcntl_setfl(&socket, OFlags::NONBLOCK)?;
                    self.relay_sockets.insert(id, (key, socket.as_raw_fd()));
                    pending.relay_sockets.push((key, socket));
                }
                create_connected(create_socket, *local, *remote, false, 0)?
            }
        };
        configure_object(skeleton, &object, description)?;
        Ok(object)
    }
}

fn configure_object(
    skeleton: &Skeleton,
    object: &OwnedFd,
    description: &Description,
) -> Result<()> {
    let mut flags = OFlags::from_bits_retain(description.status_flags);
    if matches!(description.object, Object::StandardStream { .. }) {
        // The other flags are those of the target's log.
        flags = (fcntl_getfl(object)? - OFlags::NONBLOCK) | (flags & OFlags::NONBLOCK);
    }
    if let Some(owner) = description.signal_owner {
        let host_id = if owner.id == 0 { 0 } else { skeleton.get_host_id(owner.id)? };
        set_signal_owner(object, [owner.kind, host_id], owner.signal)?;
    }
    if !flags.contains(OFlags::PATH) {
        fcntl_setfl(object, flags - OFlags::ASYNC)?;
    }
    apply_options(object, &description.socket_options)
}
