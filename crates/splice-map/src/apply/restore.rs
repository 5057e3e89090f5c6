//! Restores a backup without taking a version, epoch or generation backward.
//!
//! A restore merges. A service that the map still has gets the backup's definition and keeps its
//! route. One that it lacks is added, and keeps its holder only if that holder confirms that it is
//! still active at the same epoch.

use splice_api::{AddressState, ApiError, ErrorCode, PolicyUpdate, RESTORE_ACTOR};
use splice_proto::id::{Epoch, Generation, MapVersion};

use super::check_range;
use crate::{
    RouteMap, Topic,
    service::{ActivityQuery, Recovery, ServiceRecord},
    snapshot::decode_parts,
    state::{Cluster, Group},
};

/// Exceeds the versions that a cluster commits between a backup and its restore.
const VERSION_INCREMENT: u64 = 1 << 40;
/// JSON parsers that use doubles are exact below this.
const MAX_VERSION: u64 = 1 << 53;

impl RouteMap {
    pub(super) fn restore_backup(&mut self, bytes: &[u8]) -> Result<(), ApiError> {
        let (mut backup, services) = decode_parts(bytes)
            .map_err(|error| ApiError::new(ErrorCode::InvalidRequest, error.to_string()))?;
        check_range("the backup's version", backup.version.0, 0..=MAX_VERSION)?;

        // Each epoch and generation took a version of its own, so this bounds them too. The time
        // in microseconds separates two restores of one backup into successive empty clusters.
        let version = (self.version().0)
            .max(backup.version.0 + VERSION_INCREMENT)
            .max(self.cluster.time_ms.saturating_mul(1_000));
        self.cluster.version = MapVersion(version);
        self.cluster.last_move_id = self.cluster.last_move_id.max(version);

        let policy = backup.policy.policy.take();
        let is_other_cluster = backup.quic_secret != self.cluster.quic_secret;
        if is_other_cluster {
            self.restore_nodes(backup);
        }
        for mut service in services.into_values().filter(|service| !service.is_deleted) {
            // This cluster would still have the record if one of its instances could be running.
            service.instances.retain(|_| is_other_cluster);
            let subject = format!("service {}", service.spec.name);
            let result = self.restore_service(service);
            self.record_if_skipped(&subject, result);
        }
        let result = self.set_policy(PolicyUpdate { policy, expected_version: None });
        self.record_if_skipped("the reshuffle policy", result.map(drop));

        // Watchers may have applied changes that this map never had, so each needs a snapshot.
        self.update_groups(|group| {
            group.roster_version = MapVersion(version);
            true
        });
        self.reset_change_logs();
        self.cluster.topics = vec![Topic::All];
        Ok(())
    }

    /// Adds the nodes of a backup from another control cluster.
    fn restore_nodes(&mut self, backup: Cluster) {
        if self.cluster.groups.is_empty() && backup.quic_secret.is_some() {
            self.cluster.quic_secret = backup.quic_secret;
        }
        for (name, host) in backup.hosts {
            if !self.cluster.hosts.contains_key(&name) {
                let result = self
                    .register_host(name.clone(), host.registration)
                    .and_then(|()| self.cordon_host(&name, host.is_cordoned));
                self.record_if_skipped(&format!("host {name}"), result);
            }
        }
        for (name, mut restored) in backup.groups {
            restored.gateways.retain(|old| self.cluster.get_gateway(&old.peer.name).is_err());
            let group = self.cluster.groups.entry(name).or_insert_with(Group::new);
            group.gateways.append(&mut restored.gateways);
        }
    }

    fn restore_service(&mut self, mut service: Box<ServiceRecord>) -> Result<(), ApiError> {
        self.check_spec(service.id(), &service.spec)?;
        if self.services.contains_key(&service.id()) {
            self.update_definition(service.id(), |current, cluster| {
                current.spec = service.spec;
                if std::mem::take(&mut current.is_deleted) {
                    current.recovery.fence_version = Some(cluster.version);
                }
            });
            return Ok(());
        }
        let cluster = &mut self.cluster;
        service.last_epoch = Epoch(cluster.version.0);
        service.last_generation = Generation(cluster.version.0);
        service.recovery = Recovery { has_unknown_instances: true, ..Recovery::default() };
        service.route.pending = None;
        service.moves.clear();
        if retain_only_holder(&mut service, cluster).is_none() {
            service.instances.clear();
            service.take_over("the restored backup has no usable holder".to_owned(), cluster);
        }
        self.insert_service(service);
        Ok(())
    }

    fn record_if_skipped(&mut self, subject: &str, result: Result<(), ApiError>) {
        if let Err(error) = result {
            self.cluster.record_audit(RESTORE_ACTOR, format!("skip {subject}: {error}"));
        }
    }
}

/// Reserves the holder's address and asks it whether it is active. Returns `None` if the service
/// has no holder or the address is taken.
fn retain_only_holder(service: &mut ServiceRecord, cluster: &mut Cluster) -> Option<()> {
    let placement = service.route.holder?;
    let mut holder = service.get_holder()?.clone();
    if service.has_agent() {
        cluster.get_allocator_mut(&holder.host)?.reserve(placement.private_address).then_some(())?;
    }
    holder.addresses.retain(|assigned| {
        assigned.epoch == placement.epoch && assigned.state == AddressState::Assigned
    });
    service.recovery.query = Some(ActivityQuery::new(holder.id(), cluster));
    service.instances = vec![holder];
    Some(())
}
