//! Limits the targets of terminating holders that start on one host.
//!
//! Starts that share a core or a disk slow each other, so that all of them can miss the deadline.
//! They exceed the host's budget only as far as its measured start rate shows that they will not.

use super::Capacity;
use crate::service::ServiceRecord;

/// The last start must be expected to end this long before the deadline.
const DEADLINE_MARGIN_MS: u64 = 2_000;
/// Each finished start admits at most this many, because the next programs may be slower.
const MAX_GROWTH_FACTOR: f64 = 2.0;

/// The starting targets of terminating holders on one host.
#[derive(Default)]
pub(super) struct TerminationStarts {
    count: u32,
    max_count: u32,
    earliest_deadline_ms: Option<u64>,
}

impl TerminationStarts {
    pub fn is_below_limit(&self) -> bool {
        self.count < self.max_count
    }

    pub fn remove_limit(&mut self) {
        self.max_count = u32::MAX;
    }
}

impl Capacity<'_> {
    pub(super) fn charge_termination_start(&mut self, service: &ServiceRecord, host: &str) {
        if let Some(record) = service.get_terminating_move()
            && service.get_successor().is_none_or(|target| target.pid.is_none())
        {
            let deadline_ms = record.get_deadline_ms().unwrap_or_default();
            self.update_host(host, |host| {
                let starts = &mut host.termination_starts;
                starts.count += 1;
                starts.earliest_deadline_ms =
                    Some(starts.earliest_deadline_ms.map_or(deadline_ms, |it| it.min(deadline_ms)));
            });
        }
    }

    pub(super) fn update_termination_limits(&mut self) {
        let budget = self.observation.config.max_moves_per_host.get();
        for index in 0..self.hosts.len() {
            let host = &self.hosts[index];
            let feasible_count = (host.termination_starts.earliest_deadline_ms)
                .map_or(0, |deadline_ms| self.estimate_start_count(host.name, deadline_ms));
            self.hosts[index].termination_starts.max_count = budget.max(feasible_count);
        }
    }

    /// Returns how many starts `host` can finish before `deadline_ms`, even if they compete. A start
    /// that took a time `d` adds `1 / d` to the host's rate, until a further `d` has passed.
    fn estimate_start_count(&self, host: &str, deadline_ms: u64) -> u32 {
        let observation = self.observation;
        let remaining_ms = deadline_ms.saturating_sub(observation.now_ms + DEADLINE_MARGIN_MS);
        let counts = observation.map.iter_host_instances(host).filter_map(|(_, instance)| {
            let duration_ms = instance.start_duration_ms?.max(1);
            observation
                .is_recent(instance.launched_at_ms + duration_ms, duration_ms)
                .then(|| MAX_GROWTH_FACTOR.min(remaining_ms as f64 / duration_ms as f64))
        });
        counts.sum::<f64>() as u32
    }
}
