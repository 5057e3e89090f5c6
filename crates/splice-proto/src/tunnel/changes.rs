//! What has changed in a tunnel since a replica's last checkpoint, and how the replica applies it.

use serde::{Serialize, de::DeserializeOwned};

use super::{
    CheckpointError, ReceivedBuffers, SentBuffers, Tunnel, backlog::Backlog, checkpoint::Header,
    log::Log, stream::Stream, take_decoded,
};
use crate::{frame::append_encoded, id::StreamId, version::DEFAULT_WIRE_VERSION};

/// Set in the log position of a raised tunnel. A replica of release 0.4.0, which could not decode
/// the tunnel's frames after a promotion, then refuses the changes.
const RAISED_BIT: u64 = 1 << 63;

/// A stream with the number of bytes that remain of its previous backlog, or `None` if it is gone.
type StreamChange<S> = (StreamId, Option<(S, usize)>);

impl<T: Serialize> Tunnel<T> {
    /// Appends the changes since the last call, or the whole tunnel on the first. The header has
    /// only the new frames and the new backlog segments.
    pub(crate) fn write_changes(&mut self, output: &mut Vec<u8>) {
        let is_first = !self.streams.is_tracking();
        let ids = self.streams.take_changed_keys();
        let count_new_bytes = |stream: &Stream<T>| match &stream.backlog {
            Some(backlog) if !is_first => backlog.count_new_bytes(),
            _ => stream.backlog_bytes(),
        };
        let streams = || ids.iter().map(|&id| (id, self.streams.get(&id)));
        let changes: Vec<StreamChange<_>> = streams()
            .map(|(id, stream)| {
                (id, stream.map(|it| (it, it.backlog_bytes() - count_new_bytes(it))))
            })
            .collect();
        let backlogs = streams().filter_map(|(id, stream)| {
            Some((id, stream?.backlog.as_ref()?.iter_tail_spans(count_new_bytes(stream?))))
        });
        let log_start = self.writer.log.start();
        let log_position = if is_first { log_start } else { self.writer.copied_end.max(log_start) };
        let header = self.build_partial_header(&SentBuffers::default(), log_position, backlogs);
        let raised_bit = if self.wire_version > DEFAULT_WIRE_VERSION { RAISED_BIT } else { 0 };
        append_encoded(&(log_position | raised_bit, header, changes), output);
        for id in ids {
            if let Some(backlog) = self.streams.get(&id).and_then(|it| it.backlog.as_ref()) {
                backlog.mark_copied();
            }
        }
        self.writer.mark_copied();
    }
}

impl<T> Tunnel<T> {
    /// Returns whether [`Self::write_changes`] has a stream or a frame to write.
    pub(crate) fn has_stream_changes(&self) -> bool {
        self.streams.has_changes() || self.writer.copied_end < self.log_end()
    }

    pub(crate) fn stop_tracking(&mut self) {
        self.streams.stop_tracking();
    }
}

impl<T: DeserializeOwned> Tunnel<T> {
    /// Applies one output of [`Self::write_changes`] to a replica's copy, which serves only to
    /// write a checkpoint.
    pub(crate) fn apply_changes(&mut self, input: &mut &[u8]) -> Result<(), CheckpointError> {
        let (log_position, header, changes): (u64, Header, Vec<StreamChange<Stream<T>>>) =
            take_decoded(input)?;
        // The pattern is exhaustive, so a new field cannot be overlooked.
        let Header {
            id: _,
            next_local_stream,
            next_remote_stream,
            received,
            broadcast_cursor,
            log_start,
            log_chunks,
            copied_buffer_count: _,
            backlog_buffers,
            backlog_runs,
            send_queue,
            overflowed,
            wire_version,
        } = header;
        (self.next_local_stream, self.next_remote_stream) = (next_local_stream, next_remote_stream);
        (self.writer.received, self.broadcast_cursor) = (received, broadcast_cursor);
        (self.send_queue, self.overflowed) = (send_queue, overflowed);
        self.wire_version = wire_version;

        let log = &mut self.writer.log;
        if log_start > log.end() && log_start <= u64::MAX / 2 {
            *log = Log::new(log_start, &self.settings.budget.logs);
        }
        if log_position & !RAISED_BIT != log.end() || log.truncate_before(log_start).is_err() {
            return Err(CheckpointError::Malformed);
        }
        log_chunks.into_iter().for_each(|frames| self.writer.send_encoded(frames));

        for (id, change) in changes {
            let Some((mut stream, kept_bytes)) = change else {
                self.streams.remove(&id);
                continue;
            };
            let backlog = self.streams.get_mut(&id).and_then(|stream| stream.backlog.take());
            stream.backlog = Backlog::keep_tail(backlog, kept_bytes, self.writer.now)?;
            self.streams.insert(id, stream);
        }
        self.extend_backlogs(&backlog_buffers, backlog_runs, &ReceivedBuffers::default())
    }
}
