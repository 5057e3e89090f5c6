//! What all threads know about a service: its latest route, and the workers that carry it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use parking_lot::Mutex;
use splice_proto::{
    budget::Pool,
    id::{Epoch, Generation, ServiceId},
    listen::Refusals,
    route::{Placement, Route},
};

use crate::traffic::SharedTraffic;

/// A service may use one more worker, and so one more link, for each this many connections.
const CONNECTIONS_PER_TUNNEL: usize = 256;

/// One service of this gateway's group.
pub struct Service {
    pub id: ServiceId,
    pub name: String,
    /// `None` once the service is deleted.
    route: Mutex<Option<Route>>,
    /// The latest holder that a worker has followed. It is ahead of `route` while the map is stale.
    pub(crate) followed_holder: Mutex<Option<(Generation, Placement)>>,
    /// The latest generation whose holder has announced its finish.
    pub(crate) finished_generation: Mutex<Option<Generation>>,
    /// The highest epoch whose input has changed a tunnel in this process.
    pub(crate) accepted_epoch: Mutex<Epoch>,
    /// The workers that have carried its connections. Reusing them reuses their links.
    worker_indexes: Mutex<Vec<usize>>,
    pub(crate) connection_count: AtomicUsize,
    pub(crate) traffic: SharedTraffic,
    balancer: Balancer,
    /// About when the holder last sent anything, unless its link has failed since.
    pub(crate) last_holder_input: Mutex<Option<Instant>>,
    /// The same, whatever has become of the link.
    pub(crate) last_holder_answer: Mutex<Option<Instant>>,
    /// Control asks whether the holder answers, so it needs a link even without clients.
    is_holder_suspected: AtomicBool,
    pub(crate) refusals: Mutex<Option<Box<Refusals>>>,
    /// Counts what its HTTP exchanges hold.
    pub(crate) http_bytes: Pool,
    /// Counts what its departed clients hold.
    pub(crate) final_input_bytes: Pool,
}

/// Counts the connections of each worker. Clones share the counts.
#[derive(Clone)]
pub struct Balancer {
    connection_counts: Arc<[AtomicUsize]>,
}

/// One connection's assignment to a worker. It is counted until this is dropped.
pub struct Lease {
    pub service: Arc<Service>,
    pub worker_index: usize,
}

impl Service {
    pub(crate) fn new(name: String, route: Route, balancer: Balancer) -> Self {
        Self {
            id: route.service_id,
            name,
            route: Mutex::new(Some(route)),
            followed_holder: Mutex::default(),
            finished_generation: Mutex::default(),
            accepted_epoch: Mutex::default(),
            worker_indexes: Mutex::default(),
            connection_count: AtomicUsize::new(0),
            traffic: SharedTraffic::default(),
            balancer,
            last_holder_input: Mutex::default(),
            last_holder_answer: Mutex::default(),
            is_holder_suspected: AtomicBool::new(false),
            refusals: Mutex::default(),
            http_bytes: Pool::new(usize::MAX),
            final_input_bytes: Pool::new(usize::MAX),
        }
    }

    /// Returns whether any [`Lease`] of this service exists.
    pub(crate) fn has_connections(&self) -> bool {
        self.connection_count.load(Relaxed) > 0
    }

    /// Returns `None` once the service is deleted.
    pub fn get_route(&self) -> Option<Route> {
        self.route.lock().clone()
    }

    /// Returns the route from which a worker starts to follow the service.
    pub(crate) fn get_initial_route(&self) -> Option<Route> {
        let mut route = self.get_route()?;
        if let Some((generation, followed)) = *self.followed_holder.lock()
            && generation == route.generation
            && route.holder.is_some_and(|holder| holder.epoch < followed.epoch)
        {
            route.holder = Some(followed);
        }
        Some(route)
    }

    pub(crate) fn record_followed_holder(&self, generation: Generation, holder: Placement) {
        let mut latest = self.followed_holder.lock();
        if latest.is_none_or(|latest| (latest.0, latest.1.epoch) < (generation, holder.epoch)) {
            *latest = Some((generation, holder));
        }
    }

    pub(crate) fn set_route(&self, route: Option<Route>) {
        *self.route.lock() = route;
    }

    pub(crate) fn is_holder_suspected(&self) -> bool {
        self.is_holder_suspected.load(Relaxed)
    }

    pub(crate) fn set_holder_suspected(&self, is_suspected: bool) {
        self.is_holder_suspected.store(is_suspected, Relaxed);
    }

    /// Assigns a connection to the least loaded of the workers that this service may use.
    pub fn assign_worker(self: &Arc<Self>) -> Lease {
        let worker_loads = &self.balancer.connection_counts;
        let get_load = |index: &usize| worker_loads[*index].load(Relaxed);
        let tunnel_limit = 1 + self.connection_count.load(Relaxed) / CONNECTIONS_PER_TUNNEL;
        let mut indexes = self.worker_indexes.lock();
        if indexes.len() < tunnel_limit {
            let unused = (0..worker_loads.len()).filter(|index| !indexes.contains(index));
            let additional_index = unused.min_by_key(get_load);
            indexes.extend(additional_index);
        }
        let candidates = indexes.iter().copied().take(tunnel_limit);
        let worker_index = candidates.min_by_key(get_load).expect("worker_count is at least 1");
        self.create_lease(worker_index)
    }

    /// Counts a connection that is bound to `worker_index`.
    pub fn create_lease(self: &Arc<Self>, worker_index: usize) -> Lease {
        self.traffic.arrival_count.fetch_add(1, Relaxed);
        self.inherit_lease(worker_index)
    }

    /// Records that `worker_index` inherits a tunnel, so that new connections use its link.
    pub fn inherit_tunnel(&self, worker_index: usize) {
        let mut indexes = self.worker_indexes.lock();
        if !indexes.contains(&worker_index) {
            indexes.push(worker_index);
        }
    }

    /// Like [`Self::create_lease`], for a connection that is no new arrival.
    pub fn inherit_lease(self: &Arc<Self>, worker_index: usize) -> Lease {
        self.connection_count.fetch_add(1, Relaxed);
        self.balancer.connection_counts[worker_index].fetch_add(1, Relaxed);
        Lease { service: self.clone(), worker_index }
    }
}

impl Balancer {
    pub fn new(worker_count: usize) -> Self {
        Self { connection_counts: (0..worker_count).map(|_| AtomicUsize::new(0)).collect() }
    }

    pub fn count_connections(&self) -> usize {
        self.connection_counts.iter().map(|count| count.load(Relaxed)).sum()
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.service.connection_count.fetch_sub(1, Relaxed);
        self.service.balancer.connection_counts[self.worker_index].fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::test_support::{create_placement, create_route, create_service};

    #[test]
    fn additional_worker_starts_from_the_followed_holder_of_the_same_generation() {
        let service = create_service(1);
        service.record_followed_holder(Generation(1), create_placement(3));
        service.record_followed_holder(Generation(1), create_placement(2));
        for (generation, mapped_epoch, expected_epoch) in [(1, 1, 3), (1, 4, 4), (2, 1, 1)] {
            service.set_route(Some(create_route(1, generation, mapped_epoch)));
            assert_eq!(
                service.get_initial_route().unwrap().holder,
                Some(create_placement(expected_epoch))
            );
        }
    }

    #[test]
    fn only_a_large_service_uses_several_workers() {
        for (connection_count, expected_worker_count) in [(256, 1), (257, 2), (10_000, 4)] {
            let service = create_service(1);
            let leases: Vec<_> = (0..connection_count).map(|_| service.assign_worker()).collect();
            assert_eq!(service.balancer.count_connections(), connection_count);
            let indexes: BTreeSet<_> = leases.into_iter().map(|lease| lease.worker_index).collect();
            assert_eq!(indexes.len(), expected_worker_count);
            assert_eq!(service.balancer.count_connections(), 0);
        }
    }
}
