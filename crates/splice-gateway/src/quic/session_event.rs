//! What a client's session reports, on raw QUIC or on WebTransport.

use bytes::Bytes;
use quinn_proto::StreamId;
use serde::{Deserialize, Serialize};
use splice_gateway_core::CloseReason;
use splice_proto::frame::AbortReason;

use super::connect_request::Rejection;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Event {
    /// The handshake is complete, including WebTransport's request.
    Connected,
    /// The client opened a stream. It may already be readable or stopped.
    Opened(StreamId),
    Readable(StreamId),
    Writable(StreamId),
    /// The client acknowledged a stream's last byte and its FIN.
    Delivered(StreamId),
    /// The client sent `STOP_SENDING`.
    Stopped(StreamId),
    /// The client allows more streams.
    StreamsAvailable,
    DatagramReceived,
    /// The WebTransport request cannot be served.
    Rejected(Rejection),
    Ended(SessionEnd),
}

/// How the client ended its session.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum SessionEnd {
    /// A `code` of zero is a clean close.
    Closed {
        code: u64,
        reason: Bytes,
    },
    TimedOut,
    Failed(String),
    /// The client did not accept the streams that the service opened.
    Overflowed,
}

impl SessionEnd {
    pub(super) const CLEAN: Self = Self::Closed { code: 0, reason: Bytes::new() };

    /// Returns `None` for a clean close.
    pub(super) fn get_abort_reason(&self) -> Option<AbortReason> {
        match *self {
            Self::Closed { code: 0, .. } => None,
            Self::Closed { code, .. } => Some(AbortReason::Client(code)),
            // A service sees this as `BacklogOverflow`, but only after its unread input.
            Self::Overflowed => Some(AbortReason::BudgetExhausted),
            Self::TimedOut => Some(AbortReason::ClientTimeout),
            Self::Failed(_) => Some(AbortReason::ClientProtocol),
        }
    }

    pub(super) fn get_close_reason(&self) -> CloseReason {
        match self {
            Self::Overflowed => AbortReason::BacklogOverflow.into(),
            _ => self.get_abort_reason().map_or(CloseReason::Finished, CloseReason::from),
        }
    }

    pub(super) fn into_detail(self) -> Option<String> {
        if let Self::Failed(detail) = self { Some(detail) } else { None }
    }
}
