//! The nodes, client processes, relays and resource measurement of one machine.

use std::{
    cell::RefCell,
    collections::{BTreeMap, HashMap},
    net::SocketAddr,
    path::PathBuf,
    process::Child,
    time::Duration,
};

use anyhow::{Result, anyhow};
use procfs::process::Process;
use serde::{Deserialize, Serialize};
use splice_init::topology::{NodeSpec, Role};
use splice_lab::{
    cleanup::ClusterGuard,
    local_cluster::LocalCluster,
    manifest::Node,
    namespace::wrap_command,
    process::{Signal, is_member, raise_priority, read_log_tail, send_signal, spawn_member},
};
use tokio::task::JoinHandle;

use crate::{
    binaries::build_command,
    driver::RESULT_FORMAT_VERSION,
    fault::GatewayNetwork,
    resources::{Cost, NodeUsage, ResourceMonitor, list_children},
    scenario::Scenario,
    schedule::RunClock,
    workload::Size,
};

/// Puts a client process's heap on huge pages, which saves it about a tenth of its CPU time.
const HUGE_PAGE_HEAP: &str = "GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=8388608";
/// On loopback, a gateway pays for waking a client process, which it does not on a network. So beside
/// gateways with cores of their own, clients wake on a timer. That counts as lateness.
const DEDICATED_CLIENT_TURN_US: u64 = 500;
const REAP_INTERVAL: Duration = Duration::from_millis(200);

/// All that one machine measured in one run.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct MachineResult {
    pub format_version: u32,
    pub usage_by_node: BTreeMap<String, NodeUsage>,
    /// Processes that exited without a fault having killed them, each with the end of its log.
    pub process_failures: Vec<String>,
    /// `None` unless the machine ran from the end of the ramp to the start of the drain.
    pub cost: Option<Cost>,
}

/// Running processes. Dropping it stops them.
pub struct Machine {
    cluster: RefCell<LocalCluster>,
    networks_by_gateway: HashMap<String, GatewayNetwork>,
    /// Each running client process, with its log file.
    clients: RefCell<Vec<(Child, PathBuf)>>,
    /// Each ends when a killed node has exited, and so has released its sockets.
    exits_by_node: RefCell<HashMap<String, JoinHandle<()>>>,
    process_failures: RefCell<Vec<String>>,
    monitor: ResourceMonitor,
    client_turn_us: u64,
}

impl Machine {
    /// Starts `nodes`, whose directories exist under the guard's directory.
    pub fn start(scenario: &Scenario, guard: ClusterGuard, nodes: &[NodeSpec]) -> Result<Self> {
        let create_network = |gateway: &NodeSpec| {
            Ok((
                gateway.name.clone(),
                GatewayNetwork::create(scenario, guard.directory(), gateway)?,
            ))
        };
        let gateways = nodes.iter().filter(|node| node.role == Role::Gateway);
        let networks_by_gateway: HashMap<_, _> =
            gateways.map(create_network).collect::<Result<_>>()?;
        let cluster = LocalCluster::start(guard, nodes, &scenario.binaries.get_node_binary()?)?;
        prioritize_nodes(&cluster);
        let has_dedicated_cores = nodes.iter().any(|node| !node.cores.is_empty());
        let mut pools: Vec<_> = scenario.topology.nodes.iter().filter_map(|it| it.pool).collect();
        pools.dedup();
        pools.extend(networks_by_gateway.values().filter_map(|network| network.link_proxy));
        Ok(Self {
            monitor: ResourceMonitor::start(cluster.list_running_nodes(), pools)?,
            cluster: cluster.into(),
            client_turn_us: if has_dedicated_cores { DEDICATED_CLIENT_TURN_US } else { 0 },
            networks_by_gateway,
            clients: RefCell::default(),
            exits_by_node: RefCell::default(),
            process_failures: RefCell::default(),
        })
    }

    pub async fn wait_until_ready(&mut self) -> Result<()> {
        self.cluster.get_mut().wait_until_ready().await
    }

    /// Starts one client process.
    pub fn start_client(&mut self, coordinator: SocketAddr, namespace: Option<&str>) -> Result<()> {
        let (directory, clients) = (self.cluster.get_mut().directory(), self.clients.get_mut());
        let coordinator = format!("--coordinator={coordinator}");
        let turn = format!("--min-turn-us={}", self.client_turn_us);
        let mut command = vec!["env".to_owned(), HUGE_PAGE_HEAP.to_owned()];
        command.extend(build_command(None, &["client", &coordinator, &turn])?);
        let log_file = directory.join(format!("client-{}.log", clients.len() + 1));
        let child = spawn_member(directory, &wrap_command(namespace, command), &log_file)?;
        // The generator keeps its schedule, and a CPU shortage shows as the cluster's lateness.
        raise_priority(child.id());
        clients.push((child, log_file));
        Ok(())
    }

    pub fn get_directory(&self) -> PathBuf {
        self.cluster.borrow().directory().to_owned()
    }

    /// Returns those of the nodes `names` that are running on this machine.
    pub fn find_nodes(&self, names: &[String]) -> Vec<Node> {
        let nodes = self.cluster.borrow().list_running_nodes();
        nodes.into_iter().filter(|node| names.contains(&node.name)).collect()
    }

    pub fn has_process(&self, pid: u32) -> bool {
        is_member(self.cluster.borrow().directory(), pid)
    }

    /// Returns whether `pid` is an instance of `host`, and that host is on this machine.
    pub fn has_instance(&self, host: &str, pid: u32) -> bool {
        self.find_pid(host).is_some() && self.has_process(pid)
    }

    /// Returns the process id of the node `name`, if it is running on this machine.
    pub fn find_pid(&self, name: &str) -> Option<u32> {
        let nodes = self.cluster.borrow().list_running_nodes();
        nodes.iter().find(|node| node.name == name).map(|node| node.pid)
    }

    pub fn find_network(&self, gateway_name: &str) -> Option<&GatewayNetwork> {
        self.networks_by_gateway.get(gateway_name)
    }

    /// Kills the node `name`. Returns whether it was running on this machine.
    pub fn kill_node(&self, name: &str) -> bool {
        let mut cluster = self.cluster.borrow_mut();
        let Some(mut child) = cluster.kill_node(name) else { return false };
        let exit = tokio::task::spawn_blocking(move || _ = child.wait());
        self.exits_by_node.borrow_mut().insert(name.to_owned(), exit);
        self.monitor.set_nodes(cluster.list_running_nodes());
        true
    }

    /// Stops the agent `name` and its instances. Returns their process ids, the agent's first.
    pub fn pause_host(&self, name: &str) -> Result<Vec<u32>> {
        let Some(pid) = self.find_pid(name) else { return Ok(Vec::new()) };
        send_signal(pid, Signal::STOP);
        let instances = list_children(&Process::new(pid.cast_signed())?)?;
        Ok([pid].into_iter().chain(instances.filter(|&it| send_signal(it, Signal::STOP))).collect())
    }

    /// Starts a node that [`Self::kill_node`] killed.
    pub async fn restart_node(&self, name: &str) -> Result<()> {
        let Some(exit) = self.exits_by_node.borrow_mut().remove(name) else { return Ok(()) };
        exit.await?;
        let mut cluster = self.cluster.borrow_mut();
        cluster.start_node(name)?;
        prioritize_nodes(&cluster);
        self.monitor.set_nodes(cluster.list_running_nodes());
        Ok(())
    }

    /// Has a new process take over from the gateway `name`, if it is running on this machine.
    pub fn upgrade_gateway(&self, name: &str) -> Result<()> {
        let mut cluster = self.cluster.borrow_mut();
        cluster.upgrade_gateway(name)?;
        prioritize_nodes(&cluster);
        self.monitor.set_nodes(cluster.list_running_nodes());
        Ok(())
    }

    /// Waits until a process exits unexpectedly, and describes it.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        loop {
            if let Some(failure) = self.list_process_failures().pop() {
                return anyhow!(failure);
            }
            tokio::time::sleep(REAP_INTERVAL).await;
        }
    }

    /// Has the cost measured from the end of the ramp to the start of the drain.
    pub fn measure_cost(&self, clock: RunClock, size: &Size) {
        self.monitor.set_cost_interval([0.0, size.duration_s].map(|at_s| clock.to_instant(at_s)));
    }

    pub fn collect_result(&self, clock: RunClock) -> MachineResult {
        MachineResult {
            format_version: RESULT_FORMAT_VERSION,
            usage_by_node: self.monitor.get_usage(clock),
            process_failures: self.list_process_failures(),
            cost: self.monitor.get_cost(),
        }
    }

    fn list_process_failures(&self) -> Vec<String> {
        let mut failures = self.process_failures.borrow_mut();
        let mut add_failure = |name: &str, status, log_file: &PathBuf| {
            failures.push(format!("{name} exited ({status}):\n{}", read_log_tail(log_file)));
        };
        for (node, status) in self.cluster.borrow_mut().reap_exited_nodes() {
            add_failure(&node.name, status, &node.log_file);
        }
        self.clients.borrow_mut().retain_mut(|(child, log_file)| {
            let status = child.try_wait().ok().flatten();
            if let Some(status) = status.filter(|status| !status.success()) {
                add_failure("a client process", status, log_file);
            }
            status.is_none()
        });
        failures.clone()
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        for (child, _) in self.clients.get_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// Otherwise a gateway or control node gets the same CPU share as each of hundreds of instances.
fn prioritize_nodes(cluster: &LocalCluster) {
    let nodes = cluster.list_running_nodes().into_iter().filter(|node| node.role != Role::Agent);
    nodes.for_each(|node| raise_priority(node.pid));
}
