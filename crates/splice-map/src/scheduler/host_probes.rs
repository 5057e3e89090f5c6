//! Tests the quarantined hosts for which a takeover waits.
//!
//! A fence destroys state, so it cannot rely on a host that may be broken. A *probe* is an instance
//! that starts there like a move's target, and is stopped once it is ready. That ends the quarantine.
//! A probe also shows that some host can start a program that a failed one may have overwritten.

use std::collections::BTreeMap;

use splice_api::Directive;
use splice_proto::id::ServiceId;

use super::{Observation, loss::iter_blocking_gateways};
use crate::{Decision, RecoveryStep, service::ServiceRecord};

/// The least time between two probes on one host.
const HOST_INTERVAL_MS: u64 = 2_000;
/// The same for one service. It is longer, so that one broken command does not take every turn.
const SERVICE_INTERVAL_MS: u64 = 5_000;
/// The least time between two probes of one program, once every host has been tried.
const PROGRAM_INTERVAL_MS: u64 = 1_000;
/// The same before that, in which a decision commits.
const COMMIT_MS: u64 = 100;

#[derive(Default)]
pub(super) struct HostProber {
    host_probe_times_ms: BTreeMap<String, u64>,
    service_probe_times_ms: BTreeMap<ServiceId, u64>,
    /// When each host last probed the program of each waiting service.
    program_probe_times_ms: BTreeMap<ServiceId, BTreeMap<String, u64>>,
}

impl HostProber {
    /// Pairs the waiting service and the quarantined host that were probed least recently.
    pub fn plan_probes(&mut self, observation: Observation, decisions: &mut Vec<Decision>) {
        self.plan_program_probes(observation, decisions);
        let Observation { map, config, now_ms, .. } = observation;
        self.host_probe_times_ms.retain(|name, _| map.cluster.hosts.contains_key(name));
        self.service_probe_times_ms.retain(|id, _| map.index.in_transition.contains(id));
        let is_due = |time_ms: Option<u64>, interval_ms| {
            time_ms.is_none_or(|time_ms| !observation.is_recent(time_ms, interval_ms))
        };
        let services = map.iter_in_transition().filter(|service| {
            service.has_agent()
                && service.recovery.is_holder_missing()
                && is_due(service.get_probe().map(|it| it.launched_at_ms), config.start_timeout_ms)
                && iter_blocking_gateways(observation, service).next().is_none()
        });
        let services =
            services.map(|it| (self.service_probe_times_ms.get(&it.id()).copied(), it.id()));
        let hosts = map.cluster.hosts.iter().filter(|(name, host)| {
            host.health.get_quarantine_reason(now_ms).is_some()
                && observation.is_host_available(name)
                && map.accepts_instance(name)
        });
        let hosts = hosts.map(|(name, _)| (self.host_probe_times_ms.get(name).copied(), name));
        if let Some((_, service_id)) = services.min().filter(|it| is_due(it.0, SERVICE_INTERVAL_MS))
            && let Some((_, host)) = hosts.min().filter(|it| is_due(it.0, HOST_INTERVAL_MS))
        {
            self.service_probe_times_ms.insert(service_id, now_ms);
            self.host_probe_times_ms.insert(host.clone(), now_ms);
            decisions.push(RecoveryStep::ProbeHost { service_id, host: host.clone() }.into());
        }
    }

    /// Tries the hosts in turn for each service whose takeover waits for a start of its program.
    fn plan_program_probes(&mut self, observation: Observation, decisions: &mut Vec<Decision>) {
        let Observation { map, config, now_ms, .. } = observation;
        let is_waiting = |service: &ServiceRecord| {
            service.recovery.is_holder_missing() && service.needs_program_probe(&map.cluster)
        };
        self.program_probe_times_ms
            .retain(|id, _| map.services.get(id).is_some_and(|it| is_waiting(it)));
        let (mut probe_counts, mut due_services) = (BTreeMap::<&str, u32>::new(), Vec::new());
        for service in map.iter_in_transition().filter(|it| is_waiting(it)) {
            match service.get_probe().filter(|it| {
                it.directive == Directive::Run
                    && observation.is_recent(it.launched_at_ms, config.start_timeout_ms)
                    && observation.is_host_available(&it.host)
            }) {
                Some(probe) => *probe_counts.entry(&probe.host).or_default() += 1,
                None => due_services.push(service),
            }
        }
        for service in due_services {
            let times_ms = self.program_probe_times_ms.entry(service.id()).or_default();
            let hosts = observation.iter_replacement_hosts().filter_map(|(name, _)| {
                let probe_count = probe_counts.get(&**name).copied().unwrap_or(0);
                (probe_count < config.max_moves_per_host.get() && map.accepts_instance(name))
                    .then(|| (times_ms.get(name).copied(), probe_count, name))
            });
            let Some((repeated_ms, _, host)) = hosts.min() else { continue };
            // The previous decision may not be applied yet.
            let interval_ms = if repeated_ms.is_some() { PROGRAM_INTERVAL_MS } else { COMMIT_MS };
            if times_ms.values().all(|&it| !observation.is_recent(it, interval_ms)) {
                times_ms.insert(host.clone(), now_ms);
                *probe_counts.entry(host).or_default() += 1;
                let (service_id, host) = (service.id(), host.clone());
                decisions.push(RecoveryStep::ProbeHost { service_id, host }.into());
            }
        }
    }
}
