//! Takes backends out of a running worker, and adds those of another machine. The states are those
//! of an upgrade, but have no links.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Instant,
};

use splice_proto::{
    frame::GatewayProcess,
    settings::Settings,
    tunnel::{CheckpointError, Tunnel},
};

use super::{BackendKeys, BackendState, WorkerCore};
use crate::{
    backend::BackendClass,
    directory::Directory,
    key::{ClientKey, ServiceKey},
    service::Service,
};

/// The target's handshake for a tunnel's link takes about as long as the import of this many clients.
const TUNNEL_WEIGHT: usize = 8;

/// What an evacuation would have to move.
#[derive(Debug, Default)]
pub struct EvacuationSurvey {
    /// The services whose holder has not confirmed that it can reassign a tunnel.
    pub unconfirmed_services: Vec<String>,
    /// The tunnels that have streams or unacknowledged frames.
    pub tunnel_count: usize,
    /// The public ports of those that carry UDP flows.
    pub udp_ports: BTreeSet<u16>,
    /// The tunnels from another gateway that no holder has attached to this one.
    pub pending_reassignment_count: usize,
}

/// The backends of one batch, between [`WorkerCore::select_batch`] and [`WorkerCore::take_batch`].
pub struct BatchSelection(Vec<ServiceKey>);

/// Keeps the budget of a tunnel that belongs to no worker. Drop it just before the import.
pub struct BudgetReservation(
    #[expect(dead_code, reason = "counts until dropped")] Option<Tunnel<()>>,
);

impl BackendState {
    /// Returns the service, unless `directory` lacks it or a takeover that the source has applied.
    pub fn find_service(&self, directory: &Directory) -> Option<Arc<Service>> {
        let service = directory.get_service(self.service_id)?;
        (service.get_route()?.generation >= self.upstream.get_generation()).then_some(service)
    }

    /// It may exceed the budget, which [`BudgetReservation::check_budget`] then shows.
    pub fn reserve_budget(
        &self,
        settings: &Arc<Settings>,
        now: Instant,
    ) -> Result<BudgetReservation, CheckpointError> {
        self.upstream.copy_tunnel(settings, now).map(BudgetReservation)
    }
}

impl BudgetReservation {
    /// Fails if the reservations do not fit. Windows may exceed their own pools, because they shrink
    /// to their fair share afterwards. The last eighth of the logs is for frames without payload.
    pub fn check_budget(Settings { budget, .. }: &Settings) -> Result<(), CheckpointError> {
        let limits =
            [(budget.used(), budget.limit()), (budget.logs.used(), budget.logs.limit() / 8 * 7)];
        let excess = limits.into_iter().find(|(required, limit)| required > limit);
        excess.map_or(Ok(()), |(required, limit)| {
            Err(CheckpointError::BudgetExceeded { required, limit })
        })
    }
}

impl<L: Copy> WorkerCore<L> {
    /// Adds this worker to `survey`. It asks the unconfirmed holders, so call it again for their answers.
    pub fn extend_survey(&mut self, survey: &mut EvacuationSurvey) {
        let upstreams = self.backends.values().map(|backend| &backend.upstream);
        survey.pending_reassignment_count +=
            upstreams.filter(|it| it.is_reassignment_pending()).count();
        for (key, _) in self.list_evacuable_keys() {
            survey.tunnel_count += 1;
            let backend = &mut self.backends[key];
            survey.udp_ports.extend(get_udp_port(backend.class));
            if !backend.upstream.probe_reassignment() {
                survey.unconfirmed_services.push(backend.service.name.clone());
                self.mark_dirty(key);
            }
        }
    }

    /// Selects whole tunnels with about `max_client_count` clients, and closes their links. A larger
    /// tunnel makes a batch by itself. It omits UDP flows. Run the actions before and afterwards.
    pub fn select_batch(
        &mut self,
        max_client_count: usize,
        can_move: impl Fn(ClientKey) -> bool,
    ) -> BatchSelection {
        self.select_tunnels(max_client_count, |this, key, keys| {
            get_udp_port(this.backends[key].class).is_none()
                && this.request_reassignable_version(key)
                && keys.clients.iter().all(|&client| can_move(client))
        })
    }

    /// Like [`Self::select_batch`], for the QUIC tunnels that a replaced process passes to the newest
    /// one. Their owner does not change, so an instance of any release will attach them.
    pub fn select_quic_batch(&mut self, max_client_count: usize) -> BatchSelection {
        self.select_tunnels(max_client_count, |this, key, _| {
            this.backends[key].class == BackendClass::Quic
        })
    }

    fn select_tunnels(
        &mut self,
        max_client_count: usize,
        can_move: impl Fn(&mut Self, ServiceKey, &BackendKeys) -> bool,
    ) -> BatchSelection {
        let (mut selected, mut total_weight) = (Vec::new(), 0);
        for (key, keys) in self.list_evacuable_keys() {
            let weight = keys.clients.len() + TUNNEL_WEIGHT;
            if can_move(self, key, &keys)
                && (selected.is_empty() || total_weight + weight <= max_client_count)
            {
                total_weight += weight;
                selected.push(key);
            }
        }
        self.close_selected_links(selected)
    }

    /// Returns those of `ports` whose every tunnel can move, with about `max_client_count` flows. A
    /// larger port makes a batch by itself.
    pub fn select_ports(
        &mut self,
        ports: &BTreeSet<u16>,
        max_client_count: usize,
        can_move: impl Fn(ClientKey) -> bool,
    ) -> BTreeSet<u16> {
        let mut weights = BTreeMap::from_iter(ports.iter().map(|&port| (port, 0)));
        for (key, keys) in self.list_evacuable_keys() {
            let port = get_udp_port(self.backends[key].class);
            let Some(port) = port.filter(|port| ports.contains(port)) else { continue };
            if self.request_reassignable_version(key) && keys.clients.iter().all(|&it| can_move(it))
            {
                weights.entry(port).and_modify(|it| *it += keys.clients.len() + TUNNEL_WEIGHT);
            } else {
                weights.remove(&port);
            }
        }
        let mut total_weight = 0;
        weights.retain(|_, &mut weight| {
            let has_space = total_weight == 0 || total_weight + weight <= max_client_count;
            total_weight += if has_space { weight } else { 0 };
            has_space
        });
        weights.into_keys().collect()
    }

    /// Like [`Self::select_batch`], for the tunnels of a result of [`Self::select_ports`].
    pub fn select_flow_batch(&mut self, ports: &BTreeSet<u16>) -> BatchSelection {
        let keys = self.list_evacuable_keys().into_iter().map(|(key, _)| key);
        let has_port = |key: &ServiceKey| {
            get_udp_port(self.backends[*key].class).is_some_and(|port| ports.contains(&port))
        };
        let keys = keys.filter(has_port).collect();
        self.close_selected_links(keys)
    }

    /// Gives each selected backend to `export_backend`, and forgets it if that succeeds. The driver
    /// then drops its clients without using their sockets.
    pub fn take_batch(
        &mut self,
        selection: BatchSelection,
        mut export_backend: impl FnMut(&Arc<Service>, BackendState, &BackendKeys) -> bool,
    ) {
        let mut all_keys = self.list_transferable_keys();
        for key in selection.0 {
            let Some(keys) = all_keys.remove(key) else { continue };
            debug_assert!(keys.links.is_empty());
            if export_backend(&self.backends[key].service, self.export_backend(key, &keys), &keys) {
                self.release_backend(key, &keys);
            }
        }
    }

    /// Applies the current map to the backends of `service`, after [`Self::import_backend`] in a
    /// running worker. So a tunnel of a generation that was fenced on its way is never dialled.
    pub fn refresh_imported_backends(&mut self, service: &Service) {
        for key in self.list_backend_keys(service.id) {
            self.backends[key].upstream.set_incarnation(self.map.incarnation);
            self.refresh_route(key);
        }
    }

    pub(super) fn get_gateway_process(&self) -> GatewayProcess {
        GatewayProcess { boot_id: self.settings.boot_id, incarnation: self.map.incarnation }
    }

    /// Returns whether the tunnel of `key` can move. If not, its holder is asked for the version.
    fn request_reassignable_version(&mut self, key: ServiceKey) -> bool {
        let upstream = &mut self.backends[key].upstream;
        let is_reassignable = upstream.is_reassignable();
        if !is_reassignable {
            upstream.request_latest_version();
            self.mark_dirty(key);
        }
        is_reassignable
    }

    fn close_selected_links(&mut self, keys: Vec<ServiceKey>) -> BatchSelection {
        for &key in &keys {
            self.backends[key].upstream.close_links(self.now);
            self.mark_dirty(key);
            self.run_upstream_actions(key);
        }
        BatchSelection(keys)
    }

    /// An idle tunnel has nothing to lose, and stays behind.
    fn list_evacuable_keys(&self) -> Vec<(ServiceKey, BackendKeys)> {
        let is_evacuable = |(key, keys): &(ServiceKey, BackendKeys)| {
            let tunnel = self.backends[*key].upstream.tunnel();
            !(keys.clients.is_empty() && tunnel.is_none_or(Tunnel::is_idle))
        };
        self.list_transferable_keys().into_iter().filter(is_evacuable).collect()
    }
}

fn get_udp_port(class: BackendClass) -> Option<u16> {
    if let BackendClass::Udp(port) = class { Some(port) } else { None }
}
