//! `splice demo`: moves of a stock server, then one small storm and the crash of a host.

mod stock_server;

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Write},
    path::Path,
};

use anyhow::{Result, ensure};
use indicatif::HumanCount;

use crate::{
    binaries::Binaries,
    coordinator::EntryReport,
    driver::RunKind,
    local_run::LocalBenchmark,
    report::{
        RunReport,
        text::{format_time, write_gates, write_totals},
    },
    workload::{SizeName, Workload},
};

const BAR_WIDTH: u64 = 40;

/// Runs both parts in `directory`. Fails unless every promise holds.
pub async fn run_demo(directory: &Path) -> Result<()> {
    stock_server::move_stock_server(&directory.join("stock")).await?;
    println!("Moving services of the SDK, which have replicas, and then killing a host");
    run_storm(&directory.join("storm")).await
}

async fn run_storm(directory: &Path) -> Result<()> {
    let benchmark = LocalBenchmark {
        workload: Workload::parse(include_str!("demo.toml"))?,
        size_name: SizeName::Small,
        settings: Vec::new(),
        client_process_count: Some(2),
        uses_lab: false,
        steering: Default::default(),
        binaries: Binaries::default(),
        gateway_cores: Vec::new(),
    };
    let run = benchmark.run_once(directory, benchmark.workload.seed, RunKind::Full).await?;
    write_report(&mut io::stdout().lock(), &run)?;
    ensure!(run.has_passed_gates(), "a promise did not hold");
    Ok(())
}

fn write_report(output: &mut impl Write, run: &RunReport) -> io::Result<()> {
    for (moves, entry) in run.driver.moves.iter().zip(&run.driver.traffic.entries) {
        writeln!(
            output,
            "\n{} moves to a new process on another host; the slowest storm took {:.2} s",
            moves.completed_count, moves.completion_s
        )?;
        write_histogram(output, entry)?;
    }
    write_failover(output, run)?;
    write_totals(output, run)?;
    write_gates(output, run)?;
    if !run.invalid_reasons.is_empty() {
        let reasons = run.invalid_reasons.join("; ");
        writeln!(output, "\nThe times include delays of the load generator: {reasons}")?;
    }
    Ok(())
}

fn write_failover(output: &mut impl Write, run: &RunReport) -> io::Result<()> {
    let (faults, recovery) = (&run.driver.faults, run.driver.traffic.recovery);
    let hosts: Vec<_> = faults.iter().flat_map(|fault| fault.targets.nodes.clone()).collect();
    let services: BTreeSet<_> = faults.iter().flat_map(|fault| &fault.targets.services).collect();
    writeln!(
        output,
        "\nKilled {}, with the holders or replicas of {} services and their {} connections",
        hosts.join(", "),
        services.len(),
        HumanCount(recovery.sample_count)
    )?;
    let [p99, max] = [recovery.p99_ms, recovery.max_ms].map(format_time);
    writeln!(
        output,
        "  {} were reset; worst message delay: p99 {p99}, max {max}",
        run.figures.resets
    )
}

fn write_histogram(output: &mut impl Write, entry: &EntryReport) -> io::Result<()> {
    writeln!(output, "\nStall: a connection's worst message delay during a move")?;
    let mut counts_by_bound_ms: BTreeMap<u64, u64> = BTreeMap::new();
    for (bound_ms, count) in &entry.stall_histogram {
        *counts_by_bound_ms.entry((bound_ms.ceil() as u64).next_power_of_two()).or_default() +=
            count;
    }
    let max_count = counts_by_bound_ms.values().copied().fold(1, u64::max);
    for (bound_ms, count) in counts_by_bound_ms {
        let bar = "#".repeat((count * BAR_WIDTH).div_ceil(max_count) as usize);
        let count = HumanCount(count).to_string();
        writeln!(output, "  <= {bound_ms:>4} ms {count:>7} {bar}")?;
    }
    let stall = entry.stall;
    let [p50, p99, max] = [stall.p50_ms, stall.p99_ms, stall.max_ms].map(format_time);
    writeln!(output, "  with probes every 10 ms: p50 {p50}, p99 {p99}, max {max}")?;
    let protocols: Vec<String> = (entry.stall_by_protocol.iter())
        .map(|(protocol, stall)| format!("{} {}", protocol.as_str(), format_time(stall.p99_ms)))
        .collect();
    writeln!(output, "  p99 by protocol: {}", protocols.join(", "))
}
