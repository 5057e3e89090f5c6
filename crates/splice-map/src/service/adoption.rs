//! Brings a record from a backup up to a route that the lost control cluster committed later.

use splice_api::{
    AddressState, AssignedAddress, DeploymentSummary, Directive, InventoryInstance,
    InventoryService, MoveMode, MoveRequest, ReplicaState, ServiceSummary,
};
use splice_proto::route::{Grant, Placement, Route};

use super::{
    Build, Deployment, InstanceRecord, MoveSchedule, Revision, ServiceRecord,
    replica::ReplicaRecord,
};
use crate::state::{Adoption, Cluster};

/// The label of an instance without an agent that joined after the backup.
const UNKNOWN_HOST: &str = "unknown";
/// The `pid` of a running instance whose agent no longer knows it.
pub(super) const UNKNOWN_PID: u32 = 0;
/// The `move_refusal` of an instance that may run a revision from after the backup.
const UNKNOWN_REVISION: &str =
    "its revision is unknown since a restore, until its agent has answered";
/// The `move_refusal` of an instance that runs a revision from after the backup.
const LOST_REVISION: &str = "the restored backup lacks its revision, and no agent has reported it: \
                             update the service before a forced move";

impl From<&InventoryInstance> for Revision {
    fn from(instance: &InventoryInstance) -> Self {
        let InventoryInstance { command, environment, working_directory, .. } = instance.clone();
        Self { command, environment, working_directory }
    }
}

impl ServiceRecord {
    pub fn build_summary(&self) -> ServiceSummary {
        let (revisions, replication) = (&self.revisions, &self.replication);
        let deployment =
            self.get_unfinished_deployment().or_else(|| revisions.find_reversible_deployment(None));
        ServiceSummary {
            has_agent: self.has_agent(),
            replica_count: self.spec.replicas,
            replica: replication.get_ready_placement().filter(|_| replication.is_in_sync()),
            running_revision_index: revisions.running.revision_index,
            latest_revision_index: revisions.latest_index,
            is_latest_failed: revisions.is_latest_failed,
            fallback_revision_index: self.get_open_trial().map(|it| it.previous.revision_index),
            deployment: deployment.map(|it| DeploymentSummary {
                version: it.version,
                previous_revision_index: it.previous.revision_index,
                revision_index: it.revision_index,
            }),
        }
    }

    /// Returns whether a new process would run the holder's revision.
    pub fn is_revision_known(&self) -> bool {
        !matches!(self.get_move_refusal(), Some(UNKNOWN_REVISION | LOST_REVISION))
    }

    /// Adopts `route`, and the settings in a gateway's `entry`. Returns `None` if no holder remains.
    pub fn adopt_route(
        &mut self,
        route: &Route,
        entry: Option<&InventoryService>,
        adoption: &Adoption,
        cluster: &mut Cluster,
    ) -> Option<()> {
        if !cluster.is_version_4() {
            return self.adopt_instances(route, adoption, cluster);
        }
        let summary = entry.filter(|it| it.route == *route).and_then(|it| it.summary.as_ref());
        // Only the indexes that the backup has mean the same here as in the lost cluster.
        let is_from_backup = self.version < cluster.version;
        let filter_known =
            |index: u32| (is_from_backup && self.revisions.has_index(index)).then_some(index);
        let running_index = summary.and_then(|it| filter_known(it.running_revision_index));
        let latest_index = summary.and_then(|it| filter_known(it.latest_revision_index));
        let backup_fallback = self.get_open_trial().map(|trial| trial.previous);
        let fallback = match summary {
            Some(summary) => summary.fallback_revision_index.and_then(filter_known).map(|index| {
                Build { revision_index: index, ..backup_fallback.unwrap_or(self.revisions.running) }
            }),
            None => backup_fallback.filter(|_| self.route.holder == route.holder),
        };
        let backup_build = Some(self.revisions.running).filter(|_| is_from_backup);
        // The summary replaces the backup's trial, and tells whether that was still open.
        self.trial.take_if(|_| summary.is_some());
        let mut known_ids: Vec<_> = self.instances.iter().map(InstanceRecord::id).collect();
        if let Some(index) = running_index {
            self.revisions.running.revision_index = index;
            known_ids.extend(route.holder.map(|holder| holder.instance_id));
        }
        let result = self.adopt_instances(route, adoption, cluster);
        // An earlier restore may have renumbered the revisions, which the holder's agent shows.
        let is_renumbered =
            running_index.is_some_and(|index| index != self.revisions.running.revision_index);
        let (fallback, latest_index) =
            if is_renumbered { (None, None) } else { (fallback, latest_index) };
        self.restart_trial(fallback.filter(|&it| it != self.revisions.running), cluster);
        if let Some(summary) = summary {
            // A revision that is pending in the backup may have been undone or replaced since.
            let index = latest_index.unwrap_or(self.revisions.running.revision_index);
            self.revert_definition(index, cluster);
            self.revisions.is_latest_failed = summary.is_latest_failed && latest_index.is_some();
            self.spec.replicas = summary.replica_count;
            if let Some(later) =
                summary.deployment.filter(|it| it.version > adoption.backup_version)
            {
                let is_running = later.revision_index == summary.running_revision_index;
                let previous = backup_build.filter(|_| !is_renumbered);
                self.adopt_deployment(later, is_running, previous, latest_index, cluster);
            }
        } else {
            let (revisions, index) = (&self.revisions, self.revisions.running.revision_index);
            let is_known = backup_build.is_some_and(|it| it.revision_index == index)
                || revisions.last_deployment.is_some_and(|it| it.revision_index == index);
            cluster.record_irreversible_deployment((!is_known).then_some(route.version));
        }
        let has_agent = self.has_agent();
        for instance in
            self.instances.iter_mut().filter(|it| has_agent && !known_ids.contains(&it.id()))
        {
            let is_holder = route.holder.is_some_and(|it| it.instance_id == instance.id());
            instance.move_refusal = match adoption.instances.get(&instance.id()) {
                Some((_, listed)) if !listed.command.is_empty() => None,
                _ if is_holder && summary.is_some() => Some(LOST_REVISION.to_owned()),
                Some(_) => None,
                None => Some(UNKNOWN_REVISION.to_owned()),
            };
        }
        result
    }

    /// Records a deployment from after the backup. An undo can reverse it only if it replaced
    /// `backup_build`, and its revision is running or has the backup's `latest_index`.
    fn adopt_deployment(
        &mut self,
        later: DeploymentSummary,
        is_running: bool,
        backup_build: Option<Build>,
        latest_index: Option<u32>,
        cluster: &mut Cluster,
    ) {
        let mut version = later.version;
        let previous = backup_build.filter(|it| it.revision_index == later.previous_revision_index);
        let index = match is_running {
            true => Some(self.revisions.running.revision_index),
            false => latest_index.filter(|&index| index == later.revision_index),
        };
        match previous.zip(index).filter(|(previous, index)| previous.revision_index != *index) {
            Some((previous, revision_index)) => {
                let deployment = Deployment { version, previous, revision_index };
                self.revisions.record_deployment(deployment, cluster);
            }
            None => {
                // An undo of the deployment's other services would leave this one on its revision.
                version.0 += u64::from(is_running);
                cluster.record_irreversible_deployment(Some(version));
            }
        }
    }

    /// Records the build of an instance whose agent has answered after the adoption.
    pub fn adopt_late_instance(&mut self, listed: &InventoryInstance, cluster: &Cluster) {
        let id = listed.instance_id;
        let Some(instance) = self.get_instance(id) else { return };
        let mut build = instance.build;
        match (instance.move_refusal.as_deref(), listed.command.is_empty()) {
            (Some(UNKNOWN_REVISION), true) => {}
            (Some(UNKNOWN_REVISION | LOST_REVISION), false) => {
                // An operator may have updated the service since the restore.
                let pending_index = self.revisions.get_pending_index();
                build = self.adopt_build(listed, build, cluster);
                pending_index.into_iter().for_each(|index| self.revert_definition(index, cluster));
            }
            _ => return,
        }
        if self.is_holder(id) {
            self.revisions.running = build;
        }
        if let Some(instance) = self.get_instance_mut(id) {
            (instance.build, instance.move_refusal) = (build, None);
        }
    }

    /// Keeps the replica at `placement`, which was last known as in sync, if it is live and the
    /// holder is not known to be. It is dropped if the holder answers after all.
    pub fn adopt_replica(
        &mut self,
        placement: Placement,
        adoption: &Adoption,
        cluster: &mut Cluster,
    ) -> Option<()> {
        let Placement { instance_id, private_address, .. } = placement;
        let holder_id = self.get_holder()?.id();
        let has_answered = adoption.answers.contains_key(&holder_id)
            || adoption.instances.contains_key(&holder_id);
        if (has_answered && !adoption.has_ended(holder_id))
            || adoption.has_ended(instance_id)
            || self.route.pending.is_some()
        {
            return None;
        }
        let host = &adoption.answers.get(&instance_id)?.1.host;
        cluster
            .get_allocator_mut(host)
            .filter(|it| it.is_free(private_address))?
            .reserve(private_address);
        let mut record = self.build_instance(placement, host, cluster);
        let listed = adoption.instances.get(&instance_id).map(|(_, listed)| listed);
        if let Some(listed) = listed.filter(|it| !it.command.is_empty()) {
            record.build = self.adopt_build(listed, record.build, cluster);
        }
        let pid = listed.and_then(|it| it.pid).or(Some(UNKNOWN_PID));
        self.instances.push(InstanceRecord { pid, may_be_active: true, ..record });
        self.replication.replica =
            Some(ReplicaRecord::new(placement, ReplicaState::InSync, cluster));
        if placement.epoch < self.holder_epoch {
            self.reserve_promotion_epoch();
        }
        Some(())
    }

    fn adopt_build(
        &mut self,
        listed: &InventoryInstance,
        default: Build,
        cluster: &Cluster,
    ) -> Build {
        Build {
            revision_index: self.adopt_revision(listed.into(), cluster),
            program_digest: listed.program_digest.unwrap_or(default.program_digest),
        }
    }

    /// Replaces the instances with the holder and the target of `route`. Returns `None` if it has
    /// no holder, or if the host of one of them is unknown.
    fn adopt_instances(
        &mut self,
        route: &Route,
        adoption: &Adoption,
        cluster: &mut Cluster,
    ) -> Option<()> {
        let previous_instances = std::mem::take(&mut self.instances);
        self.moves.clear();
        self.recovery.spare_target_id = None;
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
                record.build = self.adopt_build(listed, record.build, cluster);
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
