//! Keeps a program that has failed a trial from starting, unless a rollout deploys it.
//!
//! A revision names paths, so any start may find a failed program in place of the running one. A
//! start that can be refused is refused. The others are *withheld*: they are repeated on one host
//! after another, until one has other files.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use splice_api::{Directive, OperationId, PROGRAM_DIRECTORY_VARIABLE};
use splice_proto::id::{Epoch, InstanceId};

use super::{Trial, TrialSubject};
use crate::{
    service::{
        Build, InstanceRecord, InstanceRole, MoveGoal, MoveRecord, RESTART_REASON, Recovery,
        ServiceRecord, revisions::UNKNOWN_PROGRAM,
    },
    state::Cluster,
};

/// The delay between starts once every host with room has been tried.
const RETRY_DELAY_MS: u64 = 1_000;

/// The search for a host on which the next holder can start.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct WithheldStart {
    /// The hosts of this round that had a failed program.
    pub hosts: Vec<String>,
    is_first_round_complete: bool,
}

impl WithheldStart {
    /// Returns the delay of the next start. The scheduler repeats a host only if no other has room.
    fn add_host(&mut self, host: String) -> u64 {
        if self.hosts.contains(&host) {
            self.hosts.clear();
            self.is_first_round_complete = true;
        }
        self.hosts.push(host);
        if self.is_first_round_complete { RETRY_DELAY_MS } else { 0 }
    }
}

/// Records the failure of the program among `subjects`, which were to replace `previous`.
pub(super) fn blame_program(subjects: &[TrialSubject], previous: Build, cluster: &mut Cluster) {
    for (index, subject) in subjects.iter().enumerate() {
        if let TrialSubject::Program { digest } = *subject {
            cluster.record_program_failure(digest, previous.program_digest);
            // It follows a new revision, with which the program may not be at fault.
            if index == 0 {
                cluster.record_failed_program(digest);
            }
        }
    }
}

impl ServiceRecord {
    /// Returns whether `instance` must not start with the program of `digest`.
    pub fn is_program_forbidden(
        &self,
        instance: &InstanceRecord,
        digest: u64,
        cluster: &Cluster,
    ) -> bool {
        self.is_failed_replacement(digest, cluster)
            && (cluster.failed_programs.contains(&digest) || self.has_running_revision(instance))
            && self.must_keep_program(instance)
    }

    /// Returns whether `instance` would run the running build, if its host had that.
    fn has_running_revision(&self, instance: &InstanceRecord) -> bool {
        let running = self.revisions.running;
        instance.build.revision_index == running.revision_index
            && running.program_digest != UNKNOWN_PROGRAM
    }

    /// Returns whether no rollout deploys a program with `instance`.
    fn must_keep_program(&self, instance: &InstanceRecord) -> bool {
        // A new service has no other program.
        self.holder_epoch != Epoch(0)
            && (matches!(self.get_role(instance), InstanceRole::Replica | InstanceRole::Probe)
                || self.find_rollout(instance.build).is_none())
    }

    /// Returns the programs in whose place the agent starts `instance` with its kept copy.
    ///
    /// Without a declared directory, the copy may lack files that the program opens by computed
    /// names. That is worth the risk only for a start that cannot be refused.
    pub fn list_forbidden_programs(
        &self,
        instance: &InstanceRecord,
        cluster: &Cluster,
    ) -> Vec<u64> {
        if instance.pid.is_some() {
            return Vec::new();
        }
        let is_refusable = !self.is_replica(instance.id())
            && self.get_active_move().is_some_and(|record| record.departure.is_none());
        let environment = self.get_revision(instance.build.revision_index).environment;
        if is_refusable && !environment.contains_key(PROGRAM_DIRECTORY_VARIABLE) {
            return Vec::new();
        }
        let is_restart = self.route.holder.is_none()
            && self.recovery.last_failure.as_deref() == Some(RESTART_REASON);
        let unstartable = self.revisions.unstartable_digest.filter(|&digest| {
            !(is_refusable || is_restart)
                && digest != self.revisions.running.program_digest
                && self.has_running_revision(instance)
                && self.must_keep_program(instance)
        });
        let forbidden = (cluster.iter_suspected_programs())
            .filter(|&digest| self.is_program_forbidden(instance, digest, cluster));
        Vec::from_iter(forbidden.chain(unstartable).collect::<BTreeSet<_>>())
    }

    /// Records that the successor of `epoch` has failed before it held the service. If its program was
    /// an untried one, the next start that no operator has requested prefers a kept copy. It is not
    /// withheld without one, because the program may not be at fault.
    pub(in crate::service) fn record_unstartable_program(
        &mut self,
        epoch: Epoch,
        cluster: &Cluster,
    ) -> Option<()> {
        let successor = self.get_successor().filter(|it| it.first_placement.epoch == epoch);
        let digest = successor.filter(|_| cluster.is_version_6())?.build.program_digest;
        let is_untried =
            ![self.revisions.running.program_digest, UNKNOWN_PROGRAM].contains(&digest);
        self.revisions.unstartable_digest = is_untried.then_some(digest);
        let move_id = self.get_active_move().filter(|record| record.departure.is_some())?.id();
        self.get_move_mut(move_id)?.reported_digest = None;
        Some(())
    }

    /// Fails the program of a canary whose move was aborted, if it could not start or restore.
    pub(in crate::service) fn fail_aborted_canary(
        &self,
        subjects: &[TrialSubject],
        build: Build,
        cluster: &mut Cluster,
    ) {
        let faulty_digests =
            [self.revisions.unstartable_digest, self.replication.incompatible_digest];
        // A wrong variable stops a good program too, and withholding that would cost others their state.
        let is_only_change = matches!(subjects.first(), Some(TrialSubject::Program { .. }));
        if cluster.is_version_6()
            && is_only_change
            && faulty_digests.contains(&Some(build.program_digest))
        {
            blame_program(subjects, self.revisions.running, cluster);
        }
    }

    /// Returns whether the replica runs a failed program, and its holder another one.
    pub fn has_failed_replica(&self, cluster: &Cluster) -> bool {
        cluster.is_version_6()
            && self.get_replica().is_some_and(|replica| {
                self.is_program_forbidden(replica, replica.build.program_digest, cluster)
            })
    }

    /// Returns whether a takeover waits for a probe, because the next start may be withheld.
    pub fn needs_program_probe(&self, cluster: &Cluster) -> bool {
        cluster.is_version_6()
            && self.has_agent()
            && !self.revisions.has_probe_started
            && !self.recovery.is_finished
            && cluster.may_be_overwritten(self.revisions.running.program_digest)
    }

    /// Iterates over the hosts that a withheld start tries first. They have run the service, so
    /// their agents may have kept its program.
    pub fn iter_former_hosts(&self) -> impl Iterator<Item = &str> {
        let Recovery { withheld_start, holder_host, start_failure_hosts, .. } = &self.recovery;
        // A host that shuts down cannot take the target of its own holder.
        let can_stay = self.route.holder.is_none() || self.get_terminating_move().is_some();
        let last_host = holder_host.as_ref().filter(|_| can_stay);
        let hosts = last_host.into_iter().chain(self.previous_holder.as_ref().map(|it| &it.host));
        let is_untried = move |host: &&String| {
            withheld_start.as_ref().is_some_and(|it| !it.hosts.contains(host))
                && !start_failure_hosts.contains(host)
        };
        hosts.filter(is_untried).map(String::as_str)
    }

    /// Returns whether `digest` has failed a trial, and is not what the service runs.
    pub fn is_failed_replacement(&self, digest: u64, cluster: &Cluster) -> bool {
        cluster.is_version_5()
            && cluster.iter_suspected_programs().any(|it| it == digest)
            && digest != self.revisions.running.program_digest
    }

    /// Stops an instance whose program is forbidden, without blaming its host. Returns `None` for
    /// the target of a move that can be refused instead.
    pub fn withhold_start(&mut self, instance_id: InstanceId, cluster: &mut Cluster) -> Option<()> {
        let host = self.get_instance(instance_id)?.host.clone();
        let reason = self.describe_failed_program(&host);
        match self.find_role(instance_id)? {
            InstanceRole::Replica => _ = self.fail_replica(reason, cluster),
            InstanceRole::NextReplica => _ = self.fail_next_replica(&reason, cluster),
            InstanceRole::Candidate if self.route.holder.is_some() => {
                let can_wait = |it: &&MoveRecord| it.get_deadline_ms() > Some(cluster.time_ms);
                let move_id = self.get_active_move().filter(can_wait)?.id();
                let delay_ms = self.recovery.withheld_start.get_or_insert_default().add_host(host);
                let record = self.requeue_move(move_id)?;
                (record.due_at_ms, record.status.reason) =
                    (cluster.time_ms + delay_ms, Some(reason));
            }
            InstanceRole::Candidate => {
                let delay_ms = self.recovery.withheld_start.get_or_insert_default().add_host(host);
                self.recovery.launch_due_at_ms = cluster.time_ms + delay_ms;
                self.apply_queued_revision();
            }
            _ => {}
        }
        self.deactivate_instance(instance_id, Directive::Stop);
        Some(())
    }

    /// Returns the cause and the remedy, if the next holder's start is withheld.
    pub fn describe_withheld_start(&self) -> Option<String> {
        let host = self.recovery.withheld_start.as_ref()?.hosts.iter().min()?;
        Some(self.describe_failed_program(host))
    }

    /// Records the holder's host and a probe's start, and ends the search once the service has a holder that stays.
    pub(in crate::service) fn settle_withheld_start(&mut self, cluster: &Cluster) {
        if let Some(holder) = self.get_holder().filter(|_| cluster.is_version_5())
            && self.recovery.holder_host.as_ref() != Some(&holder.host)
        {
            self.recovery.holder_host = Some(holder.host.clone());
        }
        if self.route.holder.is_some() && self.get_deadline_move().is_none() {
            self.recovery.withheld_start = None;
        }
        self.revisions.has_probe_started = cluster.is_version_6()
            && self.recovery.is_holder_missing()
            && (self.revisions.has_probe_started
                || self.get_probe().is_some_and(|it| it.pid.is_some()));
    }

    /// Puts a failed program on trial again, if a rollout lets a first instance start with `build`.
    pub(in crate::service) fn retry_failed_program(&mut self, build: Build, cluster: &Cluster) {
        let digest = build.program_digest;
        if let Some(operation_id) = self.find_rollout(build)
            && self.is_failed_replacement(digest, cluster)
        {
            self.trial = Some(Box::new(Trial {
                operation_id: Some(operation_id),
                subjects: vec![TrialSubject::Program { digest }, TrialSubject::AnyChange],
                previous: self.revisions.running,
                started_at_ms: cluster.time_ms,
                has_passed: false,
                is_unverified: false,
            }));
        }
    }

    fn describe_failed_program(&self, host: &str) -> String {
        format!(
            "the program on host {host} has failed a trial: replace it, or deploy it with `splice \
             rollout start --service {}`",
            self.spec.name
        )
    }

    fn iter_rollout_moves(&self) -> impl Iterator<Item = (OperationId, MoveGoal)> {
        let unfinished =
            self.moves.iter().filter(|it| it.status.outcome.is_none() && !it.is_cancelled);
        unfinished.filter_map(|it| Some((it.status.operation_id?, it.goal)))
    }

    /// Returns the unfinished rollout that deploys whatever files the revision of `build` names.
    fn find_rollout(&self, build: Build) -> Option<OperationId> {
        let goals = [MoveGoal::ReplaceProgram, MoveGoal::Deploy(build.revision_index)];
        self.iter_rollout_moves().find(|(_, goal)| goals.contains(goal)).map(|(id, _)| id)
    }

    /// Lets a rollout's revision start, because the holder that it waits for cannot.
    fn apply_queued_revision(&mut self) {
        let goal = self.iter_rollout_moves().find(|(_, goal)| matches!(goal, MoveGoal::Deploy(_)));
        if let Some((_, MoveGoal::Deploy(index))) = goal {
            (self.revisions.running.revision_index, self.trial) = (index, None);
            self.revisions.clear_failure(index);
        }
    }
}
