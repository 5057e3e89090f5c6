//! A worker's part in an upgrade, on both sides.

use std::{
    net::UdpSocket,
    sync::{Arc, mpsc},
    time::Instant,
};

use anyhow::{Result, ensure};
use splice_gateway_core::{BackendKeys, BackendState, CloseReason, Directory, Service};
use tokio::sync::mpsc::UnboundedSender;

use super::{
    channel::Channel,
    messages::{TunnelExport, TunnelState},
};
use crate::{
    descriptors::{ExportedDescriptors, ImportedDescriptors},
    leg::Leg,
    links::LinkDriver,
    tcp::{Clients, Connection},
    worker::Worker,
};

/// About what a TLS connection takes of the heap.
const CONNECTION_HEAP_BYTES: usize = 3 << 10;
/// Below the size from which malloc maps each block separately.
const HEAP_BLOCK_BYTES: usize = 96 << 10;

/// Freezes a predecessor's worker, and has it send its tunnels.
pub(crate) struct ExportRequest {
    pub(crate) channel: Arc<Channel>,
    pub(crate) result: mpsc::Sender<Result<()>>,
    /// The worker continues as before if the sender is dropped.
    pub(crate) commit: mpsc::Receiver<Commit>,
}

/// What a predecessor's worker needs after the commit.
pub(crate) struct Commit {
    /// Takes the connections that have no tunnel yet to the successor.
    pub(crate) connections: UnboundedSender<Connection>,
    /// Receives this worker's QUIC packets from the successor.
    pub(crate) forwarding_socket: UdpSocket,
}

/// Work for a successor's worker, before its first turn.
pub(crate) enum Import {
    /// Prepare the heap for about this many connections.
    Reserve(usize),
    /// An encoded [`TunnelState`].
    Tunnel(Arc<Service>, Vec<u8>, ImportedDescriptors),
    /// An encoded `FlowExport`.
    UdpFlows {
        port: u16,
        directory: Arc<Directory>,
        state: Vec<u8>,
        descriptors: ImportedDescriptors,
    },
    /// Reply with the first error of the earlier imports.
    Report(mpsc::Sender<Result<()>>),
    Commit,
}

impl Worker {
    /// Runs between two turns, and returns once the upgrade is committed or has failed.
    pub(crate) fn run_export(&mut self, request: ExportRequest) {
        self.core.prepare_export();
        self.run_actions();
        let udp_listeners = self.udp.prepare_export(&mut self.core);
        // The receiver is gone if the upgrade has already failed.
        let _ = request.result.send(self.export_tunnels(&request.channel));
        let Ok(commit) = request.commit.recv() else { return };
        let released = self.core.release_backends();
        released.links.into_iter().for_each(|key| self.links.release_link(key));
        released.clients.into_iter().for_each(|key| self.tcp.clients.release_client(key));
        self.udp.release_listeners(udp_listeners);
        self.tcp.start_forwarding(commit.connections);
        self.quic.release_listeners(commit.forwarding_socket);
        self.run_actions();
    }

    /// Imports tunnels without using their sockets. Returns whether the upgrade was committed.
    pub(crate) fn run_import(&mut self, imports: mpsc::Receiver<Import>) -> bool {
        let (mut error, mut _last_block) = (None, None);
        for import in imports {
            match import {
                Import::Reserve(connection_count) => _last_block = prefault_heap(connection_count),
                Import::Tunnel(service, state, descriptors) => {
                    error =
                        error.or_else(|| self.import_tunnel(&service, &state, descriptors).err());
                }
                Import::UdpFlows { port, directory, state, descriptors } => {
                    let find_service = |id| directory.get_service(id);
                    error = error.or_else(|| {
                        self.import_flows(port, find_service, &state, descriptors).err()
                    });
                }
                Import::Report(reply) => _ = reply.send(error.take().map_or(Ok(()), Err)),
                Import::Commit => return true,
            }
        }
        false
    }

    fn export_tunnels(&mut self, channel: &Channel) -> Result<()> {
        for (backend, keys) in self.core.export_backends() {
            if let Some(port) = backend.udp_port {
                self.export_flows(port, backend, &keys, channel)?;
                continue;
            }
            let (service_id, worker_index) = (backend.service_id, self.index);
            let (state, descriptors) =
                encode_tunnel(backend, &keys, &self.links, &self.tcp.clients)?;
            let client_count = keys.clients.len();
            let transfer = TunnelExport::Tunnel { service_id, worker_index, client_count, state };
            channel.send(&transfer, &descriptors)?;
        }
        self.export_ended_flows(channel)
    }

    /// A client that cannot be imported is reset, and the others continue.
    pub(crate) fn import_tunnel(
        &mut self,
        service: &Arc<Service>,
        state: &[u8],
        mut descriptors: ImportedDescriptors,
    ) -> Result<()> {
        let TunnelState { backend, links, clients } = postcard::from_bytes_exact(state)?;
        self.core.start_turn(Instant::now());
        let keys = self.core.import_backend(service, backend, Leg::Tcp)?;
        ensure!(
            (keys.links.len(), keys.clients.len()) == (links.len(), clients.len()),
            "a tunnel of service {} has other sockets than its state names",
            service.name
        );
        service.inherit_tunnel(self.index);
        for ((key, placement), state) in keys.links.into_iter().zip(links) {
            self.links.import_link(key, placement, state, &mut descriptors)?;
        }
        let mut result = Ok(());
        for ((key, stream), state) in keys.clients.into_iter().zip(clients) {
            let lease = service.inherit_lease(self.index);
            if let Err(error) =
                self.tcp.clients.import_client(key, stream, lease, state, &mut descriptors)
            {
                self.core.close_client(key, CloseReason::DescriptorLimit, Some(error.to_string()));
                result = result.and(Err(error));
            }
        }
        result
    }
}

/// Returns an encoded [`TunnelState`] with its sockets.
pub(crate) fn encode_tunnel<'a>(
    backend: BackendState,
    keys: &BackendKeys,
    links: &'a LinkDriver,
    clients: &'a Clients,
) -> Result<(Vec<u8>, ExportedDescriptors<'a>)> {
    let mut descriptors = ExportedDescriptors::default();
    let links = keys.links.iter().map(|&key| links.export_link(key, &mut descriptors));
    let links = links.collect::<Result<_>>()?;
    let clients = keys.clients.iter().map(|&key| clients.export_client(key, &mut descriptors));
    let clients = clients.collect::<Result<_>>()?;
    Ok((postcard::to_vec(&TunnelState { backend, links, clients })?, descriptors))
}

/// Takes the page faults of the imports before clients wait for them. The allocator keeps the freed
/// pages until the returned block, which follows them, is dropped.
fn prefault_heap(connection_count: usize) -> Option<Vec<u8>> {
    let block_count = connection_count * CONNECTION_HEAP_BYTES / HEAP_BLOCK_BYTES;
    let blocks = (0..block_count).map(|_| std::hint::black_box(vec![1; HEAP_BLOCK_BYTES]));
    blocks.collect::<Vec<_>>().pop()
}
