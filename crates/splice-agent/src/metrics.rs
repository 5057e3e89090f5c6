//! The agent's Prometheus metrics.

use prometheus_client::{
    metrics::{
        counter::Counter,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

pub(crate) struct Metrics {
    pub running_instances: Gauge,
    pub launch_duration: Histogram,
    pub launch_failures: Counter,
    pub unexpected_exits: Counter,
    pub map_version: Gauge,
    pub missing_addresses: Gauge,
    pub data_directory_failed: Gauge,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            running_instances: Gauge::default(),
            launch_duration: Histogram::new(exponential_buckets(0.002, 2.0, 12)),
            launch_failures: Counter::default(),
            unexpected_exits: Counter::default(),
            map_version: Gauge::default(),
            missing_addresses: Gauge::default(),
            data_directory_failed: Gauge::default(),
        }
    }
}

impl Metrics {
    pub fn build_registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("splice_agent");
        registry.register("instances", "Running instances", self.running_instances.clone());
        registry.register(
            "launch_duration_seconds",
            "Time from an instance's assignment to the start of its process",
            self.launch_duration.clone(),
        );
        registry.register(
            "launch_failures",
            "Instances whose process could not be started",
            self.launch_failures.clone(),
        );
        registry.register(
            "unexpected_exits",
            "Instances that exited before they were retired or stopped",
            self.unexpected_exits.clone(),
        );
        registry.register(
            "map_version",
            "Map version of the agent's view",
            self.map_version.clone(),
        );
        registry.register(
            "missing_addresses",
            "Private addresses that could not be restored to the interface",
            self.missing_addresses.clone(),
        );
        registry.register(
            "data_directory_failed",
            "1 while the data directory is not writable",
            self.data_directory_failed.clone(),
        );
        registry
    }
}
