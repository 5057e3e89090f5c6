//! Moves sessions to the process that replaces this one.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::{ServiceAccess, ServiceEntry, SessionServer, session::Session};
use crate::{
    id::ServiceId,
    outbound::{
        Owner, SocketKey,
        endpoint::{Endpoint, EndpointState},
        link::{BufferedLink, BufferedLinkState},
    },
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

impl SessionServer {
    /// Copies each session, and lists its sockets. Afterwards, either continue as before, or use
    /// neither this server nor those sockets again. The instances redial their standby links.
    pub fn export_sessions(
        &self,
        now: Instant,
    ) -> impl Iterator<Item = (SessionState, Vec<SocketKey>)> {
        self.sessions.values().map(move |session| {
            let Session { service_id, owner, failover_count, ref endpoint, .. } = *session;
            let state = SessionState {
                service_id,
                access: self.services[&service_id].access.clone(),
                owner,
                failover_count,
                detached_duration: now - session.detach_time,
                endpoint: endpoint.export_state(),
                link: endpoint.link.as_ref().map(|link| link.export_state(now)),
            };
            let legs = endpoint.relays.keys().map(|&stream| endpoint.get_socket_key(stream));
            (
                state,
                legs.chain(endpoint.link.as_ref().map(|_| SocketKey::Link(endpoint.id))).collect(),
            )
        })
    }

    /// Continues a session whose sockets the network has. It uses none before the next turn.
    pub fn import_session(
        &mut self,
        state: SessionState,
        now: Instant,
    ) -> Result<(), CheckpointError> {
        let SessionState { service_id, access, owner, failover_count, .. } = state;
        let id = state.endpoint.id;
        let mut session = Session::new(id, service_id, owner, failover_count, &self.settings, now);
        session.endpoint = Endpoint::import_state(state.endpoint, &self.settings, now)?;
        session.endpoint.link = state.link.map(|link| BufferedLink::import_state(link, now));
        session.detach_time = now.checked_sub(state.detached_duration).unwrap_or(now);
        let create_entry =
            || ServiceEntry { access, is_deleted: true, sessions: Default::default() };
        self.services.entry(service_id).or_insert_with(create_entry).sessions.insert(id);
        self.sessions.insert(id, session);
        self.ready_sessions.insert(id);
        Ok(())
    }
}
