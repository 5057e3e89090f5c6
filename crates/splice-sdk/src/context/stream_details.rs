//! What a move transfers about its streams beyond the `Streams` record.
//!
//! Incomplete messages and requests can be large and only grow, so their start is copied ahead.

use std::{mem, time::Duration};

use rustc_hash::FxHashMap;

use super::{Context, changes::find_growing_buffer, table::StreamState};
use crate::{
    StreamId,
    transfer::{Result, TransferError, record::Kind},
};

/// Less uncopied input of one stream is left to the pause.
const MIN_COPY_BYTES: usize = 4096;
const INCONSISTENCY: TransferError = TransferError::InconsistentRecord(Kind::StreamDetails);

/// How much of the start of an incomplete message or request other instances have.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct CopiedBytes {
    pub(super) at_replica: usize,
    pub(super) at_target: usize,
}

/// For each stream, the input that its entry omits, and its `failure_check_count`.
type StreamDetails = FxHashMap<StreamId, (usize, u8)>;

/// What a target has received for the `Streams` record that follows.
#[derive(Default)]
pub(super) struct ReceivedDetails {
    inputs: FxHashMap<StreamId, Vec<u8>>,
    details: StreamDetails,
    /// The time until the source's next sweep.
    pub(super) sweep_delay: Option<Duration>,
}

impl Context {
    /// Returns the streams whose incomplete input is worth copying ahead, and its size.
    pub(crate) fn select_incomplete_input(&mut self) -> (Vec<StreamId>, usize) {
        let streams = self.table.streams.iter().filter(|(_, state)| !state.is_steady());
        let (mut ids, mut total_bytes) = (Vec::from_iter(streams.map(|(&id, _)| id)), 0);
        ids.retain(|&id| {
            let byte_count = find_growing_buffer(&mut self.table.streams, id)
                .map(|(buffer, copied)| buffer.len() - copied.at_target)
                .filter(|&count| count >= MIN_COPY_BYTES);
            total_bytes += byte_count.unwrap_or(0);
            byte_count.is_some()
        });
        (ids, total_bytes)
    }

    /// Returns an `IncompleteInput` record with the next `max_bytes` of `id`, if enough is uncopied.
    pub(crate) fn encode_incomplete_input(
        &mut self,
        id: StreamId,
        max_bytes: usize,
    ) -> Result<Option<Vec<u8>>> {
        let buffer = find_growing_buffer(&mut self.table.streams, id);
        let Some((buffer, copied)) =
            buffer.filter(|it| it.0.len() >= it.1.at_target + MIN_COPY_BYTES)
        else {
            return Ok(None);
        };
        let (start_index, end_index) =
            (copied.at_target, buffer.len().min(copied.at_target + max_bytes));
        let mut record = postcard::to_vec(&(id, start_index))?;
        record.extend_from_slice(&buffer[start_index..end_index]);
        copied.at_target = end_index;
        Ok(Some(record))
    }

    /// A record that starts at index 0 belongs to a new message.
    pub(crate) fn restore_incomplete_input(&mut self, record: &[u8]) -> Result {
        let ((id, start_index), bytes): ((_, usize), _) = postcard::take_from_bytes(record)?;
        let input = self.received_details.inputs.entry(id).or_default();
        input.truncate(start_index);
        if input.len() != start_index {
            return Err(TransferError::InconsistentRecord(Kind::IncompleteInput));
        }
        input.extend_from_slice(bytes);
        Ok(())
    }

    /// Returns the `StreamDetails` record, and the `Streams` record without the input that was copied.
    pub(crate) fn encode_detailed_streams(&mut self) -> Result<(Vec<u8>, Vec<u8>)> {
        let counts = (self.table.streams.iter().filter(|(_, state)| !state.is_steady()))
            .map(|(&id, state)| (id, state.failure_check_count));
        let (mut details, mut whole_buffers) = (StreamDetails::default(), Vec::new());
        for (id, check_count) in counts.collect::<Vec<_>>() {
            let buffer = find_growing_buffer(&mut self.table.streams, id);
            if let Some((buffer, copied)) = buffer.filter(|(_, copied)| copied.at_target > 0) {
                whole_buffers.push((id, mem::replace(buffer, buffer[copied.at_target..].to_vec())));
                details.insert(id, (copied.at_target, check_count));
            } else if check_count > 0 {
                details.insert(id, (0, check_count));
            }
        }
        let streams = self.encode_streams();
        for (id, whole_buffer) in whole_buffers {
            if let Some((buffer, _)) = find_growing_buffer(&mut self.table.streams, id) {
                *buffer = whole_buffer;
            }
        }
        let sweep_delay = self.next_sweep.saturating_duration_since(self.now);
        Ok((postcard::to_vec(&(details, sweep_delay))?, streams?))
    }

    pub(crate) fn restore_stream_details(&mut self, record: &[u8]) -> Result {
        let (details, sweep_delay) = postcard::from_bytes_exact(record)?;
        (self.received_details.details, self.received_details.sweep_delay) =
            (details, Some(sweep_delay));
        Ok(())
    }

    /// Adds the received details to the entries of a `Streams` record.
    pub(super) fn complete_entries(&mut self, entries: &mut [(StreamId, StreamState)]) -> Result {
        let ReceivedDetails { mut inputs, mut details, .. } = mem::take(&mut self.received_details);
        for (id, state) in entries {
            let Some((omitted_bytes, check_count)) = details.remove(id) else { continue };
            state.failure_check_count = check_count;
            if omitted_bytes > 0 {
                let start = inputs.remove(id).filter(|input| input.len() == omitted_bytes);
                let ((buffer, _), start) =
                    state.framing.get_growing_buffer().zip(start).ok_or(INCONSISTENCY)?;
                let rest = mem::replace(buffer, start);
                buffer.extend(rest);
            }
        }
        details.is_empty().then_some(()).ok_or(INCONSISTENCY)
    }
}
