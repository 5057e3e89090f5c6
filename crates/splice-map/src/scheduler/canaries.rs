//! Chooses the services that test a build first. A service without clients proves little.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
};

use splice_api::OperationId;
use splice_proto::id::ServiceId;

use super::Observation;
use crate::{
    Decision, WatchStep,
    service::{MoveRecord, ServiceRecord, TrialSubject},
};

type Batch = (OperationId, TrialSubject);

/// How well a move suits as a canary, from least to best.
#[derive(Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    #[default]
    NoClients,
    IdleClients,
    ActiveClients,
    /// It must use up its attempts before the build is tried elsewhere.
    Retry,
}

/// The batches whose subject has passed a trial with clients, each with the services of those
/// trials. A new leader tests them again.
#[derive(Default)]
pub(super) struct ProvenBatches(BTreeMap<Batch, BTreeSet<ServiceId>>);

/// Decides for one plan which moves may join a batch.
pub(super) struct CanarySelector<'a> {
    observation: Observation<'a>,
    proven: &'a ProvenBatches,
    /// The best rank among the moves that could join each batch.
    best_ranks: RefCell<BTreeMap<Batch, Rank>>,
}

impl ProvenBatches {
    /// Notes the trials with clients that `decisions` pass.
    pub fn record_passes(&mut self, observation: Observation, decisions: &[Decision]) {
        let map = observation.map;
        self.0.retain(|&(id, _), _| map.cluster.get_watch(id).is_some());
        for decision in decisions {
            if let Decision::Watch(WatchStep::PassTrial { service_id, .. }) = decision
                && let service = &map.services[service_id]
                && rank_clients(observation, service) > Rank::NoClients
            {
                for batch in service.list_trial_batches() {
                    self.0.entry(batch).or_default().insert(*service_id);
                }
            }
        }
    }

    /// Returns the services that had clients when they passed a trial of `batch`, if any had.
    pub fn get_services(&self, batch: Batch) -> Option<&BTreeSet<ServiceId>> {
        self.0.get(&batch)
    }
}

impl<'a> CanarySelector<'a> {
    pub fn new(observation: Observation<'a>, proven: &'a ProvenBatches) -> Self {
        Self { observation, proven, best_ranks: RefCell::default() }
    }

    /// Returns whether `record` may join `batch`, to which this plan has added `added_count` moves.
    pub fn can_join(
        &self,
        batch: Batch,
        service: &ServiceRecord,
        record: &MoveRecord,
        added_count: usize,
    ) -> bool {
        let map = self.observation.map;
        let Some(watch) = map.cluster.watches.get(&batch.0) else { return true };
        if added_count >= map.count_free_batch_slots(batch, service.id()) {
            return false;
        }
        if self.proven.0.contains_key(&batch) {
            return true;
        }
        let best_rank = *self
            .best_ranks
            .borrow_mut()
            .entry(batch)
            .or_insert_with(|| self.find_best_rank(batch));
        let members = (map.index.trial_batches.get(&batch).into_iter().flatten())
            .filter(|&&id| id != service.id())
            .map(|id| rank_clients(self.observation, &map.services[id]));
        let tested_count = members.filter(|&rank| rank > Rank::NoClients).count();
        (best_rank == Rank::NoClients && tested_count == 0)
            || (self.rank_move(batch, service, record) >= best_rank
                && tested_count + added_count < watch.canary_count.unwrap_or(1) as usize)
    }

    fn find_best_rank(&self, batch @ (id, subject): Batch) -> Rank {
        let Observation { map, now_ms, .. } = self.observation;
        let ranks = map.index.moves.iter().filter_map(|(&move_id, service_id)| {
            let service = &map.services[service_id];
            let record = (service.get_active_move().or_else(|| service.get_admissible_move()))
                .filter(|it| it.id() == move_id && it.status.operation_id == Some(id))?;
            let rank = self.rank_move(batch, service, record);
            if rank == Rank::NoClients
                || service.recovery.is_holder_hung()
                || (record.due_at_ms > now_ms && rank != Rank::Retry)
            {
                return None;
            }
            let subjects = service.list_trial_subjects(record, service.plan_target_build(record));
            // Only a target's agent finds a replaced program, so any move may still come to test one.
            let may_find_program = subjects.is_empty()
                && record.reported_digest.is_none()
                && matches!(subject, TrialSubject::Program { .. });
            (may_find_program || (subjects.contains(&subject) && !record.is_active()))
                .then_some(rank)
        });
        ranks.max().unwrap_or_default()
    }

    fn rank_move(
        &self,
        (id, subject): Batch,
        service: &ServiceRecord,
        record: &MoveRecord,
    ) -> Rank {
        let watch = self.observation.map.cluster.watches.get(&id);
        let has_passed = watch.is_some_and(|it| it.passed_trial_counts.contains_key(&subject));
        match record.failed_hosts.is_empty() || has_passed {
            true => rank_clients(self.observation, service),
            false => Rank::Retry,
        }
    }
}

fn rank_clients(observation: Observation, service: &ServiceRecord) -> Rank {
    /// The moving average of messages never reaches 0.
    const MIN_MESSAGES_PER_S: f64 = 0.05;
    let traffic = observation.loads.get_traffic(service.id());
    if traffic.messages_per_s >= MIN_MESSAGES_PER_S {
        Rank::ActiveClients
    } else if traffic.connection_count > 0.0 {
        Rank::IdleClients
    } else {
        Rank::NoClients
    }
}
