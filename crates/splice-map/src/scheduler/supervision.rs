//! Decisions that follow from timeouts, silence and fence confirmations.
//!
//! A timeout here may abandon a target or begin a takeover. It never ends a fence.

use rustc_hash::FxHashMap;
use splice_api::MovePhase;
use splice_proto::id::{InstanceId, MapVersion};

use super::Observation;
use crate::{
    Decision,
    service::{InstanceRecord, MoveRecord, ServiceRecord},
};

impl Observation<'_> {
    /// Records changes in the liveness of hosts, and expires gateways.
    pub fn check_nodes(&self, decisions: &mut Vec<Decision>) {
        for (name, host) in &self.map.cluster.hosts {
            let is_silent = !self.is_host_live(name, host);
            if is_silent != host.is_silent {
                decisions.push(Decision::SetHostSilent { host: name.clone(), is_silent });
            }
        }
        for (_, gateway) in self.map.cluster.iter_gateways() {
            if self.is_gateway_expired(gateway) {
                let (name, incarnation) = (gateway.peer.name.clone(), gateway.peer.incarnation);
                decisions.push(Decision::ExpireGateway { name, incarnation });
            }
        }
    }

    /// Detects the loss of instances whose exit no agent would report.
    pub fn check_unsupervised(
        &self,
        unreachable_since_ms: &mut FxHashMap<InstanceId, u64>,
        decisions: &mut Vec<Decision>,
    ) {
        let previous = std::mem::take(unreachable_since_ms);
        let timeout_ms = self.get_holder_timeout_ms();
        for &service_id in &self.map.index.unsupervised {
            let service = &self.map.services[&service_id];
            for instance in service.instances.iter().filter(|found| service.is_forgettable(found)) {
                if self.has_elapsed(self.get_heard_at_ms(instance), self.config.retire_timeout_ms) {
                    decisions.push(Decision::ForgetInstance { instance_id: instance.id() });
                }
            }
            let Some(holder) = service.get_holder().filter(|_| self.is_unreachable(service)) else {
                continue;
            };
            let since_ms = previous.get(&holder.id()).copied().unwrap_or(self.now_ms);
            unreachable_since_ms.insert(holder.id(), since_ms);
            if self.has_elapsed(since_ms.max(self.get_heard_at_ms(holder)), timeout_ms) {
                let (host, epoch) = (&holder.host, service.holder_epoch);
                let reason = format!("the holder on host {host} was silent for {timeout_ms} ms");
                decisions.push(Decision::DeclareHolderLost { service_id, epoch, reason });
            }
        }
    }

    /// Advances the takeovers, launches, admitted moves and policy rounds that are due.
    pub fn check_transitions(&self, decisions: &mut Vec<Decision>) {
        for service in self.map.iter_in_transition() {
            decisions.extend(self.check_recovery(service));
            decisions
                .extend(service.moves.iter().filter_map(|found| self.check_move(service, found)));
        }
        if let Some(due_at_ms) = self.map.cluster.policy.next_round_at_ms
            && due_at_ms <= self.now_ms
        {
            decisions.push(Decision::StartPolicyRound { due_at_ms });
        }
    }

    fn check_recovery(&self, service: &ServiceRecord) -> Option<Decision> {
        let service_id = service.id();
        if let Some(query) = service.recovery.query {
            let timeout_ms = if service.recovery.is_unverified {
                self.config.outage_timeout_ms
            } else {
                self.config.activity_query_timeout_ms
            };
            let decision = Decision::ExpireQuery { service_id, query: query.version };
            return self.has_elapsed(query.asked_at_ms, timeout_ms).then_some(decision);
        }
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
            MovePhase::Starting => {
                let host = &status.target.as_ref()?.host;
                self.find_start_failure(service, host, status.admitted_at_ms?)?
            }
            MovePhase::Granted if !service.route.pending?.cancel_requested => {
                let timeout_ms = self.config.grant_timeout_ms;
                self.has_elapsed(status.granted_at_ms?, timeout_ms)
                    .then(|| format!("the source did not release within {timeout_ms} ms"))?
            }
            MovePhase::Retiring
                if service.propagated_epoch < epoch
                    && self.is_propagated(service, status.committed_version?) =>
            {
                return Some(Decision::ConfirmPropagation { service_id: service.id(), epoch });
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

    /// Returns whether neither the source of `record` nor its agent has been heard for as long as a
    /// takeover requires, so that no report of its exit is to be expected.
    fn is_source_lost(&self, service: &ServiceRecord, record: &MoveRecord) -> bool {
        let source_id = record.attempt.as_ref().map(|attempt| attempt.source.instance_id);
        let Some(source) = source_id.and_then(|id| service.get_instance(id)) else { return false };
        let timeout_ms = self.config.node_timeout_ms + self.get_holder_timeout_ms();
        self.has_elapsed(self.get_heard_at_ms(source), timeout_ms)
            && (!service.has_agent() || self.is_agent_silent_for(&source.host, timeout_ms))
    }

    /// Returns whether every live gateway of the service's group has applied `version`.
    fn is_propagated(&self, service: &ServiceRecord, version: MapVersion) -> bool {
        self.map.cluster.get_group(service.spec.group_name()).iter_registered().all(|gateway| {
            self.get_gateway_load(gateway).is_some_and(|load| load.applied_version >= version)
                || !self.is_gateway_live(gateway)
        })
    }

    fn find_start_failure(
        &self,
        service: &ServiceRecord,
        host: &str,
        started_at_ms: u64,
    ) -> Option<String> {
        let timeout_ms = self.config.start_timeout_ms;
        if self.has_elapsed(started_at_ms, timeout_ms) {
            return Some(format!("the instance on host {host} was not ready in {timeout_ms} ms"));
        }
        let record = self.map.cluster.hosts.get(host).filter(|_| service.has_agent())?;
        (!self.is_host_live(host, record)).then(|| format!("the agent of host {host} is silent"))
    }

    /// A takeover discards state, so silence toward control alone does not justify one. At least
    /// half of the gateways must be in contact, and none of them may still hear the holder.
    fn is_unreachable(&self, service: &ServiceRecord) -> bool {
        let Some(suspected_version) = service.suspected_version else { return false };
        let group = service.spec.group_name();
        let mut witness_count = 0;
        for (_, load) in self.iter_live_gateways(group) {
            if load.reachable_suspects.binary_search(&service.id()).is_ok() {
                return false;
            }
            witness_count += usize::from(load.applied_version >= suspected_version);
        }
        let group = self.map.cluster.get_group(group);
        // A long outage expires every gateway, which is no evidence about the holder.
        let has_witness = witness_count > 0 || group.gateways.is_empty();
        service.recovery.query.is_none()
            && has_witness
            && 2 * witness_count >= group.iter_registered().count()
    }

    fn get_holder_timeout_ms(&self) -> u64 {
        let hosts = &self.map.cluster.hosts;
        let silent_count = hosts.values().filter(|host| host.is_silent).count();
        if 2 * silent_count > hosts.len() {
            self.config.outage_timeout_ms
        } else {
            self.config.holder_timeout_ms
        }
    }

    fn get_heard_at_ms(&self, instance: &InstanceRecord) -> u64 {
        let received = self.heartbeats.instances.get(&instance.id());
        received.map_or(instance.launched_at_ms, |received| received.at_ms)
    }
}
