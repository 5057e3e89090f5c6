//! Releases the replicas of evacuated hosts, each when a new one can start at once.

use super::{Observation, capacity::Capacity};
use crate::{Decision, ReplicaStep, service::ServiceRecord};

impl<'a> Observation<'a> {
    pub fn iter_evacuated_replicas(self) -> impl Iterator<Item = &'a ServiceRecord> {
        self.map.iter_in_transition().filter(|service| !service.evacuations.is_empty())
    }
}

/// Keeps the room of each replica that starts as soon as its holder has answered the release. Call it
/// before moves take their `capacity`.
pub(super) fn reserve_released_replicas<'a>(
    observation: Observation<'a>,
    capacity: &mut Capacity<'a>,
) {
    for service in observation.iter_evacuated_replicas() {
        if service.replication.get_query().is_some_and(|query| query.is_release_requested) {
            capacity.reserve_replica(service).ok();
        }
    }
}

/// Call it after the missing replicas and the admitted moves have taken their `capacity`.
pub(super) fn plan_evacuated_replicas<'a>(
    observation: Observation<'a>,
    capacity: &mut Capacity<'a>,
    decisions: &mut Vec<Decision>,
) {
    decisions.extend(observation.iter_evacuated_replicas().filter_map(|service| {
        let step = plan_release(observation, capacity, service)?;
        Some(Decision::Replicate { service_id: service.id(), step })
    }));
}

fn plan_release<'a>(
    observation: Observation<'a>,
    capacity: &mut Capacity<'a>,
    service: &'a ServiceRecord,
) -> Option<ReplicaStep> {
    let cluster = &observation.map.cluster;
    let operation_id = service.find_evacuation_awaiting_room()?;
    // A move replaces the replica, and needs the old one until then.
    if service.get_active_move().is_some() || service.is_replica_last_resort() {
        return None;
    }
    let epoch = service.replication.replica.as_ref()?.placement.epoch;
    if !service.must_await_replica_room(cluster) {
        return Some(ReplicaStep::Vacate { epoch });
    }
    let started_at_ms = cluster.operations.get(&operation_id)?.started_at_ms;
    match capacity.reserve_replica(service) {
        Ok(_) => Some(ReplicaStep::Vacate { epoch }),
        Err(blocker) if blocker.is_budget() => None,
        Err(blocker) => observation
            .has_elapsed(started_at_ms, observation.config.queue_timeout_ms)
            .then(|| ReplicaStep::Retain { operation_id, waiting_for: blocker.to_string() }),
    }
}
