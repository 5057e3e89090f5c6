//! Serves the routed TCP and TLS clients of one worker.

use std::{collections::VecDeque, io, mem, rc::Rc, sync::Arc};

use mio::{Registry, event::Event};
use slotmap::SecondaryMap;
use socket2::SockRef;
use splice_gateway_core::{Admission, ClientEvent, ClientKey, CloseReason, Linger};
use splice_io::{ReadBuffer, Ring, prefetch::prefetch_value};
use splice_proto::{frame::AbortReason, tunnel};

use super::{
    client::{Client, InputState, OutputState, classify_error},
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
}

impl Clients {
    pub(super) fn new(
        registry: Rc<Registry>,
        ring: Option<Ring>,
        admission: Arc<Admission>,
        socket_buffers: SocketBuffers,
    ) -> Self {
        let (table, queue, read_buffer) = Default::default();
        Self { registry, ring, admission, table, queue, read_buffer, socket_buffers }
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
        use tunnel::Event::*;
        if let Data { data, .. } = event {
            return staging.stage_payload(key, data);
        }
        let Some(client) = self.queue_client(key) else { return };
        match event {
            Finished { .. } => client.output_state = OutputState::Finishing,
            Stopped { .. } if client.input_state == InputState::Open => {
                client.input_state = InputState::Discarding;
            }
            // TCP cannot fail one direction alone.
            Reset { code, .. } => {
                client.output_state = OutputState::Aborted(AbortReason::Service(code))
            }
            Aborted { reason, .. } => client.output_state = OutputState::Aborted(reason),
            Data { .. } | Stopped { .. } | Writable { .. } | Opened { .. } | Datagram { .. } => {}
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
                client.stream_key = Some(stream);
                let result =
                    Source::Client(key).register_socket(&self.registry, &mut client.stream);
                if let Err(error) = result {
                    self.close_client(key, CloseReason::DescriptorLimit, Some(error), core);
                }
            }
            ClientEvent::Failed(reason) => _ = self.close_client(key, reason, None, core),
            ClientEvent::TunnelLost(reason)
                if client.input_state == InputState::Open
                    || client.output_state == OutputState::Open =>
            {
                client.output_state = OutputState::Aborted(reason);
            }
            ClientEvent::TunnelLost(_) | ClientEvent::LingerCheckDue => {}
        }
    }

    pub(super) fn add_client(&mut self, connection: RoutedConnection, core: &mut Core) {
        let RoutedConnection { stream, origin, lease, info, stamp } = connection;
        let key = core.add_client(info.protocol, info.client_address, None, Leg::Tcp);
        core.open_client(key, &lease.service, info, stamp);
        self.table.insert(key, Client::new(stream, origin, lease));
    }

    pub(super) fn has_work(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Serves each queued client once. Returns the connections that can carry another HTTP request.
    pub(super) fn serve_clients(
        &mut self,
        staging: &mut Staging,
        core: &mut Core,
    ) -> Vec<UnroutedConnection> {
        self.socket_buffers.shrink_idle_buffers(&self.table, core.now());
        let (mut slices, mut reusable_connections) = (Vec::new(), Vec::new());
        self.chain_payloads(staging);
        for index in 0..self.queue.len() {
            if index % PREFETCH_BATCH_COUNT == 0 {
                self.prefetch_clients(core);
            }
            let Some(key) = self.queue.pop_front() else { break };
            let Some(client) = self.table.get_mut(key) else { continue };
            client.is_queued = false;
            if let (Some(ring), Some(_)) = (&self.ring, client.stream_key) {
                client.stream.attach_ring(ring, Source::Client(key).into());
            }
            slices.clear();
            let payloads = staging.list_payloads(client.staged.take());
            slices.extend(payloads.filter_map(|payload| client.admit_output(payload)));
            let previous_relayed_len = client.relayed_len;
            let result = client.relay_bytes(&mut slices, core, &mut self.read_buffer);
            let has_relayed = client.relayed_len != previous_relayed_len;
            self.socket_buffers.record_traffic(key, client);
            end_overdue_exchange(key, client, core);
            if client.is_queued {
                self.queue.push_back(key);
            }
            if (result.is_err() || client.output_state != OutputState::Open)
                && let Some(reason) = find_close_reason(key, client, &result, has_relayed, core)
            {
                reusable_connections.extend(self.close_client(key, reason, result.err(), core));
            }
        }
        reusable_connections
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
        let streams = readable_clients.filter_map(|client| client.stream_key);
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

    /// Closes the connection too, unless it can carry another HTTP request.
    fn close_client(
        &mut self,
        key: ClientKey,
        reason: CloseReason,
        error: Option<io::Error>,
        core: &mut Core,
    ) -> Option<UnroutedConnection> {
        core.close_client(key, reason, error.map(|error| error.to_string()));
        let Client { stream, mut origin, .. } = self.table.remove(key)?;
        self.socket_buffers.remove_client(key, stream.socket());
        if reason != CloseReason::Finished {
            stream.reset();
            return None;
        }
        let mut connection = stream.into_reusable()?;
        // If the process ends, the kernel must still deliver the end of the response.
        SockRef::from(connection.stream.socket()).set_linger(None).ok()?;
        self.registry.deregister(&mut connection.stream).ok()?;
        origin.is_reused = true;
        Some(UnroutedConnection { phase: Box::new(Phase::Request(connection)), origin })
    }
}

/// Ends the stream of a service that has answered and does not close it. The next request waits.
#[inline]
fn end_overdue_exchange(key: ClientKey, client: &mut Client, core: &mut Core) {
    if (client.input_state, client.output_state) == (InputState::Ended, OutputState::Open)
        && client.stream.is_exchange_complete()
        && core.check_linger_timeout(key, Linger::BeforeReset, false)
    {
        (client.output_state, client.is_queued) = (OutputState::Finishing, true);
    }
}

/// Returns `None` while a client whose output has ended, or whose relay failed, must stay open.
fn find_close_reason(
    key: ClientKey,
    client: &mut Client,
    result: &io::Result<()>,
    has_relayed: bool,
    core: &mut Core,
) -> Option<CloseReason> {
    match (client.output_state, client.input_state, result) {
        (OutputState::Aborted(reason), ..) => Some(reason.into()),
        (OutputState::Finished, InputState::Ended, Err(_)) => Some(CloseReason::Finished),
        (.., Err(error)) => Some(classify_error(error.kind()).into()),
        (OutputState::Failed(reason), ..) => {
            let is_overdue = core.check_linger_timeout(key, Linger::BeforeReset, has_relayed);
            is_overdue.then(|| reason.into())
        }
        // The kernel soon abandons a closed socket whose peer does not read, so it stays open.
        (_, InputState::Discarding, _) | (OutputState::Finished, InputState::Ended, _) => {
            let has_progressed = client.update_undelivered_len() || has_relayed;
            let is_overdue =
                core.check_linger_timeout(key, Linger::BeforeCleanClose, has_progressed);
            match client.undelivered_len {
                0 if is_overdue || client.input_state == InputState::Ended => {
                    Some(CloseReason::Finished)
                }
                _ => is_overdue.then_some(CloseReason::LingerTimeout),
            }
        }
        _ => None,
    }
}
