//! An extended redirect serves a gateway that may be dead, so it ends when something waits for it.

use std::collections::BTreeSet;

use splice_api::{Directive, MovePhase};

use super::Observation;
use crate::{
    Decision,
    service::{InstanceRecord, ServiceRecord},
};

/// Extended redirects leave this many addresses of a pool, for a target and its replica.
const MIN_FREE_ADDRESS_COUNT: u64 = 2;
/// An instance that starts this much slower than a source did may wait for a lock of that source.
const BLOCKED_START_MARGIN_MS: u64 = 3_000;

impl Observation<'_> {
    pub fn check_redirects(&self, service: &ServiceRecord) -> Option<Decision> {
        let should_end = self.is_known_to_all_gateways(service, service.redirects.route_version?)
            || service.iter_redirecting_instances().any(|it| self.is_exit_awaited(service, it))
            || service.iter_redirecting_instances().any(|it| self.is_capacity_low(&it.host))
                && self.is_launch_waiting();
        let decision =
            Decision::EndRedirects { service_id: service.id(), epoch: service.holder_epoch };
        should_end.then_some(decision)
    }

    /// Ends the redirects on each host that lacks the memory for a waiting move or replica. A source
    /// keeps its memory until it exits, and after the loss of a zone most moves leave one behind.
    pub fn end_redirects_for_memory(self, decisions: &mut Vec<Decision>) {
        let heads = self.map.index.queues.values().filter_map(BTreeSet::first);
        let due_heads = heads.filter(|((due_at_ms, _), _)| *due_at_ms <= self.now_ms);
        let waiting =
            due_heads.map(|(_, id)| &*self.map.services[id]).chain(self.iter_due_replicas());
        let Some(state_bytes) = waiting.map(|it| self.estimate_state_bytes(it)).max() else {
            return;
        };
        let lacks_memory = |source: &InstanceRecord| {
            let load = self.get_host_load(&source.host).filter(|_| source.is_redirect_extended);
            load.and_then(|it| it.available_memory_bytes).is_some_and(|it| it < state_bytes)
        };
        let services = self.map.iter_in_transition();
        decisions.extend(
            services
                .filter(|it| it.instances.iter().any(lacks_memory))
                .map(|it| Decision::EndRedirects { service_id: it.id(), epoch: it.holder_epoch }),
        );
    }

    /// Returns whether the process of `source` may delay its own service, or its host's removal.
    fn is_exit_awaited(&self, service: &ServiceRecord, source: &InstanceRecord) -> bool {
        let is_holder_terminating = (service.moves.iter())
            .any(|it| it.is_terminating() && it.status.phase != MovePhase::Retiring);
        source.directive == Directive::Retire
            && (is_holder_terminating
                || self.is_standby_missing(service)
                || self.is_start_blocked(service, source)
                || self.map.cluster.is_leaving_shared_pool(&source.host))
    }

    /// Without agents, a supervisor starts the next standby only when the source has exited.
    fn is_standby_missing(&self, service: &ServiceRecord) -> bool {
        let is_holder_silent = (service.get_holder())
            .is_none_or(|it| self.is_instance_silent_for(it, self.config.node_timeout_ms));
        let is_move_due =
            service.iter_moves(MovePhase::Queued).any(|it| it.due_at_ms <= self.now_ms);
        !service.has_agent()
            && !self.has_standby(service)
            && (is_holder_silent
                || is_move_due
                || service.is_unavailable()
                || service.needs_replica())
    }

    /// Returns whether an attempt has failed on the host of `source`, or a start there is slow.
    fn is_start_blocked(&self, service: &ServiceRecord, source: &InstanceRecord) -> bool {
        let timeout_ms = source.start_duration_ms.unwrap_or(0) + BLOCKED_START_MARGIN_MS;
        service.moves.iter().any(|it| it.failed_hosts.contains(&source.host))
            || service.instances.iter().any(|it| {
                it.host == source.host
                    && it.directive == Directive::Run
                    && it.pid.is_none()
                    && self.has_elapsed(it.launched_at_ms, timeout_ms)
            })
    }

    fn is_capacity_low(&self, host_name: &str) -> bool {
        let cluster = &self.map.cluster;
        cluster.hosts.get(host_name).is_some_and(|host| {
            let instance_count = self.map.index.count_instances(host_name);
            cluster.count_free_addresses(&host.registration.pool) < MIN_FREE_ADDRESS_COUNT
                || host.registration.max_instances.is_some_and(|max| instance_count >= max)
        })
    }

    fn is_launch_waiting(&self) -> bool {
        let mut next_moves = self.map.index.queues.values().filter_map(BTreeSet::first);
        next_moves.any(|&((due_at_ms, _), _)| due_at_ms <= self.now_ms)
            || self.iter_due_replicas().next().is_some()
            || self.map.iter_in_transition().any(ServiceRecord::is_unavailable)
    }
}
