//! Chooses the hosts for the fence command: those whose takeover waits for a silent gateway.

use std::collections::BTreeSet;

use super::{
    Observation,
    loss::{LossDetector, iter_blocking_gateways},
    silence::Node,
};
use crate::{Decision, RecoveryStep};

const RATE_WINDOW_MS: u64 = 3_600_000;

pub(super) fn plan_power_offs(
    observation: Observation,
    detector: &LossDetector,
    decisions: &mut Vec<Decision>,
) {
    let Observation { map, config, .. } = observation;
    if config.fence_command.is_empty() {
        return;
    }
    let blocked_services = map.iter_in_transition().filter(|service| {
        service.has_agent()
            && (service.recovery.fence_version.is_some()
                || detector.timed_out.contains(&service.id()))
            && iter_blocking_gateways(observation, service).next().is_some()
    });
    let hosts: BTreeSet<_> = (blocked_services.flat_map(|service| &service.instances))
        .filter_map(|instance| instance.may_be_active.then_some(&instance.host))
        .collect();
    let was_attempted_within = |name: &String, window_ms| {
        let at_ms = map.cluster.hosts.get(name).and_then(|host| host.health.power_off_at_ms);
        at_ms.is_some_and(|at_ms| observation.is_recent(at_ms, window_ms))
    };
    let mut recent_count =
        map.cluster.hosts.keys().filter(|name| was_attempted_within(name, RATE_WINDOW_MS)).count();
    for name in hosts {
        let is_retry = was_attempted_within(name, RATE_WINDOW_MS);
        if (is_retry || recent_count < config.max_fenced_hosts_per_hour.get() as usize)
            && !was_attempted_within(name, config.fence_command_timeout_ms)
            && is_host_lost(observation, detector, name)
        {
            recent_count += usize::from(!is_retry);
            decisions.push(RecoveryStep::BeginPowerOff { host: name.clone() }.into());
        }
    }
}

/// A power-off ends every instance of the host, so each must qualify for a takeover.
fn is_host_lost(observation: Observation, detector: &LossDetector, name: &str) -> bool {
    let Observation { map, config, .. } = observation;
    let Some(silence) = detector.silences.get_silence(&Node::Host(name.to_owned())) else {
        return false;
    };
    observation.has_elapsed(silence.since_ms, config.holder_timeout_ms)
        && !detector.silences.is_outage_at(observation, silence.since_ms)
        && observation.iter_healthy_hosts().any(|(other, _)| map.accepts_instance(other))
        && map.iter_host_instances(name).all(|(service, instance)| {
            // A granted target may have been activated without control's knowledge.
            let may_be_serving = instance.may_be_active && service.route.holder.is_some();
            observation.is_instance_silent_for(instance, config.holder_timeout_ms)
                && (!may_be_serving
                    || detector.timed_out.contains(&service.id())
                    || (!service.is_holder(instance.id()) && service.suspected_version.is_none()))
        })
}
