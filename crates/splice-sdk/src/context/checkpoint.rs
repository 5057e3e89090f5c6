//! The SDK's part of a checkpoint: streams, undelivered events and timers.
//!
//! Most entries of the stream table never change, so they are copied ahead of the pause.

use std::collections::VecDeque;

use indexmap::IndexSet;
use rustc_hash::FxHashMap;
use serde::Deserialize;
use splice_proto::{id::Epoch, version::deserialize_since};

use super::{
    Context,
    keepalive::KeepaliveSnapshot,
    queues::QueueSnapshot,
    table::{ConnectionState, Notification, StreamState, StreamTable},
};
use crate::{
    CloseReason, CloseStatus, ConnectionId, StreamId,
    timers::{TimerSnapshot, Timers},
    transfer::{Result, TransferError, record::Kind},
};

type Entries = (Vec<(StreamId, StreamState)>, Vec<(ConnectionId, ConnectionState)>);

/// The last id, removed copies, undelivered notifications, and streams with waiting input.
type Queues = (u64, Vec<u64>, VecDeque<Notification>, IndexSet<StreamId>);

/// The clients' queues, pending failures, close statuses and the progress toward the next pings.
#[derive(Deserialize)]
struct Undelivered(
    #[serde(deserialize_with = "deserialize_since::<2, _, _>")]
    (QueueSnapshot, FxHashMap<u64, CloseReason>, FxHashMap<u64, CloseStatus>, KeepaliveSnapshot),
);

impl Context {
    /// Stops all events, and returns the checkpoint of the tunnels.
    pub(crate) fn freeze_holder(&mut self, epoch: Epoch) -> Result<Vec<u8>> {
        if self.is_finishing() {
            return Err(TransferError::Finished);
        }
        let mut tunnels = Vec::new();
        let is_frozen = self.holder.freeze(epoch, &mut tunnels);
        is_frozen.then_some(tunnels).ok_or(TransferError::NotPrepared(epoch))
    }

    /// Forgets what earlier moves have copied, and returns the id of every entry.
    pub(crate) fn start_table_copy(&mut self) -> Vec<u64> {
        let StreamTable { streams, connections, removed_copies, .. } = &mut self.table;
        removed_copies.clear();
        streams.values_mut().for_each(|state| state.is_copied = false);
        connections.values_mut().for_each(|state| state.is_copied = false);
        streams.keys().map(|id| id.0).chain(connections.keys().map(|id| id.0)).collect()
    }

    /// Encodes those entries of `ids` that are unlikely to change before the pause.
    pub(crate) fn encode_steady_streams(&mut self, ids: &[u64]) -> Result<Vec<u8>> {
        let StreamTable { streams, connections, .. } = &mut self.table;
        for &id in ids {
            if let Some(state) = streams.get_mut(&StreamId(id)) {
                state.is_copied = state.is_steady();
            } else if let Some(state) = connections.get_mut(&ConnectionId(id)) {
                (state.is_copied, state.is_dirty) = (true, false);
            }
        }
        let streams = ids.iter().filter_map(|&id| streams.get_key_value(&StreamId(id)));
        let streams: Vec<_> = streams.filter(|(_, state)| state.is_copied).collect();
        let connections: Vec<_> =
            ids.iter().filter_map(|&id| connections.get_key_value(&ConnectionId(id))).collect();
        Ok(postcard::to_vec(&(streams, connections))?)
    }

    pub(crate) fn restore_steady_streams(&mut self, record: &[u8]) -> Result {
        self.insert_entries(postcard::from_bytes_exact(record)?)
    }

    /// Encodes everything that the target does not have yet.
    pub(crate) fn encode_streams(&self) -> Result<Vec<u8>> {
        let StreamTable {
            last_id,
            streams,
            connections,
            notifications,
            waiting_streams,
            pending_failures,
            close_statuses,
            removed_copies,
        } = &self.table;
        let entries: (Vec<_>, Vec<_>) = (
            streams.iter().filter(|(_, state)| !state.is_copied || !state.is_steady()).collect(),
            connections.iter().filter(|(_, state)| !state.is_copied || state.is_dirty).collect(),
        );
        let queues = (last_id, removed_copies, notifications, waiting_streams);
        let keepalive = self.keepalive.create_snapshot(self.now);
        let undelivered = (self.queues.get_snapshot(), pending_failures, close_statuses, keepalive);
        Ok(postcard::to_vec(&(entries, queues, self.timers.snapshot(self.now), undelivered))?)
    }

    pub(crate) fn restore_streams(&mut self, record: &[u8]) -> Result {
        let (entries, queues, timers, undelivered): (Entries, Queues, TimerSnapshot, Undelivered) =
            postcard::from_bytes_exact(record)?;
        let (removed_copies, client_queues, keepalive);
        let table = &mut self.table;
        (table.last_id, removed_copies, table.notifications, table.waiting_streams) = queues;
        (client_queues, table.pending_failures, table.close_statuses, keepalive) = undelivered.0;
        self.keepalive.restore_snapshot(keepalive, self.now);
        self.queues.restore_snapshot(client_queues);
        for id in removed_copies {
            table.streams.remove(&StreamId(id));
            table.connections.remove(&ConnectionId(id));
        }
        self.timers = Timers::restore(timers, self.now);
        self.insert_entries(entries)
    }

    /// Forgets what a restored service would have been told, for a target that starts empty.
    pub(crate) fn discard_service_events(&mut self) {
        self.timers = Timers::default();
        self.table.notifications.clear();
    }

    /// Returns the number of client connections.
    pub(crate) fn count_connections(&self) -> usize {
        let streams = self.table.streams.values();
        self.table.connections.len() + streams.filter(|it| it.info.connection.is_none()).count()
    }

    /// An entry that is replaced was steady, and so held no memory.
    fn insert_entries(&mut self, (streams, connections): Entries) -> Result {
        for (_, state) in &streams {
            if let Some(connection) = state.info.connection.filter(|_| state.is_retained) {
                self.queues.add_retained_stream(connection.into());
            }
            self.request_bytes += state.framing.request_bytes();
            let reserved_bytes = &mut self.reassembly_pool.reserved_bytes;
            *reserved_bytes = (reserved_bytes.checked_add(state.framing.reassembly_bytes()))
                .ok_or(TransferError::InconsistentRecord(Kind::Streams))?;
        }
        self.table.streams.extend(streams);
        self.table.connections.extend(connections);
        Ok(())
    }
}

#[test]
fn released_checkpoint_types_decode() {
    splice_proto::version::CheckpointVersion::FIRST.run_decoder(|| {
        splice_golden::assert_samples_decode!("record_kind", Kind);
        splice_golden::assert_samples_decode!("stream_entries", Entries);
        splice_golden::assert_samples_decode!("stream_queues", Queues);
        splice_golden::assert_samples_decode!("timers", TimerSnapshot);
    });
}
