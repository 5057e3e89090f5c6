//! Health checks: hung holders, the results of trials, and the end of an operation's watch.
//!
//! A hung holder is reported and never fenced. It may resume, and its state exists nowhere else.

use std::collections::BTreeSet;

use splice_api::{Operation, OperationId};

use super::{
    Observation,
    loss::{has_recent_heartbeat, set_fault},
};
use crate::{
    Decision, WatchStep,
    service::{HolderFault, InstanceRecord, ServiceRecord, TrialSubject},
    state::OperationWatch,
};

impl Observation<'_> {
    pub fn check_health(&self, decisions: &mut Vec<Decision>) {
        let map = self.map;
        let unresponsive = self.heartbeats.unresponsive_ms.keys();
        let watched = (map.iter_in_transition()).filter(|service| {
            service.get_open_trial().is_some() || service.recovery.is_holder_hung()
        });
        let service_ids: BTreeSet<_> = (unresponsive
            .filter_map(|&id| map.get_instance_service(id)))
        .chain(watched.map(ServiceRecord::id))
        .collect();
        for service in service_ids.iter().map(|id| &map.services[id]) {
            let Some(holder) = service.get_holder() else { continue };
            decisions.extend(self.check_hang(service, holder));
            decisions.extend(self.check_trial(service, holder).map(Decision::from));
        }
        for (id, watch) in &map.cluster.watches {
            if map.cluster.operations.get(id).is_some_and(|it| self.is_watch_over(it, watch)) {
                decisions.push(WatchStep::FinishOperation(*id).into());
            }
        }
        for (id, watch) in &map.cluster.late_watches {
            if self.has_elapsed(watch.activated_at_ms.unwrap_or(0), self.config.late_watch_ms) {
                decisions.push(WatchStep::EndLateWatch(*id).into());
            }
        }
    }

    /// Returns whether the operation has a trial in progress, or has just allowed a further batch.
    pub fn is_testing_builds(&self, id: OperationId, watch: &OperationWatch) -> bool {
        let timeout_ms = self.config.queue_timeout_ms;
        self.has_trials(id) || watch.passed_at_ms.is_some_and(|it| self.is_recent(it, timeout_ms))
    }

    fn check_hang(&self, service: &ServiceRecord, holder: &InstanceRecord) -> Option<Decision> {
        let timeout_ms = self.config.health_timeout_ms;
        // A holder on trial must send heartbeats, so its silence beside a live agent is a hang too.
        let is_silent = service.get_open_trial().is_some_and(|trial| {
            self.has_elapsed(trial.started_at_ms, timeout_ms)
                && self.is_instance_silent_for(holder, timeout_ms)
                && !self.is_agent_silent_for(
                    &holder.host,
                    self.config.node_timeout_ms.min(timeout_ms / 2),
                )
        });
        let unresponsive_ms = self.heartbeats.unresponsive_ms.get(&holder.id());
        if is_silent || unresponsive_ms >= Some(&timeout_ms) {
            let host = &holder.host;
            let waiting_for = format!("the hung holder on host {host} to answer its health check");
            return set_fault(service, Some(HolderFault::Hung { waiting_for }))
                .filter(|_| !service.recovery.is_holder_missing());
        }
        set_fault(service, None)
            .filter(|_| service.recovery.is_holder_hung() && has_recent_heartbeat(*self, holder))
    }

    /// Only a heartbeat from after the minimum time passes a trial. Silence proves nothing.
    fn check_trial(&self, service: &ServiceRecord, holder: &InstanceRecord) -> Option<WatchStep> {
        let (trial, service_id, epoch) =
            (service.get_open_trial()?, service.id(), service.holder_epoch);
        let watch = trial.operation_id.and_then(|id| self.map.cluster.watches.get(&id));
        let min_healthy_ms = watch.and_then(|watch| watch.min_healthy_ms);
        let due_at_ms = trial
            .started_at_ms
            .saturating_add(min_healthy_ms.unwrap_or(self.config.min_healthy_ms));
        if let Some(fault) = &service.recovery.holder_fault {
            let is_final = service.recovery.is_holder_hung()
                || self.has_elapsed(due_at_ms, self.config.queue_timeout_ms);
            let reason = format!("waiting for {}", fault.get_waiting_for());
            return (is_final && watch.is_some()).then_some(WatchStep::FailTrial {
                service_id,
                epoch,
                reason,
            });
        }
        let is_healthy = self.heartbeats.instances.get(&holder.id())?.at_ms >= due_at_ms
            && !self.heartbeats.unresponsive_ms.contains_key(&holder.id());
        is_healthy.then_some(WatchStep::PassTrial { service_id, epoch })
    }

    fn is_watch_over(&self, operation: &Operation, watch: &OperationWatch) -> bool {
        let has_watched = !self.has_trials(operation.operation_id)
            && watch
                .activated_at_ms
                .is_none_or(|it| self.has_elapsed(it, self.config.target_watch_ms));
        operation.finished_count() == operation.total_count
            && (has_watched || operation.halt_reason.is_some())
    }

    fn has_trials(&self, id: OperationId) -> bool {
        self.map.index.trial_batches.contains_key(&(id, TrialSubject::AnyChange))
    }
}
