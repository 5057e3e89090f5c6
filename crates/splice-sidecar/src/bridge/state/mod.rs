//! The child's phase in moves and replication, without I/O. See `journal/sidecar-state-machine.md`.
//!
//! ```text
//! Restoring -> Active -> Copying -> Copied -> Draining -> Copying -> Converged -> Quiescing
//!                ^                                                                   |
//!                |                     Frozen <- Freezing <- Prepared <- Copying <---+
//!                +-- an abort, from any phase of the move
//! ```
//!
//! The `handle_*` methods take the SDK's calls and the child's replies. The `poll_*` methods return
//! the request that the caller must send, or a result for the SDK.

#[cfg(test)]
mod tests;

use std::{mem, time::Duration};

use anyhow::{Context, Result};
use bytes::Buf;
use serde::{Deserialize, Serialize};

use super::{
    frame::Reply,
    hello::Version,
    requests::{Request, RequestId, RequestKind, Requests},
};

/// A move is aborted if its `Drain` or `Quiesce` has no answer for this long.
pub(super) const WORK_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct ChildState {
    version: Version,
    phase: Phase,
    requests: Requests,
    /// The request of `phase`.
    step: Slot,
    /// `Checkpoint`, which may overlap `Drain` and `Quiesce`.
    checkpoint: Slot,
    pub lifecycle: Lifecycle,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Lifecycle {
    Running,
    /// The service has finished, after which the child may exit at any time.
    Finished,
    /// The finished child has exited or broken the protocol, so it answers no request.
    Exited,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    /// From the start until the activation.
    Restoring {
        has_unsynced_parts: bool,
    },
    Active,
    /// Parts are copied until that no longer shortens the pause.
    Copying(CopyGoal),
    /// `Drain` is next.
    Copied,
    /// The child runs its drain hook and waits for its work, while clients are served.
    Draining {
        deadline: Duration,
    },
    /// The SDK copies its own state, and waits for the target to catch up.
    Converged,
    /// The child starts no work that the pause would have to interrupt.
    Quiescing {
        deadline: Duration,
    },
    Prepared,
    /// `Freeze` was sent. The child may still send commands.
    Freezing,
    Frozen,
}

/// What follows the rounds of copying.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum CopyGoal {
    FirstCheckpoint,
    Drain,
    Quiesce,
    Pause,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
enum Slot {
    #[default]
    Idle,
    Pending(RequestId),
    /// Kept until the SDK polls for it.
    Answered(Result<Vec<u8>, Failure>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Failure {
    Failed(String),
    Refused(String),
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Progress<T> {
    Pending,
    /// The caller must send this request, and poll again after a reply.
    Send(Request),
    Ready(Result<T, Failure>),
}

/// How far the source's child is ready.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Readiness {
    /// Copying has converged. Call [`ChildState::poll_preparation`] again just before the pause.
    Converged,
    /// The pause, or the replica's first checkpoint, may follow.
    Prepared,
}

/// What the caller must do for a reply.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Effect {
    None,
    CopyPart,
    CopyCheckpointPart,
    /// Call [`ChildState::handle_convergence`] if no further slice would shorten the pause.
    EndSlice {
        dirty_count: u64,
    },
    /// The state has changed during a wait, so the earlier slices predict nothing.
    RestartRounds,
}

impl ChildState {
    pub fn new(version: Version) -> Self {
        Self {
            version,
            phase: Phase::Restoring { has_unsynced_parts: false },
            requests: Requests::default(),
            step: Slot::Idle,
            checkpoint: Slot::Idle,
            lifecycle: Lifecycle::Running,
        }
    }

    pub fn was_activated(&self) -> bool {
        !matches!(self.phase, Phase::Restoring { .. })
    }

    /// Returns whether the child may send commands now.
    pub fn accepts_commands(&self) -> bool {
        self.was_activated() && self.phase != Phase::Frozen
    }

    /// Returns whether an event sent now would reach an active child.
    pub fn accepts_events(&self) -> bool {
        self.accepts_commands() && self.phase != Phase::Freezing && self.checkpoint == Slot::Idle
    }

    pub fn is_checkpoint_pending(&self) -> bool {
        matches!(self.checkpoint, Slot::Pending(_))
    }

    /// Returns whether the answer to `Checkpoint` waits for the SDK. The child has gone on, and
    /// its later frames must not get into that checkpoint.
    pub fn has_checkpoint(&self) -> bool {
        matches!(self.checkpoint, Slot::Answered(_))
    }

    /// Returns whether the move waits for the child's work, and so copies nothing.
    pub fn is_awaiting_work(&self) -> bool {
        matches!(self.phase, Phase::Draining { .. } | Phase::Quiescing { .. })
    }

    /// Handles the activation, or the abort of a move. Later answers to earlier requests are ignored.
    pub fn handle_resumption(&mut self) {
        (self.phase, self.step, self.checkpoint) = (Phase::Active, Slot::Idle, Slot::Idle);
    }

    pub fn handle_prepare(&mut self) {
        self.phase = Phase::Copying(CopyGoal::Drain);
    }

    /// Handles the start or the end of replication, which leaves a move as it is.
    pub fn handle_replication(&mut self, is_on: bool) {
        self.checkpoint = Slot::Idle;
        if let Phase::Active | Phase::Copying(CopyGoal::FirstCheckpoint) = self.phase {
            self.handle_resumption();
            if is_on {
                self.phase = Phase::Copying(CopyGoal::FirstCheckpoint);
            }
        }
    }

    pub fn handle_convergence(&mut self) {
        let Phase::Copying(goal) = self.phase else { return };
        self.phase = match (goal, self.version) {
            (CopyGoal::FirstCheckpoint, _) => Phase::Active,
            (CopyGoal::Drain, _) => Phase::Copied,
            (CopyGoal::Quiesce, Version::V4) => Phase::Converged,
            (CopyGoal::Quiesce, Version::V3) | (CopyGoal::Pause, _) => Phase::Prepared,
        };
    }

    /// Handles a part that was sent to a target's child.
    pub fn handle_restored_part(&mut self) {
        if let Phase::Restoring { has_unsynced_parts } = &mut self.phase {
            *has_unsynced_parts = true;
        }
    }

    /// Returns `Restore`, whose answer also confirms the parts before it.
    pub fn start_restore(&mut self) -> Request {
        self.phase = Phase::Restoring { has_unsynced_parts: false };
        self.start_step(RequestKind::Restore)
    }

    /// Handles any reply but `Pong`. An error means that the child has broken the protocol.
    pub fn handle_reply(&mut self, reply: Reply, id: u64, mut payload: &[u8]) -> Result<Effect> {
        if let Reply::Part | Reply::PartRemoved = reply {
            let pending = Slot::Pending(self.requests.find_part_request()?.id);
            return Ok(if self.step == pending {
                Effect::CopyPart
            } else if self.checkpoint == pending {
                Effect::CopyCheckpointPart
            } else {
                Effect::None
            });
        }
        let request_id = match self.version {
            Version::V3 => self.requests.infer_request_id(reply, id),
            Version::V4 => RequestId(id),
        };
        self.requests.take_request(reply, request_id)?;
        let answer = Slot::Answered(match reply {
            Reply::Failed => Err(Failure::Failed(String::from_utf8_lossy(payload).into())),
            Reply::Refused => Err(Failure::Refused(String::from_utf8_lossy(payload).into())),
            _ => Ok(payload.to_vec()),
        });
        if self.checkpoint == Slot::Pending(request_id) {
            self.checkpoint = answer;
            return Ok(Effect::None);
        }
        if self.step != Slot::Pending(request_id) {
            return Ok(Effect::None);
        }
        self.step = Slot::Idle;
        Ok(match reply {
            Reply::Copied if self.version == Version::V3 => Effect::EndSlice { dirty_count: id },
            Reply::Copied => Effect::EndSlice {
                dirty_count: payload.try_get_u64_le().context("Copied has no part count")?,
            },
            Reply::Drained | Reply::Quiesced => {
                let goal =
                    if reply == Reply::Drained { CopyGoal::Quiesce } else { CopyGoal::Pause };
                self.phase = Phase::Copying(goal);
                Effect::RestartRounds
            }
            _ => {
                if reply == Reply::Snapshot {
                    self.phase = Phase::Frozen;
                }
                self.step = answer;
                Effect::None
            }
        })
    }

    /// Advances a move up to its pause, or replication up to its first checkpoint.
    pub fn poll_preparation(&mut self, can_copy: bool, now: Duration) -> Progress<Readiness> {
        if let Progress::Ready(Err(failure)) = self.step.poll_answer() {
            return Progress::Ready(Err(failure));
        }
        match self.phase {
            Phase::Copying(_) if can_copy && self.step == Slot::Idle => {
                Progress::Send(self.start_step(RequestKind::Copy))
            }
            Phase::Copied => {
                self.phase = Phase::Draining { deadline: now + WORK_TIMEOUT };
                Progress::Send(self.start_step(RequestKind::Drain))
            }
            Phase::Draining { deadline } | Phase::Quiescing { deadline } if deadline <= now => {
                let reason =
                    format!("its hooks and handlers have not finished in {WORK_TIMEOUT:?}");
                Progress::Ready(Err(Failure::Failed(reason)))
            }
            Phase::Copying(_) | Phase::Draining { .. } | Phase::Quiescing { .. } => {
                Progress::Pending
            }
            Phase::Converged => Progress::Ready(Ok(Readiness::Converged)),
            _ => Progress::Ready(Ok(Readiness::Prepared)),
        }
    }

    /// Returns the `Quiesce` that the caller must send, if copying has converged.
    pub fn start_quiesce(&mut self, now: Duration) -> Option<Request> {
        (self.phase == Phase::Converged).then(|| {
            self.phase = Phase::Quiescing { deadline: now + WORK_TIMEOUT };
            self.start_step(RequestKind::Quiesce)
        })
    }

    /// Returns the payload of `Snapshot`.
    pub fn poll_freeze(&mut self) -> Progress<Vec<u8>> {
        if let Phase::Freezing | Phase::Frozen = self.phase {
            return self.step.poll_answer();
        }
        self.phase = Phase::Freezing;
        Progress::Send(self.start_step(RequestKind::Freeze))
    }

    /// Returns the payload of `Snapshot`. Two requests never send parts at the same time.
    pub fn poll_checkpoint(&mut self) -> Progress<Vec<u8>> {
        if self.lifecycle == Lifecycle::Exited {
            return report_exit();
        }
        let can_start = self.is_awaiting_work() || !matches!(self.step, Slot::Pending(_));
        if self.checkpoint != Slot::Idle || !can_start {
            return self.checkpoint.poll_answer();
        }
        let request = self.requests.add_request(RequestKind::Checkpoint);
        self.checkpoint = Slot::Pending(request.id);
        Progress::Send(request)
    }

    /// Is ready once a target's child has applied all that was sent to it.
    pub fn poll_restore(&mut self) -> Progress<Vec<u8>> {
        match (&self.step, self.phase) {
            _ if self.lifecycle == Lifecycle::Exited => report_exit(),
            (Slot::Idle, Phase::Restoring { has_unsynced_parts: true }) => {
                self.phase = Phase::Restoring { has_unsynced_parts: false };
                Progress::Send(self.start_step(RequestKind::Sync))
            }
            (Slot::Idle, _) => Progress::Ready(Ok(Vec::new())),
            _ => self.step.poll_answer(),
        }
    }

    fn start_step(&mut self, kind: RequestKind) -> Request {
        let request = self.requests.add_request(kind);
        self.step = Slot::Pending(request.id);
        request
    }
}

impl Slot {
    fn poll_answer(&mut self) -> Progress<Vec<u8>> {
        match mem::take(self) {
            Self::Answered(answer) => Progress::Ready(answer),
            unanswered => {
                *self = unanswered;
                Progress::Pending
            }
        }
    }
}

fn report_exit<T>() -> Progress<T> {
    Progress::Ready(Err(Failure::Failed("the finished service has exited".into())))
}
