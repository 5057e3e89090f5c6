//! Moves backends, with their links and clients, to the process that replaces this one.

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use slotmap::SecondaryMap;
use splice_api::Scheme;
use splice_proto::{
    frame::ConnectionInfo,
    id::{MoveId, ServiceId, StreamId},
    listen::RouteStamp,
    route::Placement,
    tunnel::CheckpointError,
    upstream::{Upstream, UpstreamState},
};

use super::{
    WorkerCore,
    clients::{Client, Phase},
    links::{Link, LinkUser},
};
use crate::{
    backend::{Backend, BackendClass},
    key::{ClientKey, LinkKey, ServiceKey, StreamKey, TunnelKey},
    service::Service,
};

/// Links that a worker replaces in one sweep. Their clients wait for all of these handshakes.
const MAX_REDIAL_COUNT: usize = 16;

/// One backend and its clients, without the drivers' parts. Its serialized form is positional.
#[derive(Serialize, Deserialize)]
pub struct BackendState {
    pub service_id: ServiceId,
    /// The public port, if the clients are UDP flows. The driver transfers it beside this state.
    #[serde(skip)]
    pub udp_port: Option<u16>,
    /// Whether the clients use QUIC. The driver transfers it beside this state.
    #[serde(skip)]
    pub is_quic: bool,
    pub(super) upstream: UpstreamState,
    move_id: Option<MoveId>,
    time_since_holder_input: Option<Duration>,
    clients: Vec<ClientState>,
}

#[derive(Serialize, Deserialize)]
struct ClientState {
    phase: PhaseState,
    timeout: Option<Duration>,
    scheme: Scheme,
    address: SocketAddr,
    age: Duration,
}

#[derive(Serialize, Deserialize)]
enum PhaseState {
    Waiting(Box<ConnectionInfo>, Box<RouteStamp>),
    Open(StreamId),
}

/// The links and clients of a [`BackendState`], whose other parts the drivers export.
#[derive(Default)]
pub struct BackendKeys {
    pub links: Vec<LinkKey>,
    pub clients: Vec<ClientKey>,
}

/// The new names of a [`BackendKeys`]' entries, in the same order.
pub struct ImportedBackend {
    pub links: Vec<(LinkKey, Placement)>,
    /// A client without a stream gets `ClientEvent::Opened` or `ClientEvent::Failed` later.
    pub clients: Vec<(ClientKey, Option<StreamKey>)>,
}

impl BackendState {
    pub fn count_clients(&self) -> usize {
        self.clients.len()
    }
}

impl<L: Copy> WorkerCore<L> {
    /// Queues the actions that would wait for the end of the next turn.
    pub fn queue_pending_actions(&mut self) {
        for key in self.dirty_services.clone() {
            self.run_upstream_actions(key);
        }
    }

    /// Queues the pending actions, and has each backend of [`Self::export_backends`] leave the links
    /// that [`Self::separate_links`] has not made exclusive yet.
    pub fn prepare_export(&mut self) {
        self.queue_pending_actions();
        let users = self.links.values().filter(|it| !it.is_exclusive()).flat_map(Link::iter_users);
        let users = users.filter(|it| self.backends[it.service].class != BackendClass::Quic);
        Vec::from_iter(users).into_iter().for_each(|user| self.redial_user(user));
    }

    /// Copies each backend but those of QUIC clients. Call [`Self::prepare_export`] and run the actions first.
    /// Afterwards, either continue as before or call [`Self::release_backends`].
    pub fn export_backends(&self) -> impl Iterator<Item = (BackendState, BackendKeys)> {
        let all_keys = self.list_committed_keys().into_iter();
        all_keys.map(|(key, keys)| (self.export_backend(key, &keys), keys))
    }

    pub(super) fn export_backend(&self, key: ServiceKey, keys: &BackendKeys) -> BackendState {
        let Backend { service, upstream, move_id, class, .. } = &self.backends[key];
        let clients = keys.clients.iter().map(|&key| &self.clients[key]);
        BackendState {
            service_id: service.id,
            udp_port: if let BackendClass::Udp(port) = *class { Some(port) } else { None },
            is_quic: *class == BackendClass::Quic,
            upstream: upstream.export_state(self.now),
            move_id: *move_id,
            time_since_holder_input: service.last_holder_input.lock().map(|it| self.now - it),
            clients: clients.map(|client| export_client(client, self.now)).collect(),
        }
    }

    /// Forgets what [`Self::export_backends`] has copied. The drivers drop the returned links and
    /// clients without using their sockets.
    pub fn release_backends(&mut self) -> BackendKeys {
        let mut released = BackendKeys::default();
        for (key, keys) in self.list_committed_keys() {
            self.release_backend(key, &keys);
            released.links.extend(keys.links);
            released.clients.extend(keys.clients);
        }
        released
    }

    pub(super) fn release_backend(&mut self, key: ServiceKey, keys: &BackendKeys) {
        for &client in &keys.clients {
            self.set_client_timer(client, None);
            self.clients.remove(client);
        }
        keys.links.iter().for_each(|&link| _ = self.links.remove(link));
        self.take_backend(key);
    }

    /// Continues a backend of `service`. It causes no action before the next turn, and calls
    /// `create_leg` once for each client, in their order.
    pub fn import_backend(
        &mut self,
        service: &Arc<Service>,
        state: BackendState,
        mut create_leg: impl FnMut(ClientKey) -> L,
    ) -> Result<ImportedBackend, CheckpointError> {
        let (settings, pools) = (self.settings.tunnel.clone(), self.map.private_networks.clone());
        let mut upstream = Upstream::import_state(state.upstream, settings, pools, self.now)?;
        upstream.reassign_tunnel(self.get_gateway_process());
        let class = if state.is_quic { BackendClass::Quic } else { BackendClass::Tcp };
        let class = state.udp_port.map_or(class, BackendClass::Udp);
        let key = self.insert_backend(Backend::new(service.clone(), class, upstream, self.now));
        *service.last_holder_input.lock() =
            state.time_since_holder_input.and_then(|duration| self.now.checked_sub(duration));
        let (backend, mut links) = (&mut self.backends[key], Vec::new());
        backend.move_id = state.move_id;
        backend.publish_holder();
        for (id, placement) in backend.upstream.iter_established_links() {
            let link = self.links.insert(Link::new(LinkUser { service: key, id }, placement));
            backend.links.push((id, link));
            links.push((link, placement));
        }
        let clients =
            state.clients.into_iter().map(|it| self.import_client(key, it, &mut create_leg));
        Ok(ImportedBackend { links, clients: clients.collect::<Result<_, _>>()? })
    }

    /// Gives changed timeouts to the instances, a few links at a time.
    pub(super) fn redial_outdated_links(&mut self) {
        let keys: Vec<_> = (self.backends.iter_mut())
            .filter_map(|(key, it)| it.upstream.redial_outdated_link(self.now).then_some(key))
            .take(MAX_REDIAL_COUNT)
            .collect();
        keys.into_iter().for_each(|key| _ = self.mark_dirty(key));
    }

    /// Returns the backends that move at an upgrade's commit.
    fn list_committed_keys(&self) -> SecondaryMap<ServiceKey, BackendKeys> {
        let mut all_keys = self.list_transferable_keys();
        all_keys.retain(|key, _| self.backends[key].class != BackendClass::Quic);
        all_keys
    }

    /// A client whose tunnel is lost belongs to no backend. It ends in this process.
    pub(super) fn list_transferable_keys(&self) -> SecondaryMap<ServiceKey, BackendKeys> {
        let mut all_keys = SecondaryMap::new();
        let is_waiting = |key: &ClientKey| {
            matches!(self.clients.get(*key), Some(Client { phase: Phase::Waiting(..), .. }))
        };
        for (key, backend) in &self.backends {
            let find_link = |(id, _)| {
                backend.links.iter().find(|link| link.0 == id).expect("each link was dialled").1
            };
            let links = backend.upstream.iter_established_links().map(find_link).collect();
            let clients = backend.waiting_clients.iter().copied().filter(is_waiting).collect();
            all_keys.insert(key, BackendKeys { links, clients });
        }
        for (key, client) in &self.clients {
            if let Phase::Open(StreamKey { tunnel, .. }) = client.phase
                && let Some(keys) = all_keys.get_mut(tunnel.service)
                && self.backends[tunnel.service].reset_count == tunnel.reset_count
            {
                keys.clients.push(key);
            }
        }
        all_keys
    }

    fn import_client(
        &mut self,
        service: ServiceKey,
        state: ClientState,
        create_leg: impl FnOnce(ClientKey) -> L,
    ) -> Result<(ClientKey, Option<StreamKey>), CheckpointError> {
        let (phase, stream) = match state.phase {
            PhaseState::Waiting(info, stamp) => (Phase::Waiting(service, info, stamp), None),
            PhaseState::Open(id) => {
                let stream = StreamKey { tunnel: TunnelKey { service, reset_count: 0 }, id };
                (Phase::Open(stream), Some(stream))
            }
        };
        let backend = &mut self.backends[service];
        let key = self.clients.insert_with_key(|key| Client {
            leg: create_leg(key),
            phase,
            backend_permit: Some(backend.client_counter.acquire_permit()),
            deadline: None,
            linger_extension_count: 0,
            final_input_charge: None,
            is_awaiting_response: false,
            service: Some(backend.service.clone()),
            scheme: state.scheme,
            address: state.address,
            start_time: self.now.checked_sub(state.age).unwrap_or(self.now),
        });
        match (stream, backend.upstream.tunnel_mut()) {
            (None, _) => backend.waiting_clients.push_back(key),
            (Some(stream), Some(tunnel)) => tunnel.set_context(stream.id, self.clients[key].leg),
            (Some(_), None) => return Err(CheckpointError::Malformed),
        }
        self.set_client_timer(key, state.timeout);
        // A ban that was added during the transfer found the client in no worker.
        self.set_client_address(key, state.address);
        Ok((key, stream))
    }
}

fn export_client<L>(client: &Client<L>, now: Instant) -> ClientState {
    let phase = match &client.phase {
        Phase::Waiting(_, info, stamp) => PhaseState::Waiting(info.clone(), stamp.clone()),
        Phase::Open(stream) => PhaseState::Open(stream.id),
        Phase::Handshaking | Phase::Failed => unreachable!("such a client is not transferable"),
    };
    ClientState {
        phase,
        timeout: client.deadline.map(|deadline| deadline - now),
        scheme: client.scheme,
        address: client.address,
        age: now - client.start_time,
    }
}
