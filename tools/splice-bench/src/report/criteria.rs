//! The gates, the validity rules and the goal, as docs/contributing/benchmarks.md defines them.

use std::collections::BTreeMap;

use serde::Serialize;
use splice_init::topology::Role;

use super::{RunReport, find_worst_entry};
use crate::{driver::DriverResult, resources::NodeUsage};

const MAX_STALL_P99_MS: f64 = 2000.0;
const MAX_GENERATOR_ERROR_MS: f64 = 5.0;
const MIN_OFFERED_SHARE: f64 = 0.99;

/// One pass criterion. It holds if it has no failures.
#[derive(Debug, Serialize)]
pub struct Gate {
    pub name: &'static str,
    pub failures: Vec<String>,
}

/// Returns gates 1 to 7.
pub fn evaluate_gates(
    driver: &DriverResult,
    nodes: &BTreeMap<String, NodeUsage>,
    process_failures: Vec<String>,
) -> Vec<Gate> {
    let traffic = &driver.traffic;
    let delivery_counts = [("misdelivered_bytes", traffic.misdelivered_bytes)];
    let exactness_counts = [
        ("wrong_bytes", traffic.wrong_bytes),
        ("truncated_streams", traffic.truncated_streams),
        ("duplicate_datagrams", traffic.duplicate_datagrams),
        ("state_mismatches", traffic.state_mismatches),
    ];
    let mut exactness_failures = list_nonzero_counts(&exactness_counts);
    exactness_failures
        .extend((traffic.connections_opened == 0).then(|| "no client connected".into()));
    let reset_counts = [("resets.unexcused", traffic.resets.unexcused)];
    let stall_ms = find_worst_entry(&traffic.entries, |entry| entry.stall.p99_ms);
    let mut stall_failures = list_nonzero_counts(&[("late_recoveries", traffic.late_recoveries)]);
    stall_failures.extend((stall_ms >= MAX_STALL_P99_MS).then(|| format!("p99 is {stall_ms} ms")));
    let late_count = driver.moves.iter().map(|moves| moves.late_count as u64).sum();
    let resource_failures = [list_resource_failures(nodes), process_failures].concat();
    [
        ("No byte reached the wrong instance", list_nonzero_counts(&delivery_counts)),
        ("Every stream and all state was exact", exactness_failures),
        ("No unplanned reset", list_nonzero_counts(&reset_counts)),
        ("Control history is linearizable", driver.history.violation.iter().cloned().collect()),
        ("Stall p99 is under 2 s", stall_failures),
        ("Every move met its deadline", list_nonzero_counts(&[("late_count", late_count)])),
        ("Memory and descriptors stayed within limits", resource_failures),
    ]
    .map(|(name, failures)| Gate { name, failures })
    .into()
}

/// Returns why the run's timing cannot be trusted.
pub fn list_invalid_reasons(driver: &DriverResult) -> Vec<String> {
    let traffic = &driver.traffic;
    let mut reasons = list_exceeded_limits(&[
        ("scheduling_lag.p99_ms", traffic.scheduling_lag.p99_ms, Some(MAX_GENERATOR_ERROR_MS)),
        ("clock_error.p99_ms", traffic.clock_error.p99_ms, Some(MAX_GENERATOR_ERROR_MS)),
    ]);
    let share = traffic.offered_share;
    if share < MIN_OFFERED_SHARE {
        reasons.push(format!("offered_share is {share:.4}, below {MIN_OFFERED_SHARE}"));
    }
    reasons.extend(driver.unfired_faults.iter().map(|name| format!("{name} did not fire")));
    reasons
}

/// Returns the limits that `median_run` exceeds. A failed handover in any of `runs` is a miss too.
pub fn list_goal_misses(median_run: &RunReport, runs: &[RunReport]) -> Vec<String> {
    let (goal, figures) = (median_run.driver.goal, median_run.figures);
    let find_worst = |get| find_worst_entry(&median_run.driver.traffic.entries, get);
    let upgrade_stall_ms = median_run.driver.traffic.upgrade_stall.p99_ms;
    let reset_count: u64 = runs.iter().map(|run| run.driver.traffic.resets.handover_failed).sum();
    let needless_count: u64 = runs.iter().map(|run| run.figures.needless_failover_count).sum();
    list_exceeded_limits(&[
        ("stall_p99_ms", find_worst(|entry| entry.goal_stall.p99_ms), goal.stall_p99_ms),
        ("stall_p999_ms", find_worst(|entry| entry.goal_stall.p999_ms), goal.stall_p999_ms),
        ("bystander_p99_ms", figures.bystander_p99_ms, goal.bystander_p99_ms),
        ("connect_p99_ms", figures.connect_p99_ms, goal.connect_p99_ms),
        ("recovery_p99_ms", figures.recovery_p99_ms, goal.recovery_p99_ms),
        ("failover_p99_ms", figures.failover_p99_ms, goal.failover_p99_ms),
        ("needless_failover_count", needless_count as f64, goal.needless_failover_count),
        ("unprotected_max_s", figures.unprotected_max_s, goal.unprotected_max_s),
        ("datagram_loss", figures.datagram_loss, goal.datagram_loss),
        ("upgrade_stall_p99_ms", upgrade_stall_ms, goal.upgrade_stall_p99_ms),
        ("resets.handover_failed", reset_count as f64, Some(0.0)),
    ])
}

fn list_resource_failures(nodes: &BTreeMap<String, NodeUsage>) -> Vec<String> {
    let mut failures = Vec::new();
    for (name, NodeUsage { peaks, .. }) in nodes {
        if peaks.budget_bytes > peaks.budget_limit_bytes {
            let (bytes, limit) = (peaks.budget_bytes, peaks.budget_limit_bytes);
            failures.push(format!("{name} buffered {bytes} bytes, above its budget of {limit}"));
        }
        if peaks.descriptor_count >= peaks.descriptor_limit {
            failures.push(format!("{name} used all {} descriptors", peaks.descriptor_limit));
        }
    }
    let mut gateways = nodes.values().filter(|usage| usage.role == Role::Gateway);
    if !gateways.any(|usage| usage.peaks.budget_limit_bytes > 0) {
        failures.push("no gateway's budget was measured".to_owned());
    }
    failures
}

fn list_nonzero_counts(counts: &[(&str, u64)]) -> Vec<String> {
    let nonzero_counts = counts.iter().filter(|(_, count)| *count > 0);
    nonzero_counts.map(|(name, count)| format!("{name} is {count}")).collect()
}

fn list_exceeded_limits(checks: &[(&str, f64, Option<f64>)]) -> Vec<String> {
    let describe = |&(name, value, limit): &(&str, f64, Option<f64>)| {
        Some(format!("{name} is {value}, above {}", limit.filter(|limit| value > *limit)?))
    };
    checks.iter().filter_map(describe).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        coordinator::EntryReport, driver::MoveSummary, machine::MachineResult, report::Report,
        resources::Peaks,
    };

    /// Returns a passing run, changed by `modify`.
    fn create_run(modify: impl FnOnce(&mut DriverResult, &mut Peaks)) -> RunReport {
        let mut driver = DriverResult { has_moves: true, ..DriverResult::default() };
        driver.goal.stall_p99_ms = Some(25.0);
        driver.moves.push(MoveSummary::default());
        driver.traffic.entries.push(EntryReport::default());
        (driver.traffic.connections_opened, driver.traffic.offered_share) = (1, 1.0);
        let mut usage = NodeUsage::new(Role::Gateway);
        (usage.peaks.budget_limit_bytes, usage.peaks.descriptor_limit) = (10, 10);
        modify(&mut driver, &mut usage.peaks);
        let usage_by_node = [("gateway-1".to_owned(), usage)].into();
        RunReport::new(driver, vec![MachineResult { usage_by_node, ..MachineResult::default() }])
    }

    fn list_failed_gates(modify: impl FnOnce(&mut DriverResult, &mut Peaks)) -> Vec<usize> {
        let gates = (1..).zip(create_run(modify).gates);
        gates.filter(|(_, gate)| !gate.failures.is_empty()).map(|(number, _)| number).collect()
    }

    #[test]
    fn each_violation_fails_its_own_gate() {
        assert!(list_failed_gates(|_, _| {}).is_empty());
        assert_eq!(list_failed_gates(|run, _| run.traffic.misdelivered_bytes = 1), [1]);
        assert_eq!(list_failed_gates(|run, _| run.traffic.wrong_bytes = 1), [2]);
        assert_eq!(list_failed_gates(|run, _| run.traffic.connections_opened = 0), [2]);
        assert_eq!(list_failed_gates(|run, _| run.traffic.resets.unexcused = 1), [3]);
        assert_eq!(list_failed_gates(|run, _| run.history.violation = Some("stale".into())), [4]);
        assert_eq!(list_failed_gates(|run, _| run.traffic.entries[0].stall.p99_ms = 2000.0), [5]);
        assert_eq!(list_failed_gates(|run, _| run.moves[0].late_count = 1), [6]);
        assert_eq!(list_failed_gates(|_, peaks| peaks.budget_bytes = 11), [7]);
        assert_eq!(list_failed_gates(|_, peaks| peaks.budget_limit_bytes = 0), [7]);
        assert_eq!(list_failed_gates(|_, peaks| peaks.descriptor_count = 10), [7]);
    }

    #[test]
    fn generator_error_or_unfired_fault_invalidates_the_report() {
        for run in [
            create_run(|run, _| run.traffic.scheduling_lag.p99_ms = 5.1),
            create_run(|run, _| run.traffic.clock_error.p99_ms = 5.1),
            create_run(|run, _| run.traffic.offered_share = 0.98),
            create_run(|run, _| run.unfired_faults.push("faults[0]".into())),
        ] {
            assert!(!Report::new(vec![create_run(|_, _| {}), run]).unwrap().valid);
        }
    }

    #[test]
    fn median_run_decides_the_goal() {
        for (stalls_ms, is_met) in [([90.0, 5.0, 20.0], true), ([90.0, 5.0, 30.0], false)] {
            let create = |ms| {
                create_run(|run, _| {
                    let entry = &mut run.traffic.entries[0];
                    (entry.stall.p99_ms, entry.goal_stall.p99_ms) = (ms, ms);
                })
            };
            let report = Report::new(stalls_ms.map(create).into()).unwrap();
            assert_eq!((report.figures.stall_p99_ms, report.goal_met), (stalls_ms[2], is_met));
        }
    }

    #[test]
    fn failed_handover_passes_the_gates_but_misses_the_goal() {
        let run = create_run(|run, _| run.traffic.resets.handover_failed = 1);
        let report = Report::new(vec![run]).unwrap();
        assert!(report.gates_passed && !report.goal_met);
    }
}
