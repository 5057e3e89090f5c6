//! Bounds the unanswered requests that a snapshot must carry.
//!
//! A library keeps each request whole, so that a target can handle it again.

use std::{cmp::Reverse, collections::BTreeMap};

use serde::{Deserialize, Serialize};
use splice_sdk::{MoveRefusal, StreamId};

use super::frame::MAX_PAYLOAD_BYTES;

/// Leaves most of the `Snapshot` frame to the service's state.
const MAX_FORCED_BYTES: usize = MAX_PAYLOAD_BYTES / 4;

/// The length of each request's event.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct UnansweredRequests(BTreeMap<StreamId, usize>);

impl UnansweredRequests {
    pub fn add_request(&mut self, stream: StreamId, byte_count: usize) {
        self.0.insert(stream, byte_count);
    }

    pub fn remove_request(&mut self, stream: StreamId) {
        self.0.remove(&stream);
    }

    /// Refuses a move whose snapshot could not hold the requests.
    pub fn check_size(&self) -> Result<(), MoveRefusal> {
        match self.0.values().sum() {
            ..=MAX_PAYLOAD_BYTES => Ok(()),
            total_bytes => Err(MoveRefusal(format!(
                "its unanswered requests have {total_bytes} bytes, and a snapshot at most \
                 {MAX_PAYLOAD_BYTES}"
            ))),
        }
    }

    /// Removes and returns the largest requests, until the rest fit into a forced move.
    pub fn take_excess(&mut self) -> Vec<StreamId> {
        let mut total_bytes: usize = self.0.values().sum();
        let mut streams: Vec<_> = self.0.keys().copied().collect();
        streams.sort_by_cached_key(|stream| Reverse(self.0[stream]));
        streams.retain(|stream| {
            let is_excess = total_bytes > MAX_FORCED_BYTES;
            if is_excess {
                total_bytes -= self.0.remove(stream).unwrap_or_default();
            }
            is_excess
        });
        streams
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_above_the_size_of_a_snapshot_refuse_a_move() {
        let mut requests = UnansweredRequests::default();
        requests.add_request(StreamId(1), MAX_PAYLOAD_BYTES - 1);
        requests.add_request(StreamId(2), 1);
        assert!(requests.check_size().is_ok());
        requests.add_request(StreamId(3), 1);
        let cause = requests.check_size().unwrap_err().0;
        assert!(cause.contains("unanswered requests have 268435457 bytes"), "{cause}");
        requests.remove_request(StreamId(2));
        assert!(requests.check_size().is_ok());
    }
}
