//! The nodes of each zone, and whether anything hears them.

use std::collections::BTreeMap;

use splice_api::{Member, Zone, ZoneState};

use super::Observation;
use crate::{
    service::ServiceRecord,
    state::{GatewayRecord, HostRecord},
};

#[derive(Default)]
pub(super) struct ZoneNodes<'a> {
    pub hosts: Vec<(&'a str, &'a HostRecord)>,
    /// Includes those that are off the roster, and can still block a fence.
    pub gateways: Vec<&'a GatewayRecord>,
}

impl<'a> Observation<'a> {
    pub fn group_nodes_by_zone(&self) -> BTreeMap<&'a str, ZoneNodes<'a>> {
        let cluster = &self.map.cluster;
        let mut zones = BTreeMap::<_, ZoneNodes>::new();
        for (name, host) in &cluster.hosts {
            if let Some(zone) = host.get_zone() {
                zones.entry(zone).or_default().hosts.push((name, host));
            }
        }
        for gateway in cluster.groups.values().flat_map(|group| &group.gateways) {
            if let Some(zone) = gateway.get_zone() {
                zones.entry(zone).or_default().gateways.push(gateway);
            }
        }
        zones
    }

    /// Returns whether nothing has heard a host, an instance or a gateway of `nodes` for `timeout_ms`.
    pub fn is_zone_silent_for(&self, nodes: &ZoneNodes, timeout_ms: u64) -> bool {
        let are_instances_silent = |host| {
            self.map.iter_host_instances(host).all(|(service, instance)| {
                self.is_instance_silent_for(instance, timeout_ms)
                    && !(service.is_holder(instance.id()) && self.is_heard_by_gateway(service))
            })
        };
        let is_gateway_silent = |gateway: &&GatewayRecord| {
            gateway.is_stopped || self.is_gateway_unheard_for(gateway, timeout_ms)
        };
        nodes.hosts.iter().all(|(name, _)| self.is_agent_silent_for(name, timeout_ms))
            && nodes.gateways.iter().all(is_gateway_silent)
            && nodes.hosts.iter().all(|(name, _)| are_instances_silent(name))
    }

    /// Returns the zones of the hosts, the gateways and `members`, ordered by name.
    pub fn list_zones(&self, members: &[Member]) -> Vec<Zone> {
        let mut zones: BTreeMap<&str, _> = self.group_nodes_by_zone();
        for name in members.iter().filter_map(|member| member.failure_domain.as_deref()) {
            zones.entry(name).or_default();
        }
        zones.iter().map(|(name, nodes)| self.describe_zone(name, nodes, members)).collect()
    }

    /// Returns the zone of the holder of `service`, if its replica is in the same one.
    pub fn find_shared_zone(&self, service: &ServiceRecord) -> Option<&'a str> {
        let [holder_zone, replica_zone] = [service.get_holder(), service.get_replica()]
            .map(|instance| self.map.cluster.hosts.get(&instance?.host)?.get_zone());
        holder_zone.filter(|_| service.has_agent() && holder_zone == replica_zone)
    }

    fn describe_zone(&self, name: &str, nodes: &ZoneNodes, members: &[Member]) -> Zone {
        let mut zone = Zone { name: name.to_owned(), ..Zone::default() };
        for (name, host) in &nodes.hosts {
            zone.host_count += 1;
            zone.live_host_count += u32::from(self.is_host_live(name, host));
            zone.cordoned_host_count += u32::from(host.is_cordoned);
            zone.service_count += self.map.index.count_services(name);
            zone.instance_count += self.map.index.count_instances(name);
        }
        for gateway in nodes.gateways.iter().filter(|gateway| gateway.removed_version.is_none()) {
            zone.gateway_count += 1;
            zone.live_gateway_count += u32::from(self.is_gateway_live(gateway));
            zone.draining_gateway_count += u32::from(gateway.peer.is_draining);
        }
        let mut members = members.iter().filter(|it| it.failure_domain.as_deref() == Some(name));
        for voter in members.clone().filter(|member| member.is_voter) {
            zone.voter_count += 1;
            zone.live_voter_count += u32::from(voter.is_live);
        }
        if !members.any(|member| member.is_live)
            && self.is_zone_silent_for(nodes, self.config.node_timeout_ms)
        {
            zone.state = ZoneState::Silent;
        } else if zone.live_host_count + zone.live_gateway_count + zone.live_voter_count
            < zone.host_count + zone.gateway_count + zone.voter_count
        {
            zone.state = ZoneState::Degraded;
        }
        zone
    }
}
