//! A confirmed power-off, which is evidence that the processes of a host or a zone have exited.
//!
//! The machines may boot again before the confirmation commits. So it lists the processes that
//! had started before the power-off began, and affects no other.

use splice_proto::id::{Incarnation, InstanceId};

use crate::{
    RecoveryStep, RouteMap,
    state::{GatewayRecord, HostRecord},
};

impl HostRecord {
    pub(crate) fn get_zone(&self) -> Option<&str> {
        self.registration.failure_domain.as_deref()
    }
}

impl GatewayRecord {
    pub(crate) fn get_zone(&self) -> Option<&str> {
        self.steering.profile.as_ref()?.failure_domain.as_deref()
    }
}

impl RouteMap {
    /// Returns the instances whose exit a power-off of `host` from now on would prove, if a
    /// [`RecoveryStep::BeginPowerOff`] for it has committed since `planned_at_ms`.
    pub fn get_power_off(&self, host: &str, planned_at_ms: u64) -> Option<Vec<InstanceId>> {
        let started_at_ms = self.cluster.hosts.get(host)?.health.power_off_at_ms?;
        (started_at_ms >= planned_at_ms).then(|| self.iter_started_instances(host).collect())
    }

    /// Returns the step that confirms the power-off which `step` begins, if `step` has committed
    /// since `planned_at_ms`.
    pub fn prepare_confirmation(
        &self,
        step: &RecoveryStep,
        planned_at_ms: u64,
    ) -> Option<RecoveryStep> {
        match step {
            RecoveryStep::BeginPowerOff { host } => Some(RecoveryStep::ConfirmPowerOff {
                host: host.clone(),
                instance_ids: self.get_power_off(host, planned_at_ms)?,
            }),
            RecoveryStep::BeginZonePowerOff { zone } => {
                let started_at_ms = *self.cluster.zone_power_offs_ms.get(zone)?;
                (started_at_ms >= planned_at_ms).then(|| self.prepare_zone_confirmation(zone))
            }
            _ => None,
        }
    }

    /// Returns the step that confirms a power-off of `zone` from now on.
    pub fn prepare_zone_confirmation(&self, zone: &str) -> RecoveryStep {
        let hosts = self.cluster.hosts.iter().filter(|(_, host)| host.get_zone() == Some(zone));
        // An expired or replaced gateway still blocks the fences of instances that accept it.
        let gateways = self.cluster.groups.values().flat_map(|group| &group.gateways);
        RecoveryStep::ConfirmZonePowerOff {
            zone: zone.to_owned(),
            instance_ids: hosts.flat_map(|(name, _)| self.iter_started_instances(name)).collect(),
            incarnations: (gateways.filter(|gateway| gateway.get_zone() == Some(zone)))
                .map(|gateway| gateway.peer.incarnation)
                .collect(),
        }
    }

    /// Unlike `host remove` and `gateway remove`, this revokes no key, so that the zone can return.
    pub(super) fn confirm_zone_power_off(
        &mut self,
        zone: &str,
        mut instance_ids: Vec<InstanceId>,
        incarnations: &[Incarnation],
    ) {
        let is_off = |gateway: &GatewayRecord| incarnations.contains(&gateway.peer.incarnation);
        let registered: Vec<_> = (self.cluster.iter_gateways())
            .filter(|(_, gateway)| is_off(gateway))
            .map(|(_, gateway)| (gateway.peer.name.clone(), gateway.peer.incarnation))
            .collect();
        for (name, incarnation) in registered {
            self.apply_decision(crate::Decision::ExpireGateway { name, incarnation });
        }
        for group in self.cluster.groups.values_mut() {
            group.gateways.retain(|gateway| !is_off(gateway));
        }
        // The exit of a holder must neither promote nor query an instance that is off too.
        instance_ids
            .sort_by_key(|&id| self.find_instance(id).is_some_and(|(it, _)| it.is_holder(id)));
        self.confirm_exits(instance_ids, &format!("zone {zone} was powered off"));
    }

    pub(super) fn confirm_exits(&mut self, instance_ids: Vec<InstanceId>, reason: &str) {
        for instance_id in instance_ids {
            self.update_by_instance(instance_id, |service, cluster| {
                service.handle_exit(instance_id, reason.to_owned(), None, cluster);
            });
        }
    }

    fn iter_started_instances(&self, host: &str) -> impl Iterator<Item = InstanceId> {
        self.iter_host_instances(host).filter_map(|(_, it)| it.pid.map(|_| it.id()))
    }
}
