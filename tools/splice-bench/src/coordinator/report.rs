//! The figures that the traffic of one run yields. docs/contributing/workloads.md defines them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::ResetCounts;
use crate::{telemetry::Percentiles, workload::Protocol};

/// The measurements and correctness counts of one run.
#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct TrafficReport {
    /// One for each entry of `moves`.
    pub entries: Vec<EntryReport>,
    /// Dials after the ramp.
    pub connect: Percentiles,
    pub ramp_connect: Percentiles,
    /// Every message that a probe received after the ramp.
    pub probe_lateness: Percentiles,
    /// One sample for each connection in each upgrade of its gateway, in the worse direction.
    #[serde(default)]
    pub upgrade_stall: Percentiles,
    /// One sample for each connection of a crashed or paused gateway or host.
    #[serde(default)]
    pub recovery: Percentiles,
    /// From the first retry of each such connection that was reset, until it was served.
    #[serde(default)]
    pub recovery_from_retry: Percentiles,
    /// The samples of `recovery` whose connection stayed on a live gateway.
    #[serde(default)]
    pub failover: Percentiles,
    pub scheduling_lag: Percentiles,
    /// Upper bounds, sampled twice a second in each process.
    pub clock_error: Percentiles,
    pub datagram_loss: f64,
    pub offered_share: f64,
    pub wrong_bytes: u64,
    pub misdelivered_bytes: u64,
    pub truncated_streams: u64,
    pub duplicate_datagrams: u64,
    pub state_mismatches: u64,
    pub resets: ResetCounts,
    /// Messages due during a fault that arrived more than 2 s after its end.
    pub late_recoveries: u64,
    pub connections_opened: u64,
    pub peak_connections: u64,
    /// The sum, over all state transfers, of the connections that were open.
    pub connection_handovers: u64,
    pub state_transfers: u64,
    /// Scheduled messages that were sent. A broadcast counts once, and replies do not count.
    pub messages_offered: u64,
    pub messages_received: u64,
    /// Messages that clients sent or received between the ramp and the drain.
    #[serde(default)]
    pub measured_message_count: u64,
    pub bytes_verified: u64,
    /// Descriptions of the first failures.
    pub diagnostics: Vec<String>,
    pub timeline: Vec<TimelinePoint>,
}

impl TrafficReport {
    /// Returns whether every stream, datagram and state transfer was exact.
    pub fn is_exact(&self) -> bool {
        [self.wrong_bytes, self.truncated_streams, self.duplicate_datagrams, self.state_mismatches]
            == [0; 4]
    }
}

/// The measurements of one entry of `moves`, over all its rounds.
#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct EntryReport {
    /// The worse of `probe_stall` and `ordinary_stall`.
    pub stall: Percentiles,
    /// The same without connections under `link_noise`, `backend_cut` or a lost quorum.
    pub goal_stall: Percentiles,
    pub probe_stall: Percentiles,
    pub ordinary_stall: Percentiles,
    pub stall_by_protocol: BTreeMap<Protocol, Percentiles>,
    pub bystander: Percentiles,
    /// Dials to a service while it moves.
    pub connect: Percentiles,
    /// From the start of the final export to the end of the import, once for each handover.
    pub pause: Percentiles,
    /// An upper bound in milliseconds, and the number of stall samples up to it.
    pub stall_histogram: Vec<(f64, u64)>,
}

/// The lateness of the probes' messages that were due in one short interval.
#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct TimelinePoint {
    /// The start of the interval, from the end of the ramp.
    pub time_s: f64,
    /// Probes of services between a move request and 2 s after its completion.
    pub moving: Percentiles,
    pub stationary: Percentiles,
}

/// Totals so far, for a progress display.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Progress {
    pub open_connections: u64,
    pub messages_received: u64,
}
