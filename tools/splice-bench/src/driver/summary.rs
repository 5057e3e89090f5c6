//! Completion times and deadlines of the moves of one `moves` entry.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use splice_api::Move;

use crate::fault::FaultRecord;

const MAX_FAILURE_REASONS: usize = 10;

/// One move, from its first request through all retries. Times are `at_s` values.
#[derive(Debug, Default, Clone)]
pub struct MoveRecord {
    pub entry_index: usize,
    pub round_index: usize,
    pub service: usize,
    pub requested_s: f64,
    pub completed_s: Option<f64>,
    /// Refused or failed requests, and attempts that the scheduler repeated by itself.
    pub retry_count: u32,
    pub last_failure: Option<String>,
    /// The time in each phase of the request that completed, as the cluster reports it.
    pub phase_durations_ms: Vec<(&'static str, f64)>,
}

/// The moves of one entry.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct MoveSummary {
    pub requested_count: usize,
    pub completed_count: usize,
    /// Moves that completed after their deadline, or never.
    pub late_count: usize,
    pub retry_count: u32,
    /// The longest time from a round's first request to its last completion.
    pub completion_s: f64,
    pub median_duration_s: f64,
    pub phases: BTreeMap<String, PhaseDuration>,
    /// The last failure of some of the moves that had one.
    pub failure_reasons: Vec<String>,
}

/// How long the moves of an entry spent in one phase.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct PhaseDuration {
    pub median_ms: f64,
    pub max_ms: f64,
}

impl MoveRecord {
    /// Adds the result of one request: the completed move, or the reason for its failure.
    pub fn add_result(&mut self, result: &Result<Move, String>) {
        match result {
            Ok(completed_move) => {
                self.retry_count += completed_move.attempt_count.saturating_sub(1);
                self.last_failure = completed_move.reason.clone().or(self.last_failure.take());
                self.phase_durations_ms = list_phase_durations(completed_move);
            }
            Err(reason) => {
                self.retry_count += 1;
                self.last_failure = Some(reason.clone());
            }
        }
    }

    /// Returns the time to completion, less the time without a quorum or with the source down.
    fn get_charged_duration_s(&self, faults: &[FaultRecord]) -> Option<f64> {
        let completed_s = self.completed_s?;
        let mut outages: Vec<_> =
            faults.iter().filter(|fault| fault.stops_deadline_clock(self.service)).collect();
        outages.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
        let (mut charged_s, mut cursor_s) = (0.0, self.requested_s);
        for outage in outages {
            charged_s += outage.start_s.clamp(cursor_s, completed_s) - cursor_s;
            cursor_s = outage.end_s.unwrap_or(completed_s).clamp(cursor_s, completed_s);
        }
        Some(charged_s + completed_s - cursor_s)
    }
}

impl MoveSummary {
    /// Summarizes `records`, which are in request order.
    pub(super) fn new(
        records: &[MoveRecord],
        deadline_s: Option<f64>,
        faults: &[FaultRecord],
    ) -> Self {
        let is_late = |record: &&MoveRecord| {
            let charged_s = record.get_charged_duration_s(faults);
            charged_s.is_none_or(|charged_s| charged_s > deadline_s.unwrap_or(f64::INFINITY))
        };
        let get_duration_s = |record: &MoveRecord| Some(record.completed_s? - record.requested_s);
        let mut durations_s: Vec<f64> = records.iter().filter_map(get_duration_s).collect();
        let describe_failure = |record: &MoveRecord| {
            Some(format!("service {}: {}", record.service, record.last_failure.as_ref()?))
        };
        let failure_reasons = records.iter().filter_map(describe_failure);
        Self {
            requested_count: records.len(),
            completed_count: durations_s.len(),
            late_count: records.iter().filter(is_late).count(),
            retry_count: records.iter().map(|record| record.retry_count).sum(),
            completion_s: find_longest_round_s(records),
            median_duration_s: find_median(&mut durations_s),
            phases: summarize_phases(records),
            failure_reasons: failure_reasons.take(MAX_FAILURE_REASONS).collect(),
        }
    }
}

fn list_phase_durations(completed_move: &Move) -> Vec<(&'static str, f64)> {
    let Move { admitted_at_ms, granted_at_ms, committed_at_ms, finished_at_ms, .. } =
        *completed_move;
    let phases = [
        ("queued", Some(completed_move.requested_at_ms), admitted_at_ms),
        ("starting", admitted_at_ms, granted_at_ms),
        ("granted", granted_at_ms, committed_at_ms),
        ("retiring", committed_at_ms, finished_at_ms),
    ];
    let statistics = completed_move.statistics.as_ref();
    phases
        .into_iter()
        .filter_map(|(name, start, end)| Some((name, end?.saturating_sub(start?) as f64)))
        .chain(statistics.map(|statistics| ("frozen", statistics.stall_us as f64 / 1000.0)))
        .collect()
}

fn summarize_phases(records: &[MoveRecord]) -> BTreeMap<String, PhaseDuration> {
    let mut durations_by_phase: BTreeMap<&str, Vec<f64>> = BTreeMap::new();
    for (name, duration_ms) in records.iter().flat_map(|record| &record.phase_durations_ms) {
        durations_by_phase.entry(name).or_default().push(*duration_ms);
    }
    let summarize = |(name, mut durations_ms): (&str, Vec<f64>)| {
        let max_ms = durations_ms.iter().copied().fold(0.0, f64::max);
        (name.to_owned(), PhaseDuration { median_ms: find_median(&mut durations_ms), max_ms })
    };
    durations_by_phase.into_iter().map(summarize).collect()
}

fn find_longest_round_s(records: &[MoveRecord]) -> f64 {
    let mut starts_by_round = BTreeMap::new();
    let get_time_in_round_s = |record: &MoveRecord| {
        let start_s = *starts_by_round.entry(record.round_index).or_insert(record.requested_s);
        Some(record.completed_s? - start_s)
    };
    records.iter().filter_map(get_time_in_round_s).fold(0.0, f64::max)
}

fn find_median(values: &mut [f64]) -> f64 {
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{fault::Targets, workload::FaultKind};

    fn count_late_moves(completed_s: Option<f64>, faults: &[FaultRecord]) -> usize {
        let record = MoveRecord { requested_s: 1.0, completed_s, ..MoveRecord::default() };
        MoveSummary::new(&[record], Some(5.0), faults).late_count
    }

    fn create_fault(kind: FaultKind, service: usize, start_s: f64, end_s: f64) -> FaultRecord {
        let targets = Targets { services: vec![service], ..Targets::default() };
        FaultRecord { fault_index: None, kind, targets, start_s, end_s: Some(end_s) }
    }

    #[test]
    fn slow_or_unfinished_move_is_late() {
        assert_eq!(count_late_moves(Some(5.9), &[]), 0);
        assert_eq!(count_late_moves(Some(6.1), &[]), 1);
        assert_eq!(count_late_moves(None, &[]), 1);
    }

    #[test]
    fn only_an_outage_of_the_source_stops_the_clock() {
        for (kind, service, expected_count) in [
            (FaultKind::SourcePause, 0, 0),
            (FaultKind::SourcePause, 1, 1),
            (FaultKind::DestinationCrash, 0, 1),
        ] {
            let faults = [create_fault(kind, service, 0.0, 4.0)];
            assert_eq!(count_late_moves(Some(8.0), &faults), expected_count);
        }
    }

    #[test]
    fn overlapping_outages_are_deducted_once() {
        let faults =
            [2.0, 2.5].map(|start_s| create_fault(FaultKind::SourcePause, 0, start_s, 4.0));
        assert_eq!(count_late_moves(Some(7.9), &faults), 0);
        assert_eq!(count_late_moves(Some(8.1), &faults), 1);
    }
}
