//! Matches the service's replies to the requests of a handover. The SDK decides which one is due.
//!
//! The socket is ordered in both directions. So `Freeze` reaches the service after every earlier
//! event, and `Snapshot` reaches the sidecar after every command that those events caused.

use std::task::Poll;

use anyhow::{Result, ensure};
use splice_sdk::MoveRefusal;

use super::frame::{Event, Reply};

/// The payload of the reply that ends a request, or the reason of `Failed` or `Refused`.
type Answer = splice_sdk::Result<Vec<u8>>;

#[derive(Default)]
pub(super) struct Requests {
    /// The service runs: it was activated or resumed, and has sent no `Snapshot` for `Freeze` since.
    is_active: bool,
    /// `Freeze` was sent, and `Resume` has not followed.
    is_paused: bool,
    /// The request that the service has yet to answer.
    pending: Option<Event>,
    /// Kept until the SDK polls for it.
    answer: Option<Answer>,
    has_checkpoint: bool,
    /// Requests of aborted moves that the service has yet to answer. Those answers are ignored.
    stale_request_count: usize,
}

impl Requests {
    /// Returns whether the service may send commands now.
    pub fn accepts_commands(&self) -> bool {
        self.is_active
    }

    /// Returns whether an event sent now would reach an active service.
    pub fn accepts_events(&self) -> bool {
        self.is_active && !self.is_paused && !self.is_checkpoint_pending() && !self.has_checkpoint
    }

    /// Returns whether the answer to `Checkpoint` waits for the SDK. The service has gone on, and
    /// its later frames must not get into that checkpoint.
    pub fn has_checkpoint(&self) -> bool {
        self.has_checkpoint
    }

    pub fn is_checkpoint_pending(&self) -> bool {
        self.pending == Some(Event::Checkpoint)
    }

    /// Records an activation, or the abort of a move.
    pub fn record_resumption(&mut self) {
        self.stale_request_count += usize::from(self.pending.take().is_some());
        (self.is_active, self.answer, self.has_checkpoint) = (true, None, false);
        self.is_paused = false;
    }

    /// Records `request` and returns true, unless an earlier one has not been polled to its end.
    pub fn start_request(&mut self, request: Event) -> bool {
        let is_idle = self.pending.is_none() && self.answer.is_none();
        if is_idle {
            self.pending = Some(request);
            self.is_paused |= request == Event::Freeze;
        }
        is_idle
    }

    /// Returns the answer to the last request, or an empty one if there was no request.
    pub fn poll_answer(&mut self) -> Poll<Answer> {
        match self.pending {
            Some(_) => Poll::Pending,
            None => {
                self.has_checkpoint = false;
                Poll::Ready(self.answer.take().unwrap_or(Ok(Vec::new())))
            }
        }
    }

    /// Returns whether `reply` belongs to the current move.
    pub fn handle_reply(&mut self, reply: Reply, payload: &[u8]) -> Result<bool> {
        let is_part = matches!(reply, Reply::Part | Reply::PartRemoved);
        if self.stale_request_count > 0 {
            self.stale_request_count -= usize::from(!is_part);
            return Ok(false);
        }
        let is_expected = matches!(
            (self.pending, reply),
            (
                Some(Event::Copy | Event::Drain | Event::Freeze | Event::Checkpoint),
                Reply::Part | Reply::PartRemoved
            ) | (Some(Event::Drain), Reply::Drained)
                | (Some(Event::Copy), Reply::Copied)
                | (Some(Event::Freeze | Event::Checkpoint), Reply::Snapshot)
                | (Some(Event::Sync), Reply::Synced)
                | (Some(Event::Restore), Reply::Restored)
                | (Some(_), Reply::Failed | Reply::Refused)
        );
        ensure!(
            is_expected,
            "the service sent {reply:?}, but the pending request is {:?}",
            self.pending
        );
        if !is_part {
            self.has_checkpoint = self.pending == Some(Event::Checkpoint);
            self.is_active &=
                (self.pending.take(), reply) != (Some(Event::Freeze), Reply::Snapshot);
            self.answer = Some(match reply {
                Reply::Failed => Err(String::from_utf8_lossy(payload).into()),
                Reply::Refused => Err(MoveRefusal(String::from_utf8_lossy(payload).into()).into()),
                _ => Ok(payload.to_vec()),
            });
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_answer_to_an_aborted_freeze_is_not_the_next_snapshot() {
        let mut requests = Requests::default();
        for _ in 0..2 {
            requests.record_resumption();
            assert!(requests.start_request(Event::Freeze));
        }
        assert!(!requests.handle_reply(Reply::Part, b"old").unwrap());
        requests.handle_reply(Reply::Snapshot, b"old").unwrap();
        assert!(!requests.start_request(Event::Freeze) && requests.poll_answer().is_pending());
        assert!(requests.accepts_commands() && !requests.accepts_events());

        assert!(requests.handle_reply(Reply::Part, b"new").unwrap());
        requests.handle_reply(Reply::Snapshot, b"new").unwrap();
        assert!(!requests.accepts_commands() && !requests.start_request(Event::Freeze));
        assert_eq!(requests.poll_answer().map(Result::unwrap), Poll::Ready(b"new".to_vec()));
    }

    #[test]
    fn service_may_send_commands_after_a_failed_or_refused_freeze() {
        for reply in [Reply::Failed, Reply::Refused] {
            let mut requests = Requests::default();
            requests.record_resumption();
            requests.start_request(Event::Freeze);
            requests.handle_reply(reply, b"cause").unwrap();
            assert!(matches!(requests.poll_answer(), Poll::Ready(Err(_))));
            assert!(requests.accepts_commands() && !requests.accepts_events(), "{reply:?}");
            requests.record_resumption();
            assert!(requests.accepts_events());
        }
    }

    #[test]
    fn target_is_busy_until_the_service_confirms_its_parts() {
        let mut requests = Requests::default();
        assert!(requests.start_request(Event::Sync));
        assert!(!requests.start_request(Event::Sync) && requests.poll_answer().is_pending());
        requests.handle_reply(Reply::Synced, b"").unwrap();
        assert_eq!(requests.poll_answer().map(Result::unwrap), Poll::Ready(Vec::new()));
    }

    #[test]
    fn unrequested_reply_is_an_error() {
        for reply in (0..=u8::MAX).filter_map(Reply::from_repr) {
            assert!(Requests::default().handle_reply(reply, b"").is_err(), "{reply:?}");
        }
    }
}
