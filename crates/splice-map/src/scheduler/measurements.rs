//! Copies move blockers and stalls from the leader's memory into the map, in batches.

use std::collections::BTreeMap;

use splice_proto::id::InstanceId;

use super::{Observation, Scheduler, poll_timer};
use crate::{Decision, Measurement, RouteMap, StallSample};

/// A blocked instance reports at least every 2.5 s. Its single report of the end may be lost.
const BLOCKER_TIMEOUT_MS: u64 = 10_000;
/// A cause that contains an age or a count must not cost a write for each heartbeat.
const BLOCKER_UPDATE_INTERVAL_MS: u64 = 5_000;
const STALL_BATCH_INTERVAL_MS: u64 = 500;
const MAX_STALL_BATCH_COUNT: usize = 8_192;
/// Further samples are dropped, while no plan takes them.
const MAX_PENDING_STALL_COUNT: usize = 1 << 18;

#[derive(Default)]
pub(super) struct PendingMeasurements {
    /// The causes that have been reported since the last plan. An empty one has ended.
    pub blockers: BTreeMap<InstanceId, String>,
    stalls: Vec<StallSample>,
    stalls_sent_at_ms: u64,
}

impl Scheduler {
    /// Records a stall that a gateway has measured.
    pub fn record_stall(&mut self, sample: StallSample) {
        if self.measurements.stalls.len() < MAX_PENDING_STALL_COUNT {
            self.measurements.stalls.push(sample);
        }
    }
}

impl PendingMeasurements {
    pub fn plan_records(
        &mut self,
        observation: Observation,
        started_at_ms: u64,
        decisions: &mut Vec<Decision>,
    ) {
        let changes = self.take_blocker_changes(observation, started_at_ms);
        if !changes.is_empty() {
            decisions.push(Decision::Record(Measurement::MoveBlockers(changes)));
        }
        if !self.stalls.is_empty()
            && poll_timer(&mut self.stalls_sent_at_ms, STALL_BATCH_INTERVAL_MS, observation.now_ms)
        {
            let samples: Vec<_> = (self.stalls)
                .extract_if(.., |sample| !is_freeze_pending(observation.map, sample))
                .take(MAX_STALL_BATCH_COUNT)
                .collect();
            if !samples.is_empty() {
                decisions.push(Decision::Record(Measurement::Stalls(samples)));
            }
        }
    }

    fn take_blocker_changes(
        &mut self,
        observation: Observation,
        started_at_ms: u64,
    ) -> Vec<(InstanceId, Option<String>)> {
        let Observation { map, heartbeats, now_ms, .. } = observation;
        for holder in map.index.blocked.iter().filter_map(|id| map.services[id].get_holder()) {
            let report = (heartbeats.instances.get(&holder.id()))
                .and_then(|it| Some((it.heartbeat.move_blocker.as_ref()?, it.at_ms)));
            let reported_at_ms = report.map_or(started_at_ms, |(_, at_ms)| at_ms);
            if report.is_some_and(|(cause, _)| cause.is_empty())
                || now_ms.abs_diff(reported_at_ms) > BLOCKER_TIMEOUT_MS
            {
                self.blockers.entry(holder.id()).or_default();
            }
        }
        let find_change = |(instance_id, cause): (InstanceId, String)| {
            let (service, instance) = map.find_instance(instance_id)?;
            let cause = (!cause.is_empty()).then(|| service.mask_environment(&cause));
            let is_changed = match (&instance.move_blocker, &cause) {
                (Some(stored), Some(cause)) => {
                    stored.cause != *cause
                        && now_ms.abs_diff(stored.recorded_at_ms) >= BLOCKER_UPDATE_INTERVAL_MS
                }
                (stored, cause) => stored.is_some() != cause.is_some(),
            };
            is_changed.then_some((instance_id, cause))
        };
        std::mem::take(&mut self.blockers).into_iter().filter_map(find_change).collect()
    }
}

/// Returns whether `sample` lacks a freeze that its move's source may still report.
fn is_freeze_pending(map: &RouteMap, sample: &StallSample) -> bool {
    !sample.includes_freeze
        && map.find_instance(sample.instance_id).is_some_and(|(service, _)| {
            service.moves.iter().any(|record| {
                record.status.statistics.is_none()
                    && record.target().is_some_and(|target| target.epoch == sample.epoch)
            })
        })
}
