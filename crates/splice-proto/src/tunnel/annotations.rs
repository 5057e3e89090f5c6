//! What an instance tells the gateway about a stream, for the close log alone.
//!
//! Each is the payload of a `Credit(0)`, which release 0.4.0 ignores. No checkpoint has them.

use std::num::NonZeroU64;

use super::Tunnel;
use crate::{frame::StreamFrame, id::StreamId};

/// Precedes the id that the service sees, in little-endian order and without trailing zeros.
const SERVICE_ID_TAG: u8 = 3;
const INTERRUPTION_TAG: u8 = 4;

/// What the instance has said about one stream.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Annotations(u64);

impl Annotations {
    const INTERRUPTED: u64 = 1 << 63;

    /// Returns the id that the service sees, once that has arrived.
    pub fn get_service_stream_id(self) -> Option<NonZeroU64> {
        NonZeroU64::new(self.0 & !Self::INTERRUPTED)
    }

    /// Returns whether the instance has closed the stream because it blocked a forced move.
    pub fn is_interrupted(self) -> bool {
        self.0 & Self::INTERRUPTED != 0
    }

    /// Returns false if `payload` is no annotation.
    pub(super) fn apply_payload(&mut self, payload: &[u8]) -> bool {
        match payload {
            [SERVICE_ID_TAG, bytes @ ..] if bytes.len() < 8 => {
                let id = bytes.iter().rfold(0, |id, &byte| id << 8 | u64::from(byte));
                self.0 = self.0 & Self::INTERRUPTED | id;
            }
            [INTERRUPTION_TAG] => self.0 |= Self::INTERRUPTED,
            _ => return false,
        }
        true
    }
}

impl<T> Tunnel<T> {
    /// Tells the gateway that the service knows `stream` as `id`. It causes no write of its own.
    pub fn announce_stream_id(&mut self, stream: StreamId, id: u64) {
        let mut payload = [SERVICE_ID_TAG; 9];
        payload[1..].copy_from_slice(&id.to_le_bytes());
        let len = payload.len() - id.leading_zeros() as usize / 8;
        self.writer.send_lazy_frame(stream, StreamFrame::Credit(0), &payload[..len]);
    }

    /// Tells the gateway that the close of `stream`, which follows, is due to a forced move.
    pub fn announce_interruption(&mut self, stream: StreamId) {
        self.writer.send_lazy_frame(stream, StreamFrame::Credit(0), &[INTERRUPTION_TAG]);
    }

    pub fn list_annotations(&self) -> Vec<(StreamId, Annotations)> {
        self.contexts().map(|(stream, _)| (stream, self.get_annotations(stream))).collect()
    }

    pub fn get_annotations(&self, stream: StreamId) -> Annotations {
        self.streams.get(&stream).map(|stream| stream.annotations).unwrap_or_default()
    }
}
