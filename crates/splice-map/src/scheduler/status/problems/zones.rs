//! The problems of a zone that is lost, or whose loss would cost too much.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use splice_api::{
    ProblemKind,
    Severity::{Critical, Warning},
    Status, Zone, ZoneState,
};

use super::{ProblemList, count_voters};
use crate::scheduler::{Observation, loss::iter_blocking_gateways};

impl ProblemList {
    pub(super) fn check_zones(&mut self, status: &Status, observation: Observation) {
        let mut blocked_counts = None;
        for zone in &status.zones {
            if zone.state == ZoneState::Silent && zone.host_count + zone.gateway_count > 0 {
                let counts =
                    blocked_counts.get_or_insert_with(|| count_blocked_services(observation));
                self.check_silent_zone(zone, counts.get(&*zone.name).copied().unwrap_or(0));
            }
        }
        // A cluster whose hosts are in one zone has no other placement.
        if status.zones.iter().filter(|zone| zone.host_count > 0).count() < 2 {
            return;
        }
        let (_, voter_count) = count_voters(&status.members);
        for Zone { name, voter_count: count, .. } in &status.zones {
            if voter_count > 1 && 2 * *count as usize >= voter_count {
                let message = format!(
                    "zone {name} has {count} of {voter_count} voters, so its loss would stop all \
                     failovers: spread the control nodes over three zones"
                );
                self.add_problem(Warning, ProblemKind::SingleZone, "", message);
            }
        }
        let map = observation.map;
        let host_zones: FxHashMap<_, _> = map
            .cluster
            .hosts
            .iter()
            .filter_map(|(name, it)| Some((name, it.get_zone()?)))
            .collect();
        for (service_id, [holder_host, replica_host]) in &map.index.copy_hosts {
            if let Some(zone) = host_zones.get(holder_host)
                && host_zones.get(replica_host) == Some(zone)
                && map.index.replicated.contains(service_id)
            {
                let name = &map.services[service_id].spec.name;
                let message =
                    format!("service {name} has its holder and its replica in zone {zone}");
                self.add_problem(Warning, ProblemKind::SingleZone, name, message);
            }
        }
    }

    /// `blocked_count` services wait for its gateways, and have no holder in it.
    fn check_silent_zone(&mut self, zone: &Zone, blocked_count: usize) {
        let Zone { name, host_count, gateway_count, .. } = zone;
        let message =
            format!("zone {name} is silent (hosts: {host_count}, gateways: {gateway_count})");
        let (severity, message) = match zone.service_count as usize + blocked_count {
            0 => (Warning, message),
            count => (
                Critical,
                format!(
                    "{message}, and {count} services wait for it: once it is powered off, run \
                     `splice zone confirm-off {name}`"
                ),
            ),
        };
        self.add_problem(severity, ProblemKind::ZoneSilent, name, message);
    }
}

/// Counts, for each zone, the takeovers that wait for its gateways and whose holder is not in it.
fn count_blocked_services(observation: Observation<'_>) -> BTreeMap<&str, usize> {
    let (map, mut counts) = (observation.map, BTreeMap::new());
    for service in map.iter_in_transition() {
        if service.recovery.fence_version.is_none() && !service.recovery.is_holder_missing() {
            continue;
        }
        let holder = service.get_holder().filter(|_| service.has_agent());
        let holder_zone = holder.and_then(|it| map.cluster.hosts.get(&it.host)?.get_zone());
        let zones = iter_blocking_gateways(observation, service).filter_map(|it| it.get_zone());
        for zone in zones.filter(|&zone| Some(zone) != holder_zone).collect::<BTreeSet<_>>() {
            *counts.entry(zone).or_default() += 1;
        }
    }
    counts
}
