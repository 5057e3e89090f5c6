//! Turns tunnel events, notifications and timers into calls of the service.

use std::time::{Duration, Instant};

use splice_proto::{
    frame::{AbortReason, ConnectionInfo, StreamKind},
    id::{self, LinkId, TunnelId},
    tunnel::Event,
};

use super::{
    Context, ServicePhase,
    table::{ConnectionState, Framing, InputState, Leg, Notification},
};
use crate::{ClientInfo, CloseReason, ConnectionId, Direction, Service, StreamId, StreamInfo};

/// A stream is reset if two consecutive sweeps find it in the same HTTP request, or in the same
/// large message while other streams wait for reassembly space.
pub(super) const SWEEP_INTERVAL: Duration = Duration::from_secs(30);

impl Context {
    /// Delivers the events of the complete messages in `input`, and advances it past them.
    pub(crate) fn dispatch_link_input(
        &mut self,
        service: &mut impl Service,
        link: LinkId,
        input: &mut &[u8],
    ) {
        while let Some((tunnel, event)) = self.holder.poll_input(link, input) {
            self.dispatch_resumption(service);
            self.dispatch_event(service, tunnel, event);
        }
    }

    /// Tells the service that the holder has activated or thawed, unless it knows.
    #[inline]
    pub(crate) fn dispatch_resumption(&mut self, service: &mut impl Service) {
        match std::mem::replace(&mut self.service_phase, ServicePhase::Serving) {
            ServicePhase::Serving => {}
            ServicePhase::Staged(activation) => service.handle_activate(self, activation),
            ServicePhase::Frozen => service.handle_abort(self),
            ServicePhase::Empty => {
                panic!("the service was released to a target that had not staged")
            }
        }
        self.dispatch_notifications(service);
    }

    /// Delivers everything that needs no link input: timers, drained backlogs and notifications.
    pub(crate) fn dispatch_local_events(&mut self, service: &mut impl Service) {
        self.dispatch_notifications(service);
        while let Some(key) = self.timers.pop_expired(self.now) {
            service.handle_timer(self, key);
            self.dispatch_notifications(service);
        }
        if self.next_sweep <= self.now {
            self.abort_overdue_streams();
        }
        if std::mem::take(&mut self.reassembly_pool.has_freed_space) {
            self.table.retry_waiting_streams();
        }
        self.dispatch_notifications(service);
        while let Some((tunnel, event)) = self.holder.poll_event() {
            self.dispatch_event(service, tunnel, event);
        }
    }

    /// Returns when [`Self::dispatch_local_events`] next has work.
    pub(crate) fn next_local_deadline(&self) -> Option<Instant> {
        let has_work = !self.table.notifications.is_empty() || self.reassembly_pool.has_freed_space;
        if has_work { Some(self.now) } else { self.timers.next_deadline() }
    }

    #[inline]
    pub(crate) fn dispatch_notifications(&mut self, service: &mut impl Service) {
        while let Some(notification) = self.table.notifications.pop_front() {
            match notification {
                Notification::Readable(stream) => self.deliver_unread_input(service, stream),
                Notification::StreamClosed(stream, reason) => {
                    service.handle_close(self, stream, reason);
                }
                Notification::ConnectionClosed(connection, reason) => {
                    service.handle_connection_close(self, connection, reason);
                }
            }
        }
    }

    #[inline]
    fn dispatch_event(&mut self, service: &mut impl Service, tunnel: TunnelId, event: Event<'_>) {
        self.apply_event(service, tunnel, event);
        self.dispatch_notifications(service);
    }

    /// Returns `None` if the event concerns a stream that was already removed.
    #[inline]
    fn apply_event(
        &mut self,
        service: &mut impl Service,
        tunnel: TunnelId,
        event: Event<'_>,
    ) -> Option<()> {
        let find_id = |stream: id::StreamId| self.holder.tunnel(tunnel)?.context(stream).copied();
        match event {
            Event::Data { stream, data } => {
                self.receive_data(service, StreamId(find_id(stream)?), data);
            }
            Event::Datagram { connection, data } => {
                let connection = ConnectionId(find_id(connection)?);
                service.handle_datagram(self, connection, data);
                // Pausing only now costs a service without datagrams no link message.
                self.holder.set_datagrams_paused(self.is_input_paused);
            }
            Event::Opened { stream, kind: StreamKind::Connection(info) } => {
                self.accept_connection(service, Leg { tunnel, stream }, &info);
            }
            Event::Opened {
                stream,
                kind: StreamKind::Substream { connection, is_bidirectional },
            } => {
                let connection = find_id(connection).map(ConnectionId);
                self.accept_substream(
                    service,
                    Leg { tunnel, stream },
                    connection,
                    is_bidirectional,
                );
            }
            Event::Finished { stream } => self.receive_finish(find_id(stream)?),
            Event::Reset { stream, code } => {
                self.receive_reset(service, StreamId(find_id(stream)?), code);
            }
            Event::Stopped { stream, code } => {
                self.receive_stop(service, StreamId(find_id(stream)?), code);
            }
            Event::Aborted { stream, reason } => self.abort_by_number(find_id(stream)?, reason),
            Event::Writable { stream } => self.report_writable(service, StreamId(find_id(stream)?)),
        }
        Some(())
    }

    fn accept_connection(
        &mut self,
        service: &mut impl Service,
        leg: Leg,
        request: &ConnectionInfo,
    ) {
        let client = convert_client_info(request);
        let id = self.assign_id(leg);
        let info = StreamInfo { client, connection: None, direction: Direction::Bidirectional };
        if client.protocol.is_multiplexed() {
            let state = ConnectionState {
                leg,
                client,
                streams: Default::default(),
                is_finished: false,
                is_copied: false,
                is_dirty: false,
            };
            self.table.connections.insert(ConnectionId(id), state);
            service.handle_connection_open(self, ConnectionId(id));
            if let Some(path) = &request.path {
                service.handle_session(self, ConnectionId(id), path, request.origin.as_deref());
            }
        } else if client.protocol.is_websocket() && !self.options.raw_websocket {
            self.table.insert_stream(StreamId(id), leg, info, Framing::Handshake(Vec::new()));
        } else {
            self.table.insert_stream(StreamId(id), leg, info, Framing::Bytes);
            service.handle_open(self, StreamId(id));
        }
    }

    fn accept_substream(
        &mut self,
        service: &mut impl Service,
        leg: Leg,
        connection: Option<ConnectionId>,
        is_bidirectional: bool,
    ) {
        if let Some(client) = connection.and_then(|id| self.connection_info(id)) {
            let direction =
                if is_bidirectional { Direction::Bidirectional } else { Direction::ReceiveOnly };
            let stream = StreamId(self.assign_id(leg));
            let info = StreamInfo { client, connection, direction };
            self.table.insert_stream(stream, leg, info, Framing::Bytes);
            service.handle_open(self, stream);
        } else if let Some(tunnel) = self.holder.tunnel_mut(leg.tunnel) {
            // The service closed the connection while this frame was in flight.
            tunnel.remove_stream(leg.stream, AbortReason::Service(0));
        }
    }

    fn assign_id(&mut self, leg: Leg) -> u64 {
        let id = self.table.allocate_id();
        if let Some(tunnel) = self.holder.tunnel_mut(leg.tunnel) {
            tunnel.set_context(leg.stream, id);
        }
        id
    }

    fn receive_finish(&mut self, id: u64) {
        match self.table.streams.get_mut(&StreamId(id)) {
            Some(state) if state.input_state == InputState::Open => {
                state.input_state = InputState::Finishing;
                self.table.notifications.push_back(Notification::Readable(StreamId(id)));
            }
            Some(_) => {}
            None => self.drain_connection(ConnectionId(id)),
        }
    }

    /// Output that the service has finished is still delivered. Unfinished output is reset.
    ///
    /// A clean close of a connection resets its unfinished streams with code 0. The client was told
    /// that their input had arrived, so that code waits behind the unread input.
    fn receive_reset(&mut self, service: &mut impl Service, stream: StreamId, code: u64) {
        let Some((state, tunnel)) = self.find_stream(stream) else { return };
        let was_sending = std::mem::take(&mut state.is_sending);
        if was_sending {
            tunnel.reset_stream(state.leg.stream, code);
        }
        if code != 0 || state.unread_input.is_none() {
            return self.close_cleanly(stream, None, CloseReason::ClientReset(code));
        }
        state.input_state = InputState::Resetting;
        if was_sending {
            self.report_writable(service, stream);
        }
    }

    fn receive_stop(&mut self, service: &mut impl Service, stream: StreamId, code: u64) {
        let Some(state) = self.table.streams.get_mut(&stream) else { return };
        state.is_sending = false;
        state.stop_code = Some(code);
        self.close_if_ended(stream);
        // The backlog is gone, and the service may be waiting for that before it reads on.
        self.report_writable(service, stream);
    }

    fn report_writable(&mut self, service: &mut impl Service, stream: StreamId) {
        let state = self.table.streams.get(&stream);
        if state.is_some_and(|state| !matches!(state.framing, Framing::Handshake(_))) {
            service.handle_writable(self, stream);
        }
    }

    fn abort_overdue_streams(&mut self) {
        self.next_sweep = self.now + SWEEP_INTERVAL;
        self.output_scratch = Default::default();
        let has_waiters = !self.table.waiting_streams.is_empty() && !self.is_input_paused;
        let mut overdue_streams = Vec::new();
        for (&stream, state) in &mut self.table.streams {
            let is_incomplete = matches!(state.framing, Framing::Handshake(_))
                || has_waiters && !state.is_paused && state.framing.reassembly_bytes() > 0;
            if std::mem::replace(&mut state.is_overdue, is_incomplete) && is_incomplete {
                overdue_streams.push(stream);
            }
        }
        for stream in overdue_streams {
            self.abort_stream(stream, AbortReason::ClientTimeout);
        }
    }
}

fn convert_client_info(info: &ConnectionInfo) -> ClientInfo {
    ClientInfo {
        protocol: info.protocol,
        client_address: info.client_address,
        public_address: info.public_address,
    }
}
