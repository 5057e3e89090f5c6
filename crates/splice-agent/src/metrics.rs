//! The agent's Prometheus metrics.

use prometheus_client::metrics::{
    counter::Counter,
    gauge::Gauge,
    histogram::{Histogram, exponential_buckets},
};

splice_node::define_metrics! {
    prefix = "splice_agent";
    /// Running instances.
    instances: Gauge,
    /// Time from an instance's assignment to the start of its process.
    launch_duration_seconds: Histogram = Histogram::new(exponential_buckets(0.002, 2.0, 12)),
    /// Instances whose process could not be started.
    launch_failures: Counter,
    /// Instances that exited before they were retired or stopped.
    unexpected_exits: Counter,
    /// Map version of the agent's view.
    map_version: Gauge,
    /// Private addresses that could not be restored to the interface.
    missing_addresses: Gauge,
    /// 1 while the data directory is not writable.
    data_directory_failed: Gauge,
}
