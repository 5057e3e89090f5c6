//! Registering, cordoning and removing hosts and gateways.

use splice_api::{
    ApiError, DEFAULT_GROUP, ErrorCode, GatewayPeer, GatewayRegistration, HostRegistration,
    InstanceReport, validate_name,
};
use splice_proto::id::{Incarnation, InstanceId};

use crate::{
    RouteMap, Topic,
    service::ServiceRecord,
    state::{Allocator, Cluster, GatewayRecord, Group, HostRecord, not_found_error},
};

const MAX_CLOSE_OVER_MS: u64 = 7 * 24 * 3_600_000;

impl RouteMap {
    pub(super) fn register_host(
        &mut self,
        name: String,
        registration: HostRegistration,
    ) -> Result<(), ApiError> {
        validate_name("host", &name)?;
        if let Some(domain) = &registration.failure_domain {
            validate_name("failure domain", domain)?;
        }
        self.remove_outdated_hosts(&name, registration.pool)?;
        self.check_pool(&name, &registration)?;
        self.cluster.restored_hosts.remove(&name);
        let pool = registration.pool;
        match self.cluster.hosts.get_mut(&name) {
            Some(host) => {
                let previous = std::mem::replace(&mut host.registration, registration);
                self.remove_pool_if_unused(&previous);
            }
            None => {
                let host = HostRecord {
                    registration,
                    is_cordoned: false,
                    is_silent: false,
                    health: Default::default(),
                };
                self.cluster.hosts.insert(name, host);
            }
        }
        if let std::collections::btree_map::Entry::Vacant(entry) = self.cluster.pools.entry(pool) {
            entry.insert(Allocator::new(pool));
            self.update_groups(|_| true);
        }
        Ok(())
    }

    pub(super) fn cordon_host(&mut self, name: &str, is_cordoned: bool) -> Result<(), ApiError> {
        let host = self.cluster.hosts.get_mut(name).ok_or_else(|| not_found_error("host", name))?;
        if std::mem::replace(&mut host.is_cordoned, is_cordoned) != is_cordoned {
            self.cluster.cordon_version = self.cluster.version;
        }
        Ok(())
    }

    pub(super) fn set_host_silent(&mut self, name: &str, is_silent: bool) {
        let Some(host) = self.cluster.hosts.get_mut(name) else { return };
        host.is_silent = is_silent;
        // A start that failed because the agent was silent says nothing about later ones.
        self.cluster.end_quarantine(name);
        self.update_host_instances(name, |service, _, cluster| {
            service.recovery.start_failure_hosts.retain(|host| host != name);
            service.view_version = cluster.version;
        });
    }

    pub(super) fn remove_host(&mut self, name: &str, force: bool) -> Result<(), ApiError> {
        self.cluster.get_host(name)?;
        // A source that only redirects outlasts its evacuation, and has no state to lose. In a shared
        // pool, another host could get the address that it still has.
        let can_ignore = self.cluster.is_version_4() && !self.cluster.has_shared_pool(name);
        let instance_ids = self.index.host_instances.get(name).into_iter().flatten();
        let is_ignored = |id| {
            can_ignore
                && self.find_instance(id).is_some_and(|(service, it)| service.is_past_source(it))
        };
        let instance_count = instance_ids.filter(|&&id| !is_ignored(id)).count();
        if instance_count > 0 && !force {
            let message = format!(
                "host {name} has {instance_count} instances: evacuate it, or use force if it is \
                 powered off"
            );
            return Err(ApiError::new(ErrorCode::Refused, message));
        }
        self.update_host_instances(name, |service, instance_id, cluster| {
            let reason = "an operator removed the host";
            if service.is_holder(instance_id) {
                service.promote_replica(reason, cluster);
            }
            service.handle_exit(instance_id, reason.to_owned(), None, cluster);
        });
        if let Some(host) = self.cluster.hosts.remove(name) {
            self.remove_pool_if_unused(&host.registration);
        }
        self.cluster.topics.push(Topic::Host(name.to_owned()));
        Ok(())
    }

    pub(super) fn register_gateway(
        &mut self,
        name: String,
        registration: GatewayRegistration,
    ) -> Result<(), ApiError> {
        let GatewayRegistration { group, lock_id, forwarding_address, machine_id } = registration;
        let group_name = group.unwrap_or_else(|| DEFAULT_GROUP.to_owned());
        validate_name("gateway", &name)?;
        validate_name("group", &group_name)?;
        let version = self.version();
        let old_peer = self.cluster.get_gateway(&name).ok().map(|(_, old)| &old.peer);
        let is_draining = old_peer.is_some_and(|peer| peer.is_draining);
        let close_over_ms = old_peer.and_then(|peer| peer.close_over_ms);
        let lost_incarnations = old_peer.map_or(Vec::new(), |peer| peer.lost_incarnations.clone());
        self.unregister_gateway(&name);
        self.cluster.flows.record_registration(&name, true, self.cluster.time_ms);
        self.cluster.expired_gateways.remove(&name);
        let was_drained = self.cluster.drained_expired_gateways.remove(&name);
        let is_draining = is_draining || was_drained && self.cluster.is_version_4();

        // The process that holds the lock may be the one that ran the last incarnation, so it
        // inherits that incarnation's duty to confirm fences.
        let mut registered_version = version;
        for group in self.cluster.groups.values_mut() {
            let is_predecessor = |old: &mut GatewayRecord| {
                old.peer.name == name && lock_id.is_some() && old.lock_id == lock_id
            };
            for old in group.gateways.extract_if(.., is_predecessor) {
                registered_version = registered_version.min(old.registered_version);
            }
        }
        let incarnation = Incarnation(version.0);
        let peer = GatewayPeer {
            name,
            incarnation,
            forwarding_address,
            is_draining,
            close_over_ms,
            lost_incarnations,
        };
        let group = self.cluster.groups.entry(group_name).or_insert_with(Group::new);
        let record = GatewayRecord {
            peer,
            lock_id,
            registered_version,
            removed_version: None,
            machine_id,
            is_stopped: false,
            steering: Default::default(),
        };
        group.gateways.push(record);
        group.roster_version = version;
        self.update_groups(|group| group.roster_version == version);
        self.prune_removed_gateways();
        Ok(())
    }

    /// Takes a gateway off the roster, with no assumption that its process has exited.
    pub(super) fn unregister_gateway(&mut self, name: &str) {
        self.cluster.flows.record_registration(name, false, self.cluster.time_ms);
        let version = self.version();
        self.update_groups(|group| {
            let Some(gateway) = find_registered(group, name) else { return false };
            gateway.removed_version = Some(version);
            group.roster_version = version;
            true
        });
    }

    pub(super) fn drain_gateway(
        &mut self,
        name: &str,
        is_draining: bool,
        close_over_ms: Option<u64>,
    ) -> Result<(), ApiError> {
        if !is_draining
            && self.cluster.is_version_4()
            && self.cluster.drained_expired_gateways.remove(name)
        {
            return Ok(());
        }
        self.cluster.get_gateway(name)?;
        if close_over_ms.is_some_and(|it| it > MAX_CLOSE_OVER_MS) {
            let message = format!("close_over_ms exceeds {MAX_CLOSE_OVER_MS}, which is 7 days");
            return Err(ApiError::new(ErrorCode::InvalidRequest, message));
        }
        self.update_groups(|group| {
            let Some(gateway) = find_registered(group, name) else { return false };
            (gateway.peer.is_draining, gateway.peer.close_over_ms) = (is_draining, close_over_ms);
            true
        });
        Ok(())
    }

    /// Returns whether a removal of the gateway `name` would leave its current incarnation alone.
    pub fn has_replaced_gateway(&self, name: &str) -> bool {
        let mut gateways = self.cluster.groups.values().flat_map(|group| &group.gateways);
        gateways.any(|gateway| gateway.peer.name == name && gateway.removed_version.is_some())
    }

    /// Deletes the replaced or expired incarnations of `name` or, if there are none, the current
    /// one. An operator's word about a lost machine thus does not extend to its replacement.
    pub(super) fn remove_gateway(&mut self, name: &str) -> Result<(), ApiError> {
        let has_expired = self.cluster.expired_gateways.remove(name);
        self.cluster.drained_expired_gateways.remove(name);
        if self.skip_gateway_inventory(name) && self.cluster.get_gateway(name).is_err() {
            return Ok(());
        }
        let is_removed = |gateway: &GatewayRecord| {
            gateway.peer.name == name && gateway.removed_version.is_some()
        };
        if !has_expired
            && !self.cluster.groups.values().flat_map(|group| &group.gateways).any(is_removed)
        {
            self.cluster.get_gateway(name)?;
            self.unregister_gateway(name);
        }
        for group in self.cluster.groups.values_mut() {
            group.gateways.retain(|gateway| !is_removed(gateway));
        }
        self.cluster.flows.record_removal(name, self.cluster.time_ms);
        if self.cluster.get_gateway(name).is_err() {
            self.cluster.movable_ips.remove_owner(name);
        }
        Ok(())
    }

    /// Calls `update` on each group, and publishes those for which it returns `true`.
    pub(crate) fn update_groups(&mut self, mut update: impl FnMut(&mut Group) -> bool) {
        let Cluster { version, groups, topics, .. } = &mut self.cluster;
        for (name, group) in groups {
            if update(group) {
                group.settings_version = *version;
                topics.push(Topic::Group(name.clone()));
                topics.extend((group.roster_version == *version).then_some(Topic::Roster));
            }
        }
    }

    /// Returns whether `reports` only acknowledge rosters on which no decision depends.
    ///
    /// An instance's roster version is compared only with the versions of gateways' removals and of
    /// its service's fault, and any later one of those exceeds this map's version. A restore can
    /// add an earlier removal, but it also makes every instance acknowledge a new roster.
    pub fn are_reports_redundant(
        &self,
        instance_id: InstanceId,
        reports: &[InstanceReport],
    ) -> bool {
        let Some((service, instance)) = self.find_instance(instance_id) else { return false };
        reports.iter().all(|report| {
            let InstanceReport::RosterApplied { version } = *report else { return false };
            let gateways = self.cluster.groups.values().flat_map(|group| &group.gateways);
            let mut awaited_versions = gateways
                .filter_map(|gateway| gateway.removed_version)
                .chain([service.recovery.fault_version]);
            version <= self.version()
                && !awaited_versions.any(|it| instance.roster_version < it && it <= version)
        })
    }

    /// Deletes the removed gateways that every instance rejects.
    pub(super) fn prune_removed_gateways(&mut self) {
        let mut gateways = self.cluster.groups.values().flat_map(|group| &group.gateways);
        if gateways.all(|gateway| gateway.removed_version.is_none()) {
            return;
        }
        let version = self.version();
        let mut oldest_rosters = std::collections::BTreeMap::new();
        for service in self.services.values() {
            let oldest = oldest_rosters.entry(service.spec.group_name()).or_insert(version);
            let known = service.instances.iter().map(|instance| instance.roster_version);
            let unknown = service.recovery.has_unknown_instances.then(Default::default);
            *oldest = known.chain(unknown).fold(*oldest, Ord::min);
        }
        for (name, group) in &mut self.cluster.groups {
            let oldest = oldest_rosters.get(name.as_str()).copied().unwrap_or(version);
            group.gateways.retain(|gateway| gateway.is_accepted_at(oldest));
        }
    }

    fn check_pool(&self, name: &str, registration: &HostRegistration) -> Result<(), ApiError> {
        let pool = registration.pool;
        for (other_name, other) in &self.cluster.hosts {
            let other_pool = other.registration.pool;
            let message = if other_pool == pool {
                continue;
            } else if other_name == name && self.index.count_instances(name) > 0 {
                format!("host {name} has instances in pool {other_pool}: evacuate it first")
            } else if other_name != name && other_pool.overlaps(&pool) {
                format!("pool {pool} partly overlaps pool {other_pool} of host {other_name}")
            } else {
                continue;
            };
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        Ok(())
    }

    fn remove_pool_if_unused(&mut self, HostRegistration { pool, .. }: &HostRegistration) {
        if self.cluster.hosts.values().all(|host| host.registration.pool != *pool) {
            self.cluster.pools.remove(pool);
            self.update_groups(|_| true);
        }
    }

    /// Releases the replicas on `host`. The scheduler rebuilds them elsewhere. That of a terminating
    /// holder stays until its move ends.
    pub(super) fn release_host_replicas(&mut self, host: &str, force: bool) {
        let replicas: Vec<_> = (self.iter_host_instances(host))
            .filter(|(service, it)| service.is_any_replica(it.id()))
            .map(|(service, it)| (service.id(), service.is_next_replica(it.id())))
            .collect();
        for (service_id, is_next) in replicas {
            self.update_service(service_id, |service, cluster| match is_next {
                true => service.drop_next_replica(),
                false if cluster.is_version_4() && service.is_replica_last_resort() => {}
                false if !force && service.must_await_replica_room(cluster) => {}
                false => service.release_replica(cluster),
            });
        }
    }

    fn update_host_instances(
        &mut self,
        host: &str,
        update: impl Fn(&mut ServiceRecord, InstanceId, &mut Cluster),
    ) {
        for id in self.index.host_instances.get(host).cloned().unwrap_or_default() {
            self.update_by_instance(id, |service, cluster| update(service, id, cluster));
        }
    }
}

fn find_registered<'a>(group: &'a mut Group, name: &str) -> Option<&'a mut GatewayRecord> {
    let mut gateways = group.gateways.iter_mut();
    gateways.find(|gateway| gateway.peer.name == name && gateway.removed_version.is_none())
}
