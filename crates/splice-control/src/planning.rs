//! Runs the scheduler on the leader, and commits its decisions.

use std::{
    pin::{Pin, pin},
    time::Duration,
};

use futures_util::{StreamExt, future::join3, stream::FuturesUnordered};
use openraft::async_runtime::WatchReceiver;
use splice_api::{ApiError, ErrorCode};
use splice_map::{Command, Decision, MIN_CLOCK_STEP_MS, RecoveryStep, Scheduler, SchedulerConfig};
use tokio::{
    sync::mpsc,
    time::{Instant, Sleep, sleep},
};

use crate::{
    clock::get_unix_time_ms, consensus::Consensus, diagnostics::DiagnosticRequest,
    error::build_internal_error, fence_command::run_fence_command, raft::encode_proposal,
};

const MAX_PLANNING_INTERVAL: Duration = Duration::from_millis(50);
const MIN_PLANNING_INTERVAL: Duration = Duration::from_millis(1);
/// A plan holds the map's lock, so the next starts at least this many of its durations later, up to
/// `MAX_PLANNING_PAUSE`. Otherwise, in a burst, one plan would follow each batch of applied entries.
const PAUSE_TO_PLAN_RATIO: u32 = 3;
const MAX_PLANNING_PAUSE: Duration = Duration::from_millis(200);
/// In a burst of failovers, a plan visits all of them, and few need a decision.
const BURST_PAUSE_FACTOR: u32 = 2;
const ACTOR: &str = "scheduler";

/// A map that lacks more log entries is still being replayed, so its gateways may be long gone.
const MAX_CURRENT_MAP_LAG: u64 = 64;

impl Consensus {
    /// Runs a new scheduler in each term that this node leads, and for each change of `configs`.
    /// It knows no heartbeats, and counts
    /// silence from its own start, which gives every node a grace period.
    pub async fn run_scheduler(&self, mut configs: tokio::sync::watch::Receiver<SchedulerConfig>) {
        let mut metrics = self.raft.server_metrics();
        loop {
            let elected = tokio::select! {
                elected = metrics.wait_until(|metrics| metrics.state.is_leader()) => elected,
                () = self.follow_leader_time() => continue,
            };
            let Ok(elected) = elected else { return };
            tracing::info!(term = elected.vote.leader_id.term, "became the leader");
            let config = &configs.borrow_and_update().clone();
            self.replace_scheduler(config).await;
            let (sender, receiver) = mpsc::unbounded_channel();
            let power_offs = self.run_power_offs(config, receiver);
            tokio::select! {
                _ = join3(self.plan_continuously(config, sender), power_offs, self.upgrade_format()) => {}
                _ = configs.changed() => {}
                _ = metrics.wait_until(|metrics| metrics.vote != elected.vote || !metrics.state.is_leader()) => {}
            }
            *self.leader_state.scheduler.lock().await = None;
            tracing::info!("is no longer the leader");
        }
    }

    async fn replace_scheduler(&self, config: &SchedulerConfig) {
        let now_ms = self.leader_state.clock.get_time_ms();
        let mut scheduler = Scheduler::new(config.clone(), now_ms, rand::random());
        let raft = self.get_raft_metrics();
        let applied_index = raft.last_applied.map(|log_id| log_id.index + MAX_CURRENT_MAP_LAG);
        if applied_index >= raft.last_log_index {
            scheduler.expect_gateway_reports(&*self.replica.map.read().await);
        }
        *self.leader_state.scheduler.lock().await = Some(scheduler);
    }

    /// Sets the clock by each new proposal. One that is applied without a quorum may be old.
    async fn follow_leader_time(&self) {
        let clock = &self.leader_state.clock;
        let mut previous_ms = None;
        loop {
            let has_quorum = self.check_quorum().is_ok();
            let time_ms = self.replica.map.read().await.time_ms();
            if has_quorum
                && previous_ms.is_some_and(|previous_ms| previous_ms != time_ms)
                && clock.get_time_ms().abs_diff(time_ms) >= MIN_CLOCK_STEP_MS
                && !self.correct_clock(time_ms).await
            {
                sleep(MAX_PLANNING_INTERVAL).await;
                continue;
            }
            previous_ms = has_quorum.then_some(time_ms);
            sleep(MAX_PLANNING_INTERVAL).await;
        }
    }

    /// Returns `false` if the leader must be asked again.
    ///
    /// A proposal that this node sees late, as after a pause, looks like a leader whose clock is
    /// behind. Taking its time would extend every timer by the delay once this node leads.
    async fn correct_clock(&self, proposal_time_ms: u64) -> bool {
        let (clock, start_time) = (&self.leader_state.clock, Instant::now());
        if proposal_time_ms > clock.get_time_ms() {
            clock.set_time_ms(proposal_time_ms);
            return true;
        }
        let result = self.call_diagnostics(&DiagnosticRequest::GetTime).await;
        match result.and_then(|json| serde_json::from_slice(&json).map_err(build_internal_error)) {
            Ok(leader_time_ms) => {
                let max_time_ms = leader_time_ms + start_time.elapsed().as_millis() as u64;
                clock.set_time_ms(clock.get_time_ms().clamp(leader_time_ms, max_time_ms));
            }
            // A leader of release 0.4.0 does not know the request.
            Err(error) if error.code == ErrorCode::Internal => clock.set_time_ms(proposal_time_ms),
            Err(_) => return false,
        }
        true
    }

    async fn follow_wall_clock(&self, config: &SchedulerConfig) -> Result<(), ApiError> {
        let clock = &self.leader_state.clock;
        // The map is ahead after a restart if its last leader's clock was.
        let map_time_ms = self.replica.map.read().await.time_ms();
        if clock.get_time_ms().max(map_time_ms).abs_diff(get_unix_time_ms()) < MIN_CLOCK_STEP_MS {
            return Ok(());
        }
        let version = self.get_format_version().await?;
        let _step_guard = clock.step_lock.write().await;
        let step = RecoveryStep::StepClock { previous_time_ms: clock.get_time_ms() };
        clock.set_time_ms(get_unix_time_ms());
        self.replace_scheduler(config).await;
        self.commit_proposal(version, ACTOR.into(), None, step.into()).await.map(drop)
    }

    async fn plan_continuously(
        &self,
        config: &SchedulerConfig,
        power_offs: mpsc::UnboundedSender<RecoveryStep>,
    ) {
        // This applies the entries of earlier terms, and completes an interrupted member change.
        while self.lock_membership().await.is_err() {
            sleep(MAX_PLANNING_INTERVAL).await;
        }
        let mut applied = self.replica.applied.subscribe();
        loop {
            let mut pause = pin!(sleep(MIN_PLANNING_INTERVAL));
            let result = async {
                self.follow_wall_clock(config).await?;
                self.commit_plan(config, &power_offs, pause.as_mut()).await
            };
            if let Err(error) = result.await {
                tracing::debug!(%error, "cannot commit the scheduler's decisions");
            }
            pause.await;
            tokio::select! {
                _ = applied.changed() => {}
                () = self.leader_state.gateway_heartbeat.notified() => {}
                () = sleep(MAX_PLANNING_INTERVAL) => {}
            }
        }
    }

    async fn commit_plan(
        &self,
        config: &SchedulerConfig,
        power_offs: &mpsc::UnboundedSender<RecoveryStep>,
        pause: Pin<&mut Sleep>,
    ) -> Result<(), ApiError> {
        let clock = &self.leader_state.clock;
        let (now_ms, commands) = {
            let mut scheduler = self.lock_scheduler().await?;
            if !config.zone_fence_command.is_empty() {
                scheduler.record_members(&self.list_members());
            }
            let map = self.replica.map.read().await;
            let now_ms = clock.get_time_ms();
            let started_at = Instant::now();
            let commands = scheduler.plan(&map, now_ms);
            let factor = if map.has_failover_burst() { BURST_PAUSE_FACTOR } else { 1 };
            let delay =
                (started_at.elapsed() * PAUSE_TO_PLAN_RATIO).min(MAX_PLANNING_PAUSE) * factor;
            let deadline = pause.deadline().max(Instant::now() + delay);
            pause.reset(deadline);
            (now_ms, commands)
        };
        if commands.is_empty() {
            return Ok(());
        }
        let starts: Vec<_> = commands.iter().filter_map(get_power_off_start).collect();
        let version = self.get_format_version().await?;
        let proposals: Vec<_> = (commands.into_iter())
            .filter_map(|command| command.restrict_to_version(version).ok())
            .map(|command| {
                encode_proposal(version, clock.get_time_ms(), ACTOR.into(), None, command)
            })
            .collect();
        let results = self.raft.client_write_many(proposals, Default::default()).await;
        results.map_err(build_internal_error)?.count().await;
        for start in starts {
            if let Some(step) = self.replica.map.read().await.prepare_confirmation(&start, now_ms) {
                power_offs.send(step).map_err(build_internal_error)?;
            }
        }
        Ok(())
    }

    async fn run_power_offs(
        &self,
        config: &SchedulerConfig,
        mut requests: mpsc::UnboundedReceiver<RecoveryStep>,
    ) {
        let mut running = FuturesUnordered::new();
        loop {
            tokio::select! {
                Some(request) = requests.recv() => running.push(self.run_power_off(config, request)),
                Some(()) = running.next() => {}
                else => return,
            }
        }
    }

    /// Runs the fence command that `confirmation` is for, and commits that if it confirms.
    async fn run_power_off(&self, config: &SchedulerConfig, confirmation: RecoveryStep) {
        let (key, command, target) = match &confirmation {
            RecoveryStep::ConfirmPowerOff { host, .. } => {
                ("fence_command", &config.fence_command, host)
            }
            RecoveryStep::ConfirmZonePowerOff { zone, .. } => {
                ("zone_fence_command", &config.zone_fence_command, zone)
            }
            _ => return,
        };
        tracing::warn!(name = target, "running {key}");
        if let Err(error) =
            run_fence_command(command, target, config.fence_command_timeout_ms).await
        {
            return tracing::error!(name = target, "{key} confirmed no power-off: {error:#}");
        }
        if let Err(error) = self.commit_command(ACTOR.into(), None, confirmation.into()).await {
            tracing::warn!(%error, "cannot commit a confirmed power-off");
        }
    }
}

fn get_power_off_start(command: &Command) -> Option<RecoveryStep> {
    match command {
        Command::Schedule(Decision::Recover(
            step @ (RecoveryStep::BeginPowerOff { .. } | RecoveryStep::BeginZonePowerOff { .. }),
        )) => Some(step.clone()),
        _ => None,
    }
}
