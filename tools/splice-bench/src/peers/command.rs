//! The `splice bench peers` command.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::{ValueEnum, value_parser};
use splice_lab::{cleanup::ClusterGuard, namespace::run_in_namespace};
use tempfile::TempDir;

use super::{
    backend::{run_forwarded_server, run_service},
    case::Case,
    cores::{Cores, run_on_cores},
    measure::{Measurement, Sample},
    report::{CaseReport, Report, Runs, Subject},
    testbed::{NetworkKind, PeerProcess, RunningProxy, SpliceCluster, Testbed, TestbedNetwork},
    traffic::{Endpoint, Shards},
    usage::UsageReader,
};
use crate::{cluster::ClusterArguments, proxy::run_relay, workload::Protocol};

const DIRECTORY_PREFIX: &str = "splice-peers-";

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
    /// Clients in the message and memory cases. Default: 4000, and 6250 in the fleet cases.
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    connections: Option<u16>,
    /// Default: veth in the fleet cases if it is permitted, and otherwise loopback.
    #[arg(long)]
    network: Option<NetworkKind>,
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
    /// Clients use plain UDP, and the peer is nginx's UDP proxy, whose backend leg is not encrypted.
    #[arg(long, conflicts_with_all = ["plaintext_clients", "quic"])]
    udp: bool,
    /// Splice's services are plain servers under `sidecar --forward`, and its CPU time includes the
    /// sidecars'. The default peers then have a plaintext backend leg.
    #[arg(long, requires_all = ["rate", "cases"], conflicts_with_all = ["quic", "udp"])]
    forward: bool,
    /// Offer this many messages/s/core instead of searching for the limit, to profile a proxy.
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Print one JSON document.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Run as a backend instance of Splice.
    #[arg(long, hide = true)]
    serve: bool,
    /// Run as a plain server on this port.
    #[arg(long, hide = true)]
    serve_port: Option<u16>,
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
    if let Some(port) = arguments.serve_port {
        return run_forwarded_server(port);
    }
    if let Some(config_file) = &arguments.relay {
        return run_relay(config_file);
    }
    let is_possible = |case: &Case| {
        !(arguments.udp && matches!(case, Case::NewConnections | Case::BulkThroughput))
    };
    ensure!(
        arguments.cases.iter().all(is_possible),
        "--udp has no new_connections or bulk_throughput"
    );
    if arguments.cases.is_empty() {
        arguments.cases = Case::value_variants().iter().copied().filter(is_possible).collect();
    }
    let has_protocol = |subject: &Subject| match subject {
        Subject::Splice => true,
        _ if arguments.udp => *subject == Subject::Nginx,
        _ => (*subject == Subject::Quinn) == arguments.quic,
    };
    ensure!(
        arguments.proxies.iter().all(has_protocol),
        "quinn needs --quic, and no other peer supports it; only nginx supports --udp"
    );
    let has_default_proxies = arguments.proxies.is_empty();
    if has_default_proxies {
        arguments.proxies = Subject::value_variants()
            .iter()
            .copied()
            .filter(has_protocol)
            .filter(is_installed)
            .collect();
    }
    let cases = arguments.cases.iter().map(|&case| {
        let mut subjects = arguments.proxies.clone();
        if has_default_proxies && (arguments.forward || case.has_fleet_shape()) {
            subjects.retain(|it| {
                it.get_peer()
                    .is_none_or(|(_, has_backend_tls)| has_backend_tls != arguments.forward)
            });
        }
        run_case(case, &subjects, &arguments)
    });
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

fn run_case(case: Case, subjects: &[Subject], arguments: &PeersArguments) -> Result<CaseReport> {
    let network_kind = arguments.select_network(case)?;
    let cores = &Cores::divide(arguments.proxy_cores, network_kind == NetworkKind::Veth)?;
    eprintln!("{} on {network_kind:?}, {cores:?}", case.get_name());
    let population = case.get_population(
        arguments.connections.map(usize::from),
        arguments.sparse_services.into(),
        cores.proxy.len(),
    );
    let (protocol, mut runs) = (arguments.get_protocol(), Runs::new());
    for round in 0..arguments.rounds {
        for &subject in subjects {
            let temporary_directory = TempDir::with_prefix(DIRECTORY_PREFIX)?;
            let guard = ClusterGuard::acquire(temporary_directory.path())?;
            let directory = &guard.directory().to_owned();
            let network = TestbedNetwork::create(network_kind, directory, cores)?;
            let testbed = Testbed {
                case,
                population,
                protocol,
                is_forwarded: arguments.forward,
                cores,
                network,
                directory,
            };
            let trial = Trial { testbed, arguments, seed: round };
            let label = format!("{} {subject:?}", case.get_name());
            let namespace = trial.testbed.network.get_namespace(|path| &path.hosts);
            let sample = run_in_namespace(namespace, || trial.measure_subject(subject, guard))
                .with_context(|| format!("{label} failed"))?;
            eprintln!("{label}: {sample}");
            runs.entry(subject).or_default().push(sample);
        }
    }
    let report = CaseReport::new(case, network_kind, runs);
    Ok(if arguments.forward { report.include_sidecars() } else { report })
}

impl PeersArguments {
    fn get_protocol(&self) -> Protocol {
        match self {
            Self { quic: true, .. } => Protocol::Quic,
            Self { udp: true, .. } => Protocol::Udp,
            Self { plaintext_clients: true, .. } => Protocol::Tcp,
            _ => Protocol::Tls,
        }
    }

    fn select_network(&self, case: Case) -> Result<NetworkKind> {
        if self.network.is_some() || !case.has_fleet_shape() {
            return Ok(self.network.unwrap_or(NetworkKind::Loopback));
        }
        let directory = TempDir::with_prefix(DIRECTORY_PREFIX)?;
        let guard = ClusterGuard::acquire(directory.path())?;
        let cores = Cores::divide(self.proxy_cores, true)?;
        let result = TestbedNetwork::create(NetworkKind::Veth, guard.directory(), &cores)
            .inspect_err(|error| eprintln!("using loopback instead of veth: {error:#}"));
        Ok(result.map_or(NetworkKind::Loopback, |_| NetworkKind::Veth))
    }
}

/// One measurement of one proxy.
struct Trial<'a> {
    testbed: Testbed<'a>,
    arguments: &'a PeersArguments,
    seed: u64,
}

impl Trial<'_> {
    /// Starts `subject` and its backends afresh, measures it, and stops them.
    fn measure_subject(&self, subject: Subject, guard: ClusterGuard) -> Result<Sample> {
        if let Some((peer, has_backend_tls)) = subject.get_peer() {
            return self
                .measure_proxy(&PeerProcess::start(peer, has_backend_tls, &self.testbed)?.proxy);
        }
        let cluster = SpliceCluster::start(guard, &self.testbed, &self.arguments.cluster)?;
        self.measure_proxy(&cluster.proxy)
    }

    fn measure_proxy(&self, proxy: &RunningProxy) -> Result<Sample> {
        let Testbed { case, population, protocol, cores, ref network, .. } = self.testbed;
        let ca_pem = std::fs::read_to_string(&proxy.ca_file)?;
        let endpoint = Endpoint { addresses: proxy.addresses.clone(), ca_pem, protocol };
        let usage =
            UsageReader::open(proxy, network.get_namespace(|path| &path.proxy), &cores.proxy)?;
        run_in_namespace(network.get_namespace(|path| &path.clients), || {
            let mut measurement = Measurement {
                shards: Shards::new(endpoint, population, cores, self.seed)?,
                usage,
                core_count: cores.proxy.len(),
                step_duration: Duration::from_millis(self.arguments.step_ms),
                fixed_rate: self.arguments.rate.map(f64::from),
            };
            run_on_cores(&cores.clients, || measurement.measure_case(case))
        })
    }
}
