//! What each instance of a service is for.

use splice_api::Directive;
use splice_proto::id::InstanceId;

use super::{InstanceRecord, ServiceRecord};

/// The route and the replication record name the instances that have a role. It is not stored a
/// second time, so it cannot disagree with them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum InstanceRole {
    /// It has the service's state and clients.
    Holder,
    /// It is meant to become the holder: the target of a move, or a generation's first instance.
    Candidate,
    /// It stores the holder's checkpoints.
    Replica,
    /// It will store the checkpoints of the candidate.
    NextReplica,
    /// It tests a quarantined host while the holder is missing, and never activates.
    Probe,
    /// A second candidate, which only a leader of release 0.4.0 starts.
    SpareTarget,
    /// It has released the service, or is told to stop.
    Retiring,
}

impl ServiceRecord {
    pub fn get_role(&self, instance: &InstanceRecord) -> InstanceRole {
        match instance.id() {
            _ if instance.directive != Directive::Run => InstanceRole::Retiring,
            id if self.is_holder(id) => InstanceRole::Holder,
            id if self.is_replica(id) => InstanceRole::Replica,
            id if self.is_next_replica(id) => InstanceRole::NextReplica,
            id if self.recovery.probe_id == Some(id) => InstanceRole::Probe,
            id if self.is_spare_target(id) => InstanceRole::SpareTarget,
            _ => InstanceRole::Candidate,
        }
    }

    /// Returns `None` if the instance `instance_id` has exited.
    pub fn find_role(&self, instance_id: InstanceId) -> Option<InstanceRole> {
        self.get_instance(instance_id).map(|instance| self.get_role(instance))
    }

    /// Returns the instance whose role is [`InstanceRole::Candidate`].
    pub fn get_successor(&self) -> Option<&InstanceRecord> {
        self.instances.iter().find(|instance| self.get_role(instance) == InstanceRole::Candidate)
    }
}
