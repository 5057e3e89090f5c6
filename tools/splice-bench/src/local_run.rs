//! One run with every process on this machine.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    thread::available_parallelism,
};

use anyhow::Result;
use splice_init::{
    setting::Setting,
    topology::{Role, Topology},
};
use splice_lab::{
    cleanup::ClusterGuard,
    loopback::{DEFAULT_POOL_SIZE, LoopbackBlock},
    namespace::{self, LabNetwork, OPERATOR_INTERNET_IP, OPERATOR_PRIVATE_IP},
};

use crate::{
    binaries::Binaries,
    coordinator::Coordinator,
    driver::{Driver, RunKind, Steering},
    fault::{FaultRunner, Injector},
    machine::Machine,
    report::RunReport,
    scenario::{Scenario, configure_nodes, get_address_count, get_node_counts},
    workload::{Size, SizeName, Workload},
};

const LAB_CLIENT_GROUP_COUNT: usize = 8;

/// What the runs of one benchmark have in common.
pub struct LocalBenchmark {
    pub workload: Workload,
    pub size_name: SizeName,
    pub settings: Vec<Setting>,
    pub client_process_count: Option<usize>,
    pub steering: Steering,
    pub uses_lab: bool,
    pub binaries: Binaries,
    /// The cores of each gateway, which has one worker for each. If empty, all processes share all cores.
    pub gateway_cores: Vec<Vec<usize>>,
}

enum Network {
    Loopback(LoopbackBlock),
    Lab(LabNetwork),
}

impl LocalBenchmark {
    /// Starts a cluster in `directory`, runs the workload once, and stops the cluster.
    pub async fn run_once(&self, directory: &Path, seed: u64, kind: RunKind) -> Result<RunReport> {
        let guard = ClusterGuard::acquire(directory)?;
        let size = self.workload.get_size(self.size_name)?;
        let (network, mut topology) = self.create_network(guard.directory(), size)?;
        let gateways = topology.nodes.iter_mut().filter(|node| node.role == Role::Gateway);
        for (gateway, cores) in gateways.zip(&self.gateway_cores) {
            gateway.config.insert("worker_count".into(), (cores.len() as i64).into());
            gateway.cores = cores.clone();
        }
        configure_nodes(&mut topology, size, &self.settings)?;
        self.binaries.initialize_cluster(directory, &topology)?;
        let mut scenario =
            Scenario::new(&self.workload, self.size_name, seed, &topology, directory)?;
        scenario.binaries = self.binaries.clone();
        scenario.steering = self.steering;
        match self.client_process_count {
            Some(count) => scenario.spec.client_process_count = count,
            None => scenario.spec.limit_client_processes(available_parallelism()?.get()),
        }

        let Size { control_nodes, gateways, hosts, .. } = size;
        eprintln!("Starting {control_nodes} control nodes, {gateways} gateways and {hosts} hosts");
        let mut machine = Machine::start(&scenario, guard, &topology.nodes)?;
        machine.wait_until_ready().await?;
        let (coordinator, address) = network.start_clients(&scenario, &mut machine)?;
        let driver = tokio::select! {
            driver = Driver::prepare(&scenario, coordinator, address) => driver?,
            error = machine.wait_for_failure() => return Err(error),
        };

        let clock = driver.start_traffic();
        machine.measure_cost(clock, size);
        let injector = match kind {
            RunKind::Full => Injector::Local(&machine),
            RunKind::NoMoves { .. } => Injector::Inactive,
        };
        let faults = FaultRunner::new(&scenario, clock, &driver.coordinator, injector);
        let driver_result = driver.run_to_end(clock, kind, &faults).await?;
        Ok(RunReport::new(driver_result, vec![machine.collect_result(clock)]))
    }

    fn create_network(&self, directory: &Path, size: &Size) -> Result<(Network, Topology)> {
        let counts = get_node_counts(size);
        let pool_size = get_address_count(size).unwrap_or(DEFAULT_POOL_SIZE);
        if !self.uses_lab && !size.needs_lab() {
            let block = LoopbackBlock::reserve_any()?;
            let topology = block.create_topology(counts, pool_size)?;
            return Ok((Network::Loopback(block), topology));
        }
        let mut topology = namespace::create_topology(directory, counts, pool_size)?;
        if size.has_evacuations() {
            namespace::enable_evacuation(directory, &mut topology, false)?;
        }
        let lab = namespace::create_network(directory, &topology, LAB_CLIENT_GROUP_COUNT)?;
        namespace::enter_namespace(&lab.operator_namespace)?;
        Ok((Network::Lab(lab), topology))
    }
}

impl Network {
    /// Starts the coordinator and the client processes. Returns the address for instances to dial.
    fn start_clients(
        &self,
        scenario: &Scenario,
        machine: &mut Machine,
    ) -> Result<(Coordinator, SocketAddr)> {
        let ([bind_ip, instance_side_ip, client_side_ip], namespaces) = match self {
            Self::Loopback(block) => ([block.auxiliary_ip(); 3], [].as_slice()),
            Self::Lab(lab) => (
                [Ipv4Addr::UNSPECIFIED, OPERATOR_PRIVATE_IP, OPERATOR_INTERNET_IP],
                lab.client_namespaces.as_slice(),
            ),
        };
        let coordinator = Coordinator::bind((bind_ip, 0).into(), scenario.spec.clone())?;
        let port = coordinator.local_address().port();
        let mut namespaces = namespaces.iter().map(String::as_str).cycle();
        for _ in 0..scenario.spec.client_process_count {
            machine.start_client((client_side_ip, port).into(), namespaces.next())?;
        }
        Ok((coordinator, (instance_side_ip, port).into()))
    }
}
