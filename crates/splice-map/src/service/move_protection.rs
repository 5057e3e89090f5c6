//! Keeps a service protected through a move. The source keeps its replica until the release, and the
//! target has its own, the next replica, from the admission on.
//!
//! A target stages only after its replica has stored the checkpoint. So a next replica that control
//! has listed throughout the grant can be promoted as soon as the move is complete.

use splice_api::{AddressPolicy, Directive, MoveMode, OperationKind, ReplicaState};
use splice_proto::{
    id::{Epoch, InstanceId},
    route::Placement,
};

use super::{InstanceRecord, Location, MoveRecord, ServiceRecord, replica::ReplicaRecord};
use crate::state::Cluster;

impl InstanceRecord {
    fn supports_move_protection(&self) -> bool {
        self.can_checkpoint_in_move.is_some() && self.replica_support == Some(Ok(()))
    }
}

impl ServiceRecord {
    /// Returns whether a target of `record` that does not start may cost the replica. The cause may
    /// be an outage in which no other replica starts either, so the policy and rebalancing keep it,
    /// unless the holder must leave its host.
    pub fn can_displace_replica(&self, record: &MoveRecord, cluster: &Cluster) -> bool {
        let operation = record.status.operation_id.and_then(|id| cluster.operations.get(&id));
        let is_automatic = operation.is_some_and(|it| {
            matches!(it.kind, OperationKind::PolicyRound | OperationKind::Rebalance)
        });
        record.request.mode == MoveMode::Move && (!is_automatic || self.must_holder_leave())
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

    pub(super) fn fail_next_replica(&mut self) {
        if let Some(replica) = self.get_next_replica() {
            self.replication.add_failed_host(replica.host.clone());
        }
        self.drop_next_replica();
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
        if !self.prepare_next_replica(target) || is_unconfirmed {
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
            Some(ReplicaRecord { placement, .. }) => {
                let replica = ReplicaRecord::new(placement, ReplicaState::InSync, cluster);
                self.replication.replica = Some(ReplicaRecord { is_unconfirmed: true, ..replica });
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
