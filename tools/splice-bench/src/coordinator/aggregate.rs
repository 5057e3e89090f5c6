//! Merges the peers' reports. Per-connection samples are kept only for recent moves.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::{
    report::{EntryReport, Progress, TimelinePoint, TrafficReport},
    resets::classify_resets,
};
use crate::{
    plan::{Plan, RunSpec},
    session::ClientLabel,
    telemetry::{
        Counter, Counters, FaultRecord, FaultScope, Histogram, INFINITE, MAX_DIAGNOSTIC_COUNT,
        Percentiles, Reset, get_timeline_step,
        wire::{MoveWindow, Report, Role, Series, Stall},
    },
    time::{Interval, MILLISECOND, Micros, NEVER, Phases, SECOND},
    workload::{FaultKind, Protocol},
};

/// A move's window extends this long past its completion.
const WINDOW_EXTENSION: Micros = 2 * SECOND;
/// How long after a window both ends' samples of a connection are still merged into one.
/// A later message adds a second sample for its connection.
const MERGE_PERIOD: Micros = 15 * SECOND;
/// Twice the clock error of a valid run.
const TENURE_TOLERANCE: Micros = 10 * MILLISECOND;

/// Separates the stall samples that some figure treats differently.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Population {
    entry: usize,
    protocol: Protocol,
    is_probe: bool,
    is_exempt_from_goal: bool,
}

pub struct Aggregate {
    spec: RunSpec,
    plan: Plan,
    counters: Counters,
    pub measured_message_count: u64,
    peak_connections: u64,
    finished_client_count: usize,
    histograms: FxHashMap<Series, Histogram>,
    /// Indexed by id, like `faults`.
    windows: Vec<MoveWindow>,
    faults: Vec<FaultRecord>,
    services: Vec<ServiceHistory>,
    /// By window id.
    recent_stalls: BTreeMap<usize, FxHashMap<ClientLabel, Stall>>,
    stalls: BTreeMap<Population, Histogram>,
    /// By entry, like `pauses`.
    unweighted_stalls: BTreeMap<usize, Histogram>,
    pauses: BTreeMap<usize, Histogram>,
    resets: Vec<Reset>,
    diagnostics: Vec<String>,
}

#[derive(Default, Clone)]
struct ServiceHistory {
    window_ids: Vec<usize>,
    /// The activation time and the latest input of each instance.
    tenures: BTreeMap<Micros, Micros>,
    /// The activation times of the instances that were promoted replicas.
    promotions: BTreeSet<Micros>,
}

impl Aggregate {
    pub fn new(spec: &RunSpec) -> Self {
        Self {
            spec: spec.clone(),
            plan: Plan::new(spec),
            counters: Counters::default(),
            measured_message_count: 0,
            peak_connections: 0,
            finished_client_count: 0,
            histograms: FxHashMap::default(),
            windows: Vec::new(),
            faults: Vec::new(),
            services: vec![ServiceHistory::default(); spec.size.services],
            recent_stalls: BTreeMap::new(),
            stalls: BTreeMap::new(),
            unweighted_stalls: BTreeMap::new(),
            pauses: BTreeMap::new(),
            resets: Vec::new(),
            diagnostics: Vec::new(),
        }
    }

    pub fn begin_move(&mut self, entry: usize, service: u16, now: Micros) -> MoveWindow {
        let interval = Interval { start: now, end: NEVER };
        let window = MoveWindow { id: self.windows.len(), entry, service, interval };
        self.services[usize::from(service)].window_ids.push(window.id);
        self.windows.push(window);
        window
    }

    pub fn end_move(&mut self, id: usize, now: Micros) -> MoveWindow {
        self.windows[id].interval.end = now + WINDOW_EXTENSION;
        self.windows[id]
    }

    pub fn begin_fault(&mut self, scope: FaultScope, now: Micros) -> FaultRecord {
        let interval = Interval { start: now, end: NEVER };
        let fault = FaultRecord { id: self.faults.len(), scope, interval };
        self.faults.push(fault.clone());
        fault
    }

    pub fn end_fault(&mut self, id: usize, now: Micros) -> FaultRecord {
        self.faults[id].interval.end = now;
        self.faults[id].clone()
    }

    pub fn get_progress(&self) -> Progress {
        let counters = &self.counters;
        Progress {
            open_connections: counters[Counter::ConnectionsOpened]
                .saturating_sub(counters[Counter::ConnectionsClosed]),
            messages_received: counters[Counter::MessagesReceived],
        }
    }

    pub fn handle_report(&mut self, role: &Role, report: Report, now: Micros) {
        self.counters.merge(&report.counters);
        self.peak_connections = self.peak_connections.max(self.get_progress().open_connections);
        self.finished_client_count += usize::from(report.is_final && *role == Role::Client);
        for (series, histogram) in &report.histograms {
            self.histograms.entry(*series).or_default().merge(histogram);
        }
        for (id, stalls) in report.stalls {
            stalls.into_iter().for_each(|(label, stall)| self.record_stall(id, label, stall));
        }
        // A replica restores state as a target does, but without a pause of the source.
        let is_promotion = report.counters[Counter::StateTransfers] > 0
            && report.events.iter().all(|events| events.pauses.is_empty());
        for events in report.events {
            self.resets.extend(events.resets);
            self.diagnostics.extend(events.diagnostics);
            self.diagnostics.truncate(MAX_DIAGNOSTIC_COUNT);
            let Role::Service { service, .. } = *role else { continue };
            let tenure = events.tenure.map(|tenure| (tenure.start, tenure.end));
            let history = &mut self.services[usize::from(service)];
            history.tenures.extend(tenure);
            history.promotions.extend(tenure.map(|(start, _)| start).filter(|_| is_promotion));
            for pause in events.pauses {
                if let Some(window) = self.list_windows(service, pause).last() {
                    let duration = pause.end.saturating_sub(pause.start);
                    self.pauses.entry(window.entry).or_default().record(duration);
                }
            }
        }
        self.fold_stalls(now.saturating_sub(MERGE_PERIOD));
    }

    /// Computes the figures. Call it once, after the final reports.
    pub fn build_report(&mut self) -> TrafficReport {
        let resets = std::mem::take(&mut self.resets);
        let is_replicated = |service: u16| {
            let service = self.plan.services.get(usize::from(service));
            service.is_some_and(|it| self.spec.size.groups[it.group].replicas > 0)
        };
        let (reset_counts, failures) = classify_resets(&resets, &self.faults, is_replicated);
        self.check_tenures();
        self.record_failures(&failures);
        self.fold_stalls(Micros::MAX);
        let counters = &self.counters;
        let datagram_count = counters[Counter::DatagramsSent];
        let lost_count = datagram_count.saturating_sub(counters[Counter::DatagramsReceived]);
        let get_upgrade_stall =
            |is_at_client| self.get_percentiles(Series::UpgradeStall { is_at_client });
        TrafficReport {
            entries: (0..self.spec.size.moves.len())
                .map(|it| self.build_entry_report(it))
                .collect(),
            connect: self.get_percentiles(Series::Connect),
            ramp_connect: self.get_percentiles(Series::RampConnect),
            probe_lateness: self.get_percentiles(Series::ProbeLateness),
            upgrade_stall: get_upgrade_stall(true).select_worse(get_upgrade_stall(false)),
            recovery: self.get_percentiles(Series::Recovery),
            recovery_from_retry: self.get_percentiles(Series::RecoveryFromRetry),
            failover: self.get_percentiles(Series::Failover),
            scheduling_lag: self.get_percentiles(Series::SchedulingLag),
            clock_error: self.get_percentiles(Series::ClockError),
            datagram_loss: lost_count as f64 / datagram_count.max(1) as f64,
            offered_share: self.compute_offered_share(),
            wrong_bytes: counters[Counter::WrongBytes],
            misdelivered_bytes: counters[Counter::MisdeliveredBytes],
            truncated_streams: counters[Counter::TruncatedStreams],
            duplicate_datagrams: counters[Counter::DuplicateDatagrams],
            state_mismatches: counters[Counter::StateMismatches],
            resets: reset_counts,
            late_recoveries: counters[Counter::LateRecoveries],
            connections_opened: counters[Counter::ConnectionsOpened],
            peak_connections: self.peak_connections,
            connection_handovers: counters[Counter::ConnectionHandovers],
            state_transfers: counters[Counter::StateTransfers],
            measured_message_count: self.measured_message_count,
            messages_offered: counters[Counter::MessagesOffered],
            messages_received: counters[Counter::MessagesReceived],
            bytes_verified: counters[Counter::BytesVerified],
            diagnostics: self.diagnostics.iter().take(MAX_DIAGNOSTIC_COUNT).cloned().collect(),
            timeline: self.build_timeline(),
        }
    }

    fn list_windows(&self, service: u16, interval: Interval) -> Vec<MoveWindow> {
        let ids = self.services.get(usize::from(service)).into_iter().flat_map(|it| &it.window_ids);
        ids.map(|&id| self.windows[id])
            .filter(|window| window.interval.overlaps(interval))
            .collect()
    }

    fn record_stall(&mut self, window_id: usize, label: ClientLabel, stall: Stall) {
        if window_id < self.windows.len() {
            self.recent_stalls.entry(window_id).or_default().entry(label).or_default().merge(stall);
        }
    }

    /// Moves the samples of windows that end before `horizon` into histograms.
    fn fold_stalls(&mut self, horizon: Micros) {
        let has_ended = |&id: &usize, _: &mut _| self.windows[id].interval.end < horizon;
        for (id, stalls) in self.recent_stalls.extract_if(.., has_ended) {
            let MoveWindow { entry, service, .. } = self.windows[id];
            let probe_weight = self.plan.services[usize::from(service)].get_probe_weight();
            for (ClientLabel { protocol, is_probe, .. }, stall) in stalls {
                let Stall { worst_lateness, has_message_in_pause, is_exempt_from_goal } = stall;
                if is_probe || has_message_in_pause {
                    let population = Population { entry, protocol, is_probe, is_exempt_from_goal };
                    let histogram = self.stalls.entry(population).or_default();
                    histogram
                        .record_weighted(worst_lateness, if is_probe { probe_weight } else { 1 });
                    self.unweighted_stalls.entry(entry).or_default().record(worst_lateness);
                }
            }
        }
    }

    /// Gives each failed connection an infinite stall in the moves in which it lost messages, and
    /// describes each cause once.
    fn record_failures(&mut self, failures: &[&Reset]) {
        let mut causes: BTreeMap<_, (usize, &Reset)> = BTreeMap::new();
        for &reset in failures {
            causes
                .entry((reset.label.protocol, reset.cause.to_string()))
                .or_insert((0, reset))
                .0 += 1;
            let stall =
                Stall { worst_lateness: INFINITE, has_message_in_pause: true, ..Stall::default() };
            if let Some(start) = reset.lost_since {
                for window in
                    self.list_windows(reset.label.service, Interval { start, ..reset.silence })
                {
                    self.record_stall(window.id, reset.label, stall);
                }
            }
        }
        self.diagnostics.extend(causes.values().map(|(count, first)| {
            let Reset { label, silence, cause, .. } = first;
            let [last_input_s, closed_s] = [silence.start, silence.end].map(|it| it as f64 / 1e6);
            format!(
                "{count} resets: {cause}; first at {closed_s:.3} s of the run, \
                 last input at {last_input_s:.3} s, {label:?}"
            )
        }));
    }

    /// Counts an instance that got input after its successor's activation as a misdelivery.
    fn check_tenures(&mut self) {
        for (service, history) in (0..).zip(&self.services) {
            // A paused process may wake between reading its input and handling it.
            let was_paused = |time| {
                self.faults.iter().any(|fault| {
                    fault.scope.kind == FaultKind::SourcePause
                        && fault.affects_service(service)
                        && fault.interval.contains(time)
                })
            };
            // A holder that a replica has deposed may handle input, whose output reaches nobody.
            let is_failover = |time| history.promotions.contains(&time);
            let successions = history.tenures.values().zip(history.tenures.keys().skip(1));
            for (&last_input, &activation) in successions {
                if last_input > activation + TENURE_TOLERANCE
                    && !was_paused(activation)
                    && !is_failover(activation)
                {
                    self.counters[Counter::MisdeliveredBytes] += 1;
                    self.diagnostics.push(format!(
                        "service {service}: an instance got input at {last_input} us, \
                         after its successor's activation at {activation} us"
                    ));
                }
            }
        }
    }

    fn compute_offered_share(&self) -> f64 {
        let size = &self.spec.size;
        let planned_time = (size.connections as f64 * size.duration_s * 1e6).max(1.0);
        let missed_share = self.counters[Counter::MissedConnectionTime] as f64 / planned_time;
        let finished_share =
            self.finished_client_count as f64 / self.spec.client_process_count as f64;
        (finished_share - missed_share).max(0.0)
    }

    fn get_percentiles(&self, series: Series) -> Percentiles {
        self.histograms.get(&series).map(Histogram::get_percentiles).unwrap_or_default()
    }

    fn build_entry_report(&self, entry: usize) -> EntryReport {
        let populations = self.stalls.iter().filter(|(population, _)| population.entry == entry);
        let summarize = |is_probe: bool, is_selected: &dyn Fn(&Population) -> bool| {
            let mut merged = Histogram::default();
            (populations.clone())
                .filter(|(population, _)| {
                    population.is_probe == is_probe && is_selected(population)
                })
                .for_each(|(_, histogram)| merged.merge(histogram));
            merged.get_percentiles()
        };
        let summarize_worse = |is_selected: &dyn Fn(&Population) -> bool| {
            summarize(true, is_selected).select_worse(summarize(false, is_selected))
        };
        let protocols = populations.clone().map(|(population, _)| population.protocol);
        EntryReport {
            stall: summarize_worse(&|_| true),
            goal_stall: summarize_worse(&|population| !population.is_exempt_from_goal),
            probe_stall: summarize(true, &|_| true),
            ordinary_stall: summarize(false, &|_| true),
            stall_by_protocol: protocols
                .map(|protocol| (protocol, summarize_worse(&|it| it.protocol == protocol)))
                .collect(),
            bystander: self.get_percentiles(Series::Bystander { entry }),
            connect: self.get_percentiles(Series::MoveConnect { entry }),
            pause: self.pauses.get(&entry).map(Histogram::get_percentiles).unwrap_or_default(),
            stall_histogram: (self.unweighted_stalls.get(&entry))
                .map_or_else(Vec::new, Histogram::list_buckets),
        }
    }

    fn build_timeline(&self) -> Vec<TimelinePoint> {
        let phases = Phases::new(&self.spec.size);
        let width = get_timeline_step(&phases);
        let build_point = |step| TimelinePoint {
            time_s: (step * width) as f64 / 1e6,
            moving: self.get_percentiles(Series::Timeline { step, is_moving: true }),
            stationary: self.get_percentiles(Series::Timeline { step, is_moving: false }),
        };
        (0..(phases.drain_start - phases.ramp_end).div_ceil(width)).map(build_point).collect()
    }
}
