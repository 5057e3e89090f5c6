//! The view as control last sent it, for the time in which control is unreachable or has lost it.

use std::collections::BTreeMap;

use splice_api::{
    GatewayGroup, GatewayInventory, GatewayService, GatewayView, InventoryService, RouteFence,
};
use splice_proto::id::{MapVersion, ServiceId};

/// A gateway with a stale map keeps links to this many holders, even without clients.
const WITNESS_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct ViewCopy {
    pub(super) version: MapVersion,
    group: Option<GatewayGroup>,
    services: BTreeMap<ServiceId, GatewayService>,
    fences: BTreeMap<ServiceId, RouteFence>,
    /// The services that are dialled only because the map is stale.
    witness_ids: Vec<ServiceId>,
}

impl ViewCopy {
    /// Records `delta`, and adds the entries that undo [`Self::dial_witnesses`].
    pub(super) fn record_delta(&mut self, delta: &mut GatewayView, version: MapVersion) {
        self.version = version;
        self.group = delta.group.clone().or(self.group.take());
        for service_id in &delta.removed_services {
            self.services.remove(service_id);
            self.fences.remove(service_id);
        }
        for entry in &delta.services {
            self.services.insert(entry.route.service_id, entry.clone());
            self.fences.remove(&entry.route.service_id);
            self.witness_ids.retain(|id| *id != entry.route.service_id);
        }
        self.fences.extend(delta.fences.iter().map(|fence| (fence.service_id, fence.clone())));
        self.witness_ids.retain(|id| self.services.contains_key(id));
        self.append_witnesses(delta);
        self.witness_ids.clear();
    }

    /// Returns a delta that makes the gateway dial a few holders, unless it already does. Control
    /// keeps a silent gateway on the roster only if some instance has a link from it.
    pub(super) fn dial_witnesses(&mut self) -> Option<GatewayView> {
        if !self.witness_ids.is_empty() {
            return None;
        }
        let held = self.services.iter().filter(|(_, entry)| entry.route.holder.is_some());
        self.witness_ids = held.map(|(id, _)| *id).take(WITNESS_COUNT).collect();
        let mut delta = GatewayView::default();
        self.append_witnesses(&mut delta);
        delta.services.iter_mut().for_each(|entry| entry.is_holder_suspected = true);
        (!delta.services.is_empty()).then_some(delta)
    }

    fn append_witnesses(&self, delta: &mut GatewayView) {
        for service_id in &self.witness_ids {
            delta.services.push(self.services[service_id].clone());
            delta.fences.extend(self.fences.get(service_id).cloned());
        }
    }

    pub(super) fn build_snapshot(&self) -> GatewayView {
        GatewayView {
            group: self.group.clone(),
            services: self.services.values().cloned().collect(),
            removed_services: Vec::new(),
            fences: self.fences.values().cloned().collect(),
        }
    }

    pub(super) fn build_inventory(&self) -> GatewayInventory {
        let services = self.services.values().cloned();
        GatewayInventory {
            version: self.version,
            quic_secret: self.group.as_ref().map(|group| group.quic_secret),
            peers: self.group.iter().flat_map(|it| &it.peers).map(|it| it.name.clone()).collect(),
            services: services
                .map(|GatewayService { name, listen, route, .. }| InventoryService {
                    name,
                    listen,
                    route,
                })
                .collect(),
        }
    }
}
