//! A restore into an empty control cluster, while it learns what has changed since the backup.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_with::{As, Same};
use splice_api::{ApiError, ErrorCode, GatewayInventory, InventoryInstance, PolicyStatus};
use splice_proto::id::{InstanceId, LinkSecret, MapVersion};

use super::Cluster;
use crate::{Stored, map::Services};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Adoption {
    /// The version and the secret of the backup.
    pub backup_version: MapVersion,
    pub quic_secret: Option<LinkSecret>,
    /// The services and the policy of the backup. They enter the map when the adoption finishes.
    pub services: Services,
    #[serde(with = "As::<Stored>")]
    pub policy: PolicyStatus,
    /// For each group, the latest view that any of its gateways has, if it is later than the backup.
    /// Within a cluster's history, it has the highest generation and epoch of every service.
    #[serde(with = "As::<BTreeMap<Same, Stored>>")]
    pub views: BTreeMap<String, GatewayInventory>,
    /// The instances that agents have listed, each with its host.
    #[serde(with = "As::<BTreeMap<Same, (Same, Stored)>>")]
    pub instances: BTreeMap<InstanceId, (String, InventoryInstance)>,
    /// Includes the gateways that an operator has removed.
    pub answered_gateways: BTreeSet<String>,
    pub answered_hosts: BTreeSet<String>,
}

impl Adoption {
    /// Returns the gateways that have yet to answer, by the latest roster of each group.
    pub fn list_awaited_gateways<'a>(&'a self, cluster: &'a Cluster) -> Vec<&'a str> {
        (cluster.iter_gateways().filter(|(group, _)| !self.views.contains_key(*group)))
            .map(|(_, gateway)| &gateway.peer.name)
            .chain(self.views.values().flat_map(|view| &view.peers))
            .filter(|name| !self.answered_gateways.contains(*name))
            .map(String::as_str)
            .collect()
    }

    /// Returns whether every agent has answered, and the host of every routed instance is known.
    pub fn has_all_instances(&self, cluster: &Cluster) -> bool {
        let mut routes = self.views.values().flat_map(|view| &view.services).map(|it| &it.route);
        cluster.hosts.keys().all(|name| self.answered_hosts.contains(name))
            && routes.all(|route| {
                let service = self.services.get(&route.service_id);
                let mut placements =
                    route.holder.into_iter().chain(route.pending.map(|it| it.target));
                service.is_some_and(|service| !service.has_agent())
                    || placements
                        .all(|placement| self.instances.contains_key(&placement.instance_id))
            })
    }
}

impl Cluster {
    /// Returns `None` unless an adoption is in progress.
    pub fn describe_adoption_wait(&self) -> Option<String> {
        let gateways = self.adoption.as_ref()?.list_awaited_gateways(self);
        Some(match gateways.is_empty() {
            true => "the agents to list their instances".to_owned(),
            false => format!(
                "gateway {} to list its routes or be removed",
                gateways.join(" and gateway ")
            ),
        })
    }

    /// Fails with `code` during an adoption, so that nothing acts on the outdated backup.
    pub fn check_adoption_finished(&self, code: ErrorCode) -> Result<(), ApiError> {
        match self.describe_adoption_wait() {
            Some(wait) => Err(ApiError::new(code, format!("the restore is waiting for {wait}"))),
            None => Ok(()),
        }
    }
}
