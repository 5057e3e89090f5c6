//! What the instances of a service run: its revisions, and the program files that they name.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{OperationId, ServiceRevision, ServiceSpec};
use splice_proto::id::{Epoch, MapVersion};

use super::{MoveRecord, ServiceRecord};
use crate::{FormatVersion, Since3, Since4, Since6, state::Cluster};

/// The digest of program files that no agent has reported.
pub(super) const UNKNOWN_PROGRAM: u64 = 0;
/// The number of deployments before the last one that a service can undo.
const MAX_EARLIER_DEPLOYMENTS: usize = 9;
const MAX_FAILED_REVISIONS: usize = 16;

/// The part of a definition that only a new process can apply.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Revision {
    pub command: Vec<String>,
    pub environment: BTreeMap<String, String>,
    pub working_directory: Option<String>,
}

/// A revision, with the content of its program files.
#[derive(Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Build {
    pub revision_index: u32,
    pub program_digest: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Revisions {
    /// The build of the holder, and of the first instance after a takeover.
    pub running: Build,
    /// The revision in the service's definition. It is pending unless it is running.
    pub latest_index: u32,
    max_index: u32,
    /// The revisions other than the latest that the record still refers to.
    others: BTreeMap<u32, Revision>,
    pub last_deployment: Option<Deployment>,
    /// The last rollout or rollback that an operator requested for the service.
    pub rollout_id: Option<OperationId>,
    /// The deployments before `last_deployment`, oldest first.
    #[serde(with = "As::<Since3>")]
    earlier_deployments: Vec<Deployment>,
    /// A deployment of the latest revision has failed.
    #[serde(with = "As::<Since3>")]
    pub is_latest_failed: bool,
    /// The digests of failed revisions that the definition had before, oldest first.
    #[serde(with = "As::<Since4>")]
    failed_digests: Vec<u32>,
    /// The operation that has counted the holder as a lost target. A takeover adds the state to that.
    #[serde(with = "As::<Since6>")]
    pub charged_operation_id: Option<OperationId>,
    /// The program of the last failed start, unless that was the running one.
    #[serde(with = "As::<Since6>")]
    pub unstartable_digest: Option<u64>,
    /// A probe has started the running revision since the holder went missing.
    #[serde(with = "As::<Since6>")]
    pub has_probe_started: bool,
}

/// A change of the running revision, which a rollback reverses.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Deployment {
    /// The id of its operation, or the version that committed its single move.
    pub version: MapVersion,
    pub previous: Build,
    pub revision_index: u32,
}

/// What the target of a move runs.
#[derive(Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum MoveGoal {
    #[default]
    KeepRunning,
    /// The revision that is the latest at admission, unless that has failed.
    UseLatest,
    /// The revision with this index. The move is needed only while another one runs.
    Deploy(u32),
    /// A build that has run before. The move is needed only while another revision runs.
    Restore(Build),
    /// The running revision. The move is needed only if the target's program files differ.
    ReplaceProgram,
}

impl MoveGoal {
    pub fn get_revision_index(self) -> Option<u32> {
        match self {
            Self::Deploy(index) | Self::Restore(Build { revision_index: index, .. }) => Some(index),
            Self::KeepRunning | Self::UseLatest | Self::ReplaceProgram => None,
        }
    }
}

impl Revision {
    pub fn from_spec(spec: &ServiceSpec) -> Self {
        Self {
            command: spec.command.clone(),
            environment: spec.environment.clone(),
            working_directory: spec.working_directory.clone(),
        }
    }

    fn compute_digest(&self) -> u32 {
        crc32fast::hash(&FormatVersion::V2.encode_value(self))
    }

    /// Returns a value that is equal for services that get the same edit, whatever else differs.
    pub(super) fn compute_change_digest(&self, previous: &Self) -> u32 {
        let encode_additions = |new: &Self, old: &Self| {
            let old_arguments: BTreeSet<_> = old.command.iter().collect();
            let arguments = new.command.iter().filter(|it| !old_arguments.contains(it));
            let variables = new
                .environment
                .iter()
                .filter(|&(key, value)| old.environment.get(key) != Some(value));
            let directory = (new.working_directory.as_ref())
                .filter(|_| new.working_directory != old.working_directory);
            let additions =
                (arguments.collect::<Vec<_>>(), variables.collect::<Vec<_>>(), directory);
            FormatVersion::V2.encode_value(&additions)
        };
        crc32fast::hash(
            &[encode_additions(self, previous), encode_additions(previous, self)].concat(),
        )
    }
}

impl Revisions {
    pub fn get_pending_index(&self) -> Option<u32> {
        (self.latest_index != self.running.revision_index).then_some(self.latest_index)
    }

    pub fn has_index(&self, index: u32) -> bool {
        index == self.latest_index || self.others.contains_key(&index)
    }

    pub fn has_failed_pending(&self) -> bool {
        self.is_latest_failed && self.get_pending_index().is_some()
    }

    pub fn has_failed(&self, index: u32) -> bool {
        match self.others.get(&index) {
            Some(revision) => self.failed_digests.contains(&revision.compute_digest()),
            None => self.is_latest_failed,
        }
    }

    /// Records that the revision `index` has failed, if a later deployment could start it again.
    pub fn mark_failed(&mut self, index: u32, cluster: &Cluster) {
        self.is_latest_failed |= cluster.is_version_3() && index == self.latest_index;
        if let Some(revision) = self.others.get(&index).filter(|_| cluster.is_version_4()) {
            let (digests, digest) = (&mut self.failed_digests, revision.compute_digest());
            digests.retain(|&it| it != digest);
            digests.push(digest);
            digests.drain(..digests.len().saturating_sub(MAX_FAILED_REVISIONS));
        }
    }

    /// Records that a rollout has deployed the revision `index`, which may have failed before.
    pub fn clear_failure(&mut self, index: u32) {
        self.is_latest_failed &= index != self.latest_index;
        let digest = self.others.get(&index).map(Revision::compute_digest);
        self.failed_digests.retain(|&it| Some(it) != digest);
    }

    pub fn record_deployment(&mut self, deployment: Deployment, cluster: &Cluster) {
        let replaced = (self.last_deployment.replace(deployment))
            .filter(|it| it.version != deployment.version || !cluster.is_version_4());
        let earlier = &mut self.earlier_deployments;
        earlier.extend(replaced.filter(|_| cluster.is_version_3()));
        // Those after the one that led to `deployment.previous` have failed, or were undone.
        let is_base = |it: &Deployment| it.revision_index == deployment.previous.revision_index;
        if let Some(index) = earlier.iter().rposition(is_base) {
            earlier.truncate(index + 1);
        }
        earlier.drain(..earlier.len().saturating_sub(MAX_EARLIER_DEPLOYMENTS));
    }

    /// Returns the newest deployment that left the revision with the number `to_revision` or, by
    /// default, whose revision is still running or pending.
    pub fn find_reversible_deployment(&self, to_revision: Option<u32>) -> Option<Deployment> {
        let current_indexes = [self.running.revision_index, self.latest_index];
        self.iter_deployments().rev().find(|it| match to_revision {
            Some(number) => it.previous.revision_index + 1 == number,
            None => current_indexes.contains(&it.revision_index),
        })
    }

    /// Forgets the deployments after `deployment`.
    pub fn rewind_history(&mut self, deployment: Deployment) {
        while self.last_deployment.is_some_and(|last| last != deployment) {
            self.last_deployment = self.earlier_deployments.pop();
        }
    }

    fn iter_deployments(&self) -> impl DoubleEndedIterator<Item = Deployment> + Clone {
        self.earlier_deployments.iter().copied().chain(self.last_deployment)
    }

    /// Returns the index of a revision that is not the latest, and adds it if it is new.
    fn insert_other(&mut self, revision: Revision) -> u32 {
        if let Some((&index, _)) = self.others.iter().find(|(_, other)| **other == revision) {
            return index;
        }
        self.max_index += 1;
        self.others.insert(self.max_index, revision);
        self.max_index
    }
}

impl ServiceRecord {
    pub fn get_revision(&self, index: u32) -> Revision {
        let other = self.revisions.others.get(&index);
        other.cloned().unwrap_or_else(|| Revision::from_spec(&self.spec))
    }

    /// Masks the environment's values in `reason`. A source may quote a target of another revision.
    pub fn mask_environment(&self, reason: &str) -> String {
        let others = self.revisions.others.values().flat_map(|it| it.environment.values());
        splice_api::mask_reason(reason, self.spec.environment.values().chain(others))
    }

    /// Replaces the definition. A new revision is pending, unless the running one does not start.
    pub fn replace_spec(&mut self, spec: ServiceSpec, cluster: &Cluster) {
        let (previous, next) = (Revision::from_spec(&self.spec), Revision::from_spec(&spec));
        self.spec = spec;
        if cluster.is_version_1() || next == previous {
            return;
        }
        let revisions = &mut self.revisions;
        let (digests, next_digest) = (&mut revisions.failed_digests, next.compute_digest());
        if revisions.is_latest_failed && cluster.is_version_4() {
            digests.push(previous.compute_digest());
        }
        revisions.is_latest_failed = digests.extract_if(.., |it| *it == next_digest).count() > 0;
        digests.drain(..digests.len().saturating_sub(MAX_FAILED_REVISIONS));
        revisions.others.insert(revisions.latest_index, previous);
        revisions.latest_index = revisions.insert_other(next);
        revisions.others.remove(&revisions.latest_index);
        if !(revisions.is_latest_failed && cluster.is_version_4()) || self.is_deleted {
            self.deploy_unless_started(cluster);
        }
    }

    /// Makes the latest revision the running one, if the service cannot start with that.
    pub fn deploy_unless_started(&mut self, cluster: &Cluster) {
        let is_failing = self.holder_epoch == Epoch(0)
            || self.recovery.failure_count > 1
            || self.recovery.withheld_start.is_some();
        if self.route.holder.is_none() && (is_failing || self.is_deleted) {
            self.revisions.running.revision_index = self.revisions.latest_index;
            self.revisions.is_latest_failed = false;
            self.trial.take_if(|_| cluster.is_version_3());
        }
    }

    /// Makes the revision `index` the one in the definition.
    pub fn revert_definition(&mut self, index: u32, cluster: &Cluster) {
        let Revision { command, environment, working_directory } = self.get_revision(index);
        let spec = ServiceSpec { command, environment, working_directory, ..self.spec.clone() };
        self.replace_spec(spec, cluster);
    }

    /// Describes the revisions that are running or pending, or that a rollback can return to.
    pub fn list_revisions(&self) -> Vec<ServiceRevision> {
        let Revisions { running, latest_index, is_latest_failed, .. } = self.revisions;
        let previous = self.revisions.iter_deployments().map(|it| it.previous.revision_index);
        let indexes: BTreeSet<_> = previous.chain([running.revision_index, latest_index]).collect();
        let describe_revision = |index| {
            let Revision { command, environment, working_directory } = self.get_revision(index);
            ServiceRevision {
                revision: index + 1,
                is_running: index == running.revision_index,
                is_latest: index == latest_index,
                has_failed: index == latest_index && is_latest_failed,
                command,
                environment_names: environment.into_keys().collect(),
                working_directory,
            }
        };
        indexes.into_iter().map(describe_revision).collect()
    }

    /// Returns the index of `revision`, which an instance from after a backup runs. One that the
    /// backup lacks is later than its definition, which must not become pending again.
    pub(super) fn adopt_revision(&mut self, revision: Revision, cluster: &Cluster) -> u32 {
        if revision == Revision::from_spec(&self.spec) {
            return self.revisions.latest_index;
        }
        let max_index = self.revisions.max_index;
        let index = self.revisions.insert_other(revision);
        if index > max_index && cluster.is_version_3() {
            self.revert_definition(index, cluster);
        }
        index
    }

    /// Returns the build that is known to work, against which the target of `record` is compared.
    pub(super) fn get_tried_build(&self, record: &MoveRecord) -> Build {
        match record.goal {
            MoveGoal::Restore(build) => build,
            _ => self.revisions.running,
        }
    }

    /// Returns the build for the next attempt of `record`.
    pub fn plan_target_build(&self, record: &MoveRecord) -> Build {
        let mut build = self.get_tried_build(record);
        match self.restrict_goal(record.goal) {
            MoveGoal::KeepRunning | MoveGoal::Restore(_) => {}
            MoveGoal::UseLatest if self.revisions.is_latest_failed => {}
            MoveGoal::UseLatest => build.revision_index = self.revisions.latest_index,
            MoveGoal::Deploy(index) => build.revision_index = index,
            MoveGoal::ReplaceProgram => build.program_digest = UNKNOWN_PROGRAM,
        }
        Build { program_digest: record.reported_digest.unwrap_or(build.program_digest), ..build }
    }

    pub(super) fn prune_revisions(&mut self, cluster: &Cluster) {
        // A halt marks this revision as failed, even if no queued move names it.
        let unfinished = (self.revisions.last_deployment)
            .filter(|it| cluster.is_watching(it.version) && cluster.is_version_4());
        let Revisions { running, others, last_deployment, earlier_deployments, .. } =
            &mut self.revisions;
        let builds = (self.instances.iter().map(|instance| instance.build))
            .chain([*running])
            .chain(self.trial.as_ref().map(|trial| trial.previous))
            .chain(earlier_deployments.iter().chain(&*last_deployment).map(|it| it.previous));
        let used_indexes = (builds.map(|build| build.revision_index))
            .chain(unfinished.map(|deployment| deployment.revision_index))
            .chain(self.moves.iter().filter_map(|record| record.goal.get_revision_index()));
        others.retain(|&index, _| used_indexes.clone().any(|used_index| used_index == index));
    }
}
