//! Turns tunnel events, notifications and timers into calls of the service.

use std::time::Instant;

use splice_proto::{
    frame::{AbortReason, StreamKind},
    id::{self, LinkId, TunnelId},
    tunnel::Event,
};

use super::{
    Context, Resumption,
    table::{Leg, Notification},
};
use crate::{ConnectionId, Service, StreamId};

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
        match self.resumption.take() {
            None => {}
            Some(Resumption::Activate(activation)) => service.handle_activate(self, activation),
            Some(Resumption::Abort(epoch)) if self.holder.handover_step(epoch).is_none() => {
                service.handle_abort(self)
            }
            pending => self.resumption = pending,
        }
        self.dispatch_notifications(service);
    }

    /// Delivers everything that needs no link input: timers, queued events and drained backlogs.
    pub(crate) fn dispatch_local_events(&mut self, service: &mut impl Service) {
        self.dispatch_notifications(service);
        while let Some(key) = self.timers.pop_expired(self.now) {
            if !self.is_finishing() {
                self.call_service(|context| service.handle_timer(context, key));
            }
            self.dispatch_notifications(service);
        }
        self.sweep_streams();
        self.ping_idle_websockets();
        if std::mem::take(&mut self.reassembly_pool.has_freed_space) {
            self.table.retry_waiting_streams();
        }
        self.dispatch_notifications(service);
        self.dispatch_queued_events(service);
        self.queues.start_turn();
        while let Some((tunnel, event)) = self.holder.poll_event() {
            self.dispatch_event(service, tunnel, event);
        }
    }

    /// Returns when [`Self::dispatch_local_events`] next has work.
    pub(crate) fn next_local_deadline(&self) -> Option<Instant> {
        let has_work = !self.table.notifications.is_empty()
            || self.reassembly_pool.has_freed_space
            || self.has_queued_events();
        let deadlines =
            [self.timers.next_deadline(), self.get_progress_deadline(), self.keepalive.deadline];
        if has_work { Some(self.now) } else { deadlines.into_iter().flatten().min() }
    }

    #[inline]
    pub(crate) fn dispatch_notifications(&mut self, service: &mut impl Service) {
        while let Some(notification) = self.table.notifications.pop_front() {
            match notification {
                Notification::Readable(stream) => self.deliver_unread_input(service, stream),
                Notification::StreamClosed(stream, reason) => {
                    self.call_service(|context| service.handle_close(context, stream, reason));
                    self.table.close_statuses.remove(&stream.0);
                }
                Notification::Upgraded(stream) => {
                    self.call_handler(stream.0, |context| service.handle_open(context, stream));
                    self.deliver_unread_input(service, stream);
                }
                Notification::HttpClosed(stream, reason) => {
                    self.call_service(|context| service.handle_http_close(context, stream, reason));
                }
                Notification::ConnectionClosed(connection, reason) => {
                    self.call_service(|it| service.handle_connection_close(it, connection, reason));
                    self.table.close_statuses.remove(&connection.0);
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
                self.receive_datagram(service, ConnectionId(find_id(connection)?), data);
            }
            Event::Opened { stream, .. } if self.is_finishing() => {
                self.remove_leg(Leg { tunnel, stream }, AbortReason::ServiceDeleted);
            }
            Event::Opened { stream, kind: StreamKind::Connection(info) } => {
                self.accept_connection(service, Leg { tunnel, stream }, *info);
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
            Event::Finished { stream } => self.receive_finish(service, find_id(stream)?),
            Event::Reset { stream, code } => {
                self.receive_reset(service, StreamId(find_id(stream)?), code);
            }
            Event::Stopped { stream, code } => {
                self.receive_stop(service, StreamId(find_id(stream)?), code);
            }
            Event::Aborted { stream, reason } => {
                self.receive_abort(service, find_id(stream)?, reason)
            }
            Event::DrainRequested { stream } => {
                self.receive_drain_request(service, find_id(stream)?)
            }
            Event::ResumeRequested { stream } => self.receive_resume_request(find_id(stream)?),
            Event::Writable { stream } => self.report_writable(service, StreamId(find_id(stream)?)),
        }
        Some(())
    }

    pub(super) fn report_writable(&mut self, service: &mut impl Service, stream: StreamId) {
        let framing = self.table.streams.get(&stream).map(|state| &state.framing);
        if framing.is_some_and(|it| it.is_announced() || it.is_http_exchange()) {
            self.call_handler(stream.0, |context| service.handle_writable(context, stream));
        }
    }
}
