//! An evacuation waits for each replica that it releases, because that one may be promoted instead.

use serde::{Deserialize, Serialize};
use splice_api::{MoveRequest, OperationId};

use super::{MoveGoal, MoveSchedule, ServiceRecord};
use crate::state::{Cluster, count_failure};

const UNANSWERED_RELEASE_REASON: &str =
    "its holder does not answer control, so its replica stays on the host; force drops the replica";
const HUNG_HOLDER_REASON: &str =
    "its holder is hung, so its replica stays on the host; `service restart` fails over to it";
const TERMINATING_HOLDER_REASON: &str =
    "its holder got SIGTERM and has not moved, so its replica stays on the host";
const OLD_HOLDER_REASON: &str = "its holder does not answer control, and its library of release \
     0.3.0 would stall without its replica, which stays on the host";

/// Counts as one unfinished move of the evacuation `operation_id`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PendingEvacuation {
    pub operation_id: OperationId,
    pub force: bool,
}

impl ServiceRecord {
    /// Once the replica is dropped or promoted, queues the move that each evacuation still needs.
    pub(super) fn advance_evacuations(&mut self, cluster: &mut Cluster) {
        if self.replication.get_query().is_some_and(|query| query.is_release_requested)
            || self.is_replica_last_resort()
        {
            return;
        }
        for PendingEvacuation { operation_id, force } in std::mem::take(&mut self.evacuations) {
            // A record from a backup can name an operation that has finished since.
            let operation = cluster.operations.get_mut(&operation_id);
            let Some(operation) = operation.filter(|it| it.finished_at_ms.is_none()) else {
                continue;
            };
            if self.get_holder().is_some_and(|it| Some(&it.host) == operation.host.as_ref()) {
                let service = self.spec.name.clone();
                let schedule = MoveSchedule {
                    operation_id: Some(operation_id),
                    evacuated_host: operation.host.clone(),
                    goal: MoveGoal::KeepRunning,
                    ..MoveSchedule::default()
                };
                let request = MoveRequest { service, force, ..MoveRequest::default() };
                self.enqueue_move(request, schedule, cluster);
            } else if self.get_replica().is_some_and(|it| Some(&it.host) == operation.host.as_ref())
            {
                count_failure(operation, &self.spec.name, Some(TERMINATING_HOLDER_REASON), false);
                cluster.finish_unwatched_operation(operation_id);
            } else {
                cluster.reduce_move_count(operation_id);
            }
        }
    }

    /// Returns whether a forced evacuation waits for a replica that still hears its holder.
    pub fn is_release_forced(&self) -> bool {
        self.evacuations.iter().any(|it| it.force)
            && self.replication.get_query().is_some_and(|query| query.is_for_release())
    }

    /// Drops the replica if that is forced and safe. Otherwise the evacuations fail, because the replica may
    /// have the only state that can be recovered.
    pub(super) fn expire_evacuations(&mut self, cluster: &mut Cluster) {
        let reason = if self.recovery.is_holder_hung() {
            HUNG_HOLDER_REASON
        } else if self.get_holder().is_some_and(|it| it.can_checkpoint_in_move.is_none()) {
            // It cannot learn of the drop from a gateway.
            OLD_HOLDER_REASON
        } else if self.is_release_forced() {
            return self.drop_replica();
        } else {
            UNANSWERED_RELEASE_REASON
        };
        for PendingEvacuation { operation_id, .. } in std::mem::take(&mut self.evacuations) {
            let operation = cluster.operations.get_mut(&operation_id);
            if let Some(operation) = operation.filter(|it| it.finished_at_ms.is_none()) {
                count_failure(operation, &self.spec.name, Some(reason), false);
                cluster.finish_unwatched_operation(operation_id);
            }
        }
    }

    /// Ends the wait of the cancelled evacuation `id`.
    pub fn cancel_evacuation(&mut self, id: OperationId, cluster: &mut Cluster) {
        if let Some(index) = self.evacuations.iter().position(|it| it.operation_id == id) {
            self.evacuations.remove(index);
            cluster.operations.entry(id).and_modify(|operation| operation.cancelled_count += 1);
            cluster.finish_unwatched_operation(id);
        }
    }
}
