//! Keeps a service protected through a move. The source keeps its replica until the release, and the
//! target has its own, the next replica, from the admission on.
//!
//! A target stages only after its replica has stored the checkpoint. So a next replica that control
//! has listed throughout the grant can be promoted as soon as the move is complete.
//!
//! [`ServiceRecord::must_keep_protection`] alone decides whether a move may do without either replica.

use std::collections::BTreeSet;

use splice_api::{AddressPolicy, Directive, MoveMode, OperationKind, ReplicaState};
use splice_proto::{
    id::{Epoch, InstanceId},
    route::Placement,
};

use super::{InstanceRecord, Location, MoveRecord, ServiceRecord, replica::ReplicaRecord};
use crate::state::Cluster;

/// Ends the reason of an attempt that would have cost the service its protection.
const FORCE_HINT: &str = "only a forced move gives up the replica";

impl Cluster {
    /// Returns whether two uncordoned hosts, live or not, could take a holder and its replica.
    pub fn has_hosts_for_replica(&self) -> bool {
        let domains = self.hosts.values().map(|it| &it.registration.failure_domain);
        let has_domains = domains.collect::<BTreeSet<_>>().len() > 1;
        let mut hosts = self.hosts.values().filter(|host| !host.is_cordoned);
        let Some(first) = hosts.next() else { return false };
        let domain = &first.registration.failure_domain;
        hosts
            .any(|it| !has_domains || domain.is_none() || it.registration.failure_domain != *domain)
    }
}

impl InstanceRecord {
    fn supports_move_protection(&self) -> bool {
        self.can_checkpoint_in_move.is_some() && self.replica_support == Some(Ok(()))
    }
}

impl ServiceRecord {
    /// Returns whether `record` must wait or abort rather than leave the service without a replica.
    ///
    /// That does not hold if staying costs more: the holder has a deadline or reaches no gateway. Nor
    /// does it hold for an evacuation that leaves no two hosts, because no wait would protect that.
    pub fn must_keep_protection(&self, record: &MoveRecord, cluster: &Cluster) -> bool {
        self.needs_next_replica()
            && self.replication.is_in_sync()
            && !record.request.force
            && !self.is_holder_departing()
            && (!self.must_holder_leave() || cluster.has_hosts_for_replica())
    }

    pub fn is_holder_departing(&self) -> bool {
        self.moves.iter().filter_map(|it| it.departure).any(|it| self.is_holder(it.instance_id))
    }

    /// Returns the active move, if it starts a new instance and must keep the protection.
    pub fn get_protected_move(&self, cluster: &Cluster) -> Option<&MoveRecord> {
        self.get_active_move().filter(|record| {
            cluster.is_version_5()
                && record.request.mode == MoveMode::Move
                && self.must_keep_protection(record, cluster)
        })
    }

    /// Returns why the attempt of a protected move, whose target is ready, cannot be protected.
    fn find_protection_gap(&self, cluster: &Cluster) -> Option<String> {
        self.get_protected_move(cluster)?;
        let Some(next_replica) = self.get_next_replica() else {
            return Some("the target has no replica".to_owned());
        };
        let instances = [self.get_successor()?, next_replica, self.get_replica()?];
        if self.get_holder()?.can_checkpoint_in_move == Some(false) {
            return Some("the service needs Options::checkpoints_during_moves".to_owned());
        }
        instances.into_iter().find_map(|instance| {
            let cause = match instance.replica_support.as_ref()? {
                Err(refusal) => refusal,
                Ok(()) if instance.supports_move_protection() => return None,
                Ok(()) => "its SDK is too old",
            };
            Some(format!("the instance on host {} cannot replicate: {cause}", instance.host))
        })
    }

    /// Ends the attempt of a protected move that has lost its next replica, or can have none.
    pub(super) fn abandon_unprotected_attempt(&mut self, cluster: &mut Cluster) -> Option<()> {
        let target = match self.route.pending {
            Some(grant) => Some(grant.target).filter(|_| !grant.cancel_requested),
            None => self.get_ungranted_target(),
        }?;
        let reason = format!("{}; {FORCE_HINT}", self.find_protection_gap(cluster)?);
        self.abandon_attempt(target.epoch, reason, cluster)
    }

    /// Returns whether a target of `record` that does not start may cost the replica. The cause may
    /// be an outage in which no other replica starts either, so the policy and rebalancing keep it,
    /// unless the holder must leave its host.
    pub fn can_displace_replica(&self, record: &MoveRecord, cluster: &Cluster) -> bool {
        let operation = record.status.operation_id.and_then(|id| cluster.operations.get(&id));
        let is_automatic = operation.is_some_and(|it| {
            matches!(it.kind, OperationKind::PolicyRound | OperationKind::Rebalance)
        });
        record.request.mode == MoveMode::Move
            && (!is_automatic || self.must_holder_leave())
            && !(cluster.is_version_5() && self.must_keep_protection(record, cluster))
    }

    /// Returns whether the replica is all that survives the holder's deadline if no target starts.
    pub fn is_replica_last_resort(&self) -> bool {
        self.get_deadline_move().is_some() && self.replication.is_in_sync()
    }

    /// Frees the lock or the capacity that a target needs and the replica has. A terminating holder
    /// fails over instead, because its target may still not start.
    pub(super) fn displace_replica(&mut self, cluster: &mut Cluster) {
        if self.is_replica_last_resort() {
            let reason = match self.get_terminating_move() {
                Some(_) => "the holder got SIGTERM, and no target has started",
                None => "the holder's host shuts down, and no target has started",
            };
            self.promote_replica(reason, cluster);
        } else {
            self.release_replica(cluster);
        }
    }

    /// Returns whether the holder has a deadline, or its host is being evacuated.
    fn must_holder_leave(&self) -> bool {
        self.get_holder().is_some_and(|holder| {
            self.get_deadline_move().is_some()
                || self.moves.iter().any(|it| it.evacuated_host.as_ref() == Some(&holder.host))
        })
    }

    pub fn get_next_replica(&self) -> Option<&InstanceRecord> {
        self.get_instance(self.replication.next_replica.as_ref()?.placement.instance_id)
    }

    pub fn is_next_replica(&self, instance_id: InstanceId) -> bool {
        self.get_next_replica().is_some_and(|replica| replica.id() == instance_id)
    }

    pub fn is_any_replica(&self, instance_id: InstanceId) -> bool {
        self.is_replica(instance_id) || self.is_next_replica(instance_id)
    }

    /// Returns whether the target of a move should get a replica.
    pub fn needs_next_replica(&self) -> bool {
        self.is_replicated()
            && self.get_holder().is_some_and(InstanceRecord::supports_move_protection)
    }

    /// Stops the next replica. Raising `dropped_epoch` to its epoch would open the source's gate.
    pub fn drop_next_replica(&mut self) {
        if let Some(replica) = self.replication.next_replica.take() {
            self.replication.gated_ids.extend(self.route.pending.map(|it| it.target.instance_id));
            self.deactivate_instance(replica.placement.instance_id, Directive::Stop);
        }
    }

    /// Stops the next replica. A protected move then tries again, and avoids that replica's host.
    pub(super) fn fail_next_replica(&mut self, reason: &str, cluster: &mut Cluster) -> Option<()> {
        let host = self.get_next_replica()?.host.clone();
        self.replication.add_failed_host(host.clone());
        self.drop_next_replica();
        let record = self.get_protected_move(cluster)?;
        let (move_id, epoch) = (record.id(), record.target()?.epoch);
        let failed_hosts = record.failed_hosts.iter().cloned().chain([host.clone()]).collect();
        let reason = format!("the target's replica on host {host} failed: {reason}; {FORCE_HINT}");
        self.abandon_attempt(epoch, reason, cluster);
        // The target's host is not at fault.
        self.get_move_mut(move_id)?.failed_hosts = failed_hosts;
        Some(())
    }

    pub(super) fn launch_next_replica(&mut self, host: &str, cluster: &mut Cluster) -> Option<()> {
        let can_launch = self.needs_next_replica()
            && self.route.pending.is_none()
            && self.replication.next_replica.is_none();
        let build = self.get_successor().filter(|target| can_launch && target.host != host)?.build;
        let placement = self.add_instance(Location::Host(host), AddressPolicy::Random, cluster)?;
        self.get_instance_mut(placement.instance_id)?.build = build;
        self.replication.next_replica =
            Some(ReplicaRecord::new(placement, ReplicaState::Starting, cluster));
        Some(())
    }

    /// Returns whether the replica stays at the admission of `record`. A target that has failed to
    /// start on its host may need a port or a lock that the replica has.
    pub(super) fn can_start_target_beside_replica(
        &self,
        record: &MoveRecord,
        cluster: &Cluster,
    ) -> bool {
        let failed_hosts = &self.recovery.start_failure_hosts;
        self.needs_next_replica()
            && self.get_replica().is_some_and(|replica| {
                !failed_hosts.contains(&replica.host) || !self.can_displace_replica(record, cluster)
            })
    }

    /// Gives up the replicas that cannot follow the move to `target`, which is ready. Returns whether
    /// the move may be granted.
    pub(super) fn prepare_replicas(&mut self, target: Placement, cluster: &Cluster) -> bool {
        if !cluster.is_version_4() {
            return !self.replication.is_in_sync();
        }
        let is_unconfirmed = self.replication.replica.as_ref().is_some_and(|it| it.is_unconfirmed);
        if self.find_protection_gap(cluster).is_some()
            || !self.prepare_next_replica(target)
            || is_unconfirmed
        {
            return false;
        }
        let can_keep_replica = self.replication.is_in_sync()
            && self.get_replica().is_some_and(InstanceRecord::supports_move_protection)
            && (self.get_holder().and_then(|holder| holder.can_checkpoint_in_move))
                .is_some_and(|can_checkpoint| can_checkpoint || self.is_holder(target.instance_id));
        if !can_keep_replica {
            self.release_replica(cluster);
        }
        self.replication.get_query().is_none()
    }

    /// Returns whether `target` can relay to the next replica, or has none.
    fn prepare_next_replica(&mut self, target: Placement) -> bool {
        let Some(instances) = self.get_next_replica().zip(self.get_instance(target.instance_id))
        else {
            return true;
        };
        let instances = <[_; 2]>::from(instances);
        if instances.iter().any(|it| it.replica_support.is_some() && !it.supports_move_protection())
        {
            self.drop_next_replica();
            return true;
        }
        instances.iter().all(|it| it.pid.is_some() && it.supports_move_protection())
    }

    /// Records the next replica's request for its promotion, so that an isolated target cannot drop it
    /// after the move. The reporter may discard the copy that follows the move as a repetition.
    pub(super) fn record_early_promotion_request(&mut self, cluster: &Cluster) {
        if let Some(replica) = &mut self.replication.next_replica {
            replica.promotion_requested_at_ms = cluster.is_version_5().then_some(cluster.time_ms);
        }
    }

    /// Replaces the source's replica with the target's, because the source has released.
    pub(super) fn replace_replica(&mut self, cluster: &Cluster) {
        if !cluster.is_version_4() {
            return;
        }
        // A replica that was promoted meanwhile has stored the release, and never activates.
        if let Some((deposed_id, promoted)) =
            self.replication.deposed_id.take().zip(self.route.holder)
        {
            self.deactivate_instance(deposed_id, Directive::Stop);
            self.deactivate_instance(promoted.instance_id, Directive::Stop);
        }
        self.drop_replica();
        match self.replication.next_replica.take() {
            Some(ReplicaRecord { placement, promotion_requested_at_ms, .. }) => {
                self.replication.replica = Some(ReplicaRecord {
                    is_unconfirmed: true,
                    promotion_requested_at_ms,
                    ..ReplicaRecord::new(placement, ReplicaState::InSync, cluster)
                });
            }
            // The target may wait for a next replica that was dropped during the grant.
            None => self.replication.dropped_epoch = self.last_epoch,
        }
    }

    /// Gateways ignore a promoted replica whose epoch is below that of a readdress.
    pub(super) fn reserve_promotion_epoch(&mut self) {
        self.last_epoch.0 += 1;
        self.replication.promotion_epoch = self.last_epoch;
    }

    pub(super) fn confirm_replica(&mut self, epoch: Epoch) {
        if let Some(replica) = self.replication.find_replica(epoch)
            && std::mem::take(&mut replica.is_unconfirmed)
        {
            self.replication.failed_hosts.clear();
            self.replication.last_failure = None;
        }
    }
}
