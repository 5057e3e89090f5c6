//! Decides when a change of listen URLs takes effect. No timeout replaces the fence of the last owner.

use splice_proto::id::MapVersion;

use super::Observation;
use crate::{
    Command, Decision, FlowCommand, OwnershipStep,
    service::{InstanceRecord, PendingUrl, ServiceRecord},
    state::GatewayRecord,
};

/// A URL that is pending for this long gets an explanation in the map.
const EXPLANATION_DELAY_MS: u64 = 500;

impl Observation<'_> {
    pub fn check_ownership(&self, decisions: &mut Vec<Decision>) {
        for &service_id in &self.map.index.changing_ownership {
            let service = &self.map.services[&service_id];
            let pending_urls = service.ownership.pending_urls.iter();
            let steps = (self.check_losses(service).into_iter())
                .chain(pending_urls.filter_map(|pending| self.check_pending_url(service, pending)));
            decisions.extend(steps.map(|step| Decision::ChangeOwnership { service_id, step }));
        }
    }

    /// Returns the command that ends leases and quarantines of UDP flows.
    pub fn build_flow_expiry(&self) -> Command {
        if !self.map.cluster.is_version_6() {
            return Command::Flow(FlowCommand::Expire);
        }
        let silent = self.map.cluster.iter_gateways().filter(|(_, it)| !self.is_gateway_live(it));
        let silent_gateways = silent.map(|(_, it)| it.peer.name.clone()).collect();
        let old = self.map.cluster.iter_gateways().filter(|(_, it)| {
            let release = self.get_gateway_load(it).and_then(|load| load.release);
            release == Some(splice_api::Release::FIRST_WITH_UDP)
        });
        let old_gateways = old.map(|(_, it)| it.peer.name.clone()).collect();
        Command::Flow(FlowCommand::Advance { silent_gateways, old_gateways })
    }

    /// Confirms as many losses as possible, so that a service which keeps losing clients advances.
    fn check_losses(&self, service: &ServiceRecord) -> Option<OwnershipStep> {
        let (ownership, last_version) = (&service.ownership, service.ownership.refusals.version);
        let gateways = service.iter_reaching_gateways(&self.map.cluster, last_version);
        let applied_version =
            gateways.map(|gateway| self.get_applied_version(gateway)).fold(last_version, Ord::min);
        let instances = service.iter_unfenced_instances();
        let refused_version = (instances.map(|it| self.get_refusals_version(service, it)))
            .chain(service.may_have_unlisted_holder().then_some(MapVersion(0)))
            .fold(last_version, Ord::min);
        let (version, is_propagated) = (applied_version, true).max((refused_version, false));
        let next_version = ownership.losses.first().map_or(last_version, |loss| loss.version);
        let is_progress = (!ownership.is_fenced() && version >= next_version)
            || (applied_version == last_version
                && ownership.refusals.propagated_version < last_version);
        is_progress.then_some(OwnershipStep::ConfirmLosses { version, is_propagated })
    }

    fn check_pending_url(
        &self,
        service: &ServiceRecord,
        pending: &PendingUrl,
    ) -> Option<OwnershipStep> {
        let owner = self.map.find_unfenced_owner(service, pending);
        let waiting_for = owner.map(|owner| self.describe_fence_wait(owner, pending.version));
        let waiting_for =
            waiting_for.or_else(|| self.map.describe_flow_wait(service, &pending.url));
        let url = pending.url.clone();
        let Some(waiting_for) = waiting_for else {
            return Some(OwnershipStep::ActivateUrl { version: pending.version, url });
        };
        let is_overdue = self.now_ms.abs_diff(pending.added_at_ms) >= EXPLANATION_DELAY_MS;
        (is_overdue && pending.waiting_for.as_ref() != Some(&waiting_for))
            .then_some(OwnershipStep::DeferUrl { url, waiting_for })
    }

    fn describe_fence_wait(&self, owner: &ServiceRecord, version: MapVersion) -> String {
        let gateways: Vec<_> = (owner.iter_reaching_gateways(&self.map.cluster, version))
            .filter(|gateway| self.get_applied_version(gateway) < version)
            .map(|gateway| gateway.peer.name.as_str())
            .collect();
        let hosts: Vec<_> = owner.iter_unfenced_instances().map(|it| it.host.as_str()).collect();
        let (name, gateways) = (&owner.spec.name, gateways.join(", "));
        let alternative = match hosts.join(", ") {
            hosts if hosts.is_empty() => format!("which fences service {name}"),
            hosts => {
                format!("or service {name} on host {hosts} to refuse the clients that it lost")
            }
        };
        format!("gateway {gateways} to apply map version {version}, {alternative}")
    }

    fn get_applied_version(&self, gateway: &GatewayRecord) -> MapVersion {
        self.get_gateway_load(gateway).map_or(MapVersion(0), |load| load.applied_version)
    }

    /// Returns the latest refusals that `instance` has acknowledged, to control or to a gateway.
    fn get_refusals_version(
        &self,
        service: &ServiceRecord,
        instance: &InstanceRecord,
    ) -> MapVersion {
        (self.map.cluster.get_group(service.spec.group_name()).iter_registered())
            .filter_map(|gateway| {
                self.get_gateway_load(gateway)?.relayed_refusals.get(&instance.id())
            })
            .fold(instance.refusals_version, |latest, &version| latest.max(version))
    }
}
