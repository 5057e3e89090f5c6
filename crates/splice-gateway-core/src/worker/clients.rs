//! The lifecycle of a routed client, which is the same on every transport.

use std::{
    mem,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use splice_api::Scheme;
use splice_proto::{
    frame::{AbortReason, ConnectionInfo, StreamKind},
    listen::RouteStamp,
    tunnel::{Offsets, OpenError},
    version::DEFAULT_WIRE_VERSION,
};

use super::WorkerCore;
use crate::{
    action::{Action, ClientEvent, Observation},
    admission::Permit,
    backend::BackendClass,
    bans::BanSet,
    close::{CloseReason, CloseRecord},
    final_input::{FinalInputBudget, FinalInputCharge},
    key::{ClientKey, ServiceKey, StreamKey, TunnelKey},
    service::Service,
};

/// How long a client's reset waits for the service to take more input, before that is requested.
const MAX_RESET_DELAY: Duration = Duration::from_secs(10);
const NEXT_REQUEST_DELAY: Duration = Duration::from_millis(250);
const HALF_CLOSE_DELAY: Duration = Duration::from_secs(1);

/// What the last bytes of a closing client precede.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Linger {
    BeforeCleanClose,
    BeforeReset,
    /// The gateway probes a half-closed HTTP client whose response has begun.
    BeforeHalfClose,
    /// The connection leaves a service that has answered, and has not closed its stream.
    BeforeNextRequest,
}

/// The part of a client that no message needs. Its driver has the rest.
pub(super) struct Client<L> {
    pub(super) leg: L,
    pub(super) phase: Phase,
    /// Its unit of its backend's `client_counter`.
    pub(super) backend_permit: Option<Permit>,
    /// When the phase times out. An open client has one only while it lingers.
    pub(super) deadline: Option<Instant>,
    /// Calls of [`WorkerCore::extend_linger_timeout`] since the last progress.
    pub(super) linger_extension_count: u16,
    /// Set by [`WorkerCore::keep_final_input`].
    pub(super) final_input_charge: Option<Box<FinalInputCharge>>,
    /// Its HTTP response has not begun or has a known length, so a paced drain waits for it.
    pub(super) is_awaiting_response: bool,
    /// `None` while only a later request can select it.
    pub(super) service: Option<Arc<Service>>,
    pub(super) scheme: Scheme,
    pub(super) address: SocketAddr,
    pub(super) start_time: Instant,
}

pub(super) enum Phase {
    Handshaking,
    /// The service has no tunnel yet, no link, or no space for another stream.
    Waiting(ServiceKey, Box<ConnectionInfo>, Box<RouteStamp>),
    Open(StreamKey),
    /// The driver has been told to close a client that has no stream.
    Failed,
}

impl<L> Client<L> {
    /// Returns `None` during the handshake, after which a request may select another service.
    fn get_selected_service_id(&self) -> Option<splice_proto::id::ServiceId> {
        self.service.as_ref().filter(|_| !matches!(self.phase, Phase::Handshaking)).map(|it| it.id)
    }
}

impl<L: Copy> WorkerCore<L> {
    /// Adds a client whose handshake may be unfinished, and dials its likely service meanwhile. The
    /// driver keeps the client's `Lease`, and must call [`Self::close_client`] in the end. A UDP
    /// flow has no handshake, and passes no `service`.
    pub fn add_client(
        &mut self,
        scheme: Scheme,
        address: SocketAddr,
        service: Option<&Arc<Service>>,
        create_leg: impl FnOnce(ClientKey) -> L,
    ) -> ClientKey {
        service.and_then(|service| self.follow_service(service, BackendClass::new(scheme, 0)));
        let key = self.clients.insert_with_key(|key| Client {
            leg: create_leg(key),
            phase: Phase::Handshaking,
            backend_permit: None,
            deadline: None,
            linger_extension_count: 0,
            final_input_charge: None,
            is_awaiting_response: false,
            service: service.cloned(),
            scheme,
            address,
            start_time: self.now,
        });
        self.set_client_timer(key, Some(self.settings.handshake_timeout));
        key
    }

    /// Requests a stream for a client that has finished its handshake. [`ClientEvent::Opened`] or
    /// [`ClientEvent::Failed`] follows within the connect timeout.
    pub fn open_client(
        &mut self,
        key: ClientKey,
        service: &Arc<Service>,
        info: Box<ConnectionInfo>,
        stamp: Box<RouteStamp>,
    ) {
        let Some(client @ Client { phase: Phase::Handshaking, .. }) = self.clients.get_mut(key)
        else {
            return;
        };
        client.service = Some(service.clone());
        if self.map.bans.is_banned(client.address.ip(), Some(service.id)) {
            return self.fail_client(key, CloseReason::Banned);
        }
        let class = BackendClass::new(info.protocol, info.public_address.port());
        let Some(service) = self.follow_service(service, class) else {
            return self.fail_client(key, AbortReason::ServiceDeleted.into());
        };
        let client = &mut self.clients[key];
        client.phase = Phase::Waiting(service, info, stamp);
        client.backend_permit = Some(self.backends[service].client_counter.acquire_permit());
        self.set_client_timer(key, Some(self.settings.connect_timeout));
        self.backends[service].waiting_clients.push_back(key);
        self.open_waiting_clients(service);
    }

    /// Records the address to which a client has migrated, and fails the client if it is banned.
    pub fn set_client_address(&mut self, key: ClientKey, address: SocketAddr) {
        let Some(client) = self.clients.get_mut(key) else { return };
        client.address = address;
        if self.map.bans.is_banned(address.ip(), client.get_selected_service_id()) {
            self.fail_client(key, CloseReason::Banned);
        }
    }

    pub(super) fn fail_banned_clients(&mut self, bans: &BanSet) {
        if bans.is_empty() {
            return;
        }
        let clients = (self.clients.iter()).filter(|(_, client)| {
            bans.is_banned(client.address.ip(), client.get_selected_service_id())
        });
        for key in clients.map(|(key, _)| key).collect::<Vec<_>>() {
            self.fail_client(key, CloseReason::Banned);
        }
    }

    pub(crate) fn set_awaiting_response(&mut self, key: ClientKey, is_awaiting_response: bool) {
        if let Some(client) = self.clients.get_mut(key) {
            client.is_awaiting_response = is_awaiting_response;
        }
    }

    /// Reports that an open client only waits for its last bytes to be delivered. Returns whether
    /// it has made no progress for the whole timeout.
    pub fn check_linger_timeout(
        &mut self,
        key: ClientKey,
        linger: Linger,
        has_progressed: bool,
    ) -> bool {
        let deadline = self.clients.get(key).and_then(|client| client.deadline);
        let timeout = match linger {
            Linger::BeforeCleanClose => self.settings.linger_timeout,
            Linger::BeforeReset => self.settings.linger_timeout.min(MAX_RESET_DELAY),
            Linger::BeforeHalfClose => HALF_CLOSE_DELAY,
            Linger::BeforeNextRequest => NEXT_REQUEST_DELAY,
        };
        if let Some(deadline) = deadline.filter(|_| !has_progressed)
            && (linger != Linger::BeforeNextRequest || deadline <= self.now + timeout)
        {
            return deadline <= self.now;
        }
        self.set_client_timer(key, Some(timeout));
        if let Some(client) = self.clients.get_mut(key) {
            client.linger_extension_count = 0;
        }
        false
    }

    /// Extends the expired linger timeout of a client whose service has not taken all input. The
    /// driver then sends a resume request. Returns false once the extensions total `linger_timeout`.
    pub fn extend_linger_timeout(&mut self, key: ClientKey) -> bool {
        let Some(client) = self.clients.get_mut(key) else { return false };
        let interval = self.settings.linger_timeout.min(MAX_RESET_DELAY);
        let is_extended =
            interval * client.linger_extension_count.into() < self.settings.linger_timeout;
        if is_extended {
            client.linger_extension_count = client.linger_extension_count.saturating_add(1);
            self.set_client_timer(key, Some(interval));
        }
        is_extended
    }

    /// Restarts the extensions of a departed client that holds `held_len` bytes of input. Returns
    /// false if `budget` has no space for it, and the driver must discard that input.
    pub fn keep_final_input(
        &mut self,
        key: ClientKey,
        held_len: usize,
        budget: &FinalInputBudget,
    ) -> bool {
        let Some(client) = self.clients.get_mut(key) else { return false };
        if let (None, Some(service)) = (&client.final_input_charge, &client.service) {
            client.final_input_charge = budget.try_charge(service, held_len).map(Box::new);
        }
        client.linger_extension_count = 0;
        client.final_input_charge.is_some() && self.extend_linger_timeout(key)
    }

    /// Removes a client and records why. Its stream is aborted unless both directions have ended.
    pub fn close_client(&mut self, key: ClientKey, reason: CloseReason, detail: Option<String>) {
        self.remove_client(key, reason, detail, None);
    }

    /// Like [`Self::close_client`], with the bytes of a flow's datagrams, which no tunnel counts.
    pub(crate) fn close_flow(&mut self, key: ClientKey, reason: CloseReason, offsets: Offsets) {
        self.remove_client(key, reason, None, Some(offsets));
    }

    fn remove_client(
        &mut self,
        key: ClientKey,
        reason: CloseReason,
        detail: Option<String>,
        offsets: Option<Offsets>,
    ) {
        self.set_client_timer(key, None);
        let Some(client) = self.clients.remove(key) else { return };
        let service = match client.phase {
            Phase::Open(stream) => Some(stream.tunnel.service),
            _ => client.service.as_ref().and_then(|service| {
                self.find_backend_key(service.id, BackendClass::new(client.scheme, 0))
            }),
        };
        let backend = service.and_then(|key| self.backends.get(key));
        let mut record = Box::new(CloseRecord {
            service: client.service,
            scheme: Some(client.scheme),
            duration: Some(self.now - client.start_time),
            backend: backend.map(|backend| backend.get_status(self.now)).unwrap_or_default(),
            detail,
            offsets,
            ..CloseRecord::new(reason, client.address)
        });
        if let Phase::Open(stream) = client.phase {
            record.stream = Some(stream.id);
            let annotations = self.take_annotations(stream).unwrap_or_default();
            record.service_stream_id = annotations.get_service_stream_id();
            if annotations.is_interrupted() {
                record.reason = AbortReason::Takeover.into();
            }
            if let Some(tunnel) = self.get_tunnel(stream.tunnel) {
                record.offsets = offsets.or(tunnel.offsets(stream.id));
                tunnel.remove_stream(stream.id, reason.to_abort_reason());
            }
        }
        self.actions.push_back(Action::Record(Observation::ClientClosed(record)));
    }

    fn take_annotations(&mut self, stream: StreamKey) -> Option<splice_proto::tunnel::Annotations> {
        let backend = self.backends.get_mut(stream.tunnel.service)?;
        match backend.reset_count - stream.tunnel.reset_count {
            0 => Some(backend.upstream.tunnel()?.get_annotations(stream.id)),
            1 => backend.lost_annotations.remove(&stream.id),
            _ => None,
        }
    }

    /// Has the drivers reset every client. No link write is delayed afterwards, since this turn may
    /// be the last.
    pub fn fail_all_clients(&mut self, reason: AbortReason) {
        self.settings.link_write_delay = None;
        self.fail_clients_except(reason, |_| false);
    }

    /// Has the drivers reset each client unless `should_keep` its leg. Returns whether any is kept.
    pub fn fail_clients_except(
        &mut self,
        reason: AbortReason,
        mut should_keep: impl FnMut(L) -> bool,
    ) -> bool {
        let clients = self.clients.iter().filter(|(_, client)| !should_keep(client.leg));
        let keys: Vec<_> = clients.map(|(key, _)| key).collect();
        keys.iter().for_each(|&key| self.fail_client(key, reason.into()));
        keys.len() < self.clients.len()
    }

    pub(super) fn fail_client(&mut self, key: ClientKey, reason: CloseReason) {
        self.set_client_timer(key, None);
        let Some(client) = self.clients.get_mut(key) else { return };
        if !matches!(client.phase, Phase::Open(_)) {
            client.phase = Phase::Failed;
        }
        self.actions.push_back(Action::Client(client.leg, ClientEvent::Failed(reason)));
    }

    /// Opens the streams of a service's waiting clients in order, until one has to wait on.
    #[inline]
    pub(super) fn open_waiting_clients(&mut self, service: ServiceKey) {
        while let Some(&key) = self.backends[service].waiting_clients.front()
            && self.try_open_stream(key)
        {
            self.backends[service].waiting_clients.pop_front();
        }
    }

    pub(super) fn run_client_timers(&mut self) {
        while let Some(&(deadline, key)) = self.client_timers.first()
            && deadline <= self.now
        {
            self.client_timers.pop_first();
            let client = &self.clients[key];
            match client.phase {
                Phase::Handshaking => self.fail_client(key, CloseReason::HandshakeTimeout),
                Phase::Waiting(..) => _ = self.try_open_stream(key),
                Phase::Open(_) => {
                    self.actions.push_back(Action::Client(client.leg, ClientEvent::LingerCheckDue));
                }
                Phase::Failed => {}
            }
        }
    }

    /// Returns whether a tunnel has streams besides HTTP requests that no instance has acknowledged.
    fn has_established_clients(&self, service: ServiceKey) -> bool {
        let backend = &self.backends[service];
        backend.upstream.tunnel().is_some_and(|tunnel| {
            let start = tunnel.get_unacknowledged_range().start;
            let requests = backend.unaccepted_requests.iter();
            let requests =
                requests.filter(|&&(key, end)| end > start && self.clients.contains_key(key));
            tunnel.stream_count() > requests.count()
        })
    }

    /// Returns whether the client has stopped waiting, which an overdue one always does.
    fn try_open_stream(&mut self, key: ClientKey) -> bool {
        let Some(&Client {
            leg,
            deadline,
            phase: Phase::Waiting(service, ref info, ref stamp),
            ..
        }) = self.clients.get(key)
        else {
            return true;
        };
        // A new generation's first instance may get a waiting client before it has the refusals.
        let refusals = &self.backends[service].service.refusals;
        if refusals.lock().as_ref().is_some_and(|it| it.is_refused(info, stamp)) {
            self.fail_client(key, AbortReason::WrongService.into());
            return true;
        }
        let is_overdue = deadline.is_some_and(|deadline| deadline <= self.now);
        let can_stall = is_overdue && self.has_established_clients(service);
        let is_request = stamp.path.is_some() && self.backends[service].class == BackendClass::Tcp;
        // A request in the tunnel may have reached the service, so it can no longer get status 504.
        let needs_answer = is_request
            && self.backends[service].is_holder_quiet(self.now)
            && !self.has_established_clients(service);
        let backend = &mut self.backends[service];
        if needs_answer {
            backend.request_answer();
        }
        let tunnel_key = TunnelKey { service, reset_count: backend.reset_count };
        // While the tunnel has no link, the holder may be lost, and a takeover resets every stream.
        // So the client waits outside the tunnel for as long as it may. An empty tunnel without a
        // link counts as none, because its holder may have exited for good.
        let has_link = backend.upstream.has_holder_link() && !needs_answer;
        let tunnel = backend.upstream.tunnel_mut();
        let tunnel = tunnel.filter(|_| has_link || can_stall);
        let is_outdated = info.protocol == Scheme::Udp
            && tunnel.as_ref().is_some_and(|it| it.wire_version() == DEFAULT_WIRE_VERSION);
        let tunnel = tunnel.filter(|_| !is_outdated);
        let result = tunnel.map(|it| {
            it.open_stamped_stream(StreamKind::Connection(info.clone()), Some(stamp), leg)
        });
        if matches!(result, Some(Ok(_))) && is_request {
            backend.track_request(key);
        }
        self.mark_dirty(service);
        let reason = match result {
            Some(Ok(id)) => {
                self.enter_open_phase(key, StreamKey { tunnel: tunnel_key, id });
                return true;
            }
            Some(Err(OpenError::TextTooLong)) => CloseReason::HandshakeFailed,
            _ if !is_overdue => return false,
            None if is_outdated && has_link => CloseReason::OutdatedInstance,
            None if self.can_wait_with_other_tunnel(key, service) => {
                self.set_client_timer(key, Some(self.settings.connect_timeout));
                return false;
            }
            Some(Err(OpenError::BudgetExhausted)) => AbortReason::BudgetExhausted.into(),
            _ => CloseReason::ConnectTimeout,
        };
        self.fail_client(key, reason);
        true
    }

    /// Returns whether an overdue client stalls with the established clients of its service's other
    /// tunnels, as it would with those of its own.
    fn can_wait_with_other_tunnel(&self, key: ClientKey, service: ServiceKey) -> bool {
        let has_streams = |&other: &ServiceKey| self.has_established_clients(other);
        self.now < self.clients[key].start_time + self.settings.tunnel.tunnel_timeout
            && self.list_backend_keys(self.backends[service].service.id).iter().any(has_streams)
    }

    fn enter_open_phase(&mut self, key: ClientKey, stream: StreamKey) {
        self.set_client_timer(key, None);
        let client = &mut self.clients[key];
        client.phase = Phase::Open(stream);
        self.actions.push_back(Action::Record(Observation::ClientOpened(client.scheme)));
        self.actions.push_back(Action::Client(client.leg, ClientEvent::Opened(stream)));
    }

    pub(super) fn set_client_timer(&mut self, key: ClientKey, timeout: Option<Duration>) {
        let Some(client) = self.clients.get_mut(key) else { return };
        let deadline = timeout.map(|timeout| self.now + timeout);
        if let Some(previous) = mem::replace(&mut client.deadline, deadline) {
            self.client_timers.remove(&(previous, key));
        }
        self.client_timers.extend(deadline.map(|deadline| (deadline, key)));
    }
}
