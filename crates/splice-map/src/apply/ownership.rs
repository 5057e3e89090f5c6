//! Finds the services that lose and gain clients by a change of listen URLs.

use splice_api::ListenUrl;
use splice_proto::{id::ServiceId, route::Placement};

use crate::{
    RouteMap,
    service::{Loss, PendingUrl, ServiceRecord},
};

/// What a service had before a change of its definition.
#[derive(Default)]
pub(crate) struct PreviousOwnership {
    urls: Vec<ListenUrl>,
    placements: Vec<Placement>,
}

impl PreviousOwnership {
    pub fn new(service: &ServiceRecord) -> Self {
        let placements = service.iter_placements().collect();
        Self { urls: service.get_listen_urls().to_vec(), placements }
    }
}

impl RouteMap {
    /// Starts the fences that the new definition of a service needs.
    pub(crate) fn fence_listen_change(
        &mut self,
        service_id: ServiceId,
        previous: PreviousOwnership,
    ) {
        let Some(service) = self.services.get(&service_id) else { return };
        let urls = service.get_listen_urls().to_vec();
        if self.cluster.is_version_1() || urls == previous.urls {
            return;
        }
        let (version, added_at_ms) = (self.version(), self.cluster.time_ms);
        let mut pending_urls = Vec::new();
        for url in urls.iter().filter(|url| !previous.urls.contains(url)) {
            self.record_shadowing(service_id, url);
            let pending = PendingUrl { version, url: url.clone(), added_at_ms, waiting_for: None };
            let service = &self.services[&service_id];
            // Release 0.2.0 delayed such a URL for older gateways, and its logs must replay.
            let is_delayed = url.has_extended_syntax() && !self.cluster.is_version_3();
            if is_delayed
                || self.find_unfenced_owner(service, &pending).is_some()
                || self.describe_flow_wait(service, url).is_some()
            {
                pending_urls.push(pending);
            }
        }
        for url in previous.urls.iter().filter(|url| !urls.contains(url)) {
            self.record_former_flows(service_id, url);
        }
        self.update_service(service_id, |service, _| {
            service.record_deletion_state(previous.placements, version);
            for url in previous.urls.iter().filter(|url| !urls.contains(url)) {
                service.record_loss(url, true, version);
            }
            service.ownership.pending_urls.retain(|pending| urls.contains(&pending.url));
            service.ownership.pending_urls.append(&mut pending_urls);
        });
    }

    /// Fences the services of another cluster's backup from the maps that the cluster had after
    /// the backup, which stale gateways may still use. Their URLs stay in effect meanwhile.
    pub(super) fn fence_lost_history(&mut self) {
        self.finish_flow_restore();
        let version = self.version();
        let is_restored = |service: &ServiceRecord| {
            service.version == version && service.recovery.has_unknown_instances
        };
        let services = self.services.values().filter(|_| !self.cluster.is_version_1());
        let restored: Vec<_> = (services.filter(|service| is_restored(service)))
            .map(|service| (service.id(), service.spec.listen.clone()))
            .collect();
        for (service_id, urls) in &restored {
            urls.iter().for_each(|url| self.record_shadowing(*service_id, url));
        }
        for (service_id, urls) in &restored {
            self.update_service(*service_id, |service, _| {
                service.ownership.refusals.add_loss(version, None, urls);
                service.ownership.losses.clear();
            });
        }
        for (service_id, _) in restored {
            let service = &self.services[&service_id];
            let mut pending_urls = service.ownership.pending_urls.iter();
            if pending_urls.all(|pending| self.find_unfenced_owner(service, pending).is_none()) {
                self.update_service(service_id, |service, _| {
                    service.ownership.pending_urls.clear()
                });
            }
        }
    }

    /// Returns another service to which a stale gateway could still deliver clients of `pending`.
    pub(crate) fn find_unfenced_owner(
        &self,
        service: &ServiceRecord,
        pending: &PendingUrl,
    ) -> Option<&ServiceRecord> {
        let is_blocking =
            |loss: &Loss| loss.version <= pending.version && loss.url.overlaps(&pending.url);
        self.index.unfenced_owners.iter().map(|id| &*self.services[id]).find(|other| {
            other.id() != service.id()
                && other.spec.group_name() == service.spec.group_name()
                && other.ownership.losses.iter().rev().any(is_blocking)
        })
    }

    fn record_shadowing(&mut self, service_id: ServiceId, url: &ListenUrl) {
        let get_group = |id| self.services[id].spec.group_name();
        let loser_ids: Vec<_> = (self.index.listen_urls.list_shadowed(url).into_iter())
            .filter(|&id| *id != service_id && get_group(id) == get_group(&service_id))
            .copied()
            .collect();
        for id in loser_ids {
            self.record_former_flows(id, url);
            self.update_service(id, |loser, cluster| {
                loser.record_loss(url, false, cluster.version)
            });
        }
    }
}
