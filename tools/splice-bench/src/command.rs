//! The commands `bench` and `demo`.

use std::{
    io::{self, Write},
    num::NonZeroUsize,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use splice_lab::files;
use splice_node::ShutdownSignal;

use crate::{
    baseline::{BaselineArguments, run_baselines},
    capacity::{CapacityArguments, run_capacity},
    cluster::ClusterArguments,
    control::{ControlArguments, run_control},
    demo,
    driver::{RunKind, Steering},
    fleet::{
        driver::{DriverArguments, run_driver},
        machine::{MachineArguments, run_machine},
        merge::merge_results,
        prepare::{PrepareArguments, prepare_directory},
    },
    local_run::LocalBenchmark,
    matches::{MatchesArguments, run_matches},
    peers::command::{PeersArguments, run_peers},
    report::{Report, RunReport, text},
    role_command::{RoleCommand, run_role},
    wave::{WaveArguments, run_wave},
    workload::{SizeName, Workload},
};

const SEED_COUNT: u64 = 3;

/// The subcommands of `splice bench`.
#[derive(Debug, clap::Subcommand)]
pub enum BenchCommand {
    /// Run a workload on this machine: with three seeds, and once without moves.
    Run(RunArguments),
    /// Find how many of a workload's connections one gateway core carries.
    Capacity(CapacityArguments),
    /// Write the files for a run on several machines.
    Prepare(PrepareArguments),
    /// Run one machine's nodes and clients in a prepared run.
    Machine(MachineArguments),
    /// Create the services and request the moves of a prepared run.
    Driver(DriverArguments),
    /// Combine the result files of prepared runs into a report.
    Merge(MergeArguments),
    /// Measure the gateway beside HAProxy and nginx.
    Peers(PeersArguments),
    /// Measure the stall of Splice beside backend redials and reconnects through HAProxy.
    Baselines(BaselineArguments),
    /// Measure how soon new matches accept clients, while others finish.
    Matches(MatchesArguments),
    /// Measure new connections on one gateway worker, at a steady rate and in a reconnect wave.
    Wave(WaveArguments),
    /// Measure three control nodes under a simulated fleet: moves, an election and the loss of a zone.
    Control(ControlArguments),
    #[command(flatten)]
    Role(RoleCommand),
}

/// Arguments of `splice bench run`.
#[derive(Debug, clap::Args)]
pub struct RunArguments {
    /// The workload file.
    file: PathBuf,
    /// The workload's size table.
    #[arg(long, value_enum, default_value = "small")]
    size: SizeName,
    /// How clients choose their gateway.
    #[arg(long, value_enum, default_value_t)]
    steering: Steering,
    /// Run only the first seed.
    #[arg(long)]
    quick: bool,
    /// Run only once, without moves or faults.
    #[arg(long, conflicts_with = "quick")]
    no_moves: bool,
    /// Replaces the workload's seed.
    #[arg(long)]
    seed: Option<u64>,
    /// Run in network namespaces instead of on loopback addresses. Needs root.
    #[arg(long)]
    lab: bool,
    /// The number of client processes. The default follows from the workload.
    #[arg(long, value_name = "N")]
    client_processes: Option<NonZeroUsize>,
    /// Fail if the runs take longer than this.
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u64>,
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    work: WorkDirectory,
    #[command(flatten)]
    report: ReportOptions,
}

/// Arguments of `splice bench merge`.
#[derive(Debug, clap::Args)]
pub struct MergeArguments {
    /// One directory per run, with its result files at any depth.
    #[arg(required = true, value_name = "RESULT_DIR")]
    result_directories: Vec<PathBuf>,
    #[command(flatten)]
    report: ReportOptions,
}

/// Arguments of `splice demo`.
#[derive(Debug, clap::Args)]
pub struct DemoArguments {
    #[command(flatten)]
    work: WorkDirectory,
}

#[derive(Debug, clap::Args)]
pub(crate) struct WorkDirectory {
    /// Keep the nodes' data and logs under this directory. By default, only a failure keeps them.
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
struct ReportOptions {
    /// Print the report as one JSON document on stdout, and the text on stderr.
    #[arg(long)]
    json: bool,
    /// Write report.json and a latency plot of each run into this directory.
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
}

/// Runs a `bench` subcommand. `run` and `merge` fail if a gate does not hold.
pub fn run_bench(command: BenchCommand) -> Result<()> {
    match command {
        BenchCommand::Run(arguments) => run_workload(&arguments),
        BenchCommand::Capacity(arguments) => run_capacity(&arguments),
        BenchCommand::Prepare(arguments) => prepare_directory(&arguments),
        BenchCommand::Machine(arguments) => run_until_interrupted(run_machine(&arguments)),
        BenchCommand::Driver(arguments) => run_until_interrupted(run_driver(&arguments)),
        BenchCommand::Merge(arguments) => merge_runs(&arguments),
        BenchCommand::Peers(arguments) => run_peers(arguments),
        BenchCommand::Baselines(arguments) => run_baselines(&arguments),
        BenchCommand::Matches(arguments) => arguments
            .work
            .run_task(|directory| run_until_interrupted(run_matches(&arguments, directory))),
        BenchCommand::Wave(arguments) => arguments
            .work
            .run_task(|directory| run_until_interrupted(run_wave(&arguments, directory))),
        BenchCommand::Control(arguments) => arguments
            .work
            .run_task(|directory| run_until_interrupted(run_control(&arguments, directory))),
        BenchCommand::Role(command) => run_role(command),
    }
}

/// Moves a stock server, and runs a small storm, on local clusters. Fails if a promise does not hold.
pub fn run_demo(arguments: DemoArguments) -> Result<()> {
    arguments.work.run_task(|directory| run_until_interrupted(demo::run_demo(directory)))
}

fn run_workload(arguments: &RunArguments) -> Result<()> {
    let benchmark = LocalBenchmark {
        workload: Workload::load(&arguments.file)?,
        size_name: arguments.size,
        settings: arguments.cluster.overrides.settings.clone(),
        client_process_count: arguments.client_processes.map(usize::from),
        steering: arguments.steering,
        uses_lab: arguments.lab,
        binaries: arguments.cluster.binaries.clone(),
        gateway_cores: Vec::new(),
    };
    benchmark.workload.get_size(arguments.size)?;
    let timeout = arguments.timeout.map_or(Duration::MAX, Duration::from_secs);
    arguments.work.run_task(|directory| {
        let runs = run_until_interrupted(async {
            let runs = tokio::time::timeout(timeout, run_series(&benchmark, arguments, directory));
            runs.await.with_context(|| format!("the runs did not finish in {timeout:?}"))?
        })?;
        arguments.report.publish_report(runs)
    })
}

async fn run_series(
    benchmark: &LocalBenchmark,
    arguments: &RunArguments,
    directory: &Path,
) -> Result<Vec<RunReport>> {
    let run_once = async |name: String, seed, kind| {
        let run = benchmark.run_once(&directory.join(name), seed, kind).await?;
        arguments.report.print_run(run)
    };
    let first_seed = arguments.seed.unwrap_or(benchmark.workload.seed);
    let mut runs = Vec::new();
    if !arguments.no_moves {
        for offset in 0..if arguments.quick { 1 } else { SEED_COUNT } {
            let seed = first_seed.wrapping_add(offset);
            runs.push(run_once(format!("seed-{seed}"), seed, RunKind::Full).await?);
        }
    }
    if !arguments.quick {
        runs.push(run_once("no-moves".to_owned(), first_seed, derive_no_move_kind(&runs)).await?);
    }
    Ok(runs)
}

/// A stall is a maximum over a window, so a run without moves needs windows as long as in `runs`.
fn derive_no_move_kind(runs: &[RunReport]) -> RunKind {
    let entries = runs.iter().flat_map(|run| &run.driver.moves);
    let duration_s = entries.map(|moves| moves.median_duration_s).reduce(f64::min);
    duration_s.map_or(RunKind::STANDALONE_NO_MOVES, |duration_s| RunKind::NoMoves {
        move_duration: Duration::from_secs_f64(duration_s),
    })
}

fn merge_runs(arguments: &MergeArguments) -> Result<()> {
    let merge_run = |directory: &PathBuf| arguments.report.print_run(merge_results(directory)?);
    let runs = arguments.result_directories.iter().map(merge_run).collect::<Result<_>>()?;
    arguments.report.publish_report(runs)
}

/// Runs `task`. SIGINT or SIGTERM drops it, which stops the processes that it started.
pub(crate) fn run_until_interrupted<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    splice_node::raise_descriptor_limit();
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut shutdown = ShutdownSignal::install()?;
        tokio::select! {
            result = task => result,
            () = shutdown.wait() => bail!("interrupted by a signal"),
        }
    })
}

impl WorkDirectory {
    /// Calls `task` with a new directory.
    pub(crate) fn run_task(&self, task: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        let parent = self.directory.clone().unwrap_or_else(std::env::temp_dir);
        let mut directory =
            tempfile::TempDir::with_prefix_in("splice-", files::create_directory(&parent)?)?;
        let result = task(directory.path());
        if result.is_err() || self.directory.is_some() {
            directory.disable_cleanup(true);
            eprintln!("The logs are in {}", directory.path().display());
        }
        result
    }
}

impl ReportOptions {
    fn open_text_output(&self) -> Box<dyn Write> {
        if self.json { Box::new(io::stderr()) } else { Box::new(io::stdout()) }
    }

    fn print_run(&self, run: RunReport) -> Result<RunReport> {
        text::write_run(&mut self.open_text_output(), &run)?;
        Ok(run)
    }

    fn publish_report(&self, runs: Vec<RunReport>) -> Result<()> {
        let report = Report::new(runs)?;
        text::write_summary(&mut self.open_text_output(), &report)?;
        if self.json {
            writeln!(io::stdout(), "{}", serde_json::to_string(&report)?)?;
        }
        if let Some(output_directory) = &self.output {
            report.write_files(output_directory)?;
        }
        ensure!(report.gates_passed, "a gate did not hold");
        Ok(())
    }
}
