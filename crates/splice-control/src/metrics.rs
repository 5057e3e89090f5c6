//! Prometheus metrics. None has a label per service, instance or address.

use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::{Metric, Registry},
};

type Labels<const COUNT: usize> = [(&'static str, String); COUNT];

pub(crate) struct Metrics {
    pub is_leader: Gauge,
    pub has_quorum: Gauge,
    pub term: Gauge,
    pub map_version: Gauge,
    pub log_entries: Gauge,
    pub watchers: Gauge,
    pub connections: Gauge,
    pub requests: Family<Labels<3>, Counter>,
    pub write_seconds: Histogram,
    pub disk_commit_seconds: Histogram,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        Self {
            is_leader: add_metric(registry, "is_leader", "1 on the Raft leader"),
            has_quorum: add_metric(registry, "has_quorum", "1 if the node serves the API"),
            term: add_metric(registry, "term", "The Raft term"),
            map_version: add_metric(registry, "map_version", "The applied map version"),
            log_entries: add_metric(registry, "log_entries", "Entries that the Raft log retains"),
            watchers: add_metric(registry, "watchers", "Open watch streams"),
            connections: add_metric(registry, "connections", "Open API connections"),
            requests: add_metric(registry, "requests", "API calls by method, path and status"),
            write_seconds: add_histogram(registry, "write_seconds", "Time to commit an API write"),
            disk_commit_seconds: add_histogram(
                registry,
                "disk_commit_seconds",
                "Time of one synced transaction",
            ),
        }
    }
}

/// Adds 1 to a gauge until it is dropped.
pub(crate) struct GaugeGuard(Gauge);

impl GaugeGuard {
    pub fn new(gauge: &Gauge) -> Self {
        gauge.inc();
        Self(gauge.clone())
    }
}

impl Drop for GaugeGuard {
    fn drop(&mut self) {
        self.0.dec();
    }
}

fn add_metric<T: Metric + Default + Clone>(registry: &mut Registry, name: &str, help: &str) -> T {
    let metric = T::default();
    registry.register(name, help, metric.clone());
    metric
}

fn add_histogram(registry: &mut Registry, name: &str, help: &str) -> Histogram {
    let histogram = Histogram::new(exponential_buckets(0.000_25, 2.0, 15));
    registry.register(name, help, histogram.clone());
    histogram
}
