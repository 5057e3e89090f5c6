//! Runs a workload's `faults`.
//!
//! The driver chooses each fault's targets and announces it to the coordinator. It injects the
//! fault itself or, on several machines, orders each to inject it into its own processes.

mod evacuation;
mod host_loss;
mod injection;
mod machine_loss;
mod network;
mod protection;
mod relay;
mod shaping;
mod targets;
mod zone_loss;

use std::{cell::RefCell, collections::HashSet, time::Duration};

use anyhow::Result;
use futures_util::{
    StreamExt, TryStreamExt,
    future::{join_all, ready, try_join_all},
    stream,
};
pub use injection::InjectionOrder;
pub use machine_loss::MachineLoss;
pub use network::GatewayNetwork;
pub use protection::ProtectionReport;
use serde::{Deserialize, Serialize};
use splice_lab::monitoring::fetch_page;
pub use targets::{Targets, draw_gateways};
use tokio::{sync::mpsc::UnboundedSender, time::sleep};
pub use zone_loss::assign_zones;

use self::{
    host_loss::{HostLoss, select_kind},
    injection::Injection,
    protection::ProtectionMonitor,
    targets::{draw_targets, find_handover_targets, is_eligible, is_instance_fault},
};
use crate::{
    coordinator::{Coordinator, FaultId, Handover},
    machine::Machine,
    scenario::Scenario,
    schedule::RunClock,
    telemetry::FaultScope,
    workload::{Fault, FaultKind, HandoverPhase, ServiceRuntime},
};

/// On several machines, targets are chosen and sent this long before the injection.
const ORDER_LEAD_S: f64 = 0.5;
/// On several machines, a fault is announced this early, which covers the error of their clocks.
const ANNOUNCEMENT_LEAD_S: f64 = 0.1;
/// The end of a fault that is never undone.
const MAX_TIME_S: f64 = 1e7;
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

/// Who injects the faults.
pub enum Injector<'a> {
    /// This process, in a run on one machine.
    Local(&'a Machine),
    /// The machines that receive the orders, and the user, who causes the losses.
    Remote(UnboundedSender<InjectionOrder>, &'a [MachineLoss]),
    /// Nobody, in a run without faults.
    Inactive,
}

/// Runs the faults of one run.
pub struct FaultRunner<'a> {
    scenario: &'a Scenario,
    clock: RunClock,
    faults: &'a [Fault],
    coordinator: &'a Coordinator,
    injector: Injector<'a>,
    records: RefCell<Vec<(FaultRecord, Option<FaultId>)>>,
    protection: ProtectionMonitor,
}

impl FaultRecord {
    /// Returns whether the quorum is lost, or the source of `service` is down.
    pub fn stops_deadline_clock(&self, service: usize) -> bool {
        match self.kind {
            FaultKind::ControlCrash => !self.targets.gateways.is_empty(),
            FaultKind::SourceCrash
            | FaultKind::SourcePause
            | FaultKind::HostCrash
            | FaultKind::HostPause => self.targets.services.contains(&service),
            _ => false,
        }
    }
}

impl<'a> FaultRunner<'a> {
    pub fn new(
        scenario: &'a Scenario,
        clock: RunClock,
        coordinator: &'a Coordinator,
        injector: Injector<'a>,
    ) -> Self {
        let faults = match injector {
            Injector::Inactive => &[],
            _ => scenario.size().faults.as_slice(),
        };
        let (records, protection) = Default::default();
        Self { scenario, clock, faults, coordinator, injector, records, protection }
    }

    /// Returns when every fault has been undone, and so never if one has no end.
    pub async fn run_faults(&self) -> Result<()> {
        let faults = try_join_all((0..self.faults.len()).map(|index| self.run_fault(index)));
        let losses = if let Injector::Remote(_, losses) = self.injector { losses } else { &[] };
        let losses = join_all(losses.iter().map(|loss| self.announce_loss(loss)));
        tokio::try_join!(faults, async { Ok(losses.await) }).map(drop)
    }

    pub fn list_records(&self) -> Vec<FaultRecord> {
        self.records.borrow().iter().map(|(record, _)| record.clone()).collect()
    }

    /// Names the faults that would wait for a handover which the driver cannot see.
    pub fn list_skipped_fields(&self) -> Vec<String> {
        let name_field = |(index, fault): (usize, &Fault)| match () {
            _ if self.is_skipped(fault) => Some(format!("faults[{index}]")),
            _ if self.can_watch_handovers(fault) => None,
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
                return occurrences.next().is_some() || self.is_skipped(fault);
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
        let lead_s = if self.is_local() { 0.0 } else { ORDER_LEAD_S };
        self.clock.sleep_until(fault.at_s - lead_s).await;
        let needs_handover = fault.kind == FaultKind::DestinationCrash;
        let phase = fault.on.or(needs_handover.then_some(HandoverPhase::Import));
        let handover = match phase.filter(|_| self.can_watch_handovers(fault)) {
            Some(phase) if is_instance_fault(fault.kind) => {
                return self.hit_handovers(index, phase).await;
            }
            Some(phase) => Some(self.coordinator.watch_handovers(phase).next().await),
            None => None,
        };
        let targets = draw_targets(self.scenario, index, &self.list_stopped_nodes()).await?;
        self.run_occurrence(index, targets, handover).await
    }

    /// Hits an instance of each of the next `count` services that reach `phase`.
    async fn hit_handovers(&self, index: usize, phase: HandoverPhase) -> Result<()> {
        let (scenario, kind) = (self.scenario, self.faults[index].kind);
        let watch = self.coordinator.watch_handovers(phase);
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
        mut handover: Option<Handover>,
    ) -> Result<()> {
        let fault = &self.faults[index];
        if let Injector::Remote(orders, _) = &self.injector {
            _ = orders.send(InjectionOrder { fault_index: index, targets: targets.clone() });
        }
        // For these, the announcement is the injection.
        let is_announced_early =
            !matches!(fault.kind, FaultKind::Rebind | FaultKind::ServiceReadStop);
        let lead_s = if is_announced_early { ANNOUNCEMENT_LEAD_S } else { 0.0 };
        self.clock.sleep_until(fault.at_s - lead_s).await;
        let is_host_crash = matches!(fault.kind, FaultKind::HostCrash | FaultKind::ZoneCrash);
        let is_host_pause = matches!(fault.kind, FaultKind::HostPause | FaultKind::ZonePause);
        let hosts = if is_host_crash || is_host_pause { &targets.nodes[..] } else { &[] };
        let mut host_loss = HostLoss::new(self, Some(index), fault.kind, hosts);
        let announcements = host_loss.announce_services().await;
        let record_indexes = self.begin_records(index, &targets);
        self.clock.sleep_until(fault.at_s).await;
        let injection = match self.injector {
            Injector::Local(machine) => {
                if fault.kind == FaultKind::GatewayEvacuate {
                    // The handover of `on` continues during the evacuation.
                    handover = None;
                    evacuation::evacuate_gateways(self.scenario, &targets.nodes).await?;
                }
                Some(Injection::apply(machine, index, fault, &targets).await?)
            }
            _ => None,
        };
        drop(handover);
        let end_s = get_duration_s(fault).map_or(MAX_TIME_S, |it| self.clock.read_seconds() + it);
        let undo = async {
            self.clock.sleep_until(end_s).await;
            if let Some(injection) = injection {
                injection.undo().await?;
            }
            self.wait_for_restart(fault.kind, &targets).await
        };
        // After a crash, the cluster may replace a holder only once its agent has returned.
        let follow_end_s = if is_host_crash { MAX_TIME_S } else { end_s };
        let [end, follow_end] = [end_s, follow_end_s].map(|it| self.clock.to_instant(it));
        let (result, ()) = tokio::join!(
            async {
                undo.await.map(|()| record_indexes.iter().for_each(|&it| self.end_record(it)))
            },
            host_loss.follow_services(announcements, end, follow_end)
        );
        result
    }

    /// Waits until what a crash removed is in service again.
    async fn wait_for_restart(&self, kind: FaultKind, targets: &Targets) -> Result<()> {
        let scenario = self.scenario;
        match kind {
            FaultKind::GatewayCrash | FaultKind::GatewayEvacuate | FaultKind::ZoneCrash => {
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

    /// Returns whether the loss of the instances of `service` on `hosts` may reset its clients.
    fn is_loss_excused(&self, service: usize, hosts: &[String], records: &[FaultRecord]) -> bool {
        self.scenario.get_group(service).replicas == 0
            || self.protection.has_lost_both_copies(service, hosts, records)
    }

    /// Announces the fault at `index` under the kinds that decide which resets it excuses. Returns
    /// the indexes of its records.
    fn begin_records(&self, index: usize, targets: &Targets) -> Vec<usize> {
        let kind = match self.faults[index].kind {
            FaultKind::ZoneCrash => FaultKind::GatewayCrash,
            FaultKind::ZonePause => FaultKind::GatewayPause,
            kind => kind,
        };
        if !matches!(kind, FaultKind::SourceCrash | FaultKind::SourcePause) {
            return vec![self.begin_record(Some(index), kind, targets)];
        }
        let records = self.list_records();
        let sources = targets.services.iter().zip(&targets.instances);
        let begin_record = |(&service, instance): (&usize, &(String, u32))| {
            let is_excused =
                self.is_loss_excused(service, std::slice::from_ref(&instance.0), &records);
            let (services, instances) = (vec![service], vec![instance.clone()]);
            let targets = Targets { services, instances, ..Targets::default() };
            self.begin_record(Some(index), select_kind(kind, is_excused), &targets)
        };
        sources.map(begin_record).collect()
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
        // To its clients an evacuation is an upgrade: one stall, and no excuse for a reset.
        let is_evacuation = kind == FaultKind::GatewayEvacuate;
        let scope_kind = if is_evacuation { FaultKind::GatewayUpgrade } else { kind };
        let pids = targets.instances.iter().map(|(_, pid)| *pid).collect();
        let scope = FaultScope { kind: scope_kind, gateways, services, share, pids };
        let has_scope = !(scope.gateways.is_empty() && scope.services.is_empty());
        let id = has_scope.then(|| self.coordinator.begin_fault(scope));
        let (targets, start_s) = (targets.clone(), self.clock.read_seconds());
        let mut records = self.records.borrow_mut();
        records.push((FaultRecord { fault_index, kind, targets, start_s, end_s: None }, id));
        records.len() - 1
    }

    fn end_record(&self, record_index: usize) {
        let (record, id) = &mut self.records.borrow_mut()[record_index];
        record.end_s = Some(self.clock.read_seconds());
        if let Some(id) = id {
            self.coordinator.end_fault(*id);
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

    fn is_skipped(&self, fault: &Fault) -> bool {
        match fault.kind {
            FaultKind::DestinationCrash => !self.can_watch_handovers(fault),
            // Only the lab has addresses that the harness can move.
            FaultKind::GatewayEvacuate => matches!(self.injector, Injector::Remote(..)),
            _ => false,
        }
    }

    /// No machine sees another's handovers, and a plain server does not know of its own.
    fn can_watch_handovers(&self, fault: &Fault) -> bool {
        let mut groups = self.scenario.size().groups.iter();
        self.is_local()
            && groups.any(|group| {
                group.runtime == ServiceRuntime::Sdk
                    && fault.group.as_ref().is_none_or(|name| *name == group.name)
            })
    }

    fn is_local(&self) -> bool {
        matches!(self.injector, Injector::Local(_))
    }
}

/// Returns how long `fault` stays in force, or `None` if it is never undone.
fn get_duration_s(fault: &Fault) -> Option<f64> {
    match fault.kind {
        // The cluster replaces a crashed instance by itself, without waiting for `for_s`.
        FaultKind::SourceCrash | FaultKind::DestinationCrash => Some(0.0),
        FaultKind::BackendCut | FaultKind::Rebind => Some(fault.for_s.unwrap_or_default()),
        FaultKind::GatewayUpgrade | FaultKind::GatewayEvacuate => {
            Some(fault.for_s.unwrap_or(DEFAULT_UPGRADE_DURATION_S))
        }
        _ => fault.for_s,
    }
}
