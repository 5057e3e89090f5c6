//! Measures the nodes' memory, descriptors, CPU time and link packets from outside.

mod links;
mod sampler;
mod sockets;

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splice_api::AddressPool;
use splice_init::topology::Role;
use splice_lab::manifest::Node;
use tokio::time::Instant;

use self::sampler::{Measurement, Sampler};
pub use self::{
    links::LinkCounter,
    sampler::{SOCKET_OVERHEAD_BYTES, list_children},
    sockets::SocketInspector,
};
use crate::schedule::RunClock;

/// A pass over many sockets is slow, so the pause after it is this many times its duration.
const PAUSE_FACTOR: u32 = 19;
const MIN_PAUSE: Duration = Duration::from_secs(1);
const MAX_PAUSE: Duration = Duration::from_secs(4);
/// A longer series is thinned to half. Peaks cover every sample.
const MAX_SERIES_LENGTH: usize = 120;

/// One node at one time.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
#[serde(default)]
pub struct Sample {
    pub at_s: i64,
    pub resident_bytes: u64,
    /// Kernel memory of a gateway's sockets.
    #[serde(skip_serializing_if = "is_zero")]
    pub socket_bytes: u64,
    pub descriptor_count: u64,
    pub cpu_ms: u64,
    #[serde(skip_serializing_if = "is_zero")]
    pub raft_log_entries: u64,
    /// The size of a control node's data directory.
    #[serde(skip_serializing_if = "is_zero")]
    pub disk_bytes: u64,
    /// The sum over an agent's instances.
    #[serde(skip_serializing_if = "is_zero")]
    pub instance_resident_bytes: u64,
    /// The sum over an agent's instances.
    #[serde(skip_serializing_if = "is_zero")]
    pub instance_descriptor_count: u64,
}

/// One node over a run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeUsage {
    pub role: Role,
    pub peaks: Peaks,
    pub series: Vec<Sample>,
    sample_count: usize,
}

/// The highest values of a run, and the limits that apply to them.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
pub struct Peaks {
    /// Resident and socket memory.
    pub memory_bytes: u64,
    pub descriptor_count: u64,
    pub descriptor_limit: u64,
    /// A gateway's buffered payload, from its metrics.
    pub budget_bytes: u64,
    /// 0 if the metrics were never read.
    pub budget_limit_bytes: u64,
}

/// What the nodes of one machine have used in an interval.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Cost {
    pub gateway_cpu_ms: u64,
    pub instance_cpu_ms: u64,
    pub link_packet_count: u64,
}

/// Samples nodes on its own thread until it is dropped.
pub struct ResourceMonitor {
    state: Arc<Mutex<MonitorState>>,
    origin: Instant,
    thread: thread::Thread,
}

#[derive(Default)]
struct MonitorState {
    nodes: Vec<Node>,
    /// Its `at_s` values count from the monitor's origin.
    usage_by_node: BTreeMap<String, NodeUsage>,
    /// The start and the end of the interval whose cost is measured.
    cost_times: Vec<Instant>,
    /// The total cost at each of `cost_times` that has passed.
    total_costs: Vec<Cost>,
}

impl ResourceMonitor {
    pub fn start(nodes: Vec<Node>, pools: Vec<AddressPool>) -> Result<Self> {
        let sampler = Sampler::new(&nodes, pools)?;
        let state = Arc::new(Mutex::new(MonitorState { nodes, ..MonitorState::default() }));
        let (weak_state, origin) = (Arc::downgrade(&state), Instant::now());
        let handle = thread::Builder::new()
            .name("resource-monitor".to_owned())
            .spawn(move || run_sampler(sampler, &weak_state, origin))?;
        Ok(Self { state, origin, thread: handle.thread().clone() })
    }

    /// Replaces the processes to sample, after a node was killed or restarted.
    pub fn set_nodes(&self, nodes: Vec<Node>) {
        self.state.lock().nodes = nodes;
    }

    /// Has a sample taken at the start and at the end of `interval`, unless the start is long past.
    pub fn set_cost_interval(&self, interval: [Instant; 2]) {
        if interval[0].elapsed() < MIN_PAUSE {
            self.state.lock().cost_times = interval.into();
            self.thread.unpark();
        }
    }

    /// Returns the cost of the interval, once it has ended.
    pub fn get_cost(&self) -> Option<Cost> {
        let [start, end] = self.state.lock().total_costs[..] else { return None };
        Some(Cost {
            gateway_cpu_ms: end.gateway_cpu_ms.saturating_sub(start.gateway_cpu_ms),
            instance_cpu_ms: end.instance_cpu_ms.saturating_sub(start.instance_cpu_ms),
            link_packet_count: end.link_packet_count - start.link_packet_count,
        })
    }

    /// Returns the usage so far by node name, with times on `clock`.
    pub fn get_usage(&self, clock: RunClock) -> BTreeMap<String, NodeUsage> {
        let mut usage_by_node = self.state.lock().usage_by_node.clone();
        let offset_s = clock.to_seconds(self.origin).round() as i64;
        for sample in usage_by_node.values_mut().flat_map(|usage| &mut usage.series) {
            sample.at_s += offset_s;
        }
        usage_by_node
    }
}

impl MonitorState {
    fn get_next_cost_time(&self) -> Option<Instant> {
        self.cost_times.get(self.total_costs.len()).copied()
    }
}

impl NodeUsage {
    pub fn new(role: Role) -> Self {
        Self { role, peaks: Peaks::default(), series: Vec::new(), sample_count: 0 }
    }

    /// Adds a sample of a killed node. Otherwise its last one would count in every later sum.
    fn record_absence(&mut self, at_s: i64) {
        let cpu_ms = self.series.last().map_or(0, |sample| sample.cpu_ms);
        let sample = Sample { at_s, cpu_ms, ..Sample::default() };
        self.add_measurement(Measurement { sample, peaks: self.peaks });
    }

    fn add_measurement(&mut self, Measurement { sample, peaks }: Measurement) {
        self.peaks = self.peaks.merge(peaks);
        let get_stride = |count: usize| (count / MAX_SERIES_LENGTH + 1).next_power_of_two();
        let stride = get_stride(self.sample_count);
        if stride > get_stride(self.sample_count.saturating_sub(1)) {
            self.series = self.series.iter().copied().step_by(2).collect();
        }
        if self.sample_count.is_multiple_of(stride) {
            self.series.push(sample);
        }
        self.sample_count += 1;
    }
}

impl Peaks {
    fn merge(self, other: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes.max(other.memory_bytes),
            descriptor_count: self.descriptor_count.max(other.descriptor_count),
            descriptor_limit: self.descriptor_limit.max(other.descriptor_limit),
            budget_bytes: self.budget_bytes.max(other.budget_bytes),
            budget_limit_bytes: self.budget_limit_bytes.max(other.budget_limit_bytes),
        }
    }
}

fn run_sampler(mut sampler: Sampler, state: &Weak<Mutex<MonitorState>>, origin: Instant) {
    while let Some(state) = state.upgrade() {
        let nodes = state.lock().nodes.clone();
        let pass_start = Instant::now();
        let at_s = (pass_start - origin).as_secs() as i64;
        let is_cost_due = state.lock().get_next_cost_time().is_some_and(|time| time <= pass_start);
        for (node, measurement) in sampler.measure_nodes(&nodes, at_s) {
            let usage_by_node = &mut state.lock().usage_by_node;
            let usage = usage_by_node.entry(node.name.clone()).or_insert(NodeUsage::new(node.role));
            usage.add_measurement(measurement);
        }
        for (name, usage) in &mut state.lock().usage_by_node {
            if nodes.iter().all(|node| node.name != *name) {
                usage.record_absence(at_s);
            }
        }
        state.lock().total_costs.extend(is_cost_due.then(|| sampler.get_total_cost()));
        let cost_delay = state.lock().get_next_cost_time().map(|time| time - Instant::now());
        drop(state);
        let pause = (pass_start.elapsed() * PAUSE_FACTOR).clamp(MIN_PAUSE, MAX_PAUSE);
        // A regular pass shortly before a cost sample would delay it.
        thread::park_timeout(cost_delay.filter(|delay| *delay < pause * 5 / 4).unwrap_or(pause));
    }
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_series_is_thinned_evenly_and_keeps_its_peak() {
        let mut usage = NodeUsage::new(Role::Gateway);
        for at_s in 0..1800 {
            let peaks = Peaks { memory_bytes: u64::from(at_s == 777), ..Peaks::default() };
            usage.add_measurement(Measurement {
                sample: Sample { at_s, ..Sample::default() },
                peaks,
            });
        }
        let times: Vec<i64> = usage.series.iter().map(|sample| sample.at_s).collect();
        assert_eq!(times, (0..1800).step_by(16).collect::<Vec<_>>());
        assert_eq!(usage.peaks.memory_bytes, 1);
    }
}
