//! Decides when a restore has waited long enough for the nodes' inventories.

use super::Observation;
use crate::{Command, RecoveryStep, state::Adoption};

pub(super) fn plan_adoption(
    observation: Observation,
    adoption: &Adoption,
    started_at_ms: u64,
) -> Vec<Command> {
    let cluster = &observation.map.cluster;
    let is_overdue = observation.has_elapsed(started_at_ms, observation.config.outage_timeout_ms);
    let awaited = adoption.list_awaited_gateways(cluster);
    let is_due = awaited.is_empty()
        && adoption.losses.is_empty()
        && (is_overdue || adoption.has_all_instances(cluster));
    is_due.then(|| RecoveryStep::FinishAdoption.into()).into_iter().collect()
}
