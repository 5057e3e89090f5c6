//! `splice bench capacity`: how many connections a gateway core carries before the stall grows.
//!
//! The gateways get cores of their own, and everything else shares the rest. Each step is a whole
//! workload run on a new cluster, with a multiple of the connections.

mod report;
mod search;

use std::{
    io::{self, Write},
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use report::{CapacityReport, Limit, Step};
use search::Search;

use crate::{
    cluster::ClusterArguments,
    command::{WorkDirectory, run_until_interrupted},
    driver::{RunKind, Steering},
    local_run::LocalBenchmark,
    peers::cores::{list_allowed_cores, run_on_cores},
    workload::{Selection, Size, SizeName, Workload},
};

/// Instances and clients together need about three cores for each saturated gateway core. They get
/// twice that, so that they do not set the stall.
const CORES_PER_GATEWAY_CORE: usize = 8;
/// Of a service that is not among the busiest.
const PREFERRED_GATEWAY_COUNT: f64 = 4.0;

/// Arguments of `splice bench capacity`.
#[derive(Debug, clap::Args)]
pub struct CapacityArguments {
    /// The workload file. Its [small] table is scaled.
    file: PathBuf,
    /// How clients choose their gateway.
    #[arg(long, value_enum, default_value_t)]
    steering: Steering,
    /// The cores of all gateways together. Default: an eighth of the available cores.
    #[arg(long, value_name = "N")]
    gateway_cores: Option<NonZeroUsize>,
    /// The limit of the stall's p99.
    #[arg(long, value_name = "MS", default_value_t = 25.0, value_parser = parse_positive)]
    max_stall_ms: f64,
    /// The first multiple. Default: the one that gives each core the load of one of the file's gateways.
    #[arg(long, value_name = "MULTIPLE", value_parser = parse_positive)]
    start: Option<f64>,
    /// Stop when the smallest miss exceeds the largest pass by at most this share.
    #[arg(long, value_name = "SHARE", default_value_t = 0.06, value_parser = parse_positive)]
    precision: f64,
    /// Stop after this many runs.
    #[arg(long, value_name = "N", default_value = "12")]
    max_runs: NonZeroUsize,
    /// Replaces the workload's seed.
    #[arg(long)]
    seed: Option<u64>,
    /// Print the report as one JSON document on stdout.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    work: WorkDirectory,
}

/// Fails if no multiple passes, or if a run at any multiple gives a wrong result.
pub fn run_capacity(arguments: &CapacityArguments) -> Result<()> {
    let workload = Workload::load(&arguments.file)?;
    let size = workload.get_size(SizeName::Small)?;
    ensure!(!size.moves.is_empty(), "[small] has no moves, and so no stall to limit");
    let cores = list_allowed_cores()?;
    let default_count = (cores.len() / CORES_PER_GATEWAY_CORE).max(1);
    let core_count = arguments.gateway_cores.map_or(default_count, usize::from);
    ensure!(
        core_count < cores.len(),
        "{core_count} gateway cores leave none of the {} available cores to the other processes",
        cores.len()
    );
    let (gateway_cores, other_cores) = cores.split_at(core_count);
    arguments.work.run_task(|directory| {
        let search = run_search(arguments, &workload, gateway_cores, directory);
        let steps = run_on_cores(other_cores, || run_until_interrupted(search))?;
        let report = CapacityReport::new(core_count, steps);
        let text =
            if arguments.json { serde_json::to_string(&report)? } else { report.to_string() };
        writeln!(io::stdout(), "{text}")?;
        ensure!(report.multiple > 0.0, "no multiple passed (limited by {})", report.limited_by);
        Ok(())
    })
}

async fn run_search(
    arguments: &CapacityArguments,
    workload: &Workload,
    cores: &[usize],
    directory: &Path,
) -> Result<Vec<Step>> {
    let file_size = workload.get_size(SizeName::Small)?;
    let gateway_cores = divide_cores(cores, file_size.gateways);
    let reduced_size = reduce_cluster(file_size, gateway_cores.len(), arguments.steering);
    let default_start = cores.len() as f64 / file_size.gateways as f64;
    let mut next_multiple = Some(arguments.start.unwrap_or(default_start));
    let (mut search, mut steps) = (Search::default(), Vec::<Step>::new());
    while let Some(multiple) = next_multiple.filter(|_| steps.len() < arguments.max_runs.get()) {
        let size = scale_size(&reduced_size, multiple);
        let benchmark = LocalBenchmark {
            workload: Workload { small: Some(size.clone()), ..workload.clone() },
            size_name: SizeName::Small,
            settings: arguments.cluster.overrides.settings.clone(),
            client_process_count: None,
            steering: arguments.steering,
            uses_lab: false,
            binaries: arguments.cluster.binaries.clone(),
            gateway_cores: gateway_cores.clone(),
        };
        let run_directory = directory.join(format!("run-{}", steps.len() + 1));
        let seed = arguments.seed.unwrap_or(workload.seed);
        let run = benchmark.run_once(&run_directory, seed, RunKind::Full).await?;
        let step = Step::new(multiple, &size, cores.len(), &run, arguments.max_stall_ms);
        eprintln!("{step}");
        ensure!(!run.has_wrong_result(), "the run at {multiple:.3}x gave a wrong result");
        // One pause of the machine would otherwise end the search far below the capacity.
        let needs_confirmation = matches!(step.limit, Some(Limit::Stall | Limit::Generator))
            && steps.last().is_none_or(|previous| previous.multiple != multiple);
        if !needs_confirmation {
            search.record_result(multiple, step.limit.is_none());
            next_multiple = search.get_next_multiple(arguments.precision);
        }
        steps.push(step);
    }
    Ok(steps)
}

/// Divides `cores` evenly among as many gateways as possible, up to `max_gateway_count`.
fn divide_cores(cores: &[usize], max_gateway_count: usize) -> Vec<Vec<usize>> {
    let gateway_count = (1..=max_gateway_count).rfind(|&count| cores.len().is_multiple_of(count));
    cores.chunks(cores.len() / gateway_count.unwrap_or(1)).map(Vec::from).collect()
}

/// Returns `size` with `gateway_count` gateways, each of which has links to as many services as before.
fn reduce_cluster(size: &Size, gateway_count: usize, steering: Steering) -> Size {
    let get_linked_share = |gateway_count: usize| match steering {
        Steering::Spread => 1.0,
        Steering::Affinity => (PREFERRED_GATEWAY_COUNT / gateway_count as f64).min(1.0),
    };
    let factor = get_linked_share(size.gateways) / get_linked_share(gateway_count);
    let scale_count = |count: &mut usize| *count = (*count as f64 * factor).ceil() as usize;
    let mut size = Size { gateways: gateway_count, instances: None, ..size.clone() };
    size.groups.iter_mut().for_each(|group| scale_count(&mut group.services));
    let moves = size.moves.iter_mut().filter(|entry| entry.select != Selection::Hosts);
    moves.flat_map(|entry| &mut entry.count).for_each(scale_count);
    size.services = size.groups.iter().map(|group| group.services).sum();
    size
}

fn scale_size(size: &Size, multiple: f64) -> Size {
    let scale_count = |count: &mut usize| *count = (*count as f64 * multiple).ceil() as usize;
    let mut size = size.clone();
    size.groups.iter_mut().for_each(|group| scale_count(&mut group.connections));
    size.surges.iter_mut().flat_map(|surge| &mut surge.connections).for_each(scale_count);
    size.connections = size.groups.iter().map(|group| group.connections).sum();
    size
}

fn parse_positive(text: &str) -> Result<f64> {
    let value: f64 = text.parse()?;
    ensure!(value > 0.0 && value <= 1e6, "expected a number above 0, up to 1000000");
    Ok(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn smaller_cluster_keeps_the_links_of_each_gateway() {
        let workload = Workload::parse(include_str!("../../../../workloads/storm.toml")).unwrap();
        let size = Size { gateways: 16, ..workload.small.unwrap() };
        for (gateway_count, steering, expected_services) in [
            (4, Steering::Spread, [25, 175]),
            (16, Steering::Affinity, [25, 175]),
            (4, Steering::Affinity, [7, 44]),
            (1, Steering::Affinity, [7, 44]),
        ] {
            let groups = reduce_cluster(&size, gateway_count, steering).groups;
            assert_eq!(Vec::from_iter(groups.iter().map(|it| it.services)), expected_services);
        }
    }

    #[test]
    fn each_gateway_gets_the_same_number_of_cores() {
        assert_eq!(divide_cores(&[1, 2], 16), [[1], [2]]);
        assert_eq!(divide_cores(&[1, 2, 3, 4], 3), [[1, 2], [3, 4]]);
    }
}
