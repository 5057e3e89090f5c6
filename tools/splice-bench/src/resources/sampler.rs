//! Takes one measurement of each node from procfs, netlink and the node's metrics.

use std::{collections::HashMap, fs, os::unix::fs::MetadataExt};

use anyhow::Result;
use procfs::process::{LimitValue, Process};
use splice_api::AddressPool;
use splice_init::topology::Role;
use splice_lab::{
    manifest::Node,
    monitoring::{fetch_page, sum_metric},
};
use tokio::runtime::Runtime;

use super::{
    Cost, LinkCounter, Peaks, Sample,
    sockets::{Socket, SocketInspector, list_socket_inodes},
};

/// An estimate of a socket's fixed kernel objects (`tcp_sock`, inode, dentry, file and epoll
/// entry), which the kernel does not report per socket.
pub const SOCKET_OVERHEAD_BYTES: u64 = 4096;

/// A sample, and the peaks that were known when it was taken.
pub struct Measurement {
    pub sample: Sample,
    pub peaks: Peaks,
}

pub struct Sampler {
    /// One for each network namespace that has a gateway.
    inspectors: Vec<SocketInspector>,
    runtime: Runtime,
    /// The addresses of all instances.
    pools: Vec<AddressPool>,
    links: LinkCounter,
    /// A gateway that was killed keeps its last sample.
    gateway_cpu_ms_by_pid: HashMap<u32, u64>,
    /// Includes those that an upgrade has replaced, until they exit.
    gateway_processes: HashMap<u32, Process>,
    instance_cpu_ms_by_agent_pid: HashMap<u32, u64>,
}

impl Sampler {
    pub fn new(nodes: &[Node], pools: Vec<AddressPool>) -> Result<Self> {
        let gateways = nodes.iter().filter(|node| node.role == Role::Gateway);
        let mut namespaces: Vec<_> = gateways.map(|node| node.namespace.as_deref()).collect();
        namespaces.dedup();
        let links = LinkCounter::default();
        if let Err(error) = namespaces.iter().try_for_each(|it| links.watch_closes(*it)) {
            eprintln!("the packets of links that close are not counted: {error}");
        }
        Ok(Self {
            pools,
            links,
            gateway_cpu_ms_by_pid: HashMap::new(),
            gateway_processes: HashMap::new(),
            instance_cpu_ms_by_agent_pid: HashMap::new(),
            inspectors: namespaces.into_iter().map(SocketInspector::open).collect::<Result<_>>()?,
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
        })
    }

    /// Returns the cost so far, as of the last measurement.
    pub fn get_total_cost(&self) -> Cost {
        Cost {
            gateway_cpu_ms: self.gateway_cpu_ms_by_pid.values().sum(),
            instance_cpu_ms: self.instance_cpu_ms_by_agent_pid.values().sum(),
            link_packet_count: self.links.count_packets(),
        }
    }

    /// Measures those of `nodes` that are still running.
    pub fn measure_nodes<'a>(
        &mut self,
        nodes: &'a [Node],
        at_s: i64,
    ) -> Vec<(&'a Node, Measurement)> {
        let mut sockets = HashMap::new();
        self.inspectors.retain_mut(|inspector| {
            let result = inspector.list_sockets().map(|it| sockets.extend(it));
            result.inspect_err(|error| eprintln!("sockets are not measured: {error}")).is_ok()
        });
        self.gateway_processes.retain(|&pid, process| {
            let cpu_ms = process.stat().map(|stat| to_milliseconds(stat.utime + stat.stime));
            cpu_ms.map(|cpu_ms| self.gateway_cpu_ms_by_pid.insert(pid, cpu_ms)).is_ok()
        });
        let measure = |node| Some((node, self.measure_node(node, at_s, &sockets).ok()?));
        nodes.iter().filter_map(measure).collect()
    }

    fn measure_node(
        &mut self,
        node: &Node,
        at_s: i64,
        sockets: &HashMap<u64, Socket>,
    ) -> Result<Measurement> {
        let process = Process::new(node.pid as i32)?;
        let Measurement { mut sample, mut peaks } = measure_process(&process, at_s)?;
        match node.role {
            Role::Gateway => {
                self.gateway_cpu_ms_by_pid.insert(node.pid, sample.cpu_ms);
                self.gateway_processes.insert(node.pid, process);
                sample.socket_bytes = self.measure_sockets(node.pid, sockets)?;
                peaks.memory_bytes += sample.socket_bytes;
                let names =
                    ["splice_gateway_budget_peak_bytes", "splice_gateway_budget_limit_bytes"];
                [peaks.budget_bytes, peaks.budget_limit_bytes] = self.read_metrics(node, names);
            }
            Role::Control => {
                [sample.raft_log_entries] = self.read_metrics(node, ["splice_control_log_entries"]);
                let files = fs::read_dir(&node.data_directory)?;
                sample.disk_bytes =
                    files.filter_map(|file| Some(file.ok()?.metadata().ok()?.blocks() * 512)).sum();
            }
            Role::Agent => {
                let cpu_ms = measure_instances(&process, &mut sample)?;
                self.instance_cpu_ms_by_agent_pid.insert(node.pid, cpu_ms);
            }
        }
        Ok(Measurement { sample, peaks })
    }

    /// Records the links of the gateway `pid`, and returns the kernel memory of all its sockets.
    fn measure_sockets(&self, pid: u32, sockets: &HashMap<u64, Socket>) -> Result<u64> {
        let inodes = list_socket_inodes(pid)?;
        let mut total_bytes = inodes.len() as u64 * SOCKET_OVERHEAD_BYTES;
        for socket in inodes.iter().filter_map(|inode| sockets.get(inode)) {
            total_bytes += socket.buffer_bytes;
            if self.pools.iter().any(|pool| pool.contains(socket.remote_address)) {
                self.links.record_link(socket);
            }
        }
        Ok(total_bytes)
    }

    /// Returns the metrics `names`, or 0 for each if the node does not answer.
    fn read_metrics<const N: usize>(&self, node: &Node, names: [&str; N]) -> [u64; N] {
        let page = self.runtime.block_on(fetch_page(node.metrics_address, "/metrics"));
        let page = page.unwrap_or_default();
        names.map(|name| sum_metric(&page, name).unwrap_or_default() as u64)
    }
}

fn measure_process(process: &Process, at_s: i64) -> Result<Measurement> {
    let (status, stat) = (process.status()?, process.stat()?);
    let descriptor_count = process.fd_count()? as u64;
    let sample = Sample {
        at_s,
        resident_bytes: status.vmrss.unwrap_or_default() * 1024,
        descriptor_count,
        cpu_ms: to_milliseconds(stat.utime + stat.stime),
        ..Sample::default()
    };
    let peaks = Peaks {
        memory_bytes: status.vmhwm.unwrap_or_default() * 1024,
        descriptor_count,
        descriptor_limit: match process.limits()?.max_open_files.soft_limit {
            LimitValue::Value(limit) => limit,
            LimitValue::Unlimited => u64::MAX,
        },
        ..Peaks::default()
    };
    Ok(Measurement { sample, peaks })
}

/// Adds the instances of `agent` and their descendants to `sample`. Returns their CPU time in
/// milliseconds, that of exited ones included.
fn measure_instances(agent: &Process, sample: &mut Sample) -> Result<u64> {
    let agent_stat = agent.stat()?;
    let mut tick_count = (agent_stat.cutime + agent_stat.cstime) as u64;
    let mut pids: Vec<u32> = list_children(agent)?.collect();
    while let Some(pid) = pids.pop() {
        let Ok(instance) = Process::new(pid as i32) else { continue };
        let Ok(stat) = instance.stat() else { continue };
        pids.extend(list_children(&instance).into_iter().flatten());
        tick_count += stat.utime + stat.stime + (stat.cutime + stat.cstime) as u64;
        sample.instance_resident_bytes +=
            instance.statm().map_or(0, |statm| statm.resident * procfs::page_size());
        sample.instance_descriptor_count += instance.fd_count().unwrap_or_default() as u64;
    }
    Ok(to_milliseconds(tick_count))
}

/// Returns the ids of the processes that `parent` started.
pub fn list_children(parent: &Process) -> Result<impl Iterator<Item = u32> + use<>> {
    Ok(parent.tasks()?.flatten().flat_map(|task| task.children().unwrap_or_default()))
}

fn to_milliseconds(tick_count: u64) -> u64 {
    tick_count * 1000 / procfs::ticks_per_second()
}
