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
    /// The request other than `Checkpoint` that the service has yet to answer.
    pending: Option<Event>,
    /// Kept until the SDK polls for it.
    answer: Option<Answer>,
    is_checkpoint_pending: bool,
    checkpoint_answer: Option<Answer>,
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
        self.is_active && !self.is_paused && !self.is_checkpoint_pending() && !self.has_checkpoint()
    }

    /// Returns whether the answer to `Checkpoint` waits for the SDK. The service has gone on, and
    /// its later frames must not get into that checkpoint.
    pub fn has_checkpoint(&self) -> bool {
        self.checkpoint_answer.is_some()
    }

    pub fn is_checkpoint_pending(&self) -> bool {
        self.is_checkpoint_pending
    }

    /// Records `Checkpoint` and returns true, unless it must wait. Only a `Drain` may overlap it,
    /// because that may wait for clients, whose output needs checkpoints.
    pub fn start_checkpoint(&mut self) -> bool {
        let can_start = matches!(self.pending, None | Some(Event::Drain))
            && !self.is_checkpoint_pending
            && !self.has_checkpoint();
        self.is_checkpoint_pending |= can_start;
        can_start
    }

    pub fn poll_checkpoint(&mut self) -> Poll<Answer> {
        self.checkpoint_answer.take().map_or(Poll::Pending, Poll::Ready)
    }

    pub fn cancel_checkpoint(&mut self) {
        self.stale_request_count += usize::from(self.is_checkpoint_pending);
        (self.is_checkpoint_pending, self.checkpoint_answer) = (false, None);
    }

    /// Records an activation, or the abort of a move.
    pub fn record_resumption(&mut self) {
        self.stale_request_count += usize::from(self.pending.take().is_some());
        (self.is_active, self.is_paused, self.answer) = (true, false, None);
        self.cancel_checkpoint();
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
            None => Poll::Ready(self.answer.take().unwrap_or(Ok(Vec::new()))),
        }
    }

    /// Returns whether `reply` belongs to the current move or checkpoint.
    pub fn handle_reply(&mut self, reply: Reply, id: u64, payload: &[u8]) -> Result<bool> {
        let is_part = matches!(reply, Reply::Part | Reply::PartRemoved);
        let is_for_drain = self.pending == Some(Event::Drain)
            && matches!((reply, id), (Reply::Drained, _) | (Reply::Failed | Reply::Refused, 0));
        let is_for_checkpoint = self.is_checkpoint_pending && !is_for_drain;
        let request = if is_for_checkpoint { Some(Event::Checkpoint) } else { self.pending };
        if self.stale_request_count > 0 && !is_for_drain {
            self.stale_request_count -= usize::from(!is_part);
            return Ok(false);
        }
        let is_expected = matches!(
            (request, reply),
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
        ensure!(is_expected, "the service sent {reply:?}, but the pending request is {request:?}");
        if !is_part {
            self.is_active &= (request, reply) != (Some(Event::Freeze), Reply::Snapshot);
            let answer = Some(match reply {
                Reply::Failed => Err(String::from_utf8_lossy(payload).into()),
                Reply::Refused => Err(MoveRefusal(String::from_utf8_lossy(payload).into()).into()),
                _ => Ok(payload.to_vec()),
            });
            match is_for_checkpoint {
                true => (self.is_checkpoint_pending, self.checkpoint_answer) = (false, answer),
                false => (self.pending, self.answer) = (None, answer),
            }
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
        assert!(!requests.handle_reply(Reply::Part, 0, b"old").unwrap());
        requests.handle_reply(Reply::Snapshot, 0, b"old").unwrap();
        assert!(!requests.start_request(Event::Freeze) && requests.poll_answer().is_pending());
        assert!(requests.accepts_commands() && !requests.accepts_events());

        assert!(requests.handle_reply(Reply::Part, 0, b"new").unwrap());
        requests.handle_reply(Reply::Snapshot, 0, b"new").unwrap();
        assert!(!requests.accepts_commands() && !requests.start_request(Event::Freeze));
        assert_eq!(requests.poll_answer().map(Result::unwrap), Poll::Ready(b"new".to_vec()));
    }

    #[test]
    fn service_may_send_commands_after_a_failed_or_refused_freeze() {
        for reply in [Reply::Failed, Reply::Refused] {
            let mut requests = Requests::default();
            requests.record_resumption();
            requests.start_request(Event::Freeze);
            requests.handle_reply(reply, 0, b"cause").unwrap();
            assert!(matches!(requests.poll_answer(), Poll::Ready(Err(_))));
            assert!(requests.accepts_commands() && !requests.accepts_events(), "{reply:?}");
            requests.record_resumption();
            assert!(requests.accepts_events());
        }
    }

    #[test]
    fn checkpoint_waits_for_a_copy_and_overlaps_a_drain() {
        for (ids, is_cancelled) in
            [([0, 1], false), ([1, 0], false), ([0, 1], true), ([1, 0], true)]
        {
            let mut requests = Requests::default();
            assert!(requests.start_request(Event::Copy) && !requests.start_checkpoint());
            requests.handle_reply(Reply::Copied, 0, b"").unwrap();
            assert!(requests.poll_answer().is_ready());
            assert!(requests.start_request(Event::Drain) && requests.start_checkpoint());
            if is_cancelled {
                requests.cancel_checkpoint();
            }
            for id in ids {
                requests.handle_reply(Reply::Failed, id, id.to_string().as_bytes()).unwrap();
            }
            let get_reason = |answer: Poll<Answer>| answer.map(|it| it.unwrap_err().to_string());
            assert_eq!(get_reason(requests.poll_answer()), Poll::Ready("0".into()));
            let expected = if is_cancelled { Poll::Pending } else { Poll::Ready("1".into()) };
            assert_eq!(get_reason(requests.poll_checkpoint()), expected);
        }
    }

    #[test]
    fn target_is_busy_until_the_service_confirms_its_parts() {
        let mut requests = Requests::default();
        assert!(requests.start_request(Event::Sync));
        assert!(!requests.start_request(Event::Sync) && requests.poll_answer().is_pending());
        requests.handle_reply(Reply::Synced, 0, b"").unwrap();
        assert_eq!(requests.poll_answer().map(Result::unwrap), Poll::Ready(Vec::new()));
    }

    #[test]
    fn unrequested_reply_is_an_error() {
        for reply in (0..=u8::MAX).filter_map(Reply::from_repr) {
            assert!(Requests::default().handle_reply(reply, 0, b"").is_err(), "{reply:?}");
        }
    }
}
