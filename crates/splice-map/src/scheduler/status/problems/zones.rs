//! The problems of a zone that is lost, or whose loss would cost too much.

use splice_api::{
    ProblemKind,
    Severity::{Critical, Warning},
    Status, Zone, ZoneState,
};

use super::{ProblemList, count_voters};
use crate::scheduler::{Observation, loss::iter_blocking_gateways};

impl ProblemList {
    pub(super) fn check_zones(&mut self, status: &Status, observation: Observation) {
        for zone in status.zones.iter().filter(|zone| zone.state == ZoneState::Silent) {
            self.check_silent_zone(zone, observation);
        }
        // A cluster in one zone has no other placement.
        if status.zones.len() < 2 {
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
        for service in map.index.replicated.iter().map(|id| &map.services[id]) {
            if let Some(zone) = observation.find_shared_zone(service) {
                let name = &service.spec.name;
                let message =
                    format!("service {name} has its holder and its replica in zone {zone}");
                self.add_problem(Warning, ProblemKind::SingleZone, name, message);
            }
        }
    }

    fn check_silent_zone(&mut self, zone: &Zone, observation: Observation) {
        let (map, Zone { name, host_count, gateway_count, .. }) = (observation.map, zone);
        if host_count + gateway_count == 0 {
            return;
        }
        let is_in_zone = |found: Option<&str>| found == Some(name);
        // The services that `service_count` lacks: their holder is fenced, or in another zone.
        let blocked_services = map.iter_in_transition().filter(|service| {
            let holder = service.get_holder().filter(|_| service.has_agent());
            let host = holder.and_then(|holder| map.cluster.hosts.get(&holder.host));
            (service.recovery.fence_version.is_some() || service.recovery.is_holder_missing())
                && !host.is_some_and(|host| is_in_zone(host.get_zone()))
                && iter_blocking_gateways(observation, service).any(|it| is_in_zone(it.get_zone()))
        });
        let message =
            format!("zone {name} is silent (hosts: {host_count}, gateways: {gateway_count})");
        let (severity, message) = match zone.service_count as usize + blocked_services.count() {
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
