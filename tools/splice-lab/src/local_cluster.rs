//! The node processes that one command runs on this machine.

use std::{
    collections::HashMap,
    path::Path,
    process::{Child, ExitStatus},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use splice_api::{ClusterOutbound, Committed, OutboundUpdate, Status, path};
use splice_init::{
    create_operator_client,
    topology::{NodeSpec, Role},
};

use crate::{
    cleanup::ClusterGuard,
    manifest::Node,
    monitoring::fetch_page,
    process::{read_log_tail, spawn_member},
};

const READY_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Running nodes. Dropping it stops them and every process that they started.
pub struct LocalCluster {
    nodes: Vec<Node>,
    /// The process of each node that is not known to have exited, by node name.
    children: HashMap<String, Child>,
    /// The replaced gateway processes that are not known to have exited.
    predecessors: Vec<(Node, Child)>,
    network_helpers: Vec<Child>,
    guard: ClusterGuard,
}

impl LocalCluster {
    /// Runs `binary` as each of `specs`, whose directories exist under the guard's directory.
    pub fn start(guard: ClusterGuard, specs: &[NodeSpec], binary: &str) -> Result<Self> {
        let nodes = specs.iter().map(|spec| Node::new(guard.directory(), spec, binary)).collect();
        let (children, predecessors, network_helpers) = Default::default();
        let mut cluster = Self { nodes, children, predecessors, network_helpers, guard };
        let nodes = cluster.nodes.iter_mut().zip(specs);
        for (node, _) in nodes.filter(|(_, spec)| spec.config.contains_key("evacuation")) {
            let command = [&node.command[..], &["--network-helper".to_owned()]].concat();
            let log_file = node.log_file.with_file_name("network-helper.log");
            let helper = spawn_member(cluster.guard.directory(), &command, &log_file)?;
            node.helper_pid = Some(helper.id());
            cluster.network_helpers.push(helper);
        }
        specs.iter().try_for_each(|spec| cluster.start_node(&spec.name))?;
        Ok(cluster)
    }

    /// Returns the cluster directory.
    pub fn directory(&self) -> &Path {
        self.guard.directory()
    }

    /// Returns the nodes whose processes are not known to have exited.
    pub fn list_running_nodes(&self) -> Vec<Node> {
        self.nodes.iter().filter(|node| self.children.contains_key(&node.name)).cloned().collect()
    }

    /// Starts the node `name`, unless it is running.
    pub fn start_node(&mut self, name: &str) -> Result<()> {
        let node = self.nodes.iter_mut().find(|node| node.name == name);
        let node = node.with_context(|| format!("node {name} does not run on this machine"))?;
        if !self.children.contains_key(name) {
            let child = spawn_member(self.guard.directory(), &node.command, &node.log_file)?;
            node.pid = child.id();
            self.children.insert(name.to_owned(), child);
        }
        Ok(())
    }

    /// Starts a process that takes over from the gateway `name`, if that is running.
    pub fn upgrade_gateway(&mut self, name: &str) -> Result<()> {
        let node = self.nodes.iter_mut().find(|node| node.name == name);
        let Some((node, child)) = node.zip(self.children.get_mut(name)) else { return Ok(()) };
        let command = [&node.command[..], &["--upgrade".to_owned()]].concat();
        let successor = spawn_member(self.guard.directory(), &command, &node.log_file)?;
        self.predecessors.push((node.clone(), std::mem::replace(child, successor)));
        node.pid = child.id();
        Ok(())
    }

    /// Sends SIGKILL to the node `name`, if it is running, and returns the process to wait for.
    pub fn kill_node(&mut self, name: &str) -> Option<Child> {
        let mut child = self.children.remove(name)?;
        let _ = child.kill();
        Some(child)
    }

    /// Returns each node that has exited by itself since the last call, with its exit status.
    /// A replaced gateway process counts only if it failed.
    pub fn reap_exited_nodes(&mut self) -> Vec<(Node, ExitStatus)> {
        let reap_node = |node: &Node| {
            let status = self.children.get_mut(&node.name)?.try_wait().ok()??;
            self.children.remove(&node.name);
            Some((node.clone(), status))
        };
        let mut exits: Vec<_> = self.nodes.iter().filter_map(reap_node).collect();
        self.predecessors.retain_mut(|(node, child)| {
            let status = child.try_wait().ok().flatten();
            exits.extend(status.filter(|it| !it.success()).map(|it| (node.clone(), it)));
            status.is_none()
        });
        exits
    }

    /// Waits until every node is ready and the leader has heard from every gateway and agent.
    pub async fn wait_until_ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + READY_TIMEOUT;
        for node in self.nodes.clone() {
            while let Err(error) = fetch_page(node.metrics_address, "/ready").await {
                if let Some((node, status)) = self.reap_exited_nodes().first() {
                    bail!("{} exited ({status}):\n{}", node.name, read_log_tail(&node.log_file));
                }
                ensure!(
                    Instant::now() < deadline,
                    "{} is not ready after {READY_TIMEOUT:?} ({error}):\n{}",
                    node.name,
                    read_log_tail(&node.log_file)
                );
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        let expected_count = self.nodes.iter().filter(|node| node.role != Role::Control).count();
        wait_for_registrations(self.directory(), expected_count, READY_TIMEOUT).await
    }

    /// Lets gateways carry the outbound connections to `networks`, unless the list was ever set.
    pub async fn list_own_networks(&self, networks: &[&str]) -> Result<()> {
        let client = create_operator_client(self.directory())?;
        let current: ClusterOutbound = client.get(path::OUTBOUND).send().await?;
        let destinations = networks.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
        let update = OutboundUpdate { destinations: Some(destinations), ..Default::default() };
        let deadline = Instant::now() + READY_TIMEOUT;
        // A resumed cluster of an earlier release refuses this until it has raised its format.
        while current == ClusterOutbound::default()
            && let Err(error) = client.patch(path::OUTBOUND).json(&update).send::<Committed>().await
        {
            ensure!(Instant::now() < deadline, "cannot list the outbound destinations: {error}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Leaves the cluster running after this process exits.
    pub fn detach(mut self) {
        self.children.clear();
        self.network_helpers.clear();
        self.guard.detach();
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        let predecessors = self.predecessors.iter_mut().map(|(_, child)| child);
        let mut children: Vec<_> = self.children.values_mut().chain(predecessors).collect();
        children.extend(&mut self.network_helpers);
        for child in &mut children {
            let _ = child.kill();
        }
        for child in children {
            let _ = child.wait();
        }
    }
}

/// Waits until `expected_count` gateways and hosts of the cluster in `directory` are live.
pub async fn wait_for_registrations(
    directory: &Path,
    expected_count: usize,
    timeout: Duration,
) -> Result<()> {
    let client = create_operator_client(directory)?.with_timeout(timeout);
    let deadline = Instant::now() + timeout;
    loop {
        let status: Status = client.get(path::STATUS).send().await?;
        let live_count = status.gateways.iter().filter(|gateway| gateway.is_live).count()
            + status.hosts.iter().filter(|host| host.is_live).count();
        if live_count >= expected_count {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "{live_count} of {expected_count} gateways and hosts are live after {timeout:?}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
