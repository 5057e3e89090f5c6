//! The move that replaces one particular holder, and precedes all others.

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{DEFAULT_TERMINATION_TIMEOUT, MoveMode, MoveRequest};
use splice_proto::id::InstanceId;

use super::{MoveRecord, MoveSchedule, ServiceRecord};
use crate::{Since5, state::Cluster};

/// The termination timeout of a holder that does not report its own.
const ASSUMED_TERMINATION_TIMEOUT_MS: u64 = DEFAULT_TERMINATION_TIMEOUT.as_millis() as u64;

/// Marks a move that is needed only while `instance_id` is the holder.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Departure {
    pub instance_id: InstanceId,
    pub cause: DepartureCause,
    /// When the holder exits, moved or not.
    #[serde(with = "As::<Since5>")]
    pub deadline_ms: Option<u64>,
}

/// Version 4 stores a boolean here, whose encoding equals that of the first two variants.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DepartureCause {
    /// Gateways cannot reach the holder, or a joining instance asks to replace it.
    Replacement,
    /// The holder got SIGTERM. Its retries are forced, and it asks again if the move is given up.
    Termination,
    /// Its host shuts down. The move is retried until the deadline, and is never forced.
    Shutdown,
}

impl MoveRecord {
    pub fn has_cause(&self, cause: DepartureCause) -> bool {
        self.departure.is_some_and(|departure| departure.cause == cause)
    }

    pub fn is_terminating(&self) -> bool {
        self.has_cause(DepartureCause::Termination)
    }

    /// Returns when the holder that requested this move exits, moved or not.
    pub fn get_deadline_ms(&self) -> Option<u64> {
        let assumed_ms = self.status.requested_at_ms + ASSUMED_TERMINATION_TIMEOUT_MS;
        self.departure?.deadline_ms.or(self.is_terminating().then_some(assumed_ms))
    }
}

impl ServiceRecord {
    /// Returns the move of a holder that has a deadline, after SIGTERM or in a shutdown.
    pub fn get_deadline_move(&self) -> Option<&MoveRecord> {
        self.moves.iter().find(|record| {
            record.get_deadline_ms().is_some()
                && record.departure.is_some_and(|it| self.is_holder(it.instance_id))
        })
    }

    /// Returns the move that the holder has requested after its SIGTERM.
    pub fn get_terminating_move(&self) -> Option<&MoveRecord> {
        self.get_deadline_move().filter(|record| record.is_terminating())
    }

    /// Queues a move of the holder to a new process, unless it has requested one. Any other move
    /// may be blocked or cancelled, so it is no substitute. The holder exits in `remaining_ms`.
    pub fn ensure_move_requested(
        &mut self,
        cause: DepartureCause,
        remaining_ms: Option<u64>,
        cluster: &mut Cluster,
    ) -> Option<()> {
        let instance_id = self.route.holder?.instance_id;
        let is_match = |MoveRecord { status, due_at_ms, departure, .. }: &&MoveRecord| {
            status.mode == MoveMode::Move
                && status.outcome.is_none()
                && match cluster.is_version_4() {
                    true => departure.is_some_and(|it| it.instance_id == instance_id),
                    false => status.attempt_count > 0 || *due_at_ms <= cluster.time_ms,
                }
        };
        let move_id = self.moves.iter().find(is_match).map(MoveRecord::id).unwrap_or_else(|| {
            let request = MoveRequest { service: self.spec.name.clone(), ..MoveRequest::default() };
            self.enqueue_move(request, MoveSchedule::default(), cluster)
        });
        let record = self.get_move_mut(move_id).filter(|_| cluster.is_version_4())?;
        let is_terminating = cause == DepartureCause::Termination;
        if is_terminating && record.has_cause(DepartureCause::Shutdown) {
            record.due_at_ms = record.due_at_ms.min(cluster.time_ms);
        }
        let departure =
            record.departure.get_or_insert(Departure { instance_id, cause, deadline_ms: None });
        if is_terminating || departure.cause == DepartureCause::Replacement {
            departure.cause = cause;
        }
        let deadline_ms = remaining_ms
            .or(is_terminating.then_some(ASSUMED_TERMINATION_TIMEOUT_MS))
            .filter(|_| cluster.is_version_5())
            .map(|remaining_ms| cluster.time_ms.saturating_add(remaining_ms));
        departure.deadline_ms = match (departure.deadline_ms, deadline_ms) {
            // A repeated `--stop-instances` replaces the deadline of an interrupted one.
            (Some(_), Some(new_ms)) if departure.cause == DepartureCause::Shutdown => Some(new_ms),
            (old_ms, new_ms) => old_ms.into_iter().chain(new_ms).min(),
        };
        // A target with another revision may not be ready before the holder exits.
        let target = self.get_successor().filter(|it| is_terminating && it.pid.is_none())?;
        if target.build.revision_index != self.revisions.running.revision_index {
            self.requeue_move(self.get_active_move()?.id());
        }
        Some(())
    }
}
