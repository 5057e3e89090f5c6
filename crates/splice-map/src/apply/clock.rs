//! Keeps the remaining time of every timer in the map across steps of the leader's clock.

use crate::{Command, Decision, RecoveryStep, RouteMap, index::Edit, service::ServiceRecord};

/// A smaller difference between two clocks is no step.
pub const MIN_CLOCK_STEP_MS: u64 = 1_000;

impl RouteMap {
    /// Sets the time of the proposal that carries `command`. A step forward looks like elapsed time,
    /// so the leader must declare it.
    pub(super) fn set_time(&mut self, time_ms: u64, command: &Command) {
        let last_time_ms = std::mem::replace(&mut self.cluster.time_ms, time_ms);
        let from_ms = match command {
            _ if self.cluster.is_version_1() => return,
            Command::Schedule(Decision::Recover(RecoveryStep::StepClock { previous_time_ms })) => {
                last_time_ms.max(*previous_time_ms)
            }
            _ if last_time_ms.saturating_sub(time_ms) >= MIN_CLOCK_STEP_MS => last_time_ms,
            _ => return,
        };
        let step_ms = time_ms.wrapping_sub(from_ms).cast_signed();
        self.cluster.record_audit("scheduler", format!("follow a clock step of {step_ms} ms"));
        self.visit_timers(&|at_ms| *at_ms = at_ms.saturating_add_signed(step_ms));
    }

    /// Visits each time from which a timeout runs, or at which something is due.
    fn visit_timers(&mut self, visit: &impl Fn(&mut u64)) {
        self.cluster.policy.next_round_at_ms.iter_mut().for_each(visit);
        self.cluster.bans.visit_timers(visit);
        self.cluster.node_tokens.visit_timers(visit);
        self.cluster.flows.visit_timers(visit);
        for watch in self.cluster.watches.values_mut().chain(self.cluster.late_watches.values_mut())
        {
            watch.activated_at_ms.iter_mut().chain(&mut watch.passed_at_ms).for_each(visit);
        }
        for health in self.cluster.hosts.values_mut().map(|host| &mut host.health) {
            health.power_off_at_ms.iter_mut().for_each(visit);
            health.quarantine.iter_mut().for_each(|quarantine| visit(&mut quarantine.ends_at_ms));
        }
        self.cluster.zone_power_offs_ms.values_mut().for_each(visit);
        for service in self.services.values_mut() {
            self.index.edit_activity(Edit::Remove, service);
            visit_service_timers(service, visit);
            self.index.edit_activity(Edit::Insert, service);
        }
    }
}

fn visit_service_timers(service: &mut ServiceRecord, visit: &impl Fn(&mut u64)) {
    let recovery = &mut service.recovery;
    visit(&mut recovery.launch_due_at_ms);
    visit(&mut recovery.generation_started_at_ms);
    recovery.query.iter_mut().for_each(|query| visit(&mut query.asked_at_ms));
    service.ownership.pending_urls.iter_mut().for_each(|pending| visit(&mut pending.added_at_ms));
    service.trial.iter_mut().for_each(|trial| visit(&mut trial.started_at_ms));
    service.activation.iter_mut().for_each(|activation| visit(&mut activation.at_ms));
    service.policy_due_at_ms.iter_mut().for_each(visit);
    service.replication.visit_timers(visit);
    service.join_tokens.values_mut().for_each(visit);
    service.instances.iter_mut().for_each(|instance| visit(&mut instance.launched_at_ms));
    for record in &mut service.moves {
        let status = &mut record.status;
        visit(&mut record.due_at_ms);
        record.departure.iter_mut().flat_map(|it| &mut it.deadline_ms).for_each(visit);
        visit(&mut status.requested_at_ms);
        [&mut status.admitted_at_ms, &mut status.granted_at_ms, &mut status.committed_at_ms]
            .into_iter()
            .flatten()
            .for_each(visit);
    }
}
