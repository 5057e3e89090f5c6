//! Whether a lost holder's replacement can start, and the addresses that it may need.

use rustc_hash::FxHashMap;
use splice_api::AddressPool;

use super::{Observation, admission::is_launch_due, loss::has_recent_heartbeat};
use crate::{
    Decision, RecoveryStep,
    service::{InstanceRecord, ServiceRecord},
    state::HostRecord,
};

/// The capacity that is left after the services without a holder have started.
pub(super) struct ReplacementCapacity<'a> {
    observation: Observation<'a>,
    pools: FxHashMap<AddressPool, PoolCapacity>,
}

#[derive(Default)]
struct PoolCapacity {
    /// Instances that the pool's healthy hosts can still start.
    instance_count: u64,
    /// Addresses that are free or can be reclaimed.
    address_count: u64,
}

impl<'a> ReplacementCapacity<'a> {
    pub fn new(observation: Observation<'a>) -> Self {
        let map = observation.map;
        let mut pools = FxHashMap::<_, PoolCapacity>::default();
        for (name, host) in observation.iter_replacement_hosts() {
            let max_count = host.registration.max_instances.unwrap_or(u32::MAX);
            let pool = pools.entry(host.registration.pool).or_default();
            pool.instance_count +=
                u64::from(max_count.saturating_sub(map.index.count_instances(name)));
            pool.address_count = map.cluster.count_free_addresses(&host.registration.pool);
        }
        for (pool, _) in observation.iter_reclaimable_instances() {
            pools.entry(pool).or_default().address_count += 1;
        }
        let mut capacity = Self { observation, pools };
        for service in map.iter_in_transition().filter(|service| service.route.holder.is_none()) {
            capacity.reserve_replacement(service);
        }
        capacity
    }

    /// Returns whether a first instance of `service` could start once its generation is fenced.
    pub fn reserve_replacement(&mut self, service: &ServiceRecord) -> bool {
        let (observation, cluster) = (self.observation, &self.observation.map.cluster);
        let successor = service.get_successor();
        if !service.has_agent() {
            return observation.has_external_replacement(service);
        }
        // The fence stops a target, and its agent then frees what the replacement needs.
        if successor.is_some_and(|target| observation.is_host_healthy(&target.host)) {
            return true;
        }
        let mut own_pools = (service.instances.iter().filter(|instance| instance.may_be_active))
            .filter_map(|instance| Some(cluster.hosts.get(&instance.host)?.registration.pool));
        let own_pool =
            own_pools.find(|pool| self.pools.get(pool).is_some_and(|it| it.instance_count > 0));
        if let Some(pool) = own_pool.and_then(|pool| self.pools.get_mut(&pool)) {
            pool.instance_count -= 1;
            return true;
        }
        let mut pools = self.pools.values_mut();
        let Some(pool) = pools.find(|pool| pool.instance_count.min(pool.address_count) > 0) else {
            return false;
        };
        pool.instance_count -= 1;
        pool.address_count -= 1;
        true
    }
}

impl<'a> Observation<'a> {
    pub fn iter_healthy_hosts(self) -> impl Iterator<Item = (&'a String, &'a HostRecord)> {
        self.map.cluster.hosts.iter().filter(move |(name, _)| self.is_host_healthy(name))
    }

    /// Iterates over the healthy hosts that are not stopping their instances.
    pub fn iter_replacement_hosts(self) -> impl Iterator<Item = (&'a String, &'a HostRecord)> {
        self.iter_healthy_hosts().filter(move |(name, _)| {
            self.get_host_load(name).is_none_or(|load| !load.is_stopping_instances)
        })
    }

    /// Returns whether a start on the host is likely to succeed.
    fn is_host_healthy(&self, name: &str) -> bool {
        self.is_host_available(name)
            && self.map.cluster.hosts[name].health.get_quarantine_reason(self.now_ms).is_none()
    }

    /// A host that has missed half of its timeout may be falling silent too.
    pub fn is_host_available(&self, name: &str) -> bool {
        let record = self.map.cluster.hosts.get(name);
        record.zip(self.heartbeats.agents.get(name)).is_some_and(|(host, received)| {
            self.is_recent(received.at_ms, self.config.node_timeout_ms / 2) && !host.is_cordoned
        })
    }

    /// Returns whether `service` has no agents, and control hears its target or a standby.
    pub fn has_external_replacement(&self, service: &ServiceRecord) -> bool {
        !service.has_agent()
            && (self.has_standby(service)
                || service.get_successor().is_some_and(|it| has_recent_heartbeat(*self, it)))
    }

    /// Returns whether an instance is asking to join `service`.
    pub fn has_standby(&self, service: &ServiceRecord) -> bool {
        let asked_at_ms = self.heartbeats.standbys.get(&service.id());
        asked_at_ms.is_some_and(|&at_ms| self.is_recent(at_ms, self.config.node_timeout_ms))
    }

    /// Frees one address of a silent host for each service that cannot restart, or get a
    /// replica, without one.
    ///
    /// That host may still answer for the address. Links check the peer's identity, so this can
    /// only delay them, but it is no risk to take for the move of a healthy service.
    pub fn reclaim_addresses(self, decisions: &mut Vec<Decision>) {
        let Self { map, .. } = self;
        let is_waiting = |service: &&ServiceRecord| is_launch_due(service, self.now_ms);
        let waiting_count =
            map.iter_in_transition().filter(is_waiting).count() + self.iter_due_replicas().count();
        if waiting_count == 0 {
            return;
        }
        let pools: Vec<_> = (self.iter_healthy_hosts())
            .filter(|(name, _)| map.accepts_instance(name))
            .map(|(_, host)| host.registration.pool)
            .collect();
        if pools.iter().all(|pool| map.cluster.count_free_addresses(pool) == 0) {
            let instances =
                self.iter_reclaimable_instances().filter(|(pool, _)| pools.contains(pool));
            decisions.extend(instances.take(waiting_count).map(|(_, instance)| {
                Decision::from(RecoveryStep::ReclaimAddresses { instance_id: instance.id() })
            }));
        }
    }

    fn iter_reclaimable_instances(self) -> impl Iterator<Item = (AddressPool, &'a InstanceRecord)> {
        let map = self.map;
        map.cluster.hosts.iter().filter(|(_, host)| host.is_silent).flat_map(|(name, host)| {
            (map.iter_host_instances(name))
                .filter(|(_, instance)| instance.is_reclaimable())
                .map(|(_, instance)| (host.registration.pool, instance))
        })
    }
}
