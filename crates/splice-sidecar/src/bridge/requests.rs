//! Matches the service's replies to the sidecar's requests.
//!
//! The socket is ordered in both directions. So `Freeze` reaches the service after every earlier
//! event, and `Snapshot` reaches the sidecar after every command that those events caused.

use std::collections::VecDeque;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::frame::{Event, Reply};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RequestId(pub u64);

/// An event that gets exactly one answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum RequestKind {
    Copy,
    Drain,
    Quiesce,
    Freeze,
    Checkpoint,
    Sync,
    Restore,
}

impl RequestKind {
    /// Returns the event, and the answer that reports its success.
    pub fn get_frame_types(self) -> (Event, Reply) {
        match self {
            Self::Copy => (Event::Copy, Reply::Copied),
            Self::Drain => (Event::Drain, Reply::Drained),
            Self::Quiesce => (Event::Quiesce, Reply::Quiesced),
            Self::Freeze => (Event::Freeze, Reply::Snapshot),
            Self::Checkpoint => (Event::Checkpoint, Reply::Snapshot),
            Self::Sync => (Event::Sync, Reply::Synced),
            Self::Restore => (Event::Restore, Reply::Restored),
        }
    }

    pub fn has_parts(self) -> bool {
        matches!(self, Self::Copy | Self::Freeze | Self::Checkpoint)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Request {
    pub id: RequestId,
    pub kind: RequestKind,
}

/// The requests that the service has yet to answer, oldest first. Those of aborted moves count too.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Requests {
    sent_count: u64,
    unanswered: VecDeque<Request>,
}

impl Requests {
    pub fn add_request(&mut self, kind: RequestKind) -> Request {
        self.sent_count += 1;
        let request = Request { id: RequestId(self.sent_count), kind };
        self.unanswered.push_back(request);
        request
    }

    /// Returns the request whose answer a `Part` or `PartRemoved` precedes.
    pub fn find_part_request(&self) -> Result<Request> {
        let request = self.unanswered.iter().find(|it| it.kind.has_parts());
        request.copied().context("the service sent a part that was not requested")
    }

    /// Removes and returns the request `id`, which `reply` must be able to answer.
    pub fn take_request(&mut self, reply: Reply, id: RequestId) -> Result<Request> {
        let index = self.unanswered.iter().position(|it| it.id == id);
        let request = index.and_then(|index| self.unanswered.remove(index)).with_context(|| {
            format!("the service sent {reply:?} for request {}, which is not pending", id.0)
        })?;
        let (event, success) = request.kind.get_frame_types();
        ensure!(
            [success, Reply::Failed, Reply::Refused].contains(&reply),
            "the service answered {event:?} with {reply:?}"
        );
        Ok(request)
    }

    /// Returns the request that a service of protocol version 3 answers. It answers in order, except
    /// that `Checkpoint` and `Drain` overlap. A failure of the replica's requests has `frame_id` 1.
    pub fn infer_request_id(&self, reply: Reply, frame_id: u64) -> RequestId {
        let is_candidate = |request: &&Request| match (reply, frame_id) {
            (Reply::Drained, _) => request.kind == RequestKind::Drain,
            (Reply::Failed | Reply::Refused, 0) => request.kind != RequestKind::Checkpoint,
            _ => request.kind != RequestKind::Drain,
        };
        let request = self.unanswered.iter().find(is_candidate).or(self.unanswered.front());
        request.map_or(RequestId(0), |it| it.id)
    }
}
