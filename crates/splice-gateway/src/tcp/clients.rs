//! Serves the routed TCP and TLS clients of one worker.

use std::{
    collections::VecDeque,
    io::{self, IoSlice},
    mem,
    os::fd::AsFd,
    rc::Rc,
    sync::Arc,
};

use mio::{Registry, event::Event};
use slotmap::SecondaryMap;
use socket2::SockRef;
use splice_gateway_core::{
    Admission, ClientEvent, ClientKey, CloseReason, Directory, http::HttpBudget, relay::TcpRelay,
};
use splice_io::{ReadBuffer, Ring, Stream, prefetch::prefetch_value, socket::has_peer_closed};
use splice_proto::tunnel;

use super::{
    client::{Client, StreamSocket},
    client_stream::HttpConnection,
    connection::{RoutedConnection, UnroutedConnection},
    handshake_steps::Phase,
    output::Staging,
    socket_buffers::SocketBuffers,
};
use crate::{
    leg::{Core, Leg},
    token::Source,
};

/// The memory of this many clients is requested at once, so that their cache misses overlap.
const PREFETCH_BATCH_COUNT: usize = 16;

/// The clients whose tunnels this worker owns.
pub(crate) struct Clients {
    pub(super) registry: Rc<Registry>,
    ring: Option<Ring>,
    pub(super) admission: Arc<Admission>,
    pub(super) table: SecondaryMap<ClientKey, Client>,
    /// Clients with work, served round-robin.
    queue: VecDeque<ClientKey>,
    read_buffer: ReadBuffer,
    pub(super) socket_buffers: SocketBuffers,
    pub(super) http_budget: HttpBudget,
    pub(super) directory: Arc<Directory>,
    /// HTTP connections whose exchange has ended, on their way back to the handshakes.
    unrouted_connections: Vec<UnroutedConnection>,
}

impl Clients {
    pub(super) fn new(
        registry: Rc<Registry>,
        ring: Option<Ring>,
        admission: Arc<Admission>,
        socket_buffers: SocketBuffers,
        http_budget: HttpBudget,
        directory: Arc<Directory>,
    ) -> Self {
        let (table, queue, read_buffer, unrouted_connections) = Default::default();
        Self {
            registry,
            ring,
            admission,
            table,
            queue,
            read_buffer,
            socket_buffers,
            http_budget,
            directory,
            unrouted_connections,
        }
    }

    #[inline]
    pub(crate) fn handle_event(&mut self, key: ClientKey, event: &Event) {
        if let Some(client) = self.queue_client(key) {
            client.stream.handle_event(event);
            client.has_error_event |= event.is_error();
        }
    }

    #[inline]
    pub(crate) fn handle_ring_input(&mut self, key: ClientKey) {
        if let Some(client) = self.queue_client(key) {
            client.stream.mark_readable();
        }
    }

    #[inline]
    pub(crate) fn handle_tunnel_event<'a>(
        &mut self,
        key: ClientKey,
        event: tunnel::Event<'a>,
        staging: &mut Staging<'a>,
    ) {
        if let tunnel::Event::Data { data, .. } = event {
            staging.stage_payload(key, data);
        } else if let Some(client) = self.queue_client(key) {
            client.relay.handle_tunnel_event(&event);
        }
    }

    pub(crate) fn handle_client_event(
        &mut self,
        key: ClientKey,
        event: ClientEvent,
        core: &mut Core,
    ) {
        self.queue_client(key);
        let Some(client) = self.table.get_mut(key) else { return };
        match event {
            ClientEvent::Opened(stream) => {
                client.relay.stream = Some(stream);
                let result =
                    Source::Client(key).register_socket(&self.registry, &mut client.stream);
                if let Err(error) = result {
                    self.close_client(key, CloseReason::DescriptorLimit, Some(error), core);
                }
            }
            ClientEvent::Failed(reason) => self.close_client(key, reason, None, core),
            ClientEvent::TunnelLost(reason) => client.relay.handle_tunnel_loss(reason),
            ClientEvent::LingerCheckDue | ClientEvent::Draining => {}
        }
    }

    /// Returns whether the client has closed its side behind input that is not relayed yet.
    pub(crate) fn has_final_input(&self, key: ClientKey) -> bool {
        self.table.get(key).is_some_and(|it| {
            it.relay.is_input_open() && has_peer_closed(it.stream.socket().as_fd())
        })
    }

    pub(super) fn add_client(&mut self, connection: RoutedConnection, core: &mut Core) {
        let RoutedConnection { stream, origin, lease, info, stamp } = connection;
        let key = core.add_client(info.protocol, info.client_address, None, Leg::Tcp);
        core.open_client(key, &lease.service, info, stamp);
        self.table
            .insert(key, Client::new(stream.stream, TcpRelay::new(stream.exchange), origin, lease));
    }

    pub(super) fn has_work(&self) -> bool {
        !self.queue.is_empty() || !self.unrouted_connections.is_empty()
    }

    /// Serves each queued client once. Returns the connections that have ended an HTTP exchange.
    pub(super) fn serve_clients(
        &mut self,
        staging: &mut Staging,
        core: &mut Core,
    ) -> Vec<UnroutedConnection> {
        self.socket_buffers.shrink_idle_buffers(&self.table, core.now());
        let (mut slices, is_draining) = (Vec::new(), !self.admission.is_accepting());
        self.chain_payloads(staging);
        for index in 0..self.queue.len() {
            if index % PREFETCH_BATCH_COUNT == 0 {
                self.prefetch_clients(core);
            }
            let Some(key) = self.queue.pop_front() else { break };
            let Some(client) = self.table.get_mut(key) else { continue };
            client.is_queued = false;
            // After an HTTP exchange the connection changes its registration.
            if let (Some(ring), Some(_), None) =
                (&self.ring, client.relay.stream, &client.relay.exchange)
            {
                client.stream.attach_ring(ring, Source::Client(key).into());
            }
            slices.clear();
            slices.extend(staging.list_payloads(client.staged.take()).map(IoSlice::new));
            let socket = &mut StreamSocket {
                stream: &mut client.stream,
                buffer: &mut self.read_buffer,
                has_error_event: mem::take(&mut client.has_error_event),
            };
            let progress = client.relay.relay_bytes(key, socket, &mut slices, is_draining, core);
            client.relayed_len += progress.relayed_len;
            self.socket_buffers.record_traffic(key, client);
            let is_blocked = !progress.has_more_work
                && client.stream.is_readable()
                && client.relay.is_input_open();
            if is_blocked || client.has_headroom {
                self.socket_buffers.update_headroom(key, client, is_blocked);
            }
            let is_kept =
                progress.has_final_input && self.socket_buffers.keep_final_input(key, client, core);
            if let Some(reason) = progress.close_reason.filter(|_| !is_kept) {
                self.close_client(key, reason, progress.error, core);
            } else if progress.has_more_work {
                self.queue_client(key);
            }
        }
        mem::take(&mut self.unrouted_connections)
    }

    /// Runs apart from the parsing of links, because a short loop overlaps its cache misses.
    fn chain_payloads(&mut self, staging: &mut Staging) {
        for index in 0.. {
            let Some(key) = staging.get_client(index) else { break };
            if let Some(client) = self.queue_client(key) {
                staging.extend_chain(&mut client.staged, index);
            }
        }
    }

    /// Each pass finds its addresses in the memory that the previous one requested.
    fn prefetch_clients(&self, core: &Core) {
        let keys = self.queue.iter().take(PREFETCH_BATCH_COUNT);
        let clients = keys.filter_map(|&key| self.table.get(key));
        clients.clone().for_each(prefetch_value);
        clients.clone().for_each(|client| client.stream.prefetch_state());
        let readable_clients = clients.filter(|client| client.staged.is_none());
        let streams = readable_clients.filter_map(|client| client.relay.stream);
        let tunnels = streams.filter_map(|key| Some((core.peek_tunnel(key.tunnel)?, key.id)));
        tunnels.clone().for_each(|(tunnel, _)| prefetch_value(tunnel));
        tunnels.filter_map(|(tunnel, id)| tunnel.context(id)).for_each(prefetch_value);
    }

    #[inline]
    pub(super) fn queue_client(&mut self, key: ClientKey) -> Option<&mut Client> {
        let client = self.table.get_mut(key)?;
        if !mem::replace(&mut client.is_queued, true) {
            self.queue.push_back(key);
        }
        Some(client)
    }

    /// Closes the connection too, unless it can carry another HTTP request or gets an error status.
    fn close_client(
        &mut self,
        key: ClientKey,
        reason: CloseReason,
        error: Option<io::Error>,
        core: &mut Core,
    ) {
        core.close_client(key, reason, error.map(|error| error.to_string()));
        let Some(Client { mut stream, mut relay, mut origin, .. }) = self.table.remove(key) else {
            return;
        };
        if let Some(reservation) = self.socket_buffers.remove_client(key, stream.socket()) {
            origin.buffer_reservation = Some(reservation);
        }
        // If the process ends, the kernel must still deliver the end of the response.
        let keep_output = |stream: &Stream| SockRef::from(stream.socket()).set_linger(None).is_ok();
        origin.is_reused = true;
        let mut phase = if reason == CloseReason::Finished {
            let reader = relay.exchange.and_then(|exchange| exchange.into_reader());
            let Some(reader) = reader.filter(|_| keep_output(&stream)) else { return };
            Box::new(Phase::Request(HttpConnection { stream, reader }))
        } else if let Some(response) = relay.take_failure_response(reason)
            && stream.write_or_retain(&response).is_ok()
            && stream.finish().is_ok()
            && keep_output(&stream)
        {
            Box::new(Phase::Rejected(stream))
        } else {
            return stream.reset();
        };
        // It fails for a client without a stream, which is not registered.
        let _ = self.registry.deregister(phase.get_source());
        self.unrouted_connections.push(UnroutedConnection { phase, origin });
    }
}
