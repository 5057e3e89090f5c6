//! The gateway's copy of the route map. A delta costs time in proportion to its own size.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use ipnet::IpNet;
use splice_api::{GatewayService, GatewayView, ListenUrl};
use splice_proto::id::{Incarnation, MapVersion, ServiceId};

use super::listeners::Listeners;
use crate::{
    directory::Entries,
    mailbox::{MapUpdate, Message},
    service::Service,
    shared::Shared,
};

/// How much later than the ping interval a holder may answer and still count as reachable.
const ANSWER_ALLOWANCE: Duration = Duration::from_millis(500);

/// The services of this gateway's group.
pub(super) struct Routes {
    shared: Arc<Shared>,
    services: HashMap<ServiceId, (Arc<Service>, Vec<ListenUrl>)>,
    suspects: HashSet<ServiceId>,
    private_networks: Arc<[IpNet]>,
    pub(super) listeners: Listeners,
}

impl Routes {
    pub(super) fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            services: HashMap::new(),
            suspects: HashSet::new(),
            private_networks: Arc::default(),
            listeners: Listeners::default(),
        }
    }

    /// Turns a snapshot into a delta, by listing the services that it no longer has.
    pub(super) fn convert_snapshot(&self, view: GatewayView) -> GatewayView {
        let listed: HashSet<_> = view.services.iter().map(|entry| entry.route.service_id).collect();
        let removed_services =
            self.services.keys().filter(|id| !listed.contains(id)).copied().collect();
        GatewayView { removed_services, ..view }
    }

    /// Applies a delta to the directory, and passes it to the workers.
    pub(super) fn apply_delta(
        &mut self,
        view: GatewayView,
        version: MapVersion,
        incarnation: Incarnation,
    ) {
        if let Some(group) =
            view.group.filter(|group| *group.private_networks != *self.private_networks)
        {
            self.private_networks = group.private_networks.into();
        }
        let mut changed_services = view.removed_services;
        let shared = self.shared.clone();
        let mut entries = shared.directory.lock_entries();
        changed_services.iter().for_each(|id| self.remove_service(*id, &mut entries));
        for entry in view.services {
            changed_services.push(entry.route.service_id);
            self.update_service(entry, &mut entries);
        }
        drop(entries);
        self.shared.metrics.services.set(self.services.len() as i64);
        let private_networks = self.private_networks.clone();
        let suspects = (changed_services.iter().filter(|id| self.suspects.contains(id)))
            .map(|id| self.shared.balancer.assign_worker(&self.services[id].0))
            .map(|lease| (lease.service.clone(), lease.worker_index))
            .collect();
        let update = Arc::new(MapUpdate {
            version,
            incarnation,
            private_networks,
            changed_services,
            suspects,
        });
        for mailbox in &self.shared.mailboxes {
            mailbox.send(Message::MapUpdate(update.clone()));
        }
    }

    /// Returns the services whose holder control suspects, although it answers on a link.
    pub(super) fn list_reachable_suspects(&self) -> Vec<ServiceId> {
        let max_silence = self.shared.settings.ping_interval + ANSWER_ALLOWANCE;
        let is_reachable = |id: &ServiceId| {
            let last_input = *self.services[id].0.last_holder_input.lock();
            last_input.is_some_and(|time| time.elapsed() < max_silence)
        };
        self.suspects.iter().copied().filter(is_reachable).collect()
    }

    fn remove_service(&mut self, id: ServiceId, entries: &mut Entries) {
        entries.services.remove(&id);
        self.suspects.remove(&id);
        if let Some((service, urls)) = self.services.remove(&id) {
            service.set_route(None);
            self.replace_urls(id, &urls, &[], entries);
        }
    }

    fn update_service(&mut self, entry: GatewayService, entries: &mut Entries) {
        let id = entry.route.service_id;
        let (service, previous_urls) = (self.services.remove(&id)).unwrap_or_else(|| {
            (Arc::new(Service::new(entry.name, entry.route.clone())), Vec::new())
        });
        service.set_route(Some(entry.route));
        service.is_holder_suspected.store(entry.is_holder_suspected, Relaxed);
        self.replace_urls(id, &previous_urls, &entry.listen, entries);
        entries.services.insert(id, service.clone());
        self.services.insert(id, (service, entry.listen));
        if entry.is_holder_suspected {
            self.suspects.insert(id);
        } else {
            self.suspects.remove(&id);
        }
    }

    fn replace_urls(
        &mut self,
        id: ServiceId,
        previous: &[ListenUrl],
        current: &[ListenUrl],
        entries: &mut Entries,
    ) {
        if previous == current {
            return;
        }
        let (previous, current): (HashSet<_>, HashSet<_>) =
            (previous.iter().collect(), current.iter().collect());
        for url in previous.difference(&current) {
            entries.urls.remove(url, &Some(id));
            self.listeners.remove_url(url, id, &self.shared);
        }
        for url in current.difference(&previous) {
            entries.urls.insert(url, Some(id));
            self.listeners.add_url(url, id, &self.shared);
        }
    }
}
