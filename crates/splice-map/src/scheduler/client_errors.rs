//! Judges the targets of operations by what they do to clients. See `journal/judging-revisions.md`.
//!
//! Healthy services reset clients too, so the errors after an activation are compared with those
//! before it.

use std::collections::{BTreeMap, BTreeSet};

use splice_api::{InstanceHeartbeat, OperationId};
use splice_proto::id::ServiceId;

use super::{Observation, Scheduler, canaries::ProvenBatches};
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
/// Clients cause bursts of errors too, so those of a build that has served clients, or whose
/// operation has finished, must last this time and hit a second service, unless they leave a service
/// without its clients.
const MIN_LASTING_MS: u64 = 20_000;
/// If this share of the services that have not moved has new errors too, a move is not their cause.
const MIN_BYSTANDER_SHARE: f64 = 0.25;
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

#[derive(Default)]
pub(super) struct ErrorLog {
    /// The recent errors of each service, by the start of their bucket.
    buckets: BTreeMap<(ServiceId, ErrorKind), BTreeMap<u64, u64>>,
    /// When each service last failed its activation. Its errors excuse no other service.
    failed_at_ms: BTreeMap<ServiceId, u64>,
}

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
    pub fn check_targets(
        &mut self,
        observation: Observation,
        proven: &ProvenBatches,
        decisions: &mut Vec<Decision>,
    ) {
        let Observation { map, now_ms, .. } = observation;
        self.buckets.retain(|(service_id, _), buckets| {
            let Some(service) = map.services.get(service_id) else { return false };
            let trial = service.trial.as_ref().filter(|_| get_batch(map, service).is_some());
            let start_ms = trial.map_or(now_ms, |trial| trial.started_at_ms);
            let baseline = start_ms.saturating_sub(BASELINE_MS + ATTRIBUTION_PERIOD_MS)..start_ms;
            buckets.retain(|at_ms, _| baseline.contains(at_ms) || at_ms + WINDOW_MS >= now_ms);
            !buckets.is_empty()
        });
        self.failed_at_ms.retain(|_, &mut at_ms| observation.is_recent(at_ms, BASELINE_MS));
        let (mut suspects, mut shared_causes) = (BTreeSet::new(), BTreeMap::new());
        for &(service_id, kind) in self.buckets.keys() {
            let service = &map.services[&service_id];
            suspects.extend(get_batch(map, service).map(|batch| (batch, kind)));
            if let Some(step) = self.check_activation(observation, service, kind)
                && !*(shared_causes.entry(kind))
                    .or_insert_with(|| self.has_shared_cause(observation, kind))
            {
                self.failed_at_ms.insert(service_id, now_ms);
                decisions.push(step.into());
            }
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
        for (batch @ (id, subjects), kind) in suspects {
            let services = &batches[&batch];
            let served_ids = subjects.first().and_then(|&it| proven.get_services((id, it)));
            if (served_ids.is_some() || !map.cluster.is_watching(id))
                && self.is_burst(observation, services, served_ids, kind)
            {
                continue;
            }
            let step = self.check_batch(observation, id, services, kind);
            decisions.extend(step.map(Decision::from));
        }
    }

    fn add_errors(&mut self, key: (ServiceId, ErrorKind), count: u64, at_ms: u64) {
        if count > 0 {
            let total =
                self.buckets.entry(key).or_default().entry(at_ms - at_ms % BUCKET_MS).or_default();
            *total = total.saturating_add(count);
        }
    }

    /// Returns whether the errors of `services` are brief or local, and have spared each one that is
    /// still on trial and a client of each of `served_ids`, which had clients in their trials.
    fn is_burst(
        &self,
        Observation { loads, now_ms, .. }: Observation,
        services: &[&ServiceRecord],
        served_ids: Option<&BTreeSet<ServiceId>>,
        kind: ErrorKind,
    ) -> bool {
        let (mut first_ms, mut last_ms, mut affected_ids) = (u64::MAX, 0, BTreeSet::new());
        for service in services {
            let Some(buckets) = self.buckets.get(&(service.id(), kind)) else { continue };
            let started_at_ms = service.trial.as_ref().map_or(0, |trial| trial.started_at_ms);
            let start_ms = (now_ms.saturating_sub(WINDOW_MS))
                .max(started_at_ms - started_at_ms % BUCKET_MS)
                .max(get_restart_end_ms(service));
            let has_lost_clients = kind == ErrorKind::Connection
                && served_ids.is_some_and(|it| it.contains(&service.id()))
                && loads.get_traffic(service.id()).connection_count == 0.0;
            for (&at_ms, _) in buckets.range(start_ms..) {
                if has_lost_clients || service.get_open_trial().is_some() {
                    return false;
                }
                (first_ms, last_ms) = (first_ms.min(at_ms), last_ms.max(at_ms));
                affected_ids.insert(service.id());
            }
        }
        let has_clients = |it: &&&ServiceRecord| loads.get_traffic(it.id()).connection_count > 0.0;
        let served_count =
            served_ids.map_or_else(|| services.iter().filter(has_clients).count(), BTreeSet::len);
        last_ms.saturating_sub(first_ms) < MIN_LASTING_MS
            || affected_ids.len() < served_count.min(2)
    }

    /// Returns whether many services with clients have new errors, although they have not moved.
    fn has_shared_cause(&self, observation: Observation, kind: ErrorKind) -> bool {
        let start_ms = observation.now_ms.saturating_sub(ATTRIBUTION_PERIOD_MS);
        let bystanders = observation.map.services.values().filter(|service| {
            service.activation.as_ref().is_none_or(|it| it.at_ms < start_ms)
                && service.get_open_trial().is_none()
                && !self.failed_at_ms.contains_key(&service.id())
        });
        let (mut total_count, mut affected_count) = (0.0, 0.0);
        for service in bystanders {
            let evidence = self.collect_evidence(observation, service, kind, start_ms);
            let is_affected = evidence.describe_excess(kind, BATCH_TOLERANCE).is_some();
            total_count += f64::from(is_affected || evidence.exposed_count >= 1.0);
            affected_count += f64::from(is_affected);
        }
        affected_count > 0.0 && affected_count >= MIN_BYSTANDER_SHARE * total_count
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
        services.iter().for_each(|service| drop(self.buckets.remove(&(service.id(), kind))));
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
            let buckets = self.buckets.get(&(service.id(), kind)).filter(|_| start_ms < end_ms);
            buckets.map_or(0.0, |it| it.range(start_ms..end_ms).map(|(_, &n)| n as f64).sum())
        };
        let bucket_start_ms = activated_at_ms - activated_at_ms % BUCKET_MS;
        let skipped_ms = service.get_move_refusal().map_or(0, |_| FORCED_RESET_MS);
        let start_ms = (bucket_start_ms + skipped_ms)
            .max(now_ms.saturating_sub(WINDOW_MS))
            .max(get_restart_end_ms(service));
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

/// Returns the time up to which resets may be those of an exit after a passed trial. The map counts
/// that exit, and its resets say nothing more about the build.
fn get_restart_end_ms(service: &ServiceRecord) -> u64 {
    let recovery = &service.recovery;
    let trial = service.trial.as_ref().filter(|_| service.get_open_trial().is_none());
    match trial.is_some_and(|it| it.started_at_ms < recovery.generation_started_at_ms) {
        true => recovery.generation_started_at_ms + FORCED_RESET_MS,
        false => 0,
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
