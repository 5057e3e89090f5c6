//! Budgets and timeouts of the scheduler.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use splice_api::HEARTBEAT_INTERVAL;

/// The `[scheduler]` table of a control node. The leader's values apply.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SchedulerConfig {
    /// Moves that may be starting or granted in the whole fleet.
    pub max_active_moves: NonZeroU32,
    /// The same for one gateway group. Each costs every gateway of the group a standby link.
    pub max_moves_per_gateway: NonZeroU32,
    /// Moves that may leave one host at once, and instances that may be arriving on it.
    pub max_moves_per_host: NonZeroU32,
    /// State that may be in transfer from and to one host. A larger service moves alone.
    pub max_transfer_bytes_per_host: u64,
    /// Each instance that is arriving in a failure domain makes its hosts count as this much more
    /// loaded. With 0, concurrent moves converge on the machines that last reported the least CPU
    /// use. See `journal/full-size.md`.
    pub arrival_penalty_percent: u32,
    /// Services move off a host whose CPU use or packet rate exceeds the mean by a quarter for this
    /// time. 0 turns that off.
    pub rebalance_delay_ms: u64,
    /// The least mean use of a core with which hosts are compared. Less is not worth a move.
    pub rebalance_min_cpu_percent: NonZeroU32,
    /// The same for the packet rate.
    pub rebalance_min_packets_per_s: NonZeroU32,
    /// The moves of one operation start evenly over this time, so that their process starts,
    /// transfers and freezes do not coincide. 0 starts them as fast as the budgets allow.
    pub pacing_period_ms: u64,
    /// Pacing separates two moves by at most this time, so that a small operation ends sooner.
    pub max_pacing_interval_ms: u64,
    /// Each move of an operation beyond `max_moves_per_gateway` extends its pacing by this time.
    pub pacing_extension_ms: u64,
    /// A gateway that uses this much of its pool of base windows or of logs delays moves.
    pub gateway_pressure_percent: u64,
    /// Gateway pressure delays a move by at most this time.
    pub max_pressure_delay_ms: u64,
    /// The default time after which a queued move is refused.
    pub queue_timeout_ms: u64,
    /// The time for an instance to become ready, or for an agent to add an address.
    pub start_timeout_ms: u64,
    /// The time for which a server with files waits for their silent host, before it starts empty.
    pub file_host_timeout_ms: u64,
    /// The time after which the source of a granted move is asked to abort.
    pub grant_timeout_ms: u64,
    /// The time after which a completed move finishes without confirmation of its source's exit.
    pub retire_timeout_ms: u64,
    /// An untried revision or program must be healthy for this time before a larger batch follows.
    pub min_healthy_ms: u64,
    /// An operation finishes this long after its last activation, and fails if a target exits.
    pub target_watch_ms: u64,
    /// After an operation has finished, a fault of its new builds halts it for this further time.
    pub late_watch_ms: u64,
    /// A holder that leaves a health check unanswered for this time is hung.
    pub health_timeout_ms: u64,
    /// An agent or gateway without a heartbeat for this time is not live.
    pub node_timeout_ms: u64,
    /// An unsupervised holder that neither control nor a gateway hears for this time is lost.
    pub holder_timeout_ms: u64,
    /// Replaces `holder_timeout_ms` in an outage, and for a holder from a backup.
    pub outage_timeout_ms: u64,
    /// This many nodes of one role that fall silent together are an outage of the network.
    pub outage_node_count: NonZeroU32,
    /// A running holder that a gateway cannot reach for this time is moved.
    pub unreachable_timeout_ms: u64,
    /// The time for a pending target to answer whether it is active.
    pub activity_query_timeout_ms: u64,
    /// A gateway that neither control nor an instance hears for this time is taken off the roster.
    pub gateway_removal_timeout_ms: u64,
    /// Powers off the host whose name is appended, if its takeover waits for a silent gateway.
    /// That replaces the operator when a host and a gateway die together. It is empty by default,
    /// because it depends on the site: set it wherever power can be switched remotely. See
    /// `journal/fence-command.md`.
    pub fence_command: Vec<String>,
    /// Powers off every host and gateway of the silent zone whose name is appended, if a takeover
    /// waits for it. That restarts a lost zone's services without an operator. It is empty by
    /// default, because a zone that is only cut off loses its state and clients: set it where
    /// availability matters more. See `journal/zone-fencing.md`.
    pub zone_fence_command: Vec<String>,
    /// The time limit of either fence command, and the interval of its retries.
    pub fence_command_timeout_ms: u64,
    /// The number of different hosts for which `fence_command` may run within an hour.
    pub max_fenced_hosts_per_hour: NonZeroU32,
    /// The same for zones and `zone_fence_command`.
    pub max_fenced_zones_per_hour: NonZeroU32,
}

/// The part of the leader's [`SchedulerConfig`] by which the map admits the moves of joining instances.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveBudgets {
    pub max_active_moves: NonZeroU32,
    pub max_moves_per_gateway: NonZeroU32,
}

impl Default for MoveBudgets {
    fn default() -> Self {
        SchedulerConfig::default().get_move_budgets()
    }
}

impl SchedulerConfig {
    pub(crate) fn get_move_budgets(&self) -> MoveBudgets {
        let Self { max_active_moves, max_moves_per_gateway, .. } = *self;
        MoveBudgets { max_active_moves, max_moves_per_gateway }
    }

    /// Describes a setting with which healthy nodes would be silent, or no move could succeed.
    pub fn find_invalid_setting(&self) -> Option<String> {
        let heartbeat_ms = HEARTBEAT_INTERVAL.as_millis() as u64;
        let lower_bounds = [
            ("node_timeout_ms", self.node_timeout_ms, heartbeat_ms),
            ("health_timeout_ms", self.health_timeout_ms, 2 * heartbeat_ms),
            ("gateway_removal_timeout_ms", self.gateway_removal_timeout_ms, heartbeat_ms),
            ("holder_timeout_ms", self.holder_timeout_ms, 0),
            ("start_timeout_ms", self.start_timeout_ms, 0),
            ("grant_timeout_ms", self.grant_timeout_ms, 0),
            ("fence_command_timeout_ms", self.fence_command_timeout_ms, 0),
        ];
        let (key, value, bound) =
            lower_bounds.into_iter().find(|(_, value, bound)| value <= bound)?;
        Some(format!("scheduler.{key} is {value}, but must exceed {bound}"))
    }
}

impl Default for SchedulerConfig {
    fn default() -> Self {
        Self {
            max_active_moves: const { NonZeroU32::new(2_048).unwrap() },
            max_moves_per_gateway: const { NonZeroU32::new(512).unwrap() },
            max_moves_per_host: const { NonZeroU32::new(8).unwrap() },
            max_transfer_bytes_per_host: 1 << 30,
            arrival_penalty_percent: 20,
            rebalance_delay_ms: 60_000,
            rebalance_min_cpu_percent: const { NonZeroU32::new(50).unwrap() },
            rebalance_min_packets_per_s: const { NonZeroU32::new(10_000).unwrap() },
            pacing_period_ms: 3_000,
            max_pacing_interval_ms: 100,
            pacing_extension_ms: 10,
            gateway_pressure_percent: 90,
            max_pressure_delay_ms: 2_000,
            queue_timeout_ms: 60_000,
            start_timeout_ms: 30_000,
            file_host_timeout_ms: 45_000,
            grant_timeout_ms: 600_000,
            retire_timeout_ms: 30_000,
            min_healthy_ms: 10_000,
            target_watch_ms: 2_000,
            late_watch_ms: 600_000,
            health_timeout_ms: 10_000,
            node_timeout_ms: 3_000,
            holder_timeout_ms: 3_000,
            outage_timeout_ms: 15_000,
            outage_node_count: const { NonZeroU32::new(2).unwrap() },
            unreachable_timeout_ms: 15_000,
            activity_query_timeout_ms: 1_000,
            gateway_removal_timeout_ms: 300_000,
            fence_command: Vec::new(),
            zone_fence_command: Vec::new(),
            fence_command_timeout_ms: 30_000,
            max_fenced_hosts_per_hour: const { NonZeroU32::new(3).unwrap() },
            max_fenced_zones_per_hour: NonZeroU32::MIN,
        }
    }
}
