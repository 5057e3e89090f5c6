//! Replaces what a backup says of hosts, gateways and keys by what the nodes report.

use splice_api::{
    AddressPool, AgentInventory, ApiError, ErrorCode, GatewayInventory, MIN_RESTORED_VERSION,
};

use super::restore::MAX_VERSION;
use crate::{KeyUse, RouteMap, state::Adoption};

/// A gateway's connections outlast this many restores.
const MAX_LOST_INCARNATIONS: usize = 8;

impl RouteMap {
    /// Fails with `ErrorCode::Unavailable` while a user's `key` may be revoked unknown to this map.
    pub fn check_revocations_known(&self, key: Option<&KeyUse>) -> Result<(), ApiError> {
        let Some(wait) = &self.cluster.revocation_wait else { return Ok(()) };
        if key.is_some_and(|key| {
            key.issued_at_s > wait.restored_at_s
                || wait.restoring_key_id.as_ref() == Some(&key.key_id)
        }) {
            return Ok(());
        }
        let message = "the restore is waiting for the nodes to list the revoked keys. If they are \
                       lost, remove them with a new key from `splice key issue operator/NAME`";
        Err(ApiError::new(ErrorCode::Unavailable, message))
    }

    pub(super) fn admit_users(&mut self) {
        self.cluster.revocation_wait = None;
    }

    pub(super) fn admit_restoring_key(&mut self, key_id: String) {
        if let Some(wait) = &mut self.cluster.revocation_wait {
            wait.restoring_key_id.get_or_insert(key_id);
        }
    }

    /// A host with instances keeps its registration, because another pool would be refused.
    pub(crate) fn needs_host_registration(&self, host: &str) -> bool {
        self.cluster.restored_hosts.contains(host) && self.index.count_instances(host) == 0
    }

    /// Removes the hosts of a backup whose pools show that they have changed since, because host
    /// `name` now has `pool`.
    pub(super) fn remove_outdated_hosts(
        &mut self,
        name: &str,
        pool: AddressPool,
    ) -> Result<(), ApiError> {
        for other in self.cluster.restored_hosts.clone() {
            let other_pool = self.cluster.hosts.get(&other).map(|it| it.registration.pool);
            if other != name
                && self.needs_host_registration(&other)
                && other_pool.is_some_and(|it| it != pool && it.overlaps(&pool))
            {
                self.remove_host(&other, false)?;
            }
        }
        Ok(())
    }

    /// Takes from the gateway `name` what holds even if another gateway has a later view.
    pub(super) fn merge_gateway_inventory(&mut self, name: &str, inventory: &GatewayInventory) {
        // The lost cluster was itself restored, or its clock was ahead of this one's.
        if inventory.version >= self.version() && inventory.version.0 < MAX_VERSION {
            self.raise_version(inventory.version.0 + MIN_RESTORED_VERSION.0);
            // These instances are asked again: their routes may have been above the version.
            if let Some(adoption) = &mut self.cluster.adoption {
                adoption.answers.retain(|_, (_, answer)| answer.route.is_some());
            }
        }
        if let Some(summary) = &inventory.summary {
            self.adopt_revocations(summary.revocations.clone());
            self.cluster.adoption.iter_mut().for_each(|it| it.has_revocations = true);
        }
        let Some(lost) = inventory.peer_records.iter().find(|it| it.name == name) else { return };
        let gateways = self.cluster.groups.values_mut().flat_map(|group| &mut group.gateways);
        for gateway in gateways.filter(|it| it.peer.name == name && it.removed_version.is_none()) {
            let incarnations = [&lost.incarnation].into_iter().chain(&lost.lost_incarnations);
            gateway.peer.lost_incarnations =
                incarnations.take(MAX_LOST_INCARNATIONS).copied().collect();
            gateway.is_stopped = false;
        }
    }

    /// Applies the drains, cordons, safeguards and policy of the views that are later than the backup.
    pub(super) fn adopt_settings(&mut self, adoption: &mut Adoption) {
        let cluster = &mut self.cluster;
        let drained_names =
            adoption.get_summary().map(|it| &it.safeguards.drained_expired_gateways);
        for (name, group) in &mut cluster.groups {
            let Some(view) = adoption.views.get(name) else { continue };
            for peer in group.gateways.iter_mut().map(|gateway| &mut gateway.peer) {
                let live = view.peer_records.iter().find(|live| live.name == peer.name);
                let was_drained = drained_names.map(|names| names.contains(&peer.name));
                peer.is_draining =
                    live.map(|live| live.is_draining).or(was_drained).unwrap_or(peer.is_draining);
                peer.close_over_ms = live.and_then(|live| live.close_over_ms);
            }
        }
        let hosts = cluster.hosts.keys().filter(|name| !adoption.answered_hosts.contains(*name));
        cluster.unanswered_hosts = hosts.cloned().collect();
        cluster.revocation_wait.take_if(|_| adoption.has_revocations);
        let Some(summary) = adoption.get_summary() else { return };
        for (name, host) in &mut cluster.hosts {
            host.is_cordoned = summary.cordoned_hosts.contains(name);
        }
        cluster.replace_safeguards(summary.safeguards.clone());
        if !adoption.is_forced || summary.policy == adoption.policy.policy {
            (adoption.policy.policy, adoption.policy.halt_reason) =
                (summary.policy.clone(), summary.safeguards.policy_halt_reason.clone());
        }
    }

    /// Takes the revisions and revocations from an agent that answers after the adoption.
    pub(super) fn merge_late_inventory(&mut self, host: &str, inventory: AgentInventory) {
        if let Some(record) = self.cluster.hosts.get_mut(host) {
            record.registration.origin = record.registration.origin.or(inventory.origin);
        }
        for listed in &inventory.instances {
            if let Some((service, instance)) = self.find_instance(listed.instance_id)
                && service.has_agent()
                && instance.host == host
            {
                self.update_definition(service.id(), |service, cluster| {
                    service.adopt_late_instance(listed, cluster)
                });
            }
        }
        for &directory in &inventory.directories {
            self.update_service(directory.service_id, |service, _| {
                if service.route.holder.is_none() || service.recovery.is_unverified {
                    let copy = crate::service::FileCopy::from_inventory(host, directory);
                    service.files.adopt_copy(copy);
                }
            });
        }
        if inventory.has_revocations() {
            self.admit_users();
        }
        let known = self.keys().copy_revocations();
        self.adopt_revocations(inventory.revocations);
        if self.keys().copy_revocations() != known {
            self.publish_revocations();
            self.invalidate_views();
        }
    }
}
