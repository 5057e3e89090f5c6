//! An evacuation waits for each replica that it releases, because that one may be promoted instead.
//! Unless it is forced, it releases a replica only when another host has room for a new one.

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{MoveRequest, OperationId};

use super::{MoveGoal, MoveSchedule, ServiceRecord};
use crate::{
    Since5,
    state::{Cluster, count_failure},
};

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
    /// The scheduler decides when the replica is released.
    #[serde(with = "As::<Since5>")]
    pub awaits_room: bool,
}

impl ServiceRecord {
    /// Returns whether an unforced evacuation keeps the replica until another host has room. No wait
    /// would protect the service if it leaves no two hosts.
    pub fn must_await_replica_room(&self, cluster: &Cluster) -> bool {
        cluster.is_version_5()
            && self.replication.is_in_sync()
            && !self.is_replica_last_resort()
            && cluster.has_hosts_for_replica()
    }

    /// Returns the oldest evacuation that has not yet released the replica for lack of room.
    pub fn find_evacuation_awaiting_room(&self) -> Option<OperationId> {
        let evacuation = self.evacuations.iter().find(|it| it.awaits_room)?;
        (!self.replication.get_query().is_some_and(|query| query.is_release_requested))
            .then_some(evacuation.operation_id)
    }

    pub(super) fn retain_evacuated_replica(
        &mut self,
        operation_id: OperationId,
        waiting_for: &str,
        cluster: &mut Cluster,
    ) {
        let reason = format!(
            "its replica stays on the host, because a new one would wait for {waiting_for}; force \
             drops the replica"
        );
        self.evacuations.retain(|it| it.operation_id != operation_id);
        self.fail_evacuation(operation_id, &reason, cluster);
    }

    fn fail_evacuation(&self, operation_id: OperationId, reason: &str, cluster: &mut Cluster) {
        let operation = cluster.operations.get_mut(&operation_id);
        if let Some(operation) = operation.filter(|it| it.finished_at_ms.is_none()) {
            count_failure(operation, &self.spec.name, Some(reason), false);
            cluster.finish_unwatched_operation(operation_id);
        }
    }

    /// Once the replica is dropped or promoted, queues the move that each evacuation still needs.
    pub(super) fn advance_evacuations(&mut self, cluster: &mut Cluster) {
        if self.replication.get_query().is_some_and(|query| query.is_release_requested)
            || self.is_replica_last_resort()
        {
            return;
        }
        for evacuation in std::mem::take(&mut self.evacuations) {
            let PendingEvacuation { operation_id, force, awaits_room } = evacuation;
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
                match awaits_room {
                    true => self.evacuations.push(evacuation),
                    false => self.fail_evacuation(operation_id, TERMINATING_HOLDER_REASON, cluster),
                }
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
            self.fail_evacuation(operation_id, reason, cluster);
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
