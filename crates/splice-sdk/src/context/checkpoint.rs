//! The SDK's part of a checkpoint: streams, undelivered events and timers.
//!
//! Most entries of the stream table never change, so they are copied ahead of the pause.

use std::collections::VecDeque;

use indexmap::IndexSet;
use rustc_hash::FxHashMap;
use serde::Serialize;
use splice_proto::id::Epoch;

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

pub(super) type Entries = (Vec<(StreamId, StreamState)>, Vec<(ConnectionId, ConnectionState)>);

/// The last id, removed copies, undelivered notifications, and streams with waiting input.
type Queues = (u64, Vec<u64>, VecDeque<Notification>, IndexSet<StreamId>);

/// The clients' queues, pending failures, close statuses and the progress toward the next pings.
type Undelivered =
    (QueueSnapshot, FxHashMap<u64, CloseReason>, FxHashMap<u64, CloseStatus>, KeepaliveSnapshot);

impl StreamTable {
    /// Appends a `Streams` record with the table's other fields and the given entries, removed ids,
    /// timers, client queues and keepalive.
    pub(super) fn write_record(
        &self,
        fields: (impl Serialize, &[u64], TimerSnapshot, impl Serialize, KeepaliveSnapshot),
        output: &mut Vec<u8>,
    ) -> Result {
        let (entries, removed_ids, timers, client_queues, keepalive) = fields;
        let Self {
            last_id,
            streams: _,
            connections: _,
            notifications,
            waiting_streams,
            pending_failures,
            close_statuses,
            removed_copies: _,
        } = self;
        let queues = (last_id, removed_ids, notifications, waiting_streams);
        let undelivered = (client_queues, pending_failures, close_statuses, keepalive);
        postcard::to_extend(&(entries, queues, timers, undelivered), output)?;
        Ok(())
    }

    /// Applies the table's own fields and the removals of a `Streams` record, and returns the rest.
    pub(super) fn read_record(
        &mut self,
        record: &[u8],
    ) -> Result<(Entries, TimerSnapshot, QueueSnapshot, KeepaliveSnapshot)> {
        let (entries, queues, timers, undelivered): (Entries, Queues, TimerSnapshot, Undelivered) =
            postcard::from_bytes_exact(record)?;
        let (removed_ids, client_queues, keepalive);
        (self.last_id, removed_ids, self.notifications, self.waiting_streams) = queues;
        (client_queues, self.pending_failures, self.close_statuses, keepalive) = undelivered;
        for id in removed_ids {
            self.streams.remove(&StreamId(id));
            self.connections.remove(&ConnectionId(id));
        }
        Ok((entries, timers, client_queues, keepalive))
    }
}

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
        for (_, state) in streams.iter_mut() {
            state.is_copied = false;
            if let Some((_, copied)) = state.framing.get_growing_buffer() {
                copied.at_target = 0;
            }
        }
        connections.iter_mut().for_each(|(_, state)| state.is_copied = false);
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
        let StreamTable { streams, connections, removed_copies, .. } = &self.table;
        let entries: (Vec<_>, Vec<_>) = (
            streams.iter().filter(|(_, state)| !state.is_copied || !state.is_steady()).collect(),
            connections.iter().filter(|(_, state)| !state.is_copied || state.is_dirty).collect(),
        );
        let (timers, keepalive) =
            (self.timers.snapshot(self.now), self.keepalive.create_snapshot(self.now));
        let fields = (entries, &removed_copies[..], timers, self.queues.get_snapshot(), keepalive);
        let mut output = Vec::new();
        self.table.write_record(fields, &mut output)?;
        Ok(output)
    }

    pub(crate) fn restore_streams(&mut self, record: &[u8]) -> Result {
        let (mut entries, timers, client_queues, keepalive) = self.table.read_record(record)?;
        // Without the source's delay, assume that it has just marked a stream as overdue.
        let sweep_delay = self.received_details.sweep_delay.unwrap_or(super::sweep::SWEEP_INTERVAL);
        self.next_sweep = self.now + sweep_delay;
        self.complete_entries(&mut entries.0)?;
        self.keepalive.restore_snapshot(keepalive, self.now);
        self.queues.restore_snapshot(client_queues);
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
    splice_golden::assert_samples_decode!("record_kind", Kind);
    splice_golden::assert_samples_decode!("stream_entries", Entries);
    splice_golden::assert_samples_decode!("stream_queues", Queues);
    splice_golden::assert_samples_decode!("timers", TimerSnapshot);
    splice_golden::assert_samples_decode!(
        "streams_record",
        (Entries, Queues, TimerSnapshot, Undelivered)
    );
}
