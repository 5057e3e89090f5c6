//! Restores a backup without taking a version, epoch or generation backward.
//!
//! A restore merges. A service that the map still has keeps its route. One that it lacks is added,
//! and keeps its holder only if that holder confirms that it is still active at the same epoch. An
//! empty map first learns the current holders from the nodes.

use std::{
    collections::{BTreeSet, btree_map::Entry},
    sync::Arc,
};

use splice_api::{
    ApiError, Committed, ErrorCode, HostRegistration, MovePhase, RESTORE_ACTOR, ReshufflePolicy,
    RestoreResult,
};
use splice_proto::id::{Epoch, Generation, MapVersion, MoveId};

use super::{check_range, restore_plan::Change};
use crate::{
    Reply, RouteMap, Topic,
    service::{ActivityQuery, Recovery, ServiceRecord},
    snapshot::decode_parts,
    state::{Adoption, Cluster, Group, RevocationWait},
};

/// Exceeds the versions that a cluster commits between a backup and its restore.
const VERSION_INCREMENT: u64 = splice_api::MIN_RESTORED_VERSION.0;
/// JSON parsers that use doubles are exact below this.
pub(super) const MAX_VERSION: u64 = 1 << 53;

impl RouteMap {
    pub(super) fn restore_backup(&mut self, bytes: &[u8], force: bool) -> Result<Reply, ApiError> {
        let mut result = RestoreResult::default();
        self.check_adopted_backup(bytes)?;
        if let Some(adoption) = &mut self.cluster.adoption {
            (adoption.is_forced, result.applied) = (true, std::mem::take(&mut adoption.losses));
            return Ok(self.build_restore_reply(result));
        }
        let (mut backup, mut services) = decode_parts(bytes, self.format_version())
            .map_err(|error| ApiError::new(ErrorCode::InvalidRequest, error.to_string()))?;
        if self.cluster.is_version_6() && !backup.is_version_6() {
            services.values_mut().for_each(|service| service.assume_files());
        }
        check_range("the backup's version", backup.version.0, 0..=MAX_VERSION)?;
        let is_other_cluster =
            backup.quic_secret != self.cluster.quic_secret || backup.version >= self.version();
        let force = force || !self.cluster.is_version_3();
        if is_other_cluster && !self.services.is_empty() && !force {
            let message = "the backup is of another control cluster, and this one has services. \
                           Takeovers would wait for its gateways, and its services that have moved \
                           or have replicas would restart empty: restore it into an empty cluster, \
                           or use force";
            return Err(ApiError::new(ErrorCode::Refused, message));
        }
        if self.cluster.is_version_5() {
            let own_revocations = self.keys().copy_revocations();
            Arc::make_mut(&mut backup.keys).withdraw_unadmitted_keys(&own_revocations);
        }
        if self.cluster.is_version_4() {
            self.get_keys_mut().extend_revocations_to_backup(&backup.keys);
            // A restored service would wait for each replaced gateway that is still recorded.
            self.prune_removed_gateways();
            if backup.adoption.is_none() {
                let mut map = Self::from_parts(backup, services);
                map.prune_removed_gateways();
                (backup, services) = (map.cluster, map.services);
            }
        }
        self.get_keys_mut().merge_backup(&backup.keys);
        // A template that still exists is kept, so that a removed matchmaker does not return.
        for (name, template) in std::mem::take(&mut backup.templates) {
            if let Entry::Vacant(entry) = self.cluster.templates.entry(name) {
                result.applied.push(format!("add template {}", entry.key()));
                entry.insert(template);
            }
        }

        let mut adoption = backup.adoption.take().unwrap_or_else(|| {
            services.retain(|_, service| !service.is_deleted);
            let (backup_version, quic_secret, policy) =
                (backup.version, backup.quic_secret, backup.policy.clone());
            Box::new(Adoption {
                backup_version,
                quic_secret,
                services,
                policy,
                ..Adoption::default()
            })
        });
        let mut bans = std::mem::take(&mut backup.bans);
        if is_other_cluster {
            self.skip_lost_versions(&backup);
            self.restore_bans(std::mem::take(&mut bans), |_| true);
            self.restore_flows(&mut backup, adoption.services.values().map(|it| &**it));
            self.restore_nodes(backup);
        }
        if is_other_cluster && self.services.is_empty() && !self.cluster.is_version_1() {
            let service_count = adoption.services.len();
            result
                .applied
                .push(format!("add {service_count} services, and adopt every live holder"));
            adoption.is_forced = force;
            if self.cluster.is_version_4() {
                let restored_at_s = self.cluster.time_ms / 1_000;
                self.cluster.revocation_wait =
                    Some(RevocationWait { restored_at_s, restoring_key_id: None });
                // The live QUIC connections depend on it, even if a gateway has registered here.
                self.cluster.quic_secret = adoption.quic_secret.or(self.cluster.quic_secret);
            }
            self.cluster.adoption = Some(adoption);
        } else {
            let changes = self.list_service_changes(&adoption.services);
            let is_missing = |map: &Self, id| map.services.get(&id).is_none_or(|it| it.is_deleted);
            let mut missing_ids: BTreeSet<_> =
                adoption.services.keys().copied().filter(|&id| is_missing(self, id)).collect();
            if force && self.cluster.is_version_4() {
                self.release_changed_urls(&adoption.services);
            }
            for (mut service, mut change) in adoption.services.into_values().zip(changes) {
                // This cluster would still have the record if one of its instances could be running.
                // Without the gateways' inventories, a deposed holder could pass for the current one.
                let may_be_holder = is_other_cluster && service.spec.replicas == 0;
                service.instances.retain(|_| may_be_holder);
                service.mark_trial_unverified();
                if is_other_cluster
                    && !may_be_holder
                    && !self.services.contains_key(&service.id())
                    && let Some(Change { action, .. }) = &mut change
                {
                    action.push_str(", and restart it empty, because it may have failed over");
                }
                match change {
                    Some(change) if change.needs_force && !force => {
                        result.withheld.push(change.action)
                    }
                    Some(Change { action, .. }) => match self.restore_or_skip_service(service) {
                        Ok(()) => result.applied.push(action),
                        Err(error) => result.skipped.push(format!("{action}: {error}")),
                    },
                    None if self.cluster.is_version_3() => {}
                    None => drop(self.restore_or_skip_service(service)),
                }
            }
            missing_ids.retain(|&id| !is_missing(self, id));
            self.restore_bans(bans, |id| id.is_some_and(|id| missing_ids.contains(&id)));
            let policy = adoption.policy.policy.take();
            let action = self.describe_policy_change(policy.as_ref());
            if !force {
                result.withheld.extend(action);
            } else if action.is_some() || !self.cluster.is_version_3() {
                match self.restore_policy(policy) {
                    Ok(()) => result.applied.extend(action),
                    Err(error) => result.skipped.extend(action.map(|it| format!("{it}: {error}"))),
                }
            }
        }
        if is_other_cluster {
            self.fence_lost_history();
            self.invalidate_views();
        }
        Ok(self.build_restore_reply(result))
    }

    /// Fails if an adoption is in progress for a backup other than `bytes`.
    fn check_adopted_backup(&self, bytes: &[u8]) -> Result<(), ApiError> {
        let adoption = self.cluster.adoption.as_ref().filter(|_| self.cluster.is_version_4());
        let Some(adoption) = adoption else { return Ok(()) };
        let identity = decode_parts(bytes, self.format_version()).map(|(backup, _)| {
            let own = (backup.version, backup.quic_secret);
            backup.adoption.map_or(own, |it| (it.backup_version, it.quic_secret))
        });
        if identity == Ok((adoption.backup_version, adoption.quic_secret)) {
            return Ok(());
        }
        let message = format!(
            "the restore of another backup, of map version {}, must finish first. To force that \
             one, pass its file, which is replaced-TIME.backup in the data directory after \
             --force-new-cluster without --backup",
            adoption.backup_version
        );
        Err(ApiError::new(ErrorCode::Refused, message))
    }

    fn build_restore_reply(&self, result: RestoreResult) -> Reply {
        let version = self.version();
        match self.cluster.is_version_3() {
            true => Reply::Restored(RestoreResult { version, ..result }),
            false => Reply::Committed(Committed { version }),
        }
    }

    /// A failure is in the audit trail too.
    pub(super) fn restore_or_skip_service(
        &mut self,
        service: Box<ServiceRecord>,
    ) -> Result<(), ApiError> {
        let subject = format!("service {}", service.spec.name);
        let result = self.restore_service(service);
        self.record_if_skipped(&subject, result.clone());
        result
    }

    pub(super) fn restore_policy(
        &mut self,
        policy: Option<ReshufflePolicy>,
    ) -> Result<(), ApiError> {
        let result = self.replace_policy(policy);
        self.record_if_skipped("the reshuffle policy", result.clone());
        result
    }

    /// Watchers may have applied changes that this map never had, so each needs a snapshot.
    pub(super) fn invalidate_views(&mut self) {
        let version = self.version();
        self.update_groups(|group| {
            group.roster_version = version;
            true
        });
        self.reset_change_logs();
        self.cluster.topics = vec![Topic::All];
    }

    /// Raises the version above any that the lost cluster can have reached.
    fn skip_lost_versions(&mut self, backup: &Cluster) {
        // The version of a restored cluster is a time already. Adding the increment would put it
        // days ahead of the clock, which then separates no restores.
        let elapsed_us = self.cluster.time_ms.saturating_sub(backup.time_ms).saturating_mul(1_000);
        let follows_clock =
            self.cluster.is_version_4() && backup.version.0 >= VERSION_INCREMENT && elapsed_us > 0;
        let increment = if follows_clock { elapsed_us } else { VERSION_INCREMENT };
        // Each epoch and generation took a version of its own, so this bounds them too. The time
        // in microseconds separates two restores of one backup into successive empty clusters.
        let version = (self.version().0)
            .max(backup.version.0 + increment)
            .max(self.cluster.time_ms.saturating_mul(1_000));
        self.raise_version(version);
    }

    pub(super) fn raise_version(&mut self, version: u64) {
        self.cluster.version = MapVersion(version);
        self.cluster.last_move_id = self.cluster.last_move_id.max(version);
    }

    /// Adds the nodes of a backup from another control cluster.
    fn restore_nodes(&mut self, backup: Cluster) {
        if self.cluster.groups.is_empty() && backup.quic_secret.is_some() {
            self.cluster.quic_secret = backup.quic_secret;
        }
        let is_version_4 = self.cluster.is_version_4();
        // Nodes may register with an empty cluster before its restore.
        let restores_settings = is_version_4 && self.services.is_empty();
        if is_version_4 {
            self.cluster.merge_safeguards(backup.copy_safeguards());
            for &service_id in &backup.history.finished_service_ids {
                self.cluster.history.push_finished_service(service_id);
            }
        }
        if restores_settings && self.cluster.outbound.settings.is_empty() {
            self.replace_outbound_settings(backup.outbound.settings.clone());
        }
        let gateways = self.cluster.groups.values_mut().flat_map(|group| &mut group.gateways);
        for peer in gateways.filter(|_| restores_settings).map(|gateway| &mut gateway.peer) {
            peer.is_draining |= backup.drained_expired_gateways.contains(&peer.name);
        }
        for (name, host) in backup.hosts {
            if !self.cluster.hosts.contains_key(&name) {
                // The machine may have rebooted since the backup.
                let result = self
                    .register_host(
                        name.clone(),
                        HostRegistration { origin: None, ..host.registration },
                    )
                    .and_then(|()| self.cordon_host(&name, host.is_cordoned));
                self.record_if_skipped(&format!("host {name}"), result);
                self.cluster.restored_hosts.extend(is_version_4.then_some(name));
            } else if restores_settings && host.is_cordoned {
                let result = self.cordon_host(&name, true);
                self.record_if_skipped(&format!("host {name}"), result);
            }
        }
        for (name, mut restored) in backup.groups {
            let current = self.cluster.groups.get_mut(&name).filter(|_| restores_settings);
            for gateway in current.into_iter().flat_map(|group| &mut group.gateways) {
                gateway.peer.is_draining |= restored.gateways.iter().any(|old| {
                    old.peer.name == gateway.peer.name
                        && old.removed_version.is_none()
                        && old.peer.is_draining
                });
            }
            restored.gateways.retain(|old| self.cluster.get_gateway(&old.peer.name).is_err());
            let group = self.cluster.groups.entry(name).or_insert_with(Group::new);
            group.gateways.append(&mut restored.gateways);
        }
    }

    pub(super) fn restore_service(
        &mut self,
        mut service: Box<ServiceRecord>,
    ) -> Result<(), ApiError> {
        let current = self.services.get(&service.id());
        if current.is_some_and(|current| !current.is_deleted && current.spec == service.spec) {
            return Ok(());
        }
        self.check_spec(service.id(), &service.spec)?;
        if current.is_some() {
            self.update_definition(service.id(), |current, cluster| {
                current.replace_spec(service.spec, cluster);
                if std::mem::take(&mut current.is_deleted) {
                    current.recovery.fence_version = Some(cluster.version);
                }
            });
            return Ok(());
        }
        let cluster = &mut self.cluster;
        service.adopt_holder_files();
        if let Some(copy) = cluster.history.find_deleted_files(service.id()) {
            service.files.adopt_copy(copy.clone());
        }
        service.ownership = Default::default();
        service.forget_replica();
        let trial = service.get_open_trial().filter(|_| cluster.is_version_4());
        service.restart_trial(trial.map(|trial| trial.previous), cluster);
        (service.activation, service.definition_version) = (None, None);
        service.version = cluster.version;
        service.last_epoch = Epoch(cluster.version.0);
        service.last_generation = Generation(cluster.version.0);
        service.forget_recall();
        service.recovery = Recovery { has_unknown_instances: true, ..Recovery::default() };
        // A granted move finishes without control, so its target may be the holder by now.
        service.moves.retain(|record| record.status.phase == MovePhase::Granted);
        for record in &mut service.moves {
            cluster.last_move_id += 1;
            (record.status.move_id, record.status.operation_id) =
                (MoveId(cluster.last_move_id), None);
        }
        if retain_active_instances(&mut service, cluster).is_none() {
            service.instances.clear();
            service.take_over("the restored backup has no usable holder".to_owned(), cluster);
            // A stale gateway may hold waiting clients whose refusals were purged with the record.
            if !cluster.is_version_1() {
                service.ownership.refusals.add_loss(cluster.version, None, &[]);
            }
        }
        self.insert_service(service);
        Ok(())
    }

    pub(super) fn record_if_skipped(&mut self, subject: &str, result: Result<(), ApiError>) {
        if let Err(error) = result {
            self.cluster.record_audit(RESTORE_ACTOR, format!("skip {subject}: {error}"));
        }
    }
}

/// Keeps the holder and a granted target, reserves their addresses, and asks the holder whether it
/// is active. Returns `None` if the service has no holder or an address is taken.
fn retain_active_instances(service: &mut ServiceRecord, cluster: &mut Cluster) -> Option<()> {
    service.instances.retain(|instance| instance.may_be_active);
    let holder_id = service.get_holder()?.id();
    let instances = service.instances.iter().filter(|_| service.has_agent());
    let addresses = instances.flat_map(|instance| {
        instance.addresses.iter().map(|assigned| (&instance.host, assigned.address))
    });
    for (host, address) in addresses.clone() {
        cluster.get_allocator_mut(host).filter(|allocator| allocator.is_free(address))?;
    }
    for (host, address) in addresses {
        cluster.get_allocator_mut(host)?.reserve(address);
    }
    service.recovery.query = Some(ActivityQuery::new(holder_id, cluster));
    service.recovery.is_unverified = true;
    Some(())
}
