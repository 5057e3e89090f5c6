//! The connections that have no service yet: TLS handshakes and HTTP request heads, bounded in
//! number and duration, and HTTP connections between two requests.

use std::{
    net::IpAddr,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use mio::{Registry, event::Event};
use socket2::SockRef;
use splice_gateway_core::{
    Admission, CloseReason, CloseRecord, HandshakeKey, HandshakeQueue, Permit,
};

use super::{
    acceptor::admit_client,
    connection::{Connection, Origin, RoutedConnection, UnroutedConnection},
    delivery::{DELIVERY_CHECK_INTERVAL, Delivery},
    handshake_steps::{Phase, ServiceSelector, Step, begin_routing},
};
use crate::{config::Config, recorder::Recorder, token::Source};

/// How long an HTTP connection may wait for its next request. It exceeds the 60 s of nginx's
/// upstream pool, so that the proxy closes first and no request meets a closing connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// A client that waits for its signature needs only a descriptor. So unless `limits.max_handshakes`
/// is set, this multiple of its default may wait, which costs less than refusing them.
const DEFAULT_QUEUE_FACTOR: usize = 16;
/// Timeouts in one turn, so that those of a wave do not delay established clients.
const MAX_EXPIRY_COUNT: usize = 32;

/// The unfinished handshakes of one worker.
pub(crate) struct Handshakes {
    registry: Rc<Registry>,
    selector: ServiceSelector,
    admission: Arc<Admission>,
    recorder: Arc<Recorder>,
    queue: HandshakeQueue<Handshake>,
    /// A successor takes each connection as soon as it can be exported.
    has_successor: bool,
    /// The process is about to exit, so no connection waits for another request.
    is_stopping: bool,
    handshake_timeout: Duration,
    /// How long a [`Delivery`] may make no progress.
    delivery_timeout: Duration,
    /// The connections that have a [`Delivery`], and some that are gone.
    delivery_keys: Vec<HandshakeKey>,
    delivery_check_time: Option<Instant>,
}

struct Handshake {
    /// `None` only during a step.
    phase: Option<Phase>,
    origin: Box<Origin>,
    /// `None` while the connection is idle.
    permit: Option<Permit>,
    /// `None` once the client has all earlier responses.
    delivery: Option<Delivery>,
    /// Its close is already logged.
    is_rejected: bool,
}

impl Handshakes {
    pub(super) fn new(
        registry: Rc<Registry>,
        config: &Config,
        selector: ServiceSelector,
        admission: Arc<Admission>,
        recorder: Arc<Recorder>,
    ) -> Self {
        let max_signed_count = config.get_max_handshakes().div_ceil(config.get_worker_count());
        let max_count =
            max_signed_count * config.limits.max_handshakes.map_or(DEFAULT_QUEUE_FACTOR, |_| 1);
        let timeout = Duration::from_millis(config.timeouts.handshake_ms);
        Self {
            registry,
            selector,
            admission,
            recorder,
            queue: HandshakeQueue::new(max_count, timeout).limit_signed_count(max_signed_count),
            has_successor: false,
            is_stopping: false,
            handshake_timeout: timeout,
            delivery_timeout: Duration::from_millis(config.timeouts.linger_ms).max(IDLE_TIMEOUT),
            delivery_keys: Vec::new(),
            delivery_check_time: None,
        }
    }

    pub(crate) fn handle_event(&mut self, key: HandshakeKey, event: &Event, now: Instant) {
        if let Some(Handshake { phase: Some(phase), .. }) = self.queue.mark_due(key) {
            phase.handle_event(event);
            if matches!(phase, Phase::Hello { is_closed: true, .. }) {
                self.queue.mark_abandoned(key, now);
            }
        }
    }

    pub(crate) fn expire_handshakes(&mut self, now: Instant) {
        if self.delivery_check_time.take_if(|time| *time <= now).is_some() {
            for key in std::mem::take(&mut self.delivery_keys) {
                self.check_delivery(key, now);
            }
        }
        for _ in 0..MAX_EXPIRY_COUNT {
            let timer = self.queue.find_next_timer().filter(|(deadline, _)| *deadline <= now);
            let Some((_, key)) = timer else { break };
            self.fail_handshake(key, CloseReason::HandshakeTimeout, None);
        }
    }

    /// Closes each HTTP connection that is between two requests, now and from now on.
    pub(crate) fn close_idle_connections(&mut self, now: Instant) {
        self.is_stopping = true;
        for key in self.queue.list_keys() {
            if let Some(Handshake { permit: None, delivery: None, .. }) = self.queue.get_mut(key) {
                self.restart_timeout(key, now);
            }
        }
    }

    fn schedule_delivery_check(&mut self, key: HandshakeKey, now: Instant) {
        self.queue.set_deadline(key, now + self.delivery_timeout);
        self.delivery_keys.push(key);
        self.delivery_check_time.get_or_insert(now + DELIVERY_CHECK_INTERVAL);
    }

    fn check_delivery(&mut self, key: HandshakeKey, now: Instant) -> Option<()> {
        let Handshake { phase, delivery, origin, .. } = self.queue.get_mut(key)?;
        let stream = phase.as_ref()?.get_http_stream()?;
        let undelivered_len = stream.get_unacknowledged_len().unwrap_or(0);
        if undelivered_len == 0 {
            (*delivery, origin.buffer_reservation) = (None, None);
            self.restart_timeout(key, now);
        } else if delivery.as_mut()?.measure_stall(undelivered_len, now) < self.delivery_timeout {
            self.schedule_delivery_check(key, now);
        } else {
            // It fails only on an invalid descriptor.
            let _ = SockRef::from(stream.socket()).set_linger(Some(Duration::ZERO));
            self.recorder
                .record_close(CloseRecord::new(CloseReason::LingerTimeout, origin.client_address));
            self.queue.remove(key);
        }
        Some(())
    }

    /// Starts the timeout of an HTTP connection's phase, unless it still has a [`Delivery`].
    fn restart_timeout(&mut self, key: HandshakeKey, now: Instant) {
        let Some(Handshake { phase: Some(phase), delivery: None, .. }) = self.queue.get_mut(key)
        else {
            return;
        };
        if matches!(phase, Phase::Closing(_)) || (self.is_stopping && phase.is_idle()) {
            let detail = "the client closed before its HTTP request".to_owned();
            self.fail_handshake(key, CloseReason::HandshakeFailed, Some(detail));
        } else {
            let timeout = if phase.is_idle() { IDLE_TIMEOUT } else { self.handshake_timeout };
            self.queue.set_deadline(key, now + timeout);
        }
    }

    /// Returns the connections that a successor can take now. The rest follow from
    /// [`Self::advance_handshake`], because rustls cannot export an unfinished handshake.
    pub(super) fn release_connections(&mut self) -> Vec<Connection> {
        self.has_successor = true;
        let keys = self.queue.list_keys().into_iter();
        keys.filter_map(|key| self.release_connection(key)).collect()
    }

    /// Removes up to `max_count` connections on `ips` that can be exported now.
    pub(crate) fn take_connections(
        &mut self,
        is_moving: impl Fn(IpAddr) -> bool,
        max_count: usize,
    ) -> Vec<Connection> {
        let keys = self.queue.list_keys().into_iter();
        let connections = keys.filter_map(|key| {
            let ip = self.queue.get_mut(key)?.origin.public_address.ip();
            is_moving(ip).then(|| self.release_connection(key))?
        });
        connections.take(max_count).collect()
    }

    fn release_connection(&mut self, key: HandshakeKey) -> Option<Connection> {
        let phase = &mut self.queue.get_mut(key)?.phase;
        let mut phase = Box::new(phase.take_if(|phase| !matches!(phase, Phase::Tls { .. }))?);
        // It fails only if the socket is not registered.
        let _ = self.registry.deregister(phase.get_source());
        let origin = self.queue.remove(key)?.origin;
        Some(Connection::Unrouted(UnroutedConnection { phase, origin }))
    }

    pub(super) fn add_connection(&mut self, connection: UnroutedConnection, now: Instant) {
        let UnroutedConnection { mut phase, origin } = connection;
        let is_rejected = matches!(*phase, Phase::Rejected(_));
        let is_proxied = matches!(*phase, Phase::ProxyHeader { .. });
        let client_ip = (!is_proxied).then(|| origin.client_address.ip());
        let is_reused = origin.is_reused;
        let delivery = is_reused.then(|| Delivery::new(&self.admission, now));
        let handshake = Handshake { phase: None, origin, permit: None, delivery, is_rejected };
        let key = self.queue.insert_idle(handshake, client_ip, now + IDLE_TIMEOUT);
        if is_reused {
            self.schedule_delivery_check(key, now);
        }
        let registration =
            Source::Handshake(key).register_socket(&self.registry, phase.get_source());
        self.store_phase(key, *phase, now);
        if let Err(error) = registration {
            self.fail_handshake(key, CloseReason::DescriptorLimit, Some(error.to_string()));
        }
    }

    pub(super) fn has_due_handshakes(&self) -> bool {
        self.queue.has_due_handshakes()
    }

    pub(super) fn is_overloaded(&self, now: Instant) -> bool {
        self.queue.is_full()
            || self.queue.has_abandonments(now)
            || self.admission.is_under_pressure()
    }

    pub(super) fn is_contended(&self, now: Instant) -> bool {
        self.queue.is_contended(now)
    }

    pub(super) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let (deadline, _) = self.queue.find_next_timer()?;
        let deadline = self.delivery_check_time.map_or(deadline, |time| time.min(deadline));
        Some(if self.has_due_handshakes() { now } else { deadline })
    }

    /// Runs the next step that is due, and returns the connection if that was its last here.
    pub(super) fn advance_handshake(&mut self, now: Instant) -> Option<Connection> {
        let key = self.queue.pop_due(now)?;
        let handshake = self.queue.get_mut(key)?;
        let step =
            handshake.phase.take()?.run_step(handshake.origin.public_address, &self.selector);
        let step = step.and_then(|mut step| {
            if let Step::Proxied(socket, client_address) = step {
                let origin = &mut handshake.origin;
                if let Some(address) = client_address {
                    origin.client_address = address;
                    match admit_client(&self.admission, &self.selector.directory, address.ip()) {
                        Ok(permit) => origin._permit = permit,
                        Err((reason, detail)) => return Ok(Step::Refused(reason, detail)),
                    }
                }
                // The client's first bytes may have arrived with the header, and cause no event.
                step = match begin_routing(socket, origin.public_address, &self.selector.directory)
                {
                    Step::Pending(mut phase) => {
                        self.registry.deregister(phase.get_source())?;
                        Source::Handshake(key)
                            .register_socket(&self.registry, phase.get_source())?;
                        Step::Pending(phase)
                    }
                    step => step,
                };
            }
            if let Step::Complete(stream, ..) = &mut step {
                self.registry.deregister(&mut stream.stream)?;
                if handshake.origin.is_reused {
                    SockRef::from(stream.socket()).set_linger(Some(Duration::ZERO))?;
                }
            }
            Ok(step)
        });
        match step {
            Ok(Step::Pending(phase)) => self.store_phase(key, phase, now),
            Ok(Step::Complete(stream, destination, found)) => {
                let origin = self.queue.remove(key)?.origin;
                let connection = RoutedConnection::new(stream, origin, destination, found);
                return Some(Connection::Routed(connection));
            }
            Ok(Step::Rejected(stream, reason, detail)) => {
                handshake.is_rejected = true;
                let record = CloseRecord::new(reason, handshake.origin.client_address);
                self.recorder.record_close(record.with_detail(detail));
                self.store_phase(key, Phase::Rejected(stream), now);
            }
            Ok(Step::Proxied(..)) => unreachable!("routing has begun above"),
            Ok(Step::Refused(reason, detail)) => self.fail_handshake(key, reason, Some(detail)),
            Ok(Step::NoService(detail)) => {
                self.fail_handshake(key, CloseReason::NoService, Some(detail))
            }
            Err(error) => {
                self.fail_handshake(key, CloseReason::HandshakeFailed, Some(error.to_string()))
            }
        }
        if self.has_successor { self.release_connection(key) } else { None }
    }

    fn store_phase(&mut self, key: HandshakeKey, phase: Phase, now: Instant) {
        let Some(handshake) = self.queue.get_mut(key) else { return };
        let (is_idle, client_ip) = (phase.is_idle(), handshake.origin.client_address.ip());
        let has_source = !matches!(phase, Phase::ProxyHeader { .. });
        let is_signed = matches!(phase, Phase::Tls { .. });
        let (is_http, is_closing) =
            (phase.get_http_stream().is_some(), matches!(phase, Phase::Closing(_)));
        let (is_reused, is_starting) =
            (handshake.origin.is_reused, !is_idle && handshake.permit.is_none());
        if is_reused && is_starting {
            handshake.permit = Some(self.admission.tcp_handshakes.acquire_permit());
        }
        if handshake.phase.insert(phase).has_input() {
            self.queue.requeue_last(key);
        }
        // An established connection does not compete with handshakes. The budget bounds its head.
        if is_reused || is_closing {
            if is_starting || is_closing {
                self.restart_timeout(key, now);
            }
            return;
        }
        if is_http {
            self.queue.mark_signature_unneeded(key);
        }
        let displaced = if is_idle { None } else { self.queue.start_handshake(key, now) };
        if let Some(displaced) = displaced {
            self.fail_handshake(displaced, CloseReason::HandshakeLimit, None);
        }
        if !is_idle && let Some(handshake) = self.queue.get_mut(key) {
            handshake.permit.get_or_insert_with(|| self.admission.tcp_handshakes.acquire_permit());
        }
        if has_source {
            self.queue.set_source(key, client_ip);
        }
        if is_signed {
            self.queue.mark_signed(key, now);
        }
    }

    fn fail_handshake(&mut self, key: HandshakeKey, reason: CloseReason, detail: Option<String>) {
        let Some(handshake) = self.queue.remove(key) else { return };
        let is_started = handshake.permit.is_some() || reason == CloseReason::HandshakeLimit;
        if is_started && !handshake.is_rejected {
            let record = CloseRecord::new(reason, handshake.origin.client_address);
            self.recorder.record_close(CloseRecord { detail, ..record });
        } else if let Some(Phase::Request(mut connection)) = handshake.phase {
            // It fails only if the client has already gone.
            let _ = connection.stream.finish();
        }
    }
}
