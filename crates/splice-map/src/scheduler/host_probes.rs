//! Tests the quarantined hosts for which a takeover waits.
//!
//! A fence destroys state, so it cannot rely on a host that may be broken. A *probe* is an instance
//! that starts there like a move's target, and is stopped once it is ready. That ends the quarantine.

use std::collections::BTreeMap;

use splice_proto::id::ServiceId;

use super::{Observation, loss::iter_blocking_gateways};
use crate::{Decision, RecoveryStep};

/// The least time between two probes on one host.
const HOST_INTERVAL_MS: u64 = 2_000;
/// The same for one service. It is longer, so that one broken command does not take every turn.
const SERVICE_INTERVAL_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct HostProber {
    host_probe_times_ms: BTreeMap<String, u64>,
    service_probe_times_ms: BTreeMap<ServiceId, u64>,
}

impl HostProber {
    /// Pairs the waiting service and the quarantined host that were probed least recently.
    pub fn plan_probes(&mut self, observation: Observation, decisions: &mut Vec<Decision>) {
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
}
