//! The gateway's part in a change of a URL's owner: it refuses the clients that have no owner yet,
//! and relays control's refusals to the instances that have lost them. The drops of replicas take the
//! same path to their holders, and an empty relay probes a replica that may be promoted.

use std::{collections::BTreeMap, mem, time::Duration};

use splice_api::{GatewayView, ListenUrl, RouteFence};
use splice_proto::{
    id::{InstanceId, MapVersion, ServiceId},
    listen::Refusals,
    replica_drop::ReplicaDrop,
    route::Placement,
};

use crate::directory::Entries;

/// A replica that learns of its query late needs a probe after that.
pub const REPLICA_PROBE_INTERVAL: Duration = Duration::from_millis(200);

/// The unfinished ownership changes of this gateway's group.
#[derive(Default)]
pub struct Fences {
    /// The URLs that each service waits for, or has released without being fenced.
    blocked_urls: BTreeMap<ServiceId, Vec<ListenUrl>>,
    open_fences: BTreeMap<ServiceId, OpenFence>,
    open_drops: BTreeMap<ServiceId, OpenDrop>,
    queried_replicas: BTreeMap<ServiceId, Placement>,
}

/// The drop of a replica, of which `holder` may not know.
struct OpenDrop {
    holder: Placement,
    replica_drop: ReplicaDrop,
    was_polled: bool,
    is_acknowledged: bool,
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
    pub replica_drop: Option<ReplicaDrop>,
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
                    relays.push(RefusalRelay {
                        service_id,
                        placement,
                        refusals: refusals.clone(),
                        replica_drop: None,
                    });
                }
            }
        }
        for (&service_id, open) in self.open_drops.iter_mut().filter(|(_, it)| !it.is_acknowledged)
        {
            if mem::replace(&mut open.was_polled, true) {
                let (placement, replica_drop) = (open.holder, Some(open.replica_drop));
                relays.push(RefusalRelay {
                    service_id,
                    placement,
                    refusals: Refusals::default(),
                    replica_drop,
                });
            }
        }
        relays
    }

    /// Iterates over an empty relay for each queried replica. Send each at once, and again after
    /// [`REPLICA_PROBE_INTERVAL`] while it is listed. Only its arrival matters.
    pub fn iter_replica_probes(&self) -> impl Iterator<Item = RefusalRelay> {
        self.queried_replicas.iter().map(|(&service_id, &placement)| RefusalRelay {
            service_id,
            placement,
            refusals: Refusals::default(),
            replica_drop: None,
        })
    }

    /// Records that the instance has acknowledged `relay`.
    pub fn confirm_relay(&mut self, relay: &RefusalRelay) {
        if let Some(replica_drop) = relay.replica_drop {
            if let Some(open) = self.open_drops.get_mut(&relay.service_id) {
                open.is_acknowledged |= open.replica_drop == replica_drop;
            }
        } else if let Some(open) = self.open_fences.get_mut(&relay.service_id) {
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
        self.update_drops(view);
        let mut previous_fences = BTreeMap::new();
        let updated_ids = view.services.iter().map(|service| &service.route.service_id);
        for id in view.removed_services.iter().chain(updated_ids) {
            self.queried_replicas.remove(id);
            previous_fences.extend(self.open_fences.remove_entry(id));
            for url in self.blocked_urls.remove(id).unwrap_or_default() {
                entries.urls.remove(&url, &None);
            }
        }
        for service in &view.services {
            let service_id = service.route.service_id;
            self.block_urls(service_id, &service.pending_listen, entries);
            self.queried_replicas.extend(service.queried_replica.map(|it| (service_id, it)));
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

    fn update_drops(&mut self, view: &GatewayView) {
        view.removed_services.iter().for_each(|id| _ = self.open_drops.remove(id));
        for service in &view.services {
            let previous = self.open_drops.remove(&service.route.service_id);
            let Some((holder, epoch)) = service.route.holder.zip(service.dropped_replica_epoch)
            else {
                continue;
            };
            let replica_drop = ReplicaDrop { holder_id: holder.instance_id, epoch };
            let open = previous.filter(|it| (it.holder, it.replica_drop) == (holder, replica_drop));
            let open = open.unwrap_or(OpenDrop {
                holder,
                replica_drop,
                was_polled: false,
                is_acknowledged: false,
            });
            self.open_drops.insert(service.route.service_id, open);
        }
    }

    fn block_urls(&mut self, id: ServiceId, urls: &[ListenUrl], entries: &mut Entries) {
        for url in urls {
            entries.urls.insert(url, None);
            self.blocked_urls.entry(id).or_default().push(url.clone());
        }
    }
}
