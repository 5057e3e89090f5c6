//! Prometheus metrics. None has a label per service, instance or address.

use prometheus_client::metrics::{
    counter::Counter,
    family::Family,
    gauge::Gauge,
    histogram::{Histogram, exponential_buckets},
};

use splice_api::{Move, MoveMode, Release, Severity, Status};
use splice_map::RouteMap;

type Labels<const COUNT: usize> = [(&'static str, String); COUNT];

splice_node::define_metrics! {
    prefix = "splice_control";
    /// Finished moves by mode and outcome.
    moves: Family<Labels<2>, Counter>,
    /// Time from freeze to release.
    move_stall_seconds: Histogram = create_histogram(),
    /// Critical problems in the status.
    critical_problems: Gauge,
    /// Other problems in the status.
    warnings: Gauge,
    /// Voters that may fail without loss of the quorum.
    quorum_margin: Gauge,
    /// Services in the map.
    services: Gauge,
    /// Services without a holder.
    unavailable_services: Gauge,
    /// Services that ask for a replica.
    replicated_services: Gauge,
    /// Replicated services without a replica in sync.
    unprotected_services: Gauge,
    /// 1 while the reshuffle policy is halted.
    policy_halted: Gauge,
    /// Moves that wait for admission.
    queued_moves: Gauge,
    /// Moves that are starting or granted.
    active_moves: Gauge,
    /// Hosts without heartbeats.
    silent_hosts: Gauge,
    /// Undrained gateways without heartbeats.
    silent_gateways: Gauge,
    /// Map versions by which the slowest gateway trails.
    max_gateway_map_lag: Gauge,
    /// Nodes by role and release.
    nodes: Family<Labels<2>, Gauge>,
    /// 1 for a draining gateway whose last heartbeat had no connection.
    gateway_drained: Family<Labels<1>, Gauge>,
    /// Promotions of a replica.
    failovers: Counter,
    /// Generations whose state was lost: by a failure, a restart or a forced move.
    takeovers: Counter,
    /// 1 on the Raft leader.
    is_leader: Gauge,
    /// 1 if the node serves the API.
    has_quorum: Gauge,
    /// The Raft term.
    term: Gauge,
    /// The applied map version.
    map_version: Gauge,
    /// Entries that the Raft log retains.
    log_entries: Gauge,
    /// Open watch streams.
    watchers: Gauge,
    /// Open API connections.
    connections: Gauge,
    /// Open connections whose certificate is not from this node's intermediate. During a rotation, the leader adds each holder and replica that has not connected with that one.
    old_issuer_connections: Gauge,
    /// Connections closed before their handshake under overload.
    shed_connections: Counter,
    /// API calls by method, path and status.
    requests: Family<Labels<3>, Counter>,
    /// Time to commit an API write.
    write_seconds: Histogram = create_histogram(),
    /// Time of one synced transaction.
    disk_commit_seconds: Histogram = create_histogram(),
}

impl Metrics {
    /// Every node applies, and so counts, every move.
    pub fn record_move(&self, record: &Move) {
        let Some(outcome) = record.outcome else { return };
        let outcome =
            if record.is_state_lost { "state_lost".into() } else { format!("{outcome:?}") };
        let labels = [("mode", format!("{:?}", record.mode)), ("outcome", outcome)];
        self.moves.get_or_create(&labels.map(|(name, value)| (name, value.to_lowercase()))).inc();
        if let (MoveMode::Move, Some(statistics)) = (record.mode, record.statistics) {
            self.move_stall_seconds.observe(statistics.stall_us as f64 / 1e6);
        }
    }

    /// Raises the counters that the map stores, so they are equal on all nodes and after a restart.
    pub fn record_map(&self, map: &RouteMap) {
        self.map_version.set(map.version().0 as i64);
        for (counter, count) in
            [(&self.failovers, map.count_failovers()), (&self.takeovers, map.count_takeovers())]
        {
            counter.inc_by(count.saturating_sub(counter.get()));
        }
    }

    /// Sets the gauges that only the leader knows. They are 0 on other nodes.
    pub fn record_status(&self, status: Option<&Status>) {
        let set_gauge = |gauge: &Gauge, read_figure: fn(&Status) -> u64| {
            gauge.set(status.map_or(0, read_figure) as i64)
        };
        set_gauge(&self.critical_problems, |status| count_problems(status, Severity::Critical));
        set_gauge(&self.warnings, |status| count_problems(status, Severity::Warning));
        set_gauge(&self.quorum_margin, |status| status.quorum_margin.into());
        set_gauge(&self.services, |status| status.service_count.into());
        set_gauge(&self.unavailable_services, |status| status.unavailable_service_count.into());
        set_gauge(&self.replicated_services, |status| status.replicated_service_count.into());
        set_gauge(&self.unprotected_services, |status| status.unprotected_service_count.into());
        set_gauge(&self.policy_halted, |status| {
            status.reshuffle_policy.halt_reason.is_some().into()
        });
        set_gauge(&self.queued_moves, |status| status.queued_move_count.into());
        set_gauge(&self.active_moves, |status| status.active_move_count.into());
        set_gauge(&self.silent_hosts, |status| {
            status.hosts.iter().filter(|host| !host.is_live).count() as u64
        });
        set_gauge(&self.silent_gateways, |status| {
            status.gateways.iter().filter(|it| !it.is_live && !it.is_draining).count() as u64
        });
        set_gauge(&self.max_gateway_map_lag, |status| {
            status.gateways.iter().map(|gateway| gateway.map_lag).max().unwrap_or(0)
        });

        self.nodes.clear();
        for (role, release) in status.into_iter().flat_map(iter_releases) {
            let release = release.map_or("unknown".to_owned(), String::from);
            self.nodes.get_or_create(&[("role", role.to_owned()), ("release", release)]).inc();
        }
        self.gateway_drained.clear();
        for gateway in status.into_iter().flat_map(|status| &status.gateways) {
            let is_empty = gateway.load.as_ref().is_some_and(|load| load.connection_count == 0);
            if gateway.is_draining && is_empty {
                self.gateway_drained.get_or_create(&[("name", gateway.name.clone())]).set(1);
            }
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

fn create_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.000_25, 2.0, 15))
}
