//! Selects sets of gateways from replicated state alone, so that all replicas agree.

use std::ops::Deref;

use rustc_hash::FxHashMap;
use splice_proto::id::ServiceId;

use crate::{
    service::ServiceRecord,
    state::{Cluster, GatewayRecord},
};

/// The number of preferred gateways of a service that is not large.
pub(crate) const MIN_SET_SIZE: usize = 4;
/// Each gateway of a new service is the least loaded of this many random ones. Comparing all would
/// give every new service the same set while a few gateways are empty.
const CHOICE_COUNT: usize = 8;

/// The gateways of one group to which clients may be steered. A set is a list of indexes into it.
pub(crate) struct GatewayPool<'a> {
    gateways: Vec<&'a GatewayRecord>,
    indexes: FxHashMap<&'a str, usize>,
    name_hashes: Vec<u32>,
    /// For each gateway, the index of the first one in its failure domain.
    domains: Vec<usize>,
}

impl<'a> Deref for GatewayPool<'a> {
    type Target = [&'a GatewayRecord];

    fn deref(&self) -> &Self::Target {
        &self.gateways
    }
}

impl<'a> GatewayPool<'a> {
    /// Collects the live gateways of `group` that accept clients.
    pub fn new(cluster: &'a Cluster, group: &str) -> Self {
        Self::from_gateways(iter_accepting(cluster, group).filter(|it| !it.steering.is_silent))
    }

    /// Returns the preferred gateways of `service`, with a substitute for each unavailable one.
    /// Rendezvous hashing spreads the services of a lost gateway over all others, with no commit.
    pub fn resolve_set(&self, service: &ServiceRecord) -> Vec<usize> {
        let names = &service.preferred_gateways;
        let mut set: Vec<_> =
            names.iter().filter_map(|it| self.indexes.get(&**it).copied()).collect();
        self.extend_set(&mut set, names.len().max(MIN_SET_SIZE), |index| {
            self.hash_pair(service.id(), index, 0)
        });
        set
    }

    /// Grows `set` to `size` with the lowest ranked gateways of the domains that it uses least.
    pub fn extend_set<Rank: Ord>(
        &self,
        set: &mut Vec<usize>,
        size: usize,
        get_rank: impl Fn(usize) -> Rank,
    ) {
        for _ in set.len()..size.min(self.len()) {
            let get_key = |&index: &usize| (self.count_in_domain(set, index), get_rank(index));
            let next = (0..self.len()).filter(|index| !set.contains(index)).min_by_key(get_key);
            set.extend(next);
        }
    }

    /// Selects a shuffle shard for a new service: random, in different domains, and lightly loaded.
    pub(super) fn select_initial_set(&self, service_id: ServiceId) -> Vec<usize> {
        let get_count = |index: usize| u64::from(self[index].steering.weight.service_count);
        let mean_count = (0..self.len()).map(get_count).sum::<u64>() / self.len().max(1) as u64;
        // Without this limit, the only gateway of a small domain would be in every set.
        let max_count = mean_count + mean_count / 8 + 3;
        let mut set = Vec::new();
        for position in 0..MIN_SET_SIZE {
            let mut candidates: Vec<_> = (0..self.len())
                .filter(|index| !set.contains(index))
                .map(|index| {
                    let class = (get_count(index) > max_count, self.count_in_domain(&set, index));
                    (class, self.hash_pair(service_id, index, position as u64), index)
                })
                .collect();
            candidates.sort_unstable();
            let best_class = candidates.chunk_by(|first, second| first.0 == second.0).next();
            let choices = best_class.into_iter().flatten().take(CHOICE_COUNT);
            set.extend(choices.map(|&(.., index)| index).min_by_key(|&index| get_count(index)));
        }
        set
    }

    /// Returns whether `set` covers as many failure domains with `target` in place of `source`.
    pub fn preserves_domains(&self, set: &[usize], source: usize, target: usize) -> bool {
        self.domains[source] == self.domains[target]
            || self.count_in_domain(set, target) == 0
            || self.count_in_domain(set, source) > 1
    }

    pub fn list_names(&self, set: &[usize]) -> Vec<String> {
        set.iter().map(|&index| self[index].peer.name.clone()).collect()
    }

    fn from_gateways(gateways: impl Iterator<Item = &'a GatewayRecord>) -> Self {
        let gateways: Vec<_> = gateways.collect();
        let names = gateways.iter().map(|&gateway| gateway.peer.name.as_str());
        let mut first_indexes = FxHashMap::default();
        let domains = gateways.iter().enumerate().map(|(index, gateway)| {
            let domain =
                gateway.steering.profile.as_ref().and_then(|it| it.failure_domain.as_ref());
            domain.map_or(index, |domain| *first_indexes.entry(domain).or_insert(index))
        });
        Self {
            indexes: names.clone().zip(0..).collect(),
            name_hashes: names.map(|name| crc32fast::hash(name.as_bytes())).collect(),
            domains: domains.collect(),
            gateways,
        }
    }

    fn count_in_domain(&self, set: &[usize], index: usize) -> usize {
        set.iter().filter(|&&member| self.domains[member] == self.domains[index]).count()
    }

    /// The finalizer of SplitMix64. Replicas of different releases must compute the same value.
    fn hash_pair(&self, service_id: ServiceId, index: usize, salt: u64) -> u64 {
        let mut hash = service_id.0 as u64 ^ u64::from(self.name_hashes[index]) ^ (salt << 32);
        hash = (hash ^ (hash >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        hash = (hash ^ (hash >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        hash ^ (hash >> 31)
    }
}

/// Iterates over the gateways of `group` that accept clients, if they are still running.
fn iter_accepting<'a>(
    cluster: &'a Cluster,
    group: &str,
) -> impl Iterator<Item = &'a GatewayRecord> + use<'a> {
    cluster.get_group(group).iter_registered().filter(|gateway| {
        // A map in version 1 cannot store profiles.
        let is_ready = (gateway.steering.profile.as_ref())
            .map_or(cluster.is_version_1(), |profile| !profile.is_refusing_clients);
        is_ready && !gateway.peer.is_draining && !gateway.is_stopped
    })
}
