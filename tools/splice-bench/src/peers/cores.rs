//! Divides the cores among the proxy, the network devices, the clients and the backends.

use anyhow::Result;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Clients and backends each get up to this many cores for each core of the proxy.
const LOAD_CORES_PER_PROXY_CORE: usize = 6;

/// The cores of each role. They overlap only on a machine that has too few.
#[derive(Debug, Clone)]
pub struct Cores {
    pub proxy: Vec<usize>,
    /// They poll the veth devices. Empty on loopback.
    pub devices: Vec<usize>,
    pub clients: Vec<usize>,
    pub backends: Vec<usize>,
}

impl Cores {
    /// Divides the cores that this thread may use.
    pub fn divide(proxy_core_count: usize, has_devices: bool) -> Result<Self> {
        let all = list_allowed_cores()?;
        anyhow::ensure!(
            (1..=all.len()).contains(&proxy_core_count),
            "{proxy_core_count} proxy cores were requested, but {} cores are available",
            all.len()
        );
        let (proxy, rest) = all.split_at(proxy_core_count);
        let rest = if rest.is_empty() { proxy } else { rest };
        let device_core_count = if has_devices { 1 + usize::from(rest.len() > 8) } else { 0 };
        let (devices, rest) = rest.split_at(device_core_count);
        let rest = if rest.is_empty() { devices } else { rest };
        let rest = &rest[..rest.len().min(2 * LOAD_CORES_PER_PROXY_CORE * proxy_core_count)];
        let (clients, backends) = rest.split_at(rest.len().div_ceil(2));
        let backends = if backends.is_empty() { clients } else { backends };
        Ok(Self {
            proxy: proxy.into(),
            devices: devices.into(),
            clients: clients.into(),
            backends: backends.into(),
        })
    }

    /// Returns whether clients and backends can busy-poll. On loopback the sender pays for waking
    /// the receiver, which a proxy on a real network does not.
    pub fn can_busy_poll(&self) -> bool {
        self.clients != self.backends
    }
}

/// Returns the cores that this thread may use, highest first.
pub fn list_allowed_cores() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).rev().filter(|&core| allowed.is_set(core)).collect())
}

/// Runs `function` on `cores`. The threads and processes that it starts stay there.
pub fn run_on_cores<T>(cores: &[usize], function: impl FnOnce() -> Result<T>) -> Result<T> {
    let (previous, mut set) = (sched_getaffinity(None)?, CpuSet::new());
    cores.iter().for_each(|&core| set.set(core));
    sched_setaffinity(None, &set)?;
    let result = function();
    sched_setaffinity(None, &previous)?;
    result
}
