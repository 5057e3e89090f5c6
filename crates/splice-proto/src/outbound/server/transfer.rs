//! Moves sessions to the process that replaces this one.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

use super::{ServiceAccess, ServiceEntry, SessionServer, session::Session};
use crate::{
    id::ServiceId,
    outbound::{
        Owner, SocketKey,
        endpoint::{Endpoint, EndpointState},
        link::{BufferedLink, BufferedLinkState},
    },
    settings::Settings,
    tunnel::CheckpointError,
};

/// One session without its sockets. Its encoding is positional, and later releases read it.
#[derive(Serialize, Deserialize)]
pub struct SessionState {
    service_id: ServiceId,
    /// It counts only if the importer's map lacks the service, which is then deleted.
    access: ServiceAccess,
    owner: Owner,
    failover_count: u32,
    detached_duration: Duration,
    endpoint: EndpointState,
    link: Option<BufferedLinkState>,
}

impl SessionState {
    pub(super) fn new(session: &Session, access: ServiceAccess, now: Instant) -> Self {
        let Session { service_id, owner, failover_count, ref endpoint, .. } = *session;
        Self {
            service_id,
            access,
            owner,
            failover_count,
            detached_duration: now - session.detach_time,
            endpoint: endpoint.export_state(),
            link: endpoint.link.as_ref().map(|link| link.export_state(now)),
        }
    }

    pub(super) fn into_session(
        self,
        settings: &Arc<Settings>,
        now: Instant,
    ) -> Result<(Session, ServiceAccess), CheckpointError> {
        let Self { service_id, access, owner, failover_count, .. } = self;
        let id = self.endpoint.id;
        let mut session = Session::new(id, service_id, owner, failover_count, settings, now);
        session.endpoint = Endpoint::import_state(self.endpoint, settings, now)?;
        session.endpoint.link = self.link.map(|link| BufferedLink::import_state(link, now));
        session.detach_time = now.checked_sub(self.detached_duration).unwrap_or(now);
        Ok((session, access))
    }
}

impl SessionServer {
    /// Copies each session, and lists its sockets. Afterwards, either continue as before, or use
    /// neither this server nor those sockets again. The instances redial their standby links.
    pub fn export_sessions(
        &self,
        now: Instant,
    ) -> impl Iterator<Item = (SessionState, Vec<SocketKey>)> {
        self.sessions.values().map(move |session| {
            let (endpoint, access) =
                (&session.endpoint, &self.services[&session.service_id].access);
            let relays = endpoint.relays.iter().filter(|(_, relay)| !relay.is_deferred);
            let legs = relays.map(|(&stream, _)| endpoint.get_socket_key(stream));
            let link = endpoint.link.as_ref().map(|_| SocketKey::Link(endpoint.id));
            (SessionState::new(session, access.clone(), now), legs.chain(link).collect())
        })
    }

    /// Continues a session whose sockets the network has. It uses none before the next turn.
    pub fn import_session(
        &mut self,
        state: SessionState,
        now: Instant,
    ) -> Result<(), CheckpointError> {
        let (session, access) = state.into_session(&self.settings, now)?;
        self.insert_session(session, access);
        Ok(())
    }

    pub(super) fn insert_session(&mut self, session: Session, access: ServiceAccess) {
        let id = session.endpoint.id;
        let create_entry = || ServiceEntry {
            access,
            is_deleted: true,
            sessions: Default::default(),
            attached_epoch: Default::default(),
        };
        self.services.entry(session.service_id).or_insert_with(create_entry).sessions.insert(id);
        self.sessions.insert(id, session);
        self.start_deferred_legs(id);
        self.ready_sessions.insert(id);
    }
}
