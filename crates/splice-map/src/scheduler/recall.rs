//! Decides a recall from what the gateways have accepted. A missing answer counts as accepted.

use splice_proto::id::{Epoch, MapVersion};

use super::Observation;
use crate::{
    Decision, RecoveryStep,
    service::{Retention, ServiceRecord},
    state::GatewayRecord,
};

impl Observation<'_> {
    pub fn check_recall(&self, service: &ServiceRecord) -> Option<Decision> {
        let Some(Retention::Recalled { version, started_at_ms, .. }) = service.recovery.retention
        else {
            return None;
        };
        let (target_epoch, cluster) = (service.route.pending?.target.epoch, &self.map.cluster);
        let is_overdue = self.has_elapsed(started_at_ms, self.config.holder_timeout_ms);
        let build_decision = |is_confirmed| {
            RecoveryStep::FinishRecall { service_id: service.id(), version, is_confirmed }.into()
        };
        let mut is_complete = true;
        for gateway in cluster.get_group(service.spec.group_name()).iter_registered() {
            let has_fence =
                self.get_gateway_load(gateway).is_some_and(|load| load.applied_version >= version);
            if !has_fence && !is_overdue && self.is_gateway_live(gateway) {
                is_complete = false;
                continue;
            }
            let accepted_epoch = (service.get_recall_base_version(cluster).filter(|_| has_fence))
                .and_then(|base_version| self.get_accepted_epoch(service, gateway, base_version));
            if accepted_epoch.is_none_or(|epoch| epoch >= target_epoch) {
                return Some(build_decision(false));
            }
        }
        is_complete.then(|| build_decision(true))
    }

    /// Returns `None` unless the gateway's answer covers all of its processes since `base_version`.
    fn get_accepted_epoch(
        &self,
        service: &ServiceRecord,
        gateway: &GatewayRecord,
        base_version: MapVersion,
    ) -> Option<Epoch> {
        let contact = self.get_gateway_contact(gateway)?;
        let is_complete = contact.heartbeat.upgrade_id.is_none()
            || contact.upgraded_version.is_some_and(|version| version < base_version);
        contact.heartbeat.accepted_epochs.get(&service.id()).copied().filter(|_| is_complete)
    }
}
