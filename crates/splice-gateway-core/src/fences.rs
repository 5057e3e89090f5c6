//! The gateway's part in a change of a URL's owner: it refuses the clients that have no owner yet,
//! and relays control's refusals to the instances that have lost them.

use std::{collections::BTreeMap, mem};

use splice_api::{GatewayView, ListenUrl, RouteFence};
use splice_proto::{
    id::{InstanceId, MapVersion, ServiceId},
    listen::Refusals,
    route::Placement,
};

use crate::directory::Entries;

/// The unfinished ownership changes of this gateway's group.
#[derive(Default)]
pub struct Fences {
    /// The URLs that each service waits for, or has released without being fenced.
    blocked_urls: BTreeMap<ServiceId, Vec<ListenUrl>>,
    open_fences: BTreeMap<ServiceId, OpenFence>,
}

struct OpenFence {
    fence: RouteFence,
    was_polled: bool,
    acknowledged_versions: BTreeMap<InstanceId, MapVersion>,
}

/// Refusals to send to one placement, on a link of their own.
pub struct RefusalRelay {
    service_id: ServiceId,
    pub placement: Placement,
    pub refusals: Refusals,
}

impl Fences {
    /// Returns the relays that are due. Call it periodically: a fence is relayed from its second
    /// call on, because an instance that reaches control confirms sooner by itself.
    pub fn poll_relays(&mut self) -> Vec<RefusalRelay> {
        let mut relays = Vec::new();
        for (&service_id, open) in &mut self.open_fences {
            let RouteFence { refusals, placements, .. } = &open.fence;
            let is_due = mem::replace(&mut open.was_polled, true);
            for &placement in placements.iter().filter(|_| is_due) {
                if open.acknowledged_versions.get(&placement.instance_id) < Some(&refusals.version)
                {
                    relays.push(RefusalRelay { service_id, placement, refusals: refusals.clone() });
                }
            }
        }
        relays
    }

    /// Records that the instance has acknowledged `relay`.
    pub fn confirm_relay(&mut self, relay: &RefusalRelay) {
        if let Some(open) = self.open_fences.get_mut(&relay.service_id) {
            open.acknowledged_versions.insert(relay.placement.instance_id, relay.refusals.version);
        }
    }

    /// Returns the value of `GatewayHeartbeat::relayed_refusals`.
    pub fn list_acknowledged_versions(&self) -> BTreeMap<InstanceId, MapVersion> {
        self.open_fences.values().flat_map(|open| open.acknowledged_versions.clone()).collect()
    }

    pub(crate) fn list_fences(&self) -> Vec<RouteFence> {
        self.open_fences.values().map(|open| open.fence.clone()).collect()
    }

    /// Iterates over the services that have a fence. Some of them may be deleted.
    pub(crate) fn iter_service_ids(&self) -> impl Iterator<Item = &ServiceId> {
        self.open_fences.keys()
    }

    pub(crate) fn apply_delta(&mut self, view: &GatewayView, entries: &mut Entries) {
        let mut previous_fences = BTreeMap::new();
        let updated_ids = view.services.iter().map(|service| &service.route.service_id);
        for id in view.removed_services.iter().chain(updated_ids) {
            previous_fences.extend(self.open_fences.remove_entry(id));
            for url in self.blocked_urls.remove(id).unwrap_or_default() {
                entries.urls.remove(&url, &None);
            }
        }
        for service in &view.services {
            self.block_urls(service.route.service_id, &service.pending_listen, entries);
        }
        for fence in &view.fences {
            self.block_urls(fence.service_id, &fence.released_urls, entries);
            let (was_polled, mut acknowledged_versions) = (previous_fences
                .remove(&fence.service_id))
            .map(|previous| (previous.was_polled, previous.acknowledged_versions))
            .unwrap_or_default();
            acknowledged_versions
                .retain(|id, _| fence.placements.iter().any(|it| it.instance_id == *id));
            let open = OpenFence { fence: fence.clone(), was_polled, acknowledged_versions };
            self.open_fences.insert(fence.service_id, open);
        }
    }

    fn block_urls(&mut self, id: ServiceId, urls: &[ListenUrl], entries: &mut Entries) {
        for url in urls {
            entries.urls.insert(url, None);
            self.blocked_urls.entry(id).or_default().push(url.clone());
        }
    }
}
