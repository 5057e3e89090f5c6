//! Creates Unix sockets. The skeleton does that, because the engine is in other network and mount
//! namespaces.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::fd::{OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustix::io::Errno;
use rustix::net::{self, SendFlags, Shutdown};
use syscalls::Sysno;

use super::{RECEIVE_SHUTDOWN, SEND_SHUTDOWN, SocketFiles, UnixSocket, UnixState};
use crate::engine::batch::{Batch, BatchResults, Tracee, words};
use crate::engine::descriptors::options::{
    ENGINE_OWNER, Owner, SO_BUF_LOCK, apply_options, find_peer_owner,
};
use crate::engine::descriptors::{Description, DescriptionId};
use crate::engine::files::{ScratchDirectory, WriteLog};
use crate::engine::sys::descriptor::{get_option, set_option};
use crate::engine::tracer::Tracer;

pub type UnixSockets<'a> = BTreeMap<DescriptionId, (&'a UnixSocket, &'a Description)>;

/// Creates `sockets` in the process `tracee`, and leaves no descriptor there.
pub fn create_sockets(
    tracer: &mut Tracer,
    tracee: &Tracee,
    log: &Arc<WriteLog>,
    sockets: &UnixSockets,
    files: &mut SocketFiles,
) -> Result<BTreeMap<DescriptionId, OwnedFd>> {
    let mut builder = SocketBuilder { tracer, tracee };
    let (mut created, mut closed_peers, mut scratch) = (BTreeMap::new(), BTreeMap::new(), None);
    // Connections come first, because their temporary listeners have the names of the real ones.
    for (id, (socket, description)) in sockets {
        let peer_id = match socket.state {
            UnixState::Connected(peer_id) if peer_id < *id => continue,
            UnixState::Connected(peer_id) => Some(peer_id),
            UnixState::PeerClosed => None,
            _ => continue,
        };
        let peer_description = peer_id.and_then(|id| Some(sockets.get(&id)?.1));
        // Each end shows the ids of the other's creator.
        let owners =
            [peer_description, Some(description)].map(|it| find_peer_owner(&it?.socket_options));
        let [end, peer] = if socket.is_anonymous() {
            builder.create_pair(socket.kind, owners[1])?
        } else {
            let directory = match &scratch {
                Some(directory) => directory,
                None => &*scratch.insert(ScratchDirectory::create_anywhere(log)?),
            };
            let has_listener = |name: &[u8]| {
                let mut others = sockets.values().map(|it| it.0);
                others.any(|it| matches!(it.state, UnixState::Listening { .. }) && it.name == name)
            };
            let is_accepted = socket.peer_name.is_empty()
                || !socket.name.is_empty() && !has_listener(&socket.peer_name);
            builder.create_connection(&directory.path, socket, is_accepted, owners)?
        };
        created.insert(*id, end);
        match peer_id {
            Some(peer_id) => created.insert(peer_id, peer),
            None => closed_peers.insert(*id, peer),
        };
    }
    for (id, (socket, description)) in sockets {
        if !created.contains_key(id) {
            let root = socket.file.as_ref().map(|file| files.add_file(log, file, &socket.name));
            created.insert(
                *id,
                builder.create_single(
                    root.transpose()?.as_deref(),
                    socket,
                    find_peer_owner(&description.socket_options),
                )?,
            );
        }
        apply_options(&created[id], &description.socket_options)?;
    }
    for (id, (socket, _)) in sockets {
        let peer = match socket.state {
            UnixState::Connected(peer_id) => created.get(&peer_id),
            _ => closed_peers.get(id),
        };
        if !socket.messages.is_empty() {
            refill_queue(peer.context("a Unix socket has no peer")?, &socket.messages)?;
        }
    }
    for (id, (socket, _)) in sockets {
        for (bit, direction) in
            [(RECEIVE_SHUTDOWN, Shutdown::Read), (SEND_SHUTDOWN, Shutdown::Write)]
        {
            if socket.shutdown_mask & bit != 0 {
                net::shutdown(&created[id], direction)?;
            }
        }
    }
    Ok(created)
}

/// The same bytes can need more of the buffer than on the source, for example after `sendfile`.
fn refill_queue(peer: &OwnedFd, messages: &[impl AsRef<[u8]>]) -> Result<()> {
    let buffer_size = net::sockopt::socket_send_buffer_size(peer)?;
    let buffer_locks: i32 = get_option(peer, libc::SOL_SOCKET, SO_BUF_LOCK)?;
    let mut is_enlarged = false;
    for mut message in messages.iter().map(AsRef::as_ref) {
        loop {
            match net::send(peer, message, SendFlags::DONTWAIT | SendFlags::NOSIGNAL) {
                Ok(length) if length == message.len() => break,
                Ok(length) => message = &message[length..],
                Err(Errno::AGAIN) => {}
                Err(error) => return Err(error.into()),
            }
            ensure!(!is_enlarged, "a Unix socket's queue does not fit its buffer");
            net::sockopt::set_socket_send_buffer_size(peer, i32::MAX as usize)?;
            is_enlarged = true;
        }
    }
    if is_enlarged {
        // The kernel doubles the value.
        net::sockopt::set_socket_send_buffer_size(peer, buffer_size / 2)?;
        set_option(peer, libc::SOL_SOCKET, SO_BUF_LOCK, &buffer_locks)?;
        let is_restored = net::sockopt::socket_send_buffer_size(peer)? == buffer_size;
        ensure!(is_restored, "a Unix socket's buffer exceeds net.core.wmem_max");
    }
    Ok(())
}

struct SocketBuilder<'a> {
    tracer: &'a mut Tracer,
    tracee: &'a Tracee,
}

impl SocketBuilder<'_> {
    fn create_pair(&mut self, kind: i32, owner: Option<Owner>) -> Result<[OwnedFd; 2]> {
        let mut batch = self.start_batch();
        let output = batch.reserve::<[RawFd; 2]>();
        push_as_owner(&mut batch, owner, |batch| {
            batch.push(Sysno::socketpair, words![libc::AF_UNIX, kind, 0, output.address]);
        });
        let [first, second] = batch.run(self.tracer, self.tracee)?.load(output);
        Ok([self.take_descriptor(first)?, self.take_descriptor(second)?])
    }

    /// Returns `socket` and its peer. An accepted socket has the name of its listener.
    /// `owners` have created `socket` and its peer.
    fn create_connection(
        &mut self,
        root: &Path,
        socket: &UnixSocket,
        is_accepted: bool,
        mut owners: [Option<Owner>; 2],
    ) -> Result<[OwnedFd; 2]> {
        let (listener, client) = (self.open_socket(socket.kind)?, self.open_socket(socket.kind)?);
        let mut names = [&socket.name, &socket.peer_name];
        if !is_accepted {
            names.reverse();
            owners.reverse();
        }
        let mut batch = self.start_batch();
        push_bind(&mut batch, client, names[1]);
        push_bind(&mut batch, listener, names[0]);
        push_as_owner(&mut batch, owners[0], |batch| {
            _ = batch.push(Sysno::listen, words![listener, 1])
        });
        // `accept` must not block if an earlier call has failed.
        batch.push(Sysno::fcntl, words![listener, libc::F_SETFL, libc::O_NONBLOCK]);
        push_as_owner(&mut batch, owners[1], |batch| {
            push_with_address(batch, Sysno::connect, client, names[0])
        });
        let accept_call = batch.push(Sysno::accept, words![listener, 0, 0]);
        batch.push(Sysno::close, words![listener]);
        let accepted = self.run_in_root(Some(root), batch)?.get(accept_call) as RawFd;
        let mut ends = [self.take_descriptor(accepted)?, self.take_descriptor(client)?];
        if !is_accepted {
            ends.reverse();
        }
        Ok(ends)
    }

    /// `root` is the directory in which to bind a socket that has a file.
    fn create_single(
        &mut self,
        root: Option<&Path>,
        socket: &UnixSocket,
        owner: Option<Owner>,
    ) -> Result<OwnedFd> {
        let (fd, mut batch) = (self.open_socket(socket.kind)?, self.start_batch());
        push_bind(&mut batch, fd, &socket.name);
        self.run_in_root(root, batch)?;
        let mut batch = self.start_batch();
        match socket.state {
            UnixState::Listening { backlog } => push_as_owner(&mut batch, owner, |batch| {
                _ = batch.push(Sysno::listen, words![fd, backlog])
            }),
            UnixState::SendingToHost => {
                push_with_address(&mut batch, Sysno::connect, fd, &socket.peer_name)
            }
            _ => {}
        }
        batch.run(self.tracer, self.tracee).context("restore a Unix socket")?;
        self.take_descriptor(fd)
    }

    fn start_batch(&self) -> Batch {
        Batch::new(self.tracee.process.host_pid)
    }

    fn open_socket(&mut self, kind: i32) -> Result<RawFd> {
        let mut batch = self.start_batch();
        let call = batch.push(Sysno::socket, words![libc::AF_UNIX, kind, 0]);
        Ok(batch.run(self.tracer, self.tracee)?.get(call) as RawFd)
    }

    fn take_descriptor(&mut self, fd: RawFd) -> Result<OwnedFd> {
        let (duplicate, mut batch) =
            (self.tracee.process.duplicate_descriptor(fd)?, self.start_batch());
        batch.push(Sysno::close, words![fd]);
        batch.run(self.tracer, self.tracee).map(|_| duplicate)
    }

    /// Runs `batch` with `root` as the root and the current directory.
    fn run_in_root(&mut self, root: Option<&Path>, mut batch: Batch) -> Result<BatchResults> {
        if let Some(root) = root {
            // A batch continues after a failure, so this must be one of its own.
            let mut entry = self.start_batch();
            let [real_root, root] = [Path::new("/"), root].map(|path| entry.store_path(path));
            let open_call = entry.push(Sysno::open, words![real_root, libc::O_PATH]);
            entry.push(Sysno::chroot, [root]);
            entry.push(Sysno::chdir, [real_root]);
            let fd = entry.run(self.tracer, self.tracee)?.get(open_call);
            let current = batch.store_path(Path::new("."));
            batch.push(Sysno::fchdir, words![fd]);
            batch.push(Sysno::chroot, [current]);
            batch.push(Sysno::close, words![fd]);
        }
        batch.run(self.tracer, self.tracee).context("restore a Unix socket")
    }
}

/// Makes the calls of `push_calls` with the effective ids `owner`, which `SO_PEERCRED` reports.
fn push_as_owner(batch: &mut Batch, owner: Option<Owner>, push_calls: impl FnOnce(&mut Batch)) {
    let Some([user, group]) = owner else { return push_calls(batch) };
    let [own_user, own_group] = *ENGINE_OWNER;
    batch.push(Sysno::setresgid, words![u32::MAX, group, u32::MAX]);
    batch.push(Sysno::setresuid, words![u32::MAX, user, u32::MAX]);
    // The private root directory stays accessible.
    batch.push(Sysno::setfsuid, words![own_user]);
    push_calls(batch);
    batch.push(Sysno::setresuid, words![u32::MAX, own_user, u32::MAX]);
    batch.push(Sysno::setresgid, words![u32::MAX, own_group, u32::MAX]);
}

/// A `name` that is a path must be bound in a private root directory.
fn push_bind(batch: &mut Batch, fd: RawFd, name: &[u8]) {
    if let [1..=u8::MAX, ..] = name {
        let path = Path::new(OsStr::from_bytes(name));
        for directory in Vec::from_iter(path.ancestors().skip(1)).into_iter().rev() {
            let directory = batch.store_path(directory);
            batch.push_fallible(Sysno::mkdir, [directory, 0o700]);
        }
        let path = batch.store_path(path);
        batch.push_fallible(Sysno::unlink, [path]);
    }
    if !name.is_empty() {
        push_with_address(batch, Sysno::bind, fd, name);
    }
}

fn push_with_address(batch: &mut Batch, call: Sysno, fd: RawFd, name: &[u8]) {
    let address = [&(libc::AF_UNIX as u16).to_ne_bytes(), name].concat();
    let pointer = batch.store(&address[..]);
    batch.push(call, words![fd, pointer, address.len()]);
}
