//! Reports as text.

use std::io::{Result, Write};

use indicatif::{HumanBytes, HumanCount};
use splice_init::topology::Role;

use super::{Figures, Report, RunReport};
use crate::{
    coordinator::{EntryReport, ResetCounts},
    driver::MoveSummary,
    resources::Sample,
    telemetry::{INFINITE_MS, Percentiles},
};

const MAX_RESOURCE_ROWS: i64 = 10;
const MIN_RESOURCE_ROW_INTERVAL_S: i64 = 10;

/// Writes one line per run, and the verdicts.
pub fn write_summary(output: &mut impl Write, report: &Report) -> Result<()> {
    let headings = ["stall p50", "p99", "p99.9", "max", "bystander p99", "completion", "resets"];
    writeln!(output)?;
    write_row(output, &report.workload, headings)?;
    for run in report.runs.iter().chain(&report.no_move_runs) {
        let Figures { stall_p50_ms, stall_p99_ms, stall_p999_ms, stall_max_ms, .. } = run.figures;
        let Figures { bystander_p99_ms, completion_s, resets, .. } = run.figures;
        let times = [stall_p50_ms, stall_p99_ms, stall_p999_ms, stall_max_ms, bystander_p99_ms];
        let totals = [format!("{completion_s:.2} s"), resets.to_string()];
        write_row(output, &run.get_label(), times.map(format_time).into_iter().chain(totals))?;
    }
    let Report { valid, gates_passed, goal_met, .. } = report;
    writeln!(output, "\nvalid: {valid}, gates passed: {gates_passed}, goal met: {goal_met}")?;
    write_list(output, "goal missed", &report.goal_misses)?;
    write_list(output, "skipped", &report.skipped_fields)
}

/// Writes all figures of one run.
pub fn write_run(output: &mut impl Write, run: &RunReport) -> Result<()> {
    let traffic = &run.driver.traffic;
    writeln!(output, "\n== {}, {} ==", run.driver.workload, run.get_label())?;
    for (index, (moves, entry)) in run.driver.moves.iter().zip(&traffic.entries).enumerate() {
        write_entry(output, &format!("moves[{index}]"), entry)?;
        if run.driver.has_moves {
            write_moves(output, moves)?;
        }
    }
    let rows = [
        ("gateway upgrade", traffic.upgrade_stall),
        ("recovery", traffic.recovery),
        ("  from first retry", traffic.recovery_from_retry),
        ("  on live gateways", traffic.failover),
        ("probe lateness", traffic.probe_lateness),
        ("connect", traffic.connect),
        ("connect in the ramp", traffic.ramp_connect),
        ("scheduling lag", traffic.scheduling_lag),
        ("clock error", traffic.clock_error),
    ];
    write_percentiles(output, "whole run", rows)?;
    write_resources(output, run)?;
    write_totals(output, run)?;
    write_cost(output, &run.figures)?;
    write_gates(output, run)?;
    write_list(output, "invalid", &run.invalid_reasons)?;
    if !run.missing_nodes.is_empty() {
        writeln!(output, "  no result from: {}", run.missing_nodes.join(", "))?;
    }
    Ok(())
}

/// Writes the amount of traffic, the resets and the gateways' peak memory.
pub fn write_totals(output: &mut impl Write, run: &RunReport) -> Result<()> {
    let (traffic, figures) = (&run.driver.traffic, &run.figures);
    writeln!(
        output,
        "\n{} connections, {} connection handovers, {} messages, {} verified, {} wrong bytes",
        HumanCount(traffic.peak_connections),
        HumanCount(traffic.connection_handovers),
        HumanCount(traffic.messages_received),
        HumanBytes(traffic.bytes_verified),
        HumanCount(traffic.wrong_bytes),
    )?;
    if traffic.resets != ResetCounts::default() {
        let ResetCounts { unexcused, failed_dials, handover_failed, excused, planned } =
            traffic.resets;
        writeln!(
            output,
            "Resets: {unexcused} unexcused ({failed_dials} of them failed dials), \
             {handover_failed} by a failed handover, {excused} excused by a fault, {planned} planned"
        )?;
    }
    let protection = run.driver.protection;
    if protection.failover_count > 0 || protection.unprotected_max_s > 0.0 {
        writeln!(
            output,
            "Failovers: {}, {} of them needless; a service was unprotected for at most {:.1} s",
            protection.failover_count,
            protection.needless_failover_count,
            protection.unprotected_max_s
        )?;
    }
    let budget_bytes = run.nodes.values().map(|usage| usage.peaks.budget_bytes).max();
    writeln!(
        output,
        "Peak memory: {} in one gateway, {} in all; {} of one buffer budget in use",
        HumanBytes(figures.gateway_peak_memory_bytes),
        HumanBytes(figures.gateway_total_memory_bytes),
        HumanBytes(budget_bytes.unwrap_or_default()),
    )
}

/// Writes each gate's verdict, and the first failures that the traffic met.
pub fn write_gates(output: &mut impl Write, run: &RunReport) -> Result<()> {
    writeln!(output)?;
    for gate in &run.gates {
        let verdict = if gate.failures.is_empty() { "pass" } else { "FAIL" };
        writeln!(output, "{verdict}  {}", gate.name)?;
        gate.failures.iter().try_for_each(|failure| writeln!(output, "      {failure}"))?;
    }
    write_list(output, "diagnostic", &run.driver.traffic.diagnostics)
}

/// Formats a lateness, which is infinite if the message was lost.
pub fn format_time(milliseconds: f64) -> String {
    if milliseconds >= INFINITE_MS {
        "infinite".to_owned()
    } else {
        format!("{milliseconds:.1} ms")
    }
}

fn write_cost(output: &mut impl Write, figures: &Figures) -> Result<()> {
    let costs = (
        figures.gateway_cpu_us_per_message,
        figures.instance_cpu_us_per_message,
        figures.link_packets_per_message,
    );
    let (Some(gateway_us), Some(instance_us), Some(packets)) = costs else { return Ok(()) };
    writeln!(
        output,
        "Per message: {gateway_us:.1} µs of gateway CPU, {instance_us:.1} µs of instance CPU, \
         {packets:.2} link packets"
    )
}

fn write_entry(output: &mut impl Write, title: &str, entry: &EntryReport) -> Result<()> {
    let stalls = [
        ("stall", entry.stall),
        ("  probes", entry.probe_stall),
        ("  ordinary", entry.ordinary_stall),
    ];
    let protocols: Vec<_> = (entry.stall_by_protocol.iter())
        .map(|(protocol, stall)| (format!("  {}", protocol.as_str()), *stall))
        .collect();
    let protocols = protocols.iter().map(|(label, stall)| (label.as_str(), *stall));
    let others = [
        ("bystander", entry.bystander),
        ("connect", entry.connect),
        ("export to import", entry.pause),
    ];
    write_percentiles(output, title, stalls.into_iter().chain(protocols).chain(others))
}

fn write_moves(output: &mut impl Write, moves: &MoveSummary) -> Result<()> {
    writeln!(
        output,
        "  {} of {} moves completed, {} retries; the longest round took {:.2} s",
        moves.completed_count, moves.requested_count, moves.retry_count, moves.completion_s
    )?;
    let phases: Vec<String> = (moves.phases.iter())
        .map(|(name, phase)| format!("{name} {:.1}/{:.1}", phase.median_ms, phase.max_ms))
        .collect();
    if !phases.is_empty() {
        writeln!(output, "  median/max ms: {}", phases.join(", "))?;
    }
    write_list(output, "retried", &moves.failure_reasons)
}

fn write_percentiles<'a>(
    output: &mut impl Write,
    title: &str,
    rows: impl IntoIterator<Item = (&'a str, Percentiles)>,
) -> Result<()> {
    writeln!(output)?;
    write_row(output, title, ["p50", "p99", "p99.9", "max", "samples"])?;
    for (label, row) in rows.into_iter().filter(|(_, row)| row.sample_count > 0) {
        let times = [row.p50_ms, row.p99_ms, row.p999_ms, row.max_ms].map(format_time);
        let cells = times.into_iter().chain([HumanCount(row.sample_count).to_string()]);
        write_row(output, &format!("  {label}"), cells)?;
    }
    Ok(())
}

/// Writes the memory and descriptors of each role, and the Raft log's length, over time.
fn write_resources(output: &mut impl Write, run: &RunReport) -> Result<()> {
    let headings = ["gateways", "control", "agents", "instances", "Raft entries", "Raft MiB"];
    writeln!(output)?;
    write_row(output, "MiB/descriptors", headings)?;
    let last_samples = run.nodes.values().filter_map(|usage| usage.series.last());
    let end_s = last_samples.map(|sample| sample.at_s).max().unwrap_or_default();
    let interval_s = (end_s / MAX_RESOURCE_ROWS).max(MIN_RESOURCE_ROW_INTERVAL_S);
    for at_s in (0..=end_s).step_by(interval_s as usize) {
        write_row(output, &format!("  at {at_s} s"), format_resources(run, at_s))?;
    }
    Ok(())
}

fn format_resources(run: &RunReport, at_s: i64) -> [String; 6] {
    let list_values = |role: Role, get_value: fn(&Sample) -> u64| {
        let nodes = run.nodes.values().filter(move |usage| usage.role == role);
        nodes
            .filter_map(move |usage| usage.series.iter().rfind(|it| it.at_s <= at_s).map(get_value))
    };
    let format_sums = |role, get_bytes, get_count| {
        let bytes: u64 = list_values(role, get_bytes).sum();
        format!("{}/{}", bytes >> 20, list_values(role, get_count).sum::<u64>())
    };
    let format_role = |role| {
        format_sums(role, |it| it.resident_bytes + it.socket_bytes, |it| it.descriptor_count)
    };
    let format_max = |get| list_values(Role::Control, get).max().unwrap_or_default().to_string();
    [
        format_role(Role::Gateway),
        format_role(Role::Control),
        format_role(Role::Agent),
        format_sums(
            Role::Agent,
            |it| it.instance_resident_bytes,
            |it| it.instance_descriptor_count,
        ),
        format_max(|sample| sample.raft_log_entries),
        format_max(|sample| sample.disk_bytes >> 20),
    ]
}

fn write_row(
    output: &mut impl Write,
    label: &str,
    cells: impl IntoIterator<Item = impl AsRef<str>>,
) -> Result<()> {
    write!(output, "{label:<21}")?;
    cells.into_iter().try_for_each(|cell| write!(output, " {:>13}", cell.as_ref()))?;
    writeln!(output)
}

fn write_list(output: &mut impl Write, label: &str, items: &[String]) -> Result<()> {
    items.iter().try_for_each(|item| writeln!(output, "  {label}: {item}"))
}
