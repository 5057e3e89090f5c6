//! The steps of unattended recovery. Version 1 has none of them.

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{AgentInventory, GatewayInventory, InstanceInventory};
use splice_proto::id::{Epoch, Generation, Incarnation, InstanceId, ServiceId};

use crate::{
    Command, Decision, HolderFault, MoveBudgets, ObservedSilences, RouteMap, Stored,
    service::DepartureCause,
};

/// A decision that concerns a failed node or holder. The log stores the variants by position.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryStep {
    /// Records why the holder of `epoch` does not serve, or that it does again.
    SetHolderFault { service_id: ServiceId, epoch: Epoch, fault: Option<HolderFault> },
    /// Ends a takeover that is still querying its target, because the holder has returned.
    RetractHolderLoss { service_id: ServiceId, epoch: Epoch },
    /// Quarantines the host of a holder that gateways cannot reach, and queues a move.
    MoveUnreachableHolder { service_id: ServiceId, epoch: Epoch },
    /// Frees the addresses of a fenced instance without its silent agent's confirmation.
    ReclaimAddresses { instance_id: InstanceId },
    /// Publishes the roster of `group` again. Each instance answers with its linked gateways.
    QueryLinks { group: String },
    /// The gateway process of `incarnation` has closed every link, and exits.
    ConfirmGatewayStop { name: String, incarnation: Incarnation },
    /// The leader runs the fence command for `host` once this has committed.
    BeginPowerOff { host: String },
    /// The fence command found `host` powered off. `instance_ids` had started before it ran.
    ConfirmPowerOff { host: String, instance_ids: Vec<InstanceId> },
    /// The leader's clock stepped from `previous_time_ms` to the time of this proposal.
    StepClock { previous_time_ms: u64 },
    /// The answer of the gateway `name` after a restore.
    RecordGatewayInventory {
        name: String,
        #[serde(with = "As::<Stored>")]
        inventory: GatewayInventory,
    },
    /// The answer of the agent of `host` after a restore.
    RecordAgentInventory {
        host: String,
        #[serde(with = "As::<Stored>")]
        inventory: AgentInventory,
    },
    /// Restores the services with the holders that the inventories name.
    FinishAdoption,
    /// The answer of an instance after a restore.
    RecordInstanceInventory {
        service_id: ServiceId,
        instance_id: InstanceId,
        #[serde(with = "As::<Stored>")]
        inventory: InstanceInventory,
    },
    /// Ends the wait of a restore for the revocations that the nodes remember.
    AdmitUsers,
    /// Replaces the record of the silence that later leaders add to their own.
    RecordSilences(ObservedSilences),
    /// Starts an instance on the quarantined `host`, to learn whether it can replace a missing holder.
    ProbeHost { service_id: ServiceId, host: String },
    /// Replaces the budgets for joining instances by those of the leader.
    RecordMoveBudgets(MoveBudgets),
    /// A gateway has heard from the holder that the service has finished in `generation`.
    RecordFinish { service_id: ServiceId, generation: Generation },
    /// Exempts the key that has restored a backup from the wait for revocations.
    AdmitRestoringKey { key_id: String },
    /// Starts a second target on `host`, beside that of `epoch`.
    LaunchSpareTarget { service_id: ServiceId, epoch: Epoch, host: String },
    /// Abandons the target of `epoch` without counting that as a failed start on its host.
    WithdrawTarget { service_id: ServiceId, epoch: Epoch, reason: String },
    /// The leader runs `zone_fence_command` for `zone` once this has committed.
    BeginZonePowerOff { zone: String },
    /// `zone` is powered off. `instance_ids` and the gateways `incarnations` had started before that.
    ConfirmZonePowerOff {
        zone: String,
        instance_ids: Vec<InstanceId>,
        incarnations: Vec<Incarnation>,
    },
    /// Ends the recall that `version` has begun. Unless it `is_confirmed`, the service is taken over.
    FinishRecall {
        service_id: ServiceId,
        version: splice_proto::id::MapVersion,
        is_confirmed: bool,
    },
}

impl From<RecoveryStep> for Decision {
    fn from(step: RecoveryStep) -> Self {
        Self::Recover(step)
    }
}

impl From<RecoveryStep> for Command {
    fn from(step: RecoveryStep) -> Self {
        Self::Schedule(step.into())
    }
}

impl RecoveryStep {
    /// Returns the text of the step's audit entry, if it needs one of its own.
    pub(super) fn describe_action(&self) -> Option<String> {
        Some(match self {
            Self::ReclaimAddresses { instance_id } => {
                format!("reclaim the addresses of fenced instance {instance_id}")
            }
            Self::ConfirmGatewayStop { name, .. } => format!("stop gateway {name}"),
            Self::BeginPowerOff { host } => format!("run the fence command for host {host}"),
            Self::ConfirmPowerOff { host, .. } => format!("confirm the power-off of host {host}"),
            Self::BeginZonePowerOff { zone } => format!("run the fence command for zone {zone}"),
            Self::ConfirmZonePowerOff { zone, .. } => {
                format!("confirm the power-off of zone {zone}")
            }
            Self::FinishAdoption => "adopt the live holders after a restore".to_owned(),
            _ => return None,
        })
    }
}

impl RouteMap {
    pub(super) fn apply_recovery_step(&mut self, step: RecoveryStep) {
        match step {
            RecoveryStep::SetHolderFault { service_id, epoch, fault } => {
                self.update_service(service_id, |service, cluster| {
                    if service.has_holder_epoch(epoch) {
                        service.recovery.holder_fault = fault;
                        (service.recovery.fault_version, service.view_version) =
                            (cluster.version, cluster.version);
                    }
                });
            }
            RecoveryStep::RetractHolderLoss { service_id, epoch } => {
                self.update_service(service_id, |service, _| service.retract_holder_loss(epoch));
            }
            RecoveryStep::MoveUnreachableHolder { service_id, epoch } => {
                self.update_service(service_id, |service, cluster| {
                    if let Some(holder) = service.get_holder()
                        && service.has_holder_epoch(epoch)
                    {
                        let reason =
                            format!("gateways cannot reach service {} on it", service.spec.name);
                        cluster.quarantine_host(&holder.host, reason);
                        service.ensure_move_requested(DepartureCause::Replacement, None, cluster);
                    }
                });
            }
            RecoveryStep::ReclaimAddresses { instance_id } => {
                self.update_by_instance(instance_id, |service, cluster| {
                    if service.get_instance(instance_id).is_some_and(|found| found.is_reclaimable())
                    {
                        service.free_addresses(instance_id, cluster, |_| true);
                    }
                });
            }
            RecoveryStep::QueryLinks { group } => {
                if let Some(group) = self.cluster.groups.get_mut(&group) {
                    group.roster_version = self.cluster.version;
                    self.cluster.topics.push(crate::Topic::Roster);
                }
            }
            RecoveryStep::ConfirmGatewayStop { name, incarnation } => {
                for gateway in
                    self.cluster.groups.values_mut().flat_map(|group| &mut group.gateways)
                {
                    gateway.is_stopped |=
                        gateway.peer.name == name && gateway.peer.incarnation == incarnation;
                }
            }
            RecoveryStep::BeginPowerOff { host } => {
                if let Some(host) = self.cluster.hosts.get_mut(&host) {
                    host.health.power_off_at_ms = Some(self.cluster.time_ms);
                }
            }
            RecoveryStep::ConfirmPowerOff { instance_ids, .. } => {
                self.confirm_exits(instance_ids, "the fence command powered off the host");
            }
            RecoveryStep::BeginZonePowerOff { zone } => {
                self.cluster.zone_power_offs_ms.insert(zone, self.cluster.time_ms);
            }
            RecoveryStep::ConfirmZonePowerOff { zone, instance_ids, incarnations } => {
                self.confirm_zone_power_off(&zone, instance_ids, &incarnations);
            }
            RecoveryStep::RecordGatewayInventory { name, inventory } => {
                self.record_gateway_inventory(name, inventory)
            }
            RecoveryStep::RecordAgentInventory { host, inventory } => {
                self.record_agent_inventory(host, inventory)
            }
            RecoveryStep::RecordInstanceInventory { service_id, instance_id, inventory } => {
                self.record_instance_inventory(service_id, instance_id, inventory)
            }
            RecoveryStep::RecordMoveBudgets(budgets) => self.cluster.move_budgets = budgets,
            RecoveryStep::AdmitRestoringKey { key_id } => self.admit_restoring_key(key_id),
            RecoveryStep::AdmitUsers => self.admit_users(),
            RecoveryStep::RecordSilences(silences) => self.cluster.observed_silences = silences,
            RecoveryStep::ProbeHost { service_id, host } => {
                if self.accepts_instance(&host) {
                    self.update_service(service_id, |it, cluster| it.launch_probe(&host, cluster));
                }
            }
            RecoveryStep::LaunchSpareTarget { service_id, epoch, host } => {
                if self.accepts_instance(&host) {
                    self.update_service(service_id, |service, cluster| {
                        service.launch_spare_target(epoch, &host, cluster)
                    });
                }
            }
            RecoveryStep::WithdrawTarget { service_id, epoch, reason } => {
                self.update_service(service_id, |service, cluster| {
                    service.withdraw_target(epoch, reason, cluster)
                });
            }
            RecoveryStep::RecordFinish { service_id, generation } => {
                self.update_service(service_id, |service, cluster| {
                    if service.can_finish_in(generation) {
                        service.record_finish(cluster);
                    }
                });
            }
            RecoveryStep::FinishRecall { service_id, version, is_confirmed } => {
                self.update_service(service_id, |service, cluster| {
                    service.finish_recall(version, is_confirmed, cluster);
                });
            }
            RecoveryStep::FinishAdoption => self.finish_adoption(),
            // `Self::set_time` has applied it.
            RecoveryStep::StepClock { .. } => {}
        }
    }
}
