//! One session on a gateway: its timeouts, and the start and end of its legs.

use std::{net::SocketAddr, sync::Arc, time::Instant};

use super::{LegEnd, LegRecord, SessionServer, evacuation::Announcement};
use crate::{
    id::{ServiceId, StreamId},
    outbound::{
        ConnectFailure, Network, Owner, SessionId,
        endpoint::{Endpoint, EndpointEvent, LinkError},
        is_listed,
    },
    settings::Settings,
    tunnel::Side,
};

pub(super) struct Session {
    pub endpoint: Endpoint,
    pub service_id: ServiceId,
    /// The instance that has attached last.
    pub owner: Owner,
    /// The service's, when the map last did not fence `owner`.
    pub failover_count: u32,
    /// When the last link ended.
    pub detach_time: Instant,
    pub announcement: Announcement,
    /// Its entry in the server's timers.
    timer: Option<Instant>,
}

impl Session {
    pub fn new(
        id: SessionId,
        service_id: ServiceId,
        owner: Owner,
        failover_count: u32,
        settings: &Arc<Settings>,
        now: Instant,
    ) -> Self {
        let endpoint = Endpoint::new(id, Side::Gateway, settings, now);
        let (announcement, timer) = Default::default();
        Self { endpoint, service_id, owner, failover_count, detach_time: now, announcement, timer }
    }

    pub fn detach_link(&mut self, network: &mut impl Network, now: Instant) {
        if self.endpoint.link.is_some() {
            self.endpoint.close_link(network);
            self.detach_time = now;
        }
    }

    /// Returns when the link times out, or without one the session.
    fn get_expiry(&self, settings: &Settings) -> Option<Instant> {
        match &self.endpoint.link {
            Some(link) => Some(link.link.last_input + settings.link_timeout),
            None => (!self.endpoint.is_ended).then(|| self.detach_time + settings.tunnel_timeout),
        }
    }
}

impl SessionServer {
    pub(super) fn run_session(&mut self, network: &mut impl Network, id: SessionId, now: Instant) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        // This precedes the read: during a long pause of this process, the owner may have been fenced.
        if session.get_expiry(&self.settings).is_some_and(|time| time <= now) {
            match session.endpoint.link {
                Some(_) => session.detach_link(network, now),
                None => session.endpoint.end_session(network, LegEnd::InstanceLost),
            }
        }
        match session.endpoint.read_link(network, &mut self.buffer, now) {
            Ok(()) => {}
            Err(LinkError::Io(_)) => session.detach_link(network, now),
            Err(LinkError::Protocol(_)) => {
                session.endpoint.end_session(network, LegEnd::ProtocolError)
            }
        }
        self.handle_session_events(network, id, now);
        self.announce_next_gateway(id);
        let Some(session) = self.sessions.get_mut(&id) else { return };
        session.endpoint.run_relays(network, &mut self.buffer, now);
        if session.endpoint.write_link(network).is_err() {
            session.detach_link(network, now);
        }
        self.handle_session_events(network, id, now);
        self.schedule_session(id, now);
    }

    /// Resets the legs at once, which discards their undelivered bytes, and removes the session.
    pub(super) fn reset_session(
        &mut self,
        network: &mut impl Network,
        id: SessionId,
        cause: LegEnd,
        now: Instant,
    ) {
        let Some(Session { endpoint, .. }) = self.sessions.get_mut(&id) else { return };
        while let Some(&stream) = endpoint.relays.keys().next() {
            endpoint.remove_relay(network, stream, cause);
        }
        endpoint.end_session(network, cause);
        self.handle_session_events(network, id, now);
        self.schedule_session(id, now);
    }

    /// Sets the session's timer, or removes the session once nothing is left of it.
    fn schedule_session(&mut self, id: SessionId, now: Instant) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        if let Some(time) = session.timer.take() {
            self.timers.remove(&(time, id));
        }
        if session.endpoint.is_ended && session.endpoint.relays.is_empty() {
            self.remove_session(id);
            return;
        }
        let times = [session.get_expiry(&self.settings), session.endpoint.get_deadline(now)];
        session.timer = times.into_iter().flatten().min();
        self.timers.extend(session.timer.map(|time| (time, id)));
    }

    pub(super) fn remove_session(&mut self, id: SessionId) -> Option<Session> {
        let mut session = self.sessions.remove(&id)?;
        if let Some(time) = session.timer.take() {
            self.timers.remove(&(time, id));
        }
        if let Some(entry) = self.services.get_mut(&session.service_id) {
            entry.sessions.remove(&id);
            if entry.is_deleted {
                self.remove_service(session.service_id);
            }
        }
        Some(session)
    }

    fn handle_session_events(&mut self, network: &mut impl Network, id: SessionId, now: Instant) {
        while let Some(session) = self.sessions.get_mut(&id)
            && let Some(event) = session.endpoint.events.pop_front()
        {
            match event {
                EndpointEvent::Opened(stream) => {
                    self.opened_count += 1;
                    self.start_leg(network, id, stream, now);
                }
                EndpointEvent::Resumed(stream) => {
                    if session.endpoint.relays.get(&stream).is_some_and(|it| it.is_deferred) {
                        self.start_leg(network, id, stream, now);
                    }
                }
                EndpointEvent::NextGateway(gateway) => {
                    if self.next_gateway.as_ref() == Some(&gateway) {
                        session.announcement = Announcement::Confirmed;
                    }
                }
                EndpointEvent::Closed => session.endpoint.end_session(network, LegEnd::ProgramExit),
                EndpointEvent::Removed(relay, end, offsets) => self.records.push(LegRecord {
                    service_name: self.services[&session.service_id].access.name.clone(),
                    epoch: session.owner.epoch,
                    destination: relay.destination,
                    end,
                    offsets,
                    duration: relay.start_time.map(|time| now - time),
                }),
                _ => session.endpoint.end_session(network, LegEnd::ProtocolError),
            }
        }
    }

    fn start_leg(
        &mut self,
        network: &mut impl Network,
        id: SessionId,
        stream: StreamId,
        now: Instant,
    ) {
        let session = &self.sessions[&id];
        let service = &self.services[&session.service_id];
        let Some(relay) = session.endpoint.relays.get(&stream) else { return };
        // This also drops an IPv6 scope.
        let address =
            SocketAddr::new(relay.destination.ip().to_canonical(), relay.destination.port());
        // Later streams of the same turn have relays already, and must not count against this one.
        let leg_count = (service.sessions.iter().map(|id| self.sessions[id].endpoint.relays.len()))
            .sum::<usize>()
            - session.endpoint.relays.range(stream..).count();
        let lists = [&self.cluster_destinations, &service.access.destinations];
        let result = if let Some(cause) = relay.abort_cause {
            Err(cause)
        } else if !lists.iter().any(|list| is_listed(list, address)) {
            Err(LegEnd::Failed(ConnectFailure::NotListed))
        } else if self.drain.is_closing() {
            Err(LegEnd::Failed(ConnectFailure::Unavailable))
        } else if leg_count >= service.access.max_connections as usize {
            Err(LegEnd::Failed(ConnectFailure::ConnectionLimit))
        } else if self.is_deferring_legs {
            Ok(())
        } else {
            (network.connect(session.endpoint.get_socket_key(stream), address))
                .map_err(|error| LegEnd::Failed(error.kind().into()))
        };
        let Some(Session { endpoint, .. }) = self.sessions.get_mut(&id) else { return };
        match (result, endpoint.wake_relay(stream)) {
            (Ok(()), Some(relay)) => {
                (relay.start_time, relay.is_deferred) = (Some(now), self.is_deferring_legs)
            }
            (Err(end), _) => endpoint.remove_relay(network, stream, end),
            (Ok(()), None) => {}
        }
    }
}
