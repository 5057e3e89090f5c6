//! What each service and host counts for in the choice of a target.

use rustc_hash::FxHashMap;
use splice_proto::id::{MapVersion, ServiceId};

use super::{Observation, load::LoadTable};
use crate::RouteMap;

/// An idle service weighs 1. Each of these amounts adds as much.
const CPU_CORES_PER_WEIGHT: f64 = 0.01;
const PACKETS_PER_S_PER_WEIGHT: f64 = 250.0;
/// A service that was measured for less time may not have its clients yet, so it weighs at least
/// the mean. Otherwise a burst of new services would all start on one host.
const WARM_UP_MS: u64 = 10_000;

/// Sums over all services, from the last balancing round.
#[derive(Default)]
pub(super) struct WeightCache {
    pub mean_service_weight: u64,
    /// Each is valid until the host's instances change after that version.
    host_weights: FxHashMap<String, (MapVersion, u64)>,
}

impl WeightCache {
    pub fn new(map: &RouteMap, loads: &LoadTable) -> Self {
        let service_ids = map.index.host_services.values().flatten();
        let total: u64 = service_ids.clone().map(|&id| measure_weight(loads, id)).sum();
        let mean_service_weight = total / service_ids.count().max(1) as u64;
        let mut cache = Self { mean_service_weight, host_weights: FxHashMap::default() };
        for host in map.index.host_services.keys() {
            let entry =
                (map.host_changes.get_last_version(host), cache.sum_weights(map, loads, host));
            cache.host_weights.insert(host.clone(), entry);
        }
        cache
    }

    fn estimate_weight(&self, loads: &LoadTable, service_id: ServiceId) -> u64 {
        let is_warm = loads.get_measured_ms(service_id) >= WARM_UP_MS;
        measure_weight(loads, service_id).max(if is_warm { 0 } else { self.mean_service_weight })
    }

    fn sum_weights(&self, map: &RouteMap, loads: &LoadTable, host: &str) -> u64 {
        let service_ids = map.index.host_services.get(host).into_iter().flatten();
        service_ids.map(|&service_id| self.estimate_weight(loads, service_id)).sum()
    }
}

impl Observation<'_> {
    pub(super) fn get_service_weight(&self, service_id: ServiceId) -> u64 {
        self.loads.weights.estimate_weight(self.loads, service_id)
    }

    /// Returns the weight of the services that `host` holds.
    pub(super) fn get_host_weight(&self, host: &str) -> u64 {
        let (cache, version) = (&self.loads.weights, self.map.host_changes.get_last_version(host));
        match cache.host_weights.get(host) {
            Some(&(cached_version, weight)) if cached_version == version => weight,
            _ => cache.sum_weights(self.map, self.loads, host),
        }
    }
}

fn measure_weight(loads: &LoadTable, service_id: ServiceId) -> u64 {
    let weight = loads.get_cpu_cores(service_id) / CPU_CORES_PER_WEIGHT
        + loads.get_traffic(service_id).packets_per_s / PACKETS_PER_S_PER_WEIGHT;
    // The saturating cast keeps sums of weights far from an overflow.
    1 + u64::from(weight as u16)
}
