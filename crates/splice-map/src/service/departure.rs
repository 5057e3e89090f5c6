//! The move that replaces one particular holder: after its SIGTERM, or because it is unreachable.

use serde::{Deserialize, Serialize};
use splice_api::{DEFAULT_TERMINATION_TIMEOUT, MoveMode, MoveRequest};
use splice_proto::id::InstanceId;

use super::{MoveRecord, MoveSchedule, ServiceRecord};
use crate::state::Cluster;

/// Marks a move that precedes all others, and is needed only while `instance_id` is the holder.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Departure {
    pub instance_id: InstanceId,
    /// The holder exits after its termination timeout, moved or not.
    pub is_terminating: bool,
}

impl MoveRecord {
    pub fn is_terminating(&self) -> bool {
        self.departure.is_some_and(|departure| departure.is_terminating)
    }

    /// Returns when a terminating holder exits, if it has the default termination timeout.
    pub fn get_termination_deadline_ms(&self) -> u64 {
        self.status.requested_at_ms + DEFAULT_TERMINATION_TIMEOUT.as_millis() as u64
    }
}

impl ServiceRecord {
    /// Returns the move that the holder has requested after its SIGTERM.
    pub fn get_terminating_move(&self) -> Option<&MoveRecord> {
        self.moves.iter().find(|record| {
            record.departure.is_some_and(|it| it.is_terminating && self.is_holder(it.instance_id))
        })
    }

    /// Queues a move of the holder to a new process, unless it has requested one. Any other move
    /// may be blocked or cancelled, so it is no substitute.
    pub fn ensure_move_requested(
        &mut self,
        is_terminating: bool,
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
        record.departure.get_or_insert(Departure { instance_id, is_terminating }).is_terminating |=
            is_terminating;
        // A target with another revision may not be ready before the holder exits.
        let target = self.get_successor().filter(|it| is_terminating && it.pid.is_none())?;
        if target.build.revision_index != self.revisions.running.revision_index {
            self.requeue_move(self.get_active_move()?.id());
        }
        Some(())
    }
}
