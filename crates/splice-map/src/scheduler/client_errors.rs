//! Judges the targets of operations by what they do to clients. See `journal/judging-revisions.md`.
//!
//! Healthy services reset clients too, so the errors after an activation are compared with those
//! before it.

use std::collections::{BTreeMap, BTreeSet};

use splice_api::{InstanceHeartbeat, OperationId};
use splice_proto::id::ServiceId;

use super::{Observation, Scheduler};
use crate::{
    Decision, RouteMap, WatchStep,
    service::{ATTRIBUTION_PERIOD_MS, ServiceRecord, TrialSubject},
};

/// The period before an activation that gives a service's usual error rate.
const BASELINE_MS: u64 = 300_000;
/// A target is judged by its errors in this period, or since its activation.
const WINDOW_MS: u64 = 60_000;
const BUCKET_MS: u64 = 1_000;
/// A forced move resets clients by design, and gateways report that within this time.
const FORCED_RESET_MS: u64 = 3_000;
/// A false alarm on a canary costs one retry.
const CANARY_TOLERANCE: Tolerance = Tolerance { min_count: 0.0, share: 0.01 };
/// Later batches are watched for minutes, in which single clients must not cause a rollback.
const BATCH_TOLERANCE: Tolerance = Tolerance { min_count: 2.0, share: 0.05 };
/// One service is little evidence against a build that has run before.
const TRIED_TOLERANCE: Tolerance = Tolerance { min_count: 2.0, share: 0.25 };

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ErrorKind {
    Connection,
    Request,
}

/// The errors that are accepted beyond the usual ones.
#[derive(Clone, Copy)]
struct Tolerance {
    min_count: f64,
    /// Of the connections or requests.
    share: f64,
}

/// The errors of one kind on some targets.
#[derive(Default, Clone, Copy)]
struct Evidence {
    observed_count: f64,
    /// At the rates from before the activations.
    expected_count: f64,
    /// The connections or requests that could have failed.
    exposed_count: f64,
}

/// The recent errors of each service, by the start of their bucket.
#[derive(Default)]
pub(super) struct ErrorLog(BTreeMap<(ServiceId, ErrorKind), BTreeMap<u64, u64>>);

impl Scheduler {
    /// Records that the service `name` reset `count` connections at `at_ms`.
    pub fn record_resets(&mut self, map: &RouteMap, name: &str, count: u64, at_ms: u64) {
        if let Ok(service) = map.find_service(name) {
            self.errors.add_errors((service.id(), ErrorKind::Connection), count, at_ms);
        }
    }

    /// Records the errors that an instance of `service_id` has counted, which no gateway sees.
    pub fn record_instance_errors(
        &mut self,
        service_id: ServiceId,
        heartbeat: &InstanceHeartbeat,
        now_ms: u64,
    ) {
        for (kind, count) in [
            (ErrorKind::Connection, heartbeat.failed_connection_count),
            (ErrorKind::Request, heartbeat.failed_request_count),
        ] {
            self.errors.add_errors((service_id, kind), count, now_ms);
        }
    }
}

impl ErrorLog {
    /// Fails the targets with excess errors, and discards the errors that no judgement needs.
    pub fn check_targets(&mut self, observation: Observation, decisions: &mut Vec<Decision>) {
        let Observation { map, now_ms, .. } = observation;
        self.0.retain(|(service_id, _), buckets| {
            let Some(service) = map.services.get(service_id) else { return false };
            let trial = service.trial.as_ref().filter(|_| get_batch(map, service).is_some());
            let start_ms = trial.map_or(now_ms, |trial| trial.started_at_ms);
            let baseline = start_ms.saturating_sub(BASELINE_MS + ATTRIBUTION_PERIOD_MS)..start_ms;
            buckets.retain(|at_ms, _| baseline.contains(at_ms) || at_ms + WINDOW_MS >= now_ms);
            !buckets.is_empty()
        });
        let mut suspects = BTreeSet::new();
        for &(service_id, kind) in self.0.keys() {
            let service = &map.services[&service_id];
            suspects.extend(get_batch(map, service).map(|batch| (batch, kind)));
            decisions.extend(self.check_activation(observation, service, kind).map(Decision::from));
        }
        if suspects.is_empty() {
            return;
        }
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for service in map.services.values() {
            if let Some(batch) = get_batch(map, service) {
                batches.entry(batch).or_default().push(&**service);
            }
        }
        for (batch @ (id, _), kind) in suspects {
            let step = self.check_batch(observation, id, &batches[&batch], kind);
            decisions.extend(step.map(Decision::from));
        }
    }

    fn add_errors(&mut self, key: (ServiceId, ErrorKind), count: u64, at_ms: u64) {
        if count > 0 {
            let total =
                self.0.entry(key).or_default().entry(at_ms - at_ms % BUCKET_MS).or_default();
            *total = total.saturating_add(count);
        }
    }

    /// Adds up the `services` that test the same subjects, so that their number averages out chance.
    fn check_batch(
        &mut self,
        observation: Observation,
        id: OperationId,
        services: &[&ServiceRecord],
        kind: ErrorKind,
    ) -> Option<WatchStep> {
        let watch = observation.map.cluster.get_watch(id)?;
        let (mut total, mut worst) = (Evidence::default(), (services.first()?, f64::MIN));
        let mut tolerance = BATCH_TOLERANCE;
        for service in services {
            let trial = service.trial.as_ref()?;
            if trial.subjects.iter().any(|it| watch.passed_trial_counts.get(it) <= Some(&1)) {
                tolerance = CANARY_TOLERANCE;
            }
            let evidence = self.collect_evidence(observation, service, kind, trial.started_at_ms);
            total.observed_count += evidence.observed_count;
            total.expected_count += evidence.expected_count;
            total.exposed_count += evidence.exposed_count;
            let excess_count = evidence.observed_count - evidence.expected_count;
            worst = if excess_count > worst.1 { (service, excess_count) } else { worst };
        }
        if !observation.map.cluster.is_watching(id) {
            tolerance = BATCH_TOLERANCE;
        }
        let (reason, service) = (total.describe_excess(kind, tolerance)?, worst.0);
        // These errors must not become the baseline of the next attempt.
        services.iter().for_each(|service| drop(self.0.remove(&(service.id(), kind))));
        Some(WatchStep::FailTrial { service_id: service.id(), epoch: service.holder_epoch, reason })
    }

    fn check_activation(
        &self,
        observation: Observation,
        service: &ServiceRecord,
        kind: ErrorKind,
    ) -> Option<WatchStep> {
        let at_ms = service.activation.as_ref()?.at_ms;
        if !observation.is_recent(at_ms, ATTRIBUTION_PERIOD_MS) {
            return None;
        }
        let evidence = self.collect_evidence(observation, service, kind, at_ms);
        let reason = evidence.describe_excess(kind, TRIED_TOLERANCE)?;
        let (service_id, epoch) = (service.id(), service.holder_epoch);
        Some(WatchStep::FailActivation { service_id, epoch, reason })
    }

    fn collect_evidence(
        &self,
        Observation { loads, now_ms, .. }: Observation,
        service: &ServiceRecord,
        kind: ErrorKind,
        activated_at_ms: u64,
    ) -> Evidence {
        let count_errors = |start_ms: u64, end_ms: u64| {
            let buckets = self.0.get(&(service.id(), kind)).filter(|_| start_ms < end_ms);
            buckets.map_or(0.0, |it| it.range(start_ms..end_ms).map(|(_, &n)| n as f64).sum())
        };
        let bucket_start_ms = activated_at_ms - activated_at_ms % BUCKET_MS;
        let skipped_ms = service.get_move_refusal().map_or(0, |_| FORCED_RESET_MS);
        let start_ms = (bucket_start_ms + skipped_ms).max(now_ms.saturating_sub(WINDOW_MS));
        let window_ms = now_ms.saturating_sub(start_ms) as f64;
        let baseline_ms =
            match bucket_start_ms.checked_sub(service.recovery.generation_started_at_ms) {
                Some(uptime_ms) => uptime_ms.clamp(BUCKET_MS, BASELINE_MS),
                None => BASELINE_MS,
            };
        let baseline_count =
            count_errors(bucket_start_ms.saturating_sub(baseline_ms), bucket_start_ms);
        let traffic = loads.get_traffic(service.id());
        // A request and its response are two messages.
        let request_count = match kind {
            ErrorKind::Connection => 0.0,
            ErrorKind::Request => traffic.messages_per_s / 2.0 * window_ms / 1_000.0,
        };
        Evidence {
            observed_count: count_errors(start_ms, u64::MAX),
            expected_count: baseline_count * window_ms / baseline_ms as f64,
            exposed_count: request_count
                .max(traffic.connection_count + traffic.recent_arrival_count),
        }
    }
}

impl Evidence {
    /// Returns `None` unless the errors exceed twice the usual rate, three standard deviations of a
    /// Poisson count, and `tolerance`.
    fn describe_excess(self, kind: ErrorKind, tolerance: Tolerance) -> Option<String> {
        let Self { observed_count, expected_count, exposed_count } = self;
        let max_count = 2.0 * expected_count
            + 3.0 * expected_count.sqrt()
            + tolerance.min_count.max(tolerance.share * exposed_count);
        let event = match kind {
            ErrorKind::Connection => "reset connections",
            ErrorKind::Request => "server errors",
        };
        (observed_count > max_count).then(|| {
            format!("clients saw {observed_count} {event} after the move, and {expected_count:.1} at the earlier rate")
        })
    }
}

/// Returns the operation that still watches the build of `service`, and what is new in that build.
fn get_batch<'a>(
    map: &RouteMap,
    service: &'a ServiceRecord,
) -> Option<(OperationId, &'a [TrialSubject])> {
    let trial = service.trial.as_ref().filter(|_| service.route.holder.is_some())?;
    let id = trial.operation_id?;
    (map.cluster.get_watch(id).is_some() && !map.cluster.is_halted(id))
        .then_some((id, &trial.subjects))
}
