//! The gateway's part in a UDP address's change of owner. See `journal/udp-owner-changes.md`.
//!
//! It *accounts* for a change once the map has every flow that the gateway, or an earlier process
//! of it, has relayed at that address. It admits no flow there until then, nor while the map waits
//! for another gateway.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::{Duration, Instant},
};

use splice_api::{FormerFlowChanges, OwnerChange, QUARANTINE_DELAY};
use splice_proto::{
    id::{Incarnation, MapVersion, ServiceId},
    listen::to_wildcard,
};

/// Why an address admits no flow.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Block {
    /// The accounts are expected soon.
    Waiting,
    /// Flows are unknown, so each sender counts as a client of this former owner.
    Quarantine(ServiceId),
}

/// The owner changes of the gateway's group.
#[derive(Default)]
pub(super) struct OwnerChanges {
    pub gateway_name: String,
    /// `None` while control takes no accounts.
    pub record_epoch: Option<MapVersion>,
    /// The incarnation of this gateway that has sent no final account, as of the last snapshot.
    pub running_incarnation: Option<Incarnation>,
    pub entries: BTreeMap<SocketAddr, Entry>,
}

pub(super) struct Entry {
    pub change: OwnerChange,
    pub is_accounted: bool,
    /// The gateway may have relayed flows that it does not know.
    pub is_incomplete: bool,
    /// The queues' sequence numbers when all workers had applied the change.
    pub barrier: Option<[u64; 2]>,
    /// This process's own quarantine, which may outlast the map's if it began later.
    quarantine: Option<std::ops::Range<Instant>>,
}

impl OwnerChanges {
    /// Returns the addresses that need a socket from now on (`true`), or no longer do.
    pub fn apply_changes(&mut self, changes: &FormerFlowChanges) -> Vec<(SocketAddr, bool)> {
        let mut finished = changes.finished_addresses.clone();
        if changes.is_complete || changes.record_epoch.is_some() {
            // Control ignores the accounts of an earlier registration or record epoch.
            self.entries.values_mut().for_each(|it| (it.is_accounted, it.barrier) = (false, None));
            self.record_epoch = changes.record_epoch;
            self.running_incarnation =
                changes.running_incarnations.get(&self.gateway_name).copied();
            let listed = BTreeSet::from_iter(changes.owner_changes.iter().map(|it| it.address));
            finished.extend(self.entries.keys().filter(|it| !listed.contains(it)));
        }
        finished.retain(|address| self.entries.remove(address).is_some());
        let mut socket_changes = Vec::from_iter(finished.into_iter().map(|it| (it, false)));
        for change in changes.owner_changes.iter().cloned() {
            let (address, previous) = (change.address, self.entries.remove(&change.address));
            socket_changes.extend(previous.is_none().then_some((address, true)));
            let is_accounted = !change.unaccounted_gateways.contains(&self.gateway_name);
            let entry = match previous.filter(|it| it.change.version == change.version) {
                Some(it) => Entry { change, is_accounted: is_accounted || it.is_accounted, ..it },
                None => {
                    let (is_incomplete, barrier, quarantine) = Default::default();
                    Entry { change, is_accounted, is_incomplete, barrier, quarantine }
                }
            };
            self.entries.insert(address, entry);
        }
        socket_changes
    }

    /// Times the quarantine of each change that has begun to block.
    pub fn start_quarantines(&mut self, idle_timeout: Duration, now: Instant) {
        for entry in self.entries.values_mut() {
            if entry.change.is_blocking {
                let start_time = now + QUARANTINE_DELAY;
                entry.quarantine.get_or_insert(start_time..start_time + idle_timeout);
            } else {
                // The change stays in the map for an expired gateway, although the others have accounted.
                entry.quarantine.take_if(|it| now < it.start);
            }
        }
    }

    /// Returns why `owner_id` gets no new flow at `address`.
    pub fn find_block(
        &self,
        address: SocketAddr,
        owner_id: Option<ServiceId>,
        now: Instant,
    ) -> Option<Block> {
        let addresses = [address, to_wildcard(address)];
        let entries = addresses.iter().filter_map(|it| self.entries.get(it));
        let blocks = entries.filter_map(|entry @ Entry { change, quarantine, .. }| {
            if Some(change.service_id) == owner_id || change.exempt_ips.contains(&address.ip()) {
                return None;
            }
            let is_quarantined = quarantine
                .as_ref()
                .is_some_and(|it| it.contains(&now) || change.is_blocking && it.start <= now);
            if is_quarantined || entry.is_incomplete && !entry.is_accounted {
                return Some(Block::Quarantine(change.service_id));
            }
            (change.is_blocking || !entry.is_accounted).then_some(Block::Waiting)
        });
        blocks.max()
    }
}
