//! One worker's QUIC clients, and when each needs to be served.

use std::{
    collections::VecDeque,
    mem,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use rustc_hash::FxHashMap;
use slotmap::SecondaryMap;
use splice_gateway_core::{ClientKey, TunnelKey};
use splice_io::{huge_pages::HeapRegions, prefetch::prefetch_unless_repeated};

use super::{
    client::Client, listener::Listener, relocations::InheritedIds, timers::Timers, xdp::Offload,
};
use crate::leg::QuicClientKey;

/// Other workers free budget without waking this one, so blocked clients are also polled.
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct Entry {
    pub(super) client: Client,
    pub(super) listener: Arc<Listener>,
    pub(super) offload: Option<Offload>,
    /// Present from an import until the client has retired the IDs that it had then.
    pub(super) inherited_ids: Option<Box<InheritedIds>>,
    /// An imported client gets its new IDs no earlier than this.
    pub(super) id_replacement_time: Option<Instant>,
    is_due: bool,
    is_blocked: bool,
}

impl Entry {
    pub(super) fn new(client: Client, listener: Arc<Listener>) -> Self {
        Self {
            client,
            listener,
            offload: None,
            inherited_ids: None,
            id_replacement_time: None,
            is_due: false,
            is_blocked: false,
        }
    }

    /// Returns the address that the client has dialled.
    pub(super) fn get_public_address(&self) -> SocketAddr {
        let address = self.listener.address;
        SocketAddr::new(self.client.session.quic.local_ip().unwrap_or(address.ip()), address.port())
    }
}

#[derive(Default)]
pub(super) struct ClientTable {
    /// Indexed by quinn's connection handle.
    entries: Vec<Option<Box<Entry>>>,
    indexes: SecondaryMap<ClientKey, u32>,
    due_indexes: VecDeque<usize>,
    /// Clients with streams or datagrams that their tunnel has refused.
    blocked_clients: FxHashMap<TunnelKey, VecDeque<QuicClientKey>>,
    timers: Timers,
    heap_regions: HeapRegions,
}

impl ClientTable {
    pub(super) fn insert(&mut self, index: usize, entry: Box<Entry>) {
        self.heap_regions.record_allocation(&*entry);
        self.entries.resize_with(self.entries.len().max(index + 1), || None);
        self.indexes.insert(entry.client.key.client, index as u32);
        self.entries[index] = Some(entry);
    }

    /// The caller must end the entry's offload.
    pub(super) fn remove(&mut self, index: usize) -> Option<Box<Entry>> {
        self.timers.set_timer(index, None);
        self.entries[index].take().inspect(|entry| _ = self.indexes.remove(entry.client.key.client))
    }

    /// Returns the index of a client that the core still has.
    pub(super) fn find_index(&self, key: ClientKey) -> Option<usize> {
        self.indexes.get(key).map(|&index| index as usize)
    }

    pub(super) fn find_entry(&self, index: usize) -> Option<&Entry> {
        self.entries.get(index)?.as_deref()
    }

    pub(super) fn get_entry(&mut self, index: usize) -> Option<&mut Entry> {
        self.entries.get_mut(index)?.as_deref_mut()
    }

    pub(super) fn get_listener(&self, index: usize) -> Option<&Arc<Listener>> {
        Some(&self.find_entry(index)?.listener)
    }

    pub(super) fn list_indexes(&self) -> std::ops::Range<usize> {
        0..self.entries.len()
    }

    /// Applies `operation` to a client, if it exists, and has it served in this turn.
    pub(super) fn update_client(&mut self, index: usize, operation: impl FnOnce(&mut Client)) {
        let Some(Some(entry)) = self.entries.get_mut(index) else { return };
        self.timers.prefetch_timer(index);
        prefetch_unless_repeated(&**entry);
        if !mem::replace(&mut entry.is_due, true) {
            self.due_indexes.push_back(index);
        }
        operation(&mut entry.client);
    }

    pub(super) fn get_last_due_index(&self) -> Option<usize> {
        self.due_indexes.back().copied()
    }

    pub(super) fn pop_due(&mut self) -> Option<usize> {
        let index = self.due_indexes.pop_front()?;
        if let Some(entry) = self.get_entry(index) {
            entry.is_due = false;
        }
        Some(index)
    }

    pub(super) fn mark_blocked(&mut self, index: usize, tunnel: TunnelKey) {
        if let Some(entry) = self.entries[index].as_deref_mut()
            && !mem::replace(&mut entry.is_blocked, true)
        {
            self.blocked_clients.entry(tunnel).or_default().push_back(entry.client.key);
        }
    }

    pub(super) fn count_blocked_clients(&self) -> Vec<(TunnelKey, usize)> {
        self.blocked_clients.iter().map(|(&tunnel, keys)| (tunnel, keys.len())).collect()
    }

    /// Returns the index of the tunnel's first blocked client, unless that is gone.
    pub(super) fn pop_blocked(&mut self, tunnel: TunnelKey) -> Option<usize> {
        let keys = self.blocked_clients.get_mut(&tunnel)?;
        let key = keys.pop_front()?;
        if keys.is_empty() {
            self.blocked_clients.remove(&tunnel);
        }
        let index = key.index as usize;
        self.get_entry(index).filter(|entry| entry.client.key == key)?.is_blocked = false;
        Some(index)
    }

    /// Sets the timer to the client's deadline, or clears it if the client is gone.
    pub(super) fn update_timer(&mut self, index: usize) {
        let deadline = self.get_entry(index).and_then(|entry| {
            entry.client.get_deadline().into_iter().chain(entry.id_replacement_time).min()
        });
        self.timers.set_timer(index, deadline);
    }

    /// Runs the expired timers of up to `max_count` clients, and has those served.
    pub(super) fn expire_timers(&mut self, now: Instant, max_count: usize) {
        while self.due_indexes.len() < max_count
            && let Some(index) = self.timers.pop_expired(now)
        {
            self.update_client(index, |client| client.session.quic.handle_timeout(now));
        }
    }

    pub(super) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        if !self.due_indexes.is_empty() {
            return Some(now);
        }
        let retry = (!self.blocked_clients.is_empty()).then(|| now + RETRY_INTERVAL);
        self.timers.get_deadline().into_iter().chain(retry).min()
    }
}
