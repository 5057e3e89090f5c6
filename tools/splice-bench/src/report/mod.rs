//! Reports, computed from the results of the driver and the machines.

mod criteria;
pub mod text;

use std::{collections::BTreeMap, path::Path};

use anyhow::{Result, ensure};
pub use criteria::Gate;
use serde::Serialize;
use splice_init::{layout, topology::Role};
use splice_lab::files;

use crate::{
    coordinator::{EntryReport, render_timeline},
    driver::DriverResult,
    machine::MachineResult,
    resources::{Cost, NodeUsage},
};

/// The document that `bench run --json` prints.
#[derive(Debug, Serialize)]
pub struct Report {
    pub workload: String,
    pub valid: bool,
    pub gates_passed: bool,
    pub goal_met: bool,
    pub goal_misses: Vec<String>,
    pub skipped_fields: Vec<String>,
    /// Times and costs are the median run's, counts are sums, and memory is the maximum.
    #[serde(flatten)]
    pub figures: Figures,
    pub runs: Vec<RunReport>,
    pub no_move_runs: Vec<RunReport>,
}

/// One run and its verdicts.
#[derive(Debug, Serialize)]
pub struct RunReport {
    #[serde(flatten)]
    pub figures: Figures,
    pub gates: Vec<Gate>,
    pub invalid_reasons: Vec<String>,
    #[serde(flatten)]
    pub driver: DriverResult,
    pub nodes: BTreeMap<String, NodeUsage>,
    /// Nodes whose machine left no result file.
    pub missing_nodes: Vec<String>,
}

/// The main figures. Each time is that of the worst `moves` entry.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Figures {
    pub stall_p50_ms: f64,
    pub stall_p99_ms: f64,
    pub stall_p999_ms: f64,
    pub stall_max_ms: f64,
    pub bystander_p99_ms: f64,
    pub connect_p99_ms: f64,
    /// 0 unless a gateway or host crashed or paused.
    pub recovery_p99_ms: f64,
    /// The same over the connections that stayed on a live gateway.
    pub failover_p99_ms: f64,
    pub needless_failover_count: u64,
    pub unprotected_max_s: f64,
    pub datagram_loss: f64,
    pub completion_s: f64,
    /// Unplanned resets, those that a fault excuses included.
    pub resets: u64,
    pub wrong_bytes: u64,
    pub misdelivered_bytes: u64,
    /// Of the gateway with the highest peak.
    pub gateway_peak_memory_bytes: u64,
    /// The sum of all gateways' peaks.
    pub gateway_total_memory_bytes: u64,
    /// Like the other costs, `None` without messages or without the whole result of every machine.
    pub gateway_cpu_us_per_message: Option<f64>,
    pub instance_cpu_us_per_message: Option<f64>,
    pub link_packets_per_message: Option<f64>,
}

impl Report {
    /// Combines `runs`. If none of them has moves, the figures are those of the runs without.
    pub fn new(runs: Vec<RunReport>) -> Result<Self> {
        ensure!(!runs.is_empty(), "there is no run to report");
        let has_moves = runs.iter().any(|run| run.driver.has_moves);
        let mut ranked_runs: Vec<_> =
            runs.iter().filter(|run| run.driver.has_moves == has_moves).collect();
        ranked_runs.sort_by(|a, b| a.figures.stall_p99_ms.total_cmp(&b.figures.stall_p99_ms));
        let median_run = ranked_runs[ranked_runs.len() / 2];

        let list_values = |get: fn(&Figures) -> u64| runs.iter().map(move |run| get(&run.figures));
        let find_max = |get| list_values(get).max().unwrap_or_default();
        let figures = Figures {
            resets: list_values(|figures| figures.resets).sum(),
            needless_failover_count: list_values(|figures| figures.needless_failover_count).sum(),
            wrong_bytes: list_values(|figures| figures.wrong_bytes).sum(),
            misdelivered_bytes: list_values(|figures| figures.misdelivered_bytes).sum(),
            gateway_peak_memory_bytes: find_max(|figures| figures.gateway_peak_memory_bytes),
            gateway_total_memory_bytes: find_max(|figures| figures.gateway_total_memory_bytes),
            ..median_run.figures
        };
        let gates_passed = runs.iter().all(RunReport::has_passed_gates);
        let goal_misses = criteria::list_goal_misses(median_run, &runs);
        let valid = runs.iter().all(|run| run.invalid_reasons.is_empty());
        let workload = median_run.driver.workload.clone();
        let skipped_fields = median_run.driver.skipped_fields.clone();
        let (runs, no_move_runs) = runs.into_iter().partition(|run| run.driver.has_moves);
        Ok(Self {
            workload,
            valid,
            gates_passed,
            goal_met: gates_passed && goal_misses.is_empty(),
            goal_misses,
            skipped_fields,
            figures,
            runs,
            no_move_runs,
        })
    }

    /// Writes `report.json` and a latency plot of each run into `output_directory`.
    pub fn write_files(&self, output_directory: &Path) -> Result<()> {
        let directory = files::create_directory(output_directory)?;
        for run in self.runs.iter().chain(&self.no_move_runs) {
            let label = run.get_label();
            let plot = render_timeline(&run.driver.traffic, &format!("{}, {label}", self.workload));
            let file_name = format!("{}.svg", label.replace(' ', "-"));
            layout::write_atomically(&directory.join(file_name), plot)?;
        }
        files::write_json(&directory.join("report.json"), self)
    }
}

impl RunReport {
    pub fn new(driver: DriverResult, machines: Vec<MachineResult>) -> Self {
        let (mut nodes, mut process_failures) = (BTreeMap::new(), Vec::new());
        let costs: Option<Vec<_>> = machines.iter().map(|machine| machine.cost).collect();
        for machine in machines {
            nodes.extend(machine.usage_by_node);
            process_failures.extend(machine.process_failures);
        }
        let missing_nodes = driver.node_names.iter().filter(|name| !nodes.contains_key(*name));
        let costs = costs.filter(|_| missing_nodes.clone().next().is_none());
        Self {
            figures: Figures::new(&driver, &nodes, costs.as_deref()),
            gates: criteria::evaluate_gates(&driver, &nodes, process_failures),
            invalid_reasons: criteria::list_invalid_reasons(&driver),
            missing_nodes: missing_nodes.cloned().collect(),
            driver,
            nodes,
        }
    }

    pub fn has_passed_gates(&self) -> bool {
        self.gates.iter().all(|gate| gate.failures.is_empty())
    }

    /// Returns whether a gate failed that no overload excuses.
    pub fn has_wrong_result(&self) -> bool {
        let traffic = &self.driver.traffic;
        !traffic.is_exact()
            || traffic.misdelivered_bytes > 0
            || self.driver.history.violation.is_some()
    }

    pub fn get_label(&self) -> String {
        let suffix = if self.driver.has_moves { "" } else { " without moves" };
        format!("seed {}{suffix}", self.driver.seed)
    }
}

impl Figures {
    fn new(
        driver: &DriverResult,
        nodes: &BTreeMap<String, NodeUsage>,
        costs: Option<&[Cost]>,
    ) -> Self {
        let traffic = &driver.traffic;
        let get_cost_per_message = |get_cost: fn(&Cost) -> u64| {
            let total: u64 = costs?.iter().map(get_cost).sum();
            Some(total as f64 / traffic.measured_message_count as f64).filter(|it| it.is_finite())
        };
        let find_worst = |get| find_worst_entry(&traffic.entries, get);
        let gateways = nodes.values().filter(|usage| usage.role == Role::Gateway);
        let gateway_bytes = gateways.map(|usage| usage.peaks.memory_bytes);
        Self {
            stall_p50_ms: find_worst(|entry| entry.stall.p50_ms),
            stall_p99_ms: find_worst(|entry| entry.stall.p99_ms),
            stall_p999_ms: find_worst(|entry| entry.stall.p999_ms),
            stall_max_ms: find_worst(|entry| entry.stall.max_ms),
            bystander_p99_ms: find_worst(|entry| entry.bystander.p99_ms),
            connect_p99_ms: find_worst(|entry| entry.connect.p99_ms).max(traffic.connect.p99_ms),
            recovery_p99_ms: traffic.recovery.p99_ms,
            failover_p99_ms: traffic.failover.p99_ms,
            needless_failover_count: driver.protection.needless_failover_count,
            unprotected_max_s: driver.protection.unprotected_max_s,
            datagram_loss: traffic.datagram_loss,
            completion_s: driver.moves.iter().map(|moves| moves.completion_s).fold(0.0, f64::max),
            resets: traffic.resets.unexcused
                + traffic.resets.handover_failed
                + traffic.resets.excused,
            wrong_bytes: traffic.wrong_bytes,
            misdelivered_bytes: traffic.misdelivered_bytes,
            gateway_peak_memory_bytes: gateway_bytes.clone().max().unwrap_or_default(),
            gateway_total_memory_bytes: gateway_bytes.sum(),
            gateway_cpu_us_per_message: get_cost_per_message(|cost| cost.gateway_cpu_ms * 1000),
            instance_cpu_us_per_message: get_cost_per_message(|cost| cost.instance_cpu_ms * 1000),
            link_packets_per_message: get_cost_per_message(|cost| cost.link_packet_count),
        }
    }
}

fn find_worst_entry(entries: &[EntryReport], get_figure: fn(&EntryReport) -> f64) -> f64 {
    entries.iter().map(get_figure).fold(0.0, f64::max)
}
