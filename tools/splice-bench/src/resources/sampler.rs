//! Takes one measurement of each node from procfs, netlink and the node's metrics.

use std::{collections::HashMap, fs, os::unix::fs::MetadataExt};

use anyhow::Result;
use procfs::process::{LimitValue, Process};
use splice_init::topology::Role;
use splice_lab::{
    manifest::Node,
    monitoring::{fetch_page, sum_metric},
};
use tokio::runtime::Runtime;

use super::{Peaks, Sample, sockets::SocketInspector};

/// An estimate of a socket's fixed kernel objects (`tcp_sock`, inode, dentry, file and epoll
/// entry), which the kernel does not report per socket.
const SOCKET_OVERHEAD_BYTES: u64 = 4096;

/// A sample, and the peaks that were known when it was taken.
pub struct Measurement {
    pub sample: Sample,
    pub peaks: Peaks,
}

pub struct Sampler {
    /// One for each network namespace that has a gateway.
    inspectors: Vec<SocketInspector>,
    runtime: Runtime,
}

impl Sampler {
    pub fn new(nodes: &[Node]) -> Result<Self> {
        let gateways = nodes.iter().filter(|node| node.role == Role::Gateway);
        let mut namespaces: Vec<_> = gateways.map(|node| node.namespace.as_deref()).collect();
        namespaces.dedup();
        Ok(Self {
            inspectors: namespaces.into_iter().map(SocketInspector::open).collect::<Result<_>>()?,
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
        })
    }

    /// Measures those of `nodes` that are still running.
    pub fn measure_nodes<'a>(
        &mut self,
        nodes: &'a [Node],
        at_s: i64,
    ) -> Vec<(&'a Node, Measurement)> {
        let mut buffer_bytes = HashMap::new();
        self.inspectors.retain_mut(|inspector| {
            let result = inspector.read_buffer_bytes().map(|bytes| buffer_bytes.extend(bytes));
            result
                .inspect_err(|error| eprintln!("socket buffers are not measured: {error}"))
                .is_ok()
        });
        let measure = |node| Some((node, self.measure_node(node, at_s, &buffer_bytes).ok()?));
        nodes.iter().filter_map(measure).collect()
    }

    fn measure_node(
        &self,
        node: &Node,
        at_s: i64,
        buffer_bytes: &HashMap<u64, u64>,
    ) -> Result<Measurement> {
        let process = Process::new(node.pid as i32)?;
        let Measurement { mut sample, mut peaks } = measure_process(&process, at_s)?;
        match node.role {
            Role::Gateway => {
                sample.socket_bytes = sum_socket_bytes(node.pid, buffer_bytes)?;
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
            Role::Agent => add_instances(&process, &mut sample)?,
        }
        Ok(Measurement { sample, peaks })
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
        cpu_ms: (stat.utime + stat.stime) * 1000 / procfs::ticks_per_second(),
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

fn sum_socket_bytes(pid: u32, buffer_bytes: &HashMap<u64, u64>) -> Result<u64> {
    let get_socket_bytes = |descriptor: fs::DirEntry| {
        let target = fs::read_link(descriptor.path()).ok()?;
        let inode = target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()?;
        Some(SOCKET_OVERHEAD_BYTES + buffer_bytes.get(&inode).unwrap_or(&0))
    };
    Ok(fs::read_dir(format!("/proc/{pid}/fd"))?.flatten().filter_map(get_socket_bytes).sum())
}

fn add_instances(agent: &Process, sample: &mut Sample) -> Result<()> {
    let pids = agent.tasks()?.flatten().flat_map(|task| task.children().unwrap_or_default());
    for instance in pids.filter_map(|pid| Process::new(pid as i32).ok()) {
        let page_count = instance.statm().map_or(0, |statm| statm.resident);
        sample.instance_resident_bytes += page_count * procfs::page_size();
        sample.instance_descriptor_count += instance.fd_count().unwrap_or_default() as u64;
    }
    Ok(())
}
