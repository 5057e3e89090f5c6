//! Runs a workload's `faults`.
//!
//! The driver announces each fault to the coordinator, and each machine injects it into its own
//! processes. On several machines they agree through the seed and the start time alone.

mod injection;
mod machine_loss;
mod network;
mod relay;
mod shaping;
mod targets;

use std::{cell::RefCell, collections::HashSet, time::Duration};

use anyhow::Result;
use futures_util::{
    StreamExt, TryStreamExt,
    future::{join_all, ready, try_join_all},
    stream,
};
pub use machine_loss::MachineLoss;
pub use network::GatewayNetwork;
use serde::{Deserialize, Serialize};
use splice_init::topology::Role;
use splice_lab::monitoring::fetch_page;
pub use targets::{Targets, draw_gateways};
use tokio::time::sleep;

use self::{
    injection::Injection,
    targets::{draw_targets, find_handover_targets, is_eligible, is_instance_fault},
};
use crate::{
    coordinator::{Coordinator, FaultId, Handover},
    machine::Machine,
    scenario::Scenario,
    schedule::RunClock,
    telemetry::FaultScope,
    workload::{Fault, FaultKind, HandoverPhase},
};

/// On several machines, targets are chosen and announced this long before the injection.
const ANNOUNCEMENT_LEAD_S: f64 = 0.5;
/// How long an upgrade is assumed to take, for the window of its stall.
const DEFAULT_UPGRADE_DURATION_S: f64 = 1.0;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// One occurrence of a fault. Times are `at_s` values.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FaultRecord {
    /// The index in `faults`, or `None` for a [`MachineLoss`].
    pub fault_index: Option<usize>,
    pub kind: FaultKind,
    pub targets: Targets,
    pub start_s: f64,
    pub end_s: Option<f64>,
}

/// The part that this process has in the faults.
#[derive(Clone, Copy)]
pub enum Participant<'a> {
    /// The only process of a run on one machine.
    Local(&'a Coordinator, &'a Machine),
    Driver(&'a Coordinator, &'a [MachineLoss]),
    Machine(&'a Machine),
    /// A run without faults.
    Inactive,
}

/// Runs the faults of one run.
pub struct FaultRunner<'a> {
    scenario: &'a Scenario,
    clock: RunClock,
    faults: &'a [Fault],
    machine_losses: &'a [MachineLoss],
    coordinator: Option<&'a Coordinator>,
    machine: Option<&'a Machine>,
    records: RefCell<Vec<(FaultRecord, Option<FaultId>)>>,
}

impl FaultRecord {
    /// Returns whether the quorum is lost, or the source of `service` is down.
    pub fn stops_deadline_clock(&self, service: usize) -> bool {
        match self.kind {
            FaultKind::ControlCrash => !self.targets.gateways.is_empty(),
            FaultKind::SourceCrash | FaultKind::SourcePause => {
                self.targets.services.contains(&service)
            }
            _ => false,
        }
    }
}

impl<'a> FaultRunner<'a> {
    pub fn new(scenario: &'a Scenario, clock: RunClock, participant: Participant<'a>) -> Self {
        let faults = scenario.size().faults.as_slice();
        let (faults, machine_losses, coordinator, machine) = match participant {
            Participant::Local(coordinator, machine) => {
                (faults, [].as_slice(), Some(coordinator), Some(machine))
            }
            Participant::Driver(coordinator, losses) => (faults, losses, Some(coordinator), None),
            Participant::Machine(machine) => (faults, [].as_slice(), None, Some(machine)),
            Participant::Inactive => Default::default(),
        };
        let records = RefCell::default();
        Self { scenario, clock, faults, machine_losses, coordinator, machine, records }
    }

    /// Returns when every fault has been undone.
    pub async fn run_faults(&self) -> Result<()> {
        let faults = try_join_all((0..self.faults.len()).map(|index| self.run_fault(index)));
        let losses = join_all(self.machine_losses.iter().map(|loss| self.announce_loss(loss)));
        tokio::try_join!(faults, async { Ok(losses.await) }).map(drop)
    }

    pub fn list_records(&self) -> Vec<FaultRecord> {
        self.records.borrow().iter().map(|(record, _)| record.clone()).collect()
    }

    /// Names what cannot be done on several machines, where no machine sees another's handovers.
    pub fn list_skipped_fields(&self) -> Vec<String> {
        let name_field = |(index, fault): (usize, &Fault)| match fault.kind {
            _ if self.is_local() => None,
            FaultKind::DestinationCrash => Some(format!("faults[{index}]")),
            _ => fault.on.map(|_| format!("faults[{index}].on")),
        };
        self.faults.iter().enumerate().filter_map(name_field).collect()
    }

    /// Names the faults that were not skipped, and hit fewer targets than they should have.
    pub fn list_unfired_faults(&self) -> Vec<String> {
        let records = self.list_records();
        let has_fired = |index: usize, fault: &Fault| {
            let mut occurrences = records.iter().filter(|record| record.fault_index == Some(index));
            if !is_instance_fault(fault.kind) {
                return occurrences.next().is_some();
            }
            let hit_count: usize = occurrences.map(|record| record.targets.instances.len()).sum();
            hit_count >= self.count_instance_targets(index) || self.is_skipped(fault)
        };
        let faults = self.faults.iter().enumerate();
        let unfired_faults = faults.filter(|(index, fault)| !has_fired(*index, fault));
        unfired_faults.map(|(index, _)| format!("faults[{index}]")).collect()
    }

    async fn run_fault(&self, index: usize) -> Result<()> {
        let fault = &self.faults[index];
        if self.is_skipped(fault) {
            return Ok(());
        }
        let lead_s = if self.is_local() { 0.0 } else { ANNOUNCEMENT_LEAD_S };
        self.clock.sleep_until(fault.at_s - lead_s).await;
        let needs_handover = fault.kind == FaultKind::DestinationCrash;
        let phase = fault.on.or(needs_handover.then_some(HandoverPhase::Import));
        let trigger = self.coordinator.zip(phase).filter(|_| self.is_local());
        let handover = match trigger {
            Some((coordinator, phase)) if is_instance_fault(fault.kind) => {
                return self.hit_handovers(index, coordinator, phase).await;
            }
            Some((coordinator, phase)) => Some(coordinator.watch_handovers(phase).next().await),
            None => None,
        };
        let targets = draw_targets(self.scenario, index, &self.list_stopped_nodes()).await?;
        self.run_occurrence(index, targets, handover).await
    }

    /// Hits an instance of each of the next `count` services that reach `phase`.
    async fn hit_handovers(
        &self,
        index: usize,
        coordinator: &Coordinator,
        phase: HandoverPhase,
    ) -> Result<()> {
        let (scenario, kind) = (self.scenario, self.faults[index].kind);
        let watch = coordinator.watch_handovers(phase);
        let mut hit_services = HashSet::new();
        stream::unfold(watch, async |mut watch| Some((watch.next().await, watch)))
            .filter(move |handover| {
                let service = handover.instance.service;
                ready(is_eligible(scenario, index, service) && hit_services.insert(service))
            })
            .take(self.count_instance_targets(index))
            .map(Ok)
            .try_for_each_concurrent(None, |handover| async move {
                let targets =
                    find_handover_targets(scenario, kind, phase, &handover.instance).await?;
                self.run_occurrence(index, targets, Some(handover)).await
            })
            .await
    }

    /// Injects a fault while `handover` waits, and undoes it after `for_s`.
    async fn run_occurrence(
        &self,
        index: usize,
        targets: Targets,
        handover: Option<Handover>,
    ) -> Result<()> {
        let fault = &self.faults[index];
        if matches!(fault.kind, FaultKind::Rebind | FaultKind::ServiceReadStop) {
            // The announcement is the injection.
            self.clock.sleep_until(fault.at_s).await;
        }
        let record_index = self.begin_record(Some(index), fault.kind, &targets);
        self.clock.sleep_until(fault.at_s).await;
        let injection = match self.machine {
            Some(machine) => Some(Injection::apply(machine, index, fault, &targets).await?),
            None => None,
        };
        drop(handover);
        let Some(duration_s) = get_duration_s(fault) else { return Ok(()) };
        self.clock.sleep_until(self.clock.read_seconds() + duration_s).await;
        if let Some(injection) = injection {
            injection.undo().await?;
        }
        if self.coordinator.is_some() {
            self.wait_for_restart(fault.kind, &targets).await?;
        }
        self.end_record(record_index);
        Ok(())
    }

    /// Waits until what a crash removed is in service again.
    async fn wait_for_restart(&self, kind: FaultKind, targets: &Targets) -> Result<()> {
        let scenario = self.scenario;
        match kind {
            FaultKind::GatewayCrash => {
                let nodes = scenario.topology.nodes.iter();
                for node in nodes.filter(|node| targets.nodes.contains(&node.name)) {
                    while fetch_page(node.metrics_address(), "/ready").await.is_err() {
                        sleep(POLL_INTERVAL).await;
                    }
                }
            }
            FaultKind::ControlCrash => _ = scenario.read_service(0).await?,
            FaultKind::SourceCrash => {
                for index in &targets.services {
                    while scenario.read_service(*index).await?.holder.is_none_or(|holder| {
                        targets.instances.contains(&(holder.host, holder.pid.unwrap_or_default()))
                    }) {
                        sleep(POLL_INTERVAL).await;
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Announces a fault, and returns the index of its record.
    fn begin_record(
        &self,
        fault_index: Option<usize>,
        kind: FaultKind,
        targets: &Targets,
    ) -> usize {
        let Targets { gateways, services, .. } = targets.clone();
        let share = fault_index.map_or(0.0, |index| self.faults[index].share);
        let scope = FaultScope { kind, gateways, services, share };
        let id = self.coordinator.map(|coordinator| coordinator.begin_fault(scope));
        let (targets, start_s) = (targets.clone(), self.clock.read_seconds());
        let mut records = self.records.borrow_mut();
        records.push((FaultRecord { fault_index, kind, targets, start_s, end_s: None }, id));
        records.len() - 1
    }

    fn end_record(&self, record_index: usize) {
        let (record, id) = &mut self.records.borrow_mut()[record_index];
        record.end_s = Some(self.clock.read_seconds());
        if let Some((coordinator, id)) = self.coordinator.zip(*id) {
            coordinator.end_fault(id);
        }
    }

    /// Returns the nodes under a fault that is not yet undone.
    fn list_stopped_nodes(&self) -> Vec<String> {
        let active_records =
            self.list_records().into_iter().filter(|record| record.end_s.is_none());
        active_records.flat_map(|record| record.targets.nodes).collect()
    }

    fn count_instance_targets(&self, index: usize) -> usize {
        let services = 0..self.scenario.plan.services.len();
        let eligible_services =
            services.filter(|service| is_eligible(self.scenario, index, *service));
        eligible_services.count().min(self.faults[index].count.unwrap_or(1))
    }

    /// Returns whether this process has nothing to do for `fault`.
    fn is_skipped(&self, fault: &Fault) -> bool {
        let lacks_role = |role| self.machine.is_some_and(|machine| !machine.has_role(role));
        match fault.kind {
            FaultKind::DestinationCrash => !self.is_local(),
            FaultKind::SourceCrash | FaultKind::SourcePause => lacks_role(Role::Agent),
            FaultKind::ControlCrash => lacks_role(Role::Control),
            _ => false,
        }
    }

    fn is_local(&self) -> bool {
        self.coordinator.is_some() && self.machine.is_some()
    }
}

/// Returns how long `fault` stays in force, or `None` if it is never undone.
fn get_duration_s(fault: &Fault) -> Option<f64> {
    match fault.kind {
        // The cluster replaces a crashed instance by itself, without waiting for `for_s`.
        FaultKind::SourceCrash | FaultKind::DestinationCrash => Some(0.0),
        FaultKind::BackendCut | FaultKind::Rebind => Some(fault.for_s.unwrap_or_default()),
        FaultKind::GatewayUpgrade => Some(fault.for_s.unwrap_or(DEFAULT_UPGRADE_DURATION_S)),
        _ => fault.for_s,
    }
}
