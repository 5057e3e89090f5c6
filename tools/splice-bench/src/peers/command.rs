//! The `splice bench peers` command.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::{ValueEnum, value_parser};
use splice_init::setting::SettingArguments;
use splice_lab::{cleanup::ClusterGuard, loopback::LoopbackBlock};

use crate::{
    peers::{
        backend::run_service,
        case::{Case, Population},
        cores::Cores,
        generator::{Endpoint, Generator},
        measure::{Measurement, Sample},
        report::{CaseReport, Report, Runs, Subject},
        testbed::{PeerProcess, PeerSetup, RunningProxy, SpliceCluster},
    },
    proxy::run_relay,
    workload::Protocol,
};

/// Arguments of `splice bench peers`.
#[derive(Debug, clap::Args)]
pub struct PeersArguments {
    /// The cases to run. Default: all.
    #[arg(long, value_delimiter = ',')]
    cases: Vec<Case>,
    /// The proxies to measure. Default: all that are installed.
    #[arg(long, value_delimiter = ',')]
    proxies: Vec<Subject>,
    /// Measurements of each proxy, taken alternately. The report gives their median.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u64).range(1..=100))]
    rounds: u64,
    /// Cores and workers of each proxy.
    #[arg(long, default_value_t = 1)]
    proxy_cores: usize,
    /// Clients in the message and memory cases.
    #[arg(long, default_value_t = 4000, value_parser = value_parser!(u16).range(1..))]
    connections: u16,
    /// Services in the sparse_echo case.
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u16).range(1..=6000))]
    sparse_services: u16,
    /// The duration of one load step.
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u64).range(10..=600_000))]
    step_ms: u64,
    /// Clients use TCP instead of TLS.
    #[arg(long)]
    plaintext_clients: bool,
    /// Clients use QUIC, and the peer is a relay on the quinn library.
    #[arg(long, conflicts_with = "plaintext_clients")]
    quic: bool,
    /// Offer this many messages/s/core instead of searching for the limit, to profile a proxy.
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Print one JSON document.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    overrides: SettingArguments,
    /// Run as a backend instance of Splice.
    #[arg(long, hide = true)]
    serve: bool,
    /// Run as the quinn relay, with this configuration file.
    #[arg(long, hide = true)]
    relay: Option<PathBuf>,
}

/// Runs the benchmark. It fails if any byte is wrong or missing, but not for a low ratio.
pub fn run_peers(mut arguments: PeersArguments) -> Result<()> {
    if arguments.serve {
        return run_service();
    }
    splice_node::raise_descriptor_limit();
    if let Some(config_file) = &arguments.relay {
        return run_relay(config_file);
    }
    if arguments.cases.is_empty() {
        arguments.cases = Case::value_variants().into();
    }
    let has_protocol = |subject: &Subject| {
        *subject == Subject::Splice || (*subject == Subject::Quinn) == arguments.quic
    };
    ensure!(
        arguments.proxies.iter().all(has_protocol),
        "quinn needs --quic, and no other peer supports it"
    );
    if arguments.proxies.is_empty() {
        arguments.proxies = Subject::value_variants()
            .iter()
            .copied()
            .filter(has_protocol)
            .filter(is_installed)
            .collect();
    }
    let cores = Cores::divide(arguments.proxy_cores)?;
    eprintln!("{cores:?}");
    let cases = arguments.cases.iter().map(|&case| run_case(case, &arguments, &cores));
    let report = Report::new(cases.collect::<Result<_>>()?);
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        println!("{report}");
    }
    Ok(())
}

fn is_installed(subject: &Subject) -> bool {
    let program = subject.get_peer().map(|(peer, _)| peer.find_program()).transpose();
    program.inspect_err(|error| eprintln!("skipping {subject:?}: {error}")).is_ok()
}

fn run_case(case: Case, arguments: &PeersArguments, cores: &Cores) -> Result<CaseReport> {
    let directory = tempfile::Builder::new().prefix("splice-peers-").tempdir()?;
    let population = case.get_population(
        arguments.connections.into(),
        arguments.sparse_services.into(),
        cores.proxy.len(),
    );
    let mut runs = Runs::new();
    for round in 0..arguments.rounds {
        for (index, &subject) in arguments.proxies.iter().enumerate() {
            let guard = ClusterGuard::acquire(&directory.path().join(format!("{round}-{index}")))?;
            let trial = Trial { case, population, arguments, cores, seed: round };
            let label = format!("{} {subject:?}", case.get_name());
            let sample =
                trial.measure_subject(subject, guard).with_context(|| format!("{label} failed"))?;
            eprintln!("{label}: {sample}");
            runs.entry(subject).or_default().push(sample);
        }
    }
    Ok(CaseReport::new(case, runs))
}

/// One round of one case.
struct Trial<'a> {
    case: Case,
    population: Population,
    arguments: &'a PeersArguments,
    cores: &'a Cores,
    seed: u64,
}

impl Trial<'_> {
    /// Starts `subject` and its backends afresh, measures it, and stops them.
    fn measure_subject(&self, subject: Subject, guard: ClusterGuard) -> Result<Sample> {
        let Self { case, population, arguments, cores, .. } = *self;
        let block = LoopbackBlock::reserve_any()?;
        let Some((peer, has_backend_tls)) = subject.get_peer() else {
            let settings = &arguments.overrides.settings;
            let cluster = SpliceCluster::start(
                guard,
                &block,
                population.service_count,
                self.get_protocol().as_str(),
                cores,
                settings,
            )?;
            return self.measure_proxy(&cluster.proxy);
        };
        let setup = PeerSetup {
            case,
            population,
            cores,
            directory: guard.directory(),
            ip: block.auxiliary_ip(),
            has_client_tls: !arguments.plaintext_clients,
            has_backend_tls,
        };
        self.measure_proxy(&PeerProcess::start(peer, &setup)?.proxy)
    }

    fn get_protocol(&self) -> Protocol {
        match self.arguments {
            PeersArguments { quic: true, .. } => Protocol::Quic,
            PeersArguments { plaintext_clients: true, .. } => Protocol::Tcp,
            _ => Protocol::Tls,
        }
    }

    fn measure_proxy(&self, proxy: &RunningProxy) -> Result<Sample> {
        let ca_pem = std::fs::read_to_string(&proxy.ca_file)?;
        let endpoint =
            Endpoint { addresses: proxy.addresses.clone(), ca_pem, protocol: self.get_protocol() };
        let mut measurement = Measurement {
            generator: Generator::new(endpoint, self.population, self.cores, self.seed)?,
            pid: proxy.pid,
            core_count: self.cores.proxy.len(),
            step_duration: Duration::from_millis(self.arguments.step_ms),
            fixed_rate: self.arguments.rate.map(f64::from),
        };
        measurement.measure_case(self.case)
    }
}
