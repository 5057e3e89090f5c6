//! The driver's end of a run: it distributes the specification, the clock, moves and faults, and
//! aggregates the measurements.

mod aggregate;
mod plot;
mod report;
mod resets;
mod server;
mod state;
#[cfg(test)]
mod tests;

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
pub use plot::render_timeline;
pub use report::{EntryReport, Progress, TimelinePoint, TrafficReport};
pub use resets::ResetCounts;
pub use server::bind_listener;
pub use state::{Handover, InstanceProcess};
use state::{SharedState, State};
use tokio::{runtime::Runtime, sync::mpsc};

use crate::{
    plan::RunSpec,
    telemetry::{FaultScope, read_monotonic_clock, wire::Directive},
    time::Phases,
    workload::HandoverPhase,
};

/// Lets every peer learn the start time before it passes.
const START_DELAY: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long after the drain a peer may take to send its final report.
const FINAL_REPORT_TIMEOUT: Duration = Duration::from_secs(10);

/// Identifies a move that has begun.
#[derive(Debug, Clone, Copy)]
pub struct WindowId(usize);

/// Identifies a fault that has begun.
#[derive(Debug, Clone, Copy)]
pub struct FaultId(usize);

/// Serves client processes and test services on its own threads, until it is dropped.
///
/// Its port has no authentication, so bind it only on a test network.
pub struct Coordinator {
    state: SharedState,
    phases: Phases,
    local_address: SocketAddr,
    /// `None` only during `drop`.
    runtime: Option<Runtime>,
}

impl Coordinator {
    pub fn bind(address: SocketAddr, spec: RunSpec) -> Result<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).thread_name("coordinator").enable_all().build()?;
        let handle = runtime.handle().clone();
        let mut coordinator = Self {
            phases: Phases::new(&spec.size),
            state: SharedState::new(&spec)?,
            local_address: address,
            runtime: Some(runtime),
        };
        let _guard = handle.enter();
        let listener = server::bind_listener(address)
            .with_context(|| format!("cannot bind the coordinator to {address}"))?;
        coordinator.local_address = listener.local_addr()?;
        handle.spawn(server::accept_peers(listener, coordinator.state.clone()));
        Ok(coordinator)
    }

    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns once `RunSpec::client_process_count` client processes have registered.
    pub async fn wait_for_clients(&self) {
        self.wait_until(State::has_all_clients).await;
    }

    /// Starts the run, and returns the instant at which the ramp begins.
    pub fn start_run(&self) -> Instant {
        let ramp_start = Instant::now() + START_DELAY;
        let origin = read_monotonic_clock() + START_DELAY.as_micros() as i64;
        self.state.lock().start_run(origin);
        ramp_start
    }

    /// Makes the new clients of `service` dial the gateways with the indexes `gateways`.
    pub fn publish_endpoints(&self, service: usize, gateways: Vec<usize>) {
        let directive = Directive::Endpoints { service: service as u16, gateways };
        self.state.lock().publish_directive(directive);
    }

    /// Records the first request for a move of `service` by entry `entry` of `moves`.
    pub fn begin_move(&self, entry: usize, service: usize) -> WindowId {
        WindowId(self.state.lock().begin_move(entry, service as u16))
    }

    /// Records that a move completed or was given up.
    pub fn end_move(&self, window: WindowId) {
        self.state.lock().end_move(window.0);
    }

    /// Records that a fault is about to be injected. For `rebind` and `service_read_stop`, this
    /// call injects it.
    pub fn begin_fault(&self, scope: FaultScope) -> FaultId {
        FaultId(self.state.lock().begin_fault(scope))
    }

    /// Records that a fault was undone. For `service_read_stop`, this call undoes it.
    pub fn end_fault(&self, fault: FaultId) {
        self.state.lock().end_fault(fault.0);
    }

    /// Makes test services announce `phase` and wait, until the returned watch is dropped.
    pub fn watch_handovers(&self, phase: HandoverPhase) -> HandoverWatch {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.state.lock().add_watcher(phase, sender);
        HandoverWatch { receiver, state: self.state.clone() }
    }

    /// Returns the test-service processes of all services on `hosts`.
    pub fn list_instances_on(&self, hosts: &[String]) -> Vec<InstanceProcess> {
        self.state.lock().list_instances_on(hosts)
    }

    pub fn get_progress(&self) -> Progress {
        self.state.lock().aggregate.get_progress()
    }

    /// Waits for the end of the drain and for the final reports.
    pub async fn finish_run(&self) -> TrafficReport {
        let now = self.state.lock().get_time();
        let remaining =
            Duration::from_micros(self.phases.get_extended_drain_end().saturating_sub(now));
        // A client that misses a timeout lowers the offered share.
        let clients = self.wait_until(|state| !state.has_running_clients());
        let _ = tokio::time::timeout(remaining + FINAL_REPORT_TIMEOUT, clients).await;
        self.state.lock().publish_directive(Directive::Finish);
        let services = self.wait_until(|state| !state.has_running_peers());
        let _ = tokio::time::timeout(FINAL_REPORT_TIMEOUT, services).await;
        self.state.lock().aggregate.build_report()
    }

    async fn wait_until(&self, predicate: impl Fn(&State) -> bool) {
        while !predicate(&self.state.lock()) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

impl Drop for Coordinator {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// The handovers that reach a watched phase.
pub struct HandoverWatch {
    receiver: mpsc::UnboundedReceiver<Handover>,
    state: SharedState,
}

impl HandoverWatch {
    /// Waits until a test service begins the phase.
    pub async fn next(&mut self) -> Handover {
        self.receiver.recv().await.expect("the state keeps the sender until this watch is dropped")
    }
}

impl Drop for HandoverWatch {
    fn drop(&mut self) {
        self.receiver.close();
        self.state.lock().publish_watched_phases();
    }
}
