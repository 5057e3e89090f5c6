//! The driver: creates the services, starts the traffic, requests the moves, and collects results.

mod history;
mod moves;
mod selection;
mod services;
mod steering;
mod summary;

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
pub use steering::Steering;
pub use summary::MoveSummary;
use tokio::time::{sleep, timeout};

use self::{history::History, moves::MoveRunner, steering::EndpointPublisher};
use crate::{
    coordinator::{Coordinator, TrafficReport},
    fault::{FaultRecord, FaultRunner, ProtectionReport},
    linearizability::{HistoryVerdict, check_history},
    progress::create_progress_bar,
    scenario::Scenario,
    schedule::RunClock,
    workload::Goal,
};

/// The version of the driver's and the machines' result files.
pub const RESULT_FORMAT_VERSION: u32 = 1;
const CLIENT_TIMEOUT: Duration = Duration::from_secs(120);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Whether a run performs its workload's moves and faults.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RunKind {
    Full,
    /// Measures as if each move took `move_duration`, but moves nothing and injects no fault.
    NoMoves {
        move_duration: Duration,
    },
}

/// All that the driver measured in one run.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct DriverResult {
    pub format_version: u32,
    pub workload: String,
    pub seed: u64,
    pub has_moves: bool,
    #[serde(default)]
    pub steering: Steering,
    pub goal: Goal,
    pub node_names: Vec<String>,
    pub skipped_fields: Vec<String>,
    /// One per `moves` entry.
    pub moves: Vec<MoveSummary>,
    pub faults: Vec<FaultRecord>,
    pub unfired_faults: Vec<String>,
    #[serde(default)]
    pub protection: ProtectionReport,
    pub history: HistoryVerdict,
    pub traffic: TrafficReport,
}

/// A run whose services exist and whose client processes wait for the start.
pub struct Driver<'a> {
    scenario: &'a Scenario,
    pub coordinator: Coordinator,
    endpoints: Option<EndpointPublisher<'a>>,
}

impl RunKind {
    /// A run without moves for which no run with moves gives the duration of a move.
    pub const STANDALONE_NO_MOVES: Self = Self::NoMoves { move_duration: Duration::from_secs(1) };
}

impl<'a> Driver<'a> {
    /// Creates the services, whose instances dial `coordinator` at `coordinator_address`, and waits
    /// for the client processes.
    pub async fn prepare(
        scenario: &'a Scenario,
        coordinator: Coordinator,
        coordinator_address: SocketAddr,
    ) -> Result<Self> {
        services::create_services(scenario, coordinator_address).await?;
        let process_count = scenario.spec.client_process_count;
        timeout(CLIENT_TIMEOUT, coordinator.wait_for_clients()).await.with_context(|| {
            format!("not all {process_count} client processes connected in {CLIENT_TIMEOUT:?}")
        })?;
        let endpoints = EndpointPublisher::start(scenario, &coordinator).await?;
        Ok(Self { scenario, coordinator, endpoints })
    }

    /// Starts the ramp.
    pub fn start_traffic(&self) -> RunClock {
        RunClock::new(self.coordinator.start_run().into(), self.scenario.size())
    }

    /// Runs the moves and `faults` until the end of the drain.
    pub async fn run_to_end(
        &self,
        clock: RunClock,
        kind: RunKind,
        faults: &FaultRunner<'_>,
    ) -> Result<DriverResult> {
        let scenario = self.scenario;
        let history = History::new(scenario);
        let moves = MoveRunner::new(scenario, &self.coordinator, &history, clock, kind);
        let run_moves = async {
            self.show_ramp_progress(clock).await;
            moves.run_entries().await
        };
        let follow_endpoints = async {
            if let Some(endpoints) = &self.endpoints {
                endpoints.follow_changes(&self.coordinator).await;
            }
            Ok(())
        };
        let events = async {
            tokio::try_join!(
                run_moves,
                faults.run_faults(),
                faults.follow_replicas(),
                history.poll_nodes(),
                follow_endpoints
            )
        };
        tokio::select! {
            Err(error) = events => return Err(error),
            () = clock.sleep_until(scenario.get_end_s()) => {}
        }
        let fault_records = faults.list_records();
        Ok(DriverResult {
            format_version: RESULT_FORMAT_VERSION,
            workload: scenario.workload.name.clone(),
            seed: scenario.spec.seed,
            has_moves: kind == RunKind::Full,
            steering: scenario.steering,
            goal: scenario.workload.goal,
            node_names: scenario.topology.nodes.iter().map(|node| node.name.clone()).collect(),
            skipped_fields: faults.list_skipped_fields(),
            moves: moves.summarize_entries(&fault_records),
            faults: fault_records,
            unfired_faults: faults.list_unfired_faults(),
            traffic: self.coordinator.finish_run().await,
            protection: faults.build_protection_report().await?,
            history: check_history(history.take_calls()),
        })
    }

    async fn show_ramp_progress(&self, clock: RunClock) {
        let bar = create_progress_bar("Connecting clients", self.scenario.size().connections);
        let update_bar = async {
            loop {
                bar.set_position(self.coordinator.get_progress().open_connections);
                sleep(PROGRESS_INTERVAL).await;
            }
        };
        let _ = tokio::time::timeout_at(clock.to_instant(0.0), update_bar).await;
    }
}
