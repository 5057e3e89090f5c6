//! Tracks which host has the current copy of a service's working directory.
//!
//! That is the directory of the last instance that has served. From a move's grant on, its target
//! may serve before control hears of it. The target's directory is therefore a *candidate*, until
//! the target has reported its activation, or its agent has said what it has left.

use serde::{Deserialize, Serialize};
use splice_api::{
    ABANDONED_FILES_REASON, Directive, DirectoryOrigin, DirectoryStatus, InstanceFiles,
    InventoryDirectory, MoveMode,
};
use splice_proto::id::{Epoch, InstanceId};

use super::{InstanceRecord, MoveGoal, MoveRecord, ServiceRecord};
use crate::state::{Cluster, LossKind};

/// The sidecar's option for a path that every host shares.
const SHARED_PATH_OPTION: &str = "--shared-path";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Files {
    current: Option<FileCopy>,
    candidate: Option<Candidate>,
    /// Since when the service has had no holder.
    pub unheld_at_ms: Option<u64>,
    /// The value of `Recovery::failure_count` when a forced takeover was turned into a restart on
    /// the files.
    relaunch_failure_count: Option<u32>,
    /// The audit trail has said that its moves carry no files.
    has_left_files: bool,
}

/// The working directory of one instance.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FileCopy {
    pub host: String,
    /// `None` if the instance had exited before format version 6.
    pub instance_id: Option<InstanceId>,
    /// The epoch for which the instance was started.
    epoch: Epoch,
    revision_index: u32,
    pub has_files: bool,
    /// The files are part of the service's state: they move with its image, or it never moves.
    pub is_state: bool,
    /// An operator has asked for a start without them.
    is_discarded: bool,
}

#[derive(Serialize, Deserialize)]
struct Candidate {
    copy: FileCopy,
    /// The move carries the files.
    is_image: bool,
    /// The source has released, which it does only after the copy is complete and synced.
    is_released: bool,
    is_activated: bool,
    /// Its agent has found files in it.
    is_reported: bool,
}

impl FileCopy {
    fn new(instance: &InstanceRecord) -> Self {
        Self {
            host: instance.host.clone(),
            instance_id: Some(instance.id()),
            epoch: instance.first_placement.epoch,
            revision_index: instance.build.revision_index,
            has_files: false,
            is_state: false,
            is_discarded: false,
        }
    }

    /// Describes a directory that the agent of `host` has listed for a restore.
    pub fn from_inventory(host: &str, directory: InventoryDirectory) -> Self {
        Self {
            host: host.to_owned(),
            instance_id: Some(directory.instance_id),
            epoch: directory.epoch,
            revision_index: 0,
            has_files: true,
            is_state: false,
            is_discarded: false,
        }
    }

    /// Returns whether a start without this copy is a loss.
    pub fn is_required(&self) -> bool {
        self.has_files && self.is_state
    }

    pub fn is_later_than(&self, other: &Self) -> bool {
        self.epoch > other.epoch
    }

    fn belongs_to(&self, instance_id: InstanceId) -> bool {
        self.instance_id == Some(instance_id)
    }
}

impl Files {
    /// Returns the copy with which the next generation should start.
    pub fn get_current(&self) -> Option<&FileCopy> {
        self.current.as_ref().filter(|copy| !copy.is_discarded)
    }

    /// Returns the last holder's copy, even if it is discarded.
    pub fn get_last(&self) -> Option<&FileCopy> {
        self.current.as_ref()
    }

    /// Returns whether a forced takeover has become a restart, which has neither succeeded nor failed.
    pub fn is_relaunching(&self) -> bool {
        self.relaunch_failure_count.is_some()
    }

    /// Returns the copy of a target that may have served since.
    pub fn get_candidate(&self) -> Option<&FileCopy> {
        self.candidate.as_ref().map(|candidate| &candidate.copy)
    }

    /// Returns the host on which the next generation must start, as long as that host lives.
    pub fn get_required_host(&self) -> Option<&str> {
        self.get_current().filter(|copy| copy.is_required()).map(|copy| copy.host.as_str())
    }

    /// Lets the next generation start anywhere, with an empty directory.
    pub fn discard_files(&mut self) {
        if let Some(copy) = self.current.as_mut().filter(|copy| copy.is_state) {
            (copy.is_discarded, self.candidate) = (true, None);
        }
    }

    pub(super) fn record_release(&mut self, epoch: Epoch) {
        if let Some(candidate) = self.candidate.as_mut().filter(|it| it.copy.epoch == epoch) {
            candidate.is_released = true;
        }
    }

    pub(super) fn record_activation(&mut self, instance_id: InstanceId) {
        if let Some(candidate) = self.find_candidate(instance_id) {
            candidate.is_activated = true;
        }
    }

    /// Takes `copy`, which a restored backup lacks, unless the current copy is as late.
    pub fn adopt_copy(&mut self, mut copy: FileCopy) {
        match &mut self.current {
            Some(current) if !copy.is_later_than(current) => {
                if current.instance_id == copy.instance_id {
                    current.has_files = copy.has_files;
                }
            }
            current => {
                copy.is_state |= current.as_ref().is_some_and(|it| it.is_state);
                self.candidate.take_if(|candidate| !candidate.copy.is_later_than(&copy));
                *current = Some(copy);
            }
        }
    }

    fn find_candidate(&mut self, instance_id: InstanceId) -> Option<&mut Candidate> {
        self.candidate.as_mut().filter(|candidate| candidate.copy.belongs_to(instance_id))
    }
}

impl ServiceRecord {
    /// Describes the directory of `instance` to its agent.
    pub fn describe_files(&self, instance: &InstanceRecord) -> InstanceFiles {
        let origin = match &self.files.current {
            _ if instance.takeover.is_some()
                && instance.first_placement.epoch > self.holder_epoch =>
            {
                DirectoryOrigin::Takeover
            }
            Some(copy) if copy.host == instance.host && !copy.is_discarded => {
                DirectoryOrigin::Inherited { holder_id: copy.instance_id }
            }
            Some(_) => DirectoryOrigin::Empty,
            None => DirectoryOrigin::Inherited { holder_id: None },
        };
        InstanceFiles { origin, status: instance.directory_status }
    }

    /// Fills in [`Self::files`] of a record from before format version 6. It assumes that a
    /// server has files until an agent says otherwise.
    pub fn assume_files(&mut self) {
        let last_copy = self.recovery.holder_host.clone().map(|host| FileCopy {
            host,
            instance_id: None,
            epoch: self.holder_epoch,
            revision_index: self.revisions.running.revision_index,
            has_files: true,
            is_state: false,
            is_discarded: false,
        });
        let holder_copy = self.get_holder().map(|holder| {
            let is_state = self.has_state_in_files(holder);
            FileCopy { has_files: is_state, is_state, ..FileCopy::new(holder) }
        });
        self.files.current = holder_copy.or(last_copy).filter(|_| self.has_agent());
        self.update_directory_statuses();
    }

    /// Brings the record from a backup up to the holder that the restore has adopted.
    pub fn adopt_holder_files(&mut self) {
        let has_files = self.files.get_current().is_some_and(|copy| copy.has_files);
        if let Some(holder) = self.get_holder().filter(|_| self.files.current.is_some()) {
            self.files.adopt_copy(FileCopy { has_files, ..FileCopy::new(holder) });
        }
    }

    /// Returns whether the target of `record` must run on the holder's host, because the move
    /// replaces the program and would leave the files behind.
    pub fn should_stay_with_files(&self, record: &MoveRecord, cluster: &Cluster) -> bool {
        let replaces_program = !matches!(record.goal, MoveGoal::KeepRunning | MoveGoal::UseLatest)
            || self.plan_target_build(record) != self.revisions.running
            || record.uses_declared_state
            || self.plan_forced_takeover(record, cluster).is_some();
        // Without namespaces two servers would compete for one port.
        cluster.is_version_6()
            && self.get_holder().is_some_and(|holder| holder.moves_as_image)
            // The first file of an adapter may come before the release. A takeover checks again.
            && (self.files.get_required_host().is_some() || !self.is_unmodified_server())
            && !self.has_own_working_directory()
            && (!self.is_leaving_host(record) || self.would_abandon_files(record) && record.uses_declared_state)
            && replaces_program
    }

    /// Returns whether `record` is a takeover whose next holder needs the files of this one.
    pub fn would_restart_on_files(&self, record: &MoveRecord, cluster: &Cluster) -> bool {
        (self.files.get_required_host().is_some()
            || self.has_external_files(self.revisions.running.revision_index))
            && !self.is_leaving_host(record)
            && self.plan_forced_takeover(record, cluster).is_some()
    }

    /// Returns whether a transfer of declared state to another host would leave files behind, which no
    /// operator has forced. The retries after SIGTERM are forced without one.
    pub(super) fn would_abandon_files(&self, record: &MoveRecord) -> bool {
        self.files.get_required_host().is_some()
            && !self.has_own_working_directory()
            && (!record.request.force || record.departure.is_some())
    }

    /// Marks the completed move of `epoch` as a loss, if its declared state has left the files' host.
    pub(super) fn record_abandoned_files(&mut self, epoch: Epoch) -> Option<()> {
        let host = self
            .files
            .get_required_host()
            .filter(|_| !self.has_own_working_directory())?
            .to_owned();
        let record = self.find_move_by_epoch(epoch).filter(|it| it.uses_declared_state)?;
        record.status.target.as_ref().filter(|target| target.host != host)?;
        record.status.reason = Some(format!("{ABANDONED_FILES_REASON} {host}"));
        Some(())
    }

    /// Returns whether the service names a working directory, of whose files control knows nothing.
    pub fn has_own_working_directory(&self) -> bool {
        self.get_revision(self.revisions.running.revision_index).working_directory.is_some()
    }

    /// Returns whether a server of the revision `index` would open its predecessor's files, wherever
    /// it starts: they are outside the directory that its agent gives it.
    pub fn has_external_files(&self, index: u32) -> bool {
        self.files.current.as_ref().is_some_and(|copy| copy.is_state) && {
            let revision = self.get_revision(index);
            revision.working_directory.is_some()
                || revision.command.iter().any(|argument| argument.contains(SHARED_PATH_OPTION))
        }
    }

    /// Stops the target of a committed forced takeover. Its build starts again as in a restart.
    pub(super) fn relaunch_takeover(&mut self) {
        if let Some(target_id) = self.get_successor().map(InstanceRecord::id) {
            self.deactivate_instance(target_id, Directive::Stop);
        }
        self.files.relaunch_failure_count = Some(self.recovery.failure_count);
    }

    /// Returns whether `record` has been asked to take the service off the holder's host.
    pub(super) fn is_leaving_host(&self, record: &MoveRecord) -> bool {
        let host = self.get_holder().map(|holder| &holder.host);
        record.evacuated_host.is_some()
            || record.departure.is_some()
            || record.request.to.as_ref().is_some_and(|to| Some(to) != host)
    }

    /// Returns whether the ready target of a forced takeover may become the holder. If the old
    /// holder has left files, the target is stopped instead, and its build starts again on them.
    pub(super) fn can_take_over_without_files(&mut self, cluster: &Cluster) -> bool {
        let Some(copy) = self.files.get_current().filter(|copy| copy.is_state) else { return true };
        let is_host_live = cluster.hosts.get(&copy.host).is_some_and(|host| !host.is_silent);
        // A deployment must also load a final save at a path that control knows nothing of.
        let is_deployment = copy.revision_index != self.revisions.running.revision_index
            || self.get_open_trial().is_some();
        if !(copy.has_files || is_deployment || self.has_own_working_directory()) {
            // Its final save may be its first file.
            return !is_host_live
                || copy.instance_id.and_then(|id| self.get_instance(id)).is_none();
        }
        self.relaunch_takeover();
        false
    }

    pub(super) fn handle_files_report(
        &mut self,
        instance_id: InstanceId,
        has_files: bool,
        is_activated: bool,
        cluster: &mut Cluster,
    ) {
        if let Some(candidate) = self.files.find_candidate(instance_id) {
            (candidate.copy.has_files, candidate.is_reported) = (has_files, has_files);
            candidate.is_activated |= is_activated;
            return;
        }
        let first = self.get_successor().filter(|_| self.route.holder.is_none());
        let first_host = first.filter(|it| it.id() == instance_id).map(|it| it.host.clone());
        let Some(copy) = &mut self.files.current else { return };
        if copy.belongs_to(instance_id) {
            copy.has_files = has_files;
        } else if first_host.as_ref() == Some(&copy.host) && !has_files && !copy.is_discarded {
            let was_required = copy.is_required();
            copy.has_files = false;
            if was_required {
                let (name, host) = (&self.spec.name, &copy.host);
                let description = format!(
                    "service {name} starts without its files, which are missing on host {host}"
                );
                cluster.record_loss(LossKind::FilesLost, name, description);
            }
        }
    }

    /// Follows the holder and the granted target. It runs after every change.
    pub(super) fn track_files(&mut self, cluster: &mut Cluster) {
        if !cluster.is_version_6() || !self.has_agent() {
            return;
        }
        self.settle_candidate(cluster);
        self.track_holder(cluster);
        self.track_target();
        self.files.unheld_at_ms =
            self.route.holder.is_none().then(|| self.files.unheld_at_ms.unwrap_or(cluster.time_ms));
        let (failure_count, is_held) = (self.recovery.failure_count, self.route.holder.is_some());
        let relaunch =
            self.files.relaunch_failure_count.take_if(|it| is_held || *it < failure_count);
        // The new build has started with an empty directory, but does not start with the files.
        if relaunch.is_some() && !is_held {
            let reason = self.recovery.last_failure.clone().unwrap_or_default();
            self.end_trial_by_takeover(&reason, cluster);
            // The build is at fault, so the previous one starts on the host with the files.
            self.recovery.start_failure_hosts.clear();
        }
        self.update_directory_statuses();
    }

    /// Makes the candidate the current copy, or forgets it, once that is certain.
    fn settle_candidate(&mut self, cluster: &mut Cluster) -> Option<()> {
        let candidate = self.files.candidate.as_ref()?;
        let instance_id = candidate.copy.instance_id?;
        let is_holder = self.is_holder(instance_id);
        let has_served = match self.route.holder {
            // A holder with a grant is a source.
            Some(_) => is_holder && (candidate.is_activated || self.route.pending.is_some()),
            None => candidate.is_activated || (candidate.is_released && candidate.is_reported),
        };
        if has_served {
            let Candidate { copy, is_image, .. } = self.files.candidate.take()?;
            let source = self.files.current.take();
            self.files.current = Some(copy);
            let source = source.filter(|it| Some(&it.host) != self.get_files_host())?;
            if is_image {
                let source = self.get_instance_mut(source.instance_id?)?;
                source.directory_status = DirectoryStatus::Moved;
            } else if source.is_state {
                self.record_file_loss(&source, "its files", cluster);
            } else if source.has_files && !std::mem::replace(&mut self.files.has_left_files, true) {
                let (name, host) = (&self.spec.name, &source.host);
                let action = format!(
                    "service {name} has left files on host {host}: its moves carry only its snapshot"
                );
                cluster.record_audit("scheduler", action);
            }
        } else if self.route.holder.is_none() && self.get_instance(instance_id).is_none() {
            self.files.candidate = None;
        }
        Some(())
    }

    fn track_holder(&mut self, cluster: &mut Cluster) -> Option<()> {
        let holder = self.get_holder()?;
        let (holder_id, is_state) = (holder.id(), self.has_state_in_files(holder));
        let is_known = |copy: &FileCopy| copy.belongs_to(holder_id);
        if self.files.current.as_ref().is_some_and(is_known) {
            self.files.current.as_mut()?.is_state |= is_state;
            return None;
        }
        let mut copy = FileCopy { is_state, ..FileCopy::new(holder) };
        let is_inherited = holder.takeover.is_none();
        if let Some(candidate) = self.files.find_candidate(holder_id) {
            candidate.is_released = true;
            return None;
        }
        // The holder in a restored backup may have been replaced since.
        if self.recovery.is_unverified && self.files.current.as_ref()?.is_later_than(&copy) {
            return None;
        }
        match self.files.current.take() {
            Some(last) if is_inherited && last.host == copy.host && !last.is_discarded => {
                // `MovesAsImage` may follow `Ready`.
                copy.is_state |=
                    last.is_state && self.revisions.running.revision_index == last.revision_index;
                copy.has_files = last.has_files;
            }
            Some(last) => self.record_file_loss(&last, "its files", cluster),
            None => {}
        }
        if let Some(candidate) = self.files.candidate.take()
            && candidate.copy.host != copy.host
        {
            self.record_file_loss(
                &candidate.copy,
                "what its last target may have written",
                cluster,
            );
        }
        self.files.current = Some(copy);
        Some(())
    }

    fn track_target(&mut self) -> Option<()> {
        let holder_id = self.get_holder()?.id();
        let target_id = self.route.pending.map(|grant| grant.target.instance_id);
        let is_target = |id: Option<InstanceId>| id == target_id || id == Some(holder_id);
        if self.files.get_candidate().is_some_and(|copy| is_target(copy.instance_id)) {
            return None;
        }
        self.files.candidate = None;
        let record = self.get_active_move().filter(|it| it.request.mode == MoveMode::Move)?;
        let (target, source) = (self.get_instance(target_id?)?, self.files.current.as_ref()?);
        let is_image = self.is_unmodified_server()
            || (self.get_holder()?.moves_as_image
                && target.build == self.revisions.running
                && !record.uses_declared_state);
        let copy = FileCopy {
            has_files: source.has_files && (is_image || source.host == target.host),
            is_state: source.is_state && is_image,
            ..FileCopy::new(target)
        };
        self.files.candidate = Some(Candidate {
            copy,
            is_image,
            is_released: false,
            is_activated: false,
            is_reported: false,
        });
        Some(())
    }

    fn update_directory_statuses(&mut self) {
        let (current, candidate) = (self.files.get_current(), self.files.get_candidate());
        for instance in &mut self.instances {
            let id = instance.id();
            instance.directory_status = match current.filter(|copy| copy.belongs_to(id)) {
                Some(copy) if copy.has_files => DirectoryStatus::Current,
                Some(_) => DirectoryStatus::Empty,
                None if candidate.is_some_and(|it| it.belongs_to(id)) => DirectoryStatus::Candidate,
                None if instance.directory_status == DirectoryStatus::Moved => continue,
                None => DirectoryStatus::Unused,
            };
        }
    }

    fn get_files_host(&self) -> Option<&String> {
        self.files.current.as_ref().map(|copy| &copy.host)
    }

    fn has_state_in_files(&self, holder: &InstanceRecord) -> bool {
        holder.moves_as_image || (holder.move_refusal.is_some() && self.is_revision_known())
    }

    fn record_file_loss(&self, copy: &FileCopy, subject: &str, cluster: &mut Cluster) {
        if copy.is_required() {
            let (name, id, host) = (&self.spec.name, self.id(), &copy.host);
            let description = format!(
                "service {name} runs without {subject}: see services/{name}.{id} or \
                 services/{name}.previous.{id} in the data directory of host {host}"
            );
            cluster.record_loss(LossKind::FilesLost, name, description);
        }
    }

    /// Describes the wait of a service without a holder, if it is for its files.
    pub fn describe_file_wait(&self) -> Option<String> {
        if self.get_successor().is_some() {
            return None;
        }
        let copies = self.files.get_candidate().into_iter().chain(self.files.get_current());
        let mut saving = copies
            .filter(|copy| copy.is_state)
            .filter_map(|copy| self.get_instance(copy.instance_id?).map(|instance| &instance.host));
        match saving.next() {
            Some(host) => Some(format!("host {host} to report the exit of the last instance")),
            None => self.files.get_required_host().map(|host| {
                format!("host {host}, which has its files (`service restart --discard-state` gives them up)")
            }),
        }
    }
}
