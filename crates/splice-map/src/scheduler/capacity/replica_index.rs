//! The hosts that can start a replica now, by zone, so that a choice does not visit every host.

use std::collections::{BTreeMap, BTreeSet};

use super::{HostUsage, Rank};

/// Orders the hosts by their instance count and then their load. It ends with the host's index.
type HostKey = (u32, Rank, usize);

#[derive(Default)]
pub(super) struct ReplicaIndex {
    /// The hosts without a failure domain count as one zone.
    pub zones: Vec<ZoneHosts>,
    /// The index in `zones` for each host.
    zone_indexes: Vec<usize>,
    /// The least key of each zone. By default every machine is a zone, so there may be thousands.
    first_keys: BTreeSet<HostKey>,
}

#[derive(Default)]
pub(super) struct ZoneHosts {
    pub name: Option<String>,
    /// The latest heartbeat of any of its hosts.
    pub heard_at_ms: Option<u64>,
    /// The reliable hosts that had room for an instance when last charged.
    keys: BTreeSet<HostKey>,
}

impl ReplicaIndex {
    /// It has an entry for the zone of each of `hosts`, even if none of them is a candidate.
    pub fn new(hosts: &[HostUsage], candidates: impl Iterator<Item = usize>) -> Self {
        let (mut replica_index, mut indexes_by_name) = (Self::default(), BTreeMap::new());
        let Self { zones, zone_indexes, .. } = &mut replica_index;
        for host in hosts {
            let zone_index = *indexes_by_name.entry(host.failure_domain).or_insert_with(|| {
                let name = host.failure_domain.map(str::to_owned);
                zones.push(ZoneHosts { name, ..ZoneHosts::default() });
                zones.len() - 1
            });
            zones[zone_index].heard_at_ms = zones[zone_index].heard_at_ms.max(host.heard_at_ms);
            zone_indexes.push(zone_index);
        }
        candidates.for_each(|index| replica_index.insert_host(index, &hosts[index]));
        replica_index
    }

    pub fn insert_host(&mut self, index: usize, host: &HostUsage) {
        let key = (host.instance_count, host.rank(), index);
        self.update_zone(index, |keys| keys.extend((!host.is_unreliable).then_some(key)));
    }

    pub fn remove_host(&mut self, index: usize, host: &HostUsage) {
        self.update_zone(index, |keys| _ = keys.remove(&(host.instance_count, host.rank(), index)));
    }

    /// Returns the index of the first host that `accepts_host` in any zone that `accepts_zone`.
    pub fn find_host(
        &self,
        accepts_zone: impl Fn(&ZoneHosts) -> bool,
        accepts_host: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let mut best: Option<HostKey> = None;
        for first_key in &self.first_keys {
            if best.is_some_and(|best| best < *first_key) {
                break;
            }
            let zone = &self.zones[self.zone_indexes[first_key.2]];
            if accepts_zone(zone) {
                let mut keys = zone.keys.iter().take_while(|&&key| best.is_none_or(|it| key < it));
                best = keys.find(|key| accepts_host(key.2)).copied().or(best);
            }
        }
        best.map(|(.., index)| index)
    }

    fn update_zone(&mut self, host_index: usize, update: impl FnOnce(&mut BTreeSet<HostKey>)) {
        let keys = &mut self.zones[self.zone_indexes[host_index]].keys;
        if let Some(first_key) = keys.first() {
            self.first_keys.remove(first_key);
        }
        update(keys);
        self.first_keys.extend(keys.first());
    }
}
