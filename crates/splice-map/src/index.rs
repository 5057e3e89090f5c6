//! Lookup tables that are derived from the service records, and are not part of a snapshot.

use std::collections::{BTreeMap, BTreeSet};

use splice_api::{MovePhase, OperationId};
use splice_proto::{
    id::{InstanceId, MoveId, ServiceId},
    listen::ListenTable,
};

use crate::{
    TokenHash,
    service::{ServiceRecord, TrialSubject},
};

/// The admissible moves of one operation from one host, by due time.
pub(crate) type MoveQueue = BTreeSet<((u64, MoveId), ServiceId)>;

#[derive(Debug, Default, PartialEq)]
pub(crate) struct Index {
    pub names: BTreeMap<String, ServiceId>,
    pub join_tokens: BTreeMap<TokenHash, ServiceId>,
    pub instances: BTreeMap<InstanceId, ServiceId>,
    /// The unfinished moves.
    pub moves: BTreeMap<MoveId, ServiceId>,
    /// For each host, the instances that its agent supervises.
    pub host_instances: BTreeMap<String, BTreeSet<InstanceId>>,
    /// For each host, the services that it holds.
    pub host_services: BTreeMap<String, BTreeSet<ServiceId>>,
    /// The moves that wait only for their time and for budgets, by operation and source host.
    pub queues: BTreeMap<(Option<OperationId>, String), MoveQueue>,
    /// The services with a step in progress. The scheduler's timeouts concern only these.
    pub in_transition: BTreeSet<ServiceId>,
    /// The services that have an instance whose exit no agent would report.
    pub unsupervised: BTreeSet<ServiceId>,
    /// The services that ask for a replica, and those of them that have none in sync.
    pub replicated: BTreeSet<ServiceId>,
    pub unprotected: BTreeSet<ServiceId>,
    /// The services whose holder has a `move_blocker`.
    pub blocked: BTreeSet<ServiceId>,
    pub listen_urls: ListenTable<ServiceId>,
    /// The services with a pending URL, or with a loss that some gateway may not have applied.
    pub changing_ownership: BTreeSet<ServiceId>,
    /// The services to which a stale gateway could deliver a client that they have lost.
    pub unfenced: BTreeSet<ServiceId>,
    /// Those of `unfenced` that have lost a particular URL, and so can delay its next owner.
    pub unfenced_owners: BTreeSet<ServiceId>,
    /// The services with which each operation is testing a subject.
    pub trial_batches: BTreeMap<(OperationId, TrialSubject), BTreeSet<ServiceId>>,
}

/// The direction of an index update. Both visit the same entries, so they cannot disagree.
#[derive(Clone, Copy)]
pub(crate) enum Edit {
    Insert,
    Remove,
}

impl Index {
    /// Edits the entries that derive from a service's definition.
    pub fn edit_definition(&mut self, edit: Edit, service: &ServiceRecord) {
        if service.is_deleted {
            return;
        }
        edit.apply_to_map(&mut self.names, service.spec.name.clone(), service.id());
        for url in &service.spec.listen {
            match edit {
                Edit::Insert => self.listen_urls.insert(url, service.id()),
                Edit::Remove => self.listen_urls.remove(url, &service.id()),
            }
        }
        for &token_hash in service.join_tokens.keys() {
            edit.apply_to_map(&mut self.join_tokens, token_hash, service.id());
        }
    }

    /// Edits the entries that derive from a service's instances and moves.
    pub fn edit_activity(&mut self, edit: Edit, service: &ServiceRecord) {
        let (id, has_agent) = (service.id(), service.has_agent());
        for instance in &service.instances {
            edit.apply_to_map(&mut self.instances, instance.id(), id);
            if has_agent {
                edit.apply_to_multimap(&mut self.host_instances, &instance.host, instance.id());
            }
        }
        for record in &service.moves {
            edit.apply_to_map(&mut self.moves, record.id(), id);
        }
        if let Some(holder) = service.get_holder().filter(|_| has_agent) {
            edit.apply_to_multimap(&mut self.host_services, &holder.host, id);
            for record in service.iter_admissible_moves() {
                let key = (record.status.operation_id, holder.host.clone());
                edit.apply_to_multimap(&mut self.queues, &key, (record.queue_key(), id));
            }
        }
        for key in service.list_trial_batches() {
            edit.apply_to_multimap(&mut self.trial_batches, &key, id);
        }
        if service.ownership.is_changing() {
            edit.apply_to_set(&mut self.changing_ownership, id);
        }
        if !service.ownership.is_fenced() {
            edit.apply_to_set(&mut self.unfenced, id);
            if !service.ownership.losses.is_empty() {
                edit.apply_to_set(&mut self.unfenced_owners, id);
            }
        }
        if service.is_replicated() {
            edit.apply_to_set(&mut self.replicated, id);
        }
        if service.is_unprotected() {
            edit.apply_to_set(&mut self.unprotected, id);
        }
        if service.get_holder().is_some_and(|holder| holder.move_blocker.is_some()) {
            edit.apply_to_set(&mut self.blocked, id);
        }
        if is_in_transition(service) {
            edit.apply_to_set(&mut self.in_transition, id);
        }
        if !has_agent || service.suspected_version.is_some() {
            edit.apply_to_set(&mut self.unsupervised, id);
        }
    }

    pub fn count_instances(&self, host: &str) -> u32 {
        self.host_instances.get(host).map_or(0, |instances| instances.len() as u32)
    }

    pub fn count_services(&self, host: &str) -> u32 {
        self.host_services.get(host).map_or(0, |services| services.len() as u32)
    }
}

impl Edit {
    fn apply_to_map<K: Ord, V>(self, map: &mut BTreeMap<K, V>, key: K, value: V) {
        match self {
            Self::Insert => map.insert(key, value),
            Self::Remove => map.remove(&key),
        };
    }

    fn apply_to_set<V: Ord>(self, set: &mut BTreeSet<V>, value: V) {
        match self {
            Self::Insert => set.insert(value),
            Self::Remove => set.remove(&value),
        };
    }

    fn apply_to_multimap<K: Ord + Clone, V: Ord>(
        self,
        map: &mut BTreeMap<K, BTreeSet<V>>,
        key: &K,
        value: V,
    ) {
        if let Some(values) = map.get_mut(key) {
            self.apply_to_set(values, value);
            if values.is_empty() {
                map.remove(key);
            }
        } else if let Self::Insert = self {
            map.insert(key.clone(), BTreeSet::from([value]));
        }
    }
}

fn is_in_transition(service: &ServiceRecord) -> bool {
    let has_unindexed_move = service
        .moves
        .iter()
        .any(|record| record.status.phase != MovePhase::Queued || !service.has_agent());
    !service.is_deleted
        && (service.is_unavailable()
            || has_unindexed_move
            || service.get_open_trial().is_some()
            || service.replication.is_changing()
            || !service.evacuations.is_empty()
            || service.replication.promotion_version.is_some()
            || service.redirects.route_version.is_some())
}
