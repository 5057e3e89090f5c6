//! The destinations to which gateways carry outbound connections, and what watchers learn of them.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use splice_api::{
    ApiError, ClusterOutbound, DEFAULT_MAX_OUTBOUND_CONNECTIONS, Destination, Directive,
    OutboundAccess, OutboundGateway, OutboundSettings, OutboundUpdate, OutboundView, Scheme,
};
use splice_proto::id::{InstanceId, MapVersion};

use crate::{
    RouteMap, Topic,
    apply::check_range,
    service::{InstanceRecord, ServiceRecord},
    state::Cluster,
};

/// Each list is part of every instance's view.
const MAX_DESTINATION_COUNT: usize = 256;
const MAX_CONNECTION_LIMIT: u32 = 1 << 20;

/// An instance's exit confirms a fence, but a paused gateway may still have the instance's writes.
/// So the next generation gets no gateway for its outbound connections while this exists.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct OutboundFence {
    /// The version that gateways must apply.
    pub version: MapVersion,
    /// When no old instance could be active any more.
    pub started_at_ms: u64,
}

impl OutboundFence {
    /// It exceeds a gateway's default `timeouts.link_ms`, after which the gateway discards a link's input.
    pub const TIMEOUT_MS: u64 = 10_000;
}

impl RouteMap {
    pub fn get_outbound_settings(&self) -> ClusterOutbound {
        self.cluster.outbound.clone()
    }

    pub(crate) fn update_outbound_settings(
        &mut self,
        update: OutboundUpdate,
    ) -> Result<(), ApiError> {
        let settings = update.apply_to(self.cluster.outbound.settings.clone());
        validate_settings(&settings)?;
        self.replace_outbound_settings(settings);
        Ok(())
    }

    pub(crate) fn replace_outbound_settings(&mut self, settings: OutboundSettings) {
        if !self.cluster.outbound.settings.destinations.is_empty() {
            self.services.values_mut().for_each(|service| service.has_had_outbound_list = true);
        }
        self.cluster.outbound = ClusterOutbound { version: self.version(), settings };
        // Gateways may lack the latest instances of the services that had no destination.
        self.reset_change_logs();
        self.cluster.topics.push(Topic::All);
    }
}

pub(crate) fn validate_settings(settings: &OutboundSettings) -> Result<(), ApiError> {
    let OutboundSettings { destinations, resettable, max_connections } = settings;
    check_range(
        "the number of outbound destinations",
        destinations.len(),
        0..=MAX_DESTINATION_COUNT,
    )?;
    check_range(
        "the number of resettable destinations",
        resettable.len(),
        0..=MAX_DESTINATION_COUNT,
    )?;
    check_range("outbound.max_connections", max_connections.unwrap_or(1), 1..=MAX_CONNECTION_LIMIT)
}

/// Returns the audit trail's entry.
pub(crate) fn describe_update(update: &OutboundUpdate) -> String {
    let format_list = |(name, list): (&str, &Option<Vec<Destination>>)| {
        Some(format!(
            "{name} [{}]",
            Vec::from_iter(list.iter().flatten().map(Destination::to_string)).join(", ")
        ))
        .filter(|_| list.is_some())
    };
    let lists = [("destinations", &update.destinations), ("resettable", &update.resettable)];
    let limit = update.max_connections.map(|count| format!("max_connections {count}"));
    format!(
        "set outbound {}",
        Vec::from_iter(lists.into_iter().filter_map(format_list).chain(limit)).join(", ")
    )
}

fn iter_running_ids(instances: &[InstanceRecord]) -> impl Iterator<Item = InstanceId> {
    instances.iter().filter(|it| it.directive != Directive::Stop).map(InstanceRecord::id)
}

impl ServiceRecord {
    /// Call it when the fence of `version` ends, also if no gateway has applied that yet.
    pub(crate) fn start_outbound_fence(&mut self, version: MapVersion, cluster: &Cluster) {
        if cluster.is_version_6() && self.may_have_outbound_connections(cluster) {
            self.recovery.outbound_fence =
                Some(OutboundFence { version, started_at_ms: cluster.time_ms });
            self.view_version = cluster.version;
        }
    }

    /// Records that no gateway will relay a write of what `version` fenced.
    pub(crate) fn confirm_outbound_fence(&mut self, version: MapVersion, cluster: &Cluster) {
        let recovery = &mut self.recovery;
        // The gateways have confirmed this fence themselves, so it needs no outbound fence.
        let is_current = recovery.fence_version.take_if(|it| *it == version).is_some();
        if recovery.outbound_fence.take_if(|it| is_current || it.version == version).is_some() {
            self.view_version = cluster.version;
        }
    }

    /// Returns whether gateways must learn of the change from the instances `previous`.
    pub(crate) fn has_outbound_access_changed(
        &self,
        previous: &[InstanceRecord],
        cluster: &Cluster,
    ) -> bool {
        self.may_have_outbound_connections(cluster)
            && iter_running_ids(previous).ne(iter_running_ids(&self.instances))
    }

    pub(crate) fn describe_outbound_access(&self, cluster: &Cluster) -> OutboundAccess {
        let (own, shared) = (&self.spec.outbound, &cluster.outbound.settings);
        OutboundAccess {
            instances: iter_running_ids(&self.instances).collect(),
            last_epoch: self.last_epoch,
            holder_epoch: self.holder_epoch,
            failover_count: self.replication.failover_count,
            destinations: own.destinations.clone(),
            max_connections: (own.max_connections.or(shared.max_connections))
                .unwrap_or(DEFAULT_MAX_OUTBOUND_CONNECTIONS),
        }
    }

    /// Returns the version that last changed [`Self::describe_outbound_view`], the definition aside.
    pub(crate) fn get_outbound_version(&self, cluster: &Cluster) -> MapVersion {
        let group = cluster.get_group(self.spec.group_name());
        let gateway_version =
            self.may_have_outbound_connections(cluster).then_some(group.settings_version);
        cluster.outbound.version.max(gateway_version.unwrap_or_default())
    }

    pub(crate) fn describe_outbound_view(&self, cluster: &Cluster) -> OutboundView {
        let (own, shared) = (&self.spec.outbound, &cluster.outbound.settings);
        let mut view = OutboundView {
            destinations: [&own.destinations[..], &shared.destinations].concat(),
            resettable: [&own.resettable[..], &shared.resettable].concat(),
            has_udp_url: self.spec.listen.iter().any(|url| url.scheme == Scheme::Udp),
            ..OutboundView::default()
        };
        if !self.may_have_outbound_connections(cluster) {
            return view;
        }
        let records = || cluster.get_group(self.spec.group_name()).iter_registered();
        let listeners =
            || records().filter_map(|it| Some((it, it.steering.profile.as_ref()?.outbound?)));
        let has_dedicated = listeners().any(|(_, listener)| listener.is_dedicated);
        view.gateways = (listeners()
            .filter(|(_, listener)| listener.is_dedicated == has_dedicated))
        .map(|(record, listener)| OutboundGateway {
            name: record.peer.name.clone(),
            address: listener.address,
            is_available: record.is_available() && !listener.is_spare,
        })
        .collect();
        // Rendezvous hashing gives all instances one order, and spreads the services.
        view.gateways.sort_by_key(|it| (Reverse(it.is_available), self.hash_gateway(&it.name)));
        // A gateway without a profile is still starting.
        view.is_unsupported = view.gateways.is_empty()
            && records().next().is_some()
            && records().all(|it| it.steering.profile.is_some() || it.steering.is_silent);
        if self.recovery.outbound_fence.is_some() {
            view.gateways.clear();
        }
        view
    }

    fn may_have_outbound_connections(&self, cluster: &Cluster) -> bool {
        self.has_had_outbound_list
            || !self.spec.outbound.destinations.is_empty()
            || !cluster.outbound.settings.destinations.is_empty()
    }

    fn hash_gateway(&self, name: &str) -> u64 {
        // A CRC is linear, so the multiplication must mix it with the service's random id.
        let id = self.id().0;
        (id as u64 ^ u64::from(crc32fast::hash(name.as_bytes())))
            .wrapping_mul((id >> 64) as u64 | 1)
    }
}
