//! The life cycle of one QUIC client. It performs no I/O.

use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::Dir;
use splice_api::Scheme;
use splice_proto::{
    frame::{AbortReason, ConnectionInfo, StreamKind},
    id::StreamId,
    tunnel::{Event as TunnelEvent, OpenError},
};
use web_transport_proto::http::StatusCode;

use super::{
    Leg, Tunnel,
    admission::Admission,
    connect_request::{Rejection, Request},
    handshake_limit::HandshakePermit,
    session::{Event, Session, SessionEnd},
    substreams::{GATEWAY_ERROR_CODE, Legs, Substreams, get_error_code},
};
use crate::{
    Timeouts,
    backend::{Backend, ServiceKey},
    close_log::{CloseReason, CloseRecord},
    directory::{Destination, Miss},
    service::Lease,
    worker::Context,
};

/// How long the last datagrams, and the answer to the end of a WebTransport session, may take.
const SESSION_CLOSE_TIMEOUT: Duration = Duration::from_secs(3);
/// QUIC's closing and draining periods grow with the client's acknowledgement delay. A draining
/// gateway ends them at the first multiple of this interval.
const CLOSE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

enum Phase {
    Handshaking(
        Box<Destination>,
        #[expect(dead_code, reason = "counts until dropped")] HandshakePermit,
    ),
    /// Waiting for a tunnel that accepts the connection.
    Waiting(Box<ConnectionInfo>),
    Open(StreamId),
    /// Gone from the tunnel. QUIC may still be exchanging its last packets.
    Closed,
    /// QUIC's closing or draining period was ended early.
    Discarded,
}

pub(super) struct Client {
    pub(super) session: Session,
    /// A WebTransport request sets or changes it.
    pub(super) service: Option<ServiceKey>,
    index: u32,
    phase: Phase,
    streams: Substreams,
    /// When the phase times out. An open connection has one only after either side has closed.
    deadline: Option<Instant>,
    /// A datagram that the tunnel's log did not accept. Later ones wait in QUIC's queue.
    held_datagram: Option<Bytes>,
    /// How the client ended the session. What it sent before is still relayed.
    client_end: Option<Box<SessionEnd>>,
    /// The service closed cleanly. What it sent before is still relayed.
    is_service_closed: bool,
    /// A close that is not logged yet.
    close_record: Option<Box<CloseRecord>>,
    lease: Option<Lease>,
    scheme: Scheme,
    start_time: Instant,
}

impl Client {
    pub(super) fn new(
        index: usize,
        session: Session,
        admission: Admission,
        context: &mut Context,
    ) -> Self {
        Self {
            session,
            service: admission.lease.as_ref().map(|lease| context.backend.attach(lease)),
            scheme: admission.destination.scheme,
            index: index as u32,
            phase: Phase::Handshaking(admission.destination, admission.permit),
            streams: Substreams::default(),
            deadline: Some(compute_deadline(context, |timeouts| timeouts.handshake_ms)),
            held_datagram: None,
            client_end: None,
            is_service_closed: false,
            close_record: None,
            lease: admission.lease,
            start_time: context.now,
        }
    }

    pub(super) fn get_deadline(&mut self) -> Option<Instant> {
        self.session.quic.poll_timeout().into_iter().chain(self.deadline).min()
    }

    /// Returns whether nothing remains to be relayed or sent.
    pub(super) fn is_done(&self) -> bool {
        match self.phase {
            Phase::Closed => self.session.quic.is_drained(),
            Phase::Discarded => true,
            _ => false,
        }
    }

    /// Relays what the client sent. Returns `false` if part of it waits for the tunnel, in which
    /// case the caller retries.
    pub(super) fn relay_input(&mut self, context: &mut Context) -> bool {
        while let Some(event) = self.session.poll_event() {
            self.handle_client_event(event, context);
        }
        self.open_connection(context);
        let is_complete = match self.phase {
            Phase::Open(connection) => self.relay_queues(connection, context),
            Phase::Waiting(_) => false,
            Phase::Handshaking(..) | Phase::Closed | Phase::Discarded => true,
        };
        self.enforce_memory_limit(is_complete, context);
        if self.deadline.is_some_and(|deadline| deadline <= context.now) {
            self.handle_deadline(context);
        }
        self.log_close(context);
        is_complete
    }

    /// Applies an event of the connection, or of the substream `stream_key`.
    pub(super) fn handle_tunnel_event(
        &mut self,
        stream_key: Option<usize>,
        event: &TunnelEvent,
        tunnel: &mut Tunnel,
        now: Instant,
    ) {
        let legs = &mut Legs { session: &mut self.session, tunnel };
        if let Some(key) = stream_key {
            return self.streams.handle_tunnel_event(key, event, legs);
        }
        let reason = match *event {
            TunnelEvent::Datagram { data, .. } => return self.session.send_datagram(data),
            TunnelEvent::Opened {
                stream,
                kind: StreamKind::Substream { is_bidirectional, .. },
            } => {
                if self.streams.add_service_stream(self.index, legs, stream, is_bidirectional) {
                    return;
                }
                AbortReason::BacklogOverflow
            }
            TunnelEvent::Finished { .. } | TunnelEvent::Stopped { .. } => {
                self.is_service_closed = true;
                return;
            }
            TunnelEvent::Reset { code, .. } => AbortReason::Service(code),
            TunnelEvent::Aborted { reason, .. } => reason,
            _ => return,
        };
        self.abort(reason.into(), None, Some(tunnel), now);
    }

    /// Fails the connection on both legs. `tunnel` is `None` if it was lost.
    pub(super) fn abort(
        &mut self,
        reason: CloseReason,
        detail: Option<String>,
        tunnel: Option<&mut Tunnel>,
        now: Instant,
    ) {
        let (abort_reason, code) = match reason {
            CloseReason::Aborted(reason) => (reason, get_error_code(reason)),
            _ => (AbortReason::ClientTimeout, GATEWAY_ERROR_CODE),
        };
        let streams = std::mem::take(&mut self.streams);
        match (&self.phase, tunnel) {
            // Only a session that ended cleanly still has an open connection.
            (Phase::Closed, _) => return self.session.close(now, 0, ""),
            (&Phase::Open(connection), Some(tunnel)) => {
                streams.abort_streams(tunnel, abort_reason);
                tunnel.remove_stream(connection, abort_reason);
            }
            _ => {}
        }
        self.session.close(now, code, reason.as_str());
        self.enter_closed_phase(reason, detail, now);
    }

    /// Fails the connection and logs that.
    pub(super) fn fail(
        &mut self,
        reason: CloseReason,
        detail: Option<String>,
        context: &mut Context,
    ) {
        self.abort(reason, detail, self.get_tunnel(&mut context.backend), context.now);
        self.log_close(context);
    }

    fn handle_client_event(&mut self, event: Event, context: &mut Context) {
        match event {
            Event::Connected => self.finish_handshake(context),
            Event::Opened(id) => {
                self.session.raise_stream_limit(id.dir(), &context.shared.config.quic);
                self.streams.queue_client_stream(id);
            }
            Event::DatagramReceived => {}
            Event::Rejected(rejection) => {
                self.reject_request(CloseReason::HandshakeFailed, rejection, context.now)
            }
            Event::Ended(end) => self.handle_client_end(end, context),
            stream_event => {
                if let Some(tunnel) = self.get_tunnel(&mut context.backend) {
                    let legs = &mut Legs { session: &mut self.session, tunnel };
                    self.streams.handle_client_event(&stream_event, legs);
                }
            }
        }
    }

    fn handle_client_end(&mut self, end: SessionEnd, context: &mut Context) {
        if !matches!(self.phase, Phase::Waiting(_) | Phase::Open(_)) {
            return self.fail(CloseReason::HandshakeFailed, end.into_detail(), context);
        }
        if let SessionEnd::Failed(_) = end {
            self.session.close(
                context.now,
                GATEWAY_ERROR_CODE,
                AbortReason::ClientProtocol.as_str(),
            );
        }
        // A browser closes the QUIC connection after its session, with another code.
        self.client_end.get_or_insert_with(|| end.into());
    }

    fn reject_request(
        &mut self,
        reason: CloseReason,
        Rejection(status, cause): Rejection,
        now: Instant,
    ) {
        if matches!(self.phase, Phase::Handshaking(..) | Phase::Waiting(_)) {
            self.session.send_response(status);
            self.session.finish();
            self.enter_closed_phase(reason, Some(format!("{status}: {cause}")), now);
            self.deadline = Some(now + SESSION_CLOSE_TIMEOUT);
        }
    }

    /// At the limit, the client's data is dropped until the service reads. If nothing waits for
    /// the service, the memory holds fragments behind gaps, which only a close frees.
    fn enforce_memory_limit(&mut self, is_relay_complete: bool, context: &mut Context) {
        let window_size = self.session.flow_control.get_receive_window();
        let limits = &mut self.session.quic.limits;
        limits.reserve_memory(window_size, &context.shared.settings.budget.driver);
        if limits.is_memory_full && is_relay_complete && self.streams.blocked_count == 0 {
            let detail = "out-of-order stream fragments exceed the connection's memory limit";
            self.fail(AbortReason::BudgetExhausted.into(), Some(detail.into()), context);
        }
    }

    fn get_tunnel<'a>(&self, backend: &'a mut Backend) -> Option<&'a mut Tunnel> {
        backend.get_tunnel(self.service?)
    }

    fn finish_handshake(&mut self, context: &mut Context) {
        let Phase::Handshaking(destination, _) = &self.phase else { return };
        let (mut destination, request) = (destination.clone(), self.session.take_request());
        if let Some(request) = &request
            && let Err(rejection) = self.route_request(&mut destination, request, context)
        {
            return self.reject_request(CloseReason::NoService, rejection, context.now);
        }
        let mut info = destination.describe_connection(self.session.quic.remote_address());
        if let Some(request) = request {
            (info.path, info.origin) = (Some(request.path), request.origin);
        }
        self.phase = Phase::Waiting(info.into());
        for direction in [Dir::Bi, Dir::Uni] {
            self.session.raise_stream_limit(direction, &context.shared.config.quic);
        }
        self.deadline = Some(compute_deadline(context, |timeouts| timeouts.connect_ms));
    }

    /// Selects the service that `request` names. The connection stays on its worker.
    fn route_request(
        &mut self,
        destination: &mut Destination,
        request: &Request,
        context: &mut Context,
    ) -> Result<(), Rejection> {
        let found =
            context.shared.directory.route_request(destination, &request.host, &request.path, true);
        let found = found.map_err(|miss| match miss {
            Miss::NoUrl => Rejection(StatusCode::NOT_FOUND, "no listen URL matches"),
            Miss::OwnerPending => {
                Rejection(StatusCode::SERVICE_UNAVAILABLE, "the listen URL is changing its owner")
            }
        })?;
        let lease = context.shared.balancer.create_lease(&found.service, context.worker_index);
        self.service = Some(context.backend.attach(self.lease.insert(lease)));
        Ok(())
    }

    fn open_connection(&mut self, context: &mut Context) {
        let (Phase::Waiting(info), Some(service)) = (&self.phase, self.service) else { return };
        if context.backend.is_deleted(service) {
            return self.fail(AbortReason::ServiceDeleted.into(), None, context);
        }
        let is_overdue = self.deadline.is_some_and(|deadline| deadline <= context.now);
        let Some(tunnel) = context.backend.get_tunnel_for_new_client(service, is_overdue) else {
            return;
        };
        match tunnel
            .open_stream(StreamKind::Connection(info.clone()), Leg::for_connection(self.index))
        {
            Ok(connection) => {
                (self.phase, self.deadline) = (Phase::Open(connection), None);
                self.session.send_response(StatusCode::OK);
                context
                    .shared
                    .metrics
                    .opens
                    .get_or_create(&[("protocol", self.scheme.as_str())])
                    .inc();
            }
            Err(OpenError::LogFull | OpenError::BudgetExhausted) => {}
            Err(OpenError::TextTooLong) => {
                self.reject_request(
                    CloseReason::HandshakeFailed,
                    Rejection::HEADERS_TOO_LARGE,
                    context.now,
                );
            }
        }
    }

    /// Relays new streams and datagrams, and completes a close. Returns whether the tunnel
    /// accepted everything.
    fn relay_queues(&mut self, connection: StreamId, context: &mut Context) -> bool {
        let now = context.now;
        let is_closing = self.client_end.is_some() || self.is_service_closed;
        let has_progressed = self.session.adjust_windows(self.streams.blocked_count, now);
        if is_closing && (has_progressed || self.deadline.is_none()) {
            self.deadline = Some(compute_deadline(context, |timeouts| timeouts.linger_ms));
        }
        if self.client_end.is_some() && self.deadline.is_some_and(|deadline| deadline <= now) {
            // Waiting longer for datagrams would fail the connection, and its complete streams too.
            self.held_datagram = None;
            while self.session.receive_datagram().is_some() {}
        }
        self.held_datagram = self.held_datagram.take().or_else(|| self.session.receive_datagram());
        if !is_closing && self.held_datagram.is_none() && !self.streams.has_queued_client_streams()
        {
            return true;
        }
        let Some(tunnel) = self.get_tunnel(&mut context.backend) else { return false };
        let legs = &mut Legs { session: &mut self.session, tunnel };
        let is_complete = self.is_service_closed || {
            while self
                .held_datagram
                .as_ref()
                .is_some_and(|data| legs.tunnel.send_datagram(connection, data))
            {
                self.held_datagram = legs.session.receive_datagram();
            }
            self.streams.open_client_streams(self.index, legs, connection)
                && self.held_datagram.is_none()
        };
        let has_ended = match &self.client_end {
            Some(end) => {
                self.streams.end_drained_streams(legs, end.get_abort_reason()) && is_complete
            }
            None => self.is_service_closed && self.streams.end_if_delivered(legs),
        };
        if has_ended {
            self.finish(connection, tunnel, now);
        }
        is_complete
    }

    fn finish(&mut self, connection: StreamId, tunnel: &mut Tunnel, now: Instant) {
        let client_end = self.client_end.take();
        let is_closed_by_client = client_end.is_some();
        let end = client_end.map_or(SessionEnd::CLEAN, |end| *end);
        let abort_reason = end.get_abort_reason();
        let removal_reason = abort_reason.unwrap_or(AbortReason::Client(0));
        std::mem::take(&mut self.streams).abort_streams(tunnel, removal_reason);
        if let SessionEnd::Closed { code, reason } = &end {
            tunnel.close_connection(connection, *code, reason);
        }
        tunnel.remove_stream(connection, removal_reason);
        let close_reason = abort_reason.map_or(CloseReason::Finished, CloseReason::from);
        self.enter_closed_phase(close_reason, end.into_detail(), now);
        if is_closed_by_client {
            self.session.close(now, 0, "");
        } else {
            self.session.finish();
            self.deadline = Some(now + SESSION_CLOSE_TIMEOUT);
        }
    }

    fn handle_deadline(&mut self, context: &mut Context) {
        self.deadline = Some(context.now + CLOSE_CHECK_INTERVAL);
        // Input is lost, so the end must not look clean. Any other end keeps its code and reason.
        if let (&Phase::Open(connection), Some(end)) = (&self.phase, &self.client_end)
            && end.get_abort_reason().is_some()
            && let Some(tunnel) = self.get_tunnel(&mut context.backend)
        {
            return self.finish(connection, tunnel, context.now);
        }
        let reason = match self.phase {
            Phase::Handshaking(..) => CloseReason::HandshakeTimeout,
            Phase::Waiting(_) => CloseReason::ConnectTimeout,
            Phase::Closed if self.session.quic.is_closed() && !context.shared.is_accepting() => {
                self.phase = Phase::Discarded;
                return;
            }
            Phase::Open(_) | Phase::Closed => CloseReason::LingerTimeout,
            Phase::Discarded => return,
        };
        self.fail(reason, None, context);
    }

    fn enter_closed_phase(&mut self, reason: CloseReason, detail: Option<String>, now: Instant) {
        let stream = match std::mem::replace(&mut self.phase, Phase::Closed) {
            Phase::Open(connection) => Some(connection),
            _ => None,
        };
        let client_address = self.session.quic.remote_address();
        self.close_record = Some(Box::new(CloseRecord {
            stream,
            detail,
            ..CloseRecord::new(reason, client_address)
        }));
        self.deadline = Some(now + CLOSE_CHECK_INTERVAL);
    }

    fn log_close(&mut self, context: &Context) {
        if let Some(record) = self.close_record.take() {
            context.shared.close_log.record(CloseRecord {
                service: self.lease.as_ref().map(|lease| lease.service.clone()),
                scheme: Some(self.scheme),
                duration: Some(context.now - self.start_time),
                backend: self
                    .service
                    .map(|key| context.backend.get_status(key))
                    .unwrap_or_default(),
                ..*record
            });
        }
    }
}

fn compute_deadline(context: &Context, select_timeout_ms: fn(&Timeouts) -> u64) -> Instant {
    context.now + Duration::from_millis(select_timeout_ms(&context.shared.config.timeouts))
}
