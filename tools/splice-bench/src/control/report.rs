//! The result of `splice bench control`, its gates and its goals.

use std::fmt;

use serde::Serialize;

use crate::telemetry::Percentiles;

/// The policy of the fleet workload moves each service once in this time.
const RESHUFFLE_PERIOD_S: f64 = 600.0;
const MAX_WRITE_PAUSE_MS: f64 = 2_000.0;
const MAX_FAILOVER_P99_MS: f64 = 2_000.0;
const MAX_UNPROTECTED_S: f64 = 120.0;

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub service_count: usize,
    pub host_count: usize,
    pub gateway_count: usize,
    pub offered_moves_per_s: f64,
    pub moves_per_s: f64,
    /// The CPU time of the three control nodes in each second of the moves.
    pub control_cores: f64,
    /// From the leader's SIGKILL to the acknowledgement of a write.
    pub write_pause_ms: f64,
    /// From the zone's loss until the replica and every live gateway know of the promotion.
    pub failover: Percentiles,
    /// The same for the replica alone.
    pub promotion: Percentiles,
    /// From the zone's loss until each service has both copies in the others. `None` after a timeout.
    pub unprotected_s: Option<f64>,
    pub status: Percentiles,
    /// The maxima over the control nodes and the run.
    pub max_descriptor_count: u64,
    pub max_resident_mib: u64,
    pub silent_live_host_count: usize,
    pub needless_failover_count: u64,
    pub takeover_count: u64,
    pub failed_gates: Vec<&'static str>,
    pub missed_goals: Vec<&'static str>,
}

impl Report {
    /// Fills `failed_gates`, which fail the command, and `missed_goals`, which depend on the machine.
    pub fn evaluate_criteria(mut self) -> Self {
        let list_failures = |criteria: &[(&'static str, bool)]| {
            criteria.iter().filter(|(_, holds)| !holds).map(|(name, _)| *name).collect()
        };
        self.failed_gates = list_failures(&[
            ("no live host is silent", self.silent_live_host_count == 0),
            ("no needless failover", self.needless_failover_count == 0),
            ("no state is lost", self.takeover_count == 0),
            ("every service is protected again", self.unprotected_s.is_some()),
        ]);
        self.missed_goals = list_failures(&[
            ("move rate", self.moves_per_s >= self.service_count as f64 / RESHUFFLE_PERIOD_S),
            ("write pause", self.write_pause_ms <= MAX_WRITE_PAUSE_MS),
            ("failover p99", self.failover.p99_ms <= MAX_FAILOVER_P99_MS),
            ("time unprotected", self.unprotected_s.is_some_and(|it| it <= MAX_UNPROTECTED_S)),
        ]);
        self
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { failover, promotion, status, .. } = self;
        let join_names =
            |names: &[&str]| if names.is_empty() { "none".into() } else { names.join(", ") };
        let rows = [
            (
                "fleet",
                format!(
                    "{} replicated services, {} hosts, {} gateways",
                    self.service_count, self.host_count, self.gateway_count
                ),
            ),
            (
                "moves a second",
                format!(
                    "{:.1} of {:.1} offered, on {:.1} cores of control",
                    self.moves_per_s, self.offered_moves_per_s, self.control_cores
                ),
            ),
            ("writes back after", format!("{:.0} ms", self.write_pause_ms)),
            (
                "zone failovers",
                format!(
                    "{}: p50 {:.0} ms, p99 {:.0} ms, max {:.0} ms",
                    failover.sample_count, failover.p50_ms, failover.p99_ms, failover.max_ms
                ),
            ),
            (
                "  at the replicas",
                format!("p50 {:.0} ms, p99 {:.0} ms", promotion.p50_ms, promotion.p99_ms),
            ),
            (
                "all protected after",
                self.unprotected_s.map_or("a timeout".into(), |it| format!("{it:.1} s")),
            ),
            ("live hosts silent", self.silent_live_host_count.to_string()),
            ("needless failovers", self.needless_failover_count.to_string()),
            ("takeovers", self.takeover_count.to_string()),
            ("status call", format!("p50 {:.0} ms, max {:.0} ms", status.p50_ms, status.max_ms)),
            (
                "peak of a node",
                format!("{} descriptors, {} MiB", self.max_descriptor_count, self.max_resident_mib),
            ),
            ("missed goals", join_names(&self.missed_goals)),
            ("failed gates", join_names(&self.failed_gates)),
        ];
        rows.iter().try_for_each(|(name, value)| writeln!(formatter, "{name:<20} {value}"))
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use splice_proto::id::ServiceId;

    use super::*;
    use crate::control::{observations::Observations, plan::Event};

    fn list_failures(change: impl FnOnce(&mut Report)) -> [Vec<&'static str>; 2] {
        let mut report = Report {
            service_count: 20_000,
            moves_per_s: 34.0,
            unprotected_s: Some(120.0),
            ..Report::default()
        };
        change(&mut report);
        let Report { failed_gates, missed_goals, .. } = report.evaluate_criteria();
        [failed_gates, missed_goals]
    }

    #[test]
    fn each_gate_and_goal_fails_by_its_own_figure() {
        let gate = |name| [vec![name], vec![]];
        let goal = |name| [vec![], vec![name]];
        assert!(list_failures(|_| {}).concat().is_empty());
        assert_eq!(
            list_failures(|it| it.silent_live_host_count = 1),
            gate("no live host is silent")
        );
        assert_eq!(
            list_failures(|it| it.needless_failover_count = 1),
            gate("no needless failover")
        );
        assert_eq!(list_failures(|it| it.takeover_count = 1), gate("no state is lost"));
        assert_eq!(
            list_failures(|it| it.unprotected_s = None)[0],
            ["every service is protected again"]
        );
        assert_eq!(list_failures(|it| it.moves_per_s = 33.0), goal("move rate"));
        assert_eq!(list_failures(|it| it.write_pause_ms = 2_001.0), goal("write pause"));
        assert_eq!(list_failures(|it| it.failover.p99_ms = 2_001.0), goal("failover p99"));
        assert_eq!(list_failures(|it| it.unprotected_s = Some(121.0)), goal("time unprotected"));
    }

    #[test]
    fn failover_ends_with_the_last_gateway_and_is_needless_outside_the_lost_zone() {
        let (mut observations, start_time) = (Observations::default(), Instant::now());
        let promote = |id, source_zone| Event::Promoted { service_id: ServiceId(id), source_zone };
        observations.record_event(promote(1, 2), start_time);
        observations.loss = Some((2, start_time));
        observations.record_event(promote(2, 1), start_time);
        observations.record_event(promote(3, 2), start_time + Duration::from_secs(1));
        let rerouted = Event::Rerouted(vec![ServiceId(3)]);
        observations.record_event(rerouted, start_time + Duration::from_secs(3));
        let failovers = observations.summarize_failovers();
        assert_eq!((observations.needless_failover_count, failovers.sample_count), (2, 1));
        assert!((2_900.0..3_100.0).contains(&failovers.p99_ms), "{failovers:?}");
    }
}
