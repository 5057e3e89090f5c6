//! Brings a record from a backup up to a route that the lost control cluster committed later.

use splice_api::{
    AddressState, AssignedAddress, Directive, InventoryInstance, MoveMode, MoveRequest,
};
use splice_proto::route::{Grant, Placement, Route};

use super::{InstanceRecord, MoveSchedule, Revision, ServiceRecord};
use crate::state::{Adoption, Cluster};

/// The label of an instance without an agent that joined after the backup.
const UNKNOWN_HOST: &str = "unknown";
/// The `pid` of a running instance whose agent no longer knows it.
pub(super) const UNKNOWN_PID: u32 = 0;

impl From<&InventoryInstance> for Revision {
    fn from(instance: &InventoryInstance) -> Self {
        let InventoryInstance { command, environment, working_directory, .. } = instance.clone();
        Self { command, environment, working_directory }
    }
}

impl ServiceRecord {
    /// Replaces the instances with the holder and the target of `route`. Returns `None` if it has
    /// no holder, or if the host of one of them is unknown.
    pub fn adopt_route(
        &mut self,
        route: &Route,
        adoption: &Adoption,
        cluster: &mut Cluster,
    ) -> Option<()> {
        let previous_instances = std::mem::take(&mut self.instances);
        self.moves.clear();
        self.route = Route { pending: None, ..route.clone() };
        let holder = route.holder?;
        self.holder_epoch = holder.epoch;
        for placement in [holder].into_iter().chain(route.pending.map(|grant| grant.target)) {
            self.adopt_placement(placement, &previous_instances, adoption, cluster)?;
        }
        self.revisions.running = self.get_holder()?.build;
        self.adopt_replicas(adoption);
        route.pending.map_or(Some(()), |grant| self.adopt_grant(holder, grant, cluster))
    }

    /// Keeps the protection of a service that has asked for a replica since the backup.
    pub fn adopt_replicas(&mut self, adoption: &Adoption) {
        let answer = self.route.holder.and_then(|it| adoption.answers.get(&it.instance_id));
        if self.has_agent() && answer.is_some_and(|(_, answer)| answer.is_replicated) {
            self.spec.replicas = self.spec.replicas.max(1);
        }
    }

    fn adopt_placement(
        &mut self,
        placement: Placement,
        previous_instances: &[InstanceRecord],
        adoption: &Adoption,
        cluster: &Cluster,
    ) -> Option<()> {
        let Placement { instance_id, epoch, private_address: address, .. } = placement;
        if self.get_instance(instance_id).is_none() {
            let listed = adoption.instances.get(&instance_id);
            let mut record =
                match previous_instances.iter().find(|previous| previous.id() == instance_id) {
                    Some(previous) => previous.clone(),
                    None => {
                        let answer = adoption.answers.get(&instance_id).map(|(_, it)| &it.host);
                        let host = listed.map(|(host, _)| host).or(answer).map(String::as_str);
                        let host = host.or_else(|| self.infer_host(placement, cluster))?;
                        self.build_instance(placement, host, cluster)
                    }
                };
            if let Some((_, listed)) = listed.filter(|(_, it)| !it.command.is_empty()) {
                record.build.revision_index = self.adopt_revision(listed.into(), cluster);
                record.build.program_digest =
                    listed.program_digest.unwrap_or(record.build.program_digest);
            }
            let pid = record.pid.or(listed.and_then(|(_, instance)| instance.pid));
            self.instances.push(InstanceRecord {
                addresses: Vec::new(),
                directive: Directive::Run,
                pid: pid.or(Some(UNKNOWN_PID)),
                may_be_active: true,
                ..record
            });
        }
        let assigned = AssignedAddress { epoch, address, state: AddressState::Assigned };
        self.get_instance_mut(instance_id)?.addresses.push(assigned);
        Some(())
    }

    /// An address names its host unless hosts share its pool.
    fn infer_host<'a>(&self, placement: Placement, cluster: &'a Cluster) -> Option<&'a str> {
        if !self.has_agent() {
            return Some(UNKNOWN_HOST);
        }
        let mut hosts = (cluster.hosts.iter())
            .filter(|(_, host)| host.registration.pool.contains(placement.private_address));
        hosts.next().filter(|_| hosts.next().is_none()).map(|(name, _)| name.as_str())
    }

    fn adopt_grant(
        &mut self,
        source: Placement,
        grant: Grant,
        cluster: &mut Cluster,
    ) -> Option<()> {
        let Grant { target, force, .. } = grant;
        let mode = if target.instance_id == source.instance_id {
            MoveMode::Readdress
        } else {
            MoveMode::Move
        };
        let request =
            MoveRequest { service: self.spec.name.clone(), mode, force, ..MoveRequest::default() };
        let move_id = self.enqueue_move(request, MoveSchedule::default(), cluster);
        self.start_attempt(move_id, source, target, cluster)?;
        self.grant_move(target.epoch, cluster)
    }
}
