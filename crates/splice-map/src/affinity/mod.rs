//! Gateway affinity: the replicated state from which any control node derives a service's
//! preferred gateways. The leader's part is `scheduler/steering.rs`.

mod endpoints;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{GatewayProfile, PublicGateway};
use splice_proto::id::{Incarnation, ServiceId};

use crate::{
    RouteMap, Stored, Topic,
    state::{Cluster, GatewayRecord},
};

pub(crate) type GatewayPool<'a> = splice_api::GatewayPool<&'a GatewayRecord>;

/// What the leader has committed about one gateway incarnation.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct GatewaySteering {
    /// `None` until its first heartbeat.
    #[serde(with = "As::<Option<Stored>>")]
    pub profile: Option<GatewayProfile>,
    /// Its heartbeats have stopped.
    pub is_silent: bool,
    pub weight: GatewayWeight,
}

/// The load of a gateway relative to the others of its group.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayWeight {
    /// The measured load as a share of the mean. 0 while the group has too few clients to tell.
    pub load_percent: u32,
    /// The number of average services that would cause its load. Each new service adds 1.
    pub service_count: u32,
}

/// A change to where new clients are steered. None affects an open connection.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AffinityStep {
    /// Records the profile of a gateway that sends heartbeats.
    SetProfile(Incarnation, #[serde(with = "As::<Stored>")] GatewayProfile),
    MarkSilent(Incarnation),
    SetWeights(BTreeMap<Incarnation, GatewayWeight>),
    /// Replaces the preferred gateways of each listed service.
    AssignGateways(Vec<(ServiceId, Vec<String>)>),
}

impl GatewayRecord {
    /// Returns what the name servers of its group need to know, once it has sent a profile.
    pub(crate) fn describe_publicly(&self) -> Option<PublicGateway> {
        let GatewayProfile { public_ips, failure_domain, unbound_sockets, .. } =
            self.steering.profile.clone()?;
        let (name, is_available) = (self.peer.name.clone(), self.is_available());
        Some(PublicGateway { name, public_ips, failure_domain, is_available, unbound_sockets })
    }

    pub(crate) fn is_available(&self) -> bool {
        let is_refusing = self.steering.profile.as_ref().is_some_and(|it| it.is_refusing_clients);
        !(is_refusing || self.steering.is_silent || self.peer.is_draining || self.is_stopped)
    }
}

impl Cluster {
    /// Collects the live gateways of `group` that accept clients.
    pub fn build_gateway_pool(&self, group: &str) -> GatewayPool<'_> {
        // A gateway without a profile is still starting, unless the map cannot store profiles.
        let gateways = (self.get_group(group).iter_registered()).filter(|it| {
            it.is_available() && (it.steering.profile.is_some() || self.is_version_1())
        });
        GatewayPool::new(gateways.collect(), |gateway| {
            let profile = gateway.steering.profile.as_ref();
            (&gateway.peer.name, profile.and_then(|profile| profile.failure_domain.as_deref()))
        })
    }
}

impl RouteMap {
    pub(crate) fn apply_affinity_step(&mut self, step: AffinityStep) {
        match step {
            AffinityStep::SetProfile(incarnation, profile) => {
                self.update_steering(incarnation, |steering| {
                    (steering.profile, steering.is_silent) = (Some(profile.clone()), false);
                });
            }
            AffinityStep::MarkSilent(incarnation) => {
                self.update_steering(incarnation, |steering| steering.is_silent = true);
            }
            AffinityStep::SetWeights(weights) => {
                for gateway in self.iter_gateways_mut() {
                    if let Some(&weight) = weights.get(&gateway.peer.incarnation) {
                        gateway.steering.weight = weight;
                    }
                }
            }
            AffinityStep::AssignGateways(assignments) => {
                assignments
                    .into_iter()
                    .for_each(|(id, gateways)| self.assign_gateways(id, gateways));
            }
        }
    }

    /// Assigns gateways in the commit that creates the service, so that its response can list them.
    pub(crate) fn assign_initial_gateways(&mut self, service_id: ServiceId) {
        let service = self.services.get_mut(&service_id);
        let Some(service) = service.filter(|_| !self.cluster.is_version_1()) else { return };
        let pool = self.cluster.build_gateway_pool(service.spec.group_name());
        let set = pool.select_initial_set(service_id, |it| it.steering.weight.service_count);
        service.preferred_gateways = list_names(&pool, &set);
        let incarnations: Vec<_> = set.iter().map(|&index| pool[index].peer.incarnation).collect();
        for gateway in self.iter_gateways_mut() {
            let count = &mut gateway.steering.weight.service_count;
            *count = count.saturating_add(incarnations.contains(&gateway.peer.incarnation).into());
        }
    }

    /// Publishes the set to gateways alone. The service's version stays, so no request fails on it.
    fn assign_gateways(&mut self, service_id: ServiceId, gateways: Vec<String>) {
        let (version, service_count) = (self.version(), self.services.len());
        let Some(service) = self.services.get_mut(&service_id) else { return };
        service.preferred_gateways = gateways;
        let group = service.spec.group_name();
        self.group_changes.record_change(group, service_count, version, service_id);
        self.cluster.topics.push(Topic::Group(group.to_owned()));
    }

    fn update_steering(&mut self, incarnation: Incarnation, update: impl Fn(&mut GatewaySteering)) {
        self.update_groups(|group| {
            let gateway = group.gateways.iter_mut().find(|it| it.peer.incarnation == incarnation);
            gateway.map(|gateway| update(&mut gateway.steering)).is_some()
        });
    }

    fn iter_gateways_mut(&mut self) -> impl Iterator<Item = &mut GatewayRecord> {
        self.cluster.groups.values_mut().flat_map(|group| &mut group.gateways)
    }
}

pub(crate) fn list_names(pool: &GatewayPool, set: &[usize]) -> Vec<String> {
    set.iter().map(|&index| pool[index].peer.name.clone()).collect()
}
