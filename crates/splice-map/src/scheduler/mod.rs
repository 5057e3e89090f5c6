//! The leader's planner. It holds only what a new leader can learn again from heartbeats.

mod admission;
mod adoption;
mod balance;
mod canaries;
mod capacity;
mod client_errors;
mod config;
mod evacuated_replicas;
mod files;
mod gateway_expiry;
mod health;
mod host_probes;
mod interruptions;
mod liveness;
mod load;
mod loss;
mod measurements;
mod ownership;
mod power_off;
mod reachability;
mod rebalance;
mod recall;
mod redirects;
mod registration;
mod replacement;
mod replicas;
mod reservations;
mod silence;
mod status;
mod steering;
mod supervision;
mod suspects;
mod weights;
mod zones;

use rand::{SeedableRng, rngs::ChaCha12Rng};
use splice_api::{
    AgentHeartbeat, GatewayHeartbeat, InstanceHeartbeat, SLOW_CHECKPOINT_INTERVAL_MS,
};
use splice_proto::id::{InstanceId, ServiceId};

use self::{
    canaries::ProvenBatches,
    client_errors::ErrorLog,
    gateway_expiry::GatewayExpiry,
    host_probes::HostProber,
    interruptions::SilenceRecorder,
    liveness::{Heartbeats, Observation, Received},
    load::LoadTable,
    loss::LossDetector,
    power_off::PowerOffPlanner,
    reachability::ReachabilityMonitor,
    rebalance::Rebalancer,
    registration::PendingRegistrations,
    steering::SteeringPlanner,
};
pub use self::{
    config::{MoveBudgets, SchedulerConfig},
    load::LostConnections,
};
use crate::{Command, Decision, RouteMap};

/// A longer gap between two plans means that this node was paused or had no quorum. Silence
/// during it says nothing about other nodes.
const MAX_PLAN_GAP_MS: u64 = 1_000;
/// The period of the checks that visit every node and every unsupervised service.
const LIVENESS_INTERVAL_MS: u64 = 100;
/// An admission pass visits every host, so the next waits 1 ms for each this many hosts.
const ADMISSION_HOSTS_PER_MS: u64 = 100;
/// A burst of failovers defers launches, moves and the balancing round for at most this time. The
/// clients of a failover are stalled, and those of a repair are not.
const MAX_FAILOVER_PRIORITY_MS: u64 = 2_000;
/// A large map's burst takes longer, so its limit is 1 ms for each this many services.
const FAILOVER_PRIORITY_SERVICES_PER_MS: u64 = 4;
/// The shortest period of the scan that explains and expires queued moves.
const MIN_QUEUE_SCAN_INTERVAL_MS: u64 = 250;
/// The period grows with the queue, which limits the scan to this many moves a millisecond.
const SCANNED_MOVES_PER_MS: u64 = 10;
/// The shortest period of the balancing round, which visits every service.
const MIN_BALANCING_INTERVAL_MS: u64 = 500;
/// The period grows with the map, which limits the round to this many services a millisecond.
const BALANCED_SERVICES_PER_MS: u64 = 5;

/// Chooses launches, admissions, timeouts and takeovers. Create one on each election.
///
/// Call [`Self::plan`], propose its commands, wait until they are applied, and repeat after the
/// next change or heartbeat, or after at most 100 ms.
pub struct Scheduler {
    config: SchedulerConfig,
    heartbeats: Heartbeats,
    loads: LoadTable,
    measurements: measurements::PendingMeasurements,
    errors: ErrorLog,
    proven_batches: ProvenBatches,
    monitors: Monitors,
    suspects: suspects::SuspectMonitor,
    random: ChaCha12Rng,
    started_at_ms: u64,
    planned_at_ms: u64,
    /// The time of the last plan outside an adoption.
    adoption_started_at_ms: u64,
    liveness_checked_at_ms: u64,
    admitted_at_ms: u64,
    queue_scanned_at_ms: u64,
    balanced_at_ms: u64,
    /// The time of the last plan outside a burst of failovers.
    burst_started_at_ms: u64,
}

/// The checks that remember what this leader has observed without interruption.
#[derive(Default)]
struct Monitors {
    losses: LossDetector,
    silence_recorder: SilenceRecorder,
    host_prober: HostProber,
    power_offs: PowerOffPlanner,
    reachability: ReachabilityMonitor,
    gateway_expiry: GatewayExpiry,
    registrations: PendingRegistrations,
    steering: SteeringPlanner,
    rebalancer: Rebalancer,
}

impl Monitors {
    fn run_checks(&mut self, observation: Observation, decisions: &mut Vec<Decision>) {
        observation.check_hosts(decisions);
        observation.check_unsupervised(decisions);
        observation.reclaim_addresses(decisions);
        self.reachability.check_holders(observation, decisions);
        observation.check_health(decisions);
        self.losses.check_holders(observation, decisions);
        let holder_silences_ms = &self.losses.observed_silences_ms;
        decisions.extend(self.silence_recorder.plan_update(observation, holder_silences_ms));
        self.host_prober.plan_probes(observation, decisions);
        self.power_offs.plan_power_offs(observation, &self.losses, decisions);
        self.gateway_expiry.check_gateways(observation, decisions);
        self.registrations.query_links(observation, decisions);
    }
}

impl Scheduler {
    /// Creates a scheduler that counts every node's silence from `now_ms`.
    pub fn new(config: SchedulerConfig, now_ms: u64, seed: u64) -> Self {
        Self {
            config,
            heartbeats: Heartbeats::new(now_ms),
            loads: LoadTable::default(),
            measurements: Default::default(),
            errors: ErrorLog::default(),
            proven_batches: ProvenBatches::default(),
            monitors: Monitors::default(),
            suspects: Default::default(),
            random: ChaCha12Rng::seed_from_u64(seed),
            started_at_ms: now_ms,
            planned_at_ms: now_ms,
            adoption_started_at_ms: now_ms,
            liveness_checked_at_ms: now_ms,
            admitted_at_ms: now_ms,
            queue_scanned_at_ms: now_ms,
            balanced_at_ms: now_ms,
            burst_started_at_ms: now_ms,
        }
    }

    /// Records a heartbeat from the agent of `host`.
    pub fn record_agent_heartbeat(&mut self, host: &str, heartbeat: AgentHeartbeat, now_ms: u64) {
        let received = Received { heartbeat, at_ms: now_ms };
        if let Some(previous) = self.heartbeats.agents.insert(host.to_owned(), received) {
            self.suspects.record_heartbeat(host, now_ms.saturating_sub(previous.at_ms), now_ms);
        }
    }

    /// Records a heartbeat from the gateway `name`.
    pub fn record_gateway_heartbeat(
        &mut self,
        name: &str,
        heartbeat: GatewayHeartbeat,
        now_ms: u64,
    ) {
        let incarnations = self.heartbeats.gateways.entry(name.to_owned()).or_default();
        incarnations.entry(heartbeat.incarnation).or_default().record_heartbeat(heartbeat, now_ms);
    }

    /// Records a heartbeat from an instance.
    pub fn record_instance_heartbeat(
        &mut self,
        instance_id: InstanceId,
        mut heartbeat: InstanceHeartbeat,
        now_ms: u64,
    ) {
        self.heartbeats
            .linked_gateways
            .extend(heartbeat.linked_gateways.iter().map(|&it| (it, now_ms)));
        match heartbeat.unresponsive_ms {
            Some(0) => self.heartbeats.unresponsive_ms.remove(&instance_id),
            Some(duration_ms) => self.heartbeats.unresponsive_ms.insert(instance_id, duration_ms),
            None => None,
        };
        match heartbeat.checkpoint_interval_ms {
            Some(..=SLOW_CHECKPOINT_INTERVAL_MS) => {
                self.heartbeats.slow_checkpoint_intervals_ms.remove(&instance_id)
            }
            Some(interval_ms) => {
                self.heartbeats.slow_checkpoint_intervals_ms.insert(instance_id, interval_ms)
            }
            None => None,
        };
        self.heartbeats.requirements.extend(heartbeat.requirements.map(|it| (instance_id, it)));
        self.heartbeats.copied_at_ms.extend(heartbeat.is_copying.then_some((instance_id, now_ms)));
        if let Some(cause) = &heartbeat.move_blocker {
            self.measurements.blockers.insert(instance_id, cause.clone());
        }
        if let Some(previous) = self.heartbeats.instances.get_mut(&instance_id) {
            heartbeat.move_blocker =
                heartbeat.move_blocker.or(previous.heartbeat.move_blocker.take());
        }
        self.heartbeats.instances.insert(instance_id, Received { heartbeat, at_ms: now_ms });
    }

    /// Records that a process without an agent is waiting to join the service.
    pub fn record_standby(&mut self, service_id: ServiceId, now_ms: u64) {
        self.heartbeats.standbys.insert(service_id, now_ms);
    }

    /// Records which control nodes are live. A zone that has one is never powered off.
    pub fn record_members(&mut self, members: &[splice_api::Member]) {
        let live_members = members.iter().filter(|member| member.is_live);
        self.heartbeats.control_zones =
            live_members.filter_map(|member| member.failure_domain.clone()).collect();
    }

    /// Returns the commands to propose next.
    ///
    /// Its cost grows with the work in progress and, while moves are due, with the number of
    /// hosts. Only a periodic balancing round visits every service.
    pub fn plan(&mut self, map: &RouteMap, now_ms: u64) -> Vec<Command> {
        if now_ms.abs_diff(self.planned_at_ms) > MAX_PLAN_GAP_MS {
            self.heartbeats.restart_observation(now_ms);
            self.monitors = Monitors::default();
        }
        self.planned_at_ms = now_ms;
        self.loads.expect_gateway_reports(map);
        self.heartbeats.inherit_requirements(map);
        let should_check_liveness =
            poll_timer(&mut self.liveness_checked_at_ms, LIVENESS_INTERVAL_MS, now_ms);
        if should_check_liveness {
            self.heartbeats.synchronize(map, now_ms);
            self.update_gateway_losses(map, now_ms);
        }
        if !map.has_failover_burst() {
            self.burst_started_at_ms = now_ms;
        }
        let priority_ms = MAX_FAILOVER_PRIORITY_MS
            .max(map.services.len() as u64 / FAILOVER_PRIORITY_SERVICES_PER_MS);
        let is_deferring =
            map.has_failover_burst() && now_ms.abs_diff(self.burst_started_at_ms) < priority_ms;
        let scan_interval_ms =
            MIN_QUEUE_SCAN_INTERVAL_MS.max(map.index.moves.len() as u64 / SCANNED_MOVES_PER_MS);
        let should_scan = poll_timer(&mut self.queue_scanned_at_ms, scan_interval_ms, now_ms);
        let balancing_interval_ms =
            MIN_BALANCING_INTERVAL_MS.max(map.services.len() as u64 / BALANCED_SERVICES_PER_MS);
        let should_balance =
            !is_deferring && poll_timer(&mut self.balanced_at_ms, balancing_interval_ms, now_ms);
        if should_balance {
            self.loads.update_totals(map, now_ms);
        }

        let observation = Observation {
            map,
            config: &self.config,
            heartbeats: &self.heartbeats,
            loads: &self.loads,
            now_ms,
        };
        if let Some(adoption) = &map.cluster.adoption {
            return adoption::plan_adoption(observation, adoption, self.adoption_started_at_ms);
        }
        self.adoption_started_at_ms = now_ms;
        let mut decisions = Vec::from_iter(adoption::plan_user_admission(&map.cluster));
        let budgets = self.config.get_move_budgets();
        if budgets != map.cluster.move_budgets
            && !map.index.join_tokens.is_empty()
            && map.cluster.is_version_4()
        {
            decisions.push(crate::RecoveryStep::RecordMoveBudgets(budgets).into());
        }
        observation.check_finishes(&mut decisions);
        // This precedes the passing of trials, which would admit the next batch.
        if should_balance {
            self.errors.check_targets(observation, &self.proven_batches, &mut decisions);
        }
        if should_check_liveness && map.cluster.is_version_5() {
            self.measurements.plan_records(observation, self.started_at_ms, &mut decisions);
            decisions.extend(self.loads.iter_unstored_losses());
        }
        if should_check_liveness {
            self.monitors.run_checks(observation, &mut decisions);
            self.proven_batches.record_passes(observation, &decisions);
        }
        if should_balance {
            self.monitors.steering.plan_assignments(observation, &mut decisions);
            decisions.extend(self.monitors.rebalancer.plan_moves(observation));
        }
        observation.check_gateway_profiles(&mut decisions);
        observation.check_transitions(&mut decisions);
        self.suspects.check_suspects(observation, &mut decisions);
        observation.check_ownership(&mut decisions);
        let admission_interval_ms = map.cluster.hosts.len() as u64 / ADMISSION_HOSTS_PER_MS;
        if !is_deferring
            && (should_scan || now_ms.abs_diff(self.admitted_at_ms) >= admission_interval_ms)
            && admission::plan_admissions(
                observation,
                &self.proven_batches,
                &mut self.random,
                should_scan,
                &mut decisions,
            )
        {
            self.admitted_at_ms = now_ms;
        }
        let expiry = (should_check_liveness && map.cluster.bans.is_expiry_due(now_ms))
            .then_some(Command::Ban(crate::BanCommand::Expire));
        let flow_expiry = (should_check_liveness && map.cluster.flows.is_expiry_due(now_ms))
            .then(|| observation.build_flow_expiry());
        decisions.into_iter().map(Command::Schedule).chain(expiry).chain(flow_expiry).collect()
    }

    fn observe<'a>(&'a self, map: &'a RouteMap, now_ms: u64) -> Observation<'a> {
        Observation {
            map,
            config: &self.config,
            heartbeats: &self.heartbeats,
            loads: &self.loads,
            now_ms,
        }
    }
}

/// Returns whether `interval_ms` has passed since `fired_at_ms`, and if so restarts the timer.
fn poll_timer(fired_at_ms: &mut u64, interval_ms: u64, now_ms: u64) -> bool {
    let is_due = now_ms.abs_diff(*fired_at_ms) >= interval_ms;
    if is_due {
        *fired_at_ms = now_ms;
    }
    is_due
}
