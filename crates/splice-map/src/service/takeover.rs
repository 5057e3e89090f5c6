//! Takeover: ask a pending target, fence the generation, collect confirmations, start the next.

use serde::{Deserialize, Serialize};
use splice_api::{Directive, MoveOutcome};
use splice_proto::id::{Epoch, InstanceId, MapVersion};

use super::{InstanceRecord, MoveRecord, ServiceRecord};
use crate::state::{Cluster, GatewayRecord};

/// A generation that lasts this long resets the failure count.
const STABLE_UPTIME_MS: u64 = 2_000;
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
    /// The host on which the last instance failed to start.
    pub failed_host: Option<String>,
    /// No first instance starts before this time.
    pub launch_due_at_ms: u64,
    pub generation_started_at_ms: u64,
}

/// An open question to one instance: does it hold the service?
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct ActivityQuery {
    pub instance_id: InstanceId,
    pub version: MapVersion,
    pub asked_at_ms: u64,
}

impl ActivityQuery {
    pub fn new(instance_id: InstanceId, cluster: &Cluster) -> Self {
        Self { instance_id, version: cluster.version, asked_at_ms: cluster.time_ms }
    }
}

impl Recovery {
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
        let backoff_ms = match self.failure_count.checked_sub(UNDELAYED_FAILURE_COUNT + 1) {
            Some(exponent) => INITIAL_BACKOFF_MS.saturating_mul(2u64.saturating_pow(exponent)),
            None => 0,
        };
        self.launch_due_at_ms = now_ms + backoff_ms.min(MAX_BACKOFF_MS);
    }
}

impl ServiceRecord {
    /// Gives up on the instance or address that is being started for `epoch`.
    pub fn abandon_target(&mut self, epoch: Epoch, reason: String, cluster: &mut Cluster) {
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
            self.take_over(reason, cluster);
        }
    }

    /// Fences the current generation, holder and pending target alike.
    pub fn take_over(&mut self, reason: String, cluster: &mut Cluster) {
        let (name, generation) = (&self.spec.name, self.route.generation);
        let action = format!("fence generation {generation} of service {name}: {reason}");
        cluster.record_audit("takeover", action);
        if let Some(move_id) = self.get_active_move().map(MoveRecord::id) {
            self.finish_move(move_id, MoveOutcome::Failed, Some(reason.clone()), cluster);
        }
        self.end_generation();
        if self.recovery.has_unknown_instances {
            self.holder_epoch = self.last_epoch;
        }
        let recovery = &mut self.recovery;
        recovery.fence_version = Some(cluster.version);
        if cluster.time_ms.saturating_sub(recovery.generation_started_at_ms) >= STABLE_UPTIME_MS {
            recovery.failure_count = 0;
        }
        recovery.record_failure(reason, cluster.time_ms);
    }

    /// Raises the generation and tells every instance of the old one to stop.
    pub fn end_generation(&mut self) {
        self.last_generation.0 += 1;
        self.route.generation = self.last_generation;
        (self.route.holder, self.route.pending) = (None, None);
        (self.recovery.holder_loss, self.recovery.query) = (None, None);
        self.recovery.is_unverified = false;
        for instance in &mut self.instances {
            instance.directive = Directive::Stop;
        }
    }

    /// Iterates over the gateways that could still reach the generation that is being fenced.
    ///
    /// A gateway that first registered after the fence has never seen that generation. A removed
    /// one counts until every instance that may be active has acknowledged its removal.
    pub fn iter_fence_gateways<'a>(
        &self,
        cluster: &'a Cluster,
    ) -> impl Iterator<Item = &'a GatewayRecord> + use<'a> {
        let fence_version = self.recovery.fence_version.unwrap_or_default();
        let active_instances = self.instances.iter().filter(|instance| instance.may_be_active);
        let roster_version = active_instances
            .map(|instance| instance.roster_version)
            .min()
            .filter(|_| !self.recovery.has_unknown_instances)
            .unwrap_or_default();
        cluster.get_group(self.spec.group_name()).gateways.iter().filter(move |gateway| {
            gateway.registered_version < fence_version && gateway.is_accepted_at(roster_version)
        })
    }

    /// Records that no gateway can reach the generation that `fence_version` fenced.
    pub fn confirm_fence(&mut self, fence_version: MapVersion) {
        if self.recovery.fence_version == Some(fence_version) {
            self.recovery.has_unknown_instances = false;
            for instance in &mut self.instances {
                instance.may_be_active = false;
            }
        }
    }

    /// Returns whether nothing depends on `instance`, and no agent will ever report its exit.
    pub fn is_forgettable(&self, instance: &InstanceRecord) -> bool {
        !self.has_agent()
            && instance.directive != Directive::Run
            && (self.is_deleted || !instance.may_be_active)
    }

    pub(super) fn advance_takeover(&mut self, cluster: &mut Cluster) {
        if let Some(reason) = self.recovery.holder_loss.clone() {
            match self.get_successor().filter(|target| target.may_be_active) {
                Some(target) => {
                    let query = ActivityQuery::new(target.id(), cluster);
                    self.recovery.query.take_if(|open| open.instance_id != query.instance_id);
                    self.recovery.query.get_or_insert(query);
                }
                None => self.take_over(reason, cluster),
            }
        }
        let may_be_active = self.recovery.has_unknown_instances
            || self.instances.iter().any(|instance| instance.may_be_active);
        if !may_be_active {
            self.recovery.fence_version = None;
        }
    }
}
