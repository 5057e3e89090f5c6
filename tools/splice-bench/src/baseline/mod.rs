//! `bench baselines`: the stall of Splice beside two conventional ways to move a service.
//!
//! All three run the same generator and test service on TLS clients, with TLS on the backend leg.
//! The baselines keep their backend process and transfer no state, so their figures are lower
//! bounds.

pub mod backend;
pub mod relay;
mod testbed;

use std::{
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use testbed::Baseline;

use crate::{
    proxy::Peer,
    workload::{Distribution, MoveEntry, Protocol, Selection, Workload},
};

/// The arguments of `bench baselines`.
#[derive(Debug, clap::Args)]
pub struct BaselineArguments {
    /// The workload file. Its first `moves` entry is applied to the busiest services.
    file: PathBuf,
    /// How many times to run each system, alternately.
    #[arg(long, default_value_t = 3)]
    runs: u64,
    /// Print one JSON document.
    #[arg(long)]
    json: bool,
}

/// The p99 stall of each system, with one seed.
#[derive(Debug, Serialize)]
struct Comparison {
    seed: u64,
    splice_ms: f64,
    /// One backend connection per client, dialled at the cutover.
    redial_ms: f64,
    /// Clients that reconnect through HAProxy.
    reconnect_ms: f64,
    /// Whether the run of Splice was valid and passed every gate.
    splice_passed: bool,
}

/// The fields of `bench run --json` that the comparison uses.
#[derive(Deserialize)]
struct SpliceReport {
    valid: bool,
    gates_passed: bool,
    stall_p99_ms: f64,
}

pub fn run_baselines(arguments: &BaselineArguments) -> Result<()> {
    let mut workload = Workload::load(&arguments.file)?;
    restrict_workload(&mut workload)?;
    Peer::Haproxy.find_program()?;
    let mut comparisons = Vec::new();
    for _ in 0..arguments.runs {
        let splice = measure_splice(&workload)?;
        let comparison = Comparison {
            seed: workload.seed,
            splice_ms: splice.stall_p99_ms,
            redial_ms: testbed::measure_baseline(&workload, Baseline::Redial)?,
            reconnect_ms: testbed::measure_baseline(&workload, Baseline::Reconnect)?,
            splice_passed: splice.valid && splice.gates_passed,
        };
        if !arguments.json {
            print_comparison(&comparison);
        }
        comparisons.push(comparison);
        workload.seed += 1;
    }
    if arguments.json {
        println!("{}", serde_json::json!({ "runs": comparisons }));
    }
    Ok(())
}

/// Reduces `workload` to what all three systems can run: TLS, no churn, no faults, one storm.
fn restrict_workload(workload: &mut Workload) -> Result<()> {
    for profile in workload.profiles.values_mut() {
        profile.protocols = [(Protocol::Tls, 1.0)].into();
        profile.session_mean_s = 0.0;
        profile.reconnect_ms = Distribution::Constant(0.0);
    }
    let size = workload.small.as_mut().context("the workload has no [small] table")?;
    let entry = size.moves.first().context("the workload has no moves")?;
    size.moves = vec![MoveEntry { select: Selection::Busiest, spread_s: 0.0, ..entry.clone() }];
    size.surges.clear();
    size.faults.clear();
    Ok(())
}

fn measure_splice(workload: &Workload) -> Result<SpliceReport> {
    let file = tempfile::NamedTempFile::with_suffix(".toml")?;
    std::fs::write(&file, toml::to_string(workload)?)?;
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["bench", "run", "--quick", "--json"]).arg(file.path()).stderr(Stdio::inherit());
    serde_json::from_slice(&command.output()?.stdout).context("`bench run` printed no report")
}

fn print_comparison(comparison: &Comparison) {
    let Comparison { seed, splice_ms, redial_ms, reconnect_ms, splice_passed } = comparison;
    println!(
        "seed {seed}: stall p99 of Splice {splice_ms:.1} ms{}, backend redial {redial_ms:.0} ms \
         ({:.0}x), reconnect through HAProxy {reconnect_ms:.0} ms ({:.0}x)",
        if *splice_passed { "" } else { " (invalid or failed)" },
        redial_ms / splice_ms,
        reconnect_ms / splice_ms,
    );
}
