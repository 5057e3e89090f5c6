//! A restore into an empty control cluster, while it learns what has changed since the backup.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_with::{As, Same};
use splice_api::{
    ApiError, ClusterSummary, ErrorCode, GatewayInventory, InstanceInventory, InventoryInstance,
    PolicyStatus,
};
use splice_proto::{
    id::{InstanceId, LinkSecret, MapVersion, ServiceId},
    route::{Placement, Route},
};

use super::Cluster;
use crate::{Since3, Since4, Stored, map::Services};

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
    #[serde(with = "As::<BTreeMap<Same, Stored>>")]
    pub views: BTreeMap<String, GatewayInventory>,
    /// The instances that agents have listed, each with its host.
    #[serde(with = "As::<BTreeMap<Same, (Same, Stored)>>")]
    pub instances: BTreeMap<InstanceId, (String, InventoryInstance)>,
    /// Includes the gateways that an operator has removed.
    pub answered_gateways: BTreeSet<String>,
    pub answered_hosts: BTreeSet<String>,
    /// What the instances themselves have answered, each with the service of its certificate.
    #[serde(with = "As::<Since3<BTreeMap<Same, (Same, Stored)>>>")]
    pub answers: BTreeMap<InstanceId, (ServiceId, InstanceInventory)>,
    /// The live instances that the adoption would stop. It waits for a further answer, or for force.
    #[serde(with = "As::<Since3>")]
    pub losses: Vec<String>,
    #[serde(with = "As::<Since3>")]
    pub is_forced: bool,
    /// Some node has reported the revocations that it knows.
    #[serde(with = "As::<Since4>")]
    pub has_revocations: bool,
    /// The groups in which a gateway has listed a view of the lost cluster, of any version.
    #[serde(with = "As::<Since4>")]
    pub listed_groups: BTreeSet<String>,
    /// The latest working directory of each service that any agent has listed.
    #[serde(with = "As::<crate::Since6>")]
    pub files: BTreeMap<ServiceId, crate::service::FileCopy>,
}

/// Lasts while only silent nodes may know of revocations from after a restored backup.
#[derive(Serialize, Deserialize)]
pub(crate) struct RevocationWait {
    /// The lost cluster cannot have revoked a key that was issued after this Unix time.
    pub restored_at_s: u64,
    /// The key that the empty cluster has let restore the backup.
    pub restoring_key_id: Option<String>,
}

impl Adoption {
    /// Returns the gateways that have yet to answer, by the latest roster of each group.
    pub fn list_awaited_gateways<'a>(&'a self, cluster: &'a Cluster) -> Vec<&'a str> {
        let other_groups = self.get_summary().into_iter().flat_map(|summary| &summary.gateways);
        let other_groups = other_groups.filter(|(group, _)| !self.views.contains_key(*group));
        let names: BTreeSet<_> =
            (cluster.iter_gateways().filter(|(group, _)| !self.views.contains_key(*group)))
                .map(|(_, gateway)| &gateway.peer.name)
                .chain(self.views.values().flat_map(|view| &view.peers))
                .chain(other_groups.flat_map(|(_, names)| names))
                .filter(|name| !self.answered_gateways.contains(*name))
                .map(String::as_str)
                .collect();
        names.into_iter().collect()
    }

    /// Returns the latest settings that a gateway has, if they are later than the backup.
    pub fn get_summary(&self) -> Option<&ClusterSummary> {
        let views = self.views.values().filter(|view| view.summary.is_some());
        views.max_by_key(|view| view.version)?.summary.as_deref()
    }

    /// Returns whether the instance or its agent has reported that it has exited or must end.
    pub fn has_ended(&self, id: InstanceId) -> bool {
        self.instances.get(&id).is_some_and(|(_, it)| it.is_live == Some(false))
            || self.answers.get(&id).is_some_and(|(_, it)| it.is_ending)
    }

    /// Returns whether the answers point to a host or a gateway group that the backup lacks, and
    /// that has yet to answer.
    fn has_unknown_nodes(&self) -> bool {
        let routes = self.resolve_routes();
        let is_unknown = |id| !routes.contains_key(&id) && !self.services.contains_key(&id);
        let mut entries = self.views.values().flat_map(|view| &view.services);
        self.iter_live_instances().filter_map(|id| self.get_service_id(id)).any(is_unknown)
            || entries.any(|entry| {
                let has_agent = self.services.get(&entry.route.service_id).map(|it| it.has_agent());
                has_agent.or(entry.summary.as_ref().map(|it| it.has_agent)) != Some(false)
                    && iter_placements(&entry.route)
                        .any(|it| !self.instances.contains_key(&it.instance_id))
            })
    }

    /// Returns the latest route that anyone knows of each service that is not known as deleted.
    /// Within a cluster's history, that has the highest generation and epoch.
    pub fn resolve_routes(&self) -> BTreeMap<ServiceId, &Route> {
        let unlisted =
            self.services.values().filter(|it| !self.views.contains_key(it.spec.group_name()));
        let listed = self.views.values().flat_map(|view| &view.services).map(|it| &it.route);
        let mut routes: BTreeMap<_, _> =
            unlisted.map(|it| &it.route).chain(listed).map(|it| (it.service_id, it)).collect();
        for route in self.answers.values().filter_map(|(_, answer)| answer.route.as_ref()) {
            // An instance runs users' code, and speaks only for its own service.
            let is_own = |placement: Placement| {
                self.get_service_id(placement.instance_id).is_none_or(|id| id == route.service_id)
            };
            if let Some(known) = routes.get_mut(&route.service_id)
                && route.version > known.version
                && iter_placements(route).all(is_own)
            {
                *known = route;
            }
        }
        routes
    }

    pub fn get_service_id(&self, instance_id: InstanceId) -> Option<ServiceId> {
        let listed = self.instances.get(&instance_id).and_then(|(_, it)| it.service_id);
        self.answers.get(&instance_id).map(|&(service_id, _)| service_id).or(listed)
    }

    /// Iterates over the instances that are known to run, and were not told to end.
    pub fn iter_live_instances(&self) -> impl Iterator<Item = InstanceId> {
        let get_liveness = |id: &InstanceId| {
            let answered = self.answers.get(id).map(|(_, answer)| !answer.is_ending);
            [self.instances.get(id).and_then(|(_, it)| it.is_live), answered]
        };
        let unlisted = self.answers.keys().filter(|id| !self.instances.contains_key(id));
        (self.instances.keys().chain(unlisted).copied())
            .filter(move |id| get_liveness(id).into_iter().flatten().min() == Some(true))
    }

    /// Returns whether no further answer is to be expected from an agent or an instance.
    pub fn has_all_instances(&self, cluster: &Cluster) -> bool {
        if cluster.is_version_4() && self.has_unknown_nodes() {
            return false;
        }
        if cluster.is_version_3() {
            let has_answered = |id| {
                self.answers.contains_key(&id)
                    || self.instances.get(&id).is_some_and(|(_, it)| it.is_live == Some(false))
            };
            return cluster.hosts.keys().all(|name| self.answered_hosts.contains(name))
                && self.iter_live_instances().all(has_answered)
                && (self.resolve_routes().into_values().flat_map(iter_placements))
                    .all(|placement| has_answered(placement.instance_id));
        }
        let mut routes = self.views.values().flat_map(|view| &view.services).map(|it| &it.route);
        cluster.hosts.keys().all(|name| self.answered_hosts.contains(name))
            && routes.all(|route| {
                let service = self.services.get(&route.service_id);
                service.is_some_and(|service| !service.has_agent())
                    || iter_placements(route)
                        .all(|placement| self.instances.contains_key(&placement.instance_id))
            })
    }
}

pub(crate) fn iter_placements(route: &Route) -> impl Iterator<Item = Placement> + use<> {
    route.holder.into_iter().chain(route.pending.map(|grant| grant.target))
}

impl Cluster {
    /// Returns `None` unless an adoption is in progress.
    pub fn describe_adoption_wait(&self) -> Option<String> {
        let adoption = self.adoption.as_ref()?;
        let gateways = adoption.list_awaited_gateways(self);
        Some(match (gateways.is_empty(), &adoption.losses[..]) {
            (true, []) => "the agents to list their instances".to_owned(),
            (true, [first, others @ ..]) => format!(
                "`splice restore FILE --force`, because it would {first} (and {} more: see --dry-run)",
                others.len()
            ),
            (false, _) => format!(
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
