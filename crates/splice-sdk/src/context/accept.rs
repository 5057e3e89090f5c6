//! New connections, streams and datagrams, and the service of the queues in which they may wait.

use std::time::Duration;

use splice_proto::frame::{AbortReason, ConnectionInfo};

use super::{
    Context,
    queues::ClientEvent,
    table::{ConnectionState, Framing, Leg},
};
use crate::{ClientId, ClientInfo, ConnectionId, Direction, Service, StreamId, StreamInfo};

/// After this time in one turn, queued events yield to new input from the links.
pub(super) const TIME_SLICE: Duration = Duration::from_micros(40);
const MAX_VISIT_EVENT_COUNT: u32 = 64;

impl Context {
    /// Returns whether events wait only for the next turn of the event loop.
    pub(crate) fn has_queued_events(&self) -> bool {
        self.queues.count_ready_clients() > 0
    }

    /// Delivers one event of each waiting client, and then larger rounds until the time slice ends.
    pub(super) fn dispatch_queued_events(&mut self, service: &mut impl Service) {
        let (mut event_count, mut start_time) = (1, None);
        while self.has_queued_events() {
            let now = self.read_clock();
            if now - *start_time.get_or_insert(now) >= TIME_SLICE {
                break;
            }
            for _ in 0..self.queues.count_ready_clients() {
                let Some(client) = self.queues.start_visit(event_count) else { break };
                self.visit_client(service, client);
            }
            event_count = MAX_VISIT_EVENT_COUNT.min(2 * event_count);
        }
        self.holder.set_datagrams_paused(self.queues.is_full());
    }

    pub(super) fn accept_connection(
        &mut self,
        service: &mut impl Service,
        leg: Leg,
        request: ConnectionInfo,
    ) {
        let ConnectionInfo { protocol, client_address, public_address, path, origin, .. } = request;
        let client = ClientInfo { protocol, client_address, public_address };
        if protocol.has_datagrams() && self.queues.is_overflowing() {
            return self.remove_leg(leg, AbortReason::BudgetExhausted);
        }
        let id = self.assign_id(leg);
        let event = if protocol.has_datagrams() {
            self.table.connections.insert(ConnectionId(id), ConnectionState::new(leg, client));
            ClientEvent::ConnectionOpened { path, origin }
        } else {
            let info = StreamInfo { client, connection: None, direction: Direction::Bidirectional };
            if protocol.is_websocket() && !self.options.raw_websocket {
                let framing = Framing::Handshake(Vec::new());
                return self.table.insert_stream(StreamId(id), leg, info, framing);
            }
            self.table.insert_stream(StreamId(id), leg, info, Framing::Unannounced);
            ClientEvent::Opened(StreamId(id))
        };
        // New clients join the end of the round, so that they cannot starve those that wait.
        if self.has_queued_events() {
            self.queue_event(ClientId(id), event);
        } else {
            self.deliver_or_queue(service, ClientId(id), event);
        }
    }

    pub(super) fn accept_substream(
        &mut self,
        service: &mut impl Service,
        leg: Leg,
        connection: Option<ConnectionId>,
        is_bidirectional: bool,
    ) {
        let Some(client) = connection.and_then(|id| self.connection_info(id)) else {
            // The service closed the connection while this frame was in flight.
            return self.remove_leg(leg, AbortReason::Service(0));
        };
        let direction =
            if is_bidirectional { Direction::Bidirectional } else { Direction::ReceiveOnly };
        let stream = StreamId(self.assign_id(leg));
        let info = StreamInfo { client, connection, direction };
        self.table.insert_stream(stream, leg, info, Framing::Unannounced);
        self.deliver_or_queue(service, info.get_client_id(stream), ClientEvent::Opened(stream));
    }

    #[inline]
    pub(super) fn receive_datagram(
        &mut self,
        service: &mut impl Service,
        connection: ConnectionId,
        data: &[u8],
    ) {
        if self.queues.admit_event(connection.into()) {
            self.call_handler(connection.0, |it| service.handle_datagram(it, connection, data));
        } else {
            self.queue_event(connection.into(), ClientEvent::Datagram(data.to_vec()));
        }
    }

    fn visit_client(&mut self, service: &mut impl Service, client: ClientId) {
        while let Some(event) = self.queues.pop_event(client) {
            self.deliver_event(service, client, event);
            self.dispatch_notifications(service);
        }
        self.update_gateway_pause(client);
        self.queues.end_visit(client);
        self.remove_if_drained(ConnectionId(client.0));
        self.dispatch_notifications(service);
    }

    fn deliver_or_queue(
        &mut self,
        service: &mut impl Service,
        client: ClientId,
        event: ClientEvent,
    ) {
        if self.queues.admit_event(client) {
            self.deliver_event(service, client, event);
        } else {
            self.queue_event(client, event);
        }
    }

    fn queue_event(&mut self, client: ClientId, event: ClientEvent) {
        if self.queues.push_event(client, event) {
            self.update_gateway_pause(client);
        } else {
            self.abort_by_number(client.0, AbortReason::BudgetExhausted);
        }
    }

    fn deliver_event(&mut self, service: &mut impl Service, client: ClientId, event: ClientEvent) {
        let connection = ConnectionId(client.0);
        match event {
            ClientEvent::ConnectionOpened { path, origin } => {
                self.call_handler(client.0, |context| {
                    service.handle_connection_open(context, connection);
                    if let Some(path) = &path {
                        service.handle_session(context, connection, path, origin.as_deref());
                    }
                });
            }
            ClientEvent::Datagram(data) => {
                self.call_handler(client.0, |it| service.handle_datagram(it, connection, &data));
            }
            ClientEvent::Opened(stream) => {
                let Some(state) = self.table.streams.get_mut(&stream) else { return };
                state.framing = Framing::Bytes;
                self.call_handler(stream.0, |context| service.handle_open(context, stream));
                self.deliver_unread_input(service, stream);
            }
            ClientEvent::Readable(stream) => {
                let Some(state) = self.table.streams.get_mut(&stream) else { return };
                state.is_queued = false;
                self.deliver_unread_input(service, stream);
            }
        }
    }

    pub(super) fn update_gateway_pause(&mut self, client: ClientId) {
        if let Some(is_paused) = self.queues.poll_gateway_pause(client)
            && let Some((state, tunnel)) = self.find_connection(ConnectionId(client.0))
        {
            tunnel.set_connection_paused(state.leg.stream, is_paused);
        }
    }

    fn assign_id(&mut self, leg: Leg) -> u64 {
        let id = self.table.allocate_id();
        if let Some(tunnel) = self.holder.tunnel_mut(leg.tunnel) {
            tunnel.set_context(leg.stream, id);
            tunnel.announce_stream_id(leg.stream, id);
        }
        id
    }
}
