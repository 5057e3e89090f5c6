//! The first bytes of a stream in a WebTransport connection.

use quinn_proto::Dir;
use web_transport_proto::{Frame, StreamUni, VarInt};

pub(super) enum StreamKind {
    Payload {
        session_id: u64,
    },
    Control,
    Request,
    /// The stream ended inside its header.
    Truncated,
}

/// Returns `None` while `header` is incomplete.
pub(super) fn classify_stream(direction: Dir, mut header: &[u8]) -> Option<StreamKind> {
    if VarInt::decode(&mut header).ok()? == get_stream_signal(direction) {
        Some(StreamKind::Payload { session_id: VarInt::decode(&mut header).ok()?.into_inner() })
    } else if direction == Dir::Uni {
        Some(StreamKind::Control)
    } else {
        Some(StreamKind::Request)
    }
}

pub(super) fn get_stream_signal(direction: Dir) -> VarInt {
    match direction {
        Dir::Bi => Frame::WEBTRANSPORT.0,
        Dir::Uni => StreamUni::WEBTRANSPORT.0,
    }
}
