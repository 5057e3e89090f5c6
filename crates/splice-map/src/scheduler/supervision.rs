//! Decisions that follow from timeouts, silence and fence confirmations.
//!
//! A timeout here may abandon a target. It never begins a takeover or ends a fence.

use std::collections::BTreeSet;

use splice_api::MovePhase;
use splice_proto::id::MapVersion;

use super::Observation;
use crate::{
    Decision, RecoveryStep,
    outbound::OutboundFence,
    service::{InstanceRecord, MoveRecord, ServiceRecord},
};

impl Observation<'_> {
    /// Records changes in the liveness of hosts.
    pub fn check_hosts(&self, decisions: &mut Vec<Decision>) {
        for (name, host) in &self.map.cluster.hosts {
            let is_silent = !self.is_host_live(name, host);
            if is_silent != host.is_silent {
                decisions.push(Decision::SetHostSilent { host: name.clone(), is_silent });
            }
        }
    }

    /// Removes the silent, inactive instances whose exit no agent would report.
    pub fn check_unsupervised(&self, decisions: &mut Vec<Decision>) {
        for service in self.map.index.unsupervised.iter().map(|id| &self.map.services[id]) {
            for instance in
                service.instances.iter().filter(|found| service.can_remove_instance(found))
            {
                if self.is_instance_silent_for(instance, self.config.retire_timeout_ms) {
                    decisions.push(Decision::ForgetInstance { instance_id: instance.id() });
                }
            }
        }
    }

    /// Records the finishes that only gateways have heard of. A fence needs a heartbeat of each
    /// gateway, so this precedes the first holder of the next generation.
    pub fn check_finishes(&self, decisions: &mut Vec<Decision>) {
        let gateways = self.map.cluster.iter_gateways().filter(|_| self.map.cluster.is_version_4());
        let heartbeats = gateways.filter_map(|(_, gateway)| self.get_gateway_load(gateway));
        let finishes: BTreeSet<_> = (heartbeats.flat_map(|it| &it.finished_generations))
            .filter(|&(id, &generation)| {
                self.map.services.get(id).is_some_and(|it| it.can_finish_in(generation))
            })
            .collect();
        decisions.extend(finishes.into_iter().map(|(&service_id, &generation)| {
            Decision::from(RecoveryStep::RecordFinish { service_id, generation })
        }));
    }

    /// Advances the takeovers, launches, admitted moves and policy rounds that are due.
    pub fn check_transitions(&self, decisions: &mut Vec<Decision>) {
        for service in self.map.iter_in_transition() {
            decisions.extend(self.check_recovery(service));
            decisions.extend(self.check_promotion(service));
            decisions.extend(self.check_outbound_fence(service));
            decisions.extend(self.check_recall(service));
            decisions.extend(self.check_redirects(service));
            decisions.extend(self.check_replica(service));
            decisions.extend(self.check_evacuated_replica(service));
            decisions.extend(self.check_next_replica(service));
            decisions.extend(self.check_blocking_replica(service));
            decisions
                .extend(service.moves.iter().filter_map(|found| self.check_move(service, found)));
        }
        if let Some(due_at_ms) = self.map.cluster.policy.next_round_at_ms
            && due_at_ms <= self.now_ms
        {
            decisions.push(Decision::StartPolicyRound { due_at_ms });
        }
    }

    fn check_promotion(&self, service: &ServiceRecord) -> Option<Decision> {
        let fence_version = service.replication.promotion_version?;
        let is_applied =
            service.iter_reaching_gateways(&self.map.cluster, fence_version).all(|gateway| {
                self.get_gateway_load(gateway)
                    .is_some_and(|load| load.applied_version >= fence_version)
            });
        is_applied.then_some(Decision::ConfirmFence { service_id: service.id(), fence_version })
    }

    fn check_outbound_fence(&self, service: &ServiceRecord) -> Option<Decision> {
        let OutboundFence { version: fence_version, started_at_ms } =
            service.recovery.outbound_fence?;
        let is_confirmed = self.has_elapsed(started_at_ms, OutboundFence::TIMEOUT_MS)
            || service.iter_reaching_gateways(&self.map.cluster, fence_version).all(|gateway| {
                self.get_gateway_load(gateway).is_some_and(|it| it.applied_version >= fence_version)
                    || self.is_gateway_unheard_for(gateway, OutboundFence::TIMEOUT_MS)
            });
        is_confirmed.then_some(Decision::ConfirmFence { service_id: service.id(), fence_version })
    }

    fn check_recovery(&self, service: &ServiceRecord) -> Option<Decision> {
        let service_id = service.id();
        if let Some(fence_version) = service.recovery.fence_version {
            let unconfirmed = self.iter_unconfirmed_gateways(service, fence_version).next();
            let decision = Decision::ConfirmFence { service_id, fence_version };
            return unconfirmed.is_none().then_some(decision);
        }
        let first = service.get_successor().filter(|_| service.route.holder.is_none())?;
        let reason = self.find_start_failure(service, &first.host, first.launched_at_ms)?;
        Some(Decision::AbandonTarget { service_id, epoch: first.first_placement.epoch, reason })
    }

    fn check_move(&self, service: &ServiceRecord, record: &MoveRecord) -> Option<Decision> {
        let (status, epoch) = (&record.status, record.target()?.epoch);
        let reason = match status.phase {
            MovePhase::Starting if service.get_ungranted_target().is_some() => {
                self.find_grant_failure(service, record)?
            }
            MovePhase::Starting => {
                let host = &status.target.as_ref()?.host;
                match self.find_start_failure(service, host, status.admitted_at_ms?) {
                    Some(reason) => reason,
                    None => return self.check_shutdown_conflict(service),
                }
            }
            MovePhase::Granted if !service.route.pending?.cancel_requested => {
                let timeout_ms = self.config.grant_timeout_ms;
                let source = status.source.as_ref().map(|source| source.instance_id);
                let copied_at_ms = source.and_then(|id| self.heartbeats.copied_at_ms.get(&id));
                self.has_elapsed(status.granted_at_ms.max(copied_at_ms.copied())?, timeout_ms)
                    .then(|| format!("the source did not release within {timeout_ms} ms"))?
            }
            MovePhase::Retiring
                if service.propagated_epoch < epoch
                    && self.is_propagated(service, status.committed_version?) =>
            {
                let is_complete = self.map.cluster.is_version_4()
                    && self.is_known_to_all_gateways(service, status.committed_version?);
                return Some(match is_complete {
                    true => Decision::ConfirmFullPropagation { service_id: service.id(), epoch },
                    false => Decision::ConfirmPropagation { service_id: service.id(), epoch },
                });
            }
            MovePhase::Retiring => {
                let is_overdue =
                    self.has_elapsed(status.committed_at_ms?, self.config.retire_timeout_ms);
                let is_lost =
                    service.propagated_epoch >= epoch && self.is_source_lost(service, record);
                return (is_overdue || is_lost)
                    .then_some(Decision::FinishRetirement { move_id: record.id() });
            }
            _ => return None,
        };
        Some(Decision::AbandonTarget { service_id: service.id(), epoch, reason })
    }

    /// Returns why to give up a target that is ready, and waits for its grant.
    fn find_grant_failure(&self, service: &ServiceRecord, record: &MoveRecord) -> Option<String> {
        let timeout_ms = self.config.grant_timeout_ms;
        if !self.has_elapsed(record.status.admitted_at_ms?, timeout_ms) {
            return self.find_start_silence(service, &service.get_successor()?.host);
        }
        Some(match service.get_next_replica().filter(|it| it.pid.is_none()) {
            Some(InstanceRecord { host, .. }) => {
                format!("the target's replica on host {host} was not ready in {timeout_ms} ms")
            }
            None => format!("the source did not answer within {timeout_ms} ms"),
        })
    }

    /// Gives up a starting instance whose host shuts down, before the SIGTERM makes its start fail.
    fn check_shutdown_conflict(&self, service: &ServiceRecord) -> Option<Decision> {
        let target =
            service.get_successor().filter(|it| service.has_agent() && it.pid.is_none())?;
        let host = &target.host;
        self.get_host_load(host).filter(|load| load.is_stopping_instances)?;
        let (service_id, epoch) = (service.id(), target.first_placement.epoch);
        let reason = format!("host {host} is stopping its instances");
        Some(match self.map.cluster.is_version_4() {
            true => RecoveryStep::WithdrawTarget { service_id, epoch, reason }.into(),
            false => Decision::AbandonTarget { service_id, epoch, reason },
        })
    }

    /// Returns whether neither the source of `record` nor its agent has been heard for as long as a
    /// takeover requires, so that no report of its exit is to be expected.
    fn is_source_lost(&self, service: &ServiceRecord, record: &MoveRecord) -> bool {
        let source_id = record.attempt.as_ref().map(|attempt| attempt.source.instance_id);
        let Some(source) = source_id.and_then(|id| service.get_instance(id)) else { return false };
        let timeout_ms = self.config.node_timeout_ms + self.config.holder_timeout_ms;
        self.is_instance_silent_for(source, timeout_ms)
            && (!service.has_agent() || self.is_agent_silent_for(&source.host, timeout_ms))
    }

    /// Returns whether every live gateway of the service's group has applied `version`.
    pub fn is_known_to_all_gateways(&self, service: &ServiceRecord, version: MapVersion) -> bool {
        self.map.cluster.get_group(service.spec.group_name()).iter_registered().all(|gateway| {
            self.get_gateway_load(gateway).is_some_and(|load| load.applied_version >= version)
                || gateway.is_stopped
        })
    }

    fn is_propagated(&self, service: &ServiceRecord, version: MapVersion) -> bool {
        self.map.cluster.get_group(service.spec.group_name()).iter_registered().all(|gateway| {
            self.get_gateway_load(gateway).is_some_and(|load| load.applied_version >= version)
                || !self.is_gateway_live(gateway)
        })
    }

    pub fn find_start_failure(
        &self,
        service: &ServiceRecord,
        host: &str,
        started_at_ms: u64,
    ) -> Option<String> {
        let timeout_ms = self.get_start_timeout_ms(service, host);
        if self.has_elapsed(started_at_ms, timeout_ms) {
            return Some(format!("the instance on host {host} was not ready in {timeout_ms} ms"));
        }
        self.find_start_silence(service, host)
    }

    fn find_start_silence(&self, service: &ServiceRecord, host: &str) -> Option<String> {
        if !service.has_agent() {
            let is_silent =
                self.is_instance_silent_for(service.get_successor()?, self.config.node_timeout_ms);
            return is_silent.then(|| format!("the instance on host {host} is silent"));
        }
        let record = self.map.cluster.hosts.get(host)?;
        // The map must know of the silence first, or it would blame the host for the failed start.
        (record.is_silent && !self.is_host_live(host, record))
            .then(|| format!("the agent of host {host} is silent"))
    }
}
