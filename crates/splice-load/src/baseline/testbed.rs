//! Starts a baseline's proxies, backends and clients on loopback, and runs the storm on them.

use std::io::Write;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use splice_identity::Authority;
use tempfile::TempDir;

use super::haproxy;
use crate::workload::{SizeName, Workload};
use crate::{Coordinator, Plan, RunSpec, TrafficReport};

const START_TIMEOUT: Duration = Duration::from_secs(60);
/// Keeps a client leg and two backend legs per client within 20,000 descriptors.
const CLIENTS_PER_PROXY: usize = 6_250;
/// A baseline has no acknowledgement, so its move counts as complete after this time.
const MOVE_DURATION: Duration = Duration::from_secs(1);
const FIRST_BACKEND_PORT: u16 = 1_024;

/// A conventional way to move a service.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Baseline {
    Redial,
    Reconnect,
}

/// What every process of a baseline reads from the testbed's directory.
pub struct Layout {
    pub directory: PathBuf,
    pub spec: RunSpec,
    pub plan: Plan,
}

impl Layout {
    pub fn load(directory: &Path) -> Result<Self> {
        let spec = serde_json::from_slice(&std::fs::read(directory.join("spec.json"))?)?;
        Ok(Self { directory: directory.to_owned(), plan: Plan::new(&spec), spec })
    }

    fn create(directory: &Path, workload: &Workload) -> Result<Self> {
        let authority = Authority::create_root("Splice baseline")?;
        let names = ["localhost".to_owned()];
        let certificate =
            authority.issue_public_certificate(&names, splice_identity::DEFAULT_LIFETIME)?;
        let size = workload.get_size(SizeName::Small)?;
        let proxy_count = size.connections.div_ceil(CLIENTS_PER_PROXY).max(size.gateways);
        ensure!(proxy_count < 255, "the baselines need {proxy_count} proxies, at most 254 fit");
        let subnet = std::process::id() as u8;
        let ips = (1..=proxy_count as u8).map(|index| [127, 255, subnet, index].into()).collect();
        let ca_pem = authority.certificate_pem().to_owned();
        let spec = RunSpec::new(workload, SizeName::Small, workload.seed, ips, ca_pem)?;
        std::fs::write(directory.join("spec.json"), serde_json::to_vec(&spec)?)?;
        let layout = Self::load(directory)?;
        std::fs::write(layout.get_ca_file(), &spec.ca_pem)?;
        let pem = certificate.certificate_chain_pem + &certificate.private_key_pem;
        std::fs::write(layout.get_certificate_file(), pem)?;
        Ok(layout)
    }

    pub fn get_ca_file(&self) -> PathBuf {
        self.directory.join("ca.pem")
    }

    /// Returns the file with the certificate and private key of proxies and backends.
    pub fn get_certificate_file(&self) -> PathBuf {
        self.directory.join("server.pem")
    }

    pub fn get_backend_address(&self, service: usize) -> SocketAddr {
        SocketAddr::new(self.spec.gateway_ips[0], FIRST_BACKEND_PORT + service as u16)
    }

    pub fn list_public_addresses(&self, ip: IpAddr) -> Vec<SocketAddr> {
        let ports = self.plan.services.iter().flat_map(|service| service.ports.values());
        let ports: std::collections::BTreeSet<_> = ports.collect();
        ports.into_iter().map(|&port| SocketAddr::new(ip, port)).collect()
    }

    /// Returns a thread count with which the proxies together can use every core.
    pub fn get_proxy_thread_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        core_count.div_ceil(self.spec.gateway_ips.len())
    }

    pub fn build_server_config(&self) -> Result<Arc<rustls::ServerConfig>> {
        let file = self.get_certificate_file();
        let chain = CertificateDer::pem_file_iter(&file)?.collect::<Result<_, _>>()?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = rustls::ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, PrivateKeyDer::from_pem_file(&file)?)?;
        config.ticketer = rustls::crypto::aws_lc_rs::Ticketer::new()?;
        Ok(Arc::new(config))
    }
}

/// Runs `workload` on `baseline` and returns its p99 stall in milliseconds.
pub fn measure_baseline(workload: &Workload, baseline: Baseline) -> Result<f64> {
    eprintln!("Measuring the baseline {baseline:?}");
    let directory = TempDir::new()?;
    let layout = Layout::create(directory.path(), workload)?;
    let coordinator = Coordinator::bind(([127, 0, 0, 1], 0).into(), layout.spec.clone())?;
    let mut testbed = Testbed { baseline, layout, coordinator, processes: Vec::new() };
    testbed.start_processes()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let report = runtime.block_on(testbed.run_storm())?;
    let stall = match baseline {
        Baseline::Redial => {
            let is_intact = report.is_exact() && report.resets.unexcused == 0;
            ensure!(is_intact, "the redial baseline lost connections: {:?}", report.diagnostics);
            report.entries[0].stall
        }
        // From the moment a client notices the close to the first byte on its new connection.
        Baseline::Reconnect => report.entries[0].connect,
    };
    ensure!(stall.sample_count > 0, "the baseline has no samples: {:?}", report.diagnostics);
    eprintln!("{stall:?}");
    Ok(stall.p99_ms)
}

struct Testbed {
    baseline: Baseline,
    layout: Layout,
    coordinator: Coordinator,
    /// The proxies come first.
    processes: Vec<Child>,
}

impl Testbed {
    fn start_processes(&mut self) -> Result<()> {
        let Self { baseline, layout, coordinator, processes } = self;
        let coordinator = format!("--coordinator={}", coordinator.local_address());
        let directory = format!("--directory={}", layout.directory.display());
        let mut addresses = Vec::new();
        for (index, &ip) in layout.spec.gateway_ips.iter().enumerate() {
            processes.push(match baseline {
                Baseline::Redial => {
                    spawn_role(&["baseline-relay", &directory, &format!("--ip={ip}")])?
                }
                Baseline::Reconnect => haproxy::spawn_proxy(layout, index)?,
            });
            addresses.extend(layout.list_public_addresses(ip));
        }
        for index in 0..layout.plan.services.len() {
            let preamble = format!("--has-preamble={}", *baseline == Baseline::Redial);
            let arguments = [
                "baseline-backend",
                &directory,
                &coordinator,
                &preamble,
                &format!("--index={index}"),
            ];
            processes.push(spawn_role(&arguments)?);
            addresses.push(layout.get_backend_address(index));
        }
        for _ in 0..layout.spec.client_process_count {
            processes.push(spawn_role(&["client", &coordinator])?);
        }
        addresses.into_iter().try_for_each(wait_for_listener)
    }

    async fn run_storm(&mut self) -> Result<TrafficReport> {
        let clients = tokio::time::timeout(START_TIMEOUT, self.coordinator.wait_for_clients());
        clients.await.context("a client process did not register")?;
        let Layout { spec, plan, .. } = &self.layout;
        let (ramp_s, entry) = (spec.size.ramp_s, spec.size.moves[0].clone());
        let mut services: Vec<usize> = (0..plan.services.len()).collect();
        services.sort_by_key(|&index| std::cmp::Reverse(plan.services[index].connection_count));
        services.truncate(entry.count.unwrap_or(usize::MAX));
        let ramp_start = self.coordinator.start_run();
        for round in 0..entry.repeat {
            let offset =
                Duration::from_secs_f64(ramp_s + entry.at_s + round as f64 * entry.every_s);
            tokio::time::sleep_until((ramp_start + offset).into()).await;
            let windows: Vec<_> =
                services.iter().map(|&it| self.coordinator.begin_move(0, it)).collect();
            self.cut_over(&services)?;
            tokio::time::sleep(MOVE_DURATION).await;
            windows.into_iter().for_each(|window| self.coordinator.end_move(window));
        }
        Ok(self.coordinator.finish_run().await)
    }

    fn cut_over(&mut self, services: &[usize]) -> Result<()> {
        if self.baseline == Baseline::Reconnect {
            return haproxy::close_sessions(&self.layout, services);
        }
        let lines: String = services.iter().map(|service| format!("{service}\n")).collect();
        let relays = self.processes.iter_mut().take(self.layout.spec.gateway_ips.len());
        for input in relays.filter_map(|relay| relay.stdin.as_mut()) {
            input.write_all(lines.as_bytes()).context("a relay has exited")?;
        }
        Ok(())
    }
}

impl Drop for Testbed {
    fn drop(&mut self) {
        for process in &mut self.processes {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

fn spawn_role(arguments: &[&str]) -> Result<Child> {
    let mut command = Command::new(std::env::current_exe()?);
    Ok(command.arg("bench").args(arguments).stdin(Stdio::piped()).spawn()?)
}

fn wait_for_listener(address: SocketAddr) -> Result<()> {
    let deadline = Instant::now() + START_TIMEOUT;
    while let Err(error) = TcpStream::connect(address) {
        ensure!(Instant::now() < deadline, "nothing listens on {address}: {error}");
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}
