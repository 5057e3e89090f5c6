//! The table of relays, and its part in a move.

use std::{
    io,
    os::fd::{AsFd, AsRawFd, OwnedFd},
};

use anyhow::{Context as _, Result};
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use slab::Slab;
use socket2::Socket;
use splice_image::{ConnectionKey, ConnectionQueues, DetachedConnection, RelayedSocket};
use splice_sdk::{Context, StreamId};

use super::{
    connection::{ConnectionState, configure_socket},
    relay::Relay,
};
use crate::image::Relays;

const READ_BUFFER_BYTES: usize = 32 << 10;

pub(crate) struct RelayTable {
    /// Keyed as in `handle_io` and `handle_timer`.
    /// A relay outlives its stream until the server has all its input.
    relays: Slab<Relay>,
    keys_by_stream: FxHashMap<StreamId, usize>,
    /// On a move's target, the relays that only reserve a key for a socket that is built ahead.
    placeholder_keys: FxHashMap<ConnectionKey, usize>,
    /// The image engine owns the sockets, or the server does not run yet.
    is_suspended: bool,
    /// The relays that have read the end of their output in this turn.
    ended_keys: Vec<usize>,
    read_buffer: Box<[u8]>,
}

impl RelayTable {
    pub fn new(is_suspended: bool) -> Self {
        Self {
            relays: Slab::new(),
            keys_by_stream: FxHashMap::default(),
            placeholder_keys: FxHashMap::default(),
            is_suspended,
            ended_keys: Vec::new(),
            read_buffer: vec![0; READ_BUFFER_BYTES].into(),
        }
    }

    pub(super) fn get(&self, key: usize) -> Option<&Relay> {
        self.relays.get(key).filter(|_| !self.is_suspended)
    }

    pub(super) fn get_mut(&mut self, key: usize) -> Option<&mut Relay> {
        self.relays.get_mut(key)
    }

    pub(super) fn count_relays(&self) -> usize {
        self.relays.len()
    }

    pub(super) fn find_key(&self, stream: StreamId) -> Option<usize> {
        self.keys_by_stream.get(&stream).copied()
    }

    pub(super) fn insert_relay(&mut self, relay: Relay) -> usize {
        let stream = relay.stream();
        let key = self.relays.insert(relay);
        self.keys_by_stream.insert(stream, key);
        key
    }

    /// Runs `step` on a relay, and removes the relay if that fails or ends it.
    pub(super) fn update_relay(
        &mut self,
        context: &mut Context,
        key: usize,
        step: impl FnOnce(&mut Relay, &mut Context, &mut [u8]) -> io::Result<()>,
    ) {
        let is_running = context.is_active() && !self.is_suspended;
        let Some(relay) = self.relays.get_mut(key).filter(|_| is_running) else { return };
        let result = step(relay, context, &mut self.read_buffer);
        if let Err(error) = &result {
            reset_stream(context, relay.stream(), error);
        }
        let is_delivered = relay.is_complete() && relay.count_undelivered_bytes() == 0;
        if result.is_err() || is_delivered || relay.poll_reset(context, key as u64) {
            self.keys_by_stream.remove(&self.relays.remove(key).stream());
        } else if relay.is_end_unconfirmed() {
            self.ended_keys.push(key);
        } else {
            relay.schedule_discarding(context, key as u64);
        }
    }

    pub(super) fn take_ended_keys(&mut self) -> Vec<usize> {
        std::mem::take(&mut self.ended_keys)
    }

    /// Closes each stream that has all its output, after the server's exit.
    pub(super) fn close_ended_relays(&mut self, context: &mut Context) {
        self.relays.retain(|_, relay| {
            if relay.has_output_ended() {
                context.close(relay.stream());
                self.keys_by_stream.remove(&relay.stream());
            }
            !relay.has_output_ended()
        });
    }

    pub(super) fn clear(&mut self) {
        self.relays.clear();
        self.keys_by_stream.clear();
    }

    /// Returns the keys of the relays that have work. Their events were ignored meanwhile.
    pub(super) fn resume_relays(&mut self) -> Vec<usize> {
        self.is_suspended = false;
        let (mut busy_keys, mut idle_keys, mut requests) = (Vec::new(), Vec::new(), Vec::new());
        for (key, relay) in &self.relays {
            match relay.connection().socket().filter(|_| relay.is_idle()) {
                Some(socket) => {
                    idle_keys.push(key);
                    requests.push(PollFd::new(socket, PollFlags::IN));
                }
                None => busy_keys.push(key),
            }
        }
        let has_failed = poll(&mut requests, Some(&Timespec::default())).is_err();
        let results = idle_keys.into_iter().zip(&requests);
        busy_keys.extend(
            results.filter(|(_, it)| has_failed || !it.revents().is_empty()).map(|(key, _)| key),
        );
        busy_keys
    }

    pub fn encode_relays(&self) -> Result<Vec<u8>> {
        Ok(postcard::to_vec(&Vec::from_iter(self.relays.iter().map(|(_, relay)| relay)))?)
    }
}

impl Relays for RelayTable {
    fn suspend_relays(&mut self) -> Vec<RelayedSocket> {
        self.is_suspended = true;
        let suspend_relay = |(_, relay): (_, &mut Relay)| {
            let key = relay.settle_handshake()?;
            Some(RelayedSocket { key, fd: relay.connection().socket()?.as_raw_fd() })
        };
        self.relays.iter_mut().filter_map(suspend_relay).collect()
    }

    fn detach_connections(&mut self, connections: Vec<DetachedConnection>) {
        let mut connections: FxHashMap<_, _> = (connections.into_iter())
            .map(|it| match it {
                DetachedConnection::Unaccepted { key, .. }
                | DetachedConnection::Closed { key, .. } => (key, it),
            })
            .collect();
        for (_, relay) in &mut self.relays {
            if let ConnectionState::Open(key) = relay.connection().state()
                && let Some(connection) = connections.remove(&key)
            {
                relay.detach_connection(connection);
            }
        }
    }

    /// Registers a socket of the skeleton, so that the pause need not.
    fn add_placeholder(
        &mut self,
        context: &mut Context,
        connection_key: ConnectionKey,
        socket: OwnedFd,
    ) -> io::Result<()> {
        let socket = Socket::from(socket);
        configure_socket(&socket)?;
        context.register_io(socket.as_fd(), self.relays.vacant_key() as u32)?;
        self.remove_placeholder(connection_key);
        let key = self.relays.insert(Relay::create_placeholder(socket));
        self.placeholder_keys.insert(connection_key, key);
        Ok(())
    }

    fn remove_placeholder(&mut self, connection_key: ConnectionKey) {
        if let Some(key) = self.placeholder_keys.remove(&connection_key) {
            self.relays.remove(key);
        }
    }

    fn restore_relays(&mut self, snapshot: &[u8], queues: Vec<ConnectionQueues>) -> Result<()> {
        let relays: Vec<Relay> = postcard::from_bytes(snapshot)?;
        let mut queues: FxHashMap<_, _> = queues.into_iter().map(|it| (it.key, it)).collect();
        self.keys_by_stream.reserve(relays.len());
        for relay in relays {
            let ConnectionState::Open(connection_key) = relay.connection().state() else {
                self.insert_relay(relay);
                continue;
            };
            let key = (self.placeholder_keys.remove(&connection_key))
                .with_context(|| format!("the image lacks the connection {connection_key:?}"))?;
            self.keys_by_stream.insert(relay.stream(), key);
            self.relays[key].replace_placeholder(relay, queues.remove(&connection_key))?;
        }
        for (_, key) in std::mem::take(&mut self.placeholder_keys) {
            self.relays.remove(key);
        }
        Ok(())
    }
}

pub(super) fn reset_stream(context: &mut Context, stream: StreamId, error: &io::Error) {
    tracing::info!(%stream, %error, "resetting the stream: its connection to the server failed");
    context.reset(stream, 0);
}
