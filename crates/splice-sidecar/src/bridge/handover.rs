//! The requests and replies of a handover, without I/O.
//!
//! The socket is ordered in both directions. So `Freeze` reaches the service after every earlier
//! event, and `Snapshot` reaches the sidecar after every command that those events caused.

use std::{mem, task::Poll};

use anyhow::{Result, bail};

use super::frame::{Event, Reply};

/// What the service last reported as the reason for a failed step.
type Failure = String;

#[derive(Default)]
pub(super) struct Handover {
    phase: Phase,
    /// Requests of aborted moves that the service has yet to answer. Those answers are ignored.
    stale_request_count: usize,
}

#[derive(Debug, Default, strum::IntoStaticStr)]
enum Phase {
    /// Not activated yet.
    #[default]
    Standby,
    /// The target has been sent parts since the last `Sync`.
    ReceivingParts,
    /// `Sync` is unanswered.
    Syncing,
    /// `Restore` is unanswered.
    Restoring,
    RestoreFailed(Failure),
    Active,
    Copying {
        rounds: Rounds,
        is_requested: bool,
    },
    CopyFailed(Failure),
    /// `Freeze` is unanswered. Commands from earlier events still arrive.
    Freezing,
    /// Holds the answer to `Freeze` until the SDK takes it.
    Frozen(Result<Vec<u8>, Failure>),
}

/// Decides when enough is copied ahead. A round copies the parts that were dirty at its start.
#[derive(Debug, Default)]
struct Rounds {
    /// `None` until the first answer tells the size of the first round.
    round_size: Option<u64>,
    copied_count: u64,
    has_converged: bool,
}

impl Rounds {
    fn handle_copied(&mut self, dirty_count: u64) {
        let round_size =
            *self.round_size.get_or_insert(self.copied_count.saturating_add(dirty_count));
        if dirty_count == 0 || self.copied_count >= round_size {
            // Another round is worth its cost only if it is at least a quarter smaller.
            let has_converged = dirty_count == 0 || dirty_count > round_size / 4 * 3;
            *self = Self { round_size: Some(dirty_count), copied_count: 0, has_converged };
        }
    }
}

impl Handover {
    /// Returns whether the service may send commands now.
    pub fn accepts_commands(&self) -> bool {
        self.accepts_events() || matches!(self.phase, Phase::Freezing)
    }

    /// Returns whether an event sent now would reach an active service.
    pub fn accepts_events(&self) -> bool {
        matches!(self.phase, Phase::Active | Phase::Copying { .. } | Phase::CopyFailed(_))
    }

    /// Records an activation, or the abort of a move.
    pub fn resume(&mut self) {
        let phase = mem::replace(&mut self.phase, Phase::Active);
        if matches!(phase, Phase::Freezing | Phase::Copying { is_requested: true, .. }) {
            self.stale_request_count += 1;
        }
    }

    pub fn record_sent_part(&mut self) {
        self.phase = Phase::ReceivingParts;
    }

    pub fn start_restore(&mut self) {
        self.phase = Phase::Restoring;
    }

    pub fn start_copy(&mut self) {
        self.phase = Phase::Copying { rounds: Rounds::default(), is_requested: false };
    }

    /// Returns whether the reply is a part that belongs in the current transfer.
    pub fn handle_reply(&mut self, reply: Reply, id: u64, payload: &[u8]) -> Result<bool> {
        let is_part = matches!(reply, Reply::Part | Reply::PartRemoved);
        if self.stale_request_count > 0 {
            self.stale_request_count -= usize::from(!is_part);
            return Ok(false);
        }
        let read_failure = || String::from_utf8_lossy(payload).into_owned();
        match (&mut self.phase, reply) {
            (Phase::Copying { rounds, is_requested: true }, _) if is_part => {
                rounds.copied_count += 1
            }
            (Phase::Copying { rounds, is_requested: is_requested @ true }, Reply::Copied) => {
                *is_requested = false;
                rounds.handle_copied(id);
            }
            (Phase::Copying { is_requested: true, .. }, Reply::Failed) => {
                self.phase = Phase::CopyFailed(read_failure())
            }
            (Phase::Freezing, _) if is_part => {}
            (Phase::Freezing, Reply::Snapshot) => self.phase = Phase::Frozen(Ok(payload.to_vec())),
            (Phase::Freezing, Reply::Failed) => self.phase = Phase::Frozen(Err(read_failure())),
            (Phase::Syncing, Reply::Synced) | (Phase::Restoring, Reply::Restored) => {
                self.phase = Phase::Standby
            }
            (Phase::Syncing | Phase::Restoring, Reply::Failed) => {
                self.phase = Phase::RestoreFailed(read_failure())
            }
            (phase, _) => bail!("the service sent {reply:?} in phase {}", <&str>::from(&*phase)),
        }
        Ok(is_part)
    }

    /// Requests the next slice of parts with `send`, if the transfer `has_capacity` for it.
    pub fn poll_copy(
        &mut self,
        has_capacity: bool,
        send: impl FnOnce(Event),
    ) -> Poll<Result<(), Failure>> {
        match &mut self.phase {
            Phase::CopyFailed(failure) => Poll::Ready(Err(failure.clone())),
            Phase::Copying { rounds, is_requested } if !rounds.has_converged => {
                if has_capacity && !mem::replace(is_requested, true) {
                    send(Event::Copy);
                }
                Poll::Pending
            }
            _ => Poll::Ready(Ok(())),
        }
    }

    /// Requests the snapshot with `send`, once, and returns whether the service has answered.
    pub fn poll_freeze(&mut self, send: impl FnOnce(Event)) -> Poll<()> {
        match self.phase {
            Phase::Frozen(_) => return Poll::Ready(()),
            Phase::Freezing => {}
            _ => {
                self.phase = Phase::Freezing;
                send(Event::Freeze);
            }
        }
        Poll::Pending
    }

    pub fn take_snapshot(&mut self) -> Result<Vec<u8>, Failure> {
        match &mut self.phase {
            Phase::Frozen(answer) => {
                mem::replace(answer, Err("the snapshot was already taken".into()))
            }
            _ => Err("the service is not frozen".into()),
        }
    }

    /// Returns whether the service has applied all that it was sent. A part that is only in the
    /// socket does not count, because the pause would wait behind it.
    pub fn poll_restore(&mut self, send: impl FnOnce(Event)) -> Poll<Result<(), Failure>> {
        match &self.phase {
            Phase::ReceivingParts => {
                self.phase = Phase::Syncing;
                send(Event::Sync);
                Poll::Pending
            }
            Phase::Syncing | Phase::Restoring => Poll::Pending,
            Phase::RestoreFailed(failure) => Poll::Ready(Err(failure.clone())),
            _ => Poll::Ready(Ok(())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request_copy(handover: &mut Handover) {
        let mut sent = None;
        assert!(handover.poll_copy(true, |event| sent = Some(event)).is_pending());
        assert_eq!(sent, Some(Event::Copy));
    }

    #[test]
    fn late_answer_to_an_aborted_freeze_is_not_the_next_snapshot() {
        let mut handover = Handover::default();
        handover.resume();
        assert!(handover.poll_freeze(drop).is_pending());
        handover.resume();
        assert!(handover.poll_freeze(drop).is_pending());

        assert!(!handover.handle_reply(Reply::Part, 1, b"old").unwrap());
        handover.handle_reply(Reply::Snapshot, 0, b"old").unwrap();
        assert!(handover.poll_freeze(|_| panic!("Freeze is already sent")).is_pending());
        assert!(handover.accepts_commands() && !handover.accepts_events());

        assert!(handover.handle_reply(Reply::Part, 1, b"new").unwrap());
        handover.handle_reply(Reply::Snapshot, 0, b"new").unwrap();
        assert!(!handover.accepts_commands());
        assert_eq!(handover.take_snapshot().unwrap(), b"new");
    }

    #[test]
    fn copying_ends_when_a_round_stops_shrinking() {
        let mut handover = Handover::default();
        handover.start_copy();
        for (part_count, dirty_count) in [(50, 50), (50, 20), (20, 19)] {
            request_copy(&mut handover);
            for key in 0..part_count {
                assert!(handover.handle_reply(Reply::Part, key, b"").unwrap());
            }
            handover.handle_reply(Reply::Copied, dirty_count, b"").unwrap();
        }
        assert_eq!(handover.poll_copy(true, drop), Poll::Ready(Ok(())));
    }

    #[test]
    fn target_is_busy_until_the_service_confirms_its_parts() {
        let mut handover = Handover::default();
        handover.record_sent_part();
        assert!(handover.poll_restore(|event| assert_eq!(event, Event::Sync)).is_pending());
        assert!(handover.poll_restore(|_| panic!("Sync is already sent")).is_pending());
        handover.handle_reply(Reply::Synced, 0, b"").unwrap();
        assert_eq!(handover.poll_restore(drop), Poll::Ready(Ok(())));
    }

    #[test]
    fn released_snapshot_trailer_decodes() {
        let (snapshot, answers) =
            crate::bridge::PendingAnswers::split_trailer(splice_golden::SIDECAR_SNAPSHOT).unwrap();
        assert_eq!((snapshot, &answers.events[..]), (&b"state"[..], &[1, 2, 3][..]));
        assert_eq!(answers.writable_requests, [splice_sdk::StreamId(7)].into());
    }

    #[test]
    fn unrequested_reply_is_an_error() {
        let mut handover = Handover::default();
        handover.start_copy();
        for reply in (0..=u8::MAX).filter_map(Reply::from_repr) {
            assert!(handover.handle_reply(reply, 0, b"").is_err(), "{reply:?}");
        }
    }
}
