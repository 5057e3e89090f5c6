//! The gateway's copy of the route map. A delta costs time in proportion to its own size.

mod peer_routes;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use ipnet::IpNet;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use splice_api::{
    BanChanges, FormerFlowChanges, GatewayGroup, GatewayInventory, GatewayService, GatewayView,
    ListenUrl, MIN_RESTORED_VERSION, WatchEvent,
};
use splice_proto::id::{Epoch, Generation, Incarnation, InstanceId, MapVersion, ServiceId};

pub use self::peer_routes::{HolderAnswer, HolderQuery};
use crate::{
    bans::{BanSet, Bans},
    directory::{Directory, Entries},
    fences::Fences,
    service::{Balancer, Service},
    silence_timers::SilenceTimers,
};

/// How much later than the ping interval a holder may answer and still count as reachable.
const ANSWER_ALLOWANCE: Duration = Duration::from_millis(500);
/// A gateway with a stale map keeps links to this many holders, even without clients.
const WITNESS_COUNT: usize = 8;

/// The services of this gateway's group.
pub struct ServiceTable {
    directory: Arc<Directory>,
    balancer: Balancer,
    /// The update of the last delta, which has the version.
    latest: Arc<MapUpdate>,
    group: Option<GatewayGroup>,
    services: BTreeMap<ServiceId, (Arc<Service>, GatewayService)>,
    suspects: BTreeSet<ServiceId>,
    /// The services that are among `suspects` only because the map is stale.
    witness_ids: Vec<ServiceId>,
    url_changes: Vec<UrlChange>,
    silence_timers: Mutex<SilenceTimers>,
    /// When the latest heartbeat that control has accepted was built.
    report_time: Option<Instant>,
    pub fences: Fences,
}

/// What every worker must apply before the gateway may confirm `version`.
#[derive(Default)]
pub struct MapUpdate {
    pub version: MapVersion,
    pub(crate) incarnation: Incarnation,
    pub(crate) private_networks: Arc<[IpNet]>,
    /// The services whose route changed, deleted ones included.
    pub(crate) changed_services: Vec<ServiceId>,
    /// The changed services whose holder control suspects, each with the worker that dials it.
    pub(crate) suspects: Vec<(Arc<Service>, usize)>,
    /// A listen URL was added or removed.
    pub(crate) has_url_changes: bool,
    /// The map may lack the UDP flows that were reported before this version.
    pub(crate) record_epoch: MapVersion,
    /// The time over which a paced drain closes the clients.
    pub(crate) drain_period: Option<Duration>,
    pub(crate) bans: Arc<Bans>,
    pub(crate) added_bans: BanSet,
}

/// A listen URL that needs a socket from now on, or no longer does.
pub enum UrlChange {
    Added(ListenUrl, ServiceId),
    Removed(ListenUrl, ServiceId),
    /// The UDP `address` of an earlier URL has clients that may still send, or no longer does.
    FormerFlows {
        address: std::net::SocketAddr,
        is_present: bool,
    },
}

impl ServiceTable {
    pub fn new(directory: Arc<Directory>, balancer: Balancer) -> Self {
        let (latest, group, services, suspects, witness_ids, url_changes, fences) =
            Default::default();
        Self {
            directory,
            balancer,
            latest,
            group,
            services,
            suspects,
            witness_ids,
            url_changes,
            silence_timers: Mutex::default(),
            report_time: None,
            fences,
        }
    }

    /// Returns the view of `event` as a delta, which lists the services that a snapshot lacks.
    pub fn convert_to_delta(&self, event: WatchEvent<GatewayView>) -> GatewayView {
        match event {
            WatchEvent::Snapshot { view, .. } => {
                let listed: FxHashSet<_> =
                    view.services.iter().map(|entry| entry.route.service_id).collect();
                let known: BTreeSet<_> =
                    self.services.keys().chain(self.fences.iter_service_ids()).collect();
                let removed = known.into_iter().filter(|id| !listed.contains(id));
                let bans = BanChanges { is_complete: true, ..view.bans };
                let former_flows = FormerFlowChanges { is_complete: true, ..view.former_flows };
                GatewayView {
                    removed_services: removed.copied().collect(),
                    bans,
                    former_flows,
                    ..view
                }
            }
            WatchEvent::Delta { view, .. } => view,
            WatchEvent::Keepalive { .. } => GatewayView::default(),
        }
    }

    /// Applies a delta to the directory, and returns the update for the workers.
    pub fn apply_delta(
        &mut self,
        mut view: GatewayView,
        version: MapVersion,
        incarnation: Incarnation,
    ) -> Arc<MapUpdate> {
        for id in std::mem::take(&mut self.witness_ids) {
            self.set_suspected(id, self.services[&id].1.is_holder_suspected);
        }
        let private_networks = match &view.group {
            Some(group) if *group.private_networks != *self.latest.private_networks => {
                group.private_networks.as_slice().into()
            }
            _ => self.latest.private_networks.clone(),
        };
        let directory = self.directory.clone();
        // These must be known before the next owner of their address is.
        let former_flows = std::mem::take(&mut view.former_flows);
        directory.flow_records.apply_changes(former_flows, incarnation, &mut self.url_changes);
        let mut entries = directory.lock_entries();
        entries.map_version = version;
        self.fences.apply_delta(&view, &mut entries);
        let mut changed_services = view.removed_services;
        changed_services.iter().for_each(|id| self.remove_service(*id, &mut entries));
        for entry in view.services {
            changed_services.push(entry.route.service_id);
            self.update_service(entry, &mut entries);
        }
        drop(entries);
        let added_bans = directory.bans.apply_changes(view.bans);
        self.group = view.group.or(self.group.take());
        let peer =
            self.group.iter().flat_map(|it| &it.peers).find(|it| it.incarnation == incarnation);
        let drain_period = peer.and_then(|peer| peer.close_over_ms).map(Duration::from_millis);
        self.latest = Arc::new(MapUpdate {
            version,
            incarnation,
            private_networks,
            drain_period,
            record_epoch: directory.flow_records.get_record_epoch(),
            has_url_changes: !self.url_changes.is_empty(),
            ..MapUpdate::default()
        });
        self.build_update(changed_services, added_bans)
    }

    /// Returns an update that dials a few holders until the next delta, unless they are dialled.
    /// Control keeps a silent gateway on the roster only if some instance has a link from it.
    pub fn dial_witnesses(&mut self) -> Option<Arc<MapUpdate>> {
        let held = self.services.iter().filter(|(_, (_, entry))| entry.route.holder.is_some());
        let ids: Vec<_> = held.map(|(id, _)| *id).take(WITNESS_COUNT).collect();
        if ids == self.witness_ids {
            return None;
        }
        ids.iter().for_each(|&id| self.set_suspected(id, true));
        self.witness_ids = ids.clone();
        Some(self.build_update(ids, BanSet::default()))
    }

    /// Returns the view as control has sent it.
    pub fn build_snapshot(&self) -> GatewayView {
        GatewayView {
            group: self.group.clone(),
            services: self.services.values().map(|(_, entry)| entry.clone()).collect(),
            removed_services: Vec::new(),
            fences: self.fences.list_fences(),
            bans: BanChanges { added: self.directory.bans.list_keys(), ..BanChanges::default() },
            former_flows: self.directory.flow_records.build_snapshot(),
        }
    }

    /// Returns what a restored control plane needs to know.
    pub fn build_inventory(&self) -> GatewayInventory {
        GatewayInventory::from_view(self.latest.version, self.build_snapshot())
    }

    /// Returns whether `event` comes from another control cluster that has restored no backup yet.
    pub fn is_from_unrestored_cluster(&self, event: &WatchEvent<GatewayView>) -> bool {
        let WatchEvent::Snapshot { version, view } = event else { return false };
        let groups = self.group.as_ref().zip(view.group.as_ref());
        *version < MIN_RESTORED_VERSION
            && groups.is_some_and(|(old, new)| old.quic_secret != new.quic_secret)
    }

    /// Returns the changes since the last call, in order.
    pub fn take_url_changes(&mut self) -> Vec<UrlChange> {
        std::mem::take(&mut self.url_changes)
    }

    pub fn iter_services(&self) -> impl Iterator<Item = &Service> {
        self.services.values().map(|(service, _)| &**service)
    }

    pub fn count_services(&self) -> usize {
        self.services.len()
    }

    /// Returns the services whose holder control suspects, although it answers on a link, or has
    /// answered since control's last report. Otherwise a lost heartbeat or link would hide an answer.
    pub fn list_reachable_suspects(&self, ping_interval: Duration, now: Instant) -> Vec<ServiceId> {
        let is_unreported = |time: Instant| Some(time + ANSWER_ALLOWANCE) > self.report_time;
        let is_reachable = |id: &ServiceId| {
            let service = &self.services[id].0;
            is_answering(service, ping_interval, now)
                || service.last_holder_answer.lock().is_some_and(is_unreported)
        };
        self.suspects.iter().copied().filter(is_reachable).collect()
    }

    /// Returns `finished_generations` of a `GatewayHeartbeat`. Call it after reading the applied
    /// version, so that the heartbeat that confirms a fence has each finish that preceded it.
    pub fn list_finished_generations(&self) -> BTreeMap<ServiceId, Generation> {
        self.iter_services()
            .filter_map(|service| Some((service.id, (*service.finished_generation.lock())?)))
            .collect()
    }

    /// Returns the tunnels' part of `accepted_epochs` in a `GatewayHeartbeat`. Call it after reading the
    /// applied version, so that it covers all input that preceded a fence.
    pub fn list_accepted_epochs(&self) -> BTreeMap<ServiceId, Epoch> {
        self.suspects.iter().map(|id| (*id, *self.services[id].0.accepted_epoch.lock())).collect()
    }

    /// Records that the heartbeat that was built at `build_time` has been accepted.
    pub fn confirm_heartbeat(&mut self, build_time: Instant) {
        self.report_time = self.report_time.max(Some(build_time));
    }

    /// Returns `silent_services` and `holder_silences_ms` of a `GatewayHeartbeat`. Call it for each.
    pub fn measure_silences(
        &self,
        ping_interval: Duration,
        now: Instant,
    ) -> (Vec<ServiceId>, BTreeMap<InstanceId, u64>) {
        let mut silent_ids = Vec::new();
        let dialled_services = (self.iter_services())
            .filter(|service| service.has_connections() || self.suspects.contains(&service.id));
        let samples = dialled_services.filter_map(|service| {
            let has_answered = is_answering(service, ping_interval, now);
            silent_ids.extend((!has_answered).then_some(service.id));
            Some((service.get_initial_route()?.holder?.instance_id, has_answered))
        });
        let silences_ms = self.silence_timers.lock().record_samples(samples, now);
        (silent_ids, silences_ms)
    }

    fn remove_service(&mut self, id: ServiceId, entries: &mut Entries) {
        entries.services.remove(&id);
        self.suspects.remove(&id);
        if let Some((service, entry)) = self.services.remove(&id) {
            service.set_route(None);
            self.replace_urls(id, &entry.listen, &[], entries);
        }
    }

    fn update_service(&mut self, entry: GatewayService, entries: &mut Entries) {
        let id = entry.route.service_id;
        let previous = self.services.remove(&id).map(|(service, entry)| (service, entry.listen));
        let (service, previous_urls) = previous.unwrap_or_else(|| {
            let service =
                Service::new(entry.name.clone(), entry.route.clone(), self.balancer.clone());
            (Arc::new(service), Vec::new())
        });
        *service.refusals.lock() = entry.refusals.clone();
        service.set_route(Some(entry.route.clone()));
        self.replace_urls(id, &previous_urls, &entry.listen, entries);
        entries.services.insert(id, service.clone());
        let is_suspected = entry.is_holder_suspected;
        self.services.insert(id, (service, entry));
        self.set_suspected(id, is_suspected);
    }

    fn set_suspected(&mut self, id: ServiceId, is_suspected: bool) {
        self.services[&id].0.set_holder_suspected(is_suspected);
        if is_suspected {
            self.suspects.insert(id)
        } else {
            self.suspects.remove(&id)
        };
    }

    fn build_update(&self, changed_services: Vec<ServiceId>, added_bans: BanSet) -> Arc<MapUpdate> {
        let suspects = (changed_services.iter().filter(|id| self.suspects.contains(id)))
            .map(|id| self.services[id].0.assign_worker())
            .map(|lease| (lease.service.clone(), lease.worker_index))
            .collect();
        let private_networks = self.latest.private_networks.clone();
        Arc::new(MapUpdate {
            private_networks,
            changed_services,
            suspects,
            bans: self.directory.bans.clone(),
            added_bans,
            ..*self.latest
        })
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
        let [previous, current] = [previous, current].map(FxHashSet::from_iter);
        for &url in previous.difference(&current) {
            entries.urls.remove(url, &Some(id));
            self.url_changes.push(UrlChange::Removed(url.clone(), id));
        }
        for &url in current.difference(&previous) {
            entries.urls.insert(url, Some(id));
            self.url_changes.push(UrlChange::Added(url.clone(), id));
        }
    }
}

fn is_answering(service: &Service, ping_interval: Duration, now: Instant) -> bool {
    service
        .last_holder_input
        .lock()
        .is_some_and(|time| now < time + ping_interval + ANSWER_ALLOWANCE)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_route, get_start_time};

    /// Returns a table with one suspected service.
    pub(super) fn create_table(route: splice_proto::route::Route) -> ServiceTable {
        let mut table = ServiceTable::new(Arc::new(Directory::new(Vec::new())), Balancer::new(1));
        let entry = GatewayService {
            dropped_replica_epoch: None,
            queried_replica: None,
            name: String::new(),
            listen: Vec::new(),
            route,
            refusals: None,
            pending_listen: Vec::new(),
            preferred_gateways: Vec::new(),
            is_holder_suspected: true,
            summary: None,
            outbound: Default::default(),
        };
        let delta = GatewayView { services: vec![entry], ..GatewayView::default() };
        table.apply_delta(delta, MapVersion(1), Incarnation(1));
        table
    }

    #[test]
    fn answer_of_a_suspect_is_reported_until_control_accepts_a_heartbeat() {
        let mut table = create_table(create_route(1, 1, 1));
        let (start_time, second) = (get_start_time(), Duration::from_secs(1));
        table.confirm_heartbeat(start_time);
        *table.services[&ServiceId(1)].0.last_holder_answer.lock() = Some(start_time + second);
        let now = start_time + 5 * second;
        assert_eq!(table.list_reachable_suspects(second, now), [ServiceId(1)]);
        table.confirm_heartbeat(now);
        assert_eq!(table.list_reachable_suspects(second, now), []);
    }
}
