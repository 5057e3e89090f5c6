//! The one policy by which silence leads to a takeover.
//!
//! A takeover destroys state, so it needs evidence, and it must restore service:
//!
//! 1. For the whole timeout, neither control nor any reporting gateway has heard the holder.
//! 2. The timeout is longer if many nodes fell silent together, and restarts when nodes return.
//! 3. Every gateway can confirm the fence, and a replacement can start.
//!
//! An election or a gateway's restart also restarts the timeout. The gateways' own timers then show
//! whether the network was stable meanwhile, and if so, they replace it. Otherwise the map
//! sums the interrupted timeouts, so that a leader that pauses repeatedly still decides.
//!
//! While only the third is missing, the service shows what it waits for, and its holder may return.

use std::collections::{BTreeMap, BTreeSet};

use splice_api::{Directive, HEARTBEAT_INTERVAL};
use splice_proto::id::{Epoch, InstanceId, ServiceId};

use super::{
    Observation,
    replacement::ReplacementCapacity,
    silence::{Node, SilenceTracker},
    status::describe_gateways,
};
use crate::{
    Decision, RecoveryStep, ReplicaStep,
    query::describe_fence_wait,
    service::{HolderFault, InstanceRecord, ServiceRecord},
    state::GatewayRecord,
};

/// An instance's heartbeat shows that it runs for this time.
const HEARTBEAT_VALIDITY_MS: u64 = 2 * HEARTBEAT_INTERVAL.as_millis() as u64;
/// A gateway that has dialled a holder for this time would have had an answer.
const MIN_DIAL_TIME_MS: u64 = 1_000;
/// The map records the progress of a timer in steps of at least this length.
const MIN_RECORDED_PROGRESS_MS: u64 = 400;
/// Interrupted timers must add up to this multiple of the timeout, which takes three or more.
const INTERRUPTED_TIMEOUT_MULTIPLE: u64 = 2;

#[derive(Default)]
pub(super) struct LossDetector {
    pub silences: SilenceTracker,
    /// The services whose holder has been silent for its whole timeout.
    pub timed_out: BTreeSet<ServiceId>,
    /// The next value of `ObservedSilences::holders_ms`.
    pub observed_silences_ms: BTreeMap<InstanceId, u64>,
    timers: BTreeMap<(ServiceId, Epoch), LossTimer>,
    /// The expired timers of the services whose replica is lost too, by that replica.
    replica_timers: BTreeMap<InstanceId, LossTimer>,
}

/// Runs while enough gateways report, and nothing hears the holder.
#[derive(Clone, Copy)]
struct LossTimer {
    created_at_ms: u64,
    started_at_ms: u64,
    /// When the return of a node last restarted the timer.
    node_returned_at_ms: Option<u64>,
    is_outage: bool,
    /// How often nodes that fell silent well after the holder have restarted the expired timer.
    late_restart_count: u32,
    /// A process without an agent could replace the holder at the last check.
    has_external_replacement: bool,
    /// When that process appeared, unless it did before the timer and long after the election.
    replacement_appeared_at_ms: Option<u64>,
    /// The time up to which the map has the timer's progress.
    recorded_until_ms: u64,
}

impl LossTimer {
    /// Each late restart after the first halves the timeout, so that a flapping node cannot defer a
    /// takeover forever.
    fn is_expired(&self, reported_at_ms: u64, timeout_ms: u64) -> bool {
        let halving_count = self.late_restart_count.saturating_sub(1);
        reported_at_ms.saturating_sub(self.started_at_ms) >= timeout_ms.unbounded_shr(halving_count)
    }

    /// Returns the progress since the last result, once that is worth a commit.
    fn take_progress_ms(&mut self, reported_at_ms: u64) -> Option<u64> {
        let progress_ms =
            reported_at_ms.saturating_sub(self.recorded_until_ms.max(self.started_at_ms));
        (progress_ms >= MIN_RECORDED_PROGRESS_MS).then(|| {
            self.recorded_until_ms = reported_at_ms;
            progress_ms
        })
    }
}

impl LossDetector {
    pub fn check_holders(&mut self, observation: Observation, decisions: &mut Vec<Decision>) {
        let map = observation.map;
        self.silences.update_nodes(observation);
        let previous_timers = std::mem::take(&mut self.timers);
        let replica_timers = std::mem::take(&mut self.replica_timers);
        let previously_timed_out = std::mem::take(&mut self.timed_out);
        self.observed_silences_ms.clear();
        let (mut capacity, mut expected_capacity, mut is_outage_possible) = (None, None, None);
        let holder_timeout_ms = observation.config.holder_timeout_ms;
        let outage_timeout_ms = observation.config.outage_timeout_ms.max(holder_timeout_ms);
        let queried = map.iter_in_transition().filter(|service| {
            service.recovery.query.is_some() && !map.index.unsupervised.contains(&service.id())
        });
        for service in map.index.unsupervised.iter().map(|id| &*map.services[id]).chain(queried) {
            let Some(suspect) = get_suspect(service) else { continue };
            if is_heard(observation, service) {
                decisions.extend(retract_loss(observation, service));
                continue;
            }
            let recorded_ms = map.cluster.observed_silences.holders_ms.get(&suspect.id()).copied();
            self.observed_silences_ms.extend(recorded_ms.map(|it| (suspect.id(), it)));
            let Some(reported_at_ms) = get_report_time_ms(observation, service) else { continue };
            let key = (service.id(), service.holder_epoch);
            let was_timed_out = previously_timed_out.contains(&service.id());
            // The confirmed exit of a holder promotes its replica, whose silence still counts.
            let previous = previous_timers.get(&key).or_else(|| replica_timers.get(&suspect.id()));
            let mut timer = self.advance_timer(observation, service, previous, was_timed_out);
            let silence = self.silences.get_silence(&get_node(service, suspect));
            timer.is_outage |=
                service.recovery.is_unverified || silence.is_some_and(|silence| silence.is_outage);
            let mut observed_ms = 0;
            if timer.node_returned_at_ms == Some(observation.now_ms) {
                self.observed_silences_ms.remove(&suspect.id());
            } else if !observation.has_heard_since_interruption(suspect)
                && let Some(progress_ms) = timer.take_progress_ms(reported_at_ms)
                && can_replace_holder(observation, service, &mut expected_capacity)
            {
                // A new leader needs `node_timeout_ms` to recognize an outage.
                let is_outage = timer.is_outage
                    || silence.is_none()
                        && *is_outage_possible
                            .get_or_insert_with(|| has_many_unheard_holders(observation));
                let scaled_progress_ms = match is_outage {
                    true => progress_ms,
                    false => {
                        progress_ms.saturating_mul(outage_timeout_ms) / holder_timeout_ms.max(1)
                    }
                };
                observed_ms = recorded_ms.unwrap_or(0).saturating_add(scaled_progress_ms);
                self.observed_silences_ms.insert(suspect.id(), observed_ms);
            }
            self.timers.insert(key, timer);
            let timeout_ms = if timer.is_outage { outage_timeout_ms } else { holder_timeout_ms };
            if !timer.is_expired(reported_at_ms, timeout_ms)
                && observed_ms / INTERRUPTED_TIMEOUT_MULTIPLE < outage_timeout_ms
                && !(silence.is_some() && has_timed_out_at_gateways(observation, service, timer))
            {
                continue;
            }
            self.timed_out.insert(service.id());
            let reason =
                format!("the holder on host {} was silent for {timeout_ms} ms", suspect.host);
            if let Some(epoch) = get_promotable_epoch(observation, service) {
                let step = ReplicaStep::Promote { epoch, reason };
                decisions.push(Decision::Replicate { service_id: service.id(), step });
                continue;
            }
            let silent_replica = (service.get_replica())
                .filter(|_| service.replication.is_in_sync() && map.cluster.is_version_5());
            let lost_replica =
                silent_replica.filter(|it| is_replica_lost(observation, service, it, timeout_ms));
            self.replica_timers.extend(lost_replica.map(|replica| (replica.id(), timer)));
            let capacity = capacity.get_or_insert_with(|| ReplacementCapacity::new(observation));
            decisions.extend(match find_blocker(observation, service, suspect, capacity) {
                Some(waiting_for) => set_fault(service, Some(HolderFault::Missing { waiting_for })),
                None if lost_replica.is_some() => declare_both_lost(service, reason),
                // Either copy may return until the replica's own timeout ends. After an interrupted
                // timer that may never happen, so the promotion starts a timer for the replica.
                None if silent_replica.is_some()
                    && timer.is_expired(reported_at_ms, timeout_ms) =>
                {
                    None
                }
                None => declare_loss(observation, service, reason),
            });
        }
    }

    /// Restarts the timer if the network may just have returned. A node that fell silent well
    /// after the holder restarts only an expired timer.
    fn advance_timer(
        &self,
        observation: Observation,
        service: &ServiceRecord,
        timer: Option<&LossTimer>,
        was_timed_out: bool,
    ) -> LossTimer {
        let Observation { config, now_ms, .. } = observation;
        let has_external_replacement = observation.has_external_replacement(service);
        let is_leader_new =
            !observation.has_elapsed(0, config.node_timeout_ms.min(config.holder_timeout_ms));
        let mut timer = timer.copied().unwrap_or_else(|| LossTimer {
            late_restart_count: 0,
            has_external_replacement,
            replacement_appeared_at_ms: (has_external_replacement && is_leader_new)
                .then_some(now_ms),
            recorded_until_ms: now_ms,
            created_at_ms: now_ms,
            started_at_ms: now_ms,
            node_returned_at_ms: self.silences.node_returned_at_ms,
            is_outage: (self.silences.outage_ended_at_ms)
                .is_some_and(|at_ms| now_ms.saturating_sub(at_ms) < config.outage_timeout_ms),
        });
        // A standby or target may be the first process to return from a partition.
        if has_external_replacement && !timer.has_external_replacement {
            (timer.started_at_ms, timer.late_restart_count) = (now_ms, 0);
            timer.replacement_appeared_at_ms = Some(now_ms);
            // Its first contact with a new leader must not discard the sum of earlier timers.
            if !is_leader_new {
                timer.node_returned_at_ms = Some(now_ms);
            }
        }
        timer.has_external_replacement = has_external_replacement;
        let mut late_restart_count = timer.late_restart_count + 1;
        for silence in &self.silences.ended {
            let delay_ms = silence.since_ms.saturating_sub(timer.created_at_ms);
            let is_late = delay_ms > config.node_timeout_ms;
            if was_timed_out || !is_late {
                late_restart_count = if is_late { late_restart_count } else { 0 };
                (timer.started_at_ms, timer.late_restart_count) = (now_ms, late_restart_count);
                timer.is_outage |= silence.is_outage;
                if !silence.is_restart {
                    timer.node_returned_at_ms = Some(now_ms);
                }
            }
        }
        timer
    }
}

/// Returns whether enough holders without agents for an outage have not been heard since the
/// leader's election or last pause.
fn has_many_unheard_holders(observation: Observation) -> bool {
    let Observation { map, config, .. } = observation;
    let services = map.index.unsupervised.iter().map(|id| &map.services[id]);
    let holders = services.filter(|it| !it.has_agent()).filter_map(|it| it.get_holder());
    let unheard_count = holders.filter(|it| !observation.has_heard_since_interruption(it)).count();
    unheard_count >= config.outage_node_count.get() as usize
}

/// Returns the decision that records `fault`, unless the map has it.
pub(super) fn set_fault(service: &ServiceRecord, fault: Option<HolderFault>) -> Option<Decision> {
    let (service_id, epoch) = (service.id(), service.holder_epoch);
    (service.recovery.holder_fault != fault)
        .then(|| RecoveryStep::SetHolderFault { service_id, epoch, fault }.into())
}

/// Iterates over the gateways that a fence of `service` needs, and that would not confirm it.
pub(super) fn iter_blocking_gateways<'a>(
    observation: Observation<'a>,
    service: &'a ServiceRecord,
) -> impl Iterator<Item = &'a GatewayRecord> {
    (service.iter_fence_gateways(&observation.map.cluster))
        .filter(move |gateway| get_witness_time_ms(observation, service, gateway).is_none())
}

/// Returns the instance whose silence would end the generation: a queried one, or the holder.
fn get_suspect(service: &ServiceRecord) -> Option<&InstanceRecord> {
    let queried = service.recovery.query.and_then(|query| service.get_instance(query.instance_id));
    queried.or_else(|| service.get_holder())
}

fn get_node(service: &ServiceRecord, instance: &InstanceRecord) -> Node {
    match service.has_agent() {
        true => Node::Host(instance.host.clone()),
        false => Node::Instance(instance.id()),
    }
}

/// A live agent shows that an instance runs, but not that it will answer a query.
fn is_heard(observation: Observation, service: &ServiceRecord) -> bool {
    let is_running = |instance| is_running(observation, service, instance);
    observation.is_heard_by_gateway(service)
        || get_suspect(service).is_some_and(|suspect| has_recent_heartbeat(observation, suspect))
        || (!service.recovery.is_unverified
            && service.get_serving_instance().is_some_and(is_running))
}

fn is_running(
    observation: Observation,
    service: &ServiceRecord,
    instance: &InstanceRecord,
) -> bool {
    let host = observation.map.cluster.hosts.get(&instance.host).filter(|_| service.has_agent());
    instance.directive == Directive::Run
        && (has_recent_heartbeat(observation, instance)
            || host.is_some_and(|host| observation.is_host_live(&instance.host, host)))
}

pub(super) fn has_recent_heartbeat(observation: Observation, instance: &InstanceRecord) -> bool {
    let received = observation.heartbeats.instances.get(&instance.id());
    received.is_some_and(|received| observation.is_recent(received.at_ms, HEARTBEAT_VALIDITY_MS))
}

/// Returns when `gateway` last reported, if it is reporting and knows that it must dial the holder.
fn get_witness_time_ms(
    observation: Observation,
    service: &ServiceRecord,
    gateway: &GatewayRecord,
) -> Option<u64> {
    let contact = observation.get_gateway_contact(gateway)?;
    let is_informed = Some(contact.heartbeat.applied_version) >= service.suspected_version;
    (is_informed && observation.is_gateway_reporting(gateway)).then_some(contact.heard_at_ms)
}

/// Returns the time up to which every witness has reported, or `None` if the witnesses are fewer
/// than half of the group's running gateways.
fn get_report_time_ms(observation: Observation, service: &ServiceRecord) -> Option<u64> {
    let group = observation.map.cluster.get_group(service.spec.group_name());
    let times_ms: Vec<_> = (group.iter_registered().filter(|gateway| !gateway.is_stopped))
        .map(|gateway| get_witness_time_ms(observation, service, gateway))
        .collect();
    let witness_times_ms = times_ms.iter().copied().flatten();
    let has_majority = 2 * witness_times_ms.clone().count() >= times_ms.len();
    witness_times_ms.min().filter(|_| has_majority)
}

/// Returns whether half of the group's running gateways have measured the holder's silence for both
/// timeouts, and no other has heard it for `holder_timeout_ms`.
fn has_timed_out_at_gateways(
    observation: Observation,
    service: &ServiceRecord,
    timer: LossTimer,
) -> bool {
    let Observation { map, config, .. } = observation;
    let Some(suspect) = get_suspect(service) else { return false };
    let heard_at_ms = observation.heartbeats.instances.get(&suspect.id()).map(|it| it.at_ms);
    let agent_heard_at_ms = observation.heartbeats.agents.get(&suspect.host).map(|it| it.at_ms);
    let total_timeout_ms = config.node_timeout_ms.saturating_add(config.holder_timeout_ms);
    let is_recent = |time_ms: Option<u64>, max_age_ms| {
        time_ms.is_some_and(|time_ms| observation.is_recent(time_ms, max_age_ms))
    };
    // The previous leader may have heard the holder until the election.
    if timer.is_outage
        || !observation.has_elapsed(0, config.holder_timeout_ms)
        || is_recent(
            heard_at_ms.max(timer.node_returned_at_ms),
            config.holder_timeout_ms + HEARTBEAT_VALIDITY_MS,
        )
        || is_recent(timer.replacement_appeared_at_ms, config.holder_timeout_ms)
        || is_recent(agent_heard_at_ms, total_timeout_ms)
    {
        return false;
    }
    // Each gateway's own timer, or its reports to this leader, must cover the holder's timeout.
    let min_silence_ms = match observation.is_recent(timer.created_at_ms, config.holder_timeout_ms)
    {
        true => config.holder_timeout_ms.max(MIN_DIAL_TIME_MS),
        false => MIN_DIAL_TIME_MS,
    };
    let get_silence_ms = |gateway| {
        let heartbeat = observation.get_gateway_load(gateway).filter(|it| !it.is_delayed)?;
        let reported_at_ms = observation.get_gateway_contact(gateway).map(|it| it.heard_at_ms);
        let silence_ms = *heartbeat.holder_silences_ms.get(&suspect.id())?;
        (is_recent(reported_at_ms, HEARTBEAT_VALIDITY_MS) && silence_ms >= min_silence_ms)
            .then_some(silence_ms)
    };
    let gateways = map.cluster.get_group(service.spec.group_name()).iter_registered();
    let silences_ms: Option<Vec<_>> =
        gateways.filter(|gateway| !gateway.is_stopped).map(get_silence_ms).collect();
    silences_ms.is_some_and(|silences_ms| {
        2 * silences_ms.iter().filter(|&&it| it >= total_timeout_ms).count() >= silences_ms.len()
    })
}

/// Returns the epoch of a running replica in sync. Its promotion needs neither a fence nor a new
/// instance. But if the replica is silent too, the holder may be the one that returns.
fn get_promotable_epoch(observation: Observation, service: &ServiceRecord) -> Option<Epoch> {
    let replica = service.get_replica().filter(|_| service.replication.is_in_sync())?;
    is_running(observation, service, replica).then_some(replica.first_placement.epoch)
}

/// Returns whether `replica` has been silent for as long as a holder must be.
fn is_replica_lost(
    observation: Observation,
    service: &ServiceRecord,
    replica: &InstanceRecord,
    timeout_ms: u64,
) -> bool {
    let total_timeout_ms = observation.config.node_timeout_ms.saturating_add(timeout_ms);
    match service.has_agent() {
        true => {
            observation.is_agent_silent_for(&replica.host, total_timeout_ms)
                && observation.is_instance_silent_for(replica, timeout_ms)
        }
        false => observation.is_instance_silent_for(replica, total_timeout_ms),
    }
}

fn declare_both_lost(service: &ServiceRecord, reason: String) -> Option<Decision> {
    let replica = service.get_replica()?;
    let reason = format!("{reason}, and so was its replica on host {}", replica.host);
    let epoch = service.replication.replica.as_ref()?.placement.epoch;
    let step = ReplicaStep::DeclareBothLost { epoch, reason };
    Some(Decision::Replicate { service_id: service.id(), step })
}

/// Returns whether only the timeout delays a promotion or takeover.
fn can_replace_holder<'a>(
    observation: Observation<'a>,
    service: &'a ServiceRecord,
    capacity: &mut Option<ReplacementCapacity<'a>>,
) -> bool {
    let capacity = capacity.get_or_insert_with(|| ReplacementCapacity::new(observation));
    get_promotable_epoch(observation, service).is_some()
        || (iter_blocking_gateways(observation, service).next().is_none()
            && capacity.reserve_replacement(service))
}

/// Describes why a takeover would not restore service now.
fn find_blocker<'a>(
    observation: Observation<'a>,
    service: &'a ServiceRecord,
    suspect: &InstanceRecord,
    capacity: &mut ReplacementCapacity<'a>,
) -> Option<String> {
    if let Some(gateways) = describe_gateways(iter_blocking_gateways(observation, service)) {
        return Some(describe_fence_wait(service, &gateways));
    }
    if service.is_retaining_source_queried() {
        return None;
    }
    if service.needs_program_probe(&observation.map.cluster) {
        return Some(format!(
            "the silent instance on host {} to return, or a host on which its program starts: a \
             failed program may have overwritten it",
            suspect.host
        ));
    }
    let replacement = match service.has_agent() {
        true => "a live, uncordoned host with capacity and no quarantine",
        false => "an instance to join",
    };
    (!capacity.reserve_replacement(service)).then(|| {
        format!("the silent instance on host {} to return, or {replacement}", suspect.host)
    })
}

fn declare_loss(
    observation: Observation,
    service: &ServiceRecord,
    reason: String,
) -> Option<Decision> {
    let service_id = service.id();
    if let Some(query) = service.recovery.query {
        return observation
            .has_elapsed(query.asked_at_ms, observation.config.activity_query_timeout_ms)
            .then_some(Decision::ExpireQuery { service_id, query: query.version });
    }
    Some(Decision::DeclareHolderLost { service_id, epoch: service.holder_epoch, reason })
}

/// Ends a takeover that has not yet committed its fence.
fn retract_loss(observation: Observation, service: &ServiceRecord) -> Option<Decision> {
    let recovery = &service.recovery;
    if recovery.holder_loss.is_some()
        && !recovery.is_unverified
        && !service.is_retaining_source_queried()
        && service.get_holder().is_some_and(|holder| is_running(observation, service, holder))
    {
        let (service_id, epoch) = (service.id(), service.holder_epoch);
        return Some(RecoveryStep::RetractHolderLoss { service_id, epoch }.into());
    }
    set_fault(service, None).filter(|_| recovery.is_holder_missing())
}
