//! The holder's part of a replica's checkpoints, and the copy of the tunnels that a replica keeps.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    net::SocketAddr,
    sync::Arc,
    time::Instant,
};

use serde::{Serialize, de::DeserializeOwned};

use super::{Holder, Owner, Phase, checkpoint::Header};
use crate::{
    budget::{Budget, Pool},
    frame::{LinkMessage, append_encoded},
    id::{LinkId, MapVersion, TunnelId},
    route::Placement,
    settings::Settings,
    tunnel::{CheckpointError, SentBuffers, SentLogs, Side, Tunnel, take_decoded},
    version::CHECKPOINT_VERSION,
};

/// The versions of the roster and the refusals, and the next tunnel id.
pub(super) type HeaderVersion = ([MapVersion; 3], u64);

/// A replica's progress toward its activation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Promotion {
    Awaited,
    /// Control or a gateway has shown that this instance holds the service.
    Known,
}

/// The tunnels of the holder, as of the last checkpoint that a replica has applied.
#[derive(Debug)]
pub struct TunnelCopies<T> {
    /// Has a budget of its own, because the restore charges the instance's.
    settings: Arc<Settings>,
    header: Option<Header>,
    tunnels: BTreeMap<TunnelId, (Owner, Tunnel<T>)>,
    /// The tunnels of the last changes. It is a field to keep its allocation.
    listed_ids: Vec<TunnelId>,
}

impl<T> Holder<T> {
    /// Makes this target a replica. Evidence of release then only sets [`Self::is_promoted`].
    pub fn become_replica(&mut self) {
        self.promotion = Some(Promotion::Awaited);
    }

    /// Records the new address of a replica, whose epoch stays the same, and returns the old one.
    pub fn replace_private_address(&mut self, address: SocketAddr) -> SocketAddr {
        std::mem::replace(&mut self.placement.private_address, address)
    }

    /// Returns whether this replica must restore its last checkpoint, and then activate.
    pub fn is_promoted(&self) -> bool {
        self.promotion == Some(Promotion::Known)
    }

    /// Activates a promoted replica whose tunnels and service are restored.
    pub fn activate_replica(&mut self) {
        if self.is_promoted() && matches!(self.phase, Phase::Staged) {
            self.promotion = None;
            self.handle_release(self.placement.epoch);
        }
    }

    /// Tells the gateways which replicas can replace this holder, or the target of its move.
    pub fn announce_replicas(&mut self, replicas: Vec<Placement>) {
        if self.announced_replicas != replicas {
            self.announced_replicas = replicas;
            for link in self.select_links(|link| link.attached_tunnel_id().is_some()) {
                self.send_replicas(link);
            }
        }
    }

    pub(super) fn send_replicas(&mut self, id: LinkId) {
        if let Some(link) = self.links.get_mut(&id) {
            let mut payload = Vec::new();
            append_encoded(&self.announced_replicas, &mut payload);
            link.link.send_with_payload(LinkMessage::Standby, &payload);
        }
    }

    /// Returns whether a stream, a log or a tunnel's gateway has changed since [`Self::write_changes`].
    pub fn has_stream_changes(&self) -> bool {
        self.has_owner_changes || self.tunnels().any(Tunnel::has_stream_changes)
    }

    /// Makes the next [`Self::write_changes`] write everything, and tracks nothing until then.
    pub fn stop_tracking(&mut self) {
        self.copied_header_version = None;
        self.tunnels.iter_mut().for_each(|(_, owned)| owned.tunnel.stop_tracking());
    }

    /// Returns the pool of the logs. Copies of frames that wait for the replica are charged to it,
    /// and the logs' limits shrink accordingly.
    pub fn get_log_pool(&self) -> &Pool {
        &self.settings.budget.logs
    }

    /// Restarts the timeouts of all links, for a driver that reads none while it waits for its
    /// replica. Returns all links, because each needs a keepalive: a gateway still waits on a link whose
    /// `Attach` is unread, or whose redirect is behind the gate.
    pub fn extend_link_timeouts(&mut self) -> Vec<LinkId> {
        self.last_expiry_check = self.now;
        self.links.iter_mut().for_each(|(_, link)| link.link.record_input(self.now));
        self.select_links(|_| true)
    }
}

impl<T: Serialize> Holder<T> {
    /// Appends the changes since the last call, for [`TunnelCopies::apply_changes`] at `replica`.
    /// Call it between two events, with no action left to poll.
    pub fn write_changes(&mut self, replica: &Placement, output: &mut Vec<u8>) {
        let versions =
            [self.roster.version, self.refusals.version, self.refusals.propagated_version];
        let version = Some((versions, self.next_tunnel_id));
        let has_changed = std::mem::replace(&mut self.copied_header_version, version) != version;
        self.has_owner_changes = false;
        let header = has_changed.then(|| self.build_header(replica));
        append_encoded(&(header, self.tunnels.values().len()), output);
        for (id, owned) in self.tunnels.iter_mut() {
            append_encoded(&(id, &owned.owner), output);
            owned.tunnel.write_changes(output);
        }
    }
}

impl<T> Default for TunnelCopies<T> {
    fn default() -> Self {
        let settings = Arc::new(Settings::new(Budget::for_instance(0)));
        Self { settings, header: None, tunnels: BTreeMap::new(), listed_ids: Vec::new() }
    }
}

impl<T: Serialize + DeserializeOwned> TunnelCopies<T> {
    /// Applies one output of [`Holder::write_changes`]. After an error the copies are unusable.
    pub fn apply_changes(&mut self, mut input: &[u8], now: Instant) -> Result<(), CheckpointError> {
        let (header, tunnel_count): (Option<Header>, usize) = take_decoded(&mut input)?;
        self.header = header.or(self.header.take());
        self.listed_ids.clear();
        for _ in 0..tunnel_count {
            let (id, owner) = take_decoded(&mut input)?;
            let (_, tunnel) = match self.tunnels.entry(id) {
                Entry::Occupied(entry) => {
                    let copy = entry.into_mut();
                    copy.0 = owner;
                    copy
                }
                Entry::Vacant(entry) => {
                    let settings = Arc::clone(&self.settings);
                    entry.insert((owner, Tunnel::new(id, Side::Instance, settings, now)))
                }
            };
            tunnel.apply_changes(&mut input)?;
            self.listed_ids.push(id);
        }
        if self.tunnels.len() != tunnel_count {
            self.listed_ids.sort_unstable();
            self.tunnels.retain(|id, _| self.listed_ids.binary_search(id).is_ok());
        }
        input.is_empty().then_some(()).ok_or(CheckpointError::Malformed)
    }

    /// Returns what [`Holder::freeze`] would have written at the last checkpoint.
    pub fn into_checkpoint(self) -> Result<Vec<u8>, CheckpointError> {
        let mut header = self.header.ok_or(CheckpointError::Malformed)?;
        header.tunnel_count = self.tunnels.len();
        let mut output = Vec::new();
        append_encoded(&(CHECKPOINT_VERSION, header), &mut output);
        for (owner, tunnel) in self.tunnels.into_values() {
            append_encoded(&owner, &mut output);
            tunnel.write_checkpoint(&SentBuffers::default(), &SentLogs::default(), &mut output);
        }
        Ok(output)
    }
}
