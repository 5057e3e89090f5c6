//! Takeover: ask a pending target, fence the generation, collect confirmations, start the next.

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{AddressPolicy, Directive, MoveOutcome};
use splice_proto::{
    id::{Epoch, InstanceId, MapVersion},
    route::Placement,
};

use super::{
    InstanceRecord, Location, MoveRecord, ServiceRecord, trial::failed_programs::WithheldStart,
};
use crate::{
    Since2, Since4, Since5,
    state::{Cluster, GatewayRecord, LossKind},
};

/// A generation that lasts this long resets the failure count.
const STABLE_UPTIME_MS: u64 = 60_000;
const VERSION_1_STABLE_UPTIME_MS: u64 = 2_000;
/// Consecutive failures that are retried without a delay.
const UNDELAYED_FAILURE_COUNT: u32 = 3;
const INITIAL_BACKOFF_MS: u64 = 50;
const MAX_BACKOFF_MS: u64 = 30_000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Recovery {
    /// Why the holder is lost, until its generation is fenced or its move completes.
    pub holder_loss: Option<String>,
    pub query: Option<ActivityQuery>,
    /// The version that fenced the last generation, until the fence is confirmed.
    pub fence_version: Option<MapVersion>,
    /// The record came from a backup, so an instance that it does not list may be active.
    pub has_unknown_instances: bool,
    /// The route came from a backup, and no instance has confirmed it yet.
    pub is_unverified: bool,
    pub failure_count: u32,
    pub last_failure: Option<String>,
    /// The host of the last failed start. Nothing reads it, but snapshots store it.
    pub failed_host: Option<String>,
    /// No first instance starts before this time.
    pub launch_due_at_ms: u64,
    pub generation_started_at_ms: u64,
    /// The hosts on which instances of the current restart or move have failed to start.
    #[serde(with = "As::<Since2>")]
    pub start_failure_hosts: Vec<String>,
    #[serde(with = "As::<Since2>")]
    pub holder_fault: Option<HolderFault>,
    /// The version that last changed `holder_fault`.
    #[serde(with = "As::<Since2>")]
    pub fault_version: MapVersion,
    /// The service has finished, so the end of its generation deletes it.
    #[serde(with = "As::<Since2>")]
    pub is_finished: bool,
    /// The instance that tests a quarantined host while the holder is missing. It never activates.
    #[serde(with = "As::<Since4>")]
    pub probe_id: Option<InstanceId>,
    /// The spare target of the current attempt. It stays after an exit, so that each attempt has one.
    #[serde(with = "As::<Since4>")]
    pub spare_target_id: Option<InstanceId>,
    #[serde(with = "As::<Since5>")]
    pub withheld_start: Option<Box<WithheldStart>>,
    /// The host of the current or last holder, whose record goes at its exit.
    #[serde(with = "As::<Since5>")]
    pub holder_host: Option<String>,
    #[serde(with = "As::<crate::Since6>")]
    pub retention: Option<super::Retention>,
    /// The holder's epoch in the latest confirmed recall.
    #[serde(with = "As::<crate::Since6>")]
    pub recalled_epoch: Epoch,
    #[serde(with = "As::<crate::Since6>")]
    pub outbound_fence: Option<crate::outbound::OutboundFence>,
}

/// Why a holder that is not fenced does not serve.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum HolderFault {
    /// Some gateway gets no answer from it.
    Unreachable { waiting_for: String },
    /// Nothing hears it, but a takeover could not finish. It keeps the service if it returns first.
    Missing { waiting_for: String },
    /// It does not answer health checks. It keeps the service, because it may resume.
    Hung { waiting_for: String },
}

/// An open question to one instance: does it hold the service?
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct ActivityQuery {
    pub instance_id: InstanceId,
    pub version: MapVersion,
    pub asked_at_ms: u64,
}

impl HolderFault {
    pub(crate) fn get_waiting_for(&self) -> &str {
        let (Self::Unreachable { waiting_for }
        | Self::Missing { waiting_for }
        | Self::Hung { waiting_for }) = self;
        waiting_for
    }
}

impl ActivityQuery {
    pub fn new(instance_id: InstanceId, cluster: &Cluster) -> Self {
        Self { instance_id, version: cluster.version, asked_at_ms: cluster.time_ms }
    }
}

impl Recovery {
    pub fn is_holder_missing(&self) -> bool {
        matches!(self.holder_fault, Some(HolderFault::Missing { .. }))
    }

    pub fn is_holder_hung(&self) -> bool {
        matches!(self.holder_fault, Some(HolderFault::Hung { .. }))
    }

    /// Returns whether several generations in a row were short, and the current one still is.
    pub fn is_crash_looping(&self, now_ms: u64) -> bool {
        self.failure_count >= UNDELAYED_FAILURE_COUNT
            && now_ms < self.generation_started_at_ms + STABLE_UPTIME_MS
    }

    /// Forgets any doubt about the source.
    pub(super) fn reset_after_move(&mut self) {
        self.holder_loss = None;
        self.query = None;
        self.has_unknown_instances = false;
        self.is_unverified = false;
    }

    fn record_failure(&mut self, reason: String, now_ms: u64) {
        self.failure_count = self.failure_count.saturating_add(1);
        self.last_failure = Some(reason);
        self.launch_due_at_ms = now_ms + compute_backoff_ms(self.failure_count);
    }
}

/// Returns the delay of the next start after `failure_count` consecutive failures.
pub(super) fn compute_backoff_ms(failure_count: u32) -> u64 {
    let exponent = failure_count.checked_sub(UNDELAYED_FAILURE_COUNT + 1);
    exponent
        .map_or(0, |it| INITIAL_BACKOFF_MS.saturating_mul(2u64.saturating_pow(it)))
        .min(MAX_BACKOFF_MS)
}

impl ServiceRecord {
    /// Gives up on the instance or address that is being started for `epoch`.
    pub fn abandon_target(&mut self, epoch: Epoch, reason: String, cluster: &mut Cluster) {
        if let Some(instance) = self.get_successor()
            && instance.first_placement.epoch == epoch
            && instance.pid.is_none()
            && self.has_agent()
            // A start that failed because the agent is silent says nothing about later ones.
            && !(cluster.is_version_3() && self.is_unsupervised(instance, cluster))
        {
            cluster.record_start_failure(&instance.host);
            if !self.recovery.start_failure_hosts.contains(&instance.host) {
                self.recovery.start_failure_hosts.push(instance.host.clone());
            }
            self.record_unstartable_program(epoch, cluster);
        }
        self.withdraw_target(epoch, reason, cluster);
    }

    /// Does the same without blaming the host.
    pub fn withdraw_target(&mut self, epoch: Epoch, reason: String, cluster: &mut Cluster) {
        if self.route.holder.is_some() {
            self.abandon_attempt(epoch, reason, cluster);
        } else if let Some(instance) = self.get_successor()
            && instance.first_placement.epoch == epoch
        {
            let (instance_id, host) = (instance.id(), instance.host.clone());
            self.deactivate_instance(instance_id, Directive::Stop);
            self.recovery.failed_host = Some(host);
            self.recovery.record_failure(reason, cluster.time_ms);
        }
    }

    /// Continues the takeover if `query` is the open activity query.
    pub fn handle_inactive(&mut self, query: MapVersion, cluster: &mut Cluster) {
        let Some(query) = self.recovery.query.take_if(|open| open.version == query) else { return };
        if self.is_holder(query.instance_id) {
            self.recovery.holder_loss =
                Some("the holder in the restored backup is no longer active".to_owned());
        } else if let Some(reason) = self.recovery.holder_loss.take() {
            self.recall_or_take_over(reason, cluster);
        }
    }

    /// Ends the takeover from the holder of `epoch`, unless that holder has stopped.
    pub fn retract_holder_loss(&mut self, epoch: Epoch) {
        if self.has_holder_epoch(epoch)
            && self.get_holder().is_some_and(|it| it.may_be_active)
            && !self.is_retaining_source_queried()
        {
            (self.recovery.holder_loss, self.recovery.query) = (None, None);
        }
    }

    /// Replaces a lost holder, whose state is lost with it.
    pub fn take_over(&mut self, reason: String, cluster: &mut Cluster) {
        self.restart_generation(LossKind::HolderLost, reason, cluster);
    }

    /// Fences the current generation, holder and pending target alike, and schedules the next.
    pub fn restart_generation(&mut self, kind: LossKind, reason: String, cluster: &mut Cluster) {
        if self.recovery.is_finished {
            return self.end_generation();
        }
        self.record_state_loss(kind, &reason, cluster);
        self.end_trial_by_takeover(&reason, cluster);
        if let Some(move_id) = self.get_active_move().map(MoveRecord::id) {
            self.finish_move(move_id, MoveOutcome::Failed, Some(reason.clone()), cluster);
        }
        self.fence_generation(&reason, cluster);
        let recovery = &mut self.recovery;
        let stable_uptime_ms =
            if cluster.is_version_1() { VERSION_1_STABLE_UPTIME_MS } else { STABLE_UPTIME_MS };
        if cluster.time_ms.saturating_sub(recovery.generation_started_at_ms) >= stable_uptime_ms {
            recovery.failure_count = 0;
        }
        recovery.record_failure(reason, cluster.time_ms);
    }

    pub(super) fn record_state_loss(&self, kind: LossKind, reason: &str, cluster: &mut Cluster) {
        let (name, generation) = (&self.spec.name, self.route.generation);
        let description = format!("fence generation {generation} of service {name}: {reason}");
        cluster.record_loss(kind, name, description);
    }

    /// Ends the generation, and begins the wait for the confirmation of its fence.
    pub(super) fn fence_generation(&mut self, reason: &str, cluster: &mut Cluster) {
        // These moves were meant to save the state.
        let is_rescue = |it: &MoveRecord| it.evacuated_host.is_some() || it.departure.is_some();
        for move_id in self.list_queued_moves(|it| is_rescue(it) && cluster.is_version_4()) {
            self.finish_move(move_id, MoveOutcome::Failed, Some(reason.to_owned()), cluster);
        }
        self.end_generation();
        if self.recovery.has_unknown_instances {
            self.holder_epoch = self.last_epoch;
        }
        self.recovery.fence_version = Some(cluster.version);
    }

    /// Makes the ready instance at `placement` the first holder of the generation.
    pub(super) fn start_generation(&mut self, placement: Placement, cluster: &Cluster) {
        let Some(instance) = self.get_instance_mut(placement.instance_id) else { return };
        instance.may_be_active = true;
        let build = instance.build;
        self.retry_failed_program(build, cluster);
        self.revisions.running = build;
        self.route.holder = Some(placement);
        if self.get_open_trial().is_some() && cluster.is_version_4() {
            self.trial.iter_mut().for_each(|trial| trial.started_at_ms = cluster.time_ms);
        }
        if self.holder_epoch == Epoch(0) {
            // A deletion that expects a service without state must fail from now on.
            (self.version, self.definition_version) = (cluster.version, None);
        }
        self.holder_epoch = placement.epoch;
        self.spec.host = None;
        self.recovery.failed_host = None;
        self.recovery.generation_started_at_ms = cluster.time_ms;
    }

    /// Raises the generation and tells every instance of the old one to stop.
    pub fn end_generation(&mut self) {
        self.end_replication();
        self.last_generation.0 += 1;
        self.route.generation = self.last_generation;
        (self.route.holder, self.route.pending, self.recovery.retention) = (None, None, None);
        (self.recovery.holder_loss, self.recovery.query) = (None, None);
        (self.recovery.is_unverified, self.recovery.holder_fault) = (false, None);
        for instance in &mut self.instances {
            instance.directive = Directive::Stop;
        }
    }

    /// Iterates over the gateways that could reach the generation being fenced, or else the current.
    pub fn iter_fence_gateways<'a>(
        &self,
        cluster: &'a Cluster,
    ) -> impl Iterator<Item = &'a GatewayRecord> + use<'a> {
        let fence_version = self.recovery.fence_version.unwrap_or(MapVersion(u64::MAX));
        self.iter_reaching_gateways(cluster, fence_version)
    }

    /// Iterates over the gateways that could reach an instance by a map before `fence_version`.
    ///
    /// A gateway that first registered after the fence has never seen such a map. A removed one
    /// counts until every instance that may be active has acknowledged its removal.
    pub fn iter_reaching_gateways<'a>(
        &self,
        cluster: &'a Cluster,
        fence_version: MapVersion,
    ) -> impl Iterator<Item = &'a GatewayRecord> + use<'a> {
        let active_instances = self.instances.iter().filter(|instance| instance.may_be_active);
        let roster_version = active_instances
            .map(|instance| instance.roster_version)
            .min()
            .filter(|_| !self.recovery.has_unknown_instances)
            .unwrap_or_default();
        cluster.get_group(self.spec.group_name()).gateways.iter().filter(move |gateway| {
            !gateway.is_stopped
                && gateway.registered_version < fence_version
                && gateway.is_accepted_at(roster_version)
        })
    }

    /// Records that no gateway can reach what `fence_version` fenced or deposed.
    pub fn confirm_fence(&mut self, fence_version: MapVersion) {
        self.confirm_promotion(fence_version);
        if self.recovery.fence_version == Some(fence_version) {
            self.recovery.has_unknown_instances = false;
            for instance in &mut self.instances {
                instance.may_be_active = false;
            }
        }
    }

    /// Returns whether nothing depends on `instance`, and no agent will ever report its exit.
    pub fn can_remove_instance(&self, instance: &InstanceRecord) -> bool {
        !self.has_agent()
            && instance.directive != Directive::Run
            && ((self.is_deleted && self.ownership.is_fenced()) || !instance.may_be_active)
    }

    pub fn get_probe(&self) -> Option<&InstanceRecord> {
        self.get_instance(self.recovery.probe_id?)
    }

    /// Starts a probe on `host`, in place of any earlier one.
    pub fn launch_probe(&mut self, host: &str, cluster: &mut Cluster) {
        self.stop_probe();
        if self.recovery.is_holder_missing() {
            let placement = self.add_instance(Location::Host(host), AddressPolicy::Random, cluster);
            self.recovery.probe_id = placement.map(|it| it.instance_id);
        }
    }

    fn stop_probe(&mut self) {
        if let Some(probe_id) = self.recovery.probe_id.take() {
            self.deactivate_instance(probe_id, Directive::Stop);
        }
    }

    pub(super) fn advance_takeover(&mut self, cluster: &mut Cluster) {
        self.settle_withheld_start(cluster);
        if !self.recovery.is_holder_missing() || self.get_probe().is_none_or(|it| it.pid.is_some())
        {
            self.stop_probe();
        }
        if let Some(reason) = self.recovery.holder_loss.clone()
            && self.promote_replica(&reason, cluster).is_none()
        {
            match self.get_successor().filter(|target| target.may_be_active) {
                Some(target) => {
                    let query = ActivityQuery::new(target.id(), cluster);
                    self.recovery.query.take_if(|open| open.instance_id != query.instance_id);
                    self.recovery.query.get_or_insert(query);
                }
                None => self.recall_or_take_over(reason, cluster),
            }
        }
        let may_be_active = self.recovery.has_unknown_instances
            || self.instances.iter().any(|instance| instance.may_be_active);
        if !may_be_active {
            if let Some(fence_version) = self.recovery.fence_version.take() {
                self.start_outbound_fence(fence_version, cluster);
            }
            self.activate_forced_takeover(cluster);
        }
    }
}
