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

use splice_api::{Move, MoveMode, Release, Severity, Status};
use splice_map::RouteMap;

type Labels<const COUNT: usize> = [(&'static str, String); COUNT];

type ReadFigure = fn(&Status) -> u64;

/// Name, help text and source of the gauges that only the leader knows. They are 0 on other nodes.
const STATUS_GAUGES: [(&str, &str, ReadFigure); 13] = [
    ("critical_problems", "Critical problems in the status", |status| {
        count_problems(status, Severity::Critical)
    }),
    ("warnings", "Other problems in the status", |status| {
        count_problems(status, Severity::Warning)
    }),
    ("quorum_margin", "Voters that may fail without loss of the quorum", |status| {
        status.quorum_margin.into()
    }),
    ("services", "Services in the map", |status| status.service_count.into()),
    ("unavailable_services", "Services without a holder", |status| {
        status.unavailable_service_count.into()
    }),
    ("replicated_services", "Services that ask for a replica", |status| {
        status.replicated_service_count.into()
    }),
    ("unprotected_services", "Replicated services without a replica in sync", |status| {
        status.unprotected_service_count.into()
    }),
    ("policy_halted", "1 while the reshuffle policy is halted", |status| {
        status.reshuffle_policy.halt_reason.is_some().into()
    }),
    ("queued_moves", "Moves that wait for admission", |status| status.queued_move_count.into()),
    ("active_moves", "Moves that are starting or granted", |status| {
        status.active_move_count.into()
    }),
    ("silent_hosts", "Hosts without heartbeats", |status| {
        status.hosts.iter().filter(|host| !host.is_live).count() as u64
    }),
    ("silent_gateways", "Undrained gateways without heartbeats", |status| {
        status.gateways.iter().filter(|it| !it.is_live && !it.is_draining).count() as u64
    }),
    ("max_gateway_map_lag", "Map versions by which the slowest gateway trails", |status| {
        status.gateways.iter().map(|gateway| gateway.map_lag).max().unwrap_or(0)
    }),
];

/// Counts finished moves. Every node applies, and so counts, every move.
#[derive(Clone)]
pub(crate) struct MoveMetrics {
    outcomes: Family<Labels<2>, Counter>,
    stall_seconds: Histogram,
}

pub(crate) struct Metrics {
    pub moves: MoveMetrics,
    status_gauges: Vec<(Gauge, ReadFigure)>,
    node_counts: Family<Labels<2>, Gauge>,
    drained_gateways: Family<Labels<1>, Gauge>,
    failovers: Counter,
    takeovers: Counter,
    pub is_leader: Gauge,
    pub has_quorum: Gauge,
    pub term: Gauge,
    map_version: Gauge,
    pub log_entries: Gauge,
    pub watchers: Gauge,
    pub connections: Gauge,
    pub old_issuer_connections: Gauge,
    pub shed_connections: Counter,
    pub requests: Family<Labels<3>, Counter>,
    pub write_seconds: Histogram,
    pub disk_commit_seconds: Histogram,
}

impl MoveMetrics {
    pub fn record_move(&self, record: &Move) {
        let Some(outcome) = record.outcome else { return };
        let labels = [("mode", format!("{:?}", record.mode)), ("outcome", format!("{outcome:?}"))];
        self.outcomes
            .get_or_create(&labels.map(|(name, value)| (name, value.to_lowercase())))
            .inc();
        if let (MoveMode::Move, Some(statistics)) = (record.mode, record.statistics) {
            self.stall_seconds.observe(statistics.stall_us as f64 / 1e6);
        }
    }
}

impl Metrics {
    /// Raises the counters that the map stores, so they are equal on all nodes and after a restart.
    pub fn record_map(&self, map: &RouteMap) {
        self.map_version.set(map.version().0 as i64);
        for (counter, count) in
            [(&self.failovers, map.count_failovers()), (&self.takeovers, map.count_takeovers())]
        {
            counter.inc_by(count.saturating_sub(counter.get()));
        }
    }

    pub fn record_status(&self, status: Option<&Status>) {
        for (gauge, read_figure) in &self.status_gauges {
            gauge.set(status.map_or(0, read_figure) as i64);
        }
        self.node_counts.clear();
        for (role, release) in status.into_iter().flat_map(iter_releases) {
            let release = release.map_or("unknown".to_owned(), String::from);
            self.node_counts
                .get_or_create(&[("role", role.to_owned()), ("release", release)])
                .inc();
        }
        self.drained_gateways.clear();
        for gateway in status.into_iter().flat_map(|status| &status.gateways) {
            let is_empty = gateway.load.as_ref().is_some_and(|load| load.connection_count == 0);
            if gateway.is_draining && is_empty {
                self.drained_gateways.get_or_create(&[("name", gateway.name.clone())]).set(1);
            }
        }
    }

    pub fn register(registry: &mut Registry) -> Self {
        Self {
            moves: MoveMetrics {
                outcomes: add_metric(registry, "moves", "Finished moves by mode and outcome"),
                stall_seconds: add_histogram(
                    registry,
                    "move_stall_seconds",
                    "Time from freeze to release",
                ),
            },
            status_gauges: STATUS_GAUGES
                .map(|(name, help, read)| (add_metric(registry, name, help), read))
                .into(),
            node_counts: add_metric(registry, "nodes", "Nodes by role and release"),
            drained_gateways: add_metric(
                registry,
                "gateway_drained",
                "1 for a draining gateway whose last heartbeat had no connection",
            ),
            failovers: add_metric(registry, "failovers", "Promotions of a replica"),
            takeovers: add_metric(registry, "takeovers", "Holders that were lost with their state"),
            is_leader: add_metric(registry, "is_leader", "1 on the Raft leader"),
            has_quorum: add_metric(registry, "has_quorum", "1 if the node serves the API"),
            term: add_metric(registry, "term", "The Raft term"),
            map_version: add_metric(registry, "map_version", "The applied map version"),
            log_entries: add_metric(registry, "log_entries", "Entries that the Raft log retains"),
            watchers: add_metric(registry, "watchers", "Open watch streams"),
            connections: add_metric(registry, "connections", "Open API connections"),
            old_issuer_connections: add_metric(
                registry,
                "old_issuer_connections",
                "Open connections whose certificate is not from this node's intermediate",
            ),
            shed_connections: add_metric(
                registry,
                "shed_connections",
                "Connections closed before their handshake under overload",
            ),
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

fn iter_releases(status: &Status) -> impl Iterator<Item = (&'static str, Option<Release>)> {
    let members = status.members.iter().map(|member| ("control", member.release));
    let gateways = status
        .gateways
        .iter()
        .map(|it| ("gateway", it.load.as_ref().and_then(|load| load.release)));
    let agents = status.hosts.iter().map(|host| ("agent", host.load.and_then(|load| load.release)));
    members.chain(gateways).chain(agents)
}

fn count_problems(status: &Status, severity: Severity) -> u64 {
    status.problems.iter().filter(|problem| problem.severity == severity).count() as u64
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
