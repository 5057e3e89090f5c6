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
    let has_every_answer = awaited.is_empty()
        && cluster.hosts.keys().all(|name| adoption.answered_hosts.contains(name));
    // Every node that reaches control answers within this time.
    let has_live_answers = adoption.has_revocations
        && observation.has_elapsed(started_at_ms, observation.config.node_timeout_ms);
    let can_admit_users =
        adoption.awaits_revocations && (has_every_answer || has_live_answers || is_overdue);
    let is_due = awaited.is_empty()
        && adoption.losses.is_empty()
        && (is_overdue || adoption.has_all_instances(cluster));
    let steps =
        [(can_admit_users, RecoveryStep::AdmitUsers), (is_due, RecoveryStep::FinishAdoption)];
    steps.into_iter().filter_map(|(is_due, step)| is_due.then(|| step.into())).collect()
}
