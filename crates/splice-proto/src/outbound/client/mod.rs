//! A process's end of its sessions: which gateway gets a new connection, and that connection's start.

mod handover;
mod redirect;
mod session;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

pub use handover::{ClientImage, SessionContact};
use serde::{Deserialize, Serialize};
use session::Session;

use super::{
    ConnectFailure, Keepalive, LegEnd, Network, Owner, SessionId, SocketKey,
    endpoint::EndpointEvent,
    link::READ_QUANTUM,
    message::Notice,
    relay::{Relay, SocketState},
};
use crate::{
    frame::{ConnectionInfo, Protocol, StreamKind},
    id::StreamId,
    settings::Settings,
};

/// A waiting connection also tries the next gateway once a dial has taken this long.
const FALLBACK_DELAY: Duration = Duration::from_millis(500);
/// A gateway that has refused a leg gets no other for this long.
const REFUSAL_BACKOFF: Duration = Duration::from_millis(500);

/// The addresses of a connection, as the program sees them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Flow {
    pub source: SocketAddr,
    pub destination: SocketAddr,
}

/// A gateway that holds legs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GatewayContact {
    pub name: String,
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub address: SocketAddr,
    /// False if it is draining or silent. It then gets a new leg only if no other gateway answers.
    pub is_available: bool,
}

impl GatewayContact {
    fn apply_view(&mut self, gateways: &[Self]) {
        match gateways.iter().find(|it| it.name == self.name) {
            Some(current) => self.clone_from(current),
            None => self.is_available = false,
        }
    }
}

/// What a [`SessionClient`] tells its driver.
#[derive(Debug, PartialEq, Eq)]
pub enum ClientEvent {
    /// After a success, complete the program's handshake and call [`SessionClient::attach_socket`].
    ConnectEnded(Flow, Result<(), ConnectFailure>),
    /// The program's connections through this gateway are reset.
    SessionLost { gateway_name: String, connection_count: usize, reason: String },
    /// The first of a series of dials has failed.
    DialFailed { gateway_name: String, reason: String },
}

/// The driver reports each event with [`Self::handle_socket_event`]. After that and any other
/// change, it calls [`Self::run_turn`] and [`Self::poll_event`], and sleeps until [`Self::get_deadline`].
pub struct SessionClient {
    settings: Arc<Settings>,
    /// `None` until the driver has its launch.
    owner: Option<Owner>,
    /// In order of preference.
    gateways: Vec<GatewayContact>,
    mode: Mode,
    /// There is more than one only while a gateway drains or does not answer.
    sessions: BTreeMap<SessionId, Session>,
    /// The connects that the program waits for, each with its stream once it has one.
    attempts: BTreeMap<Flow, Option<(SessionId, StreamId)>>,
    /// The streams of attempts that have ended without a socket.
    abandoned_streams: Vec<(SessionId, StreamId)>,
    /// The attempts that an image has carried, until the restored program repeats them.
    unclaimed_flows: BTreeSet<Flow>,
    claim_deadline: Option<Instant>,
    /// A move is being prepared, whose target needs to know which gateways answer.
    is_probing: bool,
    /// The process has ended, so each session ends after its streams.
    is_closing: bool,
    next_selection_time: Option<Instant>,
    events: VecDeque<ClientEvent>,
    buffer: Box<[u8]>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Active,
    /// On a move's target. Links are dialled, but not attached.
    Standby,
    /// On a move's source. No socket is used, so nothing is logged or acknowledged.
    Frozen,
}

impl SessionClient {
    pub fn new(settings: Arc<Settings>) -> Self {
        let (owner, gateways, sessions, attempts, abandoned_streams, events) = Default::default();
        let (unclaimed_flows, claim_deadline, is_probing, is_closing) = Default::default();
        Self {
            settings,
            owner,
            gateways,
            mode: Mode::Active,
            sessions,
            attempts,
            abandoned_streams,
            unclaimed_flows,
            claim_deadline,
            is_probing,
            is_closing,
            next_selection_time: None,
            events,
            buffer: vec![0; READ_QUANTUM].into(),
        }
    }

    /// Applies what control says. A session follows a new address of its gateway.
    pub fn handle_view(&mut self, owner: Owner, gateways: Vec<GatewayContact>) {
        (self.owner, self.gateways) = (Some(owner), gateways);
        for Session { gateway, next_gateway, .. } in self.sessions.values_mut() {
            gateway.apply_view(&self.gateways);
            next_gateway.iter_mut().for_each(|it| it.contact.apply_view(&self.gateways));
        }
    }

    /// Asks for a leg, unless the image has one for `flow`. [`ClientEvent::ConnectEnded`] follows.
    pub fn start_connect(&mut self, flow: Flow) {
        self.unclaimed_flows.remove(&flow);
        let stream = *self.attempts.entry(flow).or_default();
        if stream
            .and_then(|it| self.wake_relay(it))
            .is_some_and(|it| it.socket == SocketState::Accepted)
        {
            self.events.push_back(ClientEvent::ConnectEnded(flow, Ok(())));
        }
    }

    /// Returns the connects that the program waits for.
    pub fn list_attempts(&self) -> Vec<Flow> {
        self.attempts.keys().copied().collect()
    }

    /// Ends an attempt that the program has given up.
    pub fn cancel_connect(&mut self, flow: Flow) {
        self.abandoned_streams.extend(self.attempts.remove(&flow).flatten());
    }

    /// Ends a successful attempt. Returns the key under which the network must have the sidecar's
    /// end of the program's connection from now on.
    pub fn attach_socket(&mut self, flow: Flow) -> Option<SocketKey> {
        let (id, stream) = (*self.attempts.get(&flow)?)?;
        self.wake_relay((id, stream)).filter(|it| it.socket == SocketState::Accepted)?.socket =
            SocketState::Open;
        self.attempts.remove(&flow);
        Some(SocketKey::Stream(id, stream))
    }

    /// Has the gateway apply `keepalive` to the leg of the socket `key`.
    pub fn set_keepalive(&mut self, key: SocketKey, keepalive: Keepalive) {
        if let SocketKey::Stream(id, stream) = key
            && let Some(relay) = self.wake_relay((id, stream))
        {
            relay.notice = Some(Notice::Keepalive(keepalive));
        }
    }

    /// Returns the sidecar's ends of the program's connections.
    pub fn list_sockets(&self) -> Vec<(Flow, SocketKey)> {
        let relays = self.iter_relays().filter(|(_, relay)| relay.socket == SocketState::Open);
        relays.map(|((id, stream), it)| (get_flow(it), SocketKey::Stream(id, stream))).collect()
    }

    /// Ends the sessions after the remaining bytes of their streams, because the process has ended.
    pub fn start_closing(&mut self) {
        self.is_closing = true;
        self.abandoned_streams.extend(std::mem::take(&mut self.attempts).into_values().flatten());
    }

    /// Returns whether an exit loses nothing, and leaves no leg to a timeout.
    pub fn is_closed(&self) -> bool {
        self.mode != Mode::Active || self.sessions.is_empty()
    }

    /// Returns whether an exit may lose bytes that the program has written.
    pub fn has_undelivered_payload(&self) -> bool {
        self.sessions.values().any(|it| it.endpoint.has_undelivered_payload())
    }

    pub fn handle_socket_event(&mut self, key: SocketKey) {
        if let SocketKey::Stream(id, stream) = key {
            self.wake_relay((id, stream));
        }
    }

    pub fn run_turn(&mut self, network: &mut impl Network, now: Instant) {
        let Some(owner) = self.owner.filter(|_| self.mode != Mode::Frozen) else { return };
        if self.mode == Mode::Active {
            self.expire_unclaimed_flows(now);
            for (id, stream) in std::mem::take(&mut self.abandoned_streams) {
                if let Some(session) = self.sessions.get_mut(&id) {
                    session.endpoint.remove_relay(network, stream, LegEnd::ProgramReset);
                }
            }
        }
        for id in Vec::from_iter(self.sessions.keys().copied()) {
            self.read_session(network, id, now);
        }
        if self.mode == Mode::Active {
            self.open_streams(network, now);
        }
        for id in Vec::from_iter(self.sessions.keys().copied()) {
            self.write_session(network, id, owner, now);
        }
    }

    pub fn poll_event(&mut self) -> Option<ClientEvent> {
        self.events.pop_front()
    }

    /// Returns when [`Self::run_turn`] is due without an event.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        self.owner.filter(|_| self.mode != Mode::Frozen)?;
        let has_work = self.mode == Mode::Active && !self.abandoned_streams.is_empty();
        let times = [has_work.then_some(now), self.next_selection_time, self.claim_deadline];
        let sessions =
            self.sessions.values().map(|it| it.get_deadline(self.mode, self.is_probing, now));
        sessions.chain(times).flatten().min()
    }

    fn iter_relays(&self) -> impl Iterator<Item = ((SessionId, StreamId), &Relay)> {
        self.sessions.iter().flat_map(|(&id, session)| {
            session.endpoint.relays.iter().map(move |(&stream, relay)| ((id, stream), relay))
        })
    }

    fn wake_relay(&mut self, (id, stream): (SessionId, StreamId)) -> Option<&mut Relay> {
        self.sessions.get_mut(&id)?.endpoint.wake_relay(stream)
    }

    fn has_waiting_flows(&self) -> bool {
        self.attempts.values().any(Option::is_none)
    }

    /// Handles an event that concerns one stream.
    fn handle_stream_event(
        &mut self,
        network: &mut impl Network,
        id: SessionId,
        event: EndpointEvent,
        now: Instant,
    ) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let (stream, result) = match event {
            EndpointEvent::Connected(stream) => (stream, Ok(())),
            EndpointEvent::ConnectFailed(stream, reason) => {
                (stream, Err(ConnectFailure::from_abort_reason(reason)))
            }
            EndpointEvent::Opened(stream) => {
                return session.endpoint.remove_relay(network, stream, LegEnd::ProtocolError);
            }
            _ => return,
        };
        let Some(flow) = session.endpoint.relays.get(&stream).map(get_flow) else { return };
        if result.is_err() {
            session.endpoint.remove_relay(network, stream, LegEnd::ProgramReset);
        }
        let Some(attempt) = self.attempts.get_mut(&flow).filter(|it| **it == Some((id, stream)))
        else {
            return;
        };
        if result == Err(ConnectFailure::Unavailable) {
            (*attempt, session.next_open_time) = (None, now + REFUSAL_BACKOFF);
            return;
        }
        if result.is_err() {
            self.attempts.remove(&flow);
        }
        self.events.push_back(ClientEvent::ConnectEnded(flow, result));
    }

    /// Gives each waiting attempt a stream, or starts the session that it needs.
    fn open_streams(&mut self, network: &mut impl Network, now: Instant) {
        self.next_selection_time = None;
        if !self.has_waiting_flows() {
            return;
        }
        let Some(session) =
            self.select_session(network, now).and_then(|id| self.sessions.get_mut(&id))
        else {
            return self.next_selection_time = Some(now + FALLBACK_DELAY / 5);
        };
        for (flow, attempt) in self.attempts.iter_mut().filter(|(_, it)| it.is_none()) {
            let info = ConnectionInfo {
                protocol: Protocol::Tcp,
                client_address: flow.source,
                public_address: flow.destination,
                server_name: None,
                alpn: None,
                path: None,
                origin: None,
            };
            let endpoint = &mut session.endpoint;
            let Ok(stream) = endpoint.tunnel.open_stream(StreamKind::Connection(info.into()), ())
            else {
                return self.next_selection_time = Some(now + REFUSAL_BACKOFF);
            };
            let relay = Relay::new(flow.source, flow.destination, SocketState::Requested);
            endpoint.insert_relay(stream, relay);
            *attempt = Some((endpoint.id, stream));
        }
    }

    /// Prefers the gateway that has the other streams, so that no further crash can reset any.
    fn select_session(&mut self, network: &mut impl Network, now: Instant) -> Option<SessionId> {
        let live_sessions = || self.sessions.values().filter(|it| !it.endpoint.is_ended);
        let best = (live_sessions().filter(|it| it.can_open_stream(now)))
            .max_by_key(|it| (it.gateway.is_available, it.endpoint.relays.len()));
        if best.is_some_and(|it| it.gateway.is_available) {
            return best.map(|it| it.endpoint.id);
        }
        if live_sessions().any(|it| it.gateway.is_available && it.is_about_to_attach(now)) {
            return None;
        }
        let untried = self.gateways.iter().find(|gateway| {
            (gateway.is_available || best.is_none())
                && live_sessions().all(|it| it.gateway.name != gateway.name)
        });
        let Some(gateway) = untried.cloned() else { return best.map(|it| it.endpoint.id) };
        let id = network.draw_session_id();
        self.sessions.insert(id, Session::new(id, gateway, &self.settings, now));
        None
    }
}

fn get_flow(relay: &Relay) -> Flow {
    Flow { source: relay.source, destination: relay.destination }
}
