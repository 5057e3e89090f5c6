//! Attributes lateness samples to moves and faults.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::{
    Counter, FaultRecord, Histogram, Recorder,
    recorder::Sample,
    recovery::RecoveryTracker,
    wire::{Directive, MoveWindow, Report, Series, Stall},
};
use crate::{
    plan::{Plan, RunSpec},
    session::{ClientLabel, Side},
    time::{Interval, MILLISECOND, Micros, Phases},
    workload::FaultKind,
};

/// Ordinary connections count if a message was due up to this long after the import.
const PAUSE_MARGIN: Micros = 100 * MILLISECOND;
const MAX_TIMELINE_STEP_COUNT: u64 = 1_000;

/// Returns the width of one point of the timeline.
pub fn get_timeline_step(phases: &Phases) -> Micros {
    (phases.drain_start / MAX_TIMELINE_STEP_COUNT).max(1).next_multiple_of(100 * MILLISECOND)
}

/// Reduces one peer's samples to a stall per connection per move, and to histograms.
///
/// Samples wait until the caller's horizon passes their due time, by which the coordinator has
/// announced the moves, pauses and faults that concern them.
pub struct Attributor {
    side: Side,
    phases: Phases,
    probe_weights: Vec<u64>,
    windows: WindowList,
    services: FxHashMap<u16, ServiceHistory>,
    faults: BTreeMap<usize, FaultRecord>,
    waiting_samples: Vec<Sample>,
    /// By window id.
    unreported: FxHashMap<usize, WindowSamples>,
    /// The worst lateness of each connection, by the id of a `gateway_upgrade` fault.
    upgrade_stalls: FxHashMap<usize, FxHashMap<ClientLabel, Micros>>,
    /// `None` in a service.
    recovery: Option<RecoveryTracker>,
    histograms: FxHashMap<Series, Histogram>,
    report: Report,
}

#[derive(Default)]
struct ServiceHistory {
    windows: WindowList,
    /// Extended by [`PAUSE_MARGIN`], and sorted by end.
    pauses: Vec<Interval>,
}

/// Sorted by end, so that a search for recent times stops early.
#[derive(Default)]
struct WindowList(Vec<MoveWindow>);

impl WindowList {
    fn insert(&mut self, window: MoveWindow) {
        if let Some(index) = self.0.iter().rposition(|other| other.id == window.id) {
            self.0.remove(index);
        }
        let index = self.0.partition_point(|other| other.interval.end <= window.interval.end);
        self.0.insert(index, window);
    }

    fn list_overlapping(&self, interval: Interval) -> impl Iterator<Item = &MoveWindow> {
        (self.0.iter().rev())
            .take_while(move |window| window.interval.end >= interval.start)
            .filter(move |window| window.interval.start <= interval.end)
    }
}

#[derive(Default)]
struct WindowSamples {
    stalls: FxHashMap<ClientLabel, Stall>,
    /// The worst lateness of each probe of another service.
    bystanders: FxHashMap<ClientLabel, Micros>,
}

impl Attributor {
    pub fn new(spec: &RunSpec, plan: &Plan, side: Side) -> Self {
        Self {
            side,
            phases: Phases::new(&spec.size),
            probe_weights: plan.services.iter().map(|service| service.get_probe_weight()).collect(),
            windows: WindowList::default(),
            services: FxHashMap::default(),
            faults: BTreeMap::new(),
            waiting_samples: Vec::new(),
            unreported: FxHashMap::default(),
            upgrade_stalls: FxHashMap::default(),
            recovery: (side == Side::Client).then(RecoveryTracker::default),
            histograms: FxHashMap::default(),
            report: Report::default(),
        }
    }

    pub fn handle_directive(&mut self, directive: Directive) {
        match directive {
            Directive::Move(window) => {
                self.windows.insert(window);
                self.services.entry(window.service).or_default().windows.insert(window);
            }
            Directive::Pause { service, interval } => {
                let pauses = &mut self.services.entry(service).or_default().pauses;
                pauses.push(Interval { end: interval.end + PAUSE_MARGIN, ..interval });
                pauses.sort_by_key(|pause| pause.end);
            }
            Directive::Fault(fault) => drop(self.faults.insert(fault.id, fault)),
            _ => {}
        }
    }

    pub fn handle_observations(&mut self, mut recorder: Recorder) {
        self.recovery.iter_mut().for_each(|recovery| recovery.handle_observations(&recorder));
        self.report.counters.merge(&recorder.counters);
        self.report.events.push(recorder.events);
        self.waiting_samples.append(&mut recorder.samples);
        self.get_histogram(Series::SchedulingLag).merge(&recorder.scheduling_lag);
    }

    pub fn get_histogram(&mut self, series: Series) -> &mut Histogram {
        self.histograms.entry(series).or_default()
    }

    /// Attributes the samples due before `horizon`, and reports the windows that end before it.
    pub fn take_report(&mut self, horizon: Micros) -> Report {
        let mut probe_samples: FxHashMap<ClientLabel, Vec<Sample>> = FxHashMap::default();
        let mut samples = std::mem::take(&mut self.waiting_samples);
        for mut sample in samples.extract_if(.., |sample| sample.due < horizon) {
            if let Some(recovery) = self.recovery.as_mut().filter(|_| !sample.is_dial) {
                recovery.record_message(&sample, &self.faults);
            }
            let Some(is_exempt) = self.apply_faults(&mut sample) else { continue };
            if sample.is_dial {
                self.attribute_dial(&sample, is_exempt);
                continue;
            }
            self.attribute_upgrades(&sample);
            let is_moving = self.attribute_message(&sample, is_exempt);
            if sample.label.is_probe && self.side == Side::Client {
                self.record_probe_lateness(&sample, is_moving);
                if !is_moving && !is_exempt {
                    probe_samples.entry(sample.label).or_default().push(sample);
                }
            }
        }
        self.waiting_samples = samples;
        probe_samples.values_mut().for_each(|samples| self.attribute_bystander(samples));
        self.report_windows(horizon);
        self.report_upgrades(horizon);
        if let Some(recovery) = self.recovery.take_if(|_| horizon == Micros::MAX) {
            for (series, duration) in recovery.into_samples(&self.faults) {
                self.get_histogram(series).record(duration);
            }
        }
        Report { histograms: self.histograms.drain().collect(), ..std::mem::take(&mut self.report) }
    }

    /// Returns `None` if a fault excludes `sample`, and otherwise whether it is exempt from the goal.
    fn apply_faults(&mut self, sample: &mut Sample) -> Option<bool> {
        let transit = Interval { start: sample.due, end: sample.due + sample.lateness };
        let faults = self.faults.values().filter(|fault| {
            fault.get_extended_interval().overlaps(transit)
                && (fault.affects_client(&sample.label)
                    || sample.origin_gateway.is_some_and(|origin| fault.affects_gateway(origin)))
        });
        let is_exempt = faults.clone().any(FaultRecord::exempts_from_goal);
        let exclusions = faults.filter(|fault| fault.excludes_timing());
        let Some(fault) = exclusions.max_by_key(|fault| fault.interval.end) else {
            return Some(is_exempt);
        };
        // Only the part of the delay beyond the recovery limit counts.
        sample.lateness = transit.end.checked_sub(fault.get_extended_interval().end)?;
        // A deposed holder that resumes reads old input, which its successor has handled and timed.
        let is_deposed = self.side == Side::Service
            && fault.scope.kind == FaultKind::HostPause
            && fault.scope.pids.contains(&std::process::id());
        if sample.is_dial || is_deposed {
            return None;
        }
        if sample.due <= fault.interval.end {
            self.report.counters[Counter::LateRecoveries] += 1;
            if self.report.counters[Counter::LateRecoveries] == 1 {
                let diagnostics = vec![format!("late recovery from {:?}: {sample:?}", fault.scope)];
                self.report
                    .events
                    .push(super::recorder::Events { diagnostics, ..Default::default() });
            }
        }
        Some(is_exempt)
    }

    fn attribute_dial(&mut self, sample: &Sample, is_exempt: bool) {
        if is_exempt {
            return;
        }
        let is_in_ramp = sample.due < self.phases.ramp_end;
        let whole_run = if is_in_ramp { Series::RampConnect } else { Series::Connect };
        let instant = Interval { start: sample.due, end: sample.due };
        let moves = (self.services.get(&sample.label.service).into_iter())
            .flat_map(|history| history.windows.list_overlapping(instant))
            .map(|window| Series::MoveConnect { entry: window.entry });
        for series in moves.chain([whole_run]) {
            self.histograms.entry(series).or_default().record(sample.lateness);
        }
    }

    /// Returns whether the message was due during a move of its service.
    fn attribute_message(&mut self, sample: &Sample, is_exempt_from_goal: bool) -> bool {
        let Some(history) = self.services.get(&sample.label.service) else { return false };
        let Sample { label, due, lateness: worst_lateness, .. } = *sample;
        let mut is_moving = false;
        for window in history.windows.list_overlapping(Interval { start: due, end: due }) {
            is_moving = true;
            let mut pauses = history.pauses.iter().rev().take_while(|pause| pause.end >= due);
            let has_message_in_pause = pauses.any(|pause| pause.contains(due));
            let stall = Stall { worst_lateness, has_message_in_pause, is_exempt_from_goal };
            let stalls = &mut self.unreported.entry(window.id).or_default().stalls;
            stalls.entry(label).or_default().merge(stall);
        }
        is_moving
    }

    fn attribute_upgrades(&mut self, sample: &Sample) {
        for fault in self.faults.values() {
            if fault.scope.kind == FaultKind::GatewayUpgrade
                && fault.get_extended_interval().contains(sample.due)
                && fault.affects_client(&sample.label)
            {
                let stall = self
                    .upgrade_stalls
                    .entry(fault.id)
                    .or_default()
                    .entry(sample.label)
                    .or_default();
                *stall = sample.lateness.max(*stall);
            }
        }
    }

    fn report_upgrades(&mut self, horizon: Micros) {
        let has_ended =
            |id: &usize, _: &mut _| self.faults[id].get_extended_interval().end < horizon;
        for (_, stalls) in self.upgrade_stalls.extract_if(has_ended) {
            let series = Series::UpgradeStall { is_at_client: self.side == Side::Client };
            let histogram = self.histograms.entry(series).or_default();
            stalls.into_values().for_each(|stall| histogram.record(stall));
        }
    }

    fn record_probe_lateness(&mut self, sample: &Sample, is_moving: bool) {
        if let Some(elapsed) = sample.due.checked_sub(self.phases.ramp_end) {
            let step = elapsed / get_timeline_step(&self.phases);
            self.get_histogram(Series::Timeline { step, is_moving }).record(sample.lateness);
            self.get_histogram(Series::ProbeLateness).record(sample.lateness);
        }
    }

    /// Attributes the samples of one probe to the moves of all services.
    fn attribute_bystander(&mut self, samples: &mut [Sample]) {
        samples.sort_unstable_by_key(|sample| std::cmp::Reverse(sample.lateness));
        let due_times = samples.iter().map(|sample| sample.due);
        let (Some(start), Some(end)) = (due_times.clone().min(), due_times.max()) else { return };
        for window in self.windows.list_overlapping(Interval { start, end }) {
            if let Some(sample) = samples.iter().find(|it| window.interval.contains(it.due)) {
                let bystanders = &mut self.unreported.entry(window.id).or_default().bystanders;
                let worst_lateness = bystanders.entry(sample.label).or_default();
                *worst_lateness = sample.lateness.max(*worst_lateness);
            }
        }
    }

    fn report_windows(&mut self, horizon: Micros) {
        let mut remaining_count = self.unreported.len();
        for window in self.windows.0.iter().rev() {
            if remaining_count == 0 {
                break;
            }
            remaining_count -= usize::from(self.unreported.contains_key(&window.id));
            if window.interval.end >= horizon {
                continue;
            }
            let Some(samples) = self.unreported.remove(&window.id) else { continue };
            self.report.stalls.push((window.id, samples.stalls.into_iter().collect()));
            for (label, lateness) in samples.bystanders {
                let is_moving = self.services.get(&label.service).is_some_and(|history| {
                    history.windows.list_overlapping(window.interval).next().is_some()
                });
                if !is_moving {
                    let series = Series::Bystander { entry: window.entry };
                    let weight = self.probe_weights[usize::from(label.service)];
                    self.histograms.entry(series).or_default().record_weighted(lateness, weight);
                }
            }
        }
    }
}
