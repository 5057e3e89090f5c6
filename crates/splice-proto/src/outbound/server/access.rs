//! Decides from the route map which instances may use a session, and fences the others.

use std::time::Instant;

use serde::{Deserialize, Serialize};

use super::{LegEnd, ServiceEntry, SessionServer, session::Session};
use crate::{
    id::{Epoch, Generation, InstanceId, ServiceId},
    outbound::{
        Destination, Network, Owner,
        message::{Hello, Refusal},
    },
};

/// A holder, its target and their replicas need one each, and some may outlast their process.
const MAX_SERVICE_SESSION_COUNT: usize = 64;

/// What the route map says about one service's sessions.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceAccess {
    pub name: String,
    pub generation: Generation,
    pub failover_count: u32,
    pub holder_epoch: Epoch,
    /// The highest that the map has assigned. An instance with a higher one is newer than the map.
    pub last_epoch: Epoch,
    /// Those that may run the program.
    pub instances: Vec<InstanceId>,
    /// They add to those of the cluster.
    pub destinations: Vec<Destination>,
    pub max_connections: u32,
}

impl ServiceAccess {
    fn is_fenced(&self, owner: Owner) -> bool {
        !self.instances.contains(&owner.instance_id) && owner.epoch <= self.last_epoch
    }

    /// Returns whether no instance may attach `session` again.
    pub(super) fn is_replaced(&self, session: &Session) -> bool {
        self.is_fenced(session.owner)
            && (session.owner.generation < self.generation
                || session.failover_count != self.failover_count
                || session.owner.epoch > self.holder_epoch)
    }
}

impl SessionServer {
    /// Applies to later legs. Those that exist stay.
    pub fn set_cluster_destinations(&mut self, destinations: Vec<Destination>) {
        self.cluster_destinations = destinations;
    }

    /// After this call, no byte of an instance that `access` fences reaches a destination.
    pub fn update_service(
        &mut self,
        network: &mut impl Network,
        service_id: ServiceId,
        access: ServiceAccess,
        now: Instant,
    ) {
        let previous = self.services.remove(&service_id).map(|it| (it.sessions, it.attached_epoch));
        let (sessions, attached_epoch) = previous.unwrap_or_default();
        let entry = ServiceEntry { access, is_deleted: false, sessions, attached_epoch };
        self.services.insert(service_id, entry);
        self.apply_fences(network, service_id, now);
    }

    pub(super) fn apply_fences(
        &mut self,
        network: &mut impl Network,
        service_id: ServiceId,
        now: Instant,
    ) {
        let (ServiceEntry { access, sessions, .. }, mut replaced_ids) =
            (&self.services[&service_id], Vec::new());
        for &id in sessions {
            let Some(session) = self.sessions.get_mut(&id) else { continue };
            if !access.is_fenced(session.owner) {
                session.failover_count = access.failover_count;
            } else if access.is_replaced(session) {
                replaced_ids.push(id);
            } else {
                // The process may have moved to a target that has not attached yet.
                session.detach_link(network, now);
                self.ready_sessions.insert(id);
            }
        }
        for id in replaced_ids {
            self.reset_session(network, id, LegEnd::Fenced, now);
        }
    }

    /// Its sessions stay until their processes have ended, but it gets no new one.
    pub fn remove_service(&mut self, service_id: ServiceId) {
        match self.services.get_mut(&service_id) {
            Some(entry) if !entry.sessions.is_empty() => entry.is_deleted = true,
            _ => _ = self.services.remove(&service_id),
        }
    }

    /// Checks whether the instance of `service_id` that has sent `hello` may attach now.
    pub(super) fn check_hello(&self, service_id: ServiceId, hello: Hello) -> Result<(), Refusal> {
        let (entry, session) = (self.services.get(&service_id), self.sessions.get(&hello.session));
        if entry.is_some_and(|it| it.access.is_fenced(hello.owner)) {
            return Err(Refusal::Fenced);
        }
        match session {
            Some(it) if it.service_id != service_id || it.endpoint.is_ended => {
                Err(Refusal::UnknownSession)
            }
            // The process has left that instance.
            Some(it) if it.owner != hello.owner && it.owner.epoch >= hello.owner.epoch => {
                Err(Refusal::Fenced)
            }
            Some(_) => Ok(()),
            None if !hello.is_new => Err(Refusal::UnknownSession),
            None => {
                let is_admitted = entry.is_some_and(|it| {
                    !it.is_deleted
                        && it.access.instances.contains(&hello.owner.instance_id)
                        && it.sessions.len() < MAX_SERVICE_SESSION_COUNT
                });
                let is_leaving = self.drain.is_closing() || self.next_gateway.is_some();
                (is_admitted && !is_leaving).then_some(()).ok_or(Refusal::Unavailable)
            }
        }
    }
}
