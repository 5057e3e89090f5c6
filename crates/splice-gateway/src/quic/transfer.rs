//! Moves QUIC clients to another process, in an upgrade or an evacuation.
//!
//! An export is a copy, and only one copy may ever send: two would reuse nonces. So the exporter
//! releases a client before its next turn, unless it knows that no importer will run one.

use std::{mem, net::SocketAddr, sync::Arc, time::Instant};

use anyhow::{Context, Error, Result, anyhow, ensure};
use quinn_proto::{ConnectionHandle, ConnectionId, EndpointEvent};
use serde::{Deserialize, Serialize};
use splice_gateway_core::{BackendState, ClientKey, ImportedBackend, Lease, Service, SourcePermit};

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

/// Names the layout of [`ClientState`], which includes quinn's. Change it with either.
pub(crate) const TRANSFER_FORMAT: &str = "quic-1";

/// The driver's part of a client. Its serialized form is positional, and holds the traffic secrets.
#[derive(Serialize, Deserialize)]
pub(crate) struct ClientState {
    /// Its listener's, which may be a wildcard.
    listener_address: SocketAddr,
    /// The address that the client has dialled.
    public_address: SocketAddr,
    ids: Vec<[u8; CONNECTION_ID_LEN]>,
    client: client::ClientState,
}

/// An encoded [`ClientState`] without a tunnel. It counts as a connection until it is dropped.
pub(crate) struct ExportedClient {
    pub(crate) state: Vec<u8>,
    _permit: SourcePermit,
}

/// A client on its way to the worker that imports it.
pub(crate) struct InheritedClient {
    state: ClientState,
    lease: Option<Lease>,
    ids: InheritedIds,
}

/// An imported client that is not served yet, because it lacks its listener.
pub(super) struct PendingClient {
    client: Client,
    ids: InheritedIds,
    addresses: [SocketAddr; 2],
}

impl ClientState {
    fn list_ids(&self) -> Vec<ConnectionId> {
        self.ids.iter().map(|id| ConnectionId::new(id)).collect()
    }
}

impl QuicResources {
    /// Checks that an import of `states` will succeed. Keep the returned listeners until then.
    pub(crate) fn check_clients(&self, states: Vec<ClientState>) -> Result<Vec<Arc<Listener>>> {
        let max_count = self.config.limits.max_quic_connections;
        ensure!(
            self.admission.count_quic_clients() + states.len() <= max_count,
            "it has reached limits.max_quic_connections = {max_count}"
        );
        let mut endpoint = Settings::new(0, 0, &self.config, &self.tls_configs).create_endpoint();
        let check_client = |state: ClientState| {
            Client::import_state(state.client, None, &mut endpoint, self, Instant::now())
                .context("a QUIC connection is malformed")?;
            self.open_listener([state.public_address, state.listener_address])
        };
        states.into_iter().map(check_client).collect()
    }

    /// Gives the `state` of an [`ExportedClient`] to a worker.
    pub(crate) fn import_client(&self, state: &[u8]) -> Result<()> {
        let state: ClientState = postcard::from_bytes_exact(state)?;
        let find_service = |id| self.directory.get_service(id).context("its service was deleted");
        let service = state.client.service_id.map(find_service).transpose()?;
        let lease = service.map(|service| service.assign_worker());
        let worker_index = (lease.as_ref().map(|lease| lease.worker_index))
            .unwrap_or_else(|| rand::random_range(0..self.mailboxes.get_worker_count()));
        let ids = InheritedIds::new(self, state.list_ids(), worker_index);
        let client = InheritedClient { state, lease, ids };
        self.mailboxes.send(worker_index, Message::Client(client.into()));
        Ok(())
    }

    /// Binds the exporter's address if no listener serves the public one, whose URL may be gone.
    fn open_listener(&self, [public_address, address]: [SocketAddr; 2]) -> Result<Arc<Listener>> {
        (self.sockets.find_listener(public_address))
            .map_or_else(|| self.bind_listener(address, None), Ok)
            .with_context(|| format!("cannot bind {address} for QUIC connections"))
    }
}

impl QuicDriver {
    /// Sends the queued packets, and tells `core` of each close. Run the actions afterwards.
    pub(crate) fn prepare_export(&mut self, core: &mut Core) {
        self.serve_due_clients(core);
    }

    /// Copies the clients `keys` of one tunnel.
    pub(crate) fn export_clients(&self, keys: &[ClientKey]) -> Result<Vec<ClientState>> {
        let export_client = |&key| self.export_client(self.clients.find_index(key)?);
        keys.iter()
            .map(export_client)
            .collect::<Option<_>>()
            .context("a QUIC connection is closing")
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

    /// Like [`Self::release_client`], and buffers the client's packets during an evacuation's commit.
    /// Returns its listener, which an abort needs again.
    pub(crate) fn freeze_client(&mut self, key: ClientKey) -> Option<Arc<Listener>> {
        let index = self.clients.find_index(key)?;
        let ids = self.endpoint.iter_local_ids(ConnectionHandle(index));
        self.resources.relocations.freeze_ids(&Vec::from_iter(ids));
        let listener = self.clients.get_listener(index).cloned();
        self.remove_client(index);
        listener
    }

    /// Forgets an exported client without a packet, if it uses QUIC.
    pub(crate) fn release_client(&mut self, key: ClientKey) {
        self.clients.find_index(key).and_then(|index| self.remove_client(index));
    }

    /// Continues a tunnel of `service`, whose clients are `states`. It sends nothing, and the clients
    /// are not served before [`Self::start_imported_clients`].
    pub(crate) fn import_tunnel(
        &mut self,
        service: &Arc<Service>,
        mut backend: BackendState,
        states: Vec<ClientState>,
        core: &mut Core,
    ) -> Result<ImportedBackend> {
        ensure!(
            backend.count_clients() == states.len(),
            "a tunnel of service {} has other QUIC connections than its state names",
            service.name
        );
        (self.now, backend.is_quic) = (core.now(), true);
        let mut clients = Vec::new();
        for state in states {
            let ids = InheritedIds::new(&self.resources, state.list_ids(), self.worker_index);
            let lease = Some(service.inherit_lease(self.worker_index));
            match self.import_client(InheritedClient { state, lease, ids }) {
                Ok(client) => clients.push(client),
                Err(error) => return Err(self.discard_clients(clients, error)),
            }
        }
        let mut indexes = clients.iter().map(|it| it.client.key.index);
        let create_leg = |client| {
            let index = indexes.next().expect("the counts are equal");
            Leg::QuicConnection(QuicClientKey { index, client })
        };
        let keys = match core.import_backend(service, backend, create_leg) {
            Ok(keys) => keys,
            Err(error) => return Err(self.discard_clients(clients, error.into())),
        };
        for (pending, &(key, stream)) in clients.iter_mut().zip(&keys.clients) {
            pending.client.join_tunnel(key, stream, core);
        }
        self.pending_clients.extend(clients);
        Ok(keys)
    }

    /// Serves the imported clients from now on. Call it only after the commit, and before any action.
    pub(crate) fn start_imported_clients(&mut self, core: &mut Core) {
        for PendingClient { mut client, ids, addresses } in mem::take(&mut self.pending_clients) {
            let index = client.key.index as usize;
            match self.resources.open_listener(addresses) {
                Ok(listener) => {
                    let mut entry = Box::new(Entry::new(client, listener));
                    entry.inherited_ids = Some(ids.into());
                    self.clients.insert(index, entry);
                    self.clients.update_client(index, |_| {});
                }
                Err(error) => {
                    client.fail_without_listener(format!("{error:#}"), core);
                    self.endpoint.handle_event(ConnectionHandle(index), EndpointEvent::drained());
                }
            }
        }
    }

    /// Continues a client without a tunnel.
    pub(super) fn adopt_client(&mut self, client: InheritedClient, core: &mut Core) {
        let result = self.import_client(client).and_then(|mut pending| {
            if !pending.client.join_core(core) {
                return Err(self.discard_clients(vec![pending], anyhow!("it lacks its tunnel")));
            }
            self.pending_clients.push(pending);
            Ok(())
        });
        match result {
            Ok(()) => self.start_imported_clients(core),
            Err(error) => tracing::warn!(%error, "cannot continue a predecessor's QUIC connection"),
        }
    }

    /// In a replaced process, passes client `index` on if its handshake is complete. Returns whether it has.
    pub(super) fn pass_to_successor(&mut self, index: usize, core: &mut Core) -> bool {
        let Some(outbox) = self.successor_outbox.clone() else { return false };
        let entry = self.clients.find_entry(index).filter(|it| it.client.can_move_alone());
        let Some(state) = entry.and_then(|_| self.export_client(index)) else { return false };
        let state = postcard::to_vec(&state).expect("each sequence has a length");
        let client = self.remove_client(index).expect("the client was just exported");
        core.release_client(client.key.client);
        // Without a successor this process exits.
        let _ = outbox.send(ExportedClient { state, _permit: client.into_permit() });
        true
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

    fn import_client(&mut self, inherited: InheritedClient) -> Result<PendingClient> {
        let InheritedClient { state, lease, ids } = inherited;
        let (endpoint, resources) = (&mut self.endpoint, &self.resources);
        let client = Client::import_state(state.client, lease, endpoint, resources, self.now)
            .context("a QUIC connection is malformed, or has the ID of another")?;
        Ok(PendingClient { client, ids, addresses: [state.public_address, state.listener_address] })
    }

    /// Reverses imports that `error` has interrupted.
    fn discard_clients(&mut self, clients: Vec<PendingClient>, error: Error) -> Error {
        for PendingClient { client, .. } in clients {
            let handle = ConnectionHandle(client.key.index as usize);
            self.endpoint.handle_event(handle, EndpointEvent::drained());
        }
        error
    }
}
