//! Chooses the hosts and zones for the fence commands.
//!
//! A takeover that waits for a silent gateway needs evidence that the holder or that gateway has
//! stopped, and a power-off provides it. The rules are the same for a host and a zone:
//!
//! 1. A takeover waits for it, and another host can take instances.
//! 2. Nothing has heard any of its processes for their whole timeout.
//! 3. The hourly limit has room, and its previous attempt has timed out.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU32,
};

use splice_api::Directive;

use super::{
    Observation,
    loss::{LossDetector, iter_blocking_gateways},
    silence::Node,
    zones::ZoneNodes,
};
use crate::{Decision, RecoveryStep, service::ServiceRecord};

const RATE_WINDOW_MS: u64 = 3_600_000;

#[derive(Default)]
pub(super) struct PowerOffPlanner {
    /// When the instances were asked whether they hear the gateways of each lost zone.
    queried_at_ms: BTreeMap<String, u64>,
}

impl PowerOffPlanner {
    pub fn plan_power_offs(
        &mut self,
        observation: Observation,
        detector: &LossDetector,
        decisions: &mut Vec<Decision>,
    ) {
        let Observation { map, config, .. } = observation;
        let previous_queries = std::mem::take(&mut self.queried_at_ms);
        if config.fence_command.is_empty() && config.zone_fence_command.is_empty() {
            return;
        }
        let is_blocked = |service: &&ServiceRecord| {
            (service.recovery.fence_version.is_some()
                || service.recovery.is_holder_missing()
                    && detector.timed_out.contains(&service.id()))
                && iter_blocking_gateways(observation, service).next().is_some()
        };
        let services: Vec<_> = map.iter_in_transition().filter(is_blocked).collect();
        if services.is_empty()
            || !observation.iter_healthy_hosts().any(|(name, _)| map.accepts_instance(name))
        {
            return;
        }
        let mut deferred_zones = BTreeSet::new();
        if !config.zone_fence_command.is_empty() && map.cluster.is_version_5() {
            let attempts_ms = &map.cluster.zone_power_offs_ms;
            let limit = config.max_fenced_zones_per_hour;
            let mut rate_limit = RateLimit::new(observation, attempts_ms.values().copied(), limit);
            for (zone, nodes) in iter_lost_zones(observation, detector, &services) {
                let attempted_at_ms = attempts_ms.get(zone).copied();
                if !rate_limit.reserve_target(attempted_at_ms) {
                    continue;
                }
                // A gateway that is cut off only from control still serves other zones' services.
                let queried_at_ms = previous_queries.get(zone).copied().unwrap_or_else(|| {
                    decisions.extend(query_links(observation, &nodes));
                    observation.now_ms
                });
                self.queried_at_ms.insert(zone.to_owned(), queried_at_ms);
                let age_ms = observation.now_ms.saturating_sub(queried_at_ms);
                let Some(age_ms) = age_ms.checked_sub(config.node_timeout_ms / 2) else {
                    deferred_zones.insert(zone);
                    continue;
                };
                // The hosts' command runs only once the zone's first attempt has failed.
                deferred_zones.extend((age_ms < config.fence_command_timeout_ms).then_some(zone));
                if is_attempt_due(observation, attempted_at_ms) {
                    decisions.push(RecoveryStep::BeginZonePowerOff { zone: zone.into() }.into());
                }
            }
        }
        if !config.fence_command.is_empty() {
            plan_host_power_offs(observation, detector, &services, &deferred_zones, decisions);
        }
    }
}

/// Counts the different targets that a command has run for within [`RATE_WINDOW_MS`].
struct RateLimit<'a> {
    observation: Observation<'a>,
    remaining_count: usize,
}

impl<'a> RateLimit<'a> {
    fn new(
        observation: Observation<'a>,
        attempts_ms: impl Iterator<Item = u64>,
        limit: NonZeroU32,
    ) -> Self {
        let count = attempts_ms.filter(|&it| observation.is_recent(it, RATE_WINDOW_MS)).count();
        Self { observation, remaining_count: (limit.get() as usize).saturating_sub(count) }
    }

    /// Returns whether the command may run for a target whose last attempt was at `attempted_at_ms`.
    fn reserve_target(&mut self, attempted_at_ms: Option<u64>) -> bool {
        if attempted_at_ms.is_some_and(|it| self.observation.is_recent(it, RATE_WINDOW_MS)) {
            return true;
        }
        let has_room = self.remaining_count > 0;
        self.remaining_count -= usize::from(has_room);
        has_room
    }
}

fn is_attempt_due(observation: Observation, attempted_at_ms: Option<u64>) -> bool {
    let timeout_ms = observation.config.fence_command_timeout_ms;
    attempted_at_ms.is_none_or(|at_ms| !observation.is_recent(at_ms, timeout_ms))
}

/// The hourly limit goes to the hosts on which the most services wait.
fn plan_host_power_offs(
    observation: Observation,
    detector: &LossDetector,
    services: &[&ServiceRecord],
    deferred_zones: &BTreeSet<&str>,
    decisions: &mut Vec<Decision>,
) {
    let Observation { map, config, .. } = observation;
    let mut service_counts = BTreeMap::<&str, usize>::new();
    for name in services.iter().flat_map(|service| iter_active_hosts(service)) {
        *service_counts.entry(name).or_default() += 1;
    }
    let mut service_counts = Vec::from_iter(service_counts);
    service_counts.sort_by_key(|&(_, count)| Reverse(count));
    let attempts_ms = map.cluster.hosts.values().filter_map(|host| host.health.power_off_at_ms);
    let mut rate_limit = RateLimit::new(observation, attempts_ms, config.max_fenced_hosts_per_hour);
    for (name, _) in service_counts {
        if let Some(host) = map.cluster.hosts.get(name)
            && host.get_zone().is_none_or(|zone| !deferred_zones.contains(zone))
            && is_attempt_due(observation, host.health.power_off_at_ms)
            && is_host_lost(observation, detector, name)
            && rate_limit.reserve_target(host.health.power_off_at_ms)
        {
            decisions.push(RecoveryStep::BeginPowerOff { host: name.to_owned() }.into());
        }
    }
}

/// Iterates over the agents' hosts on which an instance of `service` may be active.
fn iter_active_hosts(service: &ServiceRecord) -> impl Iterator<Item = &str> {
    let instances = service.instances.iter().filter(|it| service.has_agent() && it.may_be_active);
    instances.map(|instance| instance.host.as_str())
}

/// Iterates over the zones for which one of `services` waits, and whose every process is lost.
fn iter_lost_zones<'a>(
    observation: Observation<'a>,
    detector: &LossDetector,
    services: &[&'a ServiceRecord],
) -> impl Iterator<Item = (&'a str, ZoneNodes<'a>)> {
    let Observation { map, config, heartbeats, .. } = observation;
    let timeout_ms = config.outage_timeout_ms.max(config.holder_timeout_ms);
    let is_awaited = move |zone: &str| {
        services.iter().any(|service| {
            let mut hosts = iter_active_hosts(service).filter_map(|it| map.cluster.hosts.get(it));
            hosts.any(|host| host.get_zone() == Some(zone))
                || iter_blocking_gateways(observation, service)
                    .any(|gateway| gateway.get_zone() == Some(zone))
        })
    };
    observation.group_nodes_by_zone().into_iter().filter(move |(zone, nodes)| {
        !heartbeats.control_zones.iter().any(|it| it == zone)
            && observation.is_zone_silent_for(nodes, timeout_ms)
            && nodes.hosts.iter().all(|(name, _)| is_host_lost(observation, detector, name))
            && is_awaited(zone)
    })
}

/// Asks the instances which gateways they hear, in each group that has a gateway among `nodes`.
fn query_links(observation: Observation, nodes: &ZoneNodes) -> Vec<Decision> {
    let is_member =
        |incarnation| nodes.gateways.iter().any(|it| it.peer.incarnation == incarnation);
    let gateways = observation.map.cluster.iter_gateways();
    let groups: BTreeSet<_> = (gateways.filter(|(_, gateway)| is_member(gateway.peer.incarnation)))
        .map(|(group, _)| group)
        .collect();
    groups.into_iter().map(|it| RecoveryStep::QueryLinks { group: it.to_owned() }.into()).collect()
}

/// A power-off ends every instance of the host, so each must qualify for a takeover.
fn is_host_lost(observation: Observation, detector: &LossDetector, name: &str) -> bool {
    let Observation { map, config, .. } = observation;
    let Some(silence) = detector.silences.get_silence(&Node::Host(name.to_owned())) else {
        return false;
    };
    let timeout_ms = match silence.is_outage {
        true => config.outage_timeout_ms.max(config.holder_timeout_ms),
        false => config.holder_timeout_ms,
    };
    observation.has_elapsed(silence.since_ms, timeout_ms)
        && map.iter_host_instances(name).all(|(service, instance)| {
            // A granted target may have been activated without control's knowledge.
            let may_be_serving = instance.may_be_active
                && instance.directive == Directive::Run
                && service.route.holder.is_some();
            observation.is_instance_silent_for(instance, timeout_ms)
                && (!may_be_serving
                    || detector.timed_out.contains(&service.id())
                    || (!service.is_holder(instance.id()) && service.suspected_version.is_none()))
        })
}
