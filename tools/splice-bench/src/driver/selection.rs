//! Chooses the services of one round of a `moves` entry.

use std::{cmp::Reverse, collections::HashSet};

use anyhow::Result;
use splice_api::{Service, path};
use splice_init::topology::Role;

use crate::{
    scenario::Scenario,
    schedule::{DrawPurpose, shuffle_indices},
    workload::Selection,
};

/// The moves of one round.
pub struct Round {
    pub entry_index: usize,
    pub round_index: usize,
    pub services: Vec<usize>,
    /// The hosts that the round empties, unless that is all of them.
    pub source_hosts: Vec<String>,
}

/// Applies the `select` and `count` of the entry at `entry_index`.
pub async fn select_round(
    scenario: &Scenario,
    entry_index: usize,
    round_index: usize,
) -> Result<Round> {
    let entry = &scenario.size().moves[entry_index];
    let plans = &scenario.plan.services;
    let purpose = DrawPurpose::MoveEntry(entry_index);
    let mut services = shuffle_indices(plans.len(), scenario.spec.seed, purpose);
    match &entry.select {
        Selection::All | Selection::Random => {}
        Selection::Busiest => services.sort_by_key(|index| Reverse(plans[*index].connection_count)),
        Selection::Group(name) => services.retain(|index| scenario.is_in_group(*index, name)),
        Selection::Hosts => {
            let mut source_hosts = select_hosts(scenario, entry_index, round_index);
            let names = list_services_on_hosts(scenario, &source_hosts).await?;
            services.retain(|index| names.contains(&plans[*index].name));
            if source_hosts.len() == scenario.size().hosts {
                source_hosts.clear();
            }
            return Ok(Round { entry_index, round_index, services, source_hosts });
        }
    }
    services.truncate(entry.count.unwrap_or(usize::MAX));
    Ok(Round { entry_index, round_index, services, source_hosts: Vec::new() })
}

/// Returns the hosts to empty. Rounds take successive hosts of one seeded order.
fn select_hosts(scenario: &Scenario, entry_index: usize, round_index: usize) -> Vec<String> {
    let names = scenario.list_node_names(Role::Agent);
    let count = scenario.size().moves[entry_index].count.unwrap_or(usize::MAX).min(names.len());
    let order =
        shuffle_indices(names.len(), scenario.spec.seed, DrawPurpose::MoveEntry(entry_index));
    let mut source_hosts: Vec<String> = order.iter().map(|index| names[*index].clone()).collect();
    source_hosts.rotate_left(round_index * count % names.len());
    source_hosts.truncate(count);
    source_hosts
}

async fn list_services_on_hosts(scenario: &Scenario, hosts: &[String]) -> Result<HashSet<String>> {
    let services: Vec<Service> = scenario.client.get(path::SERVICES).send_until_served().await?;
    let is_on_hosts = |service: &Service| {
        service.holder.as_ref().is_some_and(|holder| hosts.contains(&holder.host))
    };
    Ok(services.into_iter().filter(is_on_hosts).map(|service| service.name).collect())
}
