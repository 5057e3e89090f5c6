//! Selects a service's preferred gateways. Control nodes and gateways all get the same result.

use std::ops::Deref;

use rustc_hash::FxHashMap;
use splice_proto::id::ServiceId;

/// The number of preferred gateways of a service that is not large.
pub const MIN_SET_SIZE: usize = 4;
/// Each gateway of a new service is the least loaded of this many random ones. Comparing all would
/// give every new service the same set while a few gateways are empty.
const CHOICE_COUNT: usize = 8;

/// The gateways of one group to which clients may be steered. A set is a list of indexes into it.
pub struct GatewayPool<T> {
    gateways: Vec<T>,
    indexes: FxHashMap<String, usize>,
    name_hashes: Vec<u32>,
    /// For each gateway, the index of the first one in its failure domain.
    domains: Vec<usize>,
}

impl<T> Deref for GatewayPool<T> {
    type Target = [T];

    fn deref(&self) -> &Self::Target {
        &self.gateways
    }
}

impl<T> GatewayPool<T> {
    /// `describe` returns the name and the failure domain of a gateway.
    pub fn new(gateways: Vec<T>, describe: impl Fn(&T) -> (&str, Option<&str>)) -> Self {
        let names = gateways.iter().map(|gateway| describe(gateway).0);
        let mut first_indexes = FxHashMap::default();
        let domains = gateways.iter().enumerate().map(|(index, gateway)| {
            let domain = describe(gateway).1;
            domain.map_or(index, |domain| *first_indexes.entry(domain).or_insert(index))
        });
        Self {
            indexes: names.clone().map(str::to_owned).zip(0..).collect(),
            name_hashes: names.map(|name| crc32fast::hash(name.as_bytes())).collect(),
            domains: domains.collect(),
            gateways,
        }
    }

    /// Returns the gateways `names`, with a substitute for each that the pool lacks. Rendezvous
    /// hashing spreads the services of a lost gateway over all others, with no commit.
    pub fn resolve_set(&self, service_id: ServiceId, names: &[String]) -> Vec<usize> {
        let mut set: Vec<_> = names.iter().filter_map(|it| self.indexes.get(it).copied()).collect();
        self.extend_set(&mut set, names.len().max(MIN_SET_SIZE), |index| {
            self.hash_pair(service_id, index, 0)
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
    pub fn select_initial_set(
        &self,
        service_id: ServiceId,
        count_services: impl Fn(&T) -> u32,
    ) -> Vec<usize> {
        let get_count = |index: usize| u64::from(count_services(&self[index]));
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
