//! Reads that combine the map with heartbeats, and so are served by the leader.

mod problems;

use rustc_hash::FxHashMap;
use splice_api::{Gateway, Host, Member, Service, Status};

use self::problems::{compute_quorum_margin, list_problems};
use super::{Observation, Scheduler};
use crate::{
    RouteMap,
    query::{describe_fence_wait, describe_service},
    service::ServiceRecord,
    state::GatewayRecord,
};

const MAX_LISTED_SERVICES: usize = 100;
const MAX_LISTED_MOVES: usize = 1_000;

impl Scheduler {
    /// Returns the registered hosts, ordered by name.
    pub fn list_hosts(&self, map: &RouteMap, now_ms: u64) -> Vec<Host> {
        let observation = self.observe(map, now_ms);
        let mut move_counts = FxHashMap::<&str, u32>::default();
        for service in map.iter_in_transition().filter(|found| found.get_active_move().is_some()) {
            for instance in [service.get_holder(), service.get_successor()].into_iter().flatten() {
                *move_counts.entry(&instance.host).or_default() += 1;
            }
        }
        let hosts = map.cluster.hosts.iter().map(|(name, host)| Host {
            name: name.clone(),
            failure_domain: host.registration.failure_domain.clone(),
            pool: host.registration.pool,
            is_live: observation.is_host_live(name, host),
            is_cordoned: host.is_cordoned,
            quarantine_reason: host.health.get_quarantine_reason(now_ms).map(str::to_owned),
            service_count: map.index.count_services(name),
            instance_count: map.index.count_instances(name),
            move_count: move_counts.get(name.as_str()).copied().unwrap_or(0),
            free_address_count: map.cluster.count_free_addresses(&host.registration.pool),
            load: observation.get_host_load(name),
        });
        hosts.collect()
    }

    /// Returns the registered gateways, ordered by name.
    pub fn list_gateways(&self, map: &RouteMap, now_ms: u64) -> Vec<Gateway> {
        let observation = self.observe(map, now_ms);
        let gateways = map.cluster.iter_gateways().map(|(group, gateway)| {
            let load = observation.get_gateway_load(gateway);
            let incarnation = gateway.peer.incarnation;
            // A new leader does not know the lag of a gateway that it has not heard.
            let applied_version = load.map_or(u64::MAX, |load| load.applied_version.0);
            Gateway {
                name: gateway.peer.name.clone(),
                group: group.to_owned(),
                failure_domain: gateway.get_zone().map(str::to_owned),
                incarnation,
                is_live: observation.is_gateway_live(gateway),
                is_draining: gateway.peer.is_draining,
                map_lag: map
                    .group_changes
                    .get_last_version(group)
                    .0
                    .saturating_sub(applied_version),
                load: load.cloned(),
            }
        });
        let mut gateways: Vec<_> = gateways.collect();
        gateways.sort_by(|first, second| first.name.cmp(&second.name));
        gateways
    }

    /// Returns the cluster's status, completed with what Raft knows.
    pub fn get_status(
        &self,
        map: &RouteMap,
        now_ms: u64,
        leader: String,
        members: Vec<Member>,
    ) -> Status {
        self.build_status(map, now_ms, leader, members, |service| service)
    }

    /// Returns the status without the services' commands and labels, for periodic sampling. Their
    /// copies would otherwise stay resident in the `malloc` arena of each calling thread.
    pub fn sample_status(
        &self,
        map: &RouteMap,
        now_ms: u64,
        leader: String,
        members: Vec<Member>,
    ) -> Status {
        let strip_service =
            |service| Service { command: Vec::new(), labels: Default::default(), ..service };
        self.build_status(map, now_ms, leader, members, strip_service)
    }

    fn build_status(
        &self,
        map: &RouteMap,
        now_ms: u64,
        leader: String,
        members: Vec<Member>,
        convert_service: fn(Service) -> Service,
    ) -> Status {
        let observation = self.observe(map, now_ms);
        let pending =
            (map.index.changing_ownership.iter().map(|id| &*map.services[id])).filter(|service| {
                !service.ownership.pending_urls.is_empty() && !service.is_unavailable()
            });
        let unavailable: Vec<_> = (map.iter_in_transition())
            .filter(|service| service.is_unavailable())
            .chain(pending)
            .collect();
        let moves = map.iter_in_transition().flat_map(|service| &service.moves);
        let mut admitted: Vec<_> = moves.filter(|record| record.attempt.is_some()).collect();
        admitted.sort_by_key(|record| record.id());
        let queued = map.iter_unfinished_moves().filter(|record| record.attempt.is_none());
        let listed_moves = admitted.iter().copied().chain(queued).take(MAX_LISTED_MOVES);
        let restored = map.cluster.adoption.as_ref().map_or(Vec::new(), |_| map.list_services());
        let operations = map.cluster.operations.values();
        let status = Status {
            problems: Vec::new(),
            quorum_margin: compute_quorum_margin(&members),
            leader,
            map_version: map.version(),
            zones: observation.list_zones(&members),
            members,
            gateways: self.list_gateways(map, now_ms),
            hosts: self.list_hosts(map, now_ms),
            service_count: (map.index.names.len() + restored.len()) as u32,
            unavailable_service_count: (unavailable.len() + restored.len()) as u32,
            unjoined_service_count: (unavailable.iter())
                .filter(|service| !service.has_agent() && service.needs_first_instance())
                .count() as u32,
            unavailable_services: unavailable
                .iter()
                .map(|service| describe_unavailable_service(observation, service))
                .chain(restored)
                .take(MAX_LISTED_SERVICES)
                .map(convert_service)
                .collect(),
            queued_move_count: (map.index.moves.len() - admitted.len()) as u32,
            active_move_count: admitted.iter().filter(|record| record.is_active()).count() as u32,
            max_active_moves: self.config.max_active_moves.get(),
            moves: listed_moves.map(|record| map.describe_move(&record.status)).collect(),
            operations: operations
                .filter(|found| found.finished_at_ms.is_none())
                .cloned()
                .collect(),
            reshuffle_policy: map.get_policy(),
            replicated_service_count: map.index.replicated.len() as u32,
            unprotected_service_count: map.index.unprotected.len() as u32,
            unprotected_services: (map.index.unprotected.iter().take(MAX_LISTED_SERVICES))
                .map(|id| convert_service(describe_service(&map.services[id])))
                .collect(),
            failover_count: map.cluster.failovers.total_count,
            failovers: map.cluster.failovers.recent.iter().cloned().collect(),
        };
        Status { problems: list_problems(&status, observation), ..status }
    }
}

/// Names the gateways that a fence waits for, which only the leader knows.
fn describe_unavailable_service(observation: Observation, service: &ServiceRecord) -> Service {
    let mut description = describe_service(service);
    if let Some(fence_version) = service.recovery.fence_version
        && let Some(gateways) =
            describe_gateways(observation.iter_unconfirmed_gateways(service, fence_version))
    {
        description.waiting_for = Some(describe_fence_wait(service, &gateways));
    }
    description
}

/// Returns `None` if `gateways` is empty.
pub(super) fn describe_gateways<'a>(
    gateways: impl IntoIterator<Item = &'a GatewayRecord>,
) -> Option<String> {
    let names: Vec<_> = (gateways.into_iter())
        .map(|found| {
            format!("gateway {} (incarnation {})", found.peer.name, found.peer.incarnation)
        })
        .collect();
    (!names.is_empty()).then(|| names.join(" and "))
}
