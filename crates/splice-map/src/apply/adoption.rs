//! Finishes a restore into an empty control cluster with the holders that are live now.
//!
//! Until then the map has no services, and sends no views. Gateways and instances carry on as in
//! any outage of control.

use splice_api::{
    AgentInventory, ApiError, ErrorCode, GatewayInventory, InventoryService, ServiceSpec,
};

use crate::{Command, RouteMap, service::ServiceRecord, state::Adoption};

impl RouteMap {
    /// Fails with `ErrorCode::Unavailable` if `command` must wait for the end of an adoption.
    pub fn check_command(&self, command: &Command) -> Result<(), ApiError> {
        match command {
            Command::RegisterHost { .. }
            | Command::RemoveHost { .. }
            | Command::RegisterGateway { .. }
            | Command::RemoveGateway { .. }
            | Command::RecordAudit { .. }
            | Command::RecordKey(_)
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
    }

    pub(super) fn record_gateway_inventory(&mut self, name: String, inventory: GatewayInventory) {
        let Ok(group) = self.get_gateway_group(&name).map(str::to_owned) else { return };
        let Some(adoption) = &mut self.cluster.adoption else { return };
        adoption.answered_gateways.insert(name);
        let latest_version =
            adoption.views.get(&group).map_or(adoption.backup_version, |it| it.version);
        if inventory.quic_secret == adoption.quic_secret && inventory.version > latest_version {
            adoption.views.insert(group, inventory);
        }
    }

    pub(super) fn record_agent_inventory(&mut self, host: String, inventory: AgentInventory) {
        let cluster = &mut self.cluster;
        let Some((adoption, record)) = cluster.adoption.as_mut().zip(cluster.hosts.get_mut(&host))
        else {
            return;
        };
        record.registration.origin = record.registration.origin.or(inventory.origin);
        let instances = inventory.instances.into_iter();
        adoption.instances.extend(instances.map(|it| (it.instance_id, (host.clone(), it))));
        adoption.answered_hosts.insert(host);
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
        let is_due = adoption.is_some_and(|it| it.list_awaited_gateways(&self.cluster).is_empty());
        let Some(mut adoption) = self.cluster.adoption.take_if(|_| is_due) else { return };
        if let Some(latest_version) = adoption.views.values().map(|view| view.version).max() {
            self.cluster.version.0 = self.cluster.version.0.max(latest_version.0 + 1);
        }
        let mut services = std::mem::take(&mut adoption.services);
        // These go first, so that a live service keeps a name or URL that a deleted one had.
        for (group, view) in &adoption.views {
            for entry in &view.services {
                let service = services.remove(&entry.route.service_id);
                let result = (service
                    .map_or_else(|| self.rebuild_service(entry, group, &adoption), Ok))
                .and_then(|service| self.adopt_service(service, entry, &adoption));
                self.record_if_skipped(&format!("service {}", entry.name), result);
            }
        }
        for mut service in services.into_values() {
            // A later view lacks the service, so it was deleted, and its holder told to stop.
            if adoption.views.contains_key(service.spec.group_name()) {
                service.instances.clear();
            }
            self.restore_or_skip_service(service);
        }
        self.restore_policy(adoption.policy.policy);
        self.fence_lost_history();
        self.invalidate_views();
    }

    fn adopt_service(
        &mut self,
        mut service: Box<ServiceRecord>,
        entry: &InventoryService,
        adoption: &Adoption,
    ) -> Result<(), ApiError> {
        // The backup's URLs may belong to another service by now.
        service.spec.listen = entry.listen.clone();
        if service.adopt_route(&entry.route, adoption, &mut self.cluster).is_none() {
            service.instances.clear();
        }
        self.restore_service(service)
    }

    /// Builds the record of a service that was created after the backup. Its labels and join tokens
    /// are lost.
    fn rebuild_service(
        &self,
        entry: &InventoryService,
        group: &str,
        adoption: &Adoption,
    ) -> Result<Box<ServiceRecord>, ApiError> {
        let listed = entry.route.holder.map(|holder| adoption.instances.get(&holder.instance_id));
        let (command, environment, working_directory) = match listed {
            Some(Some((_, instance))) if !instance.command.is_empty() => (
                instance.command.clone(),
                instance.environment.clone(),
                instance.working_directory.clone(),
            ),
            Some(None) => Default::default(),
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
