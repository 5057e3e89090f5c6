//! Reports from instances and agents. One that no longer applies changes nothing.

use splice_api::{
    AddressState, AgentReport, Directive, ExitCause, HandoverStatistics, InstanceReport,
    ReplicaState,
};
use splice_proto::id::{Epoch, Generation, InstanceId};

use super::{
    DepartureCause, InstanceRole, ServiceRecord, moves::AttemptFailure, replica::ReplicaRecord,
};
use crate::state::Cluster;

const MAX_REASON_BYTES: usize = 512;

impl ServiceRecord {
    pub fn handle_instance_report(
        &mut self,
        instance_id: InstanceId,
        mut report: InstanceReport,
        cluster: &mut Cluster,
    ) {
        if let InstanceReport::Aborted { reason, .. }
        | InstanceReport::RefusesMoves { reason }
        | InstanceReport::ReplicaSupport { refusal: Some(reason) }
        | InstanceReport::ReplicaLost { reason, .. }
        | InstanceReport::Stopped { reason, .. } = &mut report
            && cluster.is_version_4()
        {
            *reason = self.mask_environment(reason);
        }
        match report {
            InstanceReport::Ready { pid } => self.handle_ready(instance_id, pid, cluster),
            InstanceReport::RefusesMoves { reason } => {
                if let Some(instance) = self.get_instance_mut(instance_id) {
                    instance.move_refusal = Some(truncate_reason(reason));
                }
            }
            InstanceReport::Released { epoch, statistics } => {
                self.handle_released(instance_id, epoch, statistics, cluster);
            }
            InstanceReport::Aborted {
                epoch,
                reason,
                is_retryable,
                is_service_fault,
                stall_us,
                details,
            } => {
                if self.is_holder(instance_id) {
                    if let Some(record) = self.find_move_by_epoch(epoch) {
                        let longest_us = &mut record.status.aborted_stall_us;
                        *longest_us = stall_us.max(*longest_us);
                    }
                    let reason = truncate_reason(reason);
                    self.record_restore_failure(epoch, &reason, cluster);
                    let mut failure = AttemptFailure { reason, is_retryable, is_service_fault };
                    if cluster.is_version_5() {
                        self.apply_abort_details(epoch, details, &mut failure);
                    }
                    self.abort_grant(epoch, failure, cluster);
                }
            }
            InstanceReport::Active { epoch } => self.handle_active(instance_id, epoch, cluster),
            InstanceReport::Inactive { query } => {
                if self.recovery.query.is_some_and(|open| open.instance_id == instance_id) {
                    // The target of a retaining source lacks only the evidence of the release.
                    self.end_retention(cluster);
                    self.handle_inactive(query, cluster);
                }
            }
            InstanceReport::StateRetained { epoch } => {
                self.handle_retained_state(instance_id, epoch, cluster);
            }
            InstanceReport::Unbound { epoch } => self.handle_unbound(instance_id, epoch, cluster),
            InstanceReport::RedirectExtended { epoch } => {
                self.handle_extended_redirect(instance_id, epoch, cluster)
            }
            InstanceReport::RosterApplied { version } => {
                if let Some(instance) = self.get_instance_mut(instance_id)
                    && version < cluster.version
                {
                    instance.roster_version = instance.roster_version.max(version);
                }
            }
            InstanceReport::RefusalsApplied { version } => {
                self.record_applied_refusals(instance_id, version);
            }
            InstanceReport::Finished => self.handle_finished(instance_id, cluster),
            InstanceReport::MoveRequested => {
                if self.is_holder(instance_id) {
                    self.ensure_move_requested(DepartureCause::Termination, None, cluster);
                }
            }
            InstanceReport::TerminationStarted { remaining_ms } => {
                if self.is_holder(instance_id) {
                    self.ensure_move_requested(
                        DepartureCause::Termination,
                        Some(remaining_ms),
                        cluster,
                    );
                }
            }
            InstanceReport::ReplicaSupport { refusal } => {
                if let Some(instance) = self.get_instance_mut(instance_id) {
                    instance.replica_support =
                        Some(refusal.map(truncate_reason).map_or(Ok(()), Err));
                }
            }
            InstanceReport::MovesAsImage => {
                if let Some(instance) = self.get_instance_mut(instance_id) {
                    instance.moves_as_image = true;
                }
            }
            InstanceReport::RunsAdapter { adapter } => {
                if let Some(instance) = self.get_instance_mut(instance_id) {
                    instance.record_adapter(adapter);
                }
            }
            InstanceReport::SupportsReplicaReaddress => {
                if let Some(instance) = self.get_instance_mut(instance_id) {
                    instance.replica_address.is_supported = true;
                }
            }
            InstanceReport::ReplicaAddressBound { epoch } => {
                self.commit_replica_address(instance_id, epoch);
            }
            InstanceReport::ReplicaAddressSettled { epoch } => {
                self.settle_replica_address(instance_id, epoch);
            }
            InstanceReport::MoveProtection { can_checkpoint } => {
                if let Some(instance) = self.get_instance_mut(instance_id) {
                    instance.can_checkpoint_in_move = Some(can_checkpoint);
                }
            }
            InstanceReport::ReplicaInSync { epoch } => {
                if self.is_holder(instance_id) {
                    self.confirm_replica(epoch);
                    self.advance_replica(epoch, ReplicaState::Syncing, cluster);
                }
            }
            InstanceReport::ReplicaLost { epoch, reason } => {
                if self.is_holder(instance_id) {
                    self.request_drop(epoch, truncate_reason(reason), cluster);
                }
            }
            InstanceReport::HolderLost { epoch } => {
                if self.is_replica(instance_id) {
                    self.request_promotion(epoch, cluster);
                } else if self.is_next_replica(instance_id) {
                    self.record_early_promotion_request(cluster);
                }
            }
            InstanceReport::ReplicaQueryDeferred { query, is_isolated } => {
                self.defer_replica_query(instance_id, query, is_isolated, cluster);
            }
            InstanceReport::ReplicaQueryAnswered { query } => {
                self.handle_replica_answer(instance_id, query, cluster);
            }
            InstanceReport::ReplicaQueryAcknowledged { query } => {
                self.handle_query_acknowledgement(instance_id, query, cluster);
            }
            InstanceReport::Stopped { reason, cause } if self.has_agent() => {
                self.handle_stop(instance_id, reason, cause, cluster);
            }
            InstanceReport::Stopped { reason, cause } => {
                self.handle_exit(instance_id, reason, cause, cluster)
            }
        }
    }

    pub fn handle_agent_report(&mut self, host: &str, report: AgentReport, cluster: &mut Cluster) {
        let instance = self.get_instance(report.instance_id());
        let Some(instance) = instance.filter(|found| self.has_agent() && found.host == host) else {
            return;
        };
        let is_adding = |epoch| {
            instance.get_address(epoch).is_some_and(|found| found.state == AddressState::Adding)
        };
        match report {
            AgentReport::AddressAdded { instance_id, epoch }
                if is_adding(epoch) && instance.is_changing_address(epoch) =>
            {
                self.set_address_state(instance_id, epoch, AddressState::Assigned);
            }
            AgentReport::AddressFailed { instance_id, epoch, .. }
                if is_adding(epoch) && instance.is_changing_address(epoch) =>
            {
                self.settle_replica_address(instance_id, epoch);
            }
            AgentReport::AddressAdded { instance_id, epoch } if is_adding(epoch) => {
                // A restore drops a readdress that was not yet granted.
                let state = self
                    .grant_move(epoch, cluster)
                    .map_or(AddressState::Removing, |()| AddressState::Assigned);
                self.set_address_state(instance_id, epoch, state);
            }
            AgentReport::AddressFailed { epoch, reason, .. } if is_adding(epoch) => {
                let reason = format!("host {host} could not add the address: {reason}");
                self.abandon_attempt(epoch, truncate_reason(reason), cluster);
            }
            AgentReport::AddressAdded { .. } | AgentReport::AddressFailed { .. } => {}
            // `RouteMap::record_program` applies it, because it concerns other services too.
            AgentReport::ProgramDiffers { .. } => {}
            AgentReport::AddressRemoved { instance_id, epoch } => {
                self.free_addresses(instance_id, cluster, |assigned| {
                    assigned.epoch == epoch && assigned.state == AddressState::Removing
                });
            }
            AgentReport::Files { instance_id, has_files, is_activated } => {
                self.handle_files_report(instance_id, has_files, is_activated, cluster);
            }
            AgentReport::Finished { instance_id } => self.handle_finished(instance_id, cluster),
            AgentReport::Exited { instance_id, reason, cause } => {
                self.handle_exit(instance_id, reason, cause, cluster);
            }
            AgentReport::ShutdownStarted { instance_id, remaining_ms } => {
                if self.is_holder(instance_id) {
                    self.ensure_move_requested(
                        DepartureCause::Shutdown,
                        Some(remaining_ms),
                        cluster,
                    );
                } else if self.is_replica(instance_id) && !self.is_replica_last_resort() {
                    self.release_replica(cluster);
                }
            }
        }
    }

    /// Removes an instance whose process is gone, and frees its addresses.
    pub fn handle_exit(
        &mut self,
        instance_id: InstanceId,
        reason: String,
        cause: Option<ExitCause>,
        cluster: &mut Cluster,
    ) {
        self.handle_stop(instance_id, reason, cause, cluster);
        self.free_addresses(instance_id, cluster, |_| true);
        self.instances.retain(|instance| instance.id() != instance_id);
    }

    /// A fenced instance cannot end a later generation, which may have clients of its own.
    fn handle_finished(&mut self, instance_id: InstanceId, cluster: &mut Cluster) {
        let is_fenced = self.is_any_replica(instance_id)
            || self.get_instance(instance_id).is_none_or(|it| it.directive != Directive::Run);
        if self.is_deleted || self.recovery.is_finished || is_fenced && self.route.holder.is_some()
        {
            return;
        }
        self.record_finish(cluster);
    }

    /// Returns whether a finish in `generation` is unrecorded, and no later one has had a holder.
    pub fn can_finish_in(&self, generation: Generation) -> bool {
        let is_latest = match self.route.holder {
            Some(_) => self.route.generation == generation,
            None => self.route.generation.0.checked_sub(1) == Some(generation.0),
        };
        is_latest && !self.is_deleted && !self.recovery.is_finished
    }

    pub fn record_finish(&mut self, cluster: &mut Cluster) {
        self.definition_version.get_or_insert(self.version);
        (self.recovery.is_finished, self.version) = (true, cluster.version);
        // A template's label already tells a restore that the service is a match.
        if !self.spec.labels.contains_key(splice_api::TEMPLATE_LABEL) {
            cluster.history.push_finished_service(self.id());
        }
        cluster.record_audit("instance", format!("finish service {}", self.spec.name));
    }

    fn handle_stop(
        &mut self,
        instance_id: InstanceId,
        reason: String,
        cause: Option<ExitCause>,
        cluster: &mut Cluster,
    ) {
        self.end_conflicting_redirects(instance_id, cluster);
        if self.is_holder(instance_id) {
            self.end_retention(cluster);
        }
        let Some(instance) = self.get_instance(instance_id) else { return };
        let host = &instance.host;
        let reason = truncate_reason(format!("the instance on host {host} stopped: {reason}"));
        match self.get_role(instance) {
            InstanceRole::Holder => {
                if !self.recovery.is_finished
                    && cluster.hosts.get(host).is_none_or(|host| !host.is_silent)
                {
                    let cause = (cause.filter(|_| cluster.is_version_5()))
                        .unwrap_or_else(|| ExitCause::infer_from_reason(&reason));
                    // A host's reboot or shutdown says nothing about the builds that ran on it.
                    let is_host_fault = cause == ExitCause::Terminated
                        || splice_api::strip_process_output(&reason)
                            .contains(splice_api::UNOBSERVED_EXIT_REASON);
                    if !(is_host_fault && cluster.is_version_6()) {
                        self.attribute_exit(&reason, cluster);
                    }
                    self.fail_over_after_exit(cause, &reason, cluster);
                } else {
                    self.promote_replica(&reason, cluster);
                }
                if self.is_holder(instance_id) {
                    self.recovery.holder_loss.get_or_insert(reason);
                }
            }
            InstanceRole::Replica => _ = self.fail_replica(reason, cluster),
            InstanceRole::NextReplica => _ = self.fail_next_replica(&reason, cluster),
            InstanceRole::Candidate | InstanceRole::Probe | InstanceRole::SpareTarget => {
                let epoch = instance.first_placement.epoch;
                // A target that is ready may still die in its restore, or at its activation.
                self.record_unstartable_program(epoch, cluster);
                self.abandon_target(epoch, reason, cluster);
            }
            InstanceRole::Retiring => {}
        }
        self.deactivate_instance(instance_id, Directive::Stop);
    }

    fn handle_ready(&mut self, instance_id: InstanceId, pid: u32, cluster: &mut Cluster) {
        if self.is_spare_target(instance_id) {
            self.switch_to_spare_target(cluster);
        }
        let instance = self.get_instance_mut(instance_id);
        let Some(instance) = instance.filter(|instance| instance.pid.is_none()) else { return };
        instance.pid = Some(pid);
        let duration_ms = cluster.time_ms.saturating_sub(instance.launched_at_ms);
        instance.start_duration_ms = cluster.is_version_4().then_some(duration_ms);
        if instance.directive != Directive::Run {
            return;
        }
        instance.may_be_active = true;
        let (placement, host) = (instance.first_placement, instance.host.clone());
        if self.has_agent() {
            let failed_hosts = std::mem::take(&mut self.recovery.start_failure_hosts);
            cluster.record_start(&self.spec.name, &host, &failed_hosts);
        }
        if self.is_replica(instance_id) {
            self.advance_replica(placement.epoch, ReplicaState::Starting, cluster);
        } else if self.is_next_replica(instance_id) {
            self.replication.next_replica =
                Some(ReplicaRecord::new(placement, ReplicaState::Syncing, cluster));
        } else if self.route.holder.is_some() {
            self.grant_move(placement.epoch, cluster);
        } else {
            self.start_generation(placement, cluster);
        }
    }

    fn handle_released(
        &mut self,
        instance_id: InstanceId,
        epoch: Epoch,
        statistics: HandoverStatistics,
        cluster: &mut Cluster,
    ) {
        // A retaining source reports this when it hears from its target, which a recall may have fenced.
        let is_target_fenced = self.is_recall_pending() || epoch < self.recovery.recalled_epoch;
        if is_target_fenced && self.is_holder(instance_id) {
            return;
        }
        if let Some(record) = self.find_move_by_epoch(epoch)
            && let Some(attempt) = &record.attempt
            && attempt.source.instance_id == instance_id
        {
            record.status.statistics = Some(statistics);
            if attempt.target.instance_id != instance_id {
                self.state_bytes = statistics.state_bytes;
            }
            self.files.record_release(epoch);
            self.complete_move(epoch, cluster);
        } else if self.is_replica(instance_id)
            || self.is_holder(instance_id) && self.replication.deposed_id.is_some()
        {
            self.complete_move(epoch, cluster);
        }
    }

    fn handle_active(&mut self, instance_id: InstanceId, epoch: Epoch, cluster: &mut Cluster) {
        self.files.record_activation(instance_id);
        let target = self.route.pending.map(|grant| (grant.target.instance_id, grant.target.epoch));
        if target == Some((instance_id, epoch)) && !self.is_recall_pending() {
            self.complete_move(epoch, cluster);
            if cluster.is_version_1() {
                return;
            }
        }
        if self.is_holder(instance_id) && epoch == self.holder_epoch {
            self.finish_failover(cluster);
        }
        if self.recovery.is_unverified && self.is_holder(instance_id) {
            (self.recovery.query, self.recovery.is_unverified) = (None, false);
            // The holder may have been told to drop a replica that the restore has kept.
            if cluster.is_version_4() {
                self.drop_replica();
            }
            self.replication.dropped_epoch = self.last_epoch;
            if epoch != self.holder_epoch {
                let reason = format!("the restored backup lacks the holder's epoch {epoch}");
                self.take_over(reason, cluster);
            }
        }
    }

    /// `Unbound` may overtake the `Released` or `Aborted` report that it implies.
    fn handle_unbound(&mut self, instance_id: InstanceId, epoch: Epoch, cluster: &mut Cluster) {
        if let Some(grant) = self.route.pending
            && grant.target.instance_id == instance_id
            && self.is_holder(instance_id)
        {
            if epoch == self.holder_epoch {
                self.complete_move(grant.target.epoch, cluster);
            } else {
                let reason = "the holder unbound the address".to_owned();
                self.abort_grant(epoch, AttemptFailure::from_reason(reason), cluster);
            }
        }
        if self.route.holder.is_none_or(|holder| holder.epoch != epoch) {
            self.set_address_state(instance_id, epoch, AddressState::Removing);
        }
    }
}

fn truncate_reason(mut reason: String) -> String {
    reason.truncate(reason.floor_char_boundary(MAX_REASON_BYTES));
    reason
}
