//! Decides when a restore has waited long enough for the nodes' inventories.

use super::Observation;
use crate::{
    Command, Decision, RecoveryStep,
    state::{Adoption, Cluster},
};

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
        cluster.revocation_wait.is_some() && (has_every_answer || has_live_answers);
    let is_due = awaited.is_empty()
        && adoption.losses.is_empty()
        && (is_overdue || adoption.has_all_instances(cluster));
    let steps =
        [(can_admit_users, RecoveryStep::AdmitUsers), (is_due, RecoveryStep::FinishAdoption)];
    steps.into_iter().filter_map(|(is_due, step)| is_due.then(|| step.into())).collect()
}

/// After an adoption, ends the wait for revocations if each silent host has been removed.
pub(super) fn plan_user_admission(cluster: &Cluster) -> Option<Decision> {
    cluster.revocation_wait.as_ref()?;
    let is_awaited = cluster.unanswered_hosts.iter().any(|name| cluster.hosts.contains_key(name));
    (!is_awaited).then(|| RecoveryStep::AdmitUsers.into())
}
