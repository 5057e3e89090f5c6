//! Reads a proxy's CPU time, memory and link packets from outside its process.

use std::{collections::HashSet, net::SocketAddr};

use anyhow::{Context, Result};
use procfs::{CurrentSI, KernelStats, process::Process};

use super::testbed::RunningProxy;
use crate::{
    resources::{SOCKET_OVERHEAD_BYTES, SocketInspector, list_children},
    time::{MILLISECOND, Micros, read_clock},
};

/// Reads the counters of one running proxy.
pub struct UsageReader {
    proxy_pid: u32,
    agent_pids: Vec<u32>,
    cores: Vec<usize>,
    backend_addresses: HashSet<SocketAddr>,
    inspector: SocketInspector,
}

/// CPU time since an arbitrary origin.
pub struct CpuTimes {
    /// Of the proxy's processes. It omits the interrupts that find their core idle.
    pub proxy: Micros,
    /// The time for which the proxy's cores were not idle.
    pub cores: Micros,
    /// Of the instances behind Splice, or 0.
    pub instances: Micros,
}

impl UsageReader {
    pub fn open(proxy: &RunningProxy, namespace: Option<&str>, cores: &[usize]) -> Result<Self> {
        Ok(Self {
            proxy_pid: proxy.pid,
            agent_pids: proxy.agent_pids.clone(),
            cores: cores.into(),
            backend_addresses: proxy.backend_addresses.iter().copied().collect(),
            inspector: SocketInspector::open(namespace)?,
        })
    }

    pub fn read_cpu_times(&self) -> Result<CpuTimes> {
        let proxy = sum_cpu_time(self.list_proxy_pids()?)?;
        let (times, now) = (KernelStats::current()?.cpu_time, read_clock());
        let get_busy_time = |&core: &usize| {
            let time = times.get(core)?;
            Some(now.saturating_sub((time.idle_ms() + time.iowait_ms()?) * MILLISECOND))
        };
        let instances = self.agent_pids.iter().map(|&pid| sum_cpu_time(list_child_pids(pid)?));
        Ok(CpuTimes {
            proxy,
            cores: self.cores.iter().filter_map(get_busy_time).sum(),
            instances: instances.sum::<Result<_>>()?,
        })
    }

    /// Returns the packets of the open connections to the backends, in both directions.
    pub fn count_link_packets(&mut self) -> Result<u64> {
        let sockets = self.inspector.list_sockets()?.into_values();
        let links = sockets.filter(|it| self.backend_addresses.contains(&it.remote_address));
        Ok(links.map(|link| link.packet_count).sum())
    }

    /// Returns the proxy's anonymous memory, plus the kernel memory of its idle sockets.
    pub fn read_memory_bytes(&self) -> Result<u64> {
        let mut total_bytes = 0;
        for pid in self.list_proxy_pids()? {
            let process = Process::new(pid as i32)?;
            let maps = process.smaps_rollup()?.memory_map_rollup;
            let anonymous_bytes = maps.iter().find_map(|map| map.extension.map.get("Pss_Anon"));
            total_bytes += anonymous_bytes.context("smaps_rollup has no Pss_Anon")?;
            total_bytes += SOCKET_OVERHEAD_BYTES * process.fd_count()? as u64;
        }
        Ok(total_bytes)
    }

    fn list_proxy_pids(&self) -> Result<impl Iterator<Item = u32>> {
        Ok(list_child_pids(self.proxy_pid)?.chain([self.proxy_pid]))
    }
}

fn list_child_pids(pid: u32) -> Result<impl Iterator<Item = u32>> {
    list_children(&Process::new(pid as i32)?)
}

pub fn sum_cpu_time(pids: impl Iterator<Item = u32>) -> Result<Micros> {
    let mut total_ns = 0;
    for pid in pids {
        let tasks = Process::new(pid as i32)?.tasks()?.flatten();
        total_ns +=
            tasks.filter_map(|task| Some(task.schedstat().ok()?.sum_exec_runtime)).sum::<u64>();
    }
    Ok(total_ns / 1000)
}
