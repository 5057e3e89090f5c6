//! What the instances of a service run: its revisions, and the program files that they name.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use splice_api::{OperationId, ServiceSpec};
use splice_proto::id::{Epoch, MapVersion};

use super::{MoveRecord, ServiceRecord};
use crate::{FormatVersion, state::Cluster};

/// The digest of program files that no agent has reported.
pub(super) const UNKNOWN_PROGRAM: u64 = 0;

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
}

/// A change of the running revision, which a rollback reverses.
#[derive(Clone, Copy, Serialize, Deserialize)]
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
    /// The revision that is the latest at admission.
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

    /// Returns a value that is equal for services that get the same edit, whatever else differs.
    pub(super) fn compute_change_digest(&self, previous: &Self) -> u32 {
        let encode_additions = |new: &Self, old: &Self| {
            let old_arguments: std::collections::BTreeSet<_> = old.command.iter().collect();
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

    /// Replaces the definition. A new revision is pending, unless the running one does not start.
    pub fn replace_spec(&mut self, spec: ServiceSpec, cluster: &Cluster) {
        let (previous, next) = (Revision::from_spec(&self.spec), Revision::from_spec(&spec));
        self.spec = spec;
        if cluster.is_version_1() || next == previous {
            return;
        }
        let revisions = &mut self.revisions;
        revisions.others.insert(revisions.latest_index, previous);
        revisions.latest_index = revisions.insert_other(next);
        revisions.others.remove(&revisions.latest_index);
        let is_failing = self.holder_epoch == Epoch(0) || self.recovery.failure_count > 1;
        if self.route.holder.is_none() && (is_failing || self.is_deleted) {
            revisions.running.revision_index = revisions.latest_index;
        }
    }

    /// Removes the revision of the last deployment from the definition. A later update stays.
    pub fn revert_definition(&mut self, cluster: &Cluster) {
        if let Some(deployment) = self.revisions.last_deployment
            && deployment.revision_index == self.revisions.latest_index
        {
            let Revision { command, environment, working_directory } =
                self.get_revision(deployment.previous.revision_index);
            let spec = ServiceSpec { command, environment, working_directory, ..self.spec.clone() };
            self.replace_spec(spec, cluster);
        }
    }

    /// Returns the index of `revision`, which an instance from after a backup runs.
    pub(super) fn adopt_revision(&mut self, revision: Revision) -> u32 {
        match revision == Revision::from_spec(&self.spec) {
            true => self.revisions.latest_index,
            false => self.revisions.insert_other(revision),
        }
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
        match record.goal {
            MoveGoal::KeepRunning | MoveGoal::Restore(_) => {}
            MoveGoal::UseLatest => build.revision_index = self.revisions.latest_index,
            MoveGoal::Deploy(index) => build.revision_index = index,
            MoveGoal::ReplaceProgram => build.program_digest = UNKNOWN_PROGRAM,
        }
        Build { program_digest: record.reported_digest.unwrap_or(build.program_digest), ..build }
    }

    pub(super) fn prune_revisions(&mut self) {
        let Revisions { running, others, last_deployment, .. } = &mut self.revisions;
        let builds = (self.instances.iter().map(|instance| instance.build))
            .chain([*running])
            .chain(self.trial.as_ref().map(|trial| trial.previous))
            .chain(last_deployment.map(|deployment| deployment.previous));
        let used_indexes = (builds.map(|build| build.revision_index))
            .chain(self.moves.iter().filter_map(|record| record.goal.get_revision_index()));
        others.retain(|&index, _| used_indexes.clone().any(|used_index| used_index == index));
    }
}
