//! Instances and the addresses that they occupy.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{AddressPolicy, AddressState, AssignedAddress, Directive, Instance, Launch};
use splice_proto::{
    id::{Epoch, InstanceId, LinkSecret, MapVersion},
    route::Placement,
};

use super::{
    Build, ServiceRecord,
    adoption::UNKNOWN_PID,
    forced_takeover::ForcedTakeover,
    refusals::{MoveBlocker, TargetRefusal},
    replica::ReplicaAddress,
};
use crate::{Since2, Since3, Since4, Since5, Stored, state::Cluster};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct InstanceRecord {
    /// The placement that it was started for. Only a replica's readdress changes its address.
    #[serde(with = "As::<Stored>")]
    pub first_placement: Placement,
    pub host: String,
    #[serde(with = "As::<Vec<Stored>>")]
    pub addresses: Vec<AssignedAddress>,
    #[serde(with = "As::<Stored>")]
    pub directive: Directive,
    /// Set by its `Ready` report.
    pub pid: Option<u32>,
    /// Set by its `RefusesMoves` report.
    pub move_refusal: Option<String>,
    /// It rejects every gateway that was removed at or before this version.
    pub roster_version: MapVersion,
    /// It is or was the holder, a granted target or a replica, and has neither released nor stopped.
    pub may_be_active: bool,
    pub launched_at_ms: u64,
    /// The version of the latest refusals that it has reported.
    #[serde(with = "As::<Since2>")]
    pub refusals_version: MapVersion,
    #[serde(with = "As::<Since2>")]
    pub build: Build,
    /// Set by its `ReplicaSupport` report. The error is why it cannot replicate.
    #[serde(with = "As::<Since3>")]
    pub replica_support: Option<Result<(), String>>,
    /// Set by its `MoveProtection` report, which release 0.3.0 does not send.
    #[serde(with = "As::<Since4>")]
    pub can_checkpoint_in_move: Option<bool>,
    /// The epoch in which it became the holder at its first address, if it was a replica.
    #[serde(with = "As::<Since4>")]
    pub promotion_epoch: Option<Epoch>,
    /// The time from its launch to its `Ready` report.
    #[serde(with = "As::<Since4>")]
    pub start_duration_ms: Option<u64>,
    /// It has reported an extended redirect, which control has not ended.
    #[serde(with = "As::<Since4>")]
    pub is_redirect_extended: bool,
    #[serde(with = "As::<Since5>")]
    pub move_blocker: Option<MoveBlocker>,
    #[serde(with = "As::<Since5>")]
    pub target_refusal: Option<TargetRefusal>,
    /// It was launched by a forced move, as the first instance of the next generation.
    #[serde(with = "As::<Since5>")]
    pub takeover: Option<ForcedTakeover>,
    /// Set by its `MovesAsImage` report.
    #[serde(with = "As::<Since5>")]
    pub moves_as_image: bool,
    #[serde(with = "As::<Since5>")]
    pub(super) replica_address: ReplicaAddress,
    /// Set by its `RunsAdapter` report.
    #[serde(with = "As::<Since5<Option<Stored>>>")]
    pub adapter: Option<splice_api::AdapterProgram>,
    #[serde(with = "As::<crate::Since6<Stored>>")]
    pub(super) directory_status: splice_api::DirectoryStatus,
    /// The epochs that recalls have given it, each with the epoch of its address.
    #[serde(with = "As::<crate::Since6>")]
    pub(super) address_aliases: Vec<(Epoch, Epoch)>,
}

/// Where a new instance runs.
pub(crate) enum Location<'a> {
    /// On a registered host, at an address from its pool.
    Host(&'a str),
    /// Wherever an orchestrator started it.
    Joined { host: &'a str, address: SocketAddr },
}

impl InstanceRecord {
    pub fn id(&self) -> InstanceId {
        self.first_placement.instance_id
    }

    pub fn get_address(&self, epoch: Epoch) -> Option<&AssignedAddress> {
        let alias = self.address_aliases.iter().find(|(alias, _)| *alias == epoch);
        let epoch = alias.map_or(epoch, |(_, address_epoch)| *address_epoch);
        let find_address = |epoch| self.addresses.iter().find(|assigned| assigned.epoch == epoch);
        // An agent would remove an address whose epoch changes, so a promotion leaves that as it is.
        let is_promotion = self.promotion_epoch == Some(epoch);
        let first_epoch = self.replica_address.current_epoch.unwrap_or(self.first_placement.epoch);
        find_address(epoch).or(find_address(first_epoch).filter(|_| is_promotion))
    }

    /// Makes `alias` name the address that it has in `epoch`, in place of any earlier alias.
    pub(super) fn add_address_alias(&mut self, alias: Epoch, epoch: Epoch) -> Option<()> {
        let address_epoch = self.get_address(epoch)?.epoch;
        self.address_aliases.retain(|(_, aliased)| {
            *aliased != address_epoch && self.addresses.iter().any(|it| it.epoch == *aliased)
        });
        self.address_aliases.push((alias, address_epoch));
        Some(())
    }

    /// Returns whether it occupies an address at which it will never serve again.
    pub fn is_reclaimable(&self) -> bool {
        self.directive != Directive::Run && !self.may_be_active && !self.addresses.is_empty()
    }

    /// Returns whether its agent would see no difference from `other`.
    pub fn has_equal_view(&self, other: &Self) -> bool {
        (self.id(), self.directive, self.pid) == (other.id(), other.directive, other.pid)
            && self.addresses == other.addresses
            && self.build == other.build
            && self.directory_status == other.directory_status
            && self.is_redirect_extended == other.is_redirect_extended
    }
}

impl ServiceRecord {
    /// Commits a new instance. Returns `None` if the host has no free address.
    pub fn add_instance(
        &mut self,
        location: Location,
        policy: AddressPolicy,
        cluster: &mut Cluster,
    ) -> Option<Placement> {
        let (host, address) = match location {
            Location::Host(host) => (host, self.allocate_address(host, policy, cluster)?),
            Location::Joined { host, address } => (host, address),
        };
        let instance_id = InstanceId(cluster.random.draw_id());
        let placement = self.issue_placement(instance_id, address, cluster);
        self.instances.reserve_exact(1);
        self.instances.push(self.build_instance(placement, host, cluster));
        Some(placement)
    }

    pub(super) fn build_instance(
        &self,
        placement: Placement,
        host: &str,
        cluster: &Cluster,
    ) -> InstanceRecord {
        let (address, state) = (placement.private_address, AddressState::Assigned);
        InstanceRecord {
            first_placement: placement,
            host: host.to_owned(),
            addresses: vec![AssignedAddress { epoch: placement.epoch, address, state }],
            directive: Directive::Run,
            pid: None,
            move_refusal: None,
            roster_version: cluster.get_group(self.spec.group_name()).roster_version,
            may_be_active: false,
            refusals_version: MapVersion(0),
            launched_at_ms: cluster.time_ms,
            build: self.revisions.running,
            replica_support: None,
            can_checkpoint_in_move: None,
            promotion_epoch: None,
            start_duration_ms: None,
            is_redirect_extended: false,
            move_blocker: None,
            target_refusal: None,
            takeover: None,
            moves_as_image: false,
            adapter: None,
            directory_status: Default::default(),
            address_aliases: Vec::new(),
            replica_address: ReplicaAddress::default(),
        }
    }

    /// Gives the holder a second address. Returns `None` if its host has no free address.
    pub fn add_holder_address(
        &mut self,
        policy: AddressPolicy,
        cluster: &mut Cluster,
    ) -> Option<Placement> {
        let holder = self.get_holder()?;
        let address = self.allocate_address(&holder.host, policy, cluster)?;
        let placement = self.issue_placement(holder.id(), address, cluster);
        let assigned =
            AssignedAddress { epoch: placement.epoch, address, state: AddressState::Adding };
        self.get_instance_mut(placement.instance_id)?.addresses.push(assigned);
        if self.replication.replica.is_some() && cluster.is_version_4() {
            self.reserve_promotion_epoch();
        }
        Some(placement)
    }

    pub fn set_address_state(&mut self, id: InstanceId, epoch: Epoch, state: AddressState) {
        let Some(instance) = self.get_instance_mut(id) else { return };
        let epoch = instance.get_address(epoch).map_or(epoch, |assigned| assigned.epoch);
        for assigned in instance.addresses.iter_mut().filter(|assigned| assigned.epoch == epoch) {
            assigned.state = state;
        }
    }

    /// Returns those addresses of an instance that match `predicate` to their pool.
    pub fn free_addresses(
        &mut self,
        instance_id: InstanceId,
        cluster: &mut Cluster,
        predicate: impl Fn(&AssignedAddress) -> bool,
    ) {
        let (service_id, has_agent) = (self.id(), self.has_agent());
        let Some(instance) = self.get_instance_mut(instance_id).filter(|_| has_agent) else {
            return;
        };
        for assigned in instance.addresses.extract_if(.., |assigned| predicate(assigned)) {
            cluster.free_address(&instance.host, assigned.address, service_id);
        }
    }

    /// Ends an instance that is known never to be active again.
    pub fn deactivate_instance(&mut self, instance_id: InstanceId, directive: Directive) {
        if let Some(instance) = self.get_instance_mut(instance_id) {
            instance.may_be_active = false;
            if instance.directive == Directive::Run {
                instance.directive = directive;
            }
        }
    }

    pub fn describe_placement(&self, placement: Placement) -> Option<Instance> {
        self.get_instance(placement.instance_id).map(|instance| Instance {
            instance_id: placement.instance_id,
            host: instance.host.clone(),
            private_address: placement.private_address,
            pid: instance.pid.filter(|&pid| pid != UNKNOWN_PID),
        })
    }

    pub fn describe_launch(&self, instance: &InstanceRecord, cluster: &Cluster) -> Launch {
        Launch {
            service_name: self.spec.name.clone(),
            service_id: self.id(),
            host: instance.host.clone(),
            generation: instance
                .takeover
                .as_ref()
                .map_or(self.route.generation, |it| it.generation),
            placement: instance.first_placement,
            is_move_target: self.route.holder.is_some() && instance.takeover.is_none(),
            adapter: self.find_continued_adapter(instance).cloned(),
            is_replica: self.is_any_replica(instance.id()),
            roster: cluster.get_roster(self.spec.group_name()),
        }
    }

    fn allocate_address(
        &self,
        host: &str,
        policy: AddressPolicy,
        cluster: &mut Cluster,
    ) -> Option<SocketAddr> {
        let previous_address = self.previous_holder.as_ref().map(|holder| holder.private_address);
        cluster.allocate_address(host, policy, self.id(), previous_address)
    }

    fn issue_placement(
        &mut self,
        instance_id: InstanceId,
        private_address: SocketAddr,
        cluster: &mut Cluster,
    ) -> Placement {
        self.last_epoch.0 += 1;
        let link_secret = LinkSecret(cluster.random.draw_id());
        Placement { epoch: self.last_epoch, instance_id, private_address, link_secret }
    }
}
