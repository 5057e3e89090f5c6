//! Finishes a restore into an empty control cluster with the holders that are live now.
//!
//! Until then the map has no services, and sends no views. Gateways and instances carry on as in
//! any outage of control.

use std::collections::BTreeMap;

use splice_api::{
    AgentInventory, ApiError, ErrorCode, GatewayInventory, InstanceInventory, InventoryService,
    ServiceSpec, TEMPLATE_LABEL,
};
use splice_proto::{
    id::{InstanceId, ServiceId},
    route::Route,
};

use crate::{
    Command, RouteMap,
    service::ServiceRecord,
    state::{Adoption, iter_placements},
};

impl RouteMap {
    /// Fails with `ErrorCode::Unavailable` if `command` must wait for the end of an adoption.
    pub fn check_command(&self, command: &Command) -> Result<(), ApiError> {
        match command {
            Command::RegisterHost { .. }
            | Command::RemoveHost { .. }
            | Command::RegisterGateway { .. }
            | Command::RemoveGateway { .. }
            | Command::ForceRestore { .. }
            | Command::NodeToken(crate::NodeTokenCommand::Revoke { .. })
            | Command::RecordAudit { .. }
            | Command::RecordKey(_)
            | Command::AdmitKey { .. }
            | Command::RecordReply { .. }
            | Command::RevokeKeys { .. }
            | Command::Schedule(_) => Ok(()),
            _ => self.cluster.check_adoption_finished(ErrorCode::Unavailable),
        }
    }

    /// Returns whether an adoption lacks the inventory of the gateway `name`.
    pub fn needs_gateway_inventory(&self, name: &str) -> bool {
        self.cluster.adoption.as_ref().is_some_and(|it| !it.answered_gateways.contains(name))
    }

    /// Returns whether an adoption lacks the inventory of the agent of `host`.
    pub fn needs_agent_inventory(&self, host: &str) -> bool {
        self.cluster.adoption.as_ref().is_some_and(|it| !it.answered_hosts.contains(host))
            || self.cluster.unanswered_hosts.contains(host)
    }

    /// Returns whether an adoption lacks the inventory of an instance, and can record it.
    pub fn needs_instance_inventory(&self, instance_id: InstanceId) -> bool {
        self.cluster.is_version_3()
            && self
                .cluster
                .adoption
                .as_ref()
                .is_some_and(|it| !it.answers.contains_key(&instance_id))
    }

    pub(super) fn record_instance_inventory(
        &mut self,
        service_id: ServiceId,
        instance_id: InstanceId,
        mut inventory: InstanceInventory,
    ) {
        let version = self.version().0;
        let Some(adoption) = &mut self.cluster.adoption else { return };
        // The restore has skipped every number that the lost cluster can have issued.
        inventory.route.take_if(|route| {
            let epochs = iter_placements(route).map(|placement| placement.epoch.0);
            route.service_id != service_id
                || epochs.chain([route.version.0, route.generation.0]).any(|it| it > version)
        });
        adoption.answers.insert(instance_id, (service_id, inventory));
        adoption.losses.clear();
    }

    pub(super) fn record_gateway_inventory(&mut self, name: String, inventory: GatewayInventory) {
        let Ok(group) = self.get_gateway_group(&name).map(str::to_owned) else { return };
        let adoption = self.cluster.adoption.as_ref().filter(|_| self.cluster.is_version_4());
        if adoption.is_some_and(|it| it.quic_secret == inventory.quic_secret) {
            self.cluster
                .adoption
                .iter_mut()
                .for_each(|it| it.listed_groups.extend([group.clone()]));
            self.merge_gateway_inventory(&name, &inventory);
        }
        let Some(adoption) = &mut self.cluster.adoption else { return };
        adoption.answered_gateways.insert(name);
        adoption.losses.clear();
        let latest_version =
            adoption.views.get(&group).map_or(adoption.backup_version, |it| it.version);
        if inventory.quic_secret == adoption.quic_secret && inventory.version > latest_version {
            adoption.views.insert(group, inventory);
        }
    }

    pub(super) fn record_agent_inventory(&mut self, host: String, inventory: AgentInventory) {
        let cluster = &mut self.cluster;
        if cluster.unanswered_hosts.remove(&host) && cluster.adoption.is_none() {
            return self.merge_late_inventory(&host, inventory);
        }
        let Some((adoption, record)) = cluster.adoption.as_mut().zip(cluster.hosts.get_mut(&host))
        else {
            return;
        };
        record.registration.origin = record.registration.origin.or(inventory.origin);
        adoption.has_revocations |= inventory.has_revocations();
        for &directory in &inventory.directories {
            let copy = crate::service::FileCopy::from_inventory(&host, directory);
            if adoption.files.get(&directory.service_id).is_none_or(|it| copy.is_later_than(it)) {
                adoption.files.insert(directory.service_id, copy);
            }
        }
        let instances = inventory.instances.into_iter();
        adoption.instances.extend(instances.map(|it| (it.instance_id, (host.clone(), it))));
        cluster.restored_hosts.remove(&host);
        adoption.answered_hosts.insert(host);
        adoption.losses.clear();
        if inventory.revocations != Default::default() {
            self.adopt_revocations(inventory.revocations);
        }
    }

    /// Stops waiting for a gateway that an operator removes. Returns whether it was awaited.
    pub(super) fn skip_gateway_inventory(&mut self, name: &str) -> bool {
        let adoption = self.cluster.adoption.as_ref();
        adoption.is_some_and(|it| it.list_awaited_gateways(&self.cluster).contains(&name))
            && self
                .cluster
                .adoption
                .as_mut()
                .is_some_and(|it| it.answered_gateways.insert(name.to_owned()))
    }

    pub(super) fn finish_adoption(&mut self) {
        let adoption = self.cluster.adoption.as_ref();
        if !adoption.is_some_and(|it| it.list_awaited_gateways(&self.cluster).is_empty()) {
            return;
        }
        let losses = self.list_adoption_losses();
        match &mut self.cluster.adoption {
            Some(adoption) if !losses.is_empty() => adoption.losses = losses,
            _ => self.adopt_services(),
        }
    }

    pub(super) fn adopt_services(&mut self) {
        let Some(mut adoption) = self.cluster.adoption.take() else { return };
        if let Some(latest_version) = adoption.views.values().map(|view| view.version).max() {
            self.cluster.version.0 = self.cluster.version.0.max(latest_version.0 + 1);
        }
        let routes: BTreeMap<_, _> =
            adoption.resolve_routes().into_iter().map(|(id, route)| (id, route.clone())).collect();
        let mut services = std::mem::take(&mut adoption.services);
        for (service_id, copy) in std::mem::take(&mut adoption.files) {
            if let Some(service) = services.get_mut(&service_id) {
                service.files.adopt_copy(copy);
            }
        }
        let is_version_4 = self.cluster.is_version_4();
        let backup_urls: BTreeMap<_, _> =
            services.iter().map(|(&id, service)| (id, service.spec.listen.clone())).collect();
        let mut replicas: BTreeMap<_, _> = (services.iter())
            .filter(|(id, service)| routes.get(id) == Some(&service.route))
            .map(|(&id, service)| (id, service.build_summary().replica))
            .collect();
        if is_version_4 {
            self.adopt_settings(&mut adoption);
            for service in services.values_mut() {
                let is_live = (service.route.holder.map(|it| it.instance_id)).is_some_and(|id| {
                    adoption.answers.contains_key(&id) && !adoption.has_ended(id)
                });
                // The lost cluster would have sent the end of the trial to the gateways.
                let group = service.spec.group_name();
                let is_current = adoption.listed_groups.contains(group)
                    && !adoption.views.contains_key(group)
                    && routes.get(&service.id()) == Some(&service.route);
                if !is_live && !is_current {
                    service.mark_trial_unverified();
                }
            }
        }
        // These go first, so that a live service keeps a name or URL that a deleted one had.
        for (group, view) in &adoption.views {
            for entry in &view.services {
                let service = services.remove(&entry.route.service_id);
                let route = &routes[&entry.route.service_id];
                if let Some(summary) = entry.summary.as_ref().filter(|_| *route == entry.route) {
                    replicas.insert(route.service_id, summary.replica);
                }
                let result = (service
                    .map_or_else(|| self.rebuild_service(entry, route, group, &adoption), Ok))
                .and_then(|service| self.adopt_service(service, entry, route, &adoption));
                self.record_if_skipped(&format!("service {}", entry.name), result);
            }
        }
        for mut service in services.into_values() {
            match routes.get(&service.id()) {
                Some(route) if *route == service.route => service.adopt_replicas(&adoption),
                Some(route) => self.adopt_route(&mut service, route, None, &adoption),
                // A later view lacks the service, so it was deleted, and its holder told to stop.
                None if self.cluster.is_version_3()
                    && service.spec.labels.contains_key(TEMPLATE_LABEL) =>
                {
                    continue;
                }
                None => service.instances.clear(),
            }
            if is_version_4
                && !adoption.is_forced
                && !routes.contains_key(&service.id())
                && let Some(other) =
                    self.find_shadowed_service(&service.spec, |id| backup_urls.get(id))
            {
                let message =
                    format!("it would take clients of service {other}, which needs force");
                let error = ApiError::new(ErrorCode::Refused, message);
                self.record_if_skipped(&format!("service {}", service.spec.name), Err(error));
                continue;
            }
            let _ = self.restore_or_skip_service(service);
        }
        for (service_id, replica) in replicas {
            if let Some(replica) = replica.filter(|_| is_version_4) {
                self.update_service(service_id, |service, cluster| {
                    service.adopt_replica(replica, &adoption, cluster)
                });
            }
        }
        if self.cluster.policy.policy.is_none()
            || adoption.is_forced
            || !self.cluster.is_version_3()
        {
            let _ = self.restore_policy(adoption.policy.policy);
            if is_version_4 {
                self.cluster.policy.halt_reason = adoption.policy.halt_reason;
            }
        }
        self.fence_lost_history();
        self.invalidate_views();
    }

    fn adopt_service(
        &mut self,
        mut service: Box<ServiceRecord>,
        entry: &InventoryService,
        route: &Route,
        adoption: &Adoption,
    ) -> Result<(), ApiError> {
        // The backup's URLs may belong to another service by now.
        service.spec.listen = entry.listen.clone();
        self.adopt_route(&mut service, route, Some(entry), adoption);
        self.restore_service(service)
    }

    fn adopt_route(
        &mut self,
        service: &mut ServiceRecord,
        route: &Route,
        entry: Option<&InventoryService>,
        adoption: &Adoption,
    ) {
        if service.adopt_route(route, entry, adoption, &mut self.cluster).is_none() {
            service.instances.clear();
        }
    }

    fn has_silent_agent(&self, route: &Route, adoption: &Adoption) -> bool {
        let answer = route.holder.and_then(|holder| adoption.answers.get(&holder.instance_id));
        answer.is_some_and(|(_, it)| {
            self.cluster.hosts.contains_key(&it.host) && !adoption.answered_hosts.contains(&it.host)
        })
    }

    /// Builds the record of a service that was created after the backup. Its labels and join tokens
    /// are lost.
    fn rebuild_service(
        &self,
        entry: &InventoryService,
        route: &Route,
        group: &str,
        adoption: &Adoption,
    ) -> Result<Box<ServiceRecord>, ApiError> {
        let mut listed = route.holder.map(|holder| adoption.instances.get(&holder.instance_id));
        let mut is_external = listed == Some(None) && !self.has_silent_agent(route, adoption);
        if let Some(summary) = &entry.summary {
            is_external = !summary.has_agent;
            // A service without a holder may have an instance that is starting.
            let mut instances = adoption.instances.values();
            listed = listed.or_else(|| {
                Some(instances.find(|(_, it)| it.service_id == Some(route.service_id)))
            });
        } else if let Some(holder) = route.holder.filter(|_| self.cluster.is_version_4()) {
            is_external &= adoption.answers.contains_key(&holder.instance_id)
                && !self.cluster.pools.keys().any(|pool| pool.contains(holder.private_address));
        }
        let (command, environment, working_directory) = match listed {
            Some(Some((_, instance))) if !instance.command.is_empty() => (
                instance.command.clone(),
                instance.environment.clone(),
                instance.working_directory.clone(),
            ),
            _ if is_external => Default::default(),
            _ => {
                let message = "it was created after the backup, and no agent knows its command";
                return Err(ApiError::new(ErrorCode::NotFound, message));
            }
        };
        let (name, listen, group) =
            (entry.name.clone(), entry.listen.clone(), Some(group.to_owned()));
        let spec = ServiceSpec {
            name,
            listen,
            command,
            environment,
            working_directory,
            group,
            ..ServiceSpec::default()
        };
        Ok(Box::new(ServiceRecord::new(entry.route.service_id, spec, self.version())))
    }
}
