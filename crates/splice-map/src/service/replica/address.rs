//! Gives a replica a new address after the policy has readdressed its holder.
//!
//! The replica keeps its epoch and stays in sync. Its placement names the new address only once it
//! listens there, and the old one is removed only once it has reported that nothing uses both. So it
//! can be promoted at every step.

use serde::{Deserialize, Serialize};
use splice_api::{AddressPolicy, AddressState, AssignedAddress, Move, MoveMode, OperationKind};
use splice_proto::id::{Epoch, InstanceId};

use crate::{
    service::{InstanceRecord, ServiceRecord},
    state::Cluster,
};

/// The changes of an instance's address while it is a replica.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(crate) struct ReplicaAddress {
    /// Set by its `SupportsReplicaReaddress` report.
    pub is_supported: bool,
    /// The epoch of the address in `first_placement`, if that has changed.
    pub current_epoch: Option<Epoch>,
    change: Option<AddressChange>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct AddressChange {
    /// The epoch of the new address.
    epoch: Epoch,
    /// The epoch of the address that is not in `first_placement`.
    unused_epoch: Epoch,
}

impl InstanceRecord {
    /// Returns the new address that its agent has added, until the change has settled.
    pub fn get_next_address(&self) -> Option<AssignedAddress> {
        let assigned = self.get_address(self.replica_address.change?.epoch)?;
        (assigned.state == AddressState::Assigned).then_some(*assigned)
    }

    pub(in crate::service) fn is_changing_address(&self, epoch: Epoch) -> bool {
        self.replica_address.change.is_some_and(|change| change.epoch == epoch)
    }
}

impl ServiceRecord {
    /// Adds an address to the replica if `completed` is a readdress of the policy. Without a free
    /// address, the replica keeps its own until the next one.
    pub(in crate::service) fn start_replica_readdress(
        &mut self,
        completed: &Move,
        cluster: &mut Cluster,
    ) -> Option<()> {
        let operation = cluster.operations.get(&completed.operation_id?)?;
        let (holder, replica) = (self.get_holder()?, self.get_replica()?);
        let can_start = operation.kind == OperationKind::PolicyRound
            && completed.mode == MoveMode::Readdress
            && self.replication.is_in_sync()
            && [holder, replica].iter().all(|it| it.replica_address.is_supported)
            && replica.addresses.len() == 1
            // `get_address` must tell a promotion's epoch from that of the first address.
            && self.replication.promotion_epoch > replica.first_placement.epoch;
        let (instance_id, host) = can_start.then(|| (replica.id(), replica.host.clone()))?;
        let address = cluster.allocate_address(&host, AddressPolicy::Random, self.id(), None)?;
        self.last_epoch.0 += 1;
        let epoch = self.last_epoch;
        let replica = self.get_instance_mut(instance_id)?;
        replica.addresses.push(AssignedAddress { epoch, address, state: AddressState::Adding });
        replica.replica_address.change = Some(AddressChange { epoch, unused_epoch: epoch });
        Some(())
    }

    /// Directs the holder, the gateways and a promotion to the address of `epoch`, unless the replica
    /// was promoted at the old one.
    pub(in crate::service) fn commit_replica_address(
        &mut self,
        instance_id: InstanceId,
        epoch: Epoch,
    ) -> Option<()> {
        let instance = self.get_instance(instance_id).filter(|_| self.is_replica(instance_id))?;
        let change = instance.replica_address.change.filter(|it| it.unused_epoch == epoch)?;
        let address = instance.get_next_address().filter(|_| change.epoch == epoch)?.address;
        self.replication.replica.as_mut()?.placement.private_address = address;
        let InstanceRecord { first_placement, replica_address, .. } =
            self.get_instance_mut(instance_id)?;
        first_placement.private_address = address;
        let old_epoch = replica_address.current_epoch.replace(epoch);
        let unused_epoch = old_epoch.unwrap_or(first_placement.epoch);
        replica_address.change = Some(AddressChange { epoch, unused_epoch });
        Some(())
    }

    /// Ends the change of `epoch`, and removes the address that the instance does not use.
    pub(in crate::service) fn settle_replica_address(
        &mut self,
        instance_id: InstanceId,
        epoch: Epoch,
    ) -> Option<()> {
        let instance = self.get_instance_mut(instance_id)?;
        let change = instance.replica_address.change.take_if(|change| change.epoch == epoch)?;
        self.set_address_state(instance_id, change.unused_epoch, AddressState::Removing);
        Some(())
    }
}
