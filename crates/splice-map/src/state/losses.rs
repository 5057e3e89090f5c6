//! The record of lost state and of clients that the cluster has reset.
//!
//! Every loss passes through [`Cluster::record_loss`], which audits, counts and lists it.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use splice_api::{EVENT_RETENTION, Move, MoveFailure, strip_process_output};
use splice_proto::id::{Incarnation, ServiceId};

use super::{Cluster, operations::MAX_LISTED_FAILURES};
use crate::RouteMap;

const MAX_RECENT_LOSSES: usize = 100;
/// The oldest gateway losses are dropped early if all have more counts than this.
const MAX_GATEWAY_LOSS_ENTRIES: usize = 65_536;

/// What has caused a [`LossRecord`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LossKind {
    /// The holder crashed, was cut off, or stopped before it had moved. No replica replaced it.
    HolderLost,
    /// An operator restarted the service.
    Restart,
    /// A forced move could not carry the state.
    ForcedTakeover,
    /// A forced move closed the clients or interrupted the work that blocked it, and kept the state.
    ForcedResets,
    /// A gateway crashed or fell silent with clients.
    GatewayLost,
    /// A server runs without the files that it had in its working directory.
    FilesLost,
}

/// One loss of a service's state, or of clients.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossRecord {
    pub at_ms: u64,
    pub kind: LossKind,
    /// The name of the service or, for `GatewayLost`, of the gateway.
    pub subject: String,
    pub description: String,
}

/// The connections that a gateway had when it stopped, fell silent or restarted. It cannot report
/// their end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayLoss {
    pub gateway: String,
    pub incarnation: Option<Incarnation>,
    pub at_ms: u64,
    /// No count is 0.
    pub connection_counts: BTreeMap<ServiceId, u64>,
    /// The gateway has reported again, and the connections that it still had are subtracted.
    pub is_settled: bool,
    /// Only an earlier leader had its reports, so `connection_counts` is empty.
    pub is_count_unknown: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Losses {
    /// Oldest first.
    recent: VecDeque<LossRecord>,
    /// Oldest first.
    pub gateways: VecDeque<GatewayLoss>,
}

impl LossKind {
    fn is_state_lost(self) -> bool {
        matches!(self, Self::HolderLost | Self::Restart | Self::ForcedTakeover)
    }
}

impl Losses {
    /// Returns whether a recent record shows that `service` has lost its state after `since_ms`.
    pub fn has_lost_state(&self, service: &str, since_ms: u64) -> bool {
        (self.recent.iter())
            .any(|it| it.kind.is_state_lost() && it.at_ms > since_ms && it.subject == service)
    }
}

impl GatewayLoss {
    pub fn is_same_event(&self, other: &Self) -> bool {
        (self.at_ms, &self.gateway) == (other.at_ms, &other.gateway)
    }

    fn has_clients(&self) -> bool {
        self.is_count_unknown || !self.connection_counts.is_empty()
    }

    pub fn is_expired(&self, now_ms: u64) -> bool {
        now_ms >= self.at_ms + EVENT_RETENTION.as_millis() as u64
    }
}

impl RouteMap {
    /// Returns the recent losses, oldest first.
    pub fn list_losses(&self) -> Vec<LossRecord> {
        self.cluster.losses.recent.iter().cloned().collect()
    }
}

impl Cluster {
    pub fn record_loss(&mut self, kind: LossKind, subject: &str, description: String) {
        let is_counted = self.is_version_5() || kind == LossKind::HolderLost;
        self.failovers.takeover_count += u64::from(kind.is_state_lost() && is_counted);
        if self.is_version_5() {
            let recent = &mut self.losses.recent;
            recent.push_back(LossRecord {
                at_ms: self.time_ms,
                kind,
                subject: subject.to_owned(),
                description: strip_process_output(&description).to_owned(),
            });
            recent.drain(..recent.len().saturating_sub(MAX_RECENT_LOSSES));
        }
        self.record_audit(if kind.is_state_lost() { "takeover" } else { "scheduler" }, description);
    }

    /// Records the clients that the finished move `status` has reset, and lists its loss in its
    /// operation.
    pub(super) fn record_move_loss(&mut self, status: &mut Move) {
        status.reset_connection_count +=
            status.statistics.map_or(0, |it| it.reset_connection_count);
        let Move { move_id, ref service, reset_connection_count, is_state_lost, .. } = *status;
        if reset_connection_count > 0 {
            let description = format!(
                "reset {reset_connection_count} clients of service {service}, which blocked the \
                 forced move {move_id}"
            );
            self.record_loss(LossKind::ForcedResets, service, description);
        }
        if let Some(work) = status.describe_interrupted_work() {
            let description = format!("in the forced move {move_id} of service {service}, {work}");
            self.record_loss(LossKind::ForcedResets, service, description);
        }
        if let Some(reason) = status.describe_loss()
            && let Some(operation) = status.operation_id.and_then(|id| self.operations.get_mut(&id))
        {
            operation.state_loss_count += u32::from(is_state_lost);
            operation.reset_connection_count += reset_connection_count;
            if operation.losses.len() < MAX_LISTED_FAILURES {
                let service = service.clone();
                operation.losses.push(MoveFailure { service, reason, is_service_fault: true });
            }
        }
    }

    /// Adds `loss`, or replaces the earlier record of the same event.
    pub fn record_gateway_loss(&mut self, loss: GatewayLoss) {
        let previous = self.losses.gateways.iter().find(|it| it.is_same_event(&loss));
        if previous.is_some_and(|it| it.is_settled || *it == loss) {
            return;
        }
        let has_presumed_loss = previous.is_some_and(GatewayLoss::has_clients);
        let (name, count) = (&loss.gateway, loss.connection_counts.values().sum::<u64>());
        if loss.has_clients() {
            let clients = match loss.is_count_unknown {
                true => "clients of unknown number".to_owned(),
                false => format!("{count} clients"),
            };
            let description = match loss.is_settled {
                true => format!("gateway {name} has restarted, and has lost {clients}"),
                false => format!("gateway {name} is silent, so its {clients} are presumed lost"),
            };
            self.record_loss(LossKind::GatewayLost, name, description);
        } else if has_presumed_loss {
            let recent = &mut self.losses.recent;
            let is_match =
                |it: &LossRecord| it.kind == LossKind::GatewayLost && it.subject == *name;
            recent.iter().rposition(is_match).and_then(|index| recent.remove(index));
            let action = format!("gateway {name} has returned, and reports its clients itself");
            self.record_audit("scheduler", action);
        }
        let losses = &mut self.losses.gateways;
        losses.retain(|it| !it.is_same_event(&loss) && !it.is_expired(self.time_ms));
        let count_entries = |it: &GatewayLoss| 1 + it.connection_counts.len();
        while losses.iter().map(count_entries).sum::<usize>() > MAX_GATEWAY_LOSS_ENTRIES {
            losses.pop_front();
        }
        losses.push_back(loss);
    }
}
