//! Chooses a second start for a terminating holder that cannot wait for the timeout of the first.
//!
//! An overdue target may be hung or only slow, so it keeps running beside its spare.

use splice_api::Directive;

use super::Capacity;
use crate::{
    Decision, RecoveryStep,
    scheduler::Observation,
    service::{InstanceRecord, ServiceRecord},
};

/// A start may take this much longer than that of the holder did.
const START_MARGIN_MS: u64 = 3_000;

impl<'a> Capacity<'a> {
    pub fn plan_spare_targets(&mut self, decisions: &mut Vec<Decision>) {
        let observation = self.observation;
        for service in observation.map.iter_in_transition() {
            if let Some(target) = observation.find_overdue_target(service)
                && let Some(host) = self.select_spare_host(service, target)
            {
                self.reserve_launch(service, host);
                let (service_id, epoch) = (service.id(), target.first_placement.epoch);
                let host = host.to_owned();
                decisions.push(RecoveryStep::LaunchSpareTarget { service_id, epoch, host }.into());
            }
        }
    }

    /// A spare would slow the starts that compete on a host, so it avoids hosts with overdue ones.
    /// It joins `target` only if no other host has room, and the two share no copy of an image's files.
    fn select_spare_host(
        &self,
        service: &ServiceRecord,
        target: &InstanceRecord,
    ) -> Option<&'a str> {
        let observation = self.observation;
        let holder = service.get_holder()?;
        let has_overdue_start = |host: &str| {
            observation.iter_starting_instances(host).any(|it| {
                it.id() != target.id() && !observation.is_recent(it.launched_at_ms, START_MARGIN_MS)
            })
        };
        let avoided_hosts: Vec<_> = (self.hosts.iter())
            .filter(|it| {
                it.name == target.host || it.incoming_count > 0 && has_overdue_start(it.name)
            })
            .map(|it| it.name.to_owned())
            .collect();
        let state_bytes = observation.estimate_state_bytes(service);
        let host =
            self.select_target(service, Some(&holder.host), &avoided_hosts, state_bytes).ok()?;
        (!(has_overdue_start(host) || host == target.host && holder.moves_as_image)).then_some(host)
    }
}

impl<'a> Observation<'a> {
    /// Returns the target of a terminating holder if a retry after its timeout would be too late, half
    /// of its time has passed, it is much slower than the holder was, and another start still fits.
    fn find_overdue_target(self, service: &ServiceRecord) -> Option<&InstanceRecord> {
        let target = service.get_unhedged_target()?;
        let deadline_ms = service.get_terminating_move()?.get_deadline_ms()?;
        let start_ms = service.get_holder()?.start_duration_ms.unwrap_or(0);
        let available_ms = deadline_ms.saturating_sub(target.launched_at_ms);
        let timeout_ms = self.get_start_timeout_ms(service, &target.host);
        let last_launch_ms = available_ms.saturating_sub(start_ms + START_MARGIN_MS);
        let delay_ms = (available_ms / 2).min(last_launch_ms).max(start_ms + START_MARGIN_MS);
        (last_launch_ms < timeout_ms
            && self.has_elapsed(target.launched_at_ms, delay_ms)
            && self.now_ms + start_ms < deadline_ms)
            .then_some(target)
    }

    /// Iterates over the instances on `host` that are not ready, other than spare targets.
    fn iter_starting_instances(self, host: &str) -> impl Iterator<Item = &'a InstanceRecord> {
        self.map.iter_host_instances(host).filter_map(|(service, it)| {
            let is_starting = it.pid.is_none() && it.directive == Directive::Run;
            (is_starting && !service.is_spare_target(it.id())).then_some(it)
        })
    }
}
