//! Chooses a second start for a terminating holder whose target is overdue.
//!
//! An overdue target may be hung or only slow, so it is abandoned only if no spare can run beside it.

use splice_api::Directive;

use super::{Capacity, HostUsage};
use crate::{
    Decision, RecoveryStep,
    scheduler::Observation,
    service::{InstanceRecord, ServiceRecord},
};

/// The second start may be this much slower than that of the holder was.
const RETRY_START_MARGIN_MS: u64 = 6_000;
/// A target that starts this much slower than the holder did may be hung.
const HUNG_START_MARGIN_MS: u64 = 3_000;
/// The time that a terminating holder needs after the start of its target.
const HANDOVER_DURATION_MS: u64 = 1_000;

impl<'a> Capacity<'a> {
    /// Returns a decision for each overdue target. Their second starts exceed every budget.
    pub fn plan_overdue_targets(&mut self) -> Vec<Decision> {
        let observation = self.observation;
        let overdue: Vec<_> = (observation.map.iter_in_transition())
            .filter_map(|service| Some((service, observation.find_overdue_target(service)?)))
            .collect();
        if overdue.is_empty() {
            return Vec::new();
        }
        self.ignores_budgets = true;
        self.hosts.iter_mut().for_each(|host| host.termination_starts.remove_limit());
        self.rank_candidates();
        let decisions = (overdue.into_iter())
            .filter_map(|(service, target)| self.plan_second_start(service, target))
            .collect();
        self.set_budgets_ignored(false);
        decisions
    }

    fn plan_second_start(
        &mut self,
        service: &'a ServiceRecord,
        target: &InstanceRecord,
    ) -> Option<Decision> {
        let observation = self.observation;
        // Spares would slow starts that compete. A host with other starts therefore takes one at a
        // time, until a later start has overtaken `target` there.
        let accepts_spare = |host: &HostUsage| {
            host.spare_count == 0
                || host.spare_count == host.incoming_count
                || observation.map.iter_host_instances(host.name).any(|(_, it)| {
                    it.start_duration_ms.is_some()
                        && it.launched_at_ms >= target.launched_at_ms + HUNG_START_MARGIN_MS
                })
        };
        let avoided_hosts: Vec<_> = (self.hosts.iter())
            .filter(|host| host.name == target.host || !accepts_spare(host))
            .map(|host| host.name.to_owned())
            .collect();
        let (service_id, epoch) = (service.id(), target.first_placement.epoch);
        let source_host = &service.get_holder()?.host;
        let state_bytes = observation.estimate_state_bytes(service);
        match self.select_target(service, Some(source_host), &avoided_hosts, state_bytes) {
            Ok(host) if service.get_unhedged_target().is_some() => {
                self.get_host(host).ok().filter(|host| accepts_spare(host))?;
                self.reserve_address(host, 1);
                self.charge_spare_target(host);
                Some(
                    RecoveryStep::LaunchSpareTarget { service_id, epoch, host: host.into() }.into(),
                )
            }
            // The spare has exited. Only on the host of `target` can a lock of `target` explain that.
            Ok(host) if service.recovery.spare_target_id.is_some() && host != target.host => None,
            _ => {
                let elapsed_ms = observation.now_ms.saturating_sub(target.launched_at_ms);
                let reason = format!(
                    "the instance on host {} was not ready in {elapsed_ms} ms, and the holder got \
                     SIGTERM",
                    target.host
                );
                Some(Decision::AbandonTarget { service_id, epoch, reason })
            }
        }
    }

    pub(super) fn charge_spare_target(&mut self, host: &str) {
        self.charge_arrival(host, 0, 0);
        self.update_host(host, |host| host.spare_count += 1);
    }
}

impl Observation<'_> {
    /// Returns the target of a terminating holder if it has no running spare, is much slower to
    /// start than the holder was, and one last start fits before the deadline.
    fn find_overdue_target<'s>(&self, service: &'s ServiceRecord) -> Option<&'s InstanceRecord> {
        let deadline_ms = service.get_terminating_move()?.get_deadline_ms()?;
        let target =
            service.get_successor().filter(|it| service.has_agent() && it.pid.is_none())?;
        let start_ms = service.get_holder()?.start_duration_ms?;
        let retry_at_ms = deadline_ms.saturating_sub(start_ms + RETRY_START_MARGIN_MS);
        let last_retry_at_ms = deadline_ms.saturating_sub(start_ms + HANDOVER_DURATION_MS);
        let is_overdue = service.get_spare_target().is_none()
            && target.launched_at_ms < retry_at_ms
            && (retry_at_ms..last_retry_at_ms).contains(&self.now_ms)
            && self.has_elapsed(
                target.launched_at_ms,
                start_ms * self.count_competing_starts(&target.host) + HUNG_START_MARGIN_MS,
            );
        is_overdue.then_some(target)
    }

    /// Counts the instances on `host` that are starting, or have just started, other than spare
    /// targets. They may share a core or a disk, which slows each start by that factor.
    fn count_competing_starts(&self, host: &str) -> u64 {
        let instances = self.map.iter_host_instances(host);
        let competitors = instances.filter(|(service, it)| match it.start_duration_ms {
            Some(start_ms) => self.is_recent(it.launched_at_ms + start_ms, HUNG_START_MARGIN_MS),
            None => {
                it.pid.is_none()
                    && it.directive == Directive::Run
                    && !service.is_spare_target(it.id())
            }
        });
        competitors.count() as u64
    }
}
