//! Gateway affinity: the replicated state from which any control node derives a service's
//! preferred gateways. The leader's part is `scheduler/steering.rs`.

mod endpoints;
mod pool;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::GatewayProfile;
use splice_proto::id::{Incarnation, ServiceId};

pub(crate) use self::pool::{GatewayPool, MIN_SET_SIZE};
use crate::{RouteMap, Stored, state::GatewayRecord};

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

impl RouteMap {
    pub(crate) fn apply_affinity_step(&mut self, step: AffinityStep) {
        match step {
            AffinityStep::SetProfile(incarnation, profile) => {
                if let Some(steering) = self.get_steering_mut(incarnation) {
                    (steering.profile, steering.is_silent) = (Some(profile), false);
                }
            }
            AffinityStep::MarkSilent(incarnation) => {
                if let Some(steering) = self.get_steering_mut(incarnation) {
                    steering.is_silent = true;
                }
            }
            AffinityStep::SetWeights(weights) => {
                for gateway in self.iter_gateways_mut() {
                    if let Some(&weight) = weights.get(&gateway.peer.incarnation) {
                        gateway.steering.weight = weight;
                    }
                }
            }
            AffinityStep::AssignGateways(assignments) => {
                // No view or index contains the field, so this needs no `update_service`.
                for (service_id, gateways) in assignments {
                    if let Some(service) = self.services.get_mut(&service_id) {
                        service.preferred_gateways = gateways;
                    }
                }
            }
        }
    }

    /// Assigns gateways in the commit that creates the service, so that its response can list them.
    pub(crate) fn assign_initial_gateways(&mut self, service_id: ServiceId) {
        let service = self.services.get_mut(&service_id);
        let Some(service) = service.filter(|_| !self.cluster.is_version_1()) else { return };
        let pool = GatewayPool::new(&self.cluster, service.spec.group_name());
        let set = pool.select_initial_set(service_id);
        service.preferred_gateways = pool.list_names(&set);
        let incarnations: Vec<_> = set.iter().map(|&index| pool[index].peer.incarnation).collect();
        for gateway in self.iter_gateways_mut() {
            let count = &mut gateway.steering.weight.service_count;
            *count = count.saturating_add(incarnations.contains(&gateway.peer.incarnation).into());
        }
    }

    fn get_steering_mut(&mut self, incarnation: Incarnation) -> Option<&mut GatewaySteering> {
        let gateway = self.iter_gateways_mut().find(|it| it.peer.incarnation == incarnation)?;
        Some(&mut gateway.steering)
    }

    fn iter_gateways_mut(&mut self) -> impl Iterator<Item = &mut GatewayRecord> {
        self.cluster.groups.values_mut().flat_map(|group| &mut group.gateways)
    }
}
