//! Decides whether a second observer confirms an instance's report that its peer is silent.
//!
//! One timer cannot tell a slow path or a starved process from a dead one, and each needless
//! replacement leaves a service unprotected and adds a copy to the congestion. So the report alone
//! needs [`MAX_SILENCE_TIMEOUT_MS`]. Less suffices if the suspect's agent does not answer control
//! either, and no live host has recently been late for a comparable time.
//! See `journal/bugs/slow-network-drops-replicas.md`.

use rustc_hash::FxHashSet;
use splice_api::HEARTBEAT_INTERVAL;

use super::Observation;
use crate::{
    Decision, ReplicaStep,
    service::{MAX_SILENCE_TIMEOUT_MS, ServiceRecord},
};

/// The timeout is this many times the peak delay. A heartbeat samples only the end of a stall.
const DELAY_MULTIPLE: u64 = 4;
/// After a longer delay, the timeout stays at its maximum for one half-life.
const MAX_PEAK_DELAY_MS: u64 = 2 * MAX_SILENCE_TIMEOUT_MS / DELAY_MULTIPLE;
const HALF_LIFE_MS: u64 = 30_000;
/// A later heartbeat ends an outage, which no timeout would have outlasted.
const MAX_SAMPLED_DELAY_MS: u64 = 3_000;
/// A leader knows the delays once it has observed the heartbeats for this time.
const MIN_OBSERVATION_MS: u64 = 5_000;
/// A suspect's agent has this time, and two round trips of its peer, to answer with a heartbeat.
const AGENT_MARGIN_MS: u64 = 40;

#[derive(Default)]
pub(super) struct SuspectMonitor {
    /// The longest recent delay of any agent's heartbeat, which decays with [`HALF_LIFE_MS`].
    peak_delay_ms: u64,
    recorded_at_ms: u64,
    /// The hosts of suspects whose agent has not answered in time, until its next heartbeat.
    silent_hosts: FxHashSet<String>,
}

impl SuspectMonitor {
    /// Records that `gap_ms` lay between two heartbeats of the agent of `host`.
    pub fn record_heartbeat(&mut self, host: &str, gap_ms: u64, now_ms: u64) {
        let delay_ms = gap_ms.saturating_sub(HEARTBEAT_INTERVAL.as_millis() as u64);
        let is_false_alarm = self.silent_hosts.remove(host);
        let sample_ms =
            if is_false_alarm { MAX_PEAK_DELAY_MS } else { delay_ms.min(MAX_PEAK_DELAY_MS) };
        if delay_ms <= MAX_SAMPLED_DELAY_MS && sample_ms > self.get_peak_delay_ms(now_ms) {
            (self.peak_delay_ms, self.recorded_at_ms) = (sample_ms, now_ms);
        }
    }

    pub fn check_suspects(&mut self, observation: Observation, decisions: &mut Vec<Decision>) {
        if observation.get_observed_ms() >= MIN_OBSERVATION_MS {
            let map = observation.map;
            let services = map.index.queried.iter().map(|id| &map.services[id]);
            decisions.extend(services.filter_map(|it| self.check_service(observation, it)));
        }
    }

    fn check_service(
        &mut self,
        observation: Observation,
        service: &ServiceRecord,
    ) -> Option<Decision> {
        let Observation { map, heartbeats, now_ms, .. } = observation;
        let query =
            service.replication.get_query().filter(|it| it.confirmed_timeout_ms.is_none())?;
        let answer_timeout_ms = 2 * query.round_trip_ms? + AGENT_MARGIN_MS;
        observation.has_elapsed(query.asked_at_ms, answer_timeout_ms).then_some(())?;
        let suspect_ids = service.list_suspects(&map.cluster).into_iter();
        let mut hosts = suspect_ids.filter_map(|id| Some(&service.get_instance(id?)?.host));
        let host = hosts.find(|&host| {
            heartbeats.agents.get(host).is_none_or(|it| it.at_ms < query.asked_at_ms)
        })?;
        if !self.silent_hosts.contains(host) {
            self.silent_hosts.insert(host.clone());
        }
        let timeout_ms = DELAY_MULTIPLE * self.get_peak_delay_ms(now_ms);
        let step = ReplicaStep::ConfirmSilence { query: query.version, timeout_ms };
        (timeout_ms < service.get_silence_timeout_ms(&map.cluster)?)
            .then(|| Decision::Replicate { service_id: service.id(), step })
    }

    fn get_peak_delay_ms(&self, now_ms: u64) -> u64 {
        let half_life_count =
            now_ms.saturating_sub(self.recorded_at_ms) as f64 / HALF_LIFE_MS as f64;
        (self.peak_delay_ms as f64 * (-half_life_count).exp2()) as u64
    }
}

#[test]
fn peak_follows_late_heartbeats_and_false_alarms_but_no_outage() {
    let mut monitor = SuspectMonitor::default();
    monitor.silent_hosts.extend(["dead", "stalled"].map(String::from));
    let samples = [
        ("live", 20, 0),
        ("live", 580, 80),
        ("live", 510, 80),
        ("dead", 9_000, 80),
        ("stalled", 500, 600),
    ];
    for (host, gap_ms, expected_ms) in samples {
        monitor.record_heartbeat(host, gap_ms, 0);
        assert_eq!(monitor.get_peak_delay_ms(0), expected_ms);
    }
    assert_eq!(monitor.get_peak_delay_ms(2 * HALF_LIFE_MS), 150);
}
