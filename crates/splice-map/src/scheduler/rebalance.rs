//! Moves services off the hosts whose CPU use or packet rate stays far above the mean, and
//! out of the zone of their own replica.
//!
//! A move can lose a service if its target dies, so this moves few services, rarely, and only in a
//! cluster that is otherwise quiet. See `journal/host-balance.md`.

use std::mem;

use rustc_hash::{FxHashMap, FxHashSet};
use splice_api::{Move, MoveMode, OperationKind};
use splice_proto::id::ServiceId;

use super::{
    Observation,
    balance::{Item, Limits, Load, balance_items, compute_source_limit},
};
use crate::{Decision, Relocation, service::ServiceRecord};

/// `min_improvement` is the difference that a drift of 10% causes between two equal hosts.
const LIMITS: Limits = Limits { tolerance: 0.25, min_improvement: 0.2, max_change_count: 64 };
/// A service below this share of a host's mean load is not moved.
const MIN_SERVICE_SHARE: f64 = 0.01;
/// A service stays for this long after a single move or a rebalancing move, even one that failed.
const COOLDOWN_MS: u64 = 1_800_000;

#[derive(Default)]
pub(super) struct Rebalancer {
    /// Has an entry for each host whose load is above the limit.
    overloaded_since_ms: FxHashMap<String, u64>,
    /// Since when some service could leave the zone of its replica.
    shared_zone_since_ms: Option<u64>,
}

impl Rebalancer {
    /// Starts an operation for the hosts that have each been overloaded for `rebalance_delay_ms`.
    pub fn plan_moves(&mut self, observation: Observation) -> Option<Decision> {
        let Observation { map, config, now_ms, .. } = observation;
        let previous_since_ms = mem::take(&mut self.overloaded_since_ms);
        if config.rebalance_delay_ms == 0 || map.cluster.is_rebalancing_halted {
            return None;
        }
        let hosts = observation.list_balanced_hosts();
        if let Some(relocations) = self.plan_zone_changes(observation, &hosts) {
            return Some(Decision::Rebalance(relocations));
        }
        let list_services = |host: &str| map.index.host_services.get(host).into_iter().flatten();
        let mut loads: Vec<Load> = (hosts.iter())
            .map(|host| list_services(host).map(|&id| observation.get_host_share(id)).sum())
            .collect();
        let min_mean = Load(
            f64::from(config.rebalance_min_cpu_percent.get()) / 100.0,
            config.rebalance_min_packets_per_s.get().into(),
        );
        let total: Load = loads.iter().copied().sum();
        let mean = (total * (1.0 / hosts.len().max(1) as f64)).raise_to(min_mean);
        loads.iter_mut().for_each(|load| *load = load.normalize(mean));
        let limit = compute_source_limit(&loads, LIMITS.tolerance);
        let (is_quiet, mut sources) = (observation.is_quiet(), Vec::new());
        for (index, &host) in hosts.iter().enumerate().filter(|it| loads[it.0].get_peak() > limit) {
            let since_ms = previous_since_ms.get(host).copied().unwrap_or(now_ms);
            if is_quiet && !observation.is_recent(since_ms, config.rebalance_delay_ms) {
                sources.push((index, host));
            } else {
                self.overloaded_since_ms.insert(host.to_owned(), since_ms);
            }
        }
        if sources.is_empty() {
            return None;
        }
        // These give up services only if this plan overloads them with a heavy one.
        sources
            .extend(hosts.iter().copied().enumerate().filter(|it| loads[it.0].get_peak() <= 1.0));
        let recently_moved = observation.list_recently_moved();
        let mut items: Vec<_> = (sources.into_iter())
            .flat_map(|(index, host)| {
                list_services(host).map(move |id| (index, &*map.services[id]))
            })
            .filter(|(_, it)| {
                observation.is_movable(it) && !recently_moved.contains(&*it.spec.name)
            })
            .map(|(index, it)| {
                Item::new(it, observation.get_host_share(it.id()).normalize(mean), vec![index])
            })
            .filter(|item| item.load.get_peak() >= MIN_SERVICE_SHARE)
            .collect();
        balance_items(&mut loads, &mut items, LIMITS, |_, _, _| true);
        let relocations: Vec<_> = (items.iter().filter(|item| item.is_changed))
            .map(|item| Relocation {
                service: item.key.spec.name.clone(),
                version: item.key.version,
                host: hosts[item.nodes[0]].to_owned(),
            })
            .collect();
        (!relocations.is_empty()).then_some(Decision::Rebalance(relocations))
    }

    /// A replica shares its holder's zone only if it started while no other zone had a host. A move
    /// replaces it without a moment in which the service has no replica.
    fn plan_zone_changes(
        &mut self,
        observation: Observation,
        hosts: &[&str],
    ) -> Option<Vec<Relocation>> {
        let Observation { map, config, now_ms, .. } = observation;
        let previous_since_ms = self.shared_zone_since_ms.take();
        let get_zone = |host: &str| map.cluster.hosts[host].get_zone();
        let first_zone = get_zone(hosts.first()?);
        hosts.iter().find(|host| get_zone(host) != first_zone)?;
        let mut services = (map.index.replicated.iter().map(|id| &*map.services[id]))
            .filter_map(|service| Some((service, observation.find_shared_zone(service)?)))
            .filter(|(it, _)| it.needs_next_replica() && observation.is_movable(it))
            .peekable();
        services.peek()?;
        let since_ms = *self.shared_zone_since_ms.insert(previous_since_ms.unwrap_or(now_ms));
        if observation.is_recent(since_ms, config.rebalance_delay_ms) || !observation.is_quiet() {
            return None;
        }
        let recently_moved = observation.list_recently_moved();
        let mut instance_counts: Vec<_> = (hosts.iter().filter(|host| map.accepts_instance(host)))
            .map(|&host| (map.index.count_instances(host), host))
            .collect();
        let relocations: Vec<_> = services
            .filter(|(service, _)| !recently_moved.contains(&*service.spec.name))
            .take(LIMITS.max_change_count)
            .filter_map(|(service, zone)| {
                let targets = instance_counts.iter_mut().filter(|it| get_zone(it.1) != Some(zone));
                let (count, host) = targets.min()?;
                *count += 1;
                let (service, version) = (service.spec.name.clone(), service.version);
                Some(Relocation { service, version, host: (*host).to_owned() })
            })
            .collect();
        (!relocations.is_empty()).then_some(relocations)
    }
}

impl<'a> Observation<'a> {
    fn get_host_share(&self, service_id: ServiceId) -> Load {
        Load(self.loads.get_cpu_cores(service_id), self.loads.get_traffic(service_id).packets_per_s)
    }

    fn list_balanced_hosts(&self) -> Vec<&'a str> {
        let hosts = self.map.cluster.hosts.iter().filter(|(name, host)| {
            self.is_host_live(name, host)
                && !host.is_cordoned
                && !self.expects_power_off(name)
                && host.health.get_quarantine_reason(self.now_ms).is_none()
        });
        hosts.map(|(name, _)| name.as_str()).collect()
    }

    /// Returns whether no operation is changing hosts' loads, and every gateway can follow a move.
    fn is_quiet(&self) -> bool {
        let cluster = &self.map.cluster;
        // The rounds of a reshuffle policy follow each other without a gap.
        (cluster.operations.values())
            .all(|it| it.finished_at_ms.is_some() || it.kind == OperationKind::PolicyRound)
            && cluster.iter_gateways().all(|(_, it)| it.is_stopped || self.is_gateway_live(it))
    }

    fn is_movable(&self, service: &ServiceRecord) -> bool {
        service.is_idle()
            && service.moves.iter().all(|record| record.request.mode == MoveMode::Readdress)
            && service.get_move_refusal().is_none()
            && service.get_open_trial().is_none()
            && service.recovery.holder_fault.is_none()
            && self.estimate_state_bytes(service) <= self.config.max_transfer_bytes_per_host
    }

    /// Reads the replicated history, so that a new leader does not undo its predecessor's moves.
    fn list_recently_moved(&self) -> FxHashSet<&'a str> {
        let cluster = &self.map.cluster;
        let starts_cooldown = |status: &Move| {
            let get_kind = |id| cluster.operations.get(&id).map(|operation| operation.kind);
            status.mode == MoveMode::Move
                && status.finished_at_ms.is_some_and(|at_ms| self.is_recent(at_ms, COOLDOWN_MS))
                && status
                    .operation_id
                    .is_none_or(|id| get_kind(id) == Some(OperationKind::Rebalance))
        };
        let moves = cluster.history.moves.values().filter(|status| starts_cooldown(status));
        moves.map(|status| status.service.as_str()).collect()
    }
}
