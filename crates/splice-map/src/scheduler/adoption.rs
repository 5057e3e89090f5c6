//! Decides when a restore has waited long enough for the nodes' inventories.

use splice_api::GatewayInventory;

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
    if awaited.is_empty()
        && adoption.losses.is_empty()
        && (is_overdue || adoption.has_all_instances(cluster))
    {
        return vec![RecoveryStep::FinishAdoption.into()];
    }
    // Release 0.1.0 sends no inventory. That of a later gateway may follow its first heartbeat.
    let cannot_answer = |name| {
        let gateway = cluster.get_gateway(name).ok();
        let heartbeat = gateway.and_then(|(_, gateway)| observation.get_gateway_load(gateway));
        heartbeat.is_some_and(|heartbeat| !heartbeat.supports_extended_urls)
    };
    (awaited.into_iter().filter(|name| is_overdue && cannot_answer(name)))
        .map(|name| {
            let (name, inventory) = (name.to_owned(), GatewayInventory::default());
            RecoveryStep::RecordGatewayInventory { name, inventory }.into()
        })
        .collect()
}
