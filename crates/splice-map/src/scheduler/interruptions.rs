//! Carries observed silence across elections and pauses of the leader, which restart every timer.

use std::collections::BTreeMap;

use splice_proto::id::InstanceId;

use super::Observation;
use crate::{Decision, ObservedSilences, RecoveryStep};

/// A live agent reaches a new leader in about this time, so shorter silences are not recorded.
const HOST_STEP_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct SilenceRecorder {
    /// How much of this uninterrupted observation the map's host silences include.
    recorded_ms: u64,
}

impl SilenceRecorder {
    /// Returns the decision that updates `Cluster::observed_silences`, unless that is current.
    pub fn plan_update(
        &mut self,
        observation: Observation,
        holders_ms: &BTreeMap<InstanceId, u64>,
    ) -> Option<Decision> {
        let cluster = &observation.map.cluster;
        let is_step_due = observation.get_observed_ms() >= self.recorded_ms + HOST_STEP_MS;
        let step_ms = if is_step_due { HOST_STEP_MS } else { 0 };
        self.recorded_ms += step_ms;
        let hosts_ms = (cluster.hosts.iter())
            .filter(|(name, host)| !host.is_silent && !observation.has_heard_agent(name))
            .map(|(name, _)| (name, cluster.observed_silences.get_host_silence_ms(name) + step_ms))
            .filter(|&(_, silence_ms)| silence_ms > 0)
            .map(|(name, silence_ms)| (name.clone(), silence_ms))
            .collect();
        let silences = ObservedSilences { hosts_ms, holders_ms: holders_ms.clone() };
        (cluster.is_version_4() && silences != cluster.observed_silences)
            .then(|| RecoveryStep::RecordSilences(silences).into())
    }
}
