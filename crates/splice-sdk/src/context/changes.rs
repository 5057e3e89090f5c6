//! What has changed in the streams, queues and timers since a replica's last checkpoint, and the
//! replica's copy of them.

use std::{hash::Hash, mem, time::Instant};

use rustc_hash::FxHashMap;
use splice_proto::change_map::ChangeMap;

use super::{
    Context, CopiedBytes,
    keepalive::KeepaliveSnapshot,
    queues::QueueSnapshot,
    table::{Framing, StreamState, StreamTable},
};
use crate::{
    ClientId, StreamId,
    timers::Timers,
    transfer::{Result, TransferError, record::Kind},
};

/// The keys of the timers and of the queues that are gone, and the length of each incomplete message
/// or request body that its stream's entry continues. A `Streams` record follows.
type Prefix = (Vec<u64>, Vec<ClientId>, Vec<(StreamId, usize)>);

const INCONSISTENCY: TransferError = TransferError::InconsistentRecord(Kind::StreamChanges);

/// The holder's state as of the last checkpoint that a replica has applied.
#[derive(Default)]
pub(crate) struct StreamCopies {
    table: StreamTable,
    /// Delays become deadlines on receipt, so a timer also runs down while no checkpoint names it.
    timers: Timers,
    queues: QueueSnapshot,
    keepalive: KeepaliveSnapshot,
}

impl Context {
    /// Asks for a checkpoint within about 100 ms, if the service has a replica.
    ///
    /// Handlers, mailbox closures, output and [`mark_dirty`](Self::mark_dirty) imply it. Call it for
    /// state that changes elsewhere, such as in [`handle_io`](crate::Service::handle_io).
    #[inline]
    pub fn request_checkpoint(&mut self) {
        self.has_service_changes = true;
    }

    /// Returns whether the replica's snapshot may no longer match the streams and timers.
    pub(crate) fn has_changes(&self) -> bool {
        self.has_service_changes
            || self.table.streams.has_changes()
            || self.table.connections.has_changes()
            || self.timers.has_changes()
            || self.holder.has_stream_changes()
    }

    /// Appends the changes since the last call, or everything on the first.
    pub(crate) fn write_stream_changes(&mut self, output: &mut Vec<u8>) -> Result {
        let is_first = !self.table.streams.is_tracking();
        let (stream_ids, removed_streams) = split_changed_keys(&mut self.table.streams);
        // Otherwise one slow upload would make every checkpoint as large as its message.
        let (mut continuations, mut whole_buffers) = (Vec::new(), Vec::new());
        for &id in &stream_ids {
            if let Some((buffer, copied_bytes)) = find_growing_buffer(&mut self.table.streams, id) {
                let start_index = mem::replace(&mut copied_bytes.at_replica, buffer.len())
                    * usize::from(!is_first);
                continuations.extend((start_index > 0).then_some((id, start_index)));
                whole_buffers.push((id, mem::replace(buffer, buffer[start_index..].to_vec())));
            }
        }
        let (connection_ids, removed_connections) = split_changed_keys(&mut self.table.connections);
        let (client_ids, removed_queues) = split_changed_keys(self.queues.get_snapshot_mut());
        let (timers, removed_timers) = self.timers.take_changes(self.now);
        let removed_ids = removed_streams.iter().map(|id| id.0);
        let removed_ids: Vec<_> =
            removed_ids.chain(removed_connections.iter().map(|id| id.0)).collect();
        let entries = (
            select_entries(&self.table.streams, &stream_ids),
            select_entries(&self.table.connections, &connection_ids),
        );
        let queues = select_entries(self.queues.get_snapshot(), &client_ids);
        let keepalive = self.keepalive.create_snapshot(self.now);
        let prefix: Prefix = (removed_timers, removed_queues, continuations);
        let fields = (entries, &removed_ids[..], timers, queues, keepalive);
        let result = postcard::to_extend(&prefix, &mut *output)
            .map_err(TransferError::from)
            .and_then(|_| self.table.write_record(fields, output));
        for (id, whole_buffer) in whole_buffers {
            if let Some((buffer, _)) = find_growing_buffer(&mut self.table.streams, id) {
                *buffer = whole_buffer;
            }
        }
        result
    }

    pub(crate) fn stop_tracking(&mut self) {
        self.holder.stop_tracking();
        self.table.streams.stop_tracking();
        self.table.connections.stop_tracking();
        self.queues.get_snapshot_mut().stop_tracking();
        self.timers.stop_tracking();
    }
}

impl StreamCopies {
    pub(crate) fn apply_changes(&mut self, input: &[u8], now: Instant) -> Result {
        let ((removed_timers, removed_queues, continuations), record): (Prefix, _) =
            postcard::take_from_bytes(input)?;
        let ((streams, connections), timers, queues, keepalive) = self.table.read_record(record)?;
        let mut buffers = Vec::new();
        for (id, length) in continuations {
            let buffer = find_growing_buffer(&mut self.table.streams, id).map(|it| mem::take(it.0));
            buffers.push((id, buffer.filter(|it| it.len() == length).ok_or(INCONSISTENCY)?));
        }
        self.table.streams.extend(streams);
        for (id, start) in buffers {
            let (buffer, _) =
                find_growing_buffer(&mut self.table.streams, id).ok_or(INCONSISTENCY)?;
            let rest = mem::replace(buffer, start);
            buffer.extend(rest);
        }
        self.table.connections.extend(connections);
        removed_timers.into_iter().for_each(|key| self.timers.cancel(key));
        self.timers.apply_changes(&timers, now);
        removed_queues.iter().for_each(|client| drop(self.queues.remove(client)));
        self.queues.extend(queues);
        self.keepalive = keepalive;
        Ok(())
    }

    /// Returns the `Streams` record of a move that has copied nothing ahead.
    pub(crate) fn into_record(self, now: Instant) -> Result<Vec<u8>> {
        let (entries, mut output) = ((&*self.table.streams, &*self.table.connections), Vec::new());
        let fields = (entries, &[][..], self.timers.snapshot(now), self.queues, self.keepalive);
        self.table.write_record(fields, &mut output)?;
        Ok(output)
    }
}

/// Returns a stream's incomplete message or request, and how much of it is copied.
pub(super) fn find_growing_buffer(
    streams: &mut ChangeMap<StreamId, StreamState>,
    id: StreamId,
) -> Option<(&mut Vec<u8>, &mut CopiedBytes)> {
    streams.get_unmarked_mut(&id)?.framing.get_growing_buffer()
}

impl Framing {
    pub(super) fn get_growing_buffer(&mut self) -> Option<(&mut Vec<u8>, &mut CopiedBytes)> {
        match self {
            Framing::WebSocket { decoder, .. } => decoder.get_message_mut(),
            Framing::Upload(upload) => Some((&mut upload.bytes, &mut upload.copied_bytes)),
            _ => None,
        }
    }
}

/// Returns the changed keys that have an entry, and those that have none.
fn split_changed_keys<K: Copy + Eq + Hash, V>(map: &mut ChangeMap<K, V>) -> (Vec<K>, Vec<K>) {
    map.take_changed_keys().into_iter().partition(|key| map.contains_key(key))
}

fn select_entries<'a, K: Eq + Hash, V>(
    map: &'a FxHashMap<K, V>,
    keys: &[K],
) -> Vec<(&'a K, &'a V)> {
    keys.iter().filter_map(|key| map.get_key_value(key)).collect()
}
