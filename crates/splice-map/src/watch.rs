//! The views of gateways, agents and instances.
//!
//! A watcher pulls: each call returns one event that brings it from `since` to the current
//! version. A slow watcher therefore gets coalesced deltas and needs no queue.

use ipnet::IpNet;
use splice_api::{
    AddressPool, AgentInstance, AgentOrigin, AgentView, ApiError, ClusterSummary, Directive,
    ErrorCode, GatewayGroup, GatewayService, GatewayView, InstanceView, WatchEvent,
};
use splice_proto::{
    id::{Epoch, InstanceId, MapVersion},
    route::GatewayRoster,
};

use crate::{
    RouteMap,
    service::{InstanceRecord, Revision, ServiceRecord},
    state::Group,
};

impl RouteMap {
    /// Returns the group of a registered gateway.
    pub fn get_gateway_group(&self, name: &str) -> Result<&str, ApiError> {
        self.cluster.get_gateway(name).map(|(group, _)| group)
    }

    /// Returns a gateway's next event, which is the same for every gateway of its group.
    pub fn watch_gateway(
        &self,
        name: &str,
        since: Option<MapVersion>,
    ) -> Result<WatchEvent<GatewayView>, ApiError> {
        let version = self.check_not_behind(since)?;
        let group_name = self.get_gateway_group(name)?;
        self.cluster.check_adoption_finished(ErrorCode::Conflict)?;
        let group = self.cluster.get_group(group_name);
        let mut view = GatewayView::default();
        let Some(changes) =
            since.and_then(|since| self.group_changes.get_changes(group_name, since))
        else {
            view.group = Some(self.describe_group(group));
            view.bans = self.get_ban_changes(None);
            view.former_flows = self.get_former_flow_changes(group_name, None);
            view.services = (self.services.values())
                .filter(|service| !service.is_deleted && service.spec.group_name() == group_name)
                .map(|service| describe_gateway_service(service, &self.cluster))
                .collect();
            view.fences = (self.index.unfenced.iter().map(|id| &self.services[id]))
                .filter(|service| service.spec.group_name() == group_name)
                .filter_map(|service| service.describe_fence())
                .collect();
            return Ok(WatchEvent::Snapshot { version, view });
        };
        view.group =
            (Some(self.get_settings_version()) > since).then(|| self.describe_group(group));
        view.bans = self.get_ban_changes(since);
        view.former_flows = self.get_former_flow_changes(group_name, since);
        for service_id in changes {
            view.fences.extend(self.services.get(&service_id).and_then(|it| it.describe_fence()));
            match self.services.get(&service_id).filter(|service| !service.is_deleted) {
                Some(service) => {
                    view.services.push(describe_gateway_service(service, &self.cluster))
                }
                None => view.removed_services.push(service_id),
            }
        }
        Ok(build_delta(version, view))
    }

    /// Returns the next event of the agent of `host`.
    pub fn watch_agent(
        &self,
        host: &str,
        since: Option<MapVersion>,
    ) -> Result<WatchEvent<AgentView>, ApiError> {
        let version = self.check_not_behind(since)?;
        let origin = self.cluster.get_host(host)?.registration.origin;
        if self.needs_host_registration(host) {
            let message = format!("host {host} must register again after a restore");
            return Err(ApiError::new(ErrorCode::NotFound, message));
        }
        self.cluster.check_adoption_finished(ErrorCode::Conflict)?;
        if self.needs_agent_inventory(host) {
            let message = format!("host {host} must list its instances after a restore");
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        let has_revocation = Some(self.keys().revocation_version) > since;
        Ok(match since.and_then(|since| self.host_changes.get_changes(host, since)) {
            Some(changes) if changes.is_empty() && !has_revocation => {
                WatchEvent::Keepalive { version }
            }
            Some(changes) => {
                let revocations = has_revocation.then(|| self.keys().copy_revocations());
                let view = AgentView { revocations, ..self.build_agent_view(&changes, origin) };
                WatchEvent::Delta { version, view }
            }
            None => {
                let instances = self.index.host_instances.get(host).into_iter().flatten();
                // The agent's copy may be that of a lost cluster, which this one has yet to restore.
                let revocations = Some(self.keys().copy_revocations()).filter(|it| {
                    !(self.cluster.is_unused
                        && it.keys.is_empty()
                        && it.min_issue_times_s.is_empty())
                });
                let cluster_id =
                    self.cluster.quic_secret.map(|it| crc32fast::hash(&it.0.to_le_bytes()));
                let view = AgentView {
                    revocations,
                    cluster_id,
                    ..self.build_agent_view(instances, origin)
                };
                WatchEvent::Snapshot { version, view }
            }
        })
    }

    /// Returns an instance's next event. An instance that the map does not list must stop.
    pub fn watch_instance(
        &self,
        instance_id: InstanceId,
        since: Option<MapVersion>,
    ) -> Result<WatchEvent<InstanceView>, ApiError> {
        let version = self.check_not_behind(since)?;
        self.cluster.check_adoption_finished(ErrorCode::Conflict)?;
        if self.may_await_restore() {
            let message = "the instance belongs to a lost control cluster: restore its backup";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        let Some((service, instance)) = self.find_instance(instance_id) else {
            let view = InstanceView {
                route: None,
                roster: GatewayRoster::default(),
                directive: Directive::Stop,
                activity_query: None,
                propagated_epoch: Epoch::default(),
                should_send_heartbeats: false,
                is_service_deleted: false,
                can_finish: false,
                is_finished: false,
                refusals: Default::default(),
                is_move_urgent: false,
                revoked_key_ids: Vec::new(),
                is_replicated: false,
                should_report_replica_support: false,
                replica: None,
                dropped_replica_epoch: Epoch::default(),
                replica_query: None,
                peer_silence_timeout_ms: None,
                is_replica_probed: false,
                accepts_move_protection: false,
                next_replica: None,
                min_redirect_epoch: None,
                accepts_termination_deadline: false,
                recorded_program: None,
                is_holder_departing: false,
                may_retain_state: false,
                recalled_epoch: Epoch::default(),
                next_address: None,
                outbound: Default::default(),
            };
            return Ok(WatchEvent::Snapshot { version, view });
        };
        let group = self.cluster.get_group(service.spec.group_name());
        let outbound_version = service.get_outbound_version(&self.cluster);
        if since >= Some(service.view_version.max(group.roster_version).max(outbound_version)) {
            return Ok(WatchEvent::Keepalive { version });
        }
        let query = service.recovery.query.filter(|query| query.instance_id == instance_id);
        let view = InstanceView {
            route: Some(service.route.clone()),
            // The holder's answer to the higher version shows that its event loop runs.
            roster: GatewayRoster {
                version: group.roster_version.max(service.recovery.fault_version),
                ..group.to_roster()
            },
            directive: instance.directive,
            activity_query: query.map(|query| query.version),
            propagated_epoch: service.propagated_epoch,
            should_send_heartbeats: service.is_unsupervised(instance, &self.cluster)
                || (service.is_holder(instance_id)
                    && (service.get_open_trial().is_some() || service.recovery.is_holder_hung())),
            revoked_key_ids: self.keys().list_revoked_gateway_keys(),
            is_service_deleted: service.is_deleted,
            can_finish: true,
            is_finished: service.recovery.is_finished,
            refusals: service.ownership.refusals.clone(),
            is_move_urgent: service.is_move_urgent(&self.cluster),
            is_replicated: service.is_replicated(),
            should_report_replica_support: service.is_replicated()
                && instance.replica_support.is_none(),
            replica: service.replication.get_ready_placement(),
            dropped_replica_epoch: service.replication.dropped_epoch,
            replica_query: service.get_replica_query(instance_id),
            peer_silence_timeout_ms: service.get_silence_timeout_ms(&self.cluster),
            is_replica_probed: service.is_replica_probed(&self.cluster),
            accepts_move_protection: service.is_replicated() && self.cluster.is_version_4(),
            next_replica: service.replication.next_replica.as_ref().map(|it| it.placement),
            min_redirect_epoch: self.cluster.is_version_4().then_some(service.redirects.min_epoch),
            accepts_termination_deadline: self.cluster.is_version_5(),
            recorded_program: self.cluster.is_version_5().then_some(splice_api::RecordedProgram {
                moves_as_image: instance.moves_as_image,
                has_adapter: instance.adapter.is_some(),
                has_move_refusal: instance.move_refusal.is_some(),
            }),
            is_holder_departing: service.is_holder_departing(),
            may_retain_state: service.may_retain_state(&self.cluster),
            recalled_epoch: service.recovery.recalled_epoch,
            next_address: instance.get_next_address(),
            outbound: service.describe_outbound_view(&self.cluster),
        };
        Ok(WatchEvent::Snapshot { version, view })
    }

    /// Returns the current version, unless the watcher has seen a later one. An adoption asks
    /// such a watcher for its inventory too.
    pub fn check_not_behind(&self, since: Option<MapVersion>) -> Result<MapVersion, ApiError> {
        let version = self.version();
        match since {
            Some(since) if since > version && self.cluster.adoption.is_none() => {
                Err(ApiError::new(
                    ErrorCode::Unavailable,
                    format!("this node has map version {version}, below the watcher's {since}"),
                ))
            }
            _ => Ok(version),
        }
    }

    /// Returns the version that last changed a `GatewayGroup`, which summarizes the whole cluster.
    fn get_settings_version(&self) -> MapVersion {
        let cluster = &self.cluster;
        (cluster.groups.values().map(|group| group.settings_version))
            .chain([
                cluster.policy.version,
                cluster.cordon_version,
                cluster.safeguard_version,
                cluster.outbound.version,
            ])
            .fold(cluster.keys.revocation_version, Ord::max)
    }

    fn build_summary(&self) -> ClusterSummary {
        let cluster = &self.cluster;
        let list_names =
            |group: &Group| group.iter_registered().map(|it| it.peer.name.clone()).collect();
        let cordoned_hosts = cluster.hosts.iter().filter(|(_, host)| host.is_cordoned);
        ClusterSummary {
            revocations: cluster.keys.copy_revocations(),
            gateways: cluster
                .groups
                .iter()
                .map(|(name, it)| (name.clone(), list_names(it)))
                .collect(),
            cordoned_hosts: cordoned_hosts.map(|(name, _)| name.clone()).collect(),
            policy: cluster.policy.policy.clone(),
            safeguards: cluster.copy_safeguards(),
        }
    }

    fn describe_group(&self, group: &Group) -> GatewayGroup {
        let networks = self.cluster.pools.keys().flat_map(AddressPool::to_networks).collect();
        GatewayGroup {
            summary: Some(self.build_summary().into()),
            outbound_destinations: self.cluster.outbound.settings.destinations.clone(),
            public_gateways: group
                .iter_registered()
                .filter_map(|it| it.describe_publicly())
                .collect(),
            peers: group.iter_registered().map(|gateway| gateway.peer.clone()).collect(),
            private_networks: IpNet::aggregate(&networks),
            quic_secret: self.cluster.quic_secret.expect("the first proposal draws the secret"),
        }
    }

    fn build_agent_view<'a>(
        &self,
        ids: impl IntoIterator<Item = &'a InstanceId>,
        origin: Option<AgentOrigin>,
    ) -> AgentView {
        let mut view = AgentView { origin, ..AgentView::default() };
        for &instance_id in ids {
            match self.find_instance(instance_id) {
                Some((service, instance)) => {
                    view.instances.push(self.describe_agent_instance(service, instance))
                }
                None => view.removed_instances.push(instance_id),
            }
        }
        view
    }

    fn describe_agent_instance(
        &self,
        service: &ServiceRecord,
        instance: &InstanceRecord,
    ) -> AgentInstance {
        let Revision { command, environment, working_directory } =
            service.get_revision(instance.build.revision_index);
        // It stands for the first instance of a takeover, which starts the program.
        let is_probe = service.recovery.probe_id == Some(instance.id());
        AgentInstance {
            instance_id: instance.id(),
            service_id: service.id(),
            service_name: service.spec.name.clone(),
            command,
            environment,
            working_directory,
            addresses: instance.addresses.clone(),
            directive: instance.directive,
            pid: instance.pid,
            program_digest: Some(instance.build.program_digest)
                .filter(|_| is_probe || !service.is_image_target(instance)),
            running_program_digest: Some(service.revisions.running.program_digest)
                .filter(|_| instance.pid.is_none()),
            is_redirect_extended: instance.is_redirect_extended,
            failed_program_digests: service.list_forbidden_programs(instance, &self.cluster),
            is_suspected: service.list_suspects(&self.cluster).contains(&Some(instance.id())),
            files: self.cluster.is_version_6().then(|| service.describe_files(instance)),
        }
    }
}

fn describe_gateway_service(
    service: &ServiceRecord,
    cluster: &crate::state::Cluster,
) -> GatewayService {
    let refusals = &service.ownership.refusals;
    GatewayService {
        name: service.spec.name.clone(),
        listen: service.spec.listen.clone(),
        preferred_gateways: service.preferred_gateways.clone(),
        pending_listen: service.ownership.list_pending_urls(),
        refusals: (refusals.version > MapVersion(0)).then(|| refusals.clone().into()),
        route: service.route.clone(),
        summary: Some(service.build_summary()),
        outbound: service.describe_outbound_access(cluster),
        dropped_replica_epoch: service.get_relayed_drop(),
        queried_replica: service.get_queried_replica(),
        is_holder_suspected: service.suspected_version.is_some(),
    }
}

fn build_delta<View: Default + PartialEq>(version: MapVersion, view: View) -> WatchEvent<View> {
    if view == View::default() {
        WatchEvent::Keepalive { version }
    } else {
        WatchEvent::Delta { version, view }
    }
}
