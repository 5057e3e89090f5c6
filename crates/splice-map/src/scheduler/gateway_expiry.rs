//! Takes dead gateways off the roster, so that they block no later takeover.
//!
//! Instances refuse an expired gateway, and one that is silent toward control may still serve
//! clients. So control first asks the instances, and keeps a gateway that any of them hears.

use std::collections::{BTreeMap, BTreeSet};

use splice_proto::id::Incarnation;

use super::{Observation, Scheduler};
use crate::{Decision, RecoveryStep, service::ServiceRecord};

/// The removal timeout has this many intervals. The instances are asked after each but the last.
const INTERVAL_COUNT: u64 = 3;

#[derive(Default)]
pub(super) struct GatewayExpiry {
    queries: BTreeMap<Incarnation, UnansweredQueries>,
}

#[derive(Default, Clone, Copy)]
struct UnansweredQueries {
    count: u64,
    last_at_ms: u64,
}

impl Scheduler {
    /// Returns the time since an instance last reported a link from the gateway `incarnation`.
    pub fn get_link_age_ms(&self, incarnation: Incarnation, now_ms: u64) -> Option<u64> {
        self.heartbeats.linked_gateways.get(&incarnation).map(|&it| now_ms.saturating_sub(it))
    }

    /// Returns how many timely heartbeats this leader has received from the gateway `name`.
    pub fn count_gateway_heartbeats(&self, name: &str) -> u64 {
        let contacts = self.heartbeats.gateways.get(name).into_iter().flat_map(|it| it.values());
        contacts.map(|contact| contact.timely_count).sum()
    }
}

impl GatewayExpiry {
    pub fn check_gateways(&mut self, observation: Observation, decisions: &mut Vec<Decision>) {
        let Observation { map, config, now_ms, .. } = observation;
        let interval_ms = config.gateway_removal_timeout_ms / INTERVAL_COUNT;
        let previous = std::mem::take(&mut self.queries);
        let mut queried_groups = BTreeSet::new();
        for (group, gateway) in map.cluster.iter_gateways() {
            if !observation.is_gateway_unheard_for(gateway, interval_ms)
                || !can_query_instances(observation, group)
            {
                continue;
            }
            let (name, incarnation) = (&gateway.peer.name, gateway.peer.incarnation);
            let mut queries = previous.get(&incarnation).copied().unwrap_or_default();
            if !observation.is_recent(queries.last_at_ms, interval_ms) {
                if queries.count + 1 < INTERVAL_COUNT {
                    queried_groups.extend((!gateway.is_stopped).then_some(group));
                    queries = UnansweredQueries { count: queries.count + 1, last_at_ms: now_ms };
                } else {
                    decisions.push(Decision::ExpireGateway { name: name.clone(), incarnation });
                }
            }
            self.queries.insert(incarnation, queries);
        }
        for group in queried_groups {
            decisions.push(RecoveryStep::QueryLinks { group: group.to_owned() }.into());
        }
    }
}

/// If control hears no gateway or few hosts, control itself is probably cut off, and the lack of an
/// answer means nothing.
fn can_query_instances(observation: Observation, group: &str) -> bool {
    let cluster = &observation.map.cluster;
    let silent_count = cluster.hosts.values().filter(|host| host.is_silent).count();
    2 * silent_count <= cluster.hosts.len()
        && observation.iter_live_gateways(group).next().is_some()
        && !observation.has_live_disconnected_holder(group)
}

impl<'a> Observation<'a> {
    /// Iterates over the services of `group` whose holder would not get a query from control.
    pub fn iter_disconnected_services(
        self,
        group: &str,
    ) -> impl Iterator<Item = &'a ServiceRecord> {
        let services = self.map.index.unsupervised.iter().map(|id| &*self.map.services[id]);
        services.filter(move |service| {
            service.spec.group_name() == group
                && service.get_holder().is_some_and(|holder| {
                    service.is_unsupervised(holder, &self.map.cluster)
                        && self.is_instance_silent_for(holder, self.config.node_timeout_ms)
                })
        })
    }

    /// Returns whether a gateway hears such a holder, which may then serve a silent gateway too.
    pub fn has_live_disconnected_holder(self, group: &str) -> bool {
        self.iter_disconnected_services(group).any(|service| self.is_heard_by_gateway(service))
    }
}
