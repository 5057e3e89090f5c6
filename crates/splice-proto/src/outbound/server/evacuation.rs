//! Moves sessions to a gateway on another machine, while both servers run.
//!
//! The source first names the target on each link, and a session moves only once its instance has
//! echoed that. So the instance finds its session even if the source then crashes. From the export
//! until the decision, either gateway leaves a `Hello` for it unanswered.

use std::time::Instant;

use super::{ServiceAccess, SessionServer, SessionState, session::Session};
use crate::{
    frame::LinkMessage,
    outbound::{
        GatewayContact, Network, SessionId, SocketKey, endpoint::EndpointEvent,
        message::encode_payload, relay::SocketState,
    },
    tunnel::CheckpointError,
};

/// What a session's instance knows of the current evacuation.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub(super) enum Announcement {
    #[default]
    Unsent,
    /// On the current link.
    Sent,
    Confirmed,
}

/// A session that no server runs. It keeps its budget. Pass it to [`SessionServer::resume_session`],
/// or its id to [`SessionServer::end_transit`].
pub struct TransitSession {
    session: Session,
    /// That of the source.
    access: ServiceAccess,
}

/// Why a target does not take a session.
#[derive(Debug, thiserror::Error)]
pub enum StagingError {
    #[error("its outbound access of service {0} is stale")]
    StaleAccess(String),
    #[error(transparent)]
    Checkpoint(#[from] CheckpointError),
}

impl TransitSession {
    pub fn get_id(&self) -> SessionId {
        self.session.endpoint.id
    }

    pub fn export_state(&self, now: Instant) -> SessionState {
        SessionState::new(&self.session, self.access.clone(), now)
    }

    /// Returns the legs that have a socket.
    pub fn list_sockets(&self) -> Vec<SocketKey> {
        list_connected_legs(&self.session).collect()
    }
}

impl SessionServer {
    /// Starts or ends an evacuation on its source. With a `target`, no session starts here.
    pub fn set_next_gateway(&mut self, target: Option<GatewayContact>) {
        self.next_gateway = target;
        for (&id, session) in &mut self.sessions {
            session.announcement = Announcement::Unsent;
            self.ready_sessions.insert(id);
        }
    }

    /// While this is set, new legs wait without a socket. Two machines that choose ports of one
    /// source address could choose that of an open leg.
    pub fn set_deferring_legs(&mut self, is_deferring: bool) {
        self.is_deferring_legs = is_deferring;
        for id in Vec::from_iter(self.sessions.keys().copied()) {
            self.start_deferred_legs(id);
        }
    }

    pub fn count_sessions(&self) -> usize {
        self.sessions.len()
    }

    /// Returns the sockets of all legs that are connected.
    pub fn list_legs(&self) -> impl Iterator<Item = SocketKey> {
        self.sessions.values().flat_map(list_connected_legs)
    }

    /// Returns the services that have a session with data, but without a link.
    pub fn list_detached_services(&self) -> Vec<String> {
        let sessions = self
            .sessions
            .values()
            .filter(|it| it.endpoint.link.is_none() && !it.is_transferable() && !it.is_idle());
        sessions.map(|it| self.services[&it.service_id].access.name.clone()).collect()
    }

    /// Takes sessions with about `max_leg_count` legs, all of which `can_move`. It closes their links.
    /// A leg that is still connecting loses its socket, and starts again where its session resumes.
    pub fn take_sessions<N: Network>(
        &mut self,
        network: &mut N,
        max_leg_count: usize,
        can_move: impl Fn(&N, SocketKey) -> bool,
        now: Instant,
    ) -> Vec<TransitSession> {
        let (mut taken, mut total_weight) = (Vec::new(), 0);
        for id in Vec::from_iter(self.sessions.keys().copied()) {
            let session = &self.sessions[&id];
            // The handshake of its next link counts as one more leg.
            let weight = session.endpoint.relays.len() + 1;
            if session.is_idle() && session.endpoint.link.is_none() {
                self.remove_session(id);
            } else if session.is_transferable()
                && (taken.is_empty() || total_weight + weight <= max_leg_count)
                && list_connected_legs(session).all(|key| can_move(network, key))
            {
                total_weight += weight;
                taken.push(self.take_session(network, id, now));
            }
        }
        taken
    }

    /// Checks a session from another machine, so that no error is left for after the commit.
    pub fn stage_session(
        &mut self,
        state: SessionState,
        now: Instant,
    ) -> Result<TransitSession, StagingError> {
        let (session, access) = state.into_session(&self.settings, now)?;
        let get_fences = |it: &ServiceAccess| (it.generation, it.failover_count);
        let known = self.services.get(&session.service_id);
        if known.is_some_and(|it| get_fences(&it.access) < get_fences(&access)) {
            return Err(StagingError::StaleAccess(access.name));
        }
        self.transit_ids.insert(session.endpoint.id);
        Ok(TransitSession { session, access })
    }

    /// Returns whether [`Self::resume_session`] would reset the legs.
    pub fn is_replaced(&self, TransitSession { session, .. }: &TransitSession) -> bool {
        self.services.get(&session.service_id).is_some_and(|it| it.access.is_replaced(session))
    }

    /// Continues a session whose sockets `network` has, under the fences that it has missed.
    pub fn resume_session(
        &mut self,
        network: &mut impl Network,
        TransitSession { session, access }: TransitSession,
        now: Instant,
    ) {
        let (id, service_id) = (session.endpoint.id, session.service_id);
        self.insert_session(session, access);
        self.end_transit(id);
        let endpoint = &mut self.sessions.get_mut(&id).expect("it was inserted").endpoint;
        for stream in Vec::from_iter(endpoint.relays.keys().copied()) {
            endpoint.wake_relay(stream);
        }
        self.apply_fences(network, service_id, now);
    }

    /// Answers the links that have waited for this session.
    pub fn end_transit(&mut self, id: SessionId) {
        if self.transit_ids.remove(&id) {
            self.ready_standby_links.extend(self.standby_links.keys());
        }
    }

    /// Names the next gateway on the link of `id`, if that is due.
    pub(super) fn announce_next_gateway(&mut self, id: SessionId) {
        if let Some(gateway) = &self.next_gateway
            && let Some(session) = self.sessions.get_mut(&id)
            && let Some(link) = &mut session.endpoint.link
            && session.announcement == Announcement::Unsent
        {
            link.link.send_with_payload(LinkMessage::Ping, &encode_payload(gateway));
            session.announcement = Announcement::Sent;
        }
    }

    fn take_session(
        &mut self,
        network: &mut impl Network,
        id: SessionId,
        now: Instant,
    ) -> TransitSession {
        let access = self.services[&self.sessions[&id].service_id].access.clone();
        let mut session = self.remove_session(id).expect("the caller has found it");
        session.detach_link(network, now);
        for (&stream, relay) in &mut session.endpoint.relays {
            if relay.socket == SocketState::Connecting {
                relay.is_deferred = true;
                network.close(SocketKey::Stream(id, stream), false);
            }
        }
        self.transit_ids.insert(id);
        TransitSession { session, access }
    }

    pub(super) fn start_deferred_legs(&mut self, id: SessionId) {
        let session = self.sessions.get_mut(&id).filter(|_| !self.is_deferring_legs);
        let Some(Session { endpoint, .. }) = session else { return };
        let deferred = endpoint.relays.iter().filter(|(_, relay)| relay.is_deferred);
        endpoint.events.extend(deferred.map(|(&stream, _)| EndpointEvent::Resumed(stream)));
        self.ready_sessions.insert(id);
    }
}

impl Session {
    /// An ended session only delivers its last bytes to the destinations.
    fn is_transferable(&self) -> bool {
        self.endpoint.events.is_empty()
            && (self.announcement == Announcement::Confirmed || self.endpoint.is_ended)
    }

    /// Returns whether its end would lose nothing.
    fn is_idle(&self) -> bool {
        self.endpoint.relays.is_empty()
            && self.endpoint.tunnel.get_unacknowledged_range().is_empty()
    }
}

fn list_connected_legs(session: &Session) -> impl Iterator<Item = SocketKey> {
    let relays = session.endpoint.relays.iter();
    let connected = relays.filter(|(_, relay)| relay.socket != SocketState::Connecting);
    connected.map(|(&stream, _)| session.endpoint.get_socket_key(stream))
}
