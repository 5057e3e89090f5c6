//! Starts a baseline's proxies, backends and clients on loopback, and runs the storm on them.

use std::{
    io::{Read, Write},
    net::{IpAddr, SocketAddr},
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use splice_lab::{cleanup::ClusterGuard, loopback::LoopbackBlock, process::raise_priority};
use tempfile::TempDir;

use crate::{
    binaries::build_command,
    coordinator::{Coordinator, TrafficReport},
    plan::{Plan, RunSpec},
    proxy::{Certificates, Peer, TestbedProcess, haproxy},
    workload::{SizeName, Workload},
};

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
    pub certificates: Certificates,
}

impl Layout {
    pub fn load(directory: &Path) -> Result<Self> {
        let spec = serde_json::from_slice(&std::fs::read(directory.join("spec.json"))?)?;
        let certificates = Certificates::from_directory(directory);
        Ok(Self { directory: directory.to_owned(), plan: Plan::new(&spec), spec, certificates })
    }

    fn create(directory: &Path, workload: &Workload, block: &LoopbackBlock) -> Result<Self> {
        let size = workload.get_size(SizeName::Small)?;
        let proxy_count = size.connections.div_ceil(CLIENTS_PER_PROXY).max(size.gateways);
        ensure!(proxy_count < 255, "the baselines need {proxy_count} proxies, at most 254 fit");
        let block_number = block.auxiliary_ip().octets()[1];
        let ips =
            (1..=proxy_count as u8).map(|index| [127, block_number, 1, index].into()).collect();
        let ca_pem = Certificates::create(directory)?.read_ca_pem()?;
        let spec = RunSpec::new(workload, SizeName::Small, workload.seed, ips, ca_pem)?;
        std::fs::write(directory.join("spec.json"), serde_json::to_vec(&spec)?)?;
        Self::load(directory)
    }

    /// Returns the socket on which a proxy takes one line of commands, separated by semicolons.
    pub fn get_control_socket(&self, proxy_index: usize) -> PathBuf {
        self.directory.join(format!("proxy-{proxy_index}.sock"))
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

    /// Returns the command of HAProxy number `index`, which selects a service by server name.
    fn prepare_haproxy(&self, index: usize) -> Result<Vec<String>> {
        let client_count = self.spec.size.connections.div_ceil(self.spec.gateway_ips.len());
        let mut config = haproxy::format_common_sections(
            self.get_proxy_thread_count(),
            client_count * 3 / 2 + 16,
            &format!("stats socket {} level admin", self.get_control_socket(index).display()),
        );
        config += "  backlog 4096\n  default-server ssl verify none\n";
        config += "frontend public\n  use_backend %[ssl_fc_sni]\n";
        let server_file = self.certificates.server_file.display();
        for address in self.list_public_addresses(self.spec.gateway_ips[index]) {
            config += &format!("  bind {address} ssl crt {server_file}\n");
        }
        for (index, service) in self.plan.services.iter().enumerate() {
            let address = self.get_backend_address(index);
            config += &format!("backend {}\n  server main {address}\n", service.server_name);
        }
        Peer::Haproxy.prepare_command(&config, &self.directory.join(format!("haproxy-{index}.cfg")))
    }
}

/// Runs `workload` on `baseline` and returns its p99 stall in milliseconds.
pub fn measure_baseline(workload: &Workload, baseline: Baseline) -> Result<f64> {
    eprintln!("Measuring the baseline {baseline:?}");
    let directory = TempDir::new()?;
    let (guard, block) = (ClusterGuard::acquire(directory.path())?, LoopbackBlock::reserve_any()?);
    let layout = Layout::create(guard.directory(), workload, &block)?;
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
    eprintln!(
        "{} samples, median {} ms, p99 {} ms",
        stall.sample_count, stall.p50_ms, stall.p99_ms
    );
    Ok(stall.p99_ms)
}

struct Testbed {
    baseline: Baseline,
    layout: Layout,
    coordinator: Coordinator,
    processes: Vec<TestbedProcess>,
}

impl Testbed {
    fn start_processes(&mut self) -> Result<()> {
        let Self { baseline, layout, coordinator, processes } = self;
        let coordinator = format!("--coordinator={}", coordinator.local_address());
        let directory = format!("--directory={}", layout.directory.display());
        let spawn_process =
            |command: Vec<String>| TestbedProcess::spawn(&layout.directory, &command);
        let mut address_lists = Vec::new();
        for (index, &ip) in layout.spec.gateway_ips.iter().enumerate() {
            processes.push(spawn_process(match baseline {
                Baseline::Redial => build_command(
                    None,
                    &["baseline-relay", &directory, &format!("--index={index}")],
                )?,
                Baseline::Reconnect => layout.prepare_haproxy(index)?,
            })?);
            address_lists.push(layout.list_public_addresses(ip));
        }
        let preamble = format!("--has-preamble={}", *baseline == Baseline::Redial);
        for service in 0..layout.plan.services.len() {
            let index = format!("--index={service}");
            let arguments = ["baseline-backend", &directory, &coordinator, &preamble, &index];
            processes.push(spawn_process(build_command(None, &arguments)?)?);
            address_lists.push(vec![layout.get_backend_address(service)]);
        }
        for _ in 0..layout.spec.client_process_count {
            processes.push(spawn_process(build_command(None, &["client", &coordinator])?)?);
        }
        // Proxies and clients get the priority that `bench run` gives gateways and clients.
        let (proxies, others) = processes.split_at(layout.spec.gateway_ips.len());
        let clients = &others[layout.plan.services.len()..];
        proxies.iter().chain(clients).for_each(|process| raise_priority(process.pid()));
        for (process, addresses) in processes.iter_mut().zip(address_lists) {
            addresses.into_iter().try_for_each(|address| process.wait_for_listener(address))?;
        }
        Ok(())
    }

    async fn run_storm(&self) -> Result<TrafficReport> {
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
            self.cut_over_services(&services)?;
            tokio::time::sleep(MOVE_DURATION).await;
            windows.into_iter().for_each(|window| self.coordinator.end_move(window));
        }
        Ok(self.coordinator.finish_run().await)
    }

    /// Tells all proxies before it waits for any.
    fn cut_over_services(&self, services: &[usize]) -> Result<()> {
        let commands = services.iter().map(|&service| match self.baseline {
            Baseline::Redial => service.to_string(),
            Baseline::Reconnect => {
                let backend = &self.layout.plan.services[service].server_name;
                format!("shutdown sessions server {backend}/main")
            }
        });
        let line = commands.collect::<Vec<_>>().join(";") + "\n";
        let mut sockets = Vec::new();
        for index in 0..self.layout.spec.gateway_ips.len() {
            let mut socket = UnixStream::connect(self.layout.get_control_socket(index))?;
            socket.write_all(line.as_bytes())?;
            sockets.push(socket);
        }
        for mut socket in sockets {
            let mut answer = String::new();
            socket.read_to_string(&mut answer)?;
            ensure!(answer.trim().is_empty(), "a proxy refused the cutover: {answer}");
        }
        Ok(())
    }
}
