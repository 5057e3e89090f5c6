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
    /// The services for which control chooses between the holder and its replica.
    pub queried: BTreeSet<ServiceId>,
    /// The hosts of the holder and the replica, for each service with an agent that has both.
    pub copy_hosts: BTreeMap<ServiceId, [String; 2]>,
    /// For each group, the services that are not deleted.
    pub group_services: BTreeMap<String, BTreeSet<ServiceId>>,
    /// Includes every service that refuses some move, or has failed repeatedly.
    pub impaired: BTreeSet<ServiceId>,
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

/// One entry of an [`Index`] that derives from a service's instances and moves.
#[derive(PartialEq)]
pub(crate) enum ActivityEntry {
    Instance(InstanceId),
    HostInstance(String, InstanceId),
    Move(MoveId),
    HostService(String),
    QueuedMove((Option<OperationId>, String), (u64, MoveId)),
    TrialBatch((OperationId, TrialSubject)),
    Group(String),
    CopyHosts([String; 2]),
    ChangingOwnership,
    Unfenced,
    UnfencedOwner,
    Replicated,
    Unprotected,
    Queried,
    Blocked,
    Impaired,
    InTransition,
    Unsupervised,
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
        list_activity(service).iter().for_each(|entry| self.edit_entry(edit, service.id(), entry));
    }

    /// Edits only the entries of `service` that differ from `previous`. Most changes alter few.
    pub fn update_activity(&mut self, previous: &[ActivityEntry], service: &ServiceRecord) {
        let current = list_activity(service);
        for (edit, entries, others) in
            [(Edit::Remove, previous, &current[..]), (Edit::Insert, &current[..], previous)]
        {
            for entry in entries.iter().filter(|entry| !others.contains(entry)) {
                self.edit_entry(edit, service.id(), entry);
            }
        }
    }

    fn edit_entry(&mut self, edit: Edit, id: ServiceId, entry: &ActivityEntry) {
        use ActivityEntry::*;
        match entry {
            Instance(instance_id) => edit.apply_to_map(&mut self.instances, *instance_id, id),
            HostInstance(host, instance_id) => {
                edit.apply_to_multimap(&mut self.host_instances, host, *instance_id)
            }
            Move(move_id) => edit.apply_to_map(&mut self.moves, *move_id, id),
            HostService(host) => edit.apply_to_multimap(&mut self.host_services, host, id),
            QueuedMove(key, queue_key) => {
                edit.apply_to_multimap(&mut self.queues, key, (*queue_key, id))
            }
            TrialBatch(key) => edit.apply_to_multimap(&mut self.trial_batches, key, id),
            Group(name) => edit.apply_to_multimap(&mut self.group_services, name, id),
            CopyHosts(hosts) => edit.apply_to_map(&mut self.copy_hosts, id, hosts.clone()),
            ChangingOwnership => edit.apply_to_set(&mut self.changing_ownership, id),
            Unfenced => edit.apply_to_set(&mut self.unfenced, id),
            UnfencedOwner => edit.apply_to_set(&mut self.unfenced_owners, id),
            Replicated => edit.apply_to_set(&mut self.replicated, id),
            Unprotected => edit.apply_to_set(&mut self.unprotected, id),
            Queried => edit.apply_to_set(&mut self.queried, id),
            Blocked => edit.apply_to_set(&mut self.blocked, id),
            Impaired => edit.apply_to_set(&mut self.impaired, id),
            InTransition => edit.apply_to_set(&mut self.in_transition, id),
            Unsupervised => edit.apply_to_set(&mut self.unsupervised, id),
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

pub(crate) fn list_activity(service: &ServiceRecord) -> Vec<ActivityEntry> {
    use ActivityEntry::*;
    let (has_agent, holder, ownership) =
        (service.has_agent(), service.get_holder(), &service.ownership);
    let mut entries = Vec::with_capacity(16);
    for instance in &service.instances {
        entries.push(Instance(instance.id()));
        entries.extend(has_agent.then(|| HostInstance(instance.host.clone(), instance.id())));
    }
    entries.extend(service.moves.iter().map(|record| Move(record.id())));
    if let Some(host) = holder.filter(|_| has_agent).map(|holder| &holder.host) {
        entries.push(HostService(host.clone()));
        entries.extend(service.iter_admissible_moves().map(|record| {
            QueuedMove((record.status.operation_id, host.clone()), record.queue_key())
        }));
        entries.extend(service.get_replica().map(|it| CopyHosts([host.clone(), it.host.clone()])));
    }
    entries.extend(service.list_trial_batches().into_iter().map(TrialBatch));
    entries.extend((!service.is_deleted).then(|| Group(service.spec.group_name().to_owned())));
    let memberships = [
        (ChangingOwnership, ownership.is_changing()),
        (Unfenced, !ownership.is_fenced()),
        (UnfencedOwner, !ownership.is_fenced() && !ownership.losses.is_empty()),
        (Replicated, service.is_replicated()),
        (Unprotected, service.is_unprotected()),
        (Queried, service.replication.get_query().is_some_and(|it| !it.is_release_requested)),
        (Blocked, holder.is_some_and(|holder| holder.move_blocker.is_some())),
        (Impaired, is_impaired(service)),
        (InTransition, is_in_transition(service)),
        (Unsupervised, !has_agent || service.suspected_version.is_some()),
    ];
    entries.extend(
        memberships.into_iter().filter_map(|(entry, is_member)| is_member.then_some(entry)),
    );
    entries
}

/// It depends neither on the time, nor on the marks of failed revisions, which change without a
/// new index entry.
fn is_impaired(service: &ServiceRecord) -> bool {
    let has_refusal = service.get_holder().is_some_and(|it| {
        it.move_refusal.is_some() || it.move_blocker.is_some() || it.target_refusal.is_some()
    });
    has_refusal
        || service.is_unmodified_server()
        || service.recovery.withheld_start.is_some()
        || service.recovery.is_crash_looping(0)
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
            || service.recovery.outbound_fence.is_some()
            || service.redirects.route_version.is_some())
}
