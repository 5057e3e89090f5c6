//! Applies the scheduler's decisions, each only if the state that led to it still holds.

use splice_api::{AddressPolicy, MoveMode, MoveOutcome, MovePhase};
use splice_proto::id::{MoveId, ServiceId};

use crate::{
    Decision, ReplicaStep, RouteMap,
    service::{Location, MoveGoal},
};

impl RouteMap {
    pub(super) fn apply_decision(&mut self, decision: Decision) {
        match decision {
            Decision::Launch { service_id, host } => self.launch_first_instance(service_id, &host),
            Decision::Admit { move_id, host } => self.admit_move(move_id, &host),
            Decision::Defer { move_id, waiting_for } => {
                self.update_by_move(move_id, |service, _| {
                    let record = service.get_move_mut(move_id);
                    if let Some(record) = record.filter(|record| record.attempt.is_none()) {
                        record.status.waiting_for = Some(waiting_for);
                    }
                });
            }
            Decision::ConvertToReaddress { move_id, reason } => {
                self.update_by_move(move_id, |service, _| {
                    let record = service.get_move_mut(move_id).filter(|it| it.attempt.is_none());
                    record.map(|record| record.convert_to_readdress(reason))
                });
            }
            Decision::Refuse { move_id, reason } => {
                self.finish_move_in(move_id, MovePhase::Queued, MoveOutcome::Refused, Some(reason));
            }
            Decision::ConfirmPropagation { service_id, epoch } => {
                self.update_service(service_id, |service, cluster| {
                    service.propagated_epoch = service.propagated_epoch.max(epoch);
                    service.view_version = cluster.version;
                });
            }
            Decision::ConfirmFullPropagation { service_id, epoch } => {
                self.update_service(service_id, |service, cluster| {
                    service.propagated_epoch = service.propagated_epoch.max(epoch);
                    service.end_redirects(epoch, cluster);
                });
            }
            Decision::EndRedirects { service_id, epoch } => {
                self.update_service(service_id, |service, cluster| {
                    service.end_redirects(epoch, cluster)
                });
            }
            Decision::FinishRetirement { move_id } => {
                self.finish_move_in(move_id, MovePhase::Retiring, MoveOutcome::Completed, None);
            }
            Decision::AbandonTarget { service_id, epoch, reason } => {
                self.update_service(service_id, |service, cluster| {
                    service.abandon_target(epoch, reason, cluster);
                });
            }
            Decision::DeclareHolderLost { service_id, epoch, reason } => {
                self.update_service(service_id, |service, _| {
                    if service.route.holder.is_some_and(|holder| holder.epoch == epoch) {
                        service.recovery.holder_loss.get_or_insert(reason);
                    }
                });
            }
            Decision::ExpireQuery { service_id, query } => {
                self.update_service(service_id, |service, cluster| {
                    service.handle_inactive(query, cluster);
                });
            }
            Decision::ConfirmFence { service_id, fence_version } => {
                self.update_service(service_id, |service, cluster| {
                    service.confirm_fence(fence_version);
                    service.confirm_outbound_fence(fence_version, cluster);
                });
            }
            Decision::ForgetInstance { instance_id } => {
                self.update_by_instance(instance_id, |service, _| {
                    if service
                        .get_instance(instance_id)
                        .is_some_and(|found| service.can_remove_instance(found))
                    {
                        service.instances.retain(|instance| instance.id() != instance_id);
                    }
                });
            }
            Decision::SetHostSilent { host, is_silent } => self.set_host_silent(&host, is_silent),
            Decision::ExpireGateway { name, incarnation } => {
                let gateway = self.cluster.get_gateway(&name);
                if let Ok((_, gateway)) = gateway
                    && gateway.peer.incarnation == incarnation
                {
                    if gateway.peer.is_draining {
                        self.cluster.drained_expired_gateways.insert(name.clone());
                    }
                    self.unregister_gateway(&name);
                    if !self.cluster.is_version_1() {
                        self.cluster.expired_gateways.insert(name);
                    }
                }
            }
            Decision::StartPolicyRound { due_at_ms } => self.start_policy_round(due_at_ms),
            Decision::ChangeOwnership { service_id, step } => {
                self.update_service(service_id, |service, cluster| {
                    service.ownership.apply_step(step, cluster);
                });
            }
            Decision::Replicate { step: ReplicaStep::Launch { host }, .. }
                if !self.accepts_instance(&host) => {}
            Decision::Replicate { service_id, step } => {
                self.update_service(service_id, |service, cluster| {
                    service.apply_replica_step(step, cluster);
                });
            }
            Decision::Watch(step) => self.apply_watch_step(step),
            Decision::Rebalance(relocations) => self.start_rebalance(relocations),
            Decision::Steer(step) => self.apply_affinity_step(step),
            Decision::Record(measurement) => self.record_measurement(measurement),
            Decision::Recover(step) => self.apply_recovery_step(step),
        }
    }

    fn launch_first_instance(&mut self, service_id: ServiceId, host: &str) {
        // A cordon keeps new services away, and this one has not left yet.
        let required_host =
            self.services.get(&service_id).and_then(|it| it.files.get_required_host());
        if self.accepts_instance(host) || required_host == Some(host) {
            self.update_service(service_id, |service, cluster| {
                if service.has_agent() && service.needs_first_instance() {
                    service.add_instance(Location::Host(host), AddressPolicy::Random, cluster);
                }
            });
        }
    }

    fn admit_move(&mut self, move_id: MoveId, host: &str) {
        let Some((service, record)) = self.find_move(move_id) else { return };
        // The holder may have changed since the request. A program is compared before its refusal.
        if let Some(reason) = service.get_deployment_refusal(record.goal)
            && !record.request.force
            && record.status.phase == MovePhase::Queued
            && !(record.goal == MoveGoal::ReplaceProgram && self.cluster.is_version_6())
        {
            self.update_by_move(move_id, |it, cluster| match cluster.is_version_6() {
                true => it.finish_move(move_id, MoveOutcome::Refused, Some(reason.into()), cluster),
                false => it.skip_move(move_id, reason, cluster),
            });
        } else if (record.request.mode == MoveMode::Readdress || self.accepts_instance(host))
            && self.is_within_batch(service, record, service.plan_target_build(record))
        {
            self.update_by_move(move_id, |service, cluster| {
                service.admit_move(move_id, Location::Host(host), cluster)
            });
        }
    }

    pub(crate) fn accepts_instance(&self, name: &str) -> bool {
        self.cluster.hosts.get(name).is_some_and(|host| {
            let max_instances = host.registration.max_instances.unwrap_or(u32::MAX);
            !host.is_cordoned && self.index.count_instances(name) < max_instances
        })
    }

    /// Finishes the move if it is in `phase`.
    fn finish_move_in(
        &mut self,
        move_id: MoveId,
        phase: MovePhase,
        outcome: MoveOutcome,
        reason: Option<String>,
    ) {
        if self.find_move(move_id).is_some_and(|(_, record)| record.status.phase == phase) {
            self.update_by_move(move_id, |service, cluster| {
                service.finish_move(move_id, outcome, reason, cluster)
            });
        }
    }
}
