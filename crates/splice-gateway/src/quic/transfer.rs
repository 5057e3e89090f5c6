//! Moves tunnels of QUIC clients to another process, after an upgrade or in an evacuation.
//!
//! Only one copy of a connection may ever send, because two would reuse nonces. So an export forgets it.

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use quinn_proto::{ConnectionHandle, ConnectionId, EndpointEvent};
use serde::{Deserialize, Serialize};
use splice_gateway_core::{BackendState, ClientKey, Lease, Service};
use tokio::task::spawn_blocking;

use super::{
    Listener, QuicDriver, QuicResources,
    client::{self, Client},
    connection_id::CONNECTION_ID_LEN,
    message::Message,
    relocations::InheritedIds,
    settings::Settings,
    table::Entry,
};
use crate::leg::{Core, Leg, QuicClientKey};

/// Names the layout of [`TunnelState`], which includes quinn's. Change it with either.
pub(crate) const TRANSFER_FORMAT: &str = "quic-1";

/// New IDs and their answers cost as much as an import, so the clients of a tunnel get them in turn.
const ID_REPLACEMENT_INTERVAL: Duration = Duration::from_micros(200);
/// Exported clients that are freed in one turn.
const MAX_FREE_COUNT: usize = 32;
/// A check uses a thread for each this many clients, up to [`MAX_CHECK_THREAD_COUNT`].
const CLIENTS_PER_CHECK_THREAD: usize = 32;
const MAX_CHECK_THREAD_COUNT: usize = 8;

/// One tunnel with its clients, and without links. Its serialized form is positional, and holds the
/// traffic secrets.
#[derive(Serialize, Deserialize)]
pub(crate) struct TunnelState {
    pub(crate) backend: BackendState,
    pub(crate) clients: Vec<ClientState>,
}

/// The driver's part of a client.
#[derive(Serialize, Deserialize)]
pub(crate) struct ClientState {
    /// Its listener's, which may be a wildcard.
    listener_address: SocketAddr,
    /// The address that the client has dialled.
    public_address: SocketAddr,
    ids: Vec<[u8; CONNECTION_ID_LEN]>,
    client: client::ClientState,
}

/// A tunnel on its way to the worker that imports it.
pub(crate) struct InheritedTunnel {
    state: TunnelState,
    /// It selects the worker, and keeps a shutdown waiting.
    lease: Lease,
    /// Those of each client.
    ids: Vec<InheritedIds>,
}

impl QuicResources {
    /// Fails unless this process may have `count` further connections.
    pub(crate) fn check_capacity(&self, count: usize) -> Result<()> {
        let max_count = self.config.limits.max_quic_connections;
        let available_count = max_count.saturating_sub(self.admission.count_quic_clients());
        ensure!(
            count <= available_count,
            "its limits.max_quic_connections leaves {available_count} for {count} connections"
        );
        Ok(())
    }

    /// Checks that an import of `states` will succeed. Keep the returned listeners until then.
    ///
    /// It uses other threads, because the clients stall meanwhile, and the caller's forwards packets.
    pub(crate) async fn check_clients(
        self: &Arc<Self>,
        mut states: Vec<ClientState>,
    ) -> Result<Vec<Arc<Listener>>> {
        self.check_capacity(states.len())?;
        let listeners = states.iter().map(|it| self.open_listener(it)).collect::<Result<_>>()?;
        let chunk_len = states.len().div_ceil(MAX_CHECK_THREAD_COUNT).max(CLIENTS_PER_CHECK_THREAD);
        let mut checks = Vec::new();
        while !states.is_empty() {
            let chunk = states.split_off(states.len().saturating_sub(chunk_len));
            let resources = self.clone();
            checks.push(spawn_blocking(move || resources.can_import_clients(chunk)));
        }
        ensure!(!try_join_all(checks).await?.contains(&false), "a QUIC connection is malformed");
        Ok(listeners)
    }

    fn can_import_clients(&self, states: Vec<ClientState>) -> bool {
        let mut endpoint = Settings::new(0, 0, &self.config, &self.tls_configs).create_endpoint();
        states.into_iter().all(|state| {
            Client::import_state(state.client, None, &mut endpoint, self, Instant::now()).is_some()
        })
    }

    /// Sends a tunnel of `service` to a worker, which gets the packets of its clients from now on.
    /// Returns the index of that worker.
    pub(crate) fn add_tunnel(&self, state: TunnelState, service: &Arc<Service>) -> usize {
        let lease = service.assign_worker();
        let worker_index = lease.worker_index;
        let list_ids = |it: &ClientState| it.ids.iter().map(|id| ConnectionId::new(id)).collect();
        let client_ids = state.clients.iter().map(list_ids).collect();
        self.relocations.inherit_ids(client_ids, worker_index, |ids| {
            let tunnel = InheritedTunnel { state, lease, ids };
            self.mailboxes.send(worker_index, Message::Tunnel(tunnel.into()));
        });
        worker_index
    }

    /// Binds the exporter's address if no listener serves the public one, whose URL may be gone.
    fn open_listener(&self, state: &ClientState) -> Result<Arc<Listener>> {
        let address = state.listener_address;
        (self.sockets.find_listener(state.public_address))
            .map_or_else(|| self.bind_listener(address, None), Ok)
            .with_context(|| format!("cannot bind {address} for QUIC connections"))
    }
}

impl QuicDriver {
    /// Sends the queued packets, and tells `core` of each close. Run the actions afterwards.
    pub(crate) fn prepare_export(&mut self, core: &mut Core) {
        self.serve_due_clients(core);
    }

    /// Returns the address that a client has dialled, or `None` unless it uses QUIC.
    pub(crate) fn get_public_address(&self, key: ClientKey) -> Option<SocketAddr> {
        self.clients.find_entry(self.clients.find_index(key)?).map(Entry::get_public_address)
    }

    /// Iterates over the address that each client has dialled.
    pub(crate) fn iter_public_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        let entries = self.clients.list_indexes().filter_map(|it| self.clients.find_entry(it));
        entries.map(Entry::get_public_address)
    }

    /// Returns an encoded [`TunnelState`] of the clients `keys`, and the listeners that an import
    /// into this process would need. It forgets those clients, and buffers their packets.
    pub(crate) fn take_tunnel(
        &mut self,
        backend: BackendState,
        keys: &[ClientKey],
    ) -> Result<(Vec<u8>, Vec<Arc<Listener>>)> {
        let indexes = Vec::from_iter(keys.iter().filter_map(|&key| self.clients.find_index(key)));
        let clients = Vec::from_iter(indexes.iter().filter_map(|&index| self.export_client(index)));
        ensure!(clients.len() == keys.len(), "a QUIC connection is closing");
        let state = postcard::to_vec(&TunnelState { backend, clients })?;
        let handles = indexes.iter().map(|&index| ConnectionHandle(index));
        self.resources
            .relocations
            .freeze_ids(&Vec::from_iter(handles.flat_map(|it| self.endpoint.iter_local_ids(it))));
        let remove_client = |index| {
            let mut entry = self.remove_client(index)?;
            // After an abort, a later drop would remove the locations of the import.
            entry.inherited_ids = None;
            Some(self.exported_clients.push_mut(entry).listener.clone())
        };
        Ok((state, indexes.into_iter().filter_map(remove_client).collect()))
    }

    pub(super) fn free_exported_clients(&mut self) {
        self.exported_clients.truncate(self.exported_clients.len().saturating_sub(MAX_FREE_COUNT));
    }

    pub(super) fn import_tunnel(&mut self, tunnel: InheritedTunnel, core: &mut Core) {
        let (service, mut entries) = (tunnel.lease.service.clone(), Vec::new());
        if let Err(error) = self.import_clients(tunnel, &mut entries, core) {
            let error = format!("{error:#}");
            tracing::error!(error, service = service.name, "cannot continue QUIC connections");
            for entry in entries {
                let handle = ConnectionHandle(entry.client.key.index as usize);
                self.endpoint.handle_event(handle, EndpointEvent::drained());
            }
            return;
        }
        for (mut entry, position) in entries.into_iter().zip(0..) {
            let index = entry.client.key.index as usize;
            entry.id_replacement_time = Some(Instant::now() + position * ID_REPLACEMENT_INTERVAL);
            self.clients.insert(index, entry);
            self.clients.update_client(index, |_| {});
        }
        service.inherit_tunnel(self.worker_index);
        core.refresh_imported_backends(&service);
    }

    /// Appends to `entries` each client that it adds to the endpoint.
    fn import_clients(
        &mut self,
        tunnel: InheritedTunnel,
        entries: &mut Vec<Box<Entry>>,
        core: &mut Core,
    ) -> Result<()> {
        let InheritedTunnel { state: TunnelState { mut backend, clients }, lease, ids } = tunnel;
        ensure!(backend.count_clients() == clients.len(), "its tunnel has other clients");
        for (state, ids) in clients.into_iter().zip(ids) {
            let (resources, endpoint) = (&self.resources, &mut self.endpoint);
            let listener = resources.open_listener(&state)?;
            let lease = Some(lease.service.inherit_lease(self.worker_index));
            let client = Client::import_state(state.client, lease, endpoint, resources, self.now)
                .context("a connection is malformed, or has the ID of another")?;
            entries.push_mut(Entry::new(client, listener).into()).inherited_ids = Some(ids.into());
        }
        let mut indexes = entries.iter().map(|entry| entry.client.key.index);
        let create_leg = |client| {
            let index = indexes.next().expect("the counts are equal");
            Leg::QuicConnection(QuicClientKey { index, client })
        };
        backend.is_quic = true;
        let keys = core.import_backend(&lease.service, backend, create_leg)?;
        for (entry, (key, stream)) in entries.iter_mut().zip(keys.clients) {
            entry.client.join_tunnel(key, stream, core);
        }
        Ok(())
    }

    fn export_client(&self, index: usize) -> Option<ClientState> {
        let entry = self.clients.find_entry(index)?;
        let ids = self.endpoint.iter_local_ids(ConnectionHandle(index));
        Some(ClientState {
            listener_address: entry.listener.address,
            public_address: entry.get_public_address(),
            ids: ids.map(|id| id[..].try_into().ok()).collect::<Option<_>>()?,
            client: entry.client.export_state(&self.endpoint, self.now)?,
        })
    }
}
