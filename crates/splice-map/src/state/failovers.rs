//! The record of recent failovers.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{Failover, strip_process_output};
use splice_proto::id::Epoch;

use super::Cluster;
use crate::{RouteMap, Stored};

const MAX_RECENT_FAILOVERS: usize = 100;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Failovers {
    pub total_count: u64,
    /// The generations that ended with the loss of their state.
    pub takeover_count: u64,
    #[serde(with = "As::<VecDeque<Stored>>")]
    pub recent: VecDeque<Failover>,
}

impl RouteMap {
    /// Returns the number of promotions in the life of the cluster.
    pub fn count_failovers(&self) -> u64 {
        self.cluster.failovers.total_count
    }

    /// Returns the number of generations that ended with the loss of their state.
    pub fn count_takeovers(&self) -> u64 {
        self.cluster.failovers.takeover_count
    }
}

impl Cluster {
    pub fn record_failover(&mut self, failover: Failover) {
        let Failover { service, source_host, target_host, .. } = &failover;
        let reason = strip_process_output(&failover.reason).to_owned();
        let action =
            format!("fail service {service} over from {source_host} to {target_host}: {reason}");
        self.record_audit("failover", action);
        self.failovers.total_count += 1;
        if self.failovers.recent.len() == MAX_RECENT_FAILOVERS {
            self.failovers.recent.pop_front();
        }
        self.failovers.recent.push_back(Failover { reason, ..failover });
    }

    pub fn record_failover_activation(&mut self, service: &str, epoch: Epoch) {
        let mut recent = self.failovers.recent.iter_mut().rev();
        if let Some(failover) = recent.find(|it| it.epoch == epoch && it.service == service) {
            failover.activated_at_ms = Some(self.time_ms);
        }
    }
}
