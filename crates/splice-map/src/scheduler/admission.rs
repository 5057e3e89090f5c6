//! Admission: departures, then first instances, then replicas, then single moves, then the moves of operations by due time.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
};

use rand::Rng;
use rustc_hash::FxHashSet;
use splice_api::{AddressPolicy, Move, MoveMode, MovePhase, OperationId, OperationKind};
use splice_proto::id::{MoveId, ServiceId};

use super::{
    Observation,
    canaries::{CanarySelector, ProvenBatches},
    capacity::{Blocker, Capacity, Exemption, RATE_WINDOW_MS, require},
    evacuated_replicas::{plan_evacuated_replicas, reserve_released_replicas},
    files::FilePlacement,
    replicas::plan_replicas,
    reservations::Reservations,
};
use crate::{
    Decision, ReplicaStep,
    query::describe_queue_wait,
    service::{
        DEFAULT_MAX_ATTEMPTS, DepartureCause, MoveRecord, Position, ServiceRecord, TrialSubject,
    },
};

/// Outside a full scan, a plan ends after it has found this many moves blocked.
const MAX_BLOCKED_MOVES: usize = 256;
/// A scan records the blockers of at most this many moves, to keep a long queue out of the log.
const MAX_EXPLAINED_MOVES: usize = 64;
/// A short queue timeout shortens pacing, which must leave time to wait for budgets.
const MIN_QUEUE_TIMEOUT_TO_PACING_RATIO: u64 = 3;
/// An operation that is behind its pacing, as after a leader change, catches up at this share of
/// its rate. Starting all overdue moves at once overloads the hosts' networks.
const MAX_RATE_PERCENT: u64 = 125;
/// A move of the policy waits this long for room on another host, or a quarter of a short interval.
const POLICY_TARGET_TIMEOUT_MS: u64 = 5_000;
/// No move exceeds a budget before it has waited this long, in which many fast ones finish.
const MIN_EXEMPTION_WAIT_MS: u64 = 2_000;

/// Plans launches and admissions. With `should_scan`, it also explains and expires queued moves.
/// Returns `false` if nothing was due, in which case no host was visited.
pub(super) fn plan_admissions(
    observation: Observation,
    proven: &ProvenBatches,
    random: &mut impl Rng,
    should_scan: bool,
    decisions: &mut Vec<Decision>,
) -> bool {
    let Observation { map, now_ms, .. } = observation;
    let mut launches =
        map.iter_in_transition().filter(|service| is_launch_due(service, now_ms)).peekable();
    let mut queue_heads = map.index.queues.values().filter_map(|queue| queue.first());
    let has_work = launches.peek().is_some()
        || queue_heads.any(|((due_at_ms, _), _)| *due_at_ms <= now_ms)
        || observation.iter_due_replicas().next().is_some()
        || (should_scan && !map.index.moves.is_empty())
        || observation.iter_evacuated_replicas().next().is_some();
    if !has_work {
        return false;
    }
    let mut capacity = Capacity::new(observation, random);
    let reservations = Reservations::new(observation, &mut capacity);
    let mut admission = MovePlanner {
        observation,
        capacity,
        reservations,
        canaries: CanarySelector::new(observation, proven),
        trial_counts: BTreeMap::new(),
        admitted_services: FxHashSet::default(),
        is_repair_waiting: false,
        decisions,
    };
    let max_blocked_count = if should_scan { usize::MAX } else { MAX_BLOCKED_MOVES };
    admission.admit_moves(max_blocked_count, Some(&|record| record.departure.is_some()));
    admission.admit_overdue_departures(max_blocked_count);
    admission.capacity.count_stalled_launches(true);
    for service in launches {
        if admission.capacity.has_candidates() || service.files.get_required_host().is_some() {
            admission.plan_launch(service);
        }
    }
    admission.capacity.count_stalled_launches(false);
    // A move replaces the replica, so a service with a due move gets one only if that must wait.
    let (moving, staying): (Vec<_>, Vec<_>) =
        observation.iter_due_replicas().partition(|service| {
            service.iter_admissible_moves().any(|record| record.due_at_ms <= now_ms)
        });
    admission.plan_replicas(staying.into_iter(), should_scan);
    let waiting = admission.admit_unprotected_moves(moving);
    admission.plan_replicas(waiting.into_iter(), should_scan);
    reserve_released_replicas(observation, &mut admission.capacity);
    admission.admit_moves(max_blocked_count, None);
    plan_evacuated_replicas(observation, &mut admission.capacity, admission.decisions);
    if should_scan {
        admission.capacity.plan_spare_targets(admission.decisions);
        observation.end_redirects_for_memory(admission.decisions);
        let admitted: FxHashSet<_> = admission.iter_admitted().map(MoveRecord::id).collect();
        admission.scan_queued_moves(&admitted);
        if admitted.is_empty() {
            admission.evict_blocking_replica();
        }
    }
    true
}

struct MovePlanner<'a, 'b> {
    observation: Observation<'a>,
    capacity: Capacity<'a>,
    reservations: Reservations<'a>,
    canaries: CanarySelector<'a>,
    /// The moves that this plan adds to each batch of untried builds.
    trial_counts: BTreeMap<(OperationId, TrialSubject), usize>,
    admitted_services: FxHashSet<ServiceId>,
    /// A missing replica waits for a budget.
    is_repair_waiting: bool,
    decisions: &'b mut Vec<Decision>,
}

impl<'a> MovePlanner<'a, '_> {
    fn plan_launch(&mut self, service: &'a ServiceRecord) {
        let failed_hosts = list_avoided_hosts(service, &service.recovery.start_failure_hosts);
        let placement = self.observation.select_file_placement(service);
        let requested = match placement {
            FilePlacement::Deferred => return,
            FilePlacement::Required(host) => Some(self.capacity.check_restart(host)),
            FilePlacement::Preferred(host)
                if !self.observation.expects_power_off(host)
                    && !self.observation.has_missed_heartbeats(host)
                    && failed_hosts.iter().all(|it| it != host) =>
            {
                Some(self.capacity.check_target(service, host, 0))
            }
            _ => service.spec.host.as_ref().map(|it| self.capacity.check_target(service, it, 0)),
        };
        let selection = match requested.or_else(|| self.select_former_host(service, 0).map(Ok)) {
            Some(result) if matches!(placement, FilePlacement::Required(_)) => result,
            Some(result @ (Ok(_) | Err(Blocker::HostBudget(_) | Blocker::TransferBudget(_)))) => {
                result
            }
            _ => self.capacity.select_target(service, None, &failed_hosts, 0),
        };
        if let Ok(host) = selection {
            self.capacity.reserve_launch(service, host);
            self.decisions
                .push(Decision::Launch { service_id: service.id(), host: host.to_owned() });
        }
    }

    fn select_former_host(&self, service: &'a ServiceRecord, state_bytes: u64) -> Option<&'a str> {
        let mut hosts =
            service.iter_former_hosts().filter(|host| !self.observation.expects_power_off(host));
        hosts.find_map(|host| self.capacity.check_target(service, host, state_bytes).ok())
    }

    fn plan_replicas(
        &mut self,
        services: impl Iterator<Item = &'a ServiceRecord>,
        should_scan: bool,
    ) {
        self.is_repair_waiting |= plan_replicas(
            self.observation,
            &mut self.capacity,
            services,
            should_scan,
            self.decisions,
        );
    }

    /// Makes room for one move that nothing but its service's replica blocks. Moves in flight free
    /// their sources' capacity, so this waits until there are none.
    fn evict_blocking_replica(&mut self) {
        let Observation { map, now_ms, .. } = self.observation;
        let mut moves = map.iter_in_transition().flat_map(|service| &service.moves);
        if map.index.replicated.is_empty() || moves.any(|record| record.attempt.is_some()) {
            return;
        }
        let eviction = map.index.queues.iter().find_map(|((_, source_host), queue)| {
            let &((_, move_id), service_id) =
                queue.first().filter(|((due, _), _)| *due <= now_ms)?;
            let (service, record) = map.find_move(move_id)?;
            let epoch = service.replication.replica.as_ref()?.placement.epoch;
            let blocker = self.select_host(service, record, source_host).err()?;
            (matches!(blocker, Blocker::Address(_) | Blocker::InstanceLimit(_))
                && self.capacity.is_blocked_by_replica(service, &record.request))
            .then_some(Decision::Replicate { service_id, step: ReplicaStep::Evict { epoch } })
        });
        self.decisions.extend(eviction);
    }

    /// Admits the moves that cannot wait for a budget: first those whose deadline leaves only the
    /// time for their retries, then those for which it leaves only that for one start.
    fn admit_overdue_departures(&mut self, max_blocked_count: usize) {
        let observation @ Observation { map, config, now_ms, .. } = self.observation;
        for (exemption, start_count) in
            [(Exemption::AllButTargetStarts, DEFAULT_MAX_ATTEMPTS), (Exemption::All, 1)]
        {
            let needed_ms = config.start_timeout_ms.saturating_mul(start_count.into());
            let is_overdue = |record: &MoveRecord| {
                record.get_deadline_ms().is_some_and(|it| it.saturating_sub(now_ms) < needed_ms)
                    && !observation.is_recent(record.status.requested_at_ms, MIN_EXEMPTION_WAIT_MS)
            };
            let queues = map.index.queues.iter().take_while(|((id, _), _)| id.is_none());
            let mut single_moves = (queues.flat_map(|(_, queue)| queue))
                .filter_map(|&((_, move_id), _)| map.find_move(move_id));
            if single_moves.any(|(_, record)| is_overdue(record)) {
                self.capacity.set_exemption(exemption);
                self.admit_moves(max_blocked_count, Some(&is_overdue));
                self.capacity.set_exemption(Exemption::None);
            }
        }
    }

    /// Turns a move of the policy into a readdress if no other host can take its service.
    fn plan_fallback_readdress(
        &mut self,
        service: &'a ServiceRecord,
        record: &'a MoveRecord,
        source_host: &'a str,
        blocker: Blocker,
    ) -> Option<()> {
        use Blocker::*;
        let cluster = &self.observation.map.cluster;
        let operation = cluster.operations.get(&record.status.operation_id?)?;
        let timeout_ms = match blocker {
            NoHost | NoDomain | Shutdown(_) | PowerOff(_) => 0,
            Address(_) | InstanceLimit(_) | Memory(_) => {
                POLICY_TARGET_TIMEOUT_MS.min(cluster.policy.policy.as_ref()?.interval_ms / 4)
            }
            _ => self.observation.config.queue_timeout_ms / 2,
        };
        if operation.kind == OperationKind::PolicyRound
            && record.request.mode == MoveMode::Move
            && cluster.is_version_4()
            && !self.observation.is_recent(record.due_at_ms, timeout_ms)
            && self.capacity.check_readdress(source_host).is_ok()
        {
            let blocker = self.describe_host_blocker(service, record, source_host, blocker);
            let reason = format!("a move would wait for {blocker}");
            self.decisions.push(Decision::ConvertToReaddress { move_id: record.id(), reason });
        }
        Some(())
    }

    /// Merges the queues lazily, and drops a whole queue once a budget that it shares is used up.
    /// With `filter`, it admits only the single moves that match.
    fn admit_moves(
        &mut self,
        max_blocked_count: usize,
        filter: Option<&dyn Fn(&MoveRecord) -> bool>,
    ) {
        let Observation { map, now_ms, .. } = self.observation;
        let mut queues: Vec<_> = map
            .index
            .queues
            .iter()
            .take_while(|(key, _)| filter.is_none() || key.0.is_none())
            .map(|(key, queue)| (key, queue.iter()))
            .collect();
        let queue_count = queues.len();
        let mut pop_due = |index: usize| {
            let (key, entries) = &mut queues[index];
            let &(queue_key, service_id) = entries.next().filter(|((due, _), _)| *due <= now_ms)?;
            Some(Reverse((key.0.is_some(), queue_key, service_id, index, *key)))
        };
        let mut heads: BinaryHeap<_> = (0..queue_count).filter_map(&mut pop_due).collect();
        let mut blocked_count = 0;
        while blocked_count < max_blocked_count
            && let Some(Reverse((_, (_, move_id), service_id, index, key))) = heads.pop()
        {
            match self.capacity.check_queue(key.0, &key.1) {
                Ok(()) => {}
                Err(Blocker::FleetBudget) => break,
                Err(_) => continue,
            }
            let service = &map.services[&service_id];
            let record = (service.find_admissible_move(move_id, &map.cluster))
                .filter(|it| filter.is_none_or(|is_match| is_match(it)))
                .filter(|_| !self.admitted_services.contains(&service_id));
            let Some(record) = record else {
                blocked_count += 1;
                heads.extend(pop_due(index));
                continue;
            };
            match self.select_hosts(service, record, &key.1) {
                Ok(hosts) => self.admit_move(service, record, hosts),
                // Smaller moves must not keep overtaking one that needs the whole budget.
                Err(Blocker::TransferBudget(host)) if host == key.1 => continue,
                Err(Blocker::Pacing) => continue,
                Err(blocker) => {
                    self.plan_fallback_readdress(service, record, &key.1, blocker);
                    blocked_count += 1;
                }
            }
            heads.extend(pop_due(index));
        }
    }

    /// Admits the due moves of `services`, which lack their replicas, before any other move can take
    /// their room. Returns the services whose moves must wait.
    fn admit_unprotected_moves(
        &mut self,
        mut services: Vec<&'a ServiceRecord>,
    ) -> Vec<&'a ServiceRecord> {
        let Observation { map, now_ms, .. } = self.observation;
        services.retain(|service| !self.admitted_services.contains(&service.id()));
        let find_move = |service: &&'a ServiceRecord| {
            let record = service.iter_admissible_moves().find(|it| it.due_at_ms <= now_ms)?;
            let source_host = &service.get_holder().filter(|_| service.has_agent())?.host;
            Some((*service, service.find_admissible_move(record.id(), &map.cluster)?, source_host))
        };
        let mut moves: Vec<_> = services.iter().filter_map(find_move).collect();
        moves.sort_by_key(|(_, it, _)| (it.status.operation_id.is_some(), it.queue_key()));
        let mut blocked_count = 0;
        for (service, record, source_host) in moves {
            if self.capacity.check_queue(record.status.operation_id, source_host).is_err() {
                continue;
            }
            match self.select_hosts(service, record, source_host) {
                Ok(hosts) => self.admit_move(service, record, hosts),
                Err(_) if blocked_count == MAX_BLOCKED_MOVES => break,
                Err(_) => blocked_count += 1,
            }
        }
        services.retain(|service| !self.admitted_services.contains(&service.id()));
        services
    }

    fn admit_move(
        &mut self,
        service: &'a ServiceRecord,
        record: &'a MoveRecord,
        (host, replica_host): (&'a str, Option<&'a str>),
    ) {
        let service_id = service.id();
        self.reservations.release_target(service_id, &mut self.capacity);
        self.capacity.reserve_move(service, record, host);
        self.admitted_services.insert(service_id);
        for key in list_trial_batches(service, record) {
            *self.trial_counts.entry(key).or_default() += 1;
        }
        self.decisions.push(Decision::Admit { move_id: record.id(), host: host.to_owned() });
        if let Some(host) = replica_host {
            self.capacity.reserve_next_replica(service, host);
            let step = ReplicaStep::LaunchNext { host: host.to_owned() };
            self.decisions.push(Decision::Replicate { service_id, step });
        }
    }

    /// Returns the hosts of the target and of its replica.
    fn select_hosts(
        &self,
        service: &'a ServiceRecord,
        record: &'a MoveRecord,
        source_host: &'a str,
    ) -> Result<(&'a str, Option<&'a str>), Blocker<'a>> {
        let host = self.select_host(service, record, source_host)?;
        // A single move that has never waited or failed was requested after the host's shutdown.
        let Move { operation_id, attempt_count, waiting_for, .. } = &record.status;
        let accepts_power_off = record.departure.is_some()
            || record.request.mode == MoveMode::Readdress
            || (operation_id.is_none() && *attempt_count == 0 && waiting_for.is_none());
        require(
            accepts_power_off || !self.observation.expects_power_off(host),
            Blocker::PowerOff(host),
        )?;
        Ok((host, self.capacity.select_next_replica_host(service, record, host)?))
    }

    fn select_host(
        &self,
        service: &'a ServiceRecord,
        record: &'a MoveRecord,
        source_host: &'a str,
    ) -> Result<&'a str, Blocker<'a>> {
        self.check_pacing(record)?;
        require(!self.must_yield_to_repair(service, record), Blocker::Repair)?;
        require(!service.recovery.is_holder_hung(), Blocker::HungHolder)?;
        for key in list_trial_batches(service, record) {
            let added_count = self.trial_counts.get(&key).copied().unwrap_or(0);
            require(
                self.canaries.can_join(key, service, record, added_count),
                Blocker::TrialBatch,
            )?;
        }
        self.check_gateways(service.spec.group_name(), record)?;
        if record.request.mode == MoveMode::Readdress {
            return self.capacity.check_readdress(source_host).map(|()| source_host);
        }
        let state_bytes = self.observation.estimate_state_bytes(service);
        self.capacity.check_source(source_host, state_bytes)?;
        if let Some(host) = &record.request.to {
            return self.capacity.check_target(service, host, state_bytes);
        }
        let cluster = &self.observation.map.cluster;
        // The restart on the files needs their agent, so the holder serves until that is back.
        if service.would_restart_on_files(record, cluster)
            && cluster.hosts.get(source_host).is_some_and(|host| host.is_silent)
        {
            self.capacity.check_target(service, source_host, 0)?;
        }
        if service.should_stay_with_files(record, cluster) {
            // The target of a takeover only tests the program, which any host can do.
            let is_optional = service.files.get_required_host().is_none()
                || service.plan_forced_takeover(record, cluster).is_some();
            match self.capacity.check_target(service, source_host, 0) {
                Ok(_) if is_optional && !record.failed_hosts.is_empty() => {}
                Err(blocker) if is_optional && !blocker.is_budget() => {}
                result => return result,
            }
        }
        if record.departure.is_some()
            && let Some(host) = self.select_former_host(service, state_bytes)
        {
            return Ok(host);
        }
        if record.request.address == AddressPolicy::Return
            && record.failed_hosts.is_empty()
            && let Some(previous) = &service.previous_holder
            && previous.host != source_host
            && !self.observation.expects_power_off(&previous.host)
            && let Ok(host) = self.capacity.check_target(service, &previous.host, state_bytes)
        {
            return Ok(host);
        }
        if let Some(host) = self.reservations.get_target(service.id())
            && service.recovery.withheld_start.is_none()
            && let Ok(host) = self.capacity.check_target(service, host, state_bytes)
        {
            return Ok(host);
        }
        // A holder with a deadline has no time to repeat a start that has failed in another move.
        let failed_hosts =
            match record.get_deadline_ms().is_some() && record.failed_hosts.is_empty() {
                true => &service.recovery.start_failure_hosts,
                false => &record.failed_hosts,
            };
        let failed_hosts = list_avoided_hosts(service, failed_hosts);
        self.capacity.select_target(service, Some(source_host), &failed_hosts, state_bytes)
    }

    /// Returns whether `record` is an optional move that leaves the links to the missing replicas.
    /// It waits for at most half of its timeout, because a repair may never finish.
    fn must_yield_to_repair(&self, service: &ServiceRecord, record: &MoveRecord) -> bool {
        use OperationKind::{PolicyRound, Rebalance, Reshuffle};
        let Observation { map, config, .. } = self.observation;
        let timeout_ms = record.request.queue_timeout_ms.unwrap_or(config.queue_timeout_ms);
        self.is_repair_waiting
            && record.request.mode == MoveMode::Move
            && !service.is_unprotected()
            && self.observation.is_recent(record.due_at_ms, timeout_ms / 2)
            && (record.status.operation_id.and_then(|id| map.cluster.operations.get(&id)))
                .is_some_and(|it| matches!(it.kind, PolicyRound | Rebalance | Reshuffle))
    }

    fn check_pacing(&self, record: &MoveRecord) -> Result<(), Blocker<'a>> {
        let Observation { config, now_ms, .. } = self.observation;
        let Position { index, move_count } = record.position;
        let timeout_ms = record.request.queue_timeout_ms.unwrap_or(config.queue_timeout_ms);
        let period_ms = (config.pacing_period_ms)
            .min(config.max_pacing_interval_ms.saturating_mul(move_count))
            .min(timeout_ms / MIN_QUEUE_TIMEOUT_TO_PACING_RATIO);
        // Gateways absorb one burst of standby links, but not that rate for long.
        let excess_count = move_count.saturating_sub(config.max_moves_per_gateway.get().into());
        let extension_ms = config.pacing_extension_ms.saturating_mul(excess_count);
        let period_ms = match period_ms {
            0 => 0,
            _ => period_ms.saturating_add(extension_ms).min(timeout_ms / 4 * 3),
        };
        let recent_count = self.capacity.get_recent_move_count(record.status.operation_id);
        let max_window_ms = RATE_WINDOW_MS * MAX_RATE_PERCENT / 100;
        require(
            recent_count.saturating_mul(period_ms) <= max_window_ms.saturating_mul(move_count),
            Blocker::Pacing,
        )?;
        let delay_ms = period_ms.saturating_mul(index) / move_count.max(1);
        require(now_ms.saturating_sub(record.status.requested_at_ms) >= delay_ms, Blocker::Pacing)
    }

    fn check_gateways(&self, group: &'a str, record: &MoveRecord) -> Result<(), Blocker<'a>> {
        let Observation { config, now_ms, .. } = self.observation;
        let move_count = self.capacity.get_group_move_count(group);
        let is_within_budget = move_count < config.max_moves_per_gateway.get();
        self.capacity.check_budget(is_within_budget, Blocker::GroupBudget(group))?;
        if record.request.force || now_ms - record.due_at_ms >= config.max_pressure_delay_ms {
            return Ok(());
        }
        self.observation.iter_live_gateways(group).try_for_each(|(name, load)| {
            let has_memory = load.pressure_percent < config.gateway_pressure_percent;
            let has_link = load.available_link_count.is_none_or(|count| count > move_count.into());
            require(has_memory && has_link, Blocker::GatewayPressure(name))
        })
    }

    /// Refuses the moves whose queue timeout has passed, and records what the others wait for.
    fn scan_queued_moves(&mut self, admitted: &FxHashSet<MoveId>) {
        let Observation { map, now_ms, config, .. } = self.observation;
        let progressing = self.get_progressing_operations();
        let mut explained_count = 0;
        // Newest first, so that a single move is explained even behind a large operation.
        for (&move_id, service_id) in map.index.moves.iter().rev() {
            let service = &map.services[service_id];
            let mut queued = service.iter_moves(MovePhase::Queued);
            let record = queued.find(|found| found.id() == move_id && found.due_at_ms <= now_ms);
            let Some(record) = record.filter(|_| !admitted.contains(&move_id)) else { continue };
            // An operation may take any time, as long as some of its moves are in flight.
            let is_paced = record.status.operation_id.is_some_and(|id| progressing.contains(&id));
            let default_timeout_ms = if is_paced { u64::MAX } else { config.queue_timeout_ms };
            let timeout_ms = record.request.queue_timeout_ms.unwrap_or(default_timeout_ms);
            // A shutdown waits until its deadline, which only an interrupted one reaches.
            let timeout_ms = (record.get_deadline_ms())
                .filter(|_| record.has_cause(DepartureCause::Shutdown))
                .map_or(timeout_ms, |deadline_ms| deadline_ms.saturating_sub(record.due_at_ms));
            let requested_host = record.request.to.as_ref().filter(|_| service.is_idle());
            if let Some(reason) =
                requested_host.and_then(|host| self.capacity.describe_unfit_host(service, host))
            {
                self.decisions.push(Decision::Refuse { move_id, reason });
            } else if self.observation.has_elapsed(record.due_at_ms, timeout_ms) {
                let blocker = self.describe_blocker(service, record);
                let reason = format!("timed out after {timeout_ms} ms waiting for {blocker}");
                self.decisions.push(Decision::Refuse { move_id, reason });
            } else if explained_count < MAX_EXPLAINED_MOVES && !is_paced {
                explained_count += 1;
                let waiting_for = self.describe_blocker(service, record);
                if record.status.waiting_for.as_ref() != Some(&waiting_for) {
                    self.decisions.push(Decision::Defer { move_id, waiting_for });
                }
            }
        }
    }

    fn describe_blocker(&self, service: &'a ServiceRecord, record: &'a MoveRecord) -> String {
        let holder = service.get_holder().filter(|_| service.is_idle() && service.has_agent());
        let description = holder.and_then(|holder| {
            let host = &holder.host;
            if let Err(blocker) = self.capacity.check_queue(record.status.operation_id, host) {
                return Some(blocker.to_string());
            }
            let blocker = self.select_hosts(service, record, host).err()?;
            Some(self.describe_host_blocker(service, record, host, blocker))
        });
        description.unwrap_or_else(|| describe_queue_wait(service))
    }

    /// Describes an error of [`Self::select_hosts`], and says if it concerns only the next replica.
    fn describe_host_blocker(
        &self,
        service: &'a ServiceRecord,
        record: &'a MoveRecord,
        source_host: &'a str,
        blocker: Blocker,
    ) -> String {
        match self.select_host(service, record, source_host) {
            Ok(_) if !matches!(blocker, Blocker::PowerOff(_)) => {
                format!("{blocker}, for the target's replica")
            }
            _ => blocker.to_string(),
        }
    }

    fn iter_admitted(&self) -> impl Iterator<Item = &'a MoveRecord> {
        self.decisions.iter().filter_map(|decision| match decision {
            Decision::Admit { move_id, .. } => Some(self.observation.map.find_move(*move_id)?.1),
            _ => None,
        })
    }

    fn get_progressing_operations(&self) -> FxHashSet<OperationId> {
        let moves = self.observation.map.iter_in_transition().flat_map(|service| &service.moves);
        let in_flight = moves.filter(|record| record.attempt.is_some());
        let testing = (self.observation.map.cluster.watches.iter())
            .filter_map(|(&id, watch)| self.observation.is_testing_builds(id, watch).then_some(id));
        // Under a budget, nothing is in flight until the next standby asks to join.
        let Observation { map, config, .. } = self.observation;
        let joining = (map.iter_in_transition().filter(|service| !service.has_agent()))
            .flat_map(|service| &service.moves)
            .filter_map(|record| record.status.operation_id)
            .filter(|id| {
                let activated_at_ms = map.cluster.watches.get(id).and_then(|it| it.activated_at_ms);
                activated_at_ms
                    .is_some_and(|it| self.observation.is_recent(it, config.queue_timeout_ms))
            });
        in_flight
            .chain(self.iter_admitted())
            .filter_map(|found| found.status.operation_id)
            .chain(testing)
            .chain(joining)
            .collect()
    }
}

/// Returns `failed_hosts`, and the hosts on which a start of `service` was withheld.
fn list_avoided_hosts(service: &ServiceRecord, failed_hosts: &[String]) -> Vec<String> {
    let withheld_hosts = service.recovery.withheld_start.iter().flat_map(|it| &it.hosts);
    failed_hosts.iter().chain(withheld_hosts).cloned().collect()
}

/// Returns the batches that the queued move `record` would join.
fn list_trial_batches(
    service: &ServiceRecord,
    record: &MoveRecord,
) -> Vec<(OperationId, TrialSubject)> {
    let subjects = service.list_trial_subjects(record, service.plan_target_build(record));
    subjects.into_iter().filter_map(|it| Some((record.status.operation_id?, it))).collect()
}

pub(super) fn is_launch_due(service: &ServiceRecord, now_ms: u64) -> bool {
    service.has_agent()
        && service.needs_first_instance()
        && service.recovery.launch_due_at_ms <= now_ms
}
