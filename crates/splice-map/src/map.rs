//! The route map, and the only code that changes a service record in it.

use std::collections::BTreeMap;

use splice_api::{ApiError, ServiceSummary};
use splice_proto::{
    id::{InstanceId, MapVersion, MoveId, ServiceId},
    route::Route,
};

use crate::{
    FormatVersion, Topic,
    apply::PreviousOwnership,
    change_log::ChangeLogs,
    index::{ActivityEntry, Edit, Index, list_activity},
    service::{ActivityQuery, InstanceRecord, MoveRecord, ServiceRecord},
    state::{Cluster, not_found_error},
};

const MIN_FAILOVER_BURST: usize = 256;

pub(crate) type Services = BTreeMap<ServiceId, Box<ServiceRecord>>;

/// The replicated state machine: services, routes, moves, nodes and their history.
pub struct RouteMap {
    pub(crate) cluster: Cluster,
    pub(crate) services: Services,
    pub(crate) index: Index,
    pub(crate) group_changes: ChangeLogs<ServiceId>,
    pub(crate) host_changes: ChangeLogs<InstanceId>,
    pub(crate) ban_changes: ChangeLogs<splice_api::BanKey>,
    pub(crate) flow_changes: ChangeLogs<splice_api::FlowRecord>,
    pub(crate) owner_changes: ChangeLogs<std::net::SocketAddr>,
}

/// What watchers could see of a service before a change.
#[derive(Default)]
struct PreviousView {
    activity: Vec<ActivityEntry>,
    route: Option<Route>,
    suspected_version: Option<MapVersion>,
    query: Option<ActivityQuery>,
    replica_query: Option<MapVersion>,
    silence_timeout_ms: Option<u64>,
    suspect_ids: [Option<InstanceId>; 2],
    relayed_drop: Option<splice_proto::id::Epoch>,
    queried_replica: Option<splice_proto::route::Placement>,
    instances: Vec<InstanceRecord>,
    summary: ServiceSummary,
}

impl Default for RouteMap {
    fn default() -> Self {
        Self::new(FormatVersion::CURRENT)
    }
}

impl RouteMap {
    /// Creates an empty map. One that replays a log from its start needs [`FormatVersion::V1`].
    pub fn new(format_version: FormatVersion) -> Self {
        Self::from_parts(Cluster { format_version, ..Cluster::default() }, Services::new())
    }

    pub fn format_version(&self) -> FormatVersion {
        self.cluster.format_version
    }

    /// Returns the version of the last proposal that succeeded.
    pub fn version(&self) -> MapVersion {
        self.cluster.version
    }

    /// Returns the time of the last proposal.
    pub fn time_ms(&self) -> u64 {
        self.cluster.time_ms
    }

    pub(crate) fn from_parts(cluster: Cluster, services: Services) -> Self {
        let mut index = Index::default();
        for service in services.values() {
            index.edit_definition(Edit::Insert, service);
            index.edit_activity(Edit::Insert, service);
        }
        let group_changes = ChangeLogs::new(cluster.version);
        let host_changes = ChangeLogs::new(cluster.version);
        let ban_changes = ChangeLogs::new(cluster.version);
        let flow_changes = ChangeLogs::new(cluster.version);
        let owner_changes = ChangeLogs::new(cluster.version);
        Self {
            cluster,
            services,
            index,
            flow_changes,
            owner_changes,
            ban_changes,
            group_changes,
            host_changes,
        }
    }

    /// Makes the next event of every gateway and agent a snapshot.
    pub(crate) fn reset_change_logs(&mut self) {
        self.group_changes = ChangeLogs::new(self.version());
        self.host_changes = ChangeLogs::new(self.version());
        self.ban_changes = ChangeLogs::new(self.version());
        self.flow_changes = ChangeLogs::new(self.version());
        self.owner_changes = ChangeLogs::new(self.version());
    }

    pub(crate) fn find_service(&self, name: &str) -> Result<&ServiceRecord, ApiError> {
        let service_id = self.index.names.get(name);
        service_id.map(|id| &*self.services[id]).ok_or_else(|| not_found_error("service", name))
    }

    pub(crate) fn find_instance(
        &self,
        id: InstanceId,
    ) -> Option<(&ServiceRecord, &InstanceRecord)> {
        let service = &self.services[self.index.instances.get(&id)?];
        Some((service, service.get_instance(id)?))
    }

    /// Finds an unfinished move.
    pub(crate) fn find_move(&self, id: MoveId) -> Option<(&ServiceRecord, &MoveRecord)> {
        let service = &self.services[self.index.moves.get(&id)?];
        Some((service, service.get_move(id)?))
    }

    /// Iterates in order of id.
    pub(crate) fn iter_unfinished_moves(&self) -> impl DoubleEndedIterator<Item = &MoveRecord> {
        let moves = self.index.moves.iter();
        moves.filter_map(|(&move_id, service_id)| self.services[service_id].get_move(move_id))
    }

    /// Returns whether so many failovers are being decided that other work would delay them.
    pub fn has_failover_burst(&self) -> bool {
        self.index.queried.len() >= MIN_FAILOVER_BURST
    }

    pub(crate) fn iter_in_transition(&self) -> impl Iterator<Item = &ServiceRecord> {
        self.index.in_transition.iter().map(|service_id| &*self.services[service_id])
    }

    /// Iterates over the instances that the agent of `host` supervises.
    pub(crate) fn iter_host_instances<'a>(
        &'a self,
        host: &str,
    ) -> impl Iterator<Item = (&'a ServiceRecord, &'a InstanceRecord)> + use<'a> {
        let ids = self.index.host_instances.get(host).into_iter().flatten();
        ids.filter_map(|&instance_id| self.find_instance(instance_id))
    }

    /// Returns whether the cluster has had neither a service nor a restore.
    pub(crate) fn may_await_restore(&self) -> bool {
        let cluster = &self.cluster;
        (cluster.is_unused && cluster.version < splice_api::MIN_RESTORED_VERSION)
            || (cluster.has_only_first_proposal() && self.services.is_empty())
    }

    pub(crate) fn insert_service(&mut self, service: Box<ServiceRecord>) {
        let service_id = service.id();
        self.index.edit_definition(Edit::Insert, &service);
        self.services.insert(service_id, service);
        self.cluster.is_unused = false;
        self.publish_service(service_id, &PreviousView::default());
        self.fence_listen_change(service_id, PreviousOwnership::default());
    }

    /// Changes a service's instances, moves or route. Returns `None` if it does not exist.
    pub(crate) fn update_service<T>(
        &mut self,
        service_id: ServiceId,
        update: impl FnOnce(&mut ServiceRecord, &mut Cluster) -> T,
    ) -> Option<T> {
        let service = self.services.get_mut(&service_id)?;
        let previous = PreviousView {
            activity: list_activity(service),
            route: Some(service.route.clone()),
            suspected_version: service.suspected_version,
            query: service.recovery.query,
            replica_query: service.replication.get_query().map(|query| query.version),
            silence_timeout_ms: service.get_silence_timeout_ms(&self.cluster),
            suspect_ids: service.list_suspects(&self.cluster),
            relayed_drop: service.get_relayed_drop(),
            queried_replica: service.get_queried_replica(),
            instances: service.instances.clone(),
            summary: service.build_summary(),
        };
        let result = update(service, &mut self.cluster);
        let is_finished = service.recovery.is_finished;
        self.publish_service(service_id, &previous);
        if is_finished {
            self.delete_finished_service(service_id);
        }
        Some(result)
    }

    /// Like [`Self::update_service`], for a change that includes the definition.
    pub(crate) fn update_definition(
        &mut self,
        service_id: ServiceId,
        update: impl FnOnce(&mut ServiceRecord, &mut Cluster),
    ) {
        let previous = PreviousOwnership::new(&self.services[&service_id]);
        self.index.edit_definition(Edit::Remove, &self.services[&service_id]);
        self.update_service(service_id, |service, cluster| {
            (service.version, service.definition_version) = (cluster.version, None);
            // A start with another definition says nothing about the hosts on which this failed.
            service.recovery.start_failure_hosts.clear();
            service.has_had_outbound_list |= !service.spec.outbound.destinations.is_empty();
            update(service, cluster);
        });
        if let Some(service) = self.services.get(&service_id) {
            self.index.edit_definition(Edit::Insert, service);
        }
        self.fence_listen_change(service_id, previous);
    }

    /// Reconciles a changed record, then brings versions, indexes and change logs up to date.
    fn publish_service(&mut self, service_id: ServiceId, previous: &PreviousView) {
        let (version, service_count) = (self.cluster.version, self.services.len());
        let Some(service) = self.services.get_mut(&service_id) else { return };
        service.reconcile(&mut self.cluster);
        self.index.update_activity(&previous.activity, service);

        if previous.route.as_ref().map(|route| route.holder) != Some(service.route.holder) {
            service.policy_due_at_ms.take_if(|due_at_ms| *due_at_ms <= self.cluster.time_ms);
        }
        if previous.route.as_ref() != Some(&service.route) {
            service.definition_version.get_or_insert(service.version);
            (service.route.version, service.version) = (version, version);
        }
        if service.version == version
            || service.ownership.version == version
            || service.suspected_version != previous.suspected_version
            || service.get_relayed_drop() != previous.relayed_drop
            || service.get_queried_replica() != previous.queried_replica
            || service.has_outbound_access_changed(&previous.instances, &self.cluster)
            || (self.cluster.is_version_4() && service.build_summary() != previous.summary)
        {
            service.view_version = version;
            let group = service.spec.group_name();
            self.group_changes.record_change(group, service_count, version, service_id);
            self.cluster.topics.push(Topic::Group(group.to_owned()));
        }
        let mut has_changed = service.recovery.query != previous.query
            || service.replication.get_query().map(|query| query.version) != previous.replica_query
            || service.get_silence_timeout_ms(&self.cluster) != previous.silence_timeout_ms;
        for instance in iter_changed_instances(previous, service, &self.cluster) {
            has_changed = true;
            if service.has_agent() {
                let view_entry_count = self.index.count_instances(&instance.host) as usize;
                self.host_changes.record_change(
                    &instance.host,
                    view_entry_count,
                    version,
                    instance.id(),
                );
                self.cluster.topics.push(Topic::Host(instance.host.clone()));
            }
        }
        if has_changed || service.view_version == version {
            service.view_version = version;
            self.cluster.topics.push(Topic::Service(service_id));
        }
        if service.is_deleted && service.instances.is_empty() {
            if let Some(copy) =
                service.files.get_current().filter(|_| !service.recovery.is_finished)
            {
                self.cluster.history.push_deleted_files(service_id, copy.clone());
            }
            self.index.edit_activity(Edit::Remove, service);
            self.services.remove(&service_id);
        }
    }
}

fn iter_changed_instances<'a>(
    previous: &'a PreviousView,
    service: &'a ServiceRecord,
    cluster: &Cluster,
) -> impl Iterator<Item = &'a InstanceRecord> + use<'a> {
    let suspect_ids = [previous.suspect_ids, service.list_suspects(cluster)];
    let previous = &previous.instances;
    let removed = previous.iter().filter(|old| service.get_instance(old.id()).is_none());
    let is_changed = move |new: &&InstanceRecord| {
        let [was_suspected, is_suspected] = suspect_ids.map(|ids| ids.contains(&Some(new.id())));
        was_suspected != is_suspected || !previous.iter().any(|old| old.has_equal_view(new))
    };
    service.instances.iter().filter(is_changed).chain(removed)
}
